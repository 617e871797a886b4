# A submission of 400,000 files never returned beside a running job

It repeated its last request for as long as another job freed cuts. A model-run check of the system's limits found it.

**Cause.** Every deletion renewed the store's one incarnation, as often as every 2 s, and looking up the files took longer than that. The end of any job with cuts did the same.
`delete` of any job also outdated the `deletion_revision` of every submission and restore in flight, and of every append with objects. The client repeated without a limit.

**Fix.** A deletion voids only what depends on it ([deletion-fence.md](../deletion-fence.md)). After 20 refusals, each of which now needs a restart of a store or the loss of the submission's own files,
the client exits 3. The submission then took 74 s beside the other job, in one run on a busy machine.

**Cost.** See that entry.

**Tests.** `test_deletions_refuse_no_write_of_other_blobs` in `tests/unit/store/test_fence.py`, and `tests/unit/store/test_submission_fence.py`.
