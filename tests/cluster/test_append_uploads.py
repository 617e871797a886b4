"""The files of an append enter its job only once the stores accept it."""

import os
from hashlib import sha256

import pytest

from forerun import AccessDeniedError, Client, InvalidInputError
from forerun.cluster import users
from forerun.net.access import UserRole
from forerun.sink.blobs import SinkBlobs
from tests.harness.support import TIMEOUT_S, find_paths, wait_until, write_job_file


def write_copy_job(directory, task_id, content):
    (directory / task_id).write_bytes(content)
    task = {"id": task_id, "command": "cksum < input > sum", "files": {"input": task_id}, "outputs": ["sum"]}
    return write_job_file(directory / f"{task_id}.jsonl", [task])


def test_job_holds_only_the_files_of_accepted_appends(start_cluster, tmp_path, monkeypatch):
    directory = start_cluster(workers=2, schedulers=1).directory
    contents = {name: os.urandom(2 << 20) for name in ("accepted", "foreign", "late")}
    job_files = {name: write_copy_job(tmp_path, name, content) for name, content in contents.items()}

    def list_buckets(name):
        paths = find_paths(directory, f"data/store-*/**/{sha256(contents[name]).hexdigest()}")
        return {path.relative_to(directory).parts[4] for path in paths}

    alice_file, bob_file = (users.add_user(directory, name, UserRole.SUBMITTER) for name in ("alice", "bob"))
    with Client(alice_file) as alice, Client(bob_file) as bob:
        alice.submit(write_job_file(tmp_path / "first.jsonl", [{"id": "a", "synthetic": {}}]), job_id="job", open=True)
        alice.submit(job_files["accepted"], append="job")
        wait_until(lambda: len(list_buckets("accepted")) == 1)  # The stores delete the bucket of the upload.
        with pytest.raises(AccessDeniedError):
            bob.submit(job_files["foreign"], append="job")

        async def stage_and_close_job(*arguments, **keywords):
            staged = await stage_submission(*arguments, **keywords)
            admin.close_job("job")
            return staged

        stage_submission = SinkBlobs.stage_submission
        monkeypatch.setattr(SinkBlobs, "stage_submission", stage_and_close_job)
        with Client(directory) as admin, pytest.raises(InvalidInputError, match="it is closed"):
            alice.submit(job_files["late"], append="job")
        assert alice.wait("job", timeout_s=TIMEOUT_S).committed_count == 2
    for name in "foreign", "late":
        assert list_buckets(name) and list_buckets(name).isdisjoint(list_buckets("accepted"))
