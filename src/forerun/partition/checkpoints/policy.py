"""Decides which verified outputs get a checkpoint, and when one is dropped."""

import numpy as np
from numpy.typing import NDArray

from forerun.lineage.tasks import COMMITTED, VERIFIED, TaskTable
from forerun.partition.checkpoints.redo import RedoCosts
from forerun.partition.checkpoints.table import CheckpointTable
from forerun.partition.interfaces import Fleet, Replicas
from forerun.partition.state.durability import Durability
from forerun.partition.state.needs import LISTED_PER_VISIT, MIN_INTERVAL_PER_VISIT_S, find_unneeded
from forerun.partition.state.outputs import OutputTable
from forerun.partition.state.statistics import Statistics

STORE_BYTES_PER_S = 100e6  # What one store pulls from workers while it also serves results.
BLOB_OVERHEAD_BYTES = 32 << 10  # Creating, listing and deleting a file takes a store as long as this many bytes do.
MAX_AWAITED_FAILURES = 3  # After that many failed copies of an output, no drain or eviction waits for it.
MAX_BACKOFF_EXPONENT = 6
REVIEW_INTERVAL_S = 0.25


class CheckpointPolicy:
    """A needed output is copied if its worker must give it up, or if that is cheaper than its expected loss.

    A checkpoint saves only time: the output is revocable, and is recomputed or replaced if the checkpoint is lost.
    """

    def __init__(
        self,
        previous_turnover: float,
        tasks: TaskTable,
        outputs: OutputTable,
        table: CheckpointTable,
        redo_costs: RedoCosts,
        statistics: Statistics,
        replicas: Replicas,
    ) -> None:
        self.table = table
        self.turnover = min(previous_turnover, 1)  # The chance that a worker leaves during the job.
        self._previous_turnover = previous_turnover
        self._tasks = tasks
        self._outputs = outputs
        self._redo_costs = redo_costs
        self._statistics = statistics
        self._replicas = replicas
        # By own task. 1 once the output has been lost, and infinite if its copy is required.
        self._min_loss_chances = np.zeros(tasks.task_count, np.float16)
        self._has_marks = False
        self._review_count = 0
        self._next_review_at = 0.0
        self._next_drop_at = 0.0

    def add_verified(self, vertices: list[int]) -> None:
        """Inputs precede their consumers in vertices."""
        if vertices:
            self._redo_costs.add_verified(np.array(vertices, np.int32))

    def remove_verified(self, vertices: list[int]) -> None:
        """The tasks are revoked. Their next outputs count as lost once."""
        self._min_loss_chances[vertices], self._has_marks = 1, True
        self.table.drop_checkpoints([vertex for vertex in vertices if self.table.store_numbers[vertex]])

    def rescue_outputs(self, vertices: NDArray[np.integer]) -> bool:
        """Copy each of these own outputs once it is verified, if it is needed. Returns whether a copy is still due."""
        self._min_loss_chances[vertices] = np.inf
        self._has_marks |= len(vertices) > 0
        vertices = self._select_unprotected(vertices)
        awaited = vertices[self.table.failure_counts[vertices] < MAX_AWAITED_FAILURES]
        return any(map(self._outputs.is_available, awaited.tolist()))

    def record_recomputation(self, vertex: int) -> None:
        self._redo_costs.record_recomputation(vertex)
        self._min_loss_chances[vertex] = max(self._min_loss_chances[vertex], 1)
        self._has_marks = True
        self.table.reset_failures(vertex)

    def run_tick(self, now: float) -> None:
        is_active = self._outputs.has_blobs and (self.turnover or self._has_marks)
        if is_active:
            self._redo_costs.update_costs()
        if now >= self._next_review_at:
            self._next_review_at = now + REVIEW_INTERVAL_S
            fleet = self._replicas.measure_fleet()
            self.turnover = min(max(self._statistics.record_turnover(fleet), self._previous_turnover), 1)
            self.table.set_queue(self._select_copies(fleet) if is_active else [])
        if (is_active or self.table.has_checkpoints) and now >= self._next_drop_at:
            self._next_drop_at = now + max(REVIEW_INTERVAL_S, self._drop_unneeded() * MIN_INTERVAL_PER_VISIT_S)
        self.table.send_requests(now)

    def _select_unprotected(self, vertices: NDArray[np.integer]) -> NDArray[np.integer]:
        """Return the verified tasks whose output is needed, is only on workers, and fits a store."""
        outputs, sizes = self._outputs, self._outputs.volatile_bytes[vertices]
        is_selected = (
            np.isin(np.frombuffer(self._tasks.states, np.uint8)[vertices], (VERIFIED, COMMITTED))
            & outputs.find_needed(vertices)
            & (self.table.store_numbers[vertices] == 0)
            & (sizes > 0)
            & (sizes <= self.table.max_free_bytes)
        )
        return vertices.compress(is_selected)

    def _select_copies(self, fleet: Fleet) -> list[int]:
        """Return the outputs to copy, those that protect the most work for their size first.

        All slots share the stores, so a second of all stores costs a second of all slots. Copies at that price take
        less of the stores' time than the work that they protect takes of the slots' time, and so cannot fall behind.
        """
        self._review_count += 1
        vertices = self._select_unprotected(np.flatnonzero(self._redo_costs.work_s))
        sizes = self._outputs.volatile_bytes[vertices] + BLOB_OVERHEAD_BYTES
        copy_costs_s = sizes / STORE_BYTES_PER_S * max(fleet.slot_count / self.table.store_count, 1)
        benefits = self._redo_costs.work_s[vertices] / copy_costs_s
        loss_chances = self._min_loss_chances[vertices].astype(np.float32).clip(self.turnover**2)  # Of two holders.
        retry_periods = 1 << self.table.failure_counts[vertices].clip(0, MAX_BACKOFF_EXPONENT).astype(np.int64)
        is_due, is_worthwhile = self._review_count % retry_periods == 0, loss_chances > 1 / benefits
        order = (-benefits).argsort(kind="stable")
        selected: list[int] = vertices[order[(is_due & is_worthwhile)[order]]].tolist()
        return selected

    def _drop_unneeded(self) -> int:
        """Drop the checkpoints that no task would need if every worker vanished. Returns how many tasks it visited."""
        tasks, outputs = self._tasks, self._outputs
        own = np.flatnonzero(self.table.store_numbers).tolist()

        def is_stored(vertex: int) -> bool:
            is_inline = outputs.values[vertex] is not None and outputs.find_blob(vertex) is None
            is_verified = tasks.states[vertex] in (VERIFIED, COMMITTED)
            return is_verified and (is_inline or outputs.get_durability(vertex) >= Durability.CHECKPOINTED)

        candidates = {each for each in own if outputs.reference_counts[each] and not outputs.is_needed(each)}
        unneeded, visit_count = find_unneeded(tasks, candidates, is_stored, outputs.is_needed)
        self.table.drop_checkpoints(
            [each for each in own if each in unneeded or outputs.is_durable(each) or not outputs.reference_counts[each]]
        )
        return visit_count + len(own) // LISTED_PER_VISIT
