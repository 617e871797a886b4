# A restored job's cuts stayed in the bucket after its success

**Found by.** A model-run check of the operator's tools. Four kept outputs remained although the job published none.

**Cause.** They were uploaded as stored inputs.

**Fix.** They are uploaded as cuts, which a job no longer names once it has succeeded.

**Cost.** They stay until then, even if an entry frees them earlier.

**Test.** `test_restored_cuts_and_superseded_lists_are_deleted` in `tests/cluster/test_damaged_objects.py`.
