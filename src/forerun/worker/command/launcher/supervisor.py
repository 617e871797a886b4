"""Runs one script, waits for every process that it starts, and enforces its limits."""

import errno
import os
import select
import signal
import time
from contextlib import suppress

from forerun.worker.command.launcher import linux
from forerun.worker.command.launcher.idleness import IdlenessDetector
from forerun.worker.command.launcher.process_tree import ProcessTree
from forerun.worker.command.launcher.protocol import Launch, Outcome, ProcessResult

_TAIL_BYTES = 4096
_MAX_PIPE_BYTES = 1 << 20
_READ_ONLY_MESSAGE = os.strerror(errno.EROFS).encode()
_MAX_READ_ONLY_ERROR_COUNT = 100
_POLL_INTERVAL_S = 0.1
# After a failure, lets `exec 2> >(tee log >&2)` pass the error message on.
_FAILURE_GRACE_PERIOD_S = 0.5
_RESETTABLE_SIGNALS = signal.valid_signals() - {signal.SIGKILL, signal.SIGSTOP}


class Supervisor:
    """Starts launch.arguments. The calling process must have no other child and no other thread."""

    def __init__(self, launch: Launch, worker_fd: int) -> None:
        self._launch = launch
        self._worker_fd = worker_fd
        self._tree = ProcessTree()
        self._exit_status: int | None = None
        self._exited_at = 0.0
        self._read_only_errors: dict[str, None] = {}
        self._abort_message: str | None = None
        linux.set_process_option(linux.PR_SET_CHILD_SUBREAPER, 1)
        self._wakeup_fd, wakeup_writer = os.pipe2(os.O_NONBLOCK | os.O_CLOEXEC)
        signal.set_wakeup_fd(wakeup_writer, warn_on_full_buffer=False)
        (stdout_reader, stdout_writer), (stderr_reader, stderr_writer) = os.pipe(), os.pipe()
        self._tails = {stdout_reader: b"", stderr_reader: b""}
        self._poller = select.poll()
        for fd in (worker_fd, self._wakeup_fd, *self._tails):
            self._poller.register(fd, select.POLLIN)
        os.chdir(launch.working_directory)
        self._script_pid = os.posix_spawn(
            launch.arguments[0],
            launch.arguments,
            launch.environment,
            file_actions=[
                (os.POSIX_SPAWN_DUP2, stdout_writer, 1),
                (os.POSIX_SPAWN_DUP2, stderr_writer, 2),
                (os.POSIX_SPAWN_OPEN, 0, os.devnull, os.O_RDONLY, 0),
            ],
            setpgroup=0,
            setsigdef=_RESETTABLE_SIGNALS,
            setsigmask=(),
        )
        os.close(stdout_writer)
        os.close(stderr_writer)

    def wait_for_result(self) -> ProcessResult:
        """Return once no descendant is left."""
        try:
            outcome = self._wait_for_outcome()
            detail = self._tree.describe_descendants() if outcome in ("idle", "timeout") else ""
        finally:
            self._kill_descendants()
        self._read_pipes(timeout_s=0)
        stdout_tail, stderr_tail = (tail.decode(errors="replace") for tail in self._tails.values())
        if self._abort_message is not None:
            outcome, detail = "aborted", self._abort_message
        return ProcessResult(
            outcome, detail, self._exit_status, stdout_tail, stderr_tail, tuple(self._read_only_errors)
        )

    def _wait_for_outcome(self) -> Outcome:
        launch = self._launch
        started_at = measured_at = time.monotonic()
        detector = None
        while self._reap_children() and self._abort_message is None:
            now = time.monotonic()
            if self._exit_status and now - self._exited_at >= _FAILURE_GRACE_PERIOD_S:
                return "exited"
            if launch.timeout_s is not None and now - started_at >= launch.timeout_s:
                return "timeout"
            if launch.memory_mb and now - measured_at >= _POLL_INTERVAL_S:
                measured_at = now
                if self._tree.exceeds_memory(launch.memory_mb):
                    return "memory"
            if self._exit_status == 0:
                detector = detector or IdlenessDetector(launch.idle_timeout_s, now)
                if now >= detector.next_sample_at:
                    detector.add_sample(self._tree.measure_usage(), now)
                    if detector.is_idle:
                        return "idle"
            if not self._read_pipes(_POLL_INTERVAL_S):
                return "cancelled"
        return "exited"

    def _read_pipes(self, timeout_s: float) -> bool:
        """Wait for output or a signal. Return False if the worker has closed its socket."""
        ready_fds = dict(self._poller.poll(1000 * timeout_s))
        for fd in ready_fds.keys() - {self._worker_fd}:
            if not (data := os.read(fd, _MAX_PIPE_BYTES)):
                self._poller.unregister(fd)
            elif fd in self._tails:
                data = self._tails[fd] + data
                self._tails[fd] = data[-_TAIL_BYTES:]
                self._scan_output(data)
        return self._worker_fd not in ready_fds

    def _scan_output(self, data: bytes) -> None:
        for message in self._launch.abort_messages:
            if message.encode() in data:
                self._abort_message = message
        if _READ_ONLY_MESSAGE in data:
            for line in data.splitlines():
                if _READ_ONLY_MESSAGE in line and len(self._read_only_errors) < _MAX_READ_ONLY_ERROR_COUNT:
                    self._read_only_errors[line[-_TAIL_BYTES:].decode(errors="replace")] = None

    def _reap_children(self) -> bool:
        """Collect the children that have exited, and return whether any descendant is left."""
        with suppress(ChildProcessError):
            while True:
                pid, wait_status = os.waitpid(-1, os.WNOHANG)
                if pid == 0:
                    return True
                if pid == self._script_pid and self._exit_status is None:
                    exit_code = os.waitstatus_to_exitcode(wait_status)
                    self._exit_status = exit_code if exit_code >= 0 else 128 - exit_code
                    self._exited_at = time.monotonic()
        return False

    def _kill_descendants(self) -> None:
        while self._reap_children():
            # For PID 1 of a sandbox, -1 stands for exactly its descendants, and no fork can race with it.
            for pid in {-1} if os.getpid() == 1 else ProcessTree().list_descendants():
                with suppress(ProcessLookupError, PermissionError):
                    os.kill(pid, signal.SIGKILL)
            if select.select([self._wakeup_fd], [], [], _POLL_INTERVAL_S)[0]:
                os.read(self._wakeup_fd, _TAIL_BYTES)
