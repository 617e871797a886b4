# A cold start of the stores gave most partitions to the slowest schedulers

A model-run night on 72 machines found this: afterwards five of 16 schedulers had 4 or 5 partitions each, and were reported down.

**Cause.** We blamed the failure detector. The first run with a log line for each claim said "scheduler-0 has missed 0 heartbeats". A scheduler restarts when it sees a new generation. It did so by raising an
exception in the task that watches the assignments, which cancelled `serve_forever`, exactly as SIGTERM does. So it told its peers that it was leaving, and each peer that had not yet seen the generation claimed its partitions.
In a later night, the last scheduler to notice tried to claim more than 20 of 32 within 0.2 s.

**Fix.** The end of a generation resolves the future that `serve_forever` awaits, and announces nothing. Each scheduler then claims its own partitions again.

**Cost.** None.

**Test.** `tests/faults/test_scheduler_restarts.py`.
