# `restore` sent each packed blob twice

**Found by.** A model-run review of the tests that had changed with the packs. One had been given larger blobs, which hid the regression.

**Cause.** An upload sends a file to one store, from which the other store of the majority copies it. Blobs in memory had been only metadata, and went to both. A restore now has packed blobs in memory.

**Fix.** A restore sends every blob once. Submissions and commits still send their metadata to both stores at once.

**Test.** `test_restore_sends_each_blob_once` in `tests/cluster/test_store_restore.py`, with its earlier sizes.
