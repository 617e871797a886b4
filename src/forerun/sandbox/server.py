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

from forerun.sandbox.collection import OutputCollector
from forerun.sandbox.confinement import Confinement
from forerun.sandbox.disk_space import DiskMonitor
from forerun.sandbox.external_signals import SHUTDOWN_SIGNALS
from forerun.sandbox.interception import Interceptor, can_intercept, install_refusing_filter
from forerun.sandbox.protocol import (
    END,
    INTERCEPTING_MESSAGE,
    LENGTH_BYTES,
    READY_MESSAGE,
    ROOT_NAME,
    Launch,
    Outcome,
    ProcessResult,
    encode_message,
)
from forerun.sandbox.supervisor import Supervisor
from forerun.sandbox.trees import copy_tree, create_tree, remove_directory

_TIOCSCTTY = 0x540E
_STALL_CHECK_INTERVAL_S = 1


def serve_worker(arguments: list[str]) -> None:
    """Fork supervisors until the worker closes its socket.

    arguments are ["network"] if the commands have the host's network.
    """
    os.umask(0o022)
    try:
        intercepts = can_intercept()
        confinement = Confinement(has_network=arguments == ["network"])
    except OSError as error:
        sys.exit(str(error))
    gc.freeze()  # A collection in a supervisor would copy the pages that it shares with the launcher.
    # A shutdown signals every process. Supervisors inherit these handlers, and so survive to report it.
    for signal_number in SHUTDOWN_SIGNALS:
        signal.signal(signal_number, _ignore_signal)
    signal.pthread_sigmask(signal.SIG_BLOCK, SHUTDOWN_SIGNALS)  # ExternalSignals reads the launcher's pending ones.
    signal.signal(signal.SIGCHLD, _reap_supervisors)
    with socket.socket(fileno=os.dup(sys.stdin.fileno())) as worker_socket, suppress(ConnectionError):
        with open(os.devnull, "rb") as null_device:
            os.dup2(null_device.fileno(), sys.stdin.fileno())
        worker_socket.send(INTERCEPTING_MESSAGE if confinement and intercepts else READY_MESSAGE)
        for connection_fd, *standard_fds in _receive_descriptors(worker_socket):
            with socket.socket(fileno=connection_fd) as connection:
                if _fork_supervisor(connection, confinement):
                    try:
                        worker_socket.close()
                        _Session(connection, standard_fds, confinement, intercepts).serve_executions()
                    finally:
                        os._exit(0)
            for fd in standard_fds:
                os.close(fd)


def _receive_descriptors(worker_socket: socket.socket) -> Iterator[list[int]]:
    while fds := socket.recv_fds(worker_socket, 1, 4)[1]:
        yield fds


def _fork_supervisor(connection: socket.socket, confinement: Confinement | None) -> bool:
    """Return True in the child. An error must not end the launcher, which would end every confined command."""
    try:
        return (confinement.fork_supervisor() if confinement else os.fork()) == 0
    except OSError as error:
        with suppress(ConnectionError):
            connection.sendall(encode_message(ProcessResult("not-started", str(error))))
        return False


def _ignore_signal(*_: object) -> None:
    """Unlike SIG_IGN, a handler is not inherited by programs, and it writes to the wakeup file descriptor."""


def _reap_supervisors(*_: object) -> None:
    with suppress(ChildProcessError):
        while os.waitpid(-1, os.WNOHANG)[0]:
            pass


class _Session:
    """A supervisor's side of its connection. It serves several commands only if confined and without standard_fds."""

    def __init__(
        self, connection: socket.socket, standard_fds: list[int], confinement: Confinement | None, intercepts: bool
    ) -> None:
        self._connection = connection
        self._reader = connection.makefile("rb")
        self._error_outcome: Outcome = "lost"  # What an error in the present step means.
        self._standard_fds = standard_fds
        self._confinement = confinement
        self._intercepts = intercepts
        self._supervisor: Supervisor | None = None  # While a script runs.
        self._poller = select.poll()
        self._poller.register(connection, select.POLLRDHUP)
        self._wakeup_fd, wakeup_writer = os.pipe2(os.O_NONBLOCK | os.O_CLOEXEC)
        signal.set_wakeup_fd(wakeup_writer, warn_on_full_buffer=False)
        signal.signal(signal.SIGCHLD, _ignore_signal)
        os.setsid()
        for fd in (connection.fileno(), *standard_fds):
            os.set_inheritable(fd, False)
        if standard_fds and os.isatty(standard_fds[0]):
            fcntl.ioctl(standard_fds[0], _TIOCSCTTY)

    def serve_executions(self) -> None:
        if self._confinement is None:
            (thread := threading.Thread(target=self._serve_execution)).start()
            return self._join_thread(thread)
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
        """Return whether the worker has ended the execution in order, and its directory is gone."""
        with suppress(Exception), ExitStack() as cleanup:  # The worker deletes what an exiting supervisor leaves.
            try:
                self._run_command(cleanup)
                return True
            except Exception as error:  # A supervisor has no stderr.
                outcome = self._error_outcome if isinstance(error, OSError | ValueError) else "lost"
                self._send_message(ProcessResult(outcome, repr(error) if outcome == "lost" else str(error)))
        return False

    def _run_command(self, cleanup: ExitStack) -> None:
        self._error_outcome = "no-sandbox"
        if confinement := self._confinement:
            confinement.create_sandbox()
        if not (fields := self._receive_message()):
            return
        launch, self._error_outcome = Launch(*fields), "io-error"
        parent, name = os.path.split(launch.directory)
        os.makedirs(launch.directory)
        cleanup.callback(remove_directory, name, scratch_fd := os.open(parent, os.O_PATH))
        cleanup.callback((disk := DiskMonitor(launch.directory)).check_space)
        create_tree(f"{launch.directory}/{ROOT_NAME}", launch.entries, self._raise_if_closed)
        if launch.copied_root:
            copy_tree(launch.copied_root, f"{launch.directory}/{ROOT_NAME}", self._raise_if_closed)
        collector = OutputCollector(launch, scratch_fd, self._raise_if_closed)
        if confinement:
            self._error_outcome = "no-sandbox"
            confinement.mount_root(launch)
        self._error_outcome = "not-started"
        if confinement:
            confinement.enter_sandbox(launch)
        interceptor = Interceptor(launch) if self._intercepts else None
        if confinement and not interceptor:
            install_refusing_filter()
        supervisor = Supervisor(launch, self._connection.fileno(), self._wakeup_fd, interceptor, disk)
        if self._exchange_messages(END) and self._exchange_messages(result := self._run_script(supervisor)):
            self._exchange_messages(collector.collect_outputs(result))

    def _run_script(self, supervisor: Supervisor) -> ProcessResult:
        self._error_outcome = "not-started"
        supervisor.start_script(self._standard_fds)
        self._error_outcome, self._supervisor = "lost", supervisor
        try:
            result = supervisor.wait_for_result()
        finally:
            self._supervisor = None
        return result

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
