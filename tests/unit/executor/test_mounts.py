"""Mount fingerprints, and their check around an execution."""

import asyncio
import os
import shutil
import subprocess
import sys
import threading
import time

import pytest
from msgspec.structs import replace

from forerun.messages.worker import ErrorKind
from forerun.programs import find_program
from forerun.tools.sets import decode_tool_set
from forerun.worker.mounts import calls, scanner, snapshot, tree, watcher
from forerun.worker.request import ExecutionError
from tests.unit.executor.harness import WAIT_FOR_TEST, create_command


def write_file(path, text=""):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text(text)


def install_tool(root, version=1):
    write_file(root / "bin" / "tool", f"#!/bin/sh\necho v{version}\n")
    (root / "bin" / "tool").chmod(0o755)
    write_file(root / "share" / "tool" / "data", "ACGT")
    (root / "bin" / "alias").symlink_to("tool")
    return root


def rewrite_file(path, old, new):
    """Keep the inode, the size and the mtime."""
    status = path.stat()
    path.write_text(path.read_text().replace(old, new))
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))


def replace_link(link, target):
    link.unlink()
    link.symlink_to(target)


def replace_parent(root):
    root.parent.rename(root.parent.with_name("old"))
    install_tool(root, version=2)


def write_through_hard_link(root):
    os.link(root / "bin" / "tool", root.parent / "link")
    rewrite_file(root.parent / "link", "v1", "v2")


CHANGES = {
    "tool": lambda root: rewrite_file(root / "bin" / "tool", "v1", "v2"),
    "data": lambda root: rewrite_file(root / "share" / "tool" / "data", "A", "T"),
    "mode": lambda root: (root / "bin" / "tool").chmod(0o644),
    "link": lambda root: replace_link(root / "bin" / "alias", "else"),
    "name": lambda root: (root / "share" / "tool").rename(root / "share" / "other"),
    "new_file": lambda root: write_file(root / "lib" / "plugin"),
    "hard_link": write_through_hard_link,
    "parent": replace_parent,
    "removal": shutil.rmtree,
}


def read_version(worker, tool, repeat_count=1):
    """The default relies on the watches, as an execution does."""
    return worker.runner.run(worker.executor.read_tool_versions([tool], repeat_count))[tool]


def get_fingerprint(worker, path, repeat_count=1):
    return read_version(worker, str(path), repeat_count)


def get_seen_versions(worker, request):
    return decode_tool_set(worker.run(request).command.tool_set).versions


def create_mounting_command(root, command):
    return replace(create_command(command, mounts=[str(root)]), submitted_at=time.time() + 3600)


def run_during_change(harness, worker, request, change):
    """Return the task that ran request, whose command includes WAIT_FOR_TEST."""
    task = harness.start_task(worker.executor.run_request(request))
    harness.wait_until(worker.find_marker)
    change()
    worker.find_marker().write_bytes(b"")
    harness.wait_until(task.done)
    return task


@pytest.fixture
def root(tmp_path):
    return install_tool(tmp_path / "opt" / "tool")


@pytest.fixture(params=["local", "network", "no_watches_left"])
def filesystem(request, monkeypatch):
    monkeypatch.setattr(
        scanner, "_list_filesystems", lambda root: {root: "nfs4" if request.param == "network" else "ext4"}
    )
    if request.param == "no_watches_left":
        monkeypatch.setattr(watcher, "MAX_WATCH_COUNT", 0)


@pytest.fixture
def read_sizes(monkeypatch):
    sizes = []
    pread = os.pread
    monkeypatch.setattr(os, "pread", lambda file, size, offset: sizes.append(size) or pread(file, size, offset))
    monkeypatch.setattr("forerun.worker.command.files.TIMESTAMP_RESOLUTION_S", 0)
    return sizes


@pytest.fixture
def walk_gate(monkeypatch):
    """Return an event without which no walk of a mount ends. Its walk_count counts the walks."""
    gate = threading.Event()
    gate.walk_count = 0
    walk_mount = scanner.walk_mount

    def walk_and_wait(*arguments):
        yield from walk_mount(*arguments)
        gate.walk_count += 1
        gate.wait()

    monkeypatch.setattr(scanner, "walk_mount", walk_and_wait)
    monkeypatch.setattr("forerun.worker.command.files.TIMESTAMP_RESOLUTION_S", 0)
    gate.set()
    yield gate
    gate.set()


def test_equal_installations_agree(worker, peer, root, tmp_path):
    other = install_tool(tmp_path / "other")
    for directory in (root, other):
        write_file(directory / "lib" / "module.py")
        write_file(directory / os.fsdecode(b"latin-\xe9"))
    os.utime(other / "bin" / "tool", (1, 1))
    (other / "bin" / "tool").chmod(0o775)
    for name in ("lib/__pycache__/a.pyc", "lib/module.pyc", "old/__pycache__/a.pyc", "conda-meta/history", ".nfs00a1"):
        write_file(other / name)
    write_file(other / "var" / "cache" / "fontconfig" / "le64.cache-9")
    os.mkfifo(other / "fifo")
    assert get_fingerprint(worker, root) == get_fingerprint(peer, other) != b""


@pytest.mark.parametrize("change", CHANGES)
def test_change_alters_the_fingerprint(worker, root, filesystem, change):
    fingerprint = get_fingerprint(worker, root)
    CHANGES[change](root)
    assert get_fingerprint(worker, root, repeat_count=change != "hard_link") != fingerprint


def test_mount_may_be_a_file_a_link_or_missing(worker, root, tmp_path, filesystem):
    link = tmp_path / "current"
    assert get_fingerprint(worker, link) == b""
    link.symlink_to(root)
    paths = (link, link / "bin" / "tool")
    fingerprints = [get_fingerprint(worker, path) for path in paths]
    assert fingerprints[0] == get_fingerprint(worker, root)
    replace_link(link, install_tool(tmp_path / "next", version=2))
    fingerprints += [get_fingerprint(worker, path) for path in paths]
    rewrite_file(paths[1], "v2", "v3")
    fingerprints += [get_fingerprint(worker, path) for path in paths]
    assert len({b"", *fingerprints}) == 7


def test_execution_reports_the_fingerprint_that_it_saw(worker, root, filesystem, monkeypatch):
    monkeypatch.setattr("forerun.worker.tools.MAX_SNAPSHOT_AGE_S", 0)
    request, fingerprint = create_mounting_command(root, f"{root}/bin/tool > out"), get_fingerprint(worker, root)
    CHANGES["tool"](root)
    assert fingerprint != get_seen_versions(worker, request)[str(root)] == get_fingerprint(worker, root)
    rewrite_file(root / "bin" / "tool", "v2", "v1")
    assert get_seen_versions(worker, request)[str(root)] == fingerprint


@pytest.mark.parametrize("change", ["tool", "mode", "removal"])
def test_change_during_the_execution_replaces_its_result_or_error(harness, worker, root, filesystem, change):
    request = create_mounting_command(root, f"{WAIT_FOR_TEST}; ({root}/bin/tool; seq 5000) > out")
    task = run_during_change(harness, worker, request, lambda: CHANGES[change](root))
    assert task.exception().kind == ErrorKind.MOUNT_CHANGED
    assert worker.executor.holds.list_job_keys() == []


def edit_and_revert(root):
    rewrite_file(root / "bin" / "tool", "v1", "v2")
    rewrite_file(root / "bin" / "tool", "v2", "v1")


def add_and_remove(root):
    write_file(root / "bin" / "plugin")
    (root / "bin" / "plugin").unlink()


@pytest.mark.parametrize(
    "change", [edit_and_revert, add_and_remove, lambda root: root.rename(root.with_name("old")).rename(root)]
)
def test_undone_change_is_refused_with_an_error_whose_attempts_are_limited(harness, worker, root, filesystem, change):
    request = create_mounting_command(root, f"{WAIT_FOR_TEST}; touch out")
    errors = [run_during_change(harness, worker, request, lambda: change(root)).exception() for _ in range(4)]
    assert [error and error.kind for error in errors] == [ErrorKind.TERMINATED] * 4


@pytest.mark.parametrize("filesystem", ["local"], indirect=True)
def test_repeated_touch_cannot_stop_every_task(harness, worker, root, filesystem):
    request = create_mounting_command(root, f"{WAIT_FOR_TEST}; touch out")
    errors = [run_during_change(harness, worker, request, (root / "bin" / "tool").touch).exception() for _ in range(4)]
    assert errors[-1] is None


@pytest.mark.parametrize("filesystem", ["local"], indirect=True)
def test_write_through_a_hard_link_is_refused(worker, root, filesystem):
    request = create_mounting_command(root, f"{root}/bin/tool > out")
    worker.run(request)
    write_through_hard_link(root)
    with pytest.raises(ExecutionError, match="changed while the task ran"):
        worker.run(request)


def test_use_of_a_tool_is_no_change(harness, worker, root, filesystem):
    def use_tool():
        write_file(root / "bin" / "__pycache__" / "tool.pyc")
        os.link(root / "bin" / "tool", root.parent / "other-environment")

    request = create_mounting_command(root, f"{WAIT_FOR_TEST}; {root}/bin/tool > out")
    assert run_during_change(harness, worker, request, use_tool).result().output.files[0].data == b"v1\n"


def test_mount_does_not_change_with_the_cluster_and_the_workers_in_it(harness, worker, root, filesystem):
    request = create_mounting_command(harness.directory, "seq 5000 > out")
    write_file(harness.directory / "cluster" / "logs" / "store.log")
    assert worker.run(request).output.files == harness.start_worker().run(request).output.files


def test_mount_that_the_sandbox_refuses_keeps_its_error(harness, worker):
    for path in ("/", "/tmp", "/proc", harness.directory / "cluster"):
        with pytest.raises(ExecutionError, match="cannot mount") as caught:
            worker.run(create_mounting_command(path, "touch out"))
        assert caught.value.kind == ErrorKind.PERMANENT


def test_fingerprint_of_a_terabyte_covers_its_programs_and_the_sizes_of_its_data(worker, root, read_sizes):
    for index in range(16):
        with open(root / f"{index}.bam", "wb") as file:
            file.truncate(1 << 36)
    write_file(root / "lib" / "libtool.so.1", "x" * 1_234_567 + "v1" + "x" * 9_000_000)
    fingerprints = {get_fingerprint(worker, root)}
    assert sum(read_sizes) < 11_000_000
    rewrite_file(root / "lib" / "libtool.so.1", "v1", "v2")
    fingerprints.add(get_fingerprint(worker, root))
    os.truncate(root / "3.bam", (1 << 36) + 1)
    assert len({*fingerprints, get_fingerprint(worker, root)}) == 3


def test_mount_may_contain_the_cache_of_its_own_scan(harness, root, filesystem, monkeypatch):
    monkeypatch.setattr("forerun.host_cache.user_cache_path", lambda _: root / ".cache" / "forerun")
    workers = harness.start_worker(), harness.start_worker()
    fingerprint = get_fingerprint(workers[0], root)
    assert get_fingerprint(workers[1], root) == get_fingerprint(workers[0], root) == fingerprint
    request = create_mounting_command(root, f"{root}/bin/tool | sort > out")
    assert get_seen_versions(workers[1], request)[str(root)] == fingerprint


def test_restarted_worker_reads_only_changed_directories(harness, worker, root, read_sizes, tmp_path, monkeypatch):
    monkeypatch.setattr("forerun.host_cache.user_cache_path", lambda _: tmp_path)
    fingerprint = get_fingerprint(worker, root)
    harness.runner.run(worker.executor.close())
    read_sizes.clear()
    worker = harness.start_worker(worker.data_dir)
    assert (get_fingerprint(worker, root), read_sizes) == (fingerprint, [])
    os.utime(root / "share" / "tool" / "data", (1, 1))
    assert (get_fingerprint(worker, root), read_sizes) == (fingerprint, [4])

    (path,) = tmp_path.glob("hosts/*/mount-*")
    path.write_bytes(path.read_bytes()[:-8] + bytes(8))
    harness.runner.run(worker.executor.close())
    assert get_fingerprint(harness.start_worker(worker.data_dir), root) == fingerprint


@pytest.mark.parametrize("filesystem", ["local"], indirect=True)
def test_local_mount_is_not_scanned_for_each_execution(worker, root, filesystem, walk_gate):
    request = create_mounting_command(root, "touch out")
    for _ in range(20):
        worker.run(request)
    assert walk_gate.walk_count < 20  # Any change of this machine's mount table causes a scan.


@pytest.mark.parametrize("filesystem", ["local"], indirect=True)
def test_scan_of_many_directories_does_not_cause_the_next_one(worker, root, filesystem, walk_gate):
    for index in range(8500):  # Each causes two events, and inotify queues 16,384.
        (root / str(index)).mkdir()

    def is_scanned():
        walk_count = walk_gate.walk_count
        get_fingerprint(worker, root)
        return walk_gate.walk_count > walk_count

    assert not all(is_scanned() for _ in range(30))


@pytest.mark.parametrize("filesystem", ["network"], indirect=True)
def test_callers_share_a_scan_that_starts_after_their_calls(harness, worker, root, filesystem, walk_gate):
    fingerprints = {str(root): get_fingerprint(worker, root)}
    walk_gate.clear()
    walk_gate.walk_count = 0
    first = harness.start_task(worker.executor.read_tool_versions([str(root)]))
    harness.wait_until(lambda: walk_gate.walk_count)
    CHANGES["new_file"](root)
    others = [harness.start_task(worker.executor.read_tool_versions([str(root)])) for _ in range(20)]
    harness.runner.run(asyncio.sleep(0))
    others.pop().cancel()
    walk_gate.set()
    harness.wait_until(lambda: all(task.done() for task in others))
    assert first.result() == fingerprints
    assert all(task.result() != fingerprints for task in others)
    assert walk_gate.walk_count == 4  # A scan that finds a change walks three times.


@pytest.mark.parametrize("filesystem", ["network"], indirect=True)
def test_hanging_mount_is_unreadable_and_blocks_one_thread(harness, worker, root, filesystem, walk_gate, monkeypatch):
    fingerprint = get_fingerprint(worker, root)
    monkeypatch.setattr(calls, "STALL_TIMEOUT_S", 0.05)
    walk_gate.clear()
    walk_gate.walk_count = 0
    assert [get_fingerprint(worker, root) for _ in range(100)] == [b""] * 100
    assert worker.read_stdout("echo ran") == "ran\n"
    assert walk_gate.walk_count == 1
    walk_gate.set()
    harness.wait_until(lambda: get_fingerprint(worker, root) == fingerprint)


@pytest.mark.parametrize("filesystem", ["network"], indirect=True)
def test_large_file_is_revalidated_despite_cached_attributes(worker, root, filesystem, read_sizes, monkeypatch):
    path = root / "genome.fa"
    write_file(path, "A" * (2 << 20))
    fingerprint = get_fingerprint(worker, root)
    cached_statuses = {bytes(path): path.lstat()}
    lstat = os.lstat
    monkeypatch.setattr(os, "lstat", lambda path, **options: cached_statuses.get(path) or lstat(path, **options))
    monkeypatch.setattr(tree, "revalidate_attributes", lambda path: cached_statuses.pop(path, None))
    write_file(path, "T" * (3 << 20))
    assert get_fingerprint(worker, root) != fingerprint


def test_filesystem_mounted_below_a_watched_mount_is_noticed(root):
    script = """if True:
        import asyncio, ctypes, sys
        from forerun.worker.tools import ToolObserver
        async def compare_fingerprints(path):
            observer = ToolObserver([], None)
            versions = await observer.read_versions([path], 1)
            assert ctypes.CDLL(None).mount(b"none", path.encode() + b"/share", b"tmpfs", 0, None) == 0
            print((await observer.read_versions([path], 1))[path] in (b"", versions[path]))
        asyncio.run(compare_fingerprints(sys.argv[1]))
    """
    # The mount exists only in a private namespace.
    namespace = [find_program("bwrap", "bubblewrap"), "--unshare-user", "--cap-add", "ALL", "--dev-bind", "/", "/"]
    assert subprocess.check_output([*namespace, sys.executable, "-c", script, root]) == b"False\n"


def test_misread_digest_is_replaced_while_the_scheduler_keeps_asking(harness, tmp_path, monkeypatch):
    monkeypatch.setattr("forerun.worker.command.files.TIMESTAMP_RESOLUTION_S", 0)
    root, worker = install_tool(tmp_path / "tools"), harness.start_worker()
    pinned = get_fingerprint(harness.start_worker(), root)
    (root / "bin" / "tool").touch()
    with monkeypatch.context() as patch:
        patch.setattr(snapshot, "hash_entry", lambda *_: b"misread")
        assert get_fingerprint(worker, root) != pinned
    assert [get_fingerprint(worker, root, count) == pinned for count in range(3)] == [False, False, True]
    (root / "share" / "tool" / "data").touch()  # The digests of bin now come from the saved file.
    assert get_fingerprint(worker, root) == pinned
