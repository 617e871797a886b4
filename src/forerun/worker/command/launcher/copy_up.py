"""Notices a write that a mapping would miss, because an overlay copies the file and the mapping keeps the original."""

import os
from collections.abc import Callable
from contextlib import suppress

from forerun.worker.command.launcher import linux, seccomp
from forerun.worker.command.launcher.linux import ORIG_RAX, RDI, RSI
from forerun.worker.command.launcher.protocol import ROOT_NAME, Launch

_TRUNCATE, _CREAT, _OPENAT = 76, 85, 257


class CopyUpDetector:
    """scratch_fd is the parent of launch.directory."""

    def __init__(self, launch: Launch, scratch_fd: int) -> None:
        self.conflicting_path = ""  # If set, the command must start again, with this file already copied.
        self._launch = launch
        self._scratch_fd = scratch_fd
        self._upper_root = f"{os.path.basename(launch.directory)}/{ROOT_NAME}"

    def check_call(self, pid: int, registers: list[int]) -> bool:
        """Return whether the call would copy a staged file that a process has mapped."""
        if not (self._launch.layers and os.path.isfile(path := read_written_path(pid, registers))):
            return False
        is_staged = (path := os.path.realpath(path)).startswith(f"{self._launch.working_directory}/")
        if is_staged and not os.access(self._upper_root + path, os.F_OK, dir_fd=self._scratch_fd) and _is_mapped(path):
            self.conflicting_path = path
        return bool(self.conflicting_path)


def copy_up_tree(path: str, check_cancellation: Callable[[], None]) -> None:
    """Copy each regular file at or below path into the overlay's upper layer."""
    check_cancellation()
    if os.path.islink(path):
        return
    if os.path.isdir(path):
        for name in os.listdir(path):
            copy_up_tree(f"{path}/{name}", check_cancellation)
    else:
        os.close(os.open(path, os.O_WRONLY))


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


def _is_mapped(path: str) -> bool:
    line_suffix = " " + path.replace("\n", "\\012") + "\n"
    for pid in {int(name) for name in os.listdir("/proc") if name.isdigit()} - {os.getpid()}:
        with suppress(OSError):
            if line_suffix in linux.read_process_file(pid, "maps"):
                return True
    return False
