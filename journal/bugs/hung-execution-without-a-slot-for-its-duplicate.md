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
Restarting every outlier whose partner still runs would kill each long task of a step whose short ones end first.

**Both executions hang, and no slot is idle.** That case first stayed open, because nothing tells it from a busy cluster. It need not be
told apart if the wrong guess is cheap. Once only outliers hold the slots that a duplicate could get, the youngest primary among them is
restarted. That slot then holds no outlier until a timeout 4 times as long has passed, so the others run on. The audit's timeout had to
change too: it counted from the attempt's launch, and so included the primary's hang.

**Cost.** In the simulator, an audit that is 100 times slower than its primary of 1 s loses its first 36 s. Of three healthy tasks of 700 s that
fill two workers after one of 1 s, two primaries are restarted, after 149 s and 580 s. A step whose first executions fill the cluster for over
16 hours loses one of them in the same way. On two real one-slot workers, a task of 110 s after an instant one made its job take 202 to 208 s instead of 113 s.

**Tests.** `tests/simulation/test_hung_executions.py`.
