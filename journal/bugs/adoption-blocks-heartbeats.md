# Live schedulers take each other's partitions

It happened again and again after a cold start of the stores. A model-run check of the system's limits found it. It is open, and no fix has been tried.

**Cause.** A takeover runs on the event loop that sends the heartbeats, for a time that grows with the verified rows.

**Test.** `adoption_outlasts_failure_detector` in `tests/known_issues`, an expected failure.
