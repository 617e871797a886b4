"""Reads this host's version of the tools that are its own files and directories. All functions block."""

import os
import re
import stat
from collections import defaultdict
from collections.abc import Iterable
from contextlib import suppress
from hashlib import sha256

from forerun.tools import names
from forerun.tools.modules import encode_module_names, get_module_name
from forerun.tools.names import ABSENT, VERSION_BYTES
from forerun.worker.command.launcher.configuration import EXCLUDED_NAMES
from forerun.worker.host.programs import forget_cached_reads, hash_file, read_cached, run_program
from forerun.worker.mounts.calls import report_progress
from forerun.worker.mounts.content import hash_large_file

_LOADER_CACHE = "/etc/ld.so.cache"
_CACHED_LIBRARY = re.compile(rb"^\t(\S+) \(libc6,x86-64(?:, OS ABI[^)]*)?\) => (.*)$", re.MULTILINE)
_MIN_SHARED_DIGEST_BYTES = 64 << 20  # The workers of a host hash a larger file only once.
_GENERATED_SUFFIXES = (".jsa", ".uuid")


def read_host_version(tool: str, is_rehash: bool = False) -> bytes:
    """tool starts with one of HOST_KINDS. With is_rehash, no cached digest is trusted. Raises OSError."""
    report_progress()
    kind, path = names.split_host_tool(tool)
    if kind == names.FILE:
        return _read_file_version(path, is_rehash)
    if kind == names.LIBRARY_NAME:
        return _hash_values(*(read_cached(_index_libraries, _LOADER_CACHE) or {}).get(path, ()))
    if kind == names.MODULE_NAME:
        directory, name = os.path.split(path)
        return _hash_values(*(read_cached(_index_modules, directory) or {}).get(name, ()))
    if kind == names.SEARCH_DIRECTORY:
        return encode_module_names(read_cached(_index_modules, path) or {})
    if kind == names.PROGRAM_DIRECTORY:
        files = sorted(name for name in list_names(path) if os.path.isfile(f"{path}/{name}"))
        return _hash_values(*((name, _read_file_version(f"{path}/{name}", is_rehash)) for name in files))
    hidden_names = EXCLUDED_NAMES if path == "/etc" else ()
    entries = sorted(
        name for name in list_names(path).difference(hidden_names) if not name.endswith(_GENERATED_SUFFIXES)
    )
    return _hash_values(path, *entries) if os.path.isdir(path) else ABSENT


def list_names(directory: str) -> set[str]:
    with suppress(NotADirectoryError, FileNotFoundError, PermissionError):
        return set(os.listdir(directory)) - {"__pycache__"}
    return set()


def select_module_entries(directory: str, entries: Iterable[str]) -> list[str]:
    """Return those of the directory's entries that an import can find. A script's directory may be /usr/bin."""
    subdirectories = read_cached(_list_subdirectories, directory) or ()
    return [name for name in entries if get_module_name(name) and ("." in name or name in subdirectories)]


def _read_file_version(path: str, is_rehash: bool) -> bytes:
    """It covers the real path, because a program finds its other files from there."""
    try:
        status = os.stat(real_path := os.path.realpath(path)) if os.path.exists(path) else None
    except FileNotFoundError:
        status = None
    if status is None:
        return ABSENT
    if not stat.S_ISREG(status.st_mode):
        return _hash_values(real_path, stat.S_IFMT(status.st_mode))
    if status.st_size >= _MIN_SHARED_DIGEST_BYTES:
        digest = hash_large_file(os.fsencode(real_path), b"", is_rehash)
    else:
        digest = read_cached(hash_file, real_path) or ABSENT
        if is_rehash and digest != (digest := hash_file(real_path, is_rehash)):
            forget_cached_reads()
    return _hash_values(real_path, status.st_size, digest, bool(status.st_mode & stat.S_IXUSR))


def _hash_values(*values: object) -> bytes:
    return sha256(ascii(values).encode()).digest()[:VERSION_BYTES] if values else ABSENT


def _index_libraries(cache_path: str) -> dict[str, list[bytes]]:
    """Return, by a library's name, the path that the loader takes from its cache."""
    entries = _CACHED_LIBRARY.findall(run_program(["/sbin/ldconfig", "-p", "-C", cache_path]).stdout)
    return {os.fsdecode(name): [path] for name, path in reversed(entries)}


def _index_modules(directory: str) -> dict[str, list[str]]:
    index = defaultdict(list)
    for entry in sorted(select_module_entries(directory, list_names(directory))):
        index[get_module_name(entry)].append(entry)
    return index


def _list_subdirectories(directory: str) -> set[str]:
    return {name for name in list_names(directory) if os.path.isdir(f"{directory}/{name}")}
