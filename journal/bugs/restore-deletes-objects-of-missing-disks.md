# `restore` after `recover` deleted results that only missing disks named

**Found by.** A model-run check of the operator's tools. The disks returned and were set aside, but `salvage` found an object gone. Nobody had run `delete`.

**Cause.** `restore` replaces a job's earlier state by deleting its key, and everything under a deleted key was garbage. Stores on empty directories answered and had no set-aside copy.

**Fix.** While a restored job with its files exists, the objects that its former key wrote in an earlier generation stay.

**Cost.** Those that it does not share take space until it is deleted.

**Test.** `test_restore_keeps_the_objects_that_only_missing_disks_name` in `tests/faults/test_bucket_access.py`.
