"""Which store holds the checkpoint of each task, and the requests that change that."""

from collections import deque
from dataclasses import dataclass, field
from math import ceil, inf

import numpy as np
from numpy.typing import NDArray

from forerun.lineage.tags import TASK_BITS, TASK_MASK
from forerun.lineage.tasks import COMMITTED, TaskTable
from forerun.messages.checkpoints import Checkpoint, CheckpointOwner, HeldCheckpoints, SyncCheckpoints
from forerun.partition.interfaces import Claim, Instructions
from forerun.partition.state.durability import Durability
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
    in_flight: dict[int, int] | None = None  # The size of each vertex that the present request adds.
    dropped: list[int] = field(default_factory=list)  # Attempt ids.
    unconfirmed: set[int] = field(
        default_factory=set
    )  # Vertices. Not offered to workers until the store lists them again.
    sent_at: float = 0

    def get_silent_since(self, now: float) -> float:
        if self.absent_since is not None:
            return self.absent_since
        return now if self.in_flight is None else min(now, self.sent_at + SLOW_REPLY_S)


class CheckpointTable:
    """Each store has one request in flight at most, and each reply lists all that the store holds.

    So the stores alone record the checkpoints, and a failover, an eviction or a lost reply needs no case of its own.
    A checkpoint names an attempt, so that of a revoked one is never taken for its successor's.
    """

    def __init__(
        self,
        claim: Claim,
        log: ReplayedLog,
        tasks: TaskTable,
        outputs: OutputTable,
        statistics: Statistics,
        instructions: Instructions,
    ) -> None:
        self.store_numbers = np.zeros(tasks.task_count, np.uint8)  # By own task. 0 stands for none.
        self.failure_counts = np.zeros(tasks.task_count, np.uint8)  # Of copies, since the last one that succeeded.
        self.has_checkpoints = False  # Whether it has ever had one.
        self.store_count = instructions.count_stores()
        self._job_key = claim.job.key
        self._owner = CheckpointOwner(claim.generation, claim.partition, claim.ownership.epoch)
        self._tasks = tasks
        self._outputs = outputs
        self._statistics = statistics
        self._instructions = instructions
        due_at = -inf if log.has_file_sets else inf
        self._stores = [_Store(index + 1, due_at, not log.has_file_sets) for index in range(self.store_count)]
        self._queue: deque[int] = deque()
        self._bypassed: set[int] = set()

    @property
    def max_free_bytes(self) -> float:
        return max([store.free_bytes for store in self._stores if store.absent_since is None], default=inf)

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

    def set_queue(self, vertices: list[int]) -> None:
        """Replace the verified tasks whose outputs wait to be copied."""
        in_flight = {vertex for store in self._stores for vertex in store.in_flight or ()}
        self._queue = deque([vertex for vertex in vertices if vertex not in in_flight])

    def drop_checkpoints(self, vertices: list[int]) -> None:
        for vertex in vertices:
            self._stores[self.store_numbers.item(vertex) - 1].dropped.append(self._tasks.get_attempt_id(vertex))
        self._forget_checkpoints(vertices)

    def suspect_checkpoint(self, vertex: int) -> None:
        self._stores[self.store_numbers.item(vertex) - 1].unconfirmed.add(vertex)
        self._outputs.mark_lost([vertex], Durability.CHECKPOINTED)

    def may_hold_output(self, vertex: int) -> bool:
        """Return whether a store has listed a checkpoint of the committed task, or has yet to answer this owner.

        A store that has been absent for MAX_STORE_WAIT_S does not count, so that the job ends without it.
        """
        number, deadline = self.store_numbers[vertex], self._instructions.get_time() - MAX_STORE_WAIT_S
        return any(
            store.absent_since is None or store.absent_since > deadline
            for store in self._stores
            if store.number == number or not store.is_listed
        )

    def bypass_checkpoint(self, vertex: int) -> None:
        """Neither offer nor await the checkpoint, so that its output is recomputed. It stays on its store."""
        self._stores[self.store_numbers.item(vertex) - 1].unconfirmed.discard(vertex)
        self._bypassed.add(vertex)
        self._outputs.mark_lost([vertex], Durability.CHECKPOINTED)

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
            added = self._take_batch(store, max_count) if store.absent_since is None else {}
            if added or now >= store.due_at:
                request = SyncCheckpoints(self._job_key, list(added.values()), store.dropped, self._owner)
                store.in_flight = {vertex: sum(each.sizes.values()) for vertex, each in added.items()}
                store.dropped, store.sent_at, store.due_at = [], now, now + LISTING_POLL_INTERVAL_S
                self._instructions.sync_checkpoints(store.number - 1, request)

    def end_request(self, store_index: int, reply: HeldCheckpoints | None, now: float) -> None:
        """reply is None if the store did not answer."""
        store = self._stores[store_index]
        added, store.in_flight = store.in_flight or {}, None
        if reply is None:
            for vertex in np.flatnonzero(self.store_numbers == store.number) if store.absent_since is None else ():
                self.suspect_checkpoint(int(vertex))
            store.absent_since = now if store.absent_since is None else store.absent_since
            store.due_at = now + LISTING_POLL_INTERVAL_S
        else:
            self._apply_listing(store, np.frombuffer(reply.attempt_ids, np.int64))
            store.absent_since, store.free_bytes, store.is_listed = None, reply.free_bytes, True
            store.available_bytes = reply.available_bytes
        self._count_outcomes(added)

    def _take_batch(self, store: _Store, max_count: int) -> dict[int, Checkpoint]:
        queue, batch = self._queue, dict[int, Checkpoint]()
        blob_count = byte_count = 0
        while queue and blob_count < min(max_count, MAX_CHECKPOINT_BLOBS) and byte_count < MAX_CHECKPOINT_BYTES:
            blob = self._outputs.find_blob(vertex := queue[0])
            if blob and byte_count + blob.size > store.free_bytes:
                break
            queue.popleft()
            is_due = not (self.store_numbers[vertex] or self._tasks.is_live(vertex))  # It may have been revoked.
            blobs = self._outputs.locate_blobs(vertex) if is_due else {}
            if blob and blobs and (sources := next(iter(blobs.values()))[1]):
                sizes = {digest: size for digest, (size, _) in blobs.items()}
                batch[vertex] = Checkpoint(self._tasks.get_attempt_id(vertex), sizes, sources)
                blob_count += len(blobs)
                byte_count += blob.size
        return batch

    def _apply_listing(self, store: _Store, attempt_ids: NDArray[np.int64]) -> None:
        tasks, vertices = self._tasks, (attempt_ids & TASK_MASK) - self._tasks.first_task
        is_own = (vertices >= 0) & (vertices < tasks.task_count) & ~np.isin(attempt_ids, store.dropped)
        attempt_ids, vertices = attempt_ids[is_own], vertices[is_own]
        # An earlier release named the committed attempt by its task alone.
        is_committed = (attempt_ids >> TASK_BITS == 0) & (np.frombuffer(tasks.states, np.uint8)[vertices] == COMMITTED)
        is_current = is_committed | (
            attempt_ids >> TASK_BITS == np.frombuffer(tasks.attempt_numbers, np.int64)[vertices]
        )
        store.dropped += attempt_ids[~is_current].tolist()
        attempt_ids, vertices = attempt_ids[is_current], vertices[is_current]
        is_gone = self.store_numbers == store.number
        is_new, is_gone[vertices] = ~is_gone[vertices], False
        self._forget_checkpoints(np.flatnonzero(is_gone).tolist())
        for attempt_id, vertex in zip(attempt_ids[is_new].tolist(), vertices[is_new].tolist(), strict=True):
            if self._outputs.find_blob(vertex) is None or self._outputs.is_durable(vertex):
                store.dropped.append(attempt_id)
            # A second copy stays while the output is needed, because a drop of the first one may still be in transit.
            elif not (number := self.store_numbers.item(vertex)) or self._stores[number - 1].absent_since is not None:
                self._bypassed.discard(vertex)
                self.store_numbers[vertex], self.has_checkpoints = store.number, True
                store.unconfirmed.add(vertex)
        for vertex in store.unconfirmed:
            if self.store_numbers[vertex] == store.number and self._outputs.find_blob(vertex):
                self._outputs.mark_checkpointed(vertex)
        store.unconfirmed = set()

    def _count_outcomes(self, sizes: dict[int, int]) -> None:
        vertices = np.fromiter(sizes, np.int32)
        is_stored = self.store_numbers[vertices] > 0
        self.failure_counts[vertices] = np.where(is_stored, 0, self.failure_counts[vertices].clip(0, 254) + 1)
        self._statistics.add_counts(checkpointed_bytes=int(np.fromiter(sizes.values(), np.int64)[is_stored].sum()))

    def _forget_checkpoints(self, vertices: list[int]) -> None:
        self.store_numbers[vertices] = 0
        self._bypassed.difference_update(vertices)
        self._outputs.mark_lost(vertices, Durability.CHECKPOINTED)
