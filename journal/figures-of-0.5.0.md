# The figures of 0.5.0 at its end

## Question

The last changes touched the main job's paths: [kept downloads](full-night.md), [a scheduler's rounds](scheduler-liveness.md), [shared lookups](small-publications.md) and the installation of pulled files.
The [exponent of the partitions' shares](panel-tail.md) had also changed from 8 to 5 after `panel` was last timed. Did any of them cost time, and do the figures of 2a12099 still hold?

Each pair of rows is three alternating runs on a dedicated machine of 32 cores, with three stores, fsync and TLS, and tasks that mostly sleep. Every ledger was correct. The commands are those of
[performance.md](../docs/performance.md). The changes were timed together here, and each by itself only in its own entry.

## `panel` and `lab`

| | `panel`, s | Median over the model's 154.5 s | `lab`, s |
| --- | --- | --- | --- |
| 4ccda63d, before those four changes | 168.4, 158.1, 159.2 | 1.03 | 87.9, 90.2, 87.9 |
| d76d9637 | 159.1, 159.3, 158.6 | 1.03 | 86.7, 86.8, 86.4 |

**`panel` meets its target of 1.05 times the model, and is 2.1 times as fast as ideal waiting.** The four changes gain nothing on it, as expected, since one machine saturates neither a bucket nor a store.
Its earlier median was 163.1 s with the exponent 8. That was another day's host, and the runs were not alternated with these, so we cannot credit the exponent.
Only seed 5201 was run. The slowest run was the machine's first, and had the most CPU time withheld, 20 s.

`lab` gains 1.4%, and is 1.11 times its model where 1.10 is the target. It moves 4% fewer bytes, which points to the kept downloads; that was not isolated.

| Where `panel`'s time goes, median of d76d9637 | CPU seconds | Share of 32 cores for 159 s |
| --- | --- | --- |
| Commands and their supervisors | 1,569 | 31% |
| Workers | 285 | 6% |
| Schedulers | 172 | 3% |
| Stores and etcd | 159 | 3% |

No role is near a limit. The primaries that committed held their slots for 5,821 s, against 5,669 s drawn; with the audits, that excess is about 3 s of each of the 96 slots, and most of the 4.5 s over the model.
The rest of the night is the model's: the drawn durations, the late reference and the last verdicts. What stands in the way on one machine is therefore [the cost of a command](command-cost.md).
On many machines it was the bucket and the stores ([full-night.md](full-night.md#what-stands-in-the-way)), and those runs were not repeated.

## Against 2a12099

| | 2a12099 | Now |
| --- | --- | --- |
| `nightly` on 600 workers, s | 84.2, 82.4, 83.4 | 84.2, 83.2, 83.7 |
| Its submission, s | 2.9, 2.1, 2.2 | 3.4, 2.1, 2.1 |
| Scheduler memory per task, B | 383 to 404 | 356 to 380 |
| The stores' CPU time per task, µs | 44 to 48 | 47 to 48 |
| Instant tasks a second, at 4dcf4ac9 | 135,000, 149,000, 154,000 | 127,000, 147,000, 155,000 |
| `cluster up`, s, at 4dcf4ac9 | 1.9 to 2.5 | 1.9 to 2.4 |
| A job of 10 tasks, median of each run in ms, at 4dcf4ac9 | 70, 69, 77 | 65, 63, 70 |
| `run` of two commands, s, at 4dcf4ac9 | Not measured | 4.2 to 5.3 |

We had feared that the shorter rounds would cost the stores a third more CPU time, as they did with saturated schedulers. On `nightly` they do not.

`nightly` with 16 KiB outputs took [190.7 s](small-outputs.md#the-full-job-with-a-durable-frontier), against 136 to 146 s in an earlier release. It was not alternated, and is the one figure that suggests a regression.
