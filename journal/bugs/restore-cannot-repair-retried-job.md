# `restore` could not repair a job that had been retried

**Found by** a model-run test of [an earlier fix](restore-reports-success-but-leaves-lost-blob.md).

**How it showed.** After every store had lost a retried job's result directory, `restore --job` from an intact backup exited with "no source supplied blob".

**Cause.** The stores seal a log segment at the end of each run, and a backup cuts its own from index 0. So it had every entry, but not the blobs that the records name.

**Fix.** `restore` asks the stores for the job's segments, encodes each from the saved log, and uploads those that are lost and have the right digest. That works with existing backups,
which saving the stores' own segments would not. A segment that an older format encoded is repaired only if the backup has that very blob.

**Cost.** One more request for each job that the cluster already has; not measured.

**Test.** `test_restore_repairs_the_lost_log_segments_of_a_retried_job` in `tests/cluster/test_store_restore.py`.
