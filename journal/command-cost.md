# What one command costs, and what a supervisor can keep

[Pinned trees](roots-and-frontier-figures.md) made `panel` 9% slower than 9f95422, and its commands used 11 to 16 ms more CPU per execution. A trace of the full night
on the dedicated machine then showed where slots were lost: staging took 218 ms per execution on tmpfs with 96 slots, and 30 ms with 16.

Unless it says otherwise, a figure is from a shared 32-core VM at load averages of 10 to 60. There one loop's speed varied threefold between cores, so only
alternating runs compare. The script is `/bin/echo 1 > out`, for which plain bash takes 5.5 to 6.5 ms of CPU time.

## The profile and the roofline

`perf record -g` on a cluster, in ms per execution. It loses a thread's samples from the start of its exit, where the mounts are torn down; `getrusage` gave about 10 ms more in all.

| Part | ms |
| --- | --- |
| Forking the supervisor for bash: the fork 1.4, page faults of both 2.1, the child's Python 0.4, and most of an `execve` of 1.9 that drops its copy | About 5 |
| `mount`, `openat2`, `setns`, `unshare` and `open_tree` | 3.8 |
| The supervisor's Python | 3.9 |
| Directories and files on ext4 | 1.7 |
| Installing the seccomp filter | 0.6 |

The fork had not been among the suspects, and the tracer, which had, was not in this profile. Each primitive alone, in a warm loop:

| Primitive, with its teardown | CPU ms |
| --- | --- |
| `fork` and `execve` of `bash -c :` from the launcher's Python; `posix_spawn` | 6.7; 3.2 |
| One bind; one recursive bind of 41 mounts; a namespace with 61 | 0.08; 0.45; 0.5 |
| A tmpfs, `proc` or `devpts` | 0.13 to 0.15 |
| An overlay, with the directories that it creates | 0.9 |
| A directory; a file | 0.16; 0.06 |
| A thread; a filter of 200 instructions | 0.3; 0.8 |

One namespace, two private filesystems, a thread, a filter and three files make a floor of about 2 ms above bash, without any Python. The code took 20 ms.

## Changes

| Change | Supervisor and command, CPU ms | Before it, in alternation |
| --- | --- | --- |
| Start bash without a fork | 21.5 | 26.6 |
| Also mount the system tree, `/proc` and `/sys` once per supervisor | 17.9 | 26.8 without both |
| Reuse directories, and mount no overlay without a shared file | 17.9, 17.8 | 20.1, 18.8 |
| Copy the system's mounts once, not twice; try holding a deleted file once per supervisor | 18.1, 18.3 | 19.7, 20.1 |
| Also attach `/proc`, `/sys` and `/dev` in the command's namespace, which saves an unmount; fewer calls per directory | 18.9 to 19.3 | 19.6 to 20.1 |

The load differed between the rows. [The end](#results) has the total on a dedicated machine.

### No fork

The child must have its filter and its tracer before bash's first instruction, and `posix_spawn` can arrange neither.

| Option | Verdict |
| --- | --- |
| Filter the execution's thread, and let the child inherit that | A stop without a tracer fails the call, so the supervisor could not delete or kill. |
| A filtered thread that stays, and spawns each shell | On paper it saves the filter's 0.6 ms, and spends half of that on entering and leaving namespaces. It would keep capabilities, and take a process id. |
| `PTRACE_TRACEME` | It cannot listen to a group stop or interrupt a thread. |
| Chain the C library's functions with `makecontext` | No step can check the previous one, so a refused filter would still lead to `execve`. |
| `clone(CLONE_VM)` into `syscall(SYS_pause)`, and make the child's two calls through ptrace (chosen) | It costs five stops. The descriptors, directory and signal dispositions are inherited from the thread. |

The child shares the supervisor's memory, and therefore its dumpable flag. That is set for the one call that attaches, while no command exists in the PID namespace.

The supervisor resets every signal with the raw system call. The C library's `posix_spawn` ignores signal 32 in its child and refuses to restore it, so commands of a worker under `make` had inherited that.

### Templates

Each supervisor has its own mount namespace, in which it builds the system's 34 binds, and `/proc` and `/sys` for each machine size, once. An execution binds each outermost
directory with one call. Keeping the whole root was rejected on paper: the root directory is the overlay, which differs for each execution with a shared file, and mounts cannot be moved onto another.

| What identifies a template | Verdict |
| --- | --- |
| Its sources and destinations | Wrong. A damaged copy is rebuilt at the same path, and the template would show the deleted one. |
| Also the inode of each source | Wrong, found by reasoning. If the host replaces a directory of a live part, Linux detaches the copy that was mounted on it, and the template would show the host's version. |
| The serial number of the tree's plan (chosen) | Every such change already ends the plan. |

A lasting `/proc` keeps its dentries, so a thread takes longer to release its id after `kill` no longer finds it. One test then saw `$$` as 4 instead of 3.
The supervisor now waits with `F_SETOWN`, which fails only once the number is free.

### Directories

An execution created and deleted nine directories, and three more for an input. On an ext4 without a journal and with `discard`, each deletion waits for the disk. Four were the overlay's, which a
command without large inputs needed only to get its mount points from a shared layer.

Now a supervisor keeps one directory. It empties `/tmp`, the working directory and the mount points' parents, and keeps each only if its device, inode flags and extended attributes equal
those of a new one and it has at most one block. It resets modes and times. Anything else is deleted, and if that is a mount point's parent, the supervisor exits.

- The gain in CPU time is only 1 to 2 ms, because checking 16 directories from Python costs half as much as creating them.
- Skipping a directory whose ctime is unchanged would save about 1 ms more. It was not built: the directories that change every time would still need the other check.
- The first version listed the directory through a descriptor from before the execution. Btrfs shows only the entries that precede the `open`, so every second command failed there.
- A `noexec` data directory works only through an overlay, so there every execution still has one.

## The slot

With an idle worker, a script of `panel` holds its slot 0.7 to 1.0 ms longer than plain bash takes. In the full night the slot outlasted the command by 9 to 11 ms, because a slot passed
from one command to the next in three iterations of the worker's loop, each behind whatever else was ready. The callback that reads a result now releases the slot and starts the next script.

Letting bash initialize before it has a slot would save 2 ms more. It was rejected: `$SECONDS` would include the wait.

The [start-up window](slot-pipeline.md#the-start-up-window) also delayed the preparation of a command whose slot was already idle. It now applies only while every slot is busy.
With commands of 0.6 s on 16 slots, three simultaneous pairs ran 21.9, 23.1 and 22.6 a second, against 21.5, 22.2 and 20.7. The ideal is 26.7.

Part of the remaining gap is the scheduler's horizon of at most 0.4 s. Nothing is queued behind a longer execution, so its slot idles for a round trip and the staging. On an overloaded worker with 128 slots,
commands of 0.3 s reached that limit, every queued execution was still being prepared, and half of the slots were idle. Queueing a few long executions was not tried.

At 128 slots, a fifth of the main thread's time went into summing the capacity of the running executions. Without calls, that loop takes 0.43 to 0.56 of the time. The rest of that profile is flat.

A JVM's start took 1.45 times as long as in plain bash, and the tracer was the suspect. But a JVM that sees one processor chooses the serial collector. With `-XX:+UseG1GC` on both sides the
ratio is 1.05, and with the task's machine size on both it is 1.2. What remains is a stop at each `sysinfo` or `sched_getaffinity`, of which its compiler threads make over a hundred.

## The tracer

A process costs its supervisor about 1.1 ms in five stops, a created file 0.2 ms in one, and a deleted file as much. Half of that is Python. Reused buffers and a shorter event loop took the supervisor's
CPU time, in three alternating runs, from 0.62-0.75 to 0.51-0.68 s for 600 processes, from 0.67-1.18 to 0.44-0.84 s for 5,000 created files, and from 0.50-0.64 to 0.37-0.61 s for 3,000 deletions.
A sample of memory now searches descriptors only after a `memfd_create`. That had been a quarter of its 1.2 ms.

No filter can skip the stop at an `open` with `O_TRUNC` of a file that does not exist, and ptrace cannot follow a fork without stopping parent and child.

On tmpfs, Btrfs and overlayfs, which may have a quota, the [probe](supervision.md#full-disks) runs every 100 ms. On tmpfs its 4 MiB cost an execution of `panel` about 11 ms. A benchmark in `/dev/shm` therefore overstates the cost.

## Results

On the dedicated machine, with the first three changes, in one run each:

| | Result |
| --- | --- |
| `panel`, together with changes of placement and of the cache | 169 s instead of 209 s. Its commands used 1,785 CPU seconds instead of 2,620, and the 96 slots waited 1 s for staging instead of 41 s. |
| `short_commands.py forerun` on 9 cores | 677 executions/s at 12.3 ms: supervisors and commands 10.2, workers 1.3, stores 0.5, schedulers 0.25 |
| `short_commands.py xargs` | 1,716 executions/s at 3.5 ms |

850 executions/s would leave 10.6 ms. Of the 6.7 ms that the sandbox adds, about 2 are the floor above, and nearly half is Python on cold caches, with no hot spot.

The finished code ran only on the shared machine, at load averages of 30 to 80:

| `short_commands.py`, three alternating runs | Executions/s | CPU ms |
| --- | --- | --- |
| `xargs` | 664 to 904 | 6.4 to 6.5 |
| HyperQueue 0.27, as nine clusters of its Python package, which has no `hq` binary | 465 to 534 | 16.2 to 19.0 |
| forerun | 346 to 393 | 20.7 to 23.5 |

So HyperQueue is still faster. Its first timing was up to 1 s too long, because its client polls; the benchmark now uses its last output's time.

`benchmarks.sandbox start` gave a pipeline of five processes 10.1 ms in its slot against 9.0 ms, Python 1.04 times plain bash, MultiQC 0.81 and a JVM 1.33. The load fell during MultiQC's ten pairs.

A worker with 128 slots is still bound by its main process: 224 commands a second at 3.9 ms each, where `xargs` runs 410. One run on the dedicated machine, before the changes to the slot,
gave 132 a second at 9.5 ms, against 300 at 2.8 ms for 9f95422. That run was not profiled or repeated. The profile here is flat, so the next step is to plan commands in several processes.

`command_shapes.py` ran once, with 8 slots at load averages of 30 to 120. GNU parallel suffers from that load too, so only the large ratios mean much.

| Shape | forerun, s | GNU parallel, twice each, s | CPU s of commands and workers; of GNU parallel |
| --- | --- | --- | --- |
| 1,000 starts of Python and Perl | 17.5 | 23.4 | 134; 133 |
| 40 outputs of 2,000 files, each read by a consumer | 34.7 | 9.4 | 295; 35 |
| 60 commands that create and delete 3,000 files | 77.3 | 64.0 | 272; 106 |
| 40 commands of 500 processes | 24.0 | 14.6 | 170; 103 |
| 10 joins of 1,500 inputs | 22.0 | 52.4 | 101; 76 |
| 400 sleeps with a long tail | 22.7 | 36.3 | 21; 17 |
| 1,000 commands with a mount each | 32.2 | 26.6 | 84; 37 |

Small files are the worst gap, and it remains. Alone on a worker, such a file costs 0.2 ms at its creation, 0.1 ms each to collect and to cache, and 0.2 ms to stage; the cluster's run took over twice that.
Only packing a directory's small files, from the collection to the consumer, would remove most of it. With a mount each, workers spent about 15 ms on scanning each tree.

FastQC, cutadapt, bwa, Picard, freebayes, bcftools and MultiQC, with the dates removed from their outputs, took 39.1 to 43.2 s for 8 samples on 6 slots. GNU parallel took 55.0 to 82.5 s
to run each level twice, in three alternating runs at load averages of 60 to 80. It used 341 to 382 CPU seconds against 245, probably because its JVMs size themselves for 32 cores.

## The rules in 0.5.0

### Executions on a worker

| Phase | Work | Uses a slot |
| --- | --- | --- |
| Preparing | Waiting for disk space, fetching, staging, starting the sandbox | No |
| Running | The task's processes | Yes |
| Finishing | Hashing the outputs, cleaning up | No |

A worker prepares its queue in order, until one execution per slot, and three more, are ready. The first prepared execution takes the
next free slot. While no slot is idle, preparing and finishing wait for up to 20 ms after a command starts, to leave it the CPU.

The worker's own process only plans a command. A **launcher**, started through bubblewrap, forks **supervisors**, each PID 1
of its own PID and network namespaces. A supervisor stages, runs, hashes and deletes the files of one command at a time, in a
thread with new mount and IPC namespaces and no capabilities. It mounts the system tree once and reuses its emptied directories,
and takes another command only if the last one has left no trace in what they would share. Tasks with `network` have a second launcher, in the host's network.

The supervisor follows the command's processes with ptrace. A seccomp filter stops them only at calls that send or take a signal, free or
preallocate space, or ask for the machine's size. Each signal is attributed to the process that it reaches. A deleted file stays allocated
until the next check of the disk, so no shortage ends unseen.
