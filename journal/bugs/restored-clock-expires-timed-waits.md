# Timed waits expire at once under a restored clock

Superseded by the [durable frontier](../durable-frontier.md). 2a12099 has the code that this entry describes.

A model-run check of [recomputation under the original clock](loss-committed-intermediate-with-date.md) found this. A dated command that called
`multiprocessing.Event.wait(10)` failed when it was recomputed after a restore, and so did its consumer. No wrong output can result, because a recomputation must match its digest.

**Cause.** The tracer shifts reads of the time of day, but not absolute deadlines. Libraries build relative timeouts from both, as in `sem_timedwait`.

**Fix.** The tracer converts each absolute deadline on the real-time clock: of the futex calls, `clock_nanosleep`, POSIX timers, timer descriptors and message queues. A timer's clock comes from `/proc`.
Changing the caller's structure was rejected, because threads may share it. The call gets a copy below the stack's red zone, and its register is restored at the exit, which precedes any restart.

**Cost.** Two ptrace stops for each such call, only under a restored clock. Not measured.

**Tests.** `test_timed_wait_lasts_its_timeout_under_an_earlier_clock` and `test_wait_ends_at_its_deadline_under_an_earlier_clock`. Message queues and `futex_waitv` have none.
