"""The worker's I/O shell: connections, timers, threads and the executor."""

import asyncio
import gc
import itertools
import logging
import signal
import time
from collections import Counter
from collections.abc import Callable, Sequence
from contextlib import closing, suppress
from functools import partial
from random import Random
from typing import Any

from msgspec import msgpack
from msgspec.structs import replace

from forerun.config import ClusterConfig, NodeConfig
from forerun.machine import reuse_transfer_buffers
from forerun.messages.sources import SourceAdvice
from forerun.messages.worker import (
    COMPARE,
    HASH,
    CachedJobs,
    CacheMessage,
    Confinement,
    Dispatch,
    Draining,
    DrainProgress,
    ErrorKind,
    ExecutionsWaiting,
    FromWorker,
    HandOverOutputs,
    HandoverProgress,
    Hello,
    Idle,
    PartitionKey,
    RestartSession,
    ToWorker,
    TransferSpeeds,
)
from forerun.net.connection import Connection
from forerun.net.dialer import maintain_scheduler_connections
from forerun.outputs import FileSet, compute_output_digest
from forerun.sink.pool import StorePool
from forerun.worker.cache.hold_log import HoldKey
from forerun.worker.drain import Handover
from forerun.worker.executor import Executor
from forerun.worker.request import ExecutionError, ExecutionRequest, ExecutionResult, Slot
from forerun.worker.slots.execution import AcceptedExecution
from forerun.worker.slots.file_requests import FileRequests
from forerun.worker.slots.machine import WorkerSlots
from forerun.worker.synthetic.burner import start_burn
from forerun.worker.timer import PreciseTimer

logger = logging.getLogger(__name__)

JOB_QUERY_INTERVAL_S = 5.0
DISCOVERY_INTERVAL_S = 2.0
TRIAL_TIMEOUT_S = 5.0  # After this long, a worker connects without knowing whether it can confine commands.
TRIAL_RETRY_INTERVAL_S = 30.0
DRAIN_POLL_INTERVAL_S = 0.05
IDLE_POLL_INTERVAL_S = 0.5

_DECODER = msgpack.Decoder(list[ToWorker | RestartSession])


class _QueuedSlot(Slot):
    """Connects an execution's coroutine to the state machine."""

    def __init__(self, slots: WorkerSlots, execution: AcceptedExecution, run_step: Callable[[], None]) -> None:
        self._granted = asyncio.Event()
        self._on_grant: Callable[[], None] = lambda: None
        self._slots = slots
        self._execution = execution
        self._run_step = run_step

    def set_blocked(self, is_blocked: bool) -> None:
        self._slots.set_blocked(self._execution, is_blocked)

    def record_progress(self) -> None:
        self._execution.record_download_progress(time.monotonic())

    def has_idle_slots(self) -> bool:
        return self._slots.has_idle_slots

    def set_grant_callback(self, callback: Callable[[], None]) -> None:
        self._on_grant = callback

    def grant(self) -> None:
        self._granted.set()
        self._on_grant()

    async def acquire(self) -> None:
        self._slots.end_preparation(self._execution)
        self._run_step()
        await self._granted.wait()

    def release(self) -> None:
        self._slots.release_slot(self._execution)
        self._run_step()


class WorkerServer:
    """Implements WorkerEffects."""

    def __init__(self, node: NodeConfig, executor: Executor, blob_address: str) -> None:
        self._executor = executor
        self._greeting: list[FromWorker] = [
            Hello(node.name, node.host, node.slots, node.memory_mb, blob_address, node.kernel_id, node.resources)
        ]
        self._file_requests = FileRequests(executor, self._send_reply)
        executor.trees.set_listener(self._send_to_all)
        self._handover = Handover()
        self._has_had_work = False  # Since the previous poll of wait_until_idle.
        self._slots = WorkerSlots(
            self, Random(), node.slots, node.memory_mb, node.corrupt_rate, node.slowdown, node.resources
        )
        self._loop = asyncio.get_running_loop()
        self._timer = PreciseTimer(self._run_step)
        self._connections: dict[str, Connection] = {}
        executor.sources.advisor.set_schedulers(self._connections, self._send_reply)
        self._requests: dict[AcceptedExecution, tuple[asyncio.Task[None], _QueuedSlot]] = {}

    get_time = staticmethod(time.monotonic)

    def send_to_scheduler(self, scheduler: str, messages: Sequence[FromWorker]) -> None:
        self._connections[scheduler].send(messages)

    def burn_cpu(self, execution: AcceptedExecution) -> None:
        start_burn(execution, self._end_burn)

    def _end_burn(self, execution: AcceptedExecution) -> None:
        self._slots.end_burn(execution)
        self._run_step()

    def prepare_request(self, execution: AcceptedExecution, request: ExecutionRequest) -> bool:
        if execution.is_small:
            return self._executor.small_tasks.prepare_task(request, partial(self._end_small_fetch, execution, request))
        self._start_request(execution, request)
        return False

    def _end_small_fetch(self, execution: AcceptedExecution, request: ExecutionRequest, has_arrived: bool) -> None:
        if has_arrived:
            self._slots.end_preparation(execution)
            self._timer.set_deadline(0)  # One step for the whole batch.
        elif not execution.is_dropped:
            self._start_request(execution, request)

    def run_prepared(self, execution: AcceptedExecution) -> ExecutionResult | None:
        if execution not in self._requests:
            assert execution.request is not None
            if result := self._executor.small_tasks.run_task(execution.request):
                return result
            self._start_request(execution, execution.request)
        self._requests[execution][1].grant()
        return None

    def _start_request(self, execution: AcceptedExecution, request: ExecutionRequest) -> None:
        slot = _QueuedSlot(self._slots, execution, self._run_step)
        task = self._loop.create_task(self._execute_request(execution, replace(request, slot=slot)))
        self._requests[execution] = task, slot
        task.add_done_callback(lambda _: self._requests.pop(execution))

    async def _execute_request(self, execution: AcceptedExecution, request: ExecutionRequest) -> None:
        try:
            async with self._executor.redact_errors(request):
                if execution.dispatch.role == COMPARE:
                    raise ExecutionError(ErrorKind.PERMANENT, await self._executor.describe_difference(request))
                run = self._executor.hash_sources if execution.dispatch.role == HASH else self._executor.run_request
                result = await run(request)
        except ExecutionError as error:
            if error.kind is ErrorKind.WORKER_FAULT:
                logger.error("cannot execute task %s: %s", request.spec.id, error)
            self._slots.fail_execution(execution, error)
        except Exception as error:
            logger.exception("the executor failed on task %s", request.spec.id)
            self._slots.fail_execution(
                execution, ExecutionError(ErrorKind.TASK_FAILED, f"internal error: {error!r}", is_inconclusive=True)
            )
        else:
            self._slots.complete_execution(execution, result.output, result.input_digest, result.command)
        self._run_step()

    def abort_execution(self, execution: AcceptedExecution) -> bool:
        if execution not in self._requests:
            return True
        task, _ = self._requests[execution]
        task.cancel()
        task.add_done_callback(lambda _: self._end_abort(execution))
        return False

    def _end_abort(self, execution: AcceptedExecution) -> None:
        self._slots.end_abort(execution)
        self._run_step()

    def hold_output(self, key: PartitionKey, task: int, output: FileSet) -> None:
        self._executor.holds.hold_file_set(HoldKey(*key, task, compute_output_digest(output)), output)

    def list_replicas(self, key: PartitionKey) -> list[tuple[int, bytes, bool]]:
        return self._executor.holds.list_replicas(*key)

    def get_transfer_speeds(self) -> TransferSpeeds:
        return self._executor.get_transfer_speeds()

    def get_disk_usage(self) -> float:
        return self._executor.get_disk_usage()

    def has_disk_shortage(self) -> bool:
        return self._executor.holds.has_disk_shortage()

    def take_transferred_bytes(self, key: PartitionKey) -> int:
        return self._executor.take_transferred_bytes(key)

    def handle_cache_message(self, scheduler: str, message: CacheMessage) -> None:
        if isinstance(message, DrainProgress):
            self._handover.record_progress(scheduler, message, time.monotonic())
        elif isinstance(message, HandoverProgress):
            self._handover.record_job_progress(message, time.monotonic())
        elif isinstance(message, SourceAdvice):
            self._executor.sources.advisor.receive_advice(message)
        elif not isinstance(message, ExecutionsWaiting):
            self._file_requests.handle_message(scheduler, message)

    def _send_reply(self, scheduler: str, message: FromWorker) -> None:
        self._slots.send_message(scheduler, message)
        self._run_step()

    def _send_to_all(self, message: FromWorker) -> None:
        for scheduler in list(self._connections):
            self._send_reply(scheduler, message)

    def add_connection(self, scheduler: str, connection: Connection) -> None:
        self._connections[scheduler] = connection
        self._slots.add_scheduler(scheduler)
        on_close = partial(self._remove_connection, scheduler)
        connection.start(_DECODER, partial(self._receive_frame, scheduler), on_close, max_frame_bytes=None)
        connection.send(self._greeting)

    def _remove_connection(self, scheduler: str) -> None:
        del self._connections[scheduler]
        self._slots.remove_scheduler(scheduler)
        self._run_step()

    def _receive_frame(self, scheduler: str, messages: list[Any]) -> None:
        if messages and type(messages[0]) is RestartSession:
            self._slots.remove_scheduler(scheduler)
            self._slots.add_scheduler(scheduler)
            self._connections[scheduler].send(self._greeting)
            return self._run_step()
        self._has_had_work = self._has_had_work or not {Dispatch, ExecutionsWaiting}.isdisjoint(map(type, messages))
        self._slots.receive_messages(scheduler, messages)
        self._run_step()

    def _run_step(self) -> None:
        self._timer.set_deadline(self._slots.run_step())

    async def query_jobs(self) -> None:
        """Free what ended jobs have left because a message was lost."""
        for index in itertools.count():
            await asyncio.sleep(JOB_QUERY_INTERVAL_S)
            job_keys = list(self._slots.list_job_keys().union(self._executor.holds.list_job_keys()))
            self._handover.record_jobs(job_keys, time.monotonic())
            self._handover.record_ended_jobs(set(job_keys) - self._slots.list_job_keys(), time.monotonic())
            if (job_keys := list({*job_keys, *self._executor.trees.list_job_keys()})) and self._connections:
                list(self._connections.values())[index % len(self._connections)].send([CachedJobs(job_keys)])

    async def discover_schedulers(self, config: ClusterConfig) -> None:
        """Every scheduler that this worker knows may have been removed. A connection to a store relays the others."""
        while True:
            await asyncio.sleep(DISCOVERY_INTERVAL_S)
            if not self._connections:
                with closing(StorePool(config)) as stores:
                    await stores.open_connections(DISCOVERY_INTERVAL_S)

    async def report_confinement(self, is_known: asyncio.Event) -> None:
        """Tell the schedulers why this worker cannot confine commands, until it can."""
        reported_error = ""
        while True:
            if (error := await self._executor.check_confinement()) != reported_error:
                logger.warning("%s", error or "confinement is available")
                reported_error = error
                self._greeting = [each for each in self._greeting if not isinstance(each, Confinement)]
                self._announce_state(Confinement(error))
            is_known.set()
            if not error:
                return
            await asyncio.sleep(TRIAL_RETRY_INTERVAL_S)

    def _announce_state(self, message: FromWorker) -> None:
        self._greeting.append(message)
        for connection in self._connections.values():
            connection.send([message])

    async def wait_until_idle(self, timeout_s: float) -> None:
        """Return after timeout_s in which the worker had no execution, and none waited that it could run."""
        idle_s = 0.0
        while idle_s < timeout_s:
            self._has_had_work = not self._slots.is_idle
            if not self._has_had_work:
                self._send_to_all(Idle())
            await asyncio.sleep(IDLE_POLL_INTERVAL_S)
            idle_s = 0 if self._has_had_work else idle_s + IDLE_POLL_INTERVAL_S
        logger.info("idle for %g s", timeout_s)

    async def drain_executions(self) -> None:
        logger.info("draining")
        self._announce_state(Draining())
        while not self._slots.is_idle:
            await asyncio.sleep(DRAIN_POLL_INTERVAL_S)
        self._handover.start_waiting(time.monotonic())
        holds, request_counts = self._executor.holds, Counter[int]()
        while holds.list_job_keys() or set(self._executor.trees.list_job_keys()) & set(self._slots.list_job_keys()):
            held_keys, now = set(itertools.starmap(PartitionKey, holds.list_partition_keys())), time.monotonic()
            for job_key in self._handover.take_due_jobs(held_keys, self._slots.list_job_keys(), now):
                self._offer_outputs(job_key, held_keys, request_counts[job_key])
                request_counts[job_key] += 1
            if self._handover.has_ended(self._slots.list_partition_keys() | held_keys, now):
                return
            await asyncio.sleep(DRAIN_POLL_INTERVAL_S)

    def _offer_outputs(self, job_key: int, held_keys: set[PartitionKey], request_count: int) -> None:
        """All workers ask the same scheduler first, which then reads the job's logs once for all."""
        if schedulers := sorted(self._connections):
            own_keys = (key for key in held_keys if key.job_key == job_key)
            replicas = (each for key in own_keys for each in self._executor.holds.list_replicas(*key))
            request = HandOverOutputs(job_key, [(task, digest) for task, digest, is_whole in replicas if is_whole])
            self._connections[schedulers[(job_key + request_count) % len(schedulers)]].send([request])

    async def close(self) -> None:
        await self._executor.small_tasks.close()
        for execution in self._requests:
            self.abort_execution(execution)
        await asyncio.gather(*(task for task, _ in self._requests.values()), return_exceptions=True)
        await self._file_requests.close()
        self._timer.close()


async def run_worker(config: ClusterConfig, node: NodeConfig) -> None:
    """Run until cancelled, or until drained after SIGTERM or node.idle_timeout_s."""
    reuse_transfer_buffers()
    gc.freeze()
    gc.set_threshold(10_000, 20, 20)  # Each collection traverses the tables of holds and results.
    terminated = asyncio.Event()
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, terminated.set)
    executor = Executor(config, node)
    server = WorkerServer(node, executor, await executor.start())
    try:
        async with asyncio.TaskGroup() as group:
            tasks = [group.create_task(server.report_confinement(is_known := asyncio.Event()))]
            with suppress(TimeoutError):
                await asyncio.wait_for(is_known.wait(), TRIAL_TIMEOUT_S)
            dialing = maintain_scheduler_connections(
                lambda: config.get_membership().schedulers, config.credentials, server.add_connection
            )
            tasks += map(group.create_task, (dialing, server.discover_schedulers(config), server.query_jobs()))
            if node.idle_timeout_s:
                tasks.append(group.create_task(server.wait_until_idle(node.idle_timeout_s)))
                tasks[-1].add_done_callback(lambda _: terminated.set())
            await terminated.wait()
            await server.drain_executions()
            for task in tasks:
                task.cancel()
    finally:
        await server.close()
        await executor.close()
