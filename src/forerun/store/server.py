"""The store node: connects its parts and decides which role may send which request."""

import asyncio
import shutil
import time
from collections.abc import Callable, Collection
from contextlib import AsyncExitStack, suppress
from typing import NoReturn, TypeVar

from msgspec import Struct

from forerun.config import ClusterConfig, NodeConfig
from forerun.errors import ClusterUnavailableError, InvalidInputError
from forerun.metrics import Sample, serve_metrics
from forerun.net.listener import Listener
from forerun.net.rpc import RpcServer
from forerun.net.tls import Role
from forerun.sink import protocol
from forerun.sink.heartbeats import AgedHeartbeats, HeartbeatTable
from forerun.sink.pool import StorePool
from forerun.sink.records import StoreState, StoreStatus
from forerun.sink.tasks import run_until_first
from forerun.store.assignments import AssignmentMirror
from forerun.store.blob_service import BlobService
from forerun.store.coordinator import Coordinator
from forerun.store.etcd.client import EtcdClient, EtcdError
from forerun.store.etcd.supervisor import Supervisor
from forerun.store.metadata import Metadata

RequestT = TypeVar("RequestT", bound=Struct)

_CLIENTS = {Role.CLIENT}
_SCHEDULERS = {Role.SCHEDULER}
_STORES = {Role.STORE}
_SINK_USERS = _CLIENTS | _SCHEDULERS
_ETCD_STATUS_TIMEOUT_S = 0.5


async def run_store(config: ClusterConfig, node: NodeConfig) -> None:
    """Run a store until cancelled."""
    if config.etcd_credentials is None:
        raise InvalidInputError(f"a store needs the configuration file of role {Role.STORE}, not {config.role}")
    async with AsyncExitStack() as stack:
        # The supervisor has its own client, so that its quorum probes do not queue behind requests.
        port = config.get_member(node.name).etcd_client_port
        etcd, supervisor_etcd = EtcdClient(port, config.etcd_credentials), EtcdClient(port, config.etcd_credentials)
        stack.push_async_callback(etcd.close)
        stack.push_async_callback(supervisor_etcd.close)
        pool = StorePool(config)
        stack.callback(pool.close)
        supervisor = Supervisor(config, node, config.etcd_credentials, supervisor_etcd, pool)
        store = _Store(config, node, etcd, pool, supervisor)
        stack.callback(store.close)
        stack.callback(Listener(node.listen_address, config.credentials, store.server.get_acceptors()).close)
        await stack.enter_async_context(serve_metrics(node.metrics_address, config.credentials, store.get_samples))
        await supervisor.run_member(store.serve_requests)


class _Store:
    def __init__(
        self, config: ClusterConfig, node: NodeConfig, etcd: EtcdClient, pool: StorePool, supervisor: Supervisor
    ) -> None:
        self.server = RpcServer()
        self._node = node
        self._etcd = etcd
        self._supervisor = supervisor
        self._metadata = Metadata(etcd)
        self._blobs = BlobService(config, node, pool, self._metadata, supervisor.excluded_stores)
        self._coordinator = Coordinator(self._blobs, self._metadata)
        self._mirror = AssignmentMirror(etcd, self._blobs.release_pin, self._blobs.request_collection)
        self._heartbeats = HeartbeatTable()
        self._is_serving = False
        self._blobs.register_handlers(self.server)
        self._register_node_handlers()
        self._register_sink_handlers()

    def close(self) -> None:
        self.server.close()
        self._blobs.close()

    async def serve_requests(self) -> NoReturn:
        self._is_serving = True
        try:
            await run_until_first(self._mirror.follow_changes(), self._blobs.run_maintenance())
        finally:
            self._is_serving = False

    def get_samples(self) -> list[Sample]:
        coordinator = self._coordinator
        return [
            Sample("store_ready", "1 if the store acknowledges writes.", self._is_ready()),
            Sample("store_etcd_starts_total", "Starts of the etcd member.", self._supervisor.start_count),
            Sample("store_free_bytes", "Free space under data_dir.", shutil.disk_usage(self._node.data_dir).free),
            Sample("store_appends_total", "Commits that this store coordinated.", coordinator.append_count),
            Sample("store_append_seconds_total", "Total duration of those commits.", coordinator.append_seconds),
            Sample("store_fenced_appends_total", "Commits refused for an old epoch or run.", coordinator.fenced_count),
            *self._blobs.get_samples(),
        ]

    def _register_node_handlers(self) -> None:
        """Register the requests that a store answers in every state."""
        register, supervisor = self.server.register, self._supervisor
        register(protocol.ProbeStore, lambda _: self._is_ready(), set(Role))
        register(protocol.GetStoreStatus, lambda _: self._get_status(), _SINK_USERS)
        register(protocol.ExcludeStores, self._exclude_stores, _CLIENTS)
        register(protocol.GetMemberReport, lambda _: supervisor.report, _STORES)
        register(protocol.AdmitMember, lambda request: supervisor.admit_member(request.name), _STORES)
        register(protocol.PromoteMember, lambda request: self._etcd.promote_member(request.member_id), _STORES)

    def _register_sink_handlers(self) -> None:
        register, metadata, coordinator = self._register_sink_handler, self._metadata, self._coordinator
        register(protocol.ListJobs, lambda _: metadata.list_jobs(), _SINK_USERS)
        register(protocol.GetJob, self._get_job, _SINK_USERS)
        register(protocol.ReadLogs, self._read_logs, _SINK_USERS)
        register(protocol.PrepareSubmission, lambda request: metadata.prepare_submission(request.job_id), _CLIENTS)
        register(protocol.SubmitJob, coordinator.submit_job, _CLIENTS)
        register(protocol.CancelJob, lambda request: metadata.cancel_job(request.job), _CLIENTS)
        register(protocol.RetryJob, lambda request: metadata.retry_job(request.job), _CLIENTS)
        register(protocol.DeleteJob, lambda request: metadata.delete_job(request.job), _CLIENTS)
        register(protocol.ExchangeHeartbeat, self._exchange_heartbeat, _SCHEDULERS)
        register(protocol.AppendBatch, coordinator.append_batch, _SCHEDULERS)
        register(
            protocol.WatchAssignments,
            lambda request: self._mirror.wait_for_assignments(request.known_revision),
            _SCHEDULERS,
        )
        register(
            protocol.ClaimPartition,
            lambda request: metadata.claim_partition(request.job, request.partition, request.ownership),
            _SCHEDULERS,
        )

    def _register_sink_handler(
        self, request_type: type[RequestT], handler: Callable[[RequestT], object], roles: Collection[Role]
    ) -> None:
        """Register a request that the store refuses until it has caught up."""

        def handle_request(request: RequestT) -> object:
            if not self._blobs.has_caught_up:
                raise ClusterUnavailableError(self._get_state()[1])
            return handler(request)

        self.server.register(request_type, handle_request, roles)

    def _get_state(self) -> tuple[StoreState, str]:
        if not self._is_serving:
            return "waiting", self._supervisor.wait_reason
        if not self._supervisor.report.has_quorum:
            return "no quorum", self._supervisor.wait_reason
        if problem := self._blobs.describe_problem():
            return "catching up", problem
        return "ready", ""

    def _is_ready(self) -> bool:
        return self._get_state()[0] == "ready"

    async def _get_status(self) -> StoreStatus:
        is_leader, etcd_bytes = False, 0
        if self._is_serving:
            with suppress(EtcdError, TimeoutError):
                async with asyncio.timeout(_ETCD_STATUS_TIMEOUT_S):
                    status = await self._etcd.get_status()
                is_leader, etcd_bytes = status.leader == status.header.member_id, status.database_bytes
        return StoreStatus(self._node.name, self._node.address, *self._get_state(), is_leader, etcd_bytes)

    def _exclude_stores(self, request: protocol.ExcludeStores) -> None:
        if not self._is_ready():  # The override applies to the present outage only.
            self._supervisor.excluded_stores.update(request.names)

    async def _get_job(self, request: protocol.GetJob) -> protocol.JobProgress:
        job, summaries = await self._metadata.get_job(request.job_id)
        if job.state != "running" or not request.wait_s:
            return job, summaries
        await self._mirror.wait_for_job_end(job, request.wait_s)
        return await self._metadata.get_job(request.job_id)

    async def _read_logs(self, request: protocol.ReadLogs) -> dict[int, list[bytes]]:
        logs = await self._metadata.read_logs(request.job, request.start_indices)
        return {partition: [entry.batch_digest for entry in log] for partition, log in logs.items()}

    def _exchange_heartbeat(self, request: protocol.ExchangeHeartbeat) -> AgedHeartbeats:
        return self._heartbeats.exchange_heartbeat(request.scheduler, request.heartbeat, time.monotonic())
