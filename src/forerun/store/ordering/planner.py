"""Carries out the decisions of startup.py for a stopped member, up to the point where etcd can be started."""

import asyncio
import logging
import secrets
import time
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass
from pathlib import Path

from msgspec.structs import replace

from forerun.blobs.files import DiskFullError
from forerun.errors import ClusterUnavailableError
from forerun.net.membership import Member
from forerun.sink.pool import StoreLink, StorePool
from forerun.store.etcd.client import EtcdMember
from forerun.store.etcd.directories import MemberDirectories
from forerun.store.etcd.process import get_peer_url
from forerun.store.ordering import startup
from forerun.store.ordering.branches import list_tips
from forerun.store.ordering.damage import RecordDamageLog
from forerun.store.ordering.files import RecordFile, StoredCopy, read_promise, write_promise
from forerun.store.ordering.position import Head
from forerun.store.ordering.protocol import AdmitMember
from forerun.store.ordering.reports import POLL_INTERVAL_S, ReportExchange
from forerun.store.ordering.startup import Join, MemberReport, Reports, StartGeneration, Support, Wait
from forerun.store.ordering.table import Snapshot
from forerun.store.ordering.transfer import fetch_snapshot
from forerun.store.ordering.watchdog import DiskWatchdog
from forerun.store.set_aside import set_copy_aside

logger = logging.getLogger(__name__)

_MAX_POLL_INTERVAL_S = 0.5

_Stamp = tuple[int, ...]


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
        file: RecordFile,
        watchdog: DiskWatchdog,
        pool: StorePool,
        exchange: ReportExchange,
        damage_log: RecordDamageLog,
        load_legacy_copy: Callable[[], Awaitable[StoredCopy]],
    ) -> None:
        self._store = store
        self._data_dir = file.path.parent
        self._pool = pool
        self._exchange = exchange
        self._damage_log = damage_log
        self._load_legacy_copy = load_legacy_copy
        self._file = file
        self._access_disk = watchdog.run_operation
        self._directories = MemberDirectories(self._data_dir)
        self._snapshot: Snapshot | None = None  # From the disk, while the member is stopped.
        self._legacy_snapshot: Snapshot | None = None  # Until its directories are retired.
        self._inspected_stamps: list[_Stamp] = []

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
                if await self._has_disk_changed():
                    self._exchange.chosen_head = None  # The operator chose it among other copies.
                    raise ClusterUnavailableError(f"the records in {self._data_dir} changed after their inspection")
                if plan := await self._take_step(reports, reports == previous_reports):
                    return plan
                if reports != previous_reports:
                    previous_reports, changed_at = reports, time.monotonic()
                await asyncio.sleep(min(POLL_INTERVAL_S * (1 + time.monotonic() - changed_at), _MAX_POLL_INTERVAL_S))
        finally:
            self._snapshot = None

    async def inspect_copy(self) -> tuple[MemberReport, Snapshot | None]:
        """Return the report and the records with which this store would take part in a cold start."""
        while await self._has_disk_changed() or self._exchange.report.phase == "inspecting":
            await asyncio.sleep(POLL_INTERVAL_S)
        if self._exchange.report.phase in ("stopped", "proposing"):
            return self._exchange.report, self._snapshot
        try:
            copy = await self._access_disk(self._file.load_copy)
        except OSError as error:
            raise ClusterUnavailableError(f"cannot read {self._file.path}: {error.strerror}") from error
        return self._build_report(copy, 0), copy.snapshot

    async def retire_legacy_copy(self, successor: Head) -> None:
        """Move the legacy directories out of use. A majority has flushed successor."""
        if (snapshot := self._legacy_snapshot) and not successor.contains_changes(snapshot.head):
            await self._access_disk(
                set_copy_aside,
                self._data_dir,
                snapshot.head.position,
                lambda directory: RecordFile(directory).write_snapshot(snapshot),
            )
        await self._access_disk(self._directories.retire_legacy_directories)
        self._legacy_snapshot = None

    def _read_stamps(self) -> list[_Stamp]:
        legacy_stamps = [_read_stamp(path)[:2] for path in self._directories.list_legacy_directories()]
        return [_read_stamp(self._file.path), *legacy_stamps]

    async def _has_disk_changed(self) -> bool:
        """Return whether the report of a stopped member describes other files than data_dir has now."""
        stamps = await self._access_disk(self._read_stamps)
        return self._exchange.report.phase in ("stopped", "proposing") and stamps != self._inspected_stamps

    async def _inspect_disk(self) -> None:
        self._inspected_stamps = await self._access_disk(self._read_stamps)
        copy = await self._access_disk(self._file.load_copy)
        # The earlier release may have run again after an interrupted upgrade.
        legacy_copy = await self._load_legacy_copy()
        self._legacy_snapshot = legacy_copy.snapshot
        heads = list(filter(None, [copy.head, legacy_copy.head]))
        if copy == StoredCopy() or (not copy.is_damaged and list_tips(heads) == [legacy_copy.head]):
            copy = legacy_copy
        self._damage_log.record_loaded_revisions(copy.head.position.revision if copy.head else 0, copy.peer_revisions)
        if copy.damage:
            self._damage_log.record_damage(copy.damage)
        promise = await self._access_disk(read_promise, self._data_dir)
        self._snapshot = copy.snapshot
        self._exchange.set_report(self._build_report(copy, max([promise, *(x.position.generation for x in heads)])))

    def _build_report(self, copy: StoredCopy, promise: int) -> MemberReport:
        report = replace(self._exchange.report, legacy_log=copy.legacy_log)
        return startup.apply_inspection(report, copy.head, copy.is_damaged, promise, self._file.is_current(copy.head))

    async def _take_step(self, reports: Reports, are_reports_stable: bool) -> StartPlan | None:
        exchange, stopped_report = self._exchange, self._exchange.report
        decision = startup.decide_start(self._store.name, reports, exchange.excluded_stores, exchange.chosen_head)
        if isinstance(decision, StartGeneration) and not are_reports_stable:
            return None  # Only two equal collections show that the stores supported the proposal at one instant.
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
                    await self._access_disk(write_promise, self._data_dir, generation)
                    exchange.set_report(startup.apply_promise(exchange.report, generation))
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
            snapshot.head.start_generation(decision.generation, _create_id(), time.time_ns() // 1000), snapshot.tables
        )
        directory = await self._access_disk(self._directories.allocate_directory)
        await self._access_disk(self._file.write_snapshot, snapshot)
        self._exchange.update_report(sink_id=snapshot.head.sink_id)
        flags = self._build_flags(directory, "new", []) | {"initial-cluster-token": secrets.token_hex(16)}
        return StartPlan(flags, snapshot)

    async def _plan_join(self, admitting_store: StoreLink) -> StartPlan:
        directory = await self._access_disk(self._directories.allocate_directory)
        request = AdmitMember(self._store.name, self._exchange.process_id)
        members: list[EtcdMember] = await admitting_store.call(request, list[EtcdMember])
        self._exchange.set_wait_reason(f"joining the cluster through {admitting_store.name}")
        (learner,) = (member for member in members if get_peer_url(self._store) in member.peer_urls)
        members.remove(learner)
        return StartPlan(self._build_flags(directory, "existing", members), None, admitting_store, learner.id)

    def _build_flags(self, directory: Path, state: str, others: Sequence[EtcdMember]) -> dict[str, object]:
        urls = [f"{self._store.name}={get_peer_url(self._store)}"]
        urls += [f"{member.name or member.id}={member.peer_urls[0]}" for member in others]
        return {"data-dir": directory, "initial-cluster-state": state, "initial-cluster": ",".join(urls)}


def _read_stamp(path: Path) -> _Stamp:
    try:
        status = path.stat()
    except OSError:
        return ()
    return status.st_dev, status.st_ino, status.st_size, status.st_mtime_ns


def _create_id() -> int:
    return secrets.randbits(62) + 1
