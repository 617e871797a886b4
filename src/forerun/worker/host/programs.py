"""Hashes a program with the libraries that it loads, and finds its package. All functions block."""

import glob
import hashlib
import os
import re
import stat
import subprocess
import zlib
from collections.abc import Iterable
from contextlib import suppress
from functools import cache
from pathlib import Path

from msgspec import Struct

from forerun.formats import StoredFormat
from forerun.host_cache import update_cached_value
from forerun.tools.names import ABSENT, LIBRARY, PROGRAM, VERSION_BYTES
from forerun.tools.sets import Program
from forerun.tools.words import MAX_SCRIPT_BYTES, list_command_words
from forerun.worker.command.files import drop_cached_pages, is_recently_changed

# A change of these may give a program other libraries, or another package.
_DATABASE_PATHS = ("/etc/ld.so.cache", "/var/lib/dpkg/status", "/var/lib/rpm/rpmdb.sqlite", "/var/lib/rpm/Packages")
_LOADED_LIBRARY = re.compile(r"^\t(?:.* => )?(/.*) \(0x[0-9a-f]+\)$", re.MULTILINE)
_PROCESSOR_VARIANT = re.compile(r"/glibc-hwcaps/[^/]+")  # Equal installations load these by processor model.
_SHELL_NAMES = ("sh", "bash", "dash", "ksh", "zsh")
_SHELL_BUILTINS = ("echo", "printf", "test", "true", "false", "kill", "pwd")  # Those that are also programs.
_MAX_SHEBANG_BYTES = 256
_MAX_INTERPRETER_DEPTH = 4  # As in Linux.
_CACHE_FILE_COUNT = 4096  # A collision only causes another hash.
_LOCK_TIMEOUT_S = 5.0
_PROCESS_TIMEOUT_S = 60.0

Identity = tuple[int, ...]  # Stat data that every change of a file alters; its ctime is last. Empty if it is missing.


class ProgramFiles(Struct):
    """What is at one path."""

    versions: dict[str, bytes]  # By tool: the program, and its libraries under the given LD_LIBRARY_PATH.
    identities: dict[str, Identity]  # By path. The rest holds while these do.
    real_paths: dict[str, str]  # Of the keys of identities.
    program: Program | None = None
    command_words: list[str] = []  # What it looks up through `#!/usr/bin/env`, or as a shell script.
    is_cacheable: bool = True


_FILES_FORMAT = StoredFormat("program-files", 2, tuple[str, ProgramFiles])
_PACKAGE_FORMAT = StoredFormat("program-package", 1, tuple[str, list[str]])


def read_identity(path: str) -> Identity:
    try:
        status = os.stat(path)
    except OSError:
        return ()
    return status.st_dev, status.st_ino, status.st_size, status.st_mtime_ns, status.st_ctime_ns


def describe_program(path: str, library_path: str = "", is_rehash: bool = False) -> ProgramFiles:
    """Each version is read once per host. With is_rehash, no cache is trusted. Raises OSError."""
    if not _is_executable(path):
        return _read_files(path, "", False)
    key = f"{path}\0{library_path}"

    def update_entry(entry: tuple[str, ProgramFiles] | None) -> tuple[str, ProgramFiles]:
        is_usable = entry and entry[0] == key and entry[1].is_cacheable and not is_rehash
        if entry and is_usable and all(read_identity(each) == value for each, value in entry[1].identities.items()):
            return entry
        return key, _read_files(path, library_path, is_rehash)

    return update_cached_value(_name_cache_file("program", key), _FILES_FORMAT, update_entry, _LOCK_TIMEOUT_S)[1]


def add_packages(programs: dict[str, Program]) -> dict[str, Program]:
    """A package database takes far longer than the hashing, so this runs beside the command."""
    database_identities = list(map(read_identity, _DATABASE_PATHS))

    def add_package(program: Program) -> Program:
        real_path = os.path.realpath(program.path)
        key = ascii((real_path, program.sha256, database_identities))

        def update_entry(entry: tuple[str, list[str]] | None) -> tuple[str, list[str]]:
            return entry if entry and entry[0] == key else (key, _find_package(real_path))

        with suppress(OSError):
            name = _name_cache_file("package", program.path)
            _, package = update_cached_value(name, _PACKAGE_FORMAT, update_entry, _LOCK_TIMEOUT_S)
            return Program(program.path, program.sha256, *package)
        return program

    return {word: add_package(program) for word, program in programs.items()}


def hash_file(path: str, is_rehash: bool = False) -> bytes:
    """Return ABSENT for a file that is missing or unreadable."""
    if is_rehash:
        drop_cached_pages(path)
    try:
        with open(path, "rb") as file:
            return hashlib.file_digest(file, "sha256").digest()
    except (FileNotFoundError, NotADirectoryError, IsADirectoryError, PermissionError):
        return ABSENT


def _name_cache_file(prefix: str, key: str) -> str:
    return f"{prefix}-{zlib.crc32(key.encode()) % _CACHE_FILE_COUNT}"


def _read_files(path: str, library_path: str, is_rehash: bool) -> ProgramFiles:
    files = ProgramFiles({PROGRAM + path: ABSENT}, {}, {})

    def record_identities(paths: Iterable[str]) -> None:
        """Call this before the paths are read."""
        for each in paths:
            identity = files.identities.setdefault(each, read_identity(each))
            files.real_paths[each] = os.fsencode(os.path.realpath(each)).decode(errors="replace")
            files.is_cacheable &= not (identity and is_recently_changed(identity[-1]))

    record_identities([path])
    if not _is_executable(path):
        return files
    record_identities([*_DATABASE_PATHS, *filter(os.path.isabs, library_path.split(":"))])
    chain = [path]  # The program and its interpreters.
    while len(chain) <= _MAX_INTERPRETER_DEPTH and (shebang := _read_shebang(chain[-1])) and _is_executable(shebang[0]):
        chain.append(shebang[0])
        record_identities(shebang[:1])
        if (interpreter := os.path.basename(shebang[0])) == "env":
            interpreter = next((each for each in shebang[1:] if each[0] != "-" and "=" not in each), "env")
            files.command_words.append(interpreter)
        if interpreter in _SHELL_NAMES:
            with open(chain[-2], errors="replace") as script:
                text = script.read(MAX_SCRIPT_BYTES).partition("\0")[0]
            files.command_words += sorted(list_command_words(text).difference(_SHELL_BUILTINS))
    # The program's own version must not depend on a task's environment.
    default_libraries = chain[1:] + _list_libraries(chain[-1], "")
    libraries = chain[1:] + _list_libraries(chain[-1], library_path) if library_path else default_libraries
    record_identities(paths := {path, *default_libraries, *libraries})
    digests = {each: hash_file(each, is_rehash) for each in paths}
    combined_digest = hashlib.sha256(digests[path] + b"".join(sorted(digests[each] for each in default_libraries)))
    files.versions = {LIBRARY + each: digests[each][:VERSION_BYTES] for each in libraries}
    files.versions[PROGRAM + path] = combined_digest.digest()[:VERSION_BYTES]
    files.program = Program(path, digests[path].hex())
    return files


def _is_executable(path: str) -> bool:
    with suppress(OSError, ValueError):
        return path.startswith("/") and stat.S_ISREG(os.stat(path).st_mode) and os.access(path, os.X_OK)
    return False


def _read_shebang(path: str) -> list[str]:
    with suppress(PermissionError, FileNotFoundError), open(path, "rb") as file:
        if (line := file.readline(_MAX_SHEBANG_BYTES)).startswith(b"#!"):
            return line[2:].decode(errors="replace").split()
    return []


def _list_libraries(path: str, library_path: str) -> list[str]:
    """The loader runs no code of the program. It lists nothing for a static one, or if a library is missing."""
    output = _read_output([_find_loader(), "--library-path", library_path, "--list", os.path.realpath(path)])
    return [_PROCESSOR_VARIANT.sub("", each) for each in _LOADED_LIBRARY.findall(output)]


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
    """Return "" if the host lacks the program."""
    try:
        environment = {"PATH": os.defpath, "LC_ALL": "C"}
        process = subprocess.run(
            command, env=environment, input=b"", capture_output=True, timeout=_PROCESS_TIMEOUT_S, cwd="/"
        )
    except FileNotFoundError:
        return ""
    except subprocess.TimeoutExpired as error:
        raise TimeoutError(str(error)) from error
    return process.stdout.decode(errors="replace")
