# A pin on an evicted output blocked every backup

**Found by** a model-run test of the operator's tools.

**How it showed.** The stores evicted an output, and its step was later found unreproducible. Every `backup` then left out the job, and a restarted store reported a lost blob.

**Cause.** A partition does not learn of evictions, so it pinned the output. Backup and repair accepted an eviction marker only for an unpinned blob.

**Fix.** A marker excuses a blob that no store supplies, pinned or not. A pinned blob that some store still has is repaired as before.

**Cost.** A blob that was evicted once, copied again and then lost from every store is not reported. The pin does not make the stores copy an evicted output from its workers again. Time was not measured.

**Test.** `test_job_with_an_evicted_blob_is_backed_up_and_salvaged`.
