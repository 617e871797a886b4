"""The store node: connects its parts and decides which role may send which request."""

import asyncio
import gc
import shutil
import time
from collections.abc import Callable
from contextlib import AsyncExitStack, suppress
from functools import partial
from typing import NoReturn, TypeVar

from msgspec import Struct
from msgspec.structs import asdict

from forerun.concurrency import run_until_first
from forerun.config import ClusterConfig, NodeConfig
from forerun.errors import ClusterUnavailableError, InvalidInputError
from forerun.machine import reuse_transfer_buffers
from forerun.messages.certificates import GetCertificateExpiries
from forerun.messages.status import GetForgottenWorkers
from forerun.metrics import Sample, build_expiry_sample, serve_metrics
from forerun.net.access import ADMINS, EVERYONE, READERS, SUBMITTERS, Permission, User
from forerun.net.expiry import get_expiry_time
from forerun.net.listener import Listener
from forerun.net.rpc import RpcServer
from forerun.net.tls import Role
from forerun.sink import protocol
from forerun.sink.heartbeats import AgedHeartbeats, HeartbeatTable
from forerun.sink.pool import StorePool
from forerun.sink.records import JobRecord, StoreState, StoreStatus
from forerun.store import commands, tables
from forerun.store.actions import check_job_owner, create_action, list_actions
from forerun.store.append_reservations import AppendReservations
from forerun.store.assignments import (
    AssignmentService,
    follow_deletions,
    read_generation,
    read_summaries,
    wait_for_job_end,
)
from forerun.store.blob_service import BlobService
from forerun.store.coordinator import Coordinator
from forerun.store.etcd.credentials import read_expiry_time
from forerun.store.etcd.directories import MemberDirectories
from forerun.store.etcd.process import find_etcd
from forerun.store.histories import HistoryService
from forerun.store.metadata import Metadata
from forerun.store.objects.bucket import Bucket, open_bucket
from forerun.store.objects.service import ObjectService, register_refusals
from forerun.store.ordering.service import OrderingService
from forerun.store.recovery.moved_store import watch_for_successor
from forerun.store.recovery.service import RecoveryService
from forerun.store.sealing import seal_continuously
from forerun.store.source_urls import SourceSigner
from forerun.store.upgrade.reader import load_legacy_copy

RequestT = TypeVar("RequestT", bound=Struct)

_JobChange = protocol.CancelJob | protocol.RetryJob | protocol.DeleteJob | protocol.CloseJob

_SCHEDULERS = {Role.SCHEDULER}
_SINK_USERS = {*READERS, *_SCHEDULERS}


async def run_store(config: ClusterConfig, node: NodeConfig) -> None:
    """Run a store until cancelled."""
    if config.etcd_credentials is None:
        raise InvalidInputError(f"a store needs the configuration file of role {Role.STORE}, not {config.role}")
    reuse_transfer_buffers()
    gc.freeze()
    gc.set_threshold(10_000, 20, 20)  # Each collection traverses the coroutines of all requests in progress.
    program = await asyncio.to_thread(find_etcd)
    with suppress(OSError):
        await asyncio.to_thread(MemberDirectories(node.data_dir).vacate_full_disk)
    with suppress(OSError):  # Reserves the space for later records.
        await asyncio.to_thread(config.credentials.tracker.save_record)
    async with AsyncExitStack() as stack:
        bucket = await stack.enter_async_context(open_bucket(config))
        load_legacy = partial(load_legacy_copy, MemberDirectories(node.data_dir))
        ordering = OrderingService(
            config, node, program, config.etcd_credentials, commands.execute_command, load_legacy
        )
        stack.push_async_callback(ordering.close)
        pool = StorePool(config)
        stack.callback(pool.close)
        store = _Store(config, node, pool, ordering, bucket)
        stack.callback(store.close)
        listener = Listener(node.listen_address, config.credentials, store.server.get_acceptors(), store.raw_acceptors)
        stack.callback(listener.close)
        await stack.enter_async_context(serve_metrics(node.metrics_address, config.credentials, store.get_samples))
        await run_until_first(
            ordering.run_member(store.serve_requests),
            store.histories.observe_continuously(),
            watch_for_successor(config, node, ordering.exchange.process_id),
        )


class _Store:
    def __init__(
        self, config: ClusterConfig, node: NodeConfig, pool: StorePool, ordering: OrderingService, bucket: Bucket | None
    ) -> None:
        self.server = RpcServer()
        self._config = config
        self._node = node
        self._store_index = list(pool.links).index(node.name)
        self._ordering = ordering
        self._records = ordering.records
        self._metadata = Metadata(ordering.records, lambda digests: self._blobs.read_blobs(digests))
        self._blobs: BlobService = BlobService(
            config, node, pool, self._metadata, ordering.exchange.excluded_stores, ordering.describe_disk_problem
        )
        self.raw_acceptors = self._blobs.raw_acceptors
        self._objects = bucket and ObjectService(config, node, bucket, pool, self._records, self._metadata, self._blobs)
        if self._objects:
            self._objects.register_handlers(self.server)
            self._blobs.use_bucket(self._objects)
        else:
            register_refusals(self.server, node.name)
        self._coordinator = Coordinator(self._blobs, self._metadata)
        self._reservations = AppendReservations()
        self._heartbeats = HeartbeatTable()
        self.histories = HistoryService(config, ordering.records, self._store_index)
        self._recovery = RecoveryService(node.data_dir, ordering, self._blobs, bool(bucket))
        self._is_serving = False
        ordering.register_handlers(self.server)
        self._recovery.register_handlers(self.server)
        self._blobs.register_handlers(self.server)
        SourceSigner(node.name, config, self._records.get_records, self._blobs.read_blobs).register_handlers(
            self.server
        )
        self._register_node_handlers()
        self._register_client_handlers()
        self._register_scheduler_handlers()

    def close(self) -> None:
        self.server.close()
        self._blobs.close()
        if self._objects:
            self._objects.close()

    async def serve_requests(self) -> NoReturn:
        self._is_serving = True
        try:
            incarnation = self._records.get_records().get_record(tables.INCARNATIONS, self._node.name)
            self._ordering.damage_log.check_empty_disk(incarnation or 0)
            await run_until_first(
                self._blobs.run_maintenance(),
                seal_continuously(self._records, self._blobs.replicate_blobs, self._store_index),
                follow_deletions(self._records, self._blobs.request_collection),
                self.histories.write_continuously(),
                self._recovery.list_copies_continuously(),
                self._recovery.record_recoveries_continuously(),
                *([self._objects.run_maintenance(self._is_leader)] if self._objects else ()),
            )
        finally:
            self._is_serving = False

    def get_samples(self) -> list[Sample]:
        coordinator = self._coordinator
        return [
            Sample("store_ready", "1 if the store acknowledges writes.", self._is_ready()),
            Sample("store_free_bytes", "Free space under data_dir.", shutil.disk_usage(self._node.data_dir).free),
            Sample("store_appends_total", "Commits that this store coordinated.", coordinator.append_count),
            Sample("store_append_seconds_total", "Total duration of those commits.", coordinator.append_seconds),
            Sample("store_fenced_appends_total", "Commits refused for an old epoch or run.", coordinator.fenced_count),
            build_expiry_sample(self._get_expiry_time()),
            Sample("store_set_aside_copies", "Copies of other histories on disk.", len(self._recovery.set_aside_paths)),
            *self._ordering.get_samples(),
            *self._blobs.get_samples(),
            *(self._objects.get_samples() if self._objects else ()),
        ]

    def _register_node_handlers(self) -> None:
        """Register the requests that a store answers in every state."""
        register = self.server.register
        register(protocol.ProbeStore, self._answer_probe, EVERYONE)
        register(protocol.GetStoreStatus, lambda _: self._get_status(), {*_SINK_USERS, Role.STORE})
        register(protocol.GetStoreTime, lambda _: time.time(), {Role.STORE})
        register(GetCertificateExpiries, lambda _: {self._node.name: self._get_expiry_time()}, READERS)
        register(protocol.SaveMembership, lambda _: self._save_membership(), ADMINS)
        self.server.register_with_user(protocol.GetUser, lambda _, user: user, READERS)
        register(protocol.ReportStatus, self.histories.record_status, _SCHEDULERS)

    def _register_client_handlers(self) -> None:
        register, register_with_user = self._register_sink_handler, self._register_user_handler
        metadata = self._metadata
        register(protocol.ListJobs, lambda page: metadata.read_job_page(page.after_key, page.deleted), _SINK_USERS)
        register(protocol.GetJob, self._get_job, _SINK_USERS)
        register(protocol.ReadLogs, lambda page: metadata.read_log_page(page.job, page.start_indices), _SINK_USERS)
        register(protocol.ReadSummaries, partial(read_summaries, self._records), _SINK_USERS)
        register(protocol.FindPreviousJob, metadata.find_previous_job, _SINK_USERS)
        register(protocol.GetGeneration, lambda _: read_generation(self._records), READERS)
        register(protocol.GetJobImage, lambda request: metadata.get_job_image(request.job_id), READERS)
        register(protocol.ReadPins, metadata.read_pin_page, READERS)
        register(protocol.StagePins, lambda page: self._records.run_command(commands.StagePins(**asdict(page))), ADMINS)
        register(protocol.ListSegments, lambda request: metadata.list_segments(request.job), READERS)
        register(protocol.GetHistory, self.histories.get_history, READERS)
        register(GetForgottenWorkers, self.histories.list_forgotten_workers, READERS)
        register(protocol.PrepareSubmission, lambda request: metadata.prepare_submission(**asdict(request)), READERS)
        register(protocol.ListActions, partial(list_actions, self._records), READERS)
        register_with_user(protocol.SubmitJob, self._coordinator.submit_job, SUBMITTERS)
        register(protocol.PrepareAppend, self._reservations.wait_for_turn, SUBMITTERS)
        register_with_user(protocol.ReserveAppend, self._reserve_append, SUBMITTERS)
        register_with_user(protocol.ExtendJob, self._extend_job, SUBMITTERS)
        register_with_user(protocol.CloseJob, self._change_job, SUBMITTERS)
        register_with_user(protocol.RestoreJob, self._coordinator.restore_job, ADMINS)
        register_with_user(protocol.CancelJob, self._change_job, SUBMITTERS)
        register_with_user(protocol.RetryJob, self._change_job, SUBMITTERS)
        register_with_user(protocol.DeleteJob, self._change_job, SUBMITTERS)

    async def _reserve_append(self, request: protocol.ReserveAppend, user: User) -> None:
        await check_job_owner(self._records, user, request.job)
        await self._reservations.hold_reservation(request)

    async def _extend_job(self, request: protocol.ExtendJob, user: User) -> bool:
        await check_job_owner(self._records, user, request.job)
        return await self._coordinator.extend_job(request)

    async def _change_job(self, request: _JobChange, user: User) -> JobRecord | None:
        await check_job_owner(self._records, user, request.job)
        match request:
            case protocol.CancelJob(job):
                command = commands.ChangeJob(commands.CancelJob(job), create_action("cancel", user))
            case protocol.CloseJob(job):
                command = commands.ChangeJob(commands.CloseJob(job), create_action("close", user))
            case protocol.RetryJob():
                command = commands.ChangeJob(commands.RetryJob(**asdict(request)), create_action("retry", user))
            case protocol.DeleteJob(job, files_only):
                action = create_action("delete-files" if files_only else "delete", user)
                command = commands.ChangeJob(commands.DeleteJob(job, files_only), action)
        return await self._records.run_command(command)

    def _register_scheduler_handlers(self) -> None:
        register, run_command, roles = self._register_sink_handler, self._records.run_command, _SCHEDULERS
        register(protocol.ExchangeHeartbeat, self._exchange_heartbeat, roles)
        register(protocol.AppendBatch, self._coordinator.append_batch, roles)
        register(protocol.WatchAssignments, AssignmentService(self._records).wait_for_assignments, roles)
        register(protocol.ClaimPartitions, self._claim_partitions, roles)
        register(protocol.PinTools, lambda pin: run_command(commands.PinTools(**asdict(pin))), roles)
        register(protocol.PutWorkerRecord, lambda put: run_command(commands.PutWorkerRecord(**asdict(put))), roles)

    async def _claim_partitions(self, request: protocol.ClaimPartitions) -> list[int]:
        return await self._records.run_grouped_command(commands.ClaimPartitions(**asdict(request)))

    def _register_sink_handler(
        self, request_type: type[RequestT], handler: Callable[[RequestT], object], roles: Permission
    ) -> None:
        """Register a request that the store refuses until it has caught up, or has no room to."""

        def handle_request(request: RequestT) -> object:
            self._check_caught_up()
            return handler(request)

        self.server.register(request_type, handle_request, roles)

    def _register_user_handler(
        self, request_type: type[RequestT], handler: Callable[[RequestT, User], object], roles: Permission
    ) -> None:
        """Like _register_sink_handler, for a handler that takes the caller."""

        def handle_request(request: RequestT, user: User) -> object:
            self._check_caught_up()
            return handler(request, user)

        self.server.register_with_user(request_type, handle_request, roles)

    def _check_caught_up(self) -> None:
        if not (self._blobs.has_caught_up or self._get_state()[0] == "full"):
            raise ClusterUnavailableError(self._get_state()[1])

    def _get_state(self) -> tuple[StoreState, str]:
        ordering = self._ordering
        if not self._is_serving:
            return "waiting", ordering.describe_disk_problem() or ordering.exchange.wait_reason
        if not ordering.has_majority:
            return "no quorum", ordering.exchange.wait_reason
        if problem := ordering.describe_disk_problem():
            return "faulty", problem
        if problem := self._records.last_error:
            return "catching up", problem
        if self._blobs.space.is_full:
            return "full", self._blobs.space.describe_shortage()
        if problem := self._blobs.describe_problem():
            return "faulty" if self._blobs.has_caught_up else "catching up", problem
        return "ready", "; ".join(filter(None, [ordering.damage_log.describe_repair(), self._blobs.describe_damage()]))

    def _get_reported_state(self) -> tuple[StoreState, str]:
        """A store serves as soon as it is reconnected, but operators stop the next one when it reports `ready`."""
        state, detail = self._get_state()
        if state == "ready" and not self._blobs.has_repaired_since(self._ordering.get_contact_start_time()):
            return "catching up", "copying the blobs that were committed without it"
        return state, detail

    async def _save_membership(self) -> str:
        try:
            await asyncio.to_thread(self._config.credentials.tracker.save_record)
        except OSError as error:
            raise ClusterUnavailableError(f"cannot save the membership: {error}") from error
        return self._config.bucket

    def _get_expiry_time(self) -> float:
        assert self._config.etcd_credentials
        return min(get_expiry_time(self._config.credentials), read_expiry_time(self._config.etcd_credentials))

    def _answer_probe(self, request: protocol.ProbeStore) -> protocol.ProbeResult:
        if self._get_state()[0] not in ("ready", "full"):
            return "unavailable"
        return "late" if self._ordering.is_late else "serving"

    def _is_ready(self) -> bool:
        return self._get_reported_state()[0] == "ready"

    async def _is_leader(self) -> bool:
        status = await self._ordering.get_etcd_status()
        return status is not None and status.is_leader

    async def _get_status(self) -> StoreStatus:
        status = await self._ordering.get_etcd_status() if self._is_serving else None
        is_leader, etcd_bytes = (status.is_leader, status.database_bytes) if status else (False, 0)
        return StoreStatus(
            self._node.name,
            self._node.address,
            *self._get_reported_state(),
            is_leader,
            etcd_bytes,
            self._blobs.space.get_usage(),
            self._recovery.set_aside_paths,
            self._objects.describe_problem() if self._objects else "",
            self._recovery.set_aside_locations,
            is_repairing=self._get_state()[0] == "ready" and not self._is_ready(),
        )

    async def _get_job(self, request: protocol.GetJob) -> protocol.JobProgress:
        image = await self._metadata.get_job_image(request.job_id)
        if image.assignment.job.state == "running" and request.wait_s:
            await wait_for_job_end(self._records, image.assignment.job, request.wait_s)
            image = await self._metadata.get_job_image(request.job_id)
        return image.assignment.job, image.summaries

    def _exchange_heartbeat(self, request: protocol.ExchangeHeartbeat) -> AgedHeartbeats:
        return self._heartbeats.exchange_heartbeat(request.scheduler, request.heartbeat, time.monotonic())
