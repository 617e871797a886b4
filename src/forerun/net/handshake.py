"""Turns a TCP socket into a Connection: socket options, mutual TLS, then the protocol version and the membership."""

import asyncio
import socket
import ssl
import struct
from collections.abc import Callable
from typing import TypeVar

from forerun.net.connection import Connection, TlsSession
from forerun.net.tls import Credentials, create_context

T = TypeVar("T")

PROTOCOL_VERSION = 4
HANDSHAKE_TIMEOUT_S = 30.0
LINK_TIMEOUT_S = 12

_GREETING_FORMAT = struct.Struct(">8sI")
_MAX_GREETING_BYTES = 16 << 10
_MAGIC = b"forerun\0"
GREETING = _GREETING_FORMAT.pack(_MAGIC, PROTOCOL_VERSION)  # Begins the first TLS record in each direction.
_DIGEST_MARKER = b"\0"  # Follows it with the membership record's digest. Without a record, the list of stores does.


class ProtocolVersionError(ConnectionError):
    """The peer runs a release with another wire protocol."""


class StoreListError(ConnectionError):
    """Neither side has a signed record, and the peer's configuration lists other stores than this one."""


async def perform_handshake(
    sock: socket.socket, peer_address: str, credentials: Credentials, server_side: bool, step_limit: asyncio.Semaphore
) -> Connection:
    """Return the connection, or close sock and raise OSError.

    step_limit bounds the cryptographic steps that all of its handshakes run in one event loop iteration.
    """
    try:
        _set_socket_options(sock)
        session = TlsSession(create_context(credentials, server_side), server_side)
        async with asyncio.timeout(HANDSHAKE_TIMEOUT_S):
            await _complete_operation(sock, session, session.tls.do_handshake, step_limit)
            tracker = credentials.tracker
            connection = Connection(sock, session, peer_address, tracker)  # Refuses a certificate without a role.
            store_list = "" if tracker.digest else credentials.store_list
            session.tls.write(GREETING + (_DIGEST_MARKER + tracker.digest if tracker.digest else store_list.encode()))
            greeting = await _complete_operation(
                sock, session, lambda: session.tls.read(_MAX_GREETING_BYTES), step_limit
            )
        connection.share_membership(_parse_greeting(greeting, store_list))
        return connection
    except BaseException:
        sock.close()
        raise


async def peek_first_byte(sock: socket.socket) -> bytes:
    """Wait for the peer's first byte, and leave it in the socket."""
    await _wait_readable(sock)
    return sock.recv(1, socket.MSG_PEEK)


def _set_socket_options(sock: socket.socket) -> None:
    # The kernel of a paused peer answers keepalive probes, so it times out only if its receive buffer stays full.
    sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    sock.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, LINK_TIMEOUT_S - 4)
    sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, 1)
    sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, LINK_TIMEOUT_S * 1000)


async def _complete_operation(
    sock: socket.socket, session: TlsSession, operation: Callable[[], T], step_limit: asyncio.Semaphore
) -> T:
    while True:
        await step_limit.acquire()
        asyncio.get_running_loop().call_soon(step_limit.release)
        try:
            while True:
                try:
                    return operation()
                except ssl.SSLWantReadError:
                    _receive_ciphertext(sock, session)
        except BlockingIOError:
            pass
        finally:
            if session.outgoing.pending:  # Handshake messages and alerts always fit in the empty send buffer.
                sock.sendall(session.outgoing.read(), socket.MSG_NOSIGNAL)
        await _wait_readable(sock)


def _receive_ciphertext(sock: socket.socket, session: TlsSession) -> None:
    data = sock.recv(4096)
    if not data:
        raise ConnectionError("closed by the peer during the handshake")
    session.incoming.write(data)


async def _wait_readable(sock: socket.socket) -> None:
    loop = asyncio.get_running_loop()
    readable = asyncio.Event()
    loop.add_reader(sock.fileno(), readable.set)
    try:
        await readable.wait()
    finally:
        loop.remove_reader(sock.fileno())


def _parse_greeting(greeting: bytes, store_list: str) -> bytes:
    """Return the digest of the peer's membership record."""
    if len(greeting) < _GREETING_FORMAT.size or not greeting.startswith(_MAGIC):
        raise ConnectionError(f"invalid greeting {greeting[:32]!r}")
    _, version = _GREETING_FORMAT.unpack_from(greeting)
    if version != PROTOCOL_VERSION:
        raise ProtocolVersionError(
            f"the peer uses wire protocol version {version}; this release uses version {PROTOCOL_VERSION}"
        )
    if greeting.startswith(GREETING + _DIGEST_MARKER):
        return greeting.removeprefix(GREETING + _DIGEST_MARKER)
    peer_list = greeting[_GREETING_FORMAT.size :].decode(errors="replace")
    if peer_list and store_list and peer_list != store_list:
        raise StoreListError(
            f"the peer's configuration lists other stores ({peer_list}) than this one ({store_list}); "
            "restore the edited file, and change addresses only with `forerun cluster move-store`"
        )
    return b""
