# Two patients merged unless their column was on a list

`sample-sheets.md` had admitted this, and a model-run check showed it. Two lanes with one sample id merged although `specimen`,
`accession` or `personnummer` differed.

**Cause.** For rows with a lane, the reader listed the columns that must be equal.

**Fix.** It lists what may differ: a name must consist of words that describe sequencing. The list of patient columns is deleted.
A name that is missing from the new list costs one error and an entry in `varying_columns`, not a merge.

**Wrong guess.** `path` and `file` were first among those words, which let `path_no` (a pathology number) and `file number` differ.
They are now qualifiers, like `barcode` and `accession`: `run_accession` may differ, and `accession` may not.

**Cost.** Of 175 rewritings of three public sheets, 6 more are refused. In each, one lane's `status` was replaced, as by `n/a`.

**Also refused now,** from the same review: `1.23457e+11` in lower case, ids such as `1-Mar`, ids that differ only in case, and a
lone value whose shape no other id has, such as the subheading `Controls` among `S1` and `S2`.

**Test.** `test_lanes_that_differ_in_an_unknown_column_are_not_merged` in `tests/unit/job/test_sample_sheet.py`.
