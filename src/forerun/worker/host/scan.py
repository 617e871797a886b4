"""Fingerprints the system directories that commands see. All methods block. See journal/host-programs.md."""

import glob
import os
import re
import stat
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from hashlib import sha256
from pathlib import Path
from typing import BinaryIO
from zlib import crc32

from msgspec import Struct

from forerun.formats import StoredFormat
from forerun.host_cache import update_cached_value
from forerun.tools.names import HOST_PROGRAMS
from forerun.tools.words import PROGRAM_ROOTS
from forerun.worker.command.launcher.configuration import scan_configuration
from forerun.worker.listings import save_listing
from forerun.worker.mounts.content import hash_entry

HOST_ROOT = ""  # The prefix of every path below.

_PROGRAM_DIRECTORIES = ("/bin", "/sbin", "/usr/bin", "/usr/sbin", "/usr/local/bin", "/usr/local/sbin")
# An installation by a package manager changes an entry of one of these.
_INSTALLATION_PATTERNS = (
    *("/var/lib/dpkg", "/usr/lib", "/usr/lib64", "/usr/lib/*-linux-gnu", "/usr/share", "/usr/share/java"),
    *("/usr/local", "/usr/local/*/", "/usr/lib*/python*/*-packages", "/usr/local/lib*/python*/*-packages"),
    *("/usr/lib*/R/*library", "/usr/local/lib/R/*library"),
)
_IGNORED_PATHS = (
    *(f"/usr/share/{name}" for name in ("man", "info", "icons", "locale")),
    *(f"{prefix}/lib/{name}" for prefix in ("", "/usr") for name in ("modules", "firmware", "sysimage")),
)
_IGNORED_NAMES = ("__pycache__", "*.jsa", ".uuid", ".git")  # Caches that differ between equal installations.
_LISTING_EXPRESSION = ("-type", "f", "-printf", r"%p\0%s %m %T@\n", "-o", "-type", "l", "-printf", r"%p\0->%l\n")
_FILE_LINE = re.compile(rb"([^\0]*)\0(\d+) \d+ -?\d+\.(\d+)\n")

# The smallest files are identified by content up to this total, each counting a block more; the rest by mtime.
_CONTENT_BUDGET_BYTES = 64 << 20
_BLOCK_BYTES = 16 << 10
# With cold caches, a listing mostly waits for the disk. So the subtrees at this depth are listed concurrently.
_SPLIT_DEPTH = 4
_CONCURRENCY = 16
_MIN_SCAN_INTERVAL_S = 60.0
_MAX_SCAN_TIME_SHARE = 0.01
_LOCK_TIMEOUT_S = 5.0


class Scan(Struct):
    fingerprint: bytes
    started_at: float  # Monotonic, like expires_at.
    expires_at: float
    watched_digest: bytes  # Of this boot, and of the stat data of the watched paths before the scan.


_SCAN_FORMAT = StoredFormat("host-programs", 4, Scan)


class HostScanner:
    """The workers of one user and host share scans through a file in the user's cache directory."""

    def __init__(self, private_paths: list[Path]) -> None:
        self._roots = [
            path for name in PROGRAM_ROOTS if os.path.isdir(path := HOST_ROOT + name) and not os.path.islink(path)
        ]
        self._configuration_directory = os.path.realpath(f"{HOST_ROOT}/etc")
        prefixes = tuple(f"{root}/" for root in (*self._roots, self._configuration_directory))
        self._private_paths = sorted(path for path in map(os.path.realpath, private_paths) if path.startswith(prefixes))
        self._program_directories = sorted({os.path.realpath(HOST_ROOT + name) for name in _PROGRAM_DIRECTORIES})

    def scan_host(self, earliest_start: float, watch_directory: Callable[[str], None]) -> Scan:
        """Return an unexpired scan that began after earliest_start, and after the last change to a watched path."""
        watched_digest = self._watch_paths(watch_directory)

        def update_scan(scan: Scan | None) -> Scan:
            is_recent = scan and earliest_start <= scan.started_at <= time.monotonic() < scan.expires_at
            if scan and is_recent and scan.watched_digest == watched_digest:
                return scan
            return self._compute_scan(watched_digest)

        # A worker in a container or a user namespace may share the directory, but see other files.
        view = (
            self._private_paths,
            [os.stat(path).st_ino for path in self._roots],
            Path("/proc/self/uid_map").read_text(),
        )
        name = f"programs-{crc32(ascii(view).encode()):08x}"
        return update_cached_value(name, _SCAN_FORMAT, update_scan, _LOCK_TIMEOUT_S)

    def _watch_paths(self, watch_directory: Callable[[str], None]) -> bytes:
        configuration = scan_configuration(self._configuration_directory, self._private_paths)
        paths = [self._configuration_directory, *self._program_directories]
        paths += sorted(path for path, status in configuration.items() if stat.S_ISDIR(status.st_mode))
        paths += sorted(path for each in _INSTALLATION_PATTERNS for path in glob.glob(glob.escape(HOST_ROOT) + each))
        for path in paths:
            watch_directory(path)
        paths += sorted(configuration)
        for directory in filter(os.path.isdir, self._program_directories):
            paths += sorted(f"{directory}/{name}" for name in os.listdir(directory))
        hasher = sha256(Path("/proc/sys/kernel/random/boot_id").read_bytes())
        for path in paths:
            with suppress(OSError):
                status = os.lstat(path)  # The target of /etc/mtab differs in every process.
                hasher.update(b"%d %d %d\n" % (status.st_dev, status.st_ino, status.st_ctime_ns))
        return hasher.digest()

    def _compute_scan(self, watched_digest: bytes) -> Scan:
        started_at = time.monotonic()
        fingerprint = save_listing(HOST_PROGRAMS, self._read_listing())
        interval_s = max(_MIN_SCAN_INTERVAL_S, (time.monotonic() - started_at) / _MAX_SCAN_TIME_SHARE)
        return Scan(fingerprint, started_at, time.monotonic() + interval_s, watched_digest)

    def _read_listing(self) -> bytes:
        """Return what is equal on equal hosts."""
        listing, candidates = bytearray(), []
        program_directories = set(map(os.fsencode, self._program_directories))
        for line in self._list_files():
            # A package dates its files in whole seconds, equally on every host. Other times are this host's own.
            match = _FILE_LINE.fullmatch(line) if b"bin/" in line or not line.endswith(b".0000000000\n") else None
            if match and ((is_program := os.path.dirname(match[1]) in program_directories) or int(match[3])):
                candidates.append((not (is_program and int(match[3])), int(match[2]), match[1], line))
            else:
                listing += line
        remaining_bytes, hashed_paths = _CONTENT_BUDGET_BYTES, []
        for _, size, path, line in sorted(candidates):
            if (remaining_bytes := remaining_bytes - size - _BLOCK_BYTES) >= 0:
                hashed_paths.append(path)
            else:
                listing += line
        for name, status in sorted(scan_configuration(self._configuration_directory, self._private_paths).items()):
            if not stat.S_ISDIR(status.st_mode):
                hashed_paths.append(os.fsencode(name))
        with ThreadPoolExecutor(_CONCURRENCY) as executor:
            return b"".join([listing, *executor.map(_hash_content, hashed_paths)])

    def _list_files(self) -> Iterator[bytes]:
        """Yield a line for each entry, sorted. Other processes do that without holding this one's GIL."""
        ignored_paths = [*(HOST_ROOT + name for name in _IGNORED_PATHS), *self._private_paths]
        tests = [
            *(("-path", glob.escape(path)) for path in ignored_paths),
            *(("-name", each) for each in _IGNORED_NAMES),
        ]
        pruning = ["(", "-false", *(word for test in tests for word in ("-o", *test)), ")", "-prune", "-o"]
        listing = [*pruning, *_LISTING_EXPRESSION]
        top_levels = ["find", *self._roots, "-maxdepth", str(_SPLIT_DEPTH)]
        with ExitStack() as files:
            (directories,) = _run_programs([[*top_levels, *pruning, "-type", "d", "-printf", r"%d%p\0"]], files)
            subtrees = [
                os.fsdecode(each[1:]) for each in directories.read().split(b"\0") if each[:1] == b"%d" % _SPLIT_DEPTH
            ]
            parts = filter(None, (subtrees[index::_CONCURRENCY] for index in range(_CONCURRENCY)))
            commands = [[*top_levels, *listing], *(["find", *part, "-mindepth", "1", *listing] for part in parts)]
            paths = [f"/proc/{os.getpid()}/fd/{file.fileno()}" for file in _run_programs(commands, files)]
            (lines,) = _run_programs([["sort", "-S", "256M", *paths]], files)
            if not (first_line := lines.readline()):
                raise OSError(f"find has listed nothing in {self._roots}")
            yield first_line
            yield from lines


def _run_programs(commands: list[list[str]], files: ExitStack) -> list[BinaryIO]:
    """Run commands concurrently, and return their outputs, which files closes."""
    outputs: list[BinaryIO] = [files.enter_context(tempfile.TemporaryFile()) for _ in commands]  # noqa: SIM115
    environment = {"PATH": os.defpath, "LC_ALL": "C"}
    processes = [
        subprocess.Popen(command, env=environment, stdout=output, stderr=subprocess.DEVNULL)
        for command, output in zip(commands, outputs, strict=True)
    ]
    # find exits with 1 after a directory that this user, and so a command, cannot read.
    if statuses := {process.wait() for process in processes} - {0, 1}:
        raise OSError(f"{commands[0][0]} exited with status {statuses.pop()}")
    for output in outputs:
        output.seek(0)
    return outputs


def _hash_content(path: bytes) -> bytes:
    try:
        return b"%s\0%s\n" % (path, hash_entry(path, os.lstat(path), False, lambda: None).hex().encode())
    except (FileNotFoundError, PermissionError):
        return path + b"\n"
