"""The placement tables of one scheduler, and the partitions that they serve."""

from collections.abc import Callable, Collection, Iterable, Iterator, Sequence
from heapq import nlargest
from operator import attrgetter
from typing import NamedTuple, TypeGuard

from msgspec.structs import replace

from forerun.blobs.protocol import CHUNK_BYTES
from forerun.messages.worker import AUDIT, Dispatch, DispatchEntry, ToWorker
from forerun.outputs import FileSet
from forerun.partition.introspection import find_live_attempt
from forerun.partition.reactor import PartitionReactor
from forerun.partition.state.attempts import Attempt
from forerun.placement.demands import DemandTable
from forerun.placement.executions import ExecutionTable
from forerun.placement.limits import LimitTable
from forerun.placement.loads import LoadTable, WorkerLoad
from forerun.placement.outbox import WorkerOutbox
from forerun.placement.progress import JobProgress
from forerun.placement.registry import WorkerRegistry
from forerun.placement.replicas import ReplicaIndex
from forerun.placement.selection import SAMPLE_SIZE, InputLocation, WorkerSelector
from forerun.placement.speeds import WorkerSpeeds

_get_size = attrgetter("size")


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
        self.limits = LimitTable(self.registry, self.executions, self.outbox)
        self.speeds = WorkerSpeeds()
        self.selector = WorkerSelector(self.registry, self.loads, self.speeds, self.executions.waiting)
        self.progress = JobProgress()
        self.demands = DemandTable(self.loads, self.selector, self.progress, self.outbox)

    def send_dispatch(
        self, reactor: PartitionReactor, load: WorkerLoad, attempts: list[Attempt], dispatch: Dispatch, now: float
    ) -> None:
        """Assign the executions of attempts to load's worker, and queue dispatch for it."""
        self.executions.assign_executions(load, attempts, dispatch, now)
        count = len(dispatch.entries)
        self.loads.record_dispatch(
            load, count * dispatch.cpus, count * dispatch.memory_mb, dispatch.weight, dispatch.resources
        )
        if attempts[0].requirements.limited:
            self.hold_limits(attempts[0], dispatch.role)
        self.outbox.define_partition(load.worker.name, reactor.get_definition())
        self.outbox.queue_message(load.worker.name, dispatch)

    def hold_limits(self, attempt: Attempt, role: int) -> None:
        """Count the execution that has just been assigned or attached."""
        if execution := self.executions.find_latest(attempt, role):
            self.limits.add_holder(execution, attempt.requirements.limited)

    def revise_sources(self, reactor: PartitionReactor, entry: DispatchEntry) -> DispatchEntry:
        """A large input arrives in pieces from all of its sources, so it needs a second one, and no slow one."""
        if not any(map(_is_large, entry.inputs)):
            return entry
        inputs = [
            replace(value, sources=self._list_sources(reactor, task, value.sources)) if _is_large(value) else value
            for task, value in zip(entry.input_tasks or (), entry.inputs, strict=True)
        ]
        return replace(entry, inputs=inputs)

    def _list_sources(self, reactor: PartitionReactor, task: int, addresses: list[str]) -> list[str]:
        registry, slow = self.registry, self.speeds.slow
        slow_addresses = {registry.workers[name].hello.blob_address for name in slow if name in registry.workers}
        sources = [each for each in addresses if each not in slow_addresses] or addresses
        auditor = registry.workers.get(self._find_auditor(reactor, task)) if len(sources) == 1 else None
        if auditor and auditor.is_responsive and auditor.name not in slow:
            return list(dict.fromkeys([*sources, auditor.hello.blob_address]))
        return sources

    def _find_auditor(self, reactor: PartitionReactor, task: int) -> str:
        """The auditor of a live attempt probably has its output, although the result may not be due yet."""
        producer = find_live_attempt(reactor, task)
        site = self.executions.find_site(producer, is_audit=True) if producer else None
        return site.worker if site else ""

    def presume_audit_copy(self, partition: Partition, task: int, digest: bytes) -> None:
        """Offer the output of an audit that has ended. If it differs, a fetch fails, and the verdict is awaited."""
        producer = find_live_attempt(partition.reactor, task)
        if producer and (audit := self.executions.find_latest(producer, AUDIT)) and not audit.cpus:
            partition.replicas.add_holders(task, digest, [audit.site.worker])

    def locate_inputs(self, partition: Partition, attempt: Attempt) -> list[InputLocation]:
        """Return where the attempt's largest inputs are."""
        reactor = partition.reactor
        if not (reactor.has_blobs and (blobs := reactor.list_blob_inputs(attempt))):
            return []
        if len(blobs) > SAMPLE_SIZE:
            blobs = nlargest(SAMPLE_SIZE, blobs, key=_get_size)
        return [InputLocation(each.size, self.locate_output(partition, each.task, each.digest)) for each in blobs]

    def select_holders(
        self, partition: Partition, attempt: Attempt, loads: Iterable[WorkerLoad]
    ) -> Iterator[WorkerLoad]:
        """Yield those of loads that locate_output lists for each of the attempt's blob inputs, if it has any."""
        blobs, get_workers = partition.reactor.list_blob_inputs(attempt), partition.replicas.get_workers
        for load in loads if 0 < len(blobs) <= SAMPLE_SIZE else ():
            name = load.worker.name
            for blob in blobs:
                task = blob.task
                if name not in get_workers(task, blob.digest) and name != self._find_auditor(partition.reactor, task):
                    break
            else:
                yield load

    def locate_output(self, partition: Partition, task: int, digest: bytes) -> Collection[str]:
        workers = partition.replicas.get_workers(task, digest)
        auditor = self._find_auditor(partition.reactor, task) if len(workers) < SAMPLE_SIZE else ""
        return [*workers, auditor] if auditor and auditor not in workers else workers


def _is_large(value: object) -> TypeGuard[FileSet]:
    return type(value) is FileSet and max(map(_get_size, value.files), default=0) > CHUNK_BYTES
