"""Uploads a submission's large files while the client still hashes others. See journal/external-files.md."""

import asyncio
import itertools
import logging
import os
import time
from contextlib import closing, suppress
from pathlib import Path
from typing import NoReturn

from msgspec import Struct

from forerun.blobs.client import BlobClient
from forerun.blobs.protocol import CHUNK_BYTES
from forerun.concurrency import BackgroundTasks, run_until_all
from forerun.errors import ForerunError
from forerun.sink.blob_protocol import CheckSpace, CopyBlobs, HoldUploads, PrepareUpload, get_submission_bucket
from forerun.sink.pool import STORE_RETRY_INTERVAL_S, StoreLink, StorePool
from forerun.sink.protocol import PrepareSubmission
from forerun.sink.records import JobRecord
from forerun.sink.upload_chains import UploadChains

logger = logging.getLogger(__name__)

MIN_STREAMED_BYTES = 64 << 20  # Of a submission so far. With less, starting the stores' receivers gains nothing.
_CHAIN_RETRY_INTERVAL_S = 30.0


async def hold_request(pool: StorePool, request: Struct) -> None:
    """Keep a request that is never answered open on every store, until cancelled."""

    async def hold_on_store(link: StoreLink) -> None:
        while True:
            with suppress(ForerunError):
                await link.client.call(request, None, None)
            await asyncio.sleep(STORE_RETRY_INTERVAL_S)

    await run_until_all(*map(hold_on_store, pool.links.values()))


async def renew_request(pool: StorePool, request: Struct, interval_s: float) -> NoReturn:
    """Send request to every store after each interval_s. Cancelling this cancels those that are not answered yet."""

    async def send_request(link: StoreLink) -> None:
        with suppress(ForerunError):
            await link.client.call(request, None, None)

    with closing(BackgroundTasks()) as tasks:
        while True:
            for link in pool.links.values():
                tasks.start_task(send_request(link))
            await asyncio.sleep(interval_s)


class EarlyUploader:
    """Only saves time: the submission itself finds what has arrived, sends the rest and reports errors."""

    def __init__(self, pool: StorePool, client: BlobClient, chains: UploadChains, job_id: str) -> None:
        self.upload_key = b""  # Until the first upload.
        self._pool = pool
        self._client = client
        self._chains = chains
        self._job_id = job_id
        self._byte_count = 0
        self._chain_retry_time = 0.0
        self._is_new_job: bool | None = None
        self._lock = asyncio.Lock()
        self._file_numbers = itertools.count()
        self._failed_stores: set[str] = set()
        self._has_started = asyncio.Event()
        self._pending_bytes = 0

    async def hold_uploads(self) -> None:
        """Run this until the submission has ended."""
        await self._has_started.wait()
        await hold_request(self._pool, HoldUploads(get_submission_bucket(self._job_id, self.upload_key)))

    async def upload_file(self, digest: bytes, path: Path, size: int) -> None:
        """Bring the file to a majority, and send it at most once unless something fails."""
        async with self._lock:
            if self._is_new_job is None:
                self._is_new_job = await self._is_job_id_unused()
                self.upload_key = os.urandom(16)
                self._has_started.set()
        links = [link for link in self._pool.rank_links() if link.name not in self._failed_stores]
        if len(links := links[: self._pool.majority]) < self._pool.majority or not self._is_new_job:
            return
        self._pending_bytes += size
        try:
            with suppress(ForerunError):  # Files that may not fit wait for the check of the whole submission.
                await run_until_all(*(link.call(CheckSpace(self._pending_bytes), None) for link in links))
                await self._send_file(links, digest, path, size)
        finally:
            self._pending_bytes -= size

    async def _send_file(self, links: list[StoreLink], digest: bytes, path: Path, size: int) -> None:
        self._byte_count += size
        if (
            size > CHUNK_BYTES
            and self._byte_count >= MIN_STREAMED_BYTES
            and await self._stream_file(links, digest, path)
        ):
            return
        first_link = links.pop(next(self._file_numbers) % len(links))
        await self._upload_to_store(first_link, digest, path, False)
        has_arrived = first_link.name not in self._failed_stores
        await run_until_all(*(self._upload_to_store(link, digest, path, has_arrived) for link in links))

    async def _stream_file(self, links: list[StoreLink], digest: bytes, path: Path) -> bool:
        """Return whether the stores of links have the file now."""
        if time.monotonic() < self._chain_retry_time:
            return False
        bucket = get_submission_bucket(self._job_id, self.upload_key)
        try:
            replies = await asyncio.gather(*(link.call(PrepareUpload(bucket, [digest]), list[bytes]) for link in links))
            if targets := list(itertools.compress(links, replies)):
                await self._chains.upload_file(targets, bucket, digest, path)
            return True
        except (ForerunError, OSError) as error:
            logger.info("cannot stream %s to the stores: %s", path, error)
            self._chain_retry_time = time.monotonic() + _CHAIN_RETRY_INTERVAL_S
            return False

    async def _is_job_id_unused(self) -> bool:
        """A repeated submission uploads nothing."""
        try:
            return isinstance(await self._pool.call_any(PrepareSubmission(self._job_id), JobRecord | int), int)
        except ForerunError:
            return False

    async def _upload_to_store(self, link: StoreLink, digest: bytes, path: Path, is_on_another_store: bool) -> None:
        bucket = get_submission_bucket(self._job_id, self.upload_key)
        request = (CopyBlobs if is_on_another_store else PrepareUpload)(bucket, [digest])
        try:
            if await link.call(request, list[bytes]):
                await self._client.upload_blobs(link.address, bucket, {digest: path})
        except (ForerunError, OSError) as error:
            logger.info("cannot upload %s to store %s: %s", path, link.name, error)
            self._failed_stores.add(link.name)
