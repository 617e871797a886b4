"""Serves reads of blobs over RPC."""

import asyncio
import time
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager, suppress
from typing import Protocol, TypeVar

from forerun.blobs.protocol import CHUNK_BYTES, BlobEntry, ProbeServer, ReadBlobs, ReadChunk, SlowReadError, VerifyBlob
from forerun.blobs.reads import HANG_CHECK_INTERVAL_S, limit_total_duration, run_reads
from forerun.errors import BlobUnavailableError, ForerunError
from forerun.net.access import Permission
from forerun.net.rpc import RpcServer

T = TypeVar("T")

_MAX_IMMEDIATE_REPLY_BYTES = 128 << 10
_MAX_IMMEDIATE_BLOBS = 8
_MAX_QUEUED_VERIFICATIONS = 10_000  # A further report is dropped. The next reader of that blob repeats it.


class BlobSource(Protocol):
    def read_entries(self, digests: list[bytes]) -> list[BlobEntry]:
        """Return the reply to ReadBlobs, unchecked. Runs within run_reads."""

    def read_chunk(self, digest: bytes, offset: int) -> bytes | None:
        """Return the reply to ReadChunk, or None if the blob is missing. Runs within run_reads."""

    async def verify_blob(self, digest: bytes) -> bool:
        """Return whether the blob exists and is intact, and discard a corrupt copy."""


class CachedSource:
    """The reads that need no disk, and therefore run on the event loop. This base class has none."""

    def read_cached_entries(self, digests: list[bytes], max_bytes: int) -> list[BlobEntry]:
        """Return the entries for a prefix of digests that fits in max_bytes."""
        return []

    def read_cached_chunk(self, digest: bytes, offset: int) -> memoryview | None:
        return None


def register_blob_handlers(
    server: RpcServer, source: BlobSource, read_roles: Permission, cached: CachedSource | None = None
) -> None:
    handlers = _ReadHandlers(source, cached or CachedSource())
    server.register(ProbeServer, lambda request: None, read_roles)
    server.register_bulk(
        ReadBlobs, handlers.read_blobs, read_roles, handlers.find_small_reply, handlers.limit_queue_time
    )
    server.register_bulk(ReadChunk, handlers.read_chunk, read_roles, limit_queue_time=handlers.limit_queue_time)
    server.register(VerifyBlob, handlers.queue_verification, read_roles)


class _HangTimer:
    """Expires timeout once timeout_s has passed, and the first of start_times is as old.

    A closure that rescheduled itself would form a reference cycle with timeout, whose task holds the reply.
    """

    def __init__(self, timeout: asyncio.Timeout, timeout_s: float, start_times: list[float]) -> None:
        self._timeout_s = timeout_s
        self._start_times = start_times
        self.handle = asyncio.get_running_loop().call_later(timeout_s, self._check_reads, timeout)

    def _check_reads(self, timeout: asyncio.Timeout) -> None:
        loop = asyncio.get_running_loop()
        if self._start_times and time.monotonic() - self._start_times[0] >= self._timeout_s:
            timeout.reschedule(loop.time())
        else:
            self.handle = loop.call_later(HANG_CHECK_INTERVAL_S, self._check_reads, timeout)


class _ReadHandlers:
    def __init__(self, source: BlobSource, cached: CachedSource) -> None:
        self._source = source
        self._cached = cached
        self._suspected_digests: dict[bytes, None] = {}
        self._verifier: asyncio.Task[None] | None = None
        self._read_start_times: list[float] = []  # Of the reads in progress, ascending.

    @asynccontextmanager
    async def limit_queue_time(self, request: ReadBlobs | ReadChunk) -> AsyncIterator[None]:
        """Raise SlowReadError once request has queued for its timeout_s, and a read in progress has taken as long."""
        timeout = asyncio.timeout(None)
        timer = _HangTimer(timeout, request.timeout_s, self._read_start_times)
        try:
            async with timeout:
                yield
        except TimeoutError:
            raise SlowReadError(f"a disk read ahead in the queue exceeded timeout_s={request.timeout_s:g}") from None
        finally:
            timer.handle.cancel()

    def find_small_reply(self, request: ReadBlobs) -> list[BlobEntry] | None:
        if len(request.digests) > _MAX_IMMEDIATE_BLOBS:
            return None
        return self._cached.read_cached_entries(request.digests, _MAX_IMMEDIATE_REPLY_BYTES) or None

    async def read_blobs(self, request: ReadBlobs) -> list[BlobEntry]:
        if entries := self._cached.read_cached_entries(request.digests, CHUNK_BYTES):
            return entries
        return await self._run_read(lambda: self._source.read_entries(request.digests), request.timeout_s)

    async def read_chunk(self, request: ReadChunk) -> bytes | memoryview:
        if cached_chunk := self._cached.read_cached_chunk(request.digest, request.offset):
            return cached_chunk
        chunk = await self._run_read(lambda: self._source.read_chunk(request.digest, request.offset), request.timeout_s)
        if chunk is None:
            raise BlobUnavailableError("missing since the transfer began")
        return chunk

    def queue_verification(self, request: VerifyBlob) -> None:
        if len(self._suspected_digests) < _MAX_QUEUED_VERIFICATIONS:
            self._suspected_digests[request.digest] = None
        if self._verifier is None or self._verifier.done():
            self._verifier = asyncio.create_task(self._verify_blobs())

    async def _run_read(self, function: Callable[[], T], timeout_s: float) -> T:
        self._read_start_times.append(started_at := time.monotonic())
        try:
            return await read_source(function, timeout_s)
        finally:
            self._read_start_times.remove(started_at)

    async def _verify_blobs(self) -> None:
        while digest := next(iter(self._suspected_digests), None):
            with suppress(ForerunError, OSError):
                await self._source.verify_blob(digest)
            del self._suspected_digests[digest]


async def read_source(function: Callable[[], T], timeout_s: float) -> T:
    try:
        async with limit_total_duration(timeout_s):
            return await run_reads(function, timeout_s)
    except OSError as error:
        raise BlobUnavailableError(f"unreadable: {error}") from error
