"""Fingerprints the system directories that commands see. See journal/host-programs.md."""

import asyncio
import glob
import logging
import os
import re
import stat
import time
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from hashlib import sha256
from io import BytesIO
from pathlib import Path
from typing import Any
from zlib import crc32

from msgspec import Struct

from forerun.formats import StoredFormat
from forerun.host_cache import update_cached_value
from forerun.sandbox.configuration import scan_configuration
from forerun.tools.names import HOST_PROGRAMS
from forerun.worker.host.programs import run_program
from forerun.worker.listings import save_listing
from forerun.worker.mounts.calls import BlockingCalls, create_thread_initializer, report_progress
from forerun.worker.mounts.content import hash_entry
from forerun.worker.mounts.layout import PROGRAM_ROOTS
from forerun.worker.mounts.watcher import Watcher, WatchSet

logger = logging.getLogger(__name__)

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
_CONTENT_BLOCK_BYTES = 16 << 10
# With cold caches, a listing mostly waits for the disk. So the subtrees at this depth are listed concurrently.
_SPLIT_DEPTH = 4
_CONCURRENCY = 16
_MIN_SCAN_INTERVAL_S = 60.0
_MAX_SCAN_TIME_SHARE = 0.01
_RETRY_DELAY_S = 10.0
_UNWATCHED_INTERVAL_S = 2.0  # Between the checks of a worker that got no inotify watches.
_REFRESH_GRACE_PERIOD_S = 30.0  # For this long after a scan expires, results do not wait for the next one.


class Scan(Struct):
    fingerprint: bytes
    started_at: float  # Monotonic, like expires_at.
    expires_at: float
    watched_digest: bytes  # Of this boot, and of the stat data of the watched paths before the scan.


_SCAN_FORMAT = StoredFormat("host-programs", 4, Scan)


class HostPrograms:
    """Keeps the fingerprint current while commands use it. It is b"" if it is unknown."""

    def __init__(self, private_paths: list[Path], calls: BlockingCalls, get_watcher: Callable[[], Watcher]) -> None:
        self._private_paths = private_paths
        self._calls = calls
        self._get_watcher = get_watcher
        self._current: asyncio.Task[bytes] | None = None
        self._latest: asyncio.Task[bytes] | None = None  # The scan that started last.
        self._watch_set = WatchSet()
        self._forced_scan_lock = asyncio.Lock()  # The callers that wait for it share the next scan.
        self._expires_at = self._valid_until = 0.0

    def get_current_scan(self) -> asyncio.Future[bytes]:
        """Return the future of the fingerprint that applies now, starting a scan if necessary."""
        if self._current is None or self._current.done():
            has_changed = self._watch_set.paths and not self._get_watcher().is_unchanged(self._watch_set)
            if self._current is None or has_changed or (now := time.monotonic()) >= self._valid_until:
                self._current = self._latest = asyncio.create_task(self._read_scan(0))
            elif now >= self._expires_at and self._latest is self._current:
                self._latest = asyncio.create_task(self._read_scan(0))
        return self._current

    async def confirm_fingerprint(self, earlier_scan: asyncio.Future[bytes]) -> bytes:
        """Return the fingerprint of earlier_scan if it still applies."""
        fingerprint = await asyncio.shield(self.get_current_scan())
        return fingerprint if fingerprint == await asyncio.shield(earlier_scan) else b""

    async def read_fingerprint(self) -> bytes:
        """Return the result of a scan that starts after this call."""
        called_at = time.monotonic()
        async with self._forced_scan_lock:
            self._latest = asyncio.create_task(self._read_scan(called_at))
            return await asyncio.shield(self._latest)

    async def _read_scan(self, earliest_start: float) -> bytes:
        watcher, watch_set = self._get_watcher(), WatchSet()
        add_watch, paths = partial(watcher.add_watch, watch_set), self._private_paths
        try:
            scan = await self._calls.run_call(lambda: HostScanner(paths).scan_host(earliest_start, add_watch))
        except OSError as error:
            logger.warning("cannot fingerprint the host's programs, so results will not be reused: %s", error)
            scan = Scan(b"", 0, time.monotonic() + _RETRY_DELAY_S, b"")
        if asyncio.current_task() is self._latest:
            self._current, self._expires_at = self._latest, scan.expires_at
            self._valid_until = scan.expires_at + _REFRESH_GRACE_PERIOD_S
            if not watch_set.is_complete:
                self._valid_until = time.monotonic() + _UNWATCHED_INTERVAL_S
            self._watch_set, watch_set = watch_set, self._watch_set
        watcher.remove_watches(watch_set)
        return scan.fingerprint


class HostScanner:
    """The workers of one user and host share scans through a file in the user's cache directory. All methods block."""

    def __init__(self, private_paths: list[Path]) -> None:
        self._roots = [
            path for name in PROGRAM_ROOTS if os.path.isdir(path := HOST_ROOT + name) and not os.path.islink(path)
        ]
        self._configuration_directory = os.path.realpath(f"{HOST_ROOT}/etc")
        prefixes = tuple(f"{root}/" for root in (*self._roots, self._configuration_directory))
        self._private_paths = sorted(path for path in map(os.path.realpath, private_paths) if path.startswith(prefixes))
        self._program_directories = sorted({os.path.realpath(HOST_ROOT + name) for name in _PROGRAM_DIRECTORIES})

    def scan_host(self, earliest_start: float, add_watch: Callable[[bytes], None]) -> Scan:
        """Return an unexpired scan that began after earliest_start, and after the last change to a watched path."""
        watched_digest = self._watch_paths(add_watch)

        def update_scan(scan: Scan | None) -> Scan:
            is_recent = scan and earliest_start <= scan.started_at <= time.monotonic() < scan.expires_at
            if scan and is_recent and scan.watched_digest == watched_digest:
                return scan
            started_at = time.monotonic()
            fingerprint = save_listing(HOST_PROGRAMS, self._read_listing())
            interval_s = max(_MIN_SCAN_INTERVAL_S, (time.monotonic() - started_at) / _MAX_SCAN_TIME_SHARE)
            return Scan(fingerprint, started_at, time.monotonic() + interval_s, watched_digest)

        # A worker in a container or a user namespace may share the directory, but see other files.
        inodes, user_map = [os.stat(path).st_ino for path in self._roots], Path("/proc/self/uid_map").read_text()
        name = f"programs-{crc32(ascii((self._private_paths, inodes, user_map)).encode()):08x}"
        return update_cached_value(name, _SCAN_FORMAT, update_scan)

    def _watch_paths(self, add_watch: Callable[[bytes], None]) -> bytes:
        configuration = scan_configuration(self._configuration_directory, self._private_paths)
        paths = [self._configuration_directory, *self._program_directories]
        paths += sorted(path for path, status in configuration.items() if stat.S_ISDIR(status.st_mode))
        paths += sorted(path for each in _INSTALLATION_PATTERNS for path in glob.glob(glob.escape(HOST_ROOT) + each))
        for path in paths:
            add_watch(os.fsencode(path))
        paths += sorted(configuration)
        for directory in filter(os.path.isdir, self._program_directories):
            paths += sorted(f"{directory}/{name}" for name in os.listdir(directory))
        hasher = sha256(Path("/proc/sys/kernel/random/boot_id").read_bytes())
        for path in paths:
            with suppress(OSError):
                status = os.lstat(path)  # The target of /etc/mtab differs in every process.
                hasher.update(b"%d %d %d\n" % (status.st_dev, status.st_ino, status.st_ctime_ns))
        return hasher.digest()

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
            if (remaining_bytes := remaining_bytes - size - _CONTENT_BLOCK_BYTES) >= 0:
                hashed_paths.append(path)
            else:
                listing += line
        for name, status in sorted(scan_configuration(self._configuration_directory, self._private_paths).items()):
            if not stat.S_ISDIR(status.st_mode):
                hashed_paths.append(os.fsencode(name))
        return bytes(listing) + _map_concurrently(_hash_content, hashed_paths)

    def _list_files(self) -> Iterable[bytes]:
        """Return a line for each entry, sorted. Other processes do that without holding this one's GIL."""
        ignored_paths = [*(HOST_ROOT + name for name in _IGNORED_PATHS), *self._private_paths]
        tests = [word for path in ignored_paths for word in ("-o", "-path", glob.escape(path))]
        tests += [word for name in _IGNORED_NAMES for word in ("-o", "-name", name)]
        pruning = ["(", "-false", *tests, ")", "-prune", "-o"]
        listing = [*pruning, *_LISTING_EXPRESSION]
        top_levels = ["find", *self._roots, "-maxdepth", str(_SPLIT_DEPTH)]
        directories = _read_output([*top_levels, *pruning, "-type", "d", "-printf", r"%d%p\0"]).split(b"\0")
        subtrees = [os.fsdecode(each[1:]) for each in directories if each[:1] == b"%d" % _SPLIT_DEPTH]
        parts = filter(None, (subtrees[index::_CONCURRENCY] for index in range(_CONCURRENCY)))
        commands = [[*top_levels, *listing], *(["find", *part, "-mindepth", "1", *listing] for part in parts)]
        if not (lines := _read_output(["sort", "-S", "256M"], _map_concurrently(_read_output, commands))):
            raise OSError(f"find has listed nothing in {self._roots}")
        return BytesIO(lines)


def _map_concurrently(function: Callable[[Any], bytes], values: Iterable[Any]) -> bytes:
    data = bytearray()
    with ThreadPoolExecutor(_CONCURRENCY, initializer=create_thread_initializer()) as executor:
        for result in executor.map(function, values):
            data += result
            report_progress()
    return bytes(data)


def _read_output(command: list[str], data: bytes = b"") -> bytes:
    # find exits with 1 after a directory that this user, and so a command, cannot read.
    if (process := run_program(command, data)).returncode not in (0, 1):
        raise OSError(f"{command[0]} exited with status {process.returncode}")
    return process.stdout


def _hash_content(path: bytes) -> bytes:
    try:
        return b"%s\0%s\n" % (path, hash_entry(path, os.lstat(path)).hex().encode())
    except (FileNotFoundError, PermissionError):
        return path + b"\n"
