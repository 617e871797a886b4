"""How many supervisors a launcher starts, and what a command can see of an earlier one of its supervisor."""

import asyncio
from contextlib import contextmanager

import psutil
import pytest

from forerun.sandbox import launcher as process
from tests.unit.executor.harness import count_processes, create_command, create_sleep_command
from tests.unit.executor.tree_files import write_file


def get_launcher(worker):
    return worker.executor._command_runner._launchers[False]


def wait_for_supervisors(harness, worker):
    """Return once every supervisor is idle or gone."""
    harness.wait_until(lambda: not get_launcher(worker)._end_tasks)


@contextmanager
def abort_stopped_command(harness, worker, monkeypatch, timeout_s):
    """Reach the limit of aborts with a cancelled execution whose supervisor is stopped. Yields its task and that."""
    monkeypatch.setattr(process, "MAX_ABORTING_COUNT", 1)
    monkeypatch.setattr(process, "_EXIT_TIMEOUT_S", timeout_s)
    aborted = harness.start_task(worker.executor.run_request(create_command(command := create_sleep_command())))
    harness.wait_until(lambda: count_processes(command))
    (launcher,) = psutil.Process(get_launcher(worker)._process._process.pid).children()
    (supervisor,) = launcher.children()
    supervisor.suspend()
    try:
        harness.wait_until(lambda: all(psutil.Process(each.id).status() == "stopped" for each in supervisor.threads()))
        aborted.cancel()
        yield aborted, supervisor
    finally:
        supervisor.resume()


def test_no_command_is_prepared_while_too_many_are_aborting(harness, worker, monkeypatch):
    with abort_stopped_command(harness, worker, monkeypatch, timeout_s=600) as (aborted, supervisor):
        harness.wait_until(lambda: get_launcher(worker)._aborts)
        cancelled = harness.start_task(worker.executor.run_request(create_command("touch out")))
        harness.wait_until(get_launcher(worker)._lock.locked)
        cancelled.cancel()
        harness.wait_until(cancelled.cancelled)
        delayed = harness.start_task(worker.executor.run_request(create_command("touch out")))
        harness.wait_until(get_launcher(worker)._lock.locked)
        harness.runner.run(asyncio.sleep(0.1))
        assert supervisor.parent().children() == [supervisor]
    harness.wait_until(lambda: aborted.cancelled() and delayed.done())
    assert [file.path for file in delayed.result().output.files] == ["out"]


def test_stopped_supervisor_delays_the_next_command_only_until_the_timeout(harness, worker, monkeypatch):
    with abort_stopped_command(harness, worker, monkeypatch, timeout_s=0.05):
        assert worker.read_stdout("echo next") == "next\n"


PRINT_SUPERVISOR = "cut -d ' ' -f 22 /proc/1/stat; readlink /proc/self/ns/pid"
DESCRIBE_SANDBOX = """
    echo $$ /proc/[0-9]* /proc/1/task/*; ulimit -a; umask; nice; cat /proc/self/oom_score_adj /proc/sysvipc/*
    grep -E '^(Sig[BIP]|ShdPnd|Seccomp)' /proc/self/status; ls -A /proc/self/fd/ / /tmp /var/tmp /dev/shm /dev/pts ..
"""


@pytest.mark.parametrize(
    ("script", "is_reused"),
    [
        ("touch /x /tmp/x /var/tmp/x /dev/shm/x ../x; chmod 700 /; ipcmk -M 4096; ipcmk -Q; ipcmk -S 1", True),
        ("(setsid sleep 600 &); seq 30 | xargs -n 1 true; false", True),
        ("kill -TERM 1 2; kill -STOP 1 2; kill -KILL 1 2; renice -n 19 1 2; ionice -c 3 -p 1; false", True),
        ("prlimit --pid 1 --nofile=500", False),
    ],
    ids=["files", "processes", "signals", "limits"],
)
def test_next_command_of_a_supervisor_sees_nothing_of_an_earlier_one(harness, worker, script, is_reused):
    def read_stdout(command):
        wait_for_supervisors(harness, worker)
        return worker.read_stdout(command)

    supervisor, expected = read_stdout(PRINT_SUPERVISOR), read_stdout(DESCRIBE_SANDBOX)
    read_stdout("true")
    wait_for_supervisors(harness, worker)
    assert "exit status: 1" in str(worker.get_error(f"set +e; {script}; exit 1"))
    assert read_stdout(DESCRIBE_SANDBOX) == expected
    assert read_stdout(PRINT_SUPERVISOR) == supervisor or not is_reused


def test_usage_of_an_earlier_command_is_not_counted_again(harness, worker):
    script = "dd if=/dev/zero of=/dev/null bs=100M count=1; timeout 0.2 yes > /dev/null || true"
    first = worker.run(create_command(script, outputs=[])).command
    wait_for_supervisors(harness, worker)
    second = worker.run(create_command("true", outputs=[])).command
    assert second.peak_memory_mb < 100 <= first.peak_memory_mb
    assert second.cpu_s < first.cpu_s


PRINT_NAMESPACE = "readlink /proc/self/ns/net"
BIND_PORT = "socket S, PF_INET, SOCK_STREAM, 0; bind S, $address = pack_sockaddr_in 5000, INADDR_LOOPBACK or die $!"


def test_concurrent_commands_share_no_network_namespace(harness, worker):
    worker.run_command("touch out")
    wait_for_supervisors(harness, worker)
    with harness.pause_command(worker, f"{PRINT_NAMESPACE} > out") as task:
        namespaces = [worker.read_stdout(PRINT_NAMESPACE) for _ in range(5)]
    assert worker.read_file(task.result().output.files[0]).decode() not in namespaces


def test_unused_network_namespace_is_reused(harness, worker):
    assert harness.runner.run(worker.executor.check_confinement()) == ""  # Its trial has a namespace too.
    namespaces = set()
    for _ in range(5):
        namespaces.add(worker.read_stdout(PRINT_NAMESPACE))
        wait_for_supervisors(harness, worker)
    assert len(namespaces) == 1


@pytest.mark.parametrize(
    "script",
    [
        f"{BIND_PORT}; listen S, 1; socket C, PF_INET, SOCK_STREAM, 0; connect C, $address; accept A, S; close A",
        "socket S, PF_INET, SOCK_DGRAM, 0; send S, 1, 0, pack_sockaddr_in 5000, INADDR_LOOPBACK",
    ],
    ids=["time-wait", "datagram"],
)
def test_next_command_sees_nothing_of_a_used_network_namespace(harness, worker, script):
    describe = f"cat /proc/net/{{dev,snmp,tcp,unix}}; perl -MSocket -e '{BIND_PORT}'"
    expected = worker.read_stdout(f"{describe}; perl -MSocket -e '{script} or die $!'")
    wait_for_supervisors(harness, worker)
    assert worker.read_stdout(describe) == expected


def test_nested_namespaces_work_and_reach_no_mount_of_the_host(worker):
    command = """unshare -Umpf --keep-caps bash -c '
        mount -t tmpfs tmpfs /var/tmp && echo mounted
        umount -l / || echo locked
        mount -t proc proc /tmp || echo refused
        test "$(ls -A /..)" = "$(ls -A /)" && test -d /../forerun
    '"""
    assert worker.read_stdout(command).split() == ["mounted", "locked", "refused"]


def test_supervisor_shows_each_command_its_own_machine_size(harness, worker):
    """There are more sizes than a supervisor keeps, and some return."""
    supervisors = set()
    for cpus, memory_mb in [(1 + index % 3, 100 * (index % 5)) for index in range(20)] + [(1, 0), (2, 400)]:
        command = f"{PRINT_SUPERVISOR}; grep -c ^cpu /proc/stat; nproc --all; cat /sys/fs/cgroup/memory.max"
        *supervisor, line_count, cpu_count, limit = worker.read_stdout(command, cpus=cpus, memory_mb=memory_mb).split()
        assert (int(line_count), int(cpu_count), limit) == (cpus + 1, cpus, str(memory_mb << 20 or "max"))
        supervisors.add(tuple(supervisor))
        wait_for_supervisors(harness, worker)
    assert len(supervisors) == 1


def test_supervisor_shows_a_system_directory_that_has_replaced_an_earlier_one(harness, system_root):
    worker = harness.start_worker()
    for version in "1", "2", "3":
        system_root.rename(system_root.with_name(f"old-{version}"))
        write_file(system_root / "version", version)
        assert worker.read_stdout(f"cat {system_root}/version") == version
        wait_for_supervisors(harness, worker)


def test_shell_starts_with_default_signals_and_only_the_standard_descriptors(worker):
    command = "grep -E '^Sig(Blk|Ign)' /proc/self/status | cut -f 2; cut -d ' ' -f 5 /proc/$$/stat; ls /proc/self/fd"
    assert worker.read_stdout(command).split() == ["0" * 16, "0" * 16, "3", "0", "1", "2", "3"]


DESCRIBE_DEVICES = """
    stat -c '%n %a' /dev/shm /dev/pts /dev/pts/*; ls -A /dev/shm; find /dev/shm /dev/pts -mmin +60
    python3 -c "import os; print(os.listxattr('/dev/shm'), os.ttyname(os.openpty()[1]))"
"""


def test_commands_with_only_the_system_tree_mount_it_once(harness, worker):
    def read_mount_ids(script):
        wait_for_supervisors(harness, worker)
        return worker.read_stdout(f"{script}; grep -E ' /(proc|dev/shm) ' /proc/self/mountinfo; stat -c %z /dev/shm")

    assert len({read_mount_ids("touch /tmp/x; sleep 0.02") for _ in range(3)}) == 1


@pytest.mark.parametrize(
    "script",
    ["touch /dev/shm/x", "chmod 700 /dev/shm", "chmod 0 /dev/pts/ptmx", "touch -d @1 /dev/shm"],
)
def test_next_command_sees_no_change_of_the_kept_devices(harness, worker, script):
    expected = worker.read_stdout(DESCRIBE_DEVICES)
    for _ in range(3):  # At least one of these runs in a kept namespace.
        wait_for_supervisors(harness, worker)
        assert worker.read_stdout(f"{DESCRIBE_DEVICES}\n{script}") == expected
