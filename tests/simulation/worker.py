"""The simulated counterpart of forerun.worker.server."""

from dataclasses import dataclass
from itertools import count
from math import inf
from random import Random
from types import SimpleNamespace

from msgspec import msgpack

from forerun.messages.trees import GetTreeListing, GetTrees, HoldTrees
from forerun.messages.worker import (
    COMPARE,
    CachedJobs,
    Draining,
    DrainProgress,
    DropHolds,
    EndedJobs,
    ErrorKind,
    GetToolVersions,
    Hello,
    Replicate,
    Replicated,
    ToWorker,
)
from forerun.outputs import compute_output_digest
from forerun.placement.disk import SURPLUS_USAGE
from forerun.worker.cache.blobs import SHORTAGE_REPORT_DURATION_S
from forerun.worker.drain import Handover
from forerun.worker.request import ExecutionError
from forerun.worker.slots.machine import WorkerSlots
from tests.simulation import internals
from tests.simulation.events import Process
from tests.simulation.executor import Executor
from tests.simulation.violations import require
from tests.simulation.waste_checks import check_aborted_execution

JOB_QUERY_INTERVAL_S = 5.0
DRAIN_POLL_INTERVAL_S = 0.05
TIMER_DELAY_S = 1e-6

_decode_frame = msgpack.Decoder(list[ToWorker]).decode


@dataclass(frozen=True)
class WorkerOptions:
    host: str = "host-0"
    slots: int = 2
    memory_mb: int = 1000
    corrupt_rate: float = 0.0
    slowdown: float = 1.0
    max_blob_count: float = inf  # The disk budget.
    disk_blob_count: float = inf  # Writes beyond this fail.
    address_host: str = ""  # In its blob address. By default its name.
    resources: tuple[tuple[str, int], ...] = ()


class WorkerProcess(Process):
    """Implements WorkerEffects."""

    def __init__(self, cluster, name, options, blob_address):
        super().__init__(cluster.loop, name)
        self.options = options
        self.hello = Hello(
            name, options.host, options.slots, options.memory_mb, blob_address, "", dict(options.resources)
        )
        self.executor = Executor(cluster, name, blob_address)
        rng = Random(self.loop.rng.getrandbits(64))
        self.slots = WorkerSlots(
            self, rng, options.slots, options.memory_mb, options.corrupt_rate, options.slowdown, self.hello.resources
        )
        self.is_draining = False
        self.transfer_speeds = None
        self._cluster = cluster
        self._network = cluster.network
        self._counts = cluster.counts
        self._workers_with_full_disks = cluster.workers_with_full_disks
        self._endpoints = {}
        self._handover = Handover()
        self._routines = {}  # By execution.
        self._requests = {}  # By execution, while it holds its inputs.
        self._step_at = inf
        for scheduler in cluster.scheduler_names:
            self.start_routine(self._network.dial_node(self, scheduler))
        self.start_routine(self._query_jobs())

    def add_endpoint(self, endpoint):
        self._endpoints[endpoint.peer_name] = endpoint
        self.slots.add_scheduler(endpoint.peer_name)
        endpoint.send_frame([self.hello, Draining()] if self.is_draining else [self.hello])

    def remove_endpoint(self, endpoint):
        del self._endpoints[endpoint.peer_name]
        self.slots.remove_scheduler(endpoint.peer_name)
        self._run_step()
        self.start_routine(self._network.dial_node(self, endpoint.peer_name))

    def receive_frame(self, endpoint, frame):
        self.slots.receive_messages(endpoint.peer_name, _decode_frame(frame))
        self._run_step()

    def _run_step(self):
        step_at = max(self.slots.run_step(), self.get_time())
        if step_at != self._step_at:
            self._step_at = step_at
            if step_at < inf:
                self.call_later(step_at - self.get_time() + TIMER_DELAY_S, self._fire_timer, step_at)
        cpus = memory_mb = 0
        for _, dispatch in internals.list_running_executions(self.slots):
            cpus += dispatch.cpus
            memory_mb += dispatch.memory_mb
        is_within_capacity = cpus <= self.hello.slots and memory_mb <= self.hello.memory_mb
        require(is_within_capacity, "capacity", "{} uses {} slots and {} MB", self.hello, cpus, memory_mb)

    def _fire_timer(self, step_at):
        if step_at == self._step_at:
            self._step_at = inf
            self._run_step()

    def _query_jobs(self):
        """Asks the schedulers in turn and not at random, so that the time to reach a live one is bounded."""
        for query_index in count():
            yield JOB_QUERY_INTERVAL_S
            job_keys = sorted({key[0] for key in self.executor.holds} | self.slots.list_job_keys())
            self._handover.record_jobs(job_keys, self.loop.now)
            if job_keys and self._endpoints:
                list(self._endpoints.values())[query_index % len(self._endpoints)].send_frame([CachedJobs(job_keys)])

    def drain_executions(self, on_drained):
        """A routine that takes no more executions, and calls on_drained when the present ones are reported."""
        self.is_draining = True
        self._counts["drains"] += 1
        self._cluster.drained_workers.add(self.name)
        for endpoint in self._endpoints.values():
            endpoint.send_frame([Draining()])
        while not self.slots.is_idle:
            yield DRAIN_POLL_INTERVAL_S
        self._handover.start_waiting(self.loop.now)
        while (
            self.executor.holds or self.executor.trees.job_keys & set(self.slots.list_job_keys())
        ) and not self._handover.has_ended(self.slots.list_partition_keys(), self.loop.now):
            yield DRAIN_POLL_INTERVAL_S
        on_drained()

    def _burn_cpu(self, execution, duration_s):
        yield duration_s
        del self._routines[execution]
        self.slots.end_burn(execution)
        self._run_step()

    def _prepare_request(self, execution, request):
        try:
            if internals.get_execution_role(execution) == COMPARE:
                raise ExecutionError(ErrorKind.PERMANENT, "the outputs differ at offset 0")
            self._requests[execution] = request
            yield from self.executor.hold_inputs(request)
        except ExecutionError as error:
            self._release_inputs(execution)
            self.slots.fail_execution(execution, error)
        else:
            self.slots.end_preparation(execution)
        del self._routines[execution]
        self._run_step()

    def _execute_request(self, execution):
        request, role = self._requests[execution], internals.get_execution_role(execution)
        request.slot = SimpleNamespace(release=lambda: self._release_slot(execution))
        try:
            result = yield from self.executor.run_request(
                request, role, execution.entry.attempt_id, self.options.slowdown
            )
        except ExecutionError as error:
            self.slots.fail_execution(execution, error)
        else:
            self.slots.complete_execution(execution, *result)
        self._release_inputs(execution)
        del self._routines[execution]
        self._run_step()

    def _release_slot(self, execution):
        self.slots.release_slot(execution)
        self._run_step()

    def _release_inputs(self, execution):
        if request := self._requests.pop(execution, None):
            self.executor.release_inputs(request)

    # WorkerEffects

    def send_to_scheduler(self, scheduler, messages):
        self._endpoints[scheduler].send_frame(messages)

    def burn_cpu(self, execution):
        self._routines[execution] = self.start_routine(self._burn_cpu(execution, execution.cpu_s))

    def prepare_request(self, execution, request):
        self._routines[execution] = self.start_routine(self._prepare_request(execution, request))

    def run_prepared(self, execution):
        self._routines[execution] = self.start_routine(self._execute_request(execution))

    def abort_execution(self, execution):
        partition, age_s = execution.partition, self.get_time() - (execution.started_at or inf)
        check_aborted_execution(self._cluster, execution.id, partition.key.job_key, partition.definition.run, age_s)
        if routine := self._routines.pop(execution, None):
            routine.close()
        self._release_inputs(execution)
        return True

    def hold_output(self, key, task, output):
        self.executor.hold_output(*key, task, output)

    def list_replicas(self, key):
        return self.executor.list_replicas(key)

    def get_transfer_speeds(self):
        return self.transfer_speeds

    def has_disk_shortage(self):
        return self.loop.now < self.executor.shortage_at + SHORTAGE_REPORT_DURATION_S

    def get_disk_usage(self):
        if (usage := len(self.executor.blobs) / self.options.max_blob_count) > SURPLUS_USAGE:
            self._workers_with_full_disks.add(self.name)
        return usage

    def take_transferred_bytes(self, key):
        return 0

    def handle_cache_message(self, scheduler, message):
        match message:
            case DropHolds(key, replicas):
                self.executor.drop_holds([(*key, *replica) for replica in replicas])
            case EndedJobs(job_keys):
                self.executor.drop_holds([key for key in self.executor.holds if key[0] in job_keys])
            case DrainProgress():
                self._handover.record_progress(scheduler, message, self.loop.now)
            case GetTrees() | GetTreeListing() | HoldTrees() | GetToolVersions():
                self.slots.send_message(scheduler, self.executor.trees.answer_message(message))
            case Replicate():
                self.start_routine(self._replicate_outputs(scheduler, message))

    def _replicate_outputs(self, scheduler, request):
        copied = yield from self.executor.replicate_outputs(request)
        present = {*copied, *(each[:2] for each in self.executor.list_replicas(request.partition_key) if each[2])}
        requested = zip(request.tasks, map(compute_output_digest, request.outputs), strict=True)
        replicas = [(*each, each in present) for each in requested]
        self.slots.send_message(scheduler, Replicated(request.partition_key, replicas))
        self._run_step()
