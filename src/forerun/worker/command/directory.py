"""Creates and deletes scratch directories."""

import fcntl
import os
import stat
import struct
import subprocess
from contextlib import suppress
from pathlib import Path

from forerun.worker.command.launcher.trees import remove_directory

_FS_IOC_GETFLAGS, _FS_IOC_SETFLAGS, _FS_TOPDIR_FL = 0x8008_6601, 0x4008_6602, 0x2_0000
_FLAGS = struct.Struct("I")


def create_scratch_root(path: Path) -> None:
    """Create an empty directory that passes neither a group nor an ACL on to the files below it."""
    remove_tree(path)
    with suppress(OSError):  # A worker with a full disk still serves its blobs.
        path.mkdir()
        path.chmod(0o700)
        os.removexattr(path, "system.posix_acl_default")
    with suppress(OSError):
        _spread_subdirectories(path)


def _spread_subdirectories(path: Path) -> None:
    """Like `chattr +T`. Otherwise ext4 allocates the inodes of all executions in one block group."""
    fd = os.open(path, os.O_RDONLY)
    try:
        (flags,) = _FLAGS.unpack(fcntl.ioctl(fd, _FS_IOC_GETFLAGS, _FLAGS.pack(0)))
        fcntl.ioctl(fd, _FS_IOC_SETFLAGS, _FLAGS.pack(flags | _FS_TOPDIR_FL))
    finally:
        os.close(fd)


def truncate_files(directory: Path) -> None:
    """Free the space of a confined command's files. Its overlay would keep deleted ones until it is unmounted."""
    for parent, _, names in os.walk(directory):
        for name in names:
            with suppress(OSError):
                if stat.S_ISREG(os.lstat(path := f"{parent}/{name}").st_mode):
                    os.truncate(path, 0)


def remove_unlocked_trees(root: Path, names: set[str]) -> set[str]:
    """Delete those of names that are left in root, except the ones that a supervisor has locked, which are returned.

    If two processes delete one tree, rmdir spins with its parent locked while the other process frees a child's block.
    """
    locked_names = set()
    with suppress(OSError):
        for name in names.intersection(os.listdir(root)):
            if _is_locked(root / name):
                locked_names.add(name)
            else:
                remove_tree(root / name)
    return locked_names


def _is_locked(path: Path) -> bool:
    try:
        fd = os.open(path, os.O_RDONLY)
        try:
            fcntl.flock(fd, fcntl.LOCK_EX | fcntl.LOCK_NB)
        finally:
            os.close(fd)
    except OSError as error:
        return isinstance(error, BlockingIOError)
    return False


def remove_tree(path: Path) -> None:
    """Delete path, whatever permissions and nesting depth a command left in it. Symbolic links are not followed."""
    try:
        remove_directory(str(path))
    except (OSError, RecursionError):
        for arguments in (["chmod", "-Rf", "u+rwX"], ["rm", "-rf"]) if os.path.lexists(path) else ():
            subprocess.run([*arguments, "--", path], check=False)
