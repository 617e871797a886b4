"""Decides which irreplaceable outputs fit the stores, and retains those that were verified earlier."""

import numpy as np

from forerun.lineage.tasks import COMMITTED, VERIFIED, TaskTable
from forerun.partition.checkpoints.table import CheckpointTable
from forerun.partition.commit.publication import MAX_PUBLICATION_BLOBS, MAX_PUBLICATION_BYTES
from forerun.partition.edges.exports import Exports
from forerun.partition.interfaces import Instructions, PublishedBlobs
from forerun.partition.state.attempts import CLOSED, Attempt
from forerun.partition.state.outputs import OutputTable
from forerun.partition.state.statistics import Statistics
from forerun.partition.state.steps import StepTable
from forerun.sink.records import CommitBatch

RETENTION_BATCH_ID = -1  # The Publisher's ids start at 0.
PASS_INTERVAL_S = 1.0
MAX_SPACE_FRACTION = 0.5  # Of the available space. Only the job's success frees it, and its results need the rest.


class OutputRetention:
    """A *pass* tries once to copy each pending output. If one was released, its consumers take its place."""

    def __init__(
        self,
        partition_count: int,
        batches: list[CommitBatch],
        tasks: TaskTable,
        steps: StepTable,
        outputs: OutputTable,
        exports: Exports,
        checkpoints: CheckpointTable,
        statistics: Statistics,
        instructions: Instructions,
    ) -> None:
        # During the first pass for a step. So no entry names the step while its available outputs are unprotected.
        self.delays_commits = False
        self.released_exports: list[int] = []  # The irreplaceable tasks that other partitions have consumed.
        self._space_fraction = MAX_SPACE_FRACTION / partition_count
        self._exports = exports
        self._checkpoints = checkpoints
        self._admitted: set[int] = set()
        self._admitted_bytes = 0
        self.deferred: list[Attempt] = []
        self._released_imports: set[int] = set()  # Task indices.
        self._tasks = tasks
        self._steps = steps
        self._outputs = outputs
        self._statistics = statistics
        self._instructions = instructions
        # Earlier releases committed a reused result that only workers held.
        reused = (task - tasks.first_task for each in batches for group in each.reused_from.values() for task in group)
        self._pending = {vertex for vertex in reused if outputs.unpublished_bytes[vertex]}
        self._queue: list[int] = []  # The rest of the present pass.
        self._in_flight: dict[int, PublishedBlobs] = {}  # By vertex.
        self._visited_step_count = 0
        self._next_pass_at = 0.0

    def defer_until_space_is_known(self, attempt: Attempt) -> bool:
        if is_unknown := self._checkpoints.query_available_bytes() is None:
            self.deferred.append(attempt)
        return is_unknown

    def take_deferred(self) -> list[int]:
        if not self.deferred or self._checkpoints.query_available_bytes() is None:
            return []
        attempts, self.deferred = self.deferred, []
        return [attempt.vertex for attempt in attempts if attempt.phase != CLOSED]

    def admit_output(self, vertex: int) -> bool:
        """Return whether the stores have space to retain the output."""
        if vertex not in self._admitted and (blob := self._outputs.find_blob(vertex)):
            available_bytes = self._checkpoints.query_available_bytes() or 0
            if self._admitted_bytes + blob.size <= self._space_fraction * available_bytes:
                self._admitted.add(vertex)
                self._admitted_bytes += blob.size
        return vertex in self._admitted

    def add_released_imports(self, tasks: list[int]) -> None:
        """Apply another partition's released_exports."""
        for task in filter(self._tasks.has_task, sorted(set(tasks) - self._released_imports)):
            self._released_imports.add(task)
            self._add_consumers(self._tasks.get_vertex(task))

    def add_verified(self, vertices: list[int]) -> None:
        """Keep the inline outputs of unreproducible steps, which a recomputation of their consumers may read."""
        for vertex in vertices if self._steps.unreproducible_indices else ():
            if self._steps.get_step(vertex).needs_retention and not self._outputs.find_blob(vertex):
                self._retain_inline_output(vertex)

    def start_batch(self) -> None:
        if new_indices := self._steps.unreproducible_indices[self._visited_step_count :]:
            self._visited_step_count += len(new_indices)
            new_indices = [index for index in new_indices if self._steps.by_index[index].needs_retention]
            states = np.frombuffer(self._tasks.states, np.uint8, self._tasks.task_count)
            is_selected = np.isin(states, (VERIFIED, COMMITTED)) & np.isin(self._steps.indices, new_indices)
            self._pending.update(np.flatnonzero(is_selected).tolist())
            self._queue, self.delays_commits = sorted(self._pending), True
        if self._in_flight or not (self._pending or self.delays_commits):
            return
        if self._pending and self._checkpoints.query_available_bytes() is None:
            return
        now = self._instructions.get_time()
        if not (self._queue or self.delays_commits) and now >= self._next_pass_at:
            self._queue, self._next_pass_at = sorted(self._pending), now + PASS_INTERVAL_S
        self._in_flight = self._take_batch()
        if blobs := {digest: location for each in self._in_flight.values() for digest, location in each.items()}:
            self._instructions.publish_blobs(RETENTION_BATCH_ID, blobs, frozenset(blobs))
        else:
            self.delays_commits = False

    def end_batch(self, unavailable_digests: list[bytes]) -> None:
        batch, self._in_flight, unavailable = self._in_flight, {}, set(unavailable_digests)
        for vertex, blobs in batch.items():
            if unavailable.isdisjoint(blobs) and (blob := self._outputs.find_blob(vertex)):
                self._outputs.mark_retained(vertex)
                self._statistics.add_counts(checkpointed_bytes=blob.size)
        self.start_batch()

    def _take_batch(self) -> dict[int, PublishedBlobs]:
        outputs, batch = self._outputs, {}
        blob_count = byte_count = 0
        while self._queue and blob_count < MAX_PUBLICATION_BLOBS and byte_count < MAX_PUBLICATION_BYTES:
            if (vertex := self._queue.pop()) not in self._pending:
                continue
            blob = outputs.find_blob(vertex)
            if outputs.is_published(vertex):
                self._pending.remove(vertex)
            elif blob is None and outputs.values[vertex] is not None:
                self._pending.remove(vertex)
                self._retain_inline_output(vertex)
            elif not (outputs.reference_counts[vertex] or outputs.is_checkpointed(vertex)):
                self._replace_by_consumers(vertex)
            elif blob and outputs.is_available(vertex) and not self._is_unread(vertex) and self.admit_output(vertex):
                batch[vertex] = outputs.locate_blobs(vertex)
                blob_count += len(batch[vertex])
                byte_count += blob.size
        return batch

    def _is_unread(self, vertex: int) -> bool:
        """Return whether only its pending commit refers to the output."""
        return bool(self._tasks.states[vertex] == VERIFIED and self._outputs.reference_counts[vertex] <= 1)

    def _retain_inline_output(self, vertex: int) -> None:
        if self._tasks.count_consumers(vertex) or self._outputs.reference_counts[vertex]:
            self._outputs.mark_retained(vertex)

    def _replace_by_consumers(self, vertex: int) -> None:
        self._pending.remove(vertex)
        if self._exports.is_exported[vertex]:
            self.released_exports.append(self._tasks.get_task(vertex))
        self._add_consumers(vertex)

    def _add_consumers(self, vertex: int) -> None:
        """After a failover, one that was verified may run again. It then reads the output, or fails."""
        states, candidates = self._tasks.states, set(self._tasks.get_consumers(vertex)) - self._pending
        consumers = sorted(each for each in candidates if states[each] in (VERIFIED, COMMITTED))
        self._pending.update(consumers)
        self._queue += consumers
