"""The TaskRunner for commands, which gives each execution a scratch directory."""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from pathlib import Path

from forerun.blocking import run_blocking
from forerun.messages.worker import ErrorKind
from forerun.outputs import FileSet
from forerun.worker.cache.blobs import BlobCache
from forerun.worker.command.directory import remove_tree
from forerun.worker.command.directory_pool import DirectoryPool
from forerun.worker.command.runner import CommandRunner
from forerun.worker.command.shared_files import SharedFiles
from forerun.worker.command.stored_trees import StoredTreeCache
from forerun.worker.mounts.host_programs import HostPrograms
from forerun.worker.request import ExecutionError, ExecutionRequest
from forerun.worker.runner import ProducedOutput

_SHARED_FILES_INTERVAL_S = 0.5
_UNPACKED_SIZE_FACTOR = 4  # The compressed layers, and their content.


class CommandTaskRunner:
    """Implements TaskRunner, with scratch directories below root."""

    def __init__(self, cache: BlobCache, host_programs: HostPrograms, private_paths: list[Path], root: Path) -> None:
        self._shared_files = SharedFiles(cache.directory, cache.packs, root)
        self._runner = CommandRunner(self._shared_files, host_programs, private_paths)
        self.startup_window = self._runner.startup_window
        self.stored_trees = StoredTreeCache(self._shared_files)
        self._directories = DirectoryPool(root)
        self._cache = cache
        self._shared_files_task: asyncio.Task[None] | None = None

    @asynccontextmanager
    async def run_task(self, request: ExecutionRequest) -> AsyncIterator[ProducedOutput]:
        directory = self._directories.take_directory()
        try:
            if (image := request.settings.image) and not self._shared_files.has_unpacked_blob(image.digest):
                async with self._cache.reserve_space(image.size * _UNPACKED_SIZE_FACTOR):
                    pass  # Once the image is unpacked, the cache's budget follows the free space.
            files, record = await self._runner.run_command(request, directory)
            blob_paths = {file.digest: directory.get_output_path(file.digest) for file in files if file.data is None}
            yield ProducedOutput(FileSet(files, request.spec.id), blob_paths, record)
        except BaseException as error:
            await run_blocking(remove_tree, directory.root)  # Frees a full disk before the next execution starts.
            if isinstance(error, ExecutionError) and error.kind is ErrorKind.OUT_OF_SPACE:
                await run_blocking(self._shared_files.remove_idle_directories, True)
                raise self._cache.disk.build_full_error(str(error)) from error
            raise
        finally:
            if self._shared_files.has_directories and self._shared_files_task is None:
                self._shared_files_task = asyncio.create_task(self._expire_shared_files())
        self._directories.return_directory(directory)

    async def close(self) -> None:
        if self._shared_files_task is not None:
            self._shared_files_task.cancel()
            await asyncio.wait([self._shared_files_task])
        await asyncio.gather(self._runner.close(), self._directories.close())
        await run_blocking(self._shared_files.remove_idle_directories, True)

    async def _expire_shared_files(self) -> None:
        while self._shared_files.has_directories:
            await asyncio.sleep(_SHARED_FILES_INTERVAL_S)
            await run_blocking(self._shared_files.remove_idle_directories, False)
        self._shared_files_task = None
