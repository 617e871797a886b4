# A scheduler's work at the full fleet's size

## Problem

In the central night (600 workers of 16 slots, 16 schedulers), a scheduler used 0.4 to 0.8 of a core. Live ones were expired in the first burst of launches and after 192 workers were killed.
The reference's rollback was contained in 589 and 1,830 ms, against a target of 100, and commits ran at a third of their rate for 40 s after the loss.

The rule is that no step or tick takes time in proportion to the fleet, or to the outputs that it holds.

## The method

`python -m benchmarks.full_fleet` runs the real state machines of all 616 nodes in one process. Time is simulated, and each call takes the CPU time that it really took, so a slow scheduler gets larger batches, as a real one does.
It showed the real night's 0.6 to 0.8 of a core without any tuning. A simulated second costs about 30 s. It has no sockets, files or shared hosts, and 616 nodes share one set of CPU caches.

All figures are from one run each, on a busy 32-core machine (load 35 to 140), so times vary by a fifth. Counts of frames do not depend on that. The first column is 8c98e6bd.

| `--seconds 38` | Before | After |
| --- | --- | --- |
| The longest step, in the first burst | 1,005 ms | 63 ms |
| The longest iteration of the loop before the rollback | 1,305 ms | 76 ms |
| The same in the rollback, of 239,213 and 218,402 attempts | 426 ms | 267 ms |
| A scheduler's cores, from 18 to 32 s | 0.62 to 0.77 | 0.50 to 0.56 |
| Its CPU time for each execution | 750 to 920 µs | 590 to 680 µs |
| That of a worker's state machine | 1,310 to 1,560 µs | 850 to 960 µs |
| Frames to workers, for each execution | 2.8 to 2.9 | 1.0 to 1.1 |
| Containment | 19 ms | 16 ms |

## Each change

| Cause | Change | Its own gain |
| --- | --- | --- |
| A step filled every grant that it knew of, and at first each scheduler takes all 9,600 slots for free. | A step ends after 128 searches for a worker, and the next follows after 1 ms. Unfilled grants do not lapse meanwhile. | The longest step fell from 1,083 to 98 ms with a limit of 256. |
| Each check listed every hold of every absent worker, and all workers for each hold. | The scans have cursors, and share 2,048 holds in a check. | The longest tick after a loss at 12 s fell from 258 to 107 ms. |
| The first loss computed the costs of recomputation in 4,000 calls of numpy. | One call | The longest iteration after a late loss on 24 or 25 workers fell from 659 to at most 84 ms. |
| Every tick visited the executions of every absent worker. | Only after a change of the workers, or an inventory | 3% of a real scheduler's samples after the loss |
| Every step built a request for the audits of each failure domain, for grants that none of them could fill. | One test of the grants comes first. | 981 requests for 629 executions became 649, on 24 workers. |
| Each test of a slow worker listed all workers, which once blocked a real scheduler for 2.8 s. | It stops at the first that is not slow. | The next real night had no blocked loop and no false expiry, with all the changes above. |
| Each of 600 connections named the domains of all workers. | A worker that can affect no other gets its own. | The first second took 0.62 of a core, and the first two now take 0.07. |
| **`Demand.max_duration_s` changes with almost every launch, and each report was answered with it.** | It causes a frame only if the worker has a reservation, since no other reads it. | 0.95 of 3.6 frames for each execution, on 150 workers, and 1.8 of 5 on 600 |
| A worker ranked 16 schedulers' demands through five calls each, twice for a frame. | The constant parts are kept, and the search ends when nothing can bypass the choice. | Ranking was 29% of its state machine. Not measured alone. |
| With transfers, a scheduler ran a step for every frame. | It pauses reading for 1% of a mean execution, at most 20 ms. | None that exceeded the noise at the full size |

In simulated time, `mixed` takes 82.4 s instead of 83.1 s, and `memory-step` 54.9 s instead of 55.0 s. The median of `urgent-wide` is 25.4 s instead of 25.0 s.

We expected the bounded loops to lower the CPU time, and they did not: 0.72 of a core became 0.71. The profile was flat, and only counting the frames by their content showed the waste.

## Containment

The state machines need under 20 ms, so the rest is outside them. Two real nights logged the stages of each revocation.

| Revocation | The broadcast | Its arrival at the slowest worker | The last confirmation |
| --- | --- | --- | --- |
| The reference, with the workers' machines 47% busy | 12 ms | 66 ms | **95 ms** |
| A later hub, with them 87% busy | 17 ms | 651 ms; the median is 28 ms | 651 ms |
| The reference in a second night, on noisier hosts | 11 ms | 1,108 ms | **3,085 ms** |

In the second night, all 12 workers of one machine took 0.8 to 3.1 s, and 43 of the 50 machines were done within 100 ms. So the figure is the slowest of 50 virtual machines, each with 12 workers on 3 cores.
Neither the owner's loop nor the other schedulers' launches matter: the broadcast precedes the walk, and a worker drops a revoked execution on arrival.

- The workers now get 14,000 frames a second instead of 38,000, which relieves those machines. No real night had run with that when this was written.
- The estimate of a worker's clock aged by 10% with each ping, so a round trip of up to 138 ms replaced the idle one of 2 ms. A busy scheduler delays the answer more than the question, so up to half of that was added to the figure.
  A sample now ages by the clocks' possible drift, and the worst round trip in use fell from 48 to 16 ms. The measure itself is unchanged.
- A worker could answer without waiting for the disk writes of aborted executions. That would change the measure, and was not done.

## A lost rack

`python -m experiments.racks.verification_rate` loses 32% of the workers in the zero-overhead model, which loses no output. It then verifies 84 to 113% of the remaining workers' full rate for 20 s if the loss comes early, and 52 to 93% if it comes late.
A third of the pending audits has to be repeated, and a verdict takes 6 to 30 s, so **the full rate after 3 s is out of reach late in the night**, for any scheduler.
On 24 simulated workers with instant stores, a loss at 215 s took commits from about 400 to 200 to 300 a second, with every slot busy.

The real nights showed two further delays, both in the tail:

| Delay | Change | Its own gain |
| --- | --- | --- |
| A lost output waited as long as its chain takes, and then the chain took that long again, with idle slots. | A revocable output waits only until that has cost its work, divided by the slots. Its recomputation discards nothing, and ends if a holder returns. | A lost chain of 100 s takes 108 s instead of 202 s, and still 30 s if the holders return then. A loss in the middle of a night gained nothing: 422.1 s with both. |
| A lost result was found only at its turn in the queue of copies. Behind a slow bucket, 15,711 recomputations were spread over 160 s. | The queue is checked when a worker leaves. | In the test, 8 queued results are recomputed within 10 s, and none before. |

The price of the first is that an output with a date may be replaced, with its descendants, although its holder would have returned in time. Reused results, which are the most likely to differ, and unverified attempts keep the longer wait.

## What remains

| Cost | Measurement |
| --- | --- |
| The rollback's walk is one call, because it provides safety. | About 8 µs for each attempt, half of it to drop the holds: 60 to 200 ms for a scheduler's two partitions |
| New estimates rank a partition's tasks again. | 30 ms for 62,500 tasks, mostly in the first minute |
| A change of the workers orders them again for each partition. | Once for each step, however many have changed |
| Pings and `Occupancy` | 0.75 and 0.45 frames for each execution, on 150 workers. Both set the times of failure detection, so they were left. |
