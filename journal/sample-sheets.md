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

## The rules in 0.5.0

### Mix-ups

Rows with one sample id become one sample only if they differ in nothing but these. Otherwise the error names the column and both lines.

| Rows | May differ in |
| --- | --- |
| Any | `varying_columns` |
| Told apart by a lane, flowcell or library column (`library`, `library_id`, `lb`) with a value in each | Also the reads, notes, and columns whose names describe sequencing, such as `index2`, `run_date`, `read_group`, `yield`, `md5` or `path`. An empty cell differs from nothing, except in `patient`. |

A column without a name counts too, and is `""` in `varying_columns`. The exception is a data frame's index in the first column: numbers
without a gap from `0`, as pandas writes them, or from a quoted `"1"`, as R does. Other numbers, such as those of a filtered frame, could
be patients' numbers, so they are an index only beside a filled `patient` column.

These are refused too:

- a repeated row or lane, also one that is spelled `1` and `L001` for the same reads, or that names them `a.fq` and `./a.fq`;
- a second table, also below a `#` header, a total, a footer or a subheading, also one in brackets;
- a row above the header that resembles the samples below it, or that sorting would have put there;
- a lone id directly above the header, such as `NTC,,`. It is a title if an empty row follows, if it has fewer cells than every
  sample, if it has a space, `:`, `=` or `/` and no id does, or if it is a generic heading such as `Samples`;
- two stray quotes or ditto marks that enclose other cells or rows;
- a row with more cells than the header, even empty ones;
- where rows omit trailing cells, a row whose cells resemble the next or the previous column of the other rows, or
  a longer row with a comma that looks like punctuation;
- two rows whose id stands for a missing value, such as `NA`, `nan` or `None`;
- two ids that differ only in case, and an id that a spreadsheet has replaced, such as `1.23457E+11`, `1-Mar`, `#######`, `#N/A` or a translation such as `#N/D`.

If every row has all of its cells, only one with an unquoted `, ` is compared with the others, and a lone word in the sample column is an id unless it [may be a subheading](bugs/sheet-full-row-has-two-readings.md). Otherwise, among values that all
look alike, a missing or surplus cell cannot be told from an omitted trailing one. Give every row all of its cells, and set `required_columns` to include the last column that is never empty.

### Layout

The header is the first row, among the first 100, that has the sample column; it sets the delimiter to a comma, a tab or a
semicolon. Column names ignore case, treat a space, `-` and `_` alike, and may repeat unless that column is required or read.
Titles, empty rows and rows that start with `#` are skipped, though such a row is the header if no other can be. A row that starts with an English
spreadsheet error such as `#N/A` is data. One that starts with a cell of that form, such as `#N/B` or `#P2?`, is refused; a space after the `#` skips it. Trailing
cells may be omitted. Of an Illumina sheet, only `[Data]` or `[BCLConvert_Data]` is read; pass `sample_column="Sample_ID"`.

Ids are normalized to Unicode NFC, and may not contain `/` or unprintable characters. A sheet may have up to 256 Mi characters.
