# A restored object was lost when the stores' disks were replaced

**Found by.** A model-run check of buckets. After `restore --job`, each store in turn got an empty disk and became `ready`. The result was gone.

**Cause.** The file was on the stores, but their repair skips every digest for which the log names an object.

**Fix.** [The object itself is repaired](restored-object-is-lost-with-earlier-job.md). Repeating `restore --job` does that for a file that an earlier release has put on the stores.

**Cost.** None beyond that.

**Test.** `test_restore_repairs_objects_in_place_and_reuse_needs_intact_ones` in `tests/cluster/test_damaged_objects.py`.
