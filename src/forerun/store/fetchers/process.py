"""The main module of a fetcher. It never touches the disk, and exits when its stdin closes."""

import asyncio
import os
import socket
from collections import defaultdict, deque
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, field
from hashlib import sha256
from itertools import islice
from typing import NoReturn

import uvloop
from msgspec import msgpack

from forerun.blobs.client import BlobClient
from forerun.blobs.protocol import SLOW_READ_S, BlobEntry, ReadBlobs
from forerun.errors import ForerunError
from forerun.net.framing import FrameParser, encode_frame
from forerun.net.tls import Role
from forerun.store.disk.packs import ENTRY_HEADER_BYTES, encode_entries
from forerun.store.fetchers.messages import (
    FETCHER_HEARTBEAT_INTERVAL_S,
    FULL_RESULT_BYTES,
    FetchBlobs,
    FetcherConfig,
    FetchResult,
)

_CONCURRENT_REQUESTS = 32
_MAX_IDLE_CONNECTIONS = 1024
_MAX_REQUEST_BLOBS = 256
# A request costs both sides more than a small blob does. After one with few blobs, the next waits for more to queue up.
_EFFICIENT_REQUEST_BLOBS = 8
_REQUEST_INTERVAL_S = 0.25
_RESULT_LINGER_S = 0.03
_MAX_RESULT_LINGERS = 8  # While further replies are due. Each result costs the store a flush and an index transaction.


@dataclass
class _Batch:
    blobs: dict[bytes, bytes] = field(default_factory=dict)
    skipped_digests: list[bytes] = field(default_factory=list)
    failed_addresses: set[str] = field(default_factory=set)


class _ResultSender:
    """Collects the replies of many workers, so that they share one flush and one index transaction."""

    def __init__(self, output: socket.socket) -> None:
        self._output = output
        self._batches: defaultdict[str, _Batch] = defaultdict(_Batch)  # By bucket.
        self._byte_count = 0
        self._has_entries, self._is_full, self._was_emptied = asyncio.Event(), asyncio.Event(), asyncio.Event()

    async def wait_for_space(self) -> None:
        while self._is_full.is_set():
            self._was_emptied.clear()
            await self._was_emptied.wait()

    def add_entry(self, bucket: str, digest: bytes, entry: BlobEntry) -> None:
        if isinstance(entry, bytes) and sha256(entry).digest() == digest:
            self._batches[bucket].blobs[digest] = entry
            self._byte_count += ENTRY_HEADER_BYTES + len(entry)
        else:
            self._batches[bucket].skipped_digests.append(digest)
        self._has_entries.set()
        if self._byte_count >= FULL_RESULT_BYTES:
            self._is_full.set()

    def add_failure(self, bucket: str, digest: bytes, address: str) -> None:
        self.add_entry(bucket, digest, None)
        self._batches[bucket].failed_addresses.add(address)

    async def send_results(self, expects_entries: Callable[[], bool]) -> NoReturn:
        while True:
            await _wait_for_event(self._has_entries, FETCHER_HEARTBEAT_INTERVAL_S)
            for _ in range(_MAX_RESULT_LINGERS):
                if await _wait_for_event(self._is_full, _RESULT_LINGER_S) or not expects_entries():
                    break
            batches, self._batches, self._byte_count = self._batches, defaultdict(_Batch), 0
            self._has_entries.clear()
            self._is_full.clear()
            self._was_emptied.set()
            for bucket, batch in (batches or {"": _Batch()}).items():
                data, extents = encode_entries(batch.blobs, is_padded=True)
                result = FetchResult(bucket, len(data), extents, batch.skipped_digests, list(batch.failed_addresses))
                await asyncio.to_thread(self._send_result, result, data)

    def _send_result(self, result: FetchResult, data: bytes) -> None:
        self._output.sendall(encode_frame(result))
        self._output.sendall(data)


class _WorkerQueues:
    """Keeps one request in flight to each worker, whichever partitions and jobs need its blobs."""

    def __init__(self, config: FetcherConfig, sender: _ResultSender, tasks: asyncio.TaskGroup) -> None:
        self._client = BlobClient(config.credentials, Role.WORKER, config.stall_timeout_s, _MAX_IDLE_CONNECTIONS)
        self._sender = sender
        self._tasks = tasks
        self._queues: dict[str, deque[tuple[str, bytes]]] = {}  # Address -> buckets and digests. Each has a task.
        self._request_limit = asyncio.Semaphore(_CONCURRENT_REQUESTS)

    def has_requests(self) -> bool:
        return any(self._queues.values())

    def add_request(self, request: FetchBlobs) -> None:
        for address, digests in request.digests.items():
            if address not in self._queues:
                self._queues[address] = deque()
                self._tasks.create_task(self._drain_queue(address))
            self._queues[address].extend([(request.bucket, digest) for digest in digests])

    async def _drain_queue(self, address: str) -> None:
        queue = self._queues[address]
        while queue:
            async with self._request_limit:
                queued_count = len(queue)
                entries = await self._fetch_prefix(address, queue)
            has_large_blob = any(isinstance(entry, int) for entry in entries)  # The store pulls it after this reply.
            if queued_count == len(entries) < _EFFICIENT_REQUEST_BLOBS and not has_large_blob:
                await asyncio.sleep(_REQUEST_INTERVAL_S)
        del self._queues[address]

    async def _fetch_prefix(self, address: str, queue: deque[tuple[str, bytes]]) -> list[BlobEntry]:
        """Send one request, and return the reply. A failure empties queue."""
        request = ReadBlobs([digest for _, digest in islice(queue, _MAX_REQUEST_BLOBS)], SLOW_READ_S)
        entries: list[BlobEntry] = []
        with suppress(ForerunError):
            entries = await self._client.call_server(address, request, list[BlobEntry])
        for entry in entries:
            await self._sender.wait_for_space()
            self._sender.add_entry(*queue.popleft(), entry)
        while queue and not entries:
            self._sender.add_failure(*queue.popleft(), address)
        return entries


async def _wait_for_event(event: asyncio.Event, timeout_s: float) -> bool:
    with suppress(TimeoutError):
        async with asyncio.timeout(timeout_s):
            await event.wait()
    return event.is_set()


async def serve_requests() -> None:
    reader, parser, decoder = asyncio.StreamReader(), FrameParser(), msgpack.Decoder(FetcherConfig | FetchBlobs)
    await asyncio.get_running_loop().connect_read_pipe(lambda: asyncio.StreamReaderProtocol(reader), os.fdopen(0, "rb"))
    sender = _ResultSender(socket.socket(fileno=os.dup(1)))
    async with asyncio.TaskGroup() as tasks:
        while data := await reader.read(1 << 20):
            for message in map(decoder.decode, parser.parse_frames(data)):
                if isinstance(message, FetcherConfig):
                    queues = _WorkerQueues(message, sender, tasks)
                    tasks.create_task(sender.send_results(queues.has_requests))
                else:
                    queues.add_request(message)
        raise ConnectionError("the store closed stdin")


if __name__ == "__main__":
    try:
        uvloop.run(serve_requests())
    except* (ConnectionError, KeyboardInterrupt):
        pass
