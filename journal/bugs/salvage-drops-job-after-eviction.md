# `salvage` left out a job with an evicted output

Stores no longer evict retained outputs; see [cut-space.md](../cut-space.md). 2a12099 has the code described here.

**Found by** a model-run test of the operator's tools.

**How it showed.** `salvage` exited with "missing or damaged" for a job that `backup` could copy.

**Cause.** The backup looks for eviction markers only after an error that lists the missing digests. The reader of a store's files raised another kind.

**Fix.** It copies the intact blobs and lists the others. The cost was not measured.

**Test.** `test_job_with_an_evicted_blob_is_backed_up_and_salvaged`.
