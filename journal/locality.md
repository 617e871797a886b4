# Placement for files

The shares, the recalls and the rule for hubs are superseded by [slot-grants.md](slot-grants.md).

## The roofline of `lab`

With 400 samples on 60 one-core machines, whose raw TCP moves 55 to 90 MB/s:

| Resource | Per worker | Time |
| --- | --- | --- |
| Slot time | 670 executions of 90 ms, times 1.06 to 1.11 for bash | 64 to 67 s |
| Intermediates, if every input is fetched | About 430 MB | 5 to 8 s, which can overlap execution |
| References, if all eight are fetched | 800 MB | 9 to 15 s, on the critical path when first needed |
| Hashing, once per file | About 1.5 GB | 1.3 s of CPU; hashing for every use read 9 to 17 GB |
| Sandbox and worker CPU | 14 ms per execution | 9 s, which can overlap a sleeping command |

The zero-overhead model takes 73 s. What cannot overlap is the chain of references at the start.

## Options

`python -m experiments.locality.compare` runs the real scheduler and worker state machines in simulated time, with
50 MB/s per receiver and 4 schedulers. It is a model, one seed.

| Placement | Time | References per worker | Intermediates per worker | Distinct pairs of workers, of 1,770 |
| --- | --- | --- | --- | --- |
| Per task, on the first worker with room | 87.8 s | 558 MB | 430 MB | 740 |
| Least waiting plus transfer time | 83.3 s | 402 MB | 340 MB | 1,044 |
| The same, plus 0.4 s for any transfer while saturated (chosen) | 83.6 s | 425 MB | 182 MB | 1,358 |

The plain cost model keeps few chains in place: 2 MB costs 40 ms, less than one queued task. But while every slot has work,
waiting in a queue costs nothing, and a transfer costs CPU on two one-core machines, which the model does not charge.
Halving the bytes was preferred for that reason.

Fixed pairs of workers were not built. They would leave each worker one partner, so that health could not tell the two
apart before a retry, and two machines with the same defect would agree on every task. The worry that sticky placement
would also reduce the variety of pairs was wrong: pairs last for one sample, and there are more of them than before.

A consumer often starts before its input's audit result is due. The auditor then counts as a holder, since it very
likely has the same bytes. That reveals no verdict: if it has others, it fetches the primary's.

## On 60 machines

`run.py lab --samples 400 --seed 912`, 4 schedulers, at d158352: 115 s on freshly booted machines, against 277 s at
db27b0b. Only 4 tasks had committed after 27 s, in part because each worker's first command waited for the fingerprint of the
host's programs, once per level of the reference chain. Workers now start that scan when they start. A second run, which
found some of the first one's files still cached, took 95 s.

## On 600 machines

`run.py lab --seed 5`, 16 schedulers, at 3458c19, one run: 128.6 s against the model's 81 s, with 331 GB transferred (550 MB
per worker). 20 tasks had committed after 20 s. Commits then ran at 2,350 per second from 30 to 92 s, and the last 45,000
took 35 s. The median machine was 58% busy at the peak, and schedulers used 37 to 52 s of CPU each, so neither is saturated
throughout. The start and the tail are the parts to profile.

## Every slot-second on separate machines

`experiments/locality/trace.py` logs each execution's phases on a worker, and `account.py` adds them up. The simulator was no
help here: it needs a minute of CPU for 60 workers, and models neither the source's uplink nor the shared core. A *quarter*
stands in for the 600-machine job: 1,000 samples under two references (`REFERENCE_COUNT = 2`, seed 41) on 150 workers and 4
schedulers, which gives each reference, scheduler and join its real size. Each column is one run on empty caches, and
machines differ between clusters.

| Seconds per slot | 60 workers, seed 31, 47ad5d8 | With changes 1-3 | Quarter, changes 1-3 | Quarter, changes 1-8 |
| --- | --- | --- | --- | --- |
| Drawn durations of completed executions | 63.3 | 63.3 | 60.5 | 60.5 |
| Their scripts beyond that | 13.0 | 11.7 | 11.6 | 11.3 |
| From one script to the next | 4.4 | 3.0 | 3.6 | 2.9 |
| Waiting for inputs, one of them a reference | 10.2 | 8.9 | 9.2 | 6.9 |
| Waiting for other inputs | 1.5 | 1.2 | 4.5 | 1.5 |
| Idle, mostly before the references exist | 11.7 | 10.3 | 13.7 | 17.0 |
| The last audit's delay, and submission | 5.8 | 5.5 | 6.7 | 4.5 |
| Total | 110.1 | 104.0 | 109.8 | 104.7 |
| Times the model (79.9 and 76.6 s) | 1.38 | 1.30 | 1.43 | 1.37 |

The columns after the first also have the start-up window of [slot-pipeline.md](slot-pipeline.md), the second for part of the
time. The changes were run in groups, so each one's gain is read from the part of the trace that it affects.

| | Problem in the trace | Change | Effect |
| --- | --- | --- | --- |
| 1 | Shares were intervals on a line of workers, so every change of demand moved all of them, and workers fetched other schedulers' references. | Rendezvous hashing with bounded loads | With 2: 3.0 references per worker became 1.9 on 60 workers, where each scheduler has two. It is 1.0 in the quarter. |
| 2 | The first reference to exist went to 50 of 60 workers, because the other schedulers had no demand yet. | Idle slots of others are used only after three transfer times. | At most 20 workers per reference |
| 3 | The 16 executions that make the references queued on 5 workers, judged by a mean duration that says nothing about them. | Hubs spread over an idle cluster. A worker that still fetches counts as busy until then. | The last reference exists 3.7 s after the genome instead of 7.1 s. |
| 4 | A 3.6 MB output, just too small for a swarm, went to 66 workers from one holder. | Swarms start above 1 MiB, but small ones use peers only if the source is busy. | 99th percentile of that wait: 4.3 s to 1.5 s |
| 5 | Wide joins were recalled up to five times while they fetched. | A wide join stays for 3 s longer. | 1 recall at most. The first join's audit ends 2.0 s after its launch instead of 2.5 s, and the slowest join after 2.4 s instead of 7.5 s, with 6. |
| 6 | A join made one request per input. | One request per peer | Slowest fetch: 4.2 s to 1.7 s. Workers also keep more idle connections now. |
| 7 | All prepared executions of a worker waited for the same intermediate of 5 to 20 MB. | Four are prepared instead of two. | Gaps between 33 and 70 s: 1.6 s to 0.2 s per slot |
| 8 | An exported task with many consumers was ranked as the input of a wide join. Two of four partitions then ran their QC chains early, and had nothing left to fill the wait for the joins' audits. | Such a task gets no bonus. | 90% of the joins' inputs exist at 74 s instead of 78 s, despite a later start. Idle time at the joins: 1.1 s to 0.2 s |

With all changes, 60 workers take 101.8 s for seed 32, 1.30 times the model, and move 31 GB. On one machine (24 workers, load
average up to 117) the references were complete after 10.6 s instead of 14.7 s. The whole runs, 117 s after and 111 s before, are
not comparable: 26 and 12 s per slot passed between scripts, against 3 s on separate machines. The cause was not isolated. Other
programs were creating sandboxes too, and an execution counts as prepared before its sandbox is complete.

Two mistakes on the way:

- The delay of change 2 first counted from when the share grew. The scheduler of the references has a large share throughout
  the retry, so in one run the delay had passed, and a reference went to 135 of 150 workers. It now counts only while the
  scheduler could fill the share.
- Downloads outlasted their executions by 2 s. After the failed audit, 150 workers went on fetching revoked references, and in
  the last column the genome's retry took 2.5 s instead of 1.4 s. The delay is now 0.3 s.

Slow machines in the tail and the schedulers' ignorance of each other's replicas were suspected, and do not show in the
traces. What remains above the model is 21 ms per execution, of which plain bash takes 5 to 10 ms on these machines, and 7 to
10 s from the failed audit until the references have arrived: two commands that need a second of CPU each, and two broadcasts
that saturate the cores. An auditor that is sent a consumer of the very output that it is computing downloads that output, and
reports only afterwards. That delayed a reference's verdict by 4 s, but no slot, and was left.

## Faults during `lab`

| `lab --samples 400 --seed 32`, 60 workers, empty caches, one run each | Time | Transferred | Recomputed |
| --- | --- | --- | --- |
| No fault | 101.8 s | 31 GB | 0 |
| A store, one of four schedulers and 6 workers cut off after about 42 s | 107.1 s | 34 GB | 16 |
| Rolling restart: a worker every second from 15 s on, and a store and a scheduler every 20 s | 113.2 s | 42 GB | 0 |

An earlier rolling restart took 133 s against 105 s, and seemed to raise the transfers from 16 to 37 GB. That baseline very
likely had warm caches: the references have the same digests for every seed, and 47ad5d8 moved 37 GB on empty caches without any
fault. Of the 11 s that a restart now costs, 6.4 s are idle slots. A drain takes 6 s in the median, about the longest delay of an
audit result that the worker must still deliver. Of the 11 GB, 5 are references: a partition that moves to another scheduler
also gets some of that scheduler's workers. Hashing workers to partitions instead of schedulers would avoid that, and was not built.

`lab --samples 1000 --seed 41` on 150 workers lost the power of a store, one of four schedulers and 15 workers after 39 s. It
took 109.0 s and recomputed 80 outputs. Per original slot, 6.4 s were the lost slots and 0.7 s waits for references on workers
that changed their scheduler. That job has no run without faults to compare with.

## What is left for outputs of 16 KiB

`nightly --samples 4000 --output-bytes 16384` on 60 workers took 3.2 ms of worker CPU and 0.43 ms of scheduler CPU per task
(shared machine, load 90). At 2 million tasks that is more than 32 cores supply. A third of the scheduler's time is
placement, one execution at a time, and a quarter is sending small frames. Releases now wait for the next frame.

## The result on 600 machines

At a75aa8c: 600 one-core workers, 16 one-core schedulers, three two-core stores, seed 51. Each row is one run, and every
ledger was checked. The model takes 79.4 s for `lab`. The forecast from 150 workers was 105 to 111 s.

| Job | Caches | Time | Moved | Largest rollback, and its containment |
| --- | --- | --- | --- | --- |
| `lab` | Empty | 109.2 s; 128.6 s with seed 5 before these changes | 228 GB; 331 GB before | 4,057 attempts, 547 ms |
| `lab --speculation off` | Warm, which favours it | 190.4 s | 289 GB | |
| `lab`; the etcd leader's store, a scheduler and 60 workers lose power at 48 s | Empty | 119.9 s | 265 GB | 702 attempts, 199 ms |
| `nightly --work cpu` | | 84.1 s | | 65,998 attempts, 149 ms |

- `lab` still commits nothing for 15 s: the reference is built, spread, fails its audit and is spread again. The tail after
  the last busy slot fell from 35 s to about 12 s. In between, 600 slots finish about 5,200 executions/s.
- The faults cost 10.7 s. A tenth of the slots over the remaining 48 busy seconds explains 5.3 s. 596 outputs were
  recomputed. The lost scheduler's partition committed again after 3.7 s, and the others within 1.3 s.
- Containment is the slowest of 600 acknowledgements, each from a machine whose one core also runs the task and the network.
  Only 4 tainted executions started in the 547 ms. The 56 ms that was measured earlier did not wait for every worker. The
  slowest workers were not traced.

## After grants

`lab --samples 400 --seed 32` on 60 one-core workers with 4 schedulers and empty caches. The model takes 78.0 s. Each row is one run.
Freshly booted machines take about 4 s longer, all of it before the references have arrived.

| Code | Machines | Time | Moved | References per worker |
| --- | --- | --- | --- | --- |
| Before | Fresh | 105.2 s | 30.9 GB | 2.7 |
| Before, with half of the workers at a higher nice value | Used | 99.1 s | 29.6 GB | 2.1 |
| With 1 | Used | 100.4 s | 30.5 GB | 2.2 |
| With 1 and 2, and supervisors that are reused | Used | 97.1 s | 28.7 GB | 2.1 |
| With 1 and two partitions per scheduler | Used | 98.3 s | 24.7 GB | 1.3 |
| With 1, 2, reused supervisors and two partitions per scheduler | Fresh; used | 102.3 s; 98.0 s | 19.3 GB; 21.5 GB | 1.2 |

| | Problem in the trace | Change |
| --- | --- | --- |
| 1 | The delay before a reference may spread was reduced by the horizon, which the references' own durations had raised to 10 s. The first reference went to 48 workers. | The delay ignores the horizon. |
| 2 | The delay counted from the start of the backlog, which never ends in a saturated cluster. On 8 workers with 8 slots, each fetched 5 references. | A backlog may use only idle workers of other partitions, and only if it outlasts the transfer. |
| 3 | All eight references followed the genome into one partition. The other partitions knew one source of theirs, and the builders fetched another reference while they served their own. | The compiler moves a reference to its readers, whose workers build it. |

Change 3 and the preference for fast sources ([broadcast.md](broadcast.md#near-and-distant-sources)) were measured together, on one set of machines in this order:

| Code | 60 workers; model 78.0 s | 8 workers with 8 slots in two racks, joined by 400 Mbit/s and 20 ms; model 78.4 s | A quarter on 150 workers; model 76.6 s |
| --- | --- | --- | --- |
| With both, on fresh machines | 99.1 s | 95.4 s | 107.2 s |
| Without | 96.7 s | 99.8 s | 102.3 s |
| With both | 96.8 s | 91.2 s | 103.6 s |

They gain only across the slow link. On other machines, with two partitions per scheduler and without them, the two racks took 105.0 and 107.9 s, and one
rack took 86.9 s. The quarter misses 1.25 times its model. In its first run, work began after 19 s, and the slots idled for 2.4 s at the joins: the QC
chains had ended, so nothing filled the wait for a joint call's 200 inputs and for the broadcast of its recalibrated output.

**Two partitions per scheduler** gave each reference its own workers, and saved a quarter of the bytes, but no time that the runs could
show: the second reference had partly overlapped the wait for the first. In simulated time, `mixed` then sent 26% more frames. It was dropped.

### The roofline on these machines

| 100 MB on one core | Seconds |
| --- | --- |
| The first touch of memory, which the host supplies page by page; 0.04 s for pages that were just freed | 0.25 to 0.65 |
| A raw TCP copy, through the tunnel | 0.6 to 0.7 |
| SHA-256 | 0.09 |
| A reference's command in plain bash | 0.9 to 1.6 |
| A receiver of a broadcast from 2 sources to 13: user time, system time, tunnel and interrupts, steal | 0.5, 0.55, 0.95, 0.3 |

The corrupt genome costs its command and 6 s of audit, and then two commands and two broadcasts follow each other. With the table's costs that
is 1.2 + 6 + 2 x (1.2 + 1.9) = 13.4 s, and it takes 15 to 16 s, or 20 s on fresh machines. The model needs about 7 s. After that, a slot
takes 17 to 18 ms longer than each drawn duration, where plain bash takes 7 to 12 ms. The floor is therefore about
78 + 6.4 + 6.5 = 91 s, or 1.17 times the model.

| Tried | Result |
| --- | --- |
| Sources serve 2 or 1 downloaders instead of 8 | The median receiver takes 3.0 and 3.4 s instead of 2.7 s: its core is the limit, and it then forwards more. |
| With 2: 3 peers instead of 8; TLS segments of 256 KiB | 3.3 s; 3.0 s |
| The worker's autogroup at nice 7 and 19, on a quarter of the workers each | Scripts end 4.3 and 6.4 ms sooner, but the next one starts 3.6 and 2.7 ms later. A busy command would starve such a worker. |

Three ideas were not built. `O_DIRECT` writes 100 MB in 0.05 s here, but on a real machine a slow disk would then limit every download. Fetching the
auditor's copy of a failed hub during its retry would hide one command, 1 to 2 s, and only if the primary was the wrong one. A worker's first
command needs 0.3 s to prepare, which could overlap its download.

## The night of 2 million commands

`run.py lab --samples 40000` on 8 machines with 8 cores and 59 with 4, two slots a core, 8 schedulers on one 8-core machine and three two-core stores.
It succeeded in 810 s, of which 11.3 s for the submission, and its ledger has no violation. The drawn durations alone are 600 s per slot.

| | |
| --- | --- |
| Commits | 2,200 to 2,800 tasks/s throughout; the workers' cores were 60 to 95% busy |
| Transferred | 372 GB |
| A worker | About 60 MB at first, and at most 237 MB. Its disk filled to half in the first five minutes, and stayed there. |
| A scheduler | 200 MB and half a core |
| A store | 120 MB, 1.1 GB of disk, and about a core with its etcd |
| `status` | 0.5 to 1.4 s |
| Exporting the ledger of 3.3 GB | 126 s on one core |

Nothing broke. The expected digests take an hour of CPU, and were computed for the eight panels in parallel. Half of the samples were released in the last 25 s,
because each report waits for its panel's join of 5,000 samples.

## The rules in 0.5.0

### Locality

- An execution whose inputs are not inline goes to the worker with the least waiting plus transfer time. While there is
  more work than slots, a short one waits up to 0.4 s longer to avoid a transfer, even beyond the holder's grant. That
  keeps a sample on one pair of workers.
- An execution takes idle workers of its job's other partitions only after three times the duration of the transfer that they
  would need, and busy ones a minute later. A backlog that has lasted as long, and will outlast the transfer, takes idle ones too.
- A reference belongs to a partition that reads it, and is built on that partition's workers if they have capacity.
