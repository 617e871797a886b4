"""A worker that answers pings while writes to its disk block."""

import pytest

from tests.simulation.executor import HANG_DURATION_S
from tests.simulation.jobs import Program, make_command
from tests.simulation.scenarios import count_attempts, finish_job, make_workers, start_cluster


def hang_after_command(request, *_arguments):
    yield 0.1
    request.slot.release()
    yield HANG_DURATION_S


@pytest.mark.parametrize("duration_s", [0.1, 4])
def test_execution_that_hangs_after_leaving_its_slot_is_duplicated(duration_s):
    cluster = start_cluster(make_workers(4, slots=1), tick_interval_s=0.1)
    cluster.nodes["worker-0"].executor.run_request = hang_after_command
    job = cluster.submit_job([make_command(f"a-{index}", [], Program(duration_s=duration_s)) for index in range(2)])

    cluster.run_until(lambda: not job.is_running, timeout_s=30)

    finish_job(cluster, job)
    assert set(count_attempts(job).values()) == {1}


def test_execution_that_finishes_slowly_is_not_duplicated():
    cluster = start_cluster(make_workers(4, slots=1), tick_interval_s=0.1)
    executor = cluster.nodes["worker-0"].executor
    run_request = executor.run_request

    def finish_slowly(*arguments):
        result = yield from run_request(*arguments)
        yield 3
        return result

    executor.run_request = finish_slowly
    job = cluster.submit_job([make_command(f"a-{index}", [], Program(duration_s=0.1)) for index in range(2)])

    assert finish_job(cluster, job) > 3
    assert len(cluster.executions) == 4
