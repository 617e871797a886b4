# A long sheet with omitted cells took ten times as long to read or refuse

A model-run check of the [fix for shifted cells](sheet-unquoted-comma-shifts-columns.md) found this regression.

**Cause.** The comparison split each cell into words about ten times, and built two counters for each score.

**Fix.** Bounded caches hold a cell's words, kind and scores. No verdict changes.

| CPU time for 40,000 rows, single runs on a loaded machine | Accepted | Refused at the last row |
| --- | --- | --- |
| 9f95422, without the comparison | 2.0 s | 2.1 s |
| Before | 20.9 s | 20.9 s |
| Cached words and kinds, no counters | 9.1 s | 7.1 s |
| Also cached scores | 8.4 s | 6.3 s |

**Test.** `test_comparison_of_short_rows_analyzes_each_cell_at_most_twice` in `tests/unit/job/test_sample_sheet.py`.
