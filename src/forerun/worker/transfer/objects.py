"""A worker's use of the bucket, for which it has only requests that a store has signed."""

import asyncio
from collections.abc import Awaitable, Callable, Iterator
from contextlib import suppress
from typing import Any, NoReturn

from forerun.blobs.client import BlobClient
from forerun.blobs.files import PartialFile
from forerun.blobs.protocol import CHUNK_BYTES, MAX_READ_S
from forerun.blocking import run_blocking
from forerun.concurrency import discard_tasks, run_until_first
from forerun.config import ClusterConfig, NodeConfig
from forerun.errors import BlobUnavailableError, ForerunError
from forerun.net.rpc import RpcServer
from forerun.net.tls import Role
from forerun.s3.transfer import read_file_range
from forerun.sink.objects.chunks import write_chunks
from forerun.sink.objects.names import MIN_OBJECT_BYTES, parse_name
from forerun.sink.objects.protocol import (
    READ_RENEWAL_INTERVAL_S,
    BucketUnavailableError,
    Domain,
    HashChunks,
    ReportRead,
    RequestRead,
    UploadChunks,
)
from forerun.sink.objects.read_back import ObjectHasher
from forerun.sink.objects.reader import ObjectReader, StoreFetcher
from forerun.worker.cache.blobs import BlobCache
from forerun.worker.transfer.swarm import MIN_SHARED_PIECES

_CONCURRENT_UPLOADS = 8
_OUTAGE_TIMEOUT_S = 10.0  # The scheduler then repeats the execution later, or elsewhere.


class ObjectFetcher:
    """Reads inputs from the bucket and the stores."""

    def __init__(
        self,
        config: ClusterConfig,
        cache: BlobCache,
        client: BlobClient,
        list_stores: Callable[[], list[str]],
        own_address: str,
    ) -> None:
        self._cache = cache
        self._client = client
        self._list_trackers = list_stores if config.role is Role.WORKER else list  # `forerun debug` has no peers.
        self._own_address = own_address
        self._reader = ObjectReader(client, list_stores, bool(config.bucket), _OUTAGE_TIMEOUT_S)

    async def copy_blobs(
        self,
        sizes: dict[bytes, int],
        copy_from_stores: StoreFetcher,
        copy_from_peers: Callable[[list[str], list[bytes]], Awaitable[None]],
        count_bytes: Callable[[int], None],
        record_progress: Callable[[], None],
    ) -> None:
        """Add held blobs to the cache. Like unreachable stores, a failing bucket raises BlobUnavailableError."""

        async def save_object(name: str) -> bool:
            _, digest, size = parse_name(name)
            holders = None
            while holders is None:
                holders = await self._call_tracker(size, RequestRead(digest, self._own_address), list[str] | None, [])
            if peers := [address for address in holders if address != self._own_address]:
                with suppress(BlobUnavailableError):
                    await copy_from_peers(peers, [digest])
            if self._cache.directory.select_missing([digest]):
                if not await run_until_first(
                    self._download_object(name, record_progress), self._renew_read(digest, size)
                ):
                    return False
                count_bytes(size)
            await self._call_tracker(size, ReportRead(digest, self._own_address, True), None, None)
            return True

        if max(sizes.values(), default=0) < MIN_OBJECT_BYTES:
            return await copy_from_stores(list(sizes))
        try:
            await self._reader.fetch_blobs(sizes, save_object, copy_from_stores)
        except BucketUnavailableError as error:
            raise BlobUnavailableError(str(error), ["the bucket"], self._cache.blobs.select_missing(sizes)) from error

    async def _download_object(self, name: str, record_progress: Callable[[], None]) -> bool:
        cache, (_, digest, size) = self._cache, parse_name(name)
        async with cache.reserve_space(size), PartialFile(cache.directory.temporary_directory) as file:
            await cache.disk.wait_for_space(size)
            record_progress()
            if is_intact := await self._reader.write_file(name, file.path, record_progress):
                await cache.directory.install_file(digest, file.path)
            return is_intact

    async def _renew_read(self, digest: bytes, size: int) -> NoReturn:
        while True:
            await asyncio.sleep(READ_RENEWAL_INTERVAL_S)
            await self._call_tracker(size, ReportRead(digest, self._own_address, False), None, None)

    async def _call_tracker(self, size: int, request: RequestRead | ReportRead, reply_type: Any, default: Any) -> Any:
        """Ask the store that all workers choose for the digest. Returns default for a blob too small to share."""
        stores = sorted(self._list_trackers())
        first = request.digest[0] % (len(stores) or 1)
        stores = stores[first:] + stores[:first] if size >= MIN_SHARED_PIECES * CHUNK_BYTES else []
        for address in self._client.rank_sources(stores):
            try:
                return await self._client.call_server(address, request, reply_type)
            except ForerunError:
                self._client.demote_source(address)
        return default


class ObjectTransfers:
    """Uploads verified blobs, and reads back those of other workers, when a store asks for it."""

    def __init__(self, node: NodeConfig, cache: BlobCache) -> None:
        self._hasher = ObjectHasher(node)
        self._cache = cache
        self._upload_limit = asyncio.Semaphore(_CONCURRENT_UPLOADS)

    def register_handlers(self, server: RpcServer) -> None:
        server.register(UploadChunks, self._upload_chunks, {Role.STORE})
        server.register(HashChunks, self._hasher.hash_chunks, {Role.STORE})

    async def _upload_chunks(self, request: UploadChunks) -> Domain | None:
        path, byte_count = self._cache.directory.get_path(request.digest), 0

        def read_range(offset: int, size: int) -> Iterator[memoryview]:
            nonlocal byte_count
            for data in read_file_range(path, offset, size):
                byte_count += len(data)
                yield data

        async def upload_file() -> Domain | None:
            try:
                if (await run_blocking(path.stat)).st_size != request.size:
                    return None
                await write_chunks(request.requests, request.size, read_range)
            except OSError:
                return None
            return self._hasher.domain

        async with self._cache.hold_blobs([request.digest]), self._upload_limit:
            if self._cache.directory.select_missing([request.digest]):
                return None
            upload, previous_count = asyncio.create_task(upload_file()), None
            try:
                while previous_count != byte_count:  # A silent bucket times out sooner, so this detects a hung disk.
                    previous_count = byte_count
                    if (await asyncio.wait([upload], timeout=MAX_READ_S))[0]:
                        return upload.result()
                return None
            finally:
                discard_tasks([upload])
