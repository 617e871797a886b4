# Where a short command's CPU time goes

`python -m benchmarks.cliffs commands` took 17 ms of slot time and 25 ms of CPU per execution on a quiet machine, although three
slots alone add under 5 ms to bash. The figures below are for the same job with 1,000 to 2,000 commands, on 6 workers with 2 slots
each. The 32 cores were shared, with 4,800 threads on the host, so compare figures only within a table.

[Reused supervisors](large-worker.md) have since replaced the pool of network namespaces and the permits, and [keep their mounts](command-cost.md).

## The profile

`perf record -g` on the workers and their descendants, in ms per execution. One run each, at load averages of 102 and 43.

| Part | Before | After |
| --- | --- | --- |
| The supervisor | 13.6 | 5.9 |
| - `pivot_root` and `umount`, or the calls that replace them | 3.4 | 0.6 |
| - `mount` and `mount_setattr`, mostly spinning on the mount lock before | 2.5 | 1.0 |
| - `unshare`, and enabling the loopback interface | 1.9 | 0.3 |
| - `clone3`, `wait4` and `setsid`, mostly waiting for the task list's lock before | 1.8 | 0.5 |
| - 500 page faults after the fork | 1.5 | 1.3 |
| - Python | 1.4 | 1.2 |
| The launcher, mostly its fork and page faults | 2.7 | 2.2 |
| The worker, whose code did not change | 5.5 | 4.8 |
| - Python | 3.6 | 2.6 |
| - Creating files and directories on ext4 | 0.4 | 0.9 |
| - Switches between threads | 0.4 | 0.4 |
| bash and grep | 5.0 | 4.4 |

`perf` misses a process's exit and much of a short process. By `getrusage`, a supervisor now takes 7.8 ms until its result and
2.4 ms to exit.

## Two changes

The fork was the first suspect, and wrongly so. `pivot_root` visits every thread of the host while it holds the one lock that all
mount calls need, and the task list's lock, which every fork and exit needs. More sandboxes mean more threads, so each takes longer.

It had been kept because a process in a `chroot` cannot create user namespaces. But Linux only checks that the root directory is
the topmost mount on the namespace's root. So the launcher pivots once, into an empty tmpfs. A supervisor copies its finished tree
with `open_tree`, enters a copy of that empty namespace, and mounts the tree on top. Mounting it on top of the host's root would be
simpler, and was rejected untried: the covered, writable `/proc` would entitle a nested namespace to mount another.

A network namespace costs a kernel thread about as much to destroy as the supervisor to create. The launcher now hands one to a later
supervisor if its processes are gone, it has no socket, and its packet counters are still those of a new one. A command that uses the
loopback interface therefore costs a namespace, as before. One namespace for all commands would let them connect to each other.

Two alternating runs at load averages of 63-72, in ms per execution. Kernel threads include other users' work.

| Version | Slot | Launcher | Supervisor and command | Kernel threads |
| --- | --- | --- | --- | --- |
| Before | 57.4, 51.0 | 3.5, 3.3 | 37.0, 35.7 | 4.3, 3.9 |
| Without `pivot_root` | 30.5, 28.1 | 1.8, 1.7 | 18.5, 18.4 | 2.8, 2.5 |
| Also reusing network namespaces | 30.5, 27.1 | 2.4, 2.3 | 16.9, 17.1 | 1.9, 0.8 |

The first gain grows with the host's threads and concurrent sandboxes. A worker alone on one core should see little of it, which was not measured.

## What did not help

Three runs with all variants at the same time:

| Variant | The worker's CPU, ms | Verdict |
| --- | --- | --- |
| Neither | 6.3, 5.2, 6.2 | |
| Decode the result without waiting for the end of file | 6.0, 5.7, 6.2 | No gain, in slot time either |
| Also a `run_blocking` without chained futures (a prototype that does not wait after a cancellation) | 5.8, 5.1, 6.0 | Within the noise |

py-spy shows no hot spot in the worker. An execution switches to a thread three times, to write a blob, stage and collect.
A prebuilt tree of the system directories would save about 7 of a sandbox's 23 acquisitions of the mount lock. It was not built.

## The queue for the mount lock

Failing commands on 520 slots once left 7,300 processes waiting for the lock. The launcher then began to limit the supervisors that
create their namespaces to 4. Kernel stacks of a run on 96 slots showed that this covered the wrong phase: on average 2 supervisors
waited in `unshare` and 129 in bind mounts, nearly all of which followed the release of the permit. Cancelled executions could still
have accumulated there. The permit now lasts until the sandbox is complete, and is suspended while the worker stages the inputs.

The `failed-commands` case with 1,000 failing commands, on 12 workers with 8 slots each:

| Version | Makespan, s | Peak processes | Peak in uninterruptible sleep |
| --- | --- | --- | --- |
| No limit | 49.4 | 342 | 280 |
| The first limit | 51.6 | 335 | 259 |
| Also the two changes above | 21.4, 18.3 | 305, 351 | 206, 211 |
| The same, later, on a busier host | 32.4, 40.3 | 320, 280 | 188, 165 |
| Also the longer permit, alternating with the previous row | 29.9, 24.5 | 156, 202 | 37, 38 |

At this size the queue stays bounded even without a limit, so these runs do not reproduce the 7,300 processes. The limit itself is
tested with supervisors that block on demand.
