"""Fetches blobs from a list of sources and uploads them, with bounded memory."""

import asyncio
import io
import os
import time
from collections import Counter, deque
from collections.abc import AsyncGenerator, Awaitable, Callable, Coroutine, Iterable, Iterator, Mapping, Sequence
from contextlib import aclosing, contextmanager
from hashlib import sha256
from pathlib import Path
from typing import Any, TypeVar

from msgspec import Struct

from forerun.blobs.directory import BlobDirectory
from forerun.blobs.files import PartialFile, run_disk_io
from forerun.blobs.protocol import (
    CHUNK_BYTES,
    MAX_BATCH_BLOBS,
    BlobEntry,
    FinishUpload,
    ProbeServer,
    ReadBlobs,
    ReadChunk,
    VerifyBlob,
    WriteBlobs,
    WriteChunk,
)
from forerun.errors import BlobUnavailableError
from forerun.net.rpc import InternalError, PeerUnreachableError, RpcClient
from forerun.net.tls import Credentials, Role

T = TypeVar("T")

Chunks = AsyncGenerator[memoryview, None]
# Saves blobs whose digests were checked.
SmallBlobSaver = Callable[[dict[bytes, bytes]], Awaitable[None]]
# Saves the chunks of one blob if they have the digest, and returns whether they do.
LargeBlobSaver = Callable[[bytes, Chunks], Awaitable[bool]]

DEFAULT_STALL_TIMEOUT_S = 10.0
_WINDOW_CHUNKS = 4
_MAX_CONCURRENT_STREAMS = 8
_MAX_IDLE_CONNECTIONS = 32
# A source that did not answer is tried after the other sources for this long.
_DEMOTION_S = 30.0
# Bounds a request to a server that answers probes but whose disk hangs.
_BUSY_TIMEOUT_S = 120.0
# The slowest rate at which a server is expected to hash and flush an uploaded blob.
_MIN_DISK_BYTES_PER_S = 10 << 20


class BlobClient:
    """Transfers blobs to and from nodes that have server_role.

    A server fails once it is silent for stall_timeout_s; one that is only busy does not. The fetching methods try
    sources in order, and raise BlobUnavailableError if some digest came from none of them.
    """

    def __init__(
        self, credentials: Credentials, server_role: Role, stall_timeout_s: float = DEFAULT_STALL_TIMEOUT_S
    ) -> None:
        self._credentials = credentials
        self._server_role = server_role
        self._stall_timeout_s = stall_timeout_s
        self._clients: dict[str, RpcClient] = {}  # Least recently used first.
        self._use_counts: Counter[str] = Counter()
        self._demoted_until: dict[str, float] = {}
        self._stream_limit = asyncio.Semaphore(_MAX_CONCURRENT_STREAMS)

    async def fetch_blobs(
        self, digests: Iterable[bytes], sources: Sequence[str], directory: BlobDirectory, verify_existing: bool = False
    ) -> None:
        """Add the blobs that directory lacks. Those that could be fetched stay even if others are unavailable."""

        async def save_large_blob(digest: bytes, chunks: Chunks) -> bool:
            with PartialFile(directory.temporary_directory) as file:
                if is_intact := await _append_chunks(file, chunks) == digest:
                    await directory.install_file(digest, file.path)
                return is_intact

        missing = await directory.find_missing_digests(list(digests), verify_existing)
        await self._fetch_from_sources(missing, sources, directory.write_blobs, save_large_blob)

    async def read_blobs(self, digests: Iterable[bytes], sources: Sequence[str]) -> dict[bytes, bytes]:
        """Return the content of each digest."""
        blobs: dict[bytes, bytes] = {}

        async def save_small_blobs(small_blobs: dict[bytes, bytes]) -> None:
            blobs.update(small_blobs)

        async def save_large_blob(digest: bytes, chunks: Chunks) -> bool:
            data = await run_disk_io(b"".join, [bytes(chunk) async for chunk in chunks])
            if is_intact := (await run_disk_io(sha256, data)).digest() == digest:
                blobs[digest] = data
            return is_intact

        await self._fetch_from_sources(digests, sources, save_small_blobs, save_large_blob)
        return blobs

    async def download_blob(self, digest: bytes, sources: Sequence[str], path: Path) -> None:
        """Write a blob to path, which appears only when it is complete and checked."""

        async def save_small_blobs(blobs: dict[bytes, bytes]) -> None:
            with PartialFile(path.parent) as file:
                await run_disk_io(file.append_chunk, blobs[digest])
                await run_disk_io(os.replace, file.path, path)

        async def save_large_blob(digest: bytes, chunks: Chunks) -> bool:
            with PartialFile(path.parent) as file:
                if is_intact := await _append_chunks(file, chunks) == digest:
                    await run_disk_io(os.replace, file.path, path)
                return is_intact

        await self._fetch_from_sources([digest], sources, save_small_blobs, save_large_blob)

    async def upload_blobs(self, address: str, blobs: Mapping[bytes, bytes | Path]) -> None:
        """Write blobs, given as content or as a file, to one server.

        Raises PeerUnreachableError, or the server's DiskFullError or DigestMismatchError.
        """
        with self._use_client(address) as client:
            batch: dict[bytes, bytes] = {}
            batch_bytes = 0
            for digest, content in blobs.items():
                size = len(content) if isinstance(content, bytes) else content.stat().st_size
                if size > CHUNK_BYTES:
                    await self._upload_large_blob(client, digest, content, size)
                    continue
                batch[digest] = content if isinstance(content, bytes) else await run_disk_io(content.read_bytes)
                batch_bytes += size
                if batch_bytes >= CHUNK_BYTES or len(batch) == MAX_BATCH_BLOBS:
                    await self._call_server(client, WriteBlobs(batch))
                    batch, batch_bytes = {}, 0
            if batch:
                await self._call_server(client, WriteBlobs(batch))

    def close(self) -> None:
        for client in self._clients.values():
            client.close()

    @contextmanager
    def _use_client(self, address: str) -> Iterator[RpcClient]:
        client = self._clients.pop(address, None) or RpcClient(address, self._credentials, self._server_role)
        self._clients[address] = client
        self._use_counts[address] += 1
        try:
            yield client
        finally:
            self._use_counts -= Counter([address])
            idle_addresses = [address for address in self._clients if address not in self._use_counts]
            for idle_address in idle_addresses[:-_MAX_IDLE_CONNECTIONS]:
                self._clients.pop(idle_address).close()

    async def _fetch_from_sources(
        self, digests: Iterable[bytes], sources: Sequence[str], save_small: SmallBlobSaver, save_large: LargeBlobSaver
    ) -> None:
        missing = dict.fromkeys(digests)
        failures = []
        unreachable_sources = []
        now = time.monotonic()
        self._demoted_until = {address: end for address, end in self._demoted_until.items() if end > now}
        for address in sorted(sources, key=self._demoted_until.__contains__):
            if not missing:
                break
            try:
                with self._use_client(address) as client:
                    await self._fetch_from_source(client, missing, save_small, save_large)
                failures.append(f"{self._server_role} {address}: no intact copy")
            except (PeerUnreachableError, InternalError, BlobUnavailableError) as error:
                self._demoted_until[address] = time.monotonic() + _DEMOTION_S
                failures.append(str(error))
                if isinstance(error, PeerUnreachableError):
                    unreachable_sources.append(address)
        if missing:
            raise BlobUnavailableError(
                f"no source supplied blob {next(iter(missing)).hex()} (missing_count={len(missing)}): "
                + ("; ".join(failures) or "sources is empty"),
                unreachable_sources,
            )

    async def _fetch_from_source(
        self, client: RpcClient, missing: dict[bytes, None], save_small: SmallBlobSaver, save_large: LargeBlobSaver
    ) -> None:
        """Fetch what one source has, and remove it from missing."""
        digests = list(missing)
        index = 0
        while index < len(digests):
            batch = digests[index : index + MAX_BATCH_BLOBS]
            entries = await self._call_server(client, ReadBlobs(batch), list[BlobEntry])
            index += len(entries) or len(batch)
            small_blobs = {}
            for digest, entry in zip(batch, entries, strict=False):
                if isinstance(entry, bytes) and sha256(entry).digest() == digest:
                    small_blobs[digest] = entry
                elif isinstance(entry, int) and await self._stream_blob(client, digest, entry, save_large):
                    del missing[digest]
                elif entry is not None:
                    await self._call_server(client, VerifyBlob(digest))
            if small_blobs:
                await save_small(small_blobs)
            for digest in small_blobs:
                del missing[digest]

    async def _stream_blob(self, client: RpcClient, digest: bytes, size: int, save_large: LargeBlobSaver) -> bool:
        offsets = range(0, size, CHUNK_BYTES)
        calls = (self._call_server(client, ReadChunk(digest, offset), memoryview) for offset in offsets)
        async with self._stream_limit, aclosing(_pipeline_calls(calls)) as chunks:
            return await save_large(digest, chunks)

    async def _upload_large_blob(self, client: RpcClient, digest: bytes, content: bytes | Path, size: int) -> None:
        upload_id = os.urandom(16)

        async def write_chunk(offset: int) -> None:
            data = await run_disk_io(_read_chunk, content, offset)
            await self._call_server(client, WriteChunk(upload_id, offset, data))

        async for _ in _pipeline_calls(map(write_chunk, range(0, size, CHUNK_BYTES))):
            pass
        timeout_s = _BUSY_TIMEOUT_S + size / _MIN_DISK_BYTES_PER_S
        await self._call_server(client, FinishUpload(upload_id, digest), timeout_s=timeout_s)

    async def _call_server(
        self, client: RpcClient, request: Struct, reply_type: Any = None, timeout_s: float = _BUSY_TIMEOUT_S
    ) -> Any:
        """Wait for the reply to request as long as the server answers probes."""
        call = asyncio.create_task(client.call(request, reply_type, timeout_s))
        probes = asyncio.create_task(self._probe_until_silent(client))
        try:
            await asyncio.wait([call, probes], return_when=asyncio.FIRST_COMPLETED)
            return (call if call.done() else probes).result()
        finally:
            await _cancel_tasks([call, probes])

    async def _probe_until_silent(self, client: RpcClient) -> None:
        while True:
            await asyncio.sleep(self._stall_timeout_s * 0.25)
            await client.call(ProbeServer(), None, self._stall_timeout_s * 0.75)


async def _pipeline_calls(calls: Iterator[Coroutine[Any, Any, T]]) -> AsyncGenerator[T, None]:
    """Yield the results of calls in order, with up to _WINDOW_CHUNKS of them in flight."""
    window: deque[asyncio.Task[T]] = deque()
    try:
        while True:
            while len(window) < _WINDOW_CHUNKS and (call := next(calls, None)):
                window.append(asyncio.create_task(call))
            if not window:
                return
            yield await window.popleft()
    finally:
        await _cancel_tasks(window)


async def _cancel_tasks(tasks: Sequence[asyncio.Task[Any]]) -> None:
    for task in tasks:
        task.cancel()
    await asyncio.gather(*tasks, return_exceptions=True)


async def _append_chunks(file: PartialFile, chunks: Chunks) -> bytes:
    async for chunk in chunks:
        await run_disk_io(file.append_chunk, chunk)
    return file.get_digest()


def _read_chunk(content: bytes | Path, offset: int) -> bytes:
    with io.BytesIO(content) if isinstance(content, bytes) else open(content, "rb") as file:
        file.seek(offset)
        return file.read(CHUNK_BYTES)
