"""A worker that cannot give commands a real directory takes none, and says why."""

import os

import pytest

from tests.faults.cluster import NAMESPACE_PREFIX
from tests.faults.jobs import SubmittedJob, create_command
from tests.harness.support import run_forerun, write_job_file

NOEXEC_SCRIPT = 'mkdir -p "$0" && mount --bind "$0" "$0" && mount -o remount,bind,noexec "$0" && exec "$@"'


@pytest.mark.usefixtures("require_mount_namespaces")
def test_noexec_data_directory_gives_right_results_or_none(open_cluster, tmp_path):
    (hook := tmp_path / "hook").write_text("#!/bin/sh\nprintf ran\n")
    hook.chmod(0o755)
    with open_cluster(worker_count=1) as cluster:  # So every task needs a worker with a noexec directory.
        for name, method in (("worker-1", "overlay"), ("worker-2", "copy")):
            prefix = [*NAMESPACE_PREFIX, NOEXEC_SCRIPT, cluster.get_data_dir(name), "env", f"FORERUN_STAGING={method}"]
            assert cluster.add_workers(1, prefix=prefix) == [name]
        cluster.wait_until_ready()
        command, files = "if [ -x hook ]; then ./hook; fi > output", {"hook": str(hook)}
        job = SubmittedJob(cluster, [create_command(str(index), command, files=files) for index in range(40)])
        job.run_to_end()
        assert set(job.read_outputs().values()) == {"ran"}
        status = cluster.get_status()
        states = [(worker.state, bool(worker.execution_count)) for worker in status.workers[1:]]
        assert states == [("healthy", True), ("no-sandbox", False)]
        assert any("worker-2" in notice.text and "noexec" in notice.text for notice in status.notices)


@pytest.mark.parametrize("is_command", [True, False])
def test_local_run_without_namespaces_refuses_only_commands(tmp_path, monkeypatch, is_command):
    (program := tmp_path / "bwrap").write_text("#!/bin/sh\necho 'No permissions to create new namespace' >&2\nexit 1\n")
    program.chmod(0o755)
    monkeypatch.setenv("PATH", str(tmp_path), prepend=os.pathsep)
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    job_file = write_job_file(
        tmp_path / "job.jsonl", [{"id": "a"} | ({"command": "true"} if is_command else {"synthetic": {}})]
    )
    process = run_forerun("run", job_file, "--workers", 2, "--schedulers", 1, expected_status=int(is_command))
    assert ("No permissions to create new namespace" in process.stderr) == is_command
