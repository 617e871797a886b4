"""The placement tables of one scheduler, and the partitions that they serve."""

from collections.abc import Callable, Collection, Sequence
from heapq import nlargest
from operator import itemgetter
from typing import NamedTuple

from forerun.messages.worker import Dispatch, ToWorker
from forerun.partition.introspection import find_live_attempt
from forerun.partition.reactor import PartitionReactor
from forerun.partition.state.attempts import Attempt
from forerun.partition.state.outputs import BlobOutput
from forerun.placement.demands import DemandTable
from forerun.placement.executions import ExecutionTable
from forerun.placement.loads import LoadTable, WorkerLoad
from forerun.placement.outbox import WorkerOutbox
from forerun.placement.progress import JobProgress
from forerun.placement.registry import WorkerRegistry
from forerun.placement.replicas import ReplicaIndex
from forerun.placement.selection import SAMPLE_SIZE, InputLocation, WorkerSelector


class Partition(NamedTuple):
    reactor: PartitionReactor
    replicas: ReplicaIndex


class PlacementTables:
    def __init__(
        self,
        incarnation: int,
        send_frame: Callable[[str, Sequence[ToWorker]], int],
        get_time: Callable[[], float],
        get_wall_time: Callable[[], float],
    ) -> None:
        self.outbox = WorkerOutbox(send_frame)
        self.registry = WorkerRegistry(self.outbox, get_time, get_wall_time)
        self.loads = LoadTable()
        self.executions = ExecutionTable(incarnation, self.outbox)
        self.selector = WorkerSelector(self.registry, self.loads, self.executions.waiting)
        self.progress = JobProgress()
        self.demands = DemandTable(self.loads, self.selector, self.progress, self.outbox)

    def send_dispatch(
        self, reactor: PartitionReactor, load: WorkerLoad, attempts: list[Attempt], dispatch: Dispatch, now: float
    ) -> None:
        """Assign the executions of attempts to load's worker, and queue dispatch for it."""
        self.executions.assign_executions(load, attempts, dispatch, now)
        count = len(dispatch.entries)
        self.loads.record_dispatch(load, count * dispatch.cpus, count * dispatch.memory_mb, dispatch.weight)
        self.outbox.define_partition(load.worker.name, reactor.get_definition())
        self.outbox.queue_message(load.worker.name, dispatch)

    def locate_inputs(self, partition: Partition, attempt: Attempt) -> list[InputLocation]:
        """Return where the attempt's largest inputs are."""
        reactor = partition.reactor
        if not (reactor.has_blobs and (blobs := reactor.list_blob_inputs(attempt))):
            return []
        fields = list(map(BlobOutput.unpack_fields, blobs))
        if len(fields) > SAMPLE_SIZE:
            fields = nlargest(SAMPLE_SIZE, fields, key=itemgetter(2))
        return [InputLocation(size, self.locate_output(partition, task, digest)) for task, digest, size in fields]

    def locate_output(self, partition: Partition, task: int, digest: bytes) -> Collection[str]:
        workers = partition.replicas.get_workers(task, digest)
        if len(workers) < SAMPLE_SIZE and (producer := find_live_attempt(partition.reactor, task)):
            # Its auditor probably has the same bytes, although the result is not due yet.
            auditor = self.executions.find_site(producer, is_audit=True)
            if auditor and auditor.worker not in workers:
                return [*workers, auditor.worker]
        return workers
