# `restore` did not restore a lost blob

A model-run check of the stores and the operator's tools found this. It exited 0 with "needed no change".

**Cause.** It compared only the logs.

**Fix.** For a job that the cluster has, a majority hashes the backup's blobs, and those that all of it lacks are uploaded.
Uploading everything would have duplicated packed blobs in a second bucket. A repeated restore now hashes the backup and the
stores' copies, and reports damage in the backup. The cost was not measured.

**Test.** In `tests/cluster/test_store_restore.py`.
