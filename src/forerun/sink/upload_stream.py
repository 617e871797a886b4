"""An upload stream: a blocking connection that carries whole files to a store's receiver process.

It begins with STREAM_MARKER and the token of an OpenReceiver request, by which the store's listener tells it from an
RPC connection. Mutual TLS follows. Each file is then a FILE_HEADER and its content, and nothing is sent back.
"""

import socket
import struct
from contextlib import suppress

from forerun.net.address import parse_address
from forerun.net.tls import Credentials, Role, create_context, get_peer_role

STREAM_MARKER = b"\0"  # No TLS record starts with it.
TOKEN_BYTES = 16
FILE_HEADER = struct.Struct(">32sQ")  # The digest and the size.
STREAM_BLOCK_BYTES = 2 << 20
STREAM_STALL_TIMEOUT_S = 30.0
_CONNECT_TIMEOUT_S = 2.5


class UploadStream:
    """The constructor and send_bytes block, and raise OSError."""

    def __init__(self, address: str, credentials: Credentials, token: bytes) -> None:
        with socket.create_connection(parse_address(address), _CONNECT_TIMEOUT_S) as connection:
            connection.settimeout(STREAM_STALL_TIMEOUT_S)
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            connection.sendall(STREAM_MARKER + token)
            self._socket = create_context(credentials, False).wrap_socket(connection, do_handshake_on_connect=False)
        self._is_authenticated = False

    def send_bytes(self, data: bytes | memoryview) -> None:
        if not self._is_authenticated:
            self._socket.do_handshake()
            if (role := get_peer_role(self._socket)) != Role.STORE:
                raise ConnectionError(f"expected role {Role.STORE}, found role {role}")
            self._is_authenticated = True
        self._socket.sendall(data)

    def abort_transfer(self) -> None:
        """Make send_bytes fail, also in another thread."""
        with suppress(OSError):
            socket.socket.shutdown(self._socket, socket.SHUT_RDWR)  # SSLSocket.shutdown would also turn off TLS.

    def close(self) -> None:
        self._socket.close()
