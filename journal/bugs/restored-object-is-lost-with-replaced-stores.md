# A restored object was lost when the stores' disks were replaced

**Found by.** A model-run check of buckets. After `restore --job`, each store in turn got an empty disk and became `ready`. The result was gone.

**Cause.** The file was on the stores, but their repair skips every digest for which the log names an object.

**Fix.** [The object itself is repaired](restored-object-is-lost-with-earlier-job.md).

That left the files that 0.5.0 had put on the stores, unless somebody repeated `restore --job`. A model-run review suspected it, and a test lost both a deleted and an altered object.
Each store now looks at its start for large files of a job's submission whose digest the same job also names as an object. It hashes that object, and writes it again if needed (`store/objects/migration.py`).
Having the stores repair their copies was rejected on paper: it costs a request for every object of every job, and saves no other job that shares the object.

**Cost.** Two directory listings for each job at a store's start. A file is safe only once its object is written, which `status` does not show.

**Test.** `test_restore_repairs_objects_in_place_and_reuse_needs_intact_ones` in `tests/cluster/test_damaged_objects.py`, and `test_objects_that_0_5_0_has_restored_to_the_stores_outlast_their_disks` in `tests/faults/test_recovered_backups.py`.
