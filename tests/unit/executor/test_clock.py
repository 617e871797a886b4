"""The clock of a recomputation that has a start_time."""

import time

import pytest
from msgspec.structs import replace

from tests.unit.executor.harness import create_command

START_TIME = 1_500_000_000
# These call clock_gettime, gettimeofday and time.
COMMAND = "exec > out; date +%s; echo ${EPOCHREALTIME%.*}; perl -le 'print time'; sleep 1; (date +%s)"


def read_times(worker, start_time):
    result = worker.run(replace(create_command(COMMAND), start_time=start_time))
    return list(map(int, worker.read_file(result.output.files[0]).split())), result.command


def test_clock_runs_from_the_start_time_only_in_that_execution(harness):
    worker, now = harness.start_worker(), int(time.time())

    shifted_times, _ = read_times(worker, START_TIME)
    times, record = read_times(worker, 0)

    assert all(START_TIME <= each < START_TIME + 60 for each in shifted_times)
    assert shifted_times[0] < shifted_times[3]
    assert now <= record.started_at < min(times) + 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="absolute deadlines are not shifted")
def test_timed_wait_lasts_its_timeout_under_an_earlier_clock(worker):
    script = "import multiprocessing as m, time; t = time.monotonic(); m.Event().wait(3); print(time.monotonic() - t)"
    result = worker.run(replace(create_command(f"python3 -c '{script}' > out"), start_time=START_TIME))
    assert float(worker.read_file(result.output.files[0])) > 2.9
