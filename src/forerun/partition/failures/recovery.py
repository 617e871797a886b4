"""Restores outputs that are needed while no reachable worker holds them."""

from typing import Protocol

from forerun.lineage.tags import TASK_MASK
from forerun.lineage.tasks import AUDITED, COMMITTED, VERIFIED, TaskTable
from forerun.messages.peer import Missing
from forerun.messages.worker import AUDIT, RECOMPUTE, Failure
from forerun.partition.edges.exports import Exports
from forerun.partition.edges.imports import Imports
from forerun.partition.failures.absence import AbsentOutputs
from forerun.partition.failures.retries import Site
from forerun.partition.failures.rollbacks import Rollbacks
from forerun.partition.failures.sink_checks import SinkChecks
from forerun.partition.interfaces import Instructions, Replicas
from forerun.partition.state.attempts import Attempt, AttemptTable
from forerun.partition.state.durability import Durability
from forerun.partition.state.outputs import OutputTable

CHECK_INTERVAL_S = 0.25
MIN_CHECK_INTERVAL_PER_OUTPUT_S = 0.0002  # Keeps checks to a few percent of a core, however much is missing.


class ReuseHooks(Protocol):
    def offer_earlier_copies(self, vertex: int) -> bool:
        """Offer, once, what an earlier job may have left of an output. Returns whether that is anything."""

    def may_match_consumers(self, vertex: int) -> bool:
        """Return whether every consumer has a candidate, and checks of candidates are in progress."""

    def discard_candidates(self, vertex: int) -> None:
        """Run the task from now on, because the bytes of its reused result are gone."""


class Recovery:
    """An output first waits for its audit's copy, and for absent holders as long as AbsentOutputs says.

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
        absent: AbsentOutputs,
        replicas: Replicas,
        instructions: Instructions,
    ) -> None:
        self.missing: dict[int, list[tuple[Attempt, int]]] = {}  # Vertex -> the (attempt, role) that wait for it.
        self.absent = absent
        self.sink_checks = SinkChecks(tasks, outputs, instructions)
        self._tasks = tasks
        self._attempts = attempts
        self._outputs = outputs
        self._exports = exports
        self._imports = imports
        self._rollbacks = rollbacks
        self._replicas = replicas
        self._instructions = instructions
        self._unchecked: list[int] = []
        self._suspended_audits: set[Attempt] = set()
        self._next_check_at = 0.0
        self._reuse: ReuseHooks | None = None

    def set_reuse_hooks(self, hooks: ReuseHooks) -> None:
        self._reuse = hooks

    def offer_reused_output(self, vertex: int) -> bool:
        return self._reuse is not None and self._reuse.offer_earlier_copies(vertex)

    def may_match_consumers(self, vertex: int) -> bool:
        return self._reuse is not None and self._reuse.may_match_consumers(vertex)

    def request_output(self, vertex: int) -> None:
        if vertex not in self.missing:
            self.missing[vertex] = []
            self._unchecked.append(vertex)

    def suspend_execution(self, attempt: Attempt, role: int, unavailable_vertices: list[int]) -> None:
        """Start restoring the unavailable inputs of an execution, and request it again when the last one is back."""
        for vertex in unavailable_vertices:
            self.request_output(vertex)
        self.missing[unavailable_vertices[-1]].append((attempt, role))
        # A new attempt would wait for a verified input as well, so only an unverified one justifies a rollback.
        # A remote one does not: its partition cannot see this audit, and evicts the input as the last of a chain.
        states, own = self._tasks.states, (each for each in unavailable_vertices if each < self._tasks.task_count)
        if role == AUDIT and any(states[each] not in (VERIFIED, COMMITTED) for each in own):
            self._suspended_audits.add(attempt)

    def record_failed_fetches(self, vertex: int, site: Site, failure: Failure) -> bool:
        """Returns whether one of the inputs that the task could not fetch had a holder or a checkpoint."""
        had_sources = any(failure.failed_sources.values())
        for index, input_vertex in enumerate(self._tasks.get_inputs(vertex) if failure.failed_sources else ()):
            if index in failure.failed_sources and (blob := self._outputs.find_blob(input_vertex)):
                for address in failure.failed_sources[index]:
                    reader = site.domain if address in failure.unreachable_sources else None
                    self._replicas.record_failed_fetch(blob.task, blob.digest, address, reader)
                had_sources |= self.record_failed_store_read(input_vertex)
        return had_sources

    def record_failed_store_read(self, vertex: int) -> bool:
        """Returns whether the output had a copy on the stores that may be gone without any fault."""
        durability = self._outputs.get_durability(vertex)
        if vertex >= self._tasks.task_count and durability:
            self._outputs.mark_lost([vertex], durability)  # Until the producer answers.
            self._imports.send_missing(vertex, [], has_store_read_failed=True)
        elif durability is Durability.DURABLE:
            self.sink_checks.suspect_output(vertex)
        elif durability is Durability.CHECKPOINTED:
            self.absent.record_failed_checkpoint(vertex)
        else:
            self._outputs.mark_lost([vertex], Durability.PRESUMED)
        return durability in (Durability.PRESUMED, Durability.CHECKPOINTED)

    def answer_request(self, partition: int, missing: Missing) -> None:
        task = missing.attempt_id & TASK_MASK
        vertex = task - self._tasks.first_task
        is_current = self._tasks.is_live(vertex) and self._tasks.get_attempt_id(vertex) == missing.attempt_id
        if is_current or self._tasks.states[vertex] in (VERIFIED, COMMITTED):  # Otherwise a Superseded is in flight.
            self._exports.set_needed(partition, [task], True)
            if blob := self._outputs.find_blob(vertex):
                self._replicas.remove_holders(task, blob.digest, missing.failed_holders)
            if missing.has_store_read_failed:
                self.record_failed_store_read(vertex)
            self.request_output(vertex)

    def check_missing(self, now: float) -> None:
        vertices, self._unchecked = self._unchecked, []
        if now >= self._next_check_at:
            self.absent.end_expired_bypasses(now)
            vertices = list(self.missing)
            self._next_check_at = now + max(CHECK_INTERVAL_S, len(vertices) * MIN_CHECK_INTERVAL_PER_OUTPUT_S)
        tasks, absent = self._tasks, []
        for vertex in vertices:
            if vertex not in self.missing or self.resume_if_available(vertex) or not tasks.has_output(vertex):
                continue
            if vertex >= tasks.task_count:
                self._imports.send_missing(vertex, self._replicas.take_failed_holders(tasks.get_task(vertex)))
            elif self.offer_reused_output(vertex):
                self.resume_if_available(vertex)
            elif self._is_copy_expected(vertex):
                self.absent.end_wait(vertex, has_returned=False)
            else:
                absent.append(vertex)
        blocking = {vertex for vertex in absent if any(role == RECOMPUTE for _, role in self.missing[vertex])}
        # An earlier job's result is the most likely to be recomputed differently, which would discard its descendants.
        revocable = {
            each for each in absent if (attempt := self._attempts.verified.get(each)) and not attempt.reused_from
        }
        for vertex in self.absent.select_lost(absent, blocking, revocable, now) if absent else ():
            if tasks.has_output(vertex):  # Otherwise it descends from an attempt that this loop has superseded.
                self._restore_output(vertex)

    def resume_if_available(self, vertex: int) -> bool:
        """End the wait for a missing output if it is back, or no longer needed. Returns whether it has ended."""
        tasks = self._tasks
        is_needed = self._outputs.is_needed(vertex) and (tasks.is_live(vertex) or tasks.has_output(vertex))
        if is_needed and not self._outputs.is_available(vertex):
            return False
        if is_needed and vertex < tasks.task_count:
            self._exports.announce_outputs([vertex])
        self.end_recovery(vertex, has_returned=bool(is_needed))
        return True

    def end_recovery(self, vertex: int, has_returned: bool = False) -> None:
        for attempt, role in self._end_wait(vertex, has_returned):
            self._instructions.request_executions([attempt], role)
        if self._is_recomputing(vertex):
            self._end_recomputation(vertex)

    def end_recomputations(self, irrevocable: list[int]) -> None:
        """The tasks that wait for these outputs now wait for their log entry."""
        for vertex in filter(self._is_recomputing, irrevocable if self._attempts.auxiliary else ()):
            self._end_recomputation(vertex)

    def supersede_revoked(self, attempts: list[Attempt]) -> None:
        """Roll back what TaskTable.revoke_verified has returned."""
        for attempt in attempts:
            self._attempts.add_reported(attempt)
            self._end_wait(attempt.vertex, has_returned=False)  # Only descendants wait.
            if self._is_recomputing(attempt.vertex):
                self._end_recomputation(attempt.vertex)
        if self._reuse:
            self._reuse.discard_candidates(attempts[0].vertex)
        self._rollbacks.supersede_attempt(attempts[0])

    def _is_recomputing(self, vertex: int) -> bool:
        return vertex in self._attempts.auxiliary and self._attempts.auxiliary[vertex].role == RECOMPUTE

    def _end_wait(self, vertex: int, has_returned: bool) -> list[tuple[Attempt, int]]:
        """Returns the (attempt, role) that waited."""
        waiting = self.missing.pop(vertex, [])
        self._suspended_audits.difference_update([attempt for attempt, role in waiting if role == AUDIT])
        self.absent.end_wait(vertex, has_returned)
        return waiting

    def _is_copy_expected(self, vertex: int) -> bool:
        """Return whether a recomputation, an audit or a log entry will supply the output."""
        if (attempt := self._attempts.live.get(vertex)) is None:
            # An irrevocable output cannot be replaced. Its entry makes it durable, or else ends the epoch.
            is_committing = self._tasks.states[vertex] == VERIFIED and vertex not in self._attempts.verified
            return is_committing or self._is_recomputing(vertex)
        # Audits that wait for each other's outputs would take one audit delay each.
        return self._tasks.states[vertex] < AUDITED and attempt not in self._suspended_audits

    def _restore_output(self, vertex: int) -> None:
        if attempt := self._attempts.live.get(vertex):
            if self._reuse and attempt.reused_from:
                self._reuse.discard_candidates(vertex)
            self._supersede_lost_attempt(attempt)
        else:
            self._outputs.start_recomputation(vertex)
            self._instructions.request_executions([self._attempts.open_auxiliary(vertex, RECOMPUTE)], RECOMPUTE)

    def _supersede_lost_attempt(self, attempt: Attempt) -> None:
        """A history would make the next attempt urgent, so only failed fetches leave one, and departures do not."""
        failed_holders = self._replicas.take_failed_holders(self._tasks.get_task(attempt.vertex))
        if any(self._replicas.get_responsive_since(name) is not None for name in failed_holders):
            sites = [site for site in (attempt.worker, attempt.auditor) if site]
            history = self._attempts.get_history(attempt.vertex)
            if history.notes:
                history.record_stall(
                    f"its output could not be fetched from {' or '.join(site.worker for site in sites)}. "
                    "Check that the stores and the other workers reach their blob ports"
                )
            history.add_note(attempt.id, sites, "lost its output")
        self._rollbacks.supersede_attempt(attempt)

    def abandon_output(self, vertex: int, reason: str) -> list[Attempt]:
        """Abandon a lost, committed output and the recomputations of committed tasks that need it.

        Returns the other attempts and recomputations that can never run.
        """
        blocked = []
        abandoned = [vertex]
        for current in abandoned:
            if self._is_recomputing(current):
                self._end_recomputation(current)
                if self.absent.await_checkpoint(current):
                    continue
                self._exports.announce_unrecoverable(current, reason)
            for attempt, role in self._end_wait(current, has_returned=False):
                if role == RECOMPUTE and attempt.awaits_result(role) and attempt.vertex not in self._attempts.verified:
                    abandoned.append(attempt.vertex)
                elif attempt.awaits_result(role):
                    blocked.append(attempt)
        return blocked

    def _end_recomputation(self, vertex: int) -> None:
        self._instructions.withdraw_executions([self._attempts.close_auxiliary(vertex)], None)
        self._attempts.pop_history(vertex)
        self._outputs.end_recomputation(vertex)
