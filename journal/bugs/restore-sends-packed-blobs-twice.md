# `restore` sent each packed blob twice

**Found by.** A model-run review of the tests that had changed with the packs. One had been given larger blobs, which hid the regression.

**Cause.** An upload sends a file to one store, from which the other store of the majority copies it. Blobs in memory had been only metadata, and went to both. A restore now has packed blobs in memory.

**Fix.** A restore sends every blob once. Submissions and commits still send their metadata to both stores at once.

**Cost.** The second store's copy follows the upload. On loopback, where the client's link is no limit, `python -m benchmarks.backup --small-count 30000 --to-directory` restores in 10.0 and 14.1 s, against 7.7 and 12.1 s side by side.
The client uses 1.8 and 1.9 CPU seconds instead of 2.3 and 2.7. The machine was busy (load 65), with the data on tmpfs.

**Test.** `test_restore_sends_each_blob_once` in `tests/cluster/test_store_restore.py`, with its earlier sizes.
