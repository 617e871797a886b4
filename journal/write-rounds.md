# Rounds of writes to the stores

In the [central night](central-limits.md), each store's main process used 1.15 to 1.35 cores and committed 3,500 tasks a second of the 6,500 that were needed. The target is half a core.
No function dominated. A store paid for each request: in socket writes, wake-ups of threads, SQLite transactions and flushes. And the requests grew with the partitions, because each appended every 0.2 s
and copied each small output as soon as it was verified. The stores' batching was self-clocked, so it began only once they were saturated.

## The rule

A write that is not urgent waits for its scheduler's next **round**, in which the scheduler's partitions write together (`scheduler/sink_writes.py`).

- The schedulers that own partitions share 16 rounds a second. With 16 of them, each has one a second; with 2, eight.
- Rounds begin at multiples of that interval in wall time, and those of copies half an interval before those of entries. The whole cluster's requests then arrive together, and the stores' existing batching merges them.
  A wrong clock costs only that merging.
- The first write of an interval starts its round at once, so an idle cluster adds no latency.
- Urgent are a hub's rollback, an adoption, a failure, an omission, a full entry, 4 MiB of copies, every object, and all writes of a partition that has no further tasks.
- A commit that another partition or a rerun waits for is deferred only if that, at every level at which a path can wait for a commit, adds less than one audit's turnaround.

## Measurements

The night was reduced to fit beside other work: `panel` with 3,000 samples at compression 20, without the tasks that cause no request (24,049 remain), audits of 5.5 to 13 s, and no objects.
It keeps the night's 93 samples a second, 32 partitions and 16 schedulers, on 20 workers and tmpfs. The figures are from 20 s of its commit phase, in two alternating runs, on one machine at a load of 44 to 73.

| Variant | Cores of a store's main process | Log entries in the first 41 s |
| --- | --- | --- |
| 8c98e6bd | 0.56 to 0.64 | 3,345 and 3,491 |
| Rounds, each scheduler with its own phase | 0.41 to 0.49 | 1,163 and 1,152 |
| **Rounds at the same wall time** | **0.21 to 0.23** | 1,140 and 1,143 |
| The same with 98 objects a second, one run | 0.35 to 0.38 | 1,199 |

The last three rows include the group commit and the changes to the index below. Requests to one store, per second:

| | etcd entries | Appends and their blobs | Pulls | Reservations | Flushed positions |
| --- | --- | --- | --- | --- | --- |
| Before, with shorter audits | 126 | 124 | 202 | 65 | 134 |
| After | 10 | 31 | 49 | 21 | 17 |

**Cost.** With 16 schedulers a small result is released about 1 s later, and with 8 about 0.5 s; that is computed, not measured. Small jobs on 8 schedulers, as medians in two alternating runs on the busy machine:

| Job | Before, s | After, s |
| --- | --- | --- |
| One task | 0.05, 0.08 | 0.10, 0.09 |
| A chain of 40 results, without speculation | 0.33, 0.39 | 0.43, 0.42 |
| 20 levels of 32 tasks whose edges cross partitions | 3.05, 3.30 | 3.27, 3.30 |
| 12 such levels without speculation | 5.40, 5.19 | 5.31, 5.41 |
| 1,500 results and one task that reads them all | 3.63, 3.61 | 3.73, 3.82 |

"After" includes every other change between 8c98e6bd and 98a4b04d. Each store used 11.0 s of CPU for these jobs instead of 14.3.

## Wrong guesses

- **We expected most from group commit**, in which the appends that arrive while etcd orders one entry share the next (`store/ordering/groups.py`). Alone it gained nothing: `-m benchmarks.store --only appends` gave 503 to 547 appends a second,
  against 458 to 582. etcd answers before a group can form, and most of an append's cost is its blobs. Holding the next group until the previous one is durable gave 436 to 517 against 460 to 490. It pays once rounds make appends simultaneous:
  31 appends then take 10 entries. Each append has its own savepoint, fence and result. Only commands that name nothing by their revision may share one.
- **We first kept every export urgent**, believing that they are rare. In `panel`, three quarters of the samples export a result to a cohort task in another partition. Nearly all writes then bypassed the rounds, and a store went
  only from 0.68 to 0.56 cores. Counting the reasons for each write showed it.
- Aligning the rounds was an afterthought, and gained more than the rounds.
- We took the slow catch-up of an empty store, 130 s, for a cost of its own. Without load, 38,400 small blobs in 1,920 entries take 4.4 s, including the start of the process. It was not changed, or measured again under load.

## Options that were not built

| Option | Why not |
| --- | --- |
| A linger in proportion to the number of partitions | A thousand quiet jobs would wait a minute for each result, although the stores are idle. |
| A timer in the stores | They cannot tell which write something waits for. |
| One request for all of a scheduler's partitions | It saves one frame in two, and couples the outcomes: one slow source or full store would hold both. |
| Dropping the second request for a copy that is older than 10 s | It is made at most once for a commit, now joins a round, and costs a lookup in the index. |

## The index

On separate machines, late in the night, 6% of a store's samples counted the bytes of all cuts, once a second, and 7% deleted freed cuts, row by row. Both hold the index's lock.
The count now lasts 30 s while all cuts together take under a quarter of the free space, because no rule can refuse one then. A deletion is one statement, and lists a pack's rows only if it will compact it. Their gains were not measured separately.

## On separate machines

The target is missed. These are single runs of the whole central night on 72 virtual machines, whose system calls cost much more, before any fault:

| Commit | Cores of a store's main process | What bounded the commits |
| --- | --- | --- |
| 8354c4c6 | 1.15 to 1.35 | The stores' CPU |
| 2a5f82b5, with urgent exports | 0.52 to 0.84 | [The uploads of one store](bugs/objects-queue-on-one-store.md) |
| ab519558 | 0.62 to 0.90, and 0.11 to 0.28 before the first commit | Objects kept up. While commits caught up after a fault, the stores used 0.7 to 1.1 cores. |

The last run's profile counts the samples of threads that are not idle, so it includes waits for the disk. Writing what the fetchers return has 22%, sockets and TLS 18%, objects 6%, and lookups in the index 5%. Most of the rest is threads waking up.
One store took 2 to 5 s on average for an entry's blobs and another 0.1 to 0.3 s, for a reason that we did not find.

A fetcher passed on its replies every 30 ms, and the workers' latency spreads a round over most of a second, so the rounds did not merge those writes. It now waits up to 0.24 s while further replies are due.
In a model of one fetcher with 150 blobs a round from 200 workers, that cut the writes from 17.6 to 3.4 a second, and raised a blob's mean latency from 0.16 to 0.28 s. The night was not repeated with it.

## What remains

Half a core probably needs the objects out of the main process: each has two signatures and three requests of its own. Halving `ROUNDS_PER_S` would halve the remaining requests, at twice the delay; neither was tried.
On one machine, a store without commits uses about 0.1 core for 16 schedulers: each second it answers 64 heartbeats, 16 reports, 32 polls of checkpoints and up to 80 probes. The polls still grow with the partitions.
An object costs one store 3 to 4.5 ms, of which botocore's two signatures are about a third.
Graphs whose audits are shorter than their rounds keep their awaited writes urgent, and can still saturate the stores.
