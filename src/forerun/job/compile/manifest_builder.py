"""Builds the manifests of a job's external directories, and the order of their files by modification time."""

from bisect import bisect_left, bisect_right
from collections.abc import Collection, Mapping, Sequence
from functools import cached_property
from hashlib import sha256
from typing import NamedTuple

import numpy as np
from msgspec import msgpack

from forerun.job.arrays import Array, mark_run_starts
from forerun.job.compile.sources import FileContent, SourceEntry
from forerun.job.format.directories import DIRECTORY_FORMAT, DirectoryManifest, format_listing
from forerun.job.format.spec import ExternalFile

_ORDER_DIGEST_BYTES = 16


class MtimeOrder(NamedTuple):
    """The order of the entries of some directories by modification time."""

    mtimes: Array  # Ascending and distinct.
    digest: bytes  # Depends only on the order.

    def compute_task_digest(self, other_mtimes: Collection[int]) -> bytes:
        """Return CommandSpec.mtime_order for a task that also sees other_mtimes."""
        ranks = {mtime: rank for rank, mtime in enumerate(sorted(other_mtimes))}
        positions = [
            (ranks[each], bisect_left(self.mtimes, each), bisect_right(self.mtimes, each)) for each in other_mtimes
        ]
        return sha256(msgpack.encode((self.digest, positions))).digest()[:_ORDER_DIGEST_BYTES]


def build_file(name: str, entry: SourceEntry, contents: Mapping[str, FileContent] | None) -> tuple[ExternalFile, int]:
    """Return a regular file and its modification time. contents is None for a Source."""
    if contents is None:
        return ExternalFile(name, b"", entry.size, entry.executable, entry.path), entry.mtime_ns
    digest, size, executable, mtime_ns = contents[entry.path]
    return ExternalFile(name, digest, size, executable), mtime_ns


class HashedDirectory:
    """The entries of one directory. contents is None for a Source."""

    def __init__(
        self,
        entries: Sequence[SourceEntry],
        directory_mtimes: Mapping[str, int],
        contents: Mapping[str, FileContent] | None,
    ) -> None:
        self.files: list[ExternalFile] = []
        self.mtimes_ns = dict(directory_mtimes)  # This and versions are as in DirectoryManifest.
        self.versions: list[str] = []
        for entry in sorted(entries):
            if entry.suffix.endswith("/"):
                self.files.append(ExternalFile(entry.suffix[1:], entry.path.encode(), 0))
                continue
            file, self.mtimes_ns[entry.suffix] = build_file(entry.suffix[1:], entry, contents)
            self.files.append(file)
            if contents is None:
                self.versions.append(entry.version)
        names = [file.name.removesuffix("/").encode() for file in self.files]
        self.longest_name = max(names, key=len).decode()
        self.listing_digest = None if contents is None else sha256(format_listing(self.files)).digest()

    @cached_property
    def content_digest(self) -> bytes:
        """For a Source, this covers the locations and sizes of its files, but not their versions."""
        return sha256(msgpack.encode(self.files)).digest()

    @cached_property
    def manifest(self) -> bytes:
        return DIRECTORY_FORMAT.encode(DirectoryManifest(self.files, self.mtimes_ns, versions=self.versions))

    @cached_property
    def manifest_digest(self) -> bytes:
        return sha256(self.manifest).digest()

    @cached_property
    def mtime_order(self) -> MtimeOrder:
        mtimes, ranks = np.unique(np.fromiter(self.mtimes_ns.values(), np.int64), return_inverse=True)
        return MtimeOrder(mtimes, sha256(ranks.astype("<i4").data).digest())


def merge_orders(directories: tuple[HashedDirectory, ...]) -> MtimeOrder:
    orders = [directory.mtime_order for directory in directories]
    mtimes = np.sort(np.concatenate([np.empty(0, np.int64), *(each.mtimes for each in orders)]), kind="stable")
    mtimes = mtimes[mark_run_starts(mtimes)]
    parts = [each.digest + mtimes.searchsorted(each.mtimes).astype("<i4").tobytes() for each in orders]
    return MtimeOrder(mtimes, sha256(b"".join(parts)).digest())
