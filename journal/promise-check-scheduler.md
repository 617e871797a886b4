# The promise check of grants, preemption, adoption and checkpoints

These mechanisms replaced most of placement and recovery after 903259a. The check began with the code and the manual, listed the
windows in which a promise could break, and aimed faults at each. [promise-check.md](promise-check.md) describes the recorded runs.

No run gave a wrong or lost result. Two faults stalled a job for ever, six wasted work or misjudged a failure, and one kept a scheduler from stopping.

## Promises and windows

| Promise | Window | Check | Outcome |
| --- | --- | --- | --- |
| P1-P3, invariants 1-3 and 9 | A superseded attempt returns as pending; a late execution has read another input, also a remote one | Eight failovers in a minute, each with some workers cut off, against full ancestor sets | Held |
| P4, invariants 4 and 6 | A checkpoint has unverified or damaged bytes | The digests in the stores' checkpoint directories against a sequential evaluation; damaged files on one store | Held |
| Invariant 5 | A held error uses a retry | Count the attempts of a task that first fails on unverified inputs | Fault 3 |
| Invariant 7 | Full disks stop a job that fits | Fill them with the inputs of a task that fits no worker | Fault 2 |
| Invariants 8 and 13 | A grant or a demand is lost | At the end of every simulated run, each scheduler must see each worker's whole capacity | Held |
| P5 | Reservations, holds and priorities block each other; the limit on demands hides an audit | Up to three jobs with wide and hanging tasks, also with a limit of 2 demands. No worker may idle for 8 s beside an audit, retry or recomputation that it could run. | Fault 1 |
| P5, invariant 10 | A retry never reaches a healthy worker | One of three readers of a checkpoint cannot reach the stores; random seeds | Held, but see fault 8 |
| P5 | A wait by cost never ends | No reader ever reaches the stores that list a checkpoint | Held |
| Invariant 12 | A message grows without bound | Reading only | See [Left](#left) |
| Invariant 14 | Something is given up early | Brief read failures, duplicates, failovers on full disks | Faults 4 to 6 |
| A drain copies what no lasting worker can take | No scheduler answers | Restart every scheduler as the drain begins | Fault 7 |

Invariants 11 and 15 concern commands and the stores' histories, which this check does not cover.

## Faults

Each has a test that failed before its fix.

| | Fault | Rule that replaces it |
| --- | --- | --- |
| 1 | A worker kept its slots idle for an urgent demand that a reservation outranked. That demand got no grant, so it never lapsed, and both jobs stalled. | A demand withholds capacity only while a grant awaits its answer. |
| 2 | On full disks, launches waited for every queued execution, also one that no worker could run. | They wait only for those that can run. |
| 3 | An error on unverified inputs counted as an attempt once the inputs were verified. | A retry is used only by errors that two domains report on verified inputs. A step that fails everywhere now costs up to 12 extra executions instead of 8. |
| 4 | Two failed reads of a checkpoint deleted it, however far apart they were. | Only the time for which it is suspended counts as waiting. |
| 5 | A duplicate that had run for 41 s made an attempt of 343 s seem cheap to preempt. The test that stretches time showed it. | The attempt's oldest execution counts. |
| 6 | After a failover, a retained result made its worker count as the holder of an output that it had released. The last copy was then released as a second one. With small disks and no fault but restarts of schedulers, 41 of 200 runs lost an output; now none does. | Only an inventory's list of replicas says what the worker holds, and nothing is released from under an unreported execution. |
| 7 | A draining worker without a connection exited at once. | It waits 60 s, as for any silent owner. So does a worker that gets SIGTERM after the schedulers of a running job have stopped. |
| 8 | Two quick errors ended each attempt before the held error of a slow host was recorded. A bad sample used 12 attempts and was not omitted. | All due errors are recorded before any is applied. |
| 9 | A scheduler got SIGTERM just as a peer closed its connection. Announcing its departure raised an error, and it restarted instead of exiting. | A message to a closed connection is dropped. |

Reading found faults 2, 4 and 7. Fault 2 took three tries to reproduce, because the first full worker releases all its second copies.
Only outputs from two different pairs of workers fill every disk.

The ordinary seeds had 2 preemptions in 1,500 runs, so they say little about long tasks. `experiments.contention` has about
one in five runs, and found fault 1 in one seed of 1,000. Its first check of idle workers flagged 5 of 300 seeds wrongly: new
attempts wait on purpose while their domain has a backlog of audits.

Fault 8 first looked like a retry that never reaches the third host. The trace showed that every attempt ran there.

## Changed tests

No limit, timing, workload or seed in `tests/faults` differed from 903259a, and the simulator's fixed seeds are the same.

| Change | Judgement |
| --- | --- |
| The checker counted a held error as a retry | It hid fault 3. Restored, and it now needs two hosts. |
| The checker accepted the loss of any output whose holders had full disks | It hid fault 6. Some worker must now have failed. |
| Checkpoints and refused omissions were accepted after any attempt with two wrong results | That included every command on a corrupt input. Narrowed to failed audits on correct inputs. |
| The test of equal shares went with the shares | Restored as a simulated run. |
| 12 broken hosts of 14 became 5 of 7, for a step of one task | Both cases run now. The first depends on placement: three attempts are sure to reach only six domains, and any two may omit such a task. |
| A task may fail after one attempt when its whole step fails | Justified: one task of the step must have used all its retries, and none may be verified. |
| 24 errors in one attempt fail a task | Justified: they are the 12 disputed attempts, beside a result that is kept. |
| A join may fail for lack of evidence | Justified by the rule of qualified domains, which the checker derives from the log. |
| The timeout for progress grows by the longest execution | Justified: it changes only for the new long nights. |
| Recalls, load shedding, probes and the ban on overtaking | Their mechanisms are gone. Returns, qualified domains and backfilling have tests. |
| A forgotten worker's log may have entries | Justified: they list launches, and no commit, failure or supersession. |

## Runs

All ran on one shared 32-core machine under heavy load.

| Command | Code | Exercised | Result |
| --- | --- | --- | --- |
| `python -m tests.simulation 7100000 --count 1500` | 9c8c91c | 14,278 faults | No violation |
| `python -m tests.simulation 7200000 --count 2000` | 40cdf95 | 19,195 faults | Fault 8 in 3 seeds; none after its fix |
| `python -m experiments.contention`, 3,100 seeds between the fixes | | Over 600 preemptions and 20,000 adopted attempts | Fault 1. The checker also missed a misreported size as the cause of one rollback. |
| `python -m experiments.promise_check`, seeds 501 to 503 | Before the fixes of faults 6 to 9 | 47 jobs, 52,564 commits, 39 replacements of every worker, 25 other faults | No violation |
| The same, seeds 504 and 505 | 40cdf95 | 37 jobs, 114,129 commits, 19 replacements, 31 other faults | Fault 9 |
| The same, seed 506 | 743c6da | 18 jobs, 69,505 commits, 5 replacements, 11 other faults | No violation |
| `benchmarks/run.py mixed --output-bytes 8192 --schedulers 4 --turnover drain --seed 77`, sleeping tasks | 254ed68 | Six drains of every worker | 182 s, a correct ledger, nothing recomputed |

## Left

- A log entry's launches and a store's listing of checkpoints grow with the job, by a few bytes per task. They have no limit in bytes of their own.
- Only one starved execution per scheduler asks for preemption. By reading, a task that hangs in just one of its two executions could
  block that request while another request has a victim. No run showed it.
- A priority job's audit that finds no slot for 5 s still preempts a long execution of an unknown step, as the rule says. It cost one
  of eight attempts, and that job took 80 s instead of 50 s.
- With 10 of 20 simulated workers away for 40 s, chains of 0.5 s tasks had 6 recomputations after 600 commits. Chains of 5 s tasks had none.
