"""The files of a mount that its fingerprint does not cover, and that are hashed when commands open them."""

import os
import time

import pytest
from msgspec.structs import replace

from forerun.messages.worker import ErrorKind
from forerun.tools.names import get_requirement, name_large_file, resolve_proxy
from forerun.tools.sets import decode_tool_set
from forerun.worker.request import ExecutionError
from forerun.worker.trees import content, plans, watcher
from tests.unit.executor.harness import WAIT_FOR_TEST
from tests.unit.executor.tree_files import (
    create_mounting_command,
    read_tools,
    rewrite_file,
    run_during_change,
    write_file,
)


@pytest.fixture
def root(harness, tmp_path, monkeypatch):
    """A mount whose files are all large."""
    monkeypatch.setattr(content, "DATA_BUDGET_BYTES", 0)
    monkeypatch.setattr(content, "PROGRAM_BUDGET_BYTES", 0)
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
    return read_tools(worker, request).versions


def read_version(worker, tool, repeat_count=1):
    return worker.runner.run(worker.executor.trees.own.read_file_versions([tool], repeat_count))[tool]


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


@pytest.mark.parametrize("inner_path", ["data", "data/read", "link"])
def test_opened_file_is_also_reported_for_the_mounts_of_other_tasks(worker, root, inner_path):
    write_file(root / "other/file", "x" * 20)
    trees = worker.pin_trees(root, inner_mount := root / inner_path, root / "other")
    command = f"cat {inner_mount}{'/read' * (inner_path == 'data')} > out"
    inner_versions = get_seen_files(worker, create_mounting_command(inner_mount, command, trees=trees))
    versions = get_seen_files(worker, create_mounting_command(root, f"cat {root}/data/read > out", trees=trees))
    assert len(versions) == 2 and set(map(get_requirement, versions)) == {str(root)}
    assert resolve_proxies(versions) == resolve_proxies(inner_versions)
    assert {tool: read_version(worker, tool) for tool in versions} == versions


def resolve_proxies(versions):
    return {resolve_proxy(tool): version for tool, version in versions.items()}


def test_file_that_is_not_large_in_another_mount_must_have_its_pinned_content(worker, root, monkeypatch):
    write_file(root / "other/file", "x" * 20)
    (root / "data/read").chmod(0o644)
    monkeypatch.setattr(content, "DATA_BUDGET_BYTES", 40)
    worker.hold_trees(trees := worker.pin_trees(root, root / "data"), is_copied=True)
    request = create_mounting_command(root, f"cat {root}/data/read > out", trees=trees)
    assert len(get_seen_files(worker, request)) == 1
    rewrite_file(root / "data/read", "v1", "v2")
    with pytest.raises(
        ExecutionError, match=f"/data/read' differs from the job's pinned version of mount '{root}/data'"
    ):
        worker.run(request)


def test_opened_file_is_reported_for_only_one_of_many_links_to_its_mount(worker, root, tmp_path_factory):
    links = sorted(str(tmp_path_factory.mktemp("sample") / "reference") for _ in range(4))
    for link in links:
        os.symlink(root, link)
    trees = worker.pin_trees(*links)
    for link in links[0], links[-1]:
        versions = get_seen_files(worker, create_mounting_command(link, f"cat {link}/data/read > out", trees=trees))
        assert resolve_proxies(versions).keys() == {name_large_file(each, b"/data/read") for each in (links[0], link)}


def test_large_file_is_compared_between_hosts_with_different_sets_of_links(worker, peer, root, tmp_path_factory):
    links = sorted(str(tmp_path_factory.mktemp("sample") / "reference") for _ in range(4))
    for link in links:
        os.symlink(root, link)
    trees = worker.pin_trees(*links)

    def read_versions(host, link):
        request = create_mounting_command(link, f"cat {link}/data/read > out", trees=trees)
        return resolve_proxies(get_seen_files(host, request))

    before = read_versions(worker, links[3])
    os.unlink(links[0])
    rewrite_file(root / "data/read", "v1", "v2")
    after = read_versions(peer, links[2])
    assert any(after.get(tool, version) != version for tool, version in before.items())


@pytest.fixture
def upgraded_request(worker, root, monkeypatch):
    """A command on a mount whose program the host has replaced, and which it therefore binds from a copy."""
    monkeypatch.setattr(content, "PROGRAM_BUDGET_BYTES", 100)
    worker.hold_trees(trees := worker.pin_trees(root), is_copied=True)
    rewrite_file(root / "data/read", "v1", "v2")
    return create_mounting_command(root, f"{WAIT_FOR_TEST}; cat {root}/data/* | grep v > out", trees=trees)


def test_large_file_is_bound_into_the_copy_of_its_mount(harness, worker, root, upgraded_request):
    result = run_during_change(harness, worker, upgraded_request, lambda: None).result()
    assert result.output.files[0].data == b"echo v1\n" * 2
    assert list(decode_tool_set(result.command.tool_set).versions) == [name_large_file(str(root), b"/data/unread")]
    task = run_during_change(harness, worker, upgraded_request, lambda: rewrite_file(root / "data/unread", "v1", "v2"))
    assert task.exception().kind == ErrorKind.TERMINATED and f"{root}/data/unread" in str(task.exception())


def test_open_of_a_bound_file_is_reported_although_its_watch_ends(harness, worker, root, upgraded_request, monkeypatch):
    def make_files_small():
        monkeypatch.setattr(content, "DATA_BUDGET_BYTES", 100)
        write_file(root / "new")
        worker.report_tree(root)

    result = run_during_change(harness, worker, upgraded_request, make_files_small).result()
    assert list(decode_tool_set(result.command.tool_set).versions) == [name_large_file(str(root), b"/data/unread")]


def test_large_file_that_is_added_after_the_pin_is_not_reported(harness, worker, root, upgraded_request):
    write_file(root / "data/new", "#!/bin/sh\necho v3\n")
    result = run_during_change(harness, worker, replace(upgraded_request, submitted_at=0), lambda: None).result()
    assert list(decode_tool_set(result.command.tool_set).versions) == [name_large_file(str(root), b"/data/unread")]


@pytest.mark.parametrize("fault", ["size", "missing", "count"])
def test_copy_that_cannot_have_its_large_files_is_refused(worker, root, upgraded_request, monkeypatch, fault):
    if fault == "count":
        monkeypatch.setattr(plans, "MAX_BIND_COUNT", 0)
    else:
        write_file(root / "data/unread", "other") if fault == "size" else (root / "data/unread").unlink()
    with pytest.raises(ExecutionError, match="mount its subdirectories" if fault == "count" else "data/unread' is too"):
        worker.run(upgraded_request)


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
