# A pin on an evicted output blocked every backup

Stores no longer evict retained outputs; see [cut-space.md](../cut-space.md). 2a12099 has the code described here.

**Found by** a model-run test of the operator's tools.

**How it showed.** The stores evicted an output, and its step was later found unreproducible. Every `backup` then left out the job, and a restarted store reported a lost blob.

**Cause.** A partition does not learn of evictions, so it pinned the output. Backup and repair accepted an eviction marker only for an unpinned blob.

**Fix.** A marker excuses a blob that no store supplies, pinned or not. A pinned blob that some store still has is repaired as before.

**Test.** `test_job_with_an_evicted_blob_is_backed_up_and_salvaged`.

**That fix left three gaps.**

| Gap | Fix | Test |
| --- | --- | --- |
| A marker outlived a new copy of its blob, and so would excuse the loss of that copy. | Each repair deletes the markers of the blobs that the store holds. | `test_backup_reports_the_loss_of_a_blob_that_was_retained_again_after_its_eviction` |
| A running store did not repair a blob that it had evicted before the pin, so one copy could remain. | The repair visits pins like retained blobs. | `test_pin_repairs_a_blob_that_a_majority_has_evicted` |
| An output that every store had evicted was not copied again from its workers. | The partition publishes it again, and keeps it pending if that fails. This follows the entry with the pin, because until then a store could evict the new copy. | `test_evicted_output_is_copied_again_once_its_step_is_found_unreproducible` |

**Cost.** A new owner asks the stores once for the retained outputs of unreproducible steps that are still read. A store that has no space for the new copy keeps its marker,
which still excuses the loss of both other copies. Time was not measured.
