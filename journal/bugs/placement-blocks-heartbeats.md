# Placement blocked a scheduler's heartbeats on 600 workers

Nights on separate machines found this. Live schedulers were expired in the first burst of launches and after 192 workers were killed, and one loop was blocked for 2.8 s.

**Cause.** One step filled all the grants of the fleet. One check listed every hold of every absent worker. Each test of a slow worker, and each new connection, visited all workers.

**Fix.** Steps and checks do a bounded amount of work and continue in the next one, and the two visits are gone. [fleet-size.md](../fleet-size.md) has the figures.

**Cost.** A scheduler examines at most 8,000 holds of departing workers a second, so their second copies start later.

**Tests.** `tests/simulation/test_fleet_size.py` and `tests/unit/placement/test_registry.py`.
