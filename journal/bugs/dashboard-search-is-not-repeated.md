# The dashboard's search keeps an outdated answer

A model-run check in a browser found this. A sample that was appended to another job stayed "No job has a sample named", and one that `retry` had released stayed "failed", under "Live".

**Cause.** `main.js` repeats the search only when a job starts or ends, or while a sample that it has found is waiting.

**Open.** No fix has been tried.

**Test.** `test_search_finds_a_sample_that_is_appended_to_another_job` in `tests/cluster/test_page_known_issues.py`, expected to fail.
