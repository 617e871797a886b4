"""The directory in which the workers of a host share scans, listings and the copies of parts. All methods block.

Nothing in it is flushed. A small file has a checksum, and the copy of a part is valid only until the next boot.
"""

import errno
import fcntl
import logging
import os
import shutil
import threading
import time
import weakref
import zlib
from collections.abc import Callable, Iterable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from functools import cache, partial
from hashlib import sha256
from pathlib import Path
from typing import NamedTuple, TypeVar

from forerun.errors import InvalidInputError
from forerun.formats import StoredFormat
from forerun.host_cache import LOCK_TIMEOUT_S, get_cache_root
from forerun.sandbox.directory import remove_tree
from forerun.trees.manifest import Entry, Manifest, Part, decode_entries, decode_manifest
from forerun.worker.cache.page_cache import WRITEBACK_SEGMENT_BYTES, write_back_file
from forerun.worker.trees.calls import observe_progress, report_progress
from forerun.worker.trees.change_flag import ChangeFlag
from forerun.worker.trees.copy_check import CopyTimes, check_files
from forerun.worker.trees.filesystems import LOCAL_FILESYSTEMS, list_filesystems, read_filesystems
from forerun.worker.trees.walk import CACHE_MARKER

T = TypeVar("T")

logger = logging.getLogger(__name__)

# These bound what no worker uses. The least recently used goes first.
MAX_UNUSED_COPY_BYTES = 16 << 30  # And no more than the disk has free.
MAX_UNUSED_COPY_COUNT = 1000
MAX_UNUSED_AGE_S = 14 * 86400
MAX_SMALL_FILE_BYTES = 256 << 20
MIN_SMALL_FILE_AGE_S = 900.0  # A worker uses the listings of the trees that it holds more often.

_CLEANUP_INTERVAL_S = 60.0
_MIN_FREE_BYTES = 256 << 20  # Listings and /etc are needed even without copies.
_LOCK_COUNT = 1024  # Of each kind. A collision only causes a wait.
_LOCK_POLL_INTERVAL_S = 0.02
_SHARED_LOCK_TIMEOUT_S = 1.0
_PARTIAL_PREFIX = "partial-"
_COPY_VERSION = 3  # In each copy's name, because the workers of two releases may share a host.
_SPARE_BYTES = 1 << 20  # For the metadata of a small file.
_TIMES_FORMAT = StoredFormat("tree-copy-times", 1, list[tuple[bytes, int, int]])

_flags = weakref.WeakValueDictionary[Path, ChangeFlag]()  # By the root of the cache.
_flag_lock = threading.Lock()


class PartCopy:
    """The copy of one part. No worker deletes it while this object exists, and any other change is detected.

    Its directory has `content`, with the part's `root` and `listing`, and `times`, from _read_directory_times. The link
    `verified` is as old as the last check of its files, and its target is the id of a flag that has watched them since.
    """

    def __init__(self, path: Path) -> None:
        """Raises OSError if the copy is missing or about to be deleted."""
        weakref.finalize(self, _release_directory, fd := os.open(path, os.O_RDONLY | os.O_DIRECTORY))
        _take_shared_lock(fd)
        if not os.path.samestat(os.fstat(fd), path.stat()):
            raise FileNotFoundError(errno.ENOENT, "the copy was deleted", str(path))
        self.path = path
        self.root = bytes(path / "content" / "root")
        self.flag: ChangeFlag | None = None  # While it is not set, the result of check_directories holds.
        self._fd = fd
        self.checked_at_ns = 0  # A file with an earlier ctime is as it was written.
        with suppress(OSError):  # An unfinished copy has no times.
            self._load_check()

    def check_directories(self) -> bool:
        """Return whether no entry has been added, deleted, renamed or changed since the copy was created."""
        with suppress(OSError, InvalidInputError), open(os.open("times", os.O_RDONLY, dir_fd=self._fd), "rb") as file:
            flag, prefix = _get_flag(self.path.parent.parent), bytes(self.path / "content")
            if self._load_check() == flag.id:
                self.flag = flag
                return True
            is_watched = flag.watch_location(self.path)
            for path, *times in (directories := _TIMES_FORMAT.decode(file.read())):
                report_progress()
                is_watched = is_watched and flag.watch_entries(prefix + path)
                if [(status := os.lstat(prefix + path)).st_mtime_ns, status.st_ctime_ns] != times:
                    return False
            if is_watched:  # One worker then checks the files for all.
                _wait_for_lock(file.fileno())
            if self._load_check() == flag.id or self._check_files(len(directories), flag.id if is_watched else "none"):
                self.flag = flag if is_watched else None
                return True
        return False

    def _load_check(self) -> str:
        """Update checked_at_ns, and return the target of `verified`. Raises OSError."""
        with suppress(FileNotFoundError):
            self.checked_at_ns = os.lstat("verified", dir_fd=self._fd).st_mtime_ns
            return os.readlink("verified", dir_fd=self._fd)
        self.checked_at_ns = os.lstat("times", dir_fd=self._fd).st_mtime_ns
        return ""

    def _check_files(self, directory_count: int, flag_id: str) -> bool:
        """Raises OSError."""
        name = _PARTIAL_PREFIX + os.urandom(8).hex()
        with suppress(OSError):  # On a full disk, the check is only repeated.
            os.symlink(flag_id, name, dir_fd=self._fd)
        try:
            times = CopyTimes(os.lstat(self.path / "content" / "listing").st_mtime_ns, self.checked_at_ns)
            if is_intact := check_files(self.root, directory_count, times, self.read_entries):
                with suppress(OSError):
                    os.replace(name, "verified", src_dir_fd=self._fd, dst_dir_fd=self._fd)
            return is_intact
        finally:
            with suppress(OSError):
                os.unlink(name, dir_fd=self._fd)

    def write_back_files(self, part: Part) -> None:
        """Otherwise the kernel would later write gigabytes at once, and stall the disk's other users."""
        for entry in self.read_entries():
            if entry.size >= WRITEBACK_SEGMENT_BYTES // 4:
                report_progress()
                write_back_file(Path(os.fsdecode(self.root + entry.path.removeprefix(part.path))))

    def read_entries(self) -> list[Entry]:
        """Raises OSError."""
        try:
            return decode_entries((self.path / "content" / "listing").read_bytes())
        except (zlib.error, InvalidInputError) as error:
            raise OSError(f"the listing of {self.path} is damaged") from error


def are_known_intact(copies: Iterable[PartCopy]) -> bool:
    """Does not block. If it returns False, are_intact has the answer."""
    return all(flag and not flag.is_set() for flag in {copy.flag for copy in copies})


def are_intact(*copies: PartCopy) -> bool:
    return all(are_known_intact([copy]) or copy.check_directories() for copy in copies)


class _UnusedCopy(NamedTuple):
    used_at: float
    byte_count: int
    path: Path


class TreeCache:
    """It lies in the user's cache directory if commands can run from there, and otherwise in fallback_directory."""

    def __init__(self, fallback_directory: Path) -> None:
        self._root = Path(os.path.realpath(get_cache_root() / "trees"))
        if not _is_suitable(self._root):
            self._root = fallback_directory
        self._copies = weakref.WeakValueDictionary[Path, PartCopy]()
        self._flag: ChangeFlag | None = None  # Keeps the watches while no copy is open.
        self._lock = threading.Lock()

    def get_device(self) -> int:
        return self._create_directory("parts").stat().st_dev

    @contextmanager
    def hold_lock(self, kind: str, key: bytes) -> Iterator[None]:
        """The lock only saves work. Its holder may be stopped, so the wait ends if it makes no progress."""
        with ExitStack() as stack:
            with suppress(OSError):
                path = self._create_directory("locks") / f"{kind}-{zlib.crc32(key) % _LOCK_COUNT}"
                _wait_for_lock(stack.enter_context(path.open("ab")).fileno())
                stack.enter_context(observe_progress(partial(_touch_path, path)))
            yield

    def load_value(self, name: str, stored_format: StoredFormat[T]) -> T | None:
        with suppress(OSError, zlib.error, InvalidInputError):
            return stored_format.decode(zlib.decompress(self._read_file(name)))
        return None

    def save_value(self, name: str, stored_format: StoredFormat[T], value: T) -> None:
        with suppress(OSError):
            (self._root / "files" / name).unlink(missing_ok=True)  # ext4 flushes a file that replaces another.
            self._write_file(name, zlib.compress(stored_format.encode(value), 0))  # For its checksum.

    def load_object(self, digest: bytes) -> bytes | None:
        """An *object* is an encoded listing or manifest."""
        report_progress()
        with suppress(OSError):
            if sha256(data := self._read_file(digest.hex())).digest() == digest:
                return data
        return None

    def save_object(self, data: bytes) -> bytes:
        """Return its digest. Raises OSError."""
        if not self.load_object(digest := sha256(data).digest()):
            self.make_space(len(data) + _SPARE_BYTES)
            self._write_file(digest.hex(), data)
        return digest

    def load_manifest(self, digest: bytes) -> Manifest | None:
        """Return None unless all of its listings are present too."""
        manifest = decode_manifest(data) if (data := self.load_object(digest)) else None
        return manifest if manifest and all(self.load_object(part.listing) for part in manifest.parts) else None

    def load_entries(self, part: Part) -> list[Entry]:
        """Raises OSError."""
        if (data := self.load_object(part.listing)) is None:
            raise FileNotFoundError(errno.ENOENT, "a listing was deleted from the cache", str(self._root))
        return decode_entries(data)

    def find_copy(self, name: str, part: Part) -> PartCopy | None:
        copy = self._open_copy(path := self._get_copy_path(name, part))
        if copy and not are_intact(copy):  # Another worker may have replaced it.
            with self._lock:
                self._copies.pop(path, None)
            copy = self._open_copy(path)
        if not (copy and are_intact(copy)):
            return None
        self._flag = copy.flag
        return copy

    def list_related_copies(self, name: str, part: Part) -> Iterator[tuple[PartCopy, bool]]:
        """Yield the copies of the part's versions, the likeliest source first, and whether each is of this boot."""
        own_name = self._get_copy_path(name, part).name
        paths = []
        directory, prefix = self._create_directory("parts"), own_name.partition("-")[0]
        for path in (directory / each for each in os.listdir(directory) if each.startswith(prefix)):
            with suppress(OSError):
                paths.append((part.listing.hex()[:32] in path.name, path.stat().st_mtime, path))
        for _, _, path in sorted(paths, reverse=True):
            if copy := self._open_copy(path):
                yield copy, path.name.endswith(read_boot_id())

    def create_copy(self, name: str, part: Part, create_root: Callable[[bytes], int]) -> None:
        """create_root creates the part at a path, and returns the number of its entries. Raises OSError."""
        path, partial_path = self._get_copy_path(name, part), self._choose_partial_path()
        (content := partial_path / "content").mkdir(parents=True)
        try:
            copy = PartCopy(partial_path)
            (content / "listing").write_bytes(self.load_object(part.listing) or b"")
            entry_count = create_root(copy.root) + 1
            (partial_path / "times").write_bytes(_TIMES_FORMAT.encode(_read_directory_times(content, entry_count)))
            if not self.find_copy(name, part):  # Otherwise a worker has not waited for the lock.
                with suppress(FileNotFoundError):
                    path.rename(self._choose_partial_path())  # It is damaged, which its users notice.
                partial_path.rename(path)
        finally:
            remove_tree(partial_path)

    def count_held_bytes(self) -> int:
        with self._lock:
            return sum(map(_get_copy_bytes, self._copies))

    def make_space(self, byte_count: int) -> bool:
        """Return whether byte_count is free, after deleting unused copies if that is enough."""
        directory = self._create_directory("parts")
        if (missing_bytes := byte_count - shutil.disk_usage(directory).free) > 0:
            copies = self._list_unused_copies()
            for copy in copies if sum(each.byte_count for each in copies) >= missing_bytes else ():
                if shutil.disk_usage(directory).free < byte_count:
                    self._remove_copy(copy.path)
        return shutil.disk_usage(directory).free >= byte_count

    def remove_unused(self) -> None:
        """One worker of the host does this at most once in each _CLEANUP_INTERVAL_S."""
        with suppress(OSError):
            marker = self._root / CACHE_MARKER
            if marker.exists() and abs(time.time() - marker.stat().st_mtime) < _CLEANUP_INTERVAL_S:
                return
            marker.touch()
        copies, min_time = self._list_unused_copies(), time.time() - MAX_UNUSED_AGE_S
        byte_count, max_bytes = 0, min(MAX_UNUSED_COPY_BYTES, shutil.disk_usage(self._root).free if copies else 0)
        for index, copy in enumerate(reversed(copies)):
            is_excess = (byte_count := byte_count + copy.byte_count) > max_bytes
            if is_excess or index >= MAX_UNUSED_COPY_COUNT or copy.used_at < min_time:
                self._remove_copy(copy.path)
        files = []
        for path in (self._root / "files").glob("*"):
            report_progress()
            with suppress(OSError):
                files.append(((status := path.stat()).st_mtime, max(status.st_size, 32 << 10), path))
        byte_count = 0
        for used_at, size, path in sorted(files, reverse=True):
            is_excess = (byte_count := byte_count + size) > MAX_SMALL_FILE_BYTES
            if (is_excess and used_at < time.time() - MIN_SMALL_FILE_AGE_S) or used_at < min_time:
                path.unlink(missing_ok=True)

    def _list_unused_copies(self) -> list[_UnusedCopy]:
        """Return the least recently used first. What a worker has left unfinished counts as never used."""
        copies = []
        for path in (self._root / "parts").glob("*"):
            report_progress()
            with suppress(OSError, ValueError, IndexError), _lock_directory(path):
                used_at = path.stat().st_mtime
                if not path.name.startswith(_PARTIAL_PREFIX):
                    copies.append(_UnusedCopy(used_at, _get_copy_bytes(path), path))
                elif used_at < time.time() - LOCK_TIMEOUT_S:  # Otherwise its creator may be about to lock it.
                    copies.append(_UnusedCopy(0, 0, path))
        return sorted(copies)

    def _remove_copy(self, path: Path) -> None:
        report_progress()
        with suppress(OSError):
            with _lock_directory(path):
                path = path.rename(self._choose_partial_path())
            remove_tree(path)

    def _open_copy(self, path: Path) -> PartCopy | None:
        with suppress(OSError):
            if not (copy := self._copies.get(path)):
                copy = PartCopy(path)
                with self._lock:
                    self._copies[path] = copy
            return copy
        return None

    def _get_copy_path(self, name: str, part: Part) -> Path:
        prefix = zlib.crc32(b"%d%s\0%s" % (_COPY_VERSION, os.fsencode(name), part.path))
        return self._root / "parts" / f"{prefix:08x}-{part.listing.hex()[:32]}-{part.copy_bytes}-{read_boot_id()}"

    def _choose_partial_path(self) -> Path:
        return self._create_directory("parts") / (_PARTIAL_PREFIX + os.urandom(8).hex())

    def _create_directory(self, name: str) -> Path:
        self._root.mkdir(mode=0o700, parents=True, exist_ok=True)
        (path := self._root / name).mkdir(exist_ok=True)
        return path

    def _read_file(self, name: str) -> bytes:
        _touch_path(path := self._root / "files" / name)
        return path.read_bytes()

    def _write_file(self, name: str, data: bytes) -> None:
        partial_path = self._create_directory("files") / (_PARTIAL_PREFIX + os.urandom(8).hex())
        try:
            partial_path.write_bytes(data)
            partial_path.replace(partial_path.with_name(name))
        finally:
            partial_path.unlink(missing_ok=True)


@cache
def read_boot_id() -> str:
    return Path("/proc/sys/kernel/random/boot_id").read_text().strip().replace("-", "")[:16]


def _get_flag(cache_root: Path) -> ChangeFlag:
    """A process has one for each cache, because it cannot see its own locks."""
    with _flag_lock:
        if not (flag := _flags.get(cache_root)) or flag.is_set():
            name = f"flag-{os.stat('/proc/self/ns/pid').st_ino}"  # A process sees only the holders in its namespace.
            flag = _flags[cache_root] = ChangeFlag(cache_root / "files" / name)
        return flag


def _read_directory_times(root: Path, expected_entry_count: int) -> list[tuple[bytes, int, int]]:
    """Return the relative path, mtime and ctime of each directory. Raises OSError if an entry has been deleted."""
    times, pending_paths, prefix, entry_count = [], [b""], bytes(root), 0
    os.utime(root, (0, 0))  # As in the part's directories, any later change then alters the mtime.
    while pending_paths:
        report_progress()
        status = os.lstat(prefix + (path := pending_paths.pop()))
        times.append((path, status.st_mtime_ns, status.st_ctime_ns))
        entries = list(os.scandir(prefix + path))
        entry_count += len(entries)
        pending_paths += (path + b"/" + entry.name for entry in entries if entry.is_dir(follow_symlinks=False))
    if entry_count != expected_entry_count:
        raise FileNotFoundError(errno.ENOENT, "another program has changed the unfinished copy", str(root))
    return times


def _get_copy_bytes(path: Path) -> int:
    return int(path.name.split("-")[2])


def _is_suitable(directory: Path) -> bool:
    """A home directory on a network filesystem is slow and small, and memory is too valuable."""
    with suppress(OSError):
        if list_filesystems(bytes(directory), read_filesystems())[0].type in LOCAL_FILESYSTEMS - {"tmpfs", "ramfs"}:
            directory.mkdir(mode=0o700, parents=True, exist_ok=True)
            status = os.statvfs(directory)
            has_space = status.f_bavail * status.f_frsize >= _MIN_FREE_BYTES
            is_own = directory.stat().st_uid == os.geteuid()
            return has_space and is_own and not status.f_flag & (os.ST_NOEXEC | os.ST_RDONLY)
    return False


def _wait_for_lock(fd: int) -> None:
    mtime_ns, deadline = None, 0.0
    while True:
        with suppress(BlockingIOError):
            return fcntl.flock(fd, fcntl.LOCK_EX | fcntl.LOCK_NB)
        if mtime_ns != (mtime_ns := os.fstat(fd).st_mtime_ns):
            deadline = time.monotonic() + LOCK_TIMEOUT_S
        elif time.monotonic() > deadline:
            return None
        report_progress()
        time.sleep(_LOCK_POLL_INTERVAL_S)


def _take_shared_lock(fd: int) -> None:
    """Wait for _lock_directory to end. Raises BlockingIOError if its process is stopped."""
    deadline = time.monotonic() + _SHARED_LOCK_TIMEOUT_S
    while time.monotonic() < deadline:
        with suppress(BlockingIOError):
            return fcntl.flock(fd, fcntl.LOCK_SH | fcntl.LOCK_NB)
        time.sleep(_LOCK_POLL_INTERVAL_S)
    return fcntl.flock(fd, fcntl.LOCK_SH | fcntl.LOCK_NB)


@contextmanager
def _lock_directory(path: Path) -> Iterator[None]:
    """Raises OSError if a worker uses it. Keep the block short, because new users wait for it."""
    fd = os.open(path, os.O_RDONLY | os.O_DIRECTORY)
    try:
        fcntl.flock(fd, fcntl.LOCK_EX | fcntl.LOCK_NB)
        yield
    finally:
        os.close(fd)


def _release_directory(fd: int) -> None:
    _touch_path(fd)
    os.close(fd)


def _touch_path(path: Path | int) -> None:
    with suppress(OSError):
        os.utime(path)
