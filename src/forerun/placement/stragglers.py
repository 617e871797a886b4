"""Duplicates the executions that run too slowly, or on an absent worker."""

from collections.abc import Mapping

from forerun.messages.worker import AUDIT, PRIMARY, PartitionKey
from forerun.partition.reactor import PartitionReactor
from forerun.partition.state.attempts import Attempt
from forerun.placement.executions import Execution, iterate_duplicates
from forerun.placement.loads import WorkerLoad
from forerun.placement.registry import LIVENESS_INTERVAL_S, MAX_TIMEOUT_CHECKS
from forerun.placement.selection import TRANSFER_BYTES_PER_S
from forerun.placement.tables import Partition, PlacementTables

BRIEF_SILENCE_S = MAX_TIMEOUT_CHECKS * LIVENESS_INTERVAL_S  # The longest timeout for a silent worker.
STRAGGLER_FACTOR = 4
OUTLIER_FACTOR = 16  # Applies to a restart, which discards work, and to an attempt that has no result to compare with.
UNKNOWN_OUTLIER_S = 3600.0  # Nothing tells a hang from a long first execution of a step, but the wait must end.


class Duplicator:
    def __init__(self, tables: PlacementTables, partitions: Mapping[PartitionKey, Partition]) -> None:
        self._tables = tables
        self._executions = tables.executions
        self._partitions = partitions

    def duplicate_absent(self) -> None:
        """Duplicate the executions of absent workers, unless all were absent and more are about to return."""
        registry = self._tables.registry
        if registry.responsive_count < len(registry.workers) and not registry.is_recovering():
            for worker in registry.workers.values():
                if not worker.is_responsive:
                    self._executions.duplicate_all(worker.name)

    def duplicate_stragglers(self, load: WorkerLoad) -> None:
        """Duplicate the worker's long-running executions that lag far behind, or restart them if no slot is left."""
        assigned = self._executions.by_worker.get(load.worker.name, {})
        for execution_id, elapsed_s in load.long_running.items():
            if (execution := assigned.get(execution_id)) is None:
                continue
            attempt = execution.attempt
            if execution.is_suspect and self._executions.find_latest(attempt, execution.role) is not execution:
                continue
            reactor = self._partitions[attempt.partition_key].reactor
            # Each slow predecessor multiplies the timeout, in case the task itself is what takes long.
            scaled_s = elapsed_s / STRAGGLER_FACTOR ** self._count_slow_predecessors(reactor, execution)
            if not execution.is_suspect and self._needs_duplicate(reactor, execution, scaled_s):
                reactor.record_slow_execution(attempt, execution.site, elapsed_s)
                reactor.parts.attempts.get_history(attempt.vertex).add_slow_attempt(attempt.id)
                self._executions.duplicate_execution(execution)
            elif execution_id not in load.blocked and self._needs_restart(reactor, execution, scaled_s):
                reactor.parts.attempts.get_history(attempt.vertex).record_restart(attempt.id, execution.site, elapsed_s)
                reactor.parts.attempts.update_requirements(attempt)
                self._executions.restart_execution(execution)

    def _count_slow_predecessors(self, reactor: PartitionReactor, execution: Execution) -> int:
        workers, history = self._tables.registry.workers, reactor.parts.attempts.histories.get(execution.attempt.vertex)
        count = sum(workers[each.site.worker].is_responsive for each in iterate_duplicates(execution.original))
        if history:  # The errors of duplicates can end an attempt whose slow execution would have succeeded.
            count += history.restart_count + len(history.slow_attempt_ids - {execution.attempt.id})
        return count

    def _needs_duplicate(self, reactor: PartitionReactor, execution: Execution, elapsed_s: float) -> bool:
        """Compare the wait with the cost of a duplicate: its expected duration, and the horizon of a worker's queue."""
        if (expected_s := self._find_expected_s(reactor, execution)) is not None:
            # Busy workers count too: a late audit keeps them busy with speculation that it may undo.
            return elapsed_s > STRAGGLER_FACTOR * expected_s + self._tables.loads.horizon_s and any(
                load.worker.name != execution.site.worker for load in self._list_allowed_loads(execution)
            )
        return (
            _is_outlier(reactor, execution.attempt, elapsed_s)
            and (execution.role == PRIMARY or self._find_partner(execution) is None)
            and not self._tables.loads.idle.keys().isdisjoint(self._list_allowed_loads(execution))
        )

    def _needs_restart(self, reactor: PartitionReactor, execution: Execution, elapsed_s: float) -> bool:
        """The only slots that a duplicate could get may be those of executions that hang."""
        attempt = execution.attempt
        if elapsed_s <= BRIEF_SILENCE_S:
            return False
        if (expected_s := self._find_expected_s(reactor, execution)) is None:
            has_error = attempt.held_error_sites or attempt.vertex in reactor.parts.attempts.histories
            return bool(has_error) and not self._find_partner(execution) and _is_outlier(reactor, attempt, elapsed_s)
        inputs = self._tables.locate_inputs(self._partitions[attempt.partition_key], attempt)
        expected_s = max(expected_s, attempt.duration_s or 0) + sum(size for size, _ in inputs) / TRANSFER_BYTES_PER_S
        return elapsed_s > OUTLIER_FACTOR * expected_s + BRIEF_SILENCE_S

    def _find_partner(self, execution: Execution) -> Execution | None:
        return self._executions.find_latest(execution.attempt, PRIMARY if execution.role == AUDIT else AUDIT)

    def _find_expected_s(self, reactor: PartitionReactor, execution: Execution) -> float | None:
        """Return how long the task has taken in another execution, if one has succeeded."""
        attempt = execution.attempt
        if execution.role > AUDIT:
            longest_s = reactor.parts.costs.estimate_duration_quantile_s(attempt.vertex, 1)
            return longest_s or reactor.parts.redo_costs.estimate_recomputation(attempt.vertex).path_s
        partner = self._find_partner(execution)
        ended_at = attempt.reported_at or (partner.changed_at if partner and not partner.cpus else 0)
        return max(ended_at - attempt.launched_at, 0) if ended_at else None

    def _list_allowed_loads(self, execution: Execution) -> list[WorkerLoad]:
        key, selector = execution.attempt.partition_key, self._tables.selector
        selector.refresh_pools()
        size = self._executions.waiting.find_class(key.job_key, execution.attempt.requirements)
        healthy, _ = selector.get_pools(key, size)
        excluded_domain = self._executions.get_excluded_domain(execution.attempt, execution.role)
        return [load for load in healthy.loads if load.worker.site.domain != excluded_domain]


def _is_outlier(reactor: PartitionReactor, attempt: Attempt, elapsed_s: float) -> bool:
    longest_s = reactor.parts.costs.estimate_duration_quantile_s(attempt.vertex, 1)
    timeout_s = OUTLIER_FACTOR * longest_s + BRIEF_SILENCE_S if longest_s else UNKNOWN_OUTLIER_S
    return elapsed_s > timeout_s and not reactor.is_speculative(attempt)
