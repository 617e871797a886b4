# Outputs just above the inline limit

An output of 4 KiB is a hash on the event loop. One of 5 KiB cost an asyncio task, a file, a log append, several switches to
threads, and a request of its own for every consumer elsewhere.

Worker CPU for each execution, in µs, from `benchmarks/run.py nightly --samples 100 --time-scale 0 --workers 2 --slots 4
--schedulers 1 --output-bytes N`. Three alternating runs on 32 cores at load average 120. With two workers almost nothing
is transferred.

| Output | A file for each (7d43e5b) | On the loop, with packs (9222fbc) |
| --- | --- | --- |
| 4 KiB, inline in both | 77, 74, 76 | 70, 85, 68 |
| 5 KiB | 1,211, 1,327, 1,063 | 165, 171, 179 |
| 16 KiB | 1,065, 1,395, 1,323 | 332, 394, 320 |

The step from 4 to 5 KiB fell from 16 times to 2.3 times, and not to the 1.25 times that hashing alone explains. A profile
at 5 KiB has the task's own hash at 32%, reading and checking inputs at 14%, and the log of pins at 11%.

| Option | Verdict |
| --- | --- |
| A higher inline limit | Not built. The bytes would sit in the schedulers and in the commit log. |
| An LRU of blobs in memory, and a thread for each miss | Not built. Breadth-first launches read an output long after it was written, and 600 workers would each duplicate their page cache. |
| Memory only until the write, then `RWF_NOWAIT` reads (chosen) | The page cache is the LRU. A read that would block falls back to the general path, so a slow disk cannot stop the loop. |

A packed blob is hashed at every use. That costs about a tenth of the task's own hash, and replaces the stat comparison,
the suspicion state and the hourly check that files need.

A pack is immutable, and is deleted with its last blob. When deleted blobs exceed a quarter of the live bytes, the emptiest
packs are rewritten. A crash loses the last 0.5 s of outputs, so only tasks of at most that duration take this path.

With 9 ms tasks the cost is higher, because each execution wakes the process and some fetch an input. `nightly --samples
1600 --workers 24 --slots 1 --output-bytes 16384` took 79.6 s in one run, against 75-77 s for the model, with 0.94 ms of
worker CPU for each execution and a transfer for one in five. At that cost, 600 workers would need more than 32 cores.

A fetch of one 16 KiB blob costs its two workers 430-457 µs. Starting the liveness probes from a timer, instead of two
asyncio tasks for each request, made that 386-413 µs.

## The main job with outputs of 16 KiB

### Roofline

The target is 108 s on 32 cores. About 17 s are the start and the tail, so a task may cost 1.4 ms of CPU in all. These
times are for 16 KiB with every core busy:

| Work | µs | Times per execution |
| --- | --- | --- |
| SHAKE-256, absorbing or squeezing. This is the task itself. | 75 | 2.5 |
| SHA-256 | 12.5 | 2.5 |
| Write to the page cache | 5 to 8 | 1 |
| Read from it | 1.4 | 1.5 |

That is 230 µs per execution and 490 µs per task. The job also writes 70 GB at 860 MB/s, and the disk takes about 600 MB/s.

### The first limit was the disk

The guess was that CPU would be the limit, because 60 workers had used 3.2 ms per task. But 4 workers per scheduler already
used only 1.25 ms: a sample's pair is then half of the scheduler's share, and few inputs move.

The first full run (2ffb7e7 before its rebase, 24 workers of 25 slots, dedicated machine) did 52,000 executions/s for 44 s.
Then the kernel throttled the writers, up to 51 processes waited for the disk, and the job was not done after 118 s. An output is
needed for only about 10 s. It reached the disk because released blobs were kept for a later `--reuse`.

| Option | Verdict |
| --- | --- |
| Keep needed outputs only in memory | Not built. A killed worker would lose 10 s of work instead of 0.5 s, and the page cache does the same job. |
| Limit each worker's rate of retained bytes | Not built. 600 workers on one disk would each stay below any useful limit. |
| Delete young packed outputs on release while the kernel's dirty pages exceed 2 GiB (chosen, f3b5bbe) | 99.2 s at e769a49, which includes the first four changes below. |

The outputs in one pack are released within a few seconds of each other. Compaction would copy the last ones just before
their release, so up to 64 MiB of deleted blobs may stay while the budget has room.

### Each change's own gain

Commits side by side on a machine at load 120, one run each: `nightly --samples 800 --output-bytes 16384 --workers 4 --slots 8
--schedulers 1`. Memory includes fixed costs at this size.

| Change | Measure | Before | After |
| --- | --- | --- | --- |
| Encoded listings, shared replica states, no index of pins by worker (7e995e9) | Scheduler bytes and µs per task | 1,079, 339 | 665, 301 |
| Placement in batches by the bytes that each worker holds (cdb6a9f) | Scheduler µs per task; fetches per execution | 301, 0.09 | 232, 0.06 |
| Pin records encoded in batches and compacted from memory, open packs, `writev`, fewer garbage collections (2ffb7e7) | Worker µs per execution | 462 | 403 |
| A cached reply without an asyncio task (462590b) | µs of both workers for one fetch, in one process | 332-388 | 266-326 |
| One byte string per output, and replicas in flat arrays (c89da66) | Scheduler bytes and µs per task, full job, dedicated. Other changes lie between the two runs. | 498, 182 | 334, 207 |
| A wide join keeps its pack open, and skips a check of 5 s ago (56c5206) | Worker µs per input, 300 joins over 1,000 outputs of 6 kB | 79 | 42 |

The first estimate of the live outputs was a fifth of the tasks, at 400 B each. Both numbers were too low: the job runs
as one wave, and 345,000 tasks are ready at its widest level. That required the second round on memory, which costs 8% of the
scheduler's CPU side by side (145 against 157 µs).

At 6a858fe the job took 101.3 s, with 880 µs of worker CPU and 207 µs of scheduler CPU per task. On a loaded machine, a worker's time is 44% hashing,
31% interpreter and 17% kernel. A run on 30 workers of 20 slots, during which the host withheld the CPUs for 1,964 s, had not
finished the job and its ledger's export after 200 s. The job needs about 28 real cores.

### The full job with a durable frontier

`nightly --output-bytes 16384 --workers 24 --slots 25 --seed 4` on the dedicated machine, one run each. The 2,000,417 digests of both ledgers equal those of a sequential evaluation, which ran elsewhere.

| | Seconds | CPU µs per task: workers | Schedulers | Stores and etcd | Machine's CPU seconds; withheld |
| --- | --- | --- | --- | --- | --- |
| 4ccda63d, with the default of 8 schedulers, on the disk | **190.7** | 1,125 | 539 | 165 | 3,714; 108 |
| 460ffb99 on tmpfs | Not done after 250 s, which include writing the job file and exporting the ledger | | | | |
| The same with 16 schedulers | 176.3 | 1,229 | 770 | 192 | 4,369; 294 |

**That is slower than the 136.5 and 145.6 s of ffc20ba**, which used 2,950 CPU seconds. Those runs were on another day and were not alternated with these.

The roofline is the model's 82 to 85 s: the tasks' own hashes take 247 µs per task on one thread and 368 µs with all 32 busy, which is 23 s of the machine. With 17 s of start and tail, 100 s allow 1.33 ms per task,
and the job takes 1.86 ms. Each of the 8 schedulers alone is busy for 135 s, and each worker for 94 s. About 120 tasks ran at a time, of 300 that fit.

We suspected the disk, because workers wrote 92 GB and stores 18 GB, of which 46 GB reached it. Without a disk the job was no faster, although tmpfs pays for the first touch of 39 GB of memory.
We then suspected the saturated schedulers. Twice as many used 43% more CPU time and gained 8% at most. The machine's cores are the limit.

In a quarter of the job on a busy machine, a scheduler spends 29% on dispatch, 26% on reports and 9% on log entries. Planning commits, which the [durable frontier](durable-frontier.md) added, is about a tenth.
It also keeps up to 910,000 verified attempts, so a scheduler needs 1,268 B per task instead of 600 to 664. No function has more than 4% by itself.
`status` called single schedulers down for seconds. We guessed garbage collection or one long cascade of commits, but in the quarter no collection took over 0.06 s and no event over 0.3 s. With 16 schedulers no partition changed its owner.

The [earlier attempts](overhead-per-event.md#16-kib-outputs) gained 4 to 6%. The target needs 30% less CPU time in all, and 40% less in a scheduler, so it needs a cheaper record of a small output, and not another local change.

### The schedulers were the limit

`nightly --output-bytes 16384 --workers 24 --slots 25 --seed 4` on the dedicated machine, in this order. The last ledger's 2,000,417 digests equal those of a sequential evaluation; the other two were not exported.
ab7052bb also has the stores' rounds of writes and the bounded steps, so the gain is not that of this section alone.

| | Seconds | CPU µs per task: workers | Schedulers | Stores and etcd | Machine's CPU seconds; withheld |
| --- | --- | --- | --- | --- | --- |
| ab7052bb, with the workers' first hash of the host | 146.6 | 1,075 | 366 | 117 | 3,180; 28 |
| 9b454f4a | 180.3 | 1,120 | 507 | 170 | 3,627; 3 |
| ab7052bb | **139.5** | 1,061 | 367 | 110 | 3,101; 2 |

The conclusion above, that the machine's cores are the limit, was wrong. A timeline of 9b454f4a has 22 of 32 cores busy, the workers at 0.6 of a core, and the busiest scheduler at 0.9 throughout. Partitions advance in step, so that one sets the pace.

A tenth of the job on 3 workers, beside 9f95422 at load 260, showed where the loss since then lay: schedulers went from 374 to 499 µs per task, stores from 218 to 407, and workers only from 984 to 1,031.
In the scheduler's profile, planning commits took 55 µs, and building entries, which now have each row twice, 45 µs. Both belong to the durable frontier. The 961 commits were not bisected.
The largest item was older: since grants replaced shares, each execution with an input had its own search for a worker, at 93 µs per task.

Each row is the first 40 s of the full job, without its start. The host's other tenants matter more than most changes, so the seconds that it withheld are listed.

| Change | Executions a second | Scheduler µs per execution | Withheld |
| --- | --- | --- | --- |
| None (5bbdf27e) | 24,000 | 267 | 36 |
| An output's task, digest and size stay unpacked; a change of replicas is one lookup; a delayed audit's inputs are recorded once; consumed outputs are released per batch, not in a message each | 25,500 | 239 | 31 |
| **And under a backlog, an attempt joins a batch whose worker has its inputs** (4227b70c) | 38,100 | 174 | 8 |
| And transfers no longer halve the horizon of very short executions (2217ac5a) | 40,300 | 140 | 1 |
| Later, with at most 128 searches in a step (d3b224db) | 20,900 and 25,700 | 201 and 175 | 100 and 143 |
| The same without that limit, alternated with it | 32,600 and 33,600 | 164 and 166 | 112 and 75 |

- In simulated time, joining a batch cut the searches for 4,800 executions from 4,791 to 423, with the same duration, and 244 instead of 235 tasks left their inputs' workers (`test_small_output_cost.py`).
- The long horizon took the full job from 159.4 to 149.9 s, and the schedulers from 459 to 406 µs per task, while the host withheld 109 and 37 s. It costs a third more transfers.
- With the limit on searches, the schedulers used between 0.3 and 1.0 of a core instead of 0.6 to 0.9. Probably a busy one held the grants of many workers for several steps. A search for a very short execution now counts as a sixteenth.
  Without any limit, one step blocked the event loop for 1.1 s.
- The unpacked fields cost about 100 B per task: 1,017 and 1,041 B instead of 926 B.

| Wrong guess or failed option | Evidence |
| --- | --- |
| The fifth power of a partition's share hands every worker to the slowest scheduler. | The first power took 165.4 s, and the fifth 162.7 s, both with the limit on searches. |
| One scheduler had three partitions and another one. | Every sample of `status` showed two each. |
| Huge pages for the heap (`PYTHONMALLOC=malloc`, `glibc.malloc.hugetlb=1`) | Undecided: the host withheld 311 and 400 s during those two runs. |
| A slice on a busy machine can rank these changes. | It showed 480, 486 and 477 µs per task for the first three rows. A scheduler that is not the limit spends what it saves on more and smaller steps. |
| One buffer for reads from packs, and fewer temporary objects for each execution (c4e9e7ad, 7e594a05) | Kept, but not resolved by themselves. With the batched releases, workers fell by 4 to 5%. |

Other sizes neither gain nor lose measurably, because a scheduler is not their limit. One run each on a busy machine, with 3 workers of 25 slots and `--audit-delay-scale 0.3`:

| Seconds | 9b454f4a | Now |
| --- | --- | --- |
| 1 KiB, 600 samples | 13.7 | 13.7 |
| 256 KiB, 60 samples | 16.2 | 16.3 |
| 1 MiB, 20 samples; then seeds 4 to 6 under `nice` | 16.6; 19.9, 12.5, 14.1 | 19.1; 16.6, 14.6, 14.7 |
| `lab --samples 40` on 3 workers of 2 slots, with the default delays | 82.4 | 82.5 |

That run of `lab` transferred 2.4 GB instead of 1.8 GB. In simulated time on 60 workers, two seeds fetch 37.9 and 31.5 GB with the joining of batches and the long horizon, and 38.1 and 31.0 GB without them.

**What stands in the way of 100 s.** The job still uses 3,100 CPU seconds, which is 97 s of all 32 cores, and about 20 s of start and tail use few of them. Workers are 68% of that. By `perf`, 42% of a worker's time is in libcrypto, for the task's own hash and the checks of digests,
37% is the interpreter, and 14% the kernel. No function of the scheduler has more than 6% by itself. In the last 15 s, the busiest store uses 0.7 to 0.8 of a core for the 40,000 reports.

### The inline limit

With 4 KiB outputs the schedulers held every value, and the log got every value that a consumer still needed. A lower limit for
all would slow small jobs, and the main job, whose 4 KiB references are sent once per connection. So the limit follows the
job's size down to 1 KiB, and hubs and published outputs keep 4 KiB.

| `nightly --samples 4000 --output-bytes 4096 --workers 6 --slots 100 --schedulers 2`, loaded | Schedulers | Stores, without etcd |
| --- | --- | --- |
| 47ad5d8 | 1,414 MB | 1,283 MB |
| 46f42fa, two runs | 396 and 213 MB | 200 MB |
| The same with outputs of 32 B | 170 MB | |

An audit compares which files are inline, and so does a recomputation, which may belong to a job with another limit. Files are
chosen greedily, so the original's total inline size, used as the limit, selects the same files again.

### Other sizes

Worker µs per execution, `--samples 40 --time-scale 0 --workers 2 --slots 4`, one run each at load 45:

| Output | 32 B | 4 KiB | 5 KiB | 16 KiB | 64 KiB | 66 kB | 256 KiB | 263 kB | 1 MiB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 47ad5d8 | 27 | 93 | 169 | 327 | 1,344 | 4,643 | 7,184 | 8,238 | 17,412 |
| 76cf1a2, which packs up to 256 KiB | 24 | 83 | 164 | 274 | 1,129 | 1,126 | 4,508 | 7,438 | 17,840 |

The largest step fell from 3.5 to 2 times. Packing up to 1 MiB would block the event loop for over 10 ms per execution.

On 75 one-slot workers, which is one scheduler's share of 600, an execution with 5 KiB outputs fell from 1,477 to 957 µs (47ad5d8
against 46f42fa, side by side). A worker now keeps 160 idle peer connections instead of 32. One execution in five still fetches.

A command's output above the inline limit is still a file. In the worker's own process it costs about 1 ms more than an inline
one, on top of 4 to 7 ms, both before and after these changes. A fetch of it needs one thread fewer.
