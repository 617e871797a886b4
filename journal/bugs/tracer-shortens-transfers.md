# An ignored signal shortened a receive, a sendfile or a read of /dev/zero

A model-run check of [tracing](tools-job-mixes-two-versions.md) saw `recv` with `MSG_WAITALL` return one of two bytes when a child exited. Tests written for
the fix showed the same for `send`, `sendmsg`, `sendfile`, `pwritev2`, `recvmsg`, `getrandom` and reads of `/dev/zero` and `/dev/urandom`, which is how `dd`
can write a short file. Linux discards an ignored signal unless its target is traced, and the tracer completed only `write` and `writev`.

The rule is now that every call that would have transferred all its bytes is completed. `launcher/transfers.py` says where each such call has its buffers, and on
which files it is one: a `read` of a pipe, or a `recv` of a datagram, is short by itself, and continuing it would block.

With several threads, the signal may wake one and be taken by another, so that the first returns without a stop. The tracer already trapped such threads before
a SIGCHLD. It now also stops `kill`, `sigqueue` and `pidfd_send_signal`, traps the targets' threads, and keeps them stopped until the signal is sent.
The first version trapped only threads that ran or transferred, and its test failed once on a loaded machine. By reading, a thread that waited for a lock, or was in
another stop, could begin its write in between. Now every thread is trapped, unless that would restart its timeout. A further check
found that this must include transfers on sockets with `SO_SNDTIMEO` or `SO_RCVTIMEO`, which never expired beside exiting children. Sparing those threads
was not enough, because Linux gives the signal to a thread that is not trapped. So beside a timed wait, only running and transferring threads are trapped.

| Option, rejected on paper | Problem |
| --- | --- |
| Keep ignored signals blocked in each tracee | It needs a stop at every `sigprocmask`, `sigaction`, `sigsuspend` and `sigreturn`, to hide the mask. |
| Discard the signal at its sender | The kernel sends SIGCHLD itself, and `sigtimedwait` hides that the target has blocked the signal. |
| Seccomp notifications instead of ptrace | A handled signal then makes `open` and `stat` fail with EINTR. |

Three kinds of transfer were left out at first.

| Transfer | Obstacle | Answer |
| --- | --- | --- |
| `splice` | It is also short if its pipe is empty, and a continuation would block. | `SPLICE_F_NONBLOCK` applies to the pipe and not to the socket, exactly like a call that has moved its first byte. |
| `sendmmsg`, `recvmmsg` | The result counts messages, and the last may be partial. | The tracer completes that message, corrects its `msg_len`, and then continues the vector. |
| Of a 32-bit program | It has other numbers, registers and structures, and `socketcall`. | `launcher/call_conventions.py` converts them. The first version hung in the sandbox, whose filter also stops the continuation. |

Each `kill` costs one more stop, which was not measured.

No call announces the signal of a program's own timer, so no thread can be trapped in time. Trapping when another thread reports the signal was rejected on paper: the woken one has returned by then.
The tracer now stops `alarm`, `setitimer`, `timer_create` and the `sigaction` of the three timer signals. While a process with several threads has a timer whose signal it ignores, its threads stop at the exit of every call,
where a short transfer is completed. At first that [slowed other programs too](quota-and-timer-stops-fail-commands.md).

Not covered, by reading: a program with several threads that ignores a signal of a 32-bit sender or timer, another signal than those three only after its `timer_create`, or the SIGCHLD of a child that stops.

Tests: `tests/unit/executor/test_ignored_signals.py`.
