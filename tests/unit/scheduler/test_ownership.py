from itertools import count, repeat
from types import SimpleNamespace

import pytest

from forerun.scheduler.ownership import (
    ADOPTED_TASKS_PER_BEAT,
    ADOPTION_WINDOW_BEATS,
    DISCONNECTED_TIMEOUT_BEATS,
    SILENT_TIMEOUT_BEATS,
    UNREACHABLE_TIMEOUT_BEATS,
    OwnershipTracker,
)
from forerun.sink.records import Assignment, Assignments, Heartbeat, Ownership

HEARTBEAT = Heartbeat(incarnation=2, sequence=1, worker_count=4)


def exchange_heartbeat(tracker, peer_heartbeat, worker_count=4):
    """Return whether the peer counts as lost."""
    tracker.build_heartbeat(worker_count)
    return tracker.record_heartbeats({"b": peer_heartbeat}) == ["b"]


def count_beats_until_lost(tracker, heartbeats):
    return next(index for index, each in enumerate(heartbeats, 1) if exchange_heartbeat(tracker, each))


def list_claimable(tracker, owners):
    assignments = Assignments(1, [Assignment(SimpleNamespace(limits=(), key=0), owners)])
    return [claim.partition for claim in tracker.find_claimable(assignments)]


@pytest.fixture
def tracker():
    tracker = OwnershipTracker("a", 1, ["a", "b"])
    exchange_heartbeat(tracker, HEARTBEAT)
    return tracker


def test_each_unowned_partition_has_one_claimant():
    claims = [list_claimable(OwnershipTracker(name, 1, list("abc")), [Ownership()] * 5) for name in "abc"]
    assert claims == [[0, 3], [1, 4], [2]]


def test_restarted_scheduler_claims_only_its_previous_incarnations_partitions(tracker):
    assert list_claimable(tracker, [Ownership("b", 2, 1), Ownership("a", 99, 1), Ownership("a", 1, 1)]) == [1]


@pytest.mark.parametrize(
    ("is_connected", "beat_count"), [(False, DISCONNECTED_TIMEOUT_BEATS), (True, SILENT_TIMEOUT_BEATS)]
)
def test_partition_of_a_silent_owner_is_claimed_after_the_timeout(tracker, is_connected, beat_count):
    tracker.record_contact("b", is_connected)
    assert count_beats_until_lost(tracker, repeat(HEARTBEAT)) == beat_count
    assert list_claimable(tracker, [Ownership("b", 2, 1)]) == [0]


@pytest.mark.parametrize(("incarnation", "factor"), [(HEARTBEAT.incarnation, 2), (3, 1)])
def test_timeout_doubles_only_after_a_takeover_from_a_live_process(tracker, incarnation, factor):
    count_beats_until_lost(tracker, repeat(HEARTBEAT))
    returned = Heartbeat(incarnation, 2, 4)
    assert not exchange_heartbeat(tracker, returned)
    assert count_beats_until_lost(tracker, repeat(returned)) == factor * DISCONNECTED_TIMEOUT_BEATS


def test_owner_without_workers_is_replaced_only_by_a_scheduler_that_has_some(tracker):
    heartbeats = (Heartbeat(2, sequence, 0) for sequence in count(2))
    assert not any(exchange_heartbeat(tracker, next(heartbeats), worker_count=0) for _ in range(100))
    assert count_beats_until_lost(tracker, heartbeats) == DISCONNECTED_TIMEOUT_BEATS


@pytest.mark.parametrize(("name", "expected_partitions"), [("a", [1]), ("c", [])])
def test_lower_name_takes_the_partitions_of_an_unreachable_owner_of_its_job(name, expected_partitions):
    tracker, owners = OwnershipTracker(name, 1, [name, "b"]), [Ownership(name, 1, 1), Ownership("b", 2, 1)]
    for sequence in range(UNREACHABLE_TIMEOUT_BEATS):
        assert list_claimable(tracker, owners) == []
        exchange_heartbeat(tracker, Heartbeat(2, sequence, 4))
    assert list_claimable(tracker, owners) == expected_partitions
    assert list_claimable(tracker, owners[1:]) == []
    tracker.record_contact("b", connected=True)
    assert list_claimable(tracker, owners) == []


def test_claim_is_predicted_before_the_timeout_and_until_the_owner_is_heard(tracker):
    assignments = Assignments(1, [Assignment(SimpleNamespace(limits=(), key=0), [Ownership("b", 2, 4), Ownership()])])
    tracker.record_contact("b", connected=True)
    for _ in range(DISCONNECTED_TIMEOUT_BEATS):
        assert not tracker.predict_claims(assignments)
        assert not exchange_heartbeat(tracker, HEARTBEAT)
    assert [claim.ownership for claim in tracker.predict_claims(assignments)] == [Ownership("a", 1, 5)]
    tracker.record_contact("b", connected=True)
    assert not tracker.predict_claims(assignments)


@pytest.mark.parametrize(
    ("previous_owner", "elapsed_beats", "is_connected", "expected_beats"),
    [
        (Ownership("a", 1, 1), ADOPTION_WINDOW_BEATS - 1, True, SILENT_TIMEOUT_BEATS + 18),
        (Ownership("a", 1, 1), ADOPTION_WINDOW_BEATS, True, SILENT_TIMEOUT_BEATS),
        (Ownership("a", 1, 1), 1, False, DISCONNECTED_TIMEOUT_BEATS),
        (Ownership(), 1, True, SILENT_TIMEOUT_BEATS),
    ],
)
def test_timeout_is_longer_only_for_a_connected_peer_that_may_be_adopting(
    tracker, previous_owner, elapsed_beats, is_connected, expected_beats
):
    job = SimpleNamespace(limits=(), key=0, task_count=18 * ADOPTED_TASKS_PER_BEAT, partition_count=1)
    new_owner = Ownership("b", 2, previous_owner.epoch + 1)
    for revision, owner in enumerate([previous_owner, new_owner, new_owner]):
        tracker.record_assignments(Assignments(revision, [Assignment(job, [owner])]))
    for index in range(elapsed_beats):
        exchange_heartbeat(tracker, heartbeat := Heartbeat(2, 2 + index, 4))
    tracker.record_contact("b", is_connected)

    assert count_beats_until_lost(tracker, repeat(heartbeat)) == expected_beats


def test_peer_that_reaches_a_minority_of_stores_is_lost(tracker):
    peer = OwnershipTracker("b", 2, ["a", "b"])
    tracker.record_contact("b", connected=True)
    assert any(exchange_heartbeat(tracker, peer.build_heartbeat(4 + index % 2)) for index in range(100))
    peer.record_heartbeats({})
    assert not exchange_heartbeat(tracker, peer.build_heartbeat(4))
