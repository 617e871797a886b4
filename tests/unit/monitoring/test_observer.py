"""A store's view of the nodes across its own pauses and the schedulers' restarts."""

from forerun.messages.status import SchedulerStatus
from forerun.monitoring.history import Observation, Point, decode_history, encode_history
from forerun.monitoring.incidents import Incident
from forerun.monitoring.observer import LOST_WORKER_EXPIRY_S, NodeObserver
from forerun.monitoring.recorder import JobRecorder
from forerun.sink.records import StoreStatus
from tests.unit.monitoring.test_history import JOB


def create_status(responsive="", lost="", name="scheduler", incarnation=1, uptime_s=60):
    """Each character of responsive and lost names a worker."""
    fields = {"lost_workers": dict.fromkeys(lost, 1), "incarnation": incarnation, "uptime_s": uptime_s}
    return SchedulerStatus(name, [], list(responsive), [], 0, **fields)


def list_store_statuses(down=()):
    return [StoreStatus(f"store-{index}", "", "unreachable" if index in down else "ready") for index in range(3)]


def test_stores_that_are_paused_in_turn_leave_an_outage_and_no_scheduler_fault():
    pauses = [range(10, 41), range(19, 41), range(0)]
    observers, recorders, data = [NodeObserver(["scheduler"]) for _ in pauses], [JobRecorder(JOB) for _ in pauses], b""
    for time in range(1, 70):
        down = [index for index, pause in enumerate(pauses) if time in pause]
        for index in sorted({0, 1, 2}.difference(down)):
            observer, recorder = observers[index], recorders[index]
            # A query that began before the pause ends after it, before the queued reports are read.
            stores = list_store_statuses([0] if (index, time) == (1, 41) else down)
            if health := observer.assess_health(stores, time):
                recorder.add_observation(JOB, Observation(Point(time), 1, 0, health, observer.observing_since))
            observer.record_status(create_status(), time)
            if len(down) < 2:
                recorder.apply_stored_history(data)
                if recorder.is_write_due(index, time):
                    data = encode_history(recorder.build_history())

    assert decode_history(JOB, data).incidents == [
        Incident("store", "store-0", 11, 41),
        Incident("outage", "", 20, 41),
        Incident("store", "store-1", 20, 41),
    ]


def test_survivor_that_is_ready_last_after_an_outage_is_no_fault():
    observer, nodes = NodeObserver([]), set()
    for time, states in enumerate([("unreachable", "no quorum")] * 3 + [("ready", "no quorum"), ("ready", "ready")]):
        stores = [StoreStatus(name, "", states[name == "survivor"]) for name in ("a", "b", "survivor")]
        if health := observer.assess_health(stores, time):
            nodes |= {fault.node for fault in health.faults}
    assert nodes == {"", "a", "b"}


def test_worker_stays_lost_across_restarts_until_it_returns_or_expires():
    observer = NodeObserver(["scheduler"])
    observer.record_status(create_status("abcd"), 1)
    observer.record_status(create_status("ab", lost="c"), 2)  # d has drained.
    assert observer.list_forgotten_workers(2) == []

    observer.record_status(create_status(incarnation=2, uptime_s=0), 10)
    assert observer.list_forgotten_workers(10) == []
    observer.record_status(create_status("a", incarnation=2), 20)
    expected = [Incident("worker", "b", 2), Incident("worker", "c", 1)]
    assert observer.assess_health(list_store_statuses(), 20).faults == expected

    observer.record_status(create_status("ab", incarnation=3), 30)
    assert observer.list_forgotten_workers(30) == expected[1:]
    observer.record_status(create_status("ab", incarnation=3), 1 + LOST_WORKER_EXPIRY_S)
    assert observer.list_forgotten_workers(1 + LOST_WORKER_EXPIRY_S) == []


def test_worker_that_drains_while_one_scheduler_is_down_is_not_lost():
    observer = NodeObserver(["first", "second"])
    for name in ("first", "second"):
        observer.record_status(create_status("ab", name=name), 1)
    observer.record_status(create_status("a", name="second"), 10)
    observer.record_status(create_status("a", name="first", incarnation=2), 20)
    assert observer.list_forgotten_workers(20) == []


def test_clock_that_is_ahead_is_no_outage():
    for clock_lead_s, expected_kinds in [(30, []), (0, ["outage"])]:
        now, recorder = JOB.submitted_at + 31, JobRecorder(JOB)
        health = NodeObserver([]).assess_health(list_store_statuses(), now)
        recorder.add_observation(JOB, Observation(Point(now), 1, 0, health, now, clock_lead_s))
        assert [incident.kind for incident in recorder.build_history().incidents] == expected_kinds
