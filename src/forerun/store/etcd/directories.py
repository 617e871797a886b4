"""The data directories of a store's etcd member. They are only ever handled whole. Every method blocks."""

import os
import shutil
import subprocess
import tempfile
from pathlib import Path

from forerun.atomic import sync_path
from forerun.blobs.files import DiskFullError

_MEMBER_BYTES = 128_000_000  # etcd preallocates two WAL segments.
MIN_ETCD_FREE_BYTES = 160 << 20
_MIN_ETCD_FREE_INODES = 64
_MEMORY_ROOT = Path("/dev/shm")
# Frees the memory when its stdin closes, which it does even if the store is killed.
_REMOVER_COMMAND = "/bin/sh", "-c", 'read -r _; exec rm -rf -- "$0" 2>/dev/null'


def _has_room(directory: Path) -> bool:
    status = os.statvfs(directory)  # f_files is 0 if the file system allocates inodes on demand.
    has_inodes = not status.f_files or status.f_favail >= _MIN_ETCD_FREE_INODES
    return has_inodes and status.f_bavail * status.f_frsize >= MIN_ETCD_FREE_BYTES


class MemberDirectories:
    def __init__(self, data_dir: Path) -> None:
        self._root = data_dir / "etcd"
        self._retired_root = data_dir / "etcd-before-upgrade"
        self._remover: subprocess.Popen[bytes] | None = None

    def allocate_directory(self) -> Path:
        """Return a path for etcd to create. It replaces the previous member's directory, which nothing reads.

        It is in memory if the disk has no room, because `delete` needs etcd too.
        """
        self._delete_directory()
        if self._remover:
            self._remover.communicate()
            self._remover = None
        status = self._root.parent.stat()
        prefix = f"forerun-etcd-{status.st_dev}-{status.st_ino}-"
        for path in _MEMORY_ROOT.glob(f"{prefix}*"):  # A service manager may have killed the remover too.
            shutil.rmtree(path, ignore_errors=True)
        if _has_room(self._root.parent):
            self._root.mkdir(mode=0o700, exist_ok=True)
            return self._root / "current"
        if not _has_room(_MEMORY_ROOT):
            raise DiskFullError(
                f"disk full: etcd needs {MIN_ETCD_FREE_BYTES} free bytes in {self._root} or {_MEMORY_ROOT}"
            )
        parent = tempfile.mkdtemp(prefix=prefix, dir=_MEMORY_ROOT)
        self._remover = subprocess.Popen([*_REMOVER_COMMAND, parent], stdin=subprocess.PIPE, start_new_session=True)
        return Path(parent, "current")

    def vacate_full_disk(self) -> None:
        """Call this before the store's first write, because its data directory may have no spare files yet."""
        if not _has_room(self._root.parent):
            self._delete_directory()

    def _delete_directory(self) -> None:
        if (self._root / "current").exists():
            shutil.rmtree(self._root / "current")

    def get_vacated_bytes(self) -> int:
        """Return the disk space that the member has given up by moving to memory."""
        return _MEMBER_BYTES if self._root.exists() and not (self._root / "current").exists() else 0

    def copy_directory(self, source: Path) -> Path:
        return shutil.copytree(source, self.allocate_directory())

    def list_legacy_directories(self) -> list[Path]:
        """Return the numbered directories in which stores without a record file kept the records, newest first."""
        paths = [path for path in self._root.glob("*") if path.name.isdecimal()]
        return sorted(paths, key=lambda path: int(path.name), reverse=True)

    def retire_legacy_directories(self) -> None:
        for directory in self.list_legacy_directories():
            self._retired_root.mkdir(mode=0o700, exist_ok=True)
            directory.rename(tempfile.mkdtemp(prefix=f"{directory.name}-", dir=self._retired_root))
            sync_path(self._root)
