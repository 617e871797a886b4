"""What a command can and cannot reach."""

import os
import shutil
import subprocess
import sys
from shlex import quote

import pytest

from forerun.errors import InvalidInputError
from forerun.job.compile.compiler import compile_tasks
from forerun.messages.worker import ErrorKind
from forerun.sandbox import seccomp
from tests.unit.executor.tree_files import write_file


def test_path_environment_and_identity_are_equal_on_two_workers(worker, peer, monkeypatch):
    monkeypatch.setenv("WORKER_SECRET", "1")
    command = "pwd; uname -n; id -un; umask; nproc; env | sort; ls -A / /tmp; grep SigIgn /proc/self/status"
    options = {"cpus": 3, "environment": {"SITE": "a b\n$c"}}
    description = worker.read_stdout(command, **options)
    assert description == peer.read_stdout(command, **options)
    assert description.startswith("/forerun/work\nforerun\nforerun\n0022\n3\n")
    assert "SITE=a b\n" in description
    assert "WORKER_SECRET" not in description


def test_working_directory_starts_empty(worker):
    worker.run_command('touch out leftover "$TMPDIR/leftover"')
    assert worker.read_stdout('ls -A; ls -A "$TMPDIR"; cat') == "out\n"


def test_command_sees_nothing_of_the_previous_one(worker, method):
    describe = "stat -c %a /tmp /var/tmp /var; ls -A . / /tmp /var/tmp /var/lib /dev/shm"
    description = worker.read_stdout(
        f"{describe}; touch {{.,,/tmp,/var/lib,/dev/shm}}/leftover; chmod 700 /var{{,/tmp}}"
    )
    assert worker.read_stdout(describe) == description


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
    keyring = -4  # The user's.
    script = f"@a = qw(user name x); print syscall({seccomp.ADD_KEY}, $a[0], $a[1], $a[2], 1, {keyring})"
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
        (late / "new").touch()
        listing = worker.read_stdout('touch "$LATE/written" || ls "$LATE"', **options)
    print(task.exception().kind.name, listing.strip(), *(path.name for path in late.iterdir()))
    harness.close()
"""


@pytest.mark.parametrize("propagation", ["shared", "private"])
def test_filesystem_mounted_later_is_never_writable_and_the_next_command_sees_it(tmp_path, pytestconfig, propagation):
    command = ["unshare", "-Urm", "--propagation", propagation, sys.executable, "-c", LATE_MOUNT_SCRIPT, tmp_path]
    assert subprocess.check_output(command, cwd=pytestconfig.rootpath, text=True) == "MOUNT_CHANGED new new\n"


def test_only_world_readable_configuration_is_visible(harness, system_root, tmp_path):
    def create_file(name, mode=0o644, size=1):
        (path := directory / name).parent.mkdir(parents=True, exist_ok=True)
        path.parent.chmod(0o755)
        path.write_bytes(bytes(size))
        path.chmod(mode)

    directory = tmp_path / "configuration"
    for name in ("tool/limits", "tool/private/key", "tool/worker/key", "machine-id"):
        create_file(name)
    create_file("tool/database", size=2 << 20)
    create_file("tool/password", 0o640)
    (directory / "tool/private").chmod(0o750)
    worker = harness.start_worker(directory / "tool/worker")
    command = "test ! -e /etc/machine-id; find /etc/tool -type f -printf '%P:%s\\n' | sort"
    assert worker.read_stdout(command).split() == ["database:2097152", "limits:1"]

    create_file("tool/new-password", 0o600)
    create_file("tool/new")
    assert worker.read_stdout(command).split() == ["database:2097152", "limits:1", "new:1"]


def test_nothing_else_of_the_host_is_visible(worker):
    roots = {
        "bin",
        "dev",
        "etc",
        "forerun",
        "lib",
        "lib32",
        "lib64",
        "libx32",
        "proc",
        "sbin",
        "sys",
        "tmp",
        "usr",
        "var",
    }
    assert set(worker.read_stdout("ls -A /").split()) <= roots
    assert set(worker.read_stdout("ls -A /var; ls -A /tmp; ls -A /var/tmp").split()) <= {"cache", "lib", "tmp"}


@pytest.mark.parametrize("name", ["new", "new/file", "bin"])
def test_mount_point_that_the_pinned_tree_lacks_is_created_in_no_source(harness, start_host, system_root, method, name):
    (system_root / "old").write_text("pinned\n")
    trees = (worker := start_host()).pin_trees("/")
    assert not worker.hold_trees(trees, is_copied=True).errors
    shutil.rmtree(system_root / "bin")
    write_file(system_root / name, "mounted\n")
    command, mounts = f"cd {system_root}; cat old {name}; touch other || echo read-only", [str(system_root / name)]
    assert worker.read_stdout(command, mounts=mounts, trees=trees) == "pinned\nmounted\nread-only\n"
    assert worker.read_stdout(f"cd {system_root}; ls -F", trees=trees) == "bin/\nold\n"


def test_only_declared_host_directories_are_visible(worker, tmp_path):
    for name in ("declared", "undeclared"):
        (tmp_path / name).mkdir()
        (tmp_path / name / "file").write_text(name)
    (tmp_path / "link").symlink_to("declared")
    mounts = [str(tmp_path / "link"), str(tmp_path / "link" / "file"), "/usr/bin"]
    assert worker.read_stdout(f"cat {quote(str(tmp_path))}/*/file", mounts=mounts) == "declared"


@pytest.mark.parametrize("mount", ["/tmp", "/proc", "/dev/shm", "{root}/cluster/worker.json", "{root}/worker-0"])
def test_reserved_and_private_mounts_are_refused(worker, tmp_path, mount):
    error = worker.get_error("touch out", mounts=[mount.format(root=tmp_path)])
    assert error.kind == ErrorKind.PERMANENT
    assert "cannot mount" in str(error)


def test_mount_of_the_root_directory_is_refused_at_submission():
    with pytest.raises(InvalidInputError, match="cannot be mounted"):
        compile_tasks([{"id": "a", "command": "true"}], header={"mounts": ["/"]})


def test_missing_mount_is_named(worker, tmp_path):
    error = worker.get_error("touch out", mounts=[str(tmp_path / "absent")])
    assert f"mount '{tmp_path}/absent' is unreadable on this worker: [Errno 2]" in str(error)


def test_unavailable_sandbox_is_refused_with_the_remedy(worker, tmp_path, monkeypatch):
    program = tmp_path / "bin" / "bwrap"
    program.parent.mkdir()
    program.write_text("#!/bin/sh\necho 'bwrap: No permissions to create new namespace' >&2\nexit 1\n")
    program.chmod(0o755)
    monkeypatch.setenv("PATH", str(program.parent), prepend=os.pathsep)
    marker = tmp_path / "marker"
    command = f"touch out {quote(str(marker))}"

    message = str(worker.get_error(command))
    assert "No permissions to create new namespace" in message
    assert "Workers without a sandbox" in message
    assert not marker.exists()

    program.unlink()
    assert worker.read_stdout("pwd") == "/forerun/work\n"


def test_sandbox_follows_the_installation_and_removal_of_a_system_directory(harness, method, system_root):
    shutil.rmtree(system_root)
    worker, command = harness.start_worker(), f"ls {quote(str(system_root))} || echo absent"
    assert worker.read_stdout(command) == "absent\n"
    (system_root / "bin").mkdir(parents=True)
    assert worker.read_stdout(command) == "bin\n"
    shutil.rmtree(system_root)
    assert worker.read_stdout(command) == "absent\n"


def test_keyrings_are_refused_in_both_abis(harness):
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
