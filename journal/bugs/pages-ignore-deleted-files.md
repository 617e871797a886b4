# Neither page says that a job's files are deleted

A model-run check in a browser found this. After `delete --files-only`, its samples were still shown as released. `status` says that the files are deleted.

**Cause.** Neither page reads the report's `has_expired_files`.

**Open.** No fix has been tried.

**Test.** `test_report_page_says_that_the_files_are_deleted` in `tests/cluster/test_page_known_issues.py`, expected to fail.
