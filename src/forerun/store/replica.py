"""One store's copy of the blobs, and its acknowledgements.

An acknowledgement carries the store's incarnation, and a commit requires that incarnation to be current. A store
therefore revokes all of its uncommitted acknowledgements by registering a new one, as it does after a restart and
before it deletes anything.
"""

import asyncio
import logging
import time
from collections import defaultdict
from collections.abc import Collection, Iterator, Mapping
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field
from pathlib import Path

from forerun.blobs.client import BlobClient
from forerun.blobs.directory import BlobDirectory
from forerun.blobs.files import DiskFullError, run_disk_io
from forerun.errors import BlobUnavailableError, ClusterUnavailableError
from forerun.net.tls import Credentials, Role
from forerun.sink.blob_protocol import BlobSet, MissingUploadError
from forerun.sink.pool import StorePool
from forerun.sink.tasks import BackgroundTasks

logger = logging.getLogger(__name__)

PIN_TIMEOUT_S = 6 * 3600.0
_STALL_TIMEOUT_S = 3.0
_WARNING_INTERVAL_S = 60.0


@dataclass
class _Pin:
    """The blobs of one job's recent writes. Pins only save repeated transfers; incarnations provide the safety."""

    digests: set[bytes] = field(default_factory=set)
    verified_digests: set[bytes] = field(default_factory=set)
    used_at: float = 0


class _ReplicaDirectory(BlobDirectory):
    corrupt_count = 0

    def delete_blob(self, digest: bytes) -> None:
        """Count the deletion. BlobDirectory calls this, from any thread, for a blob that it finds corrupt."""
        super().delete_blob(digest)
        self.corrupt_count += 1

    def read_present_blobs(self, digests: list[bytes]) -> dict[bytes, bytes]:
        blobs = {}
        for digest in digests:
            with suppress(BlobUnavailableError):
                blobs[digest] = self._read_blob(digest)
        return blobs


class Replica:
    def __init__(self, name: str, root: Path, credentials: Credentials, pool: StorePool) -> None:
        self.name = name
        self.directory = _ReplicaDirectory(root, fsync=True)
        self.incarnation: int | None = None  # None until the store has caught up.
        self._pool = pool
        self._store_client = BlobClient(credentials, Role.STORE, _STALL_TIMEOUT_S)
        self._worker_client = BlobClient(credentials, Role.WORKER, _STALL_TIMEOUT_S)
        self._pins: defaultdict[str, _Pin] = defaultdict(_Pin)
        self._deletion_candidates: set[bytes] = set()
        self._pulls: dict[bytes, asyncio.Task[None]] = {}
        self._tasks = BackgroundTasks()
        self._next_warning_at = 0.0

    def close(self) -> None:
        self._tasks.close()
        self._store_client.close()
        self._worker_client.close()

    async def store_blobs(self, job_id: str, blobs: BlobSet) -> int:
        """Make blobs durable, and return the incarnation that acknowledges them."""
        incarnation = self.incarnation  # Read first: a collection that starts later must revoke this acknowledgement.
        if incarnation is None:
            raise ClusterUnavailableError("the store has not caught up")
        self.pin_blobs(job_id, [*blobs.inline, *blobs.uploaded, *blobs.published])
        try:
            await self._write_blobs(job_id, blobs)
        except DiskFullError as error:
            if time.monotonic() >= self._next_warning_at:
                self._next_warning_at = time.monotonic() + _WARNING_INTERVAL_S
                logger.warning("cannot acknowledge writes: %s", error)
            raise
        return incarnation

    async def _write_blobs(self, job_id: str, blobs: BlobSet) -> None:
        if blobs.inline:
            await self.directory.write_blobs(blobs.inline)
        if blobs.uploaded:
            try:
                await self.fetch_from_stores(blobs.uploaded)
            except BlobUnavailableError as error:
                raise MissingUploadError(str(error)) from error
        if blobs.published:
            await self._pull_published_blobs(self._pins[job_id], blobs.published)

    async def fetch_from_stores(self, digests: Collection[bytes]) -> None:
        await self._store_client.fetch_blobs(digests, self._list_peer_addresses(), self.directory)

    async def read_blobs(self, digests: list[bytes]) -> list[bytes]:
        """Return blobs from this store or else from another."""
        blobs = await run_disk_io(self.directory.read_present_blobs, digests)
        blobs |= await self._store_client.read_blobs(set(digests) - blobs.keys(), self._list_peer_addresses())
        return [blobs[digest] for digest in digests]

    def pin_blobs(self, job_id: str, digests: Collection[bytes]) -> None:
        pin = self._pins[job_id]
        pin.digests.update(digests)
        pin.used_at = time.monotonic()
        self._deletion_candidates.difference_update(digests)

    def release_pin(self, job_id: str) -> None:
        self._pins.pop(job_id, None)

    @contextmanager
    def track_deletion_candidates(self, digests: set[bytes]) -> Iterator[None]:
        """Remove from digests those that are pinned now, and those that any write uses until the context ends."""
        for job_id, pin in list(self._pins.items()):
            if time.monotonic() - pin.used_at > PIN_TIMEOUT_S:
                self.release_pin(job_id)
            else:
                digests -= pin.digests
        self._deletion_candidates = digests
        try:
            yield
        finally:
            self._deletion_candidates = set()

    def _list_peer_addresses(self) -> list[str]:
        return [link.address for link in self._pool.rank_links() if link.name != self.name]

    async def _pull_published_blobs(self, pin: _Pin, published: Mapping[bytes, list[str]]) -> None:
        while True:
            by_sources = defaultdict(list)
            for digest, addresses in published.items():
                if digest not in pin.verified_digests and digest not in self._pulls:
                    by_sources[tuple(addresses)].append(digest)
            own_pulls = []
            for sources, digests in by_sources.items():
                own_pulls.append(self._tasks.start_task(self._pull_blobs(pin, digests, sources)))
                self._pulls.update(dict.fromkeys(digests, own_pulls[-1]))
            # Another request's pull may have other sources, so its failure only leads to another iteration.
            if pulls := {self._pulls[digest] for digest in published if digest in self._pulls}:
                await asyncio.wait(pulls)
            for pull in own_pulls:
                pull.result()
            pin.verified_digests.difference_update(await self.directory.find_missing_digests(list(published), False))
            if pin.verified_digests.issuperset(published):
                return

    async def _pull_blobs(self, pin: _Pin, digests: list[bytes], sources: tuple[str, ...]) -> None:
        try:
            try:
                # A file that an earlier job wrote may have become corrupt since.
                await self._worker_client.fetch_blobs(digests, sources, self.directory, verify_existing=True)
            except BlobUnavailableError as error:
                try:
                    await self.fetch_from_stores(digests)
                except BlobUnavailableError:
                    raise error from None
            pin.verified_digests.update(digests)
        finally:
            for digest in digests:
                del self._pulls[digest]
