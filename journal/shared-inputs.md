# Large inputs are shared, and copied on demand

To fix [a mapping that missed a later write](bugs/overlay-mapping-misses-later-write.md), 2a12099 copied every input that fitted, and
shared files only on a full disk. So the cost of a command grew with its reference, and each had its own copy in the page cache. With
only that mechanism switched on, `lab` with 20 samples took 85 s and 203 s of CPU time, instead of 77 s and 151 s.

Now every file of 4 MiB or more is in a lower layer of the overlay, as [the cached file itself](real-directory.md). One rule
gives the results of private copies: **an execution that does anything to a shared file but read or delete it is repeated with a copy.**

## What counts as a change

| The command | What an overlay would do differently | How it is seen |
| --- | --- | --- |
| Opens the file for writing | An earlier mapping keeps the old bytes. | `IN_MODIFY`, `IN_CLOSE_WRITE` |
| Renames it | Its inode number changes, because an unprivileged overlay cannot record a copy's origin. | `IN_MOVE_SELF` |
| Links it, or sets its mode or times | Likewise. A write through the link [can escape the watch](bugs/shared-write-through-evicted-link.md). | `IN_ATTRIB`, while the path still has the watched inode |
| Renames a directory above it | `EXDEV` | The tracer's stop at `rename` |
| Deletes it, and any of its processes fails | The whiteout enlarges the directory on XFS and tmpfs, and `tar --remove-files` exits 1. | `IN_DELETE_SELF` |

The upper layer alone would show a change at the end, but not a write that a deletion follows. Counting every deletion would
repeat `gunzip` and `rm`, and would need space for a copy of a file that the script only frees. The end is also too late: `touch x.bai`
in the first line of an hour's script would cost that hour. A watch reports within one sample, 0.1 s. If the user's inotify instances are used up, a file
counts as changed unless it has its inode and times at the end.

At first only a failed script was repeated, so one that branched on the status of `tar` took the other branch. The supervisor sees every exit, so any nonzero one now counts.
The price is one repetition per step and worker for a script that both deletes a shared file and has a `grep` without a match.

Earlier, the supervisor answered `EXDEV` by rebuilding the directory and repeating the call, and let a file's rename pass. A process's working directory then stayed
behind, and the inode number changed. Repeating the execution closes both differences, and needs no stop at the call's exit. Its price is one more run for a late `mv`.

A directory stays unrenamable while any layer has it. If a layer holds a whole external directory, and only one subdirectory's files
are copied, that subdirectory is marked opaque in the upper layer. A second layer without those files would need its own copy of the others, because a blob has one file.

## What a step remembers

| Option | Verdict |
| --- | --- |
| The paths | They differ between samples, so each task would run twice. |
| One flag | A step that touches an index would copy its 3 GB reference for every task. |
| The position among the inputs | A join that moves each of 100 inputs would learn them one at a time, and an input holds both a BAM and its index. |
| The suffixes (chosen) | `ref.fa` stays shared beside `x.bam`. A suffix with a digit counts as none, since it may be a sample's name. |

After a second change, the third run copies everything. Copies that are only predicted are optional: they take at most half of the free space, and are dropped after a full disk.

Each worker learns for itself, so a step that changes its inputs wastes one partial run per slot of its first wave. The scheduler could pass the
suffixes on, but the first wave starts everywhere at once. Copying until a step has proved harmless would instead make the first 16 commands copy the reference.

## Reflinks

A reflink is free and needs no repetition, but shares no page cache, so each command would read the reference from the disk. The method `reflink`
therefore shares too, and differs only in that its copies need no space. This was not run on XFS or Btrfs.

## Names and times

A layer fixes a file's name and time, and only one layer can hold the cached file. A new layer first takes it from an unused one.
Only concurrent commands that see one blob under different names or times cost a further copy, which they share too.

## Results

At load averages of 30 to 50 on 32 cores, with ext4, so only large differences mean anything. Milliseconds per execution on one core, from one run of `benchmarks/launch.py`:

| | No input | 1 MB | 100 MB, one line read | 100 MB, touched |
| --- | --- | --- | --- | --- |
| 2a12099 | 39 | 54 | 136 | 162 |
| Shared | 30 | 36 | 40 | 140, and 301 for the first |

`python -m benchmarks.sandbox reference` starts 16 commands at once, four times. With an input of 3 GB they took 153 to 186 ms and saw one inode. With
one of 1 kB they took 125 to 202 ms.

`benchmarks/run.py lab --samples 20 --seed 4411 --workers 3 --slots 1`, at load averages of 35 to 75. The third pair ran side by side:

| | Time, s | CPU in the third run: commands, workers and stores, s |
| --- | --- | --- |
| 9f95422 | 95.9, 98.3, 108.2 | 128, 33, 23 |
| Shared, with pinned trees and the durable frontier | 97.5, 104.1, 114.7 | 158, 48, 45 |

So on an overloaded machine it was still 2 to 6% slower. Sharing is not the cause: an execution with a shared input of 50 MB cost its supervisor 29.4 ms of CPU time, and one with 5 kB 28.7 ms.

## The rules in 0.5.0

### Shared inputs

Files of 4 MiB or more are shared between a worker's commands, so a large reference costs no copy and is in the page cache once.
An execution that does more than read or delete one, that renames its directory, or that deletes one and has a failed process, is stopped and repeated with a copy.
That uses no retry, and the worker then copies the files with that suffix for the rest of the [step](../docs/job-file.md#steps). Make such changes early in a
long script.
