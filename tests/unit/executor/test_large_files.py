"""The files of a mount that its fingerprint does not cover, and that are hashed and pinned when commands open them."""

import os

import pytest

from forerun import host_cache
from forerun.messages.fingerprints import DIFFERING_FILE_PREFIX
from forerun.messages.worker import ErrorKind
from forerun.worker.mounts import content, inotify, large_files, monitor, votes
from forerun.worker.request import ExecutionError
from tests.unit.executor.harness import JOB_KEY
from tests.unit.executor.test_mounts import create_pinned_command, rewrite_file, write_file
from tests.unit.store.job_records import JobRecords


@pytest.fixture
def root(tmp_path, monkeypatch):
    """A mount whose files are all large. Each worker is a failure domain."""
    job = (records := JobRecords()).create_job("job")

    async def send_votes(client, key, digests, queried_keys):
        return records.cast_votes(job, key.path, [str(id(client))], digests, queried_keys)

    monkeypatch.setattr(votes.VoteClient, "send_votes", send_votes)
    monkeypatch.setattr(votes, "REPEAT_INTERVAL_S", 0.01)
    monkeypatch.setattr(content, "DATA_BUDGET_BYTES", 0)
    monkeypatch.setattr(content, "PROGRAM_BUDGET_BYTES", 0)
    monkeypatch.setattr(host_cache, "user_cache_path", lambda _: tmp_path)
    monkeypatch.setattr("forerun.worker.command.files.TIMESTAMP_RESOLUTION_S", 0)
    for name in ("data/read", "data/unread"):
        write_file(tmp_path / "mount" / name, "#!/bin/sh\necho v1\n")
    (tmp_path / "mount/data/read").chmod(0o755)
    (tmp_path / "mount/link").symlink_to("data/read")
    return tmp_path / "mount"


@pytest.fixture
def hashed_names(monkeypatch):
    names, hash_blocks = [], large_files._hash_blocks
    monkeypatch.setattr(
        large_files, "_hash_blocks", lambda path: names.append(os.path.basename(path)) or hash_blocks(path)
    )
    return names


def query_mount(worker, path):
    return worker.runner.run(worker.executor.get_mount_fingerprints([str(path)], JOB_KEY))[str(path)]


@pytest.mark.parametrize(
    ("mounted_path", "command"),
    [(".", "cat {}/link"), (".", "{}/data/read"), (".", "cd {}/data; grep v1 read"), ("data/read", "cat {}")],
)
def test_opened_file_is_hashed_once_per_host_and_pinned(
    harness, worker, peer, root, hashed_names, mounted_path, command
):
    mount = root / mounted_path
    request = create_pinned_command(worker, mount, f"exec > out; ls -lR {mount}; {command.format(mount)}")
    assert len({each.run(request).command.pin_sets for each in (worker, peer, worker)}) == 1
    assert hashed_names == [b"read"]

    rewrite_file(root / "data/read", "v1", "v2")
    with pytest.raises(ExecutionError, match=f"mounted file '{root}/data/read' differs") as caught:
        worker.run(request)
    assert caught.value.kind == ErrorKind.MOUNT_CHANGED
    assert query_mount(worker, mount).startswith(DIFFERING_FILE_PREFIX)

    rewrite_file(root / "data/read", "v2", "v1")
    harness.wait_until(lambda: query_mount(worker, mount) == request.mount_fingerprints[str(mount)])
    assert worker.run(request).output.files[0].data.endswith(b"v1\n")


def test_every_file_is_hashed_without_watches(worker, root, hashed_names, monkeypatch):
    monkeypatch.setattr(inotify._LIBC, "inotify_init1", lambda _: -1)
    worker.run(create_pinned_command(worker, root, "touch out"))
    assert sorted(hashed_names) == [b"read", b"unread"]


def test_file_that_is_restored_before_it_is_hashed_is_refused(worker, root, monkeypatch):
    rewrite_file(root / "data/read", "v1", "v2")
    monkeypatch.setattr(large_files, "_hash_blocks", lambda _: rewrite_file(root / "data/read", "v2", "v1") or bytes(8))
    with pytest.raises(ExecutionError, match="was written to while the task ran"):
        worker.run(create_pinned_command(worker, root, f"{root}/data/read > out"))


def test_misread_digest_is_replaced(harness, worker, peer, root, monkeypatch):
    monkeypatch.setattr(monitor, "MIN_REHASH_DELAY_S", 0)
    request = create_pinned_command(worker, root, f"{root}/data/read > out")
    for each in (peer, harness.start_worker()):
        each.run(request)
    with monkeypatch.context() as patch, pytest.raises(ExecutionError, match="differs"):
        patch.setattr(large_files, "_hash_blocks", lambda _: bytes(8))
        (root / "data/read").touch()
        worker.run(request)
    harness.wait_until(lambda: query_mount(worker, root) == request.mount_fingerprints[str(root)])


def test_digest_does_not_depend_on_holes(tmp_path):
    digests = []
    for offset, is_sparse in (3 << 20, True), (3 << 20, False), (4 << 20, True):
        with open(path := tmp_path / "file", "wb", buffering=0) as file:
            file.truncate(9_000_000) if is_sparse else file.write(bytes(9_000_000))
            os.pwrite(file.fileno(), b"x", offset)
        digests.append(large_files._hash_blocks(bytes(path)))
    assert digests[0] == digests[1] != digests[2]


def test_update_of_two_files_is_refused_although_no_command_opens_both(harness, worker, peer, root):
    first = create_pinned_command(worker, root, f"cat {root}/data/read > out")
    second = create_pinned_command(worker, root, f"cat {root}/data/unread > out")
    for each in worker, peer:
        each.run(first)
    for name in "read", "unread":
        rewrite_file(root / "data" / name, "v1", "v2")
    late_worker = harness.start_worker()
    with pytest.raises(ExecutionError, match=f"mounted file '{root}/data/read' differs"):
        late_worker.run(second)

    for name in "read", "unread":
        rewrite_file(root / "data" / name, "v2", "v1")
    harness.wait_until(lambda: query_mount(late_worker, root) == second.mount_fingerprints[str(root)])
    assert late_worker.run(second).output.files[0].data.endswith(b"v1\n")
