"""Incoming connections."""

import asyncio
import logging
import socket
from collections.abc import Awaitable, Callable, Mapping
from functools import partial

from forerun.errors import ForerunError
from forerun.net.address import format_address, get_address_family, parse_address
from forerun.net.connection import Connection
from forerun.net.handshake import HANDSHAKE_TIMEOUT_S, StoreListError, peek_first_byte, perform_handshake
from forerun.net.tls import Credentials, Role, create_context

logger = logging.getLogger(__name__)

Acceptors = Mapping[Role, Callable[[Connection], object]]
RawAcceptors = Mapping[bytes, Callable[[socket.socket], Awaitable[None]]]

_BACKLOG = 4096
# Without this limit, 1,000 simultaneous handshakes stall the event loop for seconds (journal/transport.md).
_HANDSHAKE_STEPS_PER_ITERATION = 16
_ACCEPT_RETRY_DELAY_S = 0.5


class Listener:
    """Listens on address from construction until close(). Port 0 selects a free port; see the port attribute.

    Each authenticated connection goes to acceptors[peer role], which must call its start(). Other roles are refused.
    A socket whose first byte is a key of raw_acceptors goes there instead, and is closed when that returns.
    """

    def __init__(
        self, address: str, credentials: Credentials, acceptors: Acceptors, raw_acceptors: RawAcceptors | None = None
    ) -> None:
        create_context(credentials, True)  # Reports invalid credentials now instead of on every connection.
        host, port = parse_address(address)
        try:
            self._socket = socket.create_server((host, port), family=get_address_family(host), backlog=_BACKLOG)
        except OSError as error:
            raise ForerunError(f"cannot listen on {address}: {error}") from error
        self._socket.setblocking(False)
        self.port: int = self._socket.getsockname()[1]
        self._credentials = credentials
        self._acceptors = acceptors
        self._raw_acceptors = raw_acceptors
        self._loop = asyncio.get_running_loop()
        self._step_limit = asyncio.Semaphore(_HANDSHAKE_STEPS_PER_ITERATION)
        self._tasks: set[asyncio.Task[None]] = set()
        self._logged_refusals: set[str] = set()
        self._is_closed = False
        self._resume_accepting()

    def close(self) -> None:
        """Stop listening and close every accepted connection."""
        if self._is_closed:
            return
        self._is_closed = True
        self._loop.remove_reader(self._socket.fileno())
        self._socket.close()
        for task in self._tasks:
            task.cancel()

    def _resume_accepting(self) -> None:
        if not self._is_closed:
            self._loop.add_reader(self._socket.fileno(), self._accept_sockets)

    def _accept_sockets(self) -> None:
        for _ in range(_HANDSHAKE_STEPS_PER_ITERATION):
            try:
                sock, peer = self._socket.accept()
            except (BlockingIOError, ConnectionAbortedError):
                return
            except OSError as error:  # Without file descriptors the socket stays readable, which would busy-loop.
                logger.error("cannot accept a connection on port %d: %s", self.port, error)
                self._loop.remove_reader(self._socket.fileno())
                self._loop.call_later(_ACCEPT_RETRY_DELAY_S, self._resume_accepting)
                return
            sock.setblocking(False)
            task = self._loop.create_task(self._serve_socket(sock, format_address(*peer[:2])))
            self._tasks.add(task)
            task.add_done_callback(partial(self._finish_task, sock))

    def _finish_task(self, sock: socket.socket, task: asyncio.Task[None]) -> None:
        self._tasks.discard(task)
        sock.close()

    async def _serve_socket(self, sock: socket.socket, peer_address: str) -> None:
        try:
            if self._raw_acceptors:
                async with asyncio.timeout(HANDSHAKE_TIMEOUT_S):
                    accept_raw = self._raw_acceptors.get(await peek_first_byte(sock))
                if accept_raw:
                    return await accept_raw(sock)
            connection = await perform_handshake(sock, peer_address, self._credentials, True, self._step_limit)
        except StoreListError as error:
            if str(error) not in self._logged_refusals:  # A refused peer connects again many times a second.
                self._logged_refusals.add(str(error))
                logger.error("refused %s: %s", peer_address, error)
            return
        except OSError as error:
            logger.info("handshake with %s failed: %r", peer_address, error)
            return
        try:
            acceptor = self._acceptors.get(connection.peer_role)
            if acceptor is None:
                logger.warning("refused role %s from %s on port %d", connection.peer_role, peer_address, self.port)
                return
            acceptor(connection)
            await connection.wait_closed()
        finally:
            connection.close()
