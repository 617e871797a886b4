# After a change of pins, one sample mixed two versions of a large reference

A model-run check of reuse and retries found this. One scheduler was paused for an instant during `retry --accept-changed-mounts`. Its samples had an alignment to version 1 and calls against version 2.

**Cause.** A new owner kept a revocable row if the row's trees equalled the job's. A tree's version omits the content of large files, so the test passed as soon as another partition had pinned the trees again.

**Fix.** The job records the run that deleted the pins. A command's row from an earlier run is superseded, unless the command has no tree. The comparison is gone. See [One version of everything](../one-version.md).

**Cost.** Rows are always redone after this retry. Before, that depended on timing.

**Tests.** `test_revocable_row_is_void_even_if_the_same_trees_are_pinned_before_its_partition_loads` in `tests/simulation/test_changed_pins.py`.
