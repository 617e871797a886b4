"""A scheduler that hangs with its connection open must not keep a worker's capacity."""

from math import inf

from forerun.messages.worker import Demand, DemandKey, PartitionKey, Rank
from forerun.worker.slots.grants import GRANT_TIMEOUT_S, GrantTable
from forerun.worker.slots.queue import ExecutionQueue
from forerun.worker.slots.units import UnitTable

FIRST, SECOND = (
    Demand(DemandKey(Rank(0, stage, 0), PartitionKey(1, stage), False, 1, 0), 0, inf, False) for stage in (1, 2)
)


def test_grant_times_out_although_a_message_has_crossed_it():
    now = 0
    table = GrantTable(1, 1000, UnitTable({}), [], ExecutionQueue(1), lambda: now)

    def collect_granted_demands():
        frames = {}
        if table.is_update_due(now, []):
            table.add_grants(frames)
        return [grant.demand for frame in frames.values() for grant in frame if grant.demand]

    for scheduler, demand in ("hung", FIRST), ("live", SECOND):
        table.add_scheduler(scheduler)
        table.set_demands(scheduler, [demand])
    assert collect_granted_demands() == [FIRST.key]

    table.set_demands("hung", [FIRST])  # Sent before the grant arrived.
    while not (granted := collect_granted_demands()) and table.check_at < 2 * GRANT_TIMEOUT_S:
        now = table.check_at

    assert granted == [SECOND.key]
    assert now >= GRANT_TIMEOUT_S
