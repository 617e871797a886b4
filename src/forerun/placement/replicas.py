"""Which workers hold the outputs that one partition produces or reads."""

from array import array
from collections.abc import Callable, Collection, Iterable
from math import inf
from operator import attrgetter

from forerun.messages.worker import DropHolds, PartitionKey
from forerun.net.handshake import LINK_TIMEOUT_S
from forerun.partition.interfaces import Fleet
from forerun.placement.outbox import WorkerOutbox
from forerun.placement.registry import RECONNECTION_S, Worker, WorkerRegistry
from forerun.placement.replica_rows import ReplicaRows

MAX_LISTED_SOURCES = 4
STALE_REPORT_S = 15.0  # A failed fetch that is reported this soon after its source's absence may stem from it.
UNREACHABLE_READER_COUNT = 2

# The state of one worker's replica.
_HELD = 1  # The worker keeps it for this partition, until a DropHolds.
_COMPLETE = 2  # The worker can serve it.

_MIN_TASK_LIST_LIMIT = 1024

_get_blob_address = attrgetter("hello.blob_address")


class ReplicaIndex:
    """A replica is named by task index and output digest. That of an absent worker is kept, but not offered."""

    def __init__(
        self, key: PartitionKey, registry: WorkerRegistry, outbox: WorkerOutbox, get_time: Callable[[], float]
    ) -> None:
        self._key = key
        self._registry = registry
        self._outbox = outbox
        self._get_time = get_time
        self._rows = ReplicaRows()
        self._find_states, self._find_row, self._states = self._rows.find_states, self._rows.find_row, self._rows.states
        # By worker, the task of each hold. Dropped ones stay until the array reaches its limit.
        self._held_tasks: dict[str, array[int]] = {}
        self._task_list_limits: dict[str, int] = {}
        self._failed_readers: dict[int, dict[str, set[str]]] = {}  # Task -> holder -> who could not reach it.
        self._failed_holders: dict[int, list[str]] = {}  # By task.
        self._relayed: dict[int, tuple[bytes, dict[str, str]]] = {}  # Task -> (digest, blob address -> holder).
        self._taken_over_at = -inf
        self._created_at = get_time()
        self._fleet = Fleet()
        self._fleet_version = -1
        self._absent_workers: set[str] = set()  # Also those that the registry has expired.
        self._drained_workers: set[str] = set()  # Likewise, and those that have returned.
        self._emptied_count = 0  # Workers that have returned without their outputs.

    def expect_late_inventories(self) -> None:
        """After a takeover, workers that this scheduler has not heard of yet may hold any output."""
        self._taken_over_at = self._get_time()

    @property
    def has_seen_drain(self) -> bool:
        self._update_fleet()
        return bool(self._drained_workers)

    def measure_fleet(self) -> Fleet:
        self._update_fleet()
        return self._fleet._replace(departure_count=len(self._absent_workers) + self._emptied_count)

    def _update_fleet(self) -> None:
        if self._fleet_version != self._registry.version:
            self._fleet_version, workers = self._registry.version, self._registry.workers.values()
            responsive = [worker for worker in workers if worker.is_responsive]
            self._absent_workers.update(each.name for each in workers if each.absent_since >= self._created_at)
            self._absent_workers.difference_update(worker.name for worker in responsive)
            drained = (each for each in workers if each.is_draining or each.drained_at >= self._created_at)
            self._drained_workers.update(worker.name for worker in drained)
            self._fleet = Fleet(len(responsive), sum(worker.size.slots for worker in responsive))

    def add_hold(self, task: int, digest: bytes, worker: str, is_complete: bool) -> None:
        row = self._find_row(task, digest) or self._rows.add_row(task, digest)
        state = self._states[row].get(worker, 0)
        if (new_state := state | _HELD | _COMPLETE * is_complete) == state:
            return
        if not state & _HELD:
            if len(self._held_tasks.get(worker, ())) >= self._task_list_limits.get(worker, 0):
                self._compact_task_list(worker)
            self._held_tasks[worker].append(task)
        self._rows.set_state(row, worker, new_state)

    def confirm_hold(self, task: int, digest: bytes, worker: str) -> None:
        """An execution has read the output. If the hold was dropped meanwhile, the worker may have deleted it since."""
        if (state := self._states[self._find_row(task, digest)].get(worker, 0)) != _HELD | _COMPLETE:
            self.add_hold(task, digest, worker, is_complete=bool(state & _HELD))

    def _compact_task_list(self, worker: str) -> "array[int]":
        present = self._rows.select_present(self._held_tasks.get(worker, ()))
        tasks = self._held_tasks[worker] = array("i", dict.fromkeys(present))
        self._task_list_limits[worker] = max(2 * len(tasks), _MIN_TASK_LIST_LIMIT)
        return tasks

    def add_holders(self, task: int, digest: bytes, workers: Iterable[str]) -> None:
        """Record replicas that another partition holds."""
        row = self._rows.get_row(task, digest)
        for worker in workers:
            self._rows.set_state(row, worker, self._rows.states[row].get(worker, 0) | _COMPLETE)

    def add_relayed_sources(self, task: int, digest: bytes, addresses: dict[str, str]) -> None:
        """Offer the holders that respond to the producer's scheduler, although this one has long lost contact."""
        registry, deadline = self._registry, self._get_time() - STALE_REPORT_S
        sources = {
            address: name
            for name, address in addresses.items()
            if (registry.workers[name].absent_since if name in registry.workers else registry.created_at) < deadline
        }
        if sources:
            self._relayed[task] = digest, sources

    def list_tasks(self) -> list[int]:
        return self._rows.list_tasks()

    def list_held_tasks(self, worker: str) -> "array[int]":
        """Return the tasks of list_holds, and perhaps some whose hold on this worker has been dropped."""
        return self._compact_task_list(worker)

    def list_holds(self, worker: str) -> list[tuple[int, bytes]]:
        return [
            (task, digest)
            for task in self._compact_task_list(worker)
            for digest, states in self._rows.list_outputs(task)
            if states.get(worker, 0) & _HELD
        ]

    def list_holders(self, task: int, digest: bytes, limit: int | None = MAX_LISTED_SOURCES) -> list[str]:
        """Return a few responsive holders. Successive calls rotate through many of them, so that none is a hot spot."""
        return [worker.name for worker in self._select_holders(task, digest, limit)]

    def count_remaining_holders(self, task: int, digest: bytes, dropping_worker: str) -> int:
        """The holders in one failure domain count once."""
        holders = self._select_holders(task, digest, None)
        return len({each.site.domain for each in holders if each.name != dropping_worker and not each.is_draining})

    def list_sources(self, task: int, digest: bytes) -> list[str]:
        """Return the blob addresses of list_holders, or else the relayed ones."""
        holders = self._select_holders(task, digest, MAX_LISTED_SOURCES)
        return list(map(_get_blob_address, holders) if holders else self._get_relayed_sources(task, digest))

    def locate_holders(self, task: int, digest: bytes) -> dict[str, str]:
        """Return list_holders with their blob addresses."""
        return {each.name: each.hello.blob_address for each in self._select_holders(task, digest, MAX_LISTED_SOURCES)}

    def _get_relayed_sources(self, task: int, digest: bytes) -> dict[str, str]:
        relayed_digest, sources = self._relayed.get(task, (b"", {}))
        return sources if relayed_digest == digest else {}

    def _select_holders(self, task: int, digest: bytes, limit: int | None) -> list[Worker]:
        states, workers = self._states[row := self._find_row(task, digest)], self._registry.workers
        holders = []
        for name, state in states.items():
            if state & _COMPLETE and (worker := workers.get(name)) and worker.is_responsive:
                holders.append(worker)
                if len(holders) == limit:
                    break
        if holders and len(states) > MAX_LISTED_SOURCES:
            self._rows.move_to_end(row, holders[0].name)
        return holders

    def get_workers(self, task: int, digest: bytes) -> Collection[str]:
        """Return the workers that hold the output or have been sent an execution that fetches it."""
        return self._states[self._find_row(task, digest)].keys()

    def get_absent_since(self, task: int, digest: bytes) -> float:
        """Return since when the last holder of an output could have reconnected, or -inf if it has no holder."""
        registry, states = self._registry, self._find_states(task, digest)
        holders = [registry.workers.get(name) for name, state in states.items() if state & _COMPLETE]
        times = [holder.absent_since if holder else registry.created_at for holder in holders]
        if (absent_since := max([self._taken_over_at, *times])) == -inf:
            return -inf
        if registry.is_reconnecting():
            return self._get_time()
        if min(times, default=-inf) <= registry.outage_ended_at:
            # A connection resumes at its own retransmission timer, and is silent only once it has timed out.
            return max(absent_since + RECONNECTION_S, registry.outage_ended_at + LINK_TIMEOUT_S)
        return absent_since + RECONNECTION_S

    def get_responsive_since(self, worker: str) -> float | None:
        """Return None if the worker is absent or unknown."""
        found = self._registry.workers.get(worker)
        return found.returned_at if found and found.is_responsive else None

    def has_left_in_drain(self, task: int, digest: bytes) -> bool:
        """Return whether the output has no responsive holder, and had one that was drained."""
        had_drained_holder = not self._drained_workers.isdisjoint(self._find_states(task, digest))
        return had_drained_holder and not self._select_holders(task, digest, 1)

    def record_failed_fetch(self, task: int, digest: bytes, address: str, reader: str | None) -> None:
        """The worker at address lacks the output or, if reader is set, did not answer that reader.

        One reader may itself be cut off, so it takes two to show that a worker's blob port is unreachable.
        """
        if name := self._get_relayed_sources(task, digest).pop(address, None):
            if reader is None or self._confirm_unreachable(task, name, reader):
                self._failed_holders.setdefault(task, []).append(name)
            return
        holder = self._registry.by_blob_address.get(address)
        if holder is None or holder.name not in self._find_states(task, digest):
            return
        if reader is not None:
            if not holder.is_responsive or self._get_time() < holder.returned_at + STALE_REPORT_S:
                return
            if not self._confirm_unreachable(task, holder.name, reader):
                return
            self._registry.back_off(holder, f"its blob port {address} is unreachable")
        self.remove_holders(task, digest, [holder.name])
        self._failed_holders.setdefault(task, []).append(holder.name)

    def _confirm_unreachable(self, task: int, holder: str, reader: str) -> bool:
        """Count a reader that could not reach holder. Returns whether there are now enough."""
        readers = self._failed_readers.setdefault(task, {}).setdefault(holder, set())
        readers.add(reader)
        if is_confirmed := len(readers) >= UNREACHABLE_READER_COUNT:
            readers.clear()
        return is_confirmed

    def remove_holders(self, task: int, digest: bytes, workers: list[str]) -> None:
        for worker in workers:
            if state := self._find_states(task, digest).get(worker):
                self._rows.set_state(self._rows.get_row(task, digest), worker, state & ~_COMPLETE)

    def forget_content(self, worker: str, is_empty: bool) -> None:
        """Keep the worker's holds, but offer none of them until an inventory or a result shows it."""
        holds = self.list_holds(worker)
        if is_empty and self._registry.workers[worker].returned_at > self._created_at:
            self._emptied_count += any(self._find_states(*hold)[worker] & _COMPLETE for hold in holds)
        for task, digest in holds:
            self.remove_holders(task, digest, [worker])

    def take_failed_holders(self, task: int) -> list[str]:
        """Return the holders that record_failed_fetch has removed since the previous call."""
        return self._failed_holders.pop(task, [])

    def drop_worker_holds(self, worker: str, holds: list[tuple[int, bytes]]) -> None:
        for task, digest in holds:
            self._rows.remove_worker(self._rows.get_row(task, digest), worker)
        if holds:
            self._outbox.queue_message(worker, DropHolds(self._key, holds))

    def drop_holds(self, tasks: Iterable[int]) -> None:
        """Forget every replica of tasks, and tell the workers."""
        dropped: dict[str, list[tuple[int, bytes]]] = {}
        present = self._rows.select_present(tasks) if self._rows.has_rows else []
        for table in self._failed_readers, self._failed_holders, self._relayed:
            for task in present if table else ():
                table.pop(task, None)
        for task in present:
            for digest, states in self._rows.pop_outputs(task):
                for worker, state in states.items():
                    if state & _HELD:
                        dropped.setdefault(worker, []).append((task, digest))
        for worker, holds in dropped.items():
            self._outbox.defer_message(worker, DropHolds(self._key, holds))
