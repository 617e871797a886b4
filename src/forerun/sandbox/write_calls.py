"""Reads which file a tracee's system call writes."""

import os
import stat
import sys
from contextlib import suppress
from itertools import islice

from forerun.sandbox import linux, seccomp, transfers
from forerun.sandbox.call_conventions import build_registers, read_call
from forerun.sandbox.call_recorder import NAMING_CALLS
from forerun.sandbox.linux import ORIG_RAX, R10, RAX, RDI, RSI

_TRUNCATE, _CREAT, _OPENAT = 76, 85, 257
# The calls that allocate space, with the register of the file's descriptor.
_FILE_CALLS = {
    **seccomp.WRITTEN_FD_REGISTERS,
    **dict.fromkeys((74, 75, 77, seccomp.FALLOCATE), RDI),  # fsync, fdatasync, ftruncate.
}
# Likewise, with the registers of the new entry's directory descriptor and path.
_ENTRY_CALLS: dict[int, tuple[int | None, int]] = {
    **dict.fromkeys((2, 83, _CREAT, 133), (None, RDI)),  # open, mkdir, mknod.
    **dict.fromkeys((_OPENAT, 258, 259, seccomp.OPENAT2), (RDI, RSI)),  # mkdirat, mknodat.
    **NAMING_CALLS,
}
ALLOCATING_CALLS = (*_FILE_CALLS, *_ENTRY_CALLS)
# Those that are no transfers, by their numbers on i386.
_I386_CALLS = {5: 2, 8: _CREAT, 9: 86, 14: 133, 38: 82, 39: 83, 83: 88, 93: 77, 118: 74, 148: 75, 194: 77, 295: _OPENAT}
_I386_CALLS |= {296: 258, 297: 259, 302: 264, 303: 265, 304: 266, 324: seccomp.FALLOCATE, 353: 316, 437: 437}
_METADATA_BYTES, _STAT_BLOCK_BYTES = 4096, 512
_MAX_EXAMINED_FD_COUNT = 256  # More would take longer than a probe.


def read_written_path(pid: int, registers: list[int]) -> str:
    """Return the absolute path that the call opens for writing or truncates, or an empty string."""
    if not (linux.is_native_call(registers) and _may_write(registers)):
        return ""
    fd, register = (registers[RDI], RSI) if registers[ORIG_RAX] == _OPENAT else (None, RDI)
    return linux.read_absolute_path(pid, fd, registers[register])


def read_allocation(pid: int, registers: list[int]) -> tuple[str, int] | None:
    """Return the file or directory in which the call allocates space, and the length if it is a fallocate."""
    if not linux.is_native_call(registers):
        number, arguments, *_ = read_call(pid, registers)
        if (number := _I386_CALLS.get(registers[ORIG_RAX], number)) == seccomp.FALLOCATE:
            arguments[3] = arguments[5] << 32 | arguments[4]
        registers = build_registers(number, arguments, is_native=True)
    if (number := registers[ORIG_RAX]) in _ENTRY_CALLS:
        fd_register, path_register = _ENTRY_CALLS[number]
        fd = None if fd_register is None else registers[fd_register]
        return os.path.dirname(linux.read_absolute_path(pid, fd, registers[path_register]).rstrip("/")), 0
    if number in _FILE_CALLS and os.path.isfile(
        path := f"/proc/{pid}/fd/{registers[_FILE_CALLS[number]] & 0xFFFF_FFFF}"
    ):
        return path, registers[R10] if number == seccomp.FALLOCATE else 0
    return None


def may_free_space(pid: int, registers: list[int]) -> bool:
    """For a native call. Under a quota each True costs a probe, which a redirection to a new file must not."""
    if (register := seccomp.OPEN_FLAGS_REGISTERS.get(number := registers[ORIG_RAX])) is None:
        return number in seccomp.FREEING_CALLS
    if not registers[register] & os.O_TRUNC or (path := read_written_path(pid, registers)) == os.devnull:
        return False
    return path.startswith(("/dev/fd/", "/proc/")) or os.path.lexists(path)


def measure_closed_bytes(pid: int, registers: list[int]) -> int:
    """Return the most bytes that a native call frees by closing deleted files."""
    if (register := seccomp.CLOSED_FD_REGISTERS.get(registers[ORIG_RAX])) is not None:
        return _measure_deleted_file(f"/proc/{pid}/fd/{registers[register] & 0xFFFF_FFFF}")
    return measure_deleted_files(pid) if registers[ORIG_RAX] in seccomp.CLOSING_CALLS else 0


def writes_deleted_file(pid: int, registers: list[int]) -> bool:
    """For a native call in seccomp.WRITTEN_FD_REGISTERS."""
    fd = registers[seccomp.WRITTEN_FD_REGISTERS[registers[ORIG_RAX]]] & 0xFFFF_FFFF
    return _measure_deleted_file(f"/proc/{pid}/fd/{fd}") > 0


def is_short_write(pid: int, registers: list[int]) -> bool:
    """registers are those at the exit of a native call."""
    if registers[ORIG_RAX] not in seccomp.WRITTEN_FD_REGISTERS or registers[RAX] <= 0:
        return False
    return transfers.build_continuation(pid, read_call(pid, registers), registers[RAX]) is not None


def measure_deleted_files(pid: int) -> int:
    """Return the bytes of the deleted files that pid has open for writing, or sys.maxsize if they are unknown."""
    with suppress(OSError), os.scandir(f"/proc/{pid}/fd") as entries:
        paths = [entry.path for entry in islice(entries, _MAX_EXAMINED_FD_COUNT)]
        if len(paths) < _MAX_EXAMINED_FD_COUNT:
            return sum(map(_measure_deleted_file, paths))
    return sys.maxsize


def _measure_deleted_file(fd_path: str) -> int:
    """Return 0 unless fd_path is a writable descriptor of a deleted file."""
    with suppress(FileNotFoundError):
        target = os.readlink(fd_path)
        is_deleted = (target.endswith(" (deleted)") and not target.startswith("/memfd:")) or "/.nfs" in target
        if is_deleted and os.lstat(fd_path).st_mode & stat.S_IWUSR:
            with suppress(OSError):
                status = os.stat(fd_path)
                return max(status.st_size, status.st_blocks * _STAT_BLOCK_BYTES) + _METADATA_BYTES
            return sys.maxsize
    return 0


def _may_write(registers: list[int]) -> bool:
    if (register := seccomp.OPEN_FLAGS_REGISTERS.get(registers[ORIG_RAX])) is not None:
        return bool(registers[register] & seccomp.WRITING_FLAGS)
    return registers[ORIG_RAX] in (_TRUNCATE, _CREAT)
