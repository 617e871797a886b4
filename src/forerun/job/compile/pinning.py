"""Pins the external files of command tasks by digest, and writes them into the tasks' specs."""

import math
import os
from bisect import bisect_right
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Executor, Future
from functools import cache
from hashlib import sha256
from pathlib import Path

import numpy as np
from msgspec import structs

from forerun.job.arrays import Array, RaggedArray
from forerun.job.compile.manifest_builder import ManifestBuilder, PinnedDirectory
from forerun.job.compile.parser import FileItems
from forerun.job.compile.sources import FileContent, SourceEntry, UnreadableFileError, hash_files, list_source
from forerun.job.compile.splicing import SpecSplicer
from forerun.job.compile.table import TaskTable
from forerun.job.format import limits
from forerun.job.format.directories import prefix_names
from forerun.job.format.paths import find_path_violation
from forerun.job.format.schema import FileSource, LineError, quote_value
from forerun.job.format.spec import CommandSpec, DeclaredFile, ExternalFile, RealMtimes

# Starts the upload of a large file, given its digest, path and size. Called from several threads.
FileListener = Callable[[bytes, Path, int], Future[None]]

MAX_INLINE_ENTRY_COUNT = 16  # A larger directory has a manifest.

# A smaller stored file is dated by its rank among a task's in-place files, which takes a copy for each execution.
MIN_REAL_MTIME_BYTES = 4 << 20


class FilePinner:
    """Lists and hashes each distinct source of one job once."""

    def __init__(self, table: TaskTable) -> None:
        self.paths: dict[bytes, Path] = {}  # By SHA-256, for the stores.
        self.manifests = ManifestBuilder()
        self._table = table
        self._declarations = [(items, rows) for (items, _), rows in table.file_declarations.items()]
        self._listings: dict[str, list[SourceEntry]] = {}
        self._contents: dict[str, FileContent] = {}
        self._directories: dict[FileSource, PinnedDirectory] = {}
        self._mtime_summaries: dict[FileSource, tuple[int, float]] = {}
        self._unpinned_specs = table.specs

    def pin_files(self, base_directory: Path, executor: Executor, listener: FileListener | None) -> RaggedArray:
        """Write the external files into table.specs.

        Return the specs that identify the job: without modification times and paths as submitted.
        """
        if not self._declarations:
            return self._table.specs
        # Every source is listed before any is hashed, so that a missing file is reported at once.
        self._hash_sources(self._list_sources(base_directory), executor, listener)
        splicer = self._create_splicer()
        complete, identifying = [], []
        for index, (items, rows) in enumerate(self._declarations):
            spec = splicer.decode_spec(index)
            pinned_spec = self._pin_spec(spec, items, rows[0])
            complete.append(splicer.encode_fields(index, pinned_spec))
            # No file has a name with an empty segment.
            placeholders = [
                ExternalFile(f"{name}//", each.content_digest, 0) for name, each in self._list_large_directories(items)
            ]
            spec.files = pinned_spec.files + placeholders
            identifying.append(splicer.encode_fields(index, spec))
        self._table.specs = splicer.join_specs(complete)
        return splicer.join_specs(identifying)

    def iterate_expanded_specs(self) -> Iterator[bytes]:
        """Yield the identifying specs in parts, with every directory's files in place of its manifest."""
        splicer = self._create_splicer()
        prefix_directory = cache(lambda name, directory: prefix_names(name, directory.files))

        def encode_fields(index: int) -> tuple[bytes, bytes]:
            spec, (items, rows) = splicer.decode_spec(index), self._declarations[index]
            spec.files = self._pin_spec(spec, items, rows[0]).files
            for name, directory in self._list_large_directories(items):
                spec.files += prefix_directory(name, directory)
            spec.files.sort(key=lambda file: file.name)
            return splicer.encode_fields(index, spec)

        return splicer.iterate_parts(encode_fields)

    def _create_splicer(self) -> SpecSplicer:
        return SpecSplicer(self._unpinned_specs, [rows for _, rows in self._declarations])

    def _list_sources(self, base_directory: Path) -> dict[FileSource, int]:
        """Return the first row that names each source."""
        first_rows: dict[FileSource, int] = {}
        resolve_directory = cache(os.path.realpath)
        total_count = 0
        for items, rows in self._declarations:
            file_count = 0
            for _, source in items:
                first_rows.setdefault(source, rows[0])
                if source.path not in self._listings:
                    try:
                        self._listings[source.path] = list_source(base_directory, source.path, resolve_directory)
                    except (OSError, ValueError) as error:
                        raise self._create_read_error(rows[0], source.path, error) from error
                file_count += (count := len(self._listings[source.path]))
                total_count += len(rows) * (count if count <= MAX_INLINE_ENTRY_COUNT else 1)
            if file_count > limits.MAX_FILE_COUNT:
                hint = "list a large directory in `mounts`, or pass an archive"
                raise self._table.create_error(rows[0], f"files: more than {limits.MAX_FILE_COUNT:,} files; {hint}")
            if total_count > limits.MAX_TOTAL_FILE_COUNT:
                reason = f"more than {limits.MAX_TOTAL_FILE_COUNT:,} files, summed over all tasks"
                raise self._table.create_error(rows[0], f"files: {reason}; name a directory instead of its files")
        return first_rows

    def _hash_sources(
        self, first_rows: dict[FileSource, int], executor: Executor, listener: FileListener | None
    ) -> None:
        sizes: dict[str, int] = {}
        rows: dict[str, int] = {}
        stored_paths: dict[str, None] = {}
        for source, row in first_rows.items():
            for suffix, path, size in self._listings[source.path]:
                if not suffix.endswith("/"):
                    sizes[path] = size
                    rows.setdefault(path, row)
                    if not source.in_place:
                        stored_paths[path] = None

        def notify_listener(path: str, content: FileContent) -> Future[None] | None:
            return listener(content.digest, Path(path), content.size) if listener and path in stored_paths else None

        try:
            self._contents = hash_files(sizes, executor, notify_listener)
        except UnreadableFileError as error:
            raise self._create_read_error(rows[error.path], error.path, error) from error
        for path in stored_paths:
            self.paths.setdefault(self._contents[path].digest, Path(path))
        for source in first_rows:
            if (entries := self._listings[source.path])[0].suffix:
                self._directories[source] = PinnedDirectory(entries, self._contents, source.in_place)

    def _list_large_directories(self, items: FileItems) -> tuple[tuple[str, PinnedDirectory], ...]:
        large = [item for item in items if len(self._listings[item[1].path]) > MAX_INLINE_ENTRY_COUNT]
        return tuple([(name, self._directories[source]) for name, source in sorted(large)])

    def _pin_spec(self, spec: CommandSpec, items: FileItems, row: int) -> CommandSpec:
        entries: list[tuple[ExternalFile, int | None]] = []
        declared_files = []
        for name, source in sorted(items):
            if (directory := self._directories.get(source)) is None:
                path = self._listings[source.path][0].path
                digest, size, executable, mtime_ns = self._contents[path]
                file = ExternalFile(name, digest, size, executable, path if source.in_place else None)
                entries.append((file, mtime_ns))
                declared_files.append(DeclaredFile(name, source.path))
                continue
            if violation := find_path_violation(longest_name := f"{name}/{directory.longest_name}"):
                raise self._table.create_error(row, f"files: {quote_value(longest_name)} {violation}")
            declared_files.append(DeclaredFile(name, source.path, directory.listing_digest))
            if len(directory.files) <= MAX_INLINE_ENTRY_COUNT:
                entries += zip(prefix_names(name, directory.files), directory.mtimes, strict=True)
        entries.sort(key=lambda entry: entry[0].name)
        spec = structs.replace(spec, files=[file for file, _ in entries], declared_files=declared_files)
        if in_place := [source for _, source in sorted(items) if source.in_place]:
            checksums, earliest_mtimes = zip(*map(self._summarize_mtimes, in_place), strict=True)
            stored_files = tuple(
                (file.name, mtime)
                for file, mtime in entries
                if file.size >= MIN_REAL_MTIME_BYTES and file.is_stored and mtime and mtime >= min(earliest_mtimes)
            )
            spec.real_mtimes = RealMtimes(_compute_checksum(list(checksums)), stored_files)
        mtimes = [mtime for _, mtime in entries]
        if directories := self._list_large_directories(items):
            spec.directories, directory_mtimes = self.manifests.describe_directories(directories)
            spec.mtime_ranks = _rank_mtimes(mtimes, directory_mtimes)
        elif len(mtimes) - mtimes.count(None) > 1:
            spec.mtime_ranks = _rank_mtimes(mtimes, np.empty(0))
        return spec

    def _summarize_mtimes(self, source: FileSource) -> tuple[int, float]:
        """Return the checksum of the modification times of the files of source, and the earliest one."""
        if source not in self._mtime_summaries:
            paths = [path for suffix, path, _ in self._listings[source.path] if not suffix.endswith("/")]
            mtimes = [self._contents[path].mtime_ns for path in paths]
            self._mtime_summaries[source] = _compute_checksum(mtimes), min(mtimes, default=math.inf)
        return self._mtime_summaries[source]

    def _create_read_error(self, row: int, path: str, error: Exception) -> LineError:
        return self._table.create_error(row, f"files: cannot read {quote_value(path)}: {error}")


def _compute_checksum(values: list[int]) -> int:
    return int.from_bytes(sha256(str(values).encode()).digest()[:8])


def _rank_mtimes(mtimes: Sequence[int | None], directory_mtimes: Array) -> list[int]:
    """Return CommandSpec.mtime_ranks. directory_mtimes are ascending and distinct."""
    ranks: dict[int | None, int] = {None: 0}
    for rank, mtime in enumerate(sorted({mtime for mtime in mtimes if mtime is not None}), 1):
        earlier_count = bisect_right(directory_mtimes, mtime)
        is_tied = earlier_count and directory_mtimes[earlier_count - 1] == mtime
        ranks[mtime] = earlier_count * (len(mtimes) + 1) + (0 if is_tied else rank)
    return [ranks[mtime] for mtime in mtimes]
