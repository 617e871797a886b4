# Which intermediates reach the disk

In two of three runs of `panel` on one machine, the stores [lost their quorum](roots-and-frontier-figures.md) because a flush of their records took over 10 s. They shared the disk with six workers.

## The count

A slice of 8 samples on 3 workers, by `benchmarks/byte_meter.py`: workers hashed 2.35 GB, of which they had fetched 0.77 GB, and wrote 3.06 GB to files. So each copy of a file is hashed once, by whoever
creates it. We attribute the remaining 0.7 GB to private copies of inputs below 4 MiB, and to cancelled executions. Both are deleted before the kernel writes them.

We had meant to share small inputs too. A layer costs about six more directories, though, and directories turned out to be the expensive part.

## The cause

`experiments/staging/store_stalls.py` samples the kernel stacks of blocked threads. One full `panel` on a dedicated 32-core machine, whose disk sustains about 450 MB/s:

| | |
| --- | --- |
| Written to the disk | 68 GB, for 15 GB of outputs. That includes a first copy of the host, of 6 GB. |
| Bursts, in which a write took 48 to 186 ms on average instead of under 3 | Four, of 7 to 21 s and 3 to 10 GB |
| A store's longest waits | 4.25 s in one `fsync`, and 4 s in a `rename` |
| Samples of threads in a throttled discard | 65,000 |
| Samples behind the locks of mounts and renames | 26,000 |

That run had no outage, so the 10 s are inferred: an operation on the records may flush more than once.

1. Both executions kept their outputs, and flushed them while they were held. A released file stayed for reuse until half the disk was used, so the kernel wrote the others.
2. Both wrote in bursts. The kernel starts at 10% of the memory, here 12 GB. A worker pauses 20 times as long as its last flush took, so a long flush made the next one larger.
3. This ext4 has `discard` and no journal, so it discards each freed block at once. An execution freed about 25, mostly directories, and the block layer throttles discards behind writeback.
4. Mounting an overlay waits for those directories while it holds the filesystem's one lock for renames. A store needs that lock to install a blob.

We had suspected the discards of large evicted files. They came in other intervals, whose discards averaged at most 7 ms.

## Options

| Option | Verdict |
| --- | --- |
| Flush nothing, since no promise depends on an uncommitted output | Not built. The kernel would still write every released file, and in its own bursts. A [power cut](power-loss.md) would again cost whole chains. |
| Delete every file when it is released | Not built. It needs the least disk, but `--reuse` with a changed last step would run everything again. |
| A higher I/O priority for the stores | Not built. It needs a privilege, and this queue is in the hypervisor. |
| Delete unwritten files only while the kernel is behind, as packs do | Not built. What a later job can reuse would depend on other programs. |
| **Only the primary's worker writes an output, at once and 4 MiB at a time. Other copies leave after their release.** | Chosen |

The one copy has to reach the disk anyway, so writing it early costs nothing, and leaves at most one segment of each worker in the queue. `sync_file_range` suffices for that, because the
periodic flush follows. A replica that a drain or a scheduler asks for counts as a primary's output.

An audit's output and a fetched input are *spare*. A worker keeps 128 MiB of released ones, so small jobs still have two copies for reuse. The price is for large jobs: if a worker is lost
between two jobs, the second recomputes those of its outputs that it needs. In return a disk holds twice as many different outputs.

## Result

One traced run each of `panel --seed 5201` on the dedicated machine. The second also had a cheaper sandbox and a new placement, so only the rows about the disk are this change's.

| | Before | After |
| --- | --- | --- |
| Written to the disk | 47 GB | 28 GB |
| Slots idle while an execution is staged, in seconds of the whole night | 41 s | 1 s |
| Night | 234 s | 169 s, without an outage |

## What remains

Live spare copies and external files are still left to the kernel. Where they exceed its threshold, or are older than its 30 s, it writes them in a burst as before. Real audits take minutes,
so a real worker writes both copies, at about 37 MB/s. A store that shares a slow disk with such a worker can still stall.
