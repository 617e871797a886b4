"""Decides which allocations to submit and to end, from what Slurm and the schedulers report (journal/autoscaling.md).

Workers end their own allocations, by their idle timeout. Nothing here needs to survive a restart.
"""

import logging
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from functools import partial
from math import ceil, inf
from typing import NamedTuple

from forerun.messages.status import WaitingExecutions, WorkerStatus

logger = logging.getLogger(__name__)

FIRST_BACKOFF_S = 10.0
MAX_BACKOFF_S = 900.0
DOMAIN_COUNT = 2  # That an attempt needs.


class Allocation(NamedTuple):
    id: int
    worker_name: str
    is_pending: bool
    node: str = ""
    seeks_domain: bool = False  # It was submitted with Plan.excluded_nodes.


class Plan(NamedTuple):
    submission_count: int = 0
    excluded_nodes: tuple[str, ...] = ()
    ended: Sequence[Allocation] = ()


class ScalingPolicy:
    def __init__(self, max_workers: int) -> None:
        self._max_workers = max_workers
        self._example: WorkerStatus | None = None  # The latest own worker. The next are presumed to have its size.
        self._has_executed: dict[int, bool] = {}  # By allocation id. Also True once this policy has ended it.
        self._nodes_by_domain = defaultdict[str, set[str]](set)  # A domain may be a rack.
        self._backoff_s = 0.0
        self._retry_at = -inf

    def record_submission(self, allocation_id: int) -> None:
        self._has_executed[allocation_id] = False

    def record_failure(self, cause: str, now: float) -> None:
        """Failures within one backoff count once."""
        if now >= self._retry_at:
            self._backoff_s = min(max(2 * self._backoff_s, FIRST_BACKOFF_S), MAX_BACKOFF_S)
            self._retry_at = now + self._backoff_s
        logger.warning("%s; submitting nothing for %.0f s", cause, self._retry_at - now)

    def plan_changes(
        self,
        allocations: list[Allocation],
        workers: list[WorkerStatus],
        executions: Iterable[WaitingExecutions],
        now: float,
    ) -> Plan:
        by_name = {worker.name: worker for worker in workers}
        own = {each: by_name[each.worker_name] for each in allocations if each.worker_name in by_name}
        self._example = own[max(own)] if own else self._example
        for allocation, worker in own.items():
            self._nodes_by_domain[worker.host].add(allocation.node)
        waiting = [each for each in executions if not self._example or _count_fitting(self._example, each)]
        self._record_outcomes(allocations, own, bool(waiting), now)
        plan = self._follow_demand(allocations, own, workers, waiting)
        if plan.submission_count and now < self._retry_at:
            return Plan()
        self._has_executed |= {allocation.id: True for allocation in plan.ended}
        if self._backoff_s or not self._example:  # A pair shows whether workers start, and how large they are.
            unproven_count = sum(each not in own for each in allocations)
            return plan._replace(submission_count=max(min(plan.submission_count, DOMAIN_COUNT - unproven_count), 0))
        return plan

    def _record_outcomes(
        self, allocations: list[Allocation], own: dict[Allocation, WorkerStatus], has_work: bool, now: float
    ) -> None:
        """An allocation has failed if it has ended without an execution although work waits, whatever the cause."""
        previous, self._has_executed = self._has_executed, {}
        for allocation in allocations:
            had_executed, worker = previous.pop(allocation.id, False), own.get(allocation)
            self._has_executed[allocation.id] = had_executed or bool(worker and worker.execution_count)
            if self._has_executed[allocation.id] and not had_executed:
                self._backoff_s, self._retry_at = 0, -inf
        if has_work and (failed_ids := [str(each) for each, has_executed in previous.items() if not has_executed]):
            self.record_failure(f"allocations ended without an execution: {', '.join(failed_ids)}", now)

    def _follow_demand(
        self,
        allocations: list[Allocation],
        own: dict[Allocation, WorkerStatus],
        workers: list[WorkerStatus],
        waiting: list[WaitingExecutions],
    ) -> Plan:
        staying = [each for each in sorted(allocations) if each not in own or own[each].state != "draining"]
        pending = [each for each in staying if each.is_pending]
        connected = [each for each in staying if each in own]
        free_count = self._max_workers - len(allocations)
        example, capacities = self._example, [_sum_capacities(workers, each) for each in waiting]
        needed_count = ceil(sum(each.count / (_count_fitting(example, each) if example else 1) for each in waiting))
        needed_count = max([needed_count, *(DOMAIN_COUNT - len(each) for each in capacities)])
        needed_count += sum(own[each].assigned_count > 0 for each in connected)
        missing_count = min(needed_count - len(staying), free_count)
        lead, domain = max(map(partial(_measure_lead, example), capacities, waiting), default=(0, ""))
        leading = [each for each in connected if own[each].host == domain]
        if leading and (lead > 1 or (lead == 1 and missing_count > 0)):
            if any(each not in own and (each.seeks_domain or not each.is_pending) for each in staying):
                return Plan()
            if free_count > 0:
                return Plan(1, tuple(sorted(self._nodes_by_domain[domain])))
            return Plan(ended=(pending or leading)[-1:] if len(allocations) == len(staying) > 1 else [])
        return Plan(missing_count) if missing_count >= 0 else Plan(ended=pending[missing_count:])


def _count_fitting(worker: WorkerStatus, size: WaitingExecutions) -> int:
    """Return how many executions of that size worker can run at once."""
    counts = [worker.slots // size.cpus, *(worker.resources.get(name, 0) // units for name, units in size.resources)]
    return min([*counts, worker.memory_mb // size.memory_mb] if size.memory_mb else counts)


def _sum_capacities(workers: list[WorkerStatus], size: WaitingExecutions) -> Counter[str]:
    """Return _count_fitting by failure domain, without zeros."""
    capacities = Counter[str]()
    for worker in workers:
        if worker.state not in ("draining", "unresponsive"):
            capacities[worker.host] += _count_fitting(worker, size)
    return +capacities


def _measure_lead(example: WorkerStatus | None, capacities: Counter[str], size: WaitingExecutions) -> tuple[float, str]:
    """Return by how many workers like example the largest domain exceeds all others together, and that domain.

    A domain can run half of the executions at most, so that many workers have nothing to do.
    """
    if not (example and capacities):
        return 0, ""
    domain, capacity = capacities.most_common(1)[0]
    return (2 * capacity - capacities.total()) / _count_fitting(example, size) if len(capacities) > 1 else inf, domain
