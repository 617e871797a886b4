"""Lists the files of a mount that are part of its fingerprint, in an order that is equal on every machine."""

import ctypes
import os
import re
import stat
from collections import deque
from collections.abc import Callable, Collection, Iterator, Sequence
from contextlib import suppress
from typing import NamedTuple

from forerun.concurrency import split_batches
from forerun.worker.mounts.calls import report_progress

# A directory with this entry is the cache of a worker, perhaps of another worker or cluster.
CACHE_MARKER = ".forerun-cache"

# An NFS client caches stat data, and revalidates it when a file is opened. So lstat is never older than what a
# command opened here. Only a file that takes many reads can be overwritten unnoticed while it is open.
MIN_REVALIDATED_BYTES = 1 << 20

_MAX_FILES_PER_BATCH = 64  # Part of the definition of the fingerprints that the sink has pinned.
# These differ between equal installations, or come and go while a tool is merely used.
_IGNORED_NAME_PATTERN = re.compile(
    rb"__pycache__|conda-meta|\.git|lost\+found|\.snapshots?|\.zfs|\.DS_Store"
    rb"|\.nfs[0-9a-f]+|\.fuse_hidden[0-9a-f]+|\..+\.sw[op]"
)
_FONT_CACHE_SUFFIX = b"cache/fontconfig"

_AT_FDCWD = -100
_STATX_FLAGS = 0x100 | 0x2000  # AT_SYMLINK_NOFOLLOW, AT_STATX_FORCE_SYNC.
_STATX_BASIC_STATS = 0x7FF
_STATX_BYTES = 256
_LIBC = ctypes.CDLL(None)


class FileBatch(NamedTuple):
    """Some regular files and symbolic links of one directory."""

    root: bytes
    files: list[tuple[bytes, os.stat_result]]  # Each path is a suffix for root: empty, or with a leading slash.
    # Or else the absolute path, the status and the ignored names of the directory. It is no part of a fingerprint,
    # because one that holds only ignored or excluded files may exist on one host alone.
    directory: tuple[bytes, os.stat_result, list[bytes]] | None = None
    unlisted_directory: bytes = b""  # Or else the absolute path of one that this user may enter but not list.

    def encode_writes(self) -> bytes:
        """Return the stat data that a write changes, but neither a new hard link nor a new __pycache__."""
        return b"".join(b"%s\0%d %d %d\0" % (path, s.st_ino, s.st_size, s.st_mtime_ns) for path, s in self.files)

    def encode_ctimes(self) -> bytes:
        statuses = [self.directory[1]] if self.directory else (status for _, status in self.files)
        return b"".join(b"%d %d\0" % (s.st_mode, s.st_ctime_ns) for s in statuses)

    def encode_links(self) -> bytes:
        """Return what changes ctimes, or the stamp, without a write."""
        link_count = sum(status.st_nlink for _, status in self.files)
        return b"%d%s" % (link_count, b"".join(self.directory[2]) if self.directory else self.encode_dangling_links())

    def encode_dangling_links(self) -> bytes:
        """Return a line of a listing for each. Its target may appear without any change of the mount."""
        links = (self.root + path for path, status in self.files if stat.S_ISLNK(status.st_mode))
        return b"".join(b"%s\0dangling\n" % link for link in links if not os.path.exists(link))


def is_ignored_name(name: bytes) -> bool:
    return bool(_IGNORED_NAME_PATTERN.fullmatch(name))


def is_ignored_entry(path: bytes, has_sibling: Callable[[bytes], bool]) -> bool:
    """has_sibling returns whether the parent directory of path has an entry with a given name."""
    name = path.rpartition(b"/")[2]
    is_bytecode = name.endswith(b".pyc") and has_sibling(name[:-1])  # Python 2 keeps it beside the source.
    return is_bytecode or is_ignored_name(name) or path.endswith(_FONT_CACHE_SUFFIX)


def is_ignored_path(path: str, root: str) -> bool:
    """Return whether path is at or below an entry that the fingerprint of a mount at root ignores by name."""
    if not path.startswith(f"{root}/"):
        return False
    parent = os.path.dirname(path)
    is_ignored = is_ignored_entry(os.fsencode(path), lambda name: os.path.lexists(f"{parent}/{os.fsdecode(name)}"))
    return is_ignored or is_ignored_path(parent, root)


def walk_mount(
    root: bytes, excluded_paths: Collection[bytes], add_watch: Callable[[bytes], None] = lambda _: None
) -> Iterator[FileBatch]:
    """Yield each directory at or below the resolved path root, breadth first, and then its files. Raises OSError.

    add_watch gets root and each directory before it is read.
    """
    pending = deque([b""])
    while pending:
        add_watch(root + (directory := pending.popleft()))
        report_progress()
        try:
            if not (stat.S_ISDIR((status := os.stat(root + directory)).st_mode) or directory):
                yield _read_batch(root, [b""])
                continue
            with os.scandir(root + directory) as iterator:
                entries = {entry.name: entry.is_dir(follow_symlinks=False) for entry in iterator}
        except (FileNotFoundError, NotADirectoryError, PermissionError) as error:
            if not directory:
                raise
            if isinstance(error, PermissionError) and os.access(root + directory, os.X_OK):
                yield FileBatch(root, [], unlisted_directory=root + directory)
            continue
        if CACHE_MARKER.encode() in entries:
            continue
        paths, ignored_names = list[bytes](), []
        for name in sorted(entries):
            path = directory + b"/" + name
            if is_ignored_entry(path, entries.__contains__) or root + path in excluded_paths:
                ignored_names.append(name)
            else:
                (pending if entries[name] else paths).append(path)
        yield FileBatch(root, [], (root + directory, status, ignored_names))
        yield from (_read_batch(root, batch_paths) for batch_paths in split_batches(paths, _MAX_FILES_PER_BATCH))


def _read_batch(root: bytes, paths: Sequence[bytes]) -> FileBatch:
    files = []
    for path in paths:
        report_progress()
        with suppress(FileNotFoundError, NotADirectoryError, PermissionError):
            if stat.S_IFMT((status := read_status(root + path)).st_mode) in (stat.S_IFREG, stat.S_IFLNK):
                files.append((path, status))
    return FileBatch(root, files)


def read_status(path: bytes) -> os.stat_result:
    status = os.lstat(path)
    if status.st_size < MIN_REVALIDATED_BYTES or not stat.S_ISREG(status.st_mode):
        return status
    revalidate_attributes(path)
    return os.lstat(path)


def revalidate_attributes(path: bytes) -> None:
    """Unlike an open, this does not count as a read of a large file."""
    _LIBC.statx(_AT_FDCWD, path, _STATX_FLAGS, _STATX_BASIC_STATS, ctypes.create_string_buffer(_STATX_BYTES))
