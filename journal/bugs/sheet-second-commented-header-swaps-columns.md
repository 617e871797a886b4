# A second table below a `#` header swapped tumour and normal

A model-run check of the clients concatenated two sheets with the headers `#sample tumor normal` and `#sample normal tumor`. The second was read with the first header.

**Cause.** Comments were not searched for a second header, and neither was a row that spelled the sample column differently.

**Fix.** A comment between samples is refused if it names the sample column and declares other columns than the header. An equal header changes no value and is still skipped.
A row with `Sample_ID` and another column's name is a second header too.

**Test.** `test_row_that_would_be_doubled_dropped_or_swapped_is_refused` in `tests/unit/job/test_sample_sheet.py`. The cost was not measured.
