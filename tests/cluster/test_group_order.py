"""The order "groups" through each interface."""

import pytest

from forerun import Job
from tests.harness.support import TIMEOUT_S, read_ledger, run_forerun

SAMPLE_COUNT = 24
STEP_COUNT = 3


def create_job(**options):
    job = Job(**options)
    for index in reversed(range(SAMPLE_COUNT)):
        sample, inputs = job.create_group(f"s{index}"), []
        for step in range(STEP_COUNT):
            inputs = [sample.add_synthetic(f"step{step}", inputs=inputs, sleep_ms=250)]
    return job


@pytest.mark.parametrize("has_header", [True, False])
def test_first_group_of_the_file_is_released_before_the_last_one_starts(tmp_path, shared_cluster, client, has_header):
    create_job(order="groups" if has_header else "makespan").write(path := tmp_path / "job.jsonl")
    options = [] if has_header else ["--order", "groups"]
    job_id = run_forerun("submit", path, "--cluster", shared_cluster.directory, *options).stdout.strip()
    assert client.wait(job_id, timeout_s=TIMEOUT_S).state == "succeeded"
    client.export_results(job_id, ledger=tmp_path / "ledger.jsonl")
    task_ids = [record["id"] for record in read_ledger(tmp_path / "ledger.jsonl")]
    assert task_ids.index(f"s{SAMPLE_COUNT - 2}/step{STEP_COUNT - 1}") < task_ids.index("s0/step0")
