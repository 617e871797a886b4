"""Opens the blocking TLS connections that carry bulk data. Both functions block, and raise OSError."""

import socket
import ssl

from forerun.net.address import parse_address
from forerun.net.tls import Credentials, Role, create_context, get_peer_role

_CONNECT_TIMEOUT_S = 2.5


def open_stream(address: str, credentials: Credentials, prefix: bytes, timeout_s: float) -> ssl.SSLSocket:
    """Connect, and send prefix in the clear. Its first byte selects one of the listener's raw acceptors."""
    with socket.create_connection(parse_address(address), _CONNECT_TIMEOUT_S) as connection:
        connection.settimeout(timeout_s)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        connection.sendall(prefix)
        return create_context(credentials, False).wrap_socket(connection, do_handshake_on_connect=False)


def authenticate_server(stream: ssl.SSLSocket, expected_role: Role) -> None:
    stream.do_handshake()
    if (role := get_peer_role(stream)) != expected_role:
        raise ConnectionError(f"expected role {expected_role}, found role {role}")
