"""Which store holds the checkpoint of each task, and the requests that change that."""

from collections import deque
from dataclasses import dataclass, field
from math import ceil, inf

import numpy as np
from numpy.typing import NDArray

from forerun.lineage.tasks import TaskTable
from forerun.messages.checkpoints import Checkpoint, HeldCheckpoints, SyncCheckpoints
from forerun.partition.checkpoints.evictions import EvictedOutputs, EvictionChecks
from forerun.partition.interfaces import Instructions
from forerun.partition.state.outputs import OutputTable
from forerun.partition.state.statistics import Statistics
from forerun.partition.takeover.replay import ReplayedLog

MAX_CHECKPOINT_BLOBS = 1024  # A request ends with the output that takes it above this or the next limit.
MAX_CHECKPOINT_BYTES = 64 << 20
SLOW_REPLY_S = 5.0  # A store whose reply takes longer counts as absent meanwhile.
MAX_STORE_WAIT_S = 600.0  # For an absent store that may have the only copy. `retry` waits again.
LISTING_POLL_INTERVAL_S = 1.0  # Of every store that has had a request.


@dataclass(eq=False)
class _Store:
    number: int  # Its index plus 1.
    due_at: float  # Of the next request, even if that adds nothing.
    is_listed: bool  # False from a takeover until its first answer.
    absent_since: float | None = None
    free_bytes: float = inf
    available_bytes: int | None = None
    reserve_bytes: int = 0
    in_flight: dict[int, int] | None = None  # The size of each vertex that the present request adds.
    dropped: list[int] = field(default_factory=list)  # This and the next have vertices.
    unconfirmed: set[int] = field(default_factory=set)  # Not offered to workers until the store lists them again.
    replica_queue: deque[int] = field(default_factory=deque)  # Vertices to copy although another store has them.
    replicas: set[int] = field(default_factory=set)  # Those in its last listing that count as another store's.
    sent_at: float = 0

    def get_silent_since(self, now: float) -> float:
        if self.absent_since is not None:
            return self.absent_since
        return now if self.in_flight is None else min(now, self.sent_at + SLOW_REPLY_S)


class CheckpointTable:
    """Each store has one request in flight at most, and each reply lists all that the store holds.

    So the stores alone record the checkpoints, and a failover, an eviction or a lost reply needs no case of its own.
    """

    def __init__(
        self,
        job_key: int,
        log: ReplayedLog,
        tasks: TaskTable,
        outputs: OutputTable,
        statistics: Statistics,
        instructions: Instructions,
    ) -> None:
        self.store_numbers = np.zeros(tasks.task_count, np.uint8)  # By own task. 0 stands for none.
        self.failure_counts = np.zeros(tasks.task_count, np.uint8)  # Of copies, since the last one that succeeded.
        self.has_checkpoints = False  # Whether it has ever had one.
        self.is_redundant = not log.file_sets  # As in SyncCheckpoints. A new owner cannot tell.
        self.store_count = instructions.count_stores()
        self.evictions = EvictionChecks(self.store_count)
        self.evicted = EvictedOutputs()
        self._job_key = job_key
        self._tasks = tasks
        self._outputs = outputs
        self._statistics = statistics
        self._instructions = instructions
        self._logged_files = log.file_sets  # Until every store is listed. Any of them may have a checkpoint.
        self._stores = [
            _Store(index + 1, -inf if log.file_sets else inf, not log.file_sets) for index in range(self.store_count)
        ]
        self._queue: deque[int] = deque()
        self._bypassed: set[int] = set()
        self._replicated: set[int] = set()  # Vertices whose further copies have been requested.
        self._sent_bytes = 0

    @property
    def max_free_bytes(self) -> float:
        return max([store.free_bytes for store in self._stores if store.absent_since is None], default=inf)

    @property
    def min_free_bytes(self) -> float:
        return min([store.free_bytes for store in self._stores if store.absent_since is None], default=0)

    @property
    def has_absent_store(self) -> bool:
        return any(store.absent_since is not None for store in self._stores)

    def query_available_bytes(self) -> int | None:
        """Return the space that a majority of stores has. While an answer is to be expected, ask and return None."""
        answers = sorted([store.available_bytes for store in self._stores if store.available_bytes is not None])
        now, majority = self._instructions.get_time(), self.store_count // 2 + 1
        if answers and all(
            each.available_bytes is not None or each.get_silent_since(now) < now for each in self._stores
        ):
            return answers[-majority:][0]
        for store in self._stores:
            store.due_at = -inf if store.due_at == inf else store.due_at
        return None

    def get_result_limit_bytes(self) -> int:
        """Return the size of the largest result that a majority of stores accepts, by their last answers."""
        limits = [
            each.available_bytes + each.reserve_bytes for each in self._stores if each.available_bytes is not None
        ]
        return min(sorted(limits, reverse=True)[: self.store_count // 2 + 1], default=0)

    def find_silent_stores(self, now: float) -> set[int]:
        return {store.number for store in self._stores if store.get_silent_since(now) < now}

    def record_lost_replicas(self) -> None:
        """Tell the stores that a checkpoint may be an only copy from now on."""
        if self.is_redundant:
            self.is_redundant = False
            for store in self._stores:
                store.due_at = inf if store.due_at == inf else -inf

    def set_queue(self, vertices: list[int]) -> None:
        """Replace the committed tasks whose outputs wait to be copied."""
        in_flight = {vertex for store in self._stores for vertex in store.in_flight or ()}
        self._queue = deque([vertex for vertex in vertices if vertex not in in_flight])

    def has_confirmed_copy(self, vertex: int) -> bool:
        number = self.store_numbers.item(vertex)
        return bool(number) and vertex not in self._bypassed and vertex not in self._stores[number - 1].unconfirmed

    def replicate_checkpoints(self, vertices: list[int], reserved_bytes: float) -> bool:
        """Try once to copy each to a majority of stores, while reserved_bytes stay free. Returns whether any is due."""
        now = self._instructions.get_time()
        free_bytes = {store: store.free_bytes for store in self._stores if store.get_silent_since(now) >= now}
        for vertex in sorted(set(vertices) - self._replicated):
            size = self._outputs.unpublished_bytes.item(vertex)
            others = [store for store in free_bytes if store.number != self.store_numbers[vertex]]
            for store in sorted(others, key=lambda each: -free_bytes[each])[: self.store_count // 2]:
                if size <= min(free_bytes[store], sum(free_bytes.values()) - reserved_bytes):
                    free_bytes[store] -= size
                    store.replica_queue.append(vertex)
                    self._replicated.add(vertex)
        present = [store for store in self._stores if store.absent_since is None]
        due = {vertex for store in present for vertex in (*store.replica_queue, *(store.in_flight or ()))}
        return not due.isdisjoint(vertices)

    def take_sent_bytes(self) -> int:
        """Return the size of the copies that were requested since the previous call."""
        byte_count, self._sent_bytes = self._sent_bytes, 0
        return byte_count

    def drop_checkpoints(self, vertices: list[int]) -> None:
        for vertex in vertices:
            self._stores[self.store_numbers.item(vertex) - 1].dropped.append(vertex)
        self._forget_checkpoints(vertices)

    def suspect_checkpoint(self, vertex: int) -> None:
        self._stores[self.store_numbers.item(vertex) - 1].unconfirmed.add(vertex)
        self._outputs.mark_checkpointed(vertex, is_readable=False)

    def may_hold_output(self, vertex: int) -> bool:
        """Return whether a store has listed a checkpoint of the committed task, or has yet to answer this owner.

        A store that has been absent for MAX_STORE_WAIT_S does not count, so that the job ends without it.
        """
        number, deadline = self.store_numbers[vertex], self._instructions.get_time() - MAX_STORE_WAIT_S
        return any(
            store.absent_since is None or store.absent_since > deadline
            for store in self._stores
            if store.number == number or (vertex in self._logged_files and not store.is_listed)
        )

    def bypass_checkpoint(self, vertex: int) -> None:
        """Neither offer nor await the checkpoint, so that its output is recomputed. It stays on its store."""
        self._stores[self.store_numbers.item(vertex) - 1].unconfirmed.discard(vertex)
        self._bypassed.add(vertex)
        self._outputs.mark_checkpointed(vertex, is_readable=False)

    def end_bypass(self, vertex: int) -> None:
        if vertex in self._bypassed:
            self._bypassed.remove(vertex)
            self.suspect_checkpoint(vertex)

    def reset_failures(self, vertex: int) -> None:
        self.failure_counts[vertex] = 0
        self.end_bypass(vertex)

    def get_absent_since(self, vertex: int, now: float) -> float:
        """Return since when a store that may hold the unreadable output has not answered, or -inf if none may."""
        number = 0 if vertex in self._bypassed else self.store_numbers.item(vertex)
        stores = [each for each in self._stores if each.number == number or not each.is_listed]
        return max([each.get_silent_since(now) for each in stores], default=-inf)

    def send_requests(self, now: float) -> None:
        idle = [store for store in self._stores if store.in_flight is None]
        max_count = ceil(len(self._queue) / self.store_count)
        for store in sorted(idle, key=lambda each: -each.free_bytes):
            added = self._take_batch(store, len(store.replica_queue) or max_count) if store.absent_since is None else {}
            is_due = now >= store.due_at
            retained = self.evictions.take_digests(store.number) if is_due or store.absent_since is None else []
            if added or retained or is_due:
                retained = retained or self.evicted.take_digests(store.number, now)
                dropped = list(map(self._tasks.get_task, store.dropped))
                store.in_flight = {vertex: sum(each.sizes.values()) for vertex, each in added.items()}
                self._sent_bytes += sum(store.in_flight.values())
                store.dropped, store.sent_at, store.due_at = [], now, now + LISTING_POLL_INTERVAL_S
                request = SyncCheckpoints(self._job_key, list(added.values()), dropped, self.is_redundant, retained)
                self._instructions.sync_checkpoints(store.number - 1, request)

    def end_request(self, store_index: int, reply: HeldCheckpoints | None, now: float) -> None:
        """reply is None if the store did not answer."""
        store = self._stores[store_index]
        added, store.in_flight = store.in_flight or {}, None
        self.evictions.end_request(store.number, reply)
        self.evicted.end_request(store.number, reply)
        if reply is None:
            for vertex in np.flatnonzero(self.store_numbers == store.number) if store.absent_since is None else ():
                self.suspect_checkpoint(int(vertex))
            store.absent_since = now if store.absent_since is None else store.absent_since
            store.due_at = now + LISTING_POLL_INTERVAL_S
        else:
            vertices = np.frombuffer(reply.tasks, np.int32) - np.int32(self._tasks.first_task)
            self._apply_listing(store, vertices[(vertices >= 0) & (vertices < self._tasks.task_count)])
            store.absent_since, store.free_bytes, store.is_listed = None, reply.free_bytes, True
            store.available_bytes, store.reserve_bytes = reply.available_bytes, reply.reserve_bytes
        self._count_outcomes(added)
        if all(each.is_listed for each in self._stores):
            self._logged_files = {}

    def _take_batch(self, store: _Store, max_count: int) -> dict[int, Checkpoint]:
        queue, is_replica = store.replica_queue or self._queue, bool(store.replica_queue)
        batch: dict[int, Checkpoint] = {}
        blob_count = byte_count = 0
        while queue and blob_count < min(max_count, MAX_CHECKPOINT_BLOBS) and byte_count < MAX_CHECKPOINT_BYTES:
            blob = self._outputs.find_blob(vertex := queue[0])
            if blob and byte_count + blob.size > store.free_bytes:
                store.replica_queue.clear()
                break
            queue.popleft()
            blobs = {} if self.store_numbers[vertex] and not is_replica else self._outputs.locate_blobs(vertex)
            if blob and blobs and (sources := next(iter(blobs.values()))[1]):
                batch[vertex] = Checkpoint(blob.task, {key: size for key, (size, _) in blobs.items()}, sources)
                blob_count += len(blobs)
                byte_count += blob.size
        return batch

    def _apply_listing(self, store: _Store, vertices: NDArray[np.int32]) -> None:
        is_gone = self.store_numbers == store.number
        new_vertices = set(vertices[~is_gone[vertices]].tolist()).difference(store.dropped)
        is_gone[vertices] = False
        self._forget_checkpoints([each for each in np.flatnonzero(is_gone).tolist() if not self._promote_replica(each)])
        for vertex in sorted(new_vertices):
            if self._outputs.values[vertex] is None and vertex in self._logged_files:
                self._outputs.store_output(vertex, self._logged_files[vertex])
            if not self._outputs.is_committed_blob(vertex):
                store.dropped.append(vertex)
            # A second copy stays while the output is needed, because a drop of the first one may still be in transit.
            elif not (number := self.store_numbers.item(vertex)) or self._stores[number - 1].absent_since is not None:
                self._bypassed.discard(vertex)
                self.store_numbers[vertex], self.has_checkpoints = store.number, True
                store.unconfirmed.add(vertex)
        for vertex in store.unconfirmed:
            if self.store_numbers[vertex] == store.number:
                self._outputs.mark_checkpointed(vertex, is_readable=True)
        store.unconfirmed = set()
        store.replicas = {vertex for vertex in new_vertices if self.store_numbers[vertex] not in (0, store.number)}

    def _promote_replica(self, vertex: int) -> bool:
        """Use another store's copy of a lost checkpoint, to avoid a recomputation. Returns False if none has one."""
        for store in self._stores:
            if vertex in store.replicas and store.number != self.store_numbers[vertex]:
                store.replicas.remove(vertex)
                self._bypassed.discard(vertex)
                self.store_numbers[vertex] = store.number
                store.unconfirmed.add(vertex)
                self._outputs.mark_checkpointed(vertex, is_readable=store.absent_since is None)
                return True
        return False

    def _count_outcomes(self, sizes: dict[int, int]) -> None:
        vertices = np.fromiter(sizes, np.int32)
        is_stored = self.store_numbers[vertices] > 0
        self.failure_counts[vertices] = np.where(is_stored, 0, self.failure_counts[vertices].clip(0, 254) + 1)
        is_new = is_stored & (self._outputs.unpublished_bytes[vertices] > 0)  # Its retention has counted any other.
        self._statistics.add_counts(checkpointed_bytes=int(np.fromiter(sizes.values(), np.int64)[is_new].sum()))

    def _forget_checkpoints(self, vertices: list[int]) -> None:
        self.store_numbers[vertices] = 0
        self._bypassed.difference_update(vertices)
        self._outputs.unmark_checkpointed(vertices)
