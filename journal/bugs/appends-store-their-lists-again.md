# Each append stored the job's lists again

A model-run check of open jobs found that an append with a large file stored the names of all earlier objects again. The list of appends did the same: 300 MB on each store after 4,090 appends.

**Cause.** The job's record named one blob for each whole list, and an earlier copy stays until the job is deleted.

**Fix.** It names a list's head, which has the latest items and the digests of the earlier parts ([options](../many-appends.md#lists)). The lists of 4,090 appends take 14 MB.
Repair, backup and restore follow the parts.

**Cost.** `append-list` and `object-list` have version 2, and a reader makes two requests instead of one.

**Tests.** `tests/unit/store/test_list_parts.py`, which also continues the lists of 0.5.0; `test_parts_of_the_lists_are_repaired_and_restored` in `tests/faults/test_many_appends.py`;
`test_list_of_objects_that_an_append_writes_does_not_grow` in `tests/cluster/test_damaged_objects.py`.
