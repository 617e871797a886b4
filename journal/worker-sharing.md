# Sharing workers among schedulers

Superseded by [slot-grants.md](slot-grants.md).

Every worker is connected to every scheduler. Something must decide which scheduler fills which slots, although demand changes
within milliseconds and a small job has only one partition.

## Options

| Variant | Rule |
| --- | --- |
| `fixed-shares` | Each scheduler has exclusive use of an equal part of the slots. |
| `all-workers` | Every scheduler that has work uses every worker. They divide the prefetch time, so a worker's queue is as long as in the other variants. |
| `shipped` | Schedulers gossip their demands, and each computes the same max-min fair division. Shares are advisory: while views differ, a worker queues the work of both. |

Exclusive lending that follows demand, with a hand-over protocol, was not built.

## Results

```sh
python -m experiments.tradeoffs.compare --variants shipped all-workers fixed-shares --scenarios even one-partition storm
```

Medians (ranges) of 3 runs with 600 one-slot worker processes, 8 schedulers and 3 stores on an otherwise idle 32-core AMD EPYC
virtual machine. Audit delays are a tenth of the reference workloads' and no audit fails at random, so that the tail does not hide
the differences. Every ledger was checked.

| Makespan, s | `fixed-shares` | `all-workers` | `shipped` |
| --- | --- | --- | --- |
| Even load: `nightly`, 200,000 tasks | 8.64 (8.59-8.76) | 9.52 (8.63-9.73) | 8.54 (8.42-8.72) |
| `storm`, 100,000 tasks | 6.02 (6.01-6.17) | 6.67 (6.13-6.86) | 6.01 (5.65-6.15) |
| One partition: `nightly`, 50,000 tasks | 13.41 (13.40-13.48) | 6.51 (5.72-6.54) | 6.24 (6.23-6.37) |

| On even load | `fixed-shares` | `all-workers` | `shipped` |
| --- | --- | --- | --- |
| Scheduler CPU, s | 37.4 | 46.4 | 39.4 |
| Worker CPU, s | 126.5 | 160.1 | 130.8 |
| Mean time from verification to commit, ms | 177 | 613 | 175 |

- **Fixed shares are as good as any on even load**, and use 5% less scheduler CPU. A one-partition job gets 75 of the 600 slots
  and takes 2.1 times as long.
- **Using every worker costs 18% more scheduler CPU and 22% more worker CPU**, because the same work is split over eight times as many
  connections. Its median makespan is 11% longer, but the ranges overlap: in the round in which the host was quietest, it was 2.5%
  longer on even load and 8% on `storm`. With one partition it is the same algorithm as the shipped one.
- **`storm` was expected to be uneven enough to hurt fixed shares.** It is not.
- **Shares do not remove a single scheduler's limit.** The one-partition job holds 1.5 s of work for 600 slots and takes 6.2 s. Its
  commits lag by 0.8 s, against 0.1 s on 75 slots, which indicates a saturated scheduler. The experiment forces one partition; the
  compiler would split a job of this size.

## Choice

Demand-proportional shares. They match the better of the other two variants in each scenario, for 5% more scheduler CPU than
fixed shares.
