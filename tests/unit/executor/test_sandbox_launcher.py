"""How many supervisors a launcher starts, and what its sandboxes reuse."""

import itertools
import marshal
import socket
import subprocess
import sys
from contextlib import ExitStack

import psutil
import pytest

from forerun.worker.command.launcher import server
from forerun.worker.command.launcher.protocol import (
    FORK_MESSAGE,
    LENGTH_BYTES,
    START_MESSAGE,
    Launch,
    ProcessResult,
    encode_message,
)

# Each supervisor waits in blocking_method, as if for the kernel's mount lock, until it reads a byte from the socket
# that is its stdout. That socket reports that a supervisor blocks (b), and that the launcher waits for a permit (w).
BLOCKING_LAUNCHER_SCRIPT = """
import os
from unittest.mock import Mock
from forerun.worker.command.launcher import server

def block_supervisor(*_):
    os.write(1, b"b")
    os.read(1, 1)

def report_wait(limiter, timeout_s, update_permits=server._StartLimiter._update_permits):
    if timeout_s:
        os.write(1, b"w")
    update_permits(limiter, timeout_s)

server.Confinement = lambda *_: Mock(fork_supervisor=os.fork, {blocking_method}=block_supervisor)
server._StartLimiter._update_permits, server._START_TIMEOUT_S = report_wait, {timeout_s}
server.serve_worker(["/etc"])
"""


class BlockingLauncher:
    def __init__(self, stack, directory, blocking_method, timeout_s):
        (self._requests, stdin), (self._events, stdout) = socket.socketpair(), socket.socketpair()
        script = BLOCKING_LAUNCHER_SCRIPT.format(blocking_method=blocking_method, timeout_s=timeout_s)
        with stdin, stdout:
            stack.enter_context(subprocess.Popen([sys.executable, "-c", script], stdin=stdin, stdout=stdout))
        for each in (self._requests, self._events):
            stack.enter_context(each).settimeout(60)
        self._stack = stack
        self._directories = (str(directory / str(index)) for index in itertools.count())

    def request_supervisor(self, sends_launch=True):
        connection, supervisor_end = socket.socketpair()
        with supervisor_end:
            socket.send_fds(self._requests, [FORK_MESSAGE], [supervisor_end.fileno()])
        connection.settimeout(60)
        if sends_launch:
            launch = Launch(["/bin/true"], {}, "/", None, 1, 0, 10, [], next(self._directories), [], [])
            connection.sendall(encode_message(launch))
        return self._stack.enter_context(connection)

    def read_events(self, count):
        return b"".join(self._events.recv(1) for _ in range(count)).decode()

    def unblock_supervisors(self, count):
        self._events.sendall(bytes(count))

    def take_all_permits(self):
        for _ in range(server._MAX_STARTING_COUNT):
            self.request_supervisor()
        assert self.read_events(server._MAX_STARTING_COUNT) == "b" * server._MAX_STARTING_COUNT

    def read_remaining_events(self):
        self._events.shutdown(socket.SHUT_RD)
        return self._events.recv(4096).decode()


def run_script(connection):
    connection.sendall(START_MESSAGE)
    with connection.makefile("rb") as stream:
        stream.read(len(encode_message(None)) + LENGTH_BYTES)
        return ProcessResult(*marshal.load(stream)).exit_status


@pytest.fixture(params=["create_sandbox", "enter_sandbox"])
def start_launcher(request, tmp_path):
    with ExitStack() as stack:
        yield lambda timeout_s=600: BlockingLauncher(stack, tmp_path, request.param, timeout_s)


def test_launcher_at_the_limit_forks_only_after_a_sandbox_is_complete(start_launcher):
    launcher = start_launcher()
    launcher.take_all_permits()
    launcher.request_supervisor()
    assert launcher.read_events(1) == "w"
    launcher.unblock_supervisors(1)
    assert "b" in iter(lambda: launcher.read_events(1), "")


def test_request_that_is_cancelled_in_the_queue_gets_no_supervisor(start_launcher):
    launcher = start_launcher()
    launcher.take_all_permits()
    for _ in range(20):
        launcher.request_supervisor().close()
    launcher.unblock_supervisors(100)
    assert run_script(launcher.request_supervisor()) == 0
    assert launcher.read_remaining_events().count("b") == 1


def test_stopped_supervisors_delay_the_next_one_only_until_the_timeout(start_launcher):
    launcher = start_launcher(timeout_s=0.01)
    launcher.take_all_permits()
    launcher.request_supervisor()
    assert "b" in iter(lambda: launcher.read_events(1), "")


def test_supervisor_that_waits_for_staging_holds_no_permit(start_launcher):
    launcher = start_launcher()
    launcher.unblock_supervisors(100)
    for _ in range(2 * server._MAX_STARTING_COUNT):
        launcher.request_supervisor(sends_launch=False)
    assert run_script(launcher.request_supervisor()) == 0


def wait_for_supervisors(harness, worker):
    bubblewrap = psutil.Process(worker.executor._command_runner._confined_launcher._processes[0]._process.pid)
    harness.wait_until(lambda: len(bubblewrap.children(recursive=True)) == 1)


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


def test_busy_launcher_gets_a_peer(harness, worker, monkeypatch):
    monkeypatch.setattr("forerun.worker.command.process.MAX_SUPERVISORS_PER_LAUNCHER", 1)
    with harness.pause_command(worker, "readlink /proc/self/ns/user > out") as task:
        (namespace,) = {worker.read_stdout("readlink /proc/self/ns/user") for _ in range(3)}
    assert worker.read_file(task.result().output.files[0]).decode() != namespace
