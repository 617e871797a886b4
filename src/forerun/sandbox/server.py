"""The main loops of the launcher and of its supervisors. On stdin, the worker passes a connection for each of those."""

import fcntl
import gc
import marshal
import os
import select
import signal
import socket
import sys
import threading
from collections.abc import Iterator
from contextlib import ExitStack, suppress
from typing import Any

from forerun.sandbox import linux
from forerun.sandbox.collection import OutputCollector
from forerun.sandbox.confinement import Confinement
from forerun.sandbox.disk_space import DiskMonitor
from forerun.sandbox.execution_directory import ExecutionDirectory
from forerun.sandbox.external_signals import SHUTDOWN_SIGNALS
from forerun.sandbox.protocol import (
    END,
    LENGTH_BYTES,
    READY_MESSAGE,
    ROOT_NAME,
    Launch,
    Outcome,
    ProcessResult,
    SearchDirectory,
    encode_message,
)
from forerun.sandbox.search_paths import SearchPathWatcher
from forerun.sandbox.spawning import CannotSuperviseError
from forerun.sandbox.staged_files import check_digests
from forerun.sandbox.supervisor import Supervisor
from forerun.sandbox.trees import copy_tree

_TIOCSCTTY = 0x540E
_STALL_CHECK_INTERVAL_S = 1


def serve_worker(arguments: list[str]) -> None:
    """Fork supervisors until the worker closes its socket.

    arguments are ["network"] if the commands have the host's network.
    """
    os.umask(0o022)
    if (machine := os.uname().machine) != "x86_64":
        sys.exit(f"commands can be supervised only on x86-64, and this machine is {machine}")
    try:
        confinement = Confinement(has_network=arguments == ["network"])
    except OSError as error:
        sys.exit(str(error))
    gc.freeze()  # A collection in a supervisor would copy the pages that it shares with the launcher.
    # The launcher and each supervisor are PID 1, which no signal without a handler ends. Commands inherit the default.
    for signal_number in set(range(1, signal.NSIG)) - {signal.SIGKILL, signal.SIGSTOP}:
        linux.reset_signal(signal_number)
    signal.signal(signal.SIGCHLD, _reap_supervisors)
    with socket.socket(fileno=os.dup(sys.stdin.fileno())) as worker_socket, suppress(ConnectionError):
        with open(os.devnull, "rb") as null_device:
            os.dup2(null_device.fileno(), sys.stdin.fileno())
        worker_socket.send(READY_MESSAGE)
        for connection_fd, *standard_fds in _receive_descriptors(worker_socket):
            with socket.socket(fileno=connection_fd) as connection:
                if _fork_supervisor(connection, confinement):
                    try:
                        worker_socket.close()
                        _Session(connection, standard_fds, confinement).serve_executions()
                    finally:
                        os._exit(0)
            for fd in standard_fds:
                os.close(fd)


def _receive_descriptors(worker_socket: socket.socket) -> Iterator[list[int]]:
    while fds := socket.recv_fds(worker_socket, 1, 4)[1]:
        yield fds


def _fork_supervisor(connection: socket.socket, confinement: Confinement) -> bool:
    """Return True in the child. An error must not end the launcher, which would end every command."""
    try:
        return confinement.fork_supervisor() == 0
    except OSError as error:
        with suppress(ConnectionError):
            connection.sendall(encode_message(ProcessResult("not-started", str(error))))
        return False


def _reap_supervisors(*_: object) -> None:
    with suppress(ChildProcessError):
        while os.waitpid(-1, os.WNOHANG)[0]:
            pass


class _Session:
    """A supervisor's side of its connection. It serves several commands only without standard_fds."""

    def __init__(self, connection: socket.socket, standard_fds: list[int], confinement: Confinement) -> None:
        self._connection = connection
        self._reader = connection.makefile("rb")
        self._error_outcome: Outcome = "lost"  # What an error in the present step means.
        self._standard_fds = standard_fds
        self._confinement = confinement
        self._directory = ExecutionDirectory()
        self._supervisor: Supervisor | None = None  # While a script runs.
        self._poller = select.poll()
        self._poller.register(connection, select.POLLRDHUP)
        signal.signal(signal.SIGCHLD, signal.SIG_DFL)
        signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGCHLD, *SHUTDOWN_SIGNALS])
        self._wakeup_fd = linux.create_signalfd(signal.SIGCHLD)
        os.setsid()
        for fd in (connection.fileno(), *standard_fds):
            os.set_inheritable(fd, False)
        if standard_fds and os.isatty(standard_fds[0]):
            fcntl.ioctl(standard_fds[0], _TIOCSCTTY)

    def serve_executions(self) -> None:
        try:
            self._confinement.isolate_supervisor()
        except OSError as error:
            return self._send_message(ProcessResult("no-sandbox", str(error)))
        while self._confinement.run_execution(self._serve_execution, self._join_thread) and not self._standard_fds:
            self._send_message(END)

    def _join_thread(self, thread: threading.Thread) -> None:
        while thread.is_alive():
            thread.join(_STALL_CHECK_INTERVAL_S)
            if (supervisor := self._supervisor) and (result := supervisor.end_if_stalled(bool(self._poller.poll(0)))):
                self._send_message(result)
                os._exit(0)

    def _serve_execution(self) -> bool:
        """Return whether the worker has ended the execution in order, and its files are gone."""
        with suppress(Exception), ExitStack() as cleanup:  # The worker deletes what an exiting supervisor leaves.
            try:
                self._run_command(cleanup)
                return True
            except Exception as error:  # A supervisor has no stderr.
                outcome = self._error_outcome if isinstance(error, OSError | ValueError) else "lost"
                if isinstance(error, CannotSuperviseError):
                    outcome = "no-sandbox"
                self._send_message(ProcessResult(outcome, repr(error) if outcome == "lost" else str(error)))
        return False

    def _run_command(self, cleanup: ExitStack) -> None:
        self._error_outcome = "no-sandbox"
        self._confinement.create_sandbox()
        if not (fields := self._receive_message()):
            return
        launch, self._error_outcome = Launch(*fields), "io-error"
        os.makedirs(launch.directory, exist_ok=True)
        scratch_fd = os.open(os.path.dirname(launch.directory), os.O_PATH)
        cleanup.callback(self._directory.clear_files, os.open(launch.directory, os.O_RDONLY))
        cleanup.callback((disk := DiskMonitor(launch.directory)).check_space)
        self._directory.stage_files(launch, self._raise_if_closed)
        if launch.copied_root:
            copy_tree(launch.copied_root, f"{launch.directory}/{ROOT_NAME}", self._raise_if_closed)
        collector = OutputCollector(launch, scratch_fd, self._raise_if_closed)
        self._error_outcome = "no-sandbox"
        if launch.layers:
            self._confinement.mount_overlay(launch)
        self._error_outcome = "not-started"
        self._confinement.enter_sandbox(launch)
        machine_files = self._confinement.machine_files
        search_paths = SearchPathWatcher(launch, self._confirm_directories)
        supervisor = Supervisor(
            launch, self._connection.fileno(), self._wakeup_fd, disk, machine_files, self._standard_fds, search_paths
        )
        cleanup.callback(supervisor.kill_processes)
        supervisor.load_script()
        if not self._exchange_messages(END):
            return
        result = self._run_script(supervisor, launch)
        if result.outcome == "exited" and not search_paths.is_refused:
            search_paths.check_deferred_directories()
        if not search_paths.is_refused and self._exchange_messages(result):
            self._exchange_messages(collector.collect_outputs(result))

    def _confirm_directories(self, directories: tuple[SearchDirectory, ...]) -> bool:
        with suppress(EOFError, ConnectionError):
            return bool(self._exchange_messages(ProcessResult("search-path", search_directories=directories)))
        return False

    def _run_script(self, supervisor: Supervisor, launch: Launch) -> ProcessResult:
        self._error_outcome = "io-error"
        check_digests(launch, self._raise_if_closed)
        self._error_outcome, self._supervisor = "lost", supervisor
        try:
            return supervisor.run_script()
        finally:
            self._supervisor = None

    def _exchange_messages(self, message: tuple[object, ...]) -> tuple[Any, ...]:
        self._send_message(message)
        return self._receive_message()

    def _send_message(self, message: tuple[object, ...]) -> None:
        self._connection.sendall(encode_message(message))

    def _receive_message(self) -> tuple[Any, ...]:
        """Raises EOFError once the worker has closed its socket."""
        return tuple(marshal.loads(self._reader.read(int.from_bytes(self._reader.read(LENGTH_BYTES)))))

    def _raise_if_closed(self) -> None:
        if self._poller.poll(0):
            raise EOFError
