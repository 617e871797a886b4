"""Resolves the manifests of external directories, and keeps the most recently used ones decoded."""

import asyncio
from hashlib import sha256

from forerun.blocking import run_blocking
from forerun.job.format.spec import ExternalDirectory
from forerun.lru import LruCache
from forerun.messages.worker import ErrorKind
from forerun.worker.cache.blobs import BlobCache
from forerun.worker.command.layout import DirectoryLayout
from forerun.worker.request import ExecutionError

MAX_CACHED_FILE_COUNT = 250_000  # About 100 MB.


class ManifestCache:
    def __init__(self, cache: BlobCache) -> None:
        self._cache = cache
        self._manifests: LruCache[ExternalDirectory, DirectoryLayout] = LruCache(
            MAX_CACHED_FILE_COUNT, lambda layout: len(layout.files)
        )
        self._lock = asyncio.Lock()  # Concurrent executions decode a manifest once.

    async def load_layouts(self, directories: list[ExternalDirectory]) -> list[DirectoryLayout]:
        """The caller holds the manifests' blobs."""
        async with self._lock:
            return [await self._get_manifest(directory) for directory in directories]

    def clear(self) -> None:
        self._manifests.clear()

    async def _get_manifest(self, directory: ExternalDirectory) -> DirectoryLayout:
        if (manifest := self._manifests.get(directory)) is not None:
            return manifest
        blob = await run_blocking(self._cache.directory.get_path(directory.digest).read_bytes)
        if sha256(blob).digest() != directory.digest:
            self._cache.suspect_blobs([directory.digest])
            reason = f"the worker's copy of the manifest of directory {directory.name!r} was damaged"
            raise ExecutionError(ErrorKind.WORKER_FAULT, reason)
        manifest = self._manifests[directory] = await run_blocking(DirectoryLayout, directory, blob)
        return manifest
