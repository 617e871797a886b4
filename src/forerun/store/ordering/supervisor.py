"""Keeps a store's etcd member running, and its records following that member."""

import asyncio
import math
import time
from collections.abc import Awaitable, Callable, Coroutine
from contextlib import ExitStack, suppress
from typing import Any, NoReturn, TypeVar

from forerun.blobs.files import DiskFullError
from forerun.concurrency import run_until_first
from forerun.errors import ClusterUnavailableError
from forerun.net.rpc import InternalError
from forerun.sink.pool import StoreLink, StorePool
from forerun.store.etcd.client import REQUEST_TIMEOUT_S, EtcdClient, EtcdError
from forerun.store.etcd.process import EtcdLauncher
from forerun.store.ordering import startup
from forerun.store.ordering.membership import EtcdMembership
from forerun.store.ordering.planner import StartPlan, StartPlanner
from forerun.store.ordering.protocol import PromoteMember, YieldLeadership
from forerun.store.ordering.replication import FLUSH_TIMEOUT_S, ReplicatedRecords
from forerun.store.ordering.reports import POLL_INTERVAL_S, ReportExchange
from forerun.store.ordering.watchdog import DiskWatchdog

T = TypeVar("T")
Service = Callable[[], Coroutine[Any, Any, NoReturn]]

_ETCD_PROBE_INTERVAL_S = 0.25
_PROBE_TIMEOUT_S = 0.4
_MAX_PROBE_DELAY_S = 1.5
_DELAY_DECAY = 0.75
_MAX_LEADERLESS_PROBES = 3  # They outlast an election, which is no loss of the quorum.
_MAJORITY_PROBE_TIMEOUT_S = 3.0
_MAX_RESTART_DELAY_S = 5.0
_MIN_FAILURE_DELAY_S = 0.6  # Longer than the other stores' polls, so that one of them can become the learner.
_JOIN_TIMEOUT_S = 60.0
_ETCD_STALL_TIMEOUT_S = 0.3


class Supervisor:
    def __init__(
        self,
        name: str,
        launcher: EtcdLauncher,
        etcd: EtcdClient,
        pool: StorePool,
        exchange: ReportExchange,
        planner: StartPlanner,
        membership: EtcdMembership,
        records: ReplicatedRecords,
        watchdog: DiskWatchdog,
    ) -> None:
        self.start_count = 0
        self.has_majority = False  # The last probe reached etcd's quorum, and a majority of the configured stores.
        self._name = name
        self._launcher = launcher
        self._etcd = etcd
        self._pool = pool
        self._exchange = exchange
        self._planner = planner
        self._membership = membership
        self._records = records
        self._watchdog = watchdog
        self._contact_started_at = self._last_contact_at = -math.inf
        self._probe_delay_s = 0.0  # A decaying maximum.
        self._probed_at = math.inf  # When the probe in progress began.
        self._late_delay_s = _PROBE_TIMEOUT_S
        self._unflushed_revision = 0  # The oldest that a probe has seen applied, and not yet durable.
        self._flushed_at = -math.inf  # When a probe last saw that become durable.

    @property
    def is_late(self) -> bool:
        """Whether etcd takes much longer than it recently did, so that a caller should also try another store.

        A store whose entries are still being ordered is only busy. A second request would add to every store's load.
        """
        return time.monotonic() > max(self._probed_at, self._records.ordered_at) + self._late_delay_s

    def get_contact_start_time(self) -> float:
        """Return the time.monotonic() since which this store has been neither cut off from a majority nor paused."""
        now = time.monotonic()
        return now if now - self._last_contact_at > _MAJORITY_PROBE_TIMEOUT_S else self._contact_started_at

    async def run_member(self, serve: Service) -> NoReturn:
        """Keep the member running. serve runs from its first contact with a majority of stores until it stops."""
        while True:
            try:
                reason = await self._run_member_once(serve)
            except (ClusterUnavailableError, DiskFullError, InternalError, OSError) as error:
                reason = f"the etcd member failed: {error}"
            self._mark_stopped()
            self._exchange.set_wait_reason(reason)
            failure_count = self._exchange.report.failure_count
            if failure_count.bit_count() == 1:  # Ever more rarely, in case the fault is this store's own.
                calls = (
                    link.client.call(YieldLeadership(), None, _PROBE_TIMEOUT_S) for link in self._pool.links.values()
                )
                await asyncio.gather(*calls, return_exceptions=True)
            delay_s = min(_MIN_FAILURE_DELAY_S * (failure_count - 1), _MAX_RESTART_DELAY_S)
            await asyncio.sleep(max(delay_s, POLL_INTERVAL_S))

    async def _run_member_once(self, serve: Service) -> str:
        """Start the member, and return the reason why it stopped."""
        plan = await self._planner.plan_start()
        self.start_count += 1

        async def promote_and_operate() -> str | None:
            if plan.admitting_store and await self._promote_learner(plan.admitting_store, plan.learner_id):
                # etcd serves once it has applied an entry of its own. If the leader's snapshot covers that entry, it
                # waits for 6 s, which restarting its process avoids.
                try:
                    async with asyncio.timeout(_ETCD_STALL_TIMEOUT_S):
                        await self._retry_join_step(self._etcd.get_status, None)
                except TimeoutError:
                    return None
            return await self._operate_member(plan, serve)

        reason = await self._run_etcd(plan, promote_and_operate)
        return reason or await self._run_etcd(plan, lambda: self._operate_member(plan, serve))

    async def _run_etcd(self, plan: StartPlan, operate: Callable[[], Awaitable[T]]) -> T:
        async def operate_and_watch_exit() -> T:
            try:
                return await operate()
            finally:  # Even SIGKILL does not end a process that waits for its disk.
                stack.enter_context(self._watchdog.watch_operation())

        with ExitStack() as stack:
            return await self._launcher.run_etcd(plan.flags, operate_and_watch_exit)

    async def _promote_learner(self, admitting_store: StoreLink, learner_id: int) -> bool:
        """Return whether the member may have received a snapshot."""
        request = PromoteMember(learner_id)
        return bool(await self._retry_join_step(lambda: admitting_store.call(request, bool), admitting_store))

    async def _retry_join_step(self, step: Callable[[], Awaitable[T]], admitting_store: StoreLink | None) -> T:
        deadline = time.monotonic() + _JOIN_TIMEOUT_S
        while True:
            try:
                return await step()
            except EtcdError:
                reports = await self._exchange.collect_reports([admitting_store.name] if admitting_store else [])
                generation = self._exchange.report.generation
                if time.monotonic() > deadline or not all(startup.is_active(x, generation) for x in reports.values()):
                    raise
            await asyncio.sleep(POLL_INTERVAL_S)

    async def _operate_member(self, plan: StartPlan, serve: Service) -> str:
        await self._retry_join_step(self._etcd.probe_quorum, plan.admitting_store)
        self._exchange.update_report(phase="running")
        majority_reached = asyncio.Event()

        async def serve_with_majority() -> NoReturn:
            await majority_reached.wait()
            self._exchange.update_report(failure_count=0, may_bootstrap=False)
            await serve()

        async def monitor_and_report_stop() -> str:
            try:
                return await self._monitor_member(majority_reached)
            finally:  # At once, because cancelling the other two waits for the disk.
                self._mark_stopped()

        return await run_until_first(
            self._records.follow_generation(self._exchange.report.generation, plan.snapshot),
            monitor_and_report_stop(),
            serve_with_majority(),
        )

    async def _monitor_member(self, majority_reached: asyncio.Event) -> str:
        """Probe the member until it should stop."""
        exchange, stalled_s = self._exchange, 0.0
        voters = await self._list_voters()
        while True:
            probed_at = time.monotonic()
            had_majority = self.has_majority
            self.has_majority = await self._probe_quorum() and await self._probe_majority()
            if has_flushed := not self._records.last_error:
                exchange.update_report(is_current=True)
            if self.has_majority:
                self._contact_started_at, self._last_contact_at = self.get_contact_start_time(), time.monotonic()
                exchange.chosen_head = None
                if majority_reached.is_set() and not had_majority:
                    exchange.excluded_stores.clear()  # The outage has ended without a cold start.
                if has_flushed:
                    majority_reached.set()
                exchange.set_wait_reason("reached a majority of stores")
                stalled_s = 0
            else:
                if had_majority:
                    exchange.set_wait_reason("lost contact with a majority of stores")
                with suppress(EtcdError):
                    voters = await self._list_voters()
                reports = await exchange.collect_reports()
                if not startup.can_restart(self._name, reports, exchange.excluded_stores):
                    stalled_s = 0
                if startup.should_stop(self._name, reports, exchange.excluded_stores, voters, stalled_s):
                    return "stopped the etcd member, which cannot regain a quorum"
                exchange.set_wait_reason(startup.describe_stall(self._name, reports))
            await asyncio.sleep(_ETCD_PROBE_INTERVAL_S if majority_reached.is_set() else POLL_INTERVAL_S)
            # The limit keeps a pause of this process from counting as a stall.
            stalled_s += min(time.monotonic() - probed_at, _MAJORITY_PROBE_TIMEOUT_S)

    async def _probe_quorum(self) -> bool:
        """Return whether etcd commits and this store follows it. A late reply counts while etcd has a leader."""

        async def pass_entry() -> None:
            await self._records.wait_for_entry(await self._etcd.probe_quorum())
            self._probe_delay_s = max(time.monotonic() - started_at, _DELAY_DECAY * self._probe_delay_s)

        async def watch_leader() -> NoReturn:
            leaderless_count = 0
            while leaderless_count < _MAX_LEADERLESS_PROBES:
                await asyncio.sleep(_PROBE_TIMEOUT_S)
                leaderless_count = 0 if (await self._etcd.get_status()).leader else leaderless_count + 1
            raise EtcdError("etcd has no leader")

        has_quorum, started_at = False, time.monotonic()
        self._probed_at = started_at
        self._late_delay_s = min(max(2 * self._probe_delay_s, _PROBE_TIMEOUT_S), _MAX_PROBE_DELAY_S)
        try:
            async with asyncio.timeout(REQUEST_TIMEOUT_S):
                await run_until_first(pass_entry(), watch_leader())
            has_quorum = True
        except TimeoutError:  # The probe may be queued behind commands.
            has_quorum = self._records.applied_at > started_at + _PROBE_TIMEOUT_S
        except EtcdError:
            pass
        finally:
            self._probed_at = math.inf
        self._exchange.update_report(has_quorum=has_quorum)
        return has_quorum

    async def _probe_majority(self) -> bool:
        """Return whether a majority of stores answers, and flushes what it has applied within FLUSH_TIMEOUT_S."""
        with suppress(ClusterUnavailableError, TimeoutError):
            async with asyncio.timeout(_MAJORITY_PROBE_TIMEOUT_S):
                revision = await self._records.fetch_applied_revision()
            self._unflushed_revision = self._unflushed_revision or revision
            if await self._records.wait_until_durable(self._unflushed_revision, _PROBE_TIMEOUT_S):
                self._unflushed_revision, self._flushed_at = 0, time.monotonic()
            return time.monotonic() - self._flushed_at < FLUSH_TIMEOUT_S
        return False

    async def _list_voters(self) -> list[str]:
        return [name for name, member in (await self._membership.list_members()).items() if not member.is_learner]

    def _mark_stopped(self) -> None:
        self.has_majority, self._unflushed_revision, self._flushed_at = False, 0, -math.inf
        self._exchange.set_report(startup.apply_stop(self._exchange.report))
