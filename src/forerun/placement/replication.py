"""Copies outputs to another worker when a draining or lost worker would leave them with too few holders."""

from collections import Counter
from collections.abc import Mapping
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


class _Request(NamedTuple):
    partition_key: PartitionKey
    departing_worker: str
    tasks: list[int]
    deadline: float  # From then until its reply, the target counts as unable to take copies.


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
        self._finished: set[str] = set()  # The departing workers for which the latest check found nothing to copy.

    def reset_worker(self, name: str) -> None:
        """Call when the worker connects or disconnects."""
        self._requests.pop(name, None)
        self._failure_counts.pop(name, None)
        self._finished.discard(name)

    def end_request(self, target: str, reply: Replicated) -> None:
        request, tasks = self._requests.get(target), [task for task, _, _ in reply.replicas]
        if request and (request.partition_key, request.tasks) == (reply.partition_key, tasks):
            del self._requests[target]
            self._failure_counts[request.departing_worker] += not all(is_complete for *_, is_complete in reply.replicas)
        if partition := self._partitions.get(reply.partition_key):
            partition.reactor.add_replicas(target, reply.replicas)

    def copy_outputs(self, now: float) -> None:
        self._requests = {name: each for name, each in self._requests.items() if each.partition_key in self._partitions}
        departing = [
            worker
            for worker in self._registry.workers.values()
            if (worker.is_draining and worker.is_responsive)
            or (now >= worker.absent_since + RECONNECTION_S and worker.name not in self._finished)
        ]
        all_targets = {key: self._list_targets(key, now) for key in self._partitions if departing}
        for worker in departing:
            name, is_incomplete = worker.name, self._send_requests(worker, all_targets, now)
            if worker.is_responsive and self._partitions:
                is_incomplete |= self._tables.executions.is_busy(name) or self._registry.has_last_tree_copy(name)
                # One more check lets the other owners see what the last commits here have verified.
                keys = list(self._partitions) if name in self._finished and not is_incomplete else []
                self._tables.outbox.queue_message(name, DrainProgress(keys))
            (self._finished.discard if is_incomplete else self._finished.add)(name)

    def _list_targets(self, key: PartitionKey, now: float) -> list[str]:
        """In the partition's order of preference, because an output's consumers will fetch it there anyway."""
        self._tables.selector.refresh_pools()
        healthy, _ = self._tables.selector.get_pools(key, None)
        overdue = {name for name, request in self._requests.items() if now > request.deadline}
        return [load.worker.name for load in healthy.loads if not (load.worker.name in overdue or load.is_disk_full)]

    def _send_requests(self, departing: Worker, all_targets: dict[PartitionKey, list[str]], now: float) -> bool:
        """Returns whether any of the worker's outputs still needs a copy that a worker or store could take."""
        is_incomplete = False
        for key, partition in self._partitions.items():
            targets = all_targets[key] if self._failure_counts[departing.name] < MAX_FAILED_REQUESTS else []
            if not targets:
                if departing.is_responsive:
                    is_incomplete |= partition.reactor.holdings.copy_to_stores(
                        partition.replicas.list_held_tasks(departing.name)
                    )
                continue
            if not (holds := partition.replicas.list_holds(departing.name)):
                continue
            free = [name for name in targets if name not in self._requests]
            in_flight = filter(None, map(self._requests.get, targets))
            requested_tasks = {task for each in in_flight if each.partition_key == key for task in each.tasks}
            requests: dict[str, Replicate] = {}
            request_bytes: Counter[str] = Counter()
            for task, digest in holds:
                found = self._find_underreplicated(partition, task, digest, departing)
                if found is None or set(found[1]).issuperset(targets):
                    continue
                is_incomplete = True
                if not free:
                    break
                if task in requested_tasks:
                    continue
                target = next((name for name in free if name not in found[1]), None)
                if target is None:
                    continue
                partition.replicas.add_hold(task, digest, target, is_complete=False)
                request = requests.get(target, Replicate(key, [], []))
                requests[target] = Replicate(key, [*request.tasks, task], [*request.outputs, found[0]])
                request_bytes[target] += sum(file.size for file in found[0].files)
                if len(request.tasks) + 1 >= MAX_REQUEST_OUTPUTS or request_bytes[target] >= MAX_REQUEST_BYTES:
                    free.remove(target)
            for target, request in requests.items():
                deadline = now + compute_copy_timeout_s(request_bytes[target])
                self._requests[target] = _Request(key, departing.name, request.tasks, deadline)
                self._tables.outbox.define_partition(target, partition.reactor.get_definition())
                self._tables.outbox.queue_message(target, request)
        return is_incomplete

    def _find_underreplicated(
        self, partition: Partition, task: int, digest: bytes, departing: Worker
    ) -> tuple[FileSet, list[str]] | None:
        """Return the output with its sources, and the workers that must not get it, if it should be copied."""
        holdings = partition.reactor.holdings
        blob = holdings.find_unique_output(task)
        if blob is None or blob.digest != digest or holdings.is_checkpointed(task):
            return None
        workers = self._registry.workers
        if not departing.is_responsive:
            self._tables.presume_audit_copy(partition, task, digest)
        holders = partition.replicas.list_holders(task, digest, limit=None)
        if departing.is_responsive:
            needs_copy = departing.name in holders and all(workers[name].is_draining for name in holders)
            excluded = holders
        else:
            expected = filter(None, map(workers.get, self._tables.locate_output(partition, task, digest)))
            domains = {each.site.domain for each in expected if each.is_responsive and not each.is_draining}
            loss_s = holdings.estimate_loss_s(task) if holders and len(domains) == 1 else 0
            needs_copy = blob.size / TRANSFER_BYTES_PER_S < loss_s
            excluded = [name for name, each in workers.items() if each.site.domain in domains] if needs_copy else []
        sources = [workers[name].hello.blob_address for name in holders[:MAX_LISTED_SOURCES]]
        return (replace(blob.decode_files(), sources=sources), excluded) if needs_copy else None
