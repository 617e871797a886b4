# One read error deleted a checkpoint or a worker's copy

**Found by** a model-run reading of the core, and reproduced in unit tests.

**Cause.** `EIO` counted as proof of corruption. It deleted a blob's file, a worker's packed blob, a whole pack at a worker's start, and all
checkpoints of a manifest at a store's start. Each may be the last copy.

**Fix.** Only a digest mismatch deletes a copy. An unreadable one is reported as missing and kept. On a worker a fetch may replace it, and each
use or scrub tries it again. A store retries unread manifests, and keeps unreferenced blobs until it has read them all. An unread pack is kept
for the worker's next start.

**Rejected.** Removing an unreadable copy from the worker's index, as the stores do: nothing would evict its file or try it again.

**Cost.** A checkpoint with a permanent read error takes space until it is dropped. A manifest or pack with one takes space until an operator
deletes it. Not measured.

**Not fixed.** By reading, a worker that cannot read its hold log at its start treats its outputs as evictable.

**Tests.** `test_read_error_deletes_no_checkpoint`, `test_manifest_that_is_unreadable_at_a_restart_is_read_again`,
`test_read_error_deletes_no_pack` and `tests/unit/worker/test_unreadable_blobs.py`.

**That fix caused a hang,** which a model-run test of the stores found. A store kept listing a checkpoint with a permanent read error, so no other copy was made,
and after a failed recomputation the job waited for it without end. A store now reads such a blob again every 2 s. While that fails too, it keeps the file but does not list its
checkpoints, and a new copy replaces the file. The cost: if a longer transient error meets a failed recomputation, the consumers fail and need `retry`.
The first version missed errors in the chunked reads of large blobs, which only the run on a real cluster showed.
`test_checkpoint_with_a_repeated_read_error_is_unlisted_until_it_is_readable_or_replaced` shows it.
