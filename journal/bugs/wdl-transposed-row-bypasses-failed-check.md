# A row of `transpose` bypassed its sample's failed check

A model-run check of the clients found this. In `scatter (row in transpose([align.bam, check.passed]))`, a report of `row[0]` was published although that sample's check had failed.

**Cause.** The cells of a transposed row were always independent. That is right if the operand's rows are samples, because the cells then belong to different ones.

**Fix.** Dependencies record whether an array's items are the operands of a literal. A row of its transpose then depends on all of its cells, like an item of `zip`.
Rejected on paper: telling the two apart by the number of samples among the prerequisites, which is zero once all but the failed one have committed.

**Cost.** A further job for a call that takes only some cells of such a row. Not measured.

**Test.** The two cases with `transpose` and `prefix` of `test_failed_sample_blocks_only_its_own_report` in `tests/wdl/test_ordering.py`.
