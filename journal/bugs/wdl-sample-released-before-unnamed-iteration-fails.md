# A WDL sample was released before its declaration in another scatter failed

A model-run check of the clients divided by `row.right` in a scatter without calls over `zip(samples, count.reads)`. The first job released a sample without reads, and the second failed it.

**Cause.** A pair with a pending member had no name, so an indexed group was deferred instead of the sample's. The same held for pending names and for a scatter that was not expanded.

**Fix.** A pending pair, struct or array is named by its known part. If such a scatter's names are still unknown and a declaration in it can fail, every group is deferred.

**Cost.** A further job that only reuses results. Not measured.

**Test.** The cases `OUTER` of `test_sample_is_not_released_before_a_pending_division_fails` in `tests/wdl/test_groups.py`.

**The fix deferred too much.** A model-run check found that `stem + ".png"` counted as an expression that can fail, so no group was released early. A concatenation no longer does. Any function that is not known to be
total, such as `sub`, still costs a further job. The test is `test_concatenation_in_a_pending_scatter_without_calls_costs_no_appended_task`.
