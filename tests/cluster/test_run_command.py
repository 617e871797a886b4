"""forerun run and forerun demo, which start their own cluster."""

import json
import signal

import psutil
import pytest

from forerun.machine import get_core_count
from forerun.workloads.generate import Workload
from tests.harness.support import (
    TIMEOUT_S,
    find_violations,
    is_running,
    read_ledger,
    run_forerun,
    start_forerun,
    wait_until,
    write_job_file,
)

CLUSTER_OPTIONS = ["--workers", 2, "--slots", 8, "--schedulers", 2]


def test_run_exports_everything_and_removes_its_cluster(tmp_path, state_directory):
    job_file, report_path, output = tmp_path / "job.jsonl", tmp_path / "report.json", tmp_path / "output"
    Workload("nightly", samples=16, time_scale=0.0002, audit_failure_rate=0.02).write_job_file(job_file)
    exports = ["--ledger", output / "ledger.jsonl", "--output-dir", output]

    run_forerun("run", job_file, *CLUSTER_OPTIONS, "--report", report_path, *exports)

    report = json.loads(report_path.read_text())
    assert (report["state"], report["task_count"], report["committed_count"]) == ("succeeded", 833, 833)
    assert report["submit_s"] > 0 and report["makespan_s"] > 0
    assert report["audit_failure_count"] >= 1 and report["execution_count"] > 2 * 833
    assert 0 < report["tag_bytes"]["p50"] <= report["tag_bytes"]["max"] <= 64
    assert find_violations(job_file, output / "ledger.jsonl") == []
    assert run_forerun("verify", *exports).stdout == "verified 833 commit records and 16 files\n"
    assert list(state_directory.iterdir()) == []


def test_run_of_a_failing_job_exports_the_other_results_and_keeps_its_cluster(tmp_path, state_directory):
    tasks = [{"id": "bad", "command": "echo no such sample >&2; exit 7"}, {"id": "good", "synthetic": {}}]
    job_file = write_job_file(tmp_path / "job.jsonl", tasks)

    result = run_forerun("run", job_file, *CLUSTER_OPTIONS, "--ledger", tmp_path / "ledger", expected_status=1)

    assert "task bad failed" in result.stdout and "no such sample" in result.stdout
    assert [record["id"] for record in read_ledger(tmp_path / "ledger")] == ["good"]
    (directory,) = state_directory.iterdir()
    assert str(directory) in result.stderr


def test_run_keeps_command_results_that_it_did_not_export(tmp_path, state_directory):
    job_file = write_job_file(tmp_path / "job.jsonl", [{"id": "a", "command": "echo 42 > n", "outputs": ["n"]}])

    result = run_forerun("run", job_file, *CLUSTER_OPTIONS)

    (directory,) = state_directory.iterdir()
    assert f"forerun results {directory.name} --cluster {directory}" in result.stderr
    run_forerun("cluster", "up", directory)
    try:
        run_forerun("results", directory.name, "--cluster", directory, "--follow", "--output-dir", tmp_path / "output")
    finally:
        run_forerun("cluster", "down", directory)
    assert (tmp_path / "output/a/n").read_text() == "42\n"


def test_run_gives_its_workers_enough_slots_for_the_largest_task(tmp_path):
    job_file = write_job_file(tmp_path / "job.jsonl", [{"id": "a", "synthetic": {}, "cpus": get_core_count()}])

    assert "succeeded" in run_forerun("run", job_file, "--schedulers", 1).stdout


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        (["missing.jsonl"], "missing.jsonl"),
        (["invalid.jsonl"], "line 2"),
        (["cpus.jsonl", "--slots", "1"], "cpus=2"),
        (["memory.jsonl"], "memory_mb=1000000000"),
        (["mount.jsonl"], "absent' does not exist"),
        (["task-mount.jsonl"], "absent' does not exist"),
        (["job.jsonl", "--workers", "1"], "at least 2"),
        (["job.jsonl", "--speculation", "maybe"], "maybe"),
        (["job.jsonl", "--report", "missing/report.json"], "missing/report.json"),
        (["job.jsonl", "--ledger", "."], "not a regular file"),
        (["job.jsonl", "--ledger", "job.jsonl"], "different paths"),
        (["job.jsonl", "--output-dir", "invalid.jsonl"], "output directory"),
        (["job.jsonl", "--cluster-dir", "."], "not empty"),
    ],
)
def test_run_refuses_invalid_input_before_it_starts_a_cluster(
    tmp_path, monkeypatch, state_directory, arguments, message
):
    monkeypatch.chdir(tmp_path)
    write_job_file(tmp_path / "job.jsonl", [{"id": "a", "synthetic": {}}])
    write_job_file(tmp_path / "invalid.jsonl", [{"id": "a", "inputs": ["b"], "synthetic": {}}])
    write_job_file(tmp_path / "cpus.jsonl", [{"id": "a", "synthetic": {}, "cpus": 2}])
    write_job_file(tmp_path / "memory.jsonl", [{"id": "a", "synthetic": {}, "memory_mb": 10**9}])
    write_job_file(tmp_path / "mount.jsonl", [{"id": "a", "command": "true"}], mounts=[str(tmp_path / "absent")])
    write_job_file(tmp_path / "task-mount.jsonl", [{"id": "a", "command": "true", "mounts": [f"{tmp_path}/absent"]}])

    assert message in run_forerun("run", *arguments, expected_status=2).stderr
    assert not state_directory.exists()


@pytest.mark.parametrize(("command", "signal_number"), [("run", signal.SIGINT), ("demo", signal.SIGTERM)])
def test_interruption_leaves_no_process(tmp_path, command, signal_number):
    job_file = write_job_file(tmp_path / "job.jsonl", [{"id": "a", "command": "sleep 3600"}])
    arguments = [job_file] if command == "run" else ["--samples", 8, "--time-scale", 1]
    with start_forerun(command, *arguments, *CLUSTER_OPTIONS) as process:
        assert any("committed" in line for line in process.stderr)
        descendants = psutil.Process(process.pid).children(recursive=True)
        process.send_signal(signal_number)
        _, stderr = process.communicate(timeout=TIMEOUT_S)

    assert process.returncode == 130 and "Traceback" not in stderr
    assert len(descendants) >= 10
    wait_until(lambda: not any(map(is_running, descendants)))


def test_demo_shows_a_rollback_and_verifies_the_results():
    result = run_forerun("demo", "--samples", 8, "--time-scale", 0.001, *CLUSTER_OPTIONS)

    assert "largest rollback" in result.stdout
    assert result.stdout.endswith("verified 433 commit records and 8 files\n")
