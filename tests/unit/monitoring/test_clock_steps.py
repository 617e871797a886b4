"""A running job's history after a store's clock was a day ahead."""

from math import inf
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from forerun.client.status.monitor import ClusterMonitor
from forerun.monitoring.history import Observation, Point, decode_history, encode_history
from forerun.monitoring.observer import NodeObserver
from forerun.monitoring.recorder import JobRecorder
from forerun.sink.records import PartitionSummary, StoreStatus
from tests.harness.coroutines import run_async
from tests.unit.monitoring.test_history import JOB, build_history, create_observation

DAY_S = 86_400


def record_history(recorder, times, clock_lag_s=0):
    observer = NodeObserver([])
    for now in times:
        health = observer.assess_health([StoreStatus("store-0", "", "ready")], now)
        observation = Observation(Point(now), 1, 0, health, observer.observing_since, max_store_time=now + clock_lag_s)
        recorder.add_observation(recorder.job, observation)
        if recorder.is_write_due(0, now):
            recorder.apply_stored_history(encode_history(recorder.build_history()))
    return decode_history(recorder.job, recorder.stored_data)


def assert_recorded(history, expected_times):
    times = [point.time for point in history.points]
    assert times == sorted(set(times))
    assert set(times) >= set(expected_times)


@pytest.fixture
def recorder():
    observations = [create_observation(5), create_observation(DAY_S + 6, down=[1]), create_observation(DAY_S + 99)]
    recorder = JobRecorder(JOB)
    recorder.apply_stored_history(encode_history(build_history(observations)))
    return recorder


def test_history_that_ends_in_the_future_is_continued(recorder):
    history = record_history(recorder, range(100, 130))
    assert_recorded(history, [0, 5, *range(100, 120)])
    (incident,) = history.incidents
    assert incident.node == "store-1" and incident.started_at <= incident.ended_at < 100


@pytest.mark.parametrize("clock_lag_s", [DAY_S, inf])
def test_store_whose_clock_may_be_behind_changes_nothing(recorder, clock_lag_s):
    expected = decode_history(JOB, recorder.stored_data)
    assert record_history(recorder, range(100, 130), clock_lag_s) == expected


def test_job_that_was_submitted_in_the_future_is_recorded():
    assert_recorded(record_history(JobRecorder(replace(JOB, submitted_at=DAY_S)), range(1, 30)), range(1, 20))


def test_running_store_whose_clock_is_corrected_keeps_recording():
    history = record_history(JobRecorder(JOB), [*range(1, 20), *range(DAY_S + 20, DAY_S + 60), *range(60, 90)])
    assert_recorded(history, [*range(20), *range(60, 80)])


@run_async
async def test_timeline_of_a_job_that_was_submitted_in_the_future_ends_with_its_last_commit():
    recorder = JobRecorder(replace(JOB, submitted_at=DAY_S))
    record_history(recorder, range(1, 30))
    monitor = AsyncMock(**{"sink.read_history.return_value": (recorder.stored_data, 40)})
    job, summaries = replace(recorder.job, state="succeeded"), [PartitionSummary(committed_at=30)]
    assert (await ClusterMonitor._read_history(monitor, job, summaries, None)).recorded_at == 30
