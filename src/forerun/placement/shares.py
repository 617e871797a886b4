"""Divides the cluster's slots among the schedulers.

Every scheduler runs the same computation on gossiped demands. Views that differ for a moment do no harm: a
worker that two schedulers use queues the work of both.
"""

from bisect import bisect_right
from collections import Counter
from itertools import accumulate

from forerun.net.peer_messages import Demand
from forerun.placement.loads import LoadTable
from forerun.placement.registry import Worker, WorkerRegistry
from forerun.sink.records import JobRecord

PRIORITY_WEIGHT = 1e6  # A job weighs this much more than one of the next lower priority.
MAX_PRIORITY_LEVELS = 32  # Lower priorities weigh the same.


def compute_job_weights(jobs: list[JobRecord]) -> dict[int, float]:
    descending = sorted({job.priority for job in jobs}, reverse=True)
    return {job.key: PRIORITY_WEIGHT ** -min(descending.index(job.priority), MAX_PRIORITY_LEVELS) for job in jobs}


def sum_remaining_counts(demands: dict[str, Demand]) -> Counter[int]:
    job_totals: Counter[int] = Counter()
    for demand in demands.values():
        job_totals.update(demand.remaining_counts)
    return job_totals


def is_significant_change(previous: Demand | None, current: Demand) -> bool:
    """Return whether to send current to the other schedulers before the next periodic message."""
    if previous is None or previous.remaining_counts.keys() != current.remaining_counts.keys():
        return True
    return abs(current.slot_count - previous.slot_count) > max(2, previous.slot_count // 4)


def divide_slots(demands: dict[str, Demand], slot_count: int, job_weights: dict[int, float]) -> dict[str, float]:
    """Return a weighted max-min fair division of slot_count among the schedulers that have unfinished tasks.

    A job's weight is split by remaining tasks, so that its partitions finish together.
    """
    job_totals = sum_remaining_counts(demands)
    weights = {
        name: sum(
            job_weights.get(job_key, 1) * count / job_totals[job_key]
            for job_key, count in demand.remaining_counts.items()
        )
        for name, demand in sorted(demands.items())
        if demand.remaining_counts
    }
    shares = dict.fromkeys(weights, 0.0)
    free_slots = float(slot_count)
    order = sorted(weights, key=lambda name: demands[name].slot_count / weights[name])
    for index, name in enumerate(order):
        fraction = weights[name] / sum([weights[each] for each in order[index:]])
        shares[name] = min(demands[name].slot_count, free_slots * fraction)
        free_slots -= shares[name]
    return {name: share + free_slots / len(shares) for name, share in shares.items()}


class ShareAllocator:
    """Turns this scheduler's share into particular slots of particular workers.

    The slots form a line, ordered by failure domain. A share is one interval in each half of the line, so it spans two
    domains whenever no domain has most of the slots.
    """

    def __init__(self, name: str, registry: WorkerRegistry, loads: LoadTable) -> None:
        self.demands: dict[str, Demand] = {}
        self.job_weights: dict[int, float] = {}
        self._name = name
        self._registry = registry
        self._loads = loads
        self._registry_version = -1
        self._occupancy_version = -1
        self._workers: list[Worker] = []
        self._first_slots = [0]
        self._interval = (0, 0)

    @property
    def slot_count(self) -> int:
        return self._first_slots[-1]

    def set_jobs(self, jobs: list[JobRecord]) -> None:
        self.job_weights = compute_job_weights(jobs)

    def set_demand(self, scheduler: str, demand: Demand) -> None:
        self.demands[scheduler] = demand

    def remove_demand(self, scheduler: str) -> None:
        self.demands.pop(scheduler, None)

    def refresh_membership(self) -> None:
        if self._registry_version != self._registry.version:
            self.update_shares()

    def update_shares(self) -> None:
        registry = self._registry
        if has_new_members := self._registry_version != registry.version:
            self._registry_version = registry.version
            eligible = registry.list_eligible()
            healthy = [worker for worker in eligible if worker.name not in registry.health.quarantined] or eligible
            self._workers = sorted(healthy, key=lambda worker: (worker.site.domain, worker.name))
            self._first_slots = [0, *accumulate(worker.size.slots for worker in self._workers)]
        half_count = (self.slot_count + 1) // 2
        interval = self._find_interval(half_count)
        if interval != self._interval or has_new_members or self._occupancy_version != self._loads.occupancy_version:
            self._occupancy_version = self._loads.occupancy_version
            self._interval = start, stop = interval
            shares = self._collect_slots(start, stop) + self._collect_slots(half_count + start, half_count + stop)
            self._replace_occupied_slots(shares)
            self._add_independent_worker(shares)
            self._loads.set_shares(shares)

    def _find_interval(self, half_count: int) -> tuple[int, int]:
        shares = divide_slots(self.demands, 2 * half_count, self.job_weights)
        if self._name not in shares or not self._workers:
            return 0, 0
        offset = sum(share for name, share in shares.items() if name < self._name)
        start = min(round(offset / 2), half_count - 1)
        return start, max(round((offset + shares[self._name]) / 2), start + 1)

    def _collect_slots(self, start: int, stop: int) -> Counter[Worker]:
        slots: Counter[Worker] = Counter()
        workers, first_slots = self._workers, self._first_slots
        index = bisect_right(first_slots, start) - 1
        while index < len(workers) and first_slots[index] < stop:
            slots[workers[index]] = min(stop, first_slots[index + 1]) - max(start, first_slots[index])
            index += 1
        return slots

    def _replace_occupied_slots(self, shares: Counter[Worker]) -> None:
        """Exchange the slots on which another scheduler still runs a long execution for slots that have none."""
        loads = self._loads.by_name

        def count_unoccupied(worker: Worker) -> int:
            return worker.size.slots - loads[worker.name].foreign_slots - shares[worker]

        occupied = [worker for worker in shares for _ in range(-count_unoccupied(worker))]
        if occupied:
            start = self._workers.index(occupied[0])
            others = sorted(self._workers[start:] + self._workers[:start], key=lambda each: not loads[each.name].cpus)
            unoccupied = [worker for worker in others for _ in range(count_unoccupied(worker))]
            shares.update(unoccupied[: len(occupied)])
            shares -= Counter(occupied[: len(unoccupied)])

    def _add_independent_worker(self, shares: Counter[Worker]) -> None:
        """Make sure that a share that is not empty can run both executions of an attempt, if any share can."""
        domains = {worker.site.domain for worker in shares}
        if len(domains) == 1 and (others := [each for each in self._workers if each.site.domain not in domains]):
            other = others[self._interval[0] % len(others)]
            shares[other] = min(other.size.slots, shares.total())
