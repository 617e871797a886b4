# A repeated backup to a bucket kept a damaged blob

**Found by.** A model-run check of buckets. One bit of a backup flipped while the cluster's copy was intact. The next backup exited 0, and none could restore the job after its deletion. A repeated export skipped such an object too.

**Cause.** An object counted as present if its `sha256` metadata was right.

**Fix.** An export hashes every existing object. A backup hashes every blob that is new to a job, and rereads the others in turn (`sink/backup_checks.py`). It remembers a blob that it cannot repair, so every later backup exits 3 too.

**Cost.** A backup rereads as many bytes as it adds, and at least 8 GiB. [The decision](../hashed-objects.md) has the options and measurements.

**Test.** `test_damage_at_rest_is_repaired_or_reported` in `tests/cluster/test_s3_checks.py`.
