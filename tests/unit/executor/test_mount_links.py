"""Symbolic links in and between mounts lead to the same files as on the host, or the mount is refused."""

import os
import shutil
from tempfile import NamedTemporaryFile

import pytest
from msgspec.structs import replace

from forerun.messages.worker import ErrorKind
from forerun.worker.request import ExecutionError
from forerun.worker.trees.filesystems import Filesystem, list_aliases
from tests.unit.executor.harness import create_command
from tests.unit.executor.test_images import store_image
from tests.unit.executor.tree_files import install_tool, write_file

IS_ROOT = os.geteuid() == 0


@pytest.fixture(params=["host", "image"])
def options(request, harness):
    return {"image": store_image(harness)} if request.param == "image" else {}


@pytest.mark.parametrize("outer", ["site/apps", "alias"])
def test_mount_that_is_a_link_in_another_mount_is_visible(worker, tmp_path, options, outer):
    install_tool(tmp_path / "site/vol2/tool-9", version=9)
    (tmp_path / "site/apps").mkdir()
    (tmp_path / "site/apps/tool").symlink_to("../vol2/tool-9")
    (tmp_path / "alias").symlink_to("site/apps")
    mounts = [str(tmp_path / outer), str(tmp_path / outer / "tool")]
    assert worker.read_stdout(f"cat {mounts[1]}/bin/tool", mounts=mounts, **options).endswith("v9\n")


@pytest.mark.parametrize("target", ["../other/lane2", "{}/other/lane2", "{}/current/lane2"])
def test_link_that_leaves_a_mount_is_refused_until_the_named_path_is_added(worker, tmp_path, options, target):
    write_file(tmp_path / "run/lane1", "1")
    write_file(tmp_path / "other/lane2", "2")
    (tmp_path / "current").symlink_to("other")
    (tmp_path / "run/lane2").symlink_to(target.format(tmp_path))
    command, mount = f"cat {tmp_path}/run/*", str(tmp_path / "run")
    error = worker.get_error(command, mounts=[mount], **options)
    assert error.kind == ErrorKind.PERMANENT and f"link '{mount}/lane2'" in str(error)
    added_path = str(error).partition("add '")[2].partition("'")[0]
    assert worker.read_stdout(command, mounts=[mount, added_path], **options) == "12"


def test_link_may_lead_to_a_visible_or_a_missing_file(worker, tmp_path, options):
    write_file(tmp_path / "run/data/file", "content")
    for name, target in {"shell": "/bin/bash", "null": "/dev/null", "old": "../deleted", "own": "../run/data"}.items():
        (tmp_path / "run" / name).symlink_to(target)
    command = f"cd {tmp_path}/run; ./shell -c 'cat null own/file'"
    assert worker.read_stdout(command, mounts=[str(tmp_path / "run")], **options) == "content"


def test_mount_may_be_a_single_file(worker, tmp_path, options):
    for name in "ab":
        write_file(tmp_path / "data" / name, name)
    assert worker.read_stdout(f"cat {tmp_path}/data/*", mounts=[str(tmp_path / "data/a")], **options) == "a"


def test_link_into_shared_memory_is_refused(worker, tmp_path):
    (mount := tmp_path / "run").mkdir()
    with NamedTemporaryFile(dir="/dev/shm") as file:
        (mount / "lane2").symlink_to(file.name)
        assert f"link '{mount}/lane2'" in str(worker.get_error("touch out", mounts=[str(mount)]))


def test_link_is_refused_once_a_job_pins_it_with_a_target(worker, tmp_path):
    (mount := tmp_path / "run").mkdir()
    (mount / "lane2").symlink_to("../lane2")
    request = create_command("touch out", mounts=[str(mount)], trees=worker.pin_trees(mount))
    worker.run(request)
    (tmp_path / "lane2").touch()
    worker.run(replace(request, job_key=request.job_key + 1))
    with pytest.raises(ExecutionError, match="is not in the sandbox"):
        worker.run(replace(request, job_key=request.job_key + 2, trees=worker.pin_trees(mount)))


@pytest.mark.parametrize("has_mount", [False, True])
def test_link_that_had_a_target_on_the_donor_is_refused_on_a_host_without_it(start_host, tmp_path, has_mount):
    write_file(tmp_path / "release/b.bed")
    write_file((mount := tmp_path / "reference") / "a.bed")
    (mount / "0-old.bed").symlink_to("../deleted")
    (mount / "b.bed").symlink_to(tmp_path / "release/b.bed")
    trees = (donor := start_host()).pin_trees(mount)
    donor.hold_trees(trees, is_copied=True)
    for path in [tmp_path / "release"] + [mount] * (not has_mount):
        shutil.rmtree(path)
    (worker := start_host()).hold_trees(trees, [donor])
    error = worker.get_error("touch out", mounts=[str(mount)], trees=trees)
    assert error.kind == ErrorKind.PERMANENT and f"link '{mount}/b.bed'" in str(error)


def test_link_in_a_pin_of_an_earlier_release_is_judged_by_this_host(worker, tmp_path):
    write_file(tmp_path / "lane2")
    (mount := tmp_path / "run").mkdir()
    (mount / "lane2").symlink_to("../lane2")
    trees = {name: replace(each, link_targets=b"") for name, each in worker.pin_trees(mount).items()}
    assert "is not in the sandbox" in str(worker.get_error("touch out", mounts=[str(mount)], trees=trees))


def restrict_access(path, mode):
    """Leave commands only the access that mode gives to other users."""
    if IS_ROOT:
        os.chown(path, 4321, 4321)
    path.chmod(mode if IS_ROOT else (mode & 0o7) << 6)


UNREADABLE_ENTRIES = [("run/d/f", 0o640), ("run/d/f", 0o711), ("run/d", 0o750), ("run/d", 0o711), ("run/d", 0o744)]


@pytest.mark.parametrize(("name", "mode"), [*UNREADABLE_ENTRIES, ("run", 0o700), *[("run/d/f", 0o744)] * IS_ROOT])
def test_entry_that_commands_cannot_read_is_refused(worker, tmp_path, options, name, mode):
    write_file(tmp_path / "run/d/f", "reads")
    restrict_access(path := tmp_path / name, mode)
    command, mounts = f"cat <(cat {tmp_path}/run/d/f) > out", [str(tmp_path / "run")]
    error = worker.get_error(command, mounts=mounts, **options)
    assert worker.report_tree(mounts[0]).is_refused
    path.chmod(0o755)
    assert error.kind == ErrorKind.PERMANENT and f"permissions of '{path}'" in str(error)
    assert worker.read_stdout(command, mounts=mounts, **options) == "reads"


@pytest.mark.parametrize(("name", "mode"), UNREADABLE_ENTRIES)
def test_entry_that_commands_cannot_read_is_left_out_of_the_system(worker, system_root, name, mode):
    for each in "run/d/f", "run/other":
        write_file(system_root / each)
    restrict_access(path := system_root / name, mode)
    output = worker.read_stdout(f"cd {system_root}/run; ls other d/f || true")
    path.chmod(0o755)
    assert output == "other\n"


def test_private_directory_is_found_through_bind_mounts():
    filesystems = [
        Filesystem(b"8:1", b"", b"", "ext4"),
        Filesystem(b"8:2", b"", b"/home", "ext4"),
        Filesystem(b"8:2", b"/lab", b"/data", "ext4"),
        Filesystem(b"8:2", b"/lab/cluster/worker.json", b"/opt/key", "ext4"),
        Filesystem(b"8:1", b"/lab", b"/other", "ext4"),
    ]
    assert set(list_aliases(b"/data/cluster", filesystems)) == {b"/data/cluster", b"/home/lab/cluster", b"/opt/key"}


@pytest.mark.parametrize("name", ["script", "module.py"])
def test_reuse_follows_the_order_of_directories_but_not_a_new_pycache(harness, worker, tmp_path, name):
    for index, directory in enumerate("ab"):
        write_file(tmp_path / "runs" / directory / name)
        os.utime(tmp_path / "runs" / directory, (index, index))
    digest = worker.report_tree(mount := tmp_path / "runs").id.reuse_digest
    write_file(tmp_path / "runs/a/__pycache__/script.pyc")
    assert [each.report_tree(mount).id.reuse_digest for each in (worker, harness.start_worker())] == [digest] * 2
    os.utime(tmp_path / "runs/a", (2, 2))
    assert worker.report_tree(mount).id.reuse_digest != digest


def test_reuse_follows_the_times_and_modes_of_files(worker, tmp_path):
    path = install_tool(mount := tmp_path / "tool") / "share/tool/data"
    tree_ids = [worker.report_tree(mount).id]
    for change in lambda: os.utime(path, (1, 1)), lambda: path.chmod(0o444):
        change()
        tree_ids.append(worker.report_tree(mount).id)
    assert (len({each.version for each in tree_ids}), len({each.reuse_digest for each in tree_ids})) == (1, 3)
