"""Traces an unconfined command. See journal/bugs/pins-unconfined-program-mixes-versions.md.

A seccomp filter cannot be removed, and would keep the command from using ptrace and set-user-ID programs. So this
tracer stops at every call, and detaches from the threads that need to run untraced.
"""

import errno
import os
import re
import signal
import time
from contextlib import suppress

from forerun.worker.command.launcher import linux, seccomp
from forerun.worker.command.launcher.call_recorder import NAMING_CALLS, convert_i386_call
from forerun.worker.command.launcher.disk_space import SPACE_ERRORS, DiskMonitor
from forerun.worker.command.launcher.interruptions import PTRACE_INTERRUPT, may_be_interrupted
from forerun.worker.command.launcher.linux import ORIG_RAX, RAX, RDI, RSI
from forerun.worker.command.launcher.program_recorder import grants_privileges
from forerun.worker.command.launcher.protocol import Launch
from forerun.worker.command.launcher.tracing import Tracer
from forerun.worker.command.launcher.write_calls import may_free_space, read_allocation, read_written_path

_TRACEME, _CONTINUE, _ATTACH, _DETACH, _SYSCALL, _SEIZE = 0, 7, 16, 17, 24, 0x4206
_SYSCALL_STOP = signal.SIGTRAP | 0x80
_CLONE, _CLONE_UNTRACED = 56, 0x80_0000
_FUSE_PATH = re.compile(r"^/dev/fuse$|/fusermount\d*$")


class UnconfinedTracer(Tracer):
    def __init__(self, launch: Launch, disk: DiskMonitor) -> None:
        super().__init__(launch, disk)
        self._is_abandoned = False  # A lookup of the tracer would deadlock in a FUSE filesystem that a tracee serves.
        self._call_start_times: dict[int, float] = {}  # By thread.
        # By thread to detach at its next stop: the thread that stays stopped until then.
        self._detaching_threads: dict[int, int] = {}

    def forget_tracee(self, pid: int) -> None:
        super().forget_tracee(pid)
        self._call_start_times.pop(pid, None)
        if (waiter := self._detaching_threads.pop(pid, pid)) != pid:
            self._resume_thread(waiter, _CONTINUE, 0)

    def resume_tracee(self, pid: int, wait_status: int) -> None:
        if os.WSTOPSIG(wait_status) != _SYSCALL_STOP or self._senders or pid in self._interrupted_calls:
            return super().resume_tracee(pid, wait_status)
        now = time.monotonic()
        with suppress(OSError):
            if (registers := linux.read_registers(pid))[RAX] == -errno.ENOSYS:
                self._call_start_times[pid] = now
                self._enter_call(pid, registers)
            elif -registers[RAX] in SPACE_ERRORS and (allocation := read_allocation(pid, registers)):
                self._disk.record_host_refusal(*allocation)
            elif may_be_interrupted(pid, registers, now - self._call_start_times.get(pid, now)):
                linux.call_ptrace(PTRACE_INTERRUPT, pid, 0, 0)  # This stop has replaced any trap that was pending.
        return self._resume_thread(pid, _SYSCALL if pid in self._senders else _CONTINUE, 0)

    def _install_filters(self) -> None:
        pass

    def _resume_thread(self, pid: int, request: int, delivered_signal: int) -> None:
        if any(waiter == pid != thread for thread, waiter in self._detaching_threads.items()):
            return
        if request != _SYSCALL and (self._is_abandoned or pid in self._detaching_threads):
            self._disk.watch_shared_memory()
            super()._resume_thread(pid, _DETACH, delivered_signal)
            self.forget_tracee(pid)
        else:
            super()._resume_thread(pid, _SYSCALL if request == _CONTINUE else request, delivered_signal)

    def _enter_call(self, pid: int, registers: list[int]) -> None:
        if self._is_abandoned or pid in self._detaching_threads:
            return
        call = registers if linux.is_native_call(registers) else convert_i386_call(registers)
        if written_path := read_written_path(pid, registers):
            self._disk.record_write(written_path)
        if may_free_space(pid, call):
            self._disk.check_space()
        if (number := call[ORIG_RAX]) in seccomp.REMAPPING_CALLS or (number, call[RDI]) == (seccomp.PTRACE, _TRACEME):
            self._detach_threads([pid], pid)
        elif number == seccomp.PTRACE and call[RDI] in (_ATTACH, _SEIZE):
            self._detach_threads([call[RSI] & 0xFFFF_FFFF], pid)
        elif number == _CLONE and call[RDI] & _CLONE_UNTRACED:  # The child will attach to these threads.
            self._detach_threads(list(map(int, os.listdir(f"/proc/{pid}/task"))), pid)
        elif number in seccomp.SIGNALLING_CALLS:
            self._prepare_signal(pid, registers)
        elif number in NAMING_CALLS:
            self._recorder.record_call(pid, registers)
        elif number in seccomp.PATH_CALLS:
            fd, address = (call[RDI], call[RSI]) if seccomp.PATH_CALLS[number][0] else (None, call[RDI])
            path, is_execution = linux.read_absolute_path(pid, fd, address), number in seccomp.EXECUTING_CALLS
            self._recorder.record_call(pid, registers)
            if is_execution and grants_privileges(path):
                self._detach_threads([pid], pid)
            if is_execution or number in seccomp.OPEN_FLAGS_REGISTERS:
                self._is_abandoned = bool(_FUSE_PATH.search(path))

    def _detach_threads(self, thread_ids: list[int], waiter: int) -> None:
        for thread_id in thread_ids:
            with suppress(ProcessLookupError):  # It is no tracee.
                if thread_id != waiter:
                    linux.call_ptrace(PTRACE_INTERRUPT, thread_id, 0, 0)
                self._detaching_threads.setdefault(thread_id, waiter)
