"""The Python client on a running cluster."""

import asyncio
import os
from hashlib import shake_256

import pytest

import forerun
from forerun import InvalidInputError, Job
from forerun.client.api import PreparedJob
from forerun.job.compile.compiler import compile_tasks
from forerun.workloads.generate import Workload
from tests.harness.support import wait_until


def submit_round_robin(client, tasks, partition_count):
    """Submit tasks so that consecutive ones are in different partitions."""
    partitions = [index % partition_count for index in range(len(tasks))]
    return client.submit(PreparedJob(compile_tasks(tasks, partitions=partitions), compile_s=0))


def run_single_task(client, task_id="a"):
    job = Job()
    job.add_synthetic(task_id)
    return client.wait(client.submit(job)).job_id


def test_results_arrive_once_and_after_their_inputs(client):
    tasks = list(Workload("mesh", samples=20, time_scale=0.0001).generate_tasks())
    inputs_by_id = {task["id"]: tuple(task["inputs"]) for task in tasks}
    delivered = set()

    for result in client.iterate_results(submit_round_robin(client, tasks, 4), published_only=False):
        assert result.id not in delivered
        assert result.record.inputs == inputs_by_id[result.id]
        assert delivered.issuperset(result.record.inputs)
        delivered.add(result.id)

    assert delivered == inputs_by_id.keys()


def test_results_are_readable_while_the_job_runs(client):
    job = Job()
    job.add_synthetic("large", output_bytes=100_000, group="sample")
    job.add_synthetic("unaudited", audit_delay_ms=3_600_000)
    job_id = client.submit(job)

    results = client.iterate_results(job_id)
    result = next(results)
    assert (result.id, result.group) == ("large", "sample")
    assert result.read_bytes() == shake_256(b"large\0").digest(100_000)
    with pytest.raises(forerun.ClusterUnavailableError, match="timeout"):
        client.wait(job_id, timeout_s=0)
    assert client.cancel(job_id) == "cancelled"
    assert list(results) == []


def test_export_restores_files_modes_and_directories(client, tmp_path):
    job = Job()
    job.add_command("a b", "mkdir d; echo true > d/tool; chmod +x d/tool; seq 5000 > d/n; : > e", outputs=["d", "e"])
    (result,) = client.iterate_results(client.submit(job))
    assert result.read_text("d/tool") == "true\n"
    with pytest.raises(InvalidInputError, match="d/tool"):
        result.read_bytes()

    directory = client.export_result(result, tmp_path / "output")
    assert (directory / "d/n").read_text().split() == [str(number) for number in range(1, 5001)]
    (directory / "d/n").write_text("altered")
    (directory / "d/tool").chmod(0o644)
    client.export_results(result.record.job_id, ledger=tmp_path / "ledger", output_directory=tmp_path / "output")

    assert os.access(directory / "d/tool", os.X_OK) and not os.access(directory / "d/n", os.X_OK)
    verification = forerun.verify_ledger(tmp_path / "ledger", tmp_path / "output")
    assert (verification.differences, verification.file_count) == ([], 3)


def test_failed_export_leaves_the_previous_ledger(client, tmp_path):
    job_id = run_single_task(client)
    (tmp_path / "ledger").write_text("previous")
    (tmp_path / "a").write_text("a file where the task's directory belongs")

    with pytest.raises(NotADirectoryError):
        client.export_results(job_id, ledger=tmp_path / "ledger", output_directory=tmp_path)

    assert (tmp_path / "ledger").read_text() == "previous"
    assert sorted(os.listdir(tmp_path)) == ["a", "ledger"]


def test_follow_refuses_a_foreign_ledger_and_leaves_it_unchanged(client, tmp_path):
    ledger = tmp_path / "ledger"
    client.export_results(run_single_task(client), ledger=ledger)
    job_id = run_single_task(client)

    for content in (ledger.read_bytes(), b"notes without a newline"):
        ledger.write_bytes(content)
        with pytest.raises(InvalidInputError, match="cannot resume"):
            client.export_results(job_id, ledger=ledger, follow=True)
        assert ledger.read_bytes() == content


def test_follow_resumes_from_any_prefix(client, tmp_path):
    job_id = submit_round_robin(client, list(Workload("mesh", samples=3, time_scale=0).generate_tasks()), 3)
    ledger = tmp_path / "ledger"
    client.export_results(job_id, ledger=ledger, follow=True)
    content = ledger.read_bytes()

    for length in [0, 3, content.index(b"\n"), content.index(b"\n") + 1, len(content) // 2, len(content)]:
        ledger.write_bytes(content[:length])
        client.export_results(job_id, ledger=ledger, follow=True)
        assert sorted(ledger.read_bytes().splitlines()) == sorted(content.splitlines())


def test_explanation_follows_the_record_across_partitions(client):
    chain = [{"id": str(index), "inputs": [str(index - 1)], "synthetic": {}} for index in range(1, 6)]
    job_id = submit_round_robin(client, [{"id": "0", "synthetic": {}, "audit_delay_ms": 3_600_000}, *chain], 3)
    for task in chain:
        wait_until(lambda task=task: client.explain_task(job_id, task["id"]).task.state == "audited")

    record = client.explain_task(job_id, "5").record

    assert sorted((each.id, each.audited) for each in record) == [(str(index), index > 0) for index in range(6)]


def test_local_cluster_works_inside_a_running_event_loop():
    async def run_notebook_cell():
        with forerun.start_local_cluster(workers=2, schedulers=1) as client:
            return [result.read_bytes() for result in client.iterate_results(run_single_task(client))]

    assert asyncio.run(run_notebook_cell()) == [shake_256(b"a\0").digest(32)]


def test_export_of_several_groups_of_files(client, tmp_path, monkeypatch):
    monkeypatch.setattr("forerun.client.export.files.MAX_STAGED_FILES", 250)
    job = Job()
    for index in range(260):
        job.add_synthetic(f"sample{index}", output_bytes=5000 if index % 10 == 0 else 16)

    client.export_results(client.submit(job), ledger=tmp_path / "ledger", output_directory=tmp_path, follow=True)

    verification = forerun.verify_ledger(tmp_path / "ledger", tmp_path)
    assert (verification.differences, verification.file_count) == ([], 260)
