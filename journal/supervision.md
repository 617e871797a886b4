# Supervision follows processes, not lookups

At 2a12099 the tracer stopped a command at every call that names a path, to learn which tools it used. A pipeline of five processes held its slot
70 ms longer than plain bash, and Python took four times as long to start. [Pinned trees](one-sandbox.md) make that knowledge unnecessary. What remains is
to notice the faults that a script can hide and that reach both executions alike: a signal from outside, and a refused write.

All figures are from one 32-core VM at a load average of 25 to 80.

## Can ptrace go?

It costs `interruptions.py`, `transfers.py`, `call_conventions.py` and `ignored_timers.py`, about 550 lines, which only undo its side effects.

| Option | Verdict |
| --- | --- |
| Seccomp notifications alone | A handled signal fails a notified call with `EINTR`: [301 of 2,000 deletions](bugs/full-quota-commits-truncated-output.md) did. They also show no exit of a grandchild. |
| The `oom_kill` counter | On paper: it misses `earlyoom` and an operator, and without a delegated cgroup it blames every command of the host. |
| The process connector, or tracepoints | On paper: they need privileges on the host. |
| Free space above the write rate times the sampling gap | It sees no quota and no refused `fallocate`, and a supervisor without CPU time would reject good executions. |
| ptrace and notifications, as before | Two mechanisms, and code to keep signals from failing the notified calls. |
| ptrace and one filter (chosen) | The tracer also answers `sched_getaffinity` and `sysinfo`. |

My first version traced the shell of `debug` too. But the manual sends users of `strace` and `gdb` there, and a process has one tracer. That shell is untraced again,
and keeps 35 lines of notifications for the machine's size.

The tracer reads x86-64 registers. qemu-user has neither ptrace nor seccomp, and no run under qemu-system was made, so an ARM64 worker refuses commands and says why.

## Signals

The old rule was per command: once it had sent a SIGKILL, set a CPU limit or created a PID namespace, every later kill was excused. The rule is now per process and per signal:
**a signal is external unless it names a sender in the sandbox, or the command has caused that signal for that process.**

| Cause inside the command | Evidence |
| --- | --- |
| `kill` and its kin | The call stops. Its recipients are listed at its exit, while every other stop is deferred, and each has one such signal excused. That covers SIGKILL, which names no sender, and senders outside a nested PID namespace. |
| `ulimit -t` | The process's profiling clock has reached a hard limit that is not the worker's. |
| The end of a PID namespace | Its first process is exiting. |
| `PR_SET_PDEATHSIG` | The thread that forked the process is exiting. |
| A POSIX timer with SIGKILL | It is the only SIGKILL that has an entry in the queue, which `PTRACE_PEEKSIGINFO` reads. |

The third and fourth could be an effect instead of the cause: a parent reads the victim's pipe to its end and exits. So such a process stops at its exit, before it closes its files.
`rt_sigtimedwait` stops at its exit. No filter can select the reads of a signalfd, so a thread that has one for such a signal stops at every call.
A SIGXCPU or SIGXFSZ from a limit that the worker has inherited is the host's, and counts too.

| Mistake | Result |
| --- | --- |
| Forgetting a process's excuse when it is reaped | The supervisor reaps an orphan twice, as tracer and as PID 1. The second time looked like an external kill. |
| Excusing every recipient of a kill | Found by reading: a script whose cleanup kills a child at the end of its pipe excused the outside kill that had ended it. A recipient that already has a SIGKILL is now judged first. |
| Counting every signal | SIGUSR1 and SIGUSR2 are how users talk to a process, and the fault tests' barrier relies on that. No part of a system sends them unasked, and one to all processes ends the worker. They stay exempt. |

Twelve scripts that kill their own processes in races (process groups during forks, nested namespaces, `multiprocessing`, Node.js) ran nine times each without a false alarm.

What cannot be told apart: an outside signal that reaches a process between the command's own signal of that number and its delivery. Linux merges the two, so the process behaves as with its own alone.

**Draining.** Supervisors counted their own SIGTERM as the command's, because a command might have taken its copy with `sigwait`. They no longer need to. `pkill -f forerun` also selects the script's shell, by the path of the
script. The tracer therefore discards a shutdown signal for that shell if the supervisor has the same one pending. Discarding it for every process was rejected: with several threads it can shorten a transfer, and a shutdown would no longer stop the tools.

## Full disks

A disk stays full until something frees space, so a check before every release is exact. Under a possible quota, which includes all of overlayfs, Btrfs and tmpfs, that check wrote 4 MiB for each deletion, and every `close` stopped.

| Option | Verdict |
| --- | --- |
| Stop at the exit of every write | On paper: two stops per call. |
| Add the freed bytes to the next probe | On paper: it misses inodes, and what other commands free. |
| Hold each deleted file, and release on a timer only | On paper: `rm a; make b` would be refused space that plain bash gets. |
| Hold each deleted file, and release in batches (chosen) | A deletion frees nothing, so it needs no check. |

At the stop before a deletion, the supervisor opens the file with `O_PATH`. It checks the disk and closes those descriptors every 100 ms, and once they hold 1 MiB or 256 files. So a file of 1 MiB or more is released at once, after one check.
A file that the command still has open stays held, which a write lease tells in three calls. No `close`, `dup2` or write stops any more, and deleted temporary files are now covered on ext4 too, where only samples had seen them.
The held bytes are also an exact figure for blame. A truncation cannot be held, and is checked if the file has blocks.

The probe is now a `fallocate`. That had been [rejected on paper](bugs/full-quota-commits-truncated-output.md), because ext4 frees such blocks only at its next commit. 1,500 probes in 1.1 s on a journalled ext4 of 600 MB caused no false alarm, on this one kernel.

| Seconds, single runs | Btrfs with a quota of 60 MiB | At 2a12099 | overlayfs on ext4 | At 2a12099 |
| --- | --- | --- | --- | --- |
| Create and delete 1,000 small files | 0.8 | 7.2 | 0.8 | 6.2 |
| Likewise 150 of 2 MiB | 3.2 | 10.3 | 2.6 | 10.4 |
| Truncate a file 1,500 times | 1.9 | 6.1 | 1.1 | 6.1 |

On both, four ways to hide a refused write yielded no result. The kernel had no user quotas to try.

NFS renames a held file, so that its directory cannot be deleted, and most FUSE servers free it anyway. Each execution tries holding once. If that fails, closing calls stop as before, and a placeholder of the same size
stands in for each small deleted file. My first version probed at each deletion there, and 500 deletions on bindfs took 27 s: the C library emulates `fallocate` with a request per block. They take 1.8 s, against 0.4 s in plain bash. NFS was not run.

Costs: the space of a closed temporary file can stay in use for 100 ms, and that of a deleted file which the command made unreadable until the command ends. An `O_NONBLOCK` open of a file that another process is deleting can meet the lease.
Only samples see space that another program frees, or the unmapping of a deleted file on an overlay.

## One machine size

`sysinfo` and two files showed the task's size, and `free`, `nproc --all`, `lscpu` and Node.js the host's. A WDL task that sized its heap from `free` exceeded its limit at every retry.
`/sys` is now generated whole, with a cgroup's limits, and so are `/proc/cpuinfo`, `/proc/stat` and, under `memory_mb`, `/proc/meminfo`.

| Decision | Reason |
| --- | --- |
| All memory is shown as free. | A size that is derived from it is equal in both executions. |
| The idle times in `/proc/stat` grow. | Monitoring scripts divide by their difference. |
| `rseq` is refused. | Allocators index arrays of `possible` processors by the number that it reports. |
| No real affinity, and no FUSE as in LXCFS | [Workers would share cores](command-interception.md), and a command would depend on a server. |

`Cpus_allowed` in `/proc/PID/status` and `sched_getcpu` still show the host: the first has a path for every process, and the second makes no system call.

## Speed

Medians of the time in a slot, beside plain bash in alternation, in three alternating runs of each commit. `python -m benchmarks.sandbox start` measures the same way.

| | Now | At 2a12099 |
| --- | --- | --- |
| `: > out` | -0.8, -0.8 and 0.5 ms more | 28 to 30 ms more |
| A pipeline of five processes | 2.0, 2.6 and 10.3 ms more; in the last, bash itself took 23 ms instead of 12 | 68 to 79 ms more |
| `python3 -c pass` | 0.94 to 1.04 times | 3.9 to 4.5 times |
| Python with eight imports | 0.91 to 0.94 times | 2.0 to 3.4 times |
| Create and delete 1,000 files | 1.8 to 2.4 times | 2.8 to 4.7 times |

The supervisor forks, installs the filter and executes bash before the execution has a slot, and leaves it stopped at its first instruction. Plain bash pays for that itself, which is why some differences are negative. The CPU time is still spent.

The first version stopped at every exit, and the pipeline took 7.1 ms more by the minima. Those stops delay each end of file in a pipeline. With them only where Linux may kill for the command, no look at a parent's threads in a command that has none,
and cheaper reads of memory, it took 1.9 ms more. These three were not measured singly. Each process still has three stops, at its fork, its start and its `execve`, of 40 to 200 µs in the supervisor.
