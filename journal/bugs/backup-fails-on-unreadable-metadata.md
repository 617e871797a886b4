# A backup failed for ever once the server could not serve its metadata

**Found by.** A model-run check of the fixes to buckets. HEAD succeeded and every GET failed, as after the loss of a volume. Each backup exited 3 after 5 minutes.

**Cause.** Only the hashing of a blob took that for damage. Reads of manifests, the last index and `checks` took it for an outage.

**Fix.** A backup hashes a blob before it parses it, and so replaces it. `checks` is given up after 10 s, and an index after 5 minutes if the server still lists the prefix.

**Cost.** A job's metadata is read twice.

**Test.** `test_backup_replaces_objects_that_the_server_cannot_serve` in `tests/cluster/test_s3_checks.py`.
