"""Backups in a local directory."""

import os
from collections.abc import AsyncIterator, Collection, Mapping
from contextlib import asynccontextmanager
from hashlib import sha256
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
        self.name = str(root)
        self.root = root
        self._checked_digests: set[bytes] = set()

    @asynccontextmanager
    async def open_for_writing(self) -> AsyncIterator[None]:
        """Creates the directory if necessary, and refuses one that another backup writes."""
        self.root.mkdir(mode=0o700, parents=True, exist_ok=True)
        if not (self.root / "indexes").is_dir() and set(os.listdir(self.root)) - {"lost+found"}:
            raise InvalidInputError(f"{self.root} is neither empty nor a backup directory")
        for name in ("indexes", "blobs"):
            (self.root / name).mkdir(mode=0o700, exist_ok=True)
        with hold_lock_file(self.root / "lock", f"another backup is writing to {self.root}"):
            for prefix in range(256):
                self.get_path(bytes([prefix])).parent.mkdir(exist_ok=True)
            for path in [*self.root.glob("blobs/*/.partial-*"), *self.root.glob("indexes/.forerun-*.partial")]:
                path.unlink()  # Left by a backup that was killed.
            staged_paths = self.root.glob(f"blobs/*/{_STAGING_PREFIX}*")  # That backup's finished downloads.
            self._install_blobs({path: bytes.fromhex(path.name.removeprefix(_STAGING_PREFIX)) for path in staged_paths})
            yield

    async def list_numbers(self) -> list[int]:
        return sorted(int(path.name) for path in self.root.glob("indexes/*") if path.name.isdecimal())

    def get_path(self, digest: bytes) -> Path:
        return self.root / get_blob_path(digest)

    def get_staging_path(self, digest: bytes) -> Path:
        return self.get_path(digest).with_name(f"{_STAGING_PREFIX}{digest.hex()}")

    async def select_damaged(self, digests: Collection[bytes]) -> set[bytes]:
        """Hashes the files."""
        self._checked_digests.update(digests)
        expected_digests = {f"{self.root}/{get_blob_path(digest)}": digest for digest in digests}
        return {expected_digests[path] for path in await select_damaged_files(expected_digests)}

    async def select_present(self, digests: Collection[bytes]) -> set[bytes]:
        return {digest for digest in digests if self.get_path(digest).exists()}

    async def copy_blobs(
        self, digests: Collection[bytes], download_blobs: BlobDownloader, record: CopyRecorder
    ) -> None:
        async def install_blobs(paths: dict[Path, bytes]) -> None:
            await run_blocking(self._install_blobs, paths)
            for digest in paths.values():
                record(digest, self.get_path(digest).stat().st_size)

        for batch in split_batches(digests, _BLOBS_PER_FLUSH):
            paths = {self.get_staging_path(digest): digest for digest in batch}
            try:
                await download_blobs(paths)
            except BlobUnavailableError:
                await install_blobs({path: digest for path, digest in paths.items() if path.exists()})
                raise
            await install_blobs(paths)

    async def write_blob(self, data: bytes) -> bytes:
        if await self.select_damaged([digest := sha256(data).digest()]):
            self.get_staging_path(digest).write_bytes(data)
            await run_blocking(self._install_blobs, {self.get_staging_path(digest): digest})
        return digest

    async def read_blobs(self, digests: Collection[bytes]) -> list[bytes]:
        async with self.open_blobs(digests) as paths:
            return await run_blocking(lambda: [paths[digest].read_bytes() for digest in digests])

    async def split_blobs(self, digests: Collection[bytes]) -> list[list[bytes]]:
        return [list(digests)]

    @asynccontextmanager
    async def open_blobs(self, digests: Collection[bytes]) -> AsyncIterator[dict[bytes, Path]]:
        if damaged := await self.select_damaged(digests):
            raise DamagedBackupError(f"{self.get_path(min(damaged))} is missing or damaged")
        yield {digest: self.get_path(digest) for digest in digests}

    async def _read_index_file(self, path: str) -> bytes:
        try:
            return (self.root / path).read_bytes()
        except OSError as error:
            raise DamagedBackupError(f"cannot read {self.root / path}: {error.strerror}") from error

    async def _write_index_file(self, path: str, data: bytes) -> None:
        def write_file() -> None:
            # These include the blobs that a killed backup of an earlier release left unflushed.
            paths = list(filter(Path.is_file, map(self.get_path, self._checked_digests)))
            sync_paths({*paths, *(path.parent for path in paths), self.root / "blobs", self.root})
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
