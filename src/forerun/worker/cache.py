"""A worker's blobs: how long each is kept, and when it is hashed. See journal/worker-cache.md."""

import asyncio
import os
import time
from collections import Counter
from collections.abc import AsyncIterator, Awaitable, Callable, Collection, Iterable, Iterator, Mapping, Sequence
from contextlib import asynccontextmanager
from pathlib import Path

from forerun.blobs.client import BlobClient
from forerun.blobs.files import run_disk_io
from forerun.blocking import read_chunks, run_blocking
from forerun.errors import ForerunError
from forerun.outputs import OutputFile
from forerun.worker.blob_files import BlobCopy, BlobFiles

MAX_FILES_ON_LOOP = 32  # Inspecting this many files takes about as long as the switch to a thread.
SCRUB_INTERVAL_S = 3600.0

_SCRUB_TIME_SHARE = 0.05  # Of one thread.
_SCRUB_POLLS_PER_INTERVAL = 10


class BlobCache:
    """Keeps each blob for exactly as long as a pin or a running execution refers to it."""

    def __init__(self, root: Path) -> None:
        self.directory = BlobFiles(root)
        self._reference_counts: Counter[bytes] = Counter()
        self._deletions: dict[bytes, asyncio.Task[None]] = {}
        self._queued_deletions: list[bytes] = []  # The digests of the deletion task that has not started yet.
        self._operations: dict[bytes, asyncio.Future[None]] = {}  # The one running fetch, installation or hash.

    def add_references(self, digests: Iterable[bytes]) -> None:
        self._reference_counts.update(iter(digests))

    def remove_references(self, digests: Iterable[bytes]) -> None:
        for digest in digests:
            self._reference_counts[digest] -= 1
            if self._reference_counts[digest] == 0:
                del self._reference_counts[digest]
                if digest not in self._deletions:
                    self._queue_deletion(digest)

    @asynccontextmanager
    async def hold_blobs(self, digests: Collection[bytes]) -> AsyncIterator[None]:
        """Prevent the deletion of digests. A blob may be added or hashed only while it is held."""
        self.add_references(digests)
        try:
            if deletions := {self._deletions[digest] for digest in digests if digest in self._deletions}:
                await asyncio.wait(deletions)
            yield
        finally:
            self.remove_references(digests)

    def contains_blobs(self, digests: Collection[bytes]) -> bool:
        return self.directory.contains_blobs(digests) and self._deletions.keys().isdisjoint(digests)

    async def fetch_blobs(self, digests: Collection[bytes], sources: Sequence[str], client: BlobClient) -> None:
        """Fetch those of the held digests that are missing. Raises BlobUnavailableError.

        Concurrent calls share the work for a digest. If the other call fails or is cancelled, this one takes over
        with its own sources.
        """

        async def fetch_missing_blobs(missing: list[bytes]) -> None:
            try:
                await client.fetch_blobs(missing, sources, self.directory, verify_existing=True)
            except ForerunError:
                await run_blocking(self.directory.register_files, missing)
                raise
            await run_blocking(self.directory.register_files, missing)

        await self._run_exclusively(digests, self.directory.select_missing, fetch_missing_blobs)

    async def install_blobs(self, paths: Mapping[bytes, Path], finish: Callable[[], None]) -> None:
        """Move in the file of each held digest, which was just hashed, or delete it if an intact copy exists.

        The blocking function finish runs last, in the same thread, because each switch to a thread costs CPU time.
        """
        remaining_paths = dict(paths)

        def move_files(missing: list[bytes]) -> None:
            for digest in missing:
                os.replace(remaining_paths.pop(digest), self.directory.get_path(digest))
            self.directory.register_files(missing)
            if not remaining_paths:
                finish()

        def delete_remaining_files() -> None:
            for path in remaining_paths.values():
                path.unlink()
            finish()

        # The output may be a recomputation of the very blob that is damaged here.
        self.suspect_blobs(paths)
        await self.hash_suspect_blobs(paths)
        await self._run_exclusively(paths, self.directory.select_missing, lambda own: run_disk_io(move_files, own))
        if remaining_paths:
            await run_blocking(delete_remaining_files)

    def suspect_blobs(self, digests: Iterable[bytes]) -> None:
        """Require a new hash of each of digests before its next use."""
        now = time.monotonic()
        for copy in self.directory.get_copies(digests).values():
            copy.suspected_at = now

    async def hash_suspect_blobs(self, digests: Iterable[bytes]) -> None:
        """Hash those of the held digests that are suspect, and delete the damaged ones."""
        copies = self.directory.get_copies(digests).items()
        await self._hash_blobs({key: copy.suspected_at for key, copy in copies if copy.hashed_at <= copy.suspected_at})

    async def find_changed_blobs(self, copies: Mapping[bytes, BlobCopy]) -> list[bytes]:
        """Return the digests whose files were written, replaced or deleted since get_copies returned copies."""

        def compare_files() -> list[bytes]:
            return [digest for digest, copy in copies.items() if not self.directory.is_unchanged(digest, copy)]

        return compare_files() if len(copies) <= MAX_FILES_ON_LOOP else await run_blocking(compare_files)

    def read_file(self, file: OutputFile) -> Iterator[bytes]:
        """Yield the content of an inline or a cached file, within a run_blocking call."""
        return read_chunks(self.directory.get_path(file.digest)) if file.data is None else iter([file.data])

    def get_executable_path(self, digest: bytes) -> Path:
        """Return an executable file with the content of a held blob, within a run_blocking call."""
        return self.directory.get_executable_path(digest)

    async def scrub_blobs(self) -> None:
        """Hash the blobs that survived a restart or were last hashed SCRUB_INTERVAL_S ago, until cancelled."""
        while True:
            cutoff = time.monotonic() - SCRUB_INTERVAL_S
            for digest in self.directory.list_hashed_before(cutoff):
                started_at = time.monotonic()
                async with self.hold_blobs([digest]):
                    await self._hash_blobs({digest: cutoff})
                await asyncio.sleep((time.monotonic() - started_at) / _SCRUB_TIME_SHARE)
            await asyncio.sleep(SCRUB_INTERVAL_S / _SCRUB_POLLS_PER_INTERVAL)

    async def wait_for_deletions(self) -> None:
        if self._deletions:
            await asyncio.wait(set(self._deletions.values()))

    async def _hash_blobs(self, cutoffs: Mapping[bytes, float]) -> None:
        """Return once each blob is deleted, or has passed a hash that started after its cutoff time."""

        def select_unhashed(digests: Iterable[bytes]) -> list[bytes]:
            return [
                digest
                for digest, copy in self.directory.get_copies(digests).items()
                if copy.hashed_at <= cutoffs[digest]
            ]

        await self._run_exclusively(cutoffs, select_unhashed, lambda own: run_blocking(self.directory.hash_files, own))

    async def _run_exclusively(
        self,
        digests: Iterable[bytes],
        select: Callable[[Iterable[bytes]], list[bytes]],
        operation: Callable[[list[bytes]], Awaitable[None]],
    ) -> None:
        """Apply operation to the selected digests. One that has another operation is selected again after that."""
        while pending := select(dict.fromkeys(digests)):
            digests = other_operations = {key: self._operations[key] for key in pending if key in self._operations}
            if own_digests := [digest for digest in pending if digest not in other_operations]:
                completion = asyncio.get_running_loop().create_future()
                self._operations.update(dict.fromkeys(own_digests, completion))
                try:
                    await operation(own_digests)
                finally:
                    completion.set_result(None)
                    for digest in own_digests:
                        del self._operations[digest]
            if other_operations:
                await asyncio.wait(set(other_operations.values()))

    def _queue_deletion(self, digest: bytes) -> None:
        queued = self._queued_deletions
        self._deletions[digest] = self._deletions[queued[0]] if queued else asyncio.create_task(self._delete_blobs())
        queued.append(digest)

    async def _delete_blobs(self) -> None:
        digests, self._queued_deletions = self._queued_deletions, []

        def unlink_files() -> None:
            for digest in digests:
                self.directory.delete_blob(digest)

        try:
            await run_blocking(unlink_files)
        finally:
            for digest in digests:
                del self._deletions[digest]
