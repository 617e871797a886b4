# Partial files stayed in a backup

A model-run check of the stores and the operator's tools found this. A killed backup left them for ever.

**Cause.** Nothing deleted them.

**Fix.** The next backup deletes them under the lock, at the cost of listing the blob directories. The cost was not measured.

**Test.** In `tests/cluster/test_store_restore.py`.
