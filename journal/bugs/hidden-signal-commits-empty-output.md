# A hidden signal committed an empty output

[Supervision of processes](../supervision.md) has replaced parts of this; the code is at 2a12099.

Found by a model-run check of commands. As Slurm does at a time limit, each process of two workers got SIGTERM. A caller in a process substitution died, both scripts exited with 0,
and the job succeeded with an empty output. So it did with a cleanup trap and `grep ... || true`, and with a SIGKILL to the caller alone, as on two equal hosts without enough memory.

**Cause.** Only the script's exit status showed a signal. A fault that hits both executions alike passes the audit.

**Fix.** An execution yields no result once SIGTERM, SIGINT, SIGHUP or SIGKILL has reached it from outside. Its traps get 0.5 s. There are two witnesses.

| Witness | Covers |
| --- | --- |
| The supervisor gets the signal itself. In a sandbox, a sender's id of 0 tells that from the command's `pkill python`. | A shutdown, also without tracing. |
| The tracer sees a delivery, or a death by SIGKILL, although the command has not caused that signal. | A single process. |

Linux does not name the sender of a SIGKILL, so the tracer notes which signals the command sends or requests with `PR_SET_PDEATHSIG`. A process with a limit of CPU time or a PID namespace from
the command is exempt, as is every process once one is detached or 32-bit. In doubt the result stands, because a working command would otherwise fail each time.

| Option, rejected on paper | Problem |
| --- | --- |
| Discard after any death by these signals | `timeout` and watchdogs send them in working scripts. |
| Compare `oom_kill` in `/proc/vmstat` | It misses `earlyoom` and an operator's `kill`. |

A model-run check of the first version found three working scripts that failed in every attempt: an unconfined `pkill -s 0`, which reaches the supervisor, a `timer_create` with SIGKILL, and the SIGHUP of `TIOCNOTTY`.
The sender's id is now compared with the command's processes, and a timer's signal is noted. It also found that a CPU limit of the worker itself exempted every process; only the command's own limit does now.

A second check found that this comparison took any sender that had exited, such as `/bin/kill`, for an untraced unconfined command's own. A shutdown then committed an empty output again.
The launcher now keeps these signals pending, and such a sender counts as external if the launcher has one (`test_shutdown_by_a_sender_that_has_exited_yields_no_result`).
Counting it as external in every case was rejected: an untraced `pkill -s 0` would fail. It still does on a worker whose launcher has survived such a signal, until the worker restarts.

**Still open.** A signal to single processes that are exempt or take it with `sigwait`, or whose command is untraced or has sent the same signal (`test_hidden_kill_that_may_be_the_commands_own_yields_no_result`,
`test_hidden_kill_in_a_nested_pid_namespace_yields_no_result`, `test_hidden_signal_that_sigwait_takes_yields_no_result`). No fix was tried for the last two. One needs a stop at the exit of each `rt_sigtimedwait`,
and the other the state of a namespace's init at the time of the kill.
An untraced, unconfined command also misses a shutdown that has one sender for each process and reaches the launcher last (`test_shutdown_that_signals_the_launcher_last_yields_no_result`).

**Cost.** A command that would have recovered from such a signal is repeated. `PR_SET_PDEATHSIG` and a `tgkill` with SIGKILL stop; that was not measured.
A SIGTERM to all of forerun's own processes, as from `pkill -f forerun`, discards the running executions instead of draining (`test_signal_to_the_supervisor_alone_leaves_the_result`).
Trusting the tracer alone was rejected on paper: a shutdown that a command takes with `sigwait` would then commit its output.

**Tests.** `tests/unit/executor/test_external_signals.py`.
