"""The scheduler's I/O shell: connections, timers and calls to the sink."""

import asyncio
import gc
import logging
import secrets
import sys
import time
from collections.abc import Callable, Coroutine, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from functools import partial
from typing import ParamSpec

from msgspec import msgpack

from forerun.config import ClusterConfig, NodeConfig
from forerun.errors import ForerunError, InvalidInputError
from forerun.machine import fix_mmap_threshold
from forerun.messages.certificates import GetCertificateExpiries
from forerun.messages.checkpoints import SyncCheckpoints
from forerun.messages.early_start import StartSources
from forerun.messages.peer import PeerHello, PeerMessage, split_frames
from forerun.messages.status import ExplainTasks, GetCommittedTasks, GetStatus, GetWaitingWork, WaitingWork
from forerun.messages.stored_outputs import StoreOutputs
from forerun.messages.trees import CompareTrees, GetDonors, GetFileVersions
from forerun.messages.worker import FromWorker, Hello, PartitionKey, ToWorker
from forerun.metrics import Sample, build_expiry_sample, serve_metrics
from forerun.net.access import READERS, SUBMITTERS
from forerun.net.connection import Connection
from forerun.net.dialer import maintain_scheduler_connections
from forerun.net.expiry import get_expiry_time
from forerun.net.membership import Member, Membership
from forerun.net.reader_set import TIMER_RESOLUTION_S
from forerun.net.rpc import RpcServer
from forerun.net.tls import Role
from forerun.partition.failures.sink_checks import CHECK_BATCH_ID
from forerun.partition.interfaces import Append, BlobLocations, Claim
from forerun.placement.registry import LIVENESS_INTERVAL_S
from forerun.placement.tables import Partition
from forerun.scheduler.connections import NamedConnections
from forerun.scheduler.core import TICK_INTERVAL_S, Scheduler
from forerun.scheduler.ended_jobs import EndedJobHandover
from forerun.scheduler.endpoint import SchedulerEndpoint
from forerun.scheduler.generations import GenerationConflicts
from forerun.scheduler.introspection import build_status, describe_waiting_work, encode_committed_tasks, explain_tasks
from forerun.scheduler.loading import PartitionReader
from forerun.scheduler.metrics import collect_samples
from forerun.scheduler.ownership import HEARTBEAT_INTERVAL_S
from forerun.scheduler.preloading import Preloader
from forerun.scheduler.stored_outputs import store_outputs
from forerun.scheduler.tree_queries import TreeQueries
from forerun.sink.blob_protocol import OversizedBlobError
from forerun.sink.client import SinkClient
from forerun.sink.objects.uploader import ObjectUploader
from forerun.sink.protocol import STATUS_INTERVAL_S, PinTools

P = ParamSpec("P")

logger = logging.getLogger(__name__)

IDLE_INTERVAL_S = 2.0  # Replaces the tick and heartbeat intervals while no job runs.
SINK_RETRY_INTERVAL_S = 0.2
WATCH_PAUSE_PER_JOB_S = 50e-6  # Each reading of the assignments costs a store and this scheduler a little for each job.
# While the loader runs, the event loop waits this long for the GIL after each system call. The default is 5 ms.
THREAD_SWITCH_INTERVAL_S = 0.0002

_LOADER = ThreadPoolExecutor(1, "loader")  # One thread, so that the temporary arrays of loads do not add up.


class _GenerationEndedError(Exception):
    """The stores have had a cold start, perhaps from old disks, so they may lack commits that this incarnation saw."""


class SchedulerServer:
    """Implements SchedulerEffects for one incarnation of a scheduler."""

    def __init__(
        self,
        config: ClusterConfig,
        node: NodeConfig,
        endpoint: SchedulerEndpoint,
        sink: SinkClient,
        tasks: asyncio.TaskGroup,
    ) -> None:
        self._config = config
        self._node = node
        self._sink = sink
        self._tasks = tasks
        self._loop = asyncio.get_running_loop()
        self._incarnation = secrets.randbits(62) + 1
        names = [each.name for each in config.get_membership().schedulers]
        self._core = core = Scheduler(node.name, self._incarnation, names, self)
        self._endpoint = endpoint
        self._workers = NamedConnections(
            msgpack.Decoder(list[FromWorker]),
            Hello,
            on_open=lambda hello: self._deliver_event(self._add_worker, hello),
            on_frame=self._receive_from_worker,
            on_close=lambda name: self._deliver_event(core.remove_worker, name),
            readers=endpoint.worker_readers,
        )
        self._peers = NamedConnections(
            msgpack.Decoder(list[PeerMessage]),
            PeerHello,
            on_open=lambda hello: self._deliver_event(core.add_peer, hello.name),
            on_frame=lambda name, messages: self._deliver_event(core.receive_from_peer, name, messages),
            on_close=lambda name: self._deliver_event(core.remove_peer, name),
            allowed_names=set(names) - {node.name},
        )
        self._tree_queries = TreeQueries(core, self.send_to_worker)
        store_names = [each.name for each in config.stores]
        self._ended_jobs = EndedJobHandover(sink, store_names, core, self.send_to_worker, tasks)
        self._generations = GenerationConflicts(
            sink, self._workers.by_name, lambda: core.partitions.assignments.generation
        )
        self._reader = PartitionReader(sink, _LOADER)
        self._preloader = Preloader(sink, self._build_partition)
        self._objects: dict[Claim, ObjectUploader] = {}
        self._operations: dict[PartitionKey, set[asyncio.Task[None]]] = {}
        self._has_jobs = asyncio.Event()
        self._has_claims = asyncio.Event()
        self._is_step_scheduled = False
        self._stopped: asyncio.Future[None] = self._loop.create_future()
        config.credentials.tracker.add_listener(self)

    def apply_membership(self, membership: Membership) -> None:
        names = [each.name for each in membership.schedulers]
        if self._node.name in names:  # Otherwise the node is about to stop.
            self._peers.set_allowed_names(set(names) - {self._node.name})
            self._deliver_event(self._core.set_schedulers, names)

    def _answer_autoscaler(self, _: GetWaitingWork) -> WaitingWork:
        self._tree_queries.record_autoscaler_poll(self._loop.time())
        return describe_waiting_work(self._core)

    async def serve_forever(self) -> None:
        """Raises the first exception of the state machine, whose state can then no longer be trusted."""
        config, node, core = self._config, self._node, self._core
        rpc = RpcServer()
        rpc.register(GetStatus, lambda request: build_status(core, request), READERS)
        rpc.register(GetWaitingWork, self._answer_autoscaler, READERS)
        rpc.register(GetCertificateExpiries, lambda _: self._get_expiry_times(), READERS)
        rpc.register(ExplainTasks, lambda request: explain_tasks(core, request), READERS)
        rpc.register(GetCommittedTasks, partial(encode_committed_tasks, core), READERS)
        rpc.register(GetDonors, self._tree_queries.choose_donors, SUBMITTERS)
        rpc.register(GetFileVersions, self._tree_queries.read_file_versions, SUBMITTERS)
        rpc.register(CompareTrees, self._tree_queries.compare_trees, SUBMITTERS)
        rpc.register(StoreOutputs, partial(store_outputs, self._sink, core.tables.registry), SUBMITTERS)
        rpc.register(StartSources, lambda request: self._deliver_event(core.start_sources, request), SUBMITTERS)
        acceptors = {
            Role.WORKER: self._workers.accept_connection,
            Role.SCHEDULER: self._greet_peer,
            Role.CLIENT: rpc.accept_connection,
        }
        with self._endpoint.attach_incarnation(acceptors, self._workers):
            self._tasks.create_task(
                maintain_scheduler_connections(
                    self._list_dialed_peers, config.credentials, lambda _, connection: self._greet_peer(connection)
                )
            )
            for routine in self._watch_assignments, self._exchange_heartbeats, self._report_status, self._run_ticks:
                self._tasks.create_task(routine())
            self._tasks.create_task(self._generations.resolve_conflicts())
            async with serve_metrics(node.metrics_address, config.credentials, self._collect_samples):
                try:
                    await self._stopped
                except asyncio.CancelledError:
                    core.announce_departure()
                    raise

    def _get_expiry_times(self) -> dict[str, float]:
        workers = {name: connection.peer_expiry_time for name, connection in self._workers.by_name.items()}
        return {self._node.name: get_expiry_time(self._config.credentials), **workers}

    def _collect_samples(self) -> list[Sample]:
        return [*collect_samples(self._core), build_expiry_sample(min(self._get_expiry_times().values()))]

    def _list_dialed_peers(self) -> list[Member]:
        return [each for each in self._config.get_membership().schedulers if each.name < self._node.name]

    def _greet_peer(self, connection: Connection) -> None:
        self._peers.accept_connection(connection)
        connection.send([PeerHello(self._node.name)])

    def _add_worker(self, hello: Hello) -> None:
        self._core.add_worker(hello)
        if greeting := self._generations.build_greeting():
            self._core.tables.outbox.prepend_message(hello.name, greeting)

    def _receive_from_worker(self, name: str, messages: Sequence[FromWorker]) -> None:
        self._tree_queries.record_answers(name, messages)
        self._generations.record_conflicts(name, messages)
        self._ended_jobs.record_requests(name, messages)
        self._deliver_event(self._core.receive_from_worker, name, messages)
        self._endpoint.worker_readers.pause_reading(self._core.report_interval_s)

    def _deliver_event(self, handler: Callable[P, None], *args: P.args, **kwargs: P.kwargs) -> None:
        """Call handler, and run one step after all the events of this iteration of the event loop."""
        if self._stopped.done():
            return
        try:
            handler(*args, **kwargs)
        except Exception as error:
            self._stopped.set_exception(error)
        if not self._is_step_scheduled:
            self._is_step_scheduled = True
            self._loop.call_soon(self._run_step)

    def _run_step(self) -> None:
        self._deliver_event(self._core.run_step)
        self._is_step_scheduled = self._core.has_unfinished_step and not self._stopped.done()
        if self._is_step_scheduled:  # Not call_soon, with which each wake-up of a coroutine would wait for a step.
            self._loop.call_later(TIMER_RESOLUTION_S, self._run_step)

    async def _watch_assignments(self) -> None:
        while not self._stopped.done():
            known = self._core.partitions.assignments
            try:
                assignments = await self._sink.watch_assignments(known.revision, known.generation)
            except ForerunError as error:
                logger.warning("cannot read the assignments: %s", error)
                await asyncio.sleep(SINK_RETRY_INTERVAL_S)
                continue
            if not known.revision:
                self._tasks.create_task(self._sink.blobs.open_connection())
            elif assignments.generation != known.generation and not self._stopped.done():
                # An exception of this task would cancel serve_forever, which would hand the partitions over.
                return self._stopped.set_exception(_GenerationEndedError())
            self._deliver_event(self._core.apply_assignments, assignments)
            for event, items in (self._has_jobs, assignments.jobs), (self._has_claims, self._core.partitions.claims):
                if items:
                    event.set()
                else:
                    event.clear()
            await asyncio.sleep(WATCH_PAUSE_PER_JOB_S * len(assignments.jobs))

    async def _exchange_heartbeats(self) -> None:
        while True:
            due_at = self._loop.time() + HEARTBEAT_INTERVAL_S  # Slow replies must not stretch the peers' timeouts.
            with suppress(ForerunError):  # _watch_assignments logs an outage.
                heartbeats = await self._sink.exchange_heartbeat(self._node.name, self._core.build_heartbeat())
                self._deliver_event(self._core.apply_heartbeats, heartbeats)
                self._preloader.set_expected_claims(self._core.predict_claims())
            await self._sleep_interval(max(due_at - self._loop.time(), 0))

    async def _report_status(self) -> None:
        """Awaiting the reply takes several iterations of the event loop, each up to 0.8 s long at a night's peak."""
        while True:
            report = _log_failure(self._sink.report_status(build_status(self._core, GetStatus())), "report the status")
            self._tasks.create_task(report)
            await asyncio.sleep(STATUS_INTERVAL_S)

    async def _run_ticks(self) -> None:
        """Without a partition, only the ticks that check liveness have any work."""
        while True:
            await self._sleep_interval(TICK_INTERVAL_S)
            self._deliver_event(self._core.run_tick)
            if self._has_jobs.is_set() and not self._has_claims.is_set():
                with suppress(TimeoutError):
                    await asyncio.wait_for(self._has_claims.wait(), LIVENESS_INTERVAL_S)

    async def _sleep_interval(self, interval_s: float) -> None:
        await asyncio.sleep(interval_s)
        if not self._has_jobs.is_set():
            with suppress(TimeoutError):
                await asyncio.wait_for(self._has_jobs.wait(), IDLE_INTERVAL_S)

    get_time = staticmethod(time.monotonic)
    get_wall_time = staticmethod(time.time)

    def send_to_worker(self, worker: str, messages: Sequence[ToWorker]) -> int:
        return self._workers.by_name[worker].send(messages)

    def is_sending(self, worker: str) -> bool:
        return worker in self._workers.by_name and self._workers.by_name[worker].is_sending

    def send_to_peer(self, scheduler: str, messages: Sequence[PeerMessage]) -> None:
        if connection := self._peers.by_name.get(scheduler):  # A stopping core is not told of closed connections.
            for frame in split_frames(messages):
                connection.send(frame)

    def claim_partitions(self, expected: list[Claim]) -> None:
        self._tasks.create_task(self._claim_partitions(expected))

    def find_dormant_partitions(self, claims: list[Claim]) -> None:
        self._tasks.create_task(self._find_dormant_partitions(claims))

    def load_partition(self, claim: Claim) -> None:
        self._start_operation(claim, self._load_partition(claim))

    def append_batch(self, claim: Claim, append: Append) -> None:
        # Not cancelled with its partition, so that the stores refuse and count the append of a replaced owner.
        self._tasks.create_task(self._append_batch(claim, append, self._get_objects(claim)))

    def copy_to_sink(
        self, claim: Claim, batch_id: int, blobs: BlobLocations, retained_digests: frozenset[bytes], is_required: bool
    ) -> None:
        self._start_operation(claim, self._copy_to_sink(claim, batch_id, blobs, retained_digests, is_required))

    def sync_checkpoints(self, claim: Claim, store_index: int, request: SyncCheckpoints) -> None:
        self._start_operation(claim, self._sync_checkpoints(claim, store_index, request))

    def count_stores(self) -> int:
        return len(self._config.stores)

    def has_bucket(self) -> bool:
        return bool(self._config.bucket)

    def get_bucket_error(self, claim: Claim) -> str:
        return self._objects[claim].get_error() if claim in self._objects else ""

    def _get_objects(self, claim: Claim) -> ObjectUploader | None:
        if self.has_bucket() and claim not in self._objects:
            fence = claim.generation, claim.partition, claim.ownership.epoch
            self._objects[claim] = self._sink.blobs.create_object_uploader(claim.job.key, *fence)
        return self._objects.get(claim)

    def pin_tools(self, request: PinTools) -> None:
        self._tasks.create_task(self._pin_tools(request))

    def put_worker_record(self, worker: str, record: bytes | None) -> None:
        self._tasks.create_task(
            _log_failure(self._sink.put_worker_record(worker, record), f"record the health of {worker}")
        )

    def unload_partition(self, claim: Claim) -> None:
        self._objects.pop(claim, None)
        for task in self._operations.pop(claim.key, ()):
            task.cancel()

    def _start_operation(self, claim: Claim, operation: Coroutine[None, None, None]) -> None:
        operations = self._operations.setdefault(claim.key, set())
        operations.add(task := self._tasks.create_task(operation))
        task.add_done_callback(operations.discard)

    async def _claim_partitions(self, expected: list[Claim]) -> None:
        job, epochs = expected[0].job, {each.partition: each.ownership.epoch + 1 for each in expected}
        try:
            await self._sink.claim_partitions(job, epochs, self._node.name, self._incarnation)
        except ForerunError as error:
            logger.warning("cannot claim partitions of job %s: %s", job.id, error)
        self._deliver_event(self._core.end_claims, expected)

    async def _find_dormant_partitions(self, claims: list[Claim]) -> None:
        partitions = self._core.partitions
        while claims := list(filter(partitions.is_current, claims)):
            try:
                return self._deliver_event(self._core.start_loads, claims, await self._reader.find_dormant(claims))
            except InvalidInputError:  # Each load reports it.
                return self._deliver_event(self._core.start_loads, claims, {})
            except ForerunError as error:
                if partitions.is_current(claims[0]):
                    partitions.record_load_error(claims[0], str(error))
                await asyncio.sleep(SINK_RETRY_INTERVAL_S)

    async def _load_partition(self, claim: Claim) -> None:
        while True:
            try:
                partition = await self._preloader.load_partition(claim)
                break
            except ForerunError as error:
                self._core.partitions.record_load_error(claim, str(error))
                if isinstance(error, InvalidInputError):
                    return  # Reading the same bytes again cannot help.
                await asyncio.sleep(SINK_RETRY_INTERVAL_S)
        self._deliver_event(self._core.add_partition, partition)

    async def _build_partition(self, claim: Claim) -> Partition:
        stored = await self._reader.read_partition(claim)
        return await self._loop.run_in_executor(_LOADER, self._core.partitions.build_partition, claim, stored)

    async def _append_batch(self, claim: Claim, append: Append, objects: ObjectUploader | None) -> None:
        try:
            names = {}
            if objects:
                names = await objects.store_objects(append.blobs, append.retained_digests)
                objects.forget_cuts(append.freed_digests)
            await self._sink.append_batch(
                claim.job,
                claim.partition,
                claim.ownership,
                append.log_index,
                append.batch,
                append.summary,
                {digest: sources for digest, (_, sources) in append.blobs.items()},
                claim.generation,
                append.index,
                append.retained_digests,
                append.freed_digests,
                logs=append.logs,
                objects=names,
            )
        except ForerunError as error:
            logger.warning("partition %d of job %s cannot commit: %s", claim.partition, claim.job.id, error)
            self._deliver_event(self._core.abandon_partition, claim)
        else:
            self._deliver_event(self._core.confirm_commit, claim)

    async def _pin_tools(self, request: PinTools) -> None:
        while True:
            try:
                return self._deliver_event(self._core.confirm_pins, request, await self._sink.pin_tools(request))
            except ForerunError as error:
                logger.warning("cannot pin the tools of job %s: %s", request.job.id, error)
                await asyncio.sleep(SINK_RETRY_INTERVAL_S)

    async def _copy_to_sink(
        self, claim: Claim, batch_id: int, blobs: BlobLocations, retained_digests: frozenset[bytes], is_required: bool
    ) -> None:
        if objects := self._get_objects(claim):
            blobs = await objects.take_large_blobs(blobs, retained_digests, is_check=batch_id == CHECK_BATCH_ID)
            retained_digests = retained_digests.intersection(blobs)
        unavailable_digests, refused_digests, errors = list[bytes](), retained_digests, {}
        try:
            sizes = {digest: blobs[digest][0] for digest in retained_digests}
            if await self._sink.reserve_cut_space(claim.job, sizes, is_required):
                refused_digests = frozenset()
            admitted = {digest: each for digest, each in blobs.items() if digest not in refused_digests}
            unavailable_digests = await self._sink.blobs.copy_to_sink(claim.job, admitted, retained_digests)
        except OversizedBlobError as error:
            errors = dict.fromkeys(error.digests, str(error))
        if batch_id == CHECK_BATCH_ID:  # A lack of space for another copy does not show that a blob is lost.
            refused_digests = await self._sink.blobs.find_missing_digests(refused_digests)
        self._deliver_event(self._core.end_copy_batch, claim, batch_id, unavailable_digests, refused_digests, errors)

    async def _sync_checkpoints(self, claim: Claim, store_index: int, request: SyncCheckpoints) -> None:
        reply = None
        with suppress(ForerunError, TimeoutError):
            reply = await self._sink.blobs.sync_checkpoints(self._config.stores[store_index].name, request)
        self._deliver_event(self._core.end_checkpoint_request, claim, store_index, reply)


async def _log_failure(write: Coroutine[None, None, None], action: str) -> None:
    try:
        await write
    except ForerunError as error:
        logger.warning("cannot %s: %s", action, error)


async def run_scheduler(config: ClusterConfig, node: NodeConfig) -> None:
    """Run until cancelled. An internal error or a new generation starts a new incarnation, exactly as a crash does."""
    gc.freeze()
    gc.set_threshold(50_000, 20, 100)  # The hot path creates no reference cycles.
    sys.setswitchinterval(THREAD_SWITCH_INTERVAL_S)
    fix_mmap_threshold()
    while True:
        with closing(SchedulerEndpoint(node.listen_address, config.credentials)) as endpoint:
            while not (errors := await _run_incarnation(config, node, endpoint)):
                logger.info("the stores have started another generation; restarting")
        logger.critical("internal error; restarting", exc_info=errors)
        await asyncio.sleep(SINK_RETRY_INTERVAL_S)


async def _run_incarnation(config: ClusterConfig, node: NodeConfig, endpoint: SchedulerEndpoint) -> Exception | None:
    """Returns the internal errors, or None if the generation has ended."""
    try:
        async with SinkClient(config) as sink, asyncio.TaskGroup() as tasks:
            await SchedulerServer(config, node, endpoint, sink, tasks).serve_forever()
    except ExceptionGroup as group:
        if isinstance(group.exceptions[0], ForerunError):
            raise group.exceptions[0] from None
        return group.split(_GenerationEndedError)[1]
    raise AssertionError("serve_forever has returned")
