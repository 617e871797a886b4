# The promise check of combinations, and of autoscaling

A model that had written none of the code since f5c01c94 listed its promises, read it for windows in which one breaks, and aimed a test at each. Random faults came last.
[Earlier checks](promise-check-open-jobs.md) took those features mostly one at a time, and none had covered the autoscaler. The same model then wrote the fixes below, of which a second model read the first two.

No run lost a result or gave a wrong one. Three defects stalled an autoscaled cluster for ever, one failed a job without any fault, and one raised the wrong error.

## Promises

Besides [P1 to P5](../docs/guarantees.md):

| Source | Promise |
| --- | --- |
| Open jobs | An append applies once. Kept outputs outlast cancel, retry, backup and restore. A group is released once, and only when it is complete and committed. |
| Skips, reuse | A skip follows the committed gate. A result is reused only for equal inputs and rules, and its job may be deleted once `submit` has returned. |
| Retention | A backup has what was committed before it, and needs no bucket. A restore brings expired files back. Nothing commits after `cancel`. |
| Membership, users | Jobs keep running through a change or a revocation, and old files keep working. A refusal is an `AccessDeniedError`. |
| Autoscaling | Workers start as work waits, so P5 needs no operator. They leave when idle. Hosts may differ in anything but their architecture. |

## Findings

Each fix has a test that failed without it.

| | Finding | Cause | Rule | Test |
| --- | --- | --- | --- | --- |
| 1 | A job that lost all of its workers never got others: 118 of 240 simulated seeds. | Demand was the waiting executions. But lost executions, lost outputs, takeovers and pins are dealt with only once two domains respond. | With fewer than two domains, a partition that has started work but no waiting execution counts as one attempt. | `test_job_that_loses_every_worker_asks_for_others` |
| 2 | Without workers, `submit --reuse` exited 3 at every repetition. By reading, an append of a repeated WDL run waited for ever. | It asks the workers for their trees before any job exists. | That query is demand, and waits for a worker while an autoscaler polls. | `test_submission_with_reuse_starts_the_workers_that_it_asks_for_their_trees` |
| 3 | After a dead scheduler was replaced, the autoscaler never found its successor. | It called only the schedulers, so no node relayed the membership to it. | If none answers, it asks the stores. | `test_autoscaler_finds_the_successor_of_a_dead_scheduler` |
| 4 | An open job failed at its next append, without a fault. | Every worker had exited, and the next hosts differed from the pinned trees. | While a job is open, the holder of each tree with the last name stays. | `test_one_idle_worker_keeps_the_pinned_trees_of_an_open_job` |
| 5 | A refused `restore` raised `InvalidInputError`. | It collected each job's errors. | A refusal ends it. | `test_roles_are_enforced_and_actions_are_recorded` |

Fixes 1 and 2 were also run on a real Slurm, once: a job of one 15 s command ended 37 s after both allocations were killed, and a submission with reuse on an empty queue took 7 s.
Finding 4 and its fix were reproduced on real workers with separate caches.

| Other option | Why not |
| --- | --- |
| 1: any unsettled partition is demand | One that waits for an oversized task would start workers for ever. |
| 1: count the executions of absent workers | That is one of four causes. The first rule missed takeovers, which 7 of the 240 seeds showed. |
| 2: always wait for a worker | Without an autoscaler, a submission would hang instead of naming the remedy. |
| 4: a worker stays if no other has the tree | Workers go idle together, so each would count on the others. The order of names needs no agreement. |

Fix 4 costs one idle allocation while a job with pinned trees is open. The others add no work to a task, so `lab` and `panel` were not timed. These limits remain, by reading:

- If that worker is killed or reaches its time limit while it is alone, the trees are lost, and differing hosts need `retry --accept-changed-mounts`.
- A partition with a ready task that fits no allocation reports only that size, so its other tasks wait too after a loss of every worker.

## Windows without a finding

| Window | Evidence |
| --- | --- |
| The job to reuse is deleted, or expires, between the plan and the submission or append, with or without a bucket. | Eight cases on real processes. Each was refused with that cause, and the job then succeeded without reuse. |
| An open job with kept objects and a kept skip is restored into a cluster with another bucket, a first one or none. It takes an append with a new object, expires, is restored and retried, and loses its workers. | Three cases. The last append read the right bytes, and nothing was recomputed. |
| A bucket is added while a job is open. | One case, with an expiry and a restore after it. |
| An append's reply is lost while another append, a close or a cancellation arrives. | Read: it is linked again first, which recognizes the repetition. |
| A task is reused although its `run_if`, `after` or `optional_inputs` has changed. | Read: the rules are compared. |

## Recorded histories

`experiments/open_nights` runs users who submit open jobs of commands, with outputs of up to 1.05 MB, gates, open groups, sources, limits, dated outputs, failed audits and bad samples.
Each night reuses the one before. Between appends they cancel, retry, back up, delete, restore and expire jobs. Every output starts with the digests that its command read, so each
committed record is checked against a model of its command on the committed inputs. Every read must include all earlier ones, and every export is hashed. Beside them, `tests.faults.load` records a history for
`tests.faults.checker`. Workers are in three racks, exit after 2 s of idleness, and are replaced with empty disks only while the schedulers report demand.

| Run, on one heavily loaded machine | Exercised | Result |
| --- | --- | --- |
| 12 histories from 4ccda63d to 0cbeedb4, six with a bucket and two with five stores | 76 jobs of commands with 1,908 commits, 336 skips, 344 reused results, 26 revoked attempts and 111 restores; 427 synthetic jobs with 8,737 commits | Finding 5, and no violation |
| Their 307 faults | 61 lost racks, 34 losses of every worker, 27 drains of all, 38 restarts of the cluster, 25 killed or paused stores and schedulers, 18 wiped and 28 moved stores, 33 replaced schedulers, 26 revocations, 17 pauses of the bucket | |
| The simulator at 63424ef4, 600 seeds from 8200000000 | 7,046 faults, 2,855 appends, 20,808 commits | No violation |
| The same with every worker removed three times a night, 600 seeds from 8110000000 | 3,596 times a job was still running | It always reported demand, and ended. |

The first histories had fewer features; the last three ran at 0cbeedb4, after every fix. Two seeded bugs, a group released while open and an ignored gate, were each detected by a run with 30 s of faults.
Four further runs ended early through errors of the experiment itself, such as code that changed during the run, and are not counted.

To repeat them, which takes about 6 minutes each and can be done at once:

```sh
python -m experiments.open_nights NEW_DIRECTORY --seed 41 --duration 240 --bucket
python -m experiments.open_nights NEW_DIRECTORY --seed 42 --duration 240 --stores 5
python -m experiments.open_nights NEW_DIRECTORY --seed 43 --duration 240 --bucket --sparse --users 1
python -m experiments.open_nights.simulate 8110000000 --count 600 --processes 4
```

The first three end with `problem_count=0`. The directory keeps the logs, `history.jsonl` and each user's `calls.jsonl`. A seed fixes the jobs and the order of the faults, but not their timing.

Not covered: network partitions, power losses, several machines, WDL under faults, and concurrent appends to one job.

## The final code

Seeds 51, 52 and 53, with the options above, ran one after the other at d76d9637, whose source is the final one. They had 84 faults, 23 jobs of commands with 579 commits and 47 restores,
and 136 synthetic jobs with 2,817 commits. There was no violation. The first runs of 51 and 52 ended when other programs filled the machine's disk and the clients could not write, so they were repeated.

The larger changes since 4ccda63d were also read, without a finding:

| Window | Why it holds |
| --- | --- |
| A store acknowledges a file of a shared install that is not durable. | Each segment is flushed as it is written, and a digest that is still pending after a failed flush is reported as missing. |
| A shared lookup answers from before a deletion. | A batch closes before its call begins, so no caller gets a result that is older than its request. |
| A receiver still writes an export's file while the client continues it. | Its error or its exit follows the closing of the file, and the client hashes the prefix from the disk. |
| Excluding a domain that has failed twice leaves an execution no worker. | That applies only while the pool has another usable domain. |
| An append that is repeated during a stall applies twice. | It is the same compare-and-swap, and a lost one is linked again. |

## Wrong guesses

- That the defects would lie where appends meet the bucket, expiry and restore. The earlier checks had left none there that this one found.
- That the random faults would find finding 1. They killed every worker many times, but some other task was ready, or a later fault created demand. The simulator found it once it stopped restarting workers unasked.
- That two workers with different bind mounts were different hosts. They shared one cache of trees, which hid finding 4 at first.
