"""A client of the local etcd member's JSON gateway, and builders of transactions."""

import asyncio
import ssl
import time
from collections.abc import AsyncGenerator, Callable, Coroutine, Sequence
from typing import Any, TypeVar

import aiohttp
from msgspec import DecodeError, Struct, field, json

from forerun.config import EtcdCredentials
from forerun.errors import ClusterUnavailableError
from forerun.sink.tasks import BackgroundTasks

T = TypeVar("T")

# msgspec encodes bytes as base64, as the gateway expects.
Comparison = dict[str, Any]
Operation = dict[str, Any]

ABSENT_KEY = b"absent"  # Never written, so deleting it adds a log entry and changes nothing.
REQUEST_TIMEOUT_S = 5.0
# etcd drops a request that it forwarded to a failed leader, and a membership change that overlaps another. It
# reports that only after 6 s.
_RESEND_INTERVALS_S = (0.3, 0.3, 0.3, 0.3, 0.5, 1.0, None)
# These keep a burst on a slow machine from multiplying into copies, each with a TLS handshake of its own.
_MAX_CONCURRENT_REQUESTS = 12
_RESEND_LATENCY_FACTOR = 4
_LATENCY_WEIGHT = 0.1
# When a leader fails during a linearizable read, etcd 3.4 blocks all of the member's later ones for those 6 s.
_BLOCKED_READS_S = 7.0


class EtcdError(ClusterUnavailableError):
    """etcd refused a request or did not answer. The outcome of a write is unknown."""


class KeyValue(Struct):
    key: bytes
    value: bytes = b""
    create_revision: int = 0
    mod_revision: int = 0


class Event(Struct):
    kv: KeyValue
    type: str = "PUT"


class EtcdMember(Struct):
    id: int = field(name="ID")
    peer_urls: list[str] = field(name="peerURLs")
    name: str = ""  # Empty until the member has started.
    is_learner: bool = field(default=False, name="isLearner")


class _Header(Struct):
    revision: int = 0
    member_id: int = 0


class EtcdStatus(Struct):
    header: _Header
    leader: int = 0
    is_learner: bool = field(default=False, name="isLearner")
    database_bytes: int = field(default=0, name="dbSize")


class _Range(Struct):
    kvs: list[KeyValue] = []


class _Response(Struct):
    response_range: _Range | None = None


class TransactionResult(Struct):
    header: _Header
    succeeded: bool = False
    responses: list[_Response] = []

    def get_ranges(self) -> list[list[KeyValue]]:
        """Return the result of each get_key and get_range operation that ran."""
        return [response.response_range.kvs for response in self.responses if response.response_range is not None]


class _Members(Struct):
    members: list[EtcdMember] = []


class _WatchResult(Struct):
    events: list[Event] = []
    canceled: bool = False


class _WatchMessage(Struct):
    result: _WatchResult | None = None


def compare_value(key: bytes, value: bytes) -> Comparison:
    return {"key": key, "target": "VALUE", "value": value}


def compare_create_revision(key: bytes, revision: int, relation: str = "EQUAL") -> Comparison:
    """The revisions of an absent key are 0."""
    return {"key": key, "target": "CREATE", "result": relation, "create_revision": revision}


def compare_mod_revision(key: bytes, revision: int, relation: str = "EQUAL") -> Comparison:
    return {"key": key, "target": "MOD", "result": relation, "mod_revision": revision}


def compare_version(key: bytes, version: int) -> Comparison:
    """A key's version is the number of writes since its creation."""
    return {"key": key, "target": "VERSION", "version": version}


def compare_existence(key: bytes, exists: bool) -> Comparison:
    return compare_create_revision(key, 0, "GREATER" if exists else "EQUAL")


def put_key(key: bytes, value: bytes = b"") -> Operation:
    return {"request_put": {"key": key, "value": value}}


def get_key(key: bytes) -> Operation:
    return {"request_range": {"key": key}}


def get_range(prefix: bytes, start_key: bytes | None = None) -> Operation:
    return {"request_range": {"key": start_key or prefix, "range_end": _get_prefix_end(prefix)}}


def delete_key(key: bytes) -> Operation:
    return {"request_delete_range": {"key": key}}


def delete_range(prefix: bytes) -> Operation:
    return {"request_delete_range": {"key": prefix, "range_end": _get_prefix_end(prefix)}}


def nest_transaction(
    comparisons: Sequence[Comparison], on_success: Sequence[Operation], on_failure: Sequence[Operation] = ()
) -> Operation:
    return {"request_txn": {"compare": comparisons, "success": on_success, "failure": on_failure}}


def _get_prefix_end(prefix: bytes) -> bytes:
    return prefix[:-1] + bytes([prefix[-1] + 1])


class EtcdClient:
    """Every read of keys is linearizable. Every method raises EtcdError."""

    def __init__(self, port: int, credentials: EtcdCredentials) -> None:
        context = ssl.create_default_context(cafile=credentials.ca_file)
        context.load_cert_chain(credentials.certificate_file, credentials.key_file)
        self._session = aiohttp.ClientSession(
            f"https://127.0.0.1:{port}",
            # aiohttp reuses connections in turn, so with its 15 s default a burst's connections would never expire.
            connector=aiohttp.TCPConnector(ssl=context, limit=128, keepalive_timeout=3),
            timeout=aiohttp.ClientTimeout(),
            cookie_jar=aiohttp.DummyCookieJar(),
            read_bufsize=64 << 20,  # Bounds one line of a watch.
        )
        self._reads_blocked_until = 0.0
        self._mean_latency_s = 0.0
        self._request_limit = asyncio.Semaphore(_MAX_CONCURRENT_REQUESTS)
        self._tasks = BackgroundTasks()

    async def close(self) -> None:
        self._tasks.close()
        await self._session.close()

    async def run_transaction(
        self, comparisons: Sequence[Comparison], on_success: Sequence[Operation], on_failure: Sequence[Operation] = ()
    ) -> TransactionResult:
        """Send copies of the transaction until one is answered.

        Any copy may take effect, even after this call ends. A write must therefore falsify its own comparisons,
        and its caller must be able to tell from on_failure that another copy succeeded.
        """
        body = {"compare": comparisons, "success": on_success, "failure": on_failure}
        return await self._send_copies(lambda _: self._post_request("kv/txn", body, TransactionResult))

    async def read_ranges(self, *operations: Operation) -> list[list[KeyValue]]:
        return (await self.run_reads(operations)).get_ranges()

    async def run_reads(self, operations: Sequence[Operation]) -> TransactionResult:
        """Read several ranges at one revision."""

        def send_read(copy_index: int) -> Coroutine[Any, Any, TransactionResult]:
            now = time.monotonic()
            if copy_index:
                self._reads_blocked_until = now + _BLOCKED_READS_S
            # A deletion, even of an absent key, makes etcd order the transaction through its log instead.
            writes = [delete_key(ABSENT_KEY)] if now < self._reads_blocked_until else []
            return self._post_request("kv/txn", {"success": [*operations, *writes]}, TransactionResult)

        return await self._send_copies(send_read)

    async def watch_prefix(self, prefix: bytes, start_revision: int) -> AsyncGenerator[list[Event], None]:
        """Yield events in revision order. The events of one transaction are never split."""
        request = {"key": prefix, "range_end": _get_prefix_end(prefix), "start_revision": start_revision}
        try:
            async with self._session.post("/v3/watch", data=json.encode({"create_request": request})) as response:
                async for line in response.content:
                    result = json.decode(line, type=_WatchMessage, strict=False).result
                    if result is None or result.canceled:
                        raise EtcdError(f"etcd cancelled the watch: {line[:200]!r}")
                    yield result.events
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

    async def update_member(self, member_id: int, peer_url: str) -> None:
        await self._change_members("update", {"ID": str(member_id), "peerURLs": [peer_url]})

    async def _change_members(self, action: str, body: object) -> list[EtcdMember]:
        return (
            await self._send_copies(lambda _: self._post_request(f"cluster/member/{action}", body, _Members))
        ).members

    async def _send_copies(self, send_copy: Callable[[int], Coroutine[Any, Any, T]]) -> T:
        """Call send_copy with 0, 1, 2, ... at intervals, and return the outcome of the first call that ends.

        The other calls continue, because cancelling one closes its connection and costs another TLS handshake.
        """

        async def time_copy(copy_index: int) -> T:
            started_at = time.monotonic()
            reply = await send_copy(copy_index)
            self._mean_latency_s += _LATENCY_WEIGHT * (time.monotonic() - started_at - self._mean_latency_s)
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
                timeout_s = interval_s and max(interval_s, _RESEND_LATENCY_FACTOR * self._mean_latency_s)
                done, _ = await asyncio.wait(copies, timeout=timeout_s, return_when=asyncio.FIRST_COMPLETED)
                if done:
                    break
            return done.pop().result()
        finally:
            self._request_limit.release()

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
