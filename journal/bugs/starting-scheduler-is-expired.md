# A scheduler that was starting lost its partitions

A model-run check of the system's limits found this, and the logs of a night on 72 machines confirmed it: "has missed 3 heartbeats, was disconnected for 4, and reported 62 workers".

**Cause.** A new scheduler took every peer that it had not connected to yet for one whose connection had closed, and expired it after 0.75 s. A heartbeat with less than half of the best count of workers counted as missed,
although the peer's workers were still connecting. Each scheduler then took the claimants from its own list of live names, by a remainder that changes for every partition when one name differs.

**Fix.** [Three rules](../cold-start-of-schedulers.md#the-failure-detector): for a closed connection, for a starting peer, and for the choice of claimants.

**Cost.** For 5 s after a scheduler's start or an outage of the stores, it replaces a killed peer after 1.75 s instead of 0.75 s. A restarted scheduler that reaches no workers keeps its partitions for 5 s.

**Tests.** `tests/unit/scheduler/test_ownership.py`.
