"""The version of a mount, and the check of a live directory around an execution."""

import asyncio
import os
import shutil
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from forerun.messages.worker import ErrorKind
from forerun.programs import find_program
from forerun.worker.request import ExecutionError
from forerun.worker.trees import cache, calls, hashing, held, live, roots, scanner, walk, watcher
from tests.unit.executor.harness import WAIT_FOR_TEST
from tests.unit.executor.tree_files import (
    CHANGES,
    create_mounting_command,
    install_tool,
    read_tools,
    replace_link,
    rewrite_file,
    run_during_change,
    write_file,
    write_through_hard_link,
)


def read_version(worker, path):
    return (tree_id := worker.report_tree(path).id) and tree_id.version


def create_pinned_command(worker, root, command):
    return create_mounting_command(root, command, trees=worker.pin_trees(root))


@pytest.fixture
def root(tmp_path):
    return install_tool(tmp_path / "opt" / "tool")


@pytest.fixture(params=["local", "network", "no_watches_left"])
def filesystem(request, monkeypatch):
    if request.param == "network":
        monkeypatch.setattr(roots, "LOCAL_FILESYSTEMS", frozenset())
    if request.param == "no_watches_left":
        monkeypatch.setattr(watcher, "MAX_WATCH_COUNT", 0)
    return request.param


@pytest.fixture
def no_space_for_copies(harness, monkeypatch):
    monkeypatch.setattr(cache.TreeCache, "make_space", lambda _, byte_count: byte_count == 0)


@pytest.fixture
def read_sizes(harness, monkeypatch):
    sizes = []
    pread = os.pread
    monkeypatch.setattr(os, "pread", lambda file, size, offset: sizes.append(size) or pread(file, size, offset))
    monkeypatch.setattr("forerun.worker.command.files.TIMESTAMP_RESOLUTION_S", 0)
    return sizes


@pytest.fixture
def walk_gate(harness, monkeypatch):
    """Return an event without which no walk of a tree ends. Its walk_count counts the walks."""
    gate = threading.Event()
    gate.walk_count = 0

    def walk_and_wait(*arguments):
        yield from walk.walk_tree(*arguments)
        gate.walk_count += 1
        gate.wait()

    monkeypatch.setattr(scanner, "walk_tree", walk_and_wait)
    monkeypatch.setattr("forerun.worker.command.files.TIMESTAMP_RESOLUTION_S", 0)
    gate.set()
    yield gate
    gate.set()


def test_equal_installations_agree(worker, peer, root, tmp_path):
    other = install_tool(tmp_path / "other")
    for directory in (root, other):
        write_file(directory / "lib" / "module.py")
        write_file(directory / os.fsdecode(b"latin-\xe9"))
        (directory / "var" / "cache").mkdir(parents=True)
    os.utime(other / "bin" / "tool", (1, 1))
    (other / "bin" / "tool").chmod(0o775)
    for name in ("lib/__pycache__/a.pyc", "lib/module.pyc", "conda-meta/history", ".nfs00a1", ".snapshot/old"):
        write_file(other / name)
    write_file(other / "var" / "cache" / "fontconfig" / "le64.cache-9")
    os.mkfifo(other / "fifo")
    assert read_version(worker, root) == read_version(peer, other) is not None


@pytest.mark.parametrize("change", CHANGES)
def test_change_alters_the_version(worker, root, filesystem, change):
    version = read_version(worker, root)
    worker.run(create_mounting_command(root, "touch out"))
    CHANGES[change](root)
    assert read_version(worker, root) != version


def test_mount_may_be_a_file_a_link_or_missing(worker, root, tmp_path, filesystem):
    link = tmp_path / "current"
    report = worker.report_tree(link)
    assert (report.id, report.is_refused) == (None, False) and str(link) in report.error
    link.symlink_to(root)
    paths = (link, link / "bin" / "tool")
    versions = [read_version(worker, path) for path in paths]
    assert versions[0] == read_version(worker, root)
    replace_link(link, install_tool(tmp_path / "next", version=2))
    versions += [read_version(worker, path) for path in paths]
    rewrite_file(paths[1], "v2", "v3")
    versions += [read_version(worker, path) for path in paths]
    assert len({None, *versions}) == 7


def test_mount_without_a_file_is_reported_as_empty(worker, root, tmp_path):
    (tmp_path / "lost" / "directory").mkdir(parents=True)
    assert [worker.report_tree(path).is_empty for path in (tmp_path / "lost", root)] == [True, False]


def test_execution_without_a_pin_reports_the_version_that_it_saw(worker, root, filesystem):
    request, version = create_mounting_command(root, f"{root}/bin/tool > out"), read_version(worker, root)
    CHANGES["tool"](root)
    assert version != read_tools(worker, request).trees[str(root)].version == read_version(worker, root)
    rewrite_file(root / "bin" / "tool", "v2", "v1")
    assert read_tools(worker, request).trees[str(root)].version == version


@pytest.mark.parametrize("change", CHANGES)
def test_change_during_the_execution_replaces_its_result_or_error(harness, worker, root, filesystem, change):
    request = create_pinned_command(worker, root, f"{WAIT_FOR_TEST}; ({root}/bin/tool; seq 5000) > out")
    task = run_during_change(harness, worker, request, lambda: CHANGES[change](root))
    assert task.exception().kind == ErrorKind.MOUNT_CHANGED
    assert worker.executor.holds.list_job_keys() == []


def edit_and_revert(root):
    rewrite_file(root / "bin" / "tool", "v1", "v2")
    rewrite_file(root / "bin" / "tool", "v2", "v1")


def add_and_remove(root):
    write_file(root / "bin" / "plugin")
    (root / "bin" / "plugin").unlink()


def write_bytecode(root):
    write_file(root / "bin" / "__pycache__" / "tool.pyc")


def hide_and_reveal(root):
    for mode in 0o000, 0o755:
        (root / "share").chmod(mode)


UNDONE_CHANGES = [
    edit_and_revert,
    add_and_remove,
    hide_and_reveal,
    lambda root: root.rename(root.with_name("old")).rename(root),
]


@pytest.mark.parametrize("change", UNDONE_CHANGES)
def test_undone_change_without_a_copy_is_refused_with_an_error_whose_attempts_are_limited(
    harness, worker, root, filesystem, no_space_for_copies, change
):
    request = create_pinned_command(worker, root, f"{WAIT_FOR_TEST}; touch out")
    errors = [run_during_change(harness, worker, request, lambda: change(root)).exception() for _ in range(4)]
    assert [error and error.kind for error in errors] == [ErrorKind.TERMINATED] * 4


@pytest.mark.parametrize("change", [*UNDONE_CHANGES, lambda root: (root / "bin" / "tool").touch()])
def test_repeated_change_stops_only_one_execution(harness, worker, root, filesystem, change):
    request = create_pinned_command(worker, root, f"{WAIT_FOR_TEST}; touch out")
    errors = [run_during_change(harness, worker, request, lambda: change(root)).exception() for _ in range(3)]
    assert [error and error.kind for error in errors] == [ErrorKind.TERMINATED, None, None]


def test_parent_that_is_replaced_and_restored_is_noticed(harness, worker, root):
    request, parent = create_pinned_command(worker, root, f"{WAIT_FOR_TEST}; touch out"), root.parent
    task = run_during_change(harness, worker, request, lambda: parent.rename(parent.with_name("old")).rename(parent))
    assert task.exception().kind == ErrorKind.TERMINATED


@pytest.mark.parametrize("filesystem", ["network"], indirect=True)
def test_parent_that_is_replaced_between_the_scan_and_the_bind_is_not_used(
    harness, worker, root, tmp_path, filesystem, monkeypatch
):
    other, get_plan = install_tool(tmp_path / "other" / "tool", version=2).parent, held.HeldTree.get_plan
    request = create_pinned_command(worker, root, f"{root}/bin/tool > out; {WAIT_FOR_TEST}")
    worker.hold_trees(request.trees, is_copied=True)

    def swap_parents():
        previous = root.parent.rename(tmp_path / "previous")
        other.rename(root.parent)
        previous.rename(other)

    async def get_plan_and_swap(tree):
        plan = await get_plan(tree)
        if tree.live.name == str(root):
            swap_parents()
        return plan

    with monkeypatch.context() as patch:
        patch.setattr(held.HeldTree, "get_plan", get_plan_and_swap)
        task = harness.start_task(worker.executor.run_request(request))
        harness.wait_until(lambda: task.done() or worker.find_marker())
    assert task.done() and task.exception()
    swap_parents()
    assert run_during_change(harness, worker, request, lambda: None).result().output.files[0].data == b"v1\n"


@pytest.mark.parametrize("use", [write_bytecode, lambda root: os.link(root / "bin/tool", root.parent / "new")])
def test_use_of_a_tool_does_not_hide_an_undone_write_through_a_hard_link(harness, worker, root, use):
    def write_and_undo():
        for versions in ("v1", "v2"), ("v2", "v1"):
            rewrite_file(link, *versions)
        use(root)

    os.link(root / "bin" / "tool", link := root.parent / "link")
    request = create_pinned_command(worker, root, f"{WAIT_FOR_TEST}; {root}/bin/tool > out")
    assert run_during_change(harness, worker, request, write_and_undo).exception().kind == ErrorKind.TERMINATED


@pytest.mark.parametrize("name", ["refs/tags/v2", "refs/heads/fix/a"])
def test_undone_change_of_a_git_reference_is_noticed(harness, worker, root, filesystem, name):
    def run_git(script):
        subprocess.run(["bash", "-ec", script], cwd=root, check=True)

    run_git("git init; git -c user.name=a -c user.email=a@example.org commit --allow-empty -m 1")
    change = f"git update-ref {name} HEAD; git update-ref -d {name}"
    request = create_pinned_command(worker, root, f"{WAIT_FOR_TEST}; touch out")
    assert run_during_change(harness, worker, request, lambda: run_git(change)).exception().kind == ErrorKind.TERMINATED


def test_write_through_a_hard_link_is_refused(worker, root):
    request = create_pinned_command(worker, root, f"{root}/bin/tool > out")
    worker.run(request)
    write_through_hard_link(root)
    with pytest.raises(ExecutionError, match="changed while the task ran"):
        worker.run(request)


def test_write_through_a_hard_link_is_noticed_after_a_later_execution_has_ended(harness, worker, root, walk_gate):
    first = create_pinned_command(worker, root, f"exec < {root}/bin/tool; {WAIT_FOR_TEST}; cat > out")

    def run_and_write():
        worker.run(create_mounting_command(root, "touch out", trees=first.trees))
        write_through_hard_link(root)

    assert run_during_change(harness, worker, first, run_and_write).exception().kind == ErrorKind.MOUNT_CHANGED


def use_tool(root):
    write_bytecode(root)
    os.link(root / "bin" / "tool", root.parent / f"environment-{time.time_ns()}")


@pytest.mark.parametrize("use", [use_tool, write_bytecode])
def test_use_of_a_tool_keeps_its_version_and_stops_at_most_one_execution(harness, worker, root, filesystem, use):
    request = create_pinned_command(worker, root, f"{WAIT_FOR_TEST}; {root}/bin/tool > out")
    tasks = [run_during_change(harness, worker, request, lambda: use(root)) for _ in range(2)]
    for task in tasks if (filesystem, use) == ("local", write_bytecode) else tasks[1:]:
        assert task.result().output.files[0].data == b"v1\n"
    assert read_version(worker, root) == request.trees[str(root)].version


@pytest.mark.parametrize("change", UNDONE_CHANGES)
def test_use_of_a_tool_does_not_hide_an_undone_change(harness, worker, root, filesystem, change):
    request = create_pinned_command(worker, root, f"{WAIT_FOR_TEST}; touch out")
    task = run_during_change(harness, worker, request, lambda: (change(root), use_tool(root)))
    assert task.exception().kind == ErrorKind.TERMINATED


def test_use_of_a_tool_does_not_hide_an_undone_change_whose_events_are_lost(harness, worker, root):
    def overflow_queue():
        for _ in range(int(Path("/proc/sys/fs/inotify/max_queued_events").read_text()) // 2 + 1):
            for name in "bin/tool", "share/tool/data":
                os.close(os.open(root / name, os.O_RDONLY))

    request = create_pinned_command(worker, root, f"{WAIT_FOR_TEST}; touch out")
    task = run_during_change(harness, worker, request, lambda: (overflow_queue(), add_and_remove(root), use_tool(root)))
    assert task.exception().kind == ErrorKind.TERMINATED


def test_link_that_follows_its_moved_target_does_not_show_the_successor(worker, root, tmp_path, filesystem):
    (link := tmp_path / "current").symlink_to(root)
    request = create_pinned_command(worker, link, f"{link}/bin/tool > out")
    worker.run(request)
    replace_link(link, root.parent.rename(tmp_path / "previous") / root.name)
    install_tool(root, version=2)
    worker.report_tree(link)
    assert worker.run(request).output.files[0].data == b"v1\n"


def test_mount_does_not_change_with_the_cluster_and_the_workers_in_it(harness, worker, root, filesystem):
    request = create_pinned_command(worker, harness.directory, f"find {harness.directory} | sort > out")
    write_file(harness.directory / "cluster" / "logs" / "store.log")
    assert worker.run(request).output.files == harness.start_worker().run(request).output.files


def test_mount_that_the_sandbox_refuses_keeps_its_error(harness, worker):
    for path in ("//", "/tmp", "/proc", harness.directory / "cluster"):
        assert worker.report_tree(path).is_refused
        with pytest.raises(ExecutionError, match="cannot mount") as caught:
            worker.run(create_mounting_command(path, "touch out"))
        assert caught.value.kind == ErrorKind.PERMANENT


def test_version_of_a_terabyte_covers_its_programs_and_the_sizes_of_its_data(worker, root, read_sizes):
    for index in range(16):
        with open(root / f"{index}.bam", "wb") as file:
            file.truncate(1 << 36)
    write_file(root / "lib" / "libtool.so.1", "x" * 1_234_567 + "v1" + "x" * 9_000_000)
    versions = {read_version(worker, root)}
    assert sum(read_sizes) < 11_000_000
    rewrite_file(root / "lib" / "libtool.so.1", "v1", "v2")
    versions.add(read_version(worker, root))
    os.truncate(root / "3.bam", (1 << 36) + 1)
    assert len({*versions, read_version(worker, root)}) == 3


def test_mount_may_contain_the_cache_of_its_own_scan(harness, system_root, root, filesystem, monkeypatch):
    monkeypatch.setattr("forerun.host_cache.user_cache_path", lambda _: root / ".cache" / "forerun")
    workers = harness.start_worker(), harness.start_worker()
    version = read_version(workers[0], root)
    assert read_version(workers[1], root) == read_version(workers[0], root) == version
    request = create_mounting_command(root, f"{root}/bin/tool | sort > out")
    assert read_tools(workers[1], request).trees[str(root)].version == version


def test_restarted_worker_reads_only_changed_files(harness, start_host, root, read_sizes):
    version = read_version(worker := start_host(), root)
    read_sizes.clear()
    assert (read_version(harness.start_worker(), root), read_sizes) == (version, [])
    os.utime(root / "share" / "tool" / "data", (1, 1))
    assert (read_version(harness.start_worker(), root), read_sizes) == (version, [4])

    for path in (worker.cache_directory / "files").iterdir():
        path.write_bytes(path.read_bytes()[:-8] + bytes(8))
    worker = harness.start_worker()
    assert worker.report_tree(root).id.version == version
    assert worker.hold_trees(worker.pin_trees(root), is_copied=True).errors == {}


def test_local_mount_is_not_scanned_for_each_execution(worker, root, walk_gate):
    request = create_pinned_command(worker, root, f"{root}/bin/tool > out")
    for _ in range(20):
        worker.run(request)
    assert walk_gate.walk_count < 20  # Any change of this machine's mount table causes a scan.


def test_new_directory_is_watched_after_a_query(harness, worker, root):
    worker.run(create_pinned_command(worker, root, "touch out"))
    (root / "share").rename(root.parent / "share")
    shutil.copytree(root.parent / "share", root / "share")
    request = create_pinned_command(worker, root, f"{WAIT_FOR_TEST}; touch out")
    task = run_during_change(harness, worker, request, (root / "share/tool/new").touch)
    assert task.exception().kind == ErrorKind.MOUNT_CHANGED


def test_scan_of_many_directories_does_not_cause_the_next_one(worker, root, walk_gate):
    for index in range(8500):  # Each causes two events, and inotify queues 16,384.
        (root / str(index)).mkdir()
    request = create_pinned_command(worker, root, "touch out")

    def is_scanned():
        walk_count = walk_gate.walk_count
        worker.run(request)
        return walk_gate.walk_count > walk_count

    assert not all(is_scanned() for _ in range(30))


def test_workers_share_a_scan_that_starts_after_their_queries(harness, worker, root, walk_gate):
    workers, version = [harness.start_worker() for _ in range(4)], read_version(worker, root)
    walk_gate.clear()
    walk_gate.walk_count = 0
    first = harness.start_task(worker.executor.trees.own.report_trees([str(root)]))
    harness.wait_until(lambda: walk_gate.walk_count)
    CHANGES["new_file"](root)
    others = [harness.start_task(each.executor.trees.own.report_trees([str(root)])) for each in workers * 5]
    harness.runner.run(asyncio.sleep(0))
    others.pop().cancel()
    walk_gate.set()
    harness.wait_until(lambda: all(task.done() for task in others))
    assert first.result()[str(root)].id.version == version
    assert all(task.result()[str(root)].id.version != version for task in others)
    assert walk_gate.walk_count == 4  # A scan that finds a change walks three times.


def test_scan_that_overlaps_the_first_execution_creates_no_watcher_in_its_thread(harness, worker, root, monkeypatch):
    tree, create_watcher = worker.executor.trees.own.get_tree(str(root)), watcher.Watcher.__init__

    def scan_and_create(*arguments):
        monkeypatch.setattr(watcher.Watcher, "__init__", create_watcher)
        with ThreadPoolExecutor() as executor:
            assert executor.submit(tree._update_state).result().scan
        create_watcher(*arguments)

    monkeypatch.setattr(watcher.Watcher, "__init__", scan_and_create)
    assert harness.runner.run(tree.watch_tree()).scan and tree.is_watched


def test_scan_that_overlaps_an_upgrade_does_not_mix_versions(worker, root, monkeypatch):
    hash_file = hashing.hash_readable_file

    def hash_and_upgrade(path):
        digest = hash_file(path)
        monkeypatch.setattr(hashing, "hash_readable_file", hash_file)
        CHANGES["tool"](root)
        CHANGES["data"](root)
        return digest

    monkeypatch.setattr(hashing, "hash_readable_file", hash_and_upgrade)
    version = read_version(worker, root)
    assert version == read_version(worker, root) is not None


def test_processes_find_the_same_digests_and_keys_as_threads(harness, start_host, root, monkeypatch):
    for index in range(40):
        write_file(root / os.fsdecode(b"\n \xe9%d" % index), str(index) * index)
    version = read_version(start_host(), root)
    shutil.copy(harness.config.path, root / "copy.json")
    monkeypatch.setattr(hashing, "MIN_PROCESS_FILE_COUNT", 1)
    monkeypatch.setattr(hashing, "hash_readable_file", None)
    assert read_version(start_host(), root) == version


def test_mount_that_changes_during_every_scan_has_no_version(worker, root, monkeypatch):
    def walk_and_append(*arguments):
        yield from walk.walk_tree(*arguments)
        write_file(root / "log", str(time.time_ns()))

    monkeypatch.setattr(scanner, "walk_tree", walk_and_append)
    assert "changed during each of 4 scans" in worker.report_tree(root).error


def test_overlapping_mounts_are_reported_as_of_one_time(worker, root, monkeypatch):
    scan_tree = live.LiveTree.scan_tree

    async def scan_and_upgrade(tree, earliest_start):
        state = await scan_tree(tree, earliest_start)
        CHANGES["tool"](root)
        return state

    with monkeypatch.context() as patch:
        patch.setattr(live.LiveTree, "scan_tree", scan_and_upgrade)
        trees = worker.pin_trees(root, root / "bin")
    for path in root, root / "bin":
        assert trees[str(path)].version == read_version(worker, path)


def test_hanging_mount_is_unreadable_and_blocks_one_thread(harness, worker, root, walk_gate, monkeypatch):
    version = read_version(worker, root)
    assert worker.read_stdout("echo ran") == "ran\n"
    walk_gate.clear()
    walk_gate.walk_count = 0
    with monkeypatch.context() as patch:
        patch.setattr(calls, "STALL_TIMEOUT_S", 0.05)
        assert [read_version(worker, root) for _ in range(20)] == [None] * 20
    assert worker.read_stdout("echo ran") == "ran\n"
    assert walk_gate.walk_count == 1
    walk_gate.set()
    harness.wait_until(lambda: read_version(worker, root) == version)


@pytest.mark.parametrize("filesystem", ["network"], indirect=True)
def test_large_file_is_revalidated_despite_cached_attributes(worker, root, filesystem, read_sizes, monkeypatch):
    path = root / "genome.fa"
    write_file(path, "A" * (2 << 20))
    version = read_version(worker, root)
    cached_statuses = {bytes(path): path.lstat()}
    lstat = os.lstat
    monkeypatch.setattr(os, "lstat", lambda path, **options: cached_statuses.get(path) or lstat(path, **options))
    monkeypatch.setattr(walk, "revalidate_attributes", lambda path: cached_statuses.pop(path, None))
    write_file(path, "T" * (3 << 20))
    assert read_version(worker, root) != version


def test_filesystem_mounted_below_a_watched_mount_is_noticed(root, tmp_path):
    script = """if True:
        import asyncio, ctypes, pathlib, sys, types
        from forerun.worker.trees.provider import TreeProvider
        async def compare_generations(path):
            config = types.SimpleNamespace(credentials=None, cluster_id="cluster")
            tree = TreeProvider(config, [], pathlib.Path(sys.argv[2])).own.get_tree(path)
            before = await tree.watch_tree()
            assert ctypes.CDLL(None).mount(b"none", path.encode() + b"/share", b"tmpfs", 0, None) == 0
            print((await tree.check_tree(tree.get_positions()[0])).generation - before.generation)
        asyncio.run(compare_generations(sys.argv[1]))
    """
    # The mount exists only in a private namespace.
    namespace = [find_program("bwrap", "bubblewrap"), "--unshare-user", "--cap-add", "ALL", "--dev-bind", "/", "/"]
    assert subprocess.check_output([*namespace, sys.executable, "-c", script, root, tmp_path / "trees"]) == b"1\n"


def test_misread_digest_is_replaced_once_a_copy_contradicts_it(start_host, root, monkeypatch):
    monkeypatch.setattr("forerun.worker.command.files.TIMESTAMP_RESOLUTION_S", 0)
    version, worker = read_version(start_host(), root), start_host()
    with monkeypatch.context() as patch:
        patch.setattr(hashing, "hash_readable_file", lambda _: (bytes(32), False))
        trees = worker.pin_trees(root)
    assert read_version(worker, root) == trees[str(root)].version != version
    assert worker.hold_trees(trees, is_copied=True).errors
    assert read_version(worker, root) == version


def test_scan_that_outlasts_the_stall_timeout_yields_a_version(worker, root, monkeypatch):
    """Each of 35 nested directories takes 0.2 s to list, once."""
    root.joinpath(*["slow"] * 35).mkdir(parents=True)
    delayed_paths, listdir = set(), os.listdir

    def list_slowly(path):
        if isinstance(path, bytes) and path.endswith(b"/slow") and path not in delayed_paths:
            delayed_paths.add(path)
            time.sleep(0.2)
        return listdir(path)

    monkeypatch.setattr(os, "listdir", list_slowly)
    monkeypatch.setattr(calls, "STALL_TIMEOUT_S", 5)
    assert read_version(worker, root) and len(delayed_paths) == 35
