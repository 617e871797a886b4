# The report page lists a failed command as rollbacks, and does not name it

A model-run check in a browser found this. It had three "Largest rollbacks", with attempts such as 1,000,001, and neither the failed task nor its sample beside the cause.

**Cause.** The page lists every entry of `merge_rollbacks`, which has the attempts that failed too. Of the failures it shows only the causes.

**Open.** No fix has been tried.

**Test.** `test_report_page_names_a_failed_task_and_no_rollback` in `tests/cluster/test_page_known_issues.py`, expected to fail.
