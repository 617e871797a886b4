"""Typed, concurrent requests and replies over one connection.

A request is [id, tagged Struct]. A reply is [id, error or nil, value]. [id, nil] cancels a request.

Every request gets one reply, also a cancelled one, and occupies the window of its type until then. Overload therefore
queues in the callers, and a flood of one request type delays no other type.

A timeout does not run while a large frame travels to or from the server, because any request may be queued behind it.
A server that is receiving one says so with replies to _PROGRESS_ID. See journal/slow-links.md.
"""

import asyncio
import inspect
import itertools
import logging
import math
import operator
import time
from collections import Counter, OrderedDict, defaultdict
from collections.abc import Awaitable, Callable
from contextlib import AbstractAsyncContextManager, ExitStack, nullcontext, suppress
from dataclasses import dataclass, field
from functools import cache, partial, reduce
from typing import Any, TypeVar, cast, overload
from weakref import WeakSet, WeakValueDictionary

from msgspec import DecodeError, Raw, Struct, msgpack

from forerun.errors import ClusterUnavailableError, ForerunError, InvalidInputError
from forerun.net.access import Permission, User
from forerun.net.connection import Connection
from forerun.net.dialer import connect, describe_error
from forerun.net.framing import HEADER_BYTES, MAX_FRAME_BYTES, encode_frame
from forerun.net.membership import Membership
from forerun.net.tls import Credentials, Role

T = TypeVar("T")
RequestT = TypeVar("RequestT", bound=Struct)
QueueLimiter = Callable[[RequestT], AbstractAsyncContextManager[object]]

logger = logging.getLogger(__name__)

# The window of each request type on a connection. The request that reaches a limit is still admitted.
MAX_WINDOW_REQUESTS = 256
MAX_WINDOW_BYTES = 16 << 20
MAX_BULK_REPLIES = 16
# A reply that a slow or paused peer has not read after this long stops counting towards MAX_BULK_REPLIES.
_BULK_FLUSH_TIMEOUT_S = 2.0
_PROGRESS_ID = -1
_PROGRESS_REPLY_INTERVAL_S = 0.1


class PeerUnreachableError(ClusterUnavailableError):
    """No reply arrived: the connection failed or the timeout expired. The request may have been executed."""


class InternalError(ForerunError):
    """The handler raised an exception that is not a ForerunError. The server's log has the traceback."""


class _RemoteError(Struct, array_like=True):
    class_names: list[str]  # Most specific first, because the caller may not have imported a subclass.
    message: str


_REPLY_DECODER = msgpack.Decoder(tuple[int, _RemoteError | None, Raw])


@dataclass(eq=False)
class _Session:
    """The server's state of one connection."""

    connection: Connection
    handlers: dict[int, asyncio.Future[Any]] = field(default_factory=dict)  # By request id.
    handler_counts: Counter[type[Struct]] = field(default_factory=Counter)
    bulk_lock: asyncio.Lock = field(default_factory=asyncio.Lock)
    progress_sent_at: float = -math.inf

    def report_progress(self) -> None:
        if time.monotonic() - self.progress_sent_at > _PROGRESS_REPLY_INTERVAL_S and not self.connection.is_sending:
            self.progress_sent_at = time.monotonic()
            self.connection.send((_PROGRESS_ID, None, None))

    def cancel_handlers(self) -> None:
        for handler in self.handlers.values():
            handler.cancel()

    def apply_membership(self, membership: Membership) -> None:
        if (user := self.connection.peer.user) and user.is_revoked(membership):
            self.cancel_handlers()


@dataclass
class _Window:
    """A client's requests of one type: the totals of those that await a reply, and the frames that wait to be sent."""

    request_count: int = 0
    byte_count: int = 0
    unsent_frames: OrderedDict[int, bytes] = field(default_factory=OrderedDict)


class TransferClock:
    """When part of a frame last reached a server or came from it. All connections to it share its link, and this."""

    def __init__(self) -> None:
        self._progress_at = -math.inf

    def record_progress(self) -> None:
        self._progress_at = time.monotonic()

    def get_idle_s(self) -> float:
        return time.monotonic() - self._progress_at


_transfer_clocks = WeakValueDictionary[str, TransferClock]()  # By address.


def get_transfer_clock(address: str) -> TransferClock:
    return _transfer_clocks.setdefault(address, TransferClock())


class _CallTimer:
    """Fails reply with TimeoutError once timeout_s has passed without progress."""

    def __init__(self, reply: asyncio.Future[Raw], timeout_s: float, clock: TransferClock) -> None:
        self.handle = reply.get_loop().call_later(timeout_s, self._check_timeout, reply, timeout_s, clock)

    def _check_timeout(self, reply: asyncio.Future[Raw], timeout_s: float, clock: TransferClock) -> None:
        if (remaining_s := timeout_s - clock.get_idle_s()) > 0:
            self.handle = reply.get_loop().call_later(remaining_s, self._check_timeout, reply, timeout_s, clock)
        elif not reply.done():
            reply.set_exception(TimeoutError())


class RpcServer:
    """Dispatches requests to handlers. Pass get_acceptors() to a Listener after the last register()."""

    def __init__(self, max_frame_bytes: int = MAX_FRAME_BYTES) -> None:
        self.connections = WeakSet[Connection]()
        self._max_frame_bytes = max_frame_bytes
        self._handlers: dict[
            type[Struct], tuple[Callable[..., object], Permission, bool]
        ] = {}  # With whether it takes the user.
        self._tasks: set[asyncio.Future[Any]] = set()
        self._bulk_types: dict[type[Struct], tuple[Callable[[Any], object], QueueLimiter[Any]]] = {}
        self._bulk_limit = asyncio.Semaphore(MAX_BULK_REPLIES)

    def register(self, request_type: type[RequestT], handler: Callable[[RequestT], object], roles: Permission) -> None:
        """Serve request_type, a Struct with tag=True, to roles. handler is a function or a coroutine function.

        A coroutine is cancelled when its caller stops waiting. A ForerunError is raised again in the caller.
        """
        self._handlers[request_type] = (handler, roles, False)

    def register_with_user(
        self, request_type: type[RequestT], handler: Callable[[RequestT, User], object], roles: Permission
    ) -> None:
        """Like register(), for a handler that also takes the caller. roles must admit only users."""
        self._handlers[request_type] = (handler, roles, True)

    def register_bulk(
        self,
        request_type: type[RequestT],
        handler: Callable[[RequestT], Awaitable[object]],
        roles: Permission,
        find_reply: Callable[[RequestT], object] = lambda request: None,
        limit_queue_time: QueueLimiter[RequestT] = nullcontext,
    ) -> None:
        """Like register(), for a coroutine function that returns a large reply.

        Requests queue, so that at most one reply for each connection, and MAX_BULK_REPLIES in all, are in memory.
        find_reply may return a small reply, which then needs no asyncio task. It returns None otherwise.
        A request queues within the context that limit_queue_time returns for it.
        """
        self.register(request_type, handler, roles)
        self._bulk_types[request_type] = find_reply, limit_queue_time

    def get_acceptors(self) -> dict[Role, Callable[[Connection], object]]:
        return dict.fromkeys(Role, self.accept_connection)

    def accept_connection(self, connection: Connection) -> None:
        request_union = reduce(operator.or_, self._handlers)
        decoder = _get_decoder(tuple[int, request_union | None])  # type: ignore[valid-type]
        session = _Session(connection)
        self.connections.add(connection)
        if connection.peer.user:
            connection.tracker.add_listener(session)
        connection.on_partial_frame = session.report_progress
        connection.start(
            decoder, partial(self._handle_message, session), session.cancel_handlers, self._max_frame_bytes
        )

    def close(self) -> None:
        """Cancel the running handlers."""
        for task in self._tasks:
            task.cancel()

    def _handle_message(self, session: _Session, message: tuple[int, Struct | None]) -> None:
        request_id, request = message
        if request is None:
            if request_id in session.handlers:
                session.handlers[request_id].cancel()
            return
        try:
            result = self._call_handler(session, request)
        except Exception as error:
            session.connection.send((request_id, _encode_error(error), None))
            return
        if not inspect.isawaitable(result):
            return self._send_reply(session.connection, request_id, lambda: result)
        handler = session.handlers[request_id] = self._start_task(result)
        session.handler_counts[type(request)] += 1
        handler.add_done_callback(partial(self._finish_handler, session, request_id, type(request)))

    def _call_handler(self, session: _Session, request: Struct) -> object:
        request_type, peer = type(request), session.connection.peer
        handler, roles, takes_user = self._handlers[request_type]
        peer.check_access(roles, session.connection.tracker.membership, request_type.__name__)
        if session.handler_counts[request_type] >= MAX_WINDOW_REQUESTS:
            raise ClusterUnavailableError(f"{MAX_WINDOW_REQUESTS} {request_type.__name__} requests are in progress")
        if request_type in self._bulk_types:
            is_idle = not (session.connection.is_sending or session.bulk_lock.locked())
            find_reply, limit_queue_time = self._bulk_types[request_type]
            if is_idle and (reply := find_reply(request)) is not None:
                return reply
            return self._build_bulk_reply(session, partial(handler, request), limit_queue_time(request))
        return handler(request, peer.user) if takes_user else handler(request)

    def _start_task(self, awaitable: Awaitable[T]) -> asyncio.Future[T]:
        task = asyncio.ensure_future(awaitable)
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)
        return task

    def _finish_handler(
        self, session: _Session, request_id: int, request_type: type[Struct], handler: asyncio.Future[Any]
    ) -> None:
        session.handlers.pop(request_id, None)
        session.handler_counts[request_type] -= 1
        if handler.cancelled():
            error = PeerUnreachableError(f"the handler of {request_type.__name__} was cancelled")
            session.connection.send((request_id, _encode_error(error), None))
        else:
            self._send_reply(session.connection, request_id, handler.result)

    def _send_reply(self, connection: Connection, request_id: int, get_result: Callable[[], object]) -> None:
        try:
            connection.send_frame(
                _encode_bounded_frame((request_id, None, get_result()), "reply", self._max_frame_bytes)
            )
        except Exception as error:
            connection.send((request_id, _encode_error(error), None))
            error.__traceback__ = None  # It would tie the failed handler and its request into a reference cycle.

    async def _build_bulk_reply(
        self, session: _Session, build_reply: Callable[[], Any], queue_context: AbstractAsyncContextManager[object]
    ) -> object:
        with ExitStack() as connection_slot, ExitStack() as server_slot:
            async with queue_context:
                await session.bulk_lock.acquire()
                connection_slot.callback(session.bulk_lock.release)
                await self._bulk_limit.acquire()
                server_slot.callback(self._bulk_limit.release)
            reply = await build_reply()
            # This callback runs after _finish_handler has sent the reply.
            release = partial(
                _release_when_flushed, session.connection, connection_slot.pop_all(), server_slot.pop_all()
            )
            cast(asyncio.Task[object], asyncio.current_task()).add_done_callback(lambda _: self._start_task(release()))
        return reply


async def _release_when_flushed(connection: Connection, connection_slot: ExitStack, server_slot: ExitStack) -> None:
    with connection_slot:
        with server_slot, suppress(TimeoutError):
            async with asyncio.timeout(_BULK_FLUSH_TIMEOUT_S):
                await connection.wait_flushed()
        await connection.wait_flushed()


class RpcClient:
    """Calls the node at address, which must have the given role. Connects on first use and after a failure."""

    def __init__(
        self, address: str, credentials: Credentials, role: Role, max_frame_bytes: int = MAX_FRAME_BYTES
    ) -> None:
        self.address = address
        self.reply_count = 0  # Grows as long as the server is alive.
        self.transfer_clock = get_transfer_clock(address)
        self._credentials = credentials
        self._role = role
        self._max_frame_bytes = max_frame_bytes
        self._request_ids = itertools.count()
        self._replies: dict[int, asyncio.Future[Raw]] = {}
        self._windows: defaultdict[type[Struct], _Window] = defaultdict(_Window)
        self._sent_requests: dict[int, tuple[_Window, int]] = {}  # The window and frame size, until the reply.
        self._connection: Connection | None = None
        self._task: asyncio.Task[None] | None = None

    @overload
    async def call(self, request: Struct, reply_type: type[T], timeout_s: float | None) -> T: ...
    @overload
    async def call(self, request: Struct, reply_type: Any, timeout_s: float | None) -> Any: ...
    async def call(self, request: Struct, reply_type: Any, timeout_s: float | None) -> Any:
        """Send request once and return its reply. Raises the handler's ForerunError, or PeerUnreachableError."""
        request_id = next(self._request_ids)
        request_name = type(request).__name__
        window = self._windows[type(request)]
        frames = window.unsent_frames
        frames[request_id] = _encode_bounded_frame((request_id, request), request_name, self._max_frame_bytes)
        self._send_requests(window)
        reply = self._replies[request_id] = asyncio.get_running_loop().create_future()
        timer = None if timeout_s is None else _CallTimer(reply, timeout_s, self.transfer_clock)
        try:
            return _get_decoder(reply_type).decode(await reply)
        except TimeoutError:
            raise self._create_error(f"timed out: no reply to {request_name} within {timeout_s:.3g} s") from None
        except DecodeError as error:
            raise self._create_error(f"malformed reply to {request_name}: {error}") from error
        finally:
            del self._replies[request_id], reply  # A failed reply would form a reference cycle with this frame.
            frames.pop(request_id, None)
            if timer:
                timer.handle.cancel()
            if self._connection is not None and request_id in self._sent_requests:
                self._connection.send((request_id, None))

    def close(self) -> None:
        """Close the connection and fail the calls in flight. A later call connects again."""
        if self._task is not None:
            self._task.cancel()
        self._reset_connection("closed locally")

    def change_address(self, address: str) -> None:
        """Fail the calls in flight, so that no later reply comes from the previous address."""
        self.close()
        self.address, self.transfer_clock = address, get_transfer_clock(address)

    def _send_requests(self, window: _Window) -> None:
        if self._connection is None:
            self._task = self._task or asyncio.create_task(self._run_connection())
            return
        while (
            window.unsent_frames and window.request_count < MAX_WINDOW_REQUESTS and window.byte_count < MAX_WINDOW_BYTES
        ):
            request_id, frame = window.unsent_frames.popitem(last=False)
            window.request_count += 1
            window.byte_count += len(frame)
            self._sent_requests[request_id] = window, len(frame)
            self._connection.send_frame(frame)

    async def _run_connection(self) -> None:
        try:
            connection = self._connection = await connect(self.address, self._credentials, self._role)
        except (OSError, InvalidInputError) as error:
            self._reset_connection(describe_error(error))
            return
        try:
            connection.on_partial_frame = self.transfer_clock.record_progress
            connection.start(_REPLY_DECODER, self._handle_reply, None, self._max_frame_bytes)
            for window in self._windows.values():
                self._send_requests(window)
            await connection.wait_closed()
            self._reset_connection(connection.close_reason)
        finally:
            connection.close()

    def _handle_reply(self, message: tuple[int, _RemoteError | None, Raw]) -> None:
        request_id, error, value = message
        if request_id == _PROGRESS_ID:
            return self.transfer_clock.record_progress()
        self.reply_count += 1
        window, byte_count = self._sent_requests.pop(request_id)
        window.request_count -= 1
        window.byte_count -= byte_count
        self._send_requests(window)
        reply = self._replies.get(request_id)
        if reply is None or reply.done():
            return  # The call timed out or was cancelled.
        if error is None:
            reply.set_result(value)
        else:
            reply.set_exception(_decode_error(error))

    def _reset_connection(self, reason: str) -> None:
        if self._connection is not None:
            self._connection.close()
        self._connection = self._task = None
        self._windows.clear()
        self._sent_requests.clear()
        for reply in self._replies.values():
            if not reply.done():
                reply.set_exception(self._create_error(reason))

    def _create_error(self, reason: str) -> PeerUnreachableError:
        return PeerUnreachableError(f"{self._role} {self.address}: {reason}")


@cache
def _get_decoder(value_type: Any) -> "msgpack.Decoder[Any]":
    return msgpack.Decoder(value_type)


def _encode_bounded_frame(message: object, name: str, max_frame_bytes: int) -> bytes:
    frame = encode_frame(message)
    if len(frame) - HEADER_BYTES > max_frame_bytes:
        raise InvalidInputError(f"{name} of {len(frame)} bytes exceeds max_frame_bytes={max_frame_bytes}")
    return frame


def _encode_error(error: Exception) -> _RemoteError:
    if not isinstance(error, ForerunError):
        logger.error("request handler failed", exc_info=error)
        error = InternalError(f"internal error in the peer: {error!r}")
    # A message can hold a file name with lone surrogates, which MessagePack cannot encode.
    message = str(error).encode(errors="backslashreplace").decode()
    return _RemoteError([base.__name__ for base in type(error).__mro__ if issubclass(base, ForerunError)], message)


def _decode_error(error: _RemoteError) -> ForerunError:
    error_class = ForerunError
    for name in reversed(error.class_names):
        subclasses = {subclass.__name__: subclass for subclass in error_class.__subclasses__()}
        error_class = subclasses.get(name, error_class)
    return error_class(error.message)
