"""What a confined command can and cannot reach."""

import asyncio
import os
import platform
import shutil
import socket
import subprocess
import sys
from shlex import quote

import pytest
from msgspec.structs import replace

from forerun.cluster.provision import create_cluster_files, issue_certificates
from forerun.config import get_config_path
from forerun.messages.worker import ErrorKind
from forerun.net.tls import RENEWAL_POLL_INTERVAL_S, Role
from forerun.sandbox import launcher as process
from forerun.sandbox.seccomp import CALL_NUMBERS
from forerun.worker.command import sandbox
from tests.images import create_base_layer, create_image
from tests.unit.executor.harness import WAIT_FOR_TEST, create_command
from tests.unit.executor.test_full_disk import DISABLE_TRACING, mount_disk, patch_launcher, use_small_disk


def test_path_environment_and_identity_are_equal_on_two_workers(worker, peer, monkeypatch):
    monkeypatch.setenv("WORKER_SECRET", "1")
    command = "pwd; uname -n; id -un; umask; nproc; env | sort; ls -A / /tmp; grep SigIgn /proc/self/status"
    options = {"cpus": 3, "environment": {"SITE": "a b\n$c"}}
    description = worker.read_stdout(command, **options)
    assert description == peer.read_stdout(command, **options)
    assert description.startswith("/forerun/work\nforerun\nforerun\n0022\n3\n")
    assert "SITE=a b\n" in description
    assert "WORKER_SECRET" not in description


def test_working_directory_starts_empty(worker, confined):
    worker.run_command('touch out leftover "$TMPDIR/leftover"', confined=confined)
    assert worker.read_stdout('ls -A; ls -A "$TMPDIR"; cat', confined=confined) == "out\n"


def test_command_sees_nothing_of_the_previous_one(worker, method):
    describe = "stat -c %a /tmp /var/tmp /var; ls -A . / /tmp /var/tmp /var/lib /dev/shm"
    description = worker.read_stdout(
        f"{describe}; touch {{.,,/tmp,/var/lib,/dev/shm}}/leftover; chmod 700 /var{{,/tmp}}"
    )
    assert worker.read_stdout(describe) == description


def test_only_an_unconfined_command_reaches_the_network(worker, confined):
    with socket.create_server(("127.0.0.1", 0)) as server:
        command = f"if (: > /dev/tcp/127.0.0.1/{server.getsockname()[1]}); then echo connected; fi"
        assert worker.read_stdout(command, confined=confined) == ("" if confined else "connected\n")


@pytest.mark.parametrize("size", [1, 5_000_000], ids=["copied", "shared"])
def test_writes_succeed_only_in_the_commands_own_directories(harness, worker, tmp_path, size):
    tools = tmp_path / "tools"
    tools.mkdir()
    source = worker.run_command(f"printf %{size}s > out", task_id="source")
    files = [harness.store_file("stored", b"1" * size), harness.share_file("shared", b"2" * size)]
    paths = (
        "new /tmp/new /var/tmp/new /dev/shm/new inputs/source/out inputs/new stored shared ../new "
        f"/new /dev/new /etc/new {quote(str(tools))}/new"
    )
    command = f'for path in {paths}; do if (echo x >> "$path"); then echo "$path"; fi; done; test ! -w /usr'
    written = worker.read_stdout(f"exec 2> /dev/null; {command}", inputs=[source], files=files, mounts=[str(tools)])
    assert written.split() == [
        "new",
        "/tmp/new",
        "/var/tmp/new",
        "/dev/shm/new",
        "inputs/source/out",
        "inputs/new",
        "stored",
        "shared",
        "../new",
        "/new",
    ]
    sizes = worker.read_stdout("stat -c %s inputs/source/out stored shared", inputs=[source], files=files)
    assert list(map(int, sizes.split())) == [size] * 3


def test_commands_share_no_keyring(worker):
    number = CALL_NUMBERS["add_key"]
    script = f"@a = qw(user name x); print syscall({number}, $a[0], $a[1], $a[2], 1, -4)"  # -4 is the user's keyring.
    assert worker.read_stdout(f"perl -e '{script}'") == "-1"


def test_temporary_directories_are_distinct(worker):
    command = 'mkdir out; for d in /tmp /var/tmp /dev/shm; do printf $d > $d/x; ln -s $d/x "out/${d//\\//}"; done'
    assert list(worker.read_outputs(command).values()) == [b"/dev/shm", b"/tmp", b"/var/tmp"]


def test_command_has_no_privileges_and_cannot_change_the_kernel_or_a_device(harness, worker):
    command = """
        grep -E '^(Cap|NoNewPrivs)' /proc/self/status /proc/1/task/2/status | cut -f 2 | sort -u
        find /proc/sys /proc/sysrq-trigger /proc/irq /proc/bus -type f -writable || true
        readlink /proc/1/{,task/*/}{fd/*,root,cwd} || echo hidden
        for path in /proc/1/{,task/*/}{mem,environ}; do (: < $path) && echo opened; done 2> /dev/null
        cut -d ' ' -f 2 /proc/1/mounts
        echo /proc/[0-9]*
    """
    for files in ([], [harness.store_file("stored", bytes(5_000_000))]):
        assert worker.read_stdout(command, files=files).split() == ["0" * 16, "1", "hidden", "/", "/proc/1", "/proc/3"]
    assert " ro," in worker.read_stdout("grep ' /dev/null ' /proc/self/mountinfo")


LATE_MOUNT_SCRIPT = """
import asyncio, pathlib, subprocess, sys
from tests.images import create_base_layer, create_image
from tests.unit.executor.harness import Harness

directory = pathlib.Path(sys.argv[1])
(late := directory / "tools" / "late").mkdir(parents=True)
options = {"mounts": [str(late.parent)], "environment": {"LATE": str(late)}}
with asyncio.Runner() as runner:
    harness = Harness(runner, directory)
    worker = harness.start_worker()
    with harness.pause_command(worker, "touch out", 'touch "$LATE/written" || true', **options) as task:
        subprocess.run(["mount", "-t", "tmpfs", "tmpfs", late], check=True)
        filesystem_type = worker.read_stdout('touch "$LATE/written" || stat -fc %T "$LATE"', **options)
    task.result()
    print(filesystem_type.strip(), list(late.iterdir()))
    harness.close()
"""


@pytest.mark.parametrize("propagation", ["shared", "private"])
def test_filesystem_mounted_later_is_never_writable_and_the_next_command_sees_it(tmp_path, pytestconfig, propagation):
    command = ["unshare", "-Urm", "--propagation", propagation, sys.executable, "-c", LATE_MOUNT_SCRIPT, tmp_path]
    assert subprocess.check_output(command, cwd=pytestconfig.rootpath, text=True) == "tmpfs []\n"


def test_only_world_readable_configuration_is_visible(harness, tmp_path, monkeypatch):
    def create_file(name, mode=0o644, size=1):
        (path := tmp_path / "etc" / name).parent.mkdir(parents=True, exist_ok=True)
        path.parent.chmod(0o755)
        path.write_bytes(bytes(size))
        path.chmod(mode)

    monkeypatch.setattr(sandbox, "CONFIGURATION_DIRECTORY", str(tmp_path / "etc"))
    for name in ("tool/limits", "tool/private/key", "tool/worker/key", "machine-id"):
        create_file(name)
    create_file("tool/database", size=2 << 20)
    create_file("tool/password", 0o640)
    (tmp_path / "etc/tool/private").chmod(0o750)
    worker = harness.start_worker(tmp_path / "etc/tool/worker")
    command = "test ! -e /etc/machine-id; find /etc/tool -type f -printf '%P:%s\\n' | sort"
    assert worker.read_stdout(command).split() == ["database:2097152", "limits:1"]

    create_file("tool/new-password", 0o600)
    create_file("tool/new")
    harness.wait_until(lambda: "new" in worker.read_stdout(command))
    assert worker.read_stdout(command).split() == ["database:2097152", "limits:1", "new:1"]


def test_only_declared_host_directories_are_visible(worker, tmp_path):
    for name in ("declared", "undeclared"):
        (tmp_path / name).mkdir()
        (tmp_path / name / "file").write_text(name)
    (tmp_path / "link").symlink_to("declared")
    mounts = [str(tmp_path / "link"), str(tmp_path / "link" / "file"), "/usr/bin"]
    assert worker.read_stdout(f"cat {quote(str(tmp_path))}/*/file", mounts=mounts) == "declared"


def test_keys_and_data_are_masked_inside_a_mount(worker, tmp_path):
    worker.run_command("seq 5000 > out")
    (tmp_path / "visible").touch()
    command = f"cd {quote(str(tmp_path))}; find . -type f"
    assert worker.read_stdout(command, mounts=[str(tmp_path)]) == "./visible\n"


def test_keys_and_data_are_masked_inside_a_system_directory(worker, tmp_path, monkeypatch):
    monkeypatch.setattr(sandbox, "SYSTEM_DIRECTORIES", (*sandbox.SYSTEM_DIRECTORIES, str(tmp_path)))
    mount_table = worker.read_stdout("cat /proc/self/mounts")
    assert f"tmpfs {tmp_path}/cluster tmpfs ro" in mount_table
    assert f"tmpfs {worker.data_dir} tmpfs ro" in mount_table


@pytest.mark.parametrize("mount", ["/", "/tmp", "/proc", "/dev/shm", "{root}/cluster/worker.json", "{root}/worker-0"])
def test_reserved_and_private_mounts_are_refused(worker, tmp_path, mount):
    error = worker.get_error("touch out", mounts=[mount.format(root=tmp_path)])
    assert error.kind == ErrorKind.PERMANENT
    assert "cannot mount" in str(error)


def test_missing_mount_is_named(worker, tmp_path):
    error = worker.get_error("touch out", mounts=[str(tmp_path / "absent")])
    assert f"mount '{tmp_path}/absent' is unreadable on this worker: [Errno 2]" in str(error)


def test_unavailable_confinement_is_refused_with_the_remedy(worker, tmp_path, monkeypatch):
    program = tmp_path / "bin" / "bwrap"
    program.parent.mkdir()
    program.write_text("#!/bin/sh\necho 'bwrap: No permissions to create new namespace' >&2\nexit 1\n")
    program.chmod(0o755)
    monkeypatch.setenv("PATH", str(program.parent), prepend=os.pathsep)
    marker = tmp_path / "marker"
    command = f"touch out {quote(str(marker))}"

    message = str(worker.get_error(command))
    assert "No permissions to create new namespace" in message
    assert '"confined": false' in message
    assert not marker.exists()

    worker.run_command(command, confined=False)
    assert marker.exists()

    program.unlink()
    assert worker.read_stdout("pwd") == "/forerun/work\n"


@pytest.mark.parametrize("renewal", ["file", "directory", "link"])
def test_key_that_is_renewed_by_a_rename_stays_masked(harness, tmp_path, monkeypatch, renewal):
    def write_keys(directory):
        directory.mkdir(parents=True)
        (directory / "worker.json").write_text("PRIVATE KEY")
        (directory / "notes").write_text("public")
        return directory

    directory, renewed = write_keys(tmp_path / "usr/etc/keys"), write_keys(tmp_path / "renewed")
    (link := tmp_path / "usr/current").symlink_to(directory)
    harness.config = replace(harness.config, path=link / "worker.json")
    monkeypatch.setattr(sandbox, "SYSTEM_DIRECTORIES", (*sandbox.SYSTEM_DIRECTORIES, str(link.parent)))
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
def test_key_whose_directory_is_replaced_in_a_mount_stays_masked(harness, tmp_path, has_store_key):
    check_replaced_key_directory(harness, tmp_path, None, has_store_key)


@use_small_disk
def test_key_whose_directory_is_replaced_on_another_filesystem_stays_masked(harness, tmp_path):
    check_replaced_key_directory(harness, tmp_path, mount_disk(harness), has_store_key=False)


@pytest.mark.parametrize(("has_store_key", "has_image"), [(False, True), (True, False)])
def test_key_whose_directory_is_replaced_in_a_large_mount_stays_masked(harness, tmp_path, has_store_key, has_image):
    create_large_mount(tmp_path)
    image = harness.store_file("image", create_image([create_base_layer("grep", "touch", "sleep", "mkfifo")]))
    check_replaced_key_directory(harness, tmp_path, None, has_store_key, image=image if has_image else None)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only samples notice the moved mask")
def test_key_whose_directory_is_replaced_stays_masked_without_tracing(harness, tmp_path, monkeypatch):
    """The supervisor takes no sample before the command reads the key."""
    create_large_mount(tmp_path)
    patch_launcher(monkeypatch, f"{DISABLE_TRACING}; tracing.Tracer.may_have_opened_key = bool")
    check_replaced_key_directory(harness, tmp_path, None, has_store_key=False)


@pytest.mark.parametrize(
    "code", [DISABLE_TRACING, "linux.write_registers = lambda *_: None"], ids=["untraced", "replaced-during-the-call"]
)
def test_command_that_opens_a_replaced_key_is_killed(harness, tmp_path, monkeypatch, code):
    create_large_mount(tmp_path)
    patch_launcher(monkeypatch, code)
    for path in (directory := tmp_path / "mount/keys"), tmp_path / "renewed":
        path.mkdir()
        get_config_path(path, Role.STORE).write_text("PRIVATE KEY")
    harness.config = replace(harness.config, path=directory / "worker.json")
    command = f"cat {quote(str(directory))}/* | tee out; sleep 600"
    with harness.pause_command(harness.start_worker(), "true", command, mounts=[str(directory.parent)]) as task:
        directory.rename(tmp_path / "previous")
        (tmp_path / "renewed").rename(directory)
    assert task.exception() is not None
    assert "PRIVATE KEY" not in f"{task.exception()} {task.exception().command}"


@pytest.mark.parametrize("name", ["keys", "keys/worker.json"])
def test_key_that_is_renamed_in_a_mount_stays_masked_for_later_commands(harness, tmp_path, name):
    (mount := tmp_path / "mount").joinpath("keys").mkdir(parents=True)
    (mount / "keys/worker.json").write_text("PRIVATE KEY")
    (mount / "keys/notes").write_text("public")
    harness.config = replace(harness.config, path=mount / "keys/worker.json")
    worker = harness.start_worker()
    (mount / name).rename(mount / "previous")
    assert worker.read_stdout(f"grep -rhs . {quote(str(mount))} || :", mounts=[str(mount)]) == "public\n"


def install_key(harness, mount):
    (mount / "keys").mkdir(parents=True, exist_ok=True)
    (path := mount / "keys/worker.json").write_text("PRIVATE KEY")
    harness.config = replace(harness.config, path=path)
    return path


def read_mount(worker, mount):
    return worker.read_stdout(f"grep -rhs . {quote(str(mount))} || :", mounts=[str(mount)])


def test_former_path_of_a_key_is_not_masked(harness, tmp_path):
    path, worker = install_key(harness, mount := tmp_path / "mount"), harness.start_worker()
    path.rename(mount / "previous")
    assert read_mount(worker, mount) == ""
    (mount / "previous").unlink()
    (mount / "previous").write_text("public")
    assert read_mount(worker, mount) == "public\n"


def test_key_that_is_installed_and_renamed_between_commands_stays_masked(harness, tmp_path):
    path, worker = install_key(harness, mount := tmp_path / "mount"), harness.start_worker()
    path.rename(mount / "first")
    install_key(harness, mount)
    harness.runner.run(asyncio.sleep(RENEWAL_POLL_INTERVAL_S))
    path.rename(mount / "second")
    assert read_mount(worker, mount) == ""


def test_key_that_is_renamed_before_the_worker_starts_is_masked(harness, tmp_path):
    install_key(harness, mount := tmp_path / "mount").rename(mount / "previous")
    install_key(harness, mount)
    assert read_mount(harness.start_worker(), mount) == ""


def test_copies_of_earlier_keys_of_the_cluster_are_masked_and_other_keys_are_not(harness, tmp_path, monkeypatch):
    monkeypatch.setattr("forerun.worker.mounts.snapshot.is_recently_changed", lambda _: False)
    shutil.copytree(tmp_path / "cluster", (mount := tmp_path / "mount") / "backup")
    shutil.copyfile(tmp_path / "cluster/client.json", mount / "notes.txt")
    issue_certificates(tmp_path / "cluster")
    create_cluster_files(mount / "other", ["127.0.0.1"] * 3, ["127.0.0.1"])
    expected = {str(path) for pattern in ("other/*.json", "other/*/key.pem") for path in mount.glob(pattern)}
    for _ in range(2):  # The second worker uses the saved scan of the first.
        command = f"grep -rls 'PRIVATE KEY' {quote(str(mount))} || :"
        assert set(harness.start_worker().read_stdout(command, mounts=[str(mount)]).splitlines()) == expected


def test_renamed_key_in_a_system_directory_is_masked_after_a_restart(harness, system_root, monkeypatch):
    monkeypatch.setattr("forerun.worker.executor.SYSTEM_DIRECTORIES", sandbox.SYSTEM_DIRECTORIES)
    install_key(harness, system_root).rename(system_root / "keys/worker.json.old")
    install_key(harness, system_root)
    assert harness.start_worker().read_stdout(f"grep -rhs . {quote(str(system_root))} || :") == ""


@pytest.mark.parametrize("is_replaced", [False, True])
def test_directory_above_a_key_counts_as_changed_only_if_it_is_replaced(harness, system_root, is_replaced):
    directory = install_key(harness, system_root / "etc").parent.parent
    with harness.pause_command(harness.start_worker(), f"test -d {quote(str(directory))}; touch out") as task:
        (system_root / "unrelated").touch()
        if is_replaced:
            directory.rename(system_root / "previous")
            directory.mkdir()
    assert ("changed while the task ran" in str(task.exception())) if is_replaced else task.exception() is None


def test_sandbox_follows_the_installation_and_removal_of_a_system_directory(harness, method, system_root):
    shutil.rmtree(system_root)
    worker, command = harness.start_worker(), f"ls {quote(str(system_root))} || echo absent"
    assert worker.read_stdout(command) == "absent\n"
    (system_root / "bin").mkdir(parents=True)
    assert worker.read_stdout(command) == "bin\n"
    shutil.rmtree(system_root)
    assert worker.read_stdout(command) == "absent\n"


def test_copy_of_a_key_in_a_mount_below_a_system_directory_is_masked(harness, tmp_path, system_root, monkeypatch):
    monkeypatch.setattr("forerun.worker.mounts.layout.SYSTEM_DIRECTORIES", sandbox.SYSTEM_DIRECTORIES)
    (mount := system_root / "pipeline").mkdir(parents=True)
    shutil.copyfile(tmp_path / "cluster/worker.json", mount / "worker.json.old")
    (mount / "notes").write_text("public")
    assert read_mount(harness.start_worker(), mount) == "public\n"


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
def test_key_file_in_a_mount_is_masked_in_a_rebuilt_directory(harness, tmp_path):
    (directory := tmp_path / "mount").mkdir()
    (directory / "worker.json").write_text("PRIVATE KEY")
    (directory / "notes").write_text("public\n")
    harness.config = replace(harness.config, path=directory / "worker.json")
    command = f"cd {quote(str(directory))}; stat -fc %T .; cat * || :"
    assert harness.start_worker(mount_disk(harness)).read_stdout(command, mounts=[str(directory)]) == "tmpfs\npublic\n"


@pytest.mark.skipif(platform.machine() != "x86_64", reason="the machine code is that of x86")
@pytest.mark.parametrize("has_notifications", [True, False])
def test_keyrings_are_refused_in_both_abis(harness, monkeypatch, has_notifications):
    if not has_notifications:
        code = "from forerun.sandbox import server; server.can_intercept = bool\nserve_worker(sys"
        monkeypatch.setattr(process, "_LAUNCHER_CODE", process._LAUNCHER_CODE.replace("serve_worker(sys", code))
    # keyctl(KEYCTL_GET_KEYRING_ID, KEY_SPEC_USER_KEYRING, 1) through `syscall`, and through `int 0x80`.
    native, compatible = "b8fa00000031ffbefcffffffba010000000f05c3", "53b82001000031dbb9fcffffffba01000000cd805bc3"
    command = """python3 -c "
import ctypes, mmap
(code := mmap.mmap(-1, 4096, prot=7)).write(bytes.fromhex('$CODE'))
print(ctypes.CFUNCTYPE(ctypes.c_int)(ctypes.addressof(ctypes.c_char.from_buffer(code)))())
" || echo -38  # The kernel may lack the 32-bit ABI."""
    worker = harness.start_worker()
    assert [worker.read_stdout(command, environment={"CODE": each}) for each in (native, compatible)] == ["-38\n"] * 2


def test_signal_does_not_interrupt_an_intercepted_call(worker):
    command = """python3 -c "
import os, signal
signal.signal(signal.SIGALRM, lambda *_: None)
signal.setitimer(signal.ITIMER_REAL, 0.001, 0.001)
print({len(os.sched_getaffinity(0)) for _ in range(10000)})
signal.setitimer(signal.ITIMER_REAL, 0)"
    """
    assert worker.read_stdout(command) == "{1}\n"
