from random import Random

import numpy as np
import pytest

from forerun.partition.launch.level_window import LevelWindow, measure_ancestry_widths
from forerun.workloads import layers
from forerun.workloads.generate import Workload
from tests.simulation.scenarios import make_workers, start_cluster

WIDTH = 4096


@pytest.mark.parametrize(
    ("select_inputs", "expected_widths"),
    [
        (layers.select_butterfly_inputs, [1, 2, 4, 8, 16]),
        (layers.select_stencil_inputs, [1, 5, 13, 25, 41]),
        (layers.select_mesh_inputs, [1, 16, 256]),
    ],
)
def test_ancestry_widths_are_measured_from_an_eighth_of_each_level(select_inputs, expected_widths):
    def get_inputs(task):
        level, index = divmod(task, WIDTH)
        return [(level - 1) * WIDTH + each for each in select_inputs(Random(task), level, index, WIDTH) if level]

    tasks = [task for task in range(30 * WIDTH) if task % WIDTH < WIDTH // 8]
    widths = measure_ancestry_widths(tasks, set(tasks), get_inputs)
    assert widths[: len(expected_widths)] == pytest.approx(expected_widths, rel=0.2)


def test_the_window_follows_the_verified_levels_and_shrinks_with_the_limit():
    window = LevelWindow(np.array([0, 1, 2, 5, 6], np.int32).repeat(10), [1, 2, 4, 8, 16, 32, 64, 128])
    assert [window.find_last_level(count, 100) for count in (0, 10, 30, 50)] == [5, 6, 10, 12]
    assert [window.find_last_level(10, limit) for limit in (0.5, 5, 1e9)] == [1, 2, 8]
    assert [window.find_last_level(10, limit, extra_attempt_share=0.5) for limit in (5, 100)] == [-1, 6]


def test_a_stencil_across_partitions_runs_four_levels_ahead_of_its_audits():
    """Summing over inputs counts a task of level 3 as having 155 ancestors, where it has at most 43."""
    tasks = Workload("stencil", samples=400, time_scale=0.001).generate_tasks()
    lines = [task | {"audit_delay_ms": 60_000, "synthetic": {"output_bytes": 32}} for task in tasks][: 400 * 9]
    cluster = start_cluster(make_workers(4, slots=16))
    job = cluster.submit_job(lines, partitions=[index % 400 // 200 for index in range(len(lines))])
    cluster.run_for(1)
    assert all(job[f"level4/{index}"].attempts for index in range(400))
    assert not any(job[f"level8/{index}"].attempts for index in range(400))
