"""Duplicates the executions that run too slowly, or on an absent worker."""

from collections.abc import Mapping

from forerun.messages.worker import AUDIT, PRIMARY, PartitionKey
from forerun.placement.executions import Execution, iterate_duplicates
from forerun.placement.loads import WorkerLoad
from forerun.placement.registry import LIVENESS_INTERVAL_S, MAX_TIMEOUT_CHECKS
from forerun.placement.tables import Partition, PlacementTables

BRIEF_SILENCE_S = MAX_TIMEOUT_CHECKS * LIVENESS_INTERVAL_S  # The longest timeout for a silent worker.
STRAGGLER_FACTOR = 4
# Both executions may hang. The primary is duplicated once, if a slot is idle, when it far outlasts its step.
OUTLIER_FACTOR = 16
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
        """Duplicate the worker's long-running executions that lag far behind their partner."""
        assigned = self._executions.by_worker.get(load.worker.name, {})
        for execution_id, elapsed_s in load.long_running.items():
            execution = assigned.get(execution_id)
            if execution is None or not self._is_straggling(execution, elapsed_s):
                continue
            self._tables.selector.refresh_pools()
            size = self._executions.waiting.size_classes.find_class(execution.attempt.requirements)
            healthy, _ = self._tables.selector.get_pools(execution.attempt.partition_key, size)
            excluded_domain = self._executions.get_excluded_domain(execution.attempt, execution.role)
            # Busy workers count too: a late audit keeps them busy with speculation that it may undo.
            if any(other is not load and other.worker.site.domain != excluded_domain for other in healthy.loads):
                reactor = self._partitions[execution.attempt.partition_key].reactor
                reactor.record_slow_execution(execution.attempt, execution.site, elapsed_s)
                self._executions.duplicate_execution(execution)

    def _is_straggling(self, execution: Execution, elapsed_s: float) -> bool:
        """Compare the wait with the cost of a duplicate: its expected duration, and the horizon of a worker's queue."""
        attempt = execution.attempt
        if execution.is_suspect:
            return False
        # Each slow predecessor multiplies the timeout, in case the task itself is what takes long.
        workers = self._tables.registry.workers
        slow_count = sum(workers[each.site.worker].is_responsive for each in iterate_duplicates(execution.original))
        elapsed_s /= int(STRAGGLER_FACTOR**slow_count)
        reactor, loads = self._partitions[attempt.partition_key].reactor, self._tables.loads
        longest_s = reactor.parts.costs.estimate_duration_quantile_s(attempt.vertex, 1)
        if execution.role > AUDIT:  # The task has run before.
            expected_s = longest_s or reactor.parts.redo_costs.estimate_recomputation(attempt.vertex).path_s
            return elapsed_s > STRAGGLER_FACTOR * expected_s + loads.horizon_s
        partner = self._executions.find_latest(attempt, PRIMARY if execution.role == AUDIT else AUDIT)
        ended_at = attempt.reported_at or (partner.changed_at if partner and not partner.cpus else 0)
        if ended_at:
            return elapsed_s > STRAGGLER_FACTOR * max(ended_at - attempt.launched_at, 0) + loads.horizon_s
        return (
            elapsed_s > (OUTLIER_FACTOR * longest_s + BRIEF_SILENCE_S if longest_s else UNKNOWN_OUTLIER_S)
            and execution.role == PRIMARY
            and bool(loads.idle)
            and not (slow_count or reactor.is_speculative(attempt))
        )
