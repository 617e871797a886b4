# A scheduler that reached one store kept its partition

A model-run check of the core found this. A scheduler lost its links to two of three stores. Its job stalled for as long as the cut
lasted, although a second scheduler reached everything. Cutting the third link too caused a failover.

**Cause.** The heartbeat failed for its sender, but the one store recorded it, and peers take the greatest sequence of any store.

**Fix.** A scheduler repeats its heartbeat unchanged until a majority has answered. Requiring the peers to see it on a majority was
rejected: their majority and the sender's may share only one store.

**Cost.** After a failed exchange, the peers count one more missed beat.

**Test.** `test_peer_that_reaches_a_minority_of_stores_is_lost` in `tests/unit/scheduler/test_ownership.py`.
