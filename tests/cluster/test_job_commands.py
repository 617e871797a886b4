"""The commands that act on a running cluster."""

import json
import os
import pty
import signal
from contextlib import suppress
from functools import partial

import pytest

from forerun import Client
from forerun.workloads.generate import Workload
from tests.harness.support import (
    TIMEOUT_S,
    find_violations,
    read_ledger,
    run_forerun,
    start_forerun,
    wait_until,
    write_gated_job,
    write_job_file,
)

HOUR_MS = 3_600_000
MARKUP_ID = "[bold]x[red]\x1b[2J\x9b"


@pytest.fixture
def run_command(shared_cluster, client):
    def run(*arguments, **options):
        return run_forerun(*arguments, "--cluster", shared_cluster.directory, **options)

    return run


def test_submit_is_idempotent_and_delete_removes_the_job(tmp_path, run_command):
    job_file = write_job_file(tmp_path / "job.jsonl", [{"id": "a", "synthetic": {}}])
    other_file = write_job_file(tmp_path / "other.jsonl", [{"id": "b", "synthetic": {}}])

    (job_id,) = run_command("submit", job_file, "--speculation", "off").stdout.splitlines()
    result = run_command("submit", job_file, "--job-id", job_id, "--speculation", "off")
    assert (result.stdout, result.stderr) == (f"{job_id}\n", "")
    result = run_command("submit", job_file, "--job-id", job_id)
    assert result.stdout == f"{job_id}\n" and "changed nothing" in result.stderr and "speculation off" in result.stderr
    assert "reuses only what" in run_command("submit", job_file, "--job-id", job_id, "--reuse", job_id).stderr
    assert run_command("submit", other_file, "--job-id", job_id, expected_status=2).stdout == ""
    run_command("wait", job_id, "--report", tmp_path / "report.json")

    report = json.loads((tmp_path / "report.json").read_text())
    assert (report["state"], report["speculation"], report["committed_count"]) == ("succeeded", False, 1)
    assert json.loads(run_command("status", job_id, "--json").stdout) == report
    assert json.loads(run_command("results", job_id).stdout)["id"] == "a"
    assert "already succeeded" in run_command("cancel", job_id).stdout
    run_command("retry", job_id, expected_status=2)
    run_command("delete", job_id)
    for command in ("wait", "status", "results", "cancel", "retry", "delete"):
        assert job_id in run_command(command, job_id, expected_status=2).stderr


def test_cancel_keeps_commits_and_retry_resumes(tmp_path, run_command, client):
    job_id = client.submit(write_gated_job(tmp_path))
    wait_until(lambda: client.get_report(job_id).committed_count)
    exports = ["--ledger", tmp_path / "ledger", "--output-dir", tmp_path / "output"]

    result = run_command("wait", job_id, "--timeout", 0.1, "--report", tmp_path / "report.json", expected_status=3)
    report = json.loads((tmp_path / "report.json").read_text())
    assert "timeout" in result.stderr and (report["state"], report["committed_count"]) == ("running", 1)
    assert "did nothing" in run_command("retry", job_id).stdout
    assert run_command("retry", job_id, "--accept-changed-mounts").stdout == f"job {job_id} running\n"
    run_command("delete", job_id, expected_status=2)
    assert "2 tasks are not committed" in run_command("results", job_id, *exports).stderr
    (first_record,) = read_ledger(tmp_path / "ledger")
    run_forerun("verify", *exports, "--partial")
    run_forerun("verify", *exports, expected_status=1)
    run_command("cancel", job_id)
    assert "cancelled: 1 of 3" in run_command("wait", job_id, expected_status=1).stdout

    (tmp_path / "gate").touch()
    assert "`retry` resumes it" in run_command("submit", tmp_path / "job.jsonl", "--job-id", job_id).stderr
    assert run_command("retry", job_id).stdout == f"job {job_id} running\n"
    run_command("wait", job_id)
    run_command("results", job_id, *exports)
    assert read_ledger(tmp_path / "ledger")[0] == first_record
    assert run_forerun("verify", *exports).stdout == "verified 3 commit records and 2 files\n"


def test_follow_resumes_after_a_kill_with_a_torn_line(tmp_path, run_command, client, shared_cluster):
    job_id = client.submit(write_gated_job(tmp_path))
    ledger = tmp_path / "ledger"
    exports = ["--ledger", ledger, "--output-dir", tmp_path / "output"]
    start_following = partial(
        start_forerun, "results", job_id, "--cluster", shared_cluster.directory, "--follow", *exports
    )

    with start_following():
        first_line = wait_until(lambda: ledger.exists() and ledger.read_bytes())
        assert (tmp_path / "output/first/output").stat().st_size == 100_000
        assert "another export" in run_command("results", job_id, "--follow", *exports[:2], expected_status=2).stderr
    ledger.write_bytes(first_line + b'{"id":"gat')
    with start_following() as process:
        wait_until(lambda: ledger.read_bytes() == first_line)
        (tmp_path / "gate").touch()
        assert process.wait(TIMEOUT_S) == 0

    assert [record["id"] for record in read_ledger(ledger)] == ["first", "gated", "last"]
    run_forerun("verify", *exports)


def test_explain_and_status_say_what_a_task_waits_for(tmp_path, run_command, client):
    tasks = [
        {"id": "source", "synthetic": {}, "corrupt_attempts": 1},
        {"id": "reference", "inputs": ["source"], "synthetic": {}, "audit_delay_ms": HOUR_MS},
        {"id": "sample", "inputs": ["source", "reference"], "synthetic": {}},
    ]
    job_id = client.submit(write_job_file(tmp_path / "job.jsonl", tasks, name=MARKUP_ID))
    wait_until(lambda: client.get_report(job_id).committed_count)
    wait_until(lambda: client.explain_task(job_id, "sample").task.state == "audited")

    explanation = json.loads(run_command("explain", job_id, "sample", "--json").stdout)
    assert [(each["id"], each["audited"]) for each in explanation["record"]] == [("reference", False), ("sample", True)]
    assert [(each["state"], each["digest"] is None) for each in explanation["inputs"]] == [
        ("committed", False),
        ("unaudited", True),
    ]
    assert explanation["task"]["digest"] is None
    assert "unverified results in its record: 2" in run_command("explain", job_id, "sample").stdout
    assert "committed\n  attempt 2: worker worker-" in run_command("explain", job_id, "source").stdout
    assert "no task 'other'" in run_command("explain", job_id, "other", expected_status=2).stderr

    assert "wait for audits" in run_command("status", job_id).stdout
    overview = run_command("status").stdout
    assert all(text in overview for text in ("store-2", "scheduler-1", "worker-2", job_id, "wait for audits"))
    assert r"[bold]x[red]\x1b[2J\x9b" in overview


def test_failure_diagnosis_is_printed_as_text(tmp_path, run_command, client):
    tasks = [
        {"id": MARKUP_ID, "command": r"printf '\033[31m[/red] broken\n' >&2; exit 7"},
        {"id": "consumer", "inputs": [MARKUP_ID], "command": "true"},
    ]
    job_id = client.submit(write_job_file(tmp_path / "job.jsonl", tasks))

    result = run_command("wait", job_id, "--report", tmp_path / "report.json", expected_status=1)

    assert r"\x1b[31m[/red] broken" in result.stdout
    assert not {"\x1b", "\x9b"} & set(result.stdout + result.stderr)
    report = json.loads((tmp_path / "report.json").read_text())
    assert (report["failed_count"], report["blocked_count"], report["failures"][0]["id"]) == (1, 1, MARKUP_ID)
    assert "broken" in run_command("explain", job_id, MARKUP_ID).stdout
    assert client.explain_task(job_id, "consumer").task.state == "blocked"
    run_command("results", job_id, "--follow", expected_status=1)


def test_progress_is_a_bar_on_a_terminal_and_plain_lines_otherwise(tmp_path, monkeypatch, client, shared_cluster):
    monkeypatch.setenv("TERM", "xterm")
    job_id = client.submit(write_gated_job(tmp_path))
    wait_until(lambda: client.get_report(job_id).committed_count)
    start_waiting = partial(start_forerun, "wait", job_id, "--cluster", shared_cluster.directory)

    with start_waiting() as process:
        line = process.stderr.readline()
    assert "verified 0  committed 1/3  rolled back 0  ETA" in line and "\x1b" not in line

    primary, secondary = pty.openpty()
    with start_waiting(stderr=secondary) as process, open(primary, "rb", buffering=0) as terminal:
        os.close(secondary)
        screen = b""
        while b"33%" not in screen:
            screen += terminal.read(4096)
        (tmp_path / "gate").touch()
        with suppress(OSError):  # EIO once the process has exited.
            while chunk := terminal.read(4096):
                screen += chunk
        assert process.wait(TIMEOUT_S) == 0
    assert "█".encode() in screen
    assert b"\x1b[?25h" in screen, "the cursor is visible again"


def test_commands_while_nodes_are_down(tmp_path, start_cluster):
    cluster = start_cluster(workers=2)
    location = ["--cluster", cluster.directory]
    workload = Workload("nightly", samples=8, time_scale=0)
    extra_tasks = [
        {"id": "large", "synthetic": {"output_bytes": 3_000_000}},
        {"id": "unaudited", "synthetic": {}, "audit_delay_ms": HOUR_MS},
    ]
    job_file = write_job_file(tmp_path / "job.jsonl", [*workload.generate_tasks(), *extra_tasks])
    with Client(cluster.directory) as client:
        job_id = client.submit(job_file)
        wait_until(lambda: client.get_report(job_id).committed_count == 434)
    cluster.kill_node("scheduler-0")
    for name in ("scheduler-1", "store-0"):
        os.killpg(cluster.get_node(name).pid, signal.SIGSTOP)

    exports = ["--ledger", tmp_path / "ledger", "--output-dir", tmp_path / "output"]
    run_forerun("results", job_id, *location, *exports)
    assert find_violations(job_file, tmp_path / "ledger") == [("not committed", "unaudited")]
    run_forerun("verify", *exports, "--partial")
    assert json.loads(run_forerun("status", job_id, "--json", *location).stdout)["committed_count"] == 434
    assert "No scheduler answers" in run_forerun("status", *location).stdout

    cluster.kill_node("store-1")
    with start_forerun("submit", job_file, *location) as submission:
        overview = run_forerun("status", *location, expected_status=3).stdout
        stdout, _ = submission.communicate(timeout=TIMEOUT_S)
    assert "No majority" in overview and "store-1 (unreachable)" in overview
    assert (submission.returncode, stdout) == (3, "")


def test_status_says_that_all_workers_share_one_failure_domain(tmp_path, start_cluster):
    cluster = start_cluster(workers=2, schedulers=1)
    os.killpg(cluster.get_node("worker-1").pid, signal.SIGTERM)
    options = [
        "--config",
        cluster.directory,
        "--data-dir",
        tmp_path / "data",
        "--port",
        0,
        "--listen-host",
        "127.0.0.1",
    ]
    with start_forerun("worker", *options, "--failure-domain", "worker-0"), Client(cluster.directory) as client:
        wait_until(lambda: any("every worker is in 'worker-0'" in each for each in client.get_status().problems))


def test_retry_uses_a_changed_mount_only_on_request_and_the_ledger_shows_both(tmp_path, run_command, client):
    mount = tmp_path / "tools"
    mount.mkdir()
    (mount / "version").write_text("1")
    tasks = [
        {"id": "first", "command": 'cp "$TOOLS/version" .', "outputs": ["version"], "publish": True},
        {"id": "second", "inputs": ["first"], "command": 'grep 2 "$TOOLS/version" > version', "outputs": ["version"]},
    ]
    job_file = write_job_file(tmp_path / "job.jsonl", tasks, mounts=[str(mount)], environment={"TOOLS": str(mount)})
    job_id = client.submit(job_file)
    run_command("wait", job_id, expected_status=1)

    (mount / "version").write_text("2")
    run_command("retry", job_id)
    report = client.wait(job_id, timeout_s=TIMEOUT_S)
    assert (report.state, report.committed_count) == ("failed", 1)
    run_command("retry", job_id, "--accept-changed-mounts")
    run_command("results", job_id, "--follow", "--ledger", tmp_path / "ledger")

    first, second = read_ledger(tmp_path / "ledger")
    assert first["tools"]["mounts"][str(mount)] != second["tools"]["mounts"][str(mount)]
    assert (first["worker_domain"], first["auditor_domain"]) == (first["worker"], first["auditor"])
    assert run_forerun("verify", "--ledger", tmp_path / "ledger").stderr == ""
