"""Turns the paths that a command used into tools, and reads their versions. All methods block."""

import os
import re
import stat
import time
from collections import defaultdict
from collections.abc import Callable, Iterable
from contextlib import suppress
from functools import lru_cache
from hashlib import sha256
from pathlib import Path
from typing import Any
from urllib.parse import quote, unquote_to_bytes

from forerun.messages.worker import ErrorKind
from forerun.tools.names import ABSENT, FILE, LIBRARY_NAME, MODULE_NAME, VERSION_BYTES
from forerun.worker.command.files import get_version, is_recently_changed
from forerun.worker.command.launcher.configuration import EXCLUDED_NAMES
from forerun.worker.command.launcher.protocol import USE_ABSENT, USE_LISTED
from forerun.worker.host.programs import PROCESSOR_VARIANT, hash_file
from forerun.worker.mounts.calls import report_progress
from forerun.worker.mounts.layout import is_inside
from forerun.worker.request import ExecutionError

_LOADER_CACHE = "/etc/ld.so.cache"
# Caches that differ between equal installations. Their users also access the sources, which are pinned.
_DERIVED_PATH = re.compile(r"/__pycache__(/|$)|\.jsa$|/\.uuid$|^/etc/ld\.so\.cache$")
# A sandbox has its own version of these, or none.
_REPLACED_PREFIXES = ("/proc/", "/dev/", "/sys/", "/tmp/", *(f"/etc/{name}/" for name in EXCLUDED_NAMES))


def observe_paths(uses: dict[str, int], mount_roots: Iterable[str], started_ns: int) -> dict[str, bytes]:
    """Return the versions for ProcessResult.used_paths. Raises ExecutionError if one has changed since started_ns."""
    versions, listed_paths = {}, {path for path, use in uses.items() if use == USE_LISTED}
    search_directories = {path for path in listed_paths if os.path.dirname(path) not in listed_paths}
    lookups, stems = set[str](), set[str]()
    for path, use in uses.items():
        report_progress()
        if _DERIVED_PATH.search(path):
            continue
        real_path, status = os.path.realpath(path), _read_status(path)
        is_replaced = any(f"{each}/".startswith(_REPLACED_PREFIXES) for each in (path, real_path))
        if is_replaced or (is_inside(path, *mount_roots) and is_inside(real_path, *mount_roots)):
            continue
        if use != USE_ABSENT or status is None:  # Otherwise the sandbox hides it.
            tool = _name_tool(FILE, PROCESSOR_VARIANT.sub("", path))
            versions[tool] = read_used_version(tool)
        if _has_changed(path, use, started_ns):
            raise ExecutionError(ErrorKind.TERMINATED, f"the {_name_tool(FILE, path)} changed while the task ran")
        directory, name = os.path.split(path)
        if use != USE_ABSENT and directory in search_directories:
            stems.add(name.partition(".")[0])
        if use != USE_ABSENT and name.startswith("lib") and ".so" in name:
            lookups.add(_name_tool(LIBRARY_NAME, name))
    lookups.update(_name_tool(MODULE_NAME, f"{each}/{stem}") for each in search_directories for stem in stems)
    return versions | {tool: read_used_version(tool) for tool in lookups}


def read_used_version(tool: str, is_rehash: bool = False) -> bytes:
    """tool starts with one of TRACED_KINDS. With is_rehash, no cached digest is trusted. Raises OSError."""
    if tool.startswith(LIBRARY_NAME):
        return _find_name(_index_libraries, _LOADER_CACHE, _parse_path(tool))
    if tool.startswith(MODULE_NAME):
        return _find_name(_index_directory, *os.path.split(_parse_path(tool)))
    if (status := _read_status(path := _parse_path(tool))) is None:
        return ABSENT
    if not stat.S_ISREG(status.st_mode):
        return _hash_values(stat.S_IFMT(status.st_mode))
    digest = _read_cached(hash_file, path, status)
    if is_rehash and digest != (digest := hash_file(path, is_rehash)):
        _read_version_once.cache_clear()
    return _hash_values(digest, bool(status.st_mode & stat.S_IXUSR))


def _name_tool(kind: str, path: str) -> str:
    return kind + quote(os.fsencode(path), safe="/+@")


def _parse_path(tool: str) -> str:
    return os.fsdecode(unquote_to_bytes(tool.rpartition(" ")[2]))


def _hash_values(*values: object) -> bytes:
    return sha256(ascii(values).encode()).digest()[:VERSION_BYTES]


def _read_status(path: str) -> os.stat_result | None:
    with suppress(OSError):
        return os.stat(path)
    return None


def _has_changed(path: str, use: int, started_ns: int) -> bool:
    if (status := _read_status(path)) is None:
        return use != USE_ABSENT
    statuses = (each for each in (status, os.lstat(path)) if not stat.S_ISDIR(each.st_mode))
    return any(started_ns <= each.st_ctime_ns <= time.time_ns() for each in statuses)


def _find_name(build_index: Callable[[str], dict[str, list[str]]], path: str, name: str) -> bytes:
    entries = (status := _read_status(path)) and _read_cached(build_index, path, status).get(name)
    return _hash_values(*entries) if entries else ABSENT


def _index_libraries(path: str) -> dict[str, list[str]]:
    """Return the paths in the loader's cache by their base names."""
    index = defaultdict(list)
    for library in sorted(map(os.fsdecode, set(re.findall(rb"/[ -~]+(?=\0)", Path(path).read_bytes())))):
        if "/i386-" not in library and "32/" not in library:  # The loader of a traced program skips these.
            index[os.path.basename(library)].append(library)
    return index


def _index_directory(path: str) -> dict[str, list[str]]:
    """Return the entries by their names up to the first dot."""
    index = defaultdict(list)
    with suppress(NotADirectoryError, FileNotFoundError, PermissionError):
        for name in sorted(os.listdir(path)):
            index[name.partition(".")[0]].append(name)
    return index


def _read_cached(read: Callable[[str], Any], path: str, status: os.stat_result) -> Any:
    if is_recently_changed(status.st_ctime_ns):
        return read(path)
    return _read_version_once(read, path, (status.st_dev, *get_version(status)))


@lru_cache(50_000)
def _read_version_once(read: Callable[[str], Any], path: str, _version: tuple[int, ...]) -> Any:
    return read(path)
