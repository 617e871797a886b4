# Where the time of the full night goes

The whole `panel` ran once, at 3b504ec6: 40,000 samples and 2,000,417 commands, compressed 20 times, with reads and large results in a bucket.
At most 500 machines were available, so it had **452 workers of 16 slots instead of 600**. Each worker had 3 cores, where a real one has 16.
The other machines were 3 stores, 8 for 16 schedulers, 36 SeaweedFS servers without TLS or fsync, and the client. All were virtual machines, whose traffic passes
through tunnels on their own cores, and whose speeds differ by up to 2 times. A short job had warmed the hosts before.

## The time and the limit

| | Seconds | How it is counted |
| --- | --- | --- |
| **The night** | **601.9** | 21.3 s of submission and 580.6 s of makespan |
| **The limit** | **442.8** | 37.2 s until a correct reference can exist, 399.6 s of drawn durations on each of 7,232 slots, and 6 s for the earliest last verdict. The night is 1.36 times that. |
| The model | 529.2 | The median of five seeds, 526.5 to 549.6 s. It adds the failed audits and the real verdicts, and no overhead. The night is 1.14 times that. |
| The workers' cores | 256 | Their measured busy time, of which the commands' own is 92 s |
| The bucket | 62 | 800 GB of reads, at the 13 GB/s that it delivered at most |

All 2,000,417 digests of the ledger equal those of a sequential evaluation, and it has no other violation.
The night made 2,045,778 attempts, recomputed nothing and moved 4.0 TB to workers. Exporting the ledger took 173 s, and `forerun report` 53 s.

## Phases and requests

| Kept executions, s | First start | Half of the workers done | 90% | The last |
| --- | --- | --- | --- | --- |
| References | 58.7 | 66.9 | 77.7 | 83.2 |
| Alignment | 65.9 | 353.0 | 381.1 | 393.9 |
| Refinement and QC | 73.2 | 483.3 | 497.6 | 529.7 |
| Calling | 83.3 | 465.2 | 485.6 | 497.4 |
| Joins | 329.8 | 464.3 | 494.3 | 508.5 |
| Reports | 334.9 | 546.3 | 557.1 | 574.9 |
| All | 58.7 | 546.3 | 557.1 | 574.9 |

The long tail, from 90% of the workers to the last commit, is 44.8 s.

| | Mean | Median | 99th percentile | Maximum |
| --- | --- | --- | --- | --- |
| Fetching, ms | 203.7 | 25.0 | 3596.7 | 65643.0 |
| Staging, ms | 33.4 | 15.0 | 301.0 | 2544.0 |
| Slot time beyond the drawn duration, ms | 22.0 | 13.0 | 129.0 | 871.0 |
| Of that, in the command, ms | 15.3 | 11.0 | 61.0 | 691.0 |
| Hashing and holding the output, ms | 63.6 | 30.0 | 466.0 | 9159.0 |
| A sample's release, s | 549.6 | 549.7 | 566.3 | 601.9 |

## Up to the 90%

Each worker logs the times of every execution. An idle slot counts for the first of these causes that applies to one of its worker's executions.
The last column divides the whole night into 16 equal intervals.

| Every slot, until 557.1 s | Seconds | Share | Percent, through the whole night |
| --- | --- | --- | --- |
| Commands that were kept: drawn duration | 399.6 | 71.7% | 0 2 33 66 85 93 95 95 96 96 96 97 97 97 13 0 |
| The same, beyond it | 12.2 | 2.2% | 0 0 1 4 5 4 3 3 3 2 2 2 2 2 0 0 |
| Commands that were rolled back or lost | 5.0 | 0.9% | 0 0 0 1 1 1 1 1 1 1 1 2 1 2 0 0 |
| Idle: staging | 3.6 | 0.7% | 0 0 1 3 3 1 0 0 0 0 0 0 0 0 0 0 |
| Idle: fetching a reference | 14.8 | 2.7% | 0 37 1 1 0 0 0 0 0 0 0 0 0 0 0 0 |
| Idle: fetching reads | 38.8 | 7.0% | 0 14 63 24 3 0 0 0 0 0 0 0 0 0 0 0 |
| Idle: fetching intermediates | 2.8 | 0.5% | 0 0 0 1 3 1 0 0 0 0 0 0 0 0 1 0 |
| Idle: hashing an output | 0.1 | 0.0% | 0 0 0 0 0 0 0 0 0 0 0 0 0 0 0 0 |
| Idle: no task is ready | 67.6 | 12.1% | 100 18 0 0 0 0 0 0 0 0 0 0 0 0 81 100 |
| Idle: tasks are ready at a scheduler | 12.7 | 2.3% | 0 29 0 0 0 0 0 0 0 0 0 0 0 0 5 0 |

Of the 67.6 s without a ready task, about 44 s pass before the references exist, 24 s of them before the first command. The rest is the beginning of the tail.

| Until 557 s: mean; busiest machine's worst 5 s | CPU % | Stolen % | Sent MB/s | Received MB/s | Written MB/s | Disk busy % | I/O wait % | Disk GB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| bucket: 36 of 4 cores | 22; 72 | 3; 60 | 154; 920 | 83; 532 | 10; 272 | 1; 20 | 0; 1 | 46; 50 |
| client: 1 of 8 cores | 3; 85 | 0; 3 | 0; 32 | 0; 4 | 0; 26 | 0; 2 | 0; 0 | 32; 32 |
| scheduler: 8 of 4 cores | 46; 65 | 4; 50 | 2; 4 | 1; 4 | 1; 83 | 0; 4 | 0; 0 | 32; 32 |
| store: 3 of 6 cores | 30; 58 | 8; 56 | 3; 19 | 43; 275 | 50; 272 | 8; 22 | 1; 2 | 38; 55 |
| worker: 452 of 3 cores | 46; 98 | 4; 63 | 17; 309 | 22; 152 | 48; 622 | 4; 69 | 0; 36 | 40; 47 |

The disk figure includes 32 GB of the machine's image. Of a worker's 1.4 busy cores, its main process takes 0.27, the supervisors 0.28 and the tunnels about 0.25.
A scheduler uses 0.40 to 0.79 of a core. **Each store's main process is saturated from 175 s to the end**, and one store was catching up from 193 to 425 s.

## Why the last ones were last

They waited for others: for verdicts, and then for a repetition. After 557 s only 55 executions ended, 96% of them repeats of attempts whose audits had failed, in 24 samples.
The last sample is a large one, whose report took 9.6 s, ended at 574.9 s and waited 27 s for its verdict. The model has the same tail.
No slow machine or fault is involved: a command overran by 14.1 ms on the last tenth of the workers and by 14.3 ms on the median one, and the 32 partitions ended between 546 and 575 s.

## What stands in the way

The night is 73 s longer than its model. Compression does not shorten the submission or a command's overhead, so those two would be under 1% of a real night.

| Cost | Measurement | What to try |
| --- | --- | --- |
| 24 s before the first command | The client takes 21 s, on 8 cores, to compile the job and to look up 40,000 objects. | Start the references during the submission. |
| 39 s of every slot wait for reads | From 70 to 140 s the bucket delivers 12 to 13 GB/s and its tunnels are saturated, while 7,232 slots want reads at once. | Start fewer samples at first, so that their later steps fill the slots. |
| Of those bytes, at least a quarter are wasted | **46,852 executions of `ingest` were returned while they fetched**, after a median of 6 s, and fetched again elsewhere; 81,055 started. By 190 s the bucket had sent 1,250 GB of reads, 130 GB of them before the rollback, where the night needs 800. | `WorkerSlots._return_blocked` spared only as many transfers as there were free slots. [Fixed since](#downloads-that-were-returned). |
| 12 s beyond the drawn durations | 15 ms in the command and 7 ms around it | [command-cost.md](command-cost.md) |
| 6 s wait for staging and intermediates | Workers fetch about as many bytes as the primaries write. On 60 workers, 8 to 20% of a chain's steps and 60% of the calls fetched their input. | Choose the task for the worker that has granted, not the worker for the next task. |
| Nothing, this time | The stores are saturated by 120,000 small publications. In a real night those are objects, at a twentieth of this rate. | Batch the index lookups of concurrent requests. |

Three observations were not traced:

- The references of the first, doomed attempt never reached most workers: 7,468 of 7,470 executions that fetched one had not started by the rollback at 58 s. That is most of the 14.8 s
  in the table, and cost nothing here. Many workers were still copying trees, and this network delays a machine's first packets to a peer. The second time, the median took 3 s.
- The hosts differed in a few generated files, such as Java's certificates. The night chose its donors anew, and 162 workers were without its trees at 25 s, 2 at 55 s.
- Six partitions changed their owner at 68 and 79 s, with no fault injected. They were adopted, and recomputed nothing.

## Downloads that were returned

A worker prepares up to seven more executions than it has slots. Once each free slot had waited a horizon for a transfer, the worker counted as blocked and returned all others, as it does any that is queued for five horizons.
That is right behind a stalled source. Behind a saturated one, each worker discarded its partial downloads and was then sent the ones that other workers had discarded.

| Option | Verdict |
| --- | --- |
| Begin no further download while a free slot waits for one | Not built. An execution with local inputs could no longer overtake, so a stalled source would idle the slot. |
| Never return an execution that is preparing | Not built. A hung disk or mount would keep seven more tasks, and so would a reference that all of them wait for. |
| Keep it for as long after its last chunk as its download has lasted | Not built. The second chunk takes as long as the first, so half of the downloads would be returned after one. |
| **Keep it while its own download has begun, or received a chunk, within 5 s** | Chosen. That time already marked a transfer as long. A stalled one is returned as before, 5 s later at most. A kept one is reported as running after 5 s, so it can be duplicated. |
| **Then let it wait for a slot for as long as the download took** | Chosen too. A constant time would delay every task with a 2 MB input behind a long one. This at most doubles a time that was already spent. |

Sources, objects, in-place files and large outputs of peers report their chunks. An execution that only waits for another's download does not, because returning it discards nothing.

`python -m benchmarks.slow_bucket` runs 4 workers of 4 slots behind a relay that limits the bucket's rate. The versions ran side by side on a machine at load 80 to 160, one run each. Each command checks the digest of its reads.

| MB/s; seed | Needed MB; seconds at that rate | Before: MB sent; seconds | The first rule alone | Both rules |
| --- | --- | --- | --- | --- |
| 30; 1 | 654; 21.8 | 854; 43.4 | | 654; 33.8 |
| 30; 2 | 616; 20.5 | 897; 42.9 | 687; 32.1 | 616; 32.4 |
| 30; 3 | 534; 17.8 | 863; 46.7 | 593; 36.3 | 545; 35.2 |
| 30; 4 | 651; 21.7 | 1,206; 47.6 | 766; 33.9 | 656; 33.5 |
| 1,000; 5 | 537; 0.5 | 698; 27.4 | 537; 24.8 | 537; 27.7 |
| 10; 6, with 30 samples | 263; 26.3 | 507; 56.0 | 301; 36.7 | 263; 29.8 |
| 3; 7, with 30 samples of 2 MB | 121; 40.4 | 205; 75.7 | 215; 77.8 | 144; 54.1 |

At 30 MB/s the excess fell from 31 to 85% to at most 2%, and the time by 22 to 30%. We had expected the first rule to suffice, but without the second a finished download is past its five horizons, and is returned at the next check
that finds no free slot. In the last row a download gets less than 1 MiB in 5 s, so some still count as stalled. The full night was not repeated.

The rules cost nothing measurable elsewhere. Side by side on that machine, with three seeds and correct ledgers, `lab --samples 40` on 6 slots took 131.4, 103.6 and 129.9 s against 132.3, 103.2 and 131.4 s before.
`panel --samples 32 --compression 100` on 8 slots took 110.5, 101.1 and 88.5 s against 114.2, 101.8 and 88.1 s. The simulator's downloads report no chunks, so it does not exercise the rules.

## The steps to it

| Run | Result | What it showed |
| --- | --- | --- |
| 3 workers of 2, 3 and 4 cores, compressed 50 times | 142 s, 1.18 times the model | A worker needs about 2 cores at that compression. Disks of 24 GB allow no less than 20 times. |
| 60 workers, 4,000 samples, 5 bucket servers, at 45aa5940 | 455.0 s, 1.14 times the model's 398.5 s | Slots waited 35 s for reads, and one store was down for 75 s. |
| The same, losing 20 workers, a store and a scheduler at 190 s | 694.1 s | Lost outputs were recomputed 230 s late ([lost-racks.md](lost-racks.md)). |
| 600 synthetic workers on one 32-core machine | No commit in 400 s | Nothing: the machine was saturated, and the host withheld over a third of it. Ownership did not settle under that starvation. |
| The same workers on 50 machines, with real central nodes | 13,000 executions but 400 commits a second, of 6,500 needed | The stores collapsed. |
| The same with bounded publication, and twice the bucket servers | 7,000 to 11,000 commits a second | |
| 60 workers again, with 15 bucket servers and the changes below, at 07587c84 | **442.9 s, 1.11 times the model**; 1.30 times the limit of 342.0 s | Slots waited 14 s for reads and 8 s for references, and rollbacks took 15 s. The tail was 37 s: one sample's report failed its audit, as in the first run. |

| Change | Cause | Its own gain |
| --- | --- | --- |
| A store opens one S3 client for concurrent first requests. | Each of hundreds created a botocore session. | No store is saturated during the reads; one was for 80 s. The gain in time is unknown, because the bucket limited the same seconds. |
| Donors are compared only in the parts in which hosts differ. | Every scheduler fetched 16 listings of 10 MB for each job. | From the submission to the first command, 5.1 s on 60 workers became 1.2 s; it is 2.5 s on 452. |
| A worker reports its occupancy every 0.2 s, and not after every end. | Those reports were 18% of a starved scheduler's samples. | They left the profile. On 60 workers a scheduler went from 0.34 to 0.22 cores, with other changes and on other machines. |
| With a bucket, small results have 2 batches in flight, a partition 32 objects and a store 64. Stores collect garbage less often. | 32 partitions could each have thousands of single requests in flight. Their probes and the collector took about 40% of a store, if the samples on allocating lines are collections, and late probes duplicated the uploads. | 18 times the commits, together with the larger bucket. Not separated. |

Each row is one run. A store that the host slows down is still reported down while it catches up, in both of the last runs.

Our wrong guesses:

- We blamed the 35 s of waiting for reads on the saturated store. With that fixed, the full night waited 39 s at the same ratio of workers to bucket servers. With three times the servers, the wait fell to 14 s.
- We expected the cost of a command to dominate, as on one machine. It is 2% of a slot.
- We expected locality to vanish in the real night, whose tasks outlast the horizon. In simulated time, a tenth of the compression moved only 15% more for each byte.
- We expected 32 cores to suffice for the central test. It passed on 226.

## Repeating it

`benchmarks/night` holds the programs; run each with `python -m benchmarks.night.NAME`. `one_machine.sh` combines them for a local cluster.

| Where | Program |
| --- | --- |
| Anywhere, once | `prepare DIR --samples 40000 --compression 20 --seed 5201 --slots 7232 --reads-url s3://night/reads`. The expected digests take about 5 core-hours. |
| Each bucket server | `storage DIR/reads.json DATA_DIR INDEX HOST...`, with the AWS variables set |
| Each worker | `forerun worker`, with `NIGHT_TRACE_DIR` set and `benchmarks/night/hooks` in `PYTHONPATH` |
| Every machine | `machine ROLE TRACE_DIR NAME.machine`, until SIGTERM |
| The client | `submit DIR client.json OUTPUT --warm-up 20` |
| Anywhere | `table OUTPUT`, once the `.machine` files are there |

## The questions that need separate machines

Each was written before its cluster was started. `panel` had only run on one machine, where 6 workers share a page cache, a disk and a loopback interface, and hold a hundredth of the night.

| Question | Smallest cluster that answers it |
| --- | --- |
| Do the sandbox, the pinned trees and a bucket of several servers work across machines, and what does a command or a byte cost there? | 3 stores, a scheduler, a client, 2 bucket servers and 3 workers |
| Does `panel` hold 1.10 times its model with a bucket, once every transfer crosses a network and 60 workers pin trees and fetch references together? | 60 workers of 16 slots |
| Do the schedulers, the stores and the bucket carry 2 million commands on 9,600 slots? The commands alone need 35 core-hours, so no single machine can generate that load. | 600 workers of 16 slots; 452 were available |
| Do 16 schedulers and 3 stores carry the full night's rate of executions, commits and objects from 600 workers? On 32 cores, `night.central` starved them of CPU and showed nothing. | The central machines, and 50 more with 12 synthetic workers each |
| Do they now, with bounded publication? | The same, with twice the bucket servers |
| Do the scripts of the full run work with its exact build? | The first, smallest cluster |
| Is the wait for reads the bucket's throughput, and does the night hold 1.10 times without it? | 60 workers, with 15 bucket servers instead of 5 |
