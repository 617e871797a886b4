"""Connections to every store: failure detection, failover to any store, and calls to a majority."""

import asyncio
import copy
import itertools
import logging
import math
import random
import time
from collections.abc import Awaitable, Callable, Collection, Coroutine, Iterable
from contextlib import closing, suppress
from typing import Any, TypeVar, overload

from msgspec import Struct

from forerun.concurrency import BackgroundTasks, discard_tasks
from forerun.config import ClusterConfig
from forerun.errors import BlobUnavailableError, ClusterUnavailableError, ForerunError, InvalidInputError
from forerun.messages.certificates import GetCertificateExpiries
from forerun.net.membership import Member, Membership
from forerun.net.rpc import InternalError, PeerUnreachableError, RpcClient
from forerun.net.tls import Credentials, Role
from forerun.sink.blob_protocol import MissingUploadError, StoreFullError
from forerun.sink.protocol import ProbeResult, ProbeStore
from forerun.sink.quorum import compute_majority

T = TypeVar("T")

logger = logging.getLogger(__name__)

OUTAGE_TIMEOUT_S = 10.0
STORE_RETRY_INTERVAL_S = 0.1
_PROBE_INTERVAL_S = 0.2
_MIN_SUSPICION_TIMEOUT_S = 0.3
_MAX_SUSPICION_TIMEOUT_S = 2.0
MAX_LAGGING_OPERATIONS = 32  # For each store: operations that continue after a majority has finished them.
_DISCONNECTION_TIMEOUT_S = 5.0
_DISCOVERY_INTERVAL_S = 2.5
_DEMOTION_S = 10.0  # A store that has failed gets no turn at the spread operations for this long.
# A long poll or an upload can run for hours between two failures. Those further apart than this are separate outages.
_MAX_FAILURE_INTERVAL_S = 60.0


class StoreLink:
    """A connection to one store. Calls have no timeout: they fail when the store stops answering probes."""

    def __init__(self, member: Member, credentials: Credentials) -> None:
        self.name = member.name
        self.member = member
        self.is_suspected = False  # The store is silent, late or not ready.
        self.served_at = -math.inf  # The time.monotonic() at which it last reported that it serves requests.
        self.client = RpcClient(member.address, credentials, Role.STORE)
        self._operation_count = 0
        self._probe_delay_s = 0.0  # A decaying maximum.
        self._monitor: asyncio.Task[None] | None = None

    @property
    def address(self) -> str:
        return self.member.address

    @property
    def is_transferring(self) -> bool:
        return self.client.transfer_clock.get_idle_s() < _DISCONNECTION_TIMEOUT_S

    async def call(self, request: Struct, reply_type: Any) -> Any:
        return await self.monitor_operation(self.client.call(request, reply_type, None))

    async def monitor_operation(self, operation: Awaitable[T]) -> T:
        """Await an operation on this store, and probe the store meanwhile."""
        self._operation_count += 1
        if self._monitor is None or self._monitor.done():
            self._monitor = asyncio.create_task(self._probe_store())
        try:
            return await operation
        except PeerUnreachableError:
            self.is_suspected = True
            raise
        finally:
            self._operation_count -= 1

    async def wait_for_suspicion_change(self) -> None:
        was_suspected = self.is_suspected
        while self.is_suspected == was_suspected:
            await self.monitor_operation(asyncio.sleep(STORE_RETRY_INTERVAL_S))

    def close(self) -> None:
        if self._monitor is not None:
            self._monitor.cancel()
        self.client.close()

    async def _suspect_when_silent(self, timeout_s: float) -> None:
        reply_count = None
        while reply_count != self.client.reply_count:
            reply_count = self.client.reply_count
            await asyncio.sleep(timeout_s)
            await asyncio.sleep(0.001)  # If this process was the slow one, a reply may be waiting in the socket.
        self.is_suspected = True

    async def _probe_store(self) -> None:
        """Suspicion duplicates requests, so a store that is only busy must escape it: its timeout follows its delay."""
        await asyncio.sleep(_PROBE_INTERVAL_S)
        loop = asyncio.get_running_loop()
        while self._operation_count or self.is_suspected:
            sent_at = loop.time()
            timeout_s = min(max(2 * self._probe_delay_s, _MIN_SUSPICION_TIMEOUT_S), _MAX_SUSPICION_TIMEOUT_S)
            timer = asyncio.create_task(self._suspect_when_silent(timeout_s))
            try:
                result = await self.client.call(ProbeStore(), ProbeResult, _DISCONNECTION_TIMEOUT_S)
                self.is_suspected = result != "serving"
                if result != "unavailable":
                    self.served_at = time.monotonic()
                self._probe_delay_s = max(loop.time() - sent_at, self._probe_delay_s * 0.75)
            except ForerunError:
                self.is_suspected = True
                self.client.close()  # Fails the calls in flight, and frees what is queued for a paused store.
            finally:
                timer.cancel()
            await asyncio.sleep(_PROBE_INTERVAL_S)


class StorePool:
    def __init__(self, config: ClusterConfig, outage_timeout_s: float = OUTAGE_TIMEOUT_S) -> None:
        self.links = {member.name: StoreLink(member, config.credentials) for member in config.get_membership().stores}
        self.majority = compute_majority(len(self.links))
        self._outage_timeout_s = outage_timeout_s
        self._preference = random.sample(list(self.links.values()), len(self.links))  # Spreads callers over stores.
        self._demoted_until = dict.fromkeys(self._preference, -math.inf)
        self._turns = itertools.count()
        self._lagging = {name: BackgroundTasks() for name in self.links}
        self._config = config
        self._discovery = BackgroundTasks()
        config.credentials.tracker.add_listener(self)

    def apply_membership(self, membership: Membership) -> None:
        """The process that a store had before it moved counts towards no later majority."""
        for member in membership.stores:
            if (link := self.links.get(member.name)) and link.member != member:
                link.member = member
                link.client.change_address(member.address)

    def close(self) -> None:
        for tasks in (*self._lagging.values(), self._discovery):
            tasks.close()
        for link in self.links.values():
            link.close()

    async def open_connections(self, timeout_s: float = _MIN_SUSPICION_TIMEOUT_S) -> None:
        """Connect to every store that answers, so that the first real request need not."""
        probes = (link.client.call(ProbeStore(), ProbeResult, timeout_s) for link in self.links.values())
        await asyncio.gather(*probes, return_exceptions=True)

    def rank_links(self) -> list[StoreLink]:
        return sorted(self._preference, key=lambda link: link.is_suspected)

    def demote_link(self, link: StoreLink) -> None:
        self._preference.remove(link)
        self._preference.append(link)
        self._demoted_until[link] = time.monotonic() + _DEMOTION_S

    @overload
    async def call_any(self, request: Struct, reply_type: type[T]) -> T: ...
    @overload
    async def call_any(self, request: Struct, reply_type: Any) -> Any: ...
    async def call_any(self, request: Struct, reply_type: Any) -> Any:
        return await self.run_on_any(lambda link: link.client.call(request, reply_type, None))

    async def run_on_any(self, operation: Callable[[StoreLink], Awaitable[T]], is_spread: bool = False) -> T:
        """Run an idempotent operation on one store, and on another whenever all in use have failed or are suspected.

        A suspected store's operation continues, so a false suspicion never delays the result.
        With is_spread the stores take turns. Otherwise every caller ends up preferring the store that has failed least.
        """

        async def run_operation(link: StoreLink) -> T:
            return await link.monitor_operation(operation(link))

        deadline = time.monotonic() + self._outage_timeout_s
        attempts: dict[asyncio.Task[T], StoreLink] = {}
        retry_times = dict.fromkeys(self._preference, 0.0)
        if is_spread and (turn := self._take_turn()):
            retry_times[turn] = -math.inf
        failures = dict.fromkeys(self.links, "no reply")
        try:
            while True:
                if all(link.is_suspected for link in attempts.values()):
                    self._discover_stores()
                    now = time.monotonic()
                    if now > deadline and not any(map(self._may_reply, attempts.values())):
                        raise _create_outage_error(failures.items())
                    unused = [link for link in self.rank_links() if link not in attempts.values()]
                    link = min(unused, key=retry_times.__getitem__, default=None)
                    if link is not None and retry_times[link] <= now <= deadline:
                        attempts[asyncio.create_task(run_operation(link))] = link
                for task in await _wait_for_first(attempts, STORE_RETRY_INTERVAL_S):
                    link = attempts.pop(task)
                    if not is_transient(task.exception()):
                        try:
                            return task.result()
                        finally:
                            del task  # Its exception would form a reference cycle with this frame.
                    failures[link.name] = str(task.exception())
                    self.demote_link(link)
                    retry_times[link] = time.monotonic() + STORE_RETRY_INTERVAL_S / 2
        finally:
            discard_tasks(attempts)

    async def run_on_majority(self, operation: Callable[[StoreLink], Coroutine[Any, Any, T]]) -> dict[str, T]:
        """Run operation once on every store, and cancel the rest when a majority has succeeded."""
        tasks = {name: asyncio.create_task(operation(link)) for name, link in self.links.items()}
        try:
            return await self._wait_for_majority(tasks)
        finally:
            discard_tasks(tasks.values())

    async def run_on_all(self, operation: Callable[[StoreLink], Coroutine[Any, Any, T]]) -> dict[str, T]:
        """Like run_on_majority, but after a success the other stores continue, up to MAX_LAGGING_OPERATIONS each.

        They also continue after a StoreFullError. Otherwise each repetition would start their transfers again.
        """
        tasks = {name: asyncio.create_task(operation(link)) for name, link in self.links.items()}

        def detach_pending_tasks() -> None:
            for name, lagging in self._lagging.items():
                if not tasks[name].done() and len(lagging) < MAX_LAGGING_OPERATIONS:
                    lagging.add_task(tasks.pop(name))

        try:
            results = await self._wait_for_majority(tasks)
            detach_pending_tasks()
            return results
        except StoreFullError:
            detach_pending_tasks()
            raise
        finally:
            discard_tasks(tasks.values())

    def _take_turn(self) -> StoreLink | None:
        now = time.monotonic()
        links = [link for link, end in self._demoted_until.items() if end <= now and not link.is_suspected]
        return links[next(self._turns) % len(links)] if links else None

    def _discover_stores(self) -> None:
        """Every store that a client knows may have moved."""
        is_cut_off = all(link.is_suspected for link in self.links.values())
        if is_cut_off and self._config.role is Role.CLIENT and not len(self._discovery):
            self._discovery.add_task(asyncio.create_task(exchange_membership(self._config)))
            self._discovery.add_task(asyncio.create_task(asyncio.sleep(_DISCOVERY_INTERVAL_S)))

    def _may_reply(self, link: StoreLink) -> bool:
        """A store that is only slow is no outage."""
        return link.is_transferring or time.monotonic() - link.served_at < self._outage_timeout_s

    async def _wait_for_majority(self, tasks: dict[str, asyncio.Task[T]]) -> dict[str, T]:
        """Return the results of the first majority of tasks, one per store name. The others keep running.

        Raises BlobUnavailableError if a majority raised it and none succeeded, or else ClusterUnavailableError.
        Its __cause__ is a StoreFullError if a minority raised one.
        """
        pending = {task: name for name, task in tasks.items()}
        results: dict[str, T] = {}
        errors: dict[str, Exception] = {}
        while len(results) < self.majority:
            blob_errors = [error for error in errors.values() if isinstance(error, BlobUnavailableError)]
            if len(blob_errors) >= self.majority and not results:
                raise copy.copy(blob_errors[0])  # The original would form a reference cycle with this frame.
            shortages = [f"{name}: {error}" for name, error in errors.items() if isinstance(error, StoreFullError)]
            if len(tasks) - len(shortages) < self.majority:
                raise StoreFullError(
                    f"not enough space on a majority of stores; delete jobs or free space ({'; '.join(shortages)})"
                )
            if len(pending) + (len(results) or len(blob_errors)) < self.majority:
                cause = next((error for error in errors.values() if isinstance(error, StoreFullError)), None)
                raise _create_outage_error(errors.items()) from cause
            for task in await _wait_for_first(pending, None):
                name = pending.pop(task)
                error = task.exception()  # Raising it here would tie the operation's buffers into a reference cycle.
                if isinstance(error, ForerunError | OSError) and not isinstance(error, InvalidInputError):
                    errors[name] = error
                else:
                    results[name] = task.result()
        return results


async def exchange_membership(config: ClusterConfig) -> None:
    """Relay the membership record to and from the schedulers that answer."""

    async def call_scheduler(member: Member) -> None:
        client = RpcClient(member.address, config.credentials, Role.SCHEDULER)
        with closing(client), suppress(ForerunError):
            await client.call(GetCertificateExpiries(), dict[str, float], _DISCOVERY_INTERVAL_S)

    await asyncio.gather(*map(call_scheduler, config.get_membership().schedulers))


def is_transient(error: BaseException | None) -> bool:
    """Return whether the same request may succeed soon or on another store."""
    is_final = isinstance(error, BlobUnavailableError | StoreFullError)  # A majority has been asked already.
    return isinstance(error, ClusterUnavailableError | InternalError) and not is_final


class OutageTimer:
    def __init__(self) -> None:
        self._started_at = self._failed_at = -math.inf

    def record_failure(self, error: ClusterUnavailableError) -> float:
        """Return the duration of the current outage."""
        previous_failed_at, self._failed_at = self._failed_at, time.monotonic()
        if self._failed_at - previous_failed_at > _MAX_FAILURE_INTERVAL_S:
            self._started_at = self._failed_at
            logger.info("retrying after a failure: %s", error)
        return self._failed_at - self._started_at


async def retry_operation(
    operation: Callable[[], Awaitable[T]],
    timeout_s: float,
    interval_s: float,
    is_retryable: Callable[[ClusterUnavailableError], bool] = lambda error: True,
) -> T:
    """Repeat operation while it raises ClusterUnavailableError, until one outage has lasted timeout_s."""
    timer = OutageTimer()
    while True:
        try:
            return await operation()
        except ClusterUnavailableError as error:
            if not is_retryable(error) or timer.record_failure(error) >= timeout_s:
                raise
        await asyncio.sleep(interval_s)


async def retry_write(timeout_s: float, operation: Callable[[], Awaitable[T]]) -> T:
    """Like retry_operation, but not for a blob that no source supplies. Only an infinite timeout_s waits for space."""

    def is_retryable(error: ClusterUnavailableError) -> bool:
        if isinstance(error, StoreFullError):
            return timeout_s == math.inf
        return is_transient(error) or isinstance(error, MissingUploadError)

    return await retry_operation(operation, timeout_s, STORE_RETRY_INTERVAL_S, is_retryable)


async def _wait_for_first(tasks: Collection[asyncio.Task[T]], timeout_s: float | None) -> set[asyncio.Task[T]]:
    if not tasks:
        return await asyncio.sleep(timeout_s or 0, set())
    return (await asyncio.wait(tasks, timeout=timeout_s, return_when=asyncio.FIRST_COMPLETED))[0]


def _create_outage_error(failures: Iterable[tuple[str, object]]) -> ClusterUnavailableError:
    details = "; ".join(f"{name}: {failure}" for name, failure in failures)
    return ClusterUnavailableError(f"no majority of stores is available ({details})")
