# The stops for quotas and ignored timers made commands fail

[Supervision of processes](../supervision.md) has replaced parts of this; the code is at 2a12099.

A model-run check of the fixes for [deleted files under a quota](full-quota-commits-truncated-output.md) and [ignored timers](tracer-shortens-transfers.md) found four regressions.
Three commands that had taken 1 to 3 s exceeded a `timeout_s` of 8, and one crashed its supervisor.

| Command | Cause | Fix |
| --- | --- | --- |
| 10,000 temporary files of one byte | Each `close` wrote a probe of 4 MiB. | Until 512 KiB have been freed, the probe has 128 KiB, which still shows exhausted inodes. The next large probe grows by the freed bytes, so it fails if the omitted one would have. |
| 50 children that close descriptors 3 to 19,999 | Every `close` stopped. | That part is undone for descriptors above 1,023. |
| A million writes after ignoring SIGALRM | An expired `alarm` counted as armed, so each call stopped twice. | The delivery of SIGALRM after the expiry ends a one-shot timer. A process with one thread needs no such stops at all. |
| SIGSTOP and then SIGKILL of a child | The child moved from its group stop to the new exit stop, where `PTRACE_LISTEN` gives `EIO`. | That error counts like `ESRCH`. `wait4` reports the exit stop next. |

| Option, rejected on paper | Problem |
| --- | --- |
| No probe for a small file | It frees an inode, and it may be small because a large write was refused. |
| Forget a timer by the clock alone | The kernel starts it an unknown time after the tracer has seen the call. |
| Stop only the `close` of an open descriptor | A seccomp filter sees only the number. |
| Extend the timeout for each stop | An endless loop that opens files would outlast it many times. |
| Keep stopping every `close` | Such loops run to `RLIMIT_NOFILE`, which the worker raises to its hard limit. |

That reopened a wrong result for high descriptors, which [has its own fix](deleted-file-escapes-the-quota-probe.md).

**Still open.** By reading, a program with several threads stays slow if it ignores
the signal of an expired POSIX or CPU timer, or of an alarm that it took with `sigwait`.

**Cost.** In one run each on a loaded machine, the temporary files took 6.8 s (4.9 s where no quota is possible), the closing children 7.2 s (0.8 s), and the writes 1.3 s (1.5 s with a cancelled alarm).
The remaining stops are kept, because they prevent a truncated result.

**Tests.** In `tests/unit/executor/test_full_disk.py`, the four after that one. In `test_ignored_signals.py`, `test_ignored_timer_that_can_shorten_no_transfer_causes_no_stops`.
