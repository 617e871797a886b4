# A restored object was lost with the job that another had reused

**Found by.** A model-run check of buckets. `restore --job` supplied a lost object. A second job reused the result and succeeded. Deleting the first job removed the last copy.

**Cause.** `restore` put the file on the stores, while the log still named the lost object. The second job took that name, and so did not link the stores' copy.

**Fix.** `restore` writes the object again under its name (`sink/objects/repair.py`), which repairs every job that shares it. Each PUT is signed with its `Content-MD5`, so a late or damaged one changes nothing. A new name would need a record that overrides the log.

**Cost.** `restore` into an existing job reads all of that job's objects.

**Test.** `test_restore_repairs_objects_in_place_and_reuse_needs_intact_ones` in `tests/cluster/test_damaged_objects.py`.
