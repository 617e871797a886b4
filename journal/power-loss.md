# Which outputs a worker flushes

Since [the outages on a shared disk](intermediates.md), only the primary's worker flushes an output.

## Problem

A power cut of 60 machines during `lab` recomputed 10,417 of 10,484 committed tasks. A worker flushed only the outputs of executions
of 5 s or more, and left the others to the kernel. The reasoning was that a short task is cheap to repeat. But a commit releases the task's
inputs, so the newest output of a sample stands for its whole chain, and in a chain of short tasks that output is always recent.

The simulator's test of a power cut passed, because a restarted worker kept every blob. It now loses those that were not flushed.

## Options

| Option | Verdict |
| --- | --- |
| The owner requests a flush when the work behind a committed output exceeds a price | Not built. It starts at the commit, which also releases the inputs, so each output is at risk for part of its short life. It also needs the cost of every commit on a quiet night. |
| Flush each output before it is reported | Not built. It puts a journal commit into every execution. |
| Flush after a fixed age | Not built. No age suits both an SSD and 24 workers on one disk. |
| `syncfs` | Not built. It also writes the scratch files of running commands, and the fetched references. |
| **Flush what is still held in one batch, and pause 20 times as long as the batch took** | Chosen. The only input is the measured cost. |

On a fast disk a batch follows every 0.5 s, which is usually before the output's audit has ended. On a slow one the pauses grow, short-lived
outputs are released before their turn, and the long-lived ones are still flushed. Fetched inputs are skipped, because their producers flush them.
Released blobs stay in the cache, so the kernel would have written most of these bytes anyway.

Stores now flush a checkpoint before they list it. After a drain it is the only copy.

## What remains at risk

A chain whose tasks all commit faster than the flush interval is lost whole, however long it is. Only holding each input until its
consumer's output is flushed would close that. It needs a further message for every output, and loses at most the chains that were running.

In `test_power_cut_loses_only_the_outputs_since_the_last_flush`, an audit delay of 1 s makes the loss 0, and a disk that never finishes a
flush loses over 300 of 400 commits.

## Figures

`run.py lab --samples 160 --seed 3 --workers 24 --slots 1` on a dedicated 32-core machine, where all workers share one ext4, alternately:

| | Seconds |
| --- | --- |
| ce91a9b, without flushes | 96.9, 92.4, 87.5 |
| 5410a18 | 93.3, 86.9, 85.1 |

We expected a loss from the added journal commits. There is none, and the apparent gain is within the drift of the series.

Packs are flushed too. `run.py nightly --samples 10000 --output-bytes 16384 --workers 24 --slots 25 --seed 4` took 54.3, 56.0 and 51.0 s with flushes, and 53.0 and
52.6 s without; a third run without them was the first in its checkout, and timed out after 100 s. The medians differ by 2.9%, which these runs do not resolve.

`run.py lab --samples 400 --seed 32` on 60 one-core VMs, with every node's power cut after 58 s and the workers returning over 30 s. One run each:

| | Recomputed | Time |
| --- | --- | --- |
| be67c78 | 10,417 of 10,484 committed | 164 s |
| 2db9759 | 43 of 9,337, with a correct ledger | 125 s, against 98 s without the fault |

## The rules in 0.5.0

### Restarts and damage

The cache survives a restart, a crash or a power loss, apart from its newest files. Those are fetched or computed again.

| After | A worker has lost |
| --- | --- |
| A crash | The last 0.5 s of the small outputs that it writes in batches: up to 256 KiB each, from synthetic tasks of at most 0.5 s |
| A power loss | Primaries' outputs since its last flush, and the recent files of audits and fetches, which it never flushes |

A worker writes each primary's output to its disk at once, 4 MiB at a time. It flushes every 0.5 s, or less often if that would
take more than 5% of its time. The kernel writes its other files, which can delay a store on the same disk.

A worker that cannot read `executor/pins.log` in its data directory exits and keeps its outputs. Deleting that file discards them.

A cached file is hashed on arrival, after a restart, after a failed audit or an error in an execution that read it, and
about hourly while it is needed. Its size and mtime are compared before and after each execution. A damaged copy is
deleted and uses none of the task's retries.
