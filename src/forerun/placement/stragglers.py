"""Duplicates the executions that run too slowly, or on an absent worker."""

from collections.abc import Iterator, Mapping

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
STALL_CHECK_INTERVAL_S = 5.0


class Duplicator:
    def __init__(self, tables: PlacementTables, partitions: Mapping[PartitionKey, Partition]) -> None:
        self._tables = tables
        self._executions = tables.executions
        self._partitions = partitions
        self._next_stall_check_at = 0.0
        self._duplicated_versions = -1, -1  # Until one of them grows, no absent worker has an unsuspected execution.

    def duplicate_absent(self) -> None:
        """Duplicate the executions of absent workers, unless all were absent and more are about to return."""
        registry = self._tables.registry
        has_absent, versions = (
            registry.responsive_count < len(registry.workers),
            (registry.version, self._executions.attached_count),
        )
        if has_absent and versions != self._duplicated_versions and not registry.is_recovering():
            self._duplicated_versions = versions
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
            scaled_s = self._scale_elapsed_s(reactor, execution, elapsed_s)
            if not execution.is_suspect and self._needs_duplicate(reactor, execution, scaled_s):
                reactor.record_slow_execution(attempt, execution.site, elapsed_s)
                self._executions.duplicate_execution(execution)
            elif execution_id not in load.blocked and self._needs_restart(reactor, execution, scaled_s):
                self._restart_execution(execution, elapsed_s)

    def restart_if_stalled(self, now: float) -> None:
        """Restart the youngest primary that may hang with its audit, if outliers hold all slots for a duplicate."""
        if now < self._next_stall_check_at:
            return
        self._next_stall_check_at = now + STALL_CHECK_INTERVAL_S
        loads = [load for load in self._tables.loads.by_name.values() if load.worker.is_responsive]
        overdue = {each: elapsed_s for load in loads for each, elapsed_s in self._iterate_overdue_primaries(load)}
        stalled = {load for load in loads if overdue and self._has_only_outliers(load, now)}
        for execution in sorted(overdue, key=overdue.__getitem__) if stalled else ():
            if (allowed := list(self._iterate_allowed_loads(execution))) and stalled.issuperset(allowed):
                return self._restart_execution(execution, overdue[execution])

    def _iterate_overdue_primaries(self, load: WorkerLoad) -> Iterator[tuple[Execution, float]]:
        assigned = self._executions.by_worker.get(load.worker.name, {})
        for execution_id, elapsed_s in load.long_running.items():
            execution = assigned.get(execution_id)
            if execution is None or execution.role != PRIMARY or execution_id in load.blocked:
                continue
            attempt, reactor = execution.attempt, self._partitions[execution.attempt.partition_key].reactor
            has_samples = reactor.costs.estimate_duration_quantile_s(attempt.vertex, 1)
            scaled_s = self._scale_elapsed_s(reactor, execution, elapsed_s)
            if (
                _is_outlier(reactor, attempt, scaled_s / (STRAGGLER_FACTOR if has_samples else OUTLIER_FACTOR))
                and self._find_expected_s(reactor, execution) is None
                and self._executions.find_latest(attempt, PRIMARY) is execution
            ):
                yield execution, elapsed_s

    def _has_only_outliers(self, load: WorkerLoad, now: float) -> bool:
        for execution in self._executions.list_running(load.worker.name):
            reactor = self._partitions[execution.attempt.partition_key].reactor
            elapsed_s = load.long_running.get(execution.id, now - execution.changed_at)
            scaled_s = self._scale_elapsed_s(reactor, execution, elapsed_s)
            if not _is_outlier(reactor, execution.attempt, scaled_s / STRAGGLER_FACTOR):
                return False
        return True

    def _restart_execution(self, execution: Execution, elapsed_s: float) -> None:
        attempt = execution.attempt
        self._partitions[attempt.partition_key].reactor.record_restart(attempt, execution.site, elapsed_s)
        self._executions.restart_execution(execution)

    def _scale_elapsed_s(self, reactor: PartitionReactor, execution: Execution, elapsed_s: float) -> float:
        """Each slow predecessor multiplies the timeouts, in case the task itself is what takes long."""
        workers, history = self._tables.registry.workers, reactor.find_history(execution.attempt)
        count = sum(workers[each.site.worker].is_responsive for each in iterate_duplicates(execution.original))
        if history:  # The errors of duplicates can end an attempt whose slow execution would have succeeded.
            count += history.restart_count + len(history.slow_attempt_ids - {execution.attempt.id})
        return elapsed_s / float(STRAGGLER_FACTOR**count)

    def _needs_duplicate(self, reactor: PartitionReactor, execution: Execution, elapsed_s: float) -> bool:
        """Compare the wait with the cost of a duplicate: its expected duration, and the horizon of a worker's queue."""
        if (expected_s := self._find_expected_s(reactor, execution)) is not None:
            # Busy workers count too: a late audit keeps them busy with speculation that it may undo.
            return elapsed_s > STRAGGLER_FACTOR * expected_s + self._tables.loads.horizon_s and any(
                load.worker.name != execution.site.worker for load in self._iterate_allowed_loads(execution)
            )
        return (
            _is_outlier(reactor, execution.attempt, elapsed_s)
            and (execution.role == PRIMARY or self._find_partner(execution) is None)
            and bool(self._tables.loads.idle)
            and not self._tables.loads.idle.keys().isdisjoint(self._iterate_allowed_loads(execution))
        )

    def _needs_restart(self, reactor: PartitionReactor, execution: Execution, elapsed_s: float) -> bool:
        """The only slots that a duplicate could get may be those of executions that hang."""
        attempt = execution.attempt
        if elapsed_s <= BRIEF_SILENCE_S:
            return False
        if (expected_s := self._find_expected_s(reactor, execution)) is None:
            has_error = attempt.held_error_sites or reactor.find_history(attempt)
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
            longest_s = reactor.costs.estimate_duration_quantile_s(attempt.vertex, 1)
            return longest_s or reactor.estimate_recomputation_s(attempt)
        history = reactor.find_history(attempt)
        if history and history.restart_count and attempt.duration_s:  # The primary may have started late.
            return attempt.duration_s
        partner = self._find_partner(execution)
        ended_at = attempt.reported_at or (partner.changed_at if partner and not partner.cpus else 0)
        return max(ended_at - attempt.launched_at, 0) if ended_at else None

    def _iterate_allowed_loads(self, execution: Execution) -> Iterator[WorkerLoad]:
        key, selector = execution.attempt.partition_key, self._tables.selector
        selector.refresh_pools()
        size = self._executions.waiting.find_class(key.job_key, execution.attempt.requirements)
        healthy, _ = selector.get_pools(key, size)
        excluded_domain = self._executions.get_excluded_domain(execution.attempt, execution.role)
        return (load for load in healthy.loads if load.worker.site.domain != excluded_domain)


def _is_outlier(reactor: PartitionReactor, attempt: Attempt, elapsed_s: float) -> bool:
    longest_s = reactor.costs.estimate_duration_quantile_s(attempt.vertex, 1)
    timeout_s = OUTLIER_FACTOR * longest_s + BRIEF_SILENCE_S if longest_s else UNKNOWN_OUTLIER_S
    return elapsed_s > timeout_s and not reactor.is_speculative(attempt)
