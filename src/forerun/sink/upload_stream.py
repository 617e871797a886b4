"""An upload stream: a blocking connection that carries whole files to a store's receiver process.

It begins with STREAM_MARKER and the token of an OpenReceiver request, by which the store's listener tells it from an
RPC connection. Mutual TLS follows. Each file is then a FILE_HEADER and its content, and nothing is sent back.
"""

import socket
import struct
from contextlib import suppress

from forerun.net.streams import authenticate_server, open_stream
from forerun.net.tls import Credentials, Role

STREAM_MARKER = b"\0"  # No TLS record starts with it.
TOKEN_BYTES = 16
FILE_HEADER = struct.Struct(">32sQ")  # The digest and the size.
STREAM_BLOCK_BYTES = 2 << 20
STREAM_STALL_TIMEOUT_S = 30.0


class UploadStream:
    """The constructor and send_bytes block, and raise OSError."""

    def __init__(self, address: str, credentials: Credentials, token: bytes) -> None:
        self._socket = open_stream(address, credentials, STREAM_MARKER + token, STREAM_STALL_TIMEOUT_S)
        self._is_authenticated = False

    def send_bytes(self, data: bytes | memoryview) -> None:
        if not self._is_authenticated:
            authenticate_server(self._socket, Role.STORE)
            self._is_authenticated = True
        self._socket.sendall(data)

    def abort_transfer(self) -> None:
        """Make send_bytes fail, also in another thread."""
        with suppress(OSError):
            socket.socket.shutdown(self._socket, socket.SHUT_RDWR)  # SSLSocket.shutdown would also turn off TLS.

    def close(self) -> None:
        self._socket.close()
