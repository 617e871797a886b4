"""Lists the stat data of a tree, in an order that is equal on every machine. All functions block."""

import ctypes
import os
import re
import stat
from collections.abc import Iterator
from contextlib import suppress
from typing import NamedTuple

from msgspec import Struct

from forerun.trees.manifest import is_git_reference
from forerun.worker.trees.calls import report_progress

# A directory with this entry is the cache of a worker, perhaps of another worker or cluster.
CACHE_MARKER = ".forerun-cache"

# An NFS client caches stat data, and revalidates it when a file is opened. So lstat is never older than what a
# command opened here. Only a file that takes many reads can be overwritten unnoticed while it is open.
MIN_REVALIDATED_BYTES = 1 << 20

# These differ between equal installations, or change while a tool is merely used. Copies have them, versions do not.
_CACHE_NAMES = rb"__pycache__|conda-meta|\.git|\.uuid|luatex-cache|.*\.jsa"
_FONT_CACHE_SUFFIX = b"cache/fontconfig"
# No tree has these. A live directory shows the files among them.
_SKIPPED_NAMES = rb"lost\+found|\.snapshots?|\.zfs|\.DS_Store|\.nfs[0-9a-f]+|\.fuse_hidden[0-9a-f]+|\..+\.sw[op]"
_IGNORED_NAME_PATTERN = re.compile(rb"(?P<cache>%s)|%s" % (_CACHE_NAMES, _SKIPPED_NAMES), re.DOTALL)

_FILE_TYPES = (stat.S_IFREG, stat.S_IFDIR, stat.S_IFLNK)
_PLAIN_MODES = frozenset((stat.S_IFREG | 0o444, *(each | 0o555 for each in _FILE_TYPES)))  # Equal for every user.

_AT_FDCWD = -100
_STATX_FLAGS = 0x100 | 0x2000  # AT_SYMLINK_NOFOLLOW, AT_STATX_FORCE_SYNC.
_STATX_BASIC_STATS = 0x7FF
_STATX_BYTES = 256
_LIBC = ctypes.CDLL(None)


class UnreadableEntryError(Exception):
    """A mount has an entry that commands cannot read. The only argument is its path."""


class TreeRoot(NamedTuple):
    """A directory or a file of the host that belongs to a tree."""

    path: bytes  # As in Entry.
    source: bytes  # Its real path.
    is_strict: bool = False  # An unreadable entry raises UnreadableEntryError. Otherwise it is left out.
    is_cache: bool = False
    is_public: bool = False  # The tree has only what every user may read, and no other filesystem.


class FileStatus(Struct, array_like=True, gc=False):
    name: bytes
    mode: int  # The owner's bits say what a command may do.
    inode: int
    size: int
    mtime_ns: int
    ctime_ns: int
    is_cache: bool

    @property
    def version(self) -> tuple[int, int, int, int]:
        """As from get_version."""
        return self.inode, self.size, self.mtime_ns, self.ctime_ns


class Directory(Struct, array_like=True, gc=False):
    path: bytes  # As in Entry.
    source: bytes
    is_cache: bool
    files: list[FileStatus]  # With the subdirectories.
    ignored_names: list[bytes]
    skipped_files: list[FileStatus] = []  # Those of ignored_names that are no caches.
    has_omissions: bool = False  # The live directory has more than the tree.


def is_ignored_name(name: bytes) -> bool:
    return bool(_IGNORED_NAME_PATTERN.fullmatch(name))


def walk_tree(root: TreeRoot, excluded_paths: frozenset[bytes], is_local: bool) -> Iterator[Directory]:
    """Yield a Directory whose only file is the root, with an empty name, and then each directory, parents first.

    Raises OSError or UnreadableEntryError.
    """
    with suppress(OSError):
        os.stat(root.source + b"/.")  # A lookup inside the directory triggers its automount.
    status = read_status(root.source)
    is_directory = stat.S_ISDIR(status.st_mode)
    if not (mode := _get_command_mode(root.source, status)) or not (is_directory or stat.S_ISREG(mode)):
        if root.is_strict:
            raise UnreadableEntryError(root.source)
        return
    yield Directory(root.path, root.source, root.is_cache, [_convert_status(b"", mode, status, root.is_cache)], [])
    excluded_parents = {os.path.dirname(path) for path in excluded_paths}
    pending = [Directory(root.path, root.source, root.is_cache, [], [])] * is_directory
    while pending:
        directory = pending.pop()
        try:
            exclusions = excluded_paths if directory.source in excluded_parents else frozenset()
            _read_directory(directory, root, status.st_dev, exclusions, is_local)
        except (FileNotFoundError, NotADirectoryError, PermissionError) as error:
            if isinstance(error, PermissionError) and root.is_strict and not directory.is_cache:
                raise UnreadableEntryError(directory.source) from error
            directory.files, directory.has_omissions = [], True
        yield directory
        for file in reversed(directory.files):
            if stat.S_ISDIR(file.mode):
                suffix = b"/" + file.name
                pending.append(Directory(directory.path + suffix, directory.source + suffix, file.is_cache, [], []))


def _read_directory(
    directory: Directory, root: TreeRoot, device: int, excluded_paths: frozenset[bytes], is_local: bool
) -> None:
    report_progress()
    prefix, names = directory.source + b"/", set(os.listdir(directory.source))
    if CACHE_MARKER.encode() in names:
        directory.has_omissions = True
        return
    fd = os.open(directory.source, os.O_PATH | os.O_DIRECTORY | os.O_NOFOLLOW)
    try:
        for name in sorted(names):
            if excluded_paths and prefix + name in excluded_paths:
                directory.has_omissions = True
                continue
            match = _IGNORED_NAME_PATTERN.fullmatch(name)
            is_bytecode = name[-4:] == b".pyc" and name[:-1] in names  # Python 2 keeps it beside the source.
            is_cache = directory.is_cache
            if match or is_bytecode or (name == b"fontconfig" and (prefix + name).endswith(_FONT_CACHE_SUFFIX)):
                directory.ignored_names.append(name)
                if match and not match["cache"]:
                    with suppress(OSError):
                        directory.skipped_files.append(_read_skipped_file(name, fd))
                    continue
                is_cache = True
            try:
                status = os.lstat(name, dir_fd=fd) if is_local else read_status(prefix + name)
            except FileNotFoundError:
                continue
            if is_cache and stat.S_ISREG(status.st_mode) and is_git_reference(directory.path + b"/" + name):
                is_cache = False
            if (mode := status.st_mode) & 0o170555 not in _PLAIN_MODES:
                mode = _get_command_mode(prefix + name, status)
            if not mode and root.is_strict and not is_cache:
                raise UnreadableEntryError(prefix + name)
            if stat.S_IFMT(mode) not in _FILE_TYPES or (root.is_public and not _is_public(status, device)):
                directory.has_omissions = True
            else:
                directory.files.append(_convert_status(name, mode, status, is_cache))
    finally:
        os.close(fd)


def _read_skipped_file(name: bytes, directory_fd: int) -> FileStatus:
    """Of a directory, such as that of the snapshots, only the type matters."""
    if stat.S_ISDIR((status := os.lstat(name, dir_fd=directory_fd)).st_mode):
        return FileStatus(name, stat.S_IFDIR, 0, 0, 0, 0, False)
    return _convert_status(name, status.st_mode, status, False)


def _convert_status(name: bytes, mode: int, status: os.stat_result, is_cache: bool) -> FileStatus:
    times = status.st_mtime_ns, status.st_ctime_ns
    return FileStatus(name, mode, status.st_ino, status.st_size, *times, is_cache)


def _get_command_mode(path: bytes, status: os.stat_result) -> int:
    """Return the mode with which a copy that the worker owns admits a command equally, or 0 if it is unreadable.

    A command has the worker's user and groups, but none of root's privileges.
    """
    if stat.S_IFMT(mode := status.st_mode) not in (stat.S_IFREG, stat.S_IFDIR):
        return mode
    if os.geteuid() == 0:
        shift = 6 if status.st_uid == 0 else 3 if status.st_gid in (os.getegid(), *os.getgroups()) else 0
        access = mode >> shift
    else:
        access = os.R_OK * os.access(path, os.R_OK) | os.X_OK * os.access(path, os.X_OK)
    # Only root's privileges would admit the worker to a program that a command cannot execute.
    needs_execution = stat.S_ISDIR(mode) or (os.geteuid() == 0 and mode & 0o111)
    if not access & os.R_OK or (needs_execution and not access & os.X_OK):
        return 0
    return mode & ~stat.S_IXUSR | stat.S_IRUSR | stat.S_IXUSR * (access & os.X_OK)


def _is_public(status: os.stat_result, device: int) -> bool:
    """Under a worker that is root, the modes of root's files hide nothing. Another filesystem may hold secrets."""
    if stat.S_ISDIR(mode := status.st_mode):
        return bool(mode & stat.S_IROTH and mode & stat.S_IXOTH and status.st_dev == device)
    return bool(mode & stat.S_IROTH)


def read_status(path: bytes) -> os.stat_result:
    report_progress()
    status = os.lstat(path)
    if status.st_size < MIN_REVALIDATED_BYTES or not stat.S_ISREG(status.st_mode):
        return status
    revalidate_attributes(path)
    return os.lstat(path)


def revalidate_attributes(path: bytes) -> None:
    """Unlike an open, this does not count as a read of a large file."""
    _LIBC.statx(_AT_FDCWD, path, _STATX_FLAGS, _STATX_BASIC_STATS, ctypes.create_string_buffer(_STATX_BYTES))
