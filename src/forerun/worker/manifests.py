"""Resolves the manifests of external directories, and keeps the most recently used ones decoded."""

import asyncio
from collections import OrderedDict
from hashlib import sha256

from forerun.blocking import run_blocking
from forerun.job.directories import DirectoryManifest, expand_directories, resolve_directory
from forerun.job.spec import CommandSpec, ExternalDirectory
from forerun.net.messages import ErrorKind
from forerun.worker.cache import BlobCache
from forerun.worker.request import ExecutionError

MAX_CACHED_FILE_COUNT = 250_000  # About 60 MB.


class ManifestCache:
    def __init__(self, cache: BlobCache) -> None:
        self._cache = cache
        self._manifests: OrderedDict[ExternalDirectory, DirectoryManifest] = OrderedDict()
        self._file_count = 0
        self._lock = asyncio.Lock()  # Concurrent executions decode a manifest once.

    async def expand_spec(self, spec: CommandSpec) -> CommandSpec:
        """Return spec with the entries of its directories in files. The caller holds the manifests' blobs."""
        async with self._lock:
            manifests = [await self._get_manifest(directory) for directory in spec.directories]
        return await run_blocking(expand_directories, spec, manifests)

    def clear(self) -> None:
        self._manifests.clear()
        self._file_count = 0

    async def _get_manifest(self, directory: ExternalDirectory) -> DirectoryManifest:
        if directory in self._manifests:
            self._manifests.move_to_end(directory)
            return self._manifests[directory]
        blob = await run_blocking(self._cache.directory.get_path(directory.digest).read_bytes)
        if sha256(blob).digest() != directory.digest:
            self._cache.suspect_blobs([directory.digest])
            reason = f"the worker's copy of the manifest of directory {directory.name!r} was damaged"
            raise ExecutionError(ErrorKind.WORKER_FAULT, reason)
        manifest = self._manifests[directory] = await run_blocking(resolve_directory, directory, blob)
        self._file_count += len(manifest.files)
        while self._file_count > MAX_CACHED_FILE_COUNT:
            self._file_count -= len(self._manifests.popitem(last=False)[1].files)
        return manifest
