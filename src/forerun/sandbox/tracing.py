"""Records with ptrace which of the host's files a command uses. See journal/bugs/tools-job-mixes-two-versions.md."""

import errno
import os
import signal
import time
from collections.abc import Callable
from contextlib import suppress

from forerun.sandbox import linux, seccomp
from forerun.sandbox.call_recorder import CallRecorder
from forerun.sandbox.clock import ShiftedClock
from forerun.sandbox.disk_space import SPACE_ERRORS, DiskMonitor
from forerun.sandbox.external_signals import ExternalSignals
from forerun.sandbox.ignored_timers import IgnoredTimers
from forerun.sandbox.interruptions import (
    PTRACE_INTERRUPT,
    InterruptedCalls,
    may_be_interrupted,
    prepare_signal,
    read_process_id,
)
from forerun.sandbox.mask_guard import MaskGuard
from forerun.sandbox.path_recorder import Trace
from forerun.sandbox.program_recorder import ProgramTrace
from forerun.sandbox.protocol import Launch
from forerun.sandbox.renames import DirectoryRenames
from forerun.sandbox.write_calls import (
    is_short_write,
    may_free_space,
    measure_closed_bytes,
    measure_deleted_files,
    read_allocation,
    writes_deleted_file,
)

_CONTINUE, _SYSCALL, _SEIZE, _LISTEN = 7, 24, 0x4206, 0x4208
_OPTIONS = 0x9F  # PTRACE_O_TRACE: SYSGOOD, FORK, VFORK, CLONE, EXEC and SECCOMP.
_TRACE_EXIT = 0x40
_EVENT_EXEC, _EVENT_EXIT, _EVENT_SECCOMP, _EVENT_STOP = 4, 6, 7, 128
_SYSCALL_STOP = signal.SIGTRAP | 0x80
_MAX_ERROR_BYTES = 4096


class Tracer:
    """One thread must make all calls, and pass each stop and exit of its tracees on."""

    def __init__(self, launch: Launch, disk: DiskMonitor) -> None:
        """disk is checked before each call that may free space. If it is full, the thread stays stopped."""
        self.can_shift_clock = bool(launch.mounts) and seccomp.CAN_TRACE  # As in ProcessResult.
        self.external_signals = ExternalSignals()
        self._records_paths = bool(launch.traced_roots)
        self._disk = disk
        self._traces_closing = bool(launch.mounts) and disk.may_have_quota  # Samples can miss an exhausted quota.
        self._start_time = launch.start_time if launch.mounts else 0
        self._clock: ShiftedClock | None = None
        self._masks = MaskGuard(launch.mounts)
        self._allocating_threads: set[int] = set()  # Those that are in fallocate, or write to a deleted file.
        self._exiting_processes: set[int] = set()  # Those whose deleted files were checked at another thread's exit.
        self._recorder = CallRecorder(launch)
        self._renames = DirectoryRenames(launch.working_directory, disk.check_space)
        self._interrupted_calls = InterruptedCalls()
        self._ignored_timers = IgnoredTimers()
        self._call_start_times: dict[int, float] = {}  # By thread.
        self._senders: set[int] = set()  # The threads that are sending a signal for which others were trapped.
        self._deferred_stops: dict[int, int] = {}  # By thread, the wait status of a stop during those calls.
        self._error_fd: int | None = None  # Receives the reason for which the child could not execute its program.

    @property
    def clock_delay_s(self) -> float:
        return self._clock.max_delay_s if self._clock else 0

    def start_process(self, execute: Callable[[], object]) -> int | None:
        """Call execute in a traced child. Returns its id, or None if the host does not allow tracing."""
        if not seccomp.CAN_TRACE:
            return None
        self._clock = ShiftedClock(self._start_time) if self._start_time else None
        (status_reader, status_writer), (start_reader, start_writer) = os.pipe(), os.pipe()
        if (pid := os.fork()) == 0:
            try:
                linux.set_process_option(linux.PR_SET_DUMPABLE, 1)  # The supervisor itself must not be.
                self._install_filters()
                os.write(status_writer, b"x")
                os.read(start_reader, 1)
                try:
                    execute()
                except (OSError, ValueError) as error:
                    os.write(status_writer, os.fsencode(str(error))[:_MAX_ERROR_BYTES])
            finally:
                os._exit(1)
        os.close(status_writer)
        with suppress(OSError):
            if os.read(status_reader, 1):
                linux.call_ptrace(_SEIZE, pid, 0, _OPTIONS | _TRACE_EXIT * self._traces_closing)
                os.write(start_writer, b"x")
                self._error_fd = status_reader
        if self._error_fd is None:
            self.can_shift_clock = False
            os.kill(pid, signal.SIGKILL)
            os.waitpid(pid, 0)
            os.close(status_reader)
        os.close(start_reader)
        os.close(start_writer)
        return None if self._error_fd is None else pid

    def finish_trace(self) -> tuple[Trace | ProgramTrace | None, str]:
        """Once no tracee is left, return the trace, if there was one, and the error that prevented the start."""
        if self._error_fd is None:
            return None, ""
        with open(self._error_fd, "rb", buffering=0) as file:
            return self._recorder.build_trace() if self._records_paths else None, os.fsdecode(file.readall())

    def may_have_opened_key(self) -> bool:
        if self._error_fd is None:
            self._masks.sample_masks()
        return self._masks.has_opened_key

    def forget_tracee(self, pid: int) -> None:
        self._forget_calls(pid)
        self._ignored_timers.forget_process(pid)
        self._call_start_times.pop(pid, None)

    def _forget_calls(self, pid: int) -> None:
        self._recorder.forget_thread(pid)
        self._interrupted_calls.forget_thread(pid)
        self._renames.forget_thread(pid)
        self._masks.forget_thread(pid)
        if self._clock:
            self._clock.forget_thread(pid)
        self._allocating_threads.discard(pid)
        self._exiting_processes.discard(pid)
        self._deferred_stops.pop(pid, None)
        self._finish_signal(pid)

    def resume_tracee(self, pid: int, wait_status: int) -> None:
        event, signal_number = wait_status >> 16, os.WSTOPSIG(wait_status)
        request, delivered_signal = _CONTINUE, 0
        if self._senders and pid not in self._senders and event != _EVENT_EXIT:  # A killed sender awaits that exit.
            self._deferred_stops[pid] = wait_status
            return
        try:
            if signal_number == _SYSCALL_STOP and pid in self._senders:
                self._finish_signal(pid)
            elif signal_number == _SYSCALL_STOP and pid in self._masks:
                self._masks.finish_call(pid)
                if self._masks.has_opened_key:
                    return
            elif signal_number == _SYSCALL_STOP and pid in self._renames:
                self._renames.finish_call(pid)
            elif signal_number == _SYSCALL_STOP and pid in self._allocating_threads:
                self._finish_allocation(pid)
            elif signal_number == _SYSCALL_STOP and self._clock and pid in self._clock:
                self._clock.finish_call(pid)
            elif signal_number == _SYSCALL_STOP and pid in self._interrupted_calls:
                request = _SYSCALL if self._interrupted_calls.continue_transfer(pid) else _CONTINUE
            elif signal_number == _SYSCALL_STOP:
                self._trap_if_interrupted(pid, linux.read_registers(pid))
            elif event == _EVENT_EXIT:
                self._check_exit_space(pid)
            elif event == _EVENT_SECCOMP and pid in self._interrupted_calls:
                request = _SYSCALL
            elif event == _EVENT_SECCOMP and self._clock and self._clock.answer_call(pid):
                pass
            elif event == _EVENT_SECCOMP:
                registers = linux.read_registers(pid)
                if self._check_call_space(pid, registers):
                    return
                self._ignored_timers.record_call(pid, registers)
                self.external_signals.record_call(pid, registers)
                if linux.is_native_call(registers) and registers[linux.ORIG_RAX] == seccomp.FALLOCATE:
                    self._allocating_threads.add(pid)
                    request = _SYSCALL
                elif linux.is_native_call(registers) and registers[linux.ORIG_RAX] in seccomp.WRITTEN_FD_REGISTERS:
                    if writes_deleted_file(pid, registers):  # The close of its descriptor will not stop.
                        self._allocating_threads.add(pid)
                        request = _SYSCALL
                elif linux.is_native_call(registers) and registers[linux.ORIG_RAX] in seccomp.FREEING_CALLS:
                    request = _SYSCALL if self._renames.start_call(pid, registers) else _CONTINUE
                elif linux.is_native_call(registers) and registers[linux.ORIG_RAX] in seccomp.SIGNALLING_CALLS:
                    request = _SYSCALL if self._prepare_signal(pid, registers) else _CONTINUE
                else:
                    request = _SYSCALL if self._masks.start_call(pid, registers) else _CONTINUE
                    if self._records_paths:
                        self._recorder.record_call(pid, registers)
                    if self._clock and self._clock.start_call(pid, registers):
                        request = _SYSCALL
            elif event == _EVENT_EXEC:
                self._forget_calls(pid)
                if not linux.is_native_call(linux.read_registers(pid)):
                    self.can_shift_clock = False
                    self.external_signals.allow_all_signals()
                if self._clock:
                    self._clock.hide_vdso(pid)
                if self._records_paths:
                    self._recorder.record_mappings(pid)
            elif event == _EVENT_STOP and signal_number == signal.SIGTRAP:
                request = _SYSCALL if self._interrupted_calls.handle_signal(pid, None) else _CONTINUE
            elif event == _EVENT_STOP:
                request = _LISTEN
                self._interrupted_calls.cancel_transfer(pid)
            elif not event:
                delivered_signal = signal_number
                self._ignored_timers.record_signal(pid, signal_number)
                self.external_signals.check_delivery(pid, signal_number)
                if self._interrupted_calls.handle_signal(pid, signal_number):
                    request, delivered_signal = _SYSCALL, 0
        except OSError as error:
            if error.errno not in (errno.ESRCH, errno.ENOENT, errno.EFAULT):  # It was killed, or its call fails too.
                self._recorder.mark_incomplete()
        self._resume_thread(pid, request, delivered_signal)

    def _check_call_space(self, pid: int, registers: list[int]) -> bool:
        """Return whether the call may free space on a full disk."""
        if not linux.is_native_call(registers) or may_free_space(pid, registers):
            return self._disk.check_space()
        if registers[linux.ORIG_RAX] in seccomp.SIGNALLING_CALLS and registers[linux.RSI] & 0xFF == signal.SIGKILL:
            return self._traces_closing and self._disk.check_space()  # See _check_exit_space.
        return self._traces_closing and self._disk.check_release(measure_closed_bytes(pid, registers))

    def _check_exit_space(self, pid: int) -> None:
        """A thread that is killed in another stop moves to its exit stop, which the tracer may then end unexamined.

        So the main thread's check is also made for the first other thread that exits with its process.
        """
        if (process_id := read_process_id(pid)) != pid:
            exits_alone = linux.read_registers(pid)[linux.ORIG_RAX] == seccomp.EXIT_THREAD
            if exits_alone or process_id in self._exiting_processes:
                return
            self._exiting_processes.add(process_id)
        self._disk.check_release(measure_deleted_files(pid))

    def _trap_if_interrupted(self, pid: int, registers: list[int]) -> None:
        """Call this at the entry and at the exit of a call. That stop has replaced any trap that was pending."""
        now = time.monotonic()
        if registers[linux.RAX] == -errno.ENOSYS:
            self._call_start_times[pid] = now
        elif may_be_interrupted(pid, registers, now - self._call_start_times.get(pid, now)):
            linux.call_ptrace(PTRACE_INTERRUPT, pid, 0, 0)

    def _prepare_signal(self, pid: int, registers: list[int]) -> bool:
        """Return whether other threads were trapped for the signal that pid is about to send."""
        if has_trapped_threads := prepare_signal(pid, registers):
            self._senders.add(pid)
        return has_trapped_threads

    def _install_filters(self) -> None:
        needs_paths = self._records_paths or bool(self._masks.masked_paths)
        for program in seccomp.TRACE_FILTERS[needs_paths], seccomp.DUMPABLE_FILTER:
            linux.install_trace_filter(seccomp.SECCOMP_NUMBER, program)
        if self._traces_closing:
            linux.install_trace_filter(seccomp.SECCOMP_NUMBER, seccomp.build_closing_filter())
        if self._clock:
            linux.install_trace_filter(seccomp.SECCOMP_NUMBER, seccomp.build_clock_filter())

    def _resume_thread(self, pid: int, request: int, delivered_signal: int) -> None:
        if request == _CONTINUE and pid in self._ignored_timers:
            request = _SYSCALL
        try:
            linux.call_ptrace(request, pid, 0, delivered_signal)
        except OSError as error:
            # A killed thread has left its stop. _LISTEN gives EIO if it is at its exit stop, which wait4 reports next.
            if error.errno != errno.ESRCH and (request, error.errno) != (_LISTEN, errno.EIO):
                raise

    def _finish_allocation(self, pid: int) -> None:
        """XFS and tmpfs refuse a fallocate as a whole, so the free space does not show that it failed."""
        self._allocating_threads.remove(pid)
        registers = linux.read_registers(pid)
        if -registers[linux.RAX] in SPACE_ERRORS and (allocation := read_allocation(pid, registers)):
            self._disk.record_refusal(*allocation)
        elif is_short_write(pid, registers):
            self._disk.check_space()

    def _finish_signal(self, pid: int) -> None:
        self._senders.discard(pid)
        while self._deferred_stops and not self._senders:
            self.resume_tracee(*self._deferred_stops.popitem())
