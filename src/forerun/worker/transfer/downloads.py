"""The downloads of large blobs, which outlast the executions that start them."""

import asyncio
from collections.abc import Callable, Sequence

from forerun.blobs.client import BlobClient
from forerun.blobs.pieces import PartialBlob, PieceServer
from forerun.blobs.protocol import CHUNK_BYTES
from forerun.blocking import run_blocking
from forerun.concurrency import cancel_tasks, ignore_exception
from forerun.worker.cache.blobs import BlobCache
from forerun.worker.transfer.speeds import SpeedMeter
from forerun.worker.transfer.swarm import Holder, SwarmDownload

MIN_SWARM_BYTES = CHUNK_BYTES + 1
# A returned execution is often followed by another with the same reference. After a rollback, a download that
# continues only slows the retry.
ABANDON_DELAY_S = 0.3

_MAX_CONCURRENT_DOWNLOADS = 8


class DownloadTable:
    def __init__(self, cache: BlobCache, server: PieceServer, own_address: str, peer_client: BlobClient) -> None:
        self.meter = SpeedMeter(own_address)
        self._cache = cache
        self._server = server
        self._own_address = own_address
        self._peer_client = peer_client
        self._tasks: dict[bytes, asyncio.Task[list[str]]] = {}
        self._timers: dict[bytes, asyncio.TimerHandle] = {}
        self._limit = asyncio.Semaphore(_MAX_CONCURRENT_DOWNLOADS)

    async def download_blobs(
        self,
        digests: list[bytes],
        sources: Sequence[str],
        client: BlobClient,
        count_bytes: Callable[[int], None],
        record_progress: Callable[[], None],
    ) -> list[str]:
        """Try to add digests to the cache, within BlobCache.fetch_blobs. Raises only the errors of the local disk.

        Returns the senders of the blobs that stayed corrupt.
        """
        record_progress()
        for digest in digests:
            if timer := self._timers.pop(digest, None):
                timer.cancel()
            if digest not in self._tasks:
                holders = [Holder(address, client) for address in sources]
                self._tasks[digest] = asyncio.create_task(
                    self._download_blob(digest, holders, count_bytes, record_progress)
                )
                self._tasks[digest].add_done_callback(ignore_exception)
        tasks = [self._tasks[digest] for digest in digests]
        try:
            await asyncio.wait(tasks)
        finally:
            for digest, task in zip(digests, tasks, strict=True):
                if not task.done():
                    self._timers[digest] = asyncio.get_running_loop().call_later(ABANDON_DELAY_S, task.cancel)
        if errors := [error for task in tasks if not task.cancelled() and (error := task.exception())]:
            raise errors[0]
        return [address for task in tasks if not task.cancelled() for address in task.result()]

    async def cancel_abandoned(self) -> None:
        """Free the disk space of the downloads that no execution waits for."""
        await cancel_tasks([self._tasks[digest] for digest in self._timers])

    async def close(self) -> None:
        await cancel_tasks(self._tasks.values())

    async def _download_blob(
        self,
        digest: bytes,
        sources: list[Holder],
        count_bytes: Callable[[int], None],
        record_progress: Callable[[], None],
    ) -> list[str]:
        directory = self._cache.directory
        blob = PartialBlob(directory.temporary_directory / f"pieces-{digest.hex()}")
        download = SwarmDownload(
            digest, blob, self._server, self._own_address, self._peer_client, self.meter, record_progress
        )
        is_installed = False
        try:
            async with self._cache.hold_blobs([digest]), self._limit:
                self._server.add_partial_blob(digest, blob)
                if not await download.download_blob(sources):
                    return download.list_corrupt_senders()
                if not directory.contains_blobs([digest]):
                    self.meter.sample_disk(blob.path, blob.size)
                    await directory.install_file(digest, blob.path)
                    is_installed = True
                return []
        finally:
            self._server.remove_partial_blob(digest)
            count_bytes(download.received_bytes)
            try:
                if not is_installed:
                    await run_blocking(lambda: blob.path.unlink(missing_ok=True))
            finally:
                del self._tasks[digest]
                self._timers.pop(digest, None)
