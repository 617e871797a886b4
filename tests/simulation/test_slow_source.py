"""Slots run the later steps of the samples that have arrived, while a saturated source delivers the others."""

import random

import pytest

from tests.simulation.jobs import Program, make_command
from tests.simulation.scenarios import finish_job, make_workers, start_cluster
from tests.simulation.slow_source import SlowSource, create_sparse_source

SAMPLE_COUNT = 60
STEP_NAMES = "abcde"
SLOT_COUNT = 8
READS_BYTES = 1 << 20
STEP_DURATION_S = 0.5
WORK_S = 2 * SAMPLE_COUNT * len(STEP_NAMES) * STEP_DURATION_S / SLOT_COUNT


@pytest.mark.parametrize("download_share", [0.6, 1.5])
def test_downloads_overlap_with_later_steps(tmp_path, download_share):
    rng, lines = random.Random(1), []
    for sample in map("s{}".format, range(SAMPLE_COUNT)):
        inputs, fields = [], {"files": {"reads": create_sparse_source(tmp_path / sample, READS_BYTES)}}
        for step in STEP_NAMES:
            program = Program(duration_s=STEP_DURATION_S * rng.uniform(0.5, 1.5))
            lines.append(make_command(f"{sample}/{step}", inputs, program, **fields))
            inputs, fields = [lines[-1]["id"]], {}
    needed_bytes, download_s = 2 * SAMPLE_COUNT * READS_BYTES, download_share * WORK_S
    source = SlowSource(needed_bytes / download_s)

    with source.patch_workers():
        cluster = start_cluster(make_workers(2, slots=SLOT_COUNT // 2), scheduler_count=1)
        elapsed_s = finish_job(cluster, cluster.submit_job(lines))

    assert elapsed_s < 1.15 * max(WORK_S, download_s)
    assert source.sent_bytes < 1.05 * needed_bytes
