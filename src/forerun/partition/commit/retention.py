"""Decides which irreplaceable outputs fit the stores, and retains those that were verified earlier."""

from collections import Counter
from collections.abc import Iterable
from math import inf

import numpy as np

from forerun.job.format.graph import COMMAND_FLAG, PUBLISH_FLAG
from forerun.lineage.tasks import COMMITTED, VERIFIED, TaskTable
from forerun.outputs import FileSet
from forerun.partition.checkpoints.policy import MAX_AWAITED_FAILURES
from forerun.partition.checkpoints.table import CheckpointTable
from forerun.partition.commit.freeing import RetainedOutputs
from forerun.partition.commit.publication import (
    MAX_PUBLICATION_BLOBS,
    MAX_PUBLICATION_BYTES,
    MAX_PUBLICATIONS_IN_FLIGHT,
)
from forerun.partition.edges.exports import Exports
from forerun.partition.interfaces import Instructions, PublishedBlobs, Replicas
from forerun.partition.state.attempts import CLOSED, Attempt
from forerun.partition.state.outputs import OutputTable
from forerun.partition.state.statistics import Statistics
from forerun.partition.state.steps import StepTable
from forerun.sink.blob_protocol import MAX_RETAINED_FRACTION
from forerun.sink.records import CommitBatch

RETENTION_BATCH_ID = -1  # The Publisher's ids start at 0.
PASS_INTERVAL_S = 1.0
RESULT_WAIT_S = 10.0  # The stores have deleted what was freed earlier by then.
REFUSAL_DURATION_S = 5.0  # Nothing is admitted for this long after the stores have refused an output.


class OutputRetention:
    """A *pass* tries once to copy each pending output. If one was released, its consumers take its place.

    The output of an unreplayable execution is not pinned. Most hold no date, and must not keep a result from its space.
    """

    def __init__(
        self,
        partition_count: int,
        batches: list[CommitBatch],
        tasks: TaskTable,
        steps: StepTable,
        outputs: OutputTable,
        retained: RetainedOutputs,
        exports: Exports,
        checkpoints: CheckpointTable,
        statistics: Statistics,
        replicas: Replicas,
        instructions: Instructions,
    ) -> None:
        # During the first pass for a step. So no entry names the step while its available outputs are unprotected.
        self.delays_commits = False
        self.released_exports: list[int] = []  # The irreplaceable tasks that other partitions have consumed.
        self.has_commands = bool((np.frombuffer(tasks.flags, np.uint8, tasks.task_count) & COMMAND_FLAG).any())
        self._space_fraction = MAX_RETAINED_FRACTION / partition_count
        self._exports = exports
        self._checkpoints = checkpoints
        self._retained = retained
        self._admitted = {vertex: blob.size for vertex, blob in retained.blobs.items()}
        self._admitted_bytes = self._inherited_bytes = retained.size_bytes
        self._max_available_bytes = 0
        self._refused_until = 0.0
        self._yield_at = inf
        self._replicas = replicas
        self.deferred: list[Attempt] = []
        self._released_imports: set[int] = set()  # Task indices.
        self._tasks = tasks
        self._steps = steps
        self._outputs = outputs
        self._statistics = statistics
        self._instructions = instructions
        # Earlier releases committed a reused result that only workers held.
        reused = (task - tasks.first_task for each in batches for group in each.reused_from.values() for task in group)
        self._reused = {vertex for vertex in reused if outputs.find_blob(vertex)}
        for vertex in self._reused:
            retained.pin_output(vertex)
        self._pending = {vertex for vertex in self._reused if outputs.unpublished_bytes[vertex]}
        self._unpinned: set[int] = set()  # Those that became pending only because of an unreplayable execution.
        for batch in batches if self.has_commands else ():
            self._add_unpinned(_list_unreplayable_blobs(batch, tasks))
        self._unchecked: set[int] = set()  # Retained before their pin, so the stores may have evicted them.
        self._underreplicated: set[int] = set()  # Pending, but still readable from a minority of stores.
        self._moving: set[int] = set()  # Admitted outputs whose workers are about to give them up.
        self._failed_move_counts = Counter[int]()
        self._has_evictions = False  # A checkpoint may then be an only copy, which a move must not displace.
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
        blob = self._outputs.find_blob(vertex)
        if vertex not in self._admitted and blob and blob.size <= self._compute_admissible_bytes():
            self._admitted[vertex] = blob.size
            self._admitted_bytes += blob.size
        return vertex in self._admitted

    def _compute_admissible_bytes(self) -> float:
        """The share is of the space without the retained outputs. The stores' last answer may not reflect them yet."""
        if self._instructions.get_time() < self._refused_until:
            return 0
        available_bytes = self._checkpoints.query_available_bytes() or 0
        self._max_available_bytes = max(self._max_available_bytes, available_bytes + self._inherited_bytes)
        stored_bytes = min(self._retained.size_bytes, self._admitted_bytes)  # An evicted output is not admitted.
        total_bytes = min(available_bytes + stored_bytes, self._max_available_bytes)
        return self._space_fraction * total_bytes - self._admitted_bytes

    def record_refusal(self) -> None:
        self._refused_until = self._instructions.get_time() + REFUSAL_DURATION_S

    def record_entry(self, batch: CommitBatch) -> None:
        self._admitted_bytes -= sum(self._admitted.pop(self._tasks.get_vertex(task), 0) for task in batch.freed)
        for task in batch.freed:
            self._checkpoints.evicted.remove_output(self._tasks.get_vertex(task))
        for group in batch.reused_from.values():
            self._reused.update(map(self._tasks.get_vertex, set(batch.stored).intersection(group)))

    def get_batch_limit_bytes(self) -> int:
        """A batch of results commits, and so frees its retained inputs, only if all of it fits the stores."""
        available_bytes = self._checkpoints.query_available_bytes() if self._admitted else None
        if available_bytes is None:
            return MAX_PUBLICATION_BYTES
        return min(max(available_bytes // (2 * MAX_PUBLICATIONS_IN_FLIGHT), 1), MAX_PUBLICATION_BYTES)

    def is_unprotected(self, vertex: int) -> bool:
        """Return whether an own command's output, which may hold a date, may be only on workers and in a checkpoint."""
        is_command = vertex < self._tasks.task_count and self._tasks.flags[vertex] & COMMAND_FLAG
        if not (is_command and self._outputs.find_blob(vertex)):
            return False
        may_be_evicted = vertex in self._retained.blobs and not self._checkpoints.evictions.is_current
        return may_be_evicted or not self._retained.is_durable(vertex)

    def select_movable(self, vertices: Iterable[int]) -> list[int]:
        """Return the committed, needed and unprotected outputs that the stores may be able to retain."""
        outputs, states = self._outputs, self._tasks.states
        needed = [each for each in vertices if states[each] == COMMITTED and outputs.reference_counts[each]]
        needed = [each for each in needed if self.is_unprotected(each) and not self._tasks.flags[each] & PUBLISH_FLAG]
        if not needed or self._checkpoints.query_available_bytes() is None:
            return needed
        max_bytes = self._compute_movable_bytes()

        def is_movable(vertex: int) -> bool:
            has_space = vertex in self._admitted or outputs.unpublished_bytes[vertex] <= max_bytes
            return (
                has_space and self._failed_move_counts[vertex] < MAX_AWAITED_FAILURES and outputs.is_available(vertex)
            )

        return [] if self._is_blocked() else list(filter(is_movable, needed))

    def move_outputs(self, movable: list[int]) -> None:
        if not movable or self._checkpoints.query_available_bytes() is None:
            return
        for vertex in movable:
            has_space = self._outputs.unpublished_bytes[vertex] <= self._compute_movable_bytes()
            if (has_space or vertex in self._admitted) and self.admit_output(vertex):
                self._moving.add(vertex)

    def record_eviction(self) -> None:
        self._has_evictions = True

    def _compute_movable_bytes(self) -> float:
        if not self._has_evictions:
            return self._compute_admissible_bytes()
        return min(self._compute_admissible_bytes(), self._checkpoints.min_free_bytes - self.count_unlogged_bytes())

    def count_unlogged_bytes(self) -> int:
        return max(self._admitted_bytes - self._retained.size_bytes, 0)

    def leaves_space_for_checkpoints(self) -> bool:
        """Return whether each needed output would fit on one store even beside a full share of retained ones."""
        outputs, task_count, stores = self._outputs, self._tasks.task_count, self._checkpoints
        needed_bytes = float(outputs.unpublished_bytes[:task_count][outputs.reference_counts[:task_count] > 0].sum())
        if not needed_bytes or (available_bytes := stores.query_available_bytes()) is None:
            return True
        return needed_bytes <= self._space_fraction * stores.store_count * (available_bytes + self._retained.size_bytes)

    def yield_to_results(self, results: list[int], now: float) -> None:
        """Free space for the verified results with these vertices, once they have lacked it for a while.

        Only their commits would free anything. An output may go if two workers hold it, or only those results read it.
        One that is reused, unreplayable or of a marked step goes last, and only if a result then fits.
        """
        outputs, tasks = self._outputs, self._tasks
        available_bytes = self._checkpoints.query_available_bytes() if results else None
        shortage_bytes = 0 if available_bytes is None else outputs.unpublished_bytes[results].max() - available_bytes
        if shortage_bytes <= 0:
            self._yield_at = now + RESULT_WAIT_S
            return
        self.record_refusal()
        if now < self._yield_at:
            return
        self._yield_at = now + RESULT_WAIT_S
        reader_counts = Counter(each for vertex in results for each in tasks.get_inputs(vertex))
        sizes: dict[int, int] = {}
        for vertex, blob in self._retained.blobs.items():
            is_consumed = reader_counts[vertex] == outputs.reference_counts[vertex]
            is_held = len(self._replicas.list_holders(blob.task, blob.digest)) >= 2
            if (is_consumed or is_held) and not self._steps.get_step(vertex).is_irreplaceable:
                sizes[vertex] = blob.size

        def is_recomputable(vertex: int) -> bool:
            is_reproducible = self._steps.get_step(vertex).is_reproducible
            return not (vertex in self._reused or vertex in self._unpinned) and is_reproducible

        # A result may be refused above the first limit, because of its overhead, and is refused above the second.
        limits = [available_bytes or 0, self._checkpoints.get_result_limit_bytes()]
        shortages = np.subtract.outer(outputs.unpublished_bytes[results], limits)
        unblocks_result = ((shortages > 0) & (shortages <= sum(sizes.values()))).any()
        for vertex in sorted(
            sizes, key=lambda each: (not is_recomputable(each), each not in reader_counts, each in self._reused)
        ):
            if shortage_bytes > 0 and (unblocks_result or is_recomputable(vertex)):
                self._retained.request_freeing(vertex)
                shortage_bytes -= sizes[vertex]

    def _is_blocked(self) -> bool:
        """Return whether others have filled the stores since the batch in flight was admitted."""
        return bool(self._in_flight) and (self._checkpoints.query_available_bytes() or 0) < max(
            size for blobs in self._in_flight.values() for size, _ in blobs.values()
        )

    def add_released_imports(self, tasks: list[int]) -> None:
        """Apply another partition's released_exports."""
        for task in filter(self._tasks.has_task, sorted(set(tasks) - self._released_imports)):
            self._released_imports.add(task)
            self._add_consumers(self._tasks.get_vertex(task))

    def add_verified(self, vertices: list[int]) -> None:
        """Keep the inline outputs of unreproducible steps, which a recomputation of their consumers may read.

        Another output that the stores had no space for is retained as soon as they have.
        """
        for vertex in vertices if self._steps.unreproducible_indices else ():
            if self._steps.get_step(vertex).is_reproducible:
                continue
            if not self._outputs.find_blob(vertex):
                self._retain_inline_output(vertex)
            elif not (
                self._outputs.is_published(vertex)
                or self._is_unread(vertex)
                or self._tasks.flags[vertex] & PUBLISH_FLAG
            ):
                self._pending.add(vertex)

    def add_unreplayable(self, verified: list[Attempt]) -> None:
        """If the stores had no space for the output of an unreplayable execution, retain it as soon as they have."""
        for attempt in verified if self.has_commands else ():
            if attempt.is_unreplayable and not attempt.reused_from:
                is_published = self._tasks.flags[vertex := attempt.vertex] & PUBLISH_FLAG
                if self._outputs.find_blob(vertex) and not (is_published or self._is_unread(vertex)):
                    self._add_unpinned([vertex])

    def _add_unpinned(self, vertices: list[int]) -> None:
        self._unpinned.update(vertex for vertex in vertices if vertex not in self._pending)
        self._pending.update(vertex for vertex in vertices if not self._outputs.is_published(vertex))

    def take_unchecked_pins(self) -> list[int]:
        """Return the outputs that the stores may have evicted, and can no longer evict."""
        evictable = self._unchecked - self._reused  # A reused output is pinned by the entry that retains it.
        self._unchecked = {vertex for vertex in evictable if vertex in self._retained.blobs}
        vertices = sorted(filter(self._retained.is_pinned, self._unchecked))
        self._unchecked.difference_update(vertices)
        return vertices

    def add_lost_outputs(self, vertices: list[int]) -> None:
        """The stores lack these outputs. Retain those that the log retains again, once they are available and fit."""
        for vertex in (self._retained.blobs.keys() & vertices) - self._pending:
            self._pending.add(vertex)
            if not self._retained.needs_pin(vertex):
                self._unpinned.add(vertex)

    def check_evictions(self, now: float) -> None:
        """Stop relying on the outputs that the stores have evicted, and retain the needed ones again once they fit."""
        checks, outputs, blobs = self._checkpoints.evictions, self._outputs, self._retained.blobs
        self._restore_uploaded_outputs()
        if checks.is_current:
            return
        copy_counts = checks.end_round(silent_stores := self._checkpoints.find_silent_stores(now))
        for vertex in sorted(copy_counts.keys() & blobs.keys()):
            self.record_refusal()  # The space is for the result that caused the eviction.
            self._admitted_bytes -= self._admitted.pop(vertex, 0)
            is_held = self._replicas.list_holders(blobs[vertex].task, blobs[vertex].digest)
            if not copy_counts[vertex] and (is_held or outputs.is_checkpointed(vertex) or not silent_stores):
                outputs.remove_from_sink([vertex])
                self._checkpoints.evicted.add_output(vertex, list(blobs[vertex].decode_files().list_blob_digests()))
            if outputs.reference_counts[vertex]:
                self.add_lost_outputs([vertex])
                if outputs.is_published(vertex):
                    self._underreplicated.add(vertex)
        if checks.is_round_due:
            stored = filter(outputs.is_published, blobs)
            checks.start_round({vertex: list(blobs[vertex].decode_files().list_blob_digests()) for vertex in stored})

    def _restore_uploaded_outputs(self) -> None:
        """Use the evicted outputs that a store has listed. They may be another job's, so they are retained again."""
        outputs, evicted = self._outputs, self._checkpoints.evicted
        for vertex in evicted.take_found():
            if vertex in self._in_flight:
                continue
            evicted.remove_output(vertex)
            if (blob := self._retained.blobs.get(vertex)) and not outputs.is_published(vertex):
                outputs.store_output(vertex, blob.decode_files())
                outputs.mark_published(vertex)
                self._checkpoints.evictions.request_round()  # The answer may be older than an eviction.
                if outputs.reference_counts[vertex]:
                    self.add_lost_outputs([vertex])
                    self._underreplicated.add(vertex)

    def start_batch(self) -> None:
        if new_indices := self._steps.unreproducible_indices[self._visited_step_count :]:
            self._visited_step_count += len(new_indices)
            states = np.frombuffer(self._tasks.states, np.uint8, self._tasks.task_count)
            is_selected = np.isin(states, (VERIFIED, COMMITTED)) & np.isin(self._steps.indices, new_indices)
            self._pending.update(vertices := np.flatnonzero(is_selected).tolist())
            self._unpinned.difference_update(vertices)
            self._unchecked.update(self._retained.blobs.keys() & vertices)
            self._queue, self.delays_commits = sorted(self._pending), True
        if self._in_flight or not (self._pending or self._moving or self.delays_commits):
            return
        if self._pending and self._checkpoints.query_available_bytes() is None:
            return
        now = self._instructions.get_time()
        if not (self._queue or self.delays_commits) and now >= self._next_pass_at:
            self._queue, self._next_pass_at = sorted(self._pending), now + PASS_INTERVAL_S
        self._in_flight = self._take_batch()
        if not self._in_flight:
            self.delays_commits, self._in_flight = False, self._take_moves()
        if blobs := {digest: location for each in self._in_flight.values() for digest, location in each.items()}:
            self._instructions.publish_blobs(RETENTION_BATCH_ID, blobs, frozenset(blobs))

    def end_batch(self, unavailable_digests: list[bytes], refused_digests: frozenset[bytes]) -> None:
        batch, self._in_flight, unavailable = self._in_flight, {}, set(unavailable_digests)
        for vertex, blobs in batch.items():
            if not refused_digests.isdisjoint(blobs):
                self.cancel_admission(vertex)
            elif unavailable.isdisjoint(blobs) and (blob := self._outputs.find_blob(vertex)):
                self._outputs.mark_retained(vertex)
                self._underreplicated.discard(vertex)
                self._statistics.add_counts(
                    checkpointed_bytes=0 if self._checkpoints.store_numbers[vertex] else blob.size
                )
            else:
                self._failed_move_counts[vertex] += 1
                self.cancel_admission(vertex)
        self._moving.difference_update(batch)
        self.start_batch()

    def cancel_admission(self, vertex: int) -> None:
        if not self._has_majority(vertex):
            self._admitted_bytes -= self._admitted.pop(vertex, 0)

    def _has_majority(self, vertex: int) -> bool:
        return self._outputs.is_published(vertex) and vertex not in self._underreplicated

    def _take_moves(self) -> dict[int, PublishedBlobs]:
        outputs, batch = self._outputs, {}
        blob_count = byte_count = 0
        while self._moving and blob_count < MAX_PUBLICATION_BLOBS and byte_count < MAX_PUBLICATION_BYTES:
            blob = outputs.find_blob(vertex := self._moving.pop())
            if blob and outputs.reference_counts[vertex] and not outputs.is_published(vertex):
                batch[vertex] = outputs.locate_blobs(vertex)
                blob_count += len(batch[vertex])
                byte_count += blob.size
            else:
                self.cancel_admission(vertex)
        return batch

    def _take_batch(self) -> dict[int, PublishedBlobs]:
        outputs, batch = self._outputs, {}
        blob_count = byte_count = 0
        while self._queue and blob_count < MAX_PUBLICATION_BLOBS and byte_count < MAX_PUBLICATION_BYTES:
            if (vertex := self._queue.pop()) not in self._pending:
                continue
            if (blob := outputs.find_blob(vertex)) and vertex not in self._unpinned:
                self._retained.pin_output(vertex)
            if self._has_majority(vertex):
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
        if self._exports.is_exported[vertex] and vertex not in self._unpinned:
            self.released_exports.append(self._tasks.get_task(vertex))
        self._add_consumers(vertex)

    def _add_consumers(self, vertex: int) -> None:
        """After a failover, one that was verified may run again. It then reads the output, or fails."""
        states = self._tasks.states
        consumers = {each for each in self._tasks.get_consumers(vertex) if states[each] in (VERIFIED, COMMITTED)}
        new_consumers = sorted(consumers - self._pending)
        if vertex in self._unpinned:
            self._unpinned.update(new_consumers)
        else:
            self._unpinned -= consumers
            self._unchecked.update(each for each in consumers if each in self._retained.blobs)
        self._pending.update(new_consumers)
        self._queue += new_consumers


def _list_unreplayable_blobs(batch: CommitBatch, tasks: TaskTable) -> list[int]:
    """Return the vertices of the intermediates that an entry executed. If it is too old to tell, all commands count."""
    selected = set(batch.tasks if batch.unreplayable is None else batch.unreplayable)
    selected.difference_update(*batch.reused_from.values())
    rows = zip(batch.tasks, batch.outputs, strict=True) if selected else ()
    files = ((task - tasks.first_task, output) for task, output in rows if task in selected and type(output) is FileSet)
    return [
        vertex
        for vertex, output in files
        if tasks.flags[vertex] & (COMMAND_FLAG | PUBLISH_FLAG) == COMMAND_FLAG and output.list_blob_digests()
    ]
