import pytest

from forerun.messages.peer import Demand
from forerun.messages.worker import PartitionKey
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


def list_overloaded_moves(task_count, task_rates, peer):
    """Return the moves of an overloaded owner of KEYS that produces task_rates[i] tasks in second i."""
    planner, moves = HandoverPlanner("own"), []
    for check_index in range(4 * len(task_rates)):
        now = check_index / 4
        planner.record_progress(dict.fromkeys(KEYS, task_count // 2), now, 0, True, now)
        moves.append(planner.plan_move({"peer": peer}, now))
        task_count -= task_rates[int(now)] // 4
    return [move for move in moves if move]


@pytest.mark.parametrize(("slow_s", "is_move_expected"), [(1, False), (5, True)])
def test_only_a_sustained_slowdown_moves_a_partition_to_a_busy_peer(slow_s, is_move_expected):
    peer = Demand(10, {1: 250_000}, utilization=1, task_cost_s=40e-6)
    task_rates = [25_000] * 5 + [5000] * slow_s + [25_000]
    assert bool(list_overloaded_moves(400_000, task_rates, peer)) == is_move_expected


@pytest.mark.parametrize(("task_count", "is_move_expected"), [(250_000, False), (500_000, True)])
def test_partition_moves_to_an_idle_peer_only_if_the_gain_exceeds_the_takeover_time(task_count, is_move_expected):
    assert bool(list_overloaded_moves(task_count, [25_000] * 8, Demand(0, {}))) == is_move_expected


def test_scheduler_that_has_just_lost_a_partition_declines_offers():
    planner = HandoverPlanner("own")
    planner.record_progress(dict.fromkeys(KEYS, 1000), 0, 0, True, 0)
    planner.record_progress({KEYS[0]: 1000}, 10, 0, True, 10)
    assert not planner.accept_offer(11)
    assert planner.accept_offer(15)
