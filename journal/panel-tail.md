# The last tenth of `panel`

## The problem

`panel --seed 5201` took 164 to 170 s against a target of 162 s, and `lab` 87.7 s against 86 s. [The earlier trace](panel-night.md) left about 5 s unexplained, as "rollbacks and the tail".

## The roofline, with the job's own faults

The model draws its own audit failures, so one run's luck could not be told from overhead: the tail has a standard deviation of 3 s. A job's failures depend only on its seed, the task and the
attempt's number, so `experiments.slot_trace.orders` now draws the same ones. We expected 5201 to be an unlucky seed. It is a lucky one.

| `orders model --seeds 1 --first-seed 5201 --extra-ms N` | Night |
| --- | --- |
| No overhead | 151.8 s |
| 7 ms per execution, which these commands take beyond their drawn duration in plain bash too | 154.8 s |
| 12 ms, as measured on a quiet machine | 156.8 s |
| And the 1 s in which each worker checks its system tree, and two transfers of references | About 160 s |

So the target is within reach only if the schedulers lose nothing. In `lab`, 9.7 ms per execution cost 6.5 s, of which the slot's hand-over is 0.5 s. The first command starts after 1.6 s, and slots wait 1.6 s
for references. Those three are 9.7 s, which is the whole distance from the model's 78.5 s to a traced run's 88.2 s.

## Attempt 1: another order

In the model, 99% of the work is done after 136 s and the night ends after 157 s. Without failures the tail would be 12 s. Each row is the mean of 60 seeds, with a standard error of 0.4 s.

| Order | Night | 99% of the work |
| --- | --- | --- |
| Level by level | 157.2 s | 136.4 s |
| The default: groups start apart and end together | 157.1 s | 136.9 s |
| The same, and a join may start on 50 unverified inputs instead of 16 | 157.3 s | 136.9 s |
| Batches start apart instead, with 4, 16 or 50 unverified inputs | 156.5, 156.8, 156.5 s | 136.2 s |
| Large samples last in the last nine levels, by 2 or 4 levels per factor of e | 158.3, 160.8 s | 135.5 s |
| The same, if that grows towards the last level, up to 4 or 8 | 157.6, 157.8 s | 135.5 s |

Neither the throttle nor the order matters. Long tasks at the end mean fewer audits there, but each repeated chain is longer. A third execution on the idle slots would help only a failed task without
descendants, and was not built. Ordering by `audit_delay_ms` would use a number that real jobs do not have.

## Attempt 2: partitions in step (kept)

The simulated state machines finished 99% of the work when the model did, and then took 23 to 27 s instead of 21 s. Their traces showed why. In seed 5201, the partitions' joins started between 105 and 130 s.
The last partition then had every slot, ran its last eleven levels in 10 s, and each failed audit there repeated a whole chain.

A partition always came first on its own first worker, and elsewhere its slots grew with the square of its remaining tasks. `experiments.slot_trace.simulate`, with 10 ms per execution:

| Seconds; GB transferred | Seed 5201 | 3 | 4 | 7 |
| --- | --- | --- | --- | --- |
| The model with the same faults and 10 ms | About 155 | 165.6 | 163.6 | |
| Before | 167.0; 14.3 | 170.0; 13.0 | 164.5; 14.7 | 153.2; 10.9 |
| One partition | 157.8; 32.1 | 165.2; 30.0 | 164.2; 32.3 | |
| The eighth power instead of the square | 158.2; 16.3 | 168.0; 12.8 | 164.2; 14.2 | |
| **And no exception for the first worker** | 156.2; 17.5 | 169.0; 13.1 | 162.8; 16.2 | 153.5; 13.1 |

The gain is 3.3 s on average, but most of it comes from one seed, and a changed schedule also draws other failures for second attempts. The spread is better evidence. The partitions' medians for one late step lay within
20, 18 and 12 s before, within 16, 28 and 10 s with the power alone, and within 3, 13 and 8 s with both changes. One partition doubles the transfers.

It costs `panel` 13% more transfers. Simulated `lab` on 24 workers took 86.0 and 87.2 s instead of 88.0 and 87.5 s (seeds 4411 and 1), and on 60 workers 83.5 s instead of 82.2 s, with the same transfers.
`mid-joins` took 54.1 s instead of 53.7 s.

The eighth power then failed three fixed simulations. After the loss of an owner and of workers, a night that was stretched 100 times took 6.2 and 7.9% longer than 100 nights, where 5% is allowed, and too few
primaries ran in a job of 40 appends. The third and fourth powers each failed one or two of those 14 cases, and the fifth none. That pattern looks more like the noise of launch orders than like a trend,
so the fifth was chosen partly because it passes, and the margin is thin. The four seeds above take 160.2 s on average with it, against 160.4 s with the eighth and 163.7 s before.
The runs on real processes in this file and in [the full night](full-night.md) used the eighth.

## Attempt 3: a quicker hand-over of the slot

A slot outlasts its command by 0.5 ms at the median and by 3 to 5 ms on average, so we suspected that the worker or the supervisor waits for a core or for the GIL. Three clusters ran `panel --samples 16` on
2 workers of 8 slots at the same time, on a machine at load 50 to 65:

| ms: mean; median | Slot beyond the command | Command beyond its drawn duration |
| --- | --- | --- |
| Unchanged | 2.7; 0.6 | 11.0; 9.6 |
| Time slices of 0.1 ms (`sched_setattr`) for the worker's loop and the tracer | 3.8; 0.4 | 11.8; 9.7 |
| And a switch interval of 0.3 ms for the GIL | 3.3; 0.4 | 11.3; 9.8 |

Neither was kept. In another run, 37 of 2,427 executions had 46% of that time, nearly all in one burst of 1.5 s. Samples of the main thread showed it in no blocking call. Passing a slot from one
supervisor to the next would gain at most 2 s, and would take that decision from the worker's state machine.

## Attempt 4: a queue behind long commands (kept)

Without transfers, nothing was queued behind a command of 0.4 s or more, so its slot idled for a round trip and the staging. `panel` has transfers, but independent commands and clusters of two workers have none.
`large_worker.py --slots 16 --rounds 30` with commands of 0.6 s, whose ideal is 26.7 a second; three runs of all variants at the same time:

| Queue | Commands a second |
| --- | --- |
| None | 22.6, 22.7, 23.6 |
| Three executions per worker | 23.7, 23.7, 24.6 |
| **As with transfers** | 24.2, 24.2, 25.0 |

## On real processes

One traced night on the dedicated machine, with attempt 4 and before attempt 2, took 218.8 s. The host withheld 549 CPU seconds, and commands used 3,837 CPU seconds instead of 1,580 and ran 99 ms beyond their drawn
durations. Slots waited 2.0 s for staging and 1.6 s for inputs. To rule out a regression, slices of 12 and 24 samples ran beside f5c01c94: their commands used 66 and 184 CPU seconds against 67 and 188.

With attempt 2, 07587c84 then alternated with f5c01c94 on the dedicated machine: `run.py panel --seed 5201 --workers 6 --slots 16`, untraced, with the host's hashes warm. All six ledgers were correct.

| In the order of the runs | f5c01c94 | 07587c84 |
| --- | --- | --- |
| Submission and makespan | 166.4, 168.8, 164.9 s | 157.8, 163.1, 166.7 s |
| Its median over the model's 154.5 s | 1.077 | 1.056 |
| CPU seconds that the host withheld | 34, 110, 193 | 13, 124, 10 |
| A tenth of the samples released | 132.5, 137.9, 144.8 s | 144.2, 148.2, 145.9 s |
| 99% of them | 160.5, 159.9, 159.6 s | 156.2, 159.4, 157.3 s |
| From the tenth to 99% | 28, 22, 15 s | 12, 11, 11 s |
| From 99% to the end | 5.6, 8.6, 4.9 s | 1.3, 3.3, 9.0 s |
| Transferred | 6.3, 5.7, 6.3 GB | 7.3, 6.9, 7.5 GB |
| Executions | 44,831, 44,740, 44,930 | 45,365, 45,263, 45,443 |

The samples now finish together in every run, as partitions in step should. That costs 17% more transfers and 1% more executions, and the first tenth is released 8 s later (medians).

The gain in the night's length is not settled. The median fell by 3.3 s, where the simulation of this seed had predicted 10.8 s, but the ranges overlap, and the commits differ in more than attempt 2.
The host withheld more from f5c01c94, yet that does not explain the worst new run: it had the quietest host, and spent 9 s after 99% of the samples were released. We did not trace it.
One run of three met the target of 162 s. `lab` was not timed again.

## Against Ray

`-m benchmarks.peers.compare panel --samples 32 --workers 8 --seed 5201` keeps the night's load per slot. Ray's actors, which wait for audits and share one directory, took 312.1 s, and forerun 150.9 s, with correct ledgers.
That is one run each, at the same time on a busy machine. The full size was not run.

## `nightly` with 16 KiB outputs

A slice (`--samples 1200 --workers 3 --slots 25 --schedulers 1 --audit-delay-scale 0.3`) on a busy machine costs 900 to 940 µs per task in the workers and 330 to 350 µs in the scheduler. The task's own hashes are 490 µs.
For 2 million tasks that is 2,500 CPU seconds, or 78 s of 32 hyperthreads, plus 17 s of start and tail. So 100 s needs every thread of a host that withholds time from about 20 on.

Both profiles are flat: `choose_worker` has 11% of the scheduler, and no part of a worker but the hashes has more than 8%. A reused buffer for reads from packs took 4.3 µs instead of 6.2 µs, which is 0.6% of a worker, and was not kept.
[The earlier attempts](overhead-per-event.md) gained 4 to 6%. The full job was not timed: computing its expected digests alone takes over 330 s.

## 30 s outside `nightly`

`run.py nightly --workers 600` had become 30 s longer outside the job. A cluster's start, its stop and the export took as long as at 2a12099. The benchmark's own count of written bytes asked psutil for each node's descendants,
which scans every process of the machine: 25 s for 600 nodes among 1,300 processes, before and after the job. It now reads `/proc/PID/task/*/children`.
