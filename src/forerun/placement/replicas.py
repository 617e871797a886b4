"""Which workers hold the outputs that one partition produces or reads."""

from array import array
from collections.abc import Callable, Collection, Iterable
from math import inf

from forerun.messages.worker import PartitionKey, Release
from forerun.partition.state.outputs import BlobOutput
from forerun.placement.outbox import WorkerOutbox
from forerun.placement.registry import Worker, WorkerRegistry
from forerun.placement.replica_rows import ReplicaRows

MAX_LISTED_SOURCES = 4
RETURN_TIMEOUT_S = 10.0  # How long an absent holder, which may be restarting, delays the recomputation of an output.
STALE_REPORT_S = 15.0  # A failed fetch that is reported this soon after its source's absence may stem from it.
UNREACHABLE_READER_COUNT = 2

# The state of one worker's replica.
_PINNED = 1  # The worker keeps it for this partition, until a Release.
_COMPLETE = 2  # The worker can serve it.

_MIN_TASK_LIST_LIMIT = 1024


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
        self._find_states = self._rows.find_states
        # By worker, the task of each pin. Released ones stay until the array reaches its limit.
        self._pinned_tasks: dict[str, array[int]] = {}
        self._task_list_limits: dict[str, int] = {}
        self._failed_readers: dict[int, dict[str, set[str]]] = {}  # Task -> holder -> who could not reach it.
        self._failed_holders: dict[int, list[str]] = {}  # By task.
        self._incomplete_until = -inf

    def expect_late_inventories(self) -> None:
        """After a takeover, workers that this scheduler has not heard of yet may hold any output."""
        self._incomplete_until = self._get_time() + RETURN_TIMEOUT_S

    def add_pin(self, task: int, digest: bytes, worker: str, is_complete: bool) -> None:
        row = self._rows.get_row(task, digest)
        state = self._rows.states[row].get(worker, 0)
        if (new_state := state | _PINNED | _COMPLETE * is_complete) == state:
            return
        if not state & _PINNED:
            if len(self._pinned_tasks.get(worker, ())) >= self._task_list_limits.get(worker, 0):
                self._compact_task_list(worker)
            self._pinned_tasks[worker].append(task)
        self._rows.set_state(row, worker, new_state)

    def _compact_task_list(self, worker: str) -> "array[int]":
        present = self._rows.select_present(self._pinned_tasks.get(worker, ()))
        tasks = self._pinned_tasks[worker] = array("i", dict.fromkeys(present))
        self._task_list_limits[worker] = max(2 * len(tasks), _MIN_TASK_LIST_LIMIT)
        return tasks

    def add_holders(self, task: int, digest: bytes, workers: list[str]) -> None:
        """Record replicas that another partition has pinned."""
        row = self._rows.get_row(task, digest)
        for worker in workers:
            self._rows.set_state(row, worker, self._rows.states[row].get(worker, 0) | _COMPLETE)

    def list_tasks(self) -> list[int]:
        return self._rows.list_tasks()

    def list_pins(self, worker: str) -> list[tuple[int, bytes]]:
        return [
            (task, digest)
            for task in self._compact_task_list(worker)
            for digest, states in self._rows.list_outputs(task)
            if states.get(worker, 0) & _PINNED
        ]

    def list_holders(self, task: int, digest: bytes, limit: int | None = MAX_LISTED_SOURCES) -> list[str]:
        """Return a few responsive holders. Successive calls rotate through many of them, so that none is a hot spot."""
        return [worker.name for worker in self._select_holders(task, digest, limit)]

    def list_sources(self, task: int, digest: bytes) -> list[str]:
        """Return the blob addresses of list_holders."""
        return [worker.hello.blob_address for worker in self._select_holders(task, digest, MAX_LISTED_SOURCES)]

    def _select_holders(self, task: int, digest: bytes, limit: int | None) -> list[Worker]:
        states, workers = self._find_states(task, digest), self._registry.workers
        holders = []
        for name, state in states.items():
            if state & _COMPLETE and (worker := workers.get(name)) and worker.is_responsive:
                holders.append(worker)
                if len(holders) == limit:
                    break
        if holders and len(states) > MAX_LISTED_SOURCES:
            self._rows.move_to_end(self._rows.get_row(task, digest), holders[0].name)
        return holders

    def get_workers(self, task: int, digest: bytes) -> Collection[str]:
        """Return the workers that hold the output or have been sent an execution that fetches it."""
        return self._find_states(task, digest).keys()

    def may_return(self, task: int, digest: bytes) -> bool:
        """Return whether an output without a responsive holder is still worth waiting for."""
        now, workers = self._get_time(), self._registry.workers
        holders = (workers.get(name) for name, state in self._find_states(task, digest).items() if state & _COMPLETE)
        return now < self._incomplete_until or any(
            now < max(holder.absent_since, self._registry.reconnecting_until) + RETURN_TIMEOUT_S
            or self._registry.is_reconnecting()
            for holder in filter(None, holders)
        )

    def record_failed_fetch(self, task: int, digest: bytes, address: str, reader: str | None) -> None:
        """The worker at address lacks the output or, if reader is set, did not answer that reader.

        One reader may itself be cut off, so it takes two to show that a worker's blob port is unreachable.
        """
        holder = self._registry.by_blob_address.get(address)
        if holder is None or holder.name not in self._find_states(task, digest):
            return
        if reader is not None:
            if not holder.is_responsive or self._get_time() < holder.returned_at + STALE_REPORT_S:
                return
            readers = self._failed_readers.setdefault(task, {}).setdefault(holder.name, set())
            readers.add(reader)
            if len(readers) < UNREACHABLE_READER_COUNT:
                return
            readers.clear()
            self._registry.back_off(holder, f"its blob port {address} is unreachable")
        self.remove_holders(task, digest, [holder.name])
        self._failed_holders.setdefault(task, []).append(holder.name)

    def remove_holders(self, task: int, digest: bytes, workers: list[str]) -> None:
        for worker in workers:
            if state := self._find_states(task, digest).get(worker):
                self._rows.set_state(self._rows.get_row(task, digest), worker, state & ~_COMPLETE)

    def forget_content(self, worker: str) -> None:
        """Keep the worker's pins, but offer none of them until an inventory or a result shows it."""
        for task, digest in self.list_pins(worker):
            self.remove_holders(task, digest, [worker])

    def take_failed_holders(self, task: int) -> list[str]:
        """Return the holders that record_failed_fetch has removed since the previous call."""
        return self._failed_holders.pop(task, [])

    def release_worker_pins(self, worker: str, blobs: list[BlobOutput]) -> None:
        for blob in blobs:
            self._rows.remove_worker(self._rows.get_row(blob.task, blob.digest), worker)
        if blobs:
            self._outbox.queue_message(worker, Release(self._key, [(blob.task, blob.digest) for blob in blobs]))

    def release_pins(self, tasks: Iterable[int]) -> None:
        """Forget every replica of tasks, and tell the workers."""
        released: dict[str, list[tuple[int, bytes]]] = {}
        for task in tasks if self._rows.has_rows else ():
            for digest, states in self._rows.pop_outputs(task):
                self._failed_readers.pop(task, None)
                self._failed_holders.pop(task, None)
                for worker, state in states.items():
                    if state & _PINNED:
                        released.setdefault(worker, []).append((task, digest))
        for worker, pins in released.items():
            self._outbox.defer_message(worker, Release(self._key, pins))
