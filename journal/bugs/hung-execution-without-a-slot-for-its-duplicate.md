# A hung execution was never repeated

A model-run check of the scheduler found two ways in which one hang stopped a job. Tests for them showed a third.

| Case | Cause |
| --- | --- |
| The cluster has two workers | A duplicate needed another worker outside the partner's domain. |
| An audit hangs, and its primary has an error | Without a result, only a primary was duplicated, and only once. |
| The original and its duplicate hang in the only two allowed slots | The next duplicate waited for one of those slots. |

**Fix.** An execution without a running partner is duplicated like a primary, and a hung duplicate is duplicated again. If no
duplicate has a slot after 16 times the expected duration, the execution is stopped and requested again. Each restart multiplies
that timeout by 4, so an execution that is merely slow still ends.

**Rejected on paper.** Restarting at the duplicate's threshold of 4 would repeat every task on the slower of two unequal workers.
Restarting while both executions run would kill any first execution of a step that takes over an hour. So if both hang and no slot
is idle, only `timeout_s` ends them: nothing tells that from a busy cluster.

**Cost.** In the simulator, an audit that is 100 times slower than its primary of 1 s loses its first 36 s.

**Tests.** `tests/simulation/test_hung_executions.py`.
