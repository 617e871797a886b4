"""Serves segment streams. A thread reads and encrypts a whole chunk without the GIL, so streams use several cores."""

import os
import socket
import threading
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

from forerun.blobs.protocol import CHUNK_BYTES
from forerun.blobs.streams.protocol import SEGMENT_REQUEST, STREAM_TIMEOUT_S
from forerun.blocking import ThreadPool
from forerun.errors import ForerunError
from forerun.net.access import Permission, identify_peer
from forerun.net.address import format_address
from forerun.net.counters import SendCounters, read_send_counters
from forerun.net.tls import Credentials, create_context

MAX_STREAMS = 64


@dataclass(eq=False)
class OpenStream:
    """Like a Connection, for a meter of the sending speed."""

    connection: socket.socket
    peer_address: str

    def read_send_counters(self) -> SendCounters | None:
        return read_send_counters(self.connection)


class SegmentServer:
    """After any error it closes the stream. The reader continues over RPC, and thereby finds and reports the cause."""

    def __init__(self, find_path: Callable[[bytes], Path], credentials: Credentials, roles: Permission) -> None:
        """find_path blocks, and returns the file of a large blob or raises FileNotFoundError."""
        self.streams: set[OpenStream] = set()
        self._find_path = find_path
        self._credentials = credentials
        self._roles = roles
        self._threads = ThreadPool("segment-stream", MAX_STREAMS)
        self._limit = threading.Semaphore(MAX_STREAMS)  # A thread whose read hangs outlasts its connection.

    async def accept_stream(self, connection: socket.socket) -> None:
        stream, duplicate = OpenStream(connection, format_address(*connection.getpeername()[:2])), connection.dup()
        if not self._limit.acquire(blocking=False):
            return duplicate.close()
        self.streams.add(stream)
        try:
            await self._threads.start_call(lambda: self._serve_stream(duplicate))
        finally:
            self.streams.remove(stream)
            with suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)

    def _serve_stream(self, connection: socket.socket) -> None:
        try:
            with connection, suppress(OSError, ForerunError):
                connection.recv(1)  # The marker.
                connection.settimeout(STREAM_TIMEOUT_S)
                connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                with create_context(self._credentials, True).wrap_socket(connection, server_side=True) as stream:
                    peer, buffer = identify_peer(stream), memoryview(bytearray(CHUNK_BYTES))
                    while len(request := stream.recv(SEGMENT_REQUEST.size)) == SEGMENT_REQUEST.size:
                        peer.check_access(self._roles, self._credentials.tracker.membership, "a segment request")
                        self._send_segment(stream, buffer, *SEGMENT_REQUEST.unpack(request))
        finally:
            self._limit.release()

    def _send_segment(self, stream: socket.socket, buffer: memoryview, digest: bytes, offset: int, size: int) -> None:
        with open(self._find_path(digest), "rb", buffering=0) as file:
            for start in range(0, size, len(buffer)):
                if os.preadv(file.fileno(), [chunk := buffer[: size - start]], offset + start) < len(chunk):
                    raise ConnectionError(f"blob {digest.hex()} has fewer than {offset + size} bytes")
                stream.sendall(chunk)
