# `restore` refused a job because its evictable outputs did not fit

A model-run check of the operator's tools found this. A job with under 1 KB of results was deleted, and its restore required 80 MB for intermediates, of which the stores had evicted one.

**Cause.** `restore` required every retained blob that the backup had. The error also ended a restore of all jobs.

**Fix.** The evictable blobs are uploaded last. If they do not fit, eviction markers replace the missing ones. A job that still does not fit is skipped and named.

Rejected on paper: recording each eviction in the backup. An eviction does not change the job's image, so the backup would not notice it, and a smaller cluster would still refuse the job.

**Cost.** The omitted outputs are recomputed, also those that would have fitted alone. Not measured.

**Test.** `test_restore_omits_unpinned_blobs_and_skips_a_job_that_does_not_fit` in `tests/cluster/test_retained_eviction.py`.
