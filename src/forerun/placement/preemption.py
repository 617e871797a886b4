"""Takes slots from speculative executions for the audits that would decide their inputs.

A task may hang on a corrupted input. If such tasks fill every slot that the input's audit could use, nothing else
ever frees one.
"""

from collections.abc import Mapping

from forerun.messages.worker import AUDIT, PRIMARY, RECOMPUTE, PartitionKey
from forerun.partition.state.attempts import AWAITS_BOTH, Attempt
from forerun.placement.dispatcher import Dispatcher
from forerun.placement.loads import WorkerLoad
from forerun.placement.tables import Partition, PlacementTables

# A partition is stalled once it has ended no execution for this long, and for a multiple of its longest one.
STARVATION_TIMEOUT_S = 5.0
STARVATION_FACTOR = 4
PREEMPTION_INTERVAL_S = 1.0  # Longer than a worker takes to report a start.


class Preemptor:
    def __init__(
        self, tables: PlacementTables, dispatcher: Dispatcher, partitions: Mapping[PartitionKey, Partition]
    ) -> None:
        self._tables = tables
        self._dispatcher = dispatcher
        self._partitions = partitions
        self._progress: dict[PartitionKey, tuple[float, float]] = {}  # (time of the last end, longest duration)
        self._next_check_at = 0.0

    def record_progress(self, key: PartitionKey, duration_s: float, now: float) -> None:
        _, longest_s = self._progress.get(key) or (now, self._find_oldest_age(key, now))
        self._progress[key] = now, max(longest_s, duration_s)

    def _find_oldest_age(self, key: PartitionKey, now: float) -> float:
        """A new owner knows no durations, but the adopted attempts show how long a task can take."""
        attempts = self._partitions[key].reactor.parts.attempts.live.values() if key in self._partitions else ()
        return max((now - attempt.launched_at for attempt in attempts), default=0.0)

    def queue_starved_executions(self, now: float) -> list[str]:
        """Queue each starved execution on a worker, however busy. Returns the workers where one waits."""
        if now < self._next_check_at:
            return []
        self._next_check_at = now + PREEMPTION_INTERVAL_S
        self._progress = {
            key: self._progress.get(key) or (now, self._find_oldest_age(key, now)) for key in self._partitions
        }
        stalled_keys = {
            key
            for key, (ended_at, longest_s) in self._progress.items()
            if now - ended_at >= max(STARVATION_TIMEOUT_S, STARVATION_FACTOR * longest_s)
        }
        if not stalled_keys:
            return []

        def is_starved(attempt: Attempt, role: int) -> bool:
            if attempt.partition_key not in stalled_keys or not attempt.awaits_result(role):
                return False
            reactor = self._partitions[attempt.partition_key].reactor
            has_consumers = (role == AUDIT and attempt.worker) or (role == PRIMARY and reactor.is_adopted(attempt))
            return role == RECOMPUTE or (bool(has_consumers) and not reactor.is_speculative(attempt))

        def has_starved_execution(load: WorkerLoad) -> bool:
            running = self._tables.executions.list_running(load.worker.name)
            return any(is_starved(each.attempt, each.role) for each in running if each.id not in load.long_running)

        loads = [load for load in self._tables.loads.by_name.values() if load.worker.is_responsive]
        blocked = set(filter(has_starved_execution, loads))
        self._dispatcher.force_placement(is_starved, now)
        # An execution that was just queued counts at once if it cannot start, because a recall may take it back.
        return [
            load.worker.name
            for load in loads
            if load in blocked or (load.is_overcommitted and has_starved_execution(load))
        ]

    def preempt_execution(self, worker: str) -> None:
        """Roll back the latest started of the worker's long-running speculative attempts that have no result."""
        load, assigned = self._tables.loads.by_name.get(worker), self._tables.executions.by_worker.get(worker, {})
        for execution in filter(None, map(assigned.get, reversed(load.long_running) if load else ())):
            attempt = execution.attempt
            reactor = self._partitions[attempt.partition_key].reactor
            if attempt.phase == AWAITS_BOTH and reactor.is_speculative(attempt):
                return reactor.preempt_attempt(attempt, execution.site)
