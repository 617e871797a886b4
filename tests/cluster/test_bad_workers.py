"""A worker that corrupts outputs is quarantined, and the executions of a slow worker are reissued."""

from forerun import Client
from tests.harness.support import find_violations, read_ledger, write_job_file


def run_independent_tasks(client, directory, task_count, sleep_ms):
    """Run a job, check its ledger, and return the report and the workers of the committed attempts."""
    tasks = [{"id": f"task{index}", "synthetic": {"sleep_ms": sleep_ms}} for index in range(task_count)]
    # The job outlasts the others, so that its report counts the executions that were cancelled at their end.
    tasks.append({"id": "last", "inputs": [task["id"] for task in tasks], "synthetic": {}, "audit_delay_ms": 500})
    job_file = write_job_file(directory / "job.jsonl", tasks)
    report = client.wait(client.submit(job_file))
    ledger = directory / f"{report.job_id}.jsonl"
    client.export_results(report.job_id, ledger=ledger)
    assert report.state == "succeeded"
    assert find_violations(job_file, ledger) == []
    return report, {record[role] for record in read_ledger(ledger) for role in ("worker", "auditor")}


def test_corrupting_worker_is_blamed_and_quarantined(start_cluster, tmp_path):
    cluster = start_cluster(workers=6, slots=2, corrupt_rates={"worker-1": 0.5})
    with Client(cluster.directory) as client:
        run_independent_tasks(client, tmp_path, task_count=2000, sleep_ms=5)
        workers = client.get_status().workers
        assert [worker.name for worker in workers if worker.state == "quarantined"] == ["worker-1"]
        assert [worker.name for worker in workers if worker.blame_count] == ["worker-1"]

        report, used_workers = run_independent_tasks(client, tmp_path, task_count=200, sleep_ms=5)
        assert report.audit_failure_count == 0
        assert "worker-1" not in used_workers


def test_executions_of_a_straggler_are_reissued(start_cluster, tmp_path):
    cluster = start_cluster(workers=3, slots=2, slowdowns={"worker-1": 1e6})
    with Client(cluster.directory) as client:
        report, used_workers = run_independent_tasks(client, tmp_path, task_count=100, sleep_ms=10)

    assert report.execution_count > 2 * report.task_count
    assert used_workers == {"worker-0", "worker-2"}
