# A worker cache that survives restarts

At db27b0b a worker deleted its cache when it stopped and again when it started, so a graceful restart of the workers
recomputed 718 of 900 committed tasks. It also hashed every input for every use. Figures come from a 32-core EPYC VM.

## What a hold names

A hold was (job, partition, task). Two attempts of a task can leave different outputs on one worker, and a new owner of
the partition must know which of them is the committed one. The output digest is now part of the hold.

## Saving holds

A hold is never the only record of anything: losing one costs a fetch or a recomputation, and a stale one is released
after the next inventory. So the log needs neither an fsync nor atomicity. It must only never claim bytes, and it does
not: a restored file is hashed before its first use.

| Option | Verdict |
| --- | --- |
| A file per hold | Not built. It doubles the inode operations for small outputs. |
| SQLite | Not built. A damaged page can cost the whole file, and nothing here needs a query. |
| A snapshot on a timer | Not built. A commit releases the task's inputs within milliseconds, so a kill before the next snapshot would lose the whole chain. |
| Appended lines, each with a checksum (chosen) | A test flips and truncates every offset, and loses only the adjacent records. |

The checksum is seeded with the cluster id and the format version. Another cluster's records are then invalid like any
others, and there is no header whose loss would lose the file. An output's hold is written before it is reported. Input
holds and releases are written within 0.1 s.

After a power loss, what was neither flushed nor written back by the kernel is gone; see [power-loss.md](power-loss.md). The
tests imitate its effects: missing, truncated and altered files, and a torn log.

A restart with 50,000 held outputs took 1.5 s, and listing them 79 ms (`python -m benchmarks.executor restart`, one
run at load average 20).

## Hashing once

`python -m benchmarks.executor inputs`, three alternating runs of 6bc2436 and its parent at load average 20:

| A command with a cached 100 MB input | Duration, ms | Worker CPU, ms |
| --- | --- | --- |
| Hash for every use | 160, 144, 120 | 119, 105, 98 |
| Compare inode, size and mtime (chosen) | 28, 34, 27 | 7, 11, 8 |

Silent damage now reaches a command. If the command fails, the inputs are hashed and the error becomes the worker's. If
it succeeds, the audit fails and the inputs are hashed. Four cases needed more than that rule:

- A blob can be damaged, deleted and fetched again while an execution still reads the old file. Its stat data then looks
  right, and the inode number may even be reused. So an execution compares the identity of the index entry too.
- A recomputed output used to replace the cached file, which changes the ctime that `tar` sees in another execution.
  Keeping the old file could keep the very damage that caused the recomputation. It is hashed, and kept if intact.
- After a failed audit, hashing all of the job's external files would read every sample's reads. They are only marked,
  and hashed at their next use.
- The first version refused a fetch whose declared size exceeded the free space. That size can come from one worker, so
  a flipped bit could have failed a task. Declared sizes of inputs now appear only in messages, and at a restart a file
  of another size is hashed instead of deleted.

## The cost without faults

Small outputs pay for the log. Worker CPU for each of 5,000 chained synthetic tasks with 16 KiB outputs, on one executor
of an idle machine, in three runs:

| Design | ms |
| --- | --- |
| No log; rename on the event loop (9d485b8) | 0.54, 0.54, 0.58 |
| Rename, set mode and mtime, and append, in one thread call (chosen, f43ee87) | 1.13, 1.09, 1.10 |
| The same without the append | 0.91, 0.95, 1.03 |
| The same call on the event loop | 0.77, 0.85, 0.79 |

The guess was 0.13 ms for one more switch to a thread; it is 0.3 ms. The first version had two more, and took 1.5-2.0 ms
against 1.2-1.3 ms under load. The last row was rejected because an append can wait for writeback or for a compaction,
and would stop the worker's network loop. Packs of small outputs would share these costs.

## The rules in 0.5.0

### Disk budget

The cache may use 75% of the space that would be free without it. `--disk-mb` on `forerun worker` and
`forerun cluster up` sets a lower budget, in MiB. A running command's own files do not count.

| Cached file | Deleted |
| --- | --- |
| Fetched or produced by an audit, and no longer needed | First, and at once beyond 128 MiB. The primary's worker keeps the output. |
| No running job needs it. `submit --reuse` may. | Next, least recently used first. At most 100,000 stay. Without `--disk-mb`, they also go once half of the space that the worker found at its start is used, by any program. |
| External file of a running job | Next, least recently used first. It is fetched again when needed. |
| Output of a failed or cancelled job, kept for `retry` | When a file did not fit, or 60% of the budget cannot be evicted. The oldest job goes first. |
| Output that a running job needs | Only when its scheduler releases it. These can exceed the budget; the schedulers then change the launch order and release copies. |

An execution waits while its inputs, and as much again for its outputs, do not fit in the budget beside those of earlier
ones. One always proceeds. A command that fills the disk makes the worker delete the files of the first three rows, and is
executed again while the schedulers move that worker's verified outputs to the stores. If the stores have no space for them, the task
waits and `status` says so. It continues when the workers or the stores get space.
