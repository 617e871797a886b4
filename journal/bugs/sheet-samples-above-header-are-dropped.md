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

**Resemblance is not enough.** A third model-run check sorted a list of one column, `HG002, sample, tumor_1, WT`, whose ids have nothing in
common. The order itself is now evidence: a row as wide as a sample is refused if sorting by any column puts the header between it and all rows
below. A title directly above one or two columns may therefore need a `#`. The test is `test_sorted_header_is_refused_between_unlike_samples`.
That check also merged two ids rounded to `1.23457E+011`; the exponent may now have any length.

The first version of that rule tested only the last row above, and compared it with the shortest sample. It missed samples with an empty last cell, and
refused `Operator,Ann` above a sheet with one single-end row. Every row is now tested, and one with empty cells only by the order of the ids.

**Counting values failed in both directions,** as a further model-run check showed. That version took a row for a sample if it filled most columns. It
dropped `HG002,,,/d/a`, and refused the padded title `Operator,Ann,` whenever the ids happened to be in order. The count is gone. A row of two or more values
in sorted position is now a title only if it leaves a column of paths empty, and none of its other values is a path, a marker such as `NA`, or of its column's kind.
So `Operator,Ann,,` above `sample,condition,fastq_1,fastq_2` may need a `#`: it cannot be told from `NTC,control,,`.
The tests are `test_sample_with_empty_cells_above_a_sorted_header_is_refused` and `test_padded_title_is_skipped_in_any_sort_order`.

**A lone id** such as `NTC,,` was first refused only if the whole column of ids was sorted with it and the header. Comparing only
leading letters, to allow for different collations, took `Samples,,` above `S1` and `S2` for a descending sort. In an unsorted sheet the row was still skipped as a title.

The order decides nothing there, so that test of four collations is deleted. A lone value in the sample column is now refused as ambiguous, unless the file shows a title:
an empty row follows, it has fewer cells than every sample, it has a space or a separator that no id has, or it is a generic heading (`Samples`, `Values`). The first version lacked
`Values`, and refused a saved variant of a real sheet with such a merged heading. A word that the list lacks costs an error message, never a sample. Rejected on paper: refusing phrases too.
`Cohort of May,,` directly above the header is the ordinary title that the manual promises to skip, so `no template,,` above ids without spaces is skipped like it.
The cost is that a padded one-word title such as `Cohort,,` needs a `#` or an empty row. The tests are `test_lone_id_above_a_sorted_header_is_refused` and
`test_lone_id_typed_above_the_header_is_not_dropped`.
