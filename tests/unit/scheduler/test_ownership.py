from collections import Counter
from itertools import count, repeat
from types import SimpleNamespace

import pytest

from forerun.scheduler.ownership import (
    DISCONNECTED_TIMEOUT_BEATS,
    GOSSIPING_TIMEOUT_BEATS,
    RECOVERY_BEATS,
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
    for sequence in range(-RECOVERY_BEATS, HEARTBEAT.sequence + 1):
        tracker.record_contact("b", connected=False)
        exchange_heartbeat(tracker, Heartbeat(HEARTBEAT.incarnation, sequence, HEARTBEAT.worker_count))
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


def test_closed_connection_does_not_shorten_the_timeout_after_a_start():
    tracker = OwnershipTracker("a", 1, ["a", "b"])
    assert count_beats_until_lost(tracker, repeat(None)) == SILENT_TIMEOUT_BEATS


def test_closed_connection_does_not_shorten_the_timeout_after_an_outage_of_the_stores(tracker):
    tracker.build_heartbeat(4)
    assert count_beats_until_lost(tracker, repeat(HEARTBEAT)) == SILENT_TIMEOUT_BEATS


def test_restarted_peer_keeps_its_partitions_while_its_workers_connect(tracker):
    assignments = Assignments(1, [Assignment(SimpleNamespace(limits=(), key=0), [Ownership("b", 2, 4)])])
    for sequence in range(100):
        assert not exchange_heartbeat(tracker, Heartbeat(3, sequence, sequence // 4), worker_count=600)
        assert not tracker.predict_claims(assignments)


def test_restarted_peer_is_lost_if_no_further_workers_connect(tracker):
    heartbeats = (Heartbeat(3, sequence, sequence % 2) for sequence in count())
    assert count_beats_until_lost(tracker, heartbeats) == 2 + GOSSIPING_TIMEOUT_BEATS


NAMES = [f"scheduler-{index:02}" for index in range(16)]


def map_claimants(owners, lost_names, job_key=0):
    """Return the claimant of each partition, and require that none has two."""
    assignments, claimants = Assignments(1, [Assignment(SimpleNamespace(limits=(), key=job_key), owners)]), {}
    for name in sorted(set(NAMES) - set(lost_names)):
        tracker = OwnershipTracker(name, 1, NAMES)
        for lost_name in lost_names:
            tracker.record_departure(lost_name, 1)
        for claim in tracker.find_claimable(assignments):
            assert claimants.setdefault(claim.partition, name) == name
    return claimants


@pytest.mark.parametrize("job_key", range(5))
@pytest.mark.parametrize("lost_count", [1, 5, 11])
def test_lost_partitions_are_spread_and_keep_their_claimants_while_claims_arrive(lost_count, job_key):
    owners, lost_names = [Ownership(name, 1, 1) for name in 2 * NAMES], NAMES[:lost_count]
    claimants = map_claimants(owners, lost_names, job_key)
    assert len(claimants) == 2 * lost_count
    assert 2 + max(Counter(claimants.values()).values()) <= -(-len(owners) // (len(NAMES) - lost_count))
    for partition in sorted(claimants, reverse=True):
        owners[partition] = Ownership(claimants.pop(partition), 1, 2)
        assert map_claimants(owners, lost_names, job_key) == claimants


def test_one_differing_name_changes_only_the_claimants_of_its_own_partitions():
    complete, reduced = (map_claimants([Ownership()] * 32, lost_names) for lost_names in ([], NAMES[:1]))
    assert {complete[index] for index in complete if complete[index] != reduced[index]} == {NAMES[0]}


def test_lost_partition_goes_to_a_scheduler_without_one():
    owners = [Ownership(name, 1, 1) for name in NAMES[:-1] + NAMES[1:3]]
    assert map_claimants(owners, NAMES[:1]) == {0: NAMES[-1]}


def test_peer_that_reaches_a_minority_of_stores_is_lost(tracker):
    peer = OwnershipTracker("b", 2, ["a", "b"])
    tracker.record_contact("b", connected=True)
    assert any(exchange_heartbeat(tracker, peer.build_heartbeat(4 + index % 2)) for index in range(100))
    peer.record_heartbeats({})
    assert not exchange_heartbeat(tracker, peer.build_heartbeat(4))
