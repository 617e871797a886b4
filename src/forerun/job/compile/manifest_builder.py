"""Builds the manifests of a job's external directories, and the order of their files by modification time."""

from collections.abc import Mapping, Sequence
from functools import cached_property, lru_cache
from hashlib import sha256

import numpy as np
from msgspec import msgpack

from forerun.job.arrays import Array, mark_run_starts
from forerun.job.compile.sources import FileContent, SourceEntry
from forerun.job.format.directories import DIRECTORY_FORMAT, DirectoryManifest
from forerun.job.format.spec import ExternalDirectory, ExternalFile

# A directory whose times alternate more often with those of a task's other directories gets another manifest.
MAX_RANK_OFFSET_COUNT = 32


class PinnedDirectory:
    """The hashed entries of one directory."""

    def __init__(self, entries: Sequence[SourceEntry], contents: Mapping[str, FileContent], in_place: bool) -> None:
        self.files: list[ExternalFile] = []
        self.mtimes: list[int | None] = []  # For each of files; None for a directory.
        for suffix, path, _ in sorted(entries):
            if suffix.endswith("/"):
                self.files.append(ExternalFile(suffix[1:], path.encode(), 0))
                self.mtimes.append(None)
            else:
                digest, size, executable, mtime_ns = contents[path]
                self.files.append(ExternalFile(suffix[1:], digest, size, executable, path if in_place else None))
                self.mtimes.append(mtime_ns)
        names = [file.name.removesuffix("/").encode() for file in self.files]
        self.longest_name = max(names, key=len).decode()
        self.listing_digest = sha256("".join(map(_format_listing_entry, self.files)).encode()).digest()

    @cached_property
    def content_digest(self) -> bytes:
        """Unlike listing_digest, this covers the paths of in-place files."""
        return sha256(msgpack.encode(self.files)).digest()

    @cached_property
    def distinct_mtimes(self) -> Array:
        mtimes = sorted({mtime for mtime in self.mtimes if mtime is not None})
        return np.array(mtimes, np.int64 if max(map(abs, mtimes)) < 1 << 63 else object)


class ManifestBuilder:
    def __init__(self) -> None:
        self.blobs: dict[bytes, bytes] = {}
        self._digests: dict[tuple[PinnedDirectory, bytes], bytes] = {}
        self.describe_directories = lru_cache(maxsize=64)(self._describe_directories)

    def _describe_directories(
        self, directories: tuple[tuple[str, PinnedDirectory], ...]
    ) -> tuple[list[ExternalDirectory], Array]:
        """Return CommandSpec.directories for a task with these named directories, and their distinct mtimes."""
        mtimes = np.sort(np.concatenate([directory.distinct_mtimes for _, directory in directories]), kind="stable")
        mtimes = mtimes[mark_run_starts(mtimes)]
        descriptions = []
        for name, directory in directories:
            offsets = mtimes.searchsorted(directory.distinct_mtimes) - np.arange(len(directory.distinct_mtimes))
            changes = np.diff(offsets, prepend=0).nonzero()[0]
            if len(changes) > MAX_RANK_OFFSET_COUNT:
                digest, changes = self._add_manifest(directory, offsets), changes[:0]
            else:
                digest = self._add_manifest(directory, None)
            rank_offsets = tuple(zip((changes + 1).tolist(), offsets[changes].tolist(), strict=True))
            descriptions.append(ExternalDirectory(name, digest, len(self.blobs[digest]), rank_offsets))
        return descriptions, mtimes

    def _add_manifest(self, directory: PinnedDirectory, offsets: Array | None) -> bytes:
        key = (directory, b"" if offsets is None else offsets.tobytes())
        if key not in self._digests:
            ranks = np.arange(1, len(directory.distinct_mtimes) + 1) + (0 if offsets is None else offsets)
            ranks_by_mtime = dict(zip(directory.distinct_mtimes.tolist(), ranks.tolist(), strict=True))
            manifest = DirectoryManifest(directory.files, [ranks_by_mtime.get(each, 0) for each in directory.mtimes])
            blob = DIRECTORY_FORMAT.encode(manifest)
            self._digests[key] = sha256(blob).digest()
            self.blobs[self._digests[key]] = blob
        return self._digests[key]


def _format_listing_entry(file: ExternalFile) -> str:
    """docs/job-file.md defines this form, so that a reader of the ledger can recompute a directory's digest."""
    if file.is_directory:
        return f"{file.name}\0{file.link_target or ''}\0"
    return f"{file.name}\0{file.digest.hex()}{'*' * file.executable}\0"
