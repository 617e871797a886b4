"""A command sees the trees that its job has pinned, whatever its host has. Each host has its own cache of trees."""

import ctypes
import errno
import itertools
import os
import shutil
import subprocess
import sys
import threading
import time
from contextlib import ExitStack, suppress
from functools import partial

import pytest

from forerun.messages.trees import HoldTrees, TreeListing
from forerun.messages.worker import ErrorKind
from forerun.placement.donors import Choices, Election
from forerun.tools.listings import decode_listing, describe_difference
from forerun.trees import manifest
from forerun.trees.versions import SYSTEM, PinnedTree, TreeDifference
from forerun.worker.trees import builder, cache, calls, change_flag, held, peers, roots, scanner, watcher
from tests.unit.executor.harness import JOB_KEY, WAIT_FOR_TEST, create_command
from tests.unit.executor.test_images import store_image
from tests.unit.executor.tree_files import (
    CHANGES,
    install_program,
    install_tool,
    read_tools,
    replace_link,
    rewrite_file,
    run_during_change,
    write_file,
)

# Prints all that a command can tell about the files below a directory, except the times and sizes of directories.
DESCRIBE = r"""cd {}; find . \( -type d -printf '%p %m\n' -o -printf '%p %y %m %s %T@ %l\n' \) | sort
    find . -type f -print0 | sort -z | xargs -0 cksum"""


class Tree:
    """An installation in the system tree or in a mount."""

    def __init__(self, root, is_mount):
        self.root = install_tool(root)
        self.name = str(root) if is_mount else SYSTEM
        self.mounts = [str(root)] * is_mount

    def pin(self, donor):
        """Pin the tree on donor, and wait for its copy."""
        self.trees = donor.pin_trees(*{SYSTEM, self.name})
        assert donor.hold_trees(self.trees, is_copied=True).errors == {}

    def read_stdout(self, worker, command=DESCRIBE):
        return worker.read_stdout(command.format(self.root), mounts=self.mounts, trees=self.trees)

    def create_command(self, command):
        return create_command(command.format(self.root), mounts=self.mounts, trees=self.trees)


@pytest.fixture(params=["system", "mount"])
def tree(request, system_root, tmp_path):
    return Tree((system_root if request.param == "system" else tmp_path / "opt") / "tool", request.param == "mount")


@pytest.fixture
def small_parts(harness, monkeypatch):
    """Nearly every directory is a part."""
    monkeypatch.setattr(manifest, "MAX_PART_WEIGHT", 80 << 10)


@pytest.fixture
def written_paths(harness, monkeypatch):
    paths, write_file = [], builder.PartBuilder._write_file

    def record_write(self, entry, *arguments, **options):
        paths.append(os.fsdecode(entry.path))
        return write_file(self, entry, *arguments, **options)

    monkeypatch.setattr(builder.PartBuilder, "_write_file", record_write)
    return paths


def list_copies(worker):
    return sorted((worker.cache_directory / "parts").iterdir())


@pytest.mark.parametrize("has_small_parts", [False, True])
@pytest.mark.parametrize("change", CHANGES)
def test_job_outlives_a_change_of_every_host(start_host, tree, change, has_small_parts, request):
    if has_small_parts:
        request.getfixturevalue("small_parts")
    write_file(tree.root / os.fsdecode(b"latin-\xe9/empty"))
    (tree.root / "share" / "genome").write_bytes(os.urandom(5 << 20) + bytes(3 << 20))
    command = f"({DESCRIBE}) | cat -v"
    tree.pin(donor := start_host())
    expected = tree.read_stdout(donor, command)
    assert expected == subprocess.check_output(command.format(tree.root), shell=True, text=True, env={"LC_ALL": "C"})
    CHANGES[change](tree.root)
    assert (other := start_host()).hold_trees(tree.trees, [donor]).errors == {}
    assert tree.read_stdout(other, command) == expected
    if change == "hard_link" and tree.mounts:  # No event has told the donor of it.
        assert (
            donor.get_error(f"{tree.root}/bin/tool", mounts=tree.mounts, trees=tree.trees).kind
            == ErrorKind.MOUNT_CHANGED
        )
    assert tree.read_stdout(donor, command) == expected
    assert read_tools(other, tree.create_command("touch out")).trees == tree.trees


@pytest.mark.parametrize("change", ["tool", "link", "new_file", "directory", "removal"])
def test_execution_on_the_live_directory_is_repeated_on_the_pinned_version(harness, start_host, tree, change):
    tree.pin(donor := start_host())
    (worker := start_host()).hold_trees(tree.trees, [donor])
    request = tree.create_command(f"{WAIT_FOR_TEST}; {{}}/bin/alias > out")
    error = run_during_change(harness, worker, request, lambda: CHANGES[change](tree.root)).exception()
    assert error.kind == ErrorKind.MOUNT_CHANGED and "changed while the task ran" in str(error)
    assert run_during_change(harness, worker, request, lambda: None).result().output.files[0].data == b"v1\n"


def test_change_of_the_host_does_not_disturb_a_command_on_the_copy_of_the_system(harness, start_host, system_root):
    (tree := Tree(system_root / "tool", is_mount=False)).pin(donor := start_host())
    request = tree.create_command(f"{WAIT_FOR_TEST}; {{}}/bin/tool > out")
    task = run_during_change(harness, donor, request, lambda: CHANGES["tool"](tree.root))
    assert task.result().output.files[0].data == b"v1\n"


def test_undone_edit_of_the_live_system_replaces_the_result(harness, start_host, system_root):
    path, worker = install_tool(system_root) / "bin/tool", start_host()
    request = create_command(f"{WAIT_FOR_TEST}; touch out", trees=worker.pin_trees(SYSTEM))
    task = run_during_change(harness, worker, request, lambda: [rewrite_file(path, *each) for each in ("12", "21")])
    assert task.exception().kind == ErrorKind.TERMINATED


def test_system_without_watches_is_copied_instead_of_scanned(harness, start_host, system_root, monkeypatch):
    monkeypatch.setattr(watcher, "MAX_WATCH_COUNT", 0)
    worker = start_host()
    request = create_command(
        f"{WAIT_FOR_TEST}; {install_tool(system_root)}/bin/tool > out", trees=worker.pin_trees(SYSTEM)
    )
    task = run_during_change(harness, worker, request, lambda: CHANGES["tool"](system_root))
    assert task.result().output.files[0].data == b"v1\n"


def test_configuration_is_pinned_without_secrets_and_the_identity_of_its_host(start_host, tmp_path):
    directory = tmp_path / "configuration"
    for name in "tool.conf", "machine-id", "passwd", "ssh/config", "secret", "private/tool.conf":
        write_file(directory / name, "v1")
    (directory / "secret").chmod(0o600)
    (directory / "private").chmod(0o700)
    (directory / "tool.conf").chmod(0o644)
    trees = (donor := start_host()).pin_trees(SYSTEM)
    write_file(directory / "machine-id", "other")
    assert start_host().report_tree(SYSTEM).id.version == trees[SYSTEM].version
    donor.hold_trees(trees)
    write_file(directory / "tool.conf", "v2")
    (worker := start_host()).hold_trees(trees, [donor])
    assert worker.read_stdout("grep -r v. /etc; id -un", trees=trees) == "/etc/tool.conf:v1\nforerun\n"


def test_files_that_each_host_generates_are_pinned_but_do_not_prevent_reuse(start_host, tmp_path, monkeypatch):
    write_file(path := tmp_path / "texmf" / "pdftex.fmt", "a4")
    monkeypatch.setattr(roots, "GENERATED_ROOTS", (str(path.parent),))
    monkeypatch.setattr(manifest, "_UNCOMPARED_SYSTEM_PATH", manifest.re.compile(bytes(path.parent)))
    trees = (donor := start_host()).pin_trees(SYSTEM)
    donor.hold_trees(trees, is_copied=True)
    write_file(path, "letter")
    (worker := start_host()).hold_trees(trees, [donor])
    assert worker.read_stdout(f"cat {path}", trees=trees) == "a4"
    assert worker.report_tree(SYSTEM).id.reuse_digest == trees[SYSTEM].reuse_digest


def test_python_keeps_its_modules_and_their_bytecode(start_host, tree):
    """An import hook may find modules anywhere, and a copy with other mtimes would make the bytecode stale."""
    write_file(tree.root / "checkout" / "caller.py", "VERSION = 1")
    os.utime(tree.root / "checkout" / "caller.py", (10**9, 10**9))
    subprocess.run(["/usr/bin/python3", "-m", "compileall", "-q", tree.root], check=True)
    tree.pin(donor := start_host())
    shutil.rmtree(tree.root / "checkout")
    write_file(tree.root / "checkout" / "caller" / "__init__.py", "VERSION = 2")
    (worker := start_host()).hold_trees(tree.trees, [donor])
    command = (
        "PYTHONPATH={}/checkout python3 -vc 'import caller; print(caller.VERSION)' 2>&1 | grep 'caller.*matches\\|^.$'"
    )
    match_line, version = tree.read_stdout(worker, command).splitlines()
    assert "__pycache__" in match_line and version == "1"


def test_cache_that_has_changed_since_the_pin_does_not_prevent_a_copy(start_host, tree):
    for name in "__pycache__/gone.pyc", "__pycache__/recompiled.pyc", ".git/index":
        write_file(tree.root / name, "old")
    tree.trees = (donor := start_host()).pin_trees(*{SYSTEM, tree.name})
    (tree.root / "__pycache__/gone.pyc").unlink()
    for name in "__pycache__/recompiled.pyc", ".git/index":
        write_file(tree.root / name, "new")
    assert donor.hold_trees(tree.trees, is_copied=True).errors == {}
    shutil.rmtree(tree.root)
    assert tree.read_stdout(donor, "cd {}; ls __pycache__; cat .git/index") == "new"


def test_overlapping_mounts_show_one_version_to_tasks_with_and_without_an_image(
    harness, start_host, system_root, tmp_path
):
    install_tool(root := system_root / "tool")
    (link := tmp_path / "current").symlink_to(root / "bin")
    trees = (donor := start_host()).pin_trees(SYSTEM, root, link)
    donor.hold_trees(trees, is_copied=True)
    replace_link(link, install_tool(tmp_path / "next", version=2) / "bin")
    CHANGES["tool"](root)
    write_file(root / "bin" / "plugin")
    (worker := start_host()).hold_trees(trees, [donor])
    for directory, mounts in (root / "bin", []), (root / "bin", [root]), (link, [link]), (link, [root, link]):
        for options in [{}, {"image": store_image(harness)}] if mounts else [{}]:
            command = f"cd {directory}; cat tool; echo *"
            output = worker.read_stdout(command, mounts=list(map(str, mounts)), trees=trees, **options)
            assert output == "#!/bin/sh\necho v1\nalias tool\n"


def test_host_that_differs_in_one_file_copies_only_its_part(start_host, tree, small_parts, written_paths):
    for index in range(20):
        write_file(tree.root / "lib" / f"{index}.so", str(index))
    tree.pin(donor := start_host())
    expected = tree.read_stdout(donor)
    CHANGES["tool"](tree.root)
    written_paths.clear()
    (worker := start_host()).hold_trees(tree.trees, [donor])
    assert tree.read_stdout(worker) == expected
    assert [os.path.basename(path) for path in written_paths if path.endswith((".so", "/tool"))] == ["tool"]


def test_copy_of_another_version_writes_only_the_changed_file(start_host, tree, written_paths):
    tree.pin(donor := start_host())
    old_trees = tree.trees
    CHANGES["tool"](tree.root)
    written_paths.clear()
    tree.pin(donor)
    assert [os.path.basename(path) for path in written_paths] == ["tool"]
    assert tree.read_stdout(donor, "{}/bin/tool") == "v2\n"
    tree.trees = old_trees
    assert tree.read_stdout(donor, "{}/bin/tool") == "v1\n"


def test_processes_make_the_same_copy_as_threads_and_leave_changed_files_to_peers(start_host, tree, monkeypatch):
    (tree.root / "share" / "genome").write_bytes(os.urandom(3 << 20) + bytes(2 << 20))
    tree.pin(donor := start_host())
    expected = tree.read_stdout(donor)
    monkeypatch.setattr(builder, "MIN_PROCESS_FILE_COUNT", 1)
    (worker := start_host()).hold_trees(tree.trees, [donor])
    CHANGES["tool"](tree.root)  # After the worker's scan.
    assert worker.hold_trees(tree.trees, [donor], is_copied=True).errors == {}
    shutil.rmtree(tree.root)
    assert tree.read_stdout(worker) == expected


def test_long_hash_and_copy_report_their_progress(harness, start_host, tmp_path, monkeypatch):
    monkeypatch.setattr(calls, "_OBSERVER_INTERVAL_S", 0)
    for index in range(4):
        write_file(tmp_path / "opt" / str(index), "A" * 1000)
    messages, provider = [], (worker := start_host()).executor.trees
    provider.set_listener(messages.append)
    pins = [(name, PinnedTree(tree_id)) for name, tree_id in worker.pin_trees(tmp_path / "opt").items()]
    harness.call(provider.hold_trees, HoldTrees(JOB_KEY, pins, [str(tmp_path / "opt")]))
    harness.wait_until(lambda: any(getattr(each, "copied", None) for each in messages))
    for action, total_bytes in ("hashes", 4000), ("copies", 4000 + 5 * manifest.ENTRY_BYTES):
        sizes = [(each.done_bytes, each.total_bytes) for each in messages if getattr(each, "action", "") == action]
        assert sizes[-2:] == [(total_bytes, total_bytes), (0, 0)] and sizes[0][0] < total_bytes


def test_change_during_the_first_scan_of_the_system_is_noticed(start_host, system_root, monkeypatch):
    monkeypatch.setattr(scanner, "is_recently_changed", lambda _: False)
    monkeypatch.setattr(scanner, "TIMESTAMP_RESOLUTION_S", 0.05)
    install_tool(system_root)
    time.sleep(0.1)
    read_digests = scanner.read_digests

    def read_and_upgrade(*arguments):
        monkeypatch.setattr(scanner, "read_digests", read_digests)
        return read_digests(*arguments), CHANGES["tool"](system_root)

    monkeypatch.setattr(scanner, "read_digests", lambda *arguments: read_and_upgrade(*arguments)[0])
    assert start_host().report_tree(SYSTEM).id.version == start_host().report_tree(SYSTEM).id.version


def test_mount_of_a_single_file_outlives_its_deletion(start_host, tmp_path):
    write_file(path := tmp_path / "genome.fa", "ACGT")
    (donor := start_host()).hold_trees(trees := donor.pin_trees(path), is_copied=True)
    path.unlink()
    (worker := start_host()).hold_trees(trees, [donor])
    assert worker.read_stdout(f"cat {path}", mounts=[str(path)], trees=trees) == "ACGT"


def test_workers_of_a_host_share_one_copy(harness, start_host, tree, written_paths):
    tree.pin(start_host())
    written_paths.clear()
    shutil.rmtree(tree.root)
    assert tree.read_stdout(harness.start_worker(), "{}/bin/tool") == "v1\n" and not written_paths


def test_tree_survives_the_replacement_of_every_holder(harness, start_host, tree):
    tree.pin(holder := start_host())
    expected = tree.read_stdout(holder)
    CHANGES["directory"](tree.root)
    for _ in range(2):
        successor = start_host()
        assert successor.hold_trees(tree.trees, [holder], is_copied=True).errors == {}
        harness.workers.remove(holder)
        harness.runner.run(holder.executor.close())
        shutil.rmtree(holder.cache_directory)
        holder = successor
    assert tree.read_stdout(holder) == expected


def test_equal_host_serves_a_tree_whose_donor_is_gone(harness, start_host, tmp_path):
    tree = Tree(tmp_path / "opt", is_mount=True)
    tree.pin(donor := start_host())
    harness.workers.remove(donor)
    harness.runner.run(donor.executor.close())
    (tree.root / "bin" / "tool").touch()
    (equal_host := start_host()).hold_trees(tree.trees, is_copied=True)
    shutil.rmtree(tree.root)
    assert (worker := start_host()).hold_trees(tree.trees, [donor, equal_host]).errors == {}
    assert tree.read_stdout(worker, "{}/bin/tool") == "v1\n"


def test_lost_version_is_named_until_it_is_restored(start_host, tree):
    tree.trees = (worker := start_host()).pin_trees(*{SYSTEM, tree.name})
    CHANGES["tool"](tree.root)
    report = worker.hold_trees(tree.trees)
    assert f"'{tree.root}/bin/tool' differs from the job's pinned version" in report.errors[tree.name]
    assert tree.name not in dict(report.usable)
    assert worker.get_error("touch out", mounts=tree.mounts, trees=tree.trees).kind == ErrorKind.MOUNT_CHANGED
    rewrite_file(tree.root / "bin" / "tool", "v2", "v1")
    assert tree.read_stdout(worker, "{}/bin/tool") == "v1\n"
    assert worker.hold_trees(tree.trees).errors == {}


@pytest.mark.parametrize("fault", ["disk", "transfer"])
def test_damaged_file_of_a_peer_is_not_used(start_host, tree, monkeypatch, fault):
    for donor in (donors := [start_host(), start_host()]):
        tree.pin(donor)
    shutil.rmtree(tree.root)
    worker = start_host()
    with monkeypatch.context() as patch:
        if fault == "disk":
            rewrite_file(next(donors[0].cache_directory.rglob("bin/tool")), "v1", "v3")
        else:
            patch.setattr(peers.TreeServer, "_read_files", lambda _, request: [b"damaged"] * len(request.files))
        assert "/bin/tool" in worker.hold_trees(tree.trees, donors[:1]).errors[tree.name]
    worker.hold_trees(tree.trees, donors)
    assert tree.read_stdout(worker, "{}/bin/tool") == "v1\n"


def test_worker_reports_no_error_while_it_builds_from_a_new_source(start_host, tree):
    tree.pin(donor := start_host())
    shutil.rmtree(tree.root)
    worker = start_host()
    assert worker.hold_trees(tree.trees).errors

    async def offer_source():
        pins = [(name, PinnedTree(tree_id, (donor.address,))) for name, tree_id in tree.trees.items()]
        return worker.executor.trees.hold_trees(HoldTrees(JOB_KEY, pins))

    assert worker.runner.run(offer_source()).errors == {}


@pytest.mark.parametrize("fault", ["full disk", "quota"])
def test_host_without_space_for_a_copy_runs_commands_and_serves_its_files(start_host, tree, monkeypatch, fault):
    def refuse_write(*_, **__):
        raise OSError(errno.EDQUOT, "Disk quota exceeded")

    tree.trees = (donor := start_host()).pin_trees(*{SYSTEM, tree.name})
    donor.hold_trees(tree.trees)
    with monkeypatch.context() as patch:
        if fault == "quota":
            patch.setattr(builder.PartBuilder, "_write_file", refuse_write)
        else:
            patch.setattr(shutil, "disk_usage", lambda _: shutil._ntuple_diskusage(1, 1, 0))
        report = donor.hold_trees(tree.trees, is_copied=True)
        assert report.copied == report.usable and not report.errors
        assert not any(donor.cache_directory.rglob("alias"))
        assert tree.read_stdout(donor, "{}/bin/tool") == "v1\n"
    monkeypatch.setattr(builder.PartBuilder, "_copy_local_file", lambda *_: False)  # As on a host without the tree.
    assert (worker := start_host()).hold_trees(tree.trees, [donor], is_copied=True).errors == {}
    shutil.rmtree(tree.root)
    assert tree.read_stdout(worker, "{}/bin/tool") == "v1\n"


def test_background_copies_together_leave_half_of_the_space(start_host, tmp_path, monkeypatch):
    for index in range(8):
        write_file(tmp_path / f"sample-{index}" / "reads", str(index) * (1 << 20))
    trees = (donor := start_host()).pin_trees(*tmp_path.glob("sample-*"))

    def count_copies():
        return sum("reads" in names for _, _, names in os.walk(donor.cache_directory))

    monkeypatch.setattr(shutil, "disk_usage", lambda _: shutil._ntuple_diskusage(0, 0, (9 - count_copies()) << 20))
    assert donor.hold_trees(trees, is_copied=True).errors == {}
    assert count_copies() == 4


def test_cache_that_cannot_be_used_is_replaced_by_the_data_directory(harness, tree, tmp_path, monkeypatch):
    write_file(tmp_path / "file")
    monkeypatch.setattr("forerun.host_cache.user_cache_path", lambda _: tmp_path / "file")
    tree.pin(worker := harness.start_worker())
    shutil.rmtree(tree.root)
    assert tree.read_stdout(worker, "{}/bin/tool") == "v1\n" and worker.find_files("tool")


@pytest.mark.parametrize("deleted_count", [1, None])
def test_deletion_of_the_cache_replaces_the_result(harness, start_host, system_root, deleted_count):
    (tree := Tree(system_root / "tool", is_mount=False)).pin(worker := start_host())

    def delete_files():
        """Like an interrupted `rm -r`."""
        copy = next(path for path in list_copies(worker) if any(path.rglob("data")))
        subprocess.run(["rm", "-r", *sorted(copy.iterdir())[:deleted_count]], check=True)

    request = tree.create_command(f"{WAIT_FOR_TEST}; cat {{}}/share/tool/data > out || true")
    assert run_during_change(harness, worker, request, delete_files).exception().kind == ErrorKind.MOUNT_CHANGED
    assert run_during_change(harness, worker, request, lambda: None).result().output.files[0].data == b"ACGT"


@pytest.mark.parametrize("age_test", ["-mtime +30", "-atime +30", ""])
def test_cleanup_of_old_files_in_the_cache_replaces_the_result(harness, start_host, tree, age_test):
    """A copy has the donor's times, so its files are old from the start."""
    write_file(path := tree.root / "share/tool/index", "TT")
    os.utime(path, (10**9, 10**9))
    tree.pin(donor := start_host())
    path.write_text("CC")
    (worker := start_host()).hold_trees(tree.trees, [donor])
    request = tree.create_command(f"{WAIT_FOR_TEST}; cat {{}}/share/tool/* > out || true")
    cleanup = ["find", worker.cache_directory, "-type", "f", *age_test.split(), "-delete"]
    task = run_during_change(harness, worker, request, lambda: subprocess.run(cleanup, check=True))
    assert task.exception().kind == ErrorKind.MOUNT_CHANGED
    assert run_during_change(harness, worker, request, lambda: None).result().output.files[0].data == b"ACGTTT"


CLEANUPS = {
    "name": "find {} -name index -delete",
    "size": "find {} -type f -size -2 -size +1c -size -3c -delete",
    "compression": "find {} -name index -exec gzip {{}} +",
    "modes": "find {} -name index -exec chmod 755 {{}} + ; find {} -type d -exec chmod go= {{}} +",
    "move": "mv {0} {0}.old",
    "overwrite": "find {} -name index -exec sh -c 'echo edited > $0' {{}} ';'",
    "overwrite_with_time": (
        'for f in $(find {} -name index); do t=$(stat -c %y $f); printf GG > $f; touch -d "$t" $f; done'
    ),
    "file_mode": "find {} -name index -exec chmod 755 {{}} +",
}


@pytest.mark.parametrize("has_watches", [True, False])
@pytest.mark.parametrize("cleanup", CLEANUPS)
def test_selective_cleanup_of_the_cache_reaches_no_result(harness, start_host, tree, cleanup, has_watches, monkeypatch):
    def clean_cache():
        subprocess.run(CLEANUPS[cleanup].format(*[worker.cache_directory] * 2), shell=True, check=True)

    if not has_watches:
        monkeypatch.setattr(change_flag.ChangeFlag, "watch_entries", lambda *_: False)
    write_file(path := tree.root / "share/tool/index", "TT")
    tree.pin(donor := start_host())
    expected = tree.read_stdout(donor)
    path.write_text("CC")
    (worker := start_host()).hold_trees(tree.trees, [donor])
    request = tree.create_command(f"{WAIT_FOR_TEST}; touch out")
    assert run_during_change(harness, worker, request, clean_cache).exception().kind == ErrorKind.MOUNT_CHANGED
    assert tree.read_stdout(worker) == expected
    clean_cache()  # Between two executions.
    assert tree.read_stdout(worker) == expected


@pytest.mark.parametrize("directory_count", [0, 200])  # `find` searches the larger copy.
def test_file_that_is_overwritten_while_no_worker_runs_is_not_used(harness, start_host, tmp_path, directory_count):
    tree = Tree(tmp_path / "opt", is_mount=True)
    for index in range(directory_count):
        (tree.root / str(index)).mkdir()
    tree.pin(donor := start_host())
    shutil.rmtree(tree.root)
    (worker := start_host()).hold_trees(tree.trees, [donor])
    harness.runner.run(harness.workers.pop().executor.close())
    (path,) = worker.cache_directory.rglob("data")
    path.write_text("TTTT")
    (restarted := harness.start_worker()).hold_trees(tree.trees, [donor])
    assert tree.read_stdout(restarted, "cat {}/share/tool/data") == "ACGT"


@pytest.mark.parametrize("action", [["-delete"], ["-exec", "truncate", "-s", "1", "{}", "+"]])
def test_file_that_is_changed_in_an_unfinished_copy_is_not_missed(start_host, tree, monkeypatch, action):
    create_entries = builder.PartBuilder.create_entries

    def create_and_delete(*arguments):
        entry_count = create_entries(*arguments)
        subprocess.run(["find", arguments[1], "-name", "data", "-type", "f", *action], check=True)
        return entry_count

    tree.pin(donor := start_host())
    shutil.rmtree(tree.root)
    worker = start_host()
    with monkeypatch.context() as patch:
        patch.setattr(builder.PartBuilder, "create_entries", create_and_delete)
        assert worker.hold_trees(tree.trees, [donor]).errors
    assert tree.read_stdout(worker, "cat {}/share/tool/data") == "ACGT"


def test_donor_replaces_its_deleted_copy_before_an_upgrade(harness, start_host, tree, monkeypatch):
    monkeypatch.setattr(held, "COPY_CHECK_INTERVAL_S", 0.01, raising=False)
    tree.pin(donor := start_host())
    shutil.rmtree(donor.cache_directory)
    harness.wait_until(lambda: any(donor.cache_directory.glob("parts/*-*-*/**/bin/tool")))
    CHANGES["directory"](tree.root)
    assert tree.read_stdout(donor, "{}/bin/tool") == "v1\n"


def test_flag_whose_file_cannot_be_created_still_watches(tmp_path):
    flag = change_flag.ChangeFlag(tmp_path / "missing" / "flag")
    assert flag.watch_entries(bytes(tmp_path)) and not flag.is_set()
    write_file(tmp_path / "file")
    assert flag.is_set()


def test_processes_of_a_host_share_the_watches_of_copies(tmp_path):
    script = "import sys, pathlib; from forerun.worker.trees.change_flag import ChangeFlag\n"
    script += "ChangeFlag(pathlib.Path(sys.argv[1], 'flag')).watch_entries(sys.argv[1].encode() + b'/copy')"
    write_file(tmp_path / "copy" / "file")
    flag = change_flag.ChangeFlag(tmp_path / "flag")
    ctypes.CDLL(None).prctl(0x59616D61, os.getpid(), 0, 0, 0)  # PR_SET_PTRACER, for a host with Yama.
    subprocess.run([sys.executable, "-c", script, tmp_path], check=True)
    assert not flag.is_set()
    (tmp_path / "copy" / "file").unlink()
    assert flag.is_set()


def test_deletion_of_a_read_only_directory_keeps_the_modes_of_linked_files(tmp_path):
    write_file(path := tmp_path / "old" / "file")
    os.link(path, tmp_path / "new")
    for each in path, path.parent:
        each.chmod(0o555)
    script = "import sys; from forerun.sandbox.directory import remove_tree; remove_tree(sys.argv[1])"
    without_capabilities = ["unshare", "--user", "--map-user=1000"]
    subprocess.run([*without_capabilities, sys.executable, "-c", script, path.parent], check=True)
    assert not path.parent.exists() and (tmp_path / "new").stat().st_mode & 0o777 == 0o555


def test_unused_copies_make_way_for_a_listing_on_a_full_disk(harness, start_host, tmp_path, monkeypatch):
    write_file(tmp_path / "old" / "reads", "A" * (4 << 20))
    (worker := start_host()).hold_trees(worker.pin_trees(tmp_path / "old"), is_copied=True)
    harness.call(worker.executor.drop_job, JOB_KEY)
    write_cached_file = cache.TreeCache._write_file

    def get_disk_usage(_):
        return shutil._ntuple_diskusage(0, 0, 0 if list_copies(worker) else 4 << 20)

    def write_unless_full(*arguments):
        if not get_disk_usage(None).free:
            raise OSError(errno.ENOSPC, "No space left on device")
        write_cached_file(*arguments)

    monkeypatch.setattr(shutil, "disk_usage", get_disk_usage)
    monkeypatch.setattr(cache.TreeCache, "_write_file", write_unless_full)
    assert worker.report_tree(install_tool(tmp_path / "new")).error == ""


def test_dangling_link_stays_so_after_an_upgrade_has_installed_its_target(start_host, system_root, tmp_path):
    tree, targets = Tree(tmp_path / "opt", is_mount=True), [tmp_path / "opt/viewer", system_root / "viewer"]
    for index, target in enumerate([*targets, tmp_path / "missing"]):
        (tree.root / f"link-{index}").symlink_to(target)
    tree.pin(donor := start_host())
    (tree.root / "link-2").unlink()
    for path in *targets, tree.root / "link-2":
        write_file(path)
    assert tree.read_stdout(donor, "cd {}; find . -xtype l | sort") == "./link-0\n./link-1\n./link-2\n"


@pytest.mark.parametrize("change", ["git commit --allow-empty -m 2", "git tag -am 2 v2"])
def test_commit_or_tag_in_a_mounted_repository_does_not_reach_a_job(harness, start_host, tmp_path, change):
    def run_git(script):
        identity = "git config user.name name; git config user.email name@example.org"
        subprocess.run(f"git init -q; {identity}; {script}", shell=True, cwd=tree.root, check=True)

    tree = Tree(tmp_path / "opt", is_mount=True)
    run_git("git add .; git commit -m 1; git tag v1")
    tree.pin(donor := start_host())
    request = tree.create_command(f"{WAIT_FOR_TEST}; git -C {{}} describe --tags > out")
    task = run_during_change(harness, donor, request, lambda: run_git("rm .git/index; git add .; git status"))
    assert task.result().output.files[0].data == b"v1\n"
    run_git(change)
    for worker in donor, start_host():
        worker.hold_trees(tree.trees, [donor])
        assert tree.read_stdout(worker, "git -C {} describe --tags") == "v1\n"


def test_mount_may_lie_in_a_directory_that_the_pinned_system_lacks(start_host, system_root):
    tree = Tree(system_root / "vendor" / "tool", is_mount=True)
    tree.pin(mount_donor := start_host())
    shutil.rmtree(tree.root.parent)
    tree.trees |= (worker := start_host()).pin_trees(SYSTEM)
    worker.hold_trees(tree.trees, [mount_donor], is_copied=True)
    assert tree.read_stdout(worker, "{}/bin/tool") == "v1\n"
    assert worker.read_stdout(f"ls {system_root}", trees=tree.trees) == "bin\n"


def test_copy_that_a_power_loss_has_truncated_is_not_used(harness, start_host, tree, monkeypatch, written_paths):
    tree.pin(donor := start_host())
    next(donor.cache_directory.rglob("share/tool/data")).write_bytes(b"")
    monkeypatch.setattr(cache, "read_boot_id", lambda: "nextboot")
    written_paths.clear()
    (worker := harness.start_worker()).hold_trees(tree.trees, is_copied=True)
    shutil.rmtree(tree.root)
    assert tree.read_stdout(worker, "cat {}/share/tool/data") == "ACGT"
    assert {os.path.basename(path) for path in written_paths if not path.startswith("/etc/")} == {"data"}


def test_only_the_copies_that_no_job_holds_are_evicted(harness, start_host, tmp_path, monkeypatch):
    monkeypatch.setattr(cache, "_CLEANUP_INTERVAL_S", 0)
    monkeypatch.setattr(cache, "MAX_UNUSED_COPY_BYTES", 0)
    donor, tree = start_host(), Tree(tmp_path / "opt", is_mount=True)
    tree.pin(donor)
    copies, other = list_copies(donor), harness.start_worker()
    shutil.rmtree(tree.root)
    install_program(tmp_path / "other" / "first", "")
    other.report_tree(tmp_path / "other")
    assert list_copies(donor) == copies and tree.read_stdout(donor, "{}/bin/tool") == "v1\n"
    harness.call(donor.executor.drop_job, JOB_KEY)
    assert donor.executor.trees.list_job_keys() == []
    install_program(tmp_path / "other" / "second", "")
    other.report_tree(tmp_path / "other")
    assert list_copies(donor) == []


def test_search_for_unused_copies_does_not_hide_one_from_another_worker(harness, start_host, tmp_path, monkeypatch):
    (tree := Tree(tmp_path / "opt", is_mount=True)).pin(donor := start_host())
    harness.call(donor.executor.drop_job, JOB_KEY)
    shutil.rmtree(tree.root)
    open_copy = cache.PartCopy.__init__

    def open_during_search(copy, path):
        with ExitStack() as stack:
            with suppress(OSError):
                stack.enter_context(cache._lock_directory(path))
            threading.Timer(0.05, stack.pop_all().close).start()
        open_copy(copy, path)

    monkeypatch.setattr(cache.PartCopy, "__init__", open_during_search)
    assert tree.read_stdout(harness.start_worker(), "{}/bin/tool") == "v1\n"


def test_check_of_a_copy_reports_progress_for_each_directory(harness, start_host, tmp_path, monkeypatch):
    """Otherwise STALL_TIMEOUT_S would limit the whole check, which reads 14,000 directories of a system tree."""
    for index in range(20):
        write_file(tmp_path / "opt" / str(index) / "file")
    Tree(tmp_path / "opt", is_mount=True).pin(donor := start_host())
    copy, events = cache.PartCopy(max(list_copies(donor), key=lambda path: len(list(path.rglob("*"))))), []
    (copy.path / "verified").unlink()  # Otherwise the donor's check would stand for this one.
    monkeypatch.setattr(change_flag.ChangeFlag, "watch_entries", lambda *_: events.append("read") or True)
    monkeypatch.setattr(calls._Call, "record_progress", lambda _: events.append("progress"))
    assert harness.runner.run(calls.BlockingCalls().run_call(copy.check_directories))
    assert events.count("read") > 20 and ("read", "read") not in itertools.pairwise(events)


def test_listings_of_two_versions_differ_in_the_changed_file(harness, start_host, tree, small_parts):
    worker, listings = start_host(), []
    for change in lambda root: write_file(root / "__pycache__" / "a.pyc"), CHANGES["tool"]:
        change(tree.root)
        data = harness.runner.run(worker.executor.trees.own.read_listing(tree.name, worker.report_tree(tree.name).id))
        listings.append(decode_listing(data))
    assert describe_difference(*listings) == TreeDifference([f"{tree.root}/bin/tool"], 1)


def test_election_lists_only_the_parts_in_which_hosts_differ(harness, start_host, tree, small_parts):
    worker, reports, requests = start_host(), {}, []
    for host, change in ("a", lambda root: None), ("b", CHANGES["tool"]):
        change(tree.root)
        reports[host] = worker.report_tree(tree.name)
    election = Election(1, lambda *request: requests.append(request), Choices(1))
    election.reports = {host: {tree.name: report} for host, report in reports.items()}
    choose_pins = partial(election.choose_pins, [tree.name], {}, {"a": "a", "b": "b"}, False, 0)
    assert choose_pins() is None and len(requests) == 2
    for host, request in requests:
        read_listing = partial(worker.executor.trees.own.read_listing, request.name, request.id)
        data, whole = harness.runner.run(read_listing(request.omitted_parts)), harness.runner.run(read_listing())
        assert len(decode_listing(data).path_keys) < len(decode_listing(whole).path_keys)
        election.record_listing(host, TreeListing(request.name, request.id, data, request.omitted_parts))
    assert choose_pins()[tree.name].difference == TreeDifference([f"{tree.root}/bin/tool"], 1)


@pytest.mark.parametrize("change", CHANGES)
def test_query_walks_the_system_only_after_a_change(start_host, system_root, small_parts, monkeypatch, change):
    monkeypatch.setattr("forerun.worker.command.files.TIMESTAMP_RESOLUTION_S", 0)
    root, worker = install_tool(system_root / "[t]o\\ol*"), start_host()
    tree_id = worker.report_tree(SYSTEM).id
    with monkeypatch.context() as patch:
        patch.setattr(scanner, "walk_tree", None)
        assert worker.report_tree(SYSTEM).id == tree_id
    CHANGES[change](root)
    assert worker.report_tree(SYSTEM).id.version != tree_id.version
