# `restore` did not restore a lost blob

A model-run check of the stores and the operator's tools found this. It exited 0 with "needed no change".

**Cause.** It compared only the logs.

**Fix.** For a job that the cluster has, a majority hashes the backup's blobs, and those that all of it lacks are uploaded.
Uploading everything would have duplicated packed blobs in a second bucket. A repeated restore now hashes the backup and the
stores' copies, and reports damage in the backup. The cost was not measured.

**Test.** In `tests/cluster/test_store_restore.py`.

**Two gaps in that fix,** from a second model-run check:

- A lost log segment made `restore` exit 3, because it read the cluster's log before it repaired anything. It now repairs and reads again.
- Of two jobs that shared a lost file, only the first got it, because any job's copy counted. Deleting the first lost it again. A copy now counts
  only in a bucket that the job keeps. The store outside the upload's majority took 600 s to notice; see `late-mount-then-replacement-loses-results.md`.

Their tests are in `tests/cluster/test_store_restore.py`.

The first fix also uploaded the segments that only the backup has, so a restore of an intact job claimed a repair and failed on full stores.
It now offers only what the cluster's job refers to.
