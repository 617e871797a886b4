"""Writes the external files of command tasks into their specs: stored ones by digest, and sources by version."""

import os
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Executor, Future
from functools import cache, lru_cache, partial
from hashlib import sha256
from pathlib import Path
from typing import NamedTuple

from msgspec import msgpack, structs

from forerun.errors import ClusterUnavailableError, InvalidInputError
from forerun.job.compile.external_versions import ExternalVersion, iterate_source_versions
from forerun.job.compile.manifest_builder import HashedDirectory, build_file, merge_orders
from forerun.job.compile.object_lookups import ObjectLookups
from forerun.job.compile.parser import FileItems
from forerun.job.compile.sources import (
    FileContent,
    ObjectListing,
    SourceEntry,
    UnreadableFileError,
    find_content,
    hash_files,
    list_source,
)
from forerun.job.compile.splicing import SpecSplicer
from forerun.job.compile.table import TaskTable
from forerun.job.format import limits
from forerun.job.format.directories import prefix_names
from forerun.job.format.paths import find_path_violation
from forerun.job.format.schema import FileSource, LineError, quote_value
from forerun.job.format.spec import CommandSpec, DeclaredFile, ExternalDirectory, ExternalFile, Source
from forerun.job.format.versions import is_immutable, parse_object_version
from forerun.s3.locations import is_url

# Starts the upload of a large file, given its digest, path and size. Called from several threads.
FileListener = Callable[[bytes, Path, int], Future[None]]
# Given a path as submitted, returns the SHA-256 of each stored file at or below it, and the ETag or mtime of any other.
DigestLookup = Callable[[str], dict[str, bytes | str]]

MAX_INLINE_ENTRY_COUNT = 16  # A larger directory has a manifest.
MIN_DOWNLOAD_BYTES = 1 << 20  # Less is read in about the time that a command takes to start.
_SOURCE_KEY_BYTES = 16


class SpecStream(NamedTuple):
    """The concatenated specs of all rows."""

    size: int
    parts: Iterable[bytes | memoryview]


class FileResolver:
    """Lists each distinct path of one job once, and hashes the stored files."""

    def __init__(self, table: TaskTable, object_lookups: ObjectLookups, is_open: bool = False) -> None:
        self._is_open = is_open  # Another submission may then name any source again.
        self.paths: dict[bytes, Path] = {}  # By SHA-256, for the stores.
        self.manifests: dict[bytes, bytes] = {}  # Likewise.
        self._table = table
        self._object_lookups = object_lookups
        self._declarations = [(items, rows) for (items, _), rows in table.file_declarations.items()]
        self.urls = sorted(
            {source.path for items, _ in self._declarations for _, source in items if is_url(source.path)}
        )
        self._listings: dict[str, list[SourceEntry]] = {}
        self._contents: dict[str, FileContent] = {}
        self._directories: dict[FileSource, HashedDirectory] = {}
        self._directory_mtimes: dict[str, dict[str, int]] = {}
        self._keys: dict[str, bytes] = {}  # Source.key by the path as submitted.
        self._use_counts = Counter[bytes]()  # By key.
        self._merge_orders = lru_cache(maxsize=64)(merge_orders)
        self._unresolved_specs = table.specs

    def resolve_files(
        self, base_directory: Path, executor: Executor, listener: FileListener | None, contents: dict[str, FileContent]
    ) -> SpecStream:
        """Write the external files into table.specs. contents are those hashed before, and gets the others.

        Return the specs that identify the job: without modification times and paths as submitted.
        """
        if not self._declarations:
            return SpecStream(len(self._table.specs.values), [self._table.specs.values.data])
        # Every source is listed before any is hashed, so that a missing file is reported at once.
        self._hash_sources(self._list_sources(base_directory), executor, listener, contents)
        splicer = self._create_splicer()
        complete, identifying = [], []
        for index, (items, rows) in enumerate(self._declarations):
            spec = splicer.decode_spec(index)
            resolved_spec = self._resolve_spec(spec, items, rows[0])
            complete.append(splicer.encode_fields(index, resolved_spec))
            # No file has a name with an empty segment.
            placeholders = [
                ExternalFile(f"{name}//", each.content_digest, 0) for name, each in self._list_large_directories(items)
            ]
            spec.files, spec.sources = resolved_spec.files + placeholders, resolved_spec.sources
            identifying.append(splicer.encode_fields(index, spec))
        self._table.specs = splicer.join_specs(complete)
        return SpecStream(int(splicer.compute_lengths(identifying).sum()), splicer.iterate_blocks(identifying))

    def expand_specs(self) -> SpecStream:
        """Return the identifying specs, with every directory's files in place of its manifest."""
        splicer = self._create_splicer()
        prefix_directory = cache(lambda name, directory: prefix_names(name, directory.files))

        @lru_cache(maxsize=64)
        def encode_fields(index: int) -> tuple[bytes, bytes]:
            spec, (items, rows) = splicer.decode_spec(index), self._declarations[index]
            spec.files = self._resolve_spec(spec, items, rows[0]).files
            for name, directory in self._list_large_directories(items):
                spec.files += prefix_directory(name, directory)
            spec.files.sort(key=lambda file: file.name)
            return splicer.encode_fields(index, spec)

        return SpecStream(sum(map(len, splicer.iterate_parts(encode_fields))), splicer.iterate_parts(encode_fields))

    def list_download_rows(self) -> list[int]:
        """Return the rows that get DOWNLOAD_FLAG. The size of a shared source is divided between its tasks."""
        shares = {
            path: sum([entry.size for entry in self._listings[path]]) / self._use_counts[key]
            for path, key in self._keys.items()
        }
        return [
            row
            for items, rows in self._declarations
            if sum([shares[source.path] for _, source in items if source.in_place]) >= MIN_DOWNLOAD_BYTES
            for row in rows
        ]

    def create_digest_lookup(self) -> DigestLookup:
        """The result keeps no reference to the task table."""
        return partial(_get_source_digests, self._listings, self._contents)

    def iterate_versions(self, base_directory: Path) -> Iterator[ExternalVersion]:
        for path in self._keys:
            location = path if is_url(path) else os.path.abspath(os.path.join(base_directory, path))
            yield from iterate_source_versions(location, self._listings[path])

    def _create_splicer(self) -> SpecSplicer:
        return SpecSplicer(self._unresolved_specs, [rows for _, rows in self._declarations])

    def _list_sources(self, base_directory: Path) -> dict[FileSource, int]:
        """Return the first row that names each source."""
        first_rows: dict[FileSource, int] = {}
        resolve_directory = cache(os.path.realpath)
        total_count = 0
        for url, listing in self._list_objects().items():
            self._listings[url], self._directory_mtimes[url] = listing
        for items, rows in self._declarations:
            file_count = 0
            for _, source in items:
                first_rows.setdefault(source, rows[0])
                if source.path not in self._listings:
                    mtimes = self._directory_mtimes[source.path] = {}
                    try:
                        self._listings[source.path] = list_source(
                            base_directory, source.path, resolve_directory, mtimes
                        )
                    except (InvalidInputError, OSError, ValueError) as error:
                        raise self._create_read_error(rows[0], source.path, error) from error
                if source.in_place:
                    self._add_source(source.path, rows)
                file_count += (count := len(self._listings[source.path]))
                total_count += len(rows) * (count if count <= MAX_INLINE_ENTRY_COUNT else 1)
            if file_count > limits.MAX_FILE_COUNT:
                hint = "list a large directory in `mounts`, or pass an archive"
                raise self._table.create_error(rows[0], f"files: more than {limits.MAX_FILE_COUNT:,} files; {hint}")
            if total_count > limits.MAX_TOTAL_FILE_COUNT:
                reason = f"more than {limits.MAX_TOTAL_FILE_COUNT:,} files, summed over all tasks"
                raise self._table.create_error(rows[0], f"files: {reason}; name a directory instead of its files")
        return first_rows

    def _list_objects(self) -> dict[str, ObjectListing]:
        try:
            return self._object_lookups.collect_listings(self.urls)
        except UnreadableFileError as error:
            row = min(
                rows[0] for items, rows in self._declarations if any(each.path == error.path for _, each in items)
            )
            line_error = self._table.create_error(row, f"files: {error}")
            if isinstance(error.cause, ClusterUnavailableError):
                raise ClusterUnavailableError(str(line_error)) from error
            raise line_error from error

    def _add_source(self, path: str, rows: list[int]) -> None:
        if path not in self._keys:
            for entry in () if is_url(path) else self._listings[path]:
                if entry.version and not os.access(entry.path, os.R_OK):
                    raise self._create_read_error(rows[0], entry.path, PermissionError("Permission denied"))
            listing = msgpack.encode((self._listings[path], self._directory_mtimes[path]))
            self._keys[path] = sha256(listing).digest()[:_SOURCE_KEY_BYTES]
        self._use_counts[self._keys[path]] += len(rows)

    def _hash_sources(
        self,
        first_rows: dict[FileSource, int],
        executor: Executor,
        listener: FileListener | None,
        contents: dict[str, FileContent],
    ) -> None:
        sizes: dict[str, int] = {}
        rows: dict[str, int] = {}
        for source, row in first_rows.items():
            for entry in () if source.in_place else self._listings[source.path]:
                if not entry.suffix.endswith("/"):
                    sizes[entry.path] = entry.size
                    rows.setdefault(entry.path, row)

        def notify_listener(path: str, content: FileContent) -> Future[None] | None:
            return listener(content.digest, Path(path), content.size) if listener else None

        try:
            new_sizes = {path: size for path, size in sizes.items() if not (contents and find_content(contents, path))}
            contents |= hash_files(new_sizes, executor, notify_listener)
        except UnreadableFileError as error:
            raise self._create_read_error(rows[error.path], error.path, error) from error
        self._contents = {path: contents[path] for path in sizes}
        for path in sizes:
            self.paths.setdefault(self._contents[path].digest, Path(path))
        for source in first_rows:
            if (entries := self._listings[source.path])[0].suffix:
                self._directories[source] = HashedDirectory(
                    entries, self._directory_mtimes[source.path], None if source.in_place else self._contents
                )
                if len(entries) > MAX_INLINE_ENTRY_COUNT:
                    self.manifests[self._directories[source].manifest_digest] = self._directories[source].manifest

    def _list_large_directories(self, items: FileItems) -> tuple[tuple[str, HashedDirectory], ...]:
        large = [item for item in items if len(self._listings[item[1].path]) > MAX_INLINE_ENTRY_COUNT]
        return tuple([(name, self._directories[source]) for name, source in sorted(large)])

    def _resolve_spec(self, spec: CommandSpec, items: FileItems, row: int) -> CommandSpec:
        files, declared_files, mtimes_ns = [], [], {}
        for name, source in sorted(items):
            if (directory := self._directories.get(source)) is None:
                entry = self._listings[source.path][0]
                file, mtimes_ns[name] = build_file(name, entry, None if source.in_place else self._contents)
                files.append(file)
                declared_files.append(DeclaredFile(name, source.path))
                continue
            if violation := find_path_violation(longest_name := f"{name}/{directory.longest_name}"):
                raise self._table.create_error(row, f"files: {quote_value(longest_name)} {violation}")
            declared_files.append(DeclaredFile(name, source.path, directory.listing_digest))
            if len(directory.files) <= MAX_INLINE_ENTRY_COUNT:
                files += prefix_names(name, directory.files)
                mtimes_ns.update((name + suffix, mtime_ns) for suffix, mtime_ns in directory.mtimes_ns.items())
        directories = self._list_large_directories(items)
        return structs.replace(
            spec,
            files=sorted(files, key=lambda file: file.name),
            declared_files=declared_files,
            sources=[self._build_source(name, source) for name, source in sorted(items) if source.in_place],
            directories=[
                ExternalDirectory(name, each.manifest_digest, len(each.manifest)) for name, each in directories
            ],
            directory_contents=[each.content_digest for _, each in directories],
            mtimes_ns=mtimes_ns,
            mtime_order=self._merge_orders(tuple([each for _, each in directories])).compute_task_digest(
                mtimes_ns.values()
            ),
        )

    def _build_source(self, name: str, source: FileSource) -> Source:
        key = self._keys[source.path]
        is_shared = self._is_open or self._use_counts[key] > 1
        if directory := self._directories.get(source):
            versions = directory.versions if len(directory.files) <= MAX_INLINE_ENTRY_COUNT else []
            return Source(name, key, versions, False, is_shared)
        version = self._listings[source.path][0].version
        return Source(name, key, [version], is_immutable(version), is_shared)

    def _create_read_error(self, row: int, path: str, error: Exception) -> LineError:
        return self._table.create_error(row, f"files: cannot read {quote_value(path)}: {error}")


def _get_source_digests(
    listings: dict[str, list[SourceEntry]], contents: dict[str, FileContent], source_path: str
) -> dict[str, bytes | str]:
    files = (entry for entry in listings.get(source_path, ()) if not entry.suffix.endswith("/"))
    return {
        source_path.removesuffix("/") + file.suffix: (
            contents[file.path].digest if file.path in contents else parse_object_version(file.version)[0]
        )
        for file in files
    }
