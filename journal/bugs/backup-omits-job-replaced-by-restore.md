# `backup` omitted a job that `restore` replaced

A model-run check of the stores and the operator's tools found this. The backup exited 0 without the job.

**Cause.** The replacement leaves a tombstone of the old key, which was taken for a deletion.

**Fix.** After a tombstone, the backup looks for the same job under a new key. A job that the paged listing shows twice is saved
once. The cost was not measured.

**Test.** In `tests/cluster/test_store_restore.py`.
