"""Decides which committed outputs get a checkpoint, and when one is dropped."""

import numpy as np
from numpy.typing import NDArray

from forerun.job.format.graph import COMMAND_FLAG
from forerun.lineage.tasks import COMMITTED, WAITING, TaskTable
from forerun.partition.checkpoints.redo import RedoCosts
from forerun.partition.checkpoints.table import CheckpointTable
from forerun.partition.commit.freeing import RetainedOutputs
from forerun.partition.edges.exports import Exports
from forerun.partition.edges.imports import Imports
from forerun.partition.interfaces import Fleet, Replicas
from forerun.partition.state.needs import LISTED_PER_VISIT, MIN_INTERVAL_PER_VISIT_S, find_unneeded
from forerun.partition.state.outputs import OutputTable
from forerun.partition.state.statistics import Statistics

STORE_BYTES_PER_S = 100e6  # What one store pulls from workers while it also serves results.
BLOB_OVERHEAD_BYTES = 32 << 10  # Creating, listing and deleting a file takes a store as long as this many bytes do.
PRECAUTION_SHARE = 0.25  # Of STORE_BYTES_PER_S: what a job uses to copy outputs only because they may hold a date.
MAX_AWAITED_FAILURES = 3  # After that many failed copies of an output, no drain or eviction waits for it.
MAX_BACKOFF_EXPONENT = 6
SECONDS_PER_DAY = 86_400  # A command's time zone is UTC.
REVIEW_INTERVAL_S = 0.25


class CheckpointPolicy:
    """An output that is still needed is copied if that is required, or cheaper than its expected loss.

    A command may write the date without any audit noticing. So its output is also copied in any case, within a share of
    the stores' throughput, and its copy is required once the day on which it ran has ended.
    """

    def __init__(
        self,
        partition_count: int,
        started_at: float | None,
        previous_turnover: float,
        tasks: TaskTable,
        outputs: OutputTable,
        retained: RetainedOutputs,
        exports: Exports,
        imports: Imports,
        table: CheckpointTable,
        redo_costs: RedoCosts,
        statistics: Statistics,
        replicas: Replicas,
    ) -> None:
        """started_at is the wall time of the partition's first commit, if it has one."""
        self.table = table
        self.turnover = min(previous_turnover, 1)  # The chance that a worker leaves during the job.
        self._partition_count = partition_count
        self._exports = exports
        self._imports = imports
        self._previous_turnover = previous_turnover
        self._tasks = tasks
        self._outputs = outputs
        self._retained = retained
        self._redo_costs = redo_costs
        self._statistics = statistics
        self._replicas = replicas
        # By own task. 1 once the output has been lost, and infinite if its copy is required.
        self._min_loss_chances = np.zeros(tasks.task_count, np.float16)
        self._is_command = np.frombuffer(tasks.flags, np.uint8, tasks.task_count) & COMMAND_FLAG > 0
        self._has_marks = bool(self._is_command.any())
        self._budget_bytes_per_s = PRECAUTION_SHARE * STORE_BYTES_PER_S * table.store_count / partition_count
        self._budget_bytes = 0.0
        self._day = None if started_at is None else started_at // SECONDS_PER_DAY
        self._review_count = 0
        self._next_review_at = 0.0
        self._next_drop_at = 0.0

    def rescue_outputs(self, vertices: NDArray[np.integer]) -> bool:
        """Copy each of these own outputs once it is committed, if it is needed. Returns whether a copy is still due."""
        self._min_loss_chances[vertices] = np.inf
        self._has_marks |= len(vertices) > 0
        if len(vertices):
            self.table.record_lost_replicas()
        vertices = self._select_unprotected(vertices)
        awaited = vertices[self.table.failure_counts[vertices] < MAX_AWAITED_FAILURES]
        return any(map(self._outputs.is_available, awaited.tolist()))

    def replicate_checkpoints(self, vertices: list[int], step_indices: NDArray[np.integer]) -> bool:
        """Copy the checkpoints of vertices to a majority of stores. Returns whether a copy is still due.

        The copies leave space for one checkpoint of each output that the same steps have yet to store.
        """
        task_count, sizes = self._tasks.task_count, self._outputs.unpublished_bytes[vertices]
        related = np.flatnonzero(np.isin(step_indices[:task_count], step_indices[vertices]))
        uncommitted_count = np.count_nonzero(np.frombuffer(self._tasks.states, np.uint8)[related] != COMMITTED)
        unstored_count = uncommitted_count + len(self._select_unprotected(related))
        reserved_bytes = float(sizes.mean()) * int(unstored_count) * self._partition_count
        self.table.record_lost_replicas()
        return self.table.replicate_checkpoints(vertices, reserved_bytes)

    def record_recomputation(self, vertex: int) -> None:
        self._redo_costs.record_recomputation(vertex)
        self._min_loss_chances[vertex] = max(self._min_loss_chances[vertex], 1)
        self._has_marks = True
        self.table.reset_failures(vertex)

    def record_wall_time(self, wall_time: float) -> None:
        previous_day, self._day = self._day, wall_time // SECONDS_PER_DAY
        if previous_day not in (None, self._day):
            has_started = np.frombuffer(self._tasks.states, np.uint8, self._tasks.task_count) != WAITING
            self._min_loss_chances[has_started & self._is_command] = np.inf

    def run_tick(self, now: float) -> None:
        is_active = self._outputs.has_blobs and (self.turnover or self._has_marks)
        if is_active:
            self._redo_costs.update_costs()
        if now >= self._next_review_at:
            self._next_review_at = now + REVIEW_INTERVAL_S
            fleet = self._replicas.measure_fleet()
            if fleet.departure_count:
                self.table.record_lost_replicas()
            self.turnover = min(max(self._statistics.record_turnover(fleet), self._previous_turnover), 1)
            self.table.set_queue(self._select_copies(fleet) if is_active else [])
        if (is_active or self.table.has_checkpoints) and now >= self._next_drop_at:
            self._next_drop_at = now + max(REVIEW_INTERVAL_S, self._drop_unneeded() * MIN_INTERVAL_PER_VISIT_S)
        self.table.send_requests(now)

    def _select_unprotected(self, vertices: NDArray[np.integer]) -> NDArray[np.integer]:
        """Return the committed tasks whose output is needed, is only on workers, and fits a store."""
        outputs, sizes = self._outputs, self._outputs.unpublished_bytes[vertices]
        is_selected = (
            (np.frombuffer(self._tasks.states, np.uint8)[vertices] == COMMITTED)
            & (outputs.reference_counts[vertices] > 0)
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
        sizes = self._outputs.unpublished_bytes[vertices] + BLOB_OVERHEAD_BYTES
        copy_costs_s = sizes / STORE_BYTES_PER_S * max(fleet.slot_count / self.table.store_count, 1)
        benefits = self._redo_costs.work_s[vertices] / copy_costs_s
        loss_chances = self._min_loss_chances[vertices].astype(np.float32).clip(self.turnover**2)  # Of two holders.
        retry_periods = 1 << self.table.failure_counts[vertices].clip(0, MAX_BACKOFF_EXPONENT).astype(np.int64)
        is_due, is_worthwhile = self._review_count % retry_periods == 0, loss_chances > 1 / benefits
        order = (-benefits).argsort(kind="stable")
        optional = order[(is_due & ~is_worthwhile & self._is_command[vertices])[order]]
        optional = optional[np.cumsum(sizes[optional]) - sizes[optional] < self._update_budget()]
        selected: list[int] = vertices[np.concatenate((order[(is_due & is_worthwhile)[order]], optional))].tolist()
        return selected

    def _update_budget(self) -> float:
        """Return the bytes that may be copied as a precaution now. An output that exceeds them leaves a debt."""
        budget_bytes = self._budget_bytes + self._budget_bytes_per_s * REVIEW_INTERVAL_S - self.table.take_sent_bytes()
        self._budget_bytes = min(budget_bytes, self._budget_bytes_per_s)
        return self._budget_bytes

    def _drop_unneeded(self) -> int:
        """Drop the checkpoints that no task would need if every worker vanished. Returns the number of visited tasks.

        Such a remote input is *retired*. An exported output keeps its checkpoint until each consumer has retired it.
        """
        tasks, outputs, store_numbers = self._tasks, self._outputs, self.table.store_numbers
        exported, own = self._exports.collect_unretired(), np.flatnonzero(store_numbers).tolist()
        vertices = np.array([*own, *self._imports.list_unretired()], np.int32)
        candidates = set(vertices[outputs.reference_counts[vertices] == 0].tolist()) - exported

        def is_needed(vertex: int) -> bool:
            return bool(outputs.reference_counts[vertex]) or tasks.states[vertex] != COMMITTED

        unneeded, visit_count = find_unneeded(tasks, candidates, outputs.is_stored, is_needed)
        durable = set(filter(self._retained.is_durable, own if self.table.evictions.is_current else ()))
        self.table.drop_checkpoints([each for each in own if each in unneeded or each in durable])
        self._imports.retire_inputs(unneeded)
        return visit_count + (len(vertices) + len(exported)) // LISTED_PER_VISIT
