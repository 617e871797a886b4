"""Restores outputs that are needed while no reachable worker holds them."""

from collections.abc import Callable

from forerun.lineage.tags import TASK_MASK
from forerun.lineage.tasks import AUDITED, COMMITTED, VERIFIED, TaskTable
from forerun.messages.peer import Missing
from forerun.messages.worker import RECOMPUTE
from forerun.outputs import Output
from forerun.partition.edges.exports import Exports
from forerun.partition.edges.imports import Imports
from forerun.partition.failures.rollbacks import Rollbacks
from forerun.partition.interfaces import Instructions, Replicas
from forerun.partition.state.attempts import Attempt, AttemptTable
from forerun.partition.state.outputs import OutputTable

CHECK_INTERVAL_S = 0.25
MIN_CHECK_INTERVAL_PER_OUTPUT_S = 0.0002  # Keeps checks to a few percent of a core, however much is missing.


class Recovery:
    """An output first waits for its audit's copy, and briefly for a holder that may return.

    After that a verified output is recomputed, and an unverified one supersedes its attempt.
    """

    def __init__(
        self,
        tasks: TaskTable,
        attempts: AttemptTable,
        outputs: OutputTable,
        exports: Exports,
        imports: Imports,
        rollbacks: Rollbacks,
        replicas: Replicas,
        instructions: Instructions,
    ) -> None:
        self.missing: dict[int, list[tuple[Attempt, int]]] = {}  # Vertex -> the (attempt, role) that wait for it.
        self._tasks = tasks
        self._attempts = attempts
        self._outputs = outputs
        self._exports = exports
        self._imports = imports
        self._rollbacks = rollbacks
        self._replicas = replicas
        self._instructions = instructions
        self._unchecked: list[int] = []
        self._next_check_at = 0.0
        self._find_inline_output: Callable[[int, bytes], Output | None] = lambda *_: None

    def set_inline_source(self, find_inline_output: Callable[[int, bytes], Output | None]) -> None:
        """Look up the discarded value of a verified task, by vertex and digest, before recomputing it."""
        self._find_inline_output = find_inline_output

    def request_output(self, vertex: int) -> None:
        if vertex not in self.missing:
            self.missing[vertex] = []
            self._unchecked.append(vertex)

    def suspend_execution(self, attempt: Attempt, role: int, unavailable_vertices: list[int]) -> None:
        """Start restoring the unavailable inputs of an execution, and request it again when the last one is back."""
        for vertex in unavailable_vertices:
            self.request_output(vertex)
        self.missing[unavailable_vertices[-1]].append((attempt, role))

    def answer_request(self, partition: int, missing: Missing) -> None:
        task = missing.attempt_id & TASK_MASK
        vertex = task - self._tasks.first_task
        is_current = self._tasks.is_live(vertex) and self._tasks.get_attempt_id(vertex) == missing.attempt_id
        if is_current or self._tasks.states[vertex] in (VERIFIED, COMMITTED):  # Otherwise a Superseded is in flight.
            self._exports.set_needed(partition, [task], True)
            if blob := self._outputs.find_blob(vertex):
                self._replicas.remove_holders(task, blob.digest, missing.failed_holders)
            self.request_output(vertex)

    def check_missing(self, now: float) -> None:
        vertices, self._unchecked = self._unchecked, []
        if now >= self._next_check_at:
            vertices = list(self.missing)
            self._next_check_at = now + max(CHECK_INTERVAL_S, len(vertices) * MIN_CHECK_INTERVAL_PER_OUTPUT_S)
        for vertex in vertices:
            if vertex in self.missing and not self.resume_if_available(vertex):
                self._restore_output(vertex)

    def resume_if_available(self, vertex: int) -> bool:
        """End the wait for a missing output if it is back, or no longer needed. Returns whether it has ended."""
        tasks = self._tasks
        is_needed = self._outputs.reference_counts[vertex] and (tasks.is_live(vertex) or tasks.has_output(vertex))
        if is_needed and not self._outputs.is_available(vertex):
            return False
        for attempt, role in self.missing.pop(vertex, ()):
            self._instructions.request_executions([attempt], role)
        if is_needed and vertex < tasks.task_count:
            self._exports.announce_outputs([vertex])
        if self._is_recomputing(vertex):
            self._end_recomputation(vertex)
        return True

    def _is_recomputing(self, vertex: int) -> bool:
        return vertex in self._attempts.auxiliary and self._attempts.auxiliary[vertex].role == RECOMPUTE

    def _restore_output(self, vertex: int) -> None:
        tasks, blob = self._tasks, self._outputs.find_blob(vertex)
        if vertex >= tasks.task_count:
            if tasks.has_output(vertex):
                self._imports.send_missing(vertex, self._replicas.take_failed_holders(tasks.get_task(vertex)))
        elif tasks.states[vertex] < AUDITED or (blob and self._replicas.may_return(blob.task, blob.digest)):
            return
        elif tasks.states[vertex] == AUDITED:
            if not self._attempts.live[vertex].reused_from:  # That is being copied to the stores.
                self._supersede_lost_attempt(self._attempts.live[vertex])
        elif (output := self._find_inline_output(vertex, self._outputs.get_digest(vertex))) is not None:
            self._outputs.store_output(vertex, output)
            self.resume_if_available(vertex)
        elif not self._is_recomputing(vertex):
            self._outputs.change_references(tasks.get_inputs(vertex).tolist(), 1)
            self._instructions.request_executions([self._attempts.open_auxiliary(vertex, RECOMPUTE)], RECOMPUTE)

    def _supersede_lost_attempt(self, attempt: Attempt) -> None:
        assert attempt.worker and attempt.auditor
        history = self._attempts.get_history(attempt.vertex)
        if history.notes:
            history.record_stall(
                f"its output could not be fetched from {attempt.worker.worker} or {attempt.auditor.worker}. "
                "Check that the stores and the other workers reach their blob ports"
            )
        history.add_note(attempt.id, [attempt.worker, attempt.auditor], "lost its output")
        self._rollbacks.supersede_attempt(attempt)

    def abandon_output(self, vertex: int, reason: str) -> list[Attempt]:
        """Abandon a lost output and the recomputations that need it. Returns the attempts that can never run."""
        blocked = []
        abandoned = [vertex]
        for current in abandoned:
            if self._is_recomputing(current):
                self._exports.announce_unrecoverable(current, reason)
                self._end_recomputation(current)
            for attempt, role in self.missing.pop(current, ()):
                if role == RECOMPUTE and attempt.awaits_result(role):
                    abandoned.append(attempt.vertex)
                elif attempt.awaits_result(role):
                    blocked.append(attempt)
        return blocked

    def _end_recomputation(self, vertex: int) -> None:
        self._instructions.withdraw_executions([self._attempts.close_auxiliary(vertex)], None)
        self._attempts.pop_history(vertex)
        self._outputs.change_references(self._tasks.get_inputs(vertex).tolist(), -1)
        self._outputs.release_unreferenced([vertex])
