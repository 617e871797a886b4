"""The files of a mount that its fingerprint does not cover, and that are hashed when commands open them."""

import os
import time

import pytest
from msgspec.structs import replace

from forerun import host_cache
from forerun.tools.names import LARGE_FILE, get_requirement, name_large_file, resolve_proxy
from forerun.worker.mounts import content, watcher
from forerun.worker.request import ExecutionError
from tests.unit.executor.test_mounts import (
    create_mounting_command,
    get_seen_versions,
    read_version,
    rewrite_file,
    write_file,
)


@pytest.fixture
def root(tmp_path, monkeypatch):
    """A mount whose files are all large."""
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
    names, hash_blocks = [], content._hash_blocks
    monkeypatch.setattr(content, "_hash_blocks", lambda path: names.append(os.path.basename(path)) or hash_blocks(path))
    return names


def get_seen_files(worker, request):
    return {tool: version for tool, version in get_seen_versions(worker, request).items() if LARGE_FILE in tool}


@pytest.mark.parametrize(
    ("mounted_path", "command"),
    [(".", "cat {}/link"), (".", "{}/data/read"), (".", "cd {}/data; grep v read"), ("data/read", "cat {}")],
)
def test_opened_file_is_hashed_once_per_host_and_reported(worker, peer, root, hashed_names, mounted_path, command):
    mount = root / mounted_path
    request = create_mounting_command(mount, f"exec > out; ls -lR {mount}; {command.format(mount)}")
    tool = name_large_file(str(mount), b"/data/read" if mounted_path == "." else b"")
    expected = {tool: (version := get_seen_files(worker, request)[tool])}
    assert [get_seen_files(each, request) for each in (peer, worker)] == [expected] * 2
    assert hashed_names == [b"read"]

    rewrite_file(root / "data/read", "v1", "v2")
    assert version != get_seen_files(worker, request)[tool] == read_version(peer, tool)
    rewrite_file(root / "data/read", "v2", "v1")
    assert read_version(worker, tool) == version


@pytest.mark.parametrize("is_large_in_inner_mount", [True, False])
@pytest.mark.parametrize("inner_path", ["data", "data/read", "link"])
def test_opened_file_is_also_reported_for_the_mounts_of_other_tasks(
    worker, root, monkeypatch, inner_path, is_large_in_inner_mount
):
    write_file(root / "other/file", "x" * 20)
    monkeypatch.setattr(content, "DATA_BUDGET_BYTES", 0 if is_large_in_inner_mount else 40)
    (root / "data/read").chmod(0o644)
    inner_mount, other_mount = str(root / inner_path), str(root / "other")
    request = create_mounting_command(inner_mount, f"cat {inner_mount}{'/read' * (inner_path == 'data')} > out")
    inner_versions = get_seen_versions(worker, replace(request, submitted_at=time.time() + 3600))
    expected = {tool: version for tool, version in inner_versions.items() if get_requirement(tool) == inner_mount}
    assert len(expected) == 1 + is_large_in_inner_mount
    for mount in inner_mount, other_mount:
        read_version(worker, mount)
    request = create_mounting_command(root, f"cat {root}/data/read > out")
    settings = replace(request.settings, task_mounts=[str(root), inner_mount, other_mount])
    versions = get_seen_files(worker, replace(request, settings=settings, submitted_at=time.time() + 3600))
    assert {resolve_proxy(tool): each for tool, each in versions.items() if resolve_proxy(tool) != tool} == expected
    assert {get_requirement(tool) for tool in versions} == {str(root)}
    assert {tool: read_version(worker, tool) for tool in versions} == versions


def test_opened_file_is_reported_for_only_one_of_many_links_to_its_mount(worker, root, tmp_path_factory):
    links = [str(tmp_path_factory.mktemp("sample") / "reference") for _ in range(4)]
    for link in links:
        os.symlink(root, link)
        read_version(worker, link)
    for link in links[0], links[-1]:
        request = create_mounting_command(link, f"cat {link}/data/read > out")
        settings = replace(request.settings, task_mounts=links)
        versions = get_seen_files(worker, replace(request, settings=settings, submitted_at=time.time() + 3600))
        assert name_large_file(min(links), b"/data/read") in map(resolve_proxy, versions)
        assert len(versions) == 3


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each host reports a proxy for its first link only")
def test_large_file_is_compared_between_hosts_with_different_sets_of_links(worker, peer, root, tmp_path_factory):
    links = sorted(str(tmp_path_factory.mktemp("sample") / "reference") for _ in range(4))
    for link in links:
        os.symlink(root, link)

    def read_versions(host, link):
        for each in links:
            read_version(host, each)
        request = create_mounting_command(link, f"cat {link}/data/read > out")
        versions = get_seen_files(host, replace(request, settings=replace(request.settings, task_mounts=links)))
        return {resolve_proxy(tool): version for tool, version in versions.items()}

    before = read_versions(worker, links[3])
    os.unlink(links[0])
    rewrite_file(root / "data/read", "v1", "v2")
    after = read_versions(peer, links[2])
    assert any(after.get(tool, version) != version for tool, version in before.items())


def test_every_file_is_hashed_without_watches(worker, root, hashed_names, monkeypatch):
    monkeypatch.setattr(watcher._LIBC, "inotify_init1", lambda _: -1)
    worker.run(create_mounting_command(root, "touch out"))
    assert sorted(hashed_names) == [b"read", b"unread"]


def test_file_that_is_restored_before_it_is_hashed_is_refused(worker, root, monkeypatch):
    rewrite_file(root / "data/read", "v1", "v2")
    monkeypatch.setattr(content, "_hash_blocks", lambda _: rewrite_file(root / "data/read", "v2", "v1") or bytes(8))
    with pytest.raises(ExecutionError, match="was written to while the task ran"):
        worker.run(create_mounting_command(root, f"{root}/data/read > out"))


def test_misread_digest_is_replaced(worker, root, monkeypatch):
    request = create_mounting_command(root, f"{root}/data/read > out")
    ((tool, version),) = get_seen_files(worker, request).items()
    with monkeypatch.context() as patch:
        patch.setattr(content, "_hash_blocks", lambda _: bytes(8))
        (root / "data/read").touch()
        assert get_seen_files(worker, request) == {tool: bytes(8)}
    assert [read_version(worker, tool, count) for count in (1, 2)] == [bytes(8), version]
    assert get_seen_files(worker, request) == {tool: version}


def test_digest_does_not_depend_on_holes(tmp_path):
    digests = []
    for offset, is_sparse in (3 << 20, True), (3 << 20, False), (4 << 20, True):
        with open(path := tmp_path / "file", "wb", buffering=0) as file:
            file.truncate(9_000_000) if is_sparse else file.write(bytes(9_000_000))
            os.pwrite(file.fileno(), b"x", offset)
        digests.append(content._hash_blocks(bytes(path)))
    assert digests[0] == digests[1] != digests[2]


def test_update_of_two_files_is_reported_although_no_command_opens_both(worker, root):
    ((tool, version),) = get_seen_files(worker, create_mounting_command(root, f"cat {root}/data/read > out")).items()
    second = replace(create_mounting_command(root, f"cat {root}/data/unread > out"), submitted_at=time.time())
    for name in "read", "unread":
        rewrite_file(root / "data" / name, "v1", "v2")
    assert get_seen_files(worker, second)[tool] != version
