"""Takes capacity from speculative executions for the audits that would decide their inputs (journal/preemption.md).

A task may hang on a corrupted input. If such tasks fill every slot that the input's audit could use, or the disk
space that it waits for, nothing else ever frees that.
"""

from collections import Counter
from collections.abc import Iterator, Mapping

from forerun.messages.peer import Preempt
from forerun.messages.worker import AUDIT, PRIMARY, RECOMPUTE, PartitionKey
from forerun.partition.state.attempts import AWAITS_BOTH, Attempt
from forerun.placement.executions import Execution, iterate_duplicates
from forerun.placement.registry import Worker
from forerun.placement.stragglers import BRIEF_SILENCE_S, STRAGGLER_FACTOR
from forerun.placement.tables import Partition, PlacementTables
from forerun.placement.waiting import SubqueueKey

MIN_WAIT_S = 5.0  # Longer than it takes to notice a silent node, whose slots may only seem to be occupied.
PREEMPTION_INTERVAL_S = 1.0  # Longer than it takes to use the freed slots.


class Preemptor:
    def __init__(self, tables: PlacementTables, partitions: Mapping[PartitionKey, Partition]) -> None:
        self._tables = tables
        self._partitions = partitions
        self._starved: dict[SubqueueKey, tuple[Attempt, float]] = {}  # Each subqueue's first one, and since when it is.
        self._blocked_since: dict[Execution, float] = {}
        self._repetition_counts: Counter[PartitionKey] = Counter()
        self._next_check_at = 0.0

    def find_request(self, now: float) -> Preempt | None:
        """Return one request for all starved executions, because any of them may be the only one with a victim."""
        if now < self._next_check_at:
            return None
        self._next_check_at = now + PREEMPTION_INTERVAL_S
        for partition_key in self._repetition_counts.keys() - self._partitions.keys():
            del self._repetition_counts[partition_key]
        self._tables.selector.refresh_pools()  # It may change the keys of the subqueues.
        waiting, previous, self._starved = self._tables.executions.waiting, self._starved, {}
        for key in waiting.list_keys():
            if attempt := next(
                (each for each in waiting.get_subqueue(key) if self._is_decisive(each, key.role, now)), None
            ):
                # The workers of an adopted attempt may be only briefly silent too.
                since = now + BRIEF_SILENCE_S * self._partitions[key.partition_key].reactor.is_adopted(attempt)
                self._starved[key] = (
                    previous[key] if key in previous and previous[key][0] is attempt else (attempt, since)
                )
        self._blocked_since = {each: self._blocked_since.get(each, now) for each in self._iterate_blocked()}
        starved = [
            (now - since, execution.attempt.partition_key, [execution.site.worker])
            for execution, since in self._blocked_since.items()
            if now - since >= MIN_WAIT_S
        ]
        for key, (_, since) in self._starved.items():
            if now - since >= MIN_WAIT_S and (workers := self._list_workers(key)):
                waiting.move_to_front(key)  # Otherwise a speculative execution may take the freed slot.
                starved.append((now - since, key.partition_key, workers))
        waits: dict[int, dict[str, float]] = {}
        for waited_s, partition_key, workers in sorted(starved):
            priority = self._partitions[partition_key].reactor.claim.job.priority
            waits.setdefault(priority, {}).update(dict.fromkeys(self._add_disk_sharers(workers), waited_s))
        return Preempt(waits) if waits else None

    def _add_disk_sharers(self, names: list[str]) -> list[str]:
        """Return names and the workers whose executions may hold a share of a disk that one of them waits for."""
        workers = self._tables.registry.workers
        hosts = {_get_address_host(workers[name]) for name in names if workers[name].awaits_disk_share}
        return names + [name for name, each in workers.items() if _get_address_host(each) in hosts] if hosts else names

    def _iterate_blocked(self) -> Iterator[Execution]:
        """Yield the decisive executions that have a worker, and wait for disk space there."""
        for name, load in self._tables.loads.by_name.items():
            assigned = self._tables.executions.by_worker.get(name, {})
            for execution in filter(None, map(assigned.get, load.blocked if load.worker.is_responsive else ())):
                if execution.cpus and self._may_block_consumers(execution.attempt, execution.role):
                    yield execution

    def _is_decisive(self, attempt: Attempt, role: int, now: float) -> bool:
        """Return whether the execution needs a worker, and may block consumers."""
        if not attempt.awaits_result(role):
            return False
        if original := self._tables.executions.find_latest(attempt, role):
            worker = self._tables.registry.workers[original.site.worker]
            if not original.is_suspect or (not worker.is_responsive and now < worker.absent_since + BRIEF_SILENCE_S):
                return False
        return self._may_block_consumers(attempt, role)

    def _may_block_consumers(self, attempt: Attempt, role: int) -> bool:
        """Return whether a speculative execution may be unable to end before this one has run."""
        reactor = self._partitions[attempt.partition_key].reactor
        has_consumers = (role == AUDIT and attempt.worker) or (role == PRIMARY and reactor.is_adopted(attempt))
        return role == RECOMPUTE or (bool(has_consumers) and not reactor.is_speculative(attempt))

    def _list_workers(self, key: SubqueueKey) -> list[str]:
        """A wide execution gains only from the workers that reserve for it."""
        tables = self._tables
        candidates = tables.selector.find_candidates(
            key.partition_key, key.size, key.excluded_domain, key.avoided, key.needs_untried_worker
        )
        loads = candidates.list_loads() if candidates else []
        reserving = tables.demands.list_reserving(key.partition_key, *tables.executions.waiting.get_largest(key))
        holders = tables.limits.list_holding_workers(key.partition_key.job_key) if key.size.limited and loads else ()
        names = [load.worker.name for load in [each for each in loads if each in reserving] or loads]
        return names + sorted(name for name in holders if name in tables.registry.workers)

    def preempt_execution(self, request: Preempt) -> bool:
        """Roll back the own attempt that has run the shortest of those that request justifies, if there is one."""
        for priority in sorted(request.waits_s, reverse=True):
            if victims := dict(self._iterate_victims(priority, request.waits_s[priority])):
                victim = min(victims, key=victims.__getitem__)
                self._repetition_counts[victim.attempt.partition_key] += 1
                self._partitions[victim.attempt.partition_key].reactor.preempt_attempt(victim.attempt, victim.site)
                return True
        return False

    def _iterate_victims(self, priority: int, waits_s: dict[str, float]) -> Iterator[tuple[Execution, float]]:
        for load in filter(None, map(self._tables.loads.by_name.get, waits_s)):
            assigned = self._tables.executions.by_worker.get(load.worker.name, {})
            for execution in filter(None, map(assigned.get, load.long_running)):
                elapsed_s = self._get_progress_s(execution.attempt)
                if self._is_justified(execution, elapsed_s, priority, waits_s[load.worker.name]):
                    yield execution, elapsed_s

    def _get_progress_s(self, attempt: Attempt) -> float:
        """Preempting a recent duplicate also discards the older executions of its attempt."""
        loads, executions = self._tables.loads.by_name, self._tables.executions
        return max(
            loads[each.site.worker].long_running.get(each.id, 0.0)
            for role in (PRIMARY, AUDIT)
            for each in iterate_duplicates(executions.find_latest(attempt, role))
        )

    def _is_justified(self, victim: Execution, elapsed_s: float, priority: int, waited_s: float) -> bool:
        attempt, reactor = victim.attempt, self._partitions[victim.attempt.partition_key].reactor
        if not (victim.cpus and attempt.phase == AWAITS_BOTH and reactor.is_speculative(attempt)):
            return False
        if reactor.claim.job.priority > priority:
            return False
        if longest_s := reactor.costs.estimate_duration_quantile_s(attempt.vertex, 1):
            return elapsed_s > STRAGGLER_FACTOR * longest_s
        return waited_s >= max(elapsed_s - waited_s, MIN_WAIT_S) * (1 + self._repetition_counts[reactor.key])


def _get_address_host(worker: Worker) -> str:
    """Unlike Hello.host, this is equal for the workers of a machine that has several failure domains."""
    return worker.hello.blob_address.rpartition(":")[0]
