# Exits of children shortened a write of a multithreaded program

A model-run check of [tracing](tools-job-mixes-two-versions.md) had one thread write 5 MB to a slow pipe while children exited and other threads
made traced calls. The truncated output committed. The ignored SIGCHLD woke the writer, but another thread took the signal, so the writer returned
without the stop at which the tracer completes its call. The first design had taken that race for rare. A thread that leaves any ptrace stop takes
pending signals, which makes it common.

Linux sends SIGCHLD for a tracee only when its tracer reaps it. The supervisor now peeks at each event, and before it reaps a child it traps those
threads of the parent that run or write. A trap is always reported, so their writes are completed. Trapping all threads was rejected, because it would
restart every timeout of `epoll_wait`. Each event costs one more system call, which was not measured.

[A later fix](tracer-shortens-transfers.md) covers the signals of other processes, and calls such as `sendfile`.

Test: `test_exits_of_children_do_not_shorten_a_write_beside_other_threads` in `tests/unit/executor/test_tracing.py`.
