# `restore` refused a job because its evictable outputs did not fit

Stores no longer evict retained outputs; see [cut-space.md](../cut-space.md). 2a12099 has the code described here.

A model-run check of the operator's tools found this. A job with under 1 KB of results was deleted, and its restore required 80 MB for intermediates, of which the stores had evicted one.

**Cause.** `restore` required every retained blob that the backup had. The error also ended a restore of all jobs.

**Fix.** The evictable blobs are uploaded last. If they do not fit, eviction markers replace the missing ones. A job that still does not fit is skipped and named.

Rejected on paper: recording each eviction in the backup. An eviction does not change the job's image, so the backup would not notice it, and a smaller cluster would still refuse the job.

**Cost.** The omitted outputs are recomputed, also those that would have fitted alone. Not measured.

**Test.** `test_restore_omits_unpinned_blobs_and_skips_a_job_that_does_not_fit` in `tests/cluster/test_retained_eviction.py`.

**That fix was incomplete,** as a model-run test of the stores found: one job's evictable blobs still took the space of a later job's results. If the remaining jobs
exceed the stores' available space, a job is now restored with markers, and its evictable blobs follow after the last job. Doing so always would let a running job
recompute outputs that were about to arrive. The estimate reads the later jobs once more, which was not measured, and counts file sizes without the stores' overhead.
`test_restore_gives_space_to_later_results_before_unpinned_blobs` shows it.
