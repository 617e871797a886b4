# The report page shows a skipped sample like a processed one

A model-run check in a browser found this. A sample that its gate had skipped was listed with the time of its release, and nothing else. The dashboard only counts such samples.

**Cause.** `_render_releases` gets only the times of the groups, and not the report's `skipped_groups`.

**Open.** No fix has been tried.

**Test.** `test_report_page_names_a_skipped_sample_as_skipped` in `tests/cluster/test_page_known_issues.py`, expected to fail.
