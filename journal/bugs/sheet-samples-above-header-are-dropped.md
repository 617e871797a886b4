# Samples above the header were dropped

A model-run check of the clients found this. A sheet that was sorted together with its header lost the samples above it, if its
reads were named by directory.

**Cause.** The guard compared one row above the header with one below, by file extension or by its pattern of empty cells.

**Fix.** Every row above the header is compared with all rows below. It is refused if each cell has a kind (empty, number, path, text)
that its column has, or if any shares a word with its column. An empty row or a comment in between no longer exempts it.

**Rejected.** Refusing every row of two or more values would refuse `Operator,Ann` above a wide table, which instruments write.

**Wrong guess.** The generated sheets of the property test never showed this bug, because their reads end in `.fq.gz`. The cases are written out.

**Cost.** Above a table of two text columns, such a title is ambiguous and needs a `#`.

**Test.** `test_typing_mistake_is_refused` in `tests/unit/job/test_sample_sheet.py`.

**The fix lost a case that the old guard had.** Normals with the purity `NA` sorted above tumours with numbers, and so differed in kind. A second
model-run check found it. A row is now also refused if it fills the columns of a table of three or more, or has a numbered id of the same shape.
