# WDL samples were released before an output of their shared ancestor failed

A model-run check of the clients found this.
A reference call had a `File` and a failing `read_json`. The first job released the samples that used the file, and the last failed them.

**Cause.** An expression that could still fail deferred only its own group.

**Fix.** The [ordering by references](wdl-ordering-input-is-ignored.md) carries that state to every dependent call. That entry has the cost.

**Test.** `test_sample_that_references_a_failed_expression_is_never_released` in `tests/wdl/test_groups.py`.
