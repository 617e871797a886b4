# What schedulers, stores and workers spend beside the work

Two figures prompted this. On `panel` the schedulers used 4 ms per execution, against 0.1 ms on `nightly`. And `nightly` with
[16 KiB outputs](small-outputs.md) had [slowed from 103 s to 140 s](final-figures.md#outputs-of-16-kib-got-slower).

Unless stated otherwise, each figure is one run on a 32-core machine at load 70 to 110, where a cold wake-up is expensive. Profiles come from a
`SIGPROF` handler that weights each stack by the thread's CPU time, because a wall-clock sampler there mostly sees processes that wait for a core.

## 16 KiB outputs

The earlier guess was placement: `choose_worker` and 48% more transfers. In a slice (`--samples 2500 --workers 3 --slots 25 --schedulers 1`), `choose_worker` is 10% of
the scheduler, which is a quarter of the CPU time, so removing all of it would gain 2%. Three workers transfer too little to judge the other half of the guess.

| A worker's CPU time in that slice | Share |
| --- | --- |
| SHAKE-256, which is the task | 31% |
| Threads: writing, compacting and flushing packs, the log of holds, wide joins | 13% |
| SHA-256 of inputs and outputs | 10% |
| Reading inputs from the page cache | 5% |
| Finding the inputs of a failed audit | 3.7% |

**A failed audit scanned every hold of its partition**, on two workers, because `Recheck` named tasks and holds are keyed by task and digest. The cost was the
product of failures and holds. The message now has the digests, like `Release`. An index by task would have cost memory for each hold instead.

**Compaction flushed the new blobs too.** A pack that replaces another must be flushed before that one is deleted. Moved blobs shared their packs with the new ones
of the same round, so moving 10% of the bytes flushed 59% of them, outside the 5% of the time that [flushes](power-loss.md) may take. The full job writes 860 MB/s to a disk that takes 600,
and depends on most outputs dying in the page cache. The new blobs then died, left the pack sparse, and the survivors moved again.

`--samples 1500 --workers 2 --slots 25 --schedulers 1 --seed 4`, which writes 2.8 GB, with released packed blobs always discarded as they are on a busy disk:

| | Flushed as replacements | Moved | Worker µs per execution |
| --- | --- | --- | --- |
| Before | 1,668 MB | 271 MB | 479 |
| No scan, and moved blobs in packs of their own | 485 MB | 175 MB | 451 |
| **And second copies with them** | 174 MB | 169 MB | 458 |

The first attempt missed that one second copy of a digest, as after a rollback, also flushed its whole round. The scan accounts for 3 to 4 points of the 4 to 6% of CPU time.

These changes did not reach 100 s: the full job [later took 191 s](small-outputs.md#the-full-job-with-a-durable-frontier).
One attempt on the dedicated machine ended in its set-up: installing and `--generate-only` took more than the 240 s allowed.

## Periodic work

Cores used by 8 schedulers, 3 stores and 6 workers during 20 s of a job with one sleeping task, both versions side by side:

| | Schedulers | Stores | etcd | Workers |
| --- | --- | --- | --- | --- |
| No job | 0.11 to 0.14 | 0.11 to 0.14 | 0.10 to 0.14 | 0.01 |
| Before | 0.42 | 0.16 | 0.12 | 0.02 |
| **No 20 ms ticks in a scheduler without a partition** | 0.31 | 0.17 | 0.13 | 0.02 |

Such a scheduler now ticks only for its liveness checks, and a claim wakes it at once. What remains is failure detection, whose intervals are the failover time: heartbeats to
three stores and `Progress` to seven peers four times a second, probes of the store that holds a long poll, and etcd's own heartbeats. We meant to send `Progress` only when it changes,
but its arrival is also what tells a silent peer from one that cannot reach the stores.

That change does nothing for `panel`, where every scheduler has a partition. `nightly --samples 400 --time-scale 0.28 --audit-delay-scale 0.03 --output-bytes 16384 --workers 6 --slots 16 --schedulers 8`
has about its rate of events, and its schedulers used 91 s in about 65 s. We expected some work per step that does not depend on events. There is no such hot spot:

| Those schedulers' CPU time | Share |
| --- | --- |
| Steps: dispatch, of which placing executions is a third | 29% |
| Steps: building log entries; sending frames and the rest | 8%; 7% |
| Reading frames, TLS and the event loop | 30% |
| Applying reports and grants | 12% |
| Ticks, a third of which is new ranks after new estimates | 10% |
| Status and forecasts | 3% |

`nightly` shares a wake-up, a frame and a step among hundreds of executions, and `panel` has several of each for one. Fewer schedulers for so few events would share more; that was not tried.
Ticks at each timer's own deadline would gain at most the tenth above and their steps. Ten components would each have to report a deadline, so that was not built.

## What failure detection costs

`python -m benchmarks.idle_cpu` measures the cluster of the table above. Beside one sleeping task, its schedulers and stores exchange about 540 messages a second: 224 of `Progress`, 192 for heartbeats, 80 for probes and 48 for
the status. Between two bare Python processes that sleep in between, a TLS message costs 140 to 184 µs to send and 81 to 103 µs to receive. So at these intervals the roofline is 0.12 to 0.16 cores, a third of what they use.
Both profiles are flat. Each attempt is a patch in `experiments/idle_cpu`. All four versions ran side by side, twice, at load 90.

| Cores; wake-ups a second | 8 schedulers | 3 stores |
| --- | --- | --- |
| Unchanged | 0.27, 0.35; 610 | 0.15, 0.19; 360 |
| A long poll waits for its store's suspicion, instead of checking it every 0.1 s | 0.25, 0.32; 530 | 0.14, 0.18; 360 |
| A scheduler without a partition dispatches only after a tick | 0.24, 0.32; 600 | 0.14, 0.18; 350 |
| All schedulers' ticks, heartbeats and status reports fall on multiples of their intervals | 0.21, 0.27; 410 | 0.13, 0.16; 290 |

None was kept. The first two gain 0.03 to 0.04 cores each, and the first changes how every request fails over. The third gains 0.08 to 0.10, but only because the processes share a clock, and it makes all of them send at once.
etcd adds 0.10 to 0.12 cores for its own heartbeats. Reaching the roofline would save 1% of a 32-core machine.
