"""Moves executions that wait on one worker, and duplicates those that run too slowly or on an absent worker."""

from collections.abc import Mapping

from forerun.messages.worker import AUDIT, PRIMARY, PartitionKey, Recall
from forerun.placement.executions import Execution, iterate_duplicates
from forerun.placement.loads import WorkerLoad
from forerun.placement.selection import Candidates
from forerun.placement.tables import Partition, PlacementTables

IDLE_RECALL_DELAY_S = 0.15  # Longer than a worker delays a report.
BUSY_RECALL_DELAY_S = 0.5
WIDE_RECALL_DELAY_S = 3.0  # In addition, for a wide join, which would fetch all of its inputs again.
STRAGGLER_FACTOR = 4
MIN_STRAGGLER_S = 0.5
MIN_UNPAIRED_STRAGGLER_S = 10.0
# Both executions may hang. The primary is duplicated once, if a slot is idle, when it far outlasts every other task.
OUTLIER_FACTOR = 16
MIN_OUTLIER_S = 120.0


def _is_fetching(execution: Execution, deadline: float) -> bool:
    """Return whether an execution that others wait for is so recent that it probably waits only for its own inputs."""
    requirements = execution.attempt.requirements
    if requirements.is_wide:
        return execution.changed_at > deadline - WIDE_RECALL_DELAY_S
    return requirements.urgent and execution.changed_at > deadline - BUSY_RECALL_DELAY_S


class Rebalancer:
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

    def recall_queued(self, now: float) -> None:
        """Take back executions that are queued behind a long one."""
        loads = self._tables.loads
        busy_delay_s = max(BUSY_RECALL_DELAY_S, STRAGGLER_FACTOR * loads.mean_duration_s * loads.has_transfers)
        deadline = now - (IDLE_RECALL_DELAY_S if loads.idle else busy_delay_s)
        for load in [each for each in loads.by_name.values() if each.cpus and each.progress_at < deadline]:
            if load.is_overcommitted and load.worker.is_responsive:
                # After this long, the durations that justified prefetching no longer hold.
                stops_prefetch = now - load.progress_at >= busy_delay_s and load.window > load.share
                running = self._executions.list_running(load.worker.name)
                if loads.has_transfers:
                    running = [each for each in running if not _is_fetching(each, deadline)]
                if recalled := [each.id for each in running if stops_prefetch or self._can_move(load, each)]:
                    loads.record_recall(load, stops_prefetch, now)
                    self._tables.outbox.queue_message(load.worker.name, Recall(recalled))

    def _find_candidates(self, execution: Execution) -> Candidates | None:
        attempt, selector = execution.attempt, self._tables.selector
        selector.refresh_tiers()
        size = self._executions.waiting.size_classes.find_class(attempt.requirements)
        excluded_domain = self._executions.get_excluded_domain(attempt, execution.role)
        return selector.find_candidates(
            attempt.partition_key.job_key, size, excluded_domain, attempt.requirements.avoided
        )

    def _can_move(self, load: WorkerLoad, execution: Execution) -> bool:
        idle = self._tables.loads.idle
        candidates = self._find_candidates(execution) if idle and execution.id not in load.long_running else None
        if candidates is None:
            return False
        inputs = self._tables.locate_inputs(self._partitions[execution.attempt.partition_key], execution.attempt)
        best = self._tables.selector.choose_worker(candidates, execution.cpus, execution.memory_mb, inputs, False)
        return best is not None and best is not load and best.can_start(execution.cpus, execution.memory_mb)

    def duplicate_stragglers(self, load: WorkerLoad) -> None:
        """Duplicate the worker's long-running executions that lag far behind their partner."""
        assigned = self._executions.by_worker.get(load.worker.name, {})
        for execution_id, elapsed_s in load.long_running.items():
            execution = assigned.get(execution_id)
            if execution is None or not self._is_straggling(execution, elapsed_s):
                continue
            candidates = self._find_candidates(execution)
            excluded_domain = self._executions.get_excluded_domain(execution.attempt, execution.role)
            # Busy workers count too: a late audit keeps them busy with speculation that it may undo.
            if candidates and any(
                other is not load and other.worker.site.domain != excluded_domain for other in candidates.healthy.loads
            ):
                reactor = self._partitions[execution.attempt.partition_key].reactor
                reactor.record_slow_execution(execution.attempt, execution.site, elapsed_s)
                self._executions.duplicate_execution(execution)

    def _is_straggling(self, execution: Execution, elapsed_s: float) -> bool:
        attempt = execution.attempt
        if execution.is_suspect:
            return False
        # Each slow predecessor multiplies the timeout, in case the task itself is what takes long.
        workers = self._tables.registry.workers
        slow_count = sum(workers[each.site.worker].is_responsive for each in iterate_duplicates(execution.original))
        elapsed_s /= int(STRAGGLER_FACTOR**slow_count)
        if execution.role > AUDIT:
            return elapsed_s > max(MIN_UNPAIRED_STRAGGLER_S, STRAGGLER_FACTOR * self._tables.loads.longest_duration_s)
        partner = self._executions.find_latest(attempt, PRIMARY if execution.role == AUDIT else AUDIT)
        ended_at = attempt.reported_at or (partner.changed_at if partner and not partner.cpus else 0)
        if ended_at:
            return elapsed_s > max(MIN_STRAGGLER_S, STRAGGLER_FACTOR * (ended_at - attempt.launched_at))
        loads = self._tables.loads
        return (
            elapsed_s > max(MIN_OUTLIER_S, OUTLIER_FACTOR * loads.longest_duration_s)
            and execution.role == PRIMARY
            and bool(loads.idle)
            and not (slow_count or self._partitions[attempt.partition_key].reactor.is_speculative(attempt))
        )
