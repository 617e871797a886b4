"""Divides the cluster's slots among the schedulers.

Every scheduler runs the same computation on gossiped demands. Views that differ for a moment do no harm: a
worker that two schedulers use queues the work of both.
"""

from collections import Counter
from collections.abc import Callable
from functools import lru_cache
from hashlib import sha256
from heapq import nsmallest
from itertools import accumulate, islice, pairwise
from math import inf

from msgspec.structs import replace

from forerun.messages.peer import Demand
from forerun.placement.loads import LoadTable
from forerun.placement.registry import Worker, WorkerRegistry
from forerun.sink.records import JobRecord

PRIORITY_WEIGHT = 1e6  # A job weighs this much more than one of the next lower priority.
MAX_IDLE_DEMAND_FRACTION = 0.25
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


def round_shares(shares: dict[str, float], slot_count: int) -> dict[str, int]:
    """Scale shares to integers that add up to slot_count."""
    names, scale = sorted(shares), slot_count / (sum(shares.values()) or 1)
    bounds = [0, *(round(bound * scale) for bound in accumulate(shares[name] for name in names))]
    return {name: stop - start for name, (start, stop) in zip(names, pairwise(bounds), strict=True)}


@lru_cache(maxsize=4096)
def _rank_schedulers(worker: str, schedulers: tuple[str, ...]) -> list[str]:
    return sorted(schedulers, key=lambda scheduler: sha256(f"{worker}\0{scheduler}".encode()).digest())


def select_slots(scheduler: str, counts: dict[str, int], slots: dict[str, int]) -> dict[str, int]:
    """Return the scheduler's part of slots, by worker, if every scheduler gets as many as counts says.

    This is rendezvous hashing with bounded loads: in round n, each worker offers its remaining slots to its nth
    scheduler. So most workers, and the files on them, stay with their scheduler when counts or other workers change.
    """
    schedulers, missing_counts, selected = tuple(counts), dict(counts), {}
    offers = [(worker, count, _rank_schedulers(worker, schedulers)) for worker, count in slots.items()]
    if not counts[scheduler]:  # It has work, so it shares a slot with another scheduler.
        return {offer[0]: 1 for offer in nsmallest(1, offers, key=lambda offer: offer[2].index(scheduler))}
    for rank in range(len(schedulers)):
        remaining_offers = []
        for worker, count, ranking in offers if missing_counts[scheduler] else ():
            taken_count = min(count, missing_counts[ranking[rank]])
            missing_counts[ranking[rank]] -= taken_count
            if taken_count and ranking[rank] == scheduler:
                selected[worker] = taken_count
            if taken_count < count:
                remaining_offers.append((worker, count - taken_count, ranking))
        offers = remaining_offers
    return selected


class ShareAllocator:
    """Turns this scheduler's share into particular slots of particular workers.

    The slots are ordered by failure domain and split into two halves. A share has as many slots in one as in the other,
    so it spans two domains whenever no domain has most of the slots.
    """

    def __init__(self, name: str, registry: WorkerRegistry, loads: LoadTable, get_time: Callable[[], float]) -> None:
        self.demands: dict[str, Demand] = {}
        self.job_weights: dict[int, float] = {}
        self.slot_count = 0
        self._name = name
        self._registry = registry
        self._loads = loads
        self._get_time = get_time
        self._registry_version = -1
        self._occupancy_version = -1
        self._workers: list[Worker] = []
        self._halves: list[dict[str, int]] = []  # The slots of each, by worker.
        self._counts: list[dict[str, int]] = []  # The slots of each half, by scheduler.
        self._selected: Counter[Worker] = Counter()
        self._surplus_since = inf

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
        if has_changed := self._registry_version != self._registry.version:
            self._split_workers()
        peer_demand = sum([demand.slot_count for name, demand in self.demands.items() if name != self._name])
        self._loads.set_peers_idle(peer_demand <= MAX_IDLE_DEMAND_FRACTION * self.slot_count)
        counts = self._count_slots()
        if has_changed := has_changed or counts != self._counts:
            self._counts, self._selected = counts, Counter()
            for half_counts, half in zip(counts, self._halves, strict=False):
                for name, count in select_slots(self._name, half_counts, half).items():
                    self._selected[self._registry.workers[name]] += count
        if has_changed or self._occupancy_version != self._loads.occupancy_version:
            self._occupancy_version = self._loads.occupancy_version
            shares = self._selected.copy()
            self._replace_occupied_slots(shares)
            self._add_independent_worker(shares)
            self._loads.set_shares(shares)

    def _split_workers(self) -> None:
        registry = self._registry
        self._registry_version = registry.version
        healthy = registry.list_healthy() or registry.list_eligible()
        self._workers = sorted(healthy, key=lambda worker: (worker.site.domain, worker.name))
        slots = Counter({worker.name: worker.size.slots for worker in self._workers})
        self.slot_count = slots.total()
        first_half = Counter(islice(slots.elements(), (self.slot_count + 1) // 2))
        self._halves = [first_half, slots - first_half]

    def _count_slots(self) -> list[dict[str, int]]:
        """Return how many slots of each half each scheduler gets, or [] if this one gets none."""
        shares = divide_slots(self.demands, self.slot_count, self.job_weights)
        if self._name not in shares or not self._workers:
            return []
        now, surplus_since, self._surplus_since = self._get_time(), self._surplus_since, inf
        if delay_s := self._loads.get_surplus_delay(now):
            saturated = {name: replace(each, slot_count=self.slot_count) for name, each in self.demands.items()}
            guaranteed = divide_slots(saturated, self.slot_count, self.job_weights)
            if self.demands[self._name].slot_count + 1 > shares[self._name] > guaranteed[self._name]:
                self._surplus_since = min(surplus_since, now)
                shares = guaranteed if now < self._surplus_since + delay_s else shares
        return [round_shares(shares, count) for count in ((self.slot_count + 1) // 2, self.slot_count // 2)]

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
            other = others[self._workers.index(next(iter(shares))) % len(others)]
            shares[other] = min(other.size.slots, shares.total())
