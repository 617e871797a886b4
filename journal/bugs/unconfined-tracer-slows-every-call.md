# An unconfined shell loop exceeded its timeout

[Supervision of processes](../supervision.md) has replaced this; the code is at 2a12099.

A measurement after [tracing every call](pins-unconfined-program-mixes-versions.md) showed this regression. Bash reads a pipe byte by byte, and each call stopped twice.

A seccomp filter had been rejected for two reasons.

| Reason | Answer |
| --- | --- |
| It needs `no_new_privs`, which disables `sudo`. | Not with `CAP_SYS_ADMIN`, and it costs nothing if the operator has set that flag. The worker uses a filter exactly where Linux allows one. |
| It cannot be removed, and fails the calls of a process from which the tracer detaches. | The tracer first makes that thread install a second filter, whose notifications have precedence. They also report its programs, which were unpinned before. |

Seconds for `seq 20000 | while read x; do :; done` under a supervisor alone, in three alternating runs on a loaded 32-core machine:

| Untraced, one run | With the filter | Without |
| --- | --- | --- |
| 0.10 | 0.10 to 0.15 | 18 to 30 |

Writes still stop, because their errors show a full disk: with an `echo` for each line, one run took 4.4 s. The first version installed the filter before the child's
handshake, whose write then failed, so every command ran untraced.

| Option, rejected on paper | Problem |
| --- | --- |
| Notifications for every process | A handled signal fails a waiting call with EINTR, and a tracer cannot tell that from a real interruption. Now only detached processes have that risk. |
| Syscall user dispatch, which needs no privileges and can be turned off | It exempts one range of addresses, not call numbers. |
| Set `no_new_privs`, and start privileged programs from the supervisor | They would have another parent, session and limits. |

So an unprivileged worker that must allow `sudo` still stops at every call. That no longer fails a task that needs no privileges: after a timeout with at least 500 stops a second, the worker repeats the script
once with `no_new_privs` and a filter. Starting that way would repeat the side effects of each script with `sudo`, but one that has timed out starts again anyway. If the repetition is about to execute a privileged
program, it is killed and the timeout stands. This costs one timeout for each such execution, and a command without `timeout_s` stays slow (`test_stops_at_every_call_do_not_cause_a_timeout`).

The `EINTR` of a detached process stays open. Linux waits interruptibly until the supervisor has received a notification, and only a tracer can restart the call, but a debugged process has another tracer.
Adding `SA_RESTART` to its handlers would keep signals from ending its reads. The supervisor is not told of a withdrawn notification, so it cannot discard the execution either.

After a FUSE mount the tracer could stay attached and only defer its lookups. A prototype passed `test_handled_signal_does_not_fail_a_lookup_of_a_detached_process`, but a command that read from its own FUSE server
under a timer then hung until its timeout, and finished without the prototype. By reading, the tracer examines the file of an interrupted call, while the server's reply waits in a stop. It also opens a thread's program and
checks the file of a refused write. Each such lookup would have to be avoided, and a debugged process would keep the bug, so the prototype was undone.

A detached process's own filter with `SECCOMP_RET_TRACE` would silently lose to the
notifications, so it is refused, and `strace --seccomp-bpf` fails. Plain `strace`, `gdb` and LeakSanitizer ran.

Tests: `test_reads_do_not_stop` and `test_command_that_uses_ptrace_starts_once` in `tests/unit/executor/test_unconfined_programs.py`.
