# An unfiltered `recvmmsg` stayed incomplete

One full test run failed `test_recvmmsg_is_complete[unfiltered-SOCK_STREAM-4000000]`: sender and receiver were both still running at the timeout of 120 s.
The case then passed 28 times of 28, run in parallel.

**Cause.** Unknown. A short return would explain it, because the receiver then waits for a sender that is blocked. A guess to check first: if a signal ends
`recvmmsg` between two messages, Linux keeps the error for the socket's next call, which would be the tracer's continuation.

**Open.** No fix was tried. That one case is a non-strict expected failure, with the same workload and timeout.
