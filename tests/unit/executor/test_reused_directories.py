"""A supervisor empties some directories for its next command, which must not be able to tell."""

import shutil

import pytest

from tests.unit.executor.test_sandbox_launcher import PRINT_SUPERVISOR, wait_for_supervisors

DESCRIBE_DIRECTORIES = r"""python3 -c "
import fcntl, os, time
for path in '/ /tmp /var /var/tmp /var/lib /forerun . inputs'.split():
    status = os.lstat(path)
    try:
        flags = fcntl.ioctl(os.open(path, 0), 0x80086601, bytes(4))
    except OSError:
        flags = None
    is_recent = path in ('.', 'inputs') or abs(time.time() - status.st_mtime) < 3600
    print(path, status.st_mode, status.st_size, is_recent, flags, os.listxattr(path), sorted(os.listdir(path)))
print(os.path.realpath('/bin'))"
"""
SET_ATTRIBUTE = """python3 -c "import os, sys; os.setxattr(sys.argv[1], sys.argv[2], bytes.fromhex(sys.argv[3]))" """
DEFAULT_ACL = "02000000" + "01000700ffffffff" + "04000000ffffffff" + "20000000ffffffff"
SET_NODUMP = """python3 -c "import fcntl, os, struct; fd = os.open('/tmp', 0)
flags, = struct.unpack('i', fcntl.ioctl(fd, 0x80086601, bytes(4)))
fcntl.ioctl(fd, 0x40086602, struct.pack('i', flags | 0x40))" """
SCRIPTS = {
    "entries": "mkdir -p {/,/tmp/,/var/lib/,inputs/,}new/directory; mkfifo /var/tmp/fifo",
    "modes": "chmod 2700 /var /forerun; chmod 0 inputs /tmp",
    "times": "touch -d 2001-01-01 / /tmp /var /var/lib /forerun",
    "attributes": f"for path in / /tmp . inputs; do {SET_ATTRIBUTE} $path user.name 00; done",
    "acl": f"{SET_ATTRIBUTE} /tmp system.posix_acl_default {DEFAULT_ACL}",
    "flags": SET_NODUMP,
    "size": "touch /tmp/{1..2000} {1..2000}; rm /tmp/*",
    "replaced": "rmdir /tmp /var/tmp; ln -s /var /tmp; touch /var/tmp; ln -sfn usr/sbin /bin",
    "renamed mount points": "mv /var /old; mkdir -p /var/lib/new",
}


@pytest.mark.parametrize("input_bytes", [1, 5_000_000], ids=["plain", "overlay"])
def test_next_command_sees_directories_that_are_as_new(harness, worker, input_bytes):
    def run_command(command, source):
        wait_for_supervisors(harness, worker)
        return worker.read_stdout(command, inputs=[source])

    small, source = (worker.run_command(f"printf %{size}s > out", task_id="source") for size in (1, input_bytes))
    expected = run_command(DESCRIBE_DIRECTORIES, small)
    for name, script in SCRIPTS.items():
        supervisor = run_command(f"{PRINT_SUPERVISOR}; set +e; {script}; true", source)
        assert run_command(DESCRIBE_DIRECTORIES, small) == expected, name
        assert run_command(PRINT_SUPERVISOR, small) == supervisor or name == "renamed mount points", name


def test_mount_points_of_a_command_are_gone_for_the_next_one(harness, worker, tmp_path):
    (tmp_path / "directory").mkdir()
    (tmp_path / "file").touch()
    command, outputs = f"{PRINT_SUPERVISOR}; find /tmp /var/tmp; ls /; stat -c %F {tmp_path}/* || true", []
    for name in "", "file", "file", "directory", "file", "":
        wait_for_supervisors(harness, worker)
        outputs.append(worker.read_stdout(command, mounts=[str(tmp_path / name)] if name else []))
    assert outputs[0] == outputs[5] and outputs[1] == outputs[2] == outputs[4]
    assert outputs[1].endswith("\nregular empty file\n") and outputs[3].endswith("\ndirectory\n")
    assert len({output.split()[0] for output in outputs}) == 1


def test_purge_of_an_idle_supervisors_directory_fails_no_command(harness, worker):
    expected = worker.read_stdout("ls -A / /var")
    wait_for_supervisors(harness, worker)
    (directory,) = worker.data_dir.glob("executor/executions/supervisor-*/root/forerun/work")
    shutil.rmtree(directory.parents[2])
    assert worker.read_stdout("ls -A / /var") == expected


def test_purge_of_one_mount_point_fails_no_command(harness, worker):
    expected = worker.read_stdout("ls -A /etc")
    wait_for_supervisors(harness, worker)
    (directory,) = worker.data_dir.glob("executor/executions/supervisor-*/root/etc")
    directory.rmdir()
    assert worker.read_stdout("ls -A /etc") == expected
