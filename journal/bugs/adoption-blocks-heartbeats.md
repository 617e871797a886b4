# Live schedulers took each other's partitions

A model-run check of the system's limits found this. After a cold start of the stores, a night's 32 partitions were claimed 76 times in two minutes.

**Cause.** A takeover ran in one call on the event loop that sends the heartbeats, for a time that grows with the partition. So did the decoding of the log, and the verification of all
restored rows when the first snapshot of a remote input arrived. The peers allowed for that with a longer timeout, which was too short and began before the load.
[Another bug](restart-announces-departure.md) gave some schedulers many partitions at once.

**Fix.** A takeover runs [in slices](../sliced-adoption.md), at most 0.1 s in a step. One event verifies at most 4,096 attempts with blobs, and the loader's thread decodes the log. The longer timeout is gone,
so a scheduler that hangs during a takeover is replaced as soon as any other.

**Cost.** An otherwise idle scheduler pauses for 10 to 20 ms after each 0.1 s of adoption. The descendants of a hub are verified over several ticks.

**Tests.** `tests/simulation/test_sliced_adoption.py` and `tests/unit/scheduler/test_log_reading.py`. A quarter of the simulator's seeds run with slices of two items.
