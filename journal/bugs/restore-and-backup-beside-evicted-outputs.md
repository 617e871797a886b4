# Three faults of `restore` and `backup` with evictable outputs

Stores no longer evict retained outputs; see [cut-space.md](../cut-space.md). 2a12099 has the code described here.

**Found by** a model-run test of the stores' fixes. None was a regression.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| `restore` reported no omission, but the stores held 1 of 5 outputs of cancelled jobs. | Each upload evicted the outputs of the ended jobs before it. | At its end, `restore` counts those that a majority lacks. It still evicts, like a submission. | `test_restore_counts_the_blobs_that_a_later_job_evicts` |
| With one store down, `restore` exited with status 3 instead of omitting outputs. | One absent and one full store are an outage, for which it had no fallback. | An outage that includes a refusal for space also makes it omit them. | `test_restore_omits_a_blob_that_one_store_refuses_while_another_is_down` |
| With one store paused, a backup of 201 evicted blobs had not ended after 240 s. | A download named only the missing blobs of its first failed batch, and each round waited for the paused store. | A download tries every batch, and names all missing blobs. | `test_download_names_every_blob_that_no_store_holds` |

**Cost.** With a store down, each omission follows 10 s of retries. A download with a lost blob fails only after its other batches. Not measured.
