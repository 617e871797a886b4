# After one eviction, a job's other retained blobs were not repaired

**Found by** earlier work, which admitted it in the manual. It was never released.

**How it showed.** A store evicted one of a job's two unpinned blobs and then lost the other. It became `ready` without it, although both other stores had it. A backup would have omitted a lost one without an error.

**Cause.** One marker for the whole job excused every missing unpinned blob.

**Fix.** Each evicted blob has its own marker. A list of the evicted digests was rejected: stores and backups find a blob only by its digest, which they can derive for a marker but not for a list.

**Cost.** One small blob in the reserve for each eviction, written in batches. Not measured.

**Test.** `test_other_unpinned_blobs_are_repaired_after_an_eviction` in `tests/cluster/test_retained_eviction.py`.
