"""Lists the files of a mount that are part of its fingerprint, in an order that is equal on every machine."""

import os
import re
import stat
from collections import deque
from collections.abc import Callable, Collection, Iterator
from contextlib import suppress
from typing import NamedTuple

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


class FileGroup(NamedTuple):
    """Some regular files and symbolic links of one directory."""

    root: bytes  # The mount's resolved path.
    files: list[tuple[bytes, os.stat_result]]  # Each path is a suffix for root: empty, or with a leading slash.


def walk_mount(
    root: bytes, excluded_paths: Collection[bytes], on_visit: Callable[[bytes, bool], None]
) -> Iterator[FileGroup]:
    """Yield the files at or below the resolved path root, breadth first. Raises OSError.

    on_visit gets each path before it is read, and whether it is a directory. Directories themselves are left out,
    because one that holds only ignored or excluded files may exist on one machine alone.
    """
    if not stat.S_ISDIR(os.stat(root).st_mode):
        on_visit(root, False)
        yield from _group_files(root, [b""])
        return
    marker = CACHE_MARKER.encode()
    pending = deque([b""])
    while pending:
        directory = pending.popleft()
        try:
            on_visit(root + directory, True)
            with os.scandir(root + directory) as iterator:
                entries = {entry.name: entry.is_dir(follow_symlinks=False) for entry in iterator}
        except (FileNotFoundError, NotADirectoryError, PermissionError):
            if not directory:
                raise
            continue
        paths = []
        for name in () if marker in entries else sorted(entries):
            path = directory + b"/" + name
            is_bytecode = name.endswith(b".pyc") and name[:-1] in entries  # Python 2 keeps it beside the source.
            is_ignored = is_bytecode or _IGNORED_NAME_PATTERN.fullmatch(name) or path.endswith(_FONT_CACHE_SUFFIX)
            if is_ignored or root + path in excluded_paths:
                continue
            if entries[name]:
                pending.append(path)
            else:
                paths.append(path)
        for start in range(0, len(paths), _MAX_GROUP_FILES):
            group_paths = paths[start : start + _MAX_GROUP_FILES]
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
        yield FileGroup(root, files)


def read_status(path: bytes) -> os.stat_result:
    status = os.lstat(path)
    if status.st_size < MIN_REVALIDATED_BYTES or not stat.S_ISREG(status.st_mode):
        return status
    with suppress(PermissionError):
        os.close(os.open(path, os.O_RDONLY | os.O_NONBLOCK))
    return os.lstat(path)
