# `submit` shared a damaged object although it had the intact file

**Found by.** A model-run check of buckets. The job's task could never get its input, and neither could that of any later submission.

**Cause.** An object was shared if its HEAD had the right size.

**Fix.** It is hashed first, and the file is uploaded if no object of another job passes. An append hashes its own job's object too, but a store spends at most a tenth of the time on each, or every sample would read the reference genome again. The first fix only looked for such an object, and a second check made an append hang with it.

**Cost.** One read of the object inside the cluster.

**Test.** `test_intact_file_is_uploaded_if_an_equal_object_is_damaged` and `test_append_replaces_a_damaged_object_of_its_own_job` in `tests/cluster/test_damaged_objects.py`.
