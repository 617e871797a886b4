"""Backups in a local directory."""

import os
from collections.abc import AsyncIterator, Collection, Mapping
from contextlib import asynccontextmanager, suppress
from pathlib import Path

from forerun.atomic import open_atomically, sync_paths
from forerun.blobs.checks import select_damaged_files
from forerun.blocking import run_blocking
from forerun.concurrency import split_batches
from forerun.errors import BlobUnavailableError, InvalidInputError
from forerun.locks import hold_lock_file
from forerun.sink.backup_archive import BackupArchive, DamagedBackupError, get_blob_path
from forerun.sink.downloads import BlobDownloader, CopyRecorder

_STAGING_PREFIX = ".unflushed-"
_BLOBS_PER_FLUSH = 1000


class BackupDirectory(BackupArchive):
    def __init__(self, root: Path) -> None:
        super().__init__(str(root))
        self.root = root
        self._counted_paths: set[Path] = set()  # Of the files that a killed backup may have left unflushed.

    @asynccontextmanager
    async def open_for_writing(self) -> AsyncIterator[None]:
        """Creates the directory if necessary, and refuses one that another backup writes."""
        self.root.mkdir(mode=0o700, parents=True, exist_ok=True)
        if not (self.root / "indexes").is_dir() and set(os.listdir(self.root)) - {"lost+found"}:
            raise InvalidInputError(f"{self.root} is neither empty nor a backup directory")
        for name in ("indexes", "blobs", "packs"):
            (self.root / name).mkdir(mode=0o700, exist_ok=True)
        with hold_lock_file(self.root / "lock", f"another backup is writing to {self.root}"):
            for prefix in range(256):
                self.get_path(bytes([prefix])).parent.mkdir(exist_ok=True)
            for path in [*self.root.glob("blobs/*/.partial-*"), *self._list_partial_files()]:
                path.unlink()  # Left by a backup that was killed.
            staged_paths = self.root.glob(f"blobs/*/{_STAGING_PREFIX}*")  # That backup's finished downloads.
            self._install_blobs({path: bytes.fromhex(path.name.removeprefix(_STAGING_PREFIX)) for path in staged_paths})
            self.is_writing = True
            yield

    async def list_numbers(self) -> list[int]:
        return sorted(int(path.name) for path in self.root.glob("indexes/*") if path.name.isdecimal())

    def get_path(self, digest: bytes) -> Path:
        return self.root / get_blob_path(digest)

    def get_staging_path(self, digest: bytes) -> Path:
        return self.get_path(digest).with_name(f"{_STAGING_PREFIX}{digest.hex()}")

    async def list_files(self, directory: str) -> list[str]:
        paths = sorted(self.root.glob(f"{directory}/*"), key=lambda path: -path.lstat().st_mtime_ns)
        return [path.name for path in paths]

    async def read_file(self, path: str, is_required: bool = True) -> bytes:
        try:
            data = await run_blocking((self.root / path).read_bytes)
        except OSError:
            return b""
        self.hashed_bytes += len(data)
        self._counted_paths.add(self.root / path)
        return data

    async def write_file(self, path: str, data: bytes) -> None:
        def write_data() -> None:
            (self.root / path).parent.mkdir(mode=0o700, exist_ok=True)
            with open_atomically(self.root / path) as file:
                file.write(data)

        await run_blocking(write_data)

    async def measure_blobs(self, digests: Collection[bytes]) -> dict[bytes, int]:
        sizes = {}
        for digest in digests:
            with suppress(OSError):
                sizes[digest] = os.stat(f"{self.root}/{get_blob_path(digest)}").st_size
        return sizes

    async def copy_blobs(
        self, digests: Collection[bytes], download_blobs: BlobDownloader, record: CopyRecorder
    ) -> None:
        async def install_blobs(paths: dict[Path, bytes]) -> None:
            await run_blocking(self._install_blobs, paths)
            self.intact_digests.update(paths.values())
            for digest in paths.values():
                self._counted_paths.add(self.get_path(digest).parent)
                record(digest, self.get_path(digest).stat().st_size)

        for batch in split_batches(digests, _BLOBS_PER_FLUSH):
            paths = {self.get_staging_path(digest): digest for digest in batch}
            try:
                await download_blobs(paths)
            except BlobUnavailableError:
                await install_blobs({path: digest for path, digest in paths.items() if path.exists()})
                raise
            await install_blobs(paths)

    async def read_blobs(self, digests: Collection[bytes]) -> list[bytes]:
        async with self.open_blobs(digests) as paths:
            return await run_blocking(lambda: [paths[digest].read_bytes() for digest in digests])

    async def split_blobs(self, digests: Collection[bytes]) -> list[list[bytes]]:
        return [list(digests)]

    @asynccontextmanager
    async def open_blobs(self, digests: Collection[bytes]) -> AsyncIterator[dict[bytes, Path]]:
        if damaged := await self.select_damaged(digests):
            raise self._create_damage_error(min(damaged))
        yield {digest: self.get_path(digest) for digest in digests}

    async def _hash_blobs(self, digests: Collection[bytes]) -> set[bytes]:
        sizes = await self.measure_blobs(digests)
        self.hashed_bytes += sum(sizes.values())
        paths = {f"{self.root}/{get_blob_path(digest)}": digest for digest in sizes}
        intact_paths = paths.keys() - await select_damaged_files(paths)
        self._counted_paths.update(map(Path, intact_paths) if self.is_writing else ())
        return {paths[path] for path in intact_paths}

    def _list_partial_files(self) -> list[Path]:
        directories = ".", "indexes", "blobs/*", "packs/*"
        return [path for each in directories for path in self.root.glob(f"{each}/.forerun-*.partial")]

    async def _read_index_file(self, path: str) -> bytes:
        try:
            return (self.root / path).read_bytes()
        except OSError as error:
            raise DamagedBackupError(f"cannot read {self.root / path}: {error.strerror}") from error

    async def _write_index_file(self, path: str, data: bytes) -> None:
        def write_file() -> None:
            paths = self._counted_paths
            sync_paths({*paths, *(path.parent for path in paths), self.root / "blobs", self.root / "packs", self.root})
            with open_atomically(self.root / path) as file:
                file.write(data)

        await run_blocking(write_file)

    def _install_blobs(self, digests: Mapping[Path, bytes]) -> None:
        """Flush staged blobs, and then name them. After a failed flush, only the page cache may have their content."""
        try:
            sync_paths(digests)
        except OSError:
            for path in digests:
                path.unlink(missing_ok=True)
            raise
        for path, digest in digests.items():
            path.replace(self.get_path(digest))
