# A repeated name kept filtered samples from being redacted

A model-run check of WDL found this. A scatter without calls filtered out a sample that its array listed twice, and another sample's ledger named it.

**Cause.** The names to redact came from `find_names`, which labels groups and so returns nothing unless all items have distinct, valid names.

**Fix.** Each item's name is also collected by itself. Rejected on paper: removing duplicates first, after which one empty name would still disable the redaction.

**Cost.** Such arrays now also cost [a task for each filtered sample](wdl-filtered-samples-each-cost-a-task.md). Not measured.

**Test.** `test_export_names_no_sample_that_a_scatter_without_calls_filters_out` in `tests/wdl/test_groups.py`.
