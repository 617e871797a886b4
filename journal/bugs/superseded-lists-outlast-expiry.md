# The lists that appends had superseded outlasted `delete --files-only`

**Found by.** A model-run check of the operator's tools. 100 appends with five large files each left 5 MB on every store.

**Cause.** Each append writes the whole list of the job's objects and appends again, and the expiry deleted only what the last one named.

**Fix.** The expiry deletes everything in the job's submission bucket that the job no longer refers to. Until then the lists still grow quadratically: deleting one earlier would fail readers that hold an older record, and a list of pages would be read in full by each sweep.

**Cost.** None.

**Test.** `test_restored_cuts_and_superseded_lists_are_deleted` in `tests/cluster/test_damaged_objects.py`.
