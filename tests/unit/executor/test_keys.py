"""No key of the cluster and no file of the data directory is in a command's root, even briefly."""

import asyncio
import shutil
from shlex import quote

import pytest
from msgspec.structs import replace

from forerun.cluster.provision import create_cluster_files, issue_certificates
from forerun.config import get_config_path
from forerun.net.tls import Role
from forerun.worker.trees import roots
from tests.images import create_base_layer, create_image
from tests.unit.executor.harness import WAIT_FOR_TEST, create_command
from tests.unit.executor.test_full_disk import mount_disk, use_small_disk
from tests.unit.executor.tree_files import run_during_change, write_file


def test_keys_and_data_are_absent_from_a_mount(worker, tmp_path):
    worker.run_command("seq 5000 > out")
    (tmp_path / "visible").touch()
    command = f"cd {quote(str(tmp_path))}; find . -type f"
    assert worker.read_stdout(command, mounts=[str(tmp_path)]) == "./visible\n"


def test_keys_and_data_are_absent_from_a_system_directory(harness, system_root):
    directory = shutil.copytree(harness.config.path.parent, system_root / "cluster")
    harness.config = replace(harness.config, path=directory / harness.config.path.name)
    worker = harness.start_worker(system_root / "worker")
    worker.run_command("seq 5000 > out")
    assert worker.read_stdout(f"find {system_root} -type f") == ""


@pytest.mark.parametrize("renewal", ["file", "directory", "link"])
def test_key_that_is_renewed_by_a_rename_stays_hidden(harness, system_root, tmp_path, renewal):
    def write_keys(directory):
        directory.mkdir(parents=True)
        (directory / "worker.json").write_text("PRIVATE KEY")
        (directory / "notes").write_text("public")
        return directory

    directory, renewed = write_keys(system_root / "etc/keys"), write_keys(tmp_path / "renewed")
    (link := system_root / "current").symlink_to(directory)
    harness.config = replace(harness.config, path=link / "worker.json")
    worker = harness.start_worker()
    command = f"grep -rhs . {quote(str(directory.parent))} | sort -u > /tmp/seen || :; cp /tmp/seen out"
    with harness.pause_command(worker, "true", command) as task:
        if renewal == "directory":
            directory.rename(directory.with_name("previous"))
            renewed.rename(directory)
        elif renewal == "link":
            link.unlink()
            link.symlink_to(renewed.rename(directory.with_name("next")))
            (directory / "worker.json").unlink()
        else:
            (renewed / "worker.json").rename(directory / "worker.json")
    assert task.result().output.files[0].data == b"public\n"
    assert worker.read_outputs(command) == {"out": b"public\n"}


@pytest.mark.parametrize("has_store_key", [False, True])
def test_key_whose_directory_is_replaced_in_a_mount_stays_hidden(harness, tmp_path, has_store_key):
    check_replaced_key_directory(harness, tmp_path, None, has_store_key)


@use_small_disk
def test_key_whose_directory_is_replaced_on_another_filesystem_stays_hidden(harness, tmp_path):
    check_replaced_key_directory(harness, tmp_path, mount_disk(harness), has_store_key=False)


@pytest.mark.parametrize(("has_store_key", "has_image"), [(False, True), (True, False)])
def test_key_whose_directory_is_replaced_in_a_large_mount_stays_hidden(harness, tmp_path, has_store_key, has_image):
    create_large_mount(tmp_path)
    image = harness.store_file("image", create_image([create_base_layer("grep", "touch", "sleep", "mkfifo")]))
    check_replaced_key_directory(harness, tmp_path, None, has_store_key, image=image if has_image else None)


@pytest.mark.parametrize("name", ["keys", "keys/worker.json"])
def test_key_that_is_renamed_in_a_mount_stays_hidden_for_later_commands(harness, tmp_path, name):
    (mount := tmp_path / "mount").joinpath("keys").mkdir(parents=True)
    shutil.copyfile(harness.directory / "cluster/worker.json", mount / "keys/worker.json")
    (mount / "keys/notes").write_text("public")
    harness.config = replace(harness.config, path=mount / "keys/worker.json")
    worker = harness.start_worker()
    (mount / name).rename(mount / "previous")
    assert worker.read_stdout(f"grep -rhs . {quote(str(mount))} || :", mounts=[str(mount)]) == "public\n"


def install_key(harness, mount):
    (mount / "keys").mkdir(parents=True, exist_ok=True)
    path = shutil.copyfile(harness.directory / "cluster/worker.json", mount / "keys/worker.json")
    harness.config = replace(harness.config, path=path)
    return path


def read_mount(worker, mount):
    return worker.read_stdout(f"grep -rhs . {quote(str(mount))} || :", mounts=[str(mount)])


def test_former_path_of_a_key_is_not_hidden(harness, tmp_path):
    path, worker = install_key(harness, mount := tmp_path / "mount"), harness.start_worker()
    path.rename(mount / "previous")
    assert read_mount(worker, mount) == ""
    (mount / "previous").unlink()
    (mount / "previous").write_text("public")
    assert read_mount(worker, mount) == "public\n"


def test_key_that_is_installed_and_renamed_between_commands_stays_hidden(harness, tmp_path):
    path, worker = install_key(harness, mount := tmp_path / "mount"), harness.start_worker()
    path.rename(mount / "first")
    install_key(harness, mount)
    path.rename(mount / "second")
    assert read_mount(worker, mount) == ""


def test_key_that_is_renamed_before_the_worker_starts_is_hidden(harness, tmp_path):
    install_key(harness, mount := tmp_path / "mount").rename(mount / "previous")
    install_key(harness, mount)
    assert read_mount(harness.start_worker(), mount) == ""


def test_copies_of_earlier_keys_of_the_cluster_are_hidden_and_other_keys_are_not(harness, tmp_path):
    shutil.copytree(tmp_path / "cluster", (mount := tmp_path / "mount") / "backup")
    shutil.copyfile(tmp_path / "cluster/client.json", mount / "notes.txt")
    issue_certificates(tmp_path / "cluster")
    create_cluster_files(mount / "other", ["127.0.0.1"] * 3, ["127.0.0.1"])
    expected = {str(path) for pattern in ("other/*.json", "other/*/key.pem") for path in mount.glob(pattern)}
    for _ in range(2):  # The second worker uses the saved scan of the first.
        command = f"grep -rls 'PRIVATE KEY' {quote(str(mount))} || :"
        assert set(harness.start_worker().read_stdout(command, mounts=[str(mount)]).splitlines()) == expected


def test_renamed_key_in_a_system_directory_is_hidden_after_a_restart(harness, system_root):
    install_key(harness, system_root).rename(system_root / "keys/worker.json.old")
    install_key(harness, system_root)
    assert harness.start_worker().read_stdout(f"grep -rhs . {quote(str(system_root))} || :") == ""


def test_change_of_a_directory_above_a_key_does_not_disturb_a_command(harness, system_root):
    directory = install_key(harness, system_root / "etc").parent.parent
    with harness.pause_command(harness.start_worker(), "true", f"ls {quote(str(directory))} > out") as task:
        (system_root / "unrelated").touch()
        directory.rename(system_root / "previous")
    assert task.result().output.files[0].data == b"keys\n"


def test_copy_of_a_key_in_a_mount_below_a_system_directory_is_hidden(harness, tmp_path, system_root):
    (mount := system_root / "pipeline").mkdir(parents=True)
    shutil.copyfile(tmp_path / "cluster/worker.json", mount / "worker.json.old")
    (mount / "notes").write_text("public")
    assert read_mount(harness.start_worker(), mount) == "public\n"


def test_key_that_is_copied_into_a_mount_reaches_no_result_no_report_and_no_later_command(harness, worker, tmp_path):
    write_file(tmp_path / "mount/notes", "public\n")
    trees = worker.pin_trees(mount := tmp_path / "mount")
    command = f"{WAIT_FOR_TEST}; cat {quote(str(mount))}/* | tee out >&2"
    request = create_command(command, mounts=[str(mount)], trees=trees)
    error = run_during_change(harness, worker, request, lambda: shutil.copy(harness.config.path, mount)).exception()
    assert error.command is None and "KEY" not in str(error)
    assert run_during_change(harness, worker, request, lambda: None).result().output.files[0].data == b"public\n"


@pytest.mark.parametrize("is_watched", [True, False])
@pytest.mark.parametrize("is_deleted", [False, True])
@pytest.mark.parametrize("name", ["__pycache__/key", "__pycache__/notes", "lib/__pycache__/key", ".worker.json.swp"])
def test_key_that_is_copied_into_a_live_pycache_reaches_no_result(
    harness, worker, tmp_path, monkeypatch, name, is_deleted, is_watched
):
    if not is_watched:
        monkeypatch.setattr(roots, "LOCAL_FILESYSTEMS", frozenset())
    for each in "__pycache__/notes", "lib/module.py":
        write_file((mount := tmp_path / "mount") / each, "public\n")
    command = f"{WAIT_FOR_TEST}; cat {quote(str(mount / name))} > out; {WAIT_FOR_TEST.replace('started', 'copied')}"
    request = create_command(command, mounts=[str(mount)], trees=worker.pin_trees(mount))
    task = harness.start_task(worker.executor.run_request(request))
    harness.wait_until(worker.find_marker)
    write_file(mount / name, harness.config.path.read_text())
    harness.call(worker.executor.trees._host.get_watcher().read_events)
    worker.find_marker().write_bytes(b"")
    harness.wait_until(lambda: worker.find_marker("copied"))
    if is_deleted:
        (mount / name).unlink()
    worker.find_marker("copied").write_bytes(b"")
    harness.wait_until(task.done)
    assert task.exception().command is None


@pytest.mark.parametrize("name", [".worker.json.swp", ".nfs00a1", ".snapshot/daily/worker.json", "a/lost+found/#12"])
def test_key_at_a_path_that_no_tree_has_is_absent_from_a_live_mount(harness, worker, tmp_path, name):
    write_file((mount := tmp_path / "mount") / "notes", "public\n")
    write_file(mount / name, harness.config.path.read_text())
    assert read_mount(worker, mount) == "public\n"


def create_large_mount(tmp_path):
    (tmp_path / "mount").mkdir()
    for index in range(2100):
        (tmp_path / "mount" / str(index)).touch()


def check_replaced_key_directory(harness, tmp_path, data_directory, has_store_key, **options):
    directory, renewed = tmp_path / "mount/keys", tmp_path / "renewed"
    for path in directory, renewed:
        path.mkdir(parents=True)
        (path / "worker.json").write_text(f"PRIVATE KEY in {path.name}")
        (path / "notes").write_text("public")
        if has_store_key:  # The whole directory is then private.
            get_config_path(path, Role.STORE).write_text("PRIVATE KEY")
    harness.config = replace(harness.config, path=directory / "worker.json")
    worker = harness.start_worker(data_directory)
    # The changed mount discards the result and the report, so the test reads the running command's file.
    command = f"{WAIT_FOR_TEST}; grep -hs . {quote(str(directory))}/* > seen || :; touch finished; sleep 600"
    task = harness.start_task(
        worker.executor.run_request(create_command(command, mounts=[str(directory.parent)], **options))
    )
    harness.wait_until(lambda: worker.find_marker() or (task.done() and task.result()))
    directory.rename(tmp_path / "mount/previous")
    renewed.rename(directory)
    worker.find_marker().write_bytes(b"")
    harness.wait_until(lambda: worker.find_files("finished") or (task.done() and task.result()))
    content = worker.find_files("seen")[0].read_text()
    task.cancel()
    harness.runner.run(asyncio.wait([task]))
    assert content == ("" if has_store_key else "public\n")


def test_large_directory_above_a_key_gets_no_mount_for_each_entry(harness, tmp_path):
    (directory := tmp_path / "mount/keys").mkdir(parents=True)
    (directory / "worker.json").write_text("PRIVATE KEY")
    for index in range(3000):
        (directory.parent / str(index)).touch()
    harness.config = replace(harness.config, path=directory / "worker.json")
    command = f"grep -hs . {quote(str(directory))}/* || wc -l < /proc/self/mounts"
    assert int(harness.start_worker().read_stdout(command, mounts=[str(directory.parent)])) < 1000


def test_mount_with_a_key_keeps_its_device_and_its_files(harness, tmp_path):
    (directory := tmp_path / "mount/a/keys").mkdir(parents=True)
    (directory / "worker.json").write_text("PRIVATE KEY")
    (tmp_path / "mount/a/b").mkdir()
    (notes := tmp_path / "mount/a/b/notes").write_text("public\n")
    harness.config = replace(harness.config, path=directory / "worker.json")
    worker, mount = harness.start_worker(), str(tmp_path / "mount")
    command = f"cd {quote(mount)}; find . -xdev -type f -exec cat {{}} + || :; touch a/new || echo read-only"
    assert [worker.read_stdout(command, mounts=[mount]) for _ in range(2)] == ["public\nread-only\n"] * 2
    harness.wait_until(lambda: "worker.json" not in worker.list_files())
    assert (notes.read_text(), (directory / "worker.json").read_text()) == ("public\n", "PRIVATE KEY")


@use_small_disk
def test_key_file_in_a_mount_on_another_filesystem_is_hidden(harness, tmp_path):
    (directory := tmp_path / "mount").mkdir()
    (directory / "worker.json").write_text("PRIVATE KEY")
    (directory / "notes").write_text("public\n")
    harness.config = replace(harness.config, path=directory / "worker.json")
    command = f"cd {quote(str(directory))}; cat * || :"
    assert harness.start_worker(mount_disk(harness)).read_stdout(command, mounts=[str(directory)]) == "public\n"
