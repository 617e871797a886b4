"""Traces an unconfined command, and detaches from the threads that need to run untraced.

Where a seccomp filter is allowed, it selects the calls that stop. Elsewhere every call does.
See journal/bugs/pins-unconfined-program-mixes-versions.md and unconfined-tracer-slows-every-call.md.
"""

import errno
import os
import re
import signal
from collections.abc import Callable
from contextlib import suppress

from forerun.sandbox import linux, seccomp
from forerun.sandbox.call_conventions import postpone_call
from forerun.sandbox.call_recorder import NAMING_CALLS, convert_i386_call
from forerun.sandbox.detached_calls import DetachedCalls, can_filter_calls
from forerun.sandbox.disk_space import SPACE_ERRORS, DiskMonitor
from forerun.sandbox.earlier_mounts import EarlierMounts
from forerun.sandbox.interruptions import PTRACE_INTERRUPT
from forerun.sandbox.linux import ORIG_RAX, RAX, RDI, RSI
from forerun.sandbox.path_recorder import Trace
from forerun.sandbox.process_tree import ProcessTree
from forerun.sandbox.program_recorder import ProgramTrace, grants_privileges
from forerun.sandbox.protocol import Launch
from forerun.sandbox.tracing import Tracer
from forerun.sandbox.write_calls import (
    ALLOCATING_CALLS,
    may_free_space,
    read_allocation,
    read_written_path,
)

_TRACEME, _CONTINUE, _ATTACH, _DETACH, _SYSCALL, _SEIZE = 0, 7, 16, 17, 24, 0x4206
_SYSCALL_STOP = signal.SIGTRAP | 0x80
_EVENT_SECCOMP, _EVENT_STOP = 7, 128
_RECORDED_CALLS = {*seccomp.PATH_CALLS, *seccomp.REMAPPING_CALLS, *NAMING_CALLS}
_FILTERED_CALLS = sorted(
    {*_RECORDED_CALLS, *ALLOCATING_CALLS, *seccomp.FREEING_CALLS, *seccomp.SIGNALLING_CALLS, seccomp.PTRACE}
)
_STOP_DURATION_S = 20e-6
_MIN_STOPPED_FRACTION = 1 / 100  # Of a timeout. Below it, the command would most likely time out with a filter too.
_FUSE_PATH = re.compile(r"^/dev/fuse$|/fusermount\d*$")


class UnconfinedTracer(Tracer):
    def __init__(self, launch: Launch, disk: DiskMonitor) -> None:
        super().__init__(launch, disk)
        self.detached_calls = DetachedCalls(_FILTERED_CALLS, self._record_detached_call)
        self._forbids_privileges = launch.forbids_privileges
        self._needs_privileges = False
        self._stop_count = 0
        if launch.forbids_privileges:
            linux.set_process_option(linux.PR_SET_NO_NEW_PRIVS, 1)
        self._has_filter = can_filter_calls()
        self._events: dict[int, int] = {}  # By thread, that of its last stop.
        self._undetachable_threads: set[int] = set()
        self._has_detached = False
        self._is_abandoned = False  # A lookup of the tracer would deadlock in a FUSE filesystem that a tracee serves.
        self._earlier_mounts: EarlierMounts | None = None  # Those at the moment of abandonment.
        # By thread to detach at its next stop: the thread that stays stopped until then.
        self._detaching_threads: dict[int, int] = {}

    def start_process(self, execute: Callable[[], object]) -> int | None:
        def execute_with_filter() -> None:
            program = seccomp.build_unconfined_filter(_FILTERED_CALLS, seccomp.TRACE)
            linux.install_trace_filter(seccomp.SECCOMP_NUMBER, program)
            execute()

        return super().start_process(execute_with_filter if self._has_filter else execute)

    def finish_trace(self) -> tuple[Trace | ProgramTrace | None, str]:
        trace, error = super().finish_trace()
        return trace and trace._replace(is_complete=self._has_filter or not self._has_detached), error

    def may_finish_with_filter(self, timeout_s: float) -> bool:
        """Return whether a command that has timed out is worth a repetition with Launch.forbids_privileges."""
        is_slowed = self._stop_count * _STOP_DURATION_S > _MIN_STOPPED_FRACTION * timeout_s
        return is_slowed and not (self._has_filter or self._needs_privileges or self._forbids_privileges)

    def has_denied_privileges(self) -> bool:
        return self._forbids_privileges and self._needs_privileges

    def forget_tracee(self, pid: int) -> None:
        super().forget_tracee(pid)
        self._events.pop(pid, None)
        self._undetachable_threads.discard(pid)
        self._release_waiter(pid)

    def resume_tracee(self, pid: int, wait_status: int) -> None:
        self._events[pid] = wait_status >> 16
        self._stop_count += 1
        is_call = os.WSTOPSIG(wait_status) == _SYSCALL_STOP or self._events[pid] == _EVENT_SECCOMP
        if not is_call or self._senders or pid in self._interrupted_calls:
            if is_call:  # Only the continuation of a short write gets the error.
                with suppress(OSError):
                    self._record_refusal(pid, linux.read_registers(pid))
            return super().resume_tracee(pid, wait_status)
        with suppress(OSError):
            self._trap_if_interrupted(pid, registers := linux.read_registers(pid))
            if registers[RAX] == -errno.ENOSYS:
                if self._has_filter:
                    self._ignored_timers.record_call(pid, registers)
                self.external_signals.record_call(pid, registers)
                self._enter_call(pid, registers)
            elif -registers[RAX] in SPACE_ERRORS:
                self._record_refusal(pid, registers)
        return self._resume_thread(pid, _SYSCALL if pid in self._senders else _CONTINUE, 0)

    def _record_refusal(self, pid: int, registers: list[int]) -> None:
        if -registers[RAX] in SPACE_ERRORS and (allocation := read_allocation(pid, registers)):
            self._disk.record_host_refusal(*allocation)

    def _install_filters(self) -> None:
        """The filter would fail the child's writes until the tracer has attached."""

    def _resume_thread(self, pid: int, request: int, delivered_signal: int) -> None:
        if self.has_denied_privileges():  # The script must not go on as if its program had failed.
            return
        if any(waiter == pid != thread for thread, waiter in self._detaching_threads.items()):
            return
        if request != _SYSCALL and self._must_detach(pid) and self._prepare_detachment(pid):
            self._disk.watch_shared_memory()
            self._has_detached = True
            self.external_signals.allow_all_signals()
            super()._resume_thread(pid, _DETACH, delivered_signal)
            self.forget_tracee(pid)
        else:
            needs_stop = request == _CONTINUE and (not self._has_filter or self._events.get(pid) == _EVENT_SECCOMP)
            super()._resume_thread(pid, _SYSCALL if needs_stop else request, delivered_signal)

    def _must_detach(self, pid: int) -> bool:
        return (self._is_abandoned or pid in self._detaching_threads) and pid not in self._undetachable_threads

    def _prepare_detachment(self, pid: int) -> bool:
        """Return whether pid can run untraced now. Otherwise it will trap, if that helps."""
        if not self._has_filter:
            return True
        try:
            if self._events.get(pid) == _EVENT_STOP:
                self.detached_calls.add_thread(pid)
                return True
            if self._events.get(pid) == _EVENT_SECCOMP:
                linux.write_registers(pid, postpone_call(linux.read_registers(pid)))
            linux.call_ptrace(PTRACE_INTERRUPT, pid, 0, 0)
        except OSError:
            self._undetachable_threads.add(pid)
            self._release_waiter(pid)
        return False

    def _release_waiter(self, pid: int) -> None:
        if (waiter := self._detaching_threads.pop(pid, pid)) != pid:
            self._resume_thread(waiter, _CONTINUE, 0)

    def _enter_call(self, pid: int, registers: list[int]) -> None:
        if self._is_abandoned or self._must_detach(pid):
            return
        call = registers if linux.is_native_call(registers) else convert_i386_call(registers)
        if (number := call[ORIG_RAX]) == seccomp.PTRACE and call[RDI] == _TRACEME:
            self._detach_threads([pid], pid)
        elif number == seccomp.PTRACE and call[RDI] in (_ATTACH, _SEIZE):
            self._detach_threads(_find_thread(pid, call[RSI] & 0xFFFF_FFFF), pid)
        elif number == seccomp.PTRACE and call[RDI] in (_CONTINUE, _SYSCALL, _DETACH) and not self._has_filter:
            with suppress(OSError):  # No call of that thread is reported, but its tracer's stops show its programs.
                for thread_id in _find_thread(pid, call[RSI] & 0xFFFF_FFFF):
                    self._recorder.record_debugged_thread(thread_id)
        elif number == seccomp.CLONE and call[RDI] & seccomp.CLONE_UNTRACED:  # The child will attach to these threads.
            self._detach_threads(list(map(int, os.listdir(f"/proc/{pid}/task"))), pid)
        elif number in seccomp.SIGNALLING_CALLS:
            self._prepare_signal(pid, registers)
        else:
            program = self._record_call(pid, registers)
            # With a filter, the tracer is privileged, or no program grants privileges anyway.
            if program and not self._has_filter and grants_privileges(f"/proc/{pid}/root{program}"):
                self._needs_privileges = True
                self._detach_threads([pid], pid)

    def _record_detached_call(self, pid: int, registers: list[int]) -> None:
        if self._earlier_mounts:
            self._recorder.defer_call(pid, registers, self._earlier_mounts)
        else:
            self._record_call(pid, registers)

    def _record_call(self, pid: int, registers: list[int]) -> str:
        """Return the path that the call executes, or an empty string."""
        call = registers if linux.is_native_call(registers) else convert_i386_call(registers)
        if written_path := read_written_path(pid, registers):
            self._disk.record_write(written_path)
        if may_free_space(pid, call):
            self._disk.check_space()
        path, is_execution = "", (number := call[ORIG_RAX]) in seccomp.EXECUTING_CALLS
        if is_execution or number in seccomp.OPEN_FLAGS_REGISTERS:
            fd, address = (call[RDI], call[RSI]) if seccomp.PATH_CALLS[number][0] else (None, call[RDI])
            if _FUSE_PATH.search(path := linux.read_absolute_path(pid, fd, address)):
                self._is_abandoned, self._earlier_mounts = True, EarlierMounts()
        if is_execution and self._forbids_privileges:
            self._needs_privileges |= grants_privileges(f"/proc/{pid}/root{path}")
        if number in _RECORDED_CALLS:
            with suppress(OSError):
                self._recorder.record_call(pid, registers)
        return path if is_execution else ""

    def _detach_threads(self, thread_ids: list[int], waiter: int) -> None:
        for thread_id in set(thread_ids) - self._undetachable_threads:
            with suppress(ProcessLookupError):  # It is no tracee.
                if thread_id != waiter:
                    linux.call_ptrace(PTRACE_INTERRUPT, thread_id, 0, 0)
                self._detaching_threads.setdefault(thread_id, waiter)


def _find_thread(pid: int, thread_id: int) -> list[int]:
    """Return the descendant, if there is one, that has thread_id in the PID namespace of pid."""
    if (namespace := os.readlink(f"/proc/{pid}/ns/pid")) == os.readlink("/proc/thread-self/ns/pid"):
        return [thread_id]
    for process_id in ProcessTree().list_descendants():
        with suppress(OSError):
            for each in map(int, os.listdir(f"/proc/{process_id}/task")):
                has_id = re.search(rf"^NSpid:.*\t{thread_id}$", linux.read_process_file(each, "status"), re.MULTILINE)
                if has_id and os.readlink(f"/proc/{each}/ns/pid") == namespace:
                    return [each]
    return []
