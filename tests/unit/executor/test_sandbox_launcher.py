"""How many supervisors a launcher starts, and what its sandboxes reuse."""

import marshal
import socket
import subprocess
import sys
from contextlib import ExitStack

import psutil
import pytest

from forerun.worker.command.launcher import server
from forerun.worker.command.launcher.protocol import FORK_MESSAGE, ProcessResult

# Each supervisor waits in create_sandbox, as if for the kernel's mount lock, until it reads a byte from the socket
# that is its stdout. The launcher reports there when it forks (f) and when it waits for a permit (w).
BLOCKING_LAUNCHER_SCRIPT = """
import os, select
from forerun.worker.command.launcher import server

class BlockingConfinement:
    def __init__(self, *_):
        pass

    def fork_supervisor(self):
        os.write(1, b"f")
        return os.fork()

    def create_sandbox(self):
        os.read(1, 1)

def report_wait(readers, writers, errors, timeout_s, wait=select.select):
    if timeout_s:
        os.write(1, b"w")
    return wait(readers, writers, errors, timeout_s)

server.Confinement, select.select, server._START_TIMEOUT_S = BlockingConfinement, report_wait, {timeout_s}
server.serve_worker(["/etc"])
"""


class BlockingLauncher:
    def __init__(self, stack, timeout_s):
        (self._requests, stdin), (self._events, stdout) = socket.socketpair(), socket.socketpair()
        script = BLOCKING_LAUNCHER_SCRIPT.format(timeout_s=timeout_s)
        with stdin, stdout:
            stack.enter_context(subprocess.Popen([sys.executable, "-c", script], stdin=stdin, stdout=stdout))
        for each in (self._requests, self._events):
            stack.enter_context(each).settimeout(60)
        self._stack = stack

    def request_supervisor(self):
        connection, supervisor_end = socket.socketpair()
        with supervisor_end:
            socket.send_fds(self._requests, [FORK_MESSAGE], [supervisor_end.fileno()])
        connection.settimeout(60)
        return self._stack.enter_context(connection)

    def read_events(self, count):
        return b"".join(self._events.recv(1) for _ in range(count)).decode()

    def unblock_supervisors(self, count):
        self._events.sendall(bytes(count))

    def take_all_permits(self):
        for _ in range(server._MAX_STARTING_COUNT):
            self.request_supervisor()
        assert self.read_events(server._MAX_STARTING_COUNT) == "f" * server._MAX_STARTING_COUNT

    def read_remaining_events(self):
        self._events.shutdown(socket.SHUT_RD)
        return self._events.recv(4096).decode()


@pytest.fixture
def start_launcher():
    with ExitStack() as stack:
        yield lambda timeout_s=600: BlockingLauncher(stack, timeout_s)


def test_launcher_forks_one_supervisor_for_each_created_sandbox_at_the_limit(start_launcher):
    launcher = start_launcher()
    launcher.take_all_permits()
    for _ in range(3):
        launcher.request_supervisor()
    assert launcher.read_events(1) == "w"
    for _ in range(2):
        launcher.unblock_supervisors(1)
        assert launcher.read_events(2) == "fw"


def test_request_that_is_cancelled_in_the_queue_gets_no_supervisor(start_launcher):
    launcher = start_launcher()
    launcher.take_all_permits()
    for _ in range(20):
        launcher.request_supervisor().close()
    last_connection = launcher.request_supervisor()
    last_connection.sendall(marshal.dumps(()))
    launcher.unblock_supervisors(100)
    with last_connection.makefile("rb") as stream:
        assert ProcessResult(*marshal.load(stream)).outcome == "lost"
    assert launcher.read_remaining_events().count("f") == 1


def test_stopped_supervisors_delay_the_next_one_only_until_the_timeout(start_launcher):
    launcher = start_launcher(timeout_s=0.01)
    launcher.take_all_permits()
    launcher.request_supervisor()
    assert launcher.read_events(2) == "wf"


def wait_for_supervisors(harness, worker):
    bubblewrap = psutil.Process(worker.executor._command_runner._runner._confined_launcher._process._process.pid)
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
