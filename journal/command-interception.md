# Intercepting a command's system calls

[Supervision of processes](supervision.md) has replaced this; the code is at 2a12099.

The first two sections are superseded by [a real directory](real-directory.md): no write is intercepted, and nothing restarts.

Two kinds of wrong result survived the first differential test, and both came from telling a program something by a side
channel. The worker learned of a refused write by searching stderr for "Read-only file system", so `exec 2> log` hid it
and an empty directory was released. A JVM learned its size from `JAVA_TOOL_OPTIONS`, and announced that in the output of
`java -version 2>&1`.

## Writes to mounted inputs

Only the last two options were built. The others were rejected on their known behaviour.

| Option | Problem |
| --- | --- |
| An overlay over the source directory, with the file bound from it | Copy-up handles writes, but a hard link still crosses mounts. The upper directory cannot be on NFS or in a container's overlay. |
| Overlay data-only layers, which allow any metadata | Without privileges they need a very recent kernel. |
| A pool of writable copies, each lent to one execution | A copy of each reference per slot, and none is possible for a large in-place file. |
| `LD_PRELOAD` | Misses static and Go programs, and needs a C library for each libc. |
| ptrace | Every signal and fork passes through Python, and debuggers and LeakSanitizer stop working. |
| Search stdout and stderr | A script can hide the message. |
| seccomp user notification (chosen) | See below. |

A filter passes each call that could change a file to the supervisor, which resolves the path. If that lies on a read-only
mount in the working directory, the command starts again with a copy. Otherwise the call continues. The kernel's
documentation warns that this is no security mechanism, because the path can change in between. Confinement does not rest
on it: the mount is still read-only.

Copying the file while the call waits would save the restart, but descriptors that are already open would keep the old
content. A restart has no such case. After three restarts, every file up to 16 times that size is copied, so a loop over
1,000 files does not restart 1,000 times.

Files up to 64 KiB were a copy and a read-only mount. They are now only a copy, so most small tasks have no mount and
intercept no write.

Known costs:

- Each `open` for writing takes about 50 µs longer (20,000 appends in 1.22 s instead of 0.28 s, at a load average of 130).
- A program that opens a large file for writing and never writes, as SQLite does, causes a copy.
- A signal whose handler lacks `SA_RESTART` can make an intercepted `open` return EINTR. Under 1,000 alarms a second,
  270 of Perl's 20,000 opens did. The audit was first relied on to catch a program that hides the error, but one that only
  reports *whether* an open failed gave the same wrong answer three times of three. See the next section.
- A 32-bit process has other call numbers, so its first call restarts the command with copies. io_uring is refused.
- The ARM64 call numbers were not run.

## Interrupted calls

The kernel numbers a filter's notifications consecutively, so an interrupted call leaves a gap. The first rule counted only a
gap between two calls of one thread that was no shell. It missed a process whose last call was the interrupted one.

| Option | Problem |
| --- | --- |
| Force `SA_RESTART` on every handler | Breaks timeouts by `alarm`. |
| ptrace stops, which no signal interrupts | Ignored signals then interrupt other calls. |
| Intercept `exit_group`, to attribute a gap to a live process | That call can then fail too. |
| Count every gap (chosen) | Also restarts a command whose call the kernel would have repeated. |

Only the last was built. A thread of the supervisor makes one intercepted call before the script and one after its last process,
so no gap is invisible. Shells had been exempt because a loop with `< <(...)` left a gap in 3 runs of 8, and a gap meant copying
every input. Now the command first restarts with its mounts, until the lost time exceeds that of copying at 200 MB/s.

## The size of the machine

| Option | Problem |
| --- | --- |
| `JAVA_TOOL_OPTIONS`, `JDK_JAVA_OPTIONS` | Each prints a notice, and helps only Java. |
| Imitated cgroup files | A JVM finds them through `/proc/self/mountinfo`, which is empty when inputs are mounted. |
| A real CPU affinity | Workers on one host would pin their commands to the same cores. |
| Intercept the `write` of the notice | It would keep the heap at 75%, but depends on how one program prints. |
| Answer `sched_getaffinity` and `sysinfo`, and cover two files (chosen) | A JVM's default heap falls from 75% to 25% of `memory_mb`, as in a container. |

The last option also sizes `xz -T0` and `sort`. `sched_setaffinity` succeeds without effect, or a program that restored
the reported mask would pin itself to core 0.

A filter needs `no_new_privs`, which would break `sudo` in an unconfined command. Those keep the variable, and fail if the
notice appears in an output.

## Review of the confinement

The launcher was compared with the bubblewrap per execution of db27b0b, namespace by namespace. One weakness was new:
all commands of a launcher share a user namespace, and so the user keyring, in which one command could leave data for
the next. The filter now refuses the three keyring calls. A host without seccomp notifications, or a 32-bit program in a
task without mounted inputs, still has that channel. The shared UTS and cgroup namespaces cannot be changed without
capabilities.
