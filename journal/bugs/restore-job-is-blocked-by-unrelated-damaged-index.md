# A damaged index blocked `restore --job`

A model-run check of the stores and the operator's tools found this. The job was in an earlier, intact backup.

**Cause.** The error ended the search.

**Fix.** The index is skipped and named, because it may hold a later state. The cost was not measured.

**Test.** In `tests/cluster/test_store_restore.py`.

An index that cannot be read at all now counts as damaged too.
