"""Fails the tasks for which fewer than two failure domains have the pinned tools (journal/tool-pins.md)."""

from collections.abc import Iterable
from itertools import islice

import numpy as np

from forerun.costs.waiting import compute_max_wait_s
from forerun.lineage.tasks import COMMITTED
from forerun.messages.worker import AUDIT, PartitionKey
from forerun.partition.reactor import PartitionReactor
from forerun.partition.state.attempts import CLOSED, Attempt
from forerun.placement.registry import Size
from forerun.placement.tables import PlacementTables
from forerun.text import MAX_NAME_COUNT
from forerun.tools.names import get_requirement

MIN_REDO_S = 30.0  # Even a job without results takes an operator this long to resume.
_ANY_SIZE = Size(1, 0)


class ToolShortages:
    """A *shortage* is a class of tasks without enough matching workers, or an attempt with a deadlocked ballot."""

    def __init__(self, tables: PlacementTables) -> None:
        self._tables = tables
        self._start_times: dict[PartitionKey, dict[Size | Attempt, float]] = {}

    def check_partitions(self, reactors: Iterable[PartitionReactor], now: float) -> None:
        self._start_times = {
            reactor.key: self._check_partition(reactor, self._start_times.get(reactor.key, {}), now)
            for reactor in reactors
            if reactor.parts.tools.table.disputed_tools or reactor.parts.tools.table.has_ballots
        }

    def _check_partition(
        self, reactor: PartitionReactor, earlier: dict[Size | Attempt, float], now: float
    ) -> dict[Size | Attempt, float]:
        """Return when each of the partition's shortages began."""
        if self._count_domains(reactor.key.job_key, _ANY_SIZE, requires_tools=False) < 2:
            return {}
        parts, waiting = reactor.parts, self._tables.executions.waiting
        keys = [key for key in waiting.list_keys() if key.partition_key == reactor.key]
        sizes = {*(key.size for key in keys), *(each for each in earlier if isinstance(each, Size))}
        start_times: dict[Size | Attempt, float] = {
            size: earlier.get(size, now) for size in sorted(sizes) if self._lacks_tools(reactor, size)
        }
        deadlocked_tools = parts.tools.table.list_deadlocked_tools()
        for attempt, tools in parts.tools.held_attempts.items():
            if attempt.phase != CLOSED and not deadlocked_tools.isdisjoint(tools):
                start_times[attempt] = earlier.get(attempt, now)
        if now < min(start_times.values(), default=now) + MIN_REDO_S:
            return start_times
        max_wait_s = self._compute_max_wait_s(reactor)
        for shortage in [each for each, started_at in start_times.items() if now >= started_at + max_wait_s]:
            if isinstance(shortage, Attempt):
                self._fail_attempts(reactor, [shortage], map(get_requirement, parts.tools.held_attempts[shortage]))
                continue
            may_recompute = self._count_domains(reactor.key.job_key, shortage) > 0
            subqueue_keys = [key for key in keys if key.size == shortage and not (key.role > AUDIT and may_recompute)]
            attempts = [
                each for key in subqueue_keys for each in waiting.get_subqueue(key) if each.awaits_result(key.role)
            ]
            if relaxed := set(filter(parts.tools.drop_step_tools, attempts)):  # They may not use their step's tools.
                for key in subqueue_keys:
                    waiting.add_executions(waiting.take_subqueue(key), key.role, key.excluded_domain)
            self._fail_attempts(reactor, [each for each in attempts if each not in relaxed], shortage.mounts)
        return start_times

    def _lacks_tools(self, reactor: PartitionReactor, size: Size) -> bool:
        """A task that lacks large enough workers, or a mount that was never pinned, waits for new workers instead."""
        job_key = reactor.key.job_key
        is_short = self._count_domains(job_key, size) < 2 <= self._count_domains(job_key, size, requires_tools=False)
        return is_short and bool(_describe_shortage(reactor, size.mounts))

    def _count_domains(self, job_key: int, size: Size, requires_tools: bool = True) -> int:
        """A worker that has not answered yet, or is in a backoff, counts as matching."""
        registry = self._tables.registry
        table = registry.tools.get_table(job_key) if requires_tools else None
        workers = [each for each in registry.workers.values() if each.is_responsive]
        workers = [each for each in workers if registry.can_fit(job_key, each.name, size.slots, size.memory_mb)]
        return len({each.site.domain for each in workers if not table or table.may_be_usable(each.name, size.mounts)})

    def _compute_max_wait_s(self, reactor: PartitionReactor) -> float:
        """To give up a version is to redo the committed results, if they are to come from one version."""
        tasks = reactor.parts.tasks
        committed = np.flatnonzero(np.frombuffer(tasks.states, np.uint8, tasks.task_count) == COMMITTED)
        work_s = 2 * np.nansum(reactor.parts.costs.estimate_durations_s(committed)) * reactor.claim.job.partition_count
        return compute_max_wait_s(float(work_s), MIN_REDO_S, self._tables.loads.count_idle_slots())

    def _fail_attempts(self, reactor: PartitionReactor, attempts: list[Attempt], requirements: Iterable[str]) -> None:
        """If nothing differs, the workers have all lost a tool that the attempt saw, and it runs again."""
        details = _describe_shortage(reactor, requirements)
        for attempt in attempts:
            if attempt.phase != CLOSED and details:
                reactor.parts.failures.fail_attempt(
                    attempt, f"Fewer than two failure domains have its tools. {details}"
                )
            elif attempt.phase != CLOSED:
                reactor.parts.rollbacks.supersede_attempt(attempt)


def _describe_shortage(reactor: PartitionReactor, requirements: Iterable[str]) -> str:
    table = reactor.parts.tools.table
    return "\n".join(islice(table.describe_differences({*table.settings.mounts, *requirements}), MAX_NAME_COUNT))
