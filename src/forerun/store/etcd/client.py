"""A client of the local etcd member's JSON gateway."""

import asyncio
import math
import time
from collections.abc import AsyncGenerator, Callable, Coroutine
from typing import Any, TypeVar

import aiohttp
from aiohttp.client_proto import ResponseHandler
from msgspec import DecodeError, Struct, field, json

from forerun.concurrency import BackgroundTasks
from forerun.config import EtcdCredentials
from forerun.errors import ClusterUnavailableError
from forerun.store.etcd.credentials import get_client_context

T = TypeVar("T")

MAX_VALUE_BYTES = 2 << 20
_ABSENT_KEY = b"absent"  # Never written, so deleting it adds a log entry and changes nothing.
_MAX_PAGE_KEYS = 8192
REQUEST_TIMEOUT_S = 5.0
# etcd drops a request that it forwarded to a failed leader, and a membership change that overlaps another. It
# reports that only after 6 s.
_RESEND_INTERVALS_S = (0.3, 0.3, 0.3, 0.3, 0.5, 1.0, None)
# These keep a burst on a slow machine from multiplying into copies, each with a TLS handshake of its own.
_MAX_CONCURRENT_REQUESTS = 12
_RESEND_LATENCY_FACTOR = 4
_LATENCY_WEIGHT = 0.1
_RESEND_POLL_INTERVAL_S = 0.05


class EtcdError(ClusterUnavailableError):
    """etcd refused a request or did not answer. The outcome of a write is unknown."""


class KeyValue(Struct):
    key: bytes
    value: bytes = b""
    create_revision: int = 0
    mod_revision: int = 0


class _Event(Struct):
    kv: KeyValue


class EtcdMember(Struct):
    id: int = field(name="ID")
    peer_urls: list[str] = field(name="peerURLs")
    name: str = ""  # Empty until the member has started.
    is_learner: bool = field(default=False, name="isLearner")


class _Header(Struct):
    revision: int = 0
    member_id: int = 0
    cluster_id: int = 0


class EtcdStatus(Struct):
    header: _Header
    leader: int = 0
    raft_index: int = field(default=0, name="raftIndex")
    database_bytes: int = field(default=0, name="dbSize")

    @property
    def is_leader(self) -> bool:
        return self.leader == self.header.member_id


class _Response(Struct):
    header: _Header
    kvs: list[KeyValue] = []
    more: bool = False


class _Members(Struct):
    members: list[EtcdMember] = []


class _WatchResult(Struct):
    events: list[_Event] = []
    canceled: bool = False


class _WatchMessage(Struct):
    result: _WatchResult | None = None


class _ShieldedConnector(aiohttp.TCPConnector):
    """Lets the TLS handshake of a cancelled request end, which takes at most 60 s, and then closes the connection.

    When its create_connection is cancelled, uvloop closes the socket without telling the TLS layer. That layer may
    have read etcd's reply already, and then logs a traceback for its write to the closed socket.
    """

    async def _create_connection(self, *arguments: Any, **keywords: Any) -> ResponseHandler:
        task = asyncio.create_task(super()._create_connection(*arguments, **keywords))
        try:
            return await asyncio.shield(task)
        except asyncio.CancelledError:
            task.add_done_callback(_close_unused_connection)
            raise


def _close_unused_connection(task: asyncio.Task[ResponseHandler]) -> None:
    if not task.cancelled() and task.exception() is None:
        task.result().close()


class EtcdClient:
    """Every method raises EtcdError. msgspec encodes bytes as base64, as the gateway expects."""

    def __init__(self, port: int, credentials: EtcdCredentials) -> None:
        self._session = aiohttp.ClientSession(
            f"https://127.0.0.1:{port}",
            # aiohttp reuses connections in turn, so with its 15 s default a burst's connections would never expire.
            connector=_ShieldedConnector(ssl=get_client_context(credentials), limit=128, keepalive_timeout=3),
            timeout=aiohttp.ClientTimeout(),
            cookie_jar=aiohttp.DummyCookieJar(),
            read_bufsize=64 << 20,  # Bounds one line of a watch.
        )
        self._mean_latency_s = 0.0
        self._answered_start_time = -math.inf  # The latest at which a copy began that has been answered.
        self._resent_at = -math.inf
        self._request_limit = asyncio.Semaphore(_MAX_CONCURRENT_REQUESTS)
        self._tasks = BackgroundTasks()

    async def close(self) -> None:
        self._tasks.close()
        await self._session.close()

    async def put_key(self, key: bytes, encode_copy: Callable[[int], bytes]) -> int:
        """Send copies of a write until one is answered, and return its revision. Any copy may take effect."""
        response = await self._send_copies(
            lambda index: self._post_request("kv/put", {"key": key, "value": encode_copy(index)}, _Response)
        )
        return response.header.revision

    async def probe_quorum(self) -> int:
        """Pass a request through etcd's log, and return the current revision.

        A linearizable read would not do: if a leader fails during one, etcd 3.4 blocks the later ones for 6 s.
        """
        body = {"key": _ABSENT_KEY}
        response = await self._send_copies(lambda _: self._post_request("kv/deleterange", body, _Response))
        return response.header.revision

    async def read_all_keys(self) -> list[KeyValue]:
        """Return the keys that the local member has applied. Nothing may write meanwhile."""
        items: list[KeyValue] = []
        limit = _MAX_PAGE_KEYS
        while True:
            start_key = (items[-1].key if items else b"") + b"\0"
            body = {"key": start_key, "range_end": b"\0", "limit": limit, "serializable": True}
            try:
                response = await self._post_request("kv/range", body, _Response)
            except EtcdError:
                if not (limit := limit // 2):  # The gateway of 3.4.16 refuses a response above 4 MiB.
                    raise
                continue
            items += response.kvs
            if not response.more:
                return items

    async def compact_history(self, revision: int) -> None:
        await self._post_request("kv/compaction", {"revision": revision}, object)

    async def watch_key(self, key: bytes, start_revision: int) -> AsyncGenerator[list[KeyValue], None]:
        """Yield the values that key takes, in revision order."""
        request = {"key": key, "start_revision": start_revision, "fragment": True}
        try:
            async with self._session.post("/v3/watch", data=json.encode({"create_request": request})) as response:
                async for line in response.content:
                    result = json.decode(line, type=_WatchMessage, strict=False).result
                    if result is None or result.canceled:
                        raise EtcdError(f"etcd cancelled the watch: {line[:200]!r}")
                    yield [event.kv for event in result.events]
        except (aiohttp.ClientError, OSError, DecodeError) as error:
            raise EtcdError(f"etcd watch failed: {error}") from error
        raise EtcdError("etcd closed the watch")

    async def get_status(self) -> EtcdStatus:
        return await self._post_request("maintenance/status", {}, EtcdStatus)

    async def list_members(self) -> list[EtcdMember]:
        """Return the membership that the local member has applied. Needs no quorum."""
        return (await self._post_request("cluster/member/list", {}, _Members)).members

    async def add_learner(self, peer_url: str) -> list[EtcdMember]:
        return await self._change_members("add", {"peerURLs": [peer_url], "isLearner": True})

    async def promote_member(self, member_id: int) -> None:
        await self._change_members("promote", {"ID": str(member_id)})

    async def remove_member(self, member_id: int) -> None:
        await self._change_members("remove", {"ID": str(member_id)})

    async def transfer_leadership(self, member_id: int) -> None:
        await self._post_request("maintenance/transfer-leadership", {"targetID": str(member_id)}, object)

    async def _change_members(self, action: str, body: object) -> list[EtcdMember]:
        return (
            await self._send_copies(lambda _: self._post_request(f"cluster/member/{action}", body, _Members))
        ).members

    async def _send_copies(self, send_copy: Callable[[int], Coroutine[Any, Any, T]]) -> T:
        """Call send_copy with 0, 1, 2, ... at intervals, and return the outcome of the first call that ends.

        A late request was either dropped or is queued. One request at a time is sent again to find out, and the others
        only once a later one has been answered. The other calls continue, because cancelling one closes its
        connection and costs another TLS handshake.
        """

        async def time_copy(copy_index: int) -> T:
            started_at = time.monotonic()
            reply = await send_copy(copy_index)
            self._mean_latency_s += _LATENCY_WEIGHT * (time.monotonic() - started_at - self._mean_latency_s)
            self._answered_start_time = max(self._answered_start_time, started_at)
            return reply

        try:
            async with asyncio.timeout(REQUEST_TIMEOUT_S):
                await self._request_limit.acquire()
        except TimeoutError:
            raise EtcdError(f"etcd accepted no further request within {REQUEST_TIMEOUT_S:g} s") from None
        try:
            copies: list[asyncio.Task[T]] = []
            for interval_s in _RESEND_INTERVALS_S:
                copies.append(self._tasks.start_task(time_copy(len(copies))))
                sent_at = time.monotonic()
                timeout_s = interval_s and max(interval_s, _RESEND_LATENCY_FACTOR * self._mean_latency_s)
                done, _ = await asyncio.wait(copies, timeout=timeout_s, return_when=asyncio.FIRST_COMPLETED)
                while not done and not self._is_resend_due(sent_at, timeout_s or 0):
                    done, _ = await asyncio.wait(
                        copies, timeout=_RESEND_POLL_INTERVAL_S, return_when=asyncio.FIRST_COMPLETED
                    )
                if done:
                    break
                self._resent_at = time.monotonic()
            return done.pop().result()
        finally:
            self._request_limit.release()

    def _is_resend_due(self, sent_at: float, interval_s: float) -> bool:
        return self._answered_start_time > sent_at + interval_s / 2 or time.monotonic() - self._resent_at >= interval_s

    async def _post_request(self, path: str, body: object, reply_type: type[T]) -> T:
        try:
            async with (
                asyncio.timeout(REQUEST_TIMEOUT_S),
                self._session.post(f"/v3/{path}", data=json.encode(body)) as response,
            ):
                data = await response.read()
            if response.status != 200:
                raise EtcdError(f"etcd refused {path}: {data[:300].decode(errors='replace')}")
            return json.decode(data, type=reply_type, strict=False)  # The gateway sends 64-bit integers as strings.
        except TimeoutError:
            raise EtcdError(f"etcd did not answer {path} within {REQUEST_TIMEOUT_S:g} s") from None
        except (aiohttp.ClientError, OSError, DecodeError) as error:
            raise EtcdError(f"etcd request {path} failed: {error}") from error
