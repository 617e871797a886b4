"""Which workers hold the outputs that one partition produces or reads."""

from collections.abc import Callable, Collection, Iterable
from itertools import islice
from math import inf

from forerun.net.messages import PartitionKey, Release
from forerun.partition.outputs import BlobOutput
from forerun.placement.outbox import WorkerOutbox
from forerun.placement.registry import WorkerRegistry

MAX_LISTED_SOURCES = 4
RETURN_TIMEOUT_S = 10.0  # How long an absent holder, which may be restarting, delays the recomputation of an output.
STALE_REPORT_S = 15.0  # A failed fetch that is reported this soon after its source's absence may stem from it.
UNREACHABLE_READER_COUNT = 2

# The state of one worker's replica.
_PINNED = 1  # The worker keeps it for this partition, until a Release.
_COMPLETE = 2  # The worker can serve it.


class ReplicaIndex:
    """A replica is named by task index and output digest. That of an absent worker is kept, but not offered."""

    def __init__(
        self, key: PartitionKey, registry: WorkerRegistry, outbox: WorkerOutbox, get_time: Callable[[], float]
    ) -> None:
        self._key = key
        self._registry = registry
        self._outbox = outbox
        self._get_time = get_time
        self._replicas: dict[int, dict[bytes, dict[str, int]]] = {}  # Task -> digest -> worker -> state.
        self._pins_by_worker: dict[str, dict[tuple[int, bytes], None]] = {}
        self._failed_readers: dict[int, dict[str, set[str]]] = {}  # Task -> holder -> who could not reach it.
        self._failed_holders: dict[int, list[str]] = {}  # By task.
        self._incomplete_until = -inf

    def expect_late_inventories(self) -> None:
        """After a takeover, workers that this scheduler has not heard of yet may hold any output."""
        self._incomplete_until = self._get_time() + RETURN_TIMEOUT_S

    def _find_states(self, task: int, digest: bytes) -> dict[str, int]:
        return self._replicas.get(task, {}).get(digest, {})

    def add_pin(self, task: int, digest: bytes, worker: str, is_complete: bool) -> None:
        states = self._replicas.setdefault(task, {}).setdefault(digest, {})
        states[worker] = states.get(worker, 0) | _PINNED | _COMPLETE * is_complete
        self._pins_by_worker.setdefault(worker, {})[task, digest] = None

    def add_holders(self, task: int, digest: bytes, workers: list[str]) -> None:
        """Record replicas that another partition has pinned."""
        states = self._replicas.setdefault(task, {}).setdefault(digest, {})
        for worker in workers:
            states[worker] = states.get(worker, 0) | _COMPLETE

    def list_tasks(self) -> list[int]:
        return list(self._replicas)

    def list_pins(self, worker: str) -> list[tuple[int, bytes]]:
        return list(self._pins_by_worker.get(worker, ()))

    def list_holders(self, task: int, digest: bytes, limit: int | None = MAX_LISTED_SOURCES) -> list[str]:
        """Return a few responsive holders. Successive calls rotate through all of them, so that none is a hot spot."""
        states, workers = self._find_states(task, digest), self._registry.workers
        responsive = (name for name, state in states.items() if state & _COMPLETE and name in workers)
        holders = list(islice((name for name in responsive if workers[name].is_responsive), limit))
        if holders:
            states[holders[0]] = states.pop(holders[0])
        return holders

    def list_sources(self, task: int, digest: bytes) -> list[str]:
        """Return the blob addresses of list_holders."""
        return [self._registry.workers[name].hello.blob_address for name in self.list_holders(task, digest)]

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
        states = self._find_states(task, digest)
        for worker in states.keys() & workers:
            states[worker] &= ~_COMPLETE

    def forget_content(self, worker: str) -> None:
        """Keep the worker's pins, but offer none of them until an inventory or a result shows it."""
        for task, digest in self._pins_by_worker.get(worker, ()):
            self.remove_holders(task, digest, [worker])

    def take_failed_holders(self, task: int) -> list[str]:
        """Return the holders that record_failed_fetch has removed since the previous call."""
        return self._failed_holders.pop(task, [])

    def release_worker_pins(self, worker: str, blobs: list[BlobOutput]) -> None:
        for task, digest, _ in blobs:
            del self._pins_by_worker[worker][task, digest], self._replicas[task][digest][worker]
        if blobs:
            self._outbox.queue_message(worker, Release(self._key, [(task, digest) for task, digest, _ in blobs]))

    def release_pins(self, tasks: Iterable[int]) -> None:
        """Forget every replica of tasks, and tell the workers."""
        released: dict[str, list[tuple[int, bytes]]] = {}
        for task in tasks if self._replicas else ():
            if task in self._replicas:
                self._failed_readers.pop(task, None)
                self._failed_holders.pop(task, None)
                for digest, states in self._replicas.pop(task).items():
                    for worker in [name for name, state in states.items() if state & _PINNED]:
                        del self._pins_by_worker[worker][task, digest]
                        released.setdefault(worker, []).append((task, digest))
        for worker, replicas in released.items():
            self._outbox.defer_message(worker, Release(self._key, replicas))
