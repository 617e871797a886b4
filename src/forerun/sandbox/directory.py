"""Creates and deletes scratch directories."""

import fcntl
import os
import subprocess
from contextlib import suppress
from pathlib import Path

from forerun.sandbox.process_tree import BLOCK_BYTES
from forerun.sandbox.trees import read_inode_flags, remove_directory

_FS_IOC_SETFLAGS, _FS_TOPDIR_FL = 0x4008_6602, 0x2_0000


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
        fcntl.ioctl(fd, _FS_IOC_SETFLAGS, (read_inode_flags(fd) | _FS_TOPDIR_FL).to_bytes(4, "little"))
    finally:
        os.close(fd)


def measure_tree(path: Path) -> tuple[int, int]:
    """Return the allocated bytes and the number of the entries below path. Unreadable directories are skipped."""
    byte_count = entry_count = 0
    pending = [str(path)]
    while pending:
        with suppress(OSError), os.scandir(pending.pop()) as entries:
            for entry in entries:
                byte_count += entry.stat(follow_symlinks=False).st_blocks * BLOCK_BYTES
                entry_count += 1
                pending += [entry.path] if entry.is_dir(follow_symlinks=False) else []
    return byte_count, entry_count


def remove_tree(path: Path) -> None:
    """Delete path, whatever permissions and nesting depth a command left in it. Symbolic links are not followed."""
    try:
        remove_directory(str(path))
    except (OSError, RecursionError):
        for arguments in (["chmod", "-Rf", "u+rwX"], ["rm", "-rf"]) if os.path.lexists(path) else ():
            subprocess.run([*arguments, "--", path], check=False)
