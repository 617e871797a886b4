# Two patients merged if their column had no name

A model-run review of the [fix for unlisted columns](sheet-patients-merge-on-unlisted-column.md) found this. Under the header
`sample,lane,,fastq_1`, two rows with different patients in the third column became one sample.

**Cause.** The reader dropped the cells of unnamed columns before it compared a sample's rows.

**Fix.** They are compared like those of any unknown column, and stay out of `Lane.cells`. pandas and R write row numbers into an
unnamed first column, so distinct numbers there that do not exceed the sheet's length may differ.

**Rejected on paper.** Accepting any distinct integers there would accept patient numbers.

**Cost.** Different unnamed notes in one sample, or the index of a filtered data frame, need a column name or `""` in `varying_columns`.

**Test.** `test_rows_that_differ_in_an_unnamed_column_are_not_merged` in `tests/unit/job/test_sample_sheet.py`.
