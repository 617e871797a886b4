"""Copies outputs to another worker when a draining or lost worker would leave them with too few holders."""

from collections import Counter, deque
from collections.abc import Callable, Mapping
from dataclasses import dataclass, field
from functools import cache, partial
from typing import NamedTuple

from msgspec.structs import replace

from forerun.blobs.protocol import compute_copy_timeout_s
from forerun.messages.worker import DrainProgress, PartitionKey, Replicate, Replicated
from forerun.outputs import FileSet
from forerun.placement.registry import RECONNECTION_S, Worker
from forerun.placement.replicas import MAX_LISTED_SOURCES
from forerun.placement.selection import TRANSFER_BYTES_PER_S
from forerun.placement.tables import Partition, PlacementTables

MAX_REQUEST_OUTPUTS = 256
MAX_REQUEST_BYTES = 256 << 20
MAX_FAILED_REQUESTS = 8  # For one worker's outputs. Whatever is not copied can be recomputed.
MAX_EXAMINED_COUNT = 2048  # Holds in one check, which takes about 30 ms (journal/fleet-size.md).
TARGETS_PER_HOLD = 16  # Listing that many takes as long as examining a hold.

_Hold = tuple[int, bytes]  # A task index and an output digest.


class _Request(NamedTuple):
    partition_key: PartitionKey
    departing_worker: str
    tasks: list[int]
    deadline: float  # From then until its reply, the target counts as unable to take copies.


class _Shortage(NamedTuple):
    """An output that needs another copy."""

    output: FileSet  # With its sources.
    excluded_domains: set[str]

    def admits_worker(self, worker: Worker) -> bool:
        return worker.site.domain not in self.excluded_domains


class _Targets(NamedTuple):
    """The workers that can take a partition's copies, during one check."""

    workers: list[Worker]
    free: deque[Worker]  # Includes those of them that have no request.
    requested_tasks: set[int]


@dataclass
class _Scan:
    """One pass over a departing worker's holds. It continues in the next check where it has stopped."""

    keys: list[PartitionKey] = field(default_factory=list)  # The partitions when it began.
    pending: dict[PartitionKey, deque[_Hold] | None] = field(default_factory=dict)  # None until the holds are listed.
    is_incomplete: bool = False  # An output needed a copy that a worker or store could take.


class Replicator:
    """A draining worker hands over what no other worker or store holds: to a worker that stays, or else to a store.

    An absent worker's outputs get a copy in a second failure domain again if that is cheaper than their expected loss.
    """

    def __init__(self, tables: PlacementTables, partitions: Mapping[PartitionKey, Partition]) -> None:
        self._tables = tables
        self._registry = tables.registry
        self._partitions = partitions
        self._requests: dict[str, _Request] = {}  # In flight, by target.
        self._failure_counts: Counter[str] = Counter()  # By departing worker.
        self._finished: set[str] = set()  # The departing workers whose latest scan found nothing to copy.
        self._scans: dict[str, _Scan] = {}  # By departing worker, oldest first.
        self._remaining_count = 0  # Of MAX_EXAMINED_COUNT, in the present check.

    def reset_worker(self, name: str) -> None:
        """Call when the worker connects or disconnects."""
        self._requests.pop(name, None)
        self._failure_counts.pop(name, None)
        self._finished.discard(name)
        self._scans.pop(name, None)

    def end_request(self, target: str, reply: Replicated) -> None:
        request, tasks = self._requests.get(target), [task for task, _, _ in reply.replicas]
        if request and (request.partition_key, request.tasks) == (reply.partition_key, tasks):
            del self._requests[target]
            self._failure_counts[request.departing_worker] += not all(is_complete for *_, is_complete in reply.replicas)
        if partition := self._partitions.get(reply.partition_key):
            partition.reactor.add_replicas(target, reply.replicas)

    def copy_outputs(self, now: float) -> None:
        """Continue the scans of the departing workers' holds, oldest first, for up to MAX_EXAMINED_COUNT holds."""
        self._requests = {name: each for name, each in self._requests.items() if each.partition_key in self._partitions}
        departing = {
            name: worker
            for name, worker in self._registry.workers.items()
            if (worker.is_draining and worker.is_responsive)
            or (now >= worker.absent_since + RECONNECTION_S and name not in self._finished)
        }
        self._scans = {name: scan for name, scan in self._scans.items() if name in departing}
        self._scans |= {name: _Scan() for name in departing if name not in self._scans}
        self._remaining_count, list_targets = MAX_EXAMINED_COUNT, cache(partial(self._list_targets, now=now))
        for name, scan in list(self._scans.items()):
            if self._remaining_count > 0 and self._continue_scan(departing[name], scan, list_targets, now):
                self._end_scan(departing[name], self._scans.pop(name))
            elif departing[name].is_responsive and self._partitions and name not in self._finished:
                self._tables.outbox.queue_message(name, DrainProgress([]))

    def _end_scan(self, worker: Worker, scan: _Scan) -> None:
        name, is_incomplete = worker.name, scan.is_incomplete
        if worker.is_responsive and self._partitions:
            is_incomplete |= self._tables.executions.is_busy(name) or self._registry.has_last_tree_copy(name)
            # One more scan lets the other owners see what the last commits here have verified.
            keys = scan.keys if name in self._finished and not is_incomplete else []
            self._tables.outbox.queue_message(name, DrainProgress(keys))
        (self._finished.discard if is_incomplete else self._finished.add)(name)

    def _list_targets(self, key: PartitionKey, now: float) -> _Targets:
        """In the partition's order of preference, because an output's consumers will fetch it there anyway."""
        self._tables.selector.refresh_pools()
        healthy, _ = self._tables.selector.get_pools(key, None)
        overdue = {name for name, request in self._requests.items() if now > request.deadline}
        loads = [load for load in healthy.loads if not (load.worker.name in overdue or load.is_disk_full)]
        in_flight = filter(None, [self._requests.get(load.worker.name) for load in loads])
        requested_tasks = set[int]().union(*[each.tasks for each in in_flight if each.partition_key == key])
        self._remaining_count -= len(loads) // TARGETS_PER_HOLD
        return _Targets([load.worker for load in loads], deque([load.worker for load in loads]), requested_tasks)

    def _continue_scan(
        self, departing: Worker, scan: _Scan, list_targets: Callable[[PartitionKey], _Targets], now: float
    ) -> bool:
        """Returns whether the scan has ended."""
        if not scan.keys:
            scan.keys = list(self._partitions)
            scan.pending = dict.fromkeys(scan.keys)
        for key, holds in list(scan.pending.items()):
            if self._remaining_count <= 0:
                break
            self._remaining_count -= 1
            if (partition := self._partitions.get(key)) and (
                holds or partition.replicas.list_held_tasks(departing.name)
            ):
                if self._failure_counts[departing.name] < MAX_FAILED_REQUESTS and list_targets(key).workers:
                    holds = scan.pending[key] = holds or deque(partition.replicas.list_holds(departing.name))
                    scan.is_incomplete |= self._send_requests(departing, partition, holds, list_targets(key), now)
                    if holds:
                        continue
                elif departing.is_responsive:
                    tasks = partition.replicas.list_held_tasks(departing.name)
                    scan.is_incomplete |= partition.reactor.holdings.copy_to_stores(tasks)
            del scan.pending[key]
        if scan.is_incomplete:
            self._finished.discard(departing.name)
        return not scan.pending

    def _send_requests(
        self, departing: Worker, partition: Partition, holds: deque[_Hold], targets: _Targets, now: float
    ) -> bool:
        """Take holds until one has to wait for a target. Returns whether any needs a copy that a worker could take."""
        key, is_incomplete = partition.reactor.key, False
        outputs_by_target: dict[str, dict[int, FileSet]] = {}
        request_bytes: Counter[str] = Counter()
        free = targets.free
        while holds and self._remaining_count > 0:
            self._remaining_count -= 1
            task, digest = holds[0]
            shortage = self._find_underreplicated(partition, task, digest, departing)
            if shortage and any(map(shortage.admits_worker, targets.workers)):
                is_incomplete = True
                if task not in targets.requested_tasks:
                    while free and free[0].name in self._requests:
                        free.popleft()
                    available = (each for each in free if each.name not in self._requests)
                    if (worker := next(filter(shortage.admits_worker, available), None)) is None:
                        break
                    partition.replicas.add_hold(task, digest, target := worker.name, is_complete=False)
                    targets.requested_tasks.add(task)
                    outputs = outputs_by_target.setdefault(target, {})
                    outputs[task] = shortage.output
                    request_bytes[target] += sum(file.size for file in shortage.output.files)
                    if len(outputs) >= MAX_REQUEST_OUTPUTS or request_bytes[target] >= MAX_REQUEST_BYTES:
                        free.remove(worker)
            holds.popleft()
        for target, outputs in outputs_by_target.items():
            request = Replicate(key, list(outputs), list(outputs.values()))
            deadline = now + compute_copy_timeout_s(request_bytes[target])
            self._requests[target] = _Request(key, departing.name, request.tasks, deadline)
            self._tables.outbox.define_partition(target, partition.reactor.get_definition())
            self._tables.outbox.queue_message(target, request)
        return is_incomplete

    def _find_underreplicated(
        self, partition: Partition, task: int, digest: bytes, departing: Worker
    ) -> _Shortage | None:
        holdings = partition.reactor.holdings
        blob = holdings.find_unique_output(task)
        if blob is None or blob.digest != digest or holdings.is_checkpointed(task):
            return None
        workers, domains = self._registry.workers, set[str]()
        if not departing.is_responsive:
            self._tables.presume_audit_copy(partition, task, digest)
        holders = partition.replicas.list_holders(task, digest, limit=None)
        if departing.is_responsive:
            needs_copy = departing.name in holders and all(workers[name].is_draining for name in holders)
        else:
            expected = filter(None, map(workers.get, self._tables.locate_output(partition, task, digest)))
            domains = {each.site.domain for each in expected if each.is_responsive and not each.is_draining}
            loss_s = holdings.estimate_loss_s(task) if holders and len(domains) == 1 else 0
            needs_copy = blob.size / TRANSFER_BYTES_PER_S < loss_s
        if not needs_copy:
            return None
        sources = [workers[name].hello.blob_address for name in holders[:MAX_LISTED_SOURCES]]
        return _Shortage(replace(blob.decode_files(), sources=sources), domains)
