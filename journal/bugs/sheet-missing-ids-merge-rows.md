# Rows without an id became one sample named `NA`

A model-run reading of the sheet reader found this. R writes an empty id as `NA`, and two such rows with different lanes were merged, whereas empty ids are refused.

**Cause.** The reader knew the spellings of a missing value only when it compared a title with the rows.

**Fix.** Two rows with such an id are refused. One alone merges nothing and is still read, because `NA` can be a sample's initials.

**Cost.** A sample of that name with several lanes needs another id. **Test.** `test_row_that_would_be_doubled_dropped_or_swapped_is_refused`.
