"""Reads the mount table. Paths have no symbolic links, and the root directory is b"". All functions block."""

import os
import re
import select
import threading
from collections.abc import Iterator
from typing import NamedTuple

from forerun.trees.manifest import is_below

# Only this kernel writes to these filesystems, so inotify sees their changes.
LOCAL_FILESYSTEMS = frozenset(
    ("ext2", "ext3", "ext4", "xfs", "btrfs", "zfs", "f2fs", "bcachefs", "tmpfs", "ramfs", "overlay")
)
# Reproducible images give different files equal inodes and timestamps, so a digest lasts only until a mount.
IMAGE_FILESYSTEMS = frozenset(("squashfs", "erofs", "iso9660"))

_ESCAPE_PATTERN = re.compile(rb"\\([0-7]{3})")


class Filesystem(NamedTuple):
    device: bytes
    source: bytes  # The directory of the filesystem that is mounted.
    point: bytes
    type: str


class MountTable:
    """Thread-safe."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._file = open("/proc/self/mountinfo", "rb", buffering=0)  # noqa: SIM115
        self._poller = select.poll()
        self._poller.register(self._file, select.POLLPRI)
        self._token = os.urandom(8)

    def read_token(self) -> bytes:
        """Return random bytes that stay equal until any filesystem is mounted or unmounted."""
        with self._lock:
            if self._file.closed or self._poller.poll(0):
                self._token = os.urandom(8)
            return self._token

    def close(self) -> None:
        with self._lock:
            self._file.close()


def read_filesystems() -> list[Filesystem]:
    """Return the mounts that no later one on the same point covers."""
    filesystems = {}
    with open("/proc/self/mountinfo", "rb") as file:
        for line in file:
            fields = (_ESCAPE_PATTERN.sub(lambda match: bytes([int(match[1], 8)]), each) for each in line.split()[2:5])
            device, source, point = (each.rstrip(b"/") for each in fields)
            filesystems[point] = Filesystem(device, source, point, line.partition(b" - ")[2].split()[0].decode())
    return list(filesystems.values())


def list_filesystems(path: bytes, filesystems: list[Filesystem]) -> list[Filesystem]:
    """Return the filesystem that holds path, as if only path were mounted, and those below it."""
    holders = (each for each in filesystems if is_below(path, each.point))
    device, source, point, name = max(holders, key=lambda each: each.point, default=Filesystem(b"", b"", b"", ""))
    inner = (each for each in filesystems if each.point.startswith(path + b"/"))
    return [Filesystem(device, source + path.removeprefix(point), path, name), *inner]


def list_aliases(path: bytes, filesystems: list[Filesystem]) -> Iterator[bytes]:
    """Yield path, and where bind mounts show it or a part of it."""
    yield path
    device, source, _, _ = list_filesystems(path, filesystems)[0]
    for each in filesystems:
        if each.device == device and is_below(source, each.source):
            yield each.point + source.removeprefix(each.source)
        elif each.device == device and is_below(each.source, source):
            yield each.point
