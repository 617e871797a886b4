# Tags: what travels with an output

## The problem

Every output carries a record of the unverified attempts in its ancestry. Behind a 40,000-input join, that record is a set of
250 kB, and every descendant inherits it. A tag must fit in 64 B on any graph, with the exact record recoverable.

**Choice: a handle to a record that is stored once, plus up to six hubs.** Of the six known schemes it is the only one that is
both exact and bounded. Three new variants each win one case; none wins overall.

## Method

`python -m experiments.tags.compare SCENARIO` runs a job once in the zero-overhead model (600 slots, 8 partitions, 0.5% of audits
failing, audits of 1.2-6 s, seed 1) and replays its launches, releases and rollbacks through every scheme. The task order,
partitions and hubs are the production compiler's, as of commit 82df59a.

| Scheme | Tag | Finds a failed attempt's dependents by |
| --- | --- | --- |
| id-sets | Every unverified ancestor, as a MessagePack array | Testing every live tag |
| roaring | The same set as a run-optimized Roaring bitmap | Testing every live tag |
| vectors | The highest launch serial per partition, dropped once below that partition's watermark | Testing every live tag |
| bloom-56, bloom-512 | Own serial, and a filter of that many bytes with 4 bits per attempt | Testing every live tag |
| direct | Own id and the ids of the unverified direct inputs | Walking the graph |
| **hubs** (production) | Own id and the first six unverified hubs | Walking the graph |
| restarted-hubs (new) | As hubs, but a hub that does not fit starts a new list | Walking the graph |
| nearest-hubs (new) | Every hub starts a new list | Walking the graph |
| ranges (new) | Own id only. The revocation carries ranges of task indices. | Walking the graph |

How to read the columns:

- **Memory** is the peak growth of a fresh process's resident set. **CPU** covers building, encoding and dropping a tag, and the
  replay loop. Multiply by attempts per task for CPU per task: 1.1 on nightly and 36 on unthrottled mesh.
- The five walking schemes run the real `Lineage`, so they also pay for readiness counters, release and each attempt's execution
  state. The other five would need all that too and are not charged for it. Both columns therefore favour the losers.
- **Lookup**, **needless redo** and **commit delay** are means over 200 sampled failed audits and 200 sampled releases. The trace
  follows the exact decisions, so these are direct effects only: needless redo would cause more audits and more failures. No scheme
  missed a descendant in any sample. An inverted index would make the sets' lookup cheap for about twice the memory; it was not built.
- **Worst rollback** is computed, not sent: a broadcast to 600 workers where it pays, plus a 5 B id to both workers of each
  superseded attempt that it does not cover. It is an upper bound; see "A wrong conclusion".
- Times are from one run on a shared, noisy machine. Nearly identical code measured 6.6 to 10.1 µs, so ignore CPU differences under 1.5x.
  Sizes and counts are deterministic.

## Results

### nightly, joins held until at most 16 inputs are unverified

2,000,417 tasks, 417 hubs, 2,226,841 attempts, at most 199,507 live.
10,506 failed audits undo 22 attempts on average and 199,370 at most.

| Scheme | Wire B: p50 / p99 / max | Memory MB | CPU µs per attempt | Lookup ms per failure | Needless redo per failure | Commit delay ms | Worst rollback kB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| id-sets | 11 / 93 / 163 | 170 | 5.9 | 57.217 | 0.0 | 0 | 3 |
| roaring | 30 / 70 / 106 | 98 | 10.9 | 117.641 | 0.0 | 0 | 3 |
| vectors | 7 / 13 / 13 | 111 | 6.7 | 90.762 | 11,872.7 | 2,033 | 3 |
| bloom-56 | 63 / 63 / 63 | 95 | 7.8 | 112.352 | 2,936.1 | 427 | 3 |
| bloom-512 | 520 / 520 / 520 | 266 | 7.3 | 137.557 | 0.4 | 85 | 3 |
| direct | 11 / 26 / 88 | 231 | 8.7 | 0.013 | 0.0 | 0 | 1,994 |
| hubs | 7 / 23 / 23 | 229 | 8.4 | 0.013 | 0.0 | 0 | 10 |
| restarted-hubs | 7 / 23 / 23 | 229 | 10.1 | 0.013 | 0.0 | 0 | 5 |
| nearest-hubs | 7 / 15 / 15 | 229 | 6.6 | 0.011 | 0.0 | 0 | 43 |
| ranges | 5 / 5 / 5 | 231 | 8.9 | 0.012 | 0.0 | 0 | 10 |

### nightly with spare slots (`--size 4000`)

200,065 tasks, 41 hubs, 417,756 attempts, at most 163,955 live.
1,464 failed audits undo 149 attempts on average and 163,794 at most.

| Scheme | Wire B: p50 / p99 / max | Memory MB | CPU µs per attempt | Lookup ms per failure | Needless redo per failure | Commit delay ms | Worst rollback kB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| id-sets | 71 / 1,018 / 1,653 | 378 | 11.2 | 35.894 | 0.0 | 0 | 3 |
| roaring | 64 / 425 / 687 | 311 | 10.3 | 39.455 | 0.0 | 0 | 3 |
| vectors | 9 / 13 / 13 | 95 | 5.9 | 38.426 | 8,819.8 | 843 | 3 |
| bloom-56 | 63 / 63 / 63 | 85 | 6.8 | 49.857 | 2,727.4 | 427 | 3 |
| bloom-512 | 520 / 520 / 520 | 217 | 8.9 | 72.929 | 28.9 | 108 | 3 |
| direct | 11 / 46 / 88 | 57 | 5.3 | 0.044 | 0.0 | 0 | 1,638 |
| hubs | 23 / 23 / 23 | 57 | 5.8 | 0.032 | 0.0 | 0 | 18 |
| restarted-hubs | 23 / 23 / 23 | 57 | 5.9 | 0.028 | 0.0 | 0 | 9 |
| nearest-hubs | 15 / 15 / 15 | 57 | 5.9 | 0.038 | 0.0 | 0 | 43 |
| ranges | 5 / 5 / 5 | 57 | 5.0 | 0.040 | 0.0 | 0 | 18 |

### mesh, at most 15 of 16 inputs unverified

The compiler finds no hubs in the next three graphs, so the hub variants equal `hubs` and are omitted.

60,000 tasks, 0 hubs, 73,500 attempts, at most 3,784 live.
343 failed audits undo 39 attempts on average and 2,009 at most.

| Scheme | Wire B: p50 / p99 / max | Memory MB | CPU µs per attempt | Lookup ms per failure | Needless redo per failure | Commit delay ms | Worst rollback kB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| id-sets | 129 / 363 / 593 | 16 | 59.3 | 1.273 | 0.0 | 0 | 3 |
| roaring | 102 / 232 / 381 | 3 | 27.5 | 2.911 | 0.0 | 0 | 3 |
| vectors | 33 / 49 / 49 | 3 | 16.7 | 1.240 | 977.9 | 1,313 | 3 |
| bloom-56 | 61 / 63 / 63 | 2 | 10.4 | 1.964 | 1,905.8 | 1,222 | 3 |
| bloom-512 | 518 / 520 / 520 | 5 | 17.1 | 1.955 | 1,796.6 | 1,197 | 3 |
| direct | 83 / 83 / 83 | 20 | 18.5 | 0.096 | 0.0 | 0 | 20 |
| hubs | 7 / 7 / 7 | 20 | 8.9 | 0.065 | 0.0 | 0 | 20 |
| ranges | 5 / 5 / 5 | 20 | 13.5 | 0.094 | 0.0 | 0 | 20 |

### mesh-unthrottled

A scheme is stopped at 4 GB or 300 s of CPU.

60,000 tasks, 0 hubs, 2,159,408 attempts, at most 44,408 live.
391 failed audits undo 5,369 attempts on average and 38,208 at most.

| Scheme | Wire B: p50 / p99 / max | Memory MB | CPU µs per attempt | Lookup ms per failure | Needless redo per failure | Commit delay ms | Worst rollback kB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| id-sets | stopped after 16,600 attempts at 4,010 MB and 13 s, with tags of up to 35,676 B |
| roaring | stopped after 1,985,943 attempts at 383 MB and 300 s, with tags of up to 14,474 B |
| vectors | 49 / 49 / 49 | 49 | 24.7 | 11.254 | 3,367.3 | 591 | 3 |
| bloom-56 | 63 / 63 / 63 | 22 | 9.0 | 8.370 | 4,350.1 | 477 | 3 |
| bloom-512 | 520 / 520 / 520 | 60 | 14.4 | 12.080 | 4,069.1 | 462 | 3 |
| direct | 88 / 156 / 156 | 41 | 11.8 | 11.597 | 0.0 | 0 | 382 |
| hubs | 7 / 11 / 11 | 42 | 10.6 | 13.496 | 0.0 | 0 | 382 |
| ranges | 5 / 9 / 9 | 41 | 10.5 | 14.132 | 0.0 | 0 | 70 |

### join of 40,000 inputs, unthrottled

80,101 tasks, 0 hubs, 85,697 attempts, at most 75,105 live.
446 failed audits undo 13 attempts on average and 103 at most.

| Scheme | Wire B: p50 / p99 / max | Memory MB | CPU µs per attempt | Lookup ms per failure | Needless redo per failure | Commit delay ms | Worst rollback kB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| id-sets | 7 / 222,608 / 251,576 | 249 | 300.1 | 8.709 | 0.0 | 0 | 1 |
| roaring | 22 / 16,411 / 16,411 | 29 | 25.0 | 10.632 | 0.0 | 0 | 1 |
| vectors | 5 / 49 / 49 | 36 | 22.2 | 16.622 | 3,287.1 | 2,300 | 1 |
| bloom-56 | 61 / 63 / 63 | 28 | 20.2 | 23.908 | 0.0 | 0 | 1 |
| bloom-512 | 518 / 520 / 520 | 72 | 34.4 | 24.844 | 0.0 | 0 | 1 |
| direct | 11 / 19 / 199,983 | 24 | 25.9 | 0.021 | 0.0 | 0 | 1 |
| hubs | 7 / 11 / 11 | 24 | 10.0 | 0.016 | 0.0 | 0 | 1 |
| ranges | 5 / 9 / 9 | 24 | 16.1 | 0.029 | 0.0 | 0 | 1 |

### nested: a chain of ten references whose ninth fails

This graph was written to defeat the production scheme.

300,073 tasks, 73 hubs, 494,623 attempts, at most 182,951 live.
1,815 failed audits undo 107 attempts on average and 161,220 at most.

| Scheme | Wire B: p50 / p99 / max | Memory MB | CPU µs per attempt | Lookup ms per failure | Needless redo per failure | Commit delay ms | Worst rollback kB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| id-sets | 98 / 853 / 958 | 468 | 10.2 | 40.378 | 0.0 | 0 | 3 |
| roaring | 68 / 359 / 401 | 356 | 14.3 | 80.120 | 0.0 | 0 | 3 |
| vectors | 11 / 49 / 49 | 107 | 6.6 | 51.624 | 10,728.9 | 1,230 | 3 |
| bloom-56 | 63 / 63 / 63 | 91 | 7.7 | 93.892 | 4,796.5 | 676 | 3 |
| bloom-512 | 520 / 520 / 520 | 247 | 11.2 | 70.777 | 62.2 | 67 | 3 |
| direct | 11 / 46 / 88 | 70 | 7.9 | 0.022 | 0.0 | 0 | 1,612 |
| hubs | 15 / 55 / 55 | 69 | 8.3 | 0.022 | 0.0 | 0 | 1,612 |
| restarted-hubs | 23 / 39 / 55 | 69 | 7.6 | 0.018 | 0.0 | 0 | 5 |
| nearest-hubs | 15 / 23 / 23 | 69 | 7.9 | 0.020 | 0.0 | 0 | 10 |
| ranges | 5 / 5 / 5 | 70 | 7.2 | 0.023 | 0.0 | 0 | 48 |

## What the numbers say

- **The main job does not show tag growth.** Its naive sets peak at 163 B. Longest-path-first order on a saturated cluster runs
  one level at a time, so an attempt's ancestors are mostly verified when it starts. The same graph with a tenth of the samples has
  tags ten times larger. Idle slots make tags grow, not graph size, and a benchmark of the main job alone would have passed naive sets.
- **Compression moves the limit and does not remove it.** Roaring is 15 times smaller than an array on the join and still 256
  times over the limit. On nightly its header makes the median tag larger: 30 B against 11 B.
- **Vectors are small and unusable.** On nightly, a failed audit should undo 22 attempts; a vector undoes 11,900 more. Over
  10,506 failures that is 62 times the whole job. Each commit also waits 2 s for unrelated audits.
- **Bloom filters fail before they fill.** A 56 B filter is tested against up to 200,000 live attempts, so a small false-positive
  rate still undoes 2,900 of them. Bits of verified ancestors cannot be cleared, so on mesh even 512 B is no better than 56 B,
  although the exact sets there have only a few dozen members. Their zeros on the join are real but unrepresentative: the only full
  filters belong to tasks that do depend on nearly everything.
- **Direct dependencies are exact, unbounded (200 kB on the join) and redundant.** The owner already has those edges, and a worker
  cannot recognise a grandchild from them.
- **Hubs buy the one property of transitive tags that matters,** a rollback announced once, for 16 B on nightly. The other ten
  thousand rollbacks take a 13 µs walk, against a 57 ms scan.

## Attempts at a better scheme

**Ranges: move the information from the tag to the revocation.** A task has at most one live attempt, so every launched descendant
of a failed task is tainted, and its task index alone identifies it. The owner broadcasts index ranges that cover the superseded
attempts and no unaffected live one; waiting and verified tasks may fall inside. Tags shrink to 5 B and no hubs are needed. It handles
nested (48 kB against 1,612 kB) and unthrottled mesh (70 kB against 382 kB). Not shipped: the ranges exist only after the walk, and
each partition learns of the failure hop by hop and then needs its own broadcast. A hub's revocation is one message per worker and
leaves before the walk starts. Containment time and messages per worker are the scarce quantities, and bytes are not. Ranges also
depend on the compiler keeping related tasks adjacent.

**Nearest hubs.** Tags are smaller (15 B against 23 B on nightly) and chains cannot overflow. But the main job's root failure then
needs nine revocations, of which eight wait for a walk. It makes the common case worse to fix a rare one.

**Restarted hubs.** This changes nothing until a list is full, and takes nested from 1,612 kB to 5 kB.

## A wrong conclusion

On that last figure, restarted hubs looked like a necessary fix: 1,612 kB is over the 1 MB limit for a rollback. The figure
assumes that both workers of every superseded attempt must be told. The scheduler in fact cancels only executions that are queued or
running, a few per worker, in one message per worker; later results are refused as stale. So an overflowed hub costs the walk's
latency and few bytes, and a second kind of revocation was not worth adding. This replay does not measure that latency. [rollback.md](rollback.md)
does, and describes the aliases that replaced truncation.
