"""The parent's side of its decryptors: starts them on demand, and lends them the buffers of a shared memory file."""

import asyncio
import ctypes
import logging
import mmap
import os
import socket
import subprocess
import sys
import threading
import time
from collections import deque
from collections.abc import AsyncGenerator, AsyncIterator, Awaitable, Iterator
from contextlib import ExitStack, asynccontextmanager, contextmanager

from msgspec import msgpack

from forerun.blobs.protocol import SEGMENT_BYTES
from forerun.blobs.streams.protocol import SEGMENT_REQUEST, FetchSegment
from forerun.concurrency import BackgroundTasks
from forerun.net.dialer import describe_error
from forerun.net.rpc import get_transfer_clock
from forerun.net.tls import Credentials, Role, get_current_credentials

logger = logging.getLogger(__name__)

MIN_STREAMED_BYTES = 64 << 20  # Of a pool so far. With less, starting a child process gains nothing.
MAX_DECRYPTORS = 4
SEGMENT_TIMEOUT_S = 2.0  # A slower source would occupy a decryptor, and RPC costs little CPU time at its rate.
RETRY_DELAY_S = 30.0
IDLE_TIMEOUT_S = 30.0

_PREFETCHED_SEGMENTS = 2  # For each blob.
_BUFFER_COUNT = 16  # Only those that are in use at the same time take memory.
_CLOSE_ON_EXEC_FLAG = 1  # MFD_CLOEXEC


class _Decryptor:
    def __init__(self, memory_descriptor: int) -> None:
        self.connection, child_connection = socket.socketpair(type=socket.SOCK_SEQPACKET)
        self.connection.setblocking(False)
        with child_connection:
            command = sys.executable, "-P", "-m", "forerun.blobs.streams.process"
            self.process = subprocess.Popen(command, stdin=child_connection.fileno(), stdout=memory_descriptor)

    async def fetch_segment(self, request: FetchSegment) -> None:
        loop = asyncio.get_running_loop()
        async with asyncio.timeout(SEGMENT_TIMEOUT_S):
            self.connection.send(msgpack.encode(request))
            if not await loop.sock_recv(self.connection, 1):
                raise ConnectionError("the stream failed")

    def close(self) -> None:
        self.connection.close()
        self.process.kill()
        threading.Thread(target=self.process.wait, daemon=True).start()


class DecryptorPool:
    """Only a fast path: the caller reads what this does not deliver over RPC, and thereby finds the cause."""

    def __init__(self, credentials: Credentials, server_role: Role) -> None:
        self._credentials = credentials
        self._expected_bytes = 0
        self._server_role = server_role
        self._memory: mmap.mmap | None = None
        self._memory_descriptor = -1
        self._free_offsets = list(range(0, _BUFFER_COUNT * SEGMENT_BYTES, SEGMENT_BYTES))
        self._buffer_limit = asyncio.Semaphore(_BUFFER_COUNT)
        self._idle_decryptors: list[_Decryptor] = []
        self._limit = asyncio.Semaphore(MAX_DECRYPTORS)
        self._retry_times: dict[str, float] = {}  # By address, after a failure.
        self._idle_timer: asyncio.TimerHandle | None = None
        self._tasks = BackgroundTasks()

    def expect_bytes(self, byte_count: int) -> None:
        """Call this once for each large blob."""
        self._expected_bytes += byte_count

    def can_stream(self, address: str) -> bool:
        return self._expected_bytes >= MIN_STREAMED_BYTES and time.monotonic() >= self._retry_times.get(address, 0)

    @contextmanager
    def start_fetch(self, address: str, digest: bytes, start: int, size: int) -> Iterator[Awaitable[memoryview | None]]:
        """Fetch up to SEGMENT_BYTES from start on. The result is unchecked and valid within the context, or None."""
        segment: asyncio.Future[memoryview | None] = asyncio.get_running_loop().create_future()
        released = asyncio.Event()

        def set_result(data: memoryview | None) -> None:
            if not segment.done():
                segment.set_result(data)

        async def fill_buffer() -> None:
            """Outlasts the context, because a decryptor may still be writing to the buffer."""
            async with self._take_buffer() as offset:
                if not released.is_set():
                    set_result(await self._fetch_segment(address, digest, start, size, offset))
                    await released.wait()

        self._tasks.start_task(fill_buffer()).add_done_callback(lambda _: set_result(None))
        try:
            yield segment
        finally:
            released.set()

    async def iterate_segments(self, address: str, digest: bytes, size: int) -> AsyncGenerator[memoryview, None]:
        """Yield a blob's segments until one fails. Each is valid until the next is requested."""
        starts = deque(range(0, size, SEGMENT_BYTES) if self.can_stream(address) else ())
        fetches: deque[tuple[ExitStack, Awaitable[memoryview | None]]] = deque()
        try:
            while starts or fetches:
                while starts and len(fetches) <= _PREFETCHED_SEGMENTS:
                    stack, start = ExitStack(), starts.popleft()
                    fetch = self.start_fetch(address, digest, start, min(size - start, SEGMENT_BYTES))
                    fetches.append((stack, stack.enter_context(fetch)))
                if (segment := await fetches[0][1]) is None:
                    return
                yield segment
                fetches.popleft()[0].close()
        finally:
            for stack, _ in fetches:
                stack.close()

    def close(self) -> None:
        self._tasks.close()
        self._release_resources()

    async def _fetch_segment(
        self, address: str, digest: bytes, start: int, size: int, offset: int
    ) -> memoryview | None:
        async with self._limit:
            if not self.can_stream(address):
                return None
            request, decryptor = SEGMENT_REQUEST.pack(digest, start, size), None
            credentials = get_current_credentials(self._credentials)
            try:
                memory = self._memory or self._create_memory()
                decryptor = (self._idle_decryptors or [_Decryptor(self._memory_descriptor)]).pop()
                await decryptor.fetch_segment(FetchSegment(credentials, self._server_role, address, request, offset))
                get_transfer_clock(address).record_progress()
                self._idle_decryptors.append(decryptor)
                decryptor = None
                return memoryview(memory)[offset : offset + size]
            except OSError as error:
                logger.debug("cannot stream from %s: %s", address, describe_error(error))
                now = time.monotonic()
                self._retry_times = {key: end for key, end in self._retry_times.items() if end > now}
                self._retry_times[address] = now + RETRY_DELAY_S
                return None
            finally:
                if decryptor:
                    decryptor.close()
                    await asyncio.to_thread(decryptor.process.wait)  # Until then it may write to the buffer.

    def _create_memory(self) -> mmap.mmap:
        """Calls libc, because conda-forge's Python has no function for memory files."""
        libc = ctypes.CDLL(None, use_errno=True)
        if (descriptor := libc["memfd_create"](b"forerun-segments", _CLOSE_ON_EXEC_FLAG)) < 0:
            raise OSError(code := ctypes.get_errno(), os.strerror(code))
        try:
            os.ftruncate(descriptor, _BUFFER_COUNT * SEGMENT_BYTES)
            self._memory, self._memory_descriptor = mmap.mmap(descriptor, 0), descriptor
        except OSError:
            os.close(descriptor)
            raise
        return self._memory

    @asynccontextmanager
    async def _take_buffer(self) -> AsyncIterator[int]:
        """Yields its offset. Callers are served in order, so no segment waits behind a later one of its blob."""
        async with self._buffer_limit:
            if self._idle_timer:
                self._idle_timer.cancel()
            offset = self._free_offsets.pop()
            try:
                yield offset
            finally:
                self._free_offsets.append(offset)
                if len(self._free_offsets) == _BUFFER_COUNT:
                    self._idle_timer = asyncio.get_running_loop().call_later(IDLE_TIMEOUT_S, self._release_resources)

    def _release_resources(self) -> None:
        """The memory is unmapped with the last reference to a segment."""
        while self._idle_decryptors:
            self._idle_decryptors.pop().close()
        if self._memory:
            self._memory = None
            os.close(self._memory_descriptor)
