# The promise check of shared logs, reuse from workers, flushes and waits by cost

This check covers the scheduler, the sink and the workers' caches from 690eeed to e2ecb84. It began with that diff, and was made without
having written it. Earlier checks cover [the scheduler](promise-check-scheduler.md), [the sink](promise-check-sink.md) and
[commands](promise-check-commands.md).

No run gave a wrong or lost result. Four faults stalled a job or a drain for ever, and two gave false warnings.

## Promises

Besides [P1 to P5](../docs/guarantees.md) and the invariants, the manual promises that:

1. A job that reuses another does not depend on it. Its logs and published files survive the other's deletion, a backup and a restore.
2. A reused intermediate is held on a worker before it commits. If it is gone, its task runs.
3. A lookup of one task gives the same record as the ledger.
4. A power loss costs a worker only its unflushed outputs. It never uses a torn file.
5. A drain ends, and copies to the stores what no lasting worker can take.
6. A hanging execution is duplicated. Full disks do not stop a job that fits.
7. Jobs and backups of 903259a open whole.

## Windows

| Window | Check | Outcome |
| --- | --- | --- |
| The reply to a hold request is lost in a reconnection or a failover | Reading; four more nights of reuse under faults in each of 500 seeds | Held |
| The only holder answers pings, but its disk hangs | Simulation | Fault 1 |
| The target of a drain does likewise | Simulation | Fault 2 |
| A wait by cost has no cost to go by | Both executions of a step's only task hang | Fault 3 |
| A step misses a changed partition | Reading: ticks visit every partition in turn, so a missed event only delays. 12 or more jobs at once in 320 seeds; 20 clients on two real schedulers. | Held, but those seeds found fault 4 |
| A job inherits state from the one that it reuses | Random seeds | Fault 5 |
| Logs vanish with the job that wrote them | `experiments.promise_check` now deletes earlier jobs while their successors run. It compares random stdout across jobs, and again after a restore. | Held |
| An index is shifted against its log | Reading: an append that fails ends its epoch, and the indexer with it. Lookups against the ledger. | Held |
| A torn file has a valid name | Reading: a restored file is hashed before its first use, and a packed blob at each use. After the power losses below, workers deleted 253 torn files. | Held |
| A store loses power just after a commit or a deletion | Power losses on separate machines | Fault 6 |
| The one store that a restore uploads to fails | Reading: the other store asks the client for what it could not copy, and the commit checks every blob again. | Held |
| A job of 903259a is upgraded while it reuses another | Its last task was running. The workers' disks were wiped and the earlier job was deleted. Then an incremental backup, and a restore of each job. | Equal logs and results, and nothing recomputed |

## Faults

Each has a test that failed before its fix.

| | Fault | Rule that replaces it |
| --- | --- | --- |
| 1 | A job with `--reuse` waited for ever for a hold. The stores' copy, which the hold replaced, had a timeout. | Every request for copies has the timeout of a checkpoint request: 120 s, plus its bytes at 10 MiB/s. The worker then counts as lacking them. |
| 2 | A draining worker waited until it was killed, and copied nothing to the stores. | A target with an overdue request counts as unable to take copies. |
| 3 | Fault 13 of [the first check](promise-check.md) was back for a step without samples. | Its primary is duplicated after an hour, on an idle slot. |
| 4 | On full disks, a scheduler declines grants for launches, and renews those demands at every tick. With enough urgent jobs, a worker never got to the audits that would have freed the disks. It also withheld its queued executions. | A demand that keeps declining ranks behind the others until the worker makes progress. |
| 5 | A step stayed unreproducible in every later job with `--reuse`, even after its command was fixed. | Only a step with reusable results inherits that. |
| 6 | After a power loss, a store's index still listed jobs that had been deleted in the last minute. All three stores reported them as damage. | The index is flushed before a bucket's directory is removed. |

Fault 3 needs a fixed time, because nothing tells a hang from a long first execution. The audit is then duplicated after four times that
wait, so the job loses about five hours. `timeout_s` ends it sooner.

Fault 4 needs a round of declined grants that outlasts a tick. The ordinary seeds have at most three jobs, and 2,500 of them missed it. With 12 times
as many jobs, 2 of 120 seeds stalled. The first scripted scenarios passed, because releasing second copies kept one disk below the limit.
The other option was to send no demand for a launch that full disks prevent. That would cover only one of the reasons for which a scheduler declines.
The cost of the fix in speed was not measured.

Fault 6 showed only in the stores' logs, which named the same missing directories. Each had been logged as deleted before. Its test models the
power loss; the run on separate machines was not repeated.

## Changed tests

No limit, timing, workload or seed in `tests/faults` has changed.

| Change | Judgement |
| --- | --- |
| A reused result may be recomputed, and a dated one may then fail its consumers | Weaker by design: the stores no longer copy it. A dated output breaks the assumption of P5, and a run without faults or retries still may not recompute. |
| The test of a failed consumer's input no longer wipes the workers | The same design. Two new tests wipe them, with and without a dated output. |
| No dead end was reported in a job once any held result was superseded | Too broad. Narrowed: that task must itself have run, after a fault or a failed fetch. |
| The test of two references got a patched horizon | Its workload had changed. The original case is restored, and passes. |
| `test_pinned_mounts_and_worker_records` accepted an unchanged generation after a cold start | It now needs a later one. |
| The mutation `replay-forgets-stored-results` is gone | Only logs of 903259a have that field now. The upgrade above read one, but no test of the suite is known to. |
| Salvaged segments are compared by their entries | As strict. They are written in the new format. |
| Slow workers report their own speeds; files are listed with `find_paths`; renamed words | As strict |
| Older: only a partition's own attempts count as retries (d893ecd) | Stricter. A remote error had counted as progress. |
| Older: a misreported size justifies a rollback (486e59a); a failed audit in the inventories justifies stopping its descendants (6547904) | Justified. Each needs evidence that the checker derives from the workers' reports. |
| New: a chance pass in a reused job excuses a refused omission | Seed 9101622 failed although the product followed the manual. This correction has had no second reader. |

## Runs

Commands start with `python -m`. All but the last two rows ran on one shared 32-core machine under heavy load.

| Command | Code | Exercised | Result |
| --- | --- | --- | --- |
| `tests.simulation 9100000 --count 2500`, in two parts | Before the fixes of faults 2 to 5 | 24,354 faults, 70,435 commits | Seed 9101622, which led to fault 5 |
| The same with four more nights of reuse, 500 seeds from 9400000 | 2140390 | 16,864 faults, 19,727 reused results | No violation |
| The same with 12 times the jobs, 120 seeds from 9300000 | 2140390 | 1,015 faults | Fault 4 in 9300018 and 9300030; both pass after its fix |
| 200 more of those | 4ce5390 | 1,905 faults, 42,722 commits | No violation |
| `experiments.contention`: 400 seeds from 9200000, 600 from 9201000 | 2db9759, 4ce5390 | 11,039 faults, 175 preemptions | No violation |
| `experiments.promise_check --damage-files`, seeds 2101, 2102 and 2105 (five stores) | 2db9759 to 4ce5390 | 83 jobs, 92,963 commits, 18 replacements of every worker, 63 other faults | No violation |
| Seed 2104 with two schedulers, beside `tests.faults.load --clients 20 --samples 3` | 2140390 | 157 jobs, 4,301 commits, 18 faults | The first checker flagged 21 checkpoints. All were committed outputs of the second load. |
| `tests.simulation 9110000 --count 1500` | e714070, after every fix | 14,842 faults, 41,166 commits | No violation |
| `experiments.promise_check --damage-files --seed 2106` | e714070 | 18 jobs, 26,391 commits, 8 replacements, 15 other faults | No violation |
| `experiments.promise_check --cluster ... --seed 2110 --clients 6`, on 17 virtual machines | c9e170d | 83 jobs, of which 21 were deleted; 88,906 commits in the others, 34,600 of them reused; 372 lookups of logs; a restore | No violation |
| `tests.faults.load --samples 20`, at the same time | c9e170d | 243 jobs, 22,995 commits, 6,921 files | No violation |

The virtual machines were 3 stores, 12 workers, one with 4 schedulers, and the client's. In five minutes they had:

- Ten power losses: one store, twice, once with its disk emptied; one worker; the schedulers; two stores; every store; every worker; and everything but the client, three times. The last came 8 s into a recovery.
- Three partitions: the schedulers and workers with one store, the client with one store, and half of the workers in one direction.
- A drain of every worker, killed after 10 s and restarted empty. Two workers were destroyed, and one was replaced.

Clients made 26 calls from the command line entirely without a majority, and none succeeded. No node logged a traceback.

## Not covered

- A worker that compacts its packs deletes a flushed one before it flushes the replacement. A power loss in between costs recomputations.
- By reading, `--reuse` can report lost logs while two stores are catching up and the only intact one is slow to answer. The submission can be repeated.
- Hanging disks on workers and tasks of hours were only simulated. No run had a disk that ignores `fsync`.
- Operators' mistakes were limited to empty, old and damaged disks, and to deleting a reused job. The checks of forks and `recover` were not repeated.
- In seed 2105, two workers had not drained after 40 s. They probably ran commands that hang on corrupt inputs; that is not confirmed.
- No run had more than 12 workers, or a job of more than about 35,000 tasks.
