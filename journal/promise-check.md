# The independent promise check

The tests and the simulator were written with knowledge of the code, so they can share its wrong assumptions.
`experiments/promise_check` was written from the promises, the interface and `docs/` alone. It imports nothing from
`forerun`, reuses no test or checker, and drives only the CLI and `cluster.json`.

```sh
python -m experiments.promise_check --seed 1 --duration 120                  # a local cluster
python -m experiments.promise_check --seed 1 --damage-files                  # also damages a minority's files
python -m experiments.promise_check --seed 1 --cluster client.json           # faults come from outside
```

It exits 1 on a violation and keeps the history and logs. The seed determines the jobs and the faults, but not their timing.

There have been four checks. The [first](#first-check) used random faults only, and missed three ways to lose committed
results. The [second](#second-check) followed the rewrite of the scheduler and the sink, and began by reading the code.
The [third](#third-check) covered reuse, omitted inputs, images, group exports and the new file handling of the workers.
The [fourth](#fourth-check) covered early starts, probes, pins of large mounted files, inline limits and the batched fast paths.
Grants, preemption, adoption and checkpoints have [a check of their own](promise-check-scheduler.md).

## Promises

| Promise | Check of the recorded history |
| --- | --- |
| P1: released only if the whole ancestry passed audit | Every read lists a task after its inputs. No commit precedes an audit delay in its ancestry, has an attempt within `corrupt_attempts`, or descends from a failing task. The two workers differ, and so do their domains. Every exported file is published and has the right bytes. |
| P1: never retracted | A complete read contains every line of every read that ended before it started. |
| P2: equivalence | Digests, file lists and input digests equal those of a sequential computation. The final ledger is complete. |
| P3: exactly once | No read has a task twice, and all reads give the same line for a task. |
| P4: majority | No command that lies wholly within an outage of the majority exits 0, and `submit` exits 3 within 30 s. Every acknowledged job is readable at the end. |
| P5: liveness | Every job ends within 180 s after the faults, with a minority of stores, a scheduler and a worker left killed or paused. Every restarted store becomes `ready`. |
| Input digests are checked before a commit | `input_mismatch_count` is 0. No log has a `critical` line or a traceback, and no node exits by itself. |
| Errors are speculative | Commands that crash or hang on a corrupt input never fail. |
| A failing task stops only its descendants | The job ends `failed` with that one diagnosis, everything else commits, and `retry` completes the job once the cause is gone. |
| `cancel` fences | Reads between `cancel` and `retry` are equal. |
| `submit` is idempotent and pins files | A repetition exits 0, also after SIGKILL of the first client; other content exits 2. The external file is overwritten after submission. |
| `results --follow` loses and repeats nothing | After each SIGKILL, every complete line has its files. The resumed ledger ends equal to the sink. |
| Reports are current | `committed_count` lies between the sizes of the preceding and the following read. |
| A backup restores every job | Backups run, and are killed, during the faults. A new cluster that restores the last one exports the same lines and files. |

## Method

Two or three clients each run one random job after another: wide or deep graphs, with or without groups, outputs from 16
bytes to 3 MB, synthetic and command tasks, chains of up to eight references that fail late, published intermediates, and
injected failure rates of 0 to 30%. A command propagates a corrupt input, crashes on it, hangs on it or ignores it.

Each fault selects a minority or a majority of stores, some schedulers, some workers, one node of each role, or every
node. Each node is paused, killed, or restarted with an empty or an old data directory. At most a minority of stores has
lost data without having been `ready` since. Blobs on running workers are also overwritten.

To see that the checker can fail, eight edits were made to a passing history, one at a time: a repeated line, a missing
first or last line, a changed digest, attempt or commit time, a wrong file, and an acknowledgement during an outage. Each
was reported. So were a missing line and two equal domains in a restored ledger.

The second check added:

- Jobs of 12,000 tasks. The earlier ones had at most about 2,000, and so one partition: no edge had ever crossed partitions.
- Tasks of up to 4 s, which are still running at a failover and are adopted.
- SIGTERM, followed by SIGKILL after 5 s, for drains and handovers.
- With `--damage-files`, a flipped bit, a truncation or a deletion in 5%, 30% or all of the files of a fixed minority of
  stores, running or stopped.

The third added:

- 60% of the jobs are followed by an edited copy that reuses up to two predecessors. An edit changes an output or only a script.
- A cohort task that must omit exactly the failing task and the task that it blocks.
- Priorities, whose effect on the order is not checked.

The fourth added:

- Job files that are padded to 7 MiB and list their sources first, so that they start early on an idle cluster.
- A mount for half of the jobs, with three sparse files of 3 GiB that commands open.
- An external file of 65 MiB for 15% of the jobs, which travels on an upload stream.
- Jobs of 34,000 tasks, whose outputs of 3,900 bytes exceed their inline limit.

## Fourth check

Reading the changes from 47ad5d8 to 339835c predicted 28, 30, 31 and 32, and a test reproduced each before its fix. Defect 29
appeared because one case of the test for 28 still failed. The random runs showed none of them.

| | Broken | Input and effect | Fix |
| --- | --- | --- | --- |
| 28 | Omission | 22 of 24 hosts fail a task at once. Their errors reached the limit of 16 domains while the other execution was running on a healthy host, and the sample was omitted. | An omission waits for every running probe. |
| 29 | Omission | Two quick errors of the audit cancelled the primary on the only healthy host. No probe returned there, and the sample was omitted. | Such a host is probed first. |
| 30 | One version of a mount | A backup saves a job, and later another that shares its pin set and has added pins. The restore kept the older copy, so the second job could continue on another version of a large file. | Pins are merged. A job whose pins contradict the set, or were too many to save, refuses every version. |
| 31 | Restore | 90,000 pins and 32 summaries of 25 KB exceeded the 2 MiB of one command. The restore stopped at that job. | Such a job is restored without its timeline and group counts. |
| 32 | Invariant 12 | A store's last observation of an ended job was not newer than the stored history. It stayed pending, so a write was due forever. | Such an observation is dropped. |

These held, in one run each on real processes:

| Area | Cases |
| --- | --- |
| Inline limit | A job of 40,904 tasks waits with 301 committed intermediates of 3,900 bytes on workers. A rolling restart recomputed nothing. Nor did `cancel`, SIGKILL of every worker and scheduler, and `retry`. With empty disks, 602 outputs were recomputed with the right bytes. |
| Reuse across limits | A small job reuses a large one, and the reverse, and then every worker loses its disk. |
| Early start | One early execution has ended and the other runs. Every scheduler is killed after the claim; the first one's worker is killed; another job with the same id and another variable is submitted first. |
| Upload streams | A receiver is killed, or stopped, within a file of 300 MiB, and another store then loses its disk. The submission took 3 s and 35 s. |
| Pins | A restored job refuses a changed large file. This is now a fault test. |

Four suspicions were wrong: a recomputation under another inline limit keeps its layout; the level window cannot launch with speculation
off; a preloaded claim that is equal but not identical still confirms its commits; and a job with mounts cannot claim an
early execution before they are pinned.

Each history lasted 150 s, with 3 schedulers and 5 workers on one loaded machine. `--time-scale` was 0.5, or 0.25 for seed 54.
None had a violation. Seed 50 used the earlier jobs, seeds 50 and 51 preceded the fixes, and seed 64 was selected because it
starts with a large job. Claims were counted by one line added to a copy of the worker.

| Seed | Commit | Stores | Clients | Faults | Damaged store files | Jobs | Commits | Reused | Jobs of 34,000 tasks | With large files | With streams | Claimed early executions |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 50 | 3e7dee6 | 3 | 3 | 32 | 320 | 27 | 16,638 | 1,892 | 0 | 0 | 0 | 0 |
| 51 | 4d0215c | 3 | 1 | 28 | 76 | 8 | 4,478 | 804 | 0 | 1 | 2 | 16 |
| 52 | 59cf953 | 5 | 3 | 28 | 599 | 23 | 16,883 | 796 | 0 | 5 | 4 | 2 |
| 53 | a75aa8c | 3 | 2 | 30 | 164 | 16 | 62,413 | 909 | 1 | 2 | 2 | 6 |
| 54 | f432048 | 3 | 1 | 51 | 0 | 10 | 104,303 | 7,357 | 2 | 1 | 2 | 2 |
| 64 | f432048 | 3 | 2 | 25 | 158 | 12 | 71,185 | 29,310 | 2 | 2 | 1 | 0 |
| 55 | db7a15b | 5 | 2 | 26 | 267 | 12 | 72,275 | 57,050 | 0 | 3 | 1 | 0 |
| 56 | 3feddf0 | 3 | 1 | 29 | 59 | 10 | 5,490 | 2,543 | 0 | 1 | 0 | 4 |

Of the simulator's seeds 910,000 to 917,999, one failed at a75aa8c. In 914,066 a scheduler gave a partition to an idle peer
after 10 s, as documented, and the check counted that as a needless takeover. It now accepts exactly that case.

The review of the changed tests found no existing fault test with changed limits, timing, workload or seed. The simulator
had begun to let 16 terminations justify a failure even on unverified inputs, which was tightened. The reduced search of the
stores' start-up is now compared with the full one only for omitted states, because its new reduction adds some.

Still open:

- A fault that 16 domains share, and that neither the programs' fingerprint nor a sibling's success reveals, omits a sample
  although a healthy host exists. This happened to a task without siblings on 40 simulated hosts, of which 38 were faulty.
  It falls under the assumption that two domains do not make the same mistake. Probing every domain would take a task that
  fails after an hour 300 hours on 600 hosts.
- In a group's own scripts and paths, another group's name is not recognized if it is one letter or at most two digits. The
  group's ids and published files are exported as they are.

The level window, bulk reuse, redaction and the deletion of released outputs were read, and met only their own tests and
the random faults.

### Partitions and power loss

Two histories were recorded with `--cluster` at 1635330, one after the other on the same 13 virtual machines: 3 stores,
3 schedulers, 6 workers with 4 slots, and the client. A power loss dropped unsynced writes. Neither history had a violation, no
node logged a traceback or a `critical` line, and no worker was quarantined.

| Seed | `--duration` | Partitions | Power losses | Of every store, scheduler, worker | Jobs | Jobs of 34,000 tasks | Commits | Reused | Adopted |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 71 | 240, the first 40 s without faults | 11, two of them one-way | 15 | 6, 0, 0 | 37 | 0 | 47,037 | 10,914 | 117 |
| 64 | 200 | 8 | 8 | 5, 1, 1 | 25 | 3 | 167,471 | 48,530 | 1,658 |

With `--cluster`, jobs have no mounts and no backup is restored. The checker does not know the outages' times, so of P4 it checks
only that acknowledged jobs survive. Every node returned after its fault.

The interruptions were repeated at 2038830 with `benchmarks/interruptions.py --task-s 60 --cluster FILE`, on 60 workers and 16 schedulers, one
run each. Every ledger was correct, and no attempt was replaced or recomputed.

| Fault | Time beyond 60 s | Extra executions |
| --- | --- | --- |
| Every worker cut off from 31 s to 35 s | 0.22 s | 3 |
| Every worker cut off from 31 s to 91 s | 32.4 s | 6 |
| Every scheduler killed for 4 s | 0.16 s | 0 |
| Every worker killed at 16 s and started at 20 s | 21.6 s | The killed ones |

## Third check

Reading the code predicted every defect below, and an aimed input confirmed it. The random runs showed none: each needs a
particular input, not a particular interleaving. Four of them (21, 22, 26 and 27) were already described as caveats.

| | Broken | Input and effect | Fix |
| --- | --- | --- | --- |
| 21 | Reuse | Four bytes of a mounted file of 2.2 GB changed. The stale result was reused, as it was after a new empty directory or a change in `.git`. | [Stamps](reuse.md#mounts) |
| 22 | Omission | A timeout, a foreign SIGKILL, SIGBUS, an I/O error and an unusable image each omitted a sample. By reading, so did a missing sandbox or tool. | [Inconclusive errors](omissions.md#which-failures-qualify) |
| 23 | Omission | Two of three simulated hosts corrupt every output. A correct task's failure counted as omissible. | No output may repeat. The task still fails, and needs `retry`. |
| 24 | Group export | The header's mounts and variables, and a script below a tumour-normal step, named other samples. | They are masked. |
| 25 | P5 | A damaged unpacked image stayed in use, because only its archive was hashed again. | It is unpacked again. |
| 26 | Reuse | An edit deep in `/usr` that was undone before the next scan left the fingerprint unchanged. | [A history of ctimes](host-programs.md) |
| 27 | Invariant 11 | A program with a timer hid the EINTR of an intercepted `open`. Three executions of three gave the same wrong output. | [A restart with copies](command-interception.md) |

These held, in one run each on a local cluster:

| Area | Cases |
| --- | --- |
| Reuse | A task's own mount or variable changes; content, mode, age order or an empty subdirectory changes in a directory of 400 files, stored or in place; an intermediate becomes published; both cached copies are damaged equally; some are evicted |
| Collection | The reused job is deleted while a store is down and before the first commit; another store then dies |
| Backup | A failed job with reuse, an omission, an image and a directory is restored without its source, retried, reused and debugged. Nothing is recomputed. |
| No unverified byte leaves | `logs`, `debug`, `results --group` and `--reuse` during an audit delay |
| Isolation | No task sees another's mount, variable or scratch files. No variable's value is in a crate. |
| `verify` | A changed `command`, with or without `record_digest`; a removed `reused_from` or `omitted_inputs` |
| Scheduling | A stuck urgent job stops no other; queueing does not count towards `timeout_s`; commands that hang on corrupt inputs under a budget of 24 MiB |

| Seed | Commit | `--duration` | `--time-scale` | Stores, schedulers, workers | Faults | Damaged store files | Jobs | With omissions | Commits | Reused | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 40 | 82081ee, with early fixes | 70 | 1 | 3, 2, 4 | 8 | | 13 | 3 | 3,262 | 645 | 0 |
| 41 | 6933398, with the fix of 23 | 180 | 0.5 | 3, 3, 4 | 41 | 273 | 23 | 6 | 51,766 | 17,630 | 0 |
| 42 | ebd92b7 | 150 | 0.4 | 3, 3, 5 | 34 | 122 | 19 | 12 | 6,470 | 1,640 | 0 |
| 43 | ebd92b7 | 150 | 0.7 | 3, 3, 5 | 28 | | 29 | 19 | 20,585 | 4,843 | 0 |

Seeds 42 and 43 followed the last fix. The checker first refused the history of seed 40, because it still required a line
for an omitted input. The same history passed once that rule was corrected.

This check left five findings open. Reuse now covers the times of mounted files and a file that is added to `/usr` and
deleted again, a single lost call restarts its command, and a synthetic task that gains a command consumer is reused. What
remains of the other two, machine faults and names in group exports, is listed under the [fourth check](#fourth-check).

Piecewise transfers and in-memory packs were read, and no fault was aimed at them beyond the random kills and corrupted blobs.
Everything ran on one machine.

## Second check

Reading `partition/`, `placement/`, `scheduler/`, the worker's state machine, `store/` and `sink/` gave a list of windows,
and a fault was aimed at each. Of the 13 defects below, the random runs showed one, after reading had predicted it. One
needed separate machines: a copy on loopback ends before the next check can repeat it.

### Defects

No run released a wrong result.

| | Broken | Fault and effect | Cause | State |
| --- | --- | --- | --- | --- |
| 8 | P1 | One flipped bit in one store's old etcd database. The upgrade lost an acknowledged job on all three stores. | A key's revision, which has no checksum, ranked the readings. 17 upgrades with random flips had passed. | Fixed in 55aaa93 |
| 9 | P5 | 6 of 60 hosts fail every command at once. 273 of 300 correct tasks failed. | Those hosts are the only idle ones, so they got every retry. | Fixed in 6a83692; also holds with 15 hosts that lack one tool |
| 10 | P5 | One worker is paused. A job with an empty mount never started. | The pin waited for every worker's fingerprint. | Fixed in 6a83692 |
| 11 | P5 | A recomputation hangs on one worker. The job never ended. | Only an execution with a partner could be a straggler. | Fixed in 6a83692 |
| 12 | P5 | A dead worker's duplicate hangs. The job stalled. | A duplicate was not duplicated until the dead worker expired, after an hour. | Fixed in 6a83692 |
| 13 | P5 | Both executions hang, on 2 of 20 hosts. The job never ended. | Neither had a finished partner. | Fixed in 8515ee7 |
| 14 | P5, invariant 12 | A scheduler restarts while two workers hold 300,000 unverified results of 4 KiB. They never connected again. | An inventory was one frame, of 1.25 GB. | Fixed; the job succeeds at 5335a60, with 16,086 attempts adopted |
| 15 | Invariant 9 | A host with two containers reboots, and gets another domain. It could then audit its own earlier result. | A domain was named after the first container to connect. | Fixed in 6a83692 |
| 16 | Invariant 10 | A recomputed output took its file sizes from one worker. Found by reading only. | The digest does not cover sizes, and the simulator's faulty worker skipped this case. | Fixed; tested in 22da0e9 |
| 17 | Invariant 12 | A rolling restart stalled `lab` for 45 s, and drains took up to 60 s. | A 100 MB output was requested on one more worker at every check while its copy was in flight. | Fixed in 39db134; see [below](#separate-machines) |
| 18 | Work kept | A batch system terminates an audit and then its replacement. The finished primary was discarded. | Two such errors superseded the attempt. | Fixed; passes at 5335a60 |
| 19 | Invariant 14 | After a 60 s outage of all workers, a worker that returned late had its outputs declared lost. | The timeout ran from the start of the outage. | Fixed; none in 20 runs at 5335a60, against 1 |
| 20 | Invariant 14 | After a failover, healthy executions of a minute were preempted, 11 times in 20 runs. | A new owner knew no durations, so 5 s without a result was a stall. | Fixed; none in 20 runs at 5335a60 |

Still open:

- Workers keep their reports in memory only. A rolling restart of the workers followed by a failover repeats uncommitted
  attempts and their descendants: 66 extra attempts in 20 simulated jobs of 25 tasks.

On separate machines, 2 of 6 healthy workers were quarantined, probably because the comparison between workers pooled jobs
with failure rates from 0 to 30%. Workers are now compared within steps, which was tested only in the simulator.

Wrong guesses: a failover alone does not preempt long executions, and workers that redial a scheduler whose machine was
unreachable still arrive in time for adoption. A backup with three running jobs restored into a new cluster, where they
reached their expected states.

The review of the changed tests found P3 and P4 as strict as adoption allows. Three checks had become weaker than
necessary and were tightened: one recomputation excused every later preemption, the faulty worker never misreported a
recomputation's sizes, and no error arrived while its duplicate ran. A fourth, which accepted a needless rollback of an
adopted attempt's consumers in another partition, was tightened in ed0cfce.

### Recorded histories

| Seed | Commit | `--duration` | `--time-scale` | Stores, schedulers, workers | Faults | Damaged store files | Jobs | Commits | Adopted | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 21 | 601fe86 | 280 | | 3, 3, 6 | 26 | | 42 | 60,748 | 69 | 0 |
| 22 | 601fe86 | 120 | 0.4 | 3, 3, 5 | 23 | | 10 | 15,101 | 1,011 | Defect 10 |
| 23 | 601fe86 | 120 | 0.4 | 3, 3, 5 | 32 | | 14 | 4,021 | 23 | 0 |
| 24 | 3270b94 | 120 | 0.4 | 3, 3, 5 | 28 | 149 | 15 | 29,722 | 797 | Defect 10 |
| 25 | 24749b6 | 180 | 0.3 | 5, 3, 5 | 49 | 1,681 | 27 | 54,540 | 1,903 | 0 |
| 26 | 6a83692 | 180 | 0.6 | 3, 4, 3 | 31 | | 20 | 26,710 | 2,908 | 0 |
| 27 | 55aaa93 | 180 | 0.15 | 3, 3, 5 | 67 | 961 | 24 | 19,358 | 707 | 0 |
| 28 | 99bbbce | 150 | 0.4 | 3, 3, 5 | 37 | 182 | 20 | 19,035 | 253 | 0 |
| 29 | 5335a60 | 150 | 0.3 | 3, 3, 5 | 23 | 130 | 11 | 26,961 | 2,222 | 0 |
| 30 | 5335a60 | 150 | 1 | 3, 3, 5 | 17 | | 13 | 16,959 | 6 | 0 |
| 31 | 9c4daa8 | 150 | 0.3 | 5, 3, 5 | 26 | 171 | 17 | 40,001 | 1,473 | 0 |

Seed 21 ran on 13 virtual machines, with 12 partitions, some of them one-way, and 14 power losses that dropped unsynced
writes, twice on all stores at once. `tests.faults.load` ran beside it: 135 jobs, 5,272 commits, no violation. The other
seeds ran on one shared, heavily loaded machine.

Not checked: clock changes and torn sectors.

### Separate machines

These used 60 one-core workers, and three stores and three schedulers with two cores each, all on virtual machines whose
network traffic costs CPU time. Tasks sleep. Each figure is from one run, and every ledger was correct.

Interruptions, at d4b876f, with `benchmarks/interruptions.py --task-s 60 --cluster FILE`. No attempt was replaced or recomputed.

| Fault | Time beyond 60 s | Extra executions |
| --- | --- | --- |
| Every worker cut off from 30 s to 34 s | 0.26 s | 15 duplicates |
| Every worker cut off from 30 s to 90 s | 31.0 s | 2 duplicates |
| The owner killed | 0.17 s | 0 |
| Every scheduler killed for 4 s | 0.31 s | 0 |
| Every scheduler loses power during a 33 s partition from the workers | 0.16 s | 0 |
| Every worker killed at 15 s and started at 19 s | 19.7 s | The killed ones |

Lost nodes, at d4b876f, with `benchmarks/run.py nightly --samples 4000 --seed 7 --cluster FILE`. The machines were cut off at 37 s,
with no connection closed, and did not return before the job ended.

| Lost | Makespan | Longest commit gap |
| --- | --- | --- |
| Nothing | 79.0 s | 0.21 s |
| etcd's leader | 79.1 s | 0.74 s |
| One scheduler | 79.9 s | 2.04 s |
| 6 workers | 82.2 s | 0.21 s |

A rolling restart during `lab --samples 400 --seed 7`: from 15 s on, one worker a second got SIGTERM and was started again
when it had exited, and so did a store and a scheduler every 20 s.

| Run | Makespan | Transferred | Longest drain | `recomputed_count` |
| --- | --- | --- | --- | --- |
| 99bbbce, only two workers restarted | 105 s | 16 GB | 9 s | 0 |
| 99bbbce | 179 s | 41 GB | 60 s | 0 |
| 967f01e with the fix of defect 17 | 133 s | 37 GB | 16 s | 0 |

967f01e also spreads large blobs in pieces, so the last row is not the gain of the fix alone. Why the restart still doubles
the transfers was not investigated.

## First check

These were tried once each, outside the harness, and held except as listed under [Findings](#findings):

| Area | Cases |
| --- | --- |
| Job file | 29 invalid files; gzip, truncated gzip, BOM, CRLF; ids with a newline or shell syntax; `a` beside `a/b` |
| CLI | Exit statuses for bad options, paths, jobs and nodes; a connection file; SIGINT, SIGTERM and SIGKILL of `run`; `delete` and reuse of the id |
| Sizes | Outputs of 200 MB and 1.5 GB; a join of 40,000 inputs of 4 KiB; 10,000 output files; 401 failed tasks; empty outputs |
| Commands | Read-only inputs, `pipefail`, timeout, memory doubling, a task that fits no worker, a changed in-place file, `cancel` of a `setsid` child |
| No unverified byte leaves | During a long audit delay, no store holds the output, and `explain` shows no stderr of a speculative crash |
| The throttle never blocks an audit | Commands that hang on a corrupt input, on two workers with one slot each |
| Workers | 31 corrupt attempts; quarantine; drain; a full disk for 230 s on one of two workers; loss of both copies of an output |
| Stores | Every blob corrupted on each store in turn; `results` with two stores and nothing else; the wait for the newest log, and `recover` |

Not checked here: network partitions, loss of unsynced writes, clock changes, separate hosts, certificate roles, the
Python API and the dashboard. Tags and the refusal of superseded results are visible only through their effect on the sink.
A stale result with the right bytes is indistinguishable from a current one.

### Runs

All ran on one shared, heavily loaded machine.

| Seed | Commit | `--duration` | `--time-scale` | Stores, schedulers, workers, clients | Faults | Jobs | Commits | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 2380518 | 90 | 1 | 3, 3, 5, 3 | 11 | 10 | 3,502 | 0 |
| 2 | 0238a34 | 180 | 0.25 | 3, 3, 5, 3 | | | | Finding 1; stopped early |
| 3 | 0238a34 | 180 | 0.5 | 5, 3, 5, 2 | | | | Finding 1; stopped early |
| 4 | c59b252 | 180 | 0.25 | 3, 3, 5, 3 | 48 | 20 | 13,578 | 0 |
| 5 | c59b252 | 180 | 0.5 | 5, 3, 5, 2 | 26 | 18 | 6,922 | 0 |
| 6 | 8df254c | 200 | 0.6 | 3, 5, 4, 3 | 29 | 32 | 9,825 | 0 |
| 7 | 8df254c | 200 | 0.1 | 3, 2, 3, 2 | 67 | 11 | 5,016 | 0 |
| 8 | e9ccdf6 | 240 | 2.5 | 3, 3, 5, 2 | 17 | 15 | 6,564 | 0 |
| 9 | e9ccdf6 | 240 | 0.1 | 5, 4, 6, 3 | 68 | 33 | 11,523 | 0 |
| 10 | 1559b4f | 150 | 0.3 | 3, 3, 5, 3 | 40 | 26 | 12,330 | 0 |
| 11 | 1559b4f | 150 | 0.7 | 3, 2, 3, 2 | 20 | 12 | 5,113 | 0 |
| 12 | 7d147fd | 150 | 0.3 | 3, 3, 5, 3 | | | 8,000 | 0 |
| 13 | 7d147fd | 150 | 0.3 | 3, 3, 5, 3 | | 20 | 9,537 | 0 |
| 14 | f359930 | 120 | 0.3 | 3, 3, 5, 3 | 29 | 17 | 3,010 | 0 |
| 15 | f359930 | 120 | 0.3 | 3, 3, 5, 3 | 40 | 25 | 6,959 | 0 |

Seeds 1 and 4 to 11 had 48 outages of the majority, 20 of them with every node killed; 93 empty or old store disks;
13,943 failed audits; 23,190 invalidated attempts; 1,304 stale results; 5,161 recomputations; 959 sink reads by `results`
on stdout; and 311 killed followers.

Seeds 12 to 15 repeat the check after the fixes for findings 4 and 5; 7d147fd and f359930 have the same code. These runs
had 6,779 failed audits and 418 corrupted blobs, and killed every node 6 times. The saved summaries of seeds 12 and 13
were truncated, so their empty cells are unknown.

The harness grew during seeds 1 to 11. Seed 1 had too few faults, which led to `--time-scale` and to blob corruption. Up to
seed 5 every node came back, which would hide a job that waits for a lost node, so later runs leave a minority down. In
seeds 6 and 8 no commit followed that last fault, so later runs submit one more job after it.

### Findings

No run lost, repeated or released a wrong result.

| | Finding | Cause | State at f359930 |
| --- | --- | --- | --- |
| 1 | At 0238a34 every store exited seconds after the first submission. | That commit's `maintenance.py` called `Replica.read_blob`, which had become `read_blobs`. | Fixed; seeds 4 to 15 pass |
| 2 | The command `seq 9 > /dev/full` was repeated without end, and no diagnosis named it. | A full disk counted as the worker's fault, and those were reissued without a bound. | Fixed in e6c9f4d and checked again |
| 3 | A task with the id `.forerun-staging/x` committed, and then `results --output-dir` always failed. | Only the export knew the reserved name. | Fixed in 7a7da04 and checked again |
| 4 | With one of three workers quarantined for corruption and another down, `echo 1 > o` failed within a second as not reproducible. | With two live workers the quarantine becomes probation, and mismatches with a worker on probation used the task's retries. | Partly fixed in a88222b: the job succeeded when the second healthy worker returned after about 10 s and 200 s. Open: after 300 s the probation expires although every audit failed, the earlier mismatches then count as retries, and the task fails as before. |
| 5 | A published output that both workers lost was recomputed although the stores held it. If a mounted file had changed, its consumers failed, and the message did not name the lost task. | Recovery never used the stores as a source. | Fixed in 1f15d3e and checked again: the consumer gets the committed bytes, and `recomputed_count` is 0. Open: for an unpublished output, the message still omits the lost task. |
| 6 | A job cancelled before its first commit reports `execution_count` 0. | Counters are stored with commits. | Documented in `docs/results.md` |
| 7 | In the scenario of finding 4, `status` says that executions failed on the corrupt worker "through a full disk or another local fault". | That sentence lists every worker in backoff, which since a88222b also follows mismatches. | Open |

Smaller observations, all reproduced at f359930:

- A repeated `submit` with the other `--speculation` exits 0 without a warning and keeps the first setting.
- `wait --timeout --report` writes no report when it times out.
- One of three workers, corrupting every output, was quarantined during a job of 60 tasks that took 0.1 s. In three runs it
  was blamed 48, 80 and 90 times, against 19 in an earlier run.
