# Confining and killing commands

[One sandbox](one-sandbox.md) has replaced unconfined commands, the masks and the launcher's copy of `/etc`. 2a12099 has their code.

A speculative command may read garbage, so it must have no side effect, and a rollback must end its whole process tree.
All figures come from a shared 32-core VM whose load average varied between 1 and 150. Compare them only within a table.

The sections up to "Reducing the overhead" describe the first design, with one bubblewrap for each execution. "A
long-lived launcher" replaced it.

## Killing the tree

The starting point was bubblewrap with `--unshare-all --die-with-parent`. Its tracker reports two problems: the
parent-death signal is armed late (containers/bubblewrap#633), and it fires when the parent *thread* exits (#692). A
rollback kills commands that have just started, so the first problem would be routine here.

The test sent SIGKILL to bubblewrap and closed its stdin 0-15 ms after launch, 150 times for each design.

| Design | Commands that ran to completion anyway |
| --- | --- |
| `--die-with-parent` alone | 66 |
| A shell as PID 1 that kills the command at end of file on stdin (chosen) | 0 |

End of file is a state, not an event, so it cannot be missed. In both designs 4 idle bubblewrap children stayed behind,
without ever starting the command. A cancellation therefore closes stdin and does not signal bubblewrap. The worker's
death within that window can still leave one idle process. One thread starts each command and outlives it, which avoids
the second problem.

`--as-pid-1` also makes bubblewrap exit only after the namespace is empty. Without it, a background process still ran
after bubblewrap had exited in 18 of 60 launches. Output collection depends on this: with no process left, nothing can
replace a checked file with a symbolic link or change it after it is hashed. The expected cost did not appear (12.1-12.9
ms with the option, 12.6-12.7 ms without).

For unconfined commands, killing the process group was rejected untried, because `timeout` and `setsid` leave it. A
Python subreaper has the same contract as the shell. It makes unconfined commands *slower* than confined ones, 41 ms
against 22 ms in the table below. That is accepted for a mode that is off by default.

## Overhead

The target is 25 ms per execution. Medians of 60 interleaved launches of an empty script, at a load average of 20:

| Variant | ms |
| --- | --- |
| bash alone | 3.3 |
| bubblewrap and `/bin/true` | 15.4 |
| bubblewrap and bash | 17.6 |
| With a bash supervisor (first version) | 22.3 |
| With a dash supervisor (chosen) | 20.5 |
| First version without the `/etc` mounts; the network namespace; the IPC namespace | 21.2; 21.4; 22.2 |
| Unconfined, with the Python subreaper | 41.2 |

No single option matters, so none was dropped. Around the process, staging took 1.3 ms, collection 0.5 ms and deleting the
directory 1.6 ms (7.8 s after a 40,000-input join). Deletion now runs in the background after a success. Together with
the dash supervisor, alternating runs went from 82, 44 and 35 ms to 45, 37 and 31 ms per execution, at load averages
above 100. Starting the next sandbox in advance would hide the rest but save no CPU, and was not built.

On a cluster, `benchmarks/commands.py overhead` gave 24.6-29.3 ms in 8 runs with the machine 10-30% busy, and 29-93 ms
with it saturated. That misses the target. Of 31 ms in a slot, the sandboxed process took 25 ms, the worker 5.6 ms and the
wait for the next execution 0.3 ms. A minimal bubblewrap launch took 16.4 ms then and 12.6 ms on the idle machine, where
the benchmark has not been run.

## Memory limits

A worker has no root and may run inside a batch system's cgroup, so it creates none. `RLIMIT_AS` applies per process and
counts address space, of which a JVM reserves far more than it uses. The worker samples `/proc` every 100 ms instead,
and so misses shorter peaks.

| Listing a tree among 471 processes | CPU per sample |
| --- | --- |
| psutil's `children(recursive=True)` | 14.3 ms |
| List `/proc` and inspect only new pids (chosen) | 0.6 ms |

`/proc/PID/task/TID/children` would be cheaper still, but this kernel lacks it. A sum of RSS counts forked pages once per
process, so an excess is confirmed with PSS before the kill.

## No comparison rules

Tools stamp dates into their outputs, and rules that ignore such lines are a common request. They would release bytes
that no audit compared, and a recomputed output would no longer have its committed digest. The sandbox removes the
differences that it can (path, user, hostname, environment, thread count, input dates), and the failure report locates
the rest.

## Reducing the overhead

`strace -f` distorted the timings, so the timeline came from `perf record --switch-events`. Two consecutive executions
took 34-36 ms each: 4 ms to load bubblewrap and clone, 9-10 ms for the mounts, 3-4 ms for dash, 3 ms for bash, 4-5 ms of
teardown and 10 ms in the worker between the two processes. In that gap, the background deletion of the previous directory
contended for the GIL with staging. The launch already used `vfork` (0.7 ms).

Each variant ran batches of 7 sequential executions on one executor, in random order, for 30-60 rounds at load averages
of 13-31. Each gain is one such run's median of the paired differences. Their interquartile range was 2-8 ms, and two
copies of the same code differed by 0.15 ms.

| Change | Gain, ms | Decision |
| --- | --- | --- |
| Reuse the monitoring threads | 1.0, 1.2 | Kept, although it adds only 0-0.4 ms to the next change |
| Delete the directory after 10 ms | 2.4, 2.4 | Kept |
| Both, the baseline of the rows below | 2.4, 2.8, 3.2 | |
| Hold `/proc/PID/ns/mnt` open, so that the unmount happens after the result | 1.2, 1.3 (prototype), 1.0 | Kept |
| Do not write `passwd`, `group` and `hosts` (an upper bound for sharing them) | 0.3, 0.3 | Within the noise |
| Stage and collect on the event loop | 1.5, 1.2 | Rejected: a stalled disk would block the loop |
| Drop three `/etc` mounts | 1.1, 1.1 | Rejected: programs under `/usr` link to them |
| `LANG=C` | 0.9 | Rejected: it changes the outputs of commands |

The namespace reference keeps no process alive, and bubblewrap still exits only after the PID namespace is empty. The
prototype read the pid from a pipe given to `--info-fd`. The final version polls a memfd instead: after the worker's
death, a write to the pipe would kill bubblewrap with SIGPIPE before it released its child.

`benchmarks/commands.py overhead` was too noisy to confirm the total of about 4 ms, and the target is still not shown to
be met. Alternating runs, in ms:

| Load average | Before | First two changes | All three |
| --- | --- | --- | --- |
| 10-30 | 31.1, 41.2, 40.3, 34.1, 30.2 | 30.7, 43.2, 34.4, 32.4, 27.4 | 33.6, 37.3, 33.7, 27.4, 23.9 (prototype) |
| 21-81 | 34.7, 62.0, 43.6, 54.4 | | 26.0, 71.8, 45.9, 47.4 |

## A long-lived launcher

Three correctness problems needed mount calls that bubblewrap does not offer:

- Its mounts stay slaves of the host's, so a filesystem mounted later below a job's mount arrived writable.
- Under a root worker, the command's user id is 0 on the host, and `/proc/sys` checks only that.
- [Staging](command-staging.md) needs a mount for each file. bubblewrap took 4.4 s for 1,000 and 81 s for 2,900, and
  accepts 9,000 arguments.

A Python helper for each execution would have added an interpreter's start-up. Instead bubblewrap starts one Python
*launcher* in a user namespace, and the launcher forks a supervisor for each execution. The supervisor gets new PID,
mount, network and IPC namespaces and builds a root on a tmpfs. One recursive `mount_setattr` makes all of it read-only
and private atomically, which raises the kernel requirement from 5.3 to 5.12. The supervisor then detaches the host's
root, drops every capability, becomes non-dumpable and starts bash. End of file on its socket still kills the tree.

bubblewrap now does little more than `unshare`. It stays because hosts that restrict user namespaces allow them by
program, and their administrators have allowed that one.

Median wall time of `Executor.run_request`, with both versions running at once at a load average of 20:

| Case | One bubblewrap per execution | Launcher |
| --- | --- | --- |
| Empty script, 300 runs (bash alone: 2.6 ms) | 27.4 ms | 14.7 ms |
| The same, unconfined, 100 runs | 37.1 ms | 13.3 ms |
| A worker's first command, one run | 42 ms | 101 ms |

The supervisor is requested before staging and waits for its command, so starting it one execution earlier needs no
change to the protocol. The launcher exits after 30 s without a command.

The first version had a fault that a process per execution cannot have: where mounts are private, as in most
containers, the launcher's mount table goes stale, and a job would have seen the empty directory under a new mount.
The worker now polls `/proc/self/mounts` before each launch and replaces the launcher after a change.

A late mount could have stayed visible under Landlock, but Landlock does not cover `chmod` and is optional in kernels.
It was not tried. Masking only `/proc/sys` leaves `sysrq-trigger`, `irq` and whatever a driver adds, so all of `/proc`
is read-only.

## /etc

Debian's FastQC exited 0 without its HTML report, because `/etc/fastqc` was not on the list of visible entries. No such
list can be complete. Mounting `/etc` and masking what is not world-readable fails open: `passwd` replaces
`/etc/shadow` by a rename, which detaches the mask, and a root worker's command can then read it. The launcher copies
the world-readable entries to a tmpfs instead (about 1,200 entries and 3 MB here), and rescans at most every 2 s.

## Preparing a supervisor before its slot is free

A supervisor now completes its sandbox and waits for one byte, so a slot covers only the script and the two messages.
`experiments/sandboxes/compare.py` compares that with a bubblewrap that waits on `--block-fd`. One run on one shared core at a
load average of 83, so only the ratios mean much:

| Design | From the start to the result, ms | Per execution back to back, ms |
| --- | --- | --- |
| Bare bash | 2.3 | 2.6 |
| bubblewrap started in advance | 6.2 | 20.5 |
| A prepared supervisor of the launcher (chosen) | 5.8 | 17.6 |

They are close. The launcher stays because staging and interception need it.

CPU samples from `perf record`, in ms per execution with one mounted input, at load averages of 65-200. Each is one run.

| Change | Before | After |
| --- | --- | --- |
| `open_tree` and `chroot` instead of `pivot_root`, which visits every thread of the host | 3.2 in that call | 0.1 |
| Reuse a scratch directory and its untouched temporary directories | 7.6 in the worker | 5.1 |

A sandbox without mounted inputs kept `pivot_root`, so that its commands could create user namespaces, until
[a profile](sandbox-cpu.md) showed its price. The launcher and the
supervisor still take 8.8: page faults after the fork 2.2, Python 2.0, new namespaces 1.2. A supervisor that served many
commands would avoid most of that, but would keep its capabilities while they run. It was not built.

## One core

`python -m benchmarks.executor slot` runs commands with a mounted input on one slot and one core. A supervisor's exit, the
collection of its outputs and the next sandbox all ran just when the next script started its processes. They now wait about 20 ms.
For a script that sleeps 80 ms, the slot time beyond bare bash fell from 21.0-21.5 ms to 0.6-2.5 ms (three alternating runs at a
load average of 80; the delays were not timed separately here).

That moves CPU time and saves none: about 6 ms in the worker, 3 in the launcher and 12 in the supervisor per execution, under
`perf`. The thread that detects lost calls added 0.3-0.6 ms, and `LD_BIND_NOW` with a single malloc arena took back 0.1-0.3. A
supervisor that served many commands was rejected again: a command could lower its limits for the next one.
