"""Decides how the files of an execution get from the cache into its directory. See journal/real-directory.md.

Whatever the method, the command sees private regular files with one link each, on one writable mount.
"""

import os
import stat
from collections.abc import Callable, Hashable, Iterable
from contextlib import AbstractAsyncContextManager, AsyncExitStack
from enum import StrEnum
from itertools import chain
from typing import NamedTuple

from msgspec.structs import replace

from forerun.blocking import raise_if_cancelled, run_blocking
from forerun.job.format.directories import resolve_mtimes
from forerun.job.format.paths import INPUTS_DIRECTORY
from forerun.job.format.spec import CommandSpec, ExternalFile
from forerun.messages.worker import ErrorKind
from forerun.outputs import FileSet
from forerun.worker.cache.blobs import MAX_FILES_ON_LOOP, BlobCache
from forerun.worker.cache.disk import MOUNT_REMEDY
from forerun.worker.command.launcher.protocol import Entry
from forerun.worker.command.launcher.trees import MIN_LAYER_BYTES, create_tree, date_entries, write_file
from forerun.worker.command.layout import (
    DIRECTORY_MODE,
    DirectoryLayout,
    StagedFile,
    add_parents,
    list_external_files,
    list_input_files,
    wait_until_past,
)
from forerun.worker.command.shared_trees import SharedTree, SharedTrees
from forerun.worker.request import ExecutionError, ExecutionRequest

# Relative to the staged root.
TASK_DIRECTORY = "forerun"
WORKING_DIRECTORY = f"{TASK_DIRECTORY}/work"

MAX_LAYER_COUNT = 64  # A lookup visits every layer. Further inputs share the last one.

HoldFiles = Callable[[ExecutionRequest, list[ExternalFile]], AbstractAsyncContextManager[object]]


class StagingMethod(StrEnum):
    """In order of preference."""

    REFLINK = "reflink"  # Images and directories of many files are layers of an overlay. Large files are reflinks.
    OVERLAY = "overlay"  # Likewise, but large files are layers too.
    COPY = "copy"  # The root is a plain directory, with a copy or a reflink of each file.

    @property
    def has_overlay(self) -> bool:
        return self is not StagingMethod.COPY

    def shares_small_files(self, layout: DirectoryLayout) -> bool:
        return self.has_overlay and layout.has_many_files

    def list_sources(self, layout: DirectoryLayout) -> list[ExternalFile]:
        """Return the blobs that an execution must hold for a directory. A shared tree needs the small ones once."""
        small_sources = [] if self.shares_small_files(layout) else layout.small_sources
        return [layout.directory.manifest_file, *layout.large_sources, *small_sources]


class _Layer(NamedTuple):
    key: Hashable
    files: list[StagedFile]
    digests: list[bytes]  # Of the held blobs on which its tree depends.
    small_sources: list[ExternalFile]  # Held only while its tree is built.


class Stager:
    """Turns the files of one worker's executions into the entries and layers of their Launch."""

    def __init__(self, cache: BlobCache, trees: SharedTrees, hold_files: HoldFiles) -> None:
        self._cache = cache
        self._trees = trees
        self._hold_files = hold_files
        self._blob_prefix = f"{cache.directory.root}/"

    async def stage_files(
        self, request: ExecutionRequest, layouts: list[DirectoryLayout], method: StagingMethod, holds: AsyncExitStack
    ) -> tuple[list[Entry], list[str]]:
        """The caller holds the request's blobs and method.list_sources, and keeps holds open during the execution."""
        spec = request.spec
        assert isinstance(spec, CommandSpec)
        inputs = [value for value in request.inputs if isinstance(value, FileSet)]
        assert len(inputs) == len(request.inputs), "every input of a command must be a FileSet"

        def divide_files() -> tuple[list[StagedFile], list[_Layer], int]:
            files = list_external_files(spec.files, resolve_mtimes(spec))
            latest_ns = max([*(each.mtime_ns for each in files), *(each.latest_mtime_ns for each in layouts), 0])
            files += (input_files := list_input_files(list(map(self._correct_sizes, inputs)), request, latest_ns))
            if request.omits_all_inputs:
                files.append(StagedFile(INPUTS_DIRECTORY, DIRECTORY_MODE, round(request.submitted_at * 1e9)))
            return *_divide_files(files, layouts, method), max((each.mtime_ns for each in input_files), default=0)

        file_count = len(spec.files) + sum(len(each.files) + 1 for each in inputs)
        file_count += sum(len(each.other_files) for each in layouts if not method.shares_small_files(each))
        is_small = file_count <= MAX_FILES_ON_LOOP
        files, layers, latest_input_ns = divide_files() if is_small else await run_blocking(divide_files)
        await wait_until_past(latest_input_ns)
        if is_small and not any(file.digest in self._cache.packs for file in files):
            entries = self._list_entries(files)
        else:
            entries = await run_blocking(self._list_entries, files)
        if method is not StagingMethod.REFLINK:
            await self._make_room(files)
        return entries, [await self._hold_layer(request, layer, holds) for layer in layers]

    def _correct_sizes(self, file_set: FileSet) -> FileSet:
        """Sizes decide times, and no digest covers the ones that the producer reported."""
        get_size = self._cache.blobs.get_size
        return replace(file_set, files=[replace(file, size=get_size(file.digest)) for file in file_set.files])

    async def _make_room(self, copied_files: list[StagedFile]) -> None:
        if (size := sum(file.size for file in copied_files)) >= MIN_LAYER_BYTES:
            async with self._cache.reserve_space(size):  # Once they are copied, the budget follows the free space.
                await self._cache.disk.wait_for_space(size)
                self._cache.disk.check_space(f"copies of the task's files ({MOUNT_REMEDY})", size)

    async def _hold_layer(self, request: ExecutionRequest, layer: _Layer, holds: AsyncExitStack) -> str:
        async def build_tree(tree: SharedTree) -> None:
            async with self._hold_files(request, layer.small_sources):
                await run_blocking(self._create_layer, tree, layer.files)

        return (await self._trees.hold_tree(layer.key, layer.digests, build_tree, holds)).name

    def _create_layer(self, tree: SharedTree, files: list[StagedFile]) -> None:
        """A large blob's own file moves into the first tree that needs it. Other trees get copies."""
        files = add_parents(files)
        small_entries = self._list_entries(file for file in files if not file.is_large)
        create_tree(str(tree.path), [(TASK_DIRECTORY, DIRECTORY_MODE, b"", None), *small_entries], raise_if_cancelled)
        large_files = [file for file in files if file.is_large]
        large_entries = self._list_entries(large_files)
        for file, (name, mode, blob_path, _) in zip(large_files, large_entries, strict=True):
            path = f"{tree.path}/{name}"
            if not self._trees.borrow_file(tree, file.digest, path, file.mtime_ns):
                write_file(path, blob_path, raise_if_cancelled)
            os.chmod(path, stat.S_IMODE(mode))
        date_entries(str(tree.path), large_entries + [each for each in small_entries if stat.S_ISDIR(each[1])])

    def _list_entries(self, files: Iterable[StagedFile]) -> list[Entry]:
        """Blocks if a file is packed."""
        return [
            (f"{WORKING_DIRECTORY}/{file.name}".removesuffix("/"), file.mode, self._get_content(file), file.mtime_ns)
            for file in files
        ]

    def _get_content(self, file: StagedFile) -> bytes | str:
        if file.data is not None:
            return file.data
        if self._cache.directory.contains_blobs([file.digest]):
            return self._blob_prefix + file.digest.hex()
        if (data := self._cache.packs.read_blob(file.digest)) is None:
            raise ExecutionError(ErrorKind.WORKER_FAULT, f"the worker's copy of {file.name!r} is damaged")
        return data


def _divide_files(
    files: list[StagedFile], layouts: list[DirectoryLayout], method: StagingMethod
) -> tuple[list[StagedFile], list[_Layer]]:
    """Return what is private to the execution, parents first, and the layers that it shares, from the top."""
    if not method.has_overlay:
        return add_parents(chain(files, *(each.other_files + each.large_files for each in layouts))), []
    layers = []
    for layout in layouts:
        if layout.has_many_files:
            files.append(layout.root)
            layers.append(_Layer(layout.directory, layout.other_files, [layout.directory.digest], layout.small_sources))
        else:
            files += layout.other_files
        if method is StagingMethod.REFLINK:
            files += layout.large_files + layout.large_parents
        elif layout.large_files:
            files += layout.large_parents
            digests = [file.digest for file in layout.large_files]
            layers.append(_Layer((layout.directory, "large"), layout.large_files, digests, []))
    shared_files = {file for file in files if file.is_large and method is StagingMethod.OVERLAY}
    for file in sorted(shared_files, key=lambda file: (-file.size, file.name)):
        layers.append(_Layer(file, [file], [file.digest], []))
    if len(layers) > MAX_LAYER_COUNT:
        keys, *columns = zip(*layers[MAX_LAYER_COUNT - 1 :], strict=True)
        layers[MAX_LAYER_COUNT - 1 :] = [_Layer(keys, *(list(chain.from_iterable(each)) for each in columns))]
    return [file for file in add_parents(files) if file not in shared_files], layers
