# The soak run

A cluster runs a job every night for months, so whatever a job leaves behind eventually stops it.
`python benchmarks/soak.py DIR --seed 201` runs 30 nightly jobs of 200,089 sleeping tasks on 3 stores, 3 schedulers and
4 workers of 64 slots. It takes about 10 minutes. All figures are from one shared 32-core machine with a load average of 50
or more.

Each job has its own seed, so that content addressing hides no growth, and 24 outputs of 1 MB, so that disks are used. Each
has the reference's rollback (32,000 to 145,000 attempts in the final run) and one fault: a kill or a pause, for 4 s, of a
worker, a scheduler or a store. Only the last node of each role is killed, because a restart would hide a leak. All but the
last two jobs are deleted.

## Results

Both full runs ended with 30 succeeded jobs and no ledger violation. Each cell has the medians of jobs 0-5, 12-17 and 24-29
for a node that never restarted. Sizes are in MB. The runs differ in seed and in unrelated commits too.

| | First run (7c0b92f) | Final run (cdb689a) |
| --- | --- | --- |
| worker-0 memory | 73, 89, 92 | 48, 51, 49 |
| store-1 memory | 81, 104, 136 | 52, 64, 70 |
| scheduler-0 memory | 76, 81, 80 | 78, 84, 86 |
| Client memory | 369, 613, 729 | 151, 170, 172 |
| store-1's etcd memory | 61, 78, 121 | 62, 83, 108 |
| store-1 descriptors | 39, 39, 63 | 36, 37, 39 |
| scheduler-0 descriptors | 27, 27, 27 | 26, 26, 27 |
| worker-0 descriptors | 26, 27, 26 | 26, 26, 27 |
| etcd database | 1.2, 1.6, 1.6 | 1.2, 1.7, 1.7 |
| Store disk | 224, 225, 225 | 224, 225, 224 |
| Worker disk | 0.0 throughout | 0.0 throughout |

## Memory grew with the number of threads

Workers and stores grew for 15 jobs or more, in step with their thread pools. `/proc/PID/smaps` showed 16 to 19 glibc arenas
of 1 to 3 MB each: every thread that had handled a 1 MiB chunk kept the freed buffers. Memory is after 9 jobs of 5,000 tasks.
CPU is that of all nodes for publishing a 256 MiB output, over 4 jobs, with the three variants running side by side.

| Allocator setting | Worker | Store | CPU for 256 MiB |
| --- | --- | --- | --- |
| Default | 82 MB | 70 MB | 5.5 to 8.2 s |
| Fixed mmap threshold of 256 KiB | 36 MB | 58 MB | 10.0 to 11.5 s |
| One arena | 41 MB | 62 MB | 6.8 to 8.3 s |

The threshold was the first choice, because schedulers already use it and it frees the most. But it maps and unmaps each
chunk, which costs half as much CPU again. Nodes now use one arena; the GIL already serializes most allocations.

The client has the same cause in the compiler's 32 threads. After 12 compilations it held 279 MB by default, 242 MB with
`gc.collect`, 273 MB with `malloc_trim`, 83 MB with one arena and 54 MB with the threshold. A library should not change its
host's allocator and the command line is short-lived, so docs/python-api.md advises `MALLOC_ARENA_MAX=1`. The final run's
client has one arena; the first run shows what a client gets without it.

## A pause left 36 descriptors open

After store-1 was paused, its descriptors went from 39 to 75, and 61 remained 12 jobs later. Its etcd member's count rose
with it. The requests that had queued each opened a connection to etcd. aiohttp reuses idle connections in turn, so a few
requests a second keep dozens of them within its 15 s idle timeout.

A burst of 240 reads reproduces this: the three stores went from 80 descriptors to 457, and had 342 after 35 s. With an idle
timeout of 3 s they had 127 after 5 s and 122 after 35 s.

## What is not flat

etcd's memory was still rising at job 30. The run writes fewer than 10,000 Raft entries and takes one snapshot, so it probably
ends before the in-memory log reaches its steady size. A separate run of 7,000 two-task jobs wrote 35,000 entries. etcd held
69 MB after 500 jobs, 93 MB after 2,000 and 97 MB after 4,500. It then rose to 106 MB when the job rate tripled, as did the
database, which keeps 20 s of history. That suggests a bound set by the write rate, but does not prove one. In that run a
scheduler grew by 0.4 MB, a worker by nothing and a store by 4.7 MB.

Schedulers gained about 2 MB over the last 12 jobs of the final run; the cause was not found. A store's memory rises in
steps as its thread pools fill after a burst: store-0 went from 16 threads to 40 at one job, and stayed at 68 MB from job 12.

## Healthy workers were quarantined

No worker is faulty in this workload beyond the uniform 0.5% of injected audit failures. One was quarantined twice in the
first run, once in 19 jobs at 49ecc3e, and never in the final run. It cost capacity and no result.

## The night in real time

`run.py nightly --time-scale 1 --workers 600 --slots 1 --seed 31` ran once at 47ad5d8. Other work kept the machine's load average
at 50 to 130, and once near 4,000.

It took 7,941 s, and the ledger had no violation. That is 79.4 s on the compressed scale, where that commit took 86 s: submission
and overhead shrink a hundredfold. The slots were busy for 114 minutes, and the last audits took 18 more. All 600 workers stayed
healthy, 5,813 attempts were adopted, and nothing was recomputed.

CPU time did not shrink with the rate. The eight schedulers used 1.9 cores on average, or 7.6 ms per task against 0.2 ms when
compressed, and the workers 2.1 cores. Frames of one execution and the pings of 4,800 connections are the likely causes. It was
not profiled.
