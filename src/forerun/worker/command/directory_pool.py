"""Clears the scratch directories of finished executions in the background, and reuses them."""

import asyncio
import itertools
import time
from pathlib import Path

from forerun.blocking import run_blocking
from forerun.worker.command.directory import ExecutionDirectory, remove_tree

_BATCH_INTERVAL_S = 0.05  # Each switch to a thread costs CPU time.
_IDLE_TIMEOUT_S = 0.5


class DirectoryPool:
    """Allocating inodes is the largest part of a short command's staging. An idle pool keeps no directory."""

    def __init__(self, root: Path) -> None:
        self._root = root
        self._numbers = itertools.count()
        self._finished: list[ExecutionDirectory] = []
        self._cleared: list[ExecutionDirectory] = []
        self._expires_at = 0.0
        self._task: asyncio.Task[None] | None = None

    def take_directory(self) -> ExecutionDirectory:
        return self._cleared.pop() if self._cleared else ExecutionDirectory(self._root / str(next(self._numbers)))

    def return_directory(self, directory: ExecutionDirectory) -> None:
        self._finished.append(directory)
        self._expires_at = time.monotonic() + _IDLE_TIMEOUT_S
        self._task = self._task or asyncio.create_task(self._maintain_directories())

    async def close(self) -> None:
        self._expires_at = 0
        if self._task is not None:
            await self._task

    async def _maintain_directories(self) -> None:
        while self._finished or self._cleared:
            await asyncio.sleep(_BATCH_INTERVAL_S)
            if self._finished:
                directories, self._finished = self._finished, []
                cleared = await run_blocking(_clear_directories, directories, True)
                self._cleared += cleared
            elif time.monotonic() >= self._expires_at:
                directories, self._cleared = self._cleared, []
                await run_blocking(_clear_directories, directories, False)
        self._task = None


def _clear_directories(directories: list[ExecutionDirectory], may_reuse: bool) -> list[ExecutionDirectory]:
    """Return the reusable ones of directories, and delete the others."""
    reusable = []
    for directory in directories:
        if may_reuse and directory.clear_for_reuse():
            reusable.append(directory)
        else:
            remove_tree(directory.root)
    return reusable
