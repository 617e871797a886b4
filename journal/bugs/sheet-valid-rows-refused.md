# The guards against slips refused valid sheets

A sheet with the columns `age,bmi,coverage` was refused because two numbers of a row recurred one column to the left. A sample with a BAM and no lane failed the whole sheet.

**Cause.** [The comparison of rows](sheet-unquoted-comma-shifts-columns.md) also ran on a sheet in which every row has the header's cells, to catch a surplus delimiter in the
one row that had omitted a trailing cell. Its generator had only columns that look different, so "no clean sheet was refused" said nothing about numbers, flags or dates.

**Rule.** Values are compared only if the syntax is ambiguous, that is, if some row is short. A lone word in a full row is an id, whatever the other ids look like. A sample whose rows
name no lane is numbered, as in a sheet without that column.

| Option | Problem |
| --- | --- |
| Require three displaced cells, or ignore numbers | A threshold. Three columns of `yes` and `no` still meet it. |
| Refuse `NTC,,` if the other rows have reads | It cannot be told from a subheading, but it is a valid row, and a sample without reads fails loudly in `get_path`. |

**Cost.** A surplus delimiter that happens to complete the only short row gives another valid sheet, which is now read as written. The test of slips expects exactly that for those seeds.
A padded one-word subheading becomes a sample with empty cells; `required_columns` refuses it. A [later change](sheet-full-row-has-two-readings.md) refuses both where the sheet shows a sign.

**Kept.** An id that a spreadsheet has damaged, a total, and a lone value that has several words or follows an empty row are still refused. So is a row that names two of the header's columns.

**Test.** `tests/unit/job/test_sample_sheet_shapes.py` generates 1,000 valid sheets whose neighbouring columns share values. Before the change, over 300 were refused, most for an empty lane.
