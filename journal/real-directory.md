# A real directory for each command

Two rounds of [bind mounts](command-staging.md) and [intercepted writes](command-interception.md) each fixed the known wrong
results, and a new search then found as many again. At 903259a these passed their audits, since both executions were staged alike:

| Script | Result | Cause |
| --- | --- | --- |
| `exec 9< ref; flock -n 9` | Failed in five of six tasks | Concurrent commands shared the cached file's inode. |
| Java's `renameTo` from `TMPDIR` | The unfiltered file | `/tmp` and the working directory were two mounts. |
| `find -xdev` | 0 of 300 files | An in-place directory was another filesystem. |
| `bwa mem ref <(zcat reads)` under a root worker | 100 of 8,100 reads | The worker could hash another user's file, which the command could not read. |
| `[ -x hook ]` | False | A bind mount inherits `noexec`. |
| `touch` on three inputs | A 4 s script ran for 12 s, and the ledger said 4 s | Each write to a mount restarted it. |

Each is a property of a mount or of a shared inode, and nothing suggested that the list ends. So the directory is now one private
mount, and every file in it comes from the cache.

## The methods

Milliseconds per execution, back to back on one core: `FORERUN_STAGING=... benchmarks/launch.py`. Median and range of three
interleaved runs, on loop devices of a shared machine at load averages of 65-104, so only large differences mean anything.

| Filesystem, method | No input | 1 MB | 100 MB, one line read | 100 MB, all read | 100 MB, touched | 5,000 files |
| --- | --- | --- | --- | --- | --- | --- |
| ext4, `overlay` | 19 (15-26) | 24 (18-51) | 28 (16-37) | 55 (40-71) | 90 (89-92) | 21 (20-23) |
| ext4, `copy` | 24 (16-26) | 25 (18-27) | 110 (82-110) | 109 (101-128) | 103 (97-142) | 654 (627-699) |
| XFS, `reflink` | 22 (14-24) | 23 (19-27) | 24 (18-29) | 54 (44-133) | 21 (20-37) | 18 (17-41) |
| XFS, `overlay` | 23 (20-29) | 22 (22-33) | 19 (18-31) | 53 (52-55) | 26 (21-28) | 23 (22-32) |
| XFS, `copy`, which also makes reflinks | 21 (20-25) | 24 (21-34) | 28 (18-37) | 62 (45-91) | 25 (17-45) | 757 (573-848) |

`reflink` comes first because a directory that holds a large file can still be renamed. The table understates its price: a reflink
shares no page cache, and here the loop device's backing file was cached. On a real disk, each execution reads its reference again.

At first `reflink` used no layer for inputs at all. The directory of 5,000 files then took 864 ms per execution, because the cost
is in the inodes and not in the bytes. Such a directory is now a layer under both methods.

## What a layer holds

| Option | Verdict |
| --- | --- |
| Data-only layers with redirects to the cache | Not built: without privileges they need a far newer kernel than Debian's 6.1. |
| Hard links to the cache | Not built: an overlay shows the link count, which gzip refuses, and each new link changes the ctime that tar watches. |
| One copy per worker | Not built: it doubles every large intermediate. The small-disk test stages 25 MB on a disk of 40 MB. |
| Move the cached file into the layer, and leave a symbolic link in the cache (chosen) | No copy. The cache's checks and hashes also cover the very inode that commands read. |

Only the first layer that needs a blob gets its file. Another name, mode or time takes a copy, so no file is dated again while a
command can see it. Beyond 63 layers, the remaining files of an execution share one: Linux allows 500, and a lookup visits each.

The root is an overlay even without a large input. Its lowest layer is the image, which so becomes writable, or else the mount
points of the host's directories, which so need not be created each time. An overlay also has its own mount flags, so a `noexec`
data directory gives right results. With `copy`, the trial finds it, and the worker takes no commands.

## What the overlay got wrong

The differential suite runs once with every nonempty file as a layer. That and the fault tests found two faults:

- `tar` failed with "file changed as we read it". The first lookup of a merged directory sets an attribute on its parent, and so the
  parent's ctime. The supervisor now looks up each staged directory before the script starts.
- A task that filled the disk was repeated forever. The overlay's dentries kept the deleted files until the supervisor exited, so
  the disk seemed full without the task. The worker now waits for the unmount.

A running command no longer notices that the host has deleted a file from its directory. Several tests had signalled it that way.

## Where it was run

The whole differential suite passes with each method, as root and without capabilities, split over one run on ext4 and one on XFS.
On Debian's Linux 6.1 in QEMU, the 84 cases that stage in-place files agree with plain bash, as root and as `nobody`: on ext4 with
`overlay` and `copy`, and on XFS with `reflink` and `overlay`. The trial chose the first of each pair. Nested KVM did not boot, and
the suite itself was too slow under emulation, so those cases went straight to an executor, without the checks of the host's programs.

[Reused supervisors](large-worker.md) were then run at ada80ef on Debian's 6.1.0-59, again under emulation, and showed no difference
from the recent kernel. The trial passes with each method, and chooses `overlay` on ext4 and `reflink` on XFS.

| Tests | Filesystem and user | Result |
| --- | --- | --- |
| `test_sandbox_launcher.py`, `test_confinement.py`, `test_processes.py` | XFS as root, and ext4 as `nobody` | All 109 pass in each |
| Every second differential case, confined, with the chosen method | ext4 as root, on two virtual processors except for the last cases | 210 of 214 agree |
| The other cases, likewise | XFS as `nobody` | 213 of 214 agree |

Three cases with Java were not reached. The cases went straight to an executor, so the two that need an audit or the export's
modification times differ, as they do on the recent kernel that way. A constant replaced the scan of the host's programs, which
is too slow over 9p. With `/usr` on 9p and two virtual processors, starting `sleep` took 0.8 s of CPU time, and a polling loop was never
found idle. With the common programs on the guest's disk it took under 0.1 s, and that case agrees.

No kernel before 6.1 was run. The newest system call without a fallback is still `mount_setattr`, from 5.12.

## What it costs `lab`

Three alternating runs on a dedicated 32-core machine. The first run of 903259a had a contended host.

| | 903259a | 7132b1f |
| --- | --- | --- |
| Slot time per command beyond bash, ms | 3.9, 3.9, 3.6 | 2.4, 2.3, 2.7 |
| `run.py lab --samples 160 --seed 3 --workers 24 --slots 1`, s | 89.2, 82.2, 83.0 | 95.5, 97.3, 95.5 |

7132b1f also has new grants, launch order, tool pins and measurements of slow workers. On 4 workers, side by
side under load, 0e83d98 took 103.2 s and its parent, without the new staging, 102.2 s. That does not clear the staging, because 24
workers load their one disk far more.

One suspect is the number of directories. An execution of `lab` now creates and deletes about 11 instead of 4, and 4 of them are the
overlay's own. This machine's ext4 has `discard` and no journal, so freeing each directory's block waits for the disk. In a run on 10
workers, that was 932 of about 1,080 samples of processes in uninterruptible sleep. Those supervisors had already reported; only 16
samples were of one that waited for a directory's lock.

Single runs at f479ffa on the dedicated machine then placed the loss in the filesystem:

| | Time | Workers' CPU | Written | Discards |
| --- | --- | --- | --- | --- |
| 49122b2, which behaves as 903259a | 88.1 s | 305 s | 14 GB | 116,000 |
| f479ffa | 97.9 s | 342 s | 28 GB | 233,000 |
| The same with the cluster on a tmpfs | 81.3 s | 228 s | | |
| The same on ext4, without spreading directories over block groups | 97.9 s | 448 s | 28 GB | 234,000 |

So neither grants, the launch order nor pins cost the time. On ext4 the rate equals the tmpfs's except in two or three stalls of 3 to 12 s,
in which all 24 workers slow down together. The guess was the filesystem's one rename lock, and it was wrong.

## The stall

`experiments/staging/blocked_stacks.py` samples the kernel stacks of blocked threads. The stalls begin when the 24 caches have dirtied a
tenth of the machine's memory, about 12 GB, and the kernel writes it all back. A discard then queues behind those writes. That happens twice
in a run, and not always with a loss, so the runs below made it permanent: `lab --samples 48` on 24 workers, beside a loop of
`dd bs=1M count=6000 conv=notrunc,fdatasync`. One run each, on the dedicated machine.

| Version | Makespan, s | Samples of `mkdir` and `stat` that wait for a directory's lock | Of `rename` |
| --- | --- | --- | --- |
| 49122b2 | 63.8 | 2,956 | Under 221 |
| 690eeed | 93.9 | 13,004 | 293 |
| `rmdir` while the directory is still open | 105.7 | 6,688 | Under 671 |

The lock was that of the worker's own `executions` directory, in which the next command must create its directory. Two things held it:

- `rmdir` frees the directory's block, and so waits for the discard, before it unlocks the parent. With a descriptor still open, `close`
  does that instead. Alone, this gained nothing.
- The supervisor and, 0.25 s later, the worker both deleted an execution's directory. Normally the supervisor had long finished. Behind
  writeback it had not, and no blocked thread seemed to hold the lock. The explanation is inferred, not traced: the worker's `rmdir`
  spins in `shrink_dcache_parent` until the other process has freed a child. That also fits the workers' CPU time, 342 s on ext4
  against 228 s on tmpfs.

So only the supervisor deletes the directory, and the worker does so only after the supervisor's exit. Nothing that a later command needs
waits for a deletion: while supervisors are busy with discards, the launcher forks more. The failure path also waits for the unmount, which
replaced the truncation of a full disk's files.

| Not built | Why |
| --- | --- |
| Reusing emptied directories | An overlay creates three directories at each mount, so discards would remain. Moving the others takes the rename lock, and a command could tell one from a new one by its size and inode. |
| Skeletons on a tmpfs | An overlay's work directory must share the upper one's filesystem, and that holds the outputs. |
| No overlay without a shared layer | The mount points would be more directories than the overlay's own. |

Three alternating runs of `run.py lab --samples 160 --seed 3 --workers 24 --slots 1` on the dedicated machine:

| | 49122b2 | 2531f90 |
| --- | --- | --- |
| Time, s | 89.6, 82.2, 82.7 | 81.9, 81.6, 81.2 |
| Workers' CPU, s | 320, 249, 276 | 222, 214, 215 |
| Commands' and supervisors' CPU, s | 583, 498, 518 | 483, 483, 469 |
| Discards | 122,000, 106,000, 124,000 | 231,000, 228,000, 230,000 |

That equals the time on a tmpfs, with twice the discards still. 2531f90 also has [reused supervisors](large-worker.md) and flushes of held
outputs; with those flushes alone, `lab` took 85.1-93.3 s. The single deleter was not timed alone, nor beside `dd`.

## Interrupted calls

`sched_getaffinity` and `sysinfo` are still answered by the supervisor, and a signal can end either with `EINTR`. Detecting that
took a second thread, and also counted calls that the kernel had repeated or whose process was killed. Without restarts, each such
false alarm would discard a whole execution, so the detection is gone. An interruption depends on timing and so fails the audit,
unless a script loops until one occurs.

## Memory of vfork children

PSS divides a page among the page tables that map it, and a vfork child uses its parent's, so 310 MB counted twice. `kcmp` would
identify such a child, but kernels and container profiles may lack it. A child counts for nothing if its `statm` equals its
parent's; a forked child's does not, because it inherits no resident page of a file. Each process also counts with the smaller of two
passes, because a child that exits during one pass shows in both its own figure and its parent's.
