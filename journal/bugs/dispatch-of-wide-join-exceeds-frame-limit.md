# A wide join was dispatched for ever

A model-run check of the scheduler's core found this. A join read 110 inputs of 9,900 files with long paths. Every worker that was
sent it closed its connection, which also interrupted other jobs, and the execution was reissued without using a retry.

**Cause.** The inputs' listings took more than 1 GiB, the limit of a frame. Only the receiver checked that limit. It had been
chosen for inline inputs, and no limit of a job bounds the listings. A batch of large commands, a worker's inventory, a report and
a step's messages to a peer were not bounded either.

**Fix.** On the connections of schedulers and workers, a message of over 64 MiB travels in fragments, and has no limit. That is one
rule in `net/framing.py` for every present and future message. Splitting each kind of message would have needed a protocol for
each, and a limit on listings would have failed a job that the documented limits admit. Requests to stores keep their limit of
64 MiB, which the sender checks. The launches of a log entry and a listing of checkpoints have their own bounds.

**Cost.** Such a message is still encoded and decoded in one piece, on the event loop, and needs a few times its size in memory.
The time was not measured. The job above succeeds.

**Tests.** `test_scheduler_receives_a_frame_of_over_one_gibibyte_and_the_next` in `tests/unit/net/test_connection.py`, and
`tests/unit/net/test_framing.py`.
