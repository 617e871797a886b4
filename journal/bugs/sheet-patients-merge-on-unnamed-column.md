# Two patients merged if their column had no name

A model-run review of the [fix for unlisted columns](sheet-patients-merge-on-unlisted-column.md) found this. Under the header
`sample,lane,,fastq_1`, two rows with different patients in the third column became one sample.

**Cause.** The reader dropped the cells of unnamed columns before it compared a sample's rows.

**Fix.** They are compared like those of any unknown column, and stay out of `Lane.cells`. pandas and R write row numbers into an
unnamed first column, so plain integers there may differ.

**Failed attempt.** The first version accepted only distinct numbers up to the sheet's length, to catch patient numbers. A second model-run check
showed that it refused every filtered or concatenated data frame. The two cannot be told apart, so patient numbers in that position still merge.

**Cost.** Different unnamed notes in one sample need a column name, or `""` in `varying_columns`.

**Test.** `test_rows_that_differ_in_an_unnamed_column_are_not_merged` in `tests/unit/job/test_sample_sheet.py`.
