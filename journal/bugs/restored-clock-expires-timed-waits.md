# Timed waits expire at once under a restored clock

A model-run check of [recomputation under the original clock](loss-committed-intermediate-with-date.md) found this. It is open. A dated command that called
`multiprocessing.Event.wait(10)` failed when it was recomputed after a restore, and so did its consumer. No wrong output can result, because a recomputation must match its digest.

**Cause.** The tracer shifts reads of the time of day, but not absolute deadlines. Libraries build relative timeouts from both, as in `sem_timedwait`.

**Not tried.** Shifting the deadline of `futex` with `FUTEX_CLOCK_REALTIME`, `clock_nanosleep` and the timer calls. The shifted copy must not replace the caller's
structure, and the argument's register must be restored when the call returns or restarts.

**Test.** `test_timed_wait_lasts_its_timeout_under_an_earlier_clock` is expected to fail.
