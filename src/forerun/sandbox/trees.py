"""Creates and deletes directory trees. All functions block, and check_cancellation interrupts one by raising."""

import errno
import fcntl
import os
import stat
import time
from collections.abc import Callable, Container
from contextlib import suppress
from hashlib import sha256

from forerun.sandbox.protocol import Entry

# A smaller file is always copied. That costs less than an overlay's layer, or than the flush that a reflink needs.
MIN_LAYER_BYTES = 4 << 20
MAX_COPY_FRACTION = 1 / 2  # Of the free space. Optional copies leave as much again for outputs.
OPAQUE_DIRECTORY = b"opaque"  # As the content of an Entry: the overlay ignores this directory in its lower layers.

_COPY_CHUNK_BYTES = 64 << 20
_MAX_REMOVAL_DEPTH = 200
_HASH_CHUNK_BYTES = 64 << 10  # A larger buffer would cost each supervisor more page faults.
_FICLONE, _FS_IOC_GETFLAGS = 0x4004_9409, 0x8008_6601
_DIRECTORY_FLAGS = os.O_RDONLY | os.O_DIRECTORY | os.O_NOFOLLOW


def create_tree(
    root: str, entries: list[Entry], check_cancellation: Callable[[], None], existing_names: Container[str] = ()
) -> None:
    """Create entries in root, whatever the umask is. One in existing_names may exist, and differ only in time."""
    os.makedirs(root, exist_ok=True)
    for name, mode, content, _ in entries:
        path = f"{root}/{name}"
        exists = name in existing_names and _touch_entry(path)
        if exists and content != OPAQUE_DIRECTORY:
            continue
        check_cancellation()
        if stat.S_ISLNK(mode):
            if not exists:
                os.symlink(content, path)
            continue
        if stat.S_ISDIR(mode):
            if not exists:
                os.mkdir(path)
            if content == OPAQUE_DIRECTORY:
                os.setxattr(path, "user.overlay.opaque", b"y")
        else:
            write_file(path, content, check_cancellation)
        os.chmod(path, stat.S_IMODE(mode))
    date_entries(root, entries)


def _touch_entry(path: str) -> bool:
    """Return whether path exists. Sites purge scratch space."""
    try:
        os.utime(path, follow_symlinks=False)
    except FileNotFoundError:
        return False
    return True


def copy_tree(source_root: str, root: str, check_cancellation: Callable[[], None]) -> None:
    """Merge source_root into root, with its hard links. As in an overlay's upper layer, entries of root prevail."""
    paths_by_inode: dict[int, str] = {}
    entries: list[Entry] = []
    pending_names = os.listdir(source_root)
    while pending_names:
        check_cancellation()
        name = pending_names.pop()
        status, path = os.lstat(source := f"{source_root}/{name}"), f"{root}/{name}"
        if not os.path.lexists(path):
            entries.append((name, status.st_mode, b"", status.st_mtime_ns))
            if stat.S_ISDIR(status.st_mode):
                os.mkdir(path)
            elif status.st_nlink > 1 and paths_by_inode.setdefault(status.st_ino, path) != path:
                os.link(paths_by_inode[status.st_ino], path, follow_symlinks=False)
            elif stat.S_ISLNK(status.st_mode):
                os.symlink(os.readlink(source), path)
            else:
                write_file(path, source, check_cancellation)
        if stat.S_ISDIR(status.st_mode) and stat.S_ISDIR(os.lstat(path).st_mode):
            pending_names += (f"{name}/{child}" for child in os.listdir(source))
    for name, mode, _, _ in entries:
        if not stat.S_ISLNK(mode):
            os.chmod(f"{root}/{name}", stat.S_IMODE(mode))
    date_entries(root, entries)


def date_entries(root: str, entries: list[Entry]) -> None:
    """Set the modification times. Access times are the present, because sites purge scratch space by them."""
    now_ns = time.time_ns()
    for name, _, _, mtime_ns in entries:
        if mtime_ns is not None:
            os.utime(f"{root}/{name}", ns=(now_ns, mtime_ns), follow_symlinks=False)


def write_file(
    path: str, content: bytes | str, check_cancellation: Callable[[], None] = lambda: None, dir_fd: int | None = None
) -> None:
    """Create a file. If content is a string, it is the path of a file that has the bytes."""
    fd = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o644, dir_fd=dir_fd)
    try:
        if isinstance(content, str):
            with open(content, "rb", buffering=0) as source:
                _copy_content(source.fileno(), fd, check_cancellation)
        else:
            while content:
                content = content[os.write(fd, content) :]
    finally:
        os.close(fd)


def _copy_content(source_fd: int, destination_fd: int, check_cancellation: Callable[[], None]) -> None:
    if os.fstat(source_fd).st_size >= MIN_LAYER_BYTES and clone_file(source_fd, destination_fd):
        return
    while os.sendfile(destination_fd, source_fd, None, _COPY_CHUNK_BYTES):
        check_cancellation()


def hash_file(path: str, check_cancellation: Callable[[], None], dir_fd: int | None = None) -> bytes:
    hasher = sha256()
    with open(os.open(path, os.O_RDONLY, dir_fd=dir_fd), "rb", buffering=0) as file:
        while chunk := file.read(_HASH_CHUNK_BYTES):
            check_cancellation()
            hasher.update(chunk)
    return hasher.digest()


def clone_file(source_fd: int, destination_fd: int) -> bool:
    """Make a reflink, and return whether the filesystem could."""
    with suppress(OSError):
        fcntl.ioctl(destination_fd, _FICLONE, source_fd)
        return True
    return False


def read_inode_flags(fd: int) -> int:
    """Return what `lsattr` shows, or 0 if the filesystem has no such flags."""
    with suppress(OSError):
        return int.from_bytes(fcntl.ioctl(fd, _FS_IOC_GETFLAGS, bytes(4)), "little")
    return 0


def read_attributes(fd: int) -> dict[str, bytes]:
    """Return the extended attributes, of which a filesystem without support for them has none."""
    try:
        return {name: os.getxattr(fd, name) for name in os.listxattr(fd)}
    except OSError as error:
        if error.errno != errno.ENOTSUP:
            raise
        return {}


def open_directory(path: str, dir_fd: int | None) -> int:
    """Make the directory readable if it is not. A symbolic link is not followed."""
    try:
        return os.open(path, _DIRECTORY_FLAGS, dir_fd=dir_fd)
    except PermissionError:
        os.chmod(path, stat.S_IRWXU, dir_fd=dir_fd)
        return os.open(path, _DIRECTORY_FLAGS, dir_fd=dir_fd)


def remove_directory(path: str, dir_fd: int | None = None, depth: int = 0) -> None:
    """Delete a tree without following symbolic links. Raises OSError or RecursionError."""
    if depth > _MAX_REMOVAL_DEPTH:  # At the interpreter's own limit, any finalizer that runs would fail.
        raise RecursionError(f"the tree is deeper than {_MAX_REMOVAL_DEPTH} levels")
    fd = open_directory(path, dir_fd)
    try:
        try:
            _remove_entries(fd, depth)
        except PermissionError:  # Only the directory's mode matters, and a file may have links elsewhere.
            os.chmod(fd, stat.S_IRWXU)
            _remove_entries(fd, depth)
        # With fd still open, rmdir does not free the block, which can wait for the disk, under the parent's lock.
        os.rmdir(path, dir_fd=dir_fd)
    finally:
        os.close(fd)


def _remove_entries(dir_fd: int, depth: int) -> None:
    for entry in list(os.scandir(dir_fd)):
        if entry.is_dir(follow_symlinks=False):
            remove_directory(entry.name, dir_fd, depth + 1)
        else:
            os.unlink(entry.name, dir_fd=dir_fd)
