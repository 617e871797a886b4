import pytest

from forerun.messages.worker import PartitionKey
from forerun.scheduler.handover import HandoverPlanner

KEYS = PartitionKey(1, 0), PartitionKey(1, 1)


@pytest.mark.parametrize(
    ("task_count", "peer_counts", "is_move_expected"),
    [(3000, {}, True), (1900, {}, False), (3000, {PartitionKey(2, 0): 1}, False)],
)
def test_partition_moves_only_to_an_unused_peer_and_only_in_a_long_job(task_count, peer_counts, is_move_expected):
    planner, moves = HandoverPlanner(), []
    for now in range(12):
        planner.record_progress(dict.fromkeys(KEYS, task_count - 100 * now), now)
        moves.append(planner.plan_move({"peer": peer_counts}, now))
    assert [move for move in moves if move] == [("peer", KEYS[0])] * is_move_expected


def test_scheduler_that_has_just_lost_a_partition_declines_offers():
    planner = HandoverPlanner()
    planner.record_progress(dict.fromkeys(KEYS, 1000), 0)
    planner.record_progress({KEYS[0]: 1000}, 10)
    assert not planner.accept_offer(11)
    assert planner.accept_offer(15)


@pytest.mark.parametrize(
    ("own_keys", "peer_keys", "expected_key"),
    [
        ([(2, 0), (1, 0), (1, 1), (1, 2)], [(1, 3)], (1, 0)),
        ([(1, 0), (1, 1)], [(1, 3)], None),
        ([(1, 0), (2, 0), (3, 0)], [(4, 0)], None),
        ([(1, 0), (1, 1), (1, 2)], [(1, 3), (2, 0)], None),
    ],
)
def test_partition_moves_to_a_peer_with_two_fewer_of_its_job_and_in_total(own_keys, peer_keys, expected_key):
    planner, moves = HandoverPlanner(), []
    for now in range(12):
        planner.record_progress({PartitionKey(*key): 3000 for key in own_keys}, now)
        moves.append(planner.plan_move({"peer": {PartitionKey(*key): 1000 for key in peer_keys}}, now))
    assert [move for move in moves if move] == [("peer", expected_key)] * bool(expected_key)
