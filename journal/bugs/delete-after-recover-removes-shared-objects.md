# `delete` after `recover` removed objects that a job on the missing disks shared

**Found by.** A model-run review suspected it, and a test reproduced it. Two stores started on empty directories, and `recover` continued from the third, which lacked a job that had reused a result.
Deleting the earlier job removed the object. The missing disks could then no longer be salvaged.

**Cause.** Objects of an earlier generation stay only while a store is absent or has a set-aside copy. A store on an empty directory answers, and has none.

**Fix.** `recover` tells the stores which disks are missing. With a bucket, each writes a note into `set-aside/` before it starts, as for a moved store's copy. The existing rule then keeps the objects, and `status` names the notes.
A replicated record would outlast the replacement of all disks, but only a new command could remove it. Without any release, a year's objects would stay for good.

**Cost.** After such a `recover`, deleted jobs free their older objects only once the operator has deleted the notes.

**Test.** `test_delete_after_recover_keeps_the_objects_that_missing_disks_share` in `tests/faults/test_recovered_backups.py`.
