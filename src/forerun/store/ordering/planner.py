"""Carries out the decisions of startup.py for a stopped member, up to the point where etcd can be started."""

import asyncio
import logging
import secrets
import time
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass
from pathlib import Path

from forerun.blobs.files import DiskFullError
from forerun.blocking import run_blocking
from forerun.config import Member
from forerun.errors import ClusterUnavailableError
from forerun.sink.pool import StoreLink, StorePool
from forerun.store.etcd.client import EtcdMember
from forerun.store.etcd.directories import MemberDirectories
from forerun.store.etcd.process import get_peer_url
from forerun.store.ordering import startup
from forerun.store.ordering.damage import RecordDamageLog
from forerun.store.ordering.files import RecordFile, StoredCopy, read_promise, write_promise
from forerun.store.ordering.position import Head
from forerun.store.ordering.protocol import AdmitMember
from forerun.store.ordering.reports import POLL_INTERVAL_S, ReportExchange
from forerun.store.ordering.startup import Join, Reports, StartGeneration, Support, Wait
from forerun.store.ordering.table import Snapshot
from forerun.store.ordering.transfer import fetch_snapshot

logger = logging.getLogger(__name__)

_MAX_POLL_INTERVAL_S = 0.5


@dataclass(frozen=True)
class StartPlan:
    flags: dict[str, object]
    snapshot: Snapshot | None = None  # Of the proposer: the start of the generation.
    admitting_store: StoreLink | None = None  # Of any other store: the store that added its member as a learner.
    learner_id: int = 0


class StartPlanner:
    def __init__(
        self,
        store: Member,
        data_dir: Path,
        pool: StorePool,
        exchange: ReportExchange,
        damage_log: RecordDamageLog,
        load_legacy_copy: Callable[[], Awaitable[StoredCopy]],
    ) -> None:
        self._store = store
        self._data_dir = data_dir
        self._pool = pool
        self._exchange = exchange
        self._damage_log = damage_log
        self._load_legacy_copy = load_legacy_copy
        self._file = RecordFile(data_dir)
        self._directories = MemberDirectories(data_dir)
        self._snapshot: Snapshot | None = None  # From the disk, while the member is stopped.

    def get_stopped_snapshot(self) -> Snapshot:
        if self._snapshot is None:
            raise ClusterUnavailableError(f"{self._store.name} is not stopped, or holds no records")
        return self._snapshot

    async def plan_start(self) -> StartPlan:
        await self._inspect_disk()
        previous_reports: Reports = {}
        try:
            while True:
                reports = await self._exchange.collect_reports()
                if plan := await self._take_step(reports):
                    return plan
                if reports != previous_reports:
                    previous_reports, changed_at = reports, time.monotonic()
                await asyncio.sleep(min(POLL_INTERVAL_S * (1 + time.monotonic() - changed_at), _MAX_POLL_INTERVAL_S))
        finally:
            self._snapshot = None

    async def _inspect_disk(self) -> None:
        copy = await run_blocking(self._file.load_copy)
        if copy == StoredCopy():
            copy = await self._load_legacy_copy()
        self._snapshot = copy.snapshot
        head = copy.snapshot.head if copy.snapshot else None
        self._damage_log.record_loaded_revisions(head.position.revision if head else 0, copy.peer_revisions)
        if copy.damage:
            self._damage_log.record_damage(copy.damage)
        promised_generation = await run_blocking(read_promise, self._data_dir)
        is_damaged = bool(copy.damage) and not copy.may_be_torn
        self._exchange.update_report(legacy_log=copy.legacy_log)
        self._exchange.set_report(
            startup.apply_inspection(self._exchange.report, head, is_damaged, promised_generation)
        )

    async def _take_step(self, reports: Reports) -> StartPlan | None:
        exchange, stopped_report = self._exchange, self._exchange.report
        decision = startup.decide_start(self._store.name, reports, exchange.excluded_stores)
        exchange.set_report(startup.apply_decision(stopped_report, decision, _create_id()))
        match decision:
            case Join(_, serving_stores):
                try:
                    return await self._plan_join(self._pool.links[secrets.choice(serving_stores)])
                except (ClusterUnavailableError, DiskFullError) as error:
                    exchange.set_report(stopped_report)
                    exchange.set_wait_reason(f"cannot join the cluster yet: {error}")
            case StartGeneration():
                return await self._plan_generation(decision)
            case Support(generation):
                try:
                    await run_blocking(write_promise, self._data_dir, generation)
                    exchange.update_report(promised_generation=generation)
                except OSError as error:
                    exchange.set_wait_reason(f"cannot promise generation {generation}: {error}")
            case Wait(reason):
                exchange.set_wait_reason(reason)
        return None

    async def _plan_generation(self, decision: StartGeneration) -> StartPlan:
        origin = f"from the records of {decision.source}" if decision.head else "of a new cluster"
        self._exchange.set_wait_reason(f"starting generation {decision.generation} {origin}")
        if decision.head is None:
            snapshot = Snapshot(Head(_create_id()))
        elif decision.source == self._store.name:
            snapshot = self.get_stopped_snapshot()
        else:
            snapshot = await fetch_snapshot(self._pool.links[decision.source], self._store.name, None)
            if snapshot.head != decision.head:
                raise ClusterUnavailableError(f"the records of {decision.source} have changed")
        # Revisions grow without the clock. It keeps a new sink, or one that lost most disks, from reusing job keys.
        snapshot = Snapshot(
            snapshot.head.start_generation(decision.generation, time.time_ns() // 1000), snapshot.tables
        )
        directory = await run_blocking(self._directories.allocate_directory)
        await run_blocking(self._file.write_snapshot, snapshot)
        self._exchange.update_report(sink_id=snapshot.head.sink_id)
        flags = self._build_flags(directory, "new", []) | {"initial-cluster-token": secrets.token_hex(16)}
        return StartPlan(flags, snapshot)

    async def _plan_join(self, admitting_store: StoreLink) -> StartPlan:
        directory = await run_blocking(self._directories.allocate_directory)
        members: list[EtcdMember] = await admitting_store.call(AdmitMember(self._store.name), list[EtcdMember])
        self._exchange.set_wait_reason(f"joining the cluster through {admitting_store.name}")
        (learner,) = (member for member in members if get_peer_url(self._store) in member.peer_urls)
        members.remove(learner)
        return StartPlan(self._build_flags(directory, "existing", members), None, admitting_store, learner.id)

    def _build_flags(self, directory: Path, state: str, others: Sequence[EtcdMember]) -> dict[str, object]:
        urls = [f"{self._store.name}={get_peer_url(self._store)}"]
        urls += [f"{member.name or member.id}={member.peer_urls[0]}" for member in others]
        return {"data-dir": directory, "initial-cluster-state": state, "initial-cluster": ",".join(urls)}


def _create_id() -> int:
    return secrets.randbits(62) + 1
