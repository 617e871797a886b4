# `wait` failed if the stores restarted just as the job ended

A model-run reading of the client found this; only the test shows it.

**Cause and fix.** `wait` outlasts an outage while the job runs, but built its final report without retries. That now has them too, within
the caller's timeout. No cost.

**Test.** `tests/unit/client/test_waiting.py`.
