# Workers grant their capacity

## Problem

Until 903259a, schedulers gossiped how many slots they could fill and each computed the same shares. A count says nothing of
where a task fits, or of when a slot becomes free. A priority job that fitted two machines was given nearly every slot, and an
urgent job was given slots that long tasks occupied.

## Options

`python -m experiments.slots.simulate CASE` runs the real state machines in simulated time, with one seed. The first two columns
are 49122b2. The grants' figures predate ranking by seconds, so they are placement's own gain.

| Seconds | Shares | Shares, one scheduler | Grants (chosen) |
| --- | --- | --- | --- |
| `alone` | 20.4 | | 20.3 |
| `fits-two` | 482 | 22.5 | 20.5 |
| `fits-none` | 174 | | 20.3 |
| `memory-step` | 78.9 | 79.3 | 59.1 |
| `long-chain` | 70.8 | | 83.2 |
| `urgent`, over its time when idle | 1.9 to 6.0 | 1.02 to 1.35 | 1.02 |
| `urgent-wide`; 4 s when idle | 54 to 80, on 24 workers | 56 to 59 | 23 to 26 |

One active scheduler cures what gossip caused, but not wide tasks or memory, and at 33,000 tasks/s it has no margin for the
main job. Grants need no such limit. `long-chain` is a matter of launch order: with ranks by seconds, real runs take 55.5 s for
it and 54.5 s for `memory-step`.

Two designs were not built. A pure pull, with no credit on an idle worker, takes three frames for each execution of an
unsaturated phase. Letting every worker serve the partition with the most remaining tasks sends all 600 to one scheduler at a
time; partitions instead prefer different arcs of a circle of workers, and only the borders move.

## What each rule gained

| Rule | Before | After |
| --- | --- | --- |
| Scarcity counts the slots that a size can use, not the workers that it fits | `memory-step` 67.8 s | 59.1 s |
| An urgent demand spreads fourfold at each tick | `urgent` 1.5 to 2.2 times | 1.3 to 1.5 |
| An urgent execution takes only a free slot, which the worker withholds from its queue for the round trip | 1.3 to 1.5 times | 1.02 |
| No backfill across priorities | `urgent-wide` up to 73 s | Up to 26 s |
| A lower priority cannot queue behind an unserved urgent demand | A priority job of 4 s took 5.4 s | Under 5 s |
| An unknown step counts as half a horizon, not as long | 210 of 500 tasks left their inputs' workers | Under 150 |

## Wrong guesses

- Backfilling by the longest duration seen looked safe. A step that has just begun has reported only its short executions, so its
  maximum was 0.5 s while tasks of 20 s were running, and they kept a reserved worker busy for a minute.
- Always taking the nearest idle worker looked harmless. Retries had relied on rotation to leave a faulty worker, and two
  fault tests never ended. The simulator's seeds did not show it.
- The limit of 8,192 queued executions was divided by all workers, not by the scheduler's. That halved the main job's queues.
- The code was expected to shrink. The scheduler's side is as large as before, and the worker has 350 more lines.

## Costs

One run each on a dedicated 32-core machine. The later commits contain other changes too, such as the table of step costs.

| | 49122b2 | 75b96ff | d410cff |
| --- | --- | --- | --- |
| Main job | 82.3 s | 83.4 s | 86.9 s while the host withheld CPU |
| Its scheduler and worker CPU | 274 s, 705 s | 427 s, 1,120 s | 411 s, 1,082 s, likewise |
| 1M instant tasks on 16 workers of 64 slots | 202,000/s | 132,000/s | 125,000/s |
| `lab` on 24 workers | 85.0 s, 13.7 GB moved | 82.2 s, 17.0 GB | 89.5 s without [slow-machines.md](slow-machines.md) |
| `mixed`; 105 s at 903259a | | | 86.9 s |

On instant tasks CPU time grew by a third. A trace also shows schedulers with ready tasks and no execution for 100 ms at a time: a
worker grants to one scheduler at once, and others' audits outrank new attempts. Concurrent grants for instant tasks are not tried.
Ties went to the connection with the fewest dispatches ever, which starved a partition; they now alternate. Also after these
runs, a one-slot worker stopped recomputing its grant between reports; that gain is not measured.

`mixed` took 86.6 s on a loaded machine with grants alone. In simulated time it takes 83.3 s and keeps 540 to 575 of 600 slots
busy, with 211,000 `Demands` for 188,000 executions. Both are the next things to improve.

An urgent job among 1,500 small ones took up to 31 s with commits in order of priority, because its partition was loaded last.
With loads in that order too it takes 2 to 6 s. The profile then shows loops over all 375 partitions in every step and tick.

## Instant tasks

A worker grants to one scheduler at a time, so 16 workers are 16 tokens that circulate among 8 schedulers. A scheduler in a long step
collects several, and others have none. In the simulator, with each process paused for the CPU time of its work, schedulers were busy
70% of the time with grants and 98% with shares. The runs are of `run.py nightly --samples 20000 --time-scale 0 --workers 16 --slots 64`,
three each on a dedicated 32-core machine.

| Variant | Tasks/s | Scheduler bytes per task |
| --- | --- | --- |
| 49122b2 | 148,000 (cold), 199,000, 202,000 | 366 to 384 |
| Grants | 129,000 to 138,000 | 372 to 379 |
| Batches of at least 20 ms of work instead of 0.5 ms | 123,000 to 128,000 | 370 to 374 |
| No grant for instant executions, up to 8,192 assigned | 159,000 to 170,000 | 427 to 439 |

The last row was a prototype. The rule that was kept stops at 3,072 assigned primaries, and has not been timed on a dedicated machine.
The lower limit was meant to save memory, and did not: at a load average of 60 to 80 it peaked at 445 to 453 B per task, against 361 to
385 at 903259a, and its makespans were 6.7, 10.1 and 9.3 s against 6.0, 6.3 and 8.3 s in alternating runs.

## CPU time and memory of the main job

No single function explains the CPU time. These were the avoidable parts, in simulated time or by sampling one scheduler.

| Cause | Remedy |
| --- | --- |
| Three quarters of the `Demands` only swapped two partitions, whose order merely breaks ties | They are not sent |
| Every tick checked every worker for every demand, in Python | A set of the workers that have it |
| Each forecast sorted all edges: 5% of the CPU time, and 50 B per task at its peak | Paths are computed one height at a time, in single precision |

One scheduler with `nightly --samples 5000` then peaked at 326 B per task, against 375 before and 276 at 903259a. What remains is
that a grant is filled by 2.8 `Dispatch` messages instead of 1.8, because a launch guesses how many tasks the credit admits.

## Many small jobs

We expected the loops over 375 partitions to be the cause. With a step that visits only what has changed, the urgent job ran in 0.6 s
once it was loaded, but still waited 1 to 3 s for that. A store spent half of its time decoding all 1,500 jobs for each scheduler after
each change, and each of a load's requests waited behind those of 64 other loads. The store now sends the jobs
without decoding them, and a scheduler has 4 loads in flight. On a loaded machine, the urgent job then took 1.5 to 2.6 s, against
1.4 to 4.3 s at first and 0.5 s when idle.

We then expected the stores' histories to be the cause. They took 24% of the stores' event loops in a py-spy profile, because each round
of eight writes decoded every job twice. A round now reads only the due jobs, and the scan of each second yields after 200 jobs. That
leaves 5%, but the urgent job's gain is within the noise. The runs alternate, at load averages of 54 to 186; the first pair was profiled.

| `sharing.py small-jobs`, median | Pair 1 | Pair 2 | Pair 3 |
| --- | --- | --- | --- |
| Each round reads every job | 1.58 s | 2.06 s | 1.73 s |
| Each round reads the due jobs | 1.69 s | 1.84 s | 1.54 s |

A trace of five urgent jobs shows what remains: 0.3 to 0.6 s until the load starts, 0.6 to 1.1 s for the load, and 0.1 to 0.3 s for each
append. A load reads the manifest and then the graph, and a store serves one blob read per connection at a time (`bulk_lock`), so
each probably waits behind those of the four other loads. Starting no load of a lower priority meanwhile shortened the median load
from 0.95 s to 0.73 s, in 5 and 10 samples. That was not kept, because one slow load would delay every job of a lower priority. Not tried:
a second connection for the reads of the highest priority, and a cache of small blobs in the store.

The cap of 32 demands per scheduler also let 32 jobs that waited for large workers hide every later demand. It now applies per worker.

## Waiting for wide workers

In `urgent-wide`, the sample takes 4.2 s on an idle cluster and 18.6 to 26.8 s beside the night, in 8 simulated runs. The median worker
needed 20 to 28 s to drain, so that is one wait. Against the two workers that really drained first, six runs were within 1.3 times
4.2 s plus that wait, and two exceeded it by 1.5 and 7.3 s: eight executions reserve 8 of 12 workers, and nothing tells which
tasks of a step are the long ones.

A reservation never moved, so a wide task waited 100 s for one outlier while other workers turned over every second. An execution that
has outlasted its estimate is expected to run as long again, so the reservation now moves once another worker looks four times sooner.

## The rules in 0.5.0

### Placement

Workers own their slots and memory, and schedulers ask for them.

1. A scheduler divides its ready tasks and waiting executions into **subqueues** by what decides their eligible workers: the partition, the
   failure domain of the partner, the tools, and the size class of `cpus` and `memory_mb`.
2. It sends a **demand** for each subqueue to twice as many of those workers as it has executions, and to more while
   none answers. A task that no two failure domains can run causes no demand, and `forerun status` says why it waits.
3. A worker **grants** its free capacity to the first demand that fits. The grant travels with its reports.
4. The scheduler fills the grant, and launches tasks only then. A grant that it does not fill lapses, and one that it does
   not answer within 0.5 s goes to the next demand.

Capacity that no demand fits is granted to every scheduler, so an idle cluster needs no round trip. A worker returns the
executions that collide there, that a long execution blocks, or that others keep overtaking.

Instant executions need no grant (`placement/loads.py`), and a step examines a bounded number of partitions
(`placement/shortlist.py`).

### Order

| A worker ranks demands by | First |
| --- | --- |
| 1. Priority | The job with the highest |
| 2. Stage | Hubs and retries, then audits and recomputations, then new attempts |
| 3. Scarcity | The size that can use the fewest of the cluster's slots, in powers of two |
| 4. Job | The one that has had the fewest slot-seconds of this worker |
| 5. Partition | The one that prefers the fewest other slots to this worker's, relative to its remaining tasks |
| 6. Task | The first in launch order |

A job's partitions prefer different workers, so each keeps its files on its own, also after a failover. Claims, loads and
commits go in order of priority too.

### Queues

Idle slots are filled first. Then up to a **horizon** of work, by the steps' estimated durations, is queued behind each
slot, so that frames carry many executions and inputs arrive in advance. Nothing is queued behind a longer execution.

The horizon is 200 ms, and longer while there is a backlog (`placement/loads.py`). **Urgent** executions overtake the queue. Hubs and
retries are urgent, and so is a job with fewer than 10,000 remaining tasks, beside one of a lower priority or of ten times its size.

### Wide tasks

- Each waiting execution that needs several slots or much memory **reserves** one worker. That worker grants others only
  what the execution will leave free, or what they have always returned in time. The second applies within one priority.
  The reservation moves if another worker will be free much sooner.
- Idle slots go to the widest execution that they fit, of the job that ranks first, because gathering them again would
  idle them longer. After eight such grants in a row, the rank decides. An urgent demand is never bypassed.
- After an urgent execution, the worker keeps its capacity from lower priorities for as long as it took to free, and at
  least 0.1 s. An urgent job therefore waits once for its workers, not once for each level.
