"""Hashes the host's files, and finds the package of a program. All functions block."""

import glob
import hashlib
import os
import re
import shutil
import subprocess
import zlib
from collections.abc import Callable, Hashable
from contextlib import suppress
from functools import lru_cache
from pathlib import Path
from typing import Any, TypeVar, cast

from forerun.blocking import CHUNK_BYTES
from forerun.formats import StoredFormat
from forerun.host_cache import update_cached_value
from forerun.tools.names import ABSENT
from forerun.tools.sets import Program
from forerun.worker.command.files import drop_cached_pages, get_version, is_recently_changed
from forerun.worker.mounts.calls import report_progress

T = TypeVar("T")

_DATABASE_PATHS = ("/var/lib/dpkg/status", "/var/lib/rpm/rpmdb.sqlite", "/var/lib/rpm/Packages")
_CACHE_FILE_COUNT = 4096  # A collision only causes another query.
_MAX_CACHED_READ_COUNT = 50_000
_PACKAGE_FORMAT = StoredFormat("program-package", 1, tuple[str, list[str]])


def describe_program(path: str) -> Program | None:
    """Return None if there is no readable file at path. Raises OSError."""
    real_path = os.path.realpath(path)
    if not (digest := read_cached(hash_file, real_path)):
        return None
    path = os.path.normpath(path) if os.path.realpath(os.path.normpath(path)) == real_path else real_path
    package = _get_package(real_path, digest, tuple(map(_read_identity, _DATABASE_PATHS)))
    return Program(os.fsencode(path).decode(errors="replace"), digest.hex(), *package)


def read_cached(read: Callable[[str], T], path: str) -> T | None:
    """Return read(path), which is called once for each version of the file or directory. None if path is missing."""
    if not (identity := _read_identity(path)):
        return None
    return read(path) if is_recently_changed(identity[-1]) else cast(T, _read_once(read, path, identity))


def forget_cached_reads() -> None:
    _read_once.cache_clear()


def hash_file(path: str, is_rehash: bool = False) -> bytes:
    """Return ABSENT for a file that is missing or unreadable."""
    if is_rehash:
        drop_cached_pages(path)
    hasher = hashlib.sha256()
    with suppress(FileNotFoundError, NotADirectoryError, IsADirectoryError, PermissionError), open(path, "rb") as file:
        while chunk := file.read(CHUNK_BYTES):
            hasher.update(chunk)
            report_progress()
        return hasher.digest()
    return ABSENT


def _read_identity(path: str) -> tuple[int, ...]:
    try:
        return (status := os.stat(path)).st_dev, *get_version(status)
    except OSError:
        return ()


@lru_cache(_MAX_CACHED_READ_COUNT)
def _read_once(read: Callable[[str], Any], path: str, _identity: Hashable) -> Any:
    return read(path)


@lru_cache(_CACHE_FILE_COUNT)
def _get_package(real_path: str, digest: bytes, database_identities: Hashable) -> list[str]:
    """The workers of a host share the results of _find_package."""
    key = ascii((real_path, digest, database_identities))

    def update_entry(entry: tuple[str, list[str]] | None) -> tuple[str, list[str]]:
        return entry if entry and entry[0] == key else (key, _find_package(real_path))

    name = f"package-{zlib.crc32(os.fsencode(real_path)) % _CACHE_FILE_COUNT}"
    return update_cached_value(name, _PACKAGE_FORMAT, update_entry)[1]


def _find_package(real_path: str) -> list[str]:
    """Return the name and the version of the conda, Debian or RPM package that has the file, or nothing."""
    prefix, _, name = real_path.rpartition("/bin/")
    for path in glob.glob(f"{glob.escape(prefix)}/conda-meta/*-*-*.json"):
        with suppress(OSError):
            if os.fsencode(f'"bin/{name}"') in Path(path).read_bytes():
                return os.path.basename(path).rsplit("-", 2)[:2]
    # dpkg may know a file of /usr/bin as one of /bin.
    owners = _read_output(["dpkg-query", "--search", real_path, real_path.removeprefix("/usr")])
    if match := re.search(r"^([^\s,]+)(?:, .*)?: /", owners, re.MULTILINE):
        return _read_output(["dpkg-query", "--show", "--showformat=${Package} ${Version} ", match[1]]).split()[:2]
    fields = _read_output(["rpm", "--query", "--queryformat=%{NAME} %{EVR}", "--file", real_path]).split()
    return fields if len(fields) == 2 else []


def _read_output(command: list[str]) -> str:
    return run_program(command).stdout.decode(errors="replace") if shutil.which(command[0], path=os.defpath) else ""


def run_program(command: list[str], data: bytes = b"") -> subprocess.CompletedProcess[bytes]:
    """command must read all of data before it writes. Each block of its stdout counts as progress."""
    report_progress()
    output, environment, pipe = bytearray(), {"PATH": os.defpath, "LC_ALL": "C"}, subprocess.PIPE
    with subprocess.Popen(
        command, env=environment, cwd="/", stdin=pipe, stdout=pipe, stderr=subprocess.DEVNULL
    ) as process:
        assert process.stdin and process.stdout
        with process.stdin:
            process.stdin.write(data)
        while block := os.read(process.stdout.fileno(), CHUNK_BYTES):
            output += block
            report_progress()
    return subprocess.CompletedProcess(command, process.returncode, bytes(output))
