"""Exit statuses keep their meaning when stdout or stderr is on a full disk."""

import subprocess
import sys

import pytest

from tests.harness.support import write_job_file


@pytest.fixture(params=["", "1"], ids=["buffered", "unbuffered"])
def get_exit_status(request, monkeypatch):
    monkeypatch.setenv("PYTHONUNBUFFERED", request.param)

    def run_command(redirection, *arguments):
        command = [sys.executable, "-m", "forerun", *arguments]
        return subprocess.call(["bash", "-c", f'exec "$@" {redirection}', "bash", *command], timeout=120)

    return run_command


@pytest.mark.parametrize("redirection", [">/dev/full", "&>/dev/full"])
def test_full_stdout_exits_2(get_exit_status, shared_cluster, redirection):
    assert get_exit_status(redirection, "status", "--json", "--cluster", shared_cluster.directory) == 2
    assert get_exit_status(redirection, "--version") == 2


@pytest.mark.parametrize("redirection", ["2>/dev/full", "2>&-"])
@pytest.mark.parametrize(("command", "expected_status"), [("touch out", 0), ("exit 65", 1)])
def test_unwritable_stderr_changes_no_exit_status(
    get_exit_status, client, shared_cluster, tmp_path, redirection, command, expected_status
):
    job_id = client.submit(
        write_job_file(tmp_path / "job.jsonl", [{"id": "a", "command": command, "outputs": ["out"]}])
    )
    arguments = [job_id, "--cluster", shared_cluster.directory]

    assert get_exit_status(redirection, "wait", *arguments) == expected_status
    arguments += ["--follow", "--output-dir", tmp_path / "export"]
    assert get_exit_status(redirection, "results", *arguments) == expected_status
    assert (tmp_path / "export/a/out").exists() == (expected_status == 0)
