# Detailed figures up to 0.5.0

[performance.md](../docs/performance.md) has the current figures, and defines the workloads, the model and the hardware. These are the full tables behind it, with the measurements that later releases have not repeated.
† marks 0.1.0, ‡ 0.2.0 and "now" 0.5.0. Lost racks, changes of membership, WDL and the filters were measured during 0.5.0 too. The other figures date from 0.3.0 or shortly before it.

In the median of three runs of `panel`, commands and supervisors used 1,580 CPU seconds, workers 281, schedulers 179 and stores 159. Workers hashed 58 GB and wrote 91 GB, of which 27 GB reached the disk, and sent 11 GB.

## Whole nights

| | Hardware | Result |
| --- | --- | --- |
| `run.py nightly --workers 600 --slots 1`, three runs, now | Dedicated | 84.5 to 85.7 s; the previous release, alternating, 84.2 to 84.4 s |
| `run.py nightly --work cpu --seed 51`, 600 workers | Cluster | 85.2 s; 173.5 s † without speculation |
| The same graph with `--time-scale 1 --seed 31` ‡ | Shared | 7,941 s |
| `run.py nightly --output-bytes 16384 --workers 24 --slots 25 --seed 4`, two runs | Dedicated | 136.5 and 145.6 s; 600 and 664 B of scheduler memory per task |
| `run.py mesh --workers 60 --slots 10`, three runs, now | Dedicated | 96.5 to 96.9 s |
| `run.py lab --samples 400 --seed 32`, 60 workers | Cluster | 94.7 to 99.1 s, 1.21 to 1.27 times the model; 25 GB transferred in the fastest |
| The same on 8 machines with 8 cores in two racks, joined by 400 Mbit/s and 20 ms | Cluster | 91.2 and 95.4 s, 1.16 and 1.22 times the model |
| `run.py lab --seed 51`, 600 workers | Cluster | 106.2 s, 1.34 times the model; 190.4 s ‡ without speculation |
| `run.py lab --samples 40000`: 2,000,417 commands on 600 slots of 67 machines with 4 or 8 cores | Cluster | 810 s, of which the drawn durations are about 600 s; 372 GB transferred |
| The night again with one sample changed: `reuse.py nightly --workers 600 --slots 1` | Dedicated, while its host withheld CPU | 22.0 to 23.8 s |

The first run of `lab` on freshly booted machines takes 2 to 4 s longer than a later one.
During the 2M commands, a worker used at most 237 MB, a scheduler 200 MB, and a store 120 MB and 1.1 GB of disk; `status` took 0.5 to 1.4 s,
and exporting the 3.3 GB ledger 126 s.

**If verdicts return at once, speculation gains nothing.** On the dedicated machine, `run.py nightly --samples 400 --workers 24 --slots 1 --audit-delay-scale 0`
takes 15.4 to 16.5 s, and 15.6 to 16.6 s with `--speculation off` (seeds 1 to 3, alternating).

| In `nightly` | Dedicated, now | Cluster | Limit |
| --- | --- | --- | --- |
| Submission | 2.2 to 4.5 s | 4.2 s | 3 s |
| Scheduler memory per task | 380 to 440 B | | 450 B |
| CPU time of the schedulers; of the workers | 400 s; 1,001 s | | |
| Idle worker | 38 MB | | |
| The reference's rollback: attempts undone | 39,800 to 128,700 | 41,500 | |
| Until no worker can run a tainted execution | 43 to 118 ms | 110 ms | 100 ms |
| Messages and bytes | 1,219 and 59 kB | 1,231 and 60 kB | |
| Tag size: median, maximum | 7 B, 23 B at 0.3.0 | 7 B, 31 B | 59 B |
| Extra attempts apart from that rollback | 1.3 to 1.4% | 1.4% | 1.5% |
| Release of a sample: median, 99th percentile | 70 to 73 s, 75 to 77 s | 71 s, 74 s | |

In two of those three dedicated runs, a scheduler was reported down for 4 s, although no fault was injected.
Containment is measured on the workers, whose clocks are estimated from round trips. The reference
[starts early](early-start.md), which shrinks its rollback. `-m experiments.rollback.compare --variants broadcast` ‡
runs larger rollbacks on 600 workers of the dedicated machine: 56 ms, 46 to 88 ms behind a seventh hub, and 39 to 98 ms
if they are nested.

![Execution rate, the commit frontier, the rollback and scale-out at 0.2.0](../docs/images/performance.png)

## Unequal and shared clusters

**`mixed`** is the night with steps of unequal length, width and memory, on 26 unequal workers. Each run has the whole
cluster on one 8-core VM. Its model takes 82.0 to 85.3 s for seeds 1 to 5.

| | Range | Median over the model | Target |
| --- | --- | --- | --- |
| `run.py mixed --seed N`, seeds 1 to 5 | 84.5 to 88.6 s | 1.04 | 1.10 |
| A second night: `--nights 2` | 84.6 to 89.3 s | 1.03 | 1.05 |
| Seed 1 with `--schedulers 1`; with 16 | 90.5 s; 91.4 s | 1.06; 1.07 | 1.10 |
| Ray, alternating with forerun on seeds 1 to 3: `-m benchmarks.peers.compare mixed` | 190.8 to 195.9 s, 2.23 to 2.28 times forerun's | | 2 times |

In simulated time, `-m experiments.slots.simulate CASE --no-failures` runs ten other shapes. Nine take 0.86 to 1.05 times their model,
and the one with a step that needs whole machines 1.06 to 1.10 times.

| `sharing.py CASE` | Hardware | Result | Reference |
| --- | --- | --- | --- |
| `memory-step`: one step needs 24 GB a slot | Shared | 54.5 s | 50 s of memory |
| `long-chain`: three long tasks in a row beside bulk work | Shared | 55.5 s | The chain's 54 s |
| `fits-two`, `fits-none`: a night beside a priority job that fits two machines or none | Dedicated | 20.7 s, 20.6 s | `alone`: 20.6 s |
| `urgent --repeats 10`: a sample beside a night with 5% long tasks, 150 workers, 8 schedulers | Dedicated | 3.76 to 3.83 s | 3.81 s when idle |
| `urgent-wide --repeats 2`: the same with tasks of 16 `cpus`, on 12 workers, at an earlier commit | Dedicated | 23.9 and 28.2 s | 4.3 s when idle, plus one wait for tasks of 10 to 30 s |
| `small-jobs --repeats 5`: an urgent job among 1,500 small ones | Dedicated | 1.2 to 1.6 s | 0.44 s when idle |

`run.py lab --samples 400 --seed 32` on 60 cluster workers, of which three have a link of 40 Mbit/s, two a disk of 5 MiB/s and one
5% packet loss, takes 102.1 s, and `status` names exactly those six. Without them it took 107.7 and 108.5 s, at an earlier commit.

## Turnover

`run.py --turnover MODE` replaces every worker by an empty one each 30 s; on separate machines, `fleet.py` does. The table has first nights.

| Mode | Target | `mixed --output-bytes 8192 --seed 11` on one 8-core VM | Recomputed | `lab --samples 400 --seed 32` on 60 one-core VMs | Recomputed |
| --- | --- | --- | --- | --- | --- |
| None | | 84.5 to 86.5 s | 0 | 94.7 s | 0 |
| `drain` | 2 times | 116 s, 1.38 times | 0 | 156 s, 1.65 times | 0 |
| `kill-in-turn` | 1.5 times | 116 to 175 s in eight runs with seeds 11 to 13; median 1.67 times | 2,433 to 3,688 | 153 s, 1.61 times; 1.46 times on other machines | 400 |
| `kill-all` | 2.5 times | 178 s, 2.07 times | 32,718 | 171 s, 1.81 times | 2,004 |

`mixed` under turnover saturates the VM's 8 cores, whose speeds vary. On the dedicated machine, at an earlier commit, `kill-in-turn` took 1.17 to 1.41 times
as long as an undisturbed night.

Flushes cost `lab` at most 0.2% (the mean of three pairs on 60 VMs, which differ by up to 3.4%).
A power loss of every node, with the workers returning over 30 s, recomputed 43 of 9,337 committed tasks, and the night took 125 s instead of 98 s.

`drain.py` drains all workers at once. With the whole cluster on one 8-core VM, three stores together take 439 to 478 MB/s of
20 MB outputs, or 4,700 to 5,200 outputs of 8 KiB a second (three runs each). At that rate, a drain of 600 workers with ten times `lab`'s
files takes 6 to 30 minutes.

`interruptions.py --workers 600 --slots 1 --schedulers 1 --load 1 --task-s 20 --fault-at 0.35 --fault kill-schedulers` on the dedicated
machine: all 300 running attempts are adopted, and the job takes 0.8 s longer. In simulated time, `-m experiments.interruptions.simulate`
runs tasks of up to an hour on 600 workers; outages of 4 s and of 5 minutes stop no long execution.

## Time left

`time_left.py` on the shared machine. The error is the range of the estimates that were not marked as uncertain, as a share of the night.
The target is 15% given an earlier night, and 30% on a first night.

| Night | `mixed`, 2 or 3 runs | `nightly --samples 1600` | `mesh` |
| --- | --- | --- | --- |
| First | -11 to +5% | -2 to +3% | -16 to +1% |
| Second | -14 to +2% (one run) | | -1 to +40% |
| Stores and workers paused for 20 s | -10 to +7% | -5 to 0% | -5 to +9% |
| Half the workers | -11 to +3% | -1 to +3% | |
| Then twice the samples | -13 to +2% | -15 to +17% | |
| Then the usual samples again | -20 to +3% | | |

## Reuse and lookups

`large_log.py` writes a night of commands with logs into the sink, reuses it and looks tasks up. With `--execute` the commands really run.

| | Hardware | Client | Schedulers | Added to each store | `logs`, `explain`, `results --group` |
| --- | --- | --- | --- | --- | --- |
| `--samples 2000`: 100,049 commands with 8 kB of logs, three runs | Dedicated | 570 MB | 553 MB | 45 MB | 0.5 to 0.8 s |
| `--samples 2000 --execute`: reuse; the first night | Shared | 436 MB; 598 MB | 311 MB; 288 MB | 59 MB; 485 MB | 0.9 to 2.3 s |
| `--samples 40000 --log-bytes 1536`: reuse; the first 10 s of a first night | Shared | 1,300 MB; 1,525 MB | 1,691 MB; 998 MB | 892 MB | 1.0 to 1.5 s; up to 2.5 s just after a scheduler's restart |

## Graphs with many edges between partitions ‡

`run.py NAME --seed 2 --workers 12 --slots 50` on the dedicated machine, with six runs at once.

| | `shuffle` | `butterfly` | `random` | `stencil` | `mesh`, seeds 1 and 2 |
| --- | --- | --- | --- | --- | --- |
| Makespan over the model's | 0.97 | 1.02 | 1.06 | 1.19 | 1.14, 1.19 |
| Extra attempts | 32% | 30% | 28% | 36% | 16%, 23% |

## Lost racks and preemption

`failures.py` runs `panel --seed 5201` on 6 workers of 16 slots. Its model loses the same workers with their running executions and pending verdicts, but keeps every finished output, and
starts replacements at once. Each row is one run on the dedicated machine, with a correct ledger. The target is 1.15 times the model's median over nine seeds.

| `failures.py` | Night | Model | 99% of the samples; in the model | Recomputed | Transferred |
| --- | --- | --- | --- | --- | --- |
| `rack --silent`: two workers, the etcd leader's store and a scheduler stop answering after 60 s | 214.2 s, 1.12 times | 188 to 208 s, median 190.5 s | 210 s; 187 s | 307 | 7 GB |
| `preemption`: each worker is killed after 40 s, which kills 10% of the executions | 198.6 s, 1.11 times | 177 to 199 s, median 178.9 s | 192 s; 175 s | 4 | 26 GB |

After the rack's loss, the job's commits paused for 0.5 s, and those of single partitions for 2.1 to 8.2 s.

A quarter of the night (`--samples 100 --slots 4`) ran on the shared machine with `rack --failing-reference --bucket DIR --stall 20`: a reference fails its audit at the loss, and the
bucket stops for 20 s. It took 191.4 s, 1.11 times a model without the stall, and commits paused for 2.9 s. With `rack --named-racks` it took 190.2 s, 1.15 times its model, and recomputed nothing.

## Faults ‡

The targets are that every partition commits again within 3 s, and that `nightly` takes at most 6% longer. The gap is the
longest time between two commits of a partition. Each row is one run on the cluster.

| Job | Lost at the peak | Time | Longest gap |
| --- | --- | --- | --- |
| `run.py nightly --seed 31`, 60 workers with 10 slots; makespans | Nothing | 81.8 s | 0.2 s |
| | The etcd leader's store | 84.6 s | 1.1 s |
| | 6 workers | 84.3 s | 0.2 s |
| | A scheduler; this run is of a later, faster commit | 75.3 s | 2.9 s |
| `lab` on 60 workers, as above | A store, a scheduler and 6 workers together | 5% longer | Not measured |
| | Each node in turn, in a rolling restart | 11% longer; nothing recomputed | Not measured |
| `lab` on 600 workers, as above | Power of the etcd leader's store, a scheduler and 60 workers together | 10% longer; 596 outputs recomputed | 3.7 s |

`interruptions.py --task-s 60` runs one task of a minute on each slot. The target is the interruption plus 3 s, apart from
repeating the executions of killed workers. On 60 workers:

| Interruption | Added time |
| --- | --- |
| Every worker cut off for 4 s | 0.2 s |
| Every worker cut off for 60 s | The job ends 1.6 s after the network returns |
| Every scheduler killed | 0.2 s |
| Every worker killed after 16 s, for 4 s | 21.6 s |

## Changes of membership

`python -m benchmarks.membership --workers 20 --slots 30 --tasks 1000000`, three runs on one 32-core machine, with sleeping tasks in 4 partitions. The gap is the longest time between
two commits of a partition, until 6 s after the command. The target is 3 s. A moved store keeps its data.

| Change | Command | Longest gap |
| --- | --- | --- |
| None | | 0.4 to 0.7 s |
| Add a scheduler | 0.9 to 1.1 s | 0.4 to 0.6 s |
| Remove the busiest scheduler | 0.5 to 0.6 s | 1.2 to 1.4 s |
| Move a store, or the etcd leader's, until it is ready | 1.5 to 1.9 s | 0.2 to 0.3 s |
| Revoke a user; all 25 nodes follow the first within 0.1 s | 0.5 to 0.6 s | 0.2 s |

## Ray and Dask ‡

`-m benchmarks.peers.compare CASE` runs one job file on each system with the same cores. It needs the `peers` extra.
The peers wait for audits, use actors (their fastest configuration here), and have no TLS or durable commits.

| Case | Hardware | forerun | Ray 2.61 | Dask 2027.1 |
| --- | --- | --- | --- | --- |
| `lab --seed 3` on 24 slots, alternating | Dedicated | 83.0 s | 160 s; 173 and 161 s while the host withheld CPU | |
| `panel --samples 32 --workers 8 --seed 5201`, now, both at the same time | Shared | 150.9 s | 312.1 s | |
| `night --work cpu`: 80,033 tasks on 24 slots | Dedicated | 78.7 s with seed 1; 80.7 s with seeds 2 and 3 | 158.9 s with seed 1 | 163 s † |
| `overhead --schedulers 8`: 100,033 instant tasks † | Dedicated | 114,000 tasks/s | 9,100 tasks/s | 11,000 tasks/s |
| `saturated`: 85,049 tasks on 8 slots † | Shared | 93 s; 115 s without speculation | 148 s | 156 s |

In `overhead`, forerun sends executions in batches, and the peers make one call for each.

## Throughput and scale

Instant tasks (`run.py nightly --time-scale 0`) measure the scheduler alone.

| | Hardware | Result |
| --- | --- | --- |
| `--samples 20000 --workers 16 --slots 64`, three runs | Dedicated | 146,000 to 172,000 tasks/s (limit: 120,000) and 423 to 431 B per task |
| 1 scheduler, 60 workers: `--samples 10000` ‡ | Cluster | 32,700 to 34,700 tasks/s over the makespan |
| 16 schedulers, 60 workers: `--samples 120000` ‡ | Cluster | 279,000 to 299,000 tasks/s over the makespan, an efficiency of 52 to 56%; 190,000 to 215,000 with submission. One of four ledgers was checked. |
| 20,004,017 instant tasks: `--samples 400000 --workers 14 --slots 1 --schedulers 12` † | Shared | 43 s to submit, 113 s makespan, 222 B per task |
| 999 machines: `--samples 120000` † | Cluster | 165,000 and 185,000 tasks/s with submission |
| 64,000 slots: `scale.py slots` † | Shared | 32.5 to 32.6 s makespan for 30 s of work |
| 100 concurrent jobs of 20,033 tasks on 600 slots: `scale.py jobs` † | Shared | 111 and 114 s, submissions included |
| 1,000 idle workers: `scale.py idle` † | Shared | 0.5 cores in all; a restarted scheduler has them back in 10 s |

## Small jobs, commands and files

| | Hardware | Result | Target |
| --- | --- | --- | --- |
| `cluster up`: `latency.py` | Dedicated | 1.8 to 2.2 s | 3 s |
| A chain of 10 tasks through the Python client: `latency.py` | Dedicated | 51 to 103 ms, median 63 ms; 107 to 118 ms for a cluster's first job | 100 ms |
| Slot time against plain bash, now: `-m benchmarks.sandbox start` | Dedicated | 2.4 ms more for a pipeline; 1.01 times for Python's start; 1.49 for a JVM's, or 0.95 to 0.99 on the shared machine if both see one processor | 5 ms; 1.1 times |
| Short commands on 9 cores, three runs, now: `short_commands.py hyperqueue forerun --executions 8000` | Dedicated | 662 to 817 executions/s; HyperQueue's Python package ran 963 in one run | 850/s |
| 80,000 small files; 20,000 short processes, now: `command_shapes.py` | Shared | 3.7 and 1.65 times GNU parallel | 1.3 times |
| Commands of 0.3 s on each of two workers with 128 slots: `large_worker.py --slots 128 --rounds 20`, now | Dedicated | 286/s; `xargs -P` runs 406/s | 370/s |
| The same with `--slots 64`, each worker on its own machine | 8-core VM | 170 to 182/s; `xargs -P` runs 203/s | 183/s |
| Build and submit 2 million commands in Python: `submit.py command` ‡ | Dedicated | 12.1 to 12.2 s | 15 s |
| 2 GiB on loopback: `-m experiments.broadcast.compare local --count 2 --mb 2147 --round-s 10 swarm` ‡ | Shared | 495 to 504 MB/s; 48 MB peak | 400 MB/s; 300 MB |
| 100 MB to 60 machines, with the same program ‡ | Cluster | 3.1 to 3.3 s, 3.4 times the median raw TCP copy | 4 times |
| Publishing 12 files of 100 MB to three stores, one run each: `transfers.py --count 12 --directory DIR` | Dedicated | 693 MB/s and 13.6 CPU s/GB on the disk; 441 to 1,006 MB/s and 16 to 23 s/GB on tmpfs. Files of 4 MB: 382 MB/s and 17.4 s/GB. | 600 MB/s; 14.6 s/GB |
| Exporting them; copying them between workers | Dedicated | 703 to 802 MB/s; 5.6 CPU s/GB, against 3.8 for a plain copy over TLS with a hash | 600 MB/s; 4.8 s/GB |
| Publishing 6 GB in files of 2 to 90 MB to a bucket, with the read-back, now: `-m benchmarks.bucket --total-mb 6000 --compute-s 22`, six runs; SeaweedFS on loopback and tmpfs, without TLS | Dedicated | 872 to 960 MB/s, and 296 in the first run; botocore in 16 processes writes and reads back 1,085 to 1,119 MB/s, and 313 | 80% of botocore, and 1,500 MB/s |
| Exporting them from the bucket | Dedicated | 1,583 to 1,863 MB/s, and 1,531 in the first run; botocore, which hashes nothing, 5,652 to 6,489 MB/s, and 2,589. With `--tls`, 1,409 to 1,666 MB/s in three runs; botocore up to 4,466. | The same |
| Publishing to 1, 2, 4 and 6 servers with 4 cores each, now, one run each: `-m experiments.bucket_servers.measure --servers N` with 800 MB for each | Dedicated | 334, 632, 945 and 1,304 MB/s; botocore 290, 560, 943 and 1,189 | The same |
| What the three stores spend on 10 results of 66 MB in a bucket; of 200 MB, now: `-m benchmarks.bucket --total-mb 2000 --file-mb 200 200` | Shared | 0.21 CPU s and 0.4 MB of disk; 0.23 s and 0.4 MB | No growth |
| 5,000 tasks that share a directory of 5,000 files: `external_files.py directory` ‡ | Shared | 0.29 s, 54 MB | |
| A stored reference of 1 GB and 70 samples of 20 MB: `external_files.py samples` ‡ | Dedicated | Submitted in 2.8 s (860 MB/s); results after 10.5 to 11.2 s | |
| Submitting 40,000 sources, one run each: `-m benchmarks.sources --wdl [--s3]` | Shared | In place 5 s, and 27 to 41 s through WDL. Objects, now: 27 s and 53 s at a load of 90; without WDL, 7.5 s on the dedicated machine. | 30 s |

`-m benchmarks.cliffs` ‡ grows sixteen jobs tenfold, each in one dimension: tasks, bytes, files, joins and so on. On the dedicated
machine, three at a time, none took more than 7.9 times as long from submission to export, or 6.0 times the memory (target: 12).
Those ratios include fixed costs: with tenfold scripts, the makespan alone grew 13 times. `status` took at most 0.9 s and
`cancel` 0.1 s (target: 2 s).

## WDL

| | Hardware | Result | Target |
| --- | --- | --- | --- |
| One expansion of 100,049 calls: `wdl.py expand --samples 2000`, three runs | Dedicated | 30.1 to 37.7 s, and 3.1 s for a tenth | 60 s |
| Makespan of `lab` in WDL, relative to its job file: `wdl.py lab --samples 40 --workers 6` | 8-core VM | 1.04 to 1.09 with seeds 3 to 5 | 1.10 |
| A later expansion of 10,033 calls, which first took 5.3 s: `wdl.py expand --samples 200` | Shared | 1.2 s | |
| One more call after 2,033, from the commit of its value to its own: `wdl.py further --samples 40 --workers 8` | Shared | 0.9 s | |

A run expands the workflow once for each job, and once more at the end.

## Normalize and check

`-m benchmarks.normalize` on the shared machine at a load of 65 to 80, three runs each. Rates are of the stored file, on one core, from the page cache.

| | Result |
| --- | --- |
| `filters --size-mb 600`: a plain copy with SHA-256, for comparison | 1,010 to 1,060 MB/s |
| VCF, tar, zip, or CRAM with its index; gzip | 800 to 1,020 MB/s; 630 to 720 MB/s |
| BAM with its index; also with its MD5; `.vcf.gz` with an index of 1 billion bases | 460 to 710 MB/s; 220 to 230 MB/s; 150 to 200 MB/s |
| A `.vcf.gz` or `.tar.gz` that is compressed again | 13 to 21 MB/s, which is 50 to 70 MB/s of content |
| `tasks`: `echo`, Python's start and `find /usr/share`, without `normalize`; with `auto`, which orders directories | 8 to 15, 51 to 65 and 390 to 530 ms; 10 to 14, 76 to 92 and 1,250 to 1,450 ms |
| `check`: a chain of 50 instant commands and a join, in a job of 3 samples; of 40,000 | 4.9 to 5.8 s; 14 to 15 s |

## Stores

On the shared machine.

| | Result | Target |
| --- | --- | --- |
| Submit 40,000 small stored files: `-m benchmarks.store --only small-files` ‡ | 4.6 s | 10 s |
| An empty store copies 200,000 blobs: the same command ‡ | 6.8 to 7.7 s | 20 s |
| A store with 365 nights of log entries is ready: `-m benchmarks.store_history` ‡ | 2.5 to 8.4 s | 10 s |
| An idle store with 10,000 jobs: `-m benchmarks.store_idle`, one run | 2.4 to 2.9% of a core, and its etcd 3.3 to 3.6% | |
| `status` during `nightly` with 64 KiB reports: `large_reports.py` ‡ | Median 22 ms, maximum 1.1 s | 2 s |

## Missed targets

| Target | Cause |
| --- | --- |
| `panel` in 1.05 times its model | Executions hold their slots 12 ms longer than drawn, which costs 5 s; the commands themselves take 7 ms of that. Slots wait 3 s for the trees and the references. Partitions that lagged cost 3 s more in simulated time; with their fix, the median is 163.1 s ([journal](panel-tail.md)). |
| Publishing to a bucket at 1,500 MB/s; exporting at 80% of a plain client | The servers limit publication, with 11 to 13 CPU s/GB. One process hashes and writes the export, and its threads wait for the GIL ([journal](bucket.md#why-the-export-ends-near-2-gbs)). |
| In every `nightly` on one machine, submission in 3 s and containment in 100 ms | Not traced. One of three runs missed the first and two the second, while the host withheld CPU. |
| `panel` in 200 appends in 1.1 times its time in one file | A `submit` process takes 0.9 s on the busy machine. Faster appends make all samples write their large files at once ([journal](open-jobs.md#speed)). |
| `lab` in 1.10 times its model | Commands take 9 ms longer than drawn, which costs 6 s, and slots wait 3 s for the trees and the references. |
| With `--order groups`, the median independent sample at 55% of the night | In the file's order, the late reference and the last verdicts put it at 62% even in the model. With the smallest samples first it is 52% in simulation ([journal](panel-night.md#the-order-groups)). |
| `nightly` with 16 KiB outputs in 100 s | It is bound by CPU: a task takes 1.9 ms, of which its own hashes are 0.4 ms, and the profiles have no other hot spot ([journal](small-outputs.md#the-full-job-with-a-durable-frontier)). |
| `lab` in 1.25 times the model on 600 one-core machines | Work starts after 15 to 20 s instead of 7 s, because one core builds, hashes and forwards each reference. A command then takes 17 to 20 ms beyond its drawn duration, against 7 to 12 ms in plain bash. The floor there is about 1.17 times ([journal](locality.md#after-grants)). |
| 90% of `xargs` on one worker | With 128 slots, the main process takes 3.3 ms per command, with no hot spot. |
| 850 short commands a second; small files | The sandbox adds about 6 ms of CPU time to a command, and 0.4 ms to a file ([journal](kept-namespace.md)). |
| Reuse in the schedulers' memory of a first submission | A scheduler holds the whole reuse plan of each partition. |
| The time left within 15% on every night | The three misses ran on an overloaded machine, and were not repeated. |
| 1.5 times as long with workers killed in turn | In `lab`, each new worker fetches its references again, so 81 GB move instead of 25 ([journal](final-figures.md)). |
| An urgent job among 1,500 small ones as fast as on an idle cluster | Loading its partition takes 0.6 to 1.1 s while other partitions load ([journal](slot-grants.md)). |
| Containment in 100 ms on 600 machines | The figure is that of the slowest worker, whose one core also runs the task. Those workers were not traced. |
| A commit gap of 3 s in every partition, when a rack is lost | The takeover ends after 2.1 s, but a sample whose audits were lost commits only after their repetition, which takes 2 to 12 s in `panel`. |
| Twice the faster peer on `lab`: 1.92 times ‡ | The model is 2.05 times faster than ideal waiting, which leaves forerun about 4 s of overhead. |

## Buckets, filters and `check`

| Measure | Command | Result |
| --- | --- | --- |
| Publishing to 1, 2, 4 and 6 servers of 4 cores | `-m experiments.bucket_servers.measure --servers N` | 334, 632, 945 and 1,304 MB/s, at least as fast as botocore |
| Filters on one core | `-m benchmarks.normalize filters --size-mb 600`, busy | 150 to 1,020 MB/s; 13 to 21 MB/s if the file is compressed again |
| `check` of 51 commands among 3 samples; among 40,000 | `-m benchmarks.normalize check`, busy | 4.9 to 5.8 s; 14 to 15 s |
