# The central nodes at the full night's rate

The *central night* is the job of `benchmarks/night/central.py` with 40,000 samples and the seed 8803: 2,000,417 sleeping tasks, 120,000 publications and 37,000 objects. Its model takes 428 to 451 s without faults.
It ran on 72 virtual machines: 3 stores of 6 cores, 16 schedulers on 8 machines of 4, 10 SeaweedFS servers of 3, and 600 workers of 16 slots on 50 machines of 3.
Traffic passes through tunnels on those cores, and the hosts withheld 5 to 20% of the CPU time. Each night is one run on other machines, so differences of tens of seconds mean little.
This is 20 times the rate of a real night. **All four ledgers equal a sequential evaluation.** A's was compared by a hash of all ids and digests, without the checks of auditors.

`central.py --prepare DIR` writes the night, [`storage` and `submit`](full-night.md#repeating-it) run it, and `rates` prints its commits.

## Three nights with the same faults

All stores lose power at 185 s, for 8 s. A machine with two schedulers is cut off from 290 to 320 s. At 345 s, 192 workers are killed.

| | A: 8354c4c6, before the changes | B: 2a5f82b5 | C: ab519558 | Target |
| --- | --- | --- | --- | --- |
| The night, s | 515 | 587 | 528 | |
| A store's main process before the faults, cores | Not recorded | 0.52 to 0.84 | 0.62 to 0.90 | 0.5 |
| The same after them | 0.9 to 1.4 | 0.7 to 1.3 | 0.6 to 1.2 | |
| A scheduler, cores | 0.76 | 0.71 | 0.73 | |
| Claims after the power loss, of 32 partitions | 165 | 32 | 32 | |
| Event loops blocked for over 1 s | 24, up to 2.8 s | None | None | None |
| Live schedulers that were expired later | At 230 and 415 s | None | None | None |
| From the stores' start until a majority is ready, s | About 11 | 7 | 14 | |
| From then until commits have their earlier rate, s | About 20 | 9 | 5 | 5 |
| The cut-off machine | Two partitions unloaded after 9 s | No visible dip | Claimed after 2.5 s; one second of few commits | 3 s |
| The lost rack | A third of the commits for 40 s | A false outage of 107 s | Executions have two thirds of their rate after 10 s | 3 s |
| Containing the reference's rollback, ms | 95, from a trace | 3,085 | 2,701 | 100 |

**The night did not get shorter.** Its worker machines are 86% busy and limit the executions, and the rest is lost to the faults. What changed is the slack of the central nodes.
The mechanisms and each change's own gain are in [write-rounds.md](write-rounds.md), [deletion-fence.md](deletion-fence.md), [sliced-adoption.md](sliced-adoption.md),
[cold-start-of-schedulers.md](cold-start-of-schedulers.md) and [fleet-size.md](fleet-size.md).

## Why B was slower

Its stores were no longer saturated, yet 900,000 verified tasks waited. A run of 170 s with a timer around each stage found the queue:

| Stage | Mean latency |
| --- | --- |
| A log entry | 0.2 to 0.3 s |
| A batch of small results or cuts | 0.2 to 0.8 s |
| Uploading one object and reading it back, on saturated workers | 1.35 s |
| The same with the wait for one of a store's 64 turns | Up to 18 s on one store, 1.35 s on another; the third had no object |

Each scheduler sent all objects to its preferred store, and 12 of 16 preferred the same one, which then managed 47 a second. The night needs 120. The stores now [take turns](bugs/objects-queue-on-one-store.md).

Our wrong guesses:

- We read the bucket's CPU time as proof that objects kept up, and looked at the lanes of small results first.
- We took 3,500 commits a second in A for a shortfall. That is this phase's natural rate, because a sample's calling tasks commit together later.
- We suspected the hosts' first hashing of delaying the rollback in B and C. It had ended by then. It was running in D.

## Past that load

Night D, at 3e9c0072, has the later changes of placement and fetchers. In it **3% of the audits fail** instead of 0.5%, a store returns with an empty disk at 200 s, and 192 workers are killed at 300 s.
It took 558 s for 2,369,933 attempts, and recomputed 24,443 outputs. No partition moved, no loop was blocked, and no commit was refused.

| | |
| --- | --- |
| A store's main process before the faults | 0.42 to 0.59 of a core, at 3,000 to 4,000 commits a second |
| The empty store | Ready after 24 s, with no dip of the commits. It took 130 s at 9b454f4a, at a later point of the night. |
| The lost rack | Executions have two thirds of their rate after 10 s, and commits after 10 to 12 s. The stores use 1.1 to 1.3 cores for 20 s. |
| The rollback, of 156,468 attempts | 5,893 ms. The worker machines were still hashing their programs. |
| A running worker | Reported lost for 3 s, on a saturated machine |

Nothing central gave way. Hotter references, and more executions than these worker machines can carry, were not tried.

## What stands in the way

| Target | Measurement | Obstacle |
| --- | --- | --- |
| Half a core for a store | About 0.5 at 3,500 commits a second, and 0.9 to 1.3 at 12,000 or after a lost rack | The main process directs each object, at 3 to 4.5 ms, and indexes each small blob. In C one store at a time lagged by up to 64 s, for an unknown reason. |
| Commits 3 s after a lost rack | 10 s | Lost executions and their audits must run again. A model without overhead also has [only 52 to 93% for 20 s](fleet-size.md). |
| Commits after a cold start | 5 s after the majority, but 19 s after the stores' start | Each store copies the blobs that it lacks before it is ready. |
| Containment in 100 ms | The broadcast takes 11 to 12 ms. In B, 43 of 50 machines confirmed within 100 ms, and one took 3,085. | The figure is the slowest of 600 workers, and 12 of them share 3 cores. It was 974 ms [with 3 cores each](full-night-0.6.0.md), which was not traced. |
| A backup in twice its bytes' time | After C, 100,521 small blobs took 20 s. After a pause of 20 s, objects of 1 MiB followed at 80 a second. We stopped at 100 s; all would take about 8 minutes. | Objects are copied and read back singly. |
| The two blocks of 52 and 65 s | They did not recur in three power losses, of which one preceded the changes | Their cause is [unproven](cold-start-of-schedulers.md). A blocked loop now logs its stack. |

## The questions that need separate machines

Each was written before its cluster was started. On 32 cores, 600 workers starve the schedulers and stores of CPU, which shows nothing ([full-night.md](full-night.md#the-steps-to-it)).

| Question | Smallest cluster that answers it |
| --- | --- |
| Do the scripts work with this build, commands and a bucket included? | 3 stores, a client, and 5 small machines |
| A store's unit costs explain 0.6 of its saturated core. What is the rest, and where do schedulers block after all stores lose power? That block never repeated on one machine. | The central night: 3 stores, 16 schedulers on 8 machines, 10 bucket servers, and 600 workers on 50 machines |
| With the changes, does a store stay below half a core, and how soon do commits return after each fault? | The same |
| Which stage holds the commits, now that the stores are not saturated? This question was recorded after its run. | The same, for 170 s |
| Does the whole `panel` run in 1.05 times its model, and where does the rest go? | 600 workers of 3 cores, or as many as can be had |
| What gives way with six times the failed audits, a store that returns empty, and a lost rack? | The central night's machines |
