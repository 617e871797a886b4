"""Slots run the later steps of the samples that have arrived, while a saturated source delivers the others."""

import random
from math import inf

import pytest

from tests.simulation.jobs import Program, make_command
from tests.simulation.scenarios import count_running_executions, finish_job, make_workers, start_cluster
from tests.simulation.slow_source import SlowSource, create_sparse_source

SAMPLE_COUNT = 60
READS_BYTES = 1 << 20
NEEDED_BYTES = 2 * SAMPLE_COUNT * READS_BYTES
STEP_DURATION_S = 0.5


def make_samples(directory, step_names, first_inputs=()):
    """Each sample is a chain, whose first step reads a source."""
    rng, lines = random.Random(1), []
    for sample in map("s{}".format, range(SAMPLE_COUNT)):
        inputs, fields = first_inputs, {"files": {"reads": create_sparse_source(directory / sample, READS_BYTES)}}
        for step in step_names:
            program = Program(duration_s=STEP_DURATION_S * rng.uniform(0.5, 1.5))
            lines.append(make_command(f"{sample}/{step}", inputs, program, **fields))
            inputs, fields = [lines[-1]["id"]], {}
    return lines


@pytest.mark.parametrize("download_share", [0.6, 1.5])
def test_downloads_overlap_with_later_steps(tmp_path, download_share):
    lines = make_samples(tmp_path, "abcde")
    work_s = 2 * len(lines) * STEP_DURATION_S / 8
    source = SlowSource(NEEDED_BYTES / (download_share * work_s))

    with source.patch_workers():
        cluster = start_cluster(make_workers(2, slots=4), scheduler_count=1)
        elapsed_s = finish_job(cluster, cluster.submit_job(lines))

    assert elapsed_s < 1.15 * max(download_share, 1) * work_s
    assert source.sent_bytes < 1.05 * NEEDED_BYTES


def test_slots_fill_while_the_first_large_downloads_continue(tmp_path):
    lines = make_samples(tmp_path, "a", ["reference"])
    for line in lines[2:]:
        create_sparse_source(line["files"]["reads"]["path"], 1000 * READS_BYTES)
    program = Program(duration_s=STEP_DURATION_S)
    lines = [make_command("reference", [], program), *lines]
    lines += [make_command(f"s0/b{index}", ["s0/a"], program) for index in range(100)]

    with SlowSource(inf, READS_BYTES * 10).patch_workers():
        cluster = start_cluster(make_workers(2, slots=8), scheduler_count=1)
        cluster.submit_job(lines)
        cluster.run_until(lambda: count_running_executions(cluster) == 16, timeout_s=5)


def test_downloads_longer_than_their_commands_keep_single_slots_busy(tmp_path):
    lines = make_samples(tmp_path, "a")

    with SlowSource(inf, READS_BYTES / (2 * STEP_DURATION_S)).patch_workers():
        cluster = start_cluster(make_workers(2, slots=1), scheduler_count=1)
        elapsed_s = finish_job(cluster, cluster.submit_job(lines))

    assert elapsed_s < 1.15 * len(lines) * STEP_DURATION_S
