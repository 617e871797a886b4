# Two patients merged if their column had no name

A model-run review of the [fix for unlisted columns](sheet-patients-merge-on-unlisted-column.md) found this. Under the header
`sample,lane,,fastq_1`, two rows with different patients in the third column became one sample.

**Cause.** The reader dropped the cells of unnamed columns before it compared a sample's rows.

**Fix.** They are compared like those of any unknown column, and stay out of `Lane.cells`. pandas and R write row numbers into an
unnamed first column, so plain integers there may differ.

**Failed attempt.** The first version accepted only distinct numbers up to the sheet's length, to catch patient numbers. A second model-run check
showed that it refused every filtered or concatenated data frame.

**Second fix.** A patient's number repeats in the adjacent rows of a sample, and a row's number does not. One such repetition anywhere in the sheet now makes
the column count. Without any, the sheet is byte for byte what pandas writes for a filtered frame, so that case remains a known issue.

**Cost.** Different unnamed notes in one sample need a column name, or `""` in `varying_columns`.

**Tests.** `test_unnamed_first_column_that_repeats_within_a_sample_is_no_row_index` and `test_rows_that_differ_in_an_unnamed_column_are_not_merged` in `tests/unit/job/test_sample_sheet.py`.
