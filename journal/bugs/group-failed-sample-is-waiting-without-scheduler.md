# A failed sample went back to `waiting`

A model-run check of the clients found this. A sample was blocked by a failed reference, and the only scheduler was killed.

**Cause.** The client asked the scheduler which tasks are blocked, on the belief that only it could apply `max_failed_inputs`.

**Fix.** The sink has the failures, the graph and those limits, so the client follows the failures through the ancestry that it has already
read. `explain` and `status --find` had the same gap and use the same result. The scheduler is asked about fewer tasks than before.

**Test.** `test_sample_is_blocked_without_a_scheduler` in `tests/cluster/test_provenance.py`.
