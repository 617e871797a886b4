# An unconfined command's partial receive outlasted its socket timeout

[Supervision of processes](../supervision.md) has replaced this; the code is at 2a12099.

A model-run check saw `recv` with `MSG_WAITALL` and a 2 s `SO_RCVTIMEO` return a byte that was sent after 3 s, although no signal arrived.

**Cause.** The unconfined tracer took every short result for a [transfer that a signal had shortened](tracer-shortens-transfers.md), and continued it with a new timeout.

**Fix.** It notes when each call starts, and `may_be_interrupted` accepts the result of one that lasted as long as its socket's timeout.
Accepting every short result on a socket with a timeout was rejected on paper: a signal that another thread takes would then shorten the transfer. The cost was not measured.

**Test.** `test_partial_receive_ends_at_the_timeout_of_its_socket` in `tests/unit/executor/test_ignored_signals.py`.
