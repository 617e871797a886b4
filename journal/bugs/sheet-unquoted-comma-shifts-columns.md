# An unquoted comma made the tumour the normal

A model-run check found this in `bob,carcinoma, lung,bob-T,bob-N,` under a header of five columns.

**Cause.** Cells were counted after the trailing empty ones had been removed.

**Fix.** They are counted before. That is not enough, because rows may omit trailing cells: then a surplus or a missing delimiter
gives a valid count, and syntax cannot decide. The reader therefore compares such a row with the others, and refuses it if its cells
share more words with the neighbouring column than with their own (`job/samples/resemblance.py`).

**Attempts,** on 3,000 generated sheets for each mistake. The figures are silent misreadings; no clean sheet was refused in any step.

| Reader | Surplus delimiter | Missing cell |
| --- | --- | --- |
| 9f95422 | 498 | 1,207 |
| Counting empty cells, and comparing words in sheets with short rows | 93 | 89 |
| Also comparing kinds (number, path, text), and checking a full row whose last two cells both fit better to the left | 0 | 16 |
| Counting an equal word (`R2`) twice as much as one that differs in its number | 0 | 0 |

The generator was written with the fix, and its file names are regular. Columns whose values all look alike remain undecidable;
`required_columns` covers those. Treating all numbers as one word blamed the wrong rows, and was dropped.

**Cost.** A sheet whose rows end in a delimiter that the header lacks is refused, because it looks the same as an unquoted comma in every row.

**Test.** `tests/unit/job/test_sample_sheet_slips.py`.

**Numbers all look alike.** A second model-run check shifted `carcinoma, 2019,101,201` past the comparison, in a sheet whose other rows omit the note.
A longer row is now also refused if it has more commas before a space or between numbers than the shortest rows. That check also measured
the comparison's cost: 34 s instead of 3 s for 40,000 rows with omitted cells, on a loaded machine.
