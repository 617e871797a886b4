"""The data directories of a store's etcd member. They are only ever handled whole. Every method blocks."""

import shutil
import tempfile
from pathlib import Path

from forerun.atomic import sync_path
from forerun.blobs.files import DiskFullError

# etcd preallocates two WAL segments of 64 MB.
MIN_FREE_BYTES = 160 << 20


class MemberDirectories:
    def __init__(self, data_dir: Path) -> None:
        self._root = data_dir / "etcd"
        self._retired_root = data_dir / "etcd-before-upgrade"

    def allocate_directory(self) -> Path:
        """Return a path for etcd to create. It replaces the previous member's directory, which nothing reads."""
        directory = self._root / "current"
        self._root.mkdir(mode=0o700, exist_ok=True)
        if directory.exists():
            shutil.rmtree(directory)
        if (free_bytes := shutil.disk_usage(self._root).free) < MIN_FREE_BYTES:
            raise DiskFullError(f"disk full: {self._root} has {free_bytes} free bytes; etcd needs {MIN_FREE_BYTES}")
        return directory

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
