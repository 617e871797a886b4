"""A store's side of its fetchers: starts them, shards the workers among them, and writes what they return."""

import asyncio
import logging
import mmap
import socket
import subprocess
import sys
from collections import defaultdict
from collections.abc import Callable, Mapping
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from typing import NoReturn

from msgspec import msgpack
from msgspec.structs import replace

from forerun.concurrency import BackgroundTasks, run_until_first
from forerun.machine import get_core_count
from forerun.net.dialer import describe_error
from forerun.net.framing import HEADER_BYTES, encode_frame
from forerun.net.tls import get_current_credentials
from forerun.store.disk.storage import DISK_ERRORS, BlobStorage
from forerun.store.fetchers.messages import (
    FETCHER_HEARTBEAT_INTERVAL_S,
    MAX_RESULT_BYTES,
    FetchBlobs,
    FetcherConfig,
    FetchResult,
)

logger = logging.getLogger(__name__)

SILENCE_TIMEOUT_S = 5 * FETCHER_HEARTBEAT_INTERVAL_S
RESTART_DELAY_S = 10.0
_MAX_FETCHERS = 4
_CORES_PER_FETCHER = 2
_BUFFERS_PER_FETCHER = 4  # One is being filled while the others are being written.


class FetcherPool:
    """Only a fast path: the caller fetches what the pool skips, and thereby finds and reports the cause."""

    def __init__(self, config: FetcherConfig, storage: BlobStorage, on_worker_failure: Callable[[str], None]) -> None:
        self._tasks = BackgroundTasks()
        self._create_fetcher = partial(_Fetcher, config, storage, on_worker_failure, self._tasks)
        self._fetchers: list[_Fetcher] = []

    @property
    def has_started(self) -> bool:
        return bool(self._fetchers)

    def close(self) -> None:
        self._tasks.close()

    async def fetch_blobs(self, bucket: str, addresses: Mapping[bytes, str]) -> set[bytes]:
        """Fetch each digest from its address, and return those that are now durable in bucket.

        Concurrent calls must not share a digest of a bucket. A write to a bucket begins only during a call for it.
        """
        if not self._fetchers:
            fetcher_count = min(max(get_core_count() // _CORES_PER_FETCHER, 1), _MAX_FETCHERS)
            self._fetchers = [self._create_fetcher() for _ in range(fetcher_count)]
        requests: defaultdict[_Fetcher, FetchBlobs] = defaultdict(lambda: FetchBlobs(bucket, {}))
        for digest, address in addresses.items():
            requests[self._fetchers[hash(address) % len(self._fetchers)]].digests.setdefault(address, []).append(digest)
        outcomes = {fetcher: fetcher.send_request(request) for fetcher, request in requests.items()}
        try:
            return {digest for each in outcomes.values() for digest, is_stored in each.items() if await is_stored}
        finally:
            for fetcher, each in outcomes.items():
                fetcher.end_fetches(bucket, list(each), is_stored=False)


class _Fetcher:
    """One child process at a time. It skips every blob for RESTART_DELAY_S after one has exited or fallen silent."""

    def __init__(
        self,
        config: FetcherConfig,
        storage: BlobStorage,
        on_worker_failure: Callable[[str], None],
        tasks: BackgroundTasks,
    ) -> None:
        self._config = config
        self._storage = storage
        self._on_worker_failure = on_worker_failure
        self._tasks = tasks
        self._outcomes: dict[tuple[str, bytes], asyncio.Future[bool]] = {}  # By bucket and digest.
        self._requests: asyncio.Queue[FetchBlobs] | None = asyncio.Queue()  # None between two processes.
        tasks.start_task(self._restart_continuously())

    def send_request(self, request: FetchBlobs) -> dict[bytes, asyncio.Future[bool]]:
        """Return, for each digest that will be tried, whether it was stored."""
        if self._requests is None:
            return {}
        self._requests.put_nowait(request)
        loop = asyncio.get_running_loop()
        outcomes = {digest: loop.create_future() for digests in request.digests.values() for digest in digests}
        self._outcomes.update({(request.bucket, digest): outcome for digest, outcome in outcomes.items()})
        return outcomes

    def end_fetches(self, bucket: str, digests: list[bytes], is_stored: bool) -> None:
        for digest in digests:
            if (outcome := self._outcomes.pop((bucket, digest), None)) and not outcome.done():
                outcome.set_result(is_stored)

    async def _restart_continuously(self) -> NoReturn:
        while True:
            self._requests = self._requests or asyncio.Queue()
            try:
                await self._run_process(self._requests)
            except Exception as error:
                logger.warning("a fetcher failed, and restarts in %g s: %s", RESTART_DELAY_S, describe_error(error))
            finally:
                self._requests = None
                for bucket, digest in list(self._outcomes):
                    self.end_fetches(bucket, [digest], is_stored=False)
            await asyncio.sleep(RESTART_DELAY_S)

    async def _run_process(self, requests: asyncio.Queue[FetchBlobs]) -> NoReturn:
        connection, child_connection = socket.socketpair()
        with connection, ThreadPoolExecutor(1, "fetcher") as thread:
            with child_connection:
                process = await asyncio.create_subprocess_exec(
                    *(sys.executable, "-P", "-m", "forerun.store.fetchers.process"),
                    stdin=subprocess.PIPE,
                    stdout=child_connection.fileno(),
                )
            try:
                assert process.stdin
                await run_until_first(
                    self._send_requests(requests, process.stdin), self._receive_results(connection, thread)
                )
            finally:
                connection.shutdown(socket.SHUT_RDWR)  # Ends the thread's read.
                with suppress(ProcessLookupError):
                    process.kill()
                await process.wait()

    async def _send_requests(self, requests: asyncio.Queue[FetchBlobs], writer: asyncio.StreamWriter) -> NoReturn:
        credentials = get_current_credentials(self._config.credentials)
        writer.write(encode_frame(replace(self._config, credentials=credentials)))
        while True:
            request = await requests.get()
            if get_current_credentials(self._config.credentials) is not credentials:
                raise ConnectionError("its certificate was renewed")
            writer.write(encode_frame(request))
            await writer.drain()

    async def _receive_results(self, connection: socket.socket, thread: ThreadPoolExecutor) -> NoReturn:
        loop = asyncio.get_running_loop()
        free_buffers: asyncio.Queue[memoryview] = asyncio.LifoQueue()
        for _ in range(_BUFFERS_PER_FETCHER):  # A mapping is aligned for direct I/O.
            free_buffers.put_nowait(memoryview(mmap.mmap(-1, MAX_RESULT_BYTES, mmap.MAP_PRIVATE)))

        async def write_result(result: FetchResult, buffer: memoryview) -> None:
            digests = [digest for digest, _, _ in result.extents]
            try:
                # Without a waiting caller, nothing keeps the bucket from being deleted.
                if any((result.bucket, digest) in self._outcomes for digest in digests):
                    with suppress(*DISK_ERRORS):
                        await self._storage.write_entries(result.bucket, buffer[: result.byte_count], result.extents)
                        self.end_fetches(result.bucket, digests, is_stored=True)
            finally:
                self.end_fetches(result.bucket, digests, is_stored=False)
                free_buffers.put_nowait(buffer)

        while True:
            buffer = await free_buffers.get()
            async with asyncio.timeout(SILENCE_TIMEOUT_S):
                result = await loop.run_in_executor(thread, _receive_result, connection, buffer)
            for address in result.failed_addresses:
                self._on_worker_failure(address)
            self.end_fetches(result.bucket, result.skipped_digests, is_stored=False)
            self._tasks.start_task(write_result(result, buffer))


def _receive_result(connection: socket.socket, buffer: memoryview) -> FetchResult:
    """Block until the next result has arrived, and leave its entries at the start of buffer."""
    frame_size = int.from_bytes(_receive_bytes(connection, buffer, HEADER_BYTES))
    result = msgpack.decode(_receive_bytes(connection, memoryview(bytearray(frame_size)), frame_size), type=FetchResult)
    _receive_bytes(connection, buffer, result.byte_count)
    return result


def _receive_bytes(connection: socket.socket, buffer: memoryview, size: int) -> memoryview:
    offset = 0
    while offset < size:
        # With MSG_WAITALL, the thread waits for the GIL once instead of once for each socket buffer.
        if not (byte_count := connection.recv_into(buffer[offset:], size - offset, socket.MSG_WAITALL)):
            raise ConnectionError("the process has exited")
        offset += byte_count
    return buffer[:size]
