# Restoring into a cluster that holds jobs

On 903259a, `restore` skipped each job whose id and submission time the cluster had. That made it repeatable, but restoring a job with 48
results and then the same job with 160 exited 0 and left 48.

| Option | Verdict |
| --- | --- |
| Refuse whenever the job differs | Safe, but repeating an interrupted restore would fail once a restored job had run on. |
| The backup always wins | An earlier backup would retract results, against P1. |
| Compare the numbers of commits | A restored job that runs on commits other attempts than its original did. The longer log would replace a ledger that someone has exported. |
| Compare the logs (chosen) | One state extends another if each log has the other's as a prefix, and its run and end are not earlier. If neither does, the job is named and left alone. |

A replacement deletes and creates in one command, which names the old record and its log lengths. A commit that races with it makes it a no-op,
and the client compares again. `delete` and then `restore` would have left a window without the job. Appending the missing entries in place would have
needed a second way to write a log, whereas the new key fences the old scheduler for free.

`--job` searches from the last backup backwards, because the backup after a mistaken deletion no longer has the job.
