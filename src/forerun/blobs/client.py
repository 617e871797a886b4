"""Fetches blobs from a list of sources and uploads them, with bounded memory."""

import asyncio
import io
import mmap
import os
import time
from collections import Counter, deque
from collections.abc import AsyncGenerator, Awaitable, Callable, Coroutine, Iterable, Iterator, Mapping, Sequence
from contextlib import AsyncExitStack, aclosing, contextmanager
from hashlib import sha256
from pathlib import Path
from typing import Any, TypeVar

from msgspec import Struct

from forerun.blobs.files import (
    BlobTarget,
    PartialFile,
    check_free_space,
    install_copies,
    read_descriptor_if_small,
    run_disk_io,
)
from forerun.blobs.protocol import (
    CHUNK_BYTES,
    MAX_BATCH_BLOBS,
    MAX_READ_S,
    MIN_DISK_BYTES_PER_S,
    SEGMENT_BYTES,
    SLOW_READ_S,
    BlobEntry,
    FinishUpload,
    OpenUpload,
    ProbeServer,
    ReadBlobs,
    ReadChunk,
    SlowReadError,
    VerifyBlob,
    WriteBlobs,
    WriteChunk,
)
from forerun.blobs.streams.pool import DecryptorPool
from forerun.concurrency import cancel_tasks, run_until_first
from forerun.errors import BlobUnavailableError
from forerun.net.rpc import InternalError, PeerUnreachableError, RpcClient
from forerun.net.tls import Credentials, Role

T = TypeVar("T")

# The parts of a blob, of up to SEGMENT_BYTES. Each is aligned for direct I/O, and valid until the next is requested.
Chunks = AsyncGenerator[memoryview, None]
# Saves blobs whose digests were checked.
SmallBlobSaver = Callable[[dict[bytes, bytes]], Awaitable[None]]
# Saves the chunks of one blob, given its digest and size, if they have that digest. Returns whether they do.
LargeBlobSaver = Callable[[bytes, int, Chunks], Awaitable[bool]]
# Appends the chunks of one blob, given its size, to a file.
ChunkWriter = Callable[[PartialFile, int, Chunks], Awaitable[None]]

DEFAULT_STALL_TIMEOUT_S = 10.0
_WINDOW_CHUNKS = 4
_MAX_CONCURRENT_STREAMS = 8
# A source that did not answer is tried after the other sources for this long.
_DEMOTION_S = 30.0
# Bounds a request to a server that answers probes but whose disk hangs.
_BUSY_TIMEOUT_S = 120.0


class BlobClient:
    """Transfers blobs to and from nodes that have server_role.

    A server fails once it is silent for stall_timeout_s; one that is only busy does not. The fetching methods try
    sources in order, and raise BlobUnavailableError if some digest came from none of them. A source whose disk is slow
    is waited for only after the others have failed.
    """

    def __init__(
        self,
        credentials: Credentials,
        server_role: Role,
        stall_timeout_s: float = DEFAULT_STALL_TIMEOUT_S,
        max_idle_connections: int = 32,
    ) -> None:
        self._credentials = credentials
        self._server_role = server_role
        self._stall_timeout_s = stall_timeout_s
        self._max_idle_connections = max_idle_connections
        self._clients: dict[str, RpcClient] = {}
        self._idle_addresses: dict[str, None] = {}  # Least recently used first.
        self._use_counts: Counter[str] = Counter()
        self._demoted_until: dict[str, float] = {}
        self._small_file_lock = asyncio.Lock()
        self._stream_limit = asyncio.Semaphore(_MAX_CONCURRENT_STREAMS)
        self.decryptors = DecryptorPool(credentials, server_role)

    async def copy_blobs(
        self,
        digests: Iterable[bytes],
        sources: Sequence[str],
        target: BlobTarget,
        wait_for_slow_disks: bool = True,
        write_chunks: ChunkWriter | None = None,
    ) -> None:
        """Write blobs to target. Those that could be fetched stay even if others are unavailable."""

        async def save_large_blob(digest: bytes, size: int, chunks: Chunks) -> bool:
            async with AsyncExitStack() as deletion:
                file = await deletion.enter_async_context(PartialFile(target.temporary_directory))
                await (write_chunks or _append_chunks)(file, size, chunks)
                if is_intact := file.get_digest() == digest:
                    await target.install_file(digest, file.path)
                    deletion.pop_all()
                return is_intact

        await self._fetch_from_sources(digests, sources, target.write_blobs, save_large_blob, wait_for_slow_disks)

    async def read_blobs(self, digests: Iterable[bytes], sources: Sequence[str]) -> dict[bytes, bytes]:
        """Return the content of each digest."""
        blobs: dict[bytes, bytes] = {}

        async def save_small_blobs(small_blobs: dict[bytes, bytes]) -> None:
            blobs.update(small_blobs)

        async def save_large_blob(digest: bytes, size: int, chunks: Chunks) -> bool:
            data = await run_disk_io(b"".join, [bytes(chunk) async for chunk in chunks])
            if is_intact := (await run_disk_io(sha256, data)).digest() == digest:
                blobs[digest] = data
            return is_intact

        await self._fetch_from_sources(digests, sources, save_small_blobs, save_large_blob)
        return blobs

    async def read_small_blobs(self, digests: Iterable[bytes], sources: Sequence[str], save: SmallBlobSaver) -> None:
        """Pass the blobs of up to CHUNK_BYTES to save, and skip the others."""

        async def skip_large_blob(digest: bytes, size: int, chunks: Chunks) -> bool:
            return True

        await self._fetch_from_sources(digests, sources, save, skip_large_blob)

    async def has_intact_copy(self, digest: bytes, sources: Sequence[str], wait_for_slow_disks: bool) -> bool:
        """Return whether one of sources sends the whole blob. Uses no disk space."""

        async def discard_small_blobs(blobs: dict[bytes, bytes]) -> None:
            pass

        async def hash_large_blob(digest: bytes, size: int, chunks: Chunks) -> bool:
            hasher = sha256()
            async for chunk in chunks:
                await run_disk_io(hasher.update, chunk)
            return hasher.digest() == digest

        try:
            await self._fetch_from_sources([digest], sources, discard_small_blobs, hash_large_blob, wait_for_slow_disks)
        except BlobUnavailableError:
            return False
        return True

    async def download_blobs(self, paths: Mapping[bytes, Sequence[Path]], sources: Sequence[str]) -> None:
        """Write each digest's blob to its paths. A path appears only when it is complete and checked."""

        def write_files(blobs: dict[bytes, bytes]) -> None:
            for digest, data in blobs.items():
                for path in paths[digest]:
                    with PartialFile(path.parent) as file:
                        file.path.write_bytes(data)
                        os.replace(file.path, path)

        async def save_large_blob(digest: bytes, size: int, chunks: Chunks) -> bool:
            with PartialFile(paths[digest][0].parent) as file:
                await _append_chunks(file, size, chunks)
                if is_intact := file.get_digest() == digest:
                    await run_disk_io(install_copies, file.path, paths[digest])
                return is_intact

        await self._fetch_from_sources(
            paths, sources, lambda blobs: self._access_small_files(lambda: write_files(blobs)), save_large_blob
        )

    async def upload_blobs(self, address: str, bucket: str, blobs: Mapping[bytes, bytes | Path]) -> None:
        """Write blobs, given as content or as a file, to a bucket on one server.

        Raises PeerUnreachableError, or the server's DiskFullError or DigestMismatchError.
        """
        items = deque(blobs.items())
        with self._use_client(address) as client:
            while items:
                small_blobs, large_sizes = await self._access_small_files(lambda: _take_upload_batch(items))
                if small_blobs:
                    await self._call_server(client, WriteBlobs(bucket, small_blobs))
                for digest, size in large_sizes.items():
                    await self._upload_large_blob(client, bucket, digest, blobs[digest], size)

    async def call_server(
        self, address: str, request: Struct, reply_type: Any = None, timeout_s: float = _BUSY_TIMEOUT_S
    ) -> Any:
        with self._use_client(address) as client:
            return await self._call_server(client, request, reply_type, timeout_s)

    def rank_sources(self, sources: Sequence[str]) -> list[str]:
        """Return sources with those that failed recently at the end."""
        now = time.monotonic()
        return sorted(sources, key=lambda address: self._demoted_until.get(address, 0) > now)

    def close(self) -> None:
        self.decryptors.close()
        for client in self._clients.values():
            client.close()

    @contextmanager
    def _use_client(self, address: str) -> Iterator[RpcClient]:
        if address not in self._clients:
            self._clients[address] = RpcClient(address, self._credentials, self._server_role)
        self._idle_addresses.pop(address, None)
        self._use_counts[address] += 1
        try:
            yield self._clients[address]
        finally:
            self._use_counts[address] -= 1
            if not self._use_counts[address]:
                del self._use_counts[address]
                self._idle_addresses[address] = None
            if len(self._idle_addresses) > self._max_idle_connections:
                del self._idle_addresses[oldest_address := next(iter(self._idle_addresses))]
                self._clients.pop(oldest_address).close()

    async def _access_small_files(self, function: Callable[[], T]) -> T:
        """Several threads would pass the GIL on at every system call, and be far slower (journal/blob-packs.md)."""
        async with self._small_file_lock:
            return await run_disk_io(function)

    def demote_source(self, address: str) -> None:
        now = time.monotonic()
        self._demoted_until = {address: end for address, end in self._demoted_until.items() if end > now}
        self._demoted_until[address] = now + _DEMOTION_S

    async def _fetch_from_sources(
        self,
        digests: Iterable[bytes],
        sources: Sequence[str],
        save_small: SmallBlobSaver,
        save_large: LargeBlobSaver,
        wait_for_slow_disks: bool = True,
    ) -> None:
        missing = dict.fromkeys(digests)
        failures = {}
        unreachable_sources, slow_sources = [], set()
        attempts = deque((address, SLOW_READ_S) for address in self.rank_sources(sources))
        while missing and attempts:
            address, timeout_s = attempts.popleft()
            try:
                with self._use_client(address) as client:
                    is_corrupt = await self._fetch_from_source(client, timeout_s, missing, save_small, save_large)
                failures[address] = f"{self._server_role} {address}: {'corrupt' if is_corrupt else 'missing'}"
            except PeerUnreachableError as error:
                self.demote_source(address)
                failures[address] = str(error)
                unreachable_sources.append(address)
            except (InternalError, BlobUnavailableError, SlowReadError) as error:
                self.demote_source(address)
                failures[address] = f"{self._server_role} {address}: {error}"
                if isinstance(error, SlowReadError):
                    slow_sources.add(address)
                    if wait_for_slow_disks and timeout_s < MAX_READ_S:
                        attempts.append((address, MAX_READ_S))
        if missing:
            raise BlobUnavailableError(
                f"no source supplied blob {next(iter(missing)).hex()} (missing_count={len(missing)}): "
                + ("; ".join(failures.values()) or "sources is empty"),
                unreachable_sources,
                missing,
                slow_sources,
            )

    async def _fetch_from_source(
        self,
        client: RpcClient,
        timeout_s: float,
        missing: dict[bytes, None],
        save_small: SmallBlobSaver,
        save_large: LargeBlobSaver,
    ) -> bool:
        """Fetch what one source has, and remove it from missing. Return whether it sent a corrupt blob."""
        digests = list(missing)
        index = 0
        batch_size = MAX_BATCH_BLOBS
        is_corrupt = False
        while batch := digests[index : index + batch_size]:
            entries = await self._call_server(client, ReadBlobs(batch, timeout_s), list[BlobEntry])
            index += len(entries) or len(batch)
            batch_size = min(2 * len(entries) + 1, MAX_BATCH_BLOBS)  # The server looks up every digest of a request.
            small_blobs = {}
            for digest, entry in zip(batch, entries, strict=False):
                if isinstance(entry, bytes) and sha256(entry).digest() == digest:
                    small_blobs[digest] = entry
                elif isinstance(entry, int) and await self._stream_blob(client, timeout_s, digest, entry, save_large):
                    del missing[digest]
                elif entry is not None:
                    is_corrupt = True
                    await self._call_server(client, VerifyBlob(digest))
            if small_blobs:
                await save_small(small_blobs)
            for digest in small_blobs:
                del missing[digest]
        return is_corrupt

    async def _stream_blob(
        self, client: RpcClient, timeout_s: float, digest: bytes, size: int, save_large: LargeBlobSaver
    ) -> bool:
        async with self._stream_limit, aclosing(self._read_segments(client, timeout_s, digest, size)) as segments:
            return await save_large(digest, size, segments)

    async def _read_segments(self, client: RpcClient, timeout_s: float, digest: bytes, size: int) -> Chunks:
        streamed_bytes = 0
        self.decryptors.expect_bytes(size)
        async with aclosing(self.decryptors.iterate_segments(client.address, digest, size)) as segments:
            async for segment in segments:
                streamed_bytes += len(segment)
                yield segment
        if not (offsets := range(streamed_bytes, size, CHUNK_BYTES)):
            return
        calls = (self._call_server(client, ReadChunk(digest, offset, timeout_s), memoryview) for offset in offsets)
        buffer, filled_bytes = memoryview(mmap.mmap(-1, SEGMENT_BYTES, mmap.MAP_PRIVATE)), 0
        async with aclosing(_pipeline_calls(calls)) as chunks:
            for offset in offsets:
                chunk = (await anext(chunks))[: min(size - offset, CHUNK_BYTES)]
                buffer[filled_bytes : (filled_bytes := filled_bytes + len(chunk))] = chunk
                if (offset + CHUNK_BYTES) % SEGMENT_BYTES == 0 or offset == offsets[-1]:
                    yield buffer[:filled_bytes]
                    filled_bytes = 0

    async def _upload_large_blob(
        self, client: RpcClient, bucket: str, digest: bytes, content: bytes | Path, size: int
    ) -> None:
        upload_id = os.urandom(16)

        async def write_chunk(offset: int) -> None:
            data = await run_disk_io(_read_chunk, content, offset)
            await self._call_server(client, WriteChunk(upload_id, offset, data))

        async def write_blob() -> None:
            async for _ in _pipeline_calls(map(write_chunk, range(0, size, CHUNK_BYTES))):
                pass
            timeout_s = _BUSY_TIMEOUT_S + size / MIN_DISK_BYTES_PER_S
            await self._call_server(client, FinishUpload(upload_id, bucket, digest), timeout_s=timeout_s)

        async with self._stream_limit:
            await run_until_first(client.call(OpenUpload(upload_id), None, None), write_blob())

    async def _call_server(
        self, client: RpcClient, request: Struct, reply_type: Any = None, timeout_s: float = _BUSY_TIMEOUT_S
    ) -> Any:
        """Wait for the reply to request as long as the server answers probes."""
        loop = asyncio.get_running_loop()
        probes: list[asyncio.Task[PeerUnreachableError]] = []  # Most calls end before the first probe is due.
        timeout = asyncio.timeout(None)

        async def probe_until_silent(call_timeout: asyncio.Timeout) -> PeerUnreachableError:
            try:
                while True:
                    await client.call(ProbeServer(), None, self._stall_timeout_s * 0.75)
                    await asyncio.sleep(self._stall_timeout_s * 0.25)
            except PeerUnreachableError as error:
                call_timeout.reschedule(loop.time())
                return error

        timer = loop.call_later(
            self._stall_timeout_s * 0.25,
            lambda each: probes.append(loop.create_task(probe_until_silent(each))),
            timeout,
        )
        try:
            async with timeout:
                return await client.call(request, reply_type, timeout_s)
        except TimeoutError:
            raise probes.pop().result() from None
        finally:
            timer.cancel()
            if probes:
                await cancel_tasks(probes)
            del timeout  # It refers to this task, whose exception would refer to this frame.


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
        await cancel_tasks(window)


async def _append_chunks(file: PartialFile, size: int, chunks: Chunks) -> None:
    await run_disk_io(check_free_space, file.path.parent, size)
    async for chunk in chunks:
        await run_disk_io(file.append_chunk, chunk)


def _take_upload_batch(items: deque[tuple[bytes, bytes | Path]]) -> tuple[dict[bytes, bytes], dict[bytes, int]]:
    """Remove one request's worth of items. Return the content of the small blobs and the sizes of the large ones."""
    small_blobs: dict[bytes, bytes] = {}
    large_sizes = {}
    byte_count = 0
    while items and byte_count < CHUNK_BYTES and len(small_blobs) < MAX_BATCH_BLOBS:
        digest, content = items.popleft()
        if isinstance(content, bytes):
            entry = len(content) if len(content) > CHUNK_BYTES else content
        else:
            with open(content, "rb", buffering=0) as file:
                entry = read_descriptor_if_small(file.fileno())
        if isinstance(entry, int):
            large_sizes[digest] = entry
        else:
            small_blobs[digest] = entry
            byte_count += len(entry)
    return small_blobs, large_sizes


def _read_chunk(content: bytes | Path, offset: int) -> bytes:
    with io.BytesIO(content) if isinstance(content, bytes) else open(content, "rb") as file:
        file.seek(offset)
        return file.read(CHUNK_BYTES)
