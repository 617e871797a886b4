# A row of `transpose(flatten(...))` bypassed its sample's failed check

A model-run check of WDL found this. In a scatter over `transpose(flatten([[align.bam], [check.log]]))`, a report was published although that sample's check had failed.

**Cause.** The [earlier fix](wdl-transposed-row-bypasses-failed-check.md) propagated `has_literal_items` only through `select_all`.

**Fix.** `flatten` of a literal propagates it if any row has it, or if the rows are unknown.
Rejected on paper: propagating that of the outer literal alone, which would let one failure block all samples of `flatten([tumor.row, normal.row])`.

**Cost.** A further job for a call that takes only some cells of such a row. Not measured.

**Test.** The case with `transpose(flatten` of `test_failed_sample_blocks_only_its_own_report` in `tests/wdl/test_ordering.py`.
