"""Decides how the files of an execution get from the cache into its directory. See journal/shared-inputs.md.

Whatever the method, the command sees private regular files with one link each, on one writable mount.
"""

import asyncio
import os
import stat
from collections.abc import Hashable, Iterable
from contextlib import AsyncExitStack, ExitStack
from enum import StrEnum
from itertools import chain
from typing import NamedTuple

from msgspec.structs import replace

from forerun.blocking import raise_if_cancelled, run_blocking
from forerun.job.format.directories import resolve_mtimes
from forerun.job.format.paths import INPUTS_DIRECTORY, iterate_ancestors
from forerun.job.format.spec import CommandSpec
from forerun.messages.worker import ErrorKind
from forerun.outputs import FileSet
from forerun.sandbox.protocol import Entry
from forerun.sandbox.trees import (
    MAX_COPY_FRACTION,
    MIN_LAYER_BYTES,
    OPAQUE_DIRECTORY,
    create_tree,
    date_entries,
    write_file,
)
from forerun.worker.cache.blobs import MAX_FILES_ON_LOOP, BlobCache
from forerun.worker.cache.disk import MOUNT_REMEDY
from forerun.worker.command.copy_policy import CopyPolicy
from forerun.worker.command.external_keys import KeyFilter
from forerun.worker.command.layout import (
    DIRECTORY_MODE,
    DirectoryLayout,
    StagedFile,
    add_input_files,
    add_links,
    add_parents,
    list_external_files,
    wait_until_past,
)
from forerun.worker.command.shared_trees import SharedTree, SharedTrees
from forerun.worker.request import ExecutionError, ExecutionRequest, Slot

# Relative to the staged root.
TASK_DIRECTORY = "forerun"
WORKING_DIRECTORY = f"{TASK_DIRECTORY}/work"

MAX_LAYER_COUNT = 64  # A lookup visits every layer. Further inputs share the last one.
_SPACE_POLL_INTERVAL_S = 0.1


class StagingMethod(StrEnum):
    """In order of preference."""

    REFLINK = "reflink"  # With large files, the root is an overlay whose layers share them. A copy of one is a reflink.
    OVERLAY = "overlay"  # Likewise, but copies take space.
    COPY = "copy"  # The root is a plain directory, with a copy or a reflink of each file.

    @property
    def has_overlay(self) -> bool:
        return self is not StagingMethod.COPY


class _Layer(NamedTuple):
    key: Hashable
    files: list[StagedFile]

    @property
    def size(self) -> int:
        return sum(file.size for file in self.files)


class Staging(NamedTuple):
    """The fields of a Launch with the same names."""

    entries: list[Entry]
    layers: list[str]
    shared_paths: tuple[str, ...] = ()
    digests: tuple[tuple[str, bytes], ...] = ()


class Stager:
    """Turns the files of one worker's executions into the entries and layers of their Launch."""

    def __init__(self, cache: BlobCache, trees: SharedTrees, cluster_id: str) -> None:
        self._key_filter = KeyFilter(cache.directory, cluster_id)
        self._cache = cache
        self._trees = trees
        self._blob_prefix = f"{cache.directory.root}/"
        self._copied_bytes = 0  # Of the optional copies of present executions, which may not be written yet.
        self._admitted_bytes = 0  # Of all copies of present executions.
        self._unwritten_bytes = 0  # The part of _admitted_bytes that the free space may not reflect yet.

    async def stage_files(
        self,
        request: ExecutionRequest,
        layouts: list[DirectoryLayout],
        method: StagingMethod,
        policy: CopyPolicy,
        holds: AsyncExitStack,
        preparation: ExitStack,
    ) -> Staging:
        """The caller holds the blobs of request and layouts, and keeps holds open during the execution.

        It closes preparation once the entries are written.
        """
        spec = request.spec
        assert isinstance(spec, CommandSpec)
        inputs = [value for value in request.inputs if isinstance(value, FileSet)]
        assert len(inputs) == len(request.inputs), "every input of a command must be a FileSet"

        def list_files() -> tuple[list[StagedFile], list[_Layer], int]:
            files, dated_layouts, latest_input_ns = add_input_files(
                list_external_files(spec.files, resolve_mtimes(spec)),
                layouts,
                list(map(self._correct_sizes, inputs)),
                request,
            )
            if request.omits_all_inputs:
                files.append(StagedFile(INPUTS_DIRECTORY, DIRECTORY_MODE, round(request.submitted_at * 1e9)))
            if spec.links:
                files = add_links(files, spec.links, latest_input_ns or round(request.submitted_at * 1e9))
            layers = _list_layers(files, dated_layouts) if method.has_overlay else []
            return add_parents(chain(files, *(each.files for each in dated_layouts))), layers, latest_input_ns

        file_count = len(spec.files) + len(spec.links) + sum(len(each.files) + 1 for each in inputs)
        is_small = file_count + sum(len(each.files) for each in layouts) <= MAX_FILES_ON_LOOP
        files, layers, latest_input_ns = list_files() if is_small else await run_blocking(list_files)
        files = await self._key_filter.remove_keys(files, spec.declared_files)
        # What leaves through the network does so before an audit could notice that this worker's disk has damaged it.
        digests = tuple((_get_path(file), file.digest) for file in files if file.digest) if spec.network else ()
        await wait_until_past(latest_input_ns)
        shared_files = {file for layer in layers for file in layer.files if _get_path(file) not in policy.changed_paths}
        optional_copies = self._select_optional_copies(shared_files, method, policy, holds)
        policy.set_optional_copies(bool(optional_copies))
        shared_files -= optional_copies
        layers = [layer for layer in layers if not shared_files.isdisjoint(layer.files)]
        if shared_files:
            files = _exclude_shared_files(files, shared_files, layers)
        if is_small and not any(file.digest in self._cache.packs for file in files):
            entries = self._list_entries(files)
        else:
            entries = await run_blocking(self._list_entries, files)
        size = sum(file.size for file in files if method is not StagingMethod.REFLINK or not file.is_large)
        if size >= MIN_LAYER_BYTES:
            await self._make_room(size, policy.disk_share, request.slot, holds, preparation)
        layer_names = [await self._hold_layer(layer, method, holds) for layer in layers]
        return Staging(entries, layer_names, tuple(map(_get_path, shared_files)), digests)

    def _select_optional_copies(
        self, files: set[StagedFile], method: StagingMethod, policy: CopyPolicy, holds: AsyncExitStack
    ) -> set[StagedFile]:
        """Return the smallest of files that may change and fit. They count in _copied_bytes until holds closes."""
        candidates = {file for file in files if policy.expects_change(_get_path(file))}
        if not candidates or method is StagingMethod.REFLINK:
            return candidates
        copies, max_bytes = set(), MAX_COPY_FRACTION * self._cache.disk.get_free_bytes()
        for file in sorted(candidates, key=lambda file: (file.size, file.name)):
            if self._copied_bytes + file.size <= max_bytes:
                self._add_copied_bytes(file.size)
                holds.callback(self._add_copied_bytes, -file.size)
                copies.add(file)
        return copies

    def _add_copied_bytes(self, byte_count: int) -> None:
        self._copied_bytes += byte_count

    def _correct_sizes(self, file_set: FileSet) -> FileSet:
        """Sizes decide times, and no digest covers the ones that the producer reported."""
        get_size = self._cache.blobs.get_size
        return replace(file_set, files=[replace(file, size=get_size(file.digest)) for file in file_set.files])

    async def _make_room(
        self, size: int, disk_share: float, slot: Slot, holds: AsyncExitStack, preparation: ExitStack
    ) -> None:
        """Admit size bytes of copies, once those of other executions leave space for them."""
        with ExitStack() as blocked:
            while True:
                async with self._cache.reserve_space(size):  # Once they are copied, the budget follows the free space.
                    if not self._must_wait(size, disk_share):
                        self._add_admitted_bytes(size, size)
                        holds.callback(self._add_admitted_bytes, -size, 0)
                        preparation.callback(self._add_admitted_bytes, 0, -size)
                        return await self._wait_for_space(size)
                blocked.close()
                blocked.enter_context(slot.report_blocked())
                await asyncio.sleep(_SPACE_POLL_INTERVAL_S)

    def _must_wait(self, size: int, disk_share: float) -> bool:
        free_bytes = self._cache.disk.get_free_bytes()
        if not self._admitted_bytes or size > (capacity_bytes := free_bytes + self._admitted_bytes):
            return False
        reserved_bytes = max(self._cache.disk.get_required_space()[0], disk_share * capacity_bytes)
        return size > free_bytes - self._unwritten_bytes - reserved_bytes

    def _add_admitted_bytes(self, byte_count: int, unwritten_byte_count: int) -> None:
        self._admitted_bytes += byte_count
        self._unwritten_bytes += unwritten_byte_count

    async def _hold_layer(self, layer: _Layer, method: StagingMethod, holds: AsyncExitStack) -> str:
        async def build_tree(tree: SharedTree) -> None:
            sizes = {file.digest: file.size for file in layer.files}
            lent_digests = await self._trees.reclaim_files(sizes.keys())
            size = layer.size - sum(size for digest, size in sizes.items() if digest not in lent_digests)
            if size and method is StagingMethod.OVERLAY:
                async with self._cache.reserve_space(size):
                    await self._wait_for_space(size)
            await run_blocking(self._create_layer, tree, layer.files)

        return (await self._trees.hold_tree(layer.key, [file.digest for file in layer.files], build_tree, holds)).name

    async def _wait_for_space(self, size: int) -> None:
        await self._cache.disk.wait_for_space(size)
        self._cache.disk.check_space(f"copies of the task's files ({MOUNT_REMEDY})", size)

    def _create_layer(self, tree: SharedTree, files: list[StagedFile]) -> None:
        """A large blob's own file moves into the first tree that needs it. Other trees get copies."""
        files = add_parents(files)
        directories = self._list_entries(file for file in files if not file.is_large)
        create_tree(str(tree.path), [(TASK_DIRECTORY, DIRECTORY_MODE, b"", None), *directories], raise_if_cancelled)
        large_files = [file for file in files if file.is_large]
        large_entries = self._list_entries(large_files)
        for file, (name, mode, blob_path, _) in zip(large_files, large_entries, strict=True):
            path = f"{tree.path}/{name}"
            if not self._trees.borrow_file(tree, file.digest, path, file.mtime_ns):
                write_file(path, blob_path, raise_if_cancelled)
            os.chmod(path, stat.S_IMODE(mode))
        date_entries(str(tree.path), large_entries + directories)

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


def _get_path(file: StagedFile) -> str:
    return f"/{WORKING_DIRECTORY}/{file.name}"


def _exclude_shared_files(
    files: list[StagedFile], shared_files: set[StagedFile], layers: list[_Layer]
) -> list[StagedFile]:
    """A directory whose files in layers are all copied hides those. It can then be renamed."""
    copied_files = (file for layer in layers for file in layer.files if file not in shared_files)
    opaque_names = {name for file in copied_files for name in iterate_ancestors(file.name)}
    opaque_names.difference_update(name for file in shared_files for name in iterate_ancestors(file.name))
    return [
        file._replace(data=OPAQUE_DIRECTORY) if file.name in opaque_names else file
        for file in files
        if not (file.is_large and file in shared_files)
    ]


def _list_layers(files: list[StagedFile], layouts: list[DirectoryLayout]) -> list[_Layer]:
    """Group the large files. The groups do not depend on the policy, because only one tree can borrow a blob."""
    layers = [_Layer(each.key, each.large_files) for each in layouts if each.large_files]
    for file in sorted({file for file in files if file.is_large}, key=lambda file: (-file.size, file.name)):
        layers.append(_Layer(file, [file]))
    if len(layers) > MAX_LAYER_COUNT:
        keys, file_lists = zip(*layers[MAX_LAYER_COUNT - 1 :], strict=True)
        layers[MAX_LAYER_COUNT - 1 :] = [_Layer(keys, list(chain.from_iterable(file_lists)))]
    return layers
