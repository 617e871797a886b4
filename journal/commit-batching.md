# Commit batching

A partition commits verified tasks in log entries, one in flight at a time, of at most 8,192 tasks. Each entry costs a blob on a
majority of stores and an etcd transaction. Appending as soon as the previous entry is confirmed batches by itself, but keeps the
stores busy at any load. `MIN_LINGER_S` sets the shortest interval between a busy partition's entries. [Rounds](write-rounds.md) have since bounded the whole cluster's rate.

## Results

```sh
python -m experiments.tradeoffs.compare --variants linger-0 linger-0.05 linger-0.2 linger-1 --scenarios even no-op
```

Medians (ranges) of 3 runs of `nightly` with 200,000 tasks, with 600 one-slot worker processes, 8 schedulers and 3 stores on an
otherwise idle 32-core AMD EPYC virtual machine. Audit delays are a tenth of the reference workload's and no audit fails at random.
Store CPU includes etcd. Release latency runs from a task's verification to the confirmation of its entry, measured in the scheduler.

| `MIN_LINGER_S` | Makespan, s | Entries | Store CPU, s | Mean release latency, ms | Maximum, ms |
| --- | --- | --- | --- | --- | --- |
| 0 | 8.78 (8.54-9.53) | 1,218 | 18.1 (12.3-19.4) | 95 (83-192) | 563 |
| 0.05 | 8.39 (8.37-8.70) | 853 | 12.8 (10.3-13.4) | 88 (88-187) | 344 |
| **0.2** | 8.45 (8.27-8.53) | 271 | 6.3 (5.5-6.4) | 164 (154-172) | 538 |
| 1 | 8.42 (8.35-8.98) | 64 | 3.0 (2.9-3.1) | 579 (574-593) | 1,234 |

The same job with instant tasks and audits:

| `MIN_LINGER_S` | Makespan, s | Entries | Store CPU, s | Mean release latency, ms |
| --- | --- | --- | --- | --- |
| 0 | 1.16 (1.10-1.42) | 37 | 1.3 | 221 |
| 0.05 | 1.18 (1.15-1.37) | 40 | 1.4 | 200 |
| **0.2** | 1.19 (1.17-1.31) | 32 | 1.1 | 227 |
| 1 | 1.22 (1.06-1.25) | 32 | 1.0 | 224 |

- **Throughput does not depend on the linger**, within the noise. Consumers start on unverified outputs, so no slot waits for a commit.
- **Store CPU follows the entry count**, at about 13 ms per entry over the three stores.
- **No linger is no faster than 0.05 s.** The append itself dominates the latency, and the stores use 40% more CPU.
- **At the highest task rate the setting hardly matters.** Entries average 5,000-6,000 tasks with every value.

Graphs whose edges mostly cross partitions were not measured here. They are more sensitive, because another partition treats an
attempt as unverified until it is committed; see [crossing-edges.md](crossing-edges.md).

## Choice

0.2 s. Against 0.05 s it halves store CPU (0.75 cores instead of 1.5) and releases a task about 75 ms later, after an audit that took
seconds or minutes. 1 s would save another 0.4 cores for 415 ms more. The minimum does not apply to a full entry, to a partition's
last entry, or when a partition has no ready task and something may be waiting for the commit.

## The rules in 0.5.0

### Commits

A scheduler sends a batch to any store. That store forwards it to the others. When a majority has flushed the batch and its
published outputs, one command appends the batch to the partition's log if:

- the job is still running in the same run, so `cancel`, `retry` and `delete` fence earlier writers;
- the scheduler still owns the partition in the same epoch, and claimed it in this generation;
- the log has the expected length;
- each acknowledging store still has the same *incarnation*. A store registers a new one after every restart and before
  it deletes any blob.

The command that settles a job's last partition also ends the job. A repeated request is compared with the logged entry.

The commands' stdout and stderr go into a blob beside the batch. After 64 entries or 4,096 tasks, an entry also has an index of
those tasks, so that a reader of one task needs only its batch.

### Earlier versions of `commit-batch`

An omission in versions 1 to 3 holds only if its consumer has committed. Up to version 7, a committed output may have no copy on the stores.

### Version 4 of `published-list`

Version 4 as release 0.4.0 wrote it also lists pins.
