# Two ditto marks gave one sample the next one's reads

A model-run check of the clients found this. Two rows with `"` in one column are one valid CSV record. Bob got Carol's reads, and Carol vanished.

**Cause.** The guard required the quoted text to have as many delimiters as the merged row. A row that omits a trailing cell has one fewer.

**Fix.** The record is also read with its quotes as text. It is refused if it quotes a delimiter and then has two cells that are only a
quote, or a further line as long as the table's shortest row. The first condition also covers two marks in one row, which shifted
that row's cells. A spreadsheet saves a ditto mark as a cell of its own, so an id without a letter or digit is refused as well.

**Rejected.** Refusing every cell with a line break and a delimiter is simpler, but notes typed in a spreadsheet have both.

**Test.** `tests/unit/job/test_sample_sheet_slips.py`. Of 6,000 generated sheets with two ditto marks, 280 were misread before and none after.
