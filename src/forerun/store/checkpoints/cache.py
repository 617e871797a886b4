"""The checkpoints on a store's disk. Each is flushed before it is listed, because its workers may then leave."""

import asyncio
import os
from collections import Counter
from collections.abc import Awaitable, Callable, Iterable
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from forerun.atomic import sync_existing_paths
from forerun.blobs.directory import BlobDirectory
from forerun.blobs.files import run_disk_io
from forerun.errors import ForerunError
from forerun.formats import StoredFormat
from forerun.messages.checkpoints import Checkpoint
from forerun.sink.objects.names import parse_name, try_parse_name

# The int is the job's key.
MANIFEST_FORMAT = StoredFormat("checkpoint-manifest", 2, tuple[int, list[Checkpoint]], oldest_version=1)

# Writes and flushes blobs from the given workers in the directory, and returns the digests that none of them supplied.
BlobFetcher = Callable[[dict[bytes, list[str]], BlobDirectory], Awaitable[set[bytes]]]


class _Entry(NamedTuple):
    digests: tuple[bytes, ...]
    manifest: Path
    objects: tuple[str, ...]


class CheckpointCache:
    """Equal blobs share a file. A *manifest* lists the checkpoints that arrived together, until the last is dropped."""

    def __init__(self, root: Path) -> None:
        self.size_bytes = 0  # The total of sizes.
        self.sizes: dict[bytes | Path, int] = {}  # The disk space of each blob, by digest, and of each manifest.
        self.jobs: dict[int, dict[int, _Entry]] = {}  # By job key and attempt id, the oldest first.
        self.directory: BlobDirectory | None = None  # Created on demand, so that a store starts on a full disk.
        self.unreadable_digests: set[bytes] = set()  # Their files stay, but a new copy replaces them.
        self._root = root
        self._objects: dict[bytes, list[str]] = {}  # By digest, the name in each entry that has it.
        self._reference_counts: Counter[bytes | Path] = Counter()  # Of blobs and manifests.
        self._ended_keys: set[int] = set()  # Any other job may be running.
        self._ended_entry_counts: dict[int, int] = {}
        self._ended_bytes = 0
        self._unread_manifests: list[Path] = []  # Those of the previous process that had a read error.
        self._is_restored = False
        self._lock = asyncio.Lock()  # A file gains no reference while it is being deleted.

    async def open_directory(self) -> BlobDirectory:
        """The first call restores the checkpoints of the previous process. Later ones retry unreadable manifests."""
        async with self._lock:
            if self.directory is None or self._unread_manifests:
                directory, manifests, file_digests, unread = await run_disk_io(self._read_files)
                for path, (job_key, checkpoints) in manifests.items():
                    complete = [each for each in checkpoints if file_digests.issuperset(each.sizes)]
                    complete = [each for each in complete if all(map(try_parse_name, each.objects))]
                    self._add_entries(job_key, complete, path, await _measure_files(directory, complete, path))
                self.directory, self._unread_manifests = directory, unread
                # An unread manifest may list any of the blobs.
                await self._delete_unreferenced([*manifests, *(() if unread else file_digests)])
            return self.directory

    async def restore_checkpoints(self) -> None:
        if self._unread_manifests or (self.directory is None and await run_disk_io(self._root.exists)):
            await self.open_directory()
        self._is_restored = True

    def list_objects(self, digest: bytes) -> list[str]:
        return self._objects.get(digest, [])

    @property
    def is_restored(self) -> bool:
        return self._is_restored and not self._unread_manifests

    async def add_checkpoints(self, job_key: int, checkpoints: list[Checkpoint], fetch_blobs: BlobFetcher) -> None:
        directory, manifest = await self.open_directory(), self._root / f"{os.urandom(12).hex()}.manifest"
        sources: dict[bytes, list[str]] = {}
        for checkpoint in checkpoints:
            sources.update(dict.fromkeys(checkpoint.sizes, checkpoint.sources))
        files: list[bytes | Path] = [manifest, *sources]
        async with self._lock:
            self._reference_counts.update(files)
        try:
            fetched = {
                key: each for key, each in sources.items() if key not in self.sizes or key in self.unreadable_digests
            }
            missing = await fetch_blobs(fetched, directory)
            complete = [replace(each, sources=[]) for each in checkpoints if missing.isdisjoint(each.sizes)]
            await run_disk_io(manifest.write_bytes, MANIFEST_FORMAT.encode((job_key, complete)))
            await run_disk_io(sync_existing_paths, [manifest, directory.root, self._root, self._root.parent])
            self.unreadable_digests -= fetched.keys() - missing
            self._add_entries(job_key, complete, manifest, await _measure_files(directory, complete, manifest))
        finally:
            await asyncio.shield(self._release_files(files))

    def list_readable_attempts(self, job_key: int) -> Iterable[int]:
        entries, unreadable = self.jobs.get(job_key, {}), self.unreadable_digests
        return (
            [attempt_id for attempt_id, each in entries.items() if unreadable.isdisjoint(each.digests)]
            if unreadable
            else entries
        )

    async def drop_checkpoints(self, job_key: int, attempt_ids: Iterable[int]) -> None:
        entries = self.jobs.get(job_key, {})
        dropped = [entries.pop(attempt_id) for attempt_id in entries.keys() & attempt_ids]
        if not entries:
            self.jobs.pop(job_key, None)
        for name in (name for entry in dropped for name in entry.objects):
            self._objects[digest := parse_name(name).digest].remove(name)
            if not self._objects[digest]:
                del self._objects[digest]
        digests = [digest for entry in dropped for digest in entry.digests]
        await asyncio.shield(self._release_files([*digests, *(entry.manifest for entry in dropped)]))

    async def drop_blobs(self, digests: set[bytes]) -> None:
        """Drop every checkpoint that has one of these damaged or missing blobs."""
        for digest in digests:
            self.size_bytes -= self.sizes.pop(digest, 0)
        for job_key, entries in list(self.jobs.items()):
            attempt_ids = [attempt_id for attempt_id, entry in entries.items() if not digests.isdisjoint(entry.digests)]
            await self.drop_checkpoints(job_key, attempt_ids)

    def set_running_jobs(self, job_keys: set[int]) -> None:
        self._ended_keys = self.jobs.keys() - job_keys

    def count_unprotected_bytes(self) -> int:
        """Return the space that evict_bytes can free with keeps_only_copies."""
        return self._count_own_bytes(self._ended_keys)

    def _count_own_bytes(self, job_keys: Iterable[int]) -> int:
        entries = (entry for key in job_keys for entry in self.jobs.get(key, {}).values())
        counts = Counter[bytes | Path]()
        for entry in entries:
            counts.update([entry.manifest, *entry.digests])
        return sum(self.sizes[file] for file, count in counts.items() if count == self._reference_counts[file])

    def estimate_evictable_bytes(self, job_key: int) -> int:
        """Return the space that the job's checkpoints may take from ended jobs. It is counted when those change."""
        entry_counts = {key: len(self.jobs.get(key, ())) for key in self._ended_keys}
        if entry_counts != self._ended_entry_counts:
            self._ended_entry_counts, self._ended_bytes = entry_counts, self._count_own_bytes(self._ended_keys)
        return 0 if job_key in self._ended_keys else self._ended_bytes

    async def evict_bytes(self, byte_count: int, keeps_only_copies: bool = False) -> None:
        """Delete at least byte_count bytes, or everything. Jobs that wait for a retry go first, then the oldest."""
        target_bytes = self.size_bytes - byte_count
        while self.jobs and (excess_bytes := self.size_bytes - target_bytes) > 0:
            job_key = min(self.jobs, key=lambda key: (key not in self._ended_keys, key))
            attempt_ids = []
            if keeps_only_copies and job_key not in self._ended_keys:
                break
            for attempt_id, entry in self.jobs[job_key].items():
                attempt_ids.append(attempt_id)
                if (excess_bytes := excess_bytes - sum(self.sizes.get(each, 0) for each in entry.digests)) <= 0:
                    break
            await self.drop_checkpoints(job_key, attempt_ids)

    def _read_files(self) -> tuple[BlobDirectory, dict[Path, tuple[int, list[Checkpoint]]], set[bytes], list[Path]]:
        directory, unread = self.directory or BlobDirectory(self._root / "blobs"), []
        manifests: dict[Path, tuple[int, list[Checkpoint]]] = {}
        for path in self._unread_manifests or self._root.glob("*.manifest"):
            try:
                manifests[path] = MANIFEST_FORMAT.decode(path.read_bytes())
            except (ForerunError, FileNotFoundError):
                manifests[path] = 0, []
            except OSError:
                unread.append(path)
        return directory, manifests, set(directory.list_digests() if manifests or not unread else ()), unread

    def _add_entries(
        self, job_key: int, checkpoints: list[Checkpoint], manifest: Path, sizes: dict[bytes | Path, int]
    ) -> None:
        for checkpoint in checkpoints:
            if checkpoint.attempt_id not in (entries := self.jobs.setdefault(job_key, {})):
                entries[checkpoint.attempt_id] = _Entry(tuple(checkpoint.sizes), manifest, tuple(checkpoint.objects))
                for name in checkpoint.objects:
                    self._objects.setdefault(parse_name(name).digest, []).append(name)
                files: list[bytes | Path] = [manifest, *checkpoint.sizes]
                for file in files:
                    self._reference_counts[file] += 1
                    self.size_bytes += sizes[file] - self.sizes.get(file, 0)
                    self.sizes[file] = sizes[file]

    async def _release_files(self, files: list[bytes | Path]) -> None:
        self._reference_counts.subtract(files)
        async with self._lock:
            await self._delete_unreferenced(files)

    async def _delete_unreferenced(self, files: list[bytes | Path]) -> None:
        paths = []
        for file in {file for file in files if not self._reference_counts[file]}:
            del self._reference_counts[file]
            self.size_bytes -= self.sizes.pop(file, 0)
            if isinstance(file, Path):
                paths.append(file)
            elif self.directory:
                paths.append(self.directory.get_path(file))
        if paths:
            await run_disk_io(_delete_files, paths)


async def _measure_files(
    directory: BlobDirectory, checkpoints: list[Checkpoint], manifest: Path
) -> dict[bytes | Path, int]:
    """Return the bytes of the blocks that each file occupies. A file of one byte takes a whole block."""
    paths: dict[bytes | Path, Path] = {key: directory.get_path(key) for each in checkpoints for key in each.sizes}
    paths[manifest] = manifest
    return await run_disk_io(lambda: {file: _measure_file(path) for file, path in paths.items()})


def _measure_file(path: Path) -> int:
    try:
        return path.stat().st_blocks * 512
    except FileNotFoundError:  # A read notices the loss.
        return 0


def _delete_files(paths: list[Path]) -> None:
    for path in paths:
        path.unlink(missing_ok=True)
