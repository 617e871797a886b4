# Thousands of appends, and thousands of jobs

Each [append](open-jobs.md) is a partition, and a job takes 4,096. With that many, a scheduler's loss [stalled every job for over 8 minutes](bugs/failover-of-many-appends-stalls-all-jobs.md).
The target is 3 s. [2,000 queued jobs](bugs/queued-jobs-saturate-schedulers.md) had the same kind of cause: work for each partition that was proportional to all partitions.

All figures are single runs on one machine at a load of 40 to 90 on 32 cores, with 3 stores, 2 schedulers and 2 workers. Prefer the CPU seconds. `benchmarks/many_jobs.py` has the scenarios.

## Finished appends

| Option | Why not |
| --- | --- |
| Load them all, in linear time | Needed anyway for a backlog, and built. By itself it costs 75 KB, five requests and a log entry for each append after every failover and `retry`. |
| Claim none of them | A later append that reads a kept output must find an owner to ask. |
| Unload them as they finish | Workers would lose the holds of kept outputs, and a cohort step would load them all again. The periodic loops skip them instead. |
| A flag in the stored summary | A new format, for what the summary and the append list already say. |
| **Claim all in one command, and load one when a message arrives for it** | Chosen. Such a *dormant* partition is only a slow load, so no rule of safety changes. |

A partition can be dormant if it is a whole append and has committed every task. Partitions of a larger submission free each other's cuts, and a failed one has revocable outputs on workers, so those are loaded.
Partition 0 is loaded too, because a scheduler keeps an idle job's trees on a worker only through a loaded partition. `retry` leaves a fully committed append settled.

Most of the work was finding what else a finished partition did:

| It had | Now |
| --- | --- |
| Dropped stale executions and holds, and released draining workers | `DormantPartitions` tells workers to forget it. It is repeated at each query, because a paused owner can define the partition again. |
| Counted for `limits`, which need every execution known | A dormant one has none. |
| A weight. A partition without one is assumed to resemble the others, so a new append would have got 1/4,096 of its job's share. | `Progress` counts the dormant ones. |
| Its tasks in the metrics and in the dashboard's levels. We missed both at first. | From its summary; from its graph |
| Answered a subscription, or refused it until the next tick | The owner holds the subscription. 4,096 would otherwise be repeated every 20 ms. |

The simulator's random open jobs rarely have a dormant partition: 4 in 100 seeds. With extra pauses and restarts of schedulers before the appends, 400 seeds from 1000020000 on had 496.
Seven failed only the check that a run without faults has no takeover, which did not know of those restarts.

A loaded partition subscribes to all of its producers, even if it needs nothing. So a failed task, whose survey asks the 16 partitions before it, can wake a cohort step and thereby every sample.
That took 5 CPU seconds of each scheduler in the background, and was left: without the subscription, a recomputation could not ask for its inputs.

| With 4,090 appends | Slowest other job | Scheduler's CPU |
| --- | --- | --- |
| A scheduler's loss, before | Over 8 minutes | |
| The same, now | 0.8 s | 1 s |
| `retry` of a failed append, and a loss after it. Both wake every append. | 1.2 s; 1.4 s | 5 s; 9 s |
| An append that reads all others | 0.9 to 1.1 s | 8 s if they are loaded |
| None has run yet, and a scheduler is lost meanwhile | 2.0 s | 73 s until all have committed |

## A backlog, and queued jobs

Each row was the top of a profile when it was changed.

| Cost | Rule | Effect |
| --- | --- | --- |
| Loads were first come, first served | Jobs take turns | Needed for the 2.0 s above |
| Each load read all summaries, the append list and the previous job's summaries | One read for a job and run, and one summary for a load | 2 MB less for each load |
| Four loads at a time, each of several round trips: 17 a second | Up to 32 small ones | Not measured alone |
| Each settling entry searched the logs from the end | Search outwards from it, and only when it changes | O(n log n) reads in any order |
| Each entry decoded all owners: a third of a store's profile | Decode one | 0.53 became 0.26 ms. The rest is the checksum and the skipping. |
| Each change recomputed all shares: 22% of a scheduler's profile | A provisional share, and one full pass for every n/16 changes | Gone from the profile. Our first version copied the positions for each load, which took 23%. |
| Each liveness check visited all partitions: 55% | One visit for every 256 partitions and check | The scheduler's samples halved. Commits stayed at 20 a second, bound by the latency of three entries in flight. |
| Each change sent all running jobs: 20% of a store and 10% of a scheduler | Send the keys of the unchanged ones | 5% and 3% |
| Stores observed every job each second: 12 to 19% | 200 waiting jobs a second, and all at a fault | 5% |
| Each append read all summaries, and searched each earlier submission's ids | `find_job`; merged sorted runs | An append took 150 ms after 256 and 200 ms after 512. It now takes 60 to 90 ms up to 4,090, without schedulers. |

A cache of the decoded owners would take 0.13 ms. It was not built, because a flipped bit would then outlive the read that verifies the record. Owners in records of their own would take none, and need a new format.

With these changes 2,000 jobs ended in about 37 s instead of 110 s, and we took the dispatcher's 75% of a scheduler for the cost of large steps. Only with throttled nodes did it turn out
that [the faster loads had made things worse](bugs/queued-jobs-saturate-schedulers.md). Our first guess there, that unplaced audits pile up, was wrong: a limit on them changed nothing.

## Lists

Each append wrote the whole list of appends again, and with a bucket that of all objects. Earlier copies stayed: 300 MB on each store after 4,090 appends.

| Option | Why not |
| --- | --- |
| Delete the earlier copies | A scheduler or a backup may still read the one that its record names. The writes stay quadratic. |
| A chain | 4,096 reads in sequence |
| Merged runs, as in a binary counter | About 1 MB in all, but the writer must read and rewrite the runs. |
| **A head that names the earlier heads that were full** | Chosen: two reads, and about 14 MB. A head is full when its items outweigh its digests, so no size is chosen. |

An old list simply becomes the first part. A list without parts is still written in version 1.

## What stands in the way

- The stores write 16 histories a second each while hundreds of jobs wait, and repair visits every running job. That is 0.4 to 0.5 of a core, with 1,000 jobs and with 2,000.
- A change of a job with 4,096 appends sends its 200 KB of owners to each scheduler, and `status` reads all of its summaries.
- `submit --append` reads every earlier manifest and index. A Python client keeps them.
