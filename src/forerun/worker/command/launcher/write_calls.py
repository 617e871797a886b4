"""Reads which file a tracee's system call writes."""

from forerun.worker.command.launcher import linux, seccomp
from forerun.worker.command.launcher.linux import ORIG_RAX, RDI, RSI

_TRUNCATE, _CREAT, _OPENAT = 76, 85, 257


def read_written_path(pid: int, registers: list[int]) -> str:
    """Return the absolute path that the call opens for writing or truncates, or an empty string."""
    if not (linux.is_native_call(registers) and _may_write(registers)):
        return ""
    fd, register = (registers[RDI], RSI) if registers[ORIG_RAX] == _OPENAT else (None, RDI)
    return linux.read_absolute_path(pid, fd, registers[register])


def _may_write(registers: list[int]) -> bool:
    if (register := seccomp.OPEN_FLAGS_REGISTERS.get(registers[ORIG_RAX])) is not None:
        return bool(registers[register] & seccomp.WRITING_FLAGS)
    return registers[ORIG_RAX] in (_TRUNCATE, _CREAT)
