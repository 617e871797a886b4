"""Follows a command's processes with ptrace. See journal/supervision.md."""

import errno
import os
import signal
import time
from array import array
from collections.abc import Callable
from contextlib import suppress

from forerun.sandbox import linux, machine_size, seccomp
from forerun.sandbox.call_conventions import get_argument_register, read_call
from forerun.sandbox.directory_order import DirectoryLister
from forerun.sandbox.disk_space import DiskMonitor
from forerun.sandbox.external_signals import SIGINFO, ExternalSignals
from forerun.sandbox.ignored_timers import IgnoredTimers
from forerun.sandbox.interruptions import (
    InterruptedCalls,
    may_be_interrupted,
    trap_other_threads,
    trap_recipients,
    trap_writers_of_parent,
)
from forerun.sandbox.linux import ORIG_RAX, PTRACE_EVENT_EXEC, PTRACE_INTERRUPT, PTRACE_SYSCALL, RAX, SYSCALL_STOP
from forerun.sandbox.programs import record_program
from forerun.sandbox.protocol import Launch
from forerun.sandbox.search_paths import SearchPathWatcher
from forerun.sandbox.shared_writes import SharedWriteDetector
from forerun.sandbox.signal_recipients import SIGNAL_INDICES, read_sent_signal
from forerun.sandbox.space_calls import SPACE_CALLS, prepare_closing, start_space_call
from forerun.sandbox.spawning import spawn_tracee
from forerun.sandbox.transfers import Call

_CONTINUE, _SET_OPTIONS, _GET_EVENT_MESSAGE, _LISTEN = 7, 0x4200, 0x4201, 0x4208
_OPTIONS = 0x9F  # PTRACE_O_TRACE: SYSGOOD, FORK, VFORK, CLONE, EXEC and SECCOMP.
_TRACE_EXIT = 0x40
_EVENT_FORK, _EVENT_VFORK, _EVENT_CLONE, _EVENT_EXIT, _EVENT_SECCOMP, _EVENT_STOP = 1, 2, 3, 6, 7, 128
_RED_ZONE_BYTES = 128  # A function may keep data this far below its stack pointer.


class Tracer:
    """One thread must make all calls, and pass each stop and exit of its tracees on."""

    def __init__(
        self, launch: Launch, disk: DiskMonitor, shared_writes: SharedWriteDetector, search_paths: SearchPathWatcher
    ) -> None:
        """disk is checked before each call that may free space. If it is full, the thread stays stopped."""
        self.external_signals = ExternalSignals(launch.arguments)
        self.programs: set[str] = set()  # See record_program.
        self.has_memfds = False
        self._launch = launch
        self._pid_namespace = os.readlink("/proc/thread-self/ns/pid")
        self._tracees: set[int] = set()  # The threads that have had their first stop.
        self._has_threads = False
        self._disk = disk
        self._stops_closing = not disk.deleted_files.is_supported
        self._shared_writes = shared_writes
        self._search_paths = search_paths
        self._interrupted_calls = InterruptedCalls()
        self._ignored_timers = IgnoredTimers()
        self._lister = DirectoryLister(launch.directory_order < 0)
        self._result_handlers: dict[int, Callable[[int], None]] = {}  # By thread, for the exit of its present call.
        self._call_start_times: dict[int, float] = {}  # By thread.
        self._deferred_stops: dict[int, int] = {}  # By thread, the wait status of a stop while a signal is being sent.

    def load_program(self) -> int:
        """Return the id of a tracee with launch.arguments, which stays stopped until start_program. Raises OSError."""
        stops_listing = bool(self._launch.directory_order or self._launch.stub_links)
        program = seccomp.FILTERS[self._launch.memory_mb > 0, self._stops_closing, stops_listing]
        options = _OPTIONS | _TRACE_EXIT * self._stops_closing
        self._tracees.add(pid := spawn_tracee(self._launch.arguments, self._launch.environment, program, options))
        with suppress(OSError):
            record_program(pid, self.programs)
        return pid

    def start_program(self, pid: int) -> None:
        self._resume_thread(pid, _CONTINUE, 0)

    def prepare_reaping(self, pid: int, is_killed: bool) -> None:
        """Call this before the exited thread pid is reaped. is_killed tells whether a SIGKILL has ended it."""
        if self._has_threads:
            trap_writers_of_parent(pid)
        if is_killed:
            self.external_signals.check_kill(pid, is_zombie=True)

    def forget_tracee(self, pid: int) -> None:
        self._tracees.discard(pid)
        self._forget_calls(pid)
        self.external_signals.forget_thread(pid)
        self._ignored_timers.forget_process(pid)
        self._call_start_times.pop(pid, None)

    def resume_tracee(self, pid: int, wait_status: int) -> None:
        event, signal_number = wait_status >> 16, os.WSTOPSIG(wait_status)
        senders, request, delivered_signal = self.external_signals.senders, _CONTINUE, 0
        if senders and pid not in senders and event != _EVENT_EXIT:  # A killed sender may wait for that exit.
            self._deferred_stops[pid] = wait_status
            return
        with suppress(OSError):  # The thread was killed, or its call fails too.
            if pid not in self._tracees:
                self._tracees.add(pid)
                request = _CONTINUE if event != _EVENT_STOP or signal_number == signal.SIGTRAP else _LISTEN
                if os.readlink(f"/proc/{pid}/ns/pid") != self._pid_namespace:
                    _trace_exit(pid)
            elif signal_number == SYSCALL_STOP and pid in self._interrupted_calls:
                request = PTRACE_SYSCALL if self._interrupted_calls.continue_transfer(pid) else _CONTINUE
            elif signal_number == SYSCALL_STOP:
                self._handle_call_stop(pid)
            elif event == _EVENT_SECCOMP and pid in self._interrupted_calls:
                request = PTRACE_SYSCALL
            elif event == _EVENT_SECCOMP:
                if not self._start_call(pid):
                    return
            elif event in (_EVENT_FORK, _EVENT_VFORK, _EVENT_CLONE):
                self._has_threads |= event == _EVENT_CLONE
                self.external_signals.record_fork(pid, _read_event_message(pid))
            elif event == PTRACE_EVENT_EXEC:
                if self._has_threads and (former_id := _read_event_message(pid)) != pid:
                    self.forget_tracee(former_id)  # It has taken its leader's id.
                self._forget_calls(pid)
                self.external_signals.record_program(pid)
                record_program(pid, self.programs)
                if not self._search_paths.check_environment(pid):
                    return
            elif event == _EVENT_EXIT:
                if _read_event_message(pid) == signal.SIGKILL:
                    self.external_signals.check_kill(pid, is_zombie=False)
                if self._stops_closing:
                    prepare_closing(pid, self._disk)
            elif event == _EVENT_STOP and signal_number == signal.SIGTRAP:
                request = PTRACE_SYSCALL if self._interrupted_calls.handle_signal(pid, 0) else _CONTINUE
            elif event == _EVENT_STOP:
                request = _LISTEN
                self._interrupted_calls.cancel_transfer(pid)
            else:
                delivered_signal = signal_number
                self._ignored_timers.record_signal(pid, signal_number)
                if not self.external_signals.check_delivery(pid, signal_number):
                    delivered_signal = 0
                if self._interrupted_calls.handle_signal(pid, delivered_signal):
                    request, delivered_signal = PTRACE_SYSCALL, 0
        self._resume_thread(pid, request, delivered_signal)

    def _start_call(self, pid: int) -> bool:
        """Handle a stop of the filter. Returns False if the thread must stay stopped."""
        call = read_call(pid, registers := linux.read_registers(pid))
        handler = None
        if call.number in SPACE_CALLS:
            handler = start_space_call(pid, call, self._disk)
            if self._disk.is_full:
                return False
            if self._launch.shared_paths and call.number in seccomp.RENAMING_CALLS:
                self._shared_writes.record_rename(pid, call)
        elif call.number in SIGNAL_INDICES:
            if 0 < (sent := read_sent_signal(pid, call)).signal_number <= signal.SIGRTMAX:
                for recipient in sent.list_recipients() if self._stops_closing else ():
                    prepare_closing(recipient, self._disk)  # If killed in another stop, it may skip its exit stop.
                trap_recipients(sent)
                self.external_signals.start_sending(pid, sent)
        elif call.number == seccomp.SIGTIMEDWAIT:
            handler = self._start_signal_wait(pid, registers, call)
        elif call.number in (seccomp.SIGNALFD, seccomp.SIGNALFD4):
            handler = lambda _: self._finish_signalfd(pid)  # noqa: E731
        elif call.number == seccomp.PRCTL:
            _trace_exit(pid)
            self.external_signals.record_parent_death_signal(pid, call.arguments[1] & 0xFFFF_FFFF)
        elif call.number == seccomp.MEMFD_CREATE:
            self.has_memfds = True
        elif call.number in seccomp.SIZE_CALLS:
            registers[ORIG_RAX], registers[RAX] = -1, machine_size.answer_call(pid, call, self._launch)
            linux.write_registers(pid, registers)
        elif call.number in seccomp.LISTING_CALLS:
            if self._launch.stub_links:
                self._search_paths.record_listing(pid, call.arguments[0] & 0xFFFF_FFFF)
            if self._launch.directory_order and (result := self._lister.answer_call(pid, call)) is not None:
                registers[ORIG_RAX], registers[RAX] = -1, result
                linux.write_registers(pid, registers)
        elif call.number in (seccomp.SIGACTION, *seccomp.TIMER_CALLS):
            if call.number == seccomp.TIMER_CREATE:
                _trace_exit(pid)
            self._ignored_timers.record_call(pid, registers)
        if handler:
            self._result_handlers[pid] = handler
        return True

    def _handle_call_stop(self, pid: int) -> None:
        """Call this at the entry and at the exit of a call. That stop has replaced any trap that was pending."""
        self._finish_sending(pid)
        registers, now = linux.read_registers(pid), time.monotonic()
        if handler := self._result_handlers.pop(pid, None):
            handler(registers[RAX])
        if registers[RAX] == -errno.ENOSYS:
            self._call_start_times[pid] = now
            return
        if registers[RAX] > 0 and (call := read_call(pid, registers)).number == seccomp.READ:
            self.external_signals.check_read(pid, call.arguments[0] & 0xFFFF_FFFF, call.arguments[1], registers[RAX])
        if may_be_interrupted(pid, registers, now - self._call_start_times.get(pid, now)):
            linux.call_ptrace(PTRACE_INTERRUPT, pid, 0, 0)

    def _start_signal_wait(self, pid: int, registers: list[int], call: Call) -> Callable[[int], None]:
        """If the caller does not ask for the sender, have Linux write that below its stack."""
        register, address = get_argument_register(registers, 1), call.arguments[1]
        if not address:
            address = registers[register] = registers[linux.RSP] - _RED_ZONE_BYTES - SIGINFO.size
            linux.write_registers(pid, registers)

        def finish_wait(result: int) -> None:
            if not call.arguments[1]:
                (exit_registers := linux.read_registers(pid))[register] = 0
                linux.write_registers(pid, exit_registers)
            if result > 0:
                data = linux.read_memory(pid, address, SIGINFO.size)
                if call.word_bytes == 4:  # Its si_pid follows si_code without padding.
                    data = data[:12] + data[8:-4]
                self.external_signals.check_taken_signal(pid, *SIGINFO.unpack(data))

        return finish_wait

    def _finish_signalfd(self, pid: int) -> None:
        self.external_signals.record_signalfd()
        if self.external_signals.may_read_signalfd(pid):
            trap_other_threads(pid)

    def _finish_sending(self, pid: int) -> None:
        self.external_signals.finish_sending(pid)
        while self._deferred_stops and not self.external_signals.senders:
            self.resume_tracee(*self._deferred_stops.popitem())

    def _forget_calls(self, pid: int) -> None:
        self._interrupted_calls.forget_thread(pid)
        self._result_handlers.pop(pid, None)
        self._deferred_stops.pop(pid, None)
        self._finish_sending(pid)

    def _resume_thread(self, pid: int, request: int, delivered_signal: int) -> None:
        signals = self.external_signals
        if request == _CONTINUE and (
            pid in self._result_handlers
            or pid in signals.senders
            or pid in self._ignored_timers
            or signals.may_read_signalfd(pid)
        ):
            request = PTRACE_SYSCALL
        try:
            linux.call_ptrace(request, pid, 0, delivered_signal)
        except OSError as error:
            # A killed thread has left its stop. _LISTEN gives EIO if it is at its exit stop, which wait4 reports next.
            if error.errno != errno.ESRCH and (request, error.errno) != (_LISTEN, errno.EIO):
                raise


def _trace_exit(pid: int) -> None:
    """For a thread that Linux may kill on the command's behalf. Its later children inherit this."""
    linux.call_ptrace(_SET_OPTIONS, pid, 0, _OPTIONS | _TRACE_EXIT)


def _read_event_message(pid: int) -> int:
    message = array("q", [0])
    linux.call_ptrace(_GET_EVENT_MESSAGE, pid, 0, message.buffer_info()[0])
    return message[0]
