# Two patients merged if their column had no name

A model-run review of the [fix for unlisted columns](sheet-patients-merge-on-unlisted-column.md) found this. Under the header
`sample,lane,,fastq_1`, two rows with different patients in the third column became one sample.

**Cause.** The reader dropped the cells of unnamed columns before it compared a sample's rows.

**Fix.** They are compared like those of any unknown column, and stay out of `Lane.cells`. pandas and R write row numbers into an
unnamed first column, so plain integers there may differ.

**Failed attempt.** The first version accepted only distinct numbers up to the sheet's length, to catch patient numbers. A second model-run check
showed that it refused every filtered or concatenated data frame.

**Second fix.** A patient's number repeats in the adjacent rows of a sample, and a row's number does not. One such repetition anywhere in the sheet now makes
the column count. Without any, the sheet is byte for byte what pandas writes for a filtered frame, so that case stayed open.

**Third fix.** Equal bytes with two meanings are an ambiguity, and the wrong guess was that one reading had to be accepted. The column is now an index only
if the file shows it: the numbers are those of whole frames (sorted or concatenated, from `0`; or quoted and from `1`), or a filled `patient` column
identifies the patients. Otherwise a sample whose rows differ there is refused with both lines, the column and the two remedies. Sheets with one row for each sample are unaffected.

Rejected on paper:

- Accepting any column that has a `0`. A control without a patient gets that number.
- Accepting unquoted numbers from `1`. That is how a person numbers patients whose samples are all called `tumor`.
- Refusing every unnamed column. That refuses the default output of pandas and R. Numbers that merely count the rows in those programs' format
  say nothing that the sheet without them does not say, so they are read as an index even if someone meant patients.

**Cost.** Different unnamed notes in one sample need a column name, or `""` in `varying_columns`. So does the index of a filtered frame
with several rows for a sample and no `patient` column, which the second check had reported as a regression.

**Tests.** `test_patient_numbers_in_an_unnamed_first_column_are_not_merged`, `test_unnamed_first_column_that_repeats_within_a_sample_is_no_row_index` and `test_rows_that_differ_in_an_unnamed_column_are_not_merged` in `tests/unit/job/test_sample_sheet.py`.
