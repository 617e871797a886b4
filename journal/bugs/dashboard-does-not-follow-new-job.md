# The dashboard stays on a failed or idle job

A model-run check in a browser found this. The manual says that it follows the newest running job until one is selected.

**Cause.** `updateFollowedJob` leaves a job that it saw running only once that has succeeded.

**Open.** No fix has been tried.

**Test.** `test_dashboard_follows_a_new_job_after_an_idle_one` in `tests/cluster/test_page_known_issues.py`, expected to fail.
