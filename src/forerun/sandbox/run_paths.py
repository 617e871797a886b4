"""Reads the directories in which a 64-bit ELF program tells the loader to search for its libraries."""

import os
import struct
from contextlib import suppress

_SIGNATURE = b"\x7fELF\x02\x01"
_HEADER = struct.Struct("<32xQ16xH")  # The offset and the number of the program headers.
_SEGMENT = struct.Struct("<I4xQQ8xQ16x")  # Type, offset, address and size in the file.
_TAG = struct.Struct("<qQ")
_PT_LOAD, _PT_DYNAMIC = 1, 2
_DT_STRTAB, _DT_RPATH, _DT_RUNPATH = 5, 15, 29
_MAX_READ_BYTES = 1 << 16
_MAX_CACHED_COUNT = 1000

_run_paths: dict[tuple[int, ...], str] = {}  # By the program's stat data.


def read_run_path(pid: int) -> str:
    """Return that of the program of pid, in the form of LD_LIBRARY_PATH. Raises OSError."""
    status = os.stat(link := f"/proc/{pid}/exe")
    if (value := _run_paths.get(key := (status.st_dev, status.st_ino, status.st_size, status.st_ctime_ns))) is None:
        if len(_run_paths) >= _MAX_CACHED_COUNT:
            _run_paths.clear()
        with open(link, "rb", buffering=0) as file:
            value = _run_paths[key] = _parse_run_path(file.fileno())
    directory = os.path.dirname(os.readlink(link)) if "ORIGIN" in value else ""
    return value.replace("${ORIGIN}", directory).replace("$ORIGIN", directory)


def _parse_run_path(fd: int) -> str:
    with suppress(struct.error, StopIteration, KeyError, OverflowError):  # It is static, has none, or is malformed.
        if (header := os.pread(fd, _HEADER.size, 0)).startswith(_SIGNATURE):
            offset, count = _HEADER.unpack(header)
            segments = list(_SEGMENT.iter_unpack(os.pread(fd, count * _SEGMENT.size, offset)))
            _, offset, _, size = next(each for each in segments if each[0] == _PT_DYNAMIC)
            tags = dict(_TAG.iter_unpack(os.pread(fd, min(size, _MAX_READ_BYTES), offset)))
            address = tags[_DT_STRTAB] + tags[_DT_RUNPATH if _DT_RUNPATH in tags else _DT_RPATH]
            for kind, offset, start, size in segments:
                if kind == _PT_LOAD and start <= address < start + size:
                    return os.fsdecode(os.pread(fd, _MAX_READ_BYTES, offset + address - start).partition(b"\0")[0])
    return ""
