# The duration of an open job ends at its last commit

A model-run check in a browser found this. A job that was closed after two idle minutes had "Duration 2.9 s", and a release at 2 min 9 s.

**Cause.** `_TimeAxis` ends at the last commit or point of the timeline, and closing is neither.

**Open.** No fix has been tried.

**Test.** `test_duration_of_an_open_job_lasts_until_it_is_closed` in `tests/cluster/test_page_known_issues.py`, expected to fail.
