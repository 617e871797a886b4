# A recomputation under the restored clock exceeded its timeout

Superseded by the [durable frontier](../durable-frontier.md). 2a12099 has the code that this entry describes.

**Found by** a model-run check of the core.

**How it showed.** A dated command with `timeout_s: 15` read the time 3 million times. Its output was lost, every recomputation under the original clock timed out, and its consumer failed, also after `retry`.

**Cause.** Each read is a ptrace stop instead of a call into the vDSO.

**Fix.** Each stop for the clock extends the timeout by 5 ms. Subtracting the tracer's CPU time was rejected unbuilt, because it omits the waits for a core. Dropping the timeout was too, because a blocked command would never end.

**Cost.** A recomputation that polls the time for ever is not stopped. Its original ended on the same inputs.

**A second case.** The same check showed that a minute stamp at the end of a command was not restored on a much slower host. A recomputation now [ends with the original](loss-committed-intermediate-with-date.md#then-the-originals-end-and-its-inputs-times). A clock that runs slower was not tried: it would stretch every timed wait.

**Test.** `test_stops_for_an_earlier_clock_do_not_count_toward_the_timeout`.
