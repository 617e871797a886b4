# A lookup in a pending WDL map made the expansion quadratic

A model-run check of the [ordering by references](wdl-ordering-input-is-ignored.md) found this regression. With a lookup of each sample
in `as_map(zip(ids, align.bam))`, and files from a glob, the first job for 2,000 samples took 69 s of CPU time instead of 2 s.

**Cause.** The index of the map's dependencies was cached, but not the exception that says that its keys are unknown. The earlier check
of scaling had used only paths that are known in advance.

**Fix.** That outcome is cached too.

**Test.** `test_pending_collection_is_indexed_once_for_all_lookups` in `tests/wdl/test_ordering.py`.
