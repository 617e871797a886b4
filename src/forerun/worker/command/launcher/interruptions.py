"""Undoes the effects of ignored signals on a tracee. Linux discards them for any other process, but wakes a tracee."""

import errno
import os
import signal
import struct
from contextlib import suppress
from typing import NamedTuple

from forerun.worker.command.launcher import linux, seccomp
from forerun.worker.command.launcher.linux import ORIG_RAX, RAX, RDI, RDX, RIP, RSI

_WRITE, _WRITEV = 1, 20
_ERESTARTSYS, _ERESTARTNOINTR = 512, 513  # The first restarts a call only for a handler with SA_RESTART.
_ERESTARTNOHAND = 514  # Restarts the call, unless a handler runs first.
_IGNORED_BY_DEFAULT = (signal.SIGCHLD, signal.SIGURG, signal.SIGWINCH, signal.SIGCONT)
_RAISED_BY_WRITES = (signal.SIGPIPE, signal.SIGXFSZ)  # These mean that the rest cannot be written.
_PTRACE_INTERRUPT = 0x4207
_IOVEC = struct.Struct("2q")


class _Write(NamedTuple):
    """The rest of a partial write, for which the thread makes calls that its program does not see."""

    registers: list[int]  # At the end of the program's own call. RAX counts the bytes that are written so far.
    has_entered: bool = False


class InterruptedCalls:
    """Each method takes a stopped thread. If one returns True, the thread must be resumed with PTRACE_SYSCALL."""

    def __init__(self) -> None:
        self._writes: dict[int, _Write] = {}

    def handle_signal(self, pid: int, signal_number: int | None) -> bool:
        """Call this before the signal is delivered, or with None after a trap. With True, discard the signal."""
        self.cancel_write(pid)
        registers = linux.read_registers(pid)
        number, result = registers[ORIG_RAX], registers[RAX]
        if result == -_ERESTARTSYS and number in seccomp.ANSWERED_CALLS and linux.is_native_call(registers):
            registers[RAX] = -_ERESTARTNOINTR  # It waited for the supervisor. The kernel's own call never blocks.
            linux.write_registers(pid, registers)
            return False
        is_write = number in (_WRITE, _WRITEV) and result > 0 and linux.is_native_call(registers)
        if not (is_write or (number >= 0 and result == -errno.EINTR)):
            return False
        if signal_number and not _is_ignored(linux.read_process_file(pid, "status"), signal_number):
            return False
        if is_write:
            return signal_number not in _RAISED_BY_WRITES and self._start_write(pid, registers)
        registers[RAX] = -_ERESTARTNOHAND
        linux.write_registers(pid, registers)
        return False

    def continue_write(self, pid: int) -> bool:
        """Call this at the entry and at the exit of a system call."""
        write = self._writes.pop(pid)
        if not write.has_entered:
            self._writes[pid] = write._replace(has_entered=True)
            return True
        result = linux.read_registers(pid)[RAX]
        write.registers[RAX] += max(result, 0)
        linux.write_registers(pid, write.registers)
        # If a signal has ended the call, its stop follows and decides whether the write goes on.
        return (result > 0 or result == -_ERESTARTSYS) and self._start_write(pid, write.registers)

    def cancel_write(self, pid: int) -> None:
        """Let the program see the partial write, because something else interrupts it."""
        if write := self._writes.pop(pid, None):
            linux.write_registers(pid, write.registers)

    def forget_thread(self, pid: int) -> None:
        self._writes.pop(pid, None)

    def _start_write(self, pid: int, registers: list[int]) -> bool:
        buffers = [(registers[RSI], registers[RDX])]
        if registers[ORIG_RAX] == _WRITEV:
            buffers = list(_IOVEC.iter_unpack(linux.read_memory(pid, registers[RSI], registers[RDX] * _IOVEC.size)))
        offset = registers[RAX]
        for address, size in buffers:
            if offset < size:
                call = registers.copy()
                call[RAX], call[ORIG_RAX], call[RIP] = _WRITE, -1, registers[RIP] - linux.SYSCALL_INSTRUCTION_BYTES
                call[RDI], call[RSI], call[RDX] = registers[RDI], address + offset, size - offset
                linux.write_registers(pid, call)
                self._writes[pid] = _Write(registers)
                return True
            offset -= size
        return False


def trap_writers_of_parent(pid: int) -> None:
    """Call this before the exited tracee pid is reaped, which sends SIGCHLD to its parent.

    The signal may wake one thread and be taken by another. A trap makes the first stop nevertheless.
    """
    with suppress(OSError):
        status = linux.read_process_file(pid, "status")
        if _read_field(status, "Tgid") != str(pid) or (parent := int(_read_field(status, "PPid"))) == os.getpid():
            return
        thread_ids = os.listdir(f"/proc/{parent}/task")
        if len(thread_ids) > 1 and _is_ignored(linux.read_process_file(parent, "status"), signal.SIGCHLD):
            for thread_id in map(int, thread_ids):
                with suppress(OSError):
                    if linux.read_process_file(thread_id, "syscall").startswith(
                        ("running", f"{_WRITE} ", f"{_WRITEV} ")
                    ):
                        linux.call_ptrace(_PTRACE_INTERRUPT, thread_id, 0, 0)


def _read_field(status: str, name: str) -> str:
    return status.partition(f"\n{name}:")[2].split()[0]


def _is_ignored(status: str, signal_number: int) -> bool:
    is_ignored, is_caught = (
        int(_read_field(status, name), 16) >> (signal_number - 1) & 1 for name in ("SigIgn", "SigCgt")
    )
    return bool(is_ignored) or (signal_number in _IGNORED_BY_DEFAULT and not is_caught)
