"""The ordering half of a store, as the rest of it sees it."""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import suppress
from typing import NoReturn

from forerun.config import ClusterConfig, EtcdCredentials, NodeConfig
from forerun.errors import ClusterUnavailableError
from forerun.metrics import Sample
from forerun.net.access import READERS
from forerun.net.rpc import RpcServer
from forerun.net.tls import Role
from forerun.sink.pool import StorePool
from forerun.sink.protocol import HasDiskStalled
from forerun.store.etcd.client import EtcdClient, EtcdError, EtcdStatus
from forerun.store.etcd.process import EtcdLauncher, EtcdProgram
from forerun.store.ordering import protocol
from forerun.store.ordering.damage import RecordDamageLog
from forerun.store.ordering.files import RecordFile, StoredCopy
from forerun.store.ordering.membership import EtcdMembership
from forerun.store.ordering.planner import StartPlanner
from forerun.store.ordering.replication import CommandExecutor, ReplicatedRecords
from forerun.store.ordering.reports import ReportExchange
from forerun.store.ordering.startup import MemberReport
from forerun.store.ordering.supervisor import Service, Supervisor
from forerun.store.ordering.table import Snapshot
from forerun.store.ordering.transfer import SnapshotServer
from forerun.store.ordering.watchdog import DiskWatchdog
from forerun.store.ordering.writer import RecordWriter

LegacyLoader = Callable[[EtcdLauncher, EtcdClient, ReportExchange], Awaitable[StoredCopy]]

_ETCD_STATUS_TIMEOUT_S = 0.5


class OrderingService:
    def __init__(
        self,
        config: ClusterConfig,
        node: NodeConfig,
        program: EtcdProgram,
        credentials: EtcdCredentials,
        execute: CommandExecutor,
        load_legacy_copy: LegacyLoader,
    ) -> None:
        store = config.get_member(node.name)
        # Positions do not share connections with blobs, and quorum probes do not queue behind commands.
        pool = self._pool = StorePool(config)
        self._command_etcd = EtcdClient(store.etcd_client_port, credentials)
        etcd = self._etcd = EtcdClient(store.etcd_client_port, credentials)
        launcher = EtcdLauncher(program, store, node.listen_host, credentials)
        file, watchdog = RecordFile(node.data_dir), DiskWatchdog(node.data_dir)
        self._watchdog = watchdog
        exchange = self.exchange = ReportExchange(node.name, node.bootstrap, program.minor_version, pool, watchdog)
        self.damage_log = RecordDamageLog()
        self._writer = RecordWriter(file, self.damage_log, watchdog)
        self.records = ReplicatedRecords(node.name, self._command_etcd, pool, self._writer, self.damage_log, execute)
        self._membership = EtcdMembership(config, node.name, etcd, pool, exchange.collect_reports)
        self._planner = StartPlanner(
            store, file, watchdog, pool, exchange, self.damage_log, lambda: load_legacy_copy(launcher, etcd, exchange)
        )
        self._supervisor = Supervisor(
            node.name, launcher, etcd, pool, exchange, self._planner, self._membership, self.records, watchdog
        )

    @property
    def has_majority(self) -> bool:
        return self._supervisor.has_majority

    @property
    def is_late(self) -> bool:
        return self._supervisor.is_late

    def get_contact_start_time(self) -> float:
        return self._supervisor.get_contact_start_time()

    def describe_disk_problem(self) -> str:
        """Return why this store's own copy cannot be flushed, or an empty string."""
        return self._writer.describe_problem()

    async def run_member(self, serve: Service) -> NoReturn:
        async def finish_upgrade_and_serve() -> NoReturn:
            await self._planner.retire_legacy_copy(self.records.take_snapshot(self.exchange.report.generation).head)
            await serve()

        await self._supervisor.run_member(finish_upgrade_and_serve)

    async def inspect_copy(self) -> tuple[MemberReport, Snapshot | None]:
        """See StartPlanner.inspect_copy. Raises ClusterUnavailableError if the disk hangs."""
        if stall := self._watchdog.describe_stall():
            raise ClusterUnavailableError(stall)
        return await self._planner.inspect_copy()

    async def close(self) -> None:
        self._pool.close()
        await self._command_etcd.close()
        await self._etcd.close()

    async def get_etcd_status(self) -> EtcdStatus | None:
        with suppress(EtcdError, TimeoutError):
            async with asyncio.timeout(_ETCD_STATUS_TIMEOUT_S):
                return await self._etcd.get_status()
        return None

    def get_samples(self) -> list[Sample]:
        return [
            Sample("store_etcd_starts_total", "Starts of the etcd member.", self._supervisor.start_count),
            Sample("store_record_damage_total", "Damage found in this store's records.", self.damage_log.count),
        ]

    def register_handlers(self, server: RpcServer) -> None:
        register, records, membership, stores = server.register, self.records, self._membership, {Role.STORE}
        register(protocol.WatchFlushedPosition, lambda request: records.watch_flushed_position(request.known), stores)
        register(protocol.GetAppliedRevision, lambda request: records.get_applied_revision(request.generation), stores)
        register(protocol.GetDurableRevision, records.get_durable_revision, stores)
        register(protocol.GetLoadingRevision, lambda _: records.loading_revision, stores)
        register(protocol.ReadSnapshot, SnapshotServer(self._take_snapshot).read_chunk, stores)
        register(protocol.GetMemberReport, lambda _: self.exchange.get_own_report(), stores)
        register(protocol.GetProcessId, lambda _: self.exchange.process_id, stores)
        register(protocol.AdmitMember, lambda each: membership.admit_member(each.name, each.process_id), stores)
        register(protocol.PromoteMember, lambda request: membership.promote_member(request.member_id), stores)
        register(protocol.YieldLeadership, lambda _: membership.yield_leadership(), stores)
        register(HasDiskStalled, lambda _: self._watchdog.has_recent_stall(), READERS)

    def _take_snapshot(self, generation: int | None) -> Snapshot:
        return self._planner.get_stopped_snapshot() if generation is None else self.records.take_snapshot(generation)
