"""Hashes a program with the libraries that it loads, and finds its package. All functions block."""

import glob
import hashlib
import os
import re
import shutil
import subprocess
import zlib
from collections.abc import Iterable
from contextlib import suppress
from functools import cache
from pathlib import Path

from msgspec import Struct

from forerun.blocking import CHUNK_BYTES
from forerun.formats import StoredFormat
from forerun.host_cache import update_cached_value
from forerun.tools.names import ABSENT, LIBRARY, PROGRAM, VERSION_BYTES
from forerun.tools.sets import Program
from forerun.worker.command.files import drop_cached_pages, get_version, is_recently_changed
from forerun.worker.mounts.calls import report_progress

# A change of these may give a program other libraries, or another package.
_DATABASE_PATHS = ("/etc/ld.so.cache", "/var/lib/dpkg/status", "/var/lib/rpm/rpmdb.sqlite", "/var/lib/rpm/Packages")
_LOADED_LIBRARY = re.compile(r"^\t(?:.* => )?(/.*) \(0x[0-9a-f]+\)$", re.MULTILINE)
PROCESSOR_VARIANT = re.compile(r"/glibc-hwcaps/[^/]+")  # Equal installations load these by processor model.
_MAX_SHEBANG_BYTES = 256
_MAX_INTERPRETER_DEPTH = 4  # As in Linux.
_CACHE_FILE_COUNT = 4096  # A collision only causes another hash.

# By path: stat data that every change of the file alters. Empty if it is missing, and None if it is too new to tell.
Identities = dict[str, tuple[int, ...] | None]


class ProgramFiles(Struct):
    """What is at one path. It holds while its identities do."""

    identities: Identities
    versions: dict[str, bytes]  # By tool: the file, and its libraries under the given LD_LIBRARY_PATH.
    program: Program | None = None
    env_command: str = ""  # What `#!/usr/bin/env` looks up for it.


_FILES_FORMAT = StoredFormat("program-files", 3, tuple[str, ProgramFiles])
_PACKAGE_FORMAT = StoredFormat("program-package", 1, tuple[str, list[str]])


def read_identities(paths: Iterable[str]) -> Identities:
    """Call this before the paths are read."""
    identities = {path: _read_identity(path) for path in paths}
    return {path: None if each and is_recently_changed(each[-1]) else each for path, each in identities.items()}


def are_current(identities: Identities) -> bool:
    return list(map(_read_identity, identities)) == list(identities.values())


def describe_program(path: str, library_path: str = "", is_rehash: bool = False) -> ProgramFiles:
    """Each version is read once per host. With is_rehash, no cache is trusted. Raises OSError."""
    if not os.path.isfile(path):
        return ProgramFiles({}, {PROGRAM + path: ABSENT})
    key = f"{path}\0{library_path}"

    def update_entry(entry: tuple[str, ProgramFiles] | None) -> tuple[str, ProgramFiles]:
        is_usable = entry and entry[0] == key and not is_rehash and are_current(entry[1].identities)
        return entry if entry and is_usable else (key, _read_files(path, library_path, is_rehash))

    return update_cached_value(_name_cache_file("program", key), _FILES_FORMAT, update_entry)[1]


def add_packages(programs: tuple[tuple[str, Program], ...]) -> dict[str, Program]:
    """programs has the items of ToolSet.programs."""
    database_identities = list(map(_read_identity, _DATABASE_PATHS))

    def add_package(program: Program) -> Program:
        key = ascii((real_path := os.path.realpath(program.path), program.sha256, database_identities))

        def update_entry(entry: tuple[str, list[str]] | None) -> tuple[str, list[str]]:
            return entry if entry and entry[0] == key else (key, _find_package(real_path))

        _, package = update_cached_value(_name_cache_file("package", program.path), _PACKAGE_FORMAT, update_entry)
        return Program(program.path, program.sha256, *package)

    return {word: add_package(program) for word, program in programs}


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


def is_executable(path: str) -> bool:
    return path.startswith("/") and os.path.isfile(path) and os.access(path, os.X_OK)


def _read_identity(path: str) -> tuple[int, ...]:
    try:
        return (status := os.stat(path)).st_dev, *get_version(status)
    except OSError:
        return ()


def _name_cache_file(prefix: str, key: str) -> str:
    return f"{prefix}-{zlib.crc32(key.encode()) % _CACHE_FILE_COUNT}"


def _read_files(path: str, library_path: str, is_rehash: bool) -> ProgramFiles:
    identities = read_identities([path, *_DATABASE_PATHS, *filter(os.path.isabs, library_path.split(":"))])
    chain, env_command = [path], ""  # The file and its interpreters.
    while len(chain) <= _MAX_INTERPRETER_DEPTH and (shebang := _read_shebang(chain[-1])) and is_executable(shebang[0]):
        chain.append(shebang[0])
        if shebang[0].endswith("/env"):
            env_command = next((each for each in shebang[1:] if each[0] != "-" and "=" not in each), "")
    # The program's own version must not depend on a task's environment.
    default_libraries = chain[1:] + _list_libraries(chain[-1], "")
    libraries = chain[1:] + _list_libraries(chain[-1], library_path) if library_path else default_libraries
    identities = read_identities(paths := {path, *default_libraries, *libraries}) | identities
    digests = {each: hash_file(each, is_rehash) for each in paths}
    combined_digest = hashlib.sha256(digests[path] + b"".join(sorted(digests[each] for each in default_libraries)))
    combined_digest.update(b"" if is_executable(path) else b"not executable")
    versions = {LIBRARY + each: digests[each][:VERSION_BYTES] for each in libraries}
    versions[PROGRAM + path] = combined_digest.digest()[:VERSION_BYTES]
    return ProgramFiles(identities, versions, Program(path, digests[path].hex()), env_command)


def _read_shebang(path: str) -> list[str]:
    with suppress(PermissionError, FileNotFoundError), open(path, "rb") as file:
        if (line := file.readline(_MAX_SHEBANG_BYTES)).startswith(b"#!"):
            return line[2:].decode(errors="replace").split()
    return []


def _list_libraries(path: str, library_path: str) -> list[str]:
    """The loader runs no code of the program. It lists nothing for a static one, or if a library is missing."""
    output = _read_output([_find_loader(), "--library-path", library_path, "--list", os.path.realpath(path)])
    return [PROCESSOR_VARIANT.sub("", each) for each in _LOADED_LIBRARY.findall(output)]


@cache
def _find_loader() -> str:
    match = re.search(r"/\S*/ld-[^/\s]*\.so[.\d]*", Path("/proc/self/maps").read_text(errors="replace"))
    return match[0] if match else "ld.so"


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
    report_progress()
    return subprocess.run(command, env={"PATH": os.defpath, "LC_ALL": "C"}, input=data, capture_output=True, cwd="/")
