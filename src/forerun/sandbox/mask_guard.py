"""Hides keys whose masks the host has moved. See journal/bugs/confinement-replaced-key-directory-in-mount.md."""

import errno
import os
import stat
from contextlib import suppress

from forerun.sandbox import linux, seccomp
from forerun.sandbox.call_recorder import convert_i386_call
from forerun.sandbox.linux import ORIG_RAX, RAX, RDI, RSI
from forerun.sandbox.protocol import Mount

_OPENING_CALLS = (*seccomp.OPEN_FLAGS_REGISTERS, seccomp.OPENAT2)


class MaskGuard:
    """Use this in the sandbox."""

    def __init__(self, mounts: list[Mount]) -> None:
        self.masked_paths = list[str]()
        self.has_opened_key = False  # If set, the command must be killed, and nothing of it reported.
        self._opening_threads: set[int] = set()

    def __contains__(self, pid: int) -> bool:
        return pid in self._opening_threads

    def start_call(self, pid: int, registers: list[int]) -> bool:
        """Refuse the opening of an unmasked file. If this returns True, call finish_call at the call's exit."""
        call = registers if linux.is_native_call(registers) else convert_i386_call(registers)
        if not self.masked_paths or call[ORIG_RAX] not in _OPENING_CALLS:
            return False
        self._opening_threads.add(pid)
        with suppress(OSError):
            fd, address = (call[RDI], call[RSI]) if seccomp.PATH_CALLS[call[ORIG_RAX]][0] else (None, call[RDI])
            if self._is_unmasked(linux.read_absolute_path(pid, fd, address)):
                refusal = registers.copy()
                refusal[ORIG_RAX], refusal[RAX] = -1, -errno.EACCES
                linux.write_registers(pid, refusal)
        return True

    def finish_call(self, pid: int) -> None:
        """The host may have moved a mask since start_call."""
        self._opening_threads.remove(pid)
        self.has_opened_key |= self._is_unmasked(f"/proc/{pid}/fd/{linux.read_registers(pid)[RAX]}")

    def forget_thread(self, pid: int) -> None:
        self._opening_threads.discard(pid)

    def sample_masks(self) -> None:
        """Without a tracer, every unmasked file counts as opened."""
        self.has_opened_key |= bool(self._list_unmasked_files())

    def _list_unmasked_files(self) -> list[os.stat_result]:
        """A mask is a device or an empty directory."""
        files, pending_paths = [], self.masked_paths.copy()
        while pending_paths:
            with suppress(OSError):
                path = pending_paths.pop()
                status = os.stat(path, follow_symlinks=path in self.masked_paths)
                if stat.S_ISDIR(status.st_mode):
                    pending_paths += (f"{path}/{name}" for name in os.listdir(path))
                elif stat.S_ISREG(status.st_mode):
                    files.append(status)
        return files

    def _is_unmasked(self, path: str) -> bool:
        return any(os.path.samestat(each, os.stat(path)) for each in self._list_unmasked_files())
