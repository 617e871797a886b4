# The dashboard does not say why a sample waits

A model-run check in a browser found this. A sample of an open group was "waiting, 2 of 2 tasks committed". One whose task fits no worker was said to wait for free slots.

**Cause.** `createGroup` in `lookup.js` shows no wait reasons. The second form was not examined.

**Open.** No fix has been tried.

**Test.** `test_search_says_why_a_committed_sample_is_not_released` in `tests/cluster/test_page_known_issues.py`, expected to fail.
