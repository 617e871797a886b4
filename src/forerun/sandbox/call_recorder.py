"""Reads the paths of a tracee's system calls, and passes them to the recorder for its kind of command."""

import ctypes
import os
import re
import struct
from collections.abc import Callable, Iterator
from contextlib import suppress

from forerun.sandbox import linux, seccomp
from forerun.sandbox.earlier_mounts import EarlierMounts
from forerun.sandbox.path_recorder import PathRecorder, Trace
from forerun.sandbox.program_recorder import ProgramRecorder, ProgramTrace
from forerun.sandbox.protocol import Launch
from forerun.sandbox.remapped_paths import RemappedPaths, list_unconfined_paths

_AT_SYMLINK_NOFOLLOW = 0x100
_AT_EXECFN = 31  # The entry of the auxiliary vector that points to the path that execve got.
_PROCESS_LINK = re.compile(r"/(?:dev(?=/fd/)|proc/(?:self|thread-self|(\d+)))/(cwd|root|fd/\d+)/+([^/].*)", re.DOTALL)
_RBX, _RCX = 5, 11
_I386_ARGUMENTS = {linux.RDI: _RBX, linux.RSI: _RCX, linux.R10: linux.RSI}
# The variants of rename, link and symlink, with the registers of the new name's directory descriptor and path.
NAMING_CALLS: dict[int, tuple[int | None, int]] = {
    **dict.fromkeys((82, 86, 88), (None, linux.RSI)),
    **dict.fromkeys((264, 265, 316), (linux.RDX, linux.R10)),
    266: (linux.RSI, linux.RDX),
}


class CallRecorder:
    def __init__(self, launch: Launch) -> None:
        self._is_confined = bool(launch.mounts)
        self._recorder = PathRecorder(launch.traced_roots)
        self._program_recorder = ProgramRecorder()
        self._remapped_paths = RemappedPaths(launch.traced_roots)
        self._is_remapped = False
        self._last_paths: dict[int, str] = {}  # By thread.
        self._scanned_directories: dict[int, set[str]] = {}  # By thread, those that it has listed and not left since.
        self._deferred_calls: set[tuple[Callable[..., None], tuple[object, ...]]] = set()
        # By thread: the auxiliary vector and the path of its program, and the mapped files that are recorded.
        self._debugged_threads: dict[int, tuple[tuple[bytes, str], set[str]]] = {}

    def build_trace(self) -> Trace | ProgramTrace:
        for method, arguments in self._deferred_calls:
            with suppress(OSError):
                method(*arguments)
        return (self._recorder if self._is_confined else self._program_recorder).build_trace()

    def mark_incomplete(self) -> None:
        self._recorder.mark_incomplete()

    def forget_thread(self, pid: int) -> None:
        self._last_paths.pop(pid, None)
        self._scanned_directories.pop(pid, None)
        self._recorder.forget_thread(pid)

    def record_call(self, pid: int, registers: list[int]) -> None:
        if not (is_native := linux.is_native_call(registers)):
            registers = convert_i386_call(registers)
        number, fd = registers[linux.ORIG_RAX], ctypes.c_int(registers[linux.RDI]).value
        if _mounts_overlay(pid, registers):  # Its directories have inodes of their own.
            self._recorder.mark_incomplete()
        self._is_remapped |= number in seccomp.REMAPPING_CALLS
        if number in seccomp.PATH_CALLS:
            self._record_path_call(pid, fd, registers)
            if not is_native and self._last_paths.get(pid) == "/etc/ld.so.cache":
                self._recorder.mark_incomplete()  # Only the locations of 64-bit libraries are pinned.
        elif number in NAMING_CALLS and not self._is_confined:
            self._program_recorder.record_new_name(_read_new_name(pid, registers))
        elif number in seccomp.LISTING_CALLS and _is_at_start(pid, fd):
            for path in self._list_host_paths(pid, f"/proc/{pid}/fd/{fd}", "."):
                self._recorder.record_listing(pid, os.path.normpath(path))
                if self._recorder.is_plugin_directory(os.path.normpath(path)):
                    self._scanned_directories.setdefault(pid, set()).add(os.path.normpath(path))

    def defer_call(self, pid: int, registers: list[int], mounts: EarlierMounts) -> None:
        """Like record_call for an unconfined command, but before build_trace its path is looked up only in mounts."""
        recorder, number = self._program_recorder, registers[linux.ORIG_RAX] if linux.is_native_call(registers) else -1
        if number in NAMING_CALLS:
            self._deferred_calls.add((recorder.record_new_name, (path := _read_new_name(pid, registers),)))
            if path:
                recorder.record_write(path, mounts, follows_link=False)
        elif number in seccomp.PATH_CALLS:
            fd = registers[linux.RDI] if seccomp.PATH_CALLS[number][0] else None
            path = linux.read_absolute_path(pid, fd, registers[linux.RDI if fd is None else linux.RSI])
            is_executed, flags = number in seccomp.EXECUTING_CALLS, _read_open_flags(pid, registers)
            if is_executed:
                self._deferred_calls.add((recorder.record_program, (path,)))
            else:
                self._deferred_calls.add((recorder.record_lookup, (path, flags)))
            if path and (flags or 0) & os.O_ACCMODE == os.O_RDONLY:
                recorder.record_state(path, mounts, flags is not None, is_executed)
            elif path:
                recorder.record_write(path, mounts, follows_link=True)

    def record_debugged_thread(self, pid: int) -> None:
        """Record the program and the libraries of a thread that is stopped by a tracer of its unconfined command."""
        with open(f"/proc/{pid}/auxv", "rb") as file:
            vector = file.read()
        entries = (struct.unpack_from("2Q", vector, offset) for offset in range(0, len(vector) - 15, 16))
        if not ((address := dict(entries).get(_AT_EXECFN)) and (program := linux.read_path(pid, address))):
            return  # It has exited, or runs a 32-bit program.
        if self._debugged_threads.get(pid, (None,))[0] != (execution := (vector, program)):
            self._debugged_threads[pid] = execution, set()
            for path in self._list_host_paths(pid, f"/proc/{pid}/cwd", program):
                self._program_recorder.record_program(path)
        recorded_paths = self._debugged_threads[pid][1]
        for path in set(self._list_mapped_paths(pid)) - recorded_paths:
            self._program_recorder.record_lookup(path, os.O_RDONLY)
            recorded_paths.add(path)

    def _record_path_call(self, pid: int, fd: int, registers: list[int]) -> None:
        has_directory, flags_register, follows_link = seccomp.PATH_CALLS[number := registers[linux.ORIG_RAX]]
        if not (argument := linux.read_path(pid, registers[linux.RSI if has_directory else linux.RDI])):
            return
        directory = f"/proc/{pid}/fd/{fd}" if has_directory and fd >= 0 else f"/proc/{pid}/cwd"
        self._last_paths[pid] = argument
        flags = 0 if flags_register is None else registers[flags_register]
        follows_link = follows_link and not flags & _AT_SYMLINK_NOFOLLOW
        for path in self._list_host_paths(pid, directory, argument):
            if number in seccomp.EXECUTING_CALLS:
                (self._recorder if self._is_confined else self._program_recorder).record_program(path)
            elif self._is_confined:
                is_read = _read_open_flags(pid, registers) is not None
                is_scan = self._track_scan(pid, path) and not is_read
                self._recorder.record_path(path, follows_link and not is_scan, is_read)
                if not follows_link:
                    self._recorder.record_link(path)
            else:
                self._program_recorder.record_lookup(path, _read_open_flags(pid, registers))

    def _track_scan(self, pid: int, path: str) -> bool:
        """Return whether pid names path as an entry of a listing, and not because it seeks that name."""
        directories = {each for each in self._scanned_directories.get(pid, ()) if f"{path}/".startswith(f"{each}/")}
        self._scanned_directories[pid] = directories
        return os.path.dirname(path) in directories

    def _list_host_paths(self, pid: int, directory: str, path: str) -> list[str]:
        """Return the absolute paths that stand for path in this process. directory is a link in /proc."""
        if match := _PROCESS_LINK.fullmatch(path):
            directory, path = f"/proc/{match[1] or pid}/{match[2]}", match[3]
            if not os.path.isdir(directory):
                return []
        if self._is_remapped and _read_view(pid) != _read_view("thread-self"):
            list_paths = self._remapped_paths.list_host_paths if self._is_confined else list_unconfined_paths
            return list(list_paths(pid, directory, path))
        return [path if path[0] == "/" else f"{os.readlink(directory)}/{path}"]

    def record_mappings(self, pid: int) -> None:
        """The kernel has opened the program's loader without a system call."""
        for path in self._list_mapped_paths(pid):
            if self._is_confined:
                self._recorder.record_path(path, follows_link=False)
            else:
                self._program_recorder.record_program(path)

    def _list_mapped_paths(self, pid: int) -> Iterator[str]:
        lines = linux.read_process_file(pid, "maps").split("\n")
        root = os.readlink(f"/proc/{pid}/root").rstrip("/") if self._is_remapped else ""
        for name in {line.partition(" /")[2] for line in lines} - {""}:
            yield from self._list_host_paths(pid, f"/proc/{pid}/root", f"/{name}".removeprefix(root))


def convert_i386_call(registers: list[int]) -> list[int]:
    """Return the registers of the same call on x86-64. Its number is -1 unless the tracer records it."""
    converted = [registers[_I386_ARGUMENTS.get(index, index)] & 0xFFFF_FFFF for index in range(len(registers))]
    converted[linux.ORIG_RAX] = seccomp.I386_CALLS.get(registers[linux.ORIG_RAX], -1)
    return converted


def _read_new_name(pid: int, registers: list[int]) -> str:
    fd_register, path_register = NAMING_CALLS[registers[linux.ORIG_RAX]]
    fd = None if fd_register is None else registers[fd_register]
    return linux.read_absolute_path(pid, fd, registers[path_register])


def _is_at_start(pid: int, fd: int) -> bool:
    return linux.read_process_file(pid, f"fdinfo/{fd}").split()[:2] == ["pos:", "0"]


def _read_view(process: int | str) -> list[str]:
    """Return what decides the meaning of an absolute path for process, which is a name in /proc."""
    return [os.readlink(f"/proc/{process}/{name}") for name in ("root", "ns/mnt")]


def _mounts_overlay(pid: int, registers: list[int]) -> bool:
    register = {seccomp.MOUNT: linux.RDX, seccomp.FSOPEN: linux.RDI}.get(registers[linux.ORIG_RAX])
    return bool(register and registers[register] and linux.read_path(pid, registers[register]) == "overlay")


def _read_open_flags(pid: int, registers: list[int]) -> int | None:
    if (number := registers[linux.ORIG_RAX]) == seccomp.OPENAT2:
        return linux.read_memory(pid, registers[linux.RDX], 1)[0]  # The low byte of open_how.flags.
    return registers[seccomp.OPEN_FLAGS_REGISTERS[number]] if number in seccomp.OPEN_FLAGS_REGISTERS else None
