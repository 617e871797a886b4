"""Incidents, the bounded history, and the stores' rules for writing it."""

from functools import reduce
from itertools import pairwise

import pytest
from msgspec.structs import replace

from forerun.client.status.notices import describe_incidents
from forerun.messages.status import SchedulerStatus
from forerun.monitoring.history import (
    MAX_INCIDENTS,
    MAX_POINTS,
    Observation,
    Point,
    decode_history,
    encode_history,
    extend_history,
)
from forerun.monitoring.incidents import Incident, assess_health
from forerun.monitoring.recorder import JobRecorder
from forerun.sink.records import JobRecord, StoreStatus

JOB = JobRecord("job", 7, "name", b"", b"", 1000, 2, True, "running", 1, submit_s=0.5, submitted_at=0)
PAUSED = object()
WORKERS = [f"worker-{index}" for index in range(600)]


def create_observation(time, counts=(), *, down=(), lost=None, responsive=(), since=0, run=1, mismatches=0):
    """down holds the indices of unreachable stores, and lost maps workers to the time of their loss."""
    stores = [StoreStatus(f"store-{index}", "", "unreachable" if index in down else "ready") for index in range(3)]
    absences = {name: time - lost_at for name, lost_at in (lost or {}).items()}
    scheduler = SchedulerStatus("scheduler", [], list(responsive), [], 0, lost_workers=absences)
    return Observation(
        Point(time, *counts), run, mismatches, assess_health(stores, ["scheduler"], [scheduler], time), since
    )


def build_history(observations):
    return reduce(extend_history, observations, decode_history(JOB, b""))


def record_with_three_stores(observe, duration_s):
    """observe(store index, time) returns an Observation, PAUSED, or None while that store is dead."""
    recorders, data = [JobRecorder(JOB) for _ in range(3)], b""
    for time in range(1, duration_s):
        for index, recorder in enumerate(recorders):
            if (observation := observe(index, time)) is None:
                recorders[index] = JobRecorder(JOB)
            if observation in (None, PAUSED):
                continue
            recorder.add_observation(JOB, observation)
            if not observation.health.has_outage:
                recorder.apply_stored_history(data)
            if recorder.is_write_due(index, time):
                data = encode_history(recorder.build_history())
    return decode_history(JOB, data)


def test_history_is_bounded_and_keeps_its_ends_and_its_peak():
    history = build_history(create_observation(time, (time, 999 if time == 1234 else 1)) for time in range(50_000))
    times = [point.time for point in history.points]
    assert MAX_POINTS // 3 < len(times) <= MAX_POINTS
    assert {0, 1234, 49_999} <= set(times)
    assert all(0 < later - earlier <= 1024 for earlier, later in pairwise(times))


def test_repeated_losses_of_every_worker_displace_no_other_incident():
    observations = [create_observation(1, down=[2]), create_observation(2, mismatches=1)]
    for time in range(100, 1100, 100):
        observations += [create_observation(time, lost=dict.fromkeys(WORKERS, time))]
        observations += [create_observation(time + 20, responsive=WORKERS)]
    history = build_history(observations)
    assert history.incidents[:2] == [Incident("store", "store-2", 1, 2), Incident("input-mismatch", "", 2, 2)]
    assert (len(history.incidents), history.dropped_incident_count) == (MAX_INCIDENTS, 6002 - MAX_INCIDENTS)
    assert len(encode_history(history)) < 10_000
    notice = describe_incidents(history.incidents)[-1]
    assert (notice.text, notice.ended_at) == ("600 workers lost: worker-0, worker-1, worker-2 and 597 more", 1020)


def test_worker_stays_lost_after_the_schedulers_have_forgotten_it():
    observations = [create_observation(5, lost={"a": 3}), create_observation(9), create_observation(50, responsive="a")]
    assert build_history(observations[:2]).incidents == [Incident("worker", "a", 3)]
    assert build_history(observations).incidents == [Incident("worker", "a", 3, 50)]


def test_gap_is_an_outage_unless_the_job_had_ended():
    first = create_observation(5)
    assert build_history([first, create_observation(90, since=88)]).incidents == [Incident("outage", "", 5, 90)]
    assert build_history([first, create_observation(90, since=88, run=2)]).incidents == [Incident("retry", "", 5, 90)]


def test_surviving_store_records_a_long_outage():
    def observe(index, time):
        if 23 <= time < 1000:
            return create_observation(time, down=[0, 1]) if index == 2 else None
        return create_observation(time, since=1000 if time >= 1000 and index < 2 else 0)

    assert record_with_three_stores(observe, 1020).incidents == [
        Incident(kind, node, 23, 1000) for kind, node in [("outage", ""), ("store", "store-0"), ("store", "store-1")]
    ]


def test_stores_that_were_paused_repeatedly_leave_the_recording_to_the_other():
    pauses = [range(23, 30), range(35, 42), range(47, 54)]

    def observe(index, time):
        if any(time in pause for pause in pauses):
            return create_observation(time, down=[0, 1]) if index == 2 else PAUSED
        return create_observation(
            time, since=max(each.stop if each.stop <= time and index < 2 else 0 for each in pauses)
        )

    assert record_with_three_stores(observe, 80).incidents[0] == Incident("outage", "", 23, 54)


def test_store_that_waits_for_dead_ones_is_no_fault():
    stores = [StoreStatus(name, "", "no quorum" if name == "c" else "unreachable") for name in "abc"]
    assert [fault.node for fault in assess_health(stores, [], [], 0).faults] == ["", "a", "b"]
    electing = [StoreStatus(name, "", "no quorum") for name in "abc"]
    assert [fault.kind for fault in assess_health(electing, [], [], 0).faults] == ["outage"]


@pytest.mark.parametrize("end", [25, 29, 36, 47, 500])
def test_isolated_store_does_not_record_the_others_as_down(end):
    def observe(index, time):
        return create_observation(time, down=([0] if index else [1, 2]) if 23 <= time < end else [])

    assert record_with_three_stores(observe, end + 20).incidents == [Incident("store", "store-0", 23, end)]


def test_store_whose_clock_is_behind_stops_writing_the_history_of_an_ended_job():
    recorder = JobRecorder(JOB)
    recorder.apply_stored_history(encode_history(build_history([create_observation(12, [1000])])))
    recorder.add_observation(replace(JOB, state="succeeded"), create_observation(10, [1000]))
    assert recorder.is_finished and not recorder.is_write_due(0, 3600)
