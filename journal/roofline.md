# The roofline, and the way to it

Current figures are in docs/performance.md. "Quiet" below means a machine that ran nothing else, though its host had other
tenants. "Loaded" means a load average of 40 to 200, where only CPU time and side-by-side comparisons mean anything.

## What a verified task costs

`nightly` has 1.5 inputs per task, and 13 of its 50 tasks read a 4 KiB reference.

| | Scheduler | Workers (both executions) | Stores and etcd (three of each) |
| --- | --- | --- | --- |
| Bytes | 163 sent, 202 received, 134 logged | 163 received, 202 sent | 134, three times |
| Hashes | 3 | 9 | Per batch |
| Interpreter time in one process, no sockets (`state_machines.py`, loaded) | 21 µs | 28 µs, about half of it hashing | |
| CPU with instant tasks, 12 workers, frames of hundreds of records (loaded) | 35-37 µs | 41-43 µs | 14 µs |
| CPU on the main job, 600 processes (quiet) | 163 µs | 445 µs | 45 µs |

A frame is one `send` and one `recv`, plus a share of an `epoll_wait`. A sleeping execution adds one `epoll_wait` and one
`timerfd_settime`. A worker reports when half of its queue is done, which by design is about 11 executions per frame on the
main job. A log entry costs the stores about 4 ms, whatever its size.

Three limits follow.

- **Instant tasks on 32 cores:** about 90 µs per task, so 350,000 tasks/s if every core were busy. Submission is serial
  with the run and takes 2 to 4 s, which alone caps a 2M-task job near 250,000 tasks/s.
- **The main job:** 600 slots / 9 ms = 66,700 executions/s. That needs 22 of the 32 cores, so slots are the limit and CPU
  is not, unless something else uses the machine.
- **One scheduler:** about 30,000 tasks/s with large frames. The main job needs 33,000 with small ones.

The last row of the table is ten times the third for the same code. `perf` showed a flat profile, about a fifth of it in the
kernel: 600 interpreters each wake for a few dozen microseconds of work on cold caches.

## Every slot-second of the main job

From the timeline of the CPU-bound run on 600 machines (`benchmarks/results/speculation.csv` at db27b0b), in seconds of all 600 slots:

| Use | Seconds |
| --- | --- |
| The two executions of each task's committed attempt | 60.0 |
| Work under the corrupt reference, which nothing can avoid without giving up speculation | 5.7 |
| Other failed audits and their descendants | 1.0 |
| Overhead while saturated: 61,500 executions/s instead of 66,700. The one core also runs the worker's loop and the network. | 5.7 |
| Start (claim and load), the restart after the rollback, and the final ramp-down; by subtraction | 1.6 |
| Idle tail: the last audits and the retries of those that fail, 1.2 to 6 s a round | 13.0 |
| Makespan | 87.0 |

The tail is the largest loss, and it is not overhead: the zero-overhead model has it too. speculation-policy.md shows how
little of it even an oracle recovers.

## Changes, each with its own gain

| Change | Measure | Before | After |
| --- | --- | --- | --- |
| Shared inputs defined per partition; executions built per batch | Scheduler µs per task in one process, loaded, best of 7 | 23.8 | 21.5 |
| Digests in an anonymous mapping instead of a bytearray | The same | 21.5 | 21.2, within noise |
| At most five log entries a second while busy (commit-batching.md) | Store and etcd CPU | 12.8 s | 6.3 s |
| Fixed `M_MMAP_THRESHOLD`, and one loader thread | Scheduler bytes per task, instant tasks | 369 | 295 |
| Reports built in batches, after the next execution has started | Worker µs per execution, half the workers each way in one loaded run | 391 | 355 |
| Prefetch 200 ms instead of 70 ms | Worker and scheduler µs per task, quiet, 3 runs | 744-817, 267-275 | 640-647, 204-212 |
| Ranking and throttle (speculation-policy.md) | Main job's makespan, 24 workers x 25 slots, loaded | 91.7 s | 87.1 s |
| A queue and an eventfd instead of futures for CPU burns, and steps that do not overshoot | 4,000 burns of 9 ms on 6 slots (floor 6.0 s), 3 runs | 6.45-6.47 s | 6.34-6.36 s |
| Three log appends in flight per scheduler | 100 concurrent jobs | Submissions failed | 111-114 s |
| At most 8,192 prefetched executions per scheduler | Tasks committed after 1.5 to 1.8 s, 200 workers, instant tasks; makespan unchanged | 16,000-63,000 | 101,000-109,000 |
| Backlog groups served in rotation | 64,000 slots (floor 30 s) | 32.7-44.3 s | 32.5-32.6 s |

**In all, against `baseline`** (quiet, alternated, seeds 1 to 3): the main job went from 102.5, 93.9 and 92.1 s to 84.8, 83.7
and 83.6 s. The first baseline run had a contended host. Total CPU fell by a quarter, and scheduler memory from 335-355 to
288-292 B per task.

## After adoption, steps and blob outputs

Those features took one scheduler in one process from 16 to 22 µs per task and then to 1.4 times db27b0b, with a flat profile.
The machine was loaded, so every comparison below ran side by side, once unless it gives a range. Differences under 2% are noise.

**Instant tasks** (`run.py nightly --samples 10000 --time-scale 0 --workers 2 --slots 4 --schedulers 2`, or `state_machines.py`
where marked):

| Change | Scheduler CPU per task |
| --- | --- |
| Results recorded in one loop instead of two calls each; the audit reuses the primary's entry even after that has ended | -3% (one process) |
| That, with launches and releases in batches, and a window of 512 instead of 2,048 | From 1.40 to 1.03-1.08 times db27b0b (one process), but still 1.19 times on a real cluster |
| A window of 1,024 instead of 512; with 512 the workers ran out of work | -6% |
| Log entries built in fewer passes, and no report interval for instant tasks | From 1.14 to 1.11 times db27b0b |
| A partition's tasks ordered by height, so that a level is contiguous in every array | -2 to -4% |
| Workers report 512 instant executions at a time instead of 256 | -7% |

The benchmark in one process misled twice. It never sleeps, so it misses what a real scheduler pays for each wake-up on cold
caches, and it favoured small batches. It also credited a numpy gather of the consumers, which took 126 µs per call in the real
process, 1.6 µs per task. A sampling profiler showed neither. Wrapping every method that is called per batch in a CPU timer did.

| Rejected | Result |
| --- | --- |
| An attempt's executions as fields of `Attempt` instead of two dicts | No gain, although dict lookups were 4.4% of the samples. It would have given `Attempt` a second writer. |
| Transparent huge pages for the whole heap | -2% |
| Reports of 1,024 and a window of 2,048 | +3% |
| A special case for tasks with one input, and scoring the workers' health less often | Within noise |

On a quiet machine and the default cluster, 12ccc36 took 22.3 and 24.8 µs per task where db27b0b took 22.6 and 25.2, and 39.1
against 40.7 in a pair with a contended host. That is only just below. Hashing, MessagePack and TLS are about a quarter of it, and no
other function has a tenth.

The default cluster's limit is its eight worker processes: at 28 µs per task they need 7.0 s of an 8.2 s makespan.

| Workers x slots | Schedulers | Tasks/s with submission |
| --- | --- | --- |
| 8 x 4 (default) | 8 | 175,000 and 198,000; db27b0b 185,000 and 199,000 |
| 16 x 2 | 8 | 188,000, perhaps with a contended host |
| 16 x 2 | 10 | 228,000 |
| 16 x 2 | 12 | 220,000 |

The default stays, because with workers of two slots a task with `cpus=4` could not run on it.

**Tasks of 9 ms** (50 one-slot workers and one scheduler, 10 s of the saturated phase, µs per task):

| | Scheduler | Workers |
| --- | --- | --- |
| db27b0b | 133-135 | 443-489 |
| Before | 170 | 504 |
| The event loop sleeps 20 ms after each step | 137 | 502 |
| Prefetch of 0.4 s, with reports and verdicts delayed to match | 133 | 425 |
| Both as shipped, with the batched loops | 112 | 420 |

Sleeping would also delay every commit and every small job. The shipped form puts the workers' sockets in an epoll instance of
their own and pauses only that. Both apply only while more than 0.2 s of work remains to be launched, so the tail is unchanged.
Averaged over a whole small job, the sleep had seemed to gain only 3 to 6%.

## Prefetch depth against waste

`nightly --samples 8000` on 600 workers, quiet, three runs each:

| Prefetch | Makespan | Containment | Tainted starts |
| --- | --- | --- | --- |
| 70 ms (about 8 tasks, as designed) | 26.2-26.5 s | 43-58 ms | 852-2,931 |
| 200 ms | 26.3-26.7 s | 50-78 ms | 2,000-3,673 |

A deep queue wastes little in a rollback, because the revocation empties it. The makespan is the same while CPU is
plentiful. 200 ms was chosen for the CPU that it saves, which is the margin on a busy machine. Its price was latency: a small
job beside a large one exceeded its fair finishing time in the simulator. Small jobs now overtake the queue.

## One scheduler against many

On separate machines with instant tasks, one scheduler verifies 30,000 tasks/s, two 53,000, four 97,000 and sixteen 305,000.
A second cluster, with the job growing in proportion (375,000 tasks per scheduler), gave 29,700 and 219,000-277,000. Both miss
80% efficiency at sixteen: 63% and 50%.

- The guess after the first series was the fixed start and tail of a 6 s job. The second series disproved it: the job was
  four times as long and the efficiency was lower.
- The stores are not the limit. They drained a backlog at over 700,000 tasks/s in the 1,000-machine run.
- The machines are unequal. The in-process benchmark took from 10 to 30 µs per task on the sixteen scheduler machines.
  Partitions have equal sizes and are never moved from a healthy owner, so the slowest machine sets the makespan. That does
  not explain everything, since the steady rate was about 340,000 tasks/s; the rest was not profiled.

[Handover](adoption.md#handover) then gave faster schedulers more partitions, and two runs a side showed 76 to 94%.

### A longer series

That figure did not hold. This series used `nightly --time-scale 0`, 60 one-core workers and one-core schedulers.

At 3feddf0 one scheduler ran `--samples 10000` in 15.0, 14.4 and 15.3 s, or 33,500 tasks/s. Its machine was average:
`state_machines.py nightly --samples 1000 --time-scale 0` took 16.3 µs per task there, and 12.3 to 22.6 µs on the sixteen, with
a mean of 15.9. Sixteen schedulers ran `--samples 120000`:

| Handover rule | Timeout during adoption | Cores per store | Makespan, s | Submission, s | Efficiency |
| --- | --- | --- | --- | --- | --- |
| 3feddf0 | 1.75 s | 2 | 26.6, 37.4, 34.2 | 11.5, 10.6, 10.2 | 30-42% |
| No load shedding | 1.75 s | 2 | 24.1, 22.5 | 7.9, 10.2 | 46-50% |
| e483eaf | 1.75 s | 2 | 20.0, 25.4, 25.5 | 9.8, 9.9, 9.2 | 44-56% |
| 3feddf0 | Extended | 2 | 24.6, 22.2, 28.5 | 10.2, 9.3, 9.7 | 39-50% |
| e483eaf | Extended (2038830) | 2 | 20.4 | 10.2 | 55% |
| e483eaf | Extended (2038830) | 6 | 20.8, 21.5, 20.1 | 10.4, 10.0, 7.9 | 52-56% |

Every job succeeded. Ledgers were checked for one scheduler, the first run of the first row and the fifth row; no worker was
quarantined after those. The variants ran in sequence while the hosts' load varied, so differences of a few seconds may be noise.

- **Handover acted on noise.** The time per task was measured over one second, and a takeover inflated it, so a receiver soon
  offered a partition itself. The first run had 13 moves, and three partitions moved twice. The window is now four seconds, a move is charged
  two seconds, and a scheduler that has just lost a partition declines offers. The last row had 3, 5 and 6 moves.
- **Adoption outlasted the failure timeout.** It is one event, which took up to 2.4 s when the stores lagged. In both of the
  slowest runs, one partition changed owner every 3 s, five or six times, without a commit. The backoff after a false suspicion
  is per peer, so it does little among sixteen. A connected new owner now gets one more heartbeat for each 10,000 tasks of the
  partition, and the fourth row had no such sequence. In exchange, a machine that goes silent within 5 s of a takeover is
  detected later: by 3 s for 125,000 tasks. Adoption in slices would avoid that, and was not built.
- **The stores were a wrong guess for the makespan.** With two cores they were up to 90% busy, and up to 1.6 million results
  awaited their commit. Six cores cut that backlog below 100,000 and adoption to at most 0.4 s, but not the best makespan.
- **The rest is mostly cost per task.** In the last run a scheduler's core was saturated for about 16 of the 20 s: 43 µs per
  task, against 30 µs alone. A tenth of that was steal time. The single scheduler also slowed, to 27,400 and 30,500 tasks/s,
  while the other fifteen machines ran `state_machines.py`; against those runs the efficiency is 60 to 65%. A scheduler that has
  finished its partitions still uses about 15% of its core until the job ends, which was not attributed. A profile of a busy one
  was flat, with 14% in sending frames.

## What did not help

| Idea | Worker µs per execution (150 workers each, in one loaded run) |
| --- | --- |
| As it is | 383 |
| Huge pages through `GLIBC_TUNABLES` and `PYTHONMALLOC=malloc` | 366 |
| No address-space randomization | 324 |

Equal addresses let processes share branch-predictor state, presumably. Switching a mitigation off is no default, and forking
local workers from one parent would help only a benchmark on one machine. Both were dropped.

Chaining a slot's queued sleeps into one timer would remove most wake-ups. It was rejected unmeasured: it would speed up the
stand-in and no real task.

## What only scale showed

- **100 jobs.** 800 partitions each had an append in flight. The stores missed their probes and closed each other's
  connections, and submission reported that there was no majority.
- **1,000 machines.** Each scheduler had 61 workers with 2,048 instant tasks each. Almost nothing committed for the first six
  seconds, and one run shows work being lost and redone, as after a takeover. The prefetch limit in the table came after that
  run and was checked only on 200 local workers.
- **64,000 slots.** The first guess for a 10 s tail was that workers listed all 4,000 executions whenever one ended. That was
  quadratic and is fixed, but the tail stayed. The ledger's times showed 417 chains that stood still for 24 s. Their recalled
  primaries were queued behind a group of audits that was refilled before it ever emptied.
