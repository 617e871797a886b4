# `restore` evicted another job's outputs for uploads that it could omit

Stores no longer evict retained outputs; see [cut-space.md](../cut-space.md). 2a12099 has the code described here.

**Found by** reading, and reproduced on real stores.

**How it showed.** A cancelled job of the target cluster had 25 MB of retained outputs. `restore --job` evicted them from two of three stores for
25 MB of evictable outputs of the saved job, and counted nothing.

**Cause.** Every upload of a restore checked the space like a submission, which evicts the outputs of ended jobs.

**Fix.** `CheckSpace` says whether it may evict, and does not for the evictable outputs of a failed or cancelled job.

**The first fix caused a bug.** It evicted nothing for any evictable output, and uploaded those of running jobs first. In a model-run test, a restored running job
then failed, because its dated output was omitted to keep a cancelled job's. A running job's outputs evict like a submission again, and the ordering is gone.

**Cost.** `CheckSpace` has another field. Like a submission, a restore does not count what it evicts from the cluster's other jobs.
By reading, a store that refused an upload which a majority took can still evict its own copies of other outputs when it repairs that blob.

**Tests.** `test_restore_evicts_nothing_for_evictable_blobs_of_an_ended_job`, `test_restore_evicts_an_ended_jobs_blob_for_that_of_a_running_job`,
and `test_restore_gives_space_to_a_running_job_before_ended_ones`, which passed before the fix too.
