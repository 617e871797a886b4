"""Divides a task's external files into large directories, each of which is one mount, and single files."""

import math
from bisect import bisect_left
from collections import ChainMap
from collections.abc import Hashable
from dataclasses import dataclass, field
from pathlib import Path
from typing import NamedTuple

from forerun.job.format.spec import CommandSpec, ExternalFile, list_output_rules
from forerun.worker.command.in_place import InPlaceFile, InPlaceVerifier
from forerun.worker.command.in_place_directories import InPlaceDirectory, InPlaceDirectoryVerifier

# A directory with up to this many files is staged file by file, so adding an index to it needs no restart.
MAX_SEPARATE_FILE_COUNT = 256
# A stored directory is copied once per worker. One with larger files takes less time and space as a mount per file.
_MAX_MEAN_STORED_BYTES = 256 << 10


class FileList(NamedTuple):
    files: tuple[ExternalFile, ...] = ()
    mtime_ranks: tuple[int, ...] = ()  # Of each of files, or 0.


class StoredTree(NamedTuple):
    """A copy of a stored directory, which executions share."""

    key: Hashable  # In SharedFiles.
    root: Path
    origin: ExternalFile  # A job's external files are cached and suspected together, so this one stands for all.
    origin_version: Hashable


@dataclass
class ExternalLayout:
    """Each key is a name in the working directory."""

    single_files: FileList = field(default_factory=FileList)
    in_place_files: dict[str, InPlaceFile] = field(default_factory=dict)  # Among single_files.
    in_place_directories: dict[str, InPlaceDirectory] = field(default_factory=dict)
    stored_directories: dict[str, FileList] = field(default_factory=dict)
    stored_trees: dict[str, StoredTree] = field(default_factory=dict)  # Staging builds one for each of the former.
    anchor_rank: int = 0  # The mtime rank from which the times of all stored files count, if there are trees.
    real_times: dict[int, int] = field(default_factory=dict)  # By mtime rank: in-place files, and spec.real_mtimes.

    def copy_trees(self, files: tuple[ExternalFile, ...]) -> "ExternalLayout":
        """Return the layout of a task with the same trees, and with other single files of the same ranks."""
        single_files = FileList(files, self.single_files.mtime_ranks)
        return ExternalLayout(single_files, stored_trees=dict(self.stored_trees), anchor_rank=self.anchor_rank)


class SpecWithLayout(CommandSpec):
    """The spec of a task with directories. They are expanded into files unless earlier_layout has their trees."""

    earlier_layout: ExternalLayout | None = None
    layout: ExternalLayout | None = None  # Of the latest start of the script.


class ExpansionRequiredError(Exception):
    """The execution must start again with the entries of its directories in the spec."""


class ExternalFileResolver:
    """Computes the layout of the external files of one worker's executions, and checks those that are in place."""

    def __init__(self) -> None:
        self._file_verifier = InPlaceVerifier()
        self._directory_verifier = InPlaceDirectoryVerifier(self._file_verifier)

    async def resolve_files(self, spec: CommandSpec, mounts_directories: bool) -> ExternalLayout:
        """Raise ExecutionError if an in-place file differs from its pin."""
        if isinstance(spec, SpecWithLayout) and spec.earlier_layout:
            if not mounts_directories:
                raise ExpansionRequiredError
            layout = spec.earlier_layout.copy_trees(tuple(spec.files))
            all_files = layout.single_files
        else:
            all_files = FileList(tuple(spec.files), tuple(spec.mtime_ranks) or (0,) * len(spec.files))
            layout = ExternalLayout(all_files)
            if mounts_directories and len(spec.files) > MAX_SEPARATE_FILE_COUNT:
                await self._extract_directories(layout, spec)
        layout.in_place_files = await self._file_verifier.verify_files(layout.single_files.files)
        in_place_files = ChainMap(layout.in_place_files, *(each.files for each in layout.in_place_directories.values()))
        times = {name: file.version.mtime_ns for name, file in in_place_files.items()}
        times.update(spec.real_mtimes.stored_files)
        layout.real_times = {
            rank: times[file.name] for file, rank in zip(*all_files, strict=True) if rank and file.name in times
        }
        if isinstance(spec, SpecWithLayout):
            spec.layout = layout
        return layout

    async def verify_unchanged(self, layout: ExternalLayout) -> None:
        """Raise ExecutionError if the command may have seen other in-place files than the pinned ones."""
        await self._file_verifier.verify_unchanged(layout.single_files.files, layout.in_place_files)
        for directory in layout.in_place_directories.values():
            await self._directory_verifier.verify_unchanged(directory)

    async def _extract_directories(self, layout: ExternalLayout, spec: CommandSpec) -> None:
        """Move the outermost directories that can be mounted whole out of single_files, which are sorted by name."""
        files, ranks = layout.single_files
        # A parent of a declared directory, such as the builder's files/, may have other entries in each task.
        inner_paths = [each.name for each in spec.directories] + [rule.path for rule in list_output_rules(spec.outputs)]
        in_place_ranks = (rank for file, rank in zip(files, ranks, strict=True) if rank and file.shared_path)
        first_real_rank = min(in_place_ranks, default=math.inf)
        single_indices = []
        inspected_prefixes = set()
        start = 0
        while start < len(files):
            name = files[start].name
            prefixes = (name[: index + 1] for index, character in enumerate(name) if character == "/")
            if (prefix := next((each for each in prefixes if each not in inspected_prefixes), None)) is None:
                single_indices.append(start)
                start += 1
                continue
            inspected_prefixes.add(prefix)
            end = bisect_left(files, f"{prefix[:-1]}0", start, key=lambda file: file.name)  # "0" follows "/".
            if end - start <= MAX_SEPARATE_FILE_COUNT or any(path.startswith(prefix) for path in inner_paths):
                continue
            # A shared tree cannot be dated after the in-place files of each task.
            if any(files[index].is_stored and ranks[index] >= first_real_rank for index in range(start, end)):
                continue
            if await self._add_directory(layout, prefix[:-1], FileList(files[start:end], ranks[start:end])):
                start = end
        layout.single_files = FileList(
            tuple(files[index] for index in single_indices), tuple(ranks[index] for index in single_indices)
        )

    async def _add_directory(self, layout: ExternalLayout, name: str, entries: FileList) -> bool:
        if any(file.shared_path for file in entries.files):
            if directory := await self._directory_verifier.verify_directory(name, entries.files):
                layout.in_place_directories[name] = directory
            return directory is not None
        if sum(file.size for file in entries.files) > len(entries.files) * _MAX_MEAN_STORED_BYTES:
            return False
        if has_files := any(file.is_stored for file in entries.files):
            layout.stored_directories[name] = entries
            layout.anchor_rank = layout.anchor_rank or max(entries.mtime_ranks)
        return has_files
