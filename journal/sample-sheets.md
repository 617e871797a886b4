# Reading sample sheets

A wrong list of samples passes every audit. The first reader took every row below the header as a sample, so `#old,T1` yielded
T1, and the `[Cloud_Data]` section of an Illumina sheet yielded samples and lanes.

The rule now is to skip a row only where a convention says so, which `#` and Illumina's sections do, and to refuse any other
doubtful row with its line number. Skipping rows that merely look like totals or notes was rejected: a wrong guess drops a
patient silently, while a wrong refusal costs one edit. Finding the table (`sheet_table.py`) is separate from interpreting it.

## Accepting short rows opened new holes

The check of the cell count had been refusing several kinds of row by accident. Without it, each became a sample:

| Row | Test that replaces the count |
| --- | --- |
| A footer, or a row with another delimiter | It has one value, with a space, a punctuation mark or a preceding empty row that no complete row has. |
| The second line of a wrapped header cell | The header is searched among CSV records, not lines. |
| The closing fence of a table pasted from Markdown | Missed by the first list of punctuation marks, and found by rewriting three sheets in 169 ways. Every mark except `.`, `+`, `-` and `_` now counts. |

## Skipping comments opened others

`#N/A` in the first column is a failed lookup, not a comment. `#12` may be a tube number, so it is a comment only if other
rows have plain numbers there. Treating a quoted `"#old"` as data would give users an escape, but programs that quote every cell
would then revive commented rows, so quotes make no difference. A commented header loses to an uncommented one.

## Merged and dropped samples

| Cause | Effect before |
| --- | --- |
| Two ditto marks, or two stray quotes | Valid CSV in which the rows between them are one cell |
| A sheet sorted together with its header | The samples above it were skipped as a title. |
| Barcodes that a spreadsheet rounded to `1.23457E+11` | Different samples became lanes of one. |
| One name for a tumor and its normal, or in two projects | The same |

All are refused now. A repeated lane is accepted only if a flowcell or run column distinguishes the rows. Accepting it whenever
the paths differ was rejected, because a mistyped sample name looks exactly like that.

Later checks found gaps in each of these guards; see `bugs/sheet-*.md`.

## Listing what may differ

A list of columns that must agree missed `patientName` and `replicate`, and would miss the next name too. Rows without a lane, flowcell
or library now merge only if they differ in nothing but listed columns. Rows with one still rely on names, because dates, yields and
barcodes legitimately differ between lanes. `constant_columns` used to replace the default names, so adding one check removed the check of
the patient; it now only adds.

Three sheets were rewritten in 175 ways. None merged two samples. Three changed a lane's id, as `1.0` for `1` does, because ids stay text.
