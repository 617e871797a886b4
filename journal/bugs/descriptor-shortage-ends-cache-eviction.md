# A shortage of descriptors ended a worker's background eviction

A model-run load with faults lowered a worker's limit of open files for some seconds. Its log then had "Task exception was never retrieved" for `follow_free_space`.
No result was wrong.

**Cause.** The loop that evicts as other programs fill the disk reads `/proc/meminfo`. One `EMFILE` ended it until the worker's restart.

**Fix.** An `OSError` ends only that poll. **Cost.** None measured.

**Test.** `test_free_space_is_still_polled_after_a_shortage_of_file_descriptors`.

The same load reported a false warning of an unreproducible step, which was the checker's mistake. `corrupt_attempts` had corrupted a primary and `audit_failure_rate` its audit,
and two wrong executions are the [documented](../../docs/reproducible-outputs.md#steps-that-pass-by-chance) trace of such a step.
