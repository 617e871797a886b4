"""Lists the files of a mount that are part of its fingerprint, in an order that is equal on every machine."""

import ctypes
import os
import re
import stat
from collections import deque
from collections.abc import Callable, Collection, Iterator
from typing import NamedTuple

from forerun.concurrency import split_batches

# A directory with this entry is the cache of a worker, perhaps of another worker or cluster.
CACHE_MARKER = ".forerun-cache"

# An NFS client caches stat data, and revalidates it when a file is opened. So lstat is never older than what a
# command opened here. Only a file that takes many reads can be overwritten unnoticed while it is open.
MIN_REVALIDATED_BYTES = 1 << 20

_MAX_GROUP_FILES = 64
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


class Directory(NamedTuple):
    """No part of a fingerprint, because one that holds only ignored or excluded files may exist on one host alone."""

    path: bytes  # Absolute.
    status: os.stat_result
    ignored_names: list[bytes]
    has_python_source: bool


class FileGroup(NamedTuple):
    """Some regular files and symbolic links of one directory."""

    files: list[tuple[bytes, os.stat_result]]  # Each path is a suffix for the root: empty, or with a leading slash.

    def encode_stat_data(self) -> tuple[bytes, bytes]:
        """Return the paths, inodes, sizes and mtimes of the files, and their modes and ctimes."""
        writes = (b"%s\0%d %d %d\0" % (path, each.st_ino, each.st_size, each.st_mtime_ns) for path, each in self.files)
        return b"".join(writes), b"".join(b"%d %d\0" % (each.st_mode, each.st_ctime_ns) for _, each in self.files)

    def encode_dangling_links(self, root: bytes) -> bytes:
        """Return a line of a listing for each. Its target may appear without any change of the mount."""
        links = (root + path for path, status in self.files if stat.S_ISLNK(status.st_mode))
        return b"".join(b"%s\0dangling\n" % link for link in links if not os.path.exists(link))


def is_ignored_name(name: bytes) -> bool:
    return bool(_IGNORED_NAME_PATTERN.fullmatch(name))


def walk_mount(
    root: bytes, excluded_paths: Collection[bytes], on_visit: Callable[[bytes, bool], None]
) -> Iterator[Directory | FileGroup]:
    """Yield each directory at or below the resolved path root, breadth first, and then its files. Raises OSError.

    on_visit gets each path before it is read, and whether it is a directory or root.
    """
    if not stat.S_ISDIR(os.stat(root).st_mode):
        on_visit(root, True)
        yield from _group_files(root, [b""])
        return
    marker = CACHE_MARKER.encode()
    pending = deque([b""])
    while pending:
        directory = pending.popleft()
        try:
            on_visit(root + directory, True)
            status = os.stat(root + directory)
            with os.scandir(root + directory) as iterator:
                entries = {entry.name: entry.is_dir(follow_symlinks=False) for entry in iterator}
        except (FileNotFoundError, NotADirectoryError, PermissionError):
            if not directory:
                raise
            continue
        paths, ignored_names = [], []
        for name in () if marker in entries else sorted(entries):
            path = directory + b"/" + name
            is_bytecode = name.endswith(b".pyc") and name[:-1] in entries  # Python 2 keeps it beside the source.
            is_ignored = is_bytecode or is_ignored_name(name) or path.endswith(_FONT_CACHE_SUFFIX)
            if is_ignored or root + path in excluded_paths:
                ignored_names.append(name)
            elif entries[name]:
                pending.append(path)
            else:
                paths.append(path)
        if marker not in entries:
            yield Directory(root + directory, status, ignored_names, any(name.endswith(b".py") for name in entries))
        for group_paths in split_batches(paths, _MAX_GROUP_FILES):
            for path in group_paths:
                on_visit(root + path, False)
            yield from _group_files(root, group_paths)


def _group_files(root: bytes, paths: list[bytes]) -> Iterator[FileGroup]:
    files = []
    for path in paths:
        try:
            status = read_status(root + path)
        except (FileNotFoundError, NotADirectoryError, PermissionError):
            continue
        if stat.S_ISREG(status.st_mode) or stat.S_ISLNK(status.st_mode):
            files.append((path, status))
    if files:
        yield FileGroup(files)


def read_status(path: bytes) -> os.stat_result:
    status = os.lstat(path)
    if status.st_size < MIN_REVALIDATED_BYTES or not stat.S_ISREG(status.st_mode):
        return status
    revalidate_attributes(path)
    return os.lstat(path)


def revalidate_attributes(path: bytes) -> None:
    """Unlike an open, this does not count as a read of a large file."""
    _LIBC.statx(_AT_FDCWD, path, _STATX_FLAGS, _STATX_BASIC_STATS, ctypes.create_string_buffer(_STATX_BYTES))
