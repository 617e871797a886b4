"""The main module of a decryptor. Its stdin is a socket to its parent, and its stdout is their shared memory.

Python takes the GIL for each TLS record that it reads, which is why this is not a thread. It never touches the disk.
"""

import mmap
import socket
import ssl
from contextlib import suppress

from msgspec import msgpack

from forerun.blobs.streams.protocol import SEGMENT_MARKER, SEGMENT_REQUEST, STREAM_TIMEOUT_S, FetchSegment
from forerun.net.streams import authenticate_server, open_stream

_MAX_DATAGRAM_BYTES = 64 << 10
_MAX_IDLE_STREAMS = 64
_TLS_RECORD_BYTES = 16 << 10
_MIN_WAKEUP_BYTES, _MAX_WAKEUP_BYTES = 128 << 10, 512 << 10


def _receive_segment(stream: ssl.SSLSocket, request: bytes, unfilled: memoryview) -> None:
    stream.sendall(request)
    while unfilled:
        # Each wakeup costs the sender as much as encrypting a packet. The mark must not exceed what is still to come.
        mark_bytes = min(len(unfilled) // 2, _MAX_WAKEUP_BYTES) if len(unfilled) > _MIN_WAKEUP_BYTES else 0
        stream.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, max(mark_bytes - _TLS_RECORD_BYTES, 1))
        while len(unfilled) > mark_bytes:
            if not (byte_count := stream.recv_into(unfilled, len(unfilled))):
                raise ConnectionError("the stream has ended")
            unfilled = unfilled[byte_count:]


def serve_parent() -> None:
    parent, memory = socket.socket(fileno=0), memoryview(mmap.mmap(1, 0))
    streams: dict[str, ssl.SSLSocket] = {}  # By address, least recently used first.
    while datagram := parent.recv(_MAX_DATAGRAM_BYTES):
        fetch = msgpack.decode(datagram, type=FetchSegment)
        buffer = memory[fetch.memory_offset :][: SEGMENT_REQUEST.unpack(fetch.request)[2]]
        if stream := streams.pop(fetch.address, None):
            try:
                _receive_segment(stream, fetch.request, buffer)
            except OSError:  # The server closes an idle stream.
                stream.close()
                stream = None
        if stream is None:
            stream = open_stream(fetch.address, fetch.credentials, SEGMENT_MARKER, STREAM_TIMEOUT_S)
            authenticate_server(stream, fetch.server_role)
            _receive_segment(stream, fetch.request, buffer)
        streams[fetch.address] = stream
        if len(streams) > _MAX_IDLE_STREAMS:
            streams.pop(next(iter(streams))).close()
        parent.send(b"\1")


if __name__ == "__main__":
    with suppress(OSError, KeyboardInterrupt):
        serve_parent()
