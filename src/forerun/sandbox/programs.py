"""Lists the programs that a command executes, for the ledger."""

import os
import struct
from contextlib import suppress

from forerun.sandbox import linux

_MAX_PROGRAM_COUNT = 10_000
_OMITTED_PREFIXES = ("/dev/", "/proc/", "/forerun/")
_AT_EXECFN = 31  # The entry of the auxiliary vector that points to the path that execve got.
_MAX_VECTOR_BYTES = 1024


def record_program(pid: int, paths: set[str]) -> None:
    """Call this at the exec stop of pid. It adds the path that the command has named, and a script's interpreter."""
    executable, name = os.readlink(f"/proc/{pid}/exe"), _read_named_path(pid)
    names = [name]
    if name != executable and not _is_executable_of(pid, name):
        interpreter = linux.read_process_file(pid, "cmdline").partition("\0")[0]
        names.append(interpreter if _is_executable_of(pid, interpreter) else executable)
    for name in filter(None, names):
        directory, separator, suffix = name.rpartition("/../")  # A link before .. may lead anywhere.
        path = os.path.normpath(f"{os.path.realpath(f'{directory}/..')}/{suffix}" if separator else name)
        if len(paths) < _MAX_PROGRAM_COUNT and not path.startswith(_OMITTED_PREFIXES):
            paths.add(f"/{path.lstrip('/')}")


def _read_named_path(pid: int) -> str:
    fd = os.open(f"/proc/{pid}/auxv", os.O_RDONLY)
    try:
        vector = os.read(fd, _MAX_VECTOR_BYTES)
    finally:
        os.close(fd)
    entries = dict(struct.iter_unpack("2Q" if linux.is_native_call(linux.read_registers(pid)) else "2I", vector))
    path = linux.read_path(pid, entries[_AT_EXECFN]) if _AT_EXECFN in entries else ""
    return path if path[:1] in ("", "/") else os.readlink(f"/proc/{pid}/cwd") + f"/{path}"


def _is_executable_of(pid: int, path: str) -> bool:
    with suppress(OSError):
        return path.startswith("/") and os.path.samefile(path, f"/proc/{pid}/exe")
    return False
