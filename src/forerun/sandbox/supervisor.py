"""Runs one script, waits for every process that it starts, and enforces its limits."""

import math
import os
import resource
import select
import signal
import time
from contextlib import suppress

from forerun.sandbox.disk_space import DiskMonitor
from forerun.sandbox.idleness import IdlenessDetector
from forerun.sandbox.interception import Interceptor
from forerun.sandbox.machine_size import MachineFiles
from forerun.sandbox.process_tree import ProcessTree
from forerun.sandbox.protocol import Launch, Outcome, ProcessResult
from forerun.sandbox.search_paths import SearchPathWatcher
from forerun.sandbox.shared_writes import SharedWriteDetector
from forerun.sandbox.tracing import Tracer

_WAIT_ALL = 0x4000_0000  # __WALL: also threads.
_PEEK_OPTIONS = os.WEXITED | os.WNOWAIT | os.WNOHANG | _WAIT_ALL
_EXIT_CODES = (os.CLD_EXITED, os.CLD_KILLED, os.CLD_DUMPED)
_KILL_EVENT = (os.CLD_KILLED, signal.SIGKILL)
_MAX_STOP_BATCH_SIZE = 64  # Busy tracees must not keep the supervisor from enforcing limits.
_MIN_STALLED_CHECK_COUNT = 3
_TAIL_BYTES = 4096
_SIGNALFD_READ_BYTES = 256
_MAX_PIPE_BYTES = 1 << 20
_SAMPLE_INTERVAL_S = 0.1
# After a failure, lets `exec 2> >(tee log >&2)` pass the error message on.
_FAILURE_GRACE_PERIOD_S = 0.5


class Supervisor:
    """The calling process is PID 1 of a sandbox. wakeup_fd is a signalfd of SIGCHLD.

    shell_fds, unless empty, replace an empty stdin and the pipes that keep the end of stdout and stderr. Such a command
    is interactive and untraced, and only its limits end it early.
    """

    def __init__(
        self,
        launch: Launch,
        worker_fd: int,
        wakeup_fd: int,
        disk: DiskMonitor,
        machine_files: MachineFiles,
        shell_fds: list[int],
        search_paths: SearchPathWatcher,
    ) -> None:
        self._launch = launch
        self._worker_fd = worker_fd
        self._wakeup_fd = wakeup_fd
        self._disk = disk
        self._machine_files = machine_files
        self._shell_fds = shell_fds
        self._is_shell = bool(shell_fds)
        self._shared_writes = SharedWriteDetector(launch.shared_paths)
        self._search_paths = search_paths
        self._tree = ProcessTree()
        self._tracer = Tracer(launch, disk, self._shared_writes, search_paths)
        self._signals = self._tracer.external_signals
        self._interceptor: Interceptor | None = None
        self._script_pid = 0
        self._exit_status: int | None = None
        self._started_at = self._exited_at = time.monotonic()
        self._initial_cpu_s = _measure_children_cpu_s()
        self._max_rss_kb = 0
        self._has_failed_process = False
        self._stalled_check_count = 0
        self._tails: dict[int, bytes] = {}  # By the reading end of stdout and of stderr.
        self._poller = select.poll()
        disk.watch_shared_memory()

    def load_script(self) -> None:
        """Do all that need not wait for a slot."""
        (stdout_reader, stdout_writer), (stderr_reader, stderr_writer) = os.pipe(), os.pipe()
        self._tails = {stdout_reader: b"", stderr_reader: b""}
        for fd in (self._worker_fd, self._wakeup_fd, *self._tails):
            self._poller.register(fd, select.POLLIN)
        os.chdir(self._launch.working_directory)
        null_fd = os.open(os.devnull, os.O_RDONLY)
        for index, fd in enumerate((null_fd, stdout_writer, stderr_writer)):  # This thread has its own descriptors.
            os.dup2(fd, index)
        if not self._is_shell:
            self._script_pid = self._tracer.load_program()
        for index, fd in enumerate((stdout_writer, stderr_writer), start=1):
            os.dup2(null_fd, index)
            os.close(fd)

    def run_script(self) -> ProcessResult:
        """Return once no process is left."""
        self._started_at = time.monotonic()
        self._disk.restart()
        self._machine_files.update_statistics()
        if self._is_shell:
            self._start_shell()
        else:
            self._tracer.start_program(self._script_pid)
        try:
            outcome = self._wait_for_outcome()
            signal_number = self._signals.signal_number  # Before the supervisor kills any.
            if signal_number and outcome in ("exited", "idle", "timeout"):
                outcome = "signalled"
            self._disk.deleted_files.collect_closed_files(checks_all=True)
            if self._disk.check_space() and not self._is_shell:
                outcome = "directory-full" if self._disk.full_directory else "disk-full"
            detail = self._tree.describe_descendants() if outcome in ("idle", "timeout") else self._disk.full_directory
        finally:
            self.kill_processes()
        self._shared_writes.check_unwatched_files()
        if outcome in ("exited", "idle", "timeout") and not self._is_shell and self._shared_writes.has_write():
            outcome = "shared-write"
        duration_s = time.monotonic() - self._started_at
        self._handle_events(timeout_s=0)
        if self._interceptor:
            os.close(self._interceptor.fd)
        stdout_tail, stderr_tail = self._tails.values()
        return ProcessResult(
            outcome,
            str(int(signal_number)) if outcome == "signalled" else detail,
            self._exit_status,
            stdout_tail,
            stderr_tail,
            round(duration_s, 6),
            round(_measure_children_cpu_s() - self._initial_cpu_s, 6),
            # Samples miss a short peak, and the kernel records only that of the largest process.
            round(max(self._tree.peak_memory_kb, self._max_rss_kb) / 1024, 1),
            programs=tuple(sorted(self._tracer.programs)),
            followed_links=tuple(self._search_paths.list_followed_links()),
            freed_bytes=self._disk.deleted_files.measure_bytes() if outcome == "disk-full" else 0,
            refused_bytes=self._disk.refused_bytes,
            is_over_quota=self._disk.is_over_quota,
            written_paths=tuple(self._shared_writes.written_paths),
            deleted_paths=tuple(self._shared_writes.deleted_paths if self._has_failed_process else ()),
        )

    def end_if_stalled(self, is_cancelled: bool) -> ProcessResult | None:
        """Call this periodically from another thread, because run_script hangs with a filesystem of the command.

        After a result, the process must exit.
        """
        self._stalled_check_count += 1
        duration_s = time.monotonic() - self._started_at
        timeout_s = math.inf if self._search_paths.is_waiting else self._launch.timeout_s or math.inf
        is_due = is_cancelled or duration_s - self._search_paths.paused_s >= timeout_s
        if not is_due or self._stalled_check_count < _MIN_STALLED_CHECK_COUNT:
            return None
        _signal_descendants()
        return ProcessResult("cancelled" if is_cancelled else "timeout", duration_s=round(duration_s, 6))

    def kill_processes(self) -> None:
        while self._reap_children():
            _signal_descendants()
            if select.select([self._wakeup_fd], [], [], _SAMPLE_INTERVAL_S)[0]:
                os.read(self._wakeup_fd, _SIGNALFD_READ_BYTES)

    def _start_shell(self) -> None:
        """It stays in this process's group, which is the terminal's foreground."""
        self._interceptor = Interceptor(self._launch)
        self._poller.register(self._interceptor.fd, select.POLLIN)
        self._script_pid = os.posix_spawn(
            self._launch.arguments[0],
            self._launch.arguments,
            self._launch.environment,
            file_actions=[(os.POSIX_SPAWN_DUP2, fd, index) for index, fd in enumerate(self._shell_fds)],
            setsigmask=(),
        )
        for fd in self._shell_fds:
            os.close(fd)

    def _wait_for_outcome(self) -> Outcome:
        launch = self._launch
        next_sample_at = self._started_at + _SAMPLE_INTERVAL_S
        limit_kb = launch.memory_mb * 1024 or math.inf
        detector, has_ended_sleeps = None, False
        while self._reap_children():
            if self._search_paths.is_refused:
                return "cancelled"
            now = time.monotonic()
            if now >= min(self._disk.next_sample_at, next_sample_at):  # Held files of /dev/shm would count as memory.
                self._disk.sample_space()
            if self._disk.is_full and not self._is_shell:
                return "disk-full"
            if not self._is_shell and self._shared_writes.has_write():
                return "shared-write"
            if self._signals.signal_number and now - self._signals.noticed_at >= _FAILURE_GRACE_PERIOD_S:
                return "signalled"
            ends_task = self._exit_status is not None and (self._exit_status != 0 or self._is_shell)
            if ends_task and now - self._exited_at >= _FAILURE_GRACE_PERIOD_S:
                return "exited"
            if (
                launch.timeout_s is not None
                and now - self._started_at - self._search_paths.paused_s >= launch.timeout_s
            ):
                return "timeout"
            if is_sample_due := now >= next_sample_at:
                self._machine_files.update_statistics()
                self._tree.sample_memory(limit_kb, self._is_shell or self._tracer.has_memfds)
                if self._exit_status == 0:  # Samples of usage can keep falling between the programs of a loop.
                    self._tree.sample_names()
                duration_s = time.monotonic() - now  # The tracees have waited for this long.
                next_sample_at = now + duration_s + max(duration_s, _SAMPLE_INTERVAL_S)
                if self._tree.peak_memory_kb > limit_kb:
                    return "memory"
            if self._exit_status == 0:
                detector = detector or IdlenessDetector(launch.idle_timeout_s, now)
                if is_sample_due and now >= detector.next_sample_at:  # A tracee's event would wake a thread.
                    detector.add_sample(self._tree.measure_usage(), now)
                    if not has_ended_sleeps and (sleeps := self._tree.end_orphaned_sleeps(detector.is_idle)):
                        detector, has_ended_sleeps = None, True
                        self._signals.record_own_signal(sleeps, signal.SIGKILL)
                    elif detector.is_idle:
                        return "idle"
            if not self._handle_events(max(min(self._disk.next_sample_at, next_sample_at) - now, 0)):
                return "cancelled"
        return "exited"

    def _handle_events(self, timeout_s: float) -> bool:
        """Wait for output, or a stop or exit of a tracee. Return False if the worker has closed its socket."""
        is_connected = True
        for fd, events in self._poller.poll(1000 * timeout_s):
            if fd == self._wakeup_fd:
                os.read(fd, _SIGNALFD_READ_BYTES)
            elif fd == self._worker_fd:
                is_connected = False
            elif not events & select.POLLIN:
                self._poller.unregister(fd)
            elif fd in self._tails:
                self._tails[fd] = (self._tails[fd] + os.read(fd, _MAX_PIPE_BYTES))[-_TAIL_BYTES:]
            elif self._interceptor:
                self._interceptor.answer_call()
        return is_connected

    def _reap_children(self) -> bool:
        """Resume stopped tracees, collect the children that have exited, and return whether any descendant is left."""
        with suppress(ChildProcessError):
            for _ in range(_MAX_STOP_BATCH_SIZE):
                self._stalled_check_count = 0
                if (event := os.waitid(os.P_ALL, 0, _PEEK_OPTIONS)) is None:
                    return True
                if event.si_code in _EXIT_CODES:
                    self._tracer.prepare_reaping(event.si_pid, (event.si_code, event.si_status) == _KILL_EVENT)
                try:
                    pid, wait_status, usage = os.wait4(event.si_pid, os.WNOHANG | _WAIT_ALL)
                except ChildProcessError:  # The thread has taken its leader's id in an execve.
                    continue
                if pid == 0:  # It was killed in its stop.
                    continue
                if os.WIFSTOPPED(wait_status):
                    self._tracer.resume_tracee(pid, wait_status)
                    continue
                self._tracer.forget_tracee(pid)
                self._max_rss_kb = max(self._max_rss_kb, usage.ru_maxrss)
                self._has_failed_process |= os.WIFEXITED(wait_status) and os.WEXITSTATUS(wait_status) > 0
                if pid == self._script_pid and self._exit_status is None:
                    exit_code = os.waitstatus_to_exitcode(wait_status)
                    self._exit_status = exit_code if exit_code >= 0 else 128 - exit_code
                    self._exited_at = time.monotonic()
            os.kill(os.getpid(), signal.SIGCHLD)  # The next poll must return at once.
            return True
        return False


def _signal_descendants() -> None:
    """For PID 1 of a sandbox, -1 stands for exactly its descendants, and no fork can race with it."""
    with suppress(ProcessLookupError):
        os.kill(-1, signal.SIGKILL)


def _measure_children_cpu_s() -> float:
    """wait4 would report a tracee's time twice: at its own exit, and at its parent's."""
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime
