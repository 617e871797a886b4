# A full row with an unquoted comma, or a padded subheading, was read as a sample

A model-run check of sample sheets found both, under a header of five columns. `s3,low, redo,F,tumor` omits its last cell and has a comma too many, so its sex became `redo`. `Controls,,,,` became a sample.

**Cause.** Since [valid sheets were refused](sheet-valid-rows-refused.md), a sheet whose rows all have the header's cells was read as written.

**No rule can refuse all such slips and read all valid sheets.** The reader gets only the bytes, and a slip can give exactly the bytes of a valid sheet:

| Bytes, under `sample,a,b,c` | As a valid sheet | As a slip |
| --- | --- | --- |
| `s3,0,5,7` | Three numbers | The decimal `0,5`, the number 7, and an omitted last cell |
| `Plate2,,,` among `Tube1,...` | A sample whose values are not known yet | A subheading that a spreadsheet has padded |

Any function gives both readings one answer. It must accept the first row, because that is every numeric sheet. Only the user can add what is missing: `required_columns` refuses the subheading, and
giving every row all of its cells makes a surplus comma a cell too many.

**Fix.** Both reported sheets do show a sign, which a program that writes CSV does not leave.

- An unquoted comma and space, which is neither in every row nor at each of its row's commas, makes the syntax of that row doubtful. It is then compared with the other rows, like a row in a sheet with short rows. A stray space alone is not refused.
- A lone word of letters that is unlike the ids, precedes other samples and leaves empty a column that every sample fills is refused as a possible subheading.

| Lone value that is refused if it is unlike the ids and precedes other rows | Valid generated sheets that were refused |
| --- | --- |
| Any, if the rows with values all fill some column | At least 1 of 1,000 |
| Likewise, but lone ids count as such rows | At least 1 of 1,000, and 4 of 10,000 others |
| Likewise, but only a word of letters | None of these 11,000 |

Two public sheets were rewritten in 113 ways, and the second of these readers accepted the same ones as before.

A model-run test of this fix found two valid sheets that it refused: one with a space after each comma of its rows but not of its header, and `NTC,,,` between samples. The usual
names of controls are therefore no subheadings.

**Cost.** Another such word without values, between samples that all have reads, is refused with the advice to fill in a column. The manual no longer promises to refuse every shifted cell.

**Tests.** The last three of `tests/unit/job/test_sample_sheet_shapes.py`. The last has two slips without a sign, and is expected to fail.
