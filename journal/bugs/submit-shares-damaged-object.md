# `submit` shared a damaged object although it had the intact file

**Found by.** A model-run check of buckets. The job's task could never get its input, and neither could that of any later submission.

**Cause.** An object was shared if its HEAD had the right size.

**Fix.** It is hashed first, and the file is uploaded if no object of another job passes. An append only looks for an object that its own job names already, or each sample would read the reference genome again.

**Cost.** One read of the object inside the cluster.

**Test.** `test_intact_file_is_uploaded_if_an_equal_object_is_damaged` in `tests/cluster/test_damaged_objects.py`.
