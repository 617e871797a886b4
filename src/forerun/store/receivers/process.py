"""The main module of a receiver. It serves one upload stream, and exits when that ends.

The main thread only decrypts. That takes the GIL for every TLS record, which is why streams do not share a process.
"""

import fcntl
import mmap
import os
import socket
import ssl
import sys
from collections import deque
from collections.abc import Callable, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from hashlib import sha256
from pathlib import Path

from msgspec import json

from forerun.blobs.files import check_digest, check_free_space
from forerun.blobs.protocol import SEGMENT_BYTES
from forerun.errors import ForerunError
from forerun.net.tls import Role, create_context, get_peer_role
from forerun.sink.upload_stream import FILE_HEADER, STREAM_BLOCK_BYTES, STREAM_STALL_TIMEOUT_S, UploadStream
from forerun.store.disk.packs import write_range
from forerun.store.receivers.messages import ReceiverConfig, ReceiverReport

_BUFFER_COUNT = 4

# Takes a block of a file, and its offset.
Stage = Callable[[memoryview, int], object]


class _Receiver:
    def __init__(self, config: ReceiverConfig, connection: ssl.SSLSocket) -> None:
        self._directory = Path(config.directory)
        self._write_lock = os.open(self._directory.parent, os.O_RDONLY)  # All receivers of a store share it.
        self._connection = connection
        self._next_stream = None
        if config.next_address:
            self._next_stream = UploadStream(config.next_address, config.credentials, config.token)
        # A mapping is aligned for direct I/O.
        self._buffers = deque(
            memoryview(mmap.mmap(-1, STREAM_BLOCK_BYTES, mmap.MAP_PRIVATE)) for _ in range(_BUFFER_COUNT)
        )
        self._threads = [ThreadPoolExecutor(1, name) for name in ("hash", "write", "send")]

    def receive_file(self) -> bytes:
        """Return the digest of the next file once that is in the directory."""
        digest, size = FILE_HEADER.unpack(header := self._receive_block(FILE_HEADER.size))
        check_free_space(self._directory, size)
        hasher = sha256()
        with open(self._directory / digest.hex(), "xb", buffering=0) as file:
            stages: list[Stage] = [
                lambda block, _: hasher.update(block),
                partial(self._write_block, file.fileno()),
            ]
            if stream := self._next_stream:
                stream.send_bytes(header)
                stages.append(lambda block, _: stream.send_bytes(block))
            self._run_stages(stages, size)
        check_digest(digest, hasher.digest())
        return hasher.digest()

    def _write_block(self, descriptor: int, block: memoryview, offset: int) -> None:
        """Receivers cannot share the store's WriteWindow, so they take turns, and flush each segment."""
        fcntl.flock(self._write_lock, fcntl.LOCK_EX)
        try:
            write_range(descriptor, block, offset, is_aligned=True)
        finally:
            fcntl.flock(self._write_lock, fcntl.LOCK_UN)
        if (offset + len(block)) % SEGMENT_BYTES == 0:
            os.fdatasync(descriptor)

    def _run_stages(self, stages: Sequence[Stage], size: int) -> None:
        futures: deque[Future[object]] = deque()
        for offset in range(0, size, STREAM_BLOCK_BYTES):
            while len(futures) > (_BUFFER_COUNT - 1) * len(stages):
                futures.popleft().result()
            block = self._receive_block(min(size - offset, STREAM_BLOCK_BYTES))
            for thread, stage in zip(self._threads, stages, strict=False):
                futures.append(thread.submit(stage, block, offset))
        for future in futures:
            future.result()

    def _receive_block(self, size: int) -> memoryview:
        """Fill the buffer that was used least recently."""
        self._buffers.rotate()
        remainder = block = self._buffers[0][:size]
        while remainder:
            if not (byte_count := self._connection.recv_into(remainder, len(remainder))):
                raise ConnectionError("the stream has ended")
            remainder = remainder[byte_count:]
        return block


def _send_report(report: ReceiverReport) -> None:
    os.write(sys.stdout.fileno(), json.encode(report) + b"\n")


def serve_stream(config: ReceiverConfig) -> None:
    try:
        connection = socket.socket(fileno=config.descriptor)
        connection.settimeout(STREAM_STALL_TIMEOUT_S)
        connection = create_context(config.credentials, True).wrap_socket(connection, server_side=True)
        if (role := get_peer_role(connection)) not in (Role.CLIENT, Role.STORE):
            raise ConnectionError(f"role {role} may not upload")
        receiver = _Receiver(config, connection)
        while True:
            _send_report(ReceiverReport(receiver.receive_file()))
    except (OSError, ForerunError) as error:
        _send_report(ReceiverReport(error=str(error)))


if __name__ == "__main__":
    with suppress(BrokenPipeError, KeyboardInterrupt):
        serve_stream(json.decode(sys.stdin.buffer.read(), type=ReceiverConfig))
