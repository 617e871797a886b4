"""The launcher's main loop. Its stdin is a socket on which the worker passes a connection for each execution."""

import fcntl
import gc
import marshal
import os
import select
import signal
import socket
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress

from forerun.worker.command.launcher.collection import OutputCollector
from forerun.worker.command.launcher.confinement import Confinement
from forerun.worker.command.launcher.interception import Interceptor, can_intercept
from forerun.worker.command.launcher.protocol import (
    COLLECT_MESSAGE,
    INTERCEPTING_MESSAGE,
    LENGTH_BYTES,
    READY_MESSAGE,
    REFRESH_AND_FORK_MESSAGE,
    ROOT_NAME,
    START_MESSAGE,
    Collection,
    Launch,
    Outcome,
    ProcessResult,
    encode_message,
)
from forerun.worker.command.launcher.supervisor import Supervisor
from forerun.worker.command.launcher.trees import create_tree

_TIOCSCTTY = 0x540E
_EXIT_DELAY_S = 0.025  # Deleting and unmounting would compete for the CPU with the next command's start.
_MAX_STARTING_COUNT = 4
_START_TIMEOUT_S = 1.0  # A supervisor may be a stopped process.
_SUSPEND_PERMIT, _RESUME_PERMIT = b"s", b"r"


class _LaunchError(Exception):
    """Its arguments are the leading fields of a ProcessResult."""


class _Channel:
    """A supervisor's connection to the worker."""

    def __init__(self, connection: socket.socket) -> None:
        self.fd = connection.fileno()
        self._connection = connection

    def send_message(self, message: ProcessResult | Collection | None) -> None:
        self._connection.sendall(encode_message(message))

    def receive_bytes(self, size: int) -> bytearray:
        data = bytearray()
        while len(data) < size:
            if not (part := self._connection.recv(size - len(data), socket.MSG_WAITALL)):
                raise EOFError
            data += part
        return data

    def raise_if_closed(self) -> None:
        if _is_closed(self._connection):
            raise EOFError


class _StartLimiter:
    """Delays the next fork while _MAX_STARTING_COUNT supervisors are creating namespaces or mounts.

    They all queue for one lock of the kernel, and a worker can cancel executions faster than that admits them.
    """

    def __init__(self) -> None:
        self._poller = select.poll()
        self._active_readers: set[int] = set()

    def acquire_permit(self) -> int:
        """Return a descriptor that accepts _SUSPEND_PERMIT and _RESUME_PERMIT. Its last close releases the permit."""
        deadline = time.monotonic() + _START_TIMEOUT_S
        self._update_permits(0)
        while len(self._active_readers) >= _MAX_STARTING_COUNT and (timeout_s := deadline - time.monotonic()) > 0:
            self._update_permits(timeout_s)
        reader, writer = os.pipe()
        self._poller.register(reader, select.POLLIN)
        self._active_readers.add(reader)
        return writer

    def _update_permits(self, timeout_s: float) -> None:
        for reader, events in self._poller.poll(1000 * timeout_s):
            self._active_readers.discard(reader)
            if events & select.POLLHUP:
                self._poller.unregister(reader)
                os.close(reader)
            elif os.read(reader, 2).endswith(_RESUME_PERMIT):
                self._active_readers.add(reader)


def serve_worker(arguments: list[str]) -> None:
    """Fork supervisors until the worker closes its socket.

    arguments are empty for unconfined commands, and otherwise the host's configuration directory and its private paths.
    """
    os.umask(0o022)
    try:
        intercepts = bool(arguments) and can_intercept()
        confinement = Confinement(arguments[0], arguments[1:]) if arguments else None
    except OSError as error:
        sys.exit(str(error))
    gc.freeze()  # A collection in a supervisor would copy the pages that it shares with the launcher.
    # A shutdown signals every process. Supervisors inherit these handlers, and so survive to report it.
    for signal_number in (signal.SIGTERM, signal.SIGINT, signal.SIGHUP):
        signal.signal(signal_number, _ignore_signal)
    signal.signal(signal.SIGCHLD, _reap_supervisors)
    with socket.socket(fileno=os.dup(sys.stdin.fileno())) as worker_socket, suppress(ConnectionError):
        with open(os.devnull, "rb") as null_device:
            os.dup2(null_device.fileno(), sys.stdin.fileno())
        worker_socket.send(INTERCEPTING_MESSAGE if intercepts else READY_MESSAGE)
        limiter = _StartLimiter()
        while (request := socket.recv_fds(worker_socket, 1, 4))[1]:
            message, fds, _, _ = request
            if confinement and message == REFRESH_AND_FORK_MESSAGE:
                confinement.configuration.expire_copy()
            permit_fd = limiter.acquire_permit()
            with socket.socket(fileno=fds[0]) as connection:
                if not _is_closed(connection) and _fork_supervisor(connection, confinement):
                    try:
                        worker_socket.close()
                        _serve_connection(connection, fds[1:], permit_fd, confinement, intercepts)
                    finally:
                        os._exit(0)
            for fd in (*fds[1:], permit_fd):
                os.close(fd)


def _is_closed(connection: socket.socket) -> bool:
    poller = select.poll()
    poller.register(connection, select.POLLRDHUP)
    return bool(poller.poll(0))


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


def _serve_connection(
    connection: socket.socket,
    standard_fds: list[int],
    permit_fd: int,
    confinement: Confinement | None,
    intercepts: bool,
) -> None:
    signal.signal(signal.SIGCHLD, _ignore_signal)
    os.setsid()
    for fd in (connection.fileno(), *standard_fds):
        os.set_inheritable(fd, False)
    if standard_fds and os.isatty(standard_fds[0]):
        fcntl.ioctl(standard_fds[0], _TIOCSCTTY)
    channel = _Channel(connection)
    collector = None
    try:
        collector = _run_command(channel, standard_fds, permit_fd, confinement, intercepts)
    except _LaunchError as error:
        channel.send_message(ProcessResult(*error.args))
    except EOFError:
        pass
    except Exception as error:  # A supervisor has no stderr.
        channel.send_message(ProcessResult("lost", repr(error)))
    connection.shutdown(socket.SHUT_RDWR)
    time.sleep(_EXIT_DELAY_S)
    if collector is not None:
        collector.remove_files()


def _run_command(
    channel: _Channel, standard_fds: list[int], permit_fd: int, confinement: Confinement | None, intercepts: bool
) -> OutputCollector | None:
    """Follow the protocol, or raise EOFError where the worker leaves it. Returns None if the outputs are invalid."""
    with _report_errors("no-sandbox"):
        if confinement is not None:
            confinement.create_sandbox()
    os.write(permit_fd, _SUSPEND_PERMIT)  # Staging can take minutes.
    launch = Launch(*marshal.loads(channel.receive_bytes(int.from_bytes(channel.receive_bytes(LENGTH_BYTES)))))
    with _report_errors("not-staged"):
        staged_versions = create_tree(f"{launch.directory}/{ROOT_NAME}", launch.entries, channel.raise_if_closed)
        collector = OutputCollector(launch, staged_versions, channel.raise_if_closed)
    os.write(permit_fd, _RESUME_PERMIT)
    with _report_errors("no-sandbox"):
        if confinement is not None:
            confinement.mount_root(launch)
    with _report_errors("not-started"):
        if confinement is not None:
            confinement.enter_sandbox(launch)
        os.close(permit_fd)
        supervisor = Supervisor(launch, channel.fd, Interceptor(launch) if intercepts else None)
        channel.send_message(None)
        channel.receive_bytes(len(START_MESSAGE))
        supervisor.start_script(standard_fds)
    channel.send_message(supervisor.wait_for_result())
    channel.receive_bytes(len(COLLECT_MESSAGE))
    channel.send_message(collection := collector.collect_outputs())
    return None if collection.violation or collection.io_error or os.read(channel.fd, 1) else collector


@contextmanager
def _report_errors(outcome: Outcome) -> Iterator[None]:
    try:
        yield
    except (OSError, ValueError) as error:
        raise _LaunchError(outcome, str(error)) from error
