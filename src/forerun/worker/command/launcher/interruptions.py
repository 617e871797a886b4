"""Undoes the effects of ignored signals on a tracee. Linux discards them for any other process, but wakes a tracee."""

import errno
import signal
import struct
from typing import NamedTuple

from forerun.worker.command.launcher import linux, seccomp
from forerun.worker.command.launcher.linux import ORIG_RAX, RAX, RDI, RDX, RIP, RSI

_WRITE, _WRITEV = 1, 20
_ERESTARTSYS, _ERESTARTNOINTR = 512, 513  # The first restarts a call only for a handler with SA_RESTART.
_ERESTARTNOHAND = 514  # Restarts the call, unless a handler runs first.
_IGNORED_BY_DEFAULT = (signal.SIGCHLD, signal.SIGURG, signal.SIGWINCH, signal.SIGCONT)
_IOVEC = struct.Struct("2q")


class _Write(NamedTuple):
    """The rest of a partial write, for which the thread makes calls that its program does not see."""

    registers: list[int]  # At the end of the program's own call. RAX counts the bytes that are written so far.
    size: int  # Of the current call.
    has_entered: bool = False


class InterruptedCalls:
    """Each method takes a stopped thread. If one returns True, the thread must be resumed with PTRACE_SYSCALL."""

    def __init__(self) -> None:
        self._writes: dict[int, _Write] = {}

    def handle_signal(self, pid: int, signal_number: int) -> bool:
        """Call this before the signal is delivered. If it returns True, the signal must be discarded."""
        self.cancel_write(pid)
        registers = linux.read_registers(pid)
        number, result = registers[ORIG_RAX], registers[RAX]
        if result == -_ERESTARTSYS and number in seccomp.ANSWERED_CALLS and linux.is_native_call(registers):
            registers[RAX] = -_ERESTARTNOINTR  # It waited for the supervisor. The kernel's own call never blocks.
            linux.write_registers(pid, registers)
            return False
        is_write = number in (_WRITE, _WRITEV) and result > 0 and linux.is_native_call(registers)
        if not (is_write or (number >= 0 and result == -errno.EINTR)) or not _is_ignored(pid, signal_number):
            return False
        if is_write:
            return self._start_write(pid, registers)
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
        return result == write.size and self._start_write(pid, write.registers)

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
                self._writes[pid] = _Write(registers, size - offset)
                return True
            offset -= size
        return False


def _is_ignored(pid: int, signal_number: int) -> bool:
    status = linux.read_process_file(pid, "status")
    is_ignored, is_caught = (
        int(status.partition(f"\n{name}:")[2].split()[0], 16) >> (signal_number - 1) & 1
        for name in ("SigIgn", "SigCgt")
    )
    return bool(is_ignored) or (signal_number in _IGNORED_BY_DEFAULT and not is_caught)
