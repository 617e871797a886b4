"""The TaskRunner for commands, which gives each execution a scratch directory."""

import asyncio
import itertools
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from pathlib import Path

from forerun.blocking import run_blocking
from forerun.net.messages import ErrorKind
from forerun.outputs import FileSet
from forerun.worker.command.directory import ExecutionDirectory, remove_tree
from forerun.worker.command.runner import CommandRunner
from forerun.worker.disk import Disk
from forerun.worker.request import ExecutionError, ExecutionRequest
from forerun.worker.runner import ProducedOutput

# Deleting a directory at once competes for the GIL with the staging and the launch of the slot's next execution.
_REMOVAL_DELAY_S = 0.01


class CommandTaskRunner:
    """Implements TaskRunner, with scratch directories below root."""

    def __init__(self, runner: CommandRunner, root: Path, disk: Disk) -> None:
        self._runner = runner
        self._root = root
        self._disk = disk
        self._execution_numbers = itertools.count()
        self._removals: set[asyncio.Task[None]] = set()

    @asynccontextmanager
    async def run_task(self, request: ExecutionRequest) -> AsyncIterator[ProducedOutput]:
        directory = ExecutionDirectory(self._root / str(next(self._execution_numbers)))
        try:
            files = await self._runner.run_command(request, directory)
            blob_paths = {file.digest: directory.get_output_path(file.digest) for file in files if file.data is None}
            yield ProducedOutput(FileSet(files, request.spec.id), blob_paths)
        except BaseException as error:
            await run_blocking(remove_tree, directory.root)  # Frees a full disk before the next execution starts.
            if isinstance(error, ExecutionError) and error.kind is ErrorKind.OUT_OF_SPACE:
                raise self._disk.build_full_error(str(error)) from error
            raise
        removal = asyncio.create_task(_remove_tree_after_delay(directory.root))
        self._removals.add(removal)
        removal.add_done_callback(self._removals.discard)

    async def close(self) -> None:
        await asyncio.gather(self._runner.close(), *self._removals)


async def _remove_tree_after_delay(path: Path) -> None:
    await asyncio.sleep(_REMOVAL_DELAY_S)
    await run_blocking(remove_tree, path)
