import pytest

from forerun.net.messages import PartitionKey
from forerun.net.peer_messages import Demand
from forerun.scheduler.handover import HandoverPlanner

KEYS = PartitionKey(1, 0), PartitionKey(1, 1)
FAST_PEER = Demand(10, {1: 20_000}, utilization=0.3, task_cost_s=100e-6)


@pytest.mark.parametrize(
    ("utilization", "slot_utilization", "backlog_start_s", "expected_move"),
    [(0.95, 0.3, 0, ("peer", KEYS[0])), (0.95, 0.95, 0, None), (0.5, 0.3, 0, None), (0.95, 0.3, 3, None)],
)
def test_partition_moves_only_if_its_busy_scheduler_keeps_leaving_slots_idle(
    utilization, slot_utilization, backlog_start_s, expected_move
):
    planner = HandoverPlanner("own")
    for now in range(5):
        remaining_counts = dict.fromkeys(KEYS, 100_000 - 2000 * now)
        planner.record_progress(
            remaining_counts, utilization * now, slot_utilization * now, now >= backlog_start_s, now
        )
    assert planner.plan_move({"peer": FAST_PEER}, now) == expected_move
