# An ignored signal left a gap in the messages of a `recvmmsg`

One full test run failed `test_recvmmsg_is_complete[unfiltered-SOCK_STREAM-4000000]`: sender and receiver were both still running at the timeout of 120 s.
The case then passed 28 times of 28, and was at first only marked as an expected failure.

**Cause.** While a signal is pending, a message with `MSG_WAITALL` ends as soon as the socket is empty, and the kernel goes on with the next one. If bytes arrive in that moment,
they go there. The tracer completed only the last message, so the call returned with too few bytes, and the sender stayed blocked. With a sender of 20 bytes at a time and a signal
every millisecond, most calls had such a gap, in confined commands too. The hung run itself left no data, so this cause is inferred from the equal symptom, a short return.

**Wrong guesses.** That only unfiltered commands were affected. And that the cause was the error that Linux keeps for the socket's next call: the tracer already restarts the continuation that gets it.

**Fix.** Before it continues, the tracer moves the later messages' bytes into the gap and corrects the lengths and the result. `sendmmsg` needs none of this, because the kernel stops at its
first partial message. No other call has several lengths.

Reading the code showed a second hang: with `MSG_WAITFORONE`, an unfiltered command's second message was continued, although only the first may wait.

**Not covered, by reading.** A gap at or before a message with control data, which can end it without a signal too, and `MSG_TRUNC`.

**Tests.** In `tests/unit/executor/test_ignored_signals.py`: `test_recvmmsg_is_complete_if_data_arrives_while_a_signal_is_pending` and
`test_recvmmsg_that_waits_for_one_message_leaves_the_second_short`. The mark is removed.
