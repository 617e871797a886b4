# `restore` skipped a job whose blobs were all on the stores

Stores no longer evict retained outputs; see [cut-space.md](../cut-space.md). 2a12099 has the code described here.

**Found by** a model-run reading of `restore`, and reproduced on real stores.

**How it showed.** A deferred job is created after the last job, which is never deferred, and whose evictable outputs or new results can fill the stores.
The test fills them itself at that point. The deferred job was then skipped, because "writes need 59 bytes".

**Cause.** The request that creates the job carried its eviction markers inline. A full store refuses inline blobs, even those that the first pass has uploaded.

**Fix.** Retained blobs and markers of a restored job are always uploaded, which skips those that a store has.

**Not changed.** The last job's evictable outputs still get space before those of deferred jobs. No order fits more of them in general.

**Cost.** One more round trip for a restored job that has only markers. Not measured.

**Test.** `test_restore_creates_a_deferred_job_after_the_last_job_has_filled_the_stores`.
