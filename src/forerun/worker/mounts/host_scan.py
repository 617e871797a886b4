"""Fingerprints the system directories that commands see. All methods block. See journal/host-programs.md."""

import fcntl
import glob
import os
import re
import stat
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import suppress
from hashlib import sha256
from pathlib import Path
from typing import BinaryIO

from msgspec import Struct
from platformdirs import user_cache_path

from forerun.errors import InvalidInputError
from forerun.formats import StoredFormat
from forerun.worker.command.launcher.configuration import scan_configuration
from forerun.worker.mounts.content import hash_entry

HOST_ROOT = ""  # The prefix of every path below.

_ROOTS = ("/usr", "/bin", "/sbin", "/lib", "/lib32", "/lib64")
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
_LISTING_EXPRESSION = (
    "-type",
    "f",
    "-printf",
    r"%p\0%s %m %T@\0\0%C@\n",
    "-o",
    "-type",
    "l",
    "-printf",
    r"%p\0->%l\0\0%C@\n",
)
_FILE_LINE = re.compile(rb"([^\0]*)\0(\d+) \d+ -?\d+\.(\d+)\n")

# The smallest files are identified by content up to this total, each counting a block more; the rest by mtime.
_CONTENT_BUDGET_BYTES = 64 << 20
_BLOCK_BYTES = 16 << 10
_MIN_SCAN_INTERVAL_S = 60.0
_MAX_SCAN_TIME_SHARE = 0.01
_LOCK_TIMEOUT_S = 5.0  # The holder may be a stopped process.
_LOCK_POLL_INTERVAL_S = 0.02
_MAX_HISTORY_LENGTH = 64


class Scan(Struct):
    fingerprint: bytes
    started_at: float  # Monotonic, like expires_at.
    expires_at: float
    watched_digest: bytes = b""  # Of this boot, and of the stat data of the watched paths before the scan.
    # By the digest of a state of the programs: the digest of its latest ctimes, and how often those have changed.
    history: dict[bytes, tuple[bytes, int]] = {}


_SCAN_FORMAT = StoredFormat("host-programs", 1, Scan)


class HostScanner:
    """The workers of one user and host share scans through a file in the user's cache directory."""

    def __init__(self, private_paths: list[Path]) -> None:
        self._roots = [path for name in _ROOTS if os.path.isdir(path := HOST_ROOT + name) and not os.path.islink(path)]
        self._configuration_directory = os.path.realpath(f"{HOST_ROOT}/etc")
        prefixes = tuple(f"{root}/" for root in (*self._roots, self._configuration_directory))
        self._private_paths = sorted(path for path in map(os.path.realpath, private_paths) if path.startswith(prefixes))
        self._program_directories = sorted({os.path.realpath(HOST_ROOT + name) for name in _PROGRAM_DIRECTORIES})

    def scan_host(self, earliest_start: float, watch_directory: Callable[[str], None]) -> Scan:
        """Return an unexpired scan that began after earliest_start, and after the last change to a watched path."""
        watched_digest = self._watch_paths(watch_directory)
        try:
            path = user_cache_path("forerun", ensure_exists=True) / f"host-programs-{os.uname().nodename}"
            file = open(path, "a+b", buffering=0)  # noqa: SIM115
        except OSError:
            return self._compute_scan(watched_digest, {})
        with file:
            _wait_for_lock(file)
            history = {}
            with suppress(InvalidInputError, OSError):
                file.seek(0)
                scan = _SCAN_FORMAT.decode(file.read())
                history = scan.history
                is_recent = earliest_start <= scan.started_at <= time.monotonic() < scan.expires_at
                if is_recent and scan.watched_digest == watched_digest:
                    return scan
            scan = self._compute_scan(watched_digest, history)
            with suppress(OSError):
                file.truncate(0)
                file.write(_SCAN_FORMAT.encode(scan))
            return scan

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
        hasher = sha256(Path("/proc/sys/kernel/random/boot_id").read_bytes() + ascii(self._private_paths).encode())
        for path in paths:
            with suppress(OSError):
                status = os.lstat(path)  # The target of /etc/mtab differs in every process.
                hasher.update(b"%d %d %d\n" % (status.st_dev, status.st_ino, status.st_ctime_ns))
        return hasher.digest()

    def _compute_scan(self, watched_digest: bytes, history: dict[bytes, tuple[bytes, int]]) -> Scan:
        started_at = time.monotonic()
        hasher, ctime_hasher = sha256(), sha256()
        program_directories = set(map(os.fsencode, self._program_directories))
        candidates = []
        for entry in self._list_files():
            line, _, ctime = entry.partition(b"\0\0")
            line += b"\n"
            ctime_hasher.update(ctime)
            # A package dates its files in whole seconds, equally on every host. Other times are this host's own.
            match = _FILE_LINE.fullmatch(line) if b"bin/" in line or not line.endswith(b".0000000000\n") else None
            if match and ((is_program := os.path.dirname(match[1]) in program_directories) or int(match[3])):
                candidates.append((not (is_program and int(match[3])), int(match[2]), match[1], line))
            else:
                hasher.update(line)
        remaining_bytes = _CONTENT_BUDGET_BYTES
        for _, size, path, line in sorted(candidates):
            remaining_bytes -= size + _BLOCK_BYTES
            hasher.update(_hash_content(path) if remaining_bytes >= 0 else line)
        for name, status in sorted(scan_configuration(self._configuration_directory, self._private_paths).items()):
            if not stat.S_ISDIR(status.st_mode):
                hasher.update(_hash_content(os.fsencode(name)))
        # A state that returns gets a new fingerprint: commands may have seen the undone edit before any scan did.
        ctime_digest = ctime_hasher.digest()
        earlier_digest, rewrite_count = history.pop(hasher.digest(), (ctime_digest, 0))
        rewrite_count += earlier_digest != ctime_digest
        history = dict([*history.items(), (hasher.digest(), (ctime_digest, rewrite_count))][-_MAX_HISTORY_LENGTH:])
        hasher.update(b"%d" % rewrite_count)
        interval_s = max(_MIN_SCAN_INTERVAL_S, (time.monotonic() - started_at) / _MAX_SCAN_TIME_SHARE)
        return Scan(hasher.digest(), started_at, time.monotonic() + interval_s, watched_digest, history)

    def _list_files(self) -> Iterator[bytes]:
        """Yield a line for each file and link, sorted. Other processes do that without holding this one's GIL."""
        arguments = ["find", *self._roots]
        for path in (*(HOST_ROOT + name for name in _IGNORED_PATHS), *self._private_paths):
            arguments += ["-path", glob.escape(path), "-prune", "-o"]
        for name in _IGNORED_NAMES:
            arguments += ["-name", name, "-prune", "-o"]
        environment = {"PATH": os.defpath, "LC_ALL": "C"}
        with (
            subprocess.Popen(
                [*arguments, *_LISTING_EXPRESSION], env=environment, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL
            ) as find,
            subprocess.Popen(
                ["sort", "-S", "256M"], env=environment, stdin=find.stdout, stdout=subprocess.PIPE
            ) as sort,
        ):
            assert sort.stdout is not None
            yield (first_line := sort.stdout.readline())
            yield from sort.stdout
        # find exits with 1 after a directory that this user, and so a command, cannot read.
        if not first_line or find.returncode not in (0, 1) or sort.returncode:
            raise OSError(f"find exited with status {find.returncode}, and sort with {sort.returncode}")


def _hash_content(path: bytes) -> bytes:
    try:
        return path + b"\0" + hash_entry(path, os.lstat(path), 0, lambda: None)
    except (FileNotFoundError, PermissionError):
        return path


def _wait_for_lock(file: BinaryIO) -> None:
    """The lock only saves duplicate scans, so the caller proceeds without it after a timeout or an error."""
    deadline = time.monotonic() + _LOCK_TIMEOUT_S
    with suppress(OSError):
        while time.monotonic() < deadline:
            with suppress(BlockingIOError):
                return fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            time.sleep(_LOCK_POLL_INTERVAL_S)
