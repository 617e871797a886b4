"""forerun backup and restore, between real clusters."""

import asyncio
import errno
import os
import re
from concurrent.futures import ThreadPoolExecutor
from hashlib import sha256

import pytest

from forerun import Client
from forerun.cli.backup import create_backup
from forerun.sink.backup_directory import BackupDirectory
from forerun.sink.client import SinkClient
from tests.harness.support import find_violations, run_forerun, wait_until, write_job_file


def export_job(client, job_id, directory):
    directory.mkdir()
    client.export_results(job_id, ledger=directory / "ledger", output_directory=directory / "outputs")
    return {path.relative_to(directory): path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def submit_jobs(client, directory):
    """Return the content of a stored input."""
    (directory / "input").write_bytes(content := os.urandom(3 << 20))
    copy = {
        "id": "copy",
        "command": "tac input > out; echo > small",
        "outputs": ["out", "small"],
        "files": {"input": "input"},
    }
    first = {"id": "first", "publish": True, "synthetic": {"output_bytes": 50_000}}
    second = {"id": "second", "inputs": ["first"], "cpus": 3, "synthetic": {}}  # Too large for the first cluster.
    for job_id, tasks in {"files": [copy], "deleted": [first], "running": [first, second]}.items():
        client.submit(write_job_file(directory / f"{job_id}.jsonl", tasks), job_id=job_id)
        wait_until(lambda job_id=job_id: client.get_report(job_id).committed_count == 1)
    assert client.wait("files").state == client.wait("deleted").state == "succeeded"
    return content


def test_backup_is_incremental_and_restores_finished_and_running_jobs(tmp_path, start_cluster):
    source, target = start_cluster(slots=2, schedulers=1), start_cluster(schedulers=1)
    backup = BackupDirectory(tmp_path / "back up")

    def run_command(name, cluster, *options, directory=backup.root, expected_status=0):
        result = run_forerun(name, directory, "--cluster", cluster.directory, *options, expected_status=expected_status)
        return result.stdout + result.stderr

    with Client(source.directory) as client:
        input_path = backup.get_path(sha256(submit_jobs(client, tmp_path)).digest())
        expected = export_job(client, "files", tmp_path / "expected")
        assert "neither empty nor" in run_command("backup", source, directory=tmp_path, expected_status=2)
        assert "holds no backup" in run_command("restore", target, expected_status=2)
        assert "backup 1 with 3 jobs" in run_command("backup", source)
        client.delete("deleted")
        assert "backup 2 with 2 jobs; copied 0 blobs" in run_command("backup", source)
        assert "restore the backup first" in run_command("backup", target, expected_status=2)

    input_path.write_bytes(b"damaged")
    assert re.search(r"restored 1 of 2 jobs\s+job 'files'.*damaged", run_command("restore", target, expected_status=2))
    assert "copied 1 blobs" in run_command("backup", source)
    assert "restored 2 jobs from backup 3" in run_command("restore", target)
    with Client(target.directory) as client:
        assert export_job(client, "files", tmp_path / "actual") == expected
        assert client.wait("running").state == "succeeded"
        client.export_results("running", ledger=tmp_path / "ledger", output_directory=tmp_path / "running")
        assert find_violations(tmp_path / "running.jsonl", tmp_path / "ledger") == []

        assert "restored 3 jobs from backup 1" in run_command("restore", target, "--number=1")
        assert client.get_report("deleted").state == "succeeded"
        assert "backup 4 with 3 jobs" in run_command("backup", target)
        client.submit(tmp_path / "deleted.jsonl", job_id="new")
        assert "needs an empty cluster" in run_command("restore", target, expected_status=2)
        client.delete("files")
        assert "restored 1 jobs from backup 4" in run_command("restore", target, "--job=files")
        assert export_job(client, "files", tmp_path / "undeleted") == expected


@pytest.mark.parametrize("is_between_requests", [False, True])
def test_follower_continues_with_a_job_that_a_restore_replaces(
    tmp_path, start_cluster, monkeypatch, is_between_requests
):
    source, target = start_cluster(slots=3, schedulers=1), start_cluster(slots=1, schedulers=1)
    tasks = [
        {"id": "first", "publish": True, "synthetic": {}},
        {"id": "second", "group": "sample", "inputs": ["first"], "cpus": 3, "synthetic": {}},  # Too large for target.
    ]
    with Client(target.directory) as client, ThreadPoolExecutor() as executor:
        client.submit(write_job_file(tmp_path / "job.jsonl", tasks), job_id="night")
        results = client.iterate_results("night")
        group_status = executor.submit(client.wait_for_group, "night", "sample", timeout_s=120)
        assert next(results).id == "first"
        run_forerun("backup", tmp_path / "first", "--cluster", target.directory)
        run_forerun("restore", tmp_path / "first", "--cluster", source.directory)
        run_forerun("wait", "night", "--cluster", source.directory)
        run_forerun("backup", tmp_path / "second", "--cluster", source.directory)

        def restore_job():
            run_forerun("restore", tmp_path / "second", "--cluster", target.directory)

        async def read_logs_after_restore(*arguments):
            monkeypatch.undo()
            await asyncio.to_thread(restore_job)
            return await SinkClient.read_logs(*arguments)

        if is_between_requests:
            monkeypatch.setattr(SinkClient, "read_logs", read_logs_after_restore)
        else:
            restore_job()
        assert [result.id for result in results] == ["second"]
        assert group_status.result().state == "released"


def test_blob_is_named_only_after_its_own_fsync(client, shared_cluster, tmp_path, monkeypatch, flushed_inodes):
    tasks = [{"id": "packed", "synthetic": {}}, {"id": "loose", "synthetic": {"output_bytes": 2 << 20}}]
    client.wait(client.submit(write_job_file(tmp_path / "job.jsonl", tasks)))
    backup, fsync = tmp_path / "backup", os.fsync

    def fail_fsync(_):
        raise OSError(errno.EIO, "the page cache keeps the content, and the next fsync succeeds")

    monkeypatch.setattr(os, "fsync", fail_fsync)
    with pytest.raises(OSError, match="page cache"):
        create_backup(backup, shared_cluster.directory)
    assert list(backup.glob("*/*/[!.]*")) == []

    monkeypatch.setattr(os, "fsync", fsync)
    create_backup(backup, shared_cluster.directory)
    blobs = list(backup.glob("*/*/*"))
    assert blobs and all(path.stat().st_ino in flushed_inodes for path in [*blobs, *(each.parent for each in blobs)])
