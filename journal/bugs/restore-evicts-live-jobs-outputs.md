# `restore` evicted another job's outputs for uploads that it could omit

**Found by** reading, and reproduced on real stores.

**How it showed.** A cancelled job of the target cluster had 25 MB of retained outputs. `restore --job` evicted them from two of three stores for
25 MB of evictable outputs of the saved job, and counted nothing.

**Cause.** Every upload of a restore checked the space like a submission, which evicts the outputs of ended jobs.

**Fix.** `CheckSpace` says whether it may evict, and does not for evictable outputs. Eviction had also given a running job's outputs precedence over those of
ended jobs in the same backup. The order of the uploads now does that.

**Cost.** `CheckSpace` has another field. A running job's outputs are omitted where they used to displace those of an ended job of the cluster.
By reading, a store that refused an upload which a majority took can still evict its own copies of other outputs when it repairs that blob.

**Tests.** `test_restore_evicts_nothing_for_evictable_blobs`, and `test_restore_gives_space_to_a_running_job_before_ended_ones` for the order, which passed before the fix too.
The latter first failed in one of three cases. It has passed since it waits until the stores report their reduced space.
