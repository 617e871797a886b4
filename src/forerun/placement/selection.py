"""Chooses the worker for an execution: the one with the least waiting plus transfer time (journal/locality.md)."""

from collections import Counter
from collections.abc import Collection, Iterator
from dataclasses import dataclass
from itertools import accumulate, chain, islice, pairwise
from math import inf
from operator import attrgetter
from typing import NamedTuple

from forerun.messages.worker import DemandKey, PartitionKey
from forerun.partition.failures.retries import Site
from forerun.placement.loads import LoadTable, WorkerLoad
from forerun.placement.registry import Size, WorkerRegistry
from forerun.placement.speeds import WorkerSpeeds
from forerun.placement.waiting import URGENT, WaitingQueue
from forerun.resources import Resources

SAMPLE_SIZE = 8
TRANSFER_BYTES_PER_S = 50e6
TRANSFER_LATENCY_S = 0.002
# While there is more work than capacity, waiting in a queue wastes no slot. An execution then waits this much longer to
# avoid a transfer.
SATURATED_WAIT_S = 0.4
MAX_OVERDRAFT_HORIZONS = 2  # How far the executions whose inputs a worker holds may exceed its grant.


class InputLocation(NamedTuple):
    size: int
    workers: Collection[str]


@dataclass(eq=False)
class Pool:
    """Eligible workers, in a partition's order of preference."""

    loads: dict[WorkerLoad, int]  # With the slots of the workers that precede each.
    domain_slots: Counter[str]
    slot_count: int
    size_counts: Counter[Size]

    def count_usable_slots(self, cpus: int, memory_mb: int, resources: Resources = ()) -> int:
        """Return the slots that executions of that size can occupy at once."""
        return cpus * sum(
            min(
                size.slots // cpus,
                size.memory_mb // memory_mb if memory_mb else size.slots,
                *(dict(size.resources)[name] // units for name, units in resources),
            )
            * count
            for size, count in self.size_counts.items()
        )


class Candidates(NamedTuple):
    """The workers that may run an execution, busy or not: those of pool outside blocked_domains and blocked_sites."""

    pool: Pool
    blocked_domains: frozenset[str]
    avoided: tuple[Site, ...]
    blocked_sites: frozenset[Site] = frozenset()

    def list_loads(self) -> list[WorkerLoad]:
        return list(self.iterate_loads())

    def iterate_loads(self) -> Iterator[WorkerLoad]:
        return (
            load
            for load in self.pool.loads
            if load.worker.site.domain not in self.blocked_domains and load.worker.site not in self.blocked_sites
        )


class SpreadLimit(NamedTuple):
    """The workers that may run an execution with a large input."""

    own_slots: float  # The partition's part of the pool, or 0 while that is unknown.
    holders: Collection[str] = ()  # Of that input.
    admits_idle: bool = False
    is_preference: bool = False  # It applies only while it admits a worker with a grant.

    def admits_worker(self, load: WorkerLoad, pool: Pool) -> bool:
        is_own = not pool.loads[load] or pool.loads[load] + load.worker.size.slots / 2 <= self.own_slots
        return (
            (is_own and self.own_slots > 0)
            or load.worker.name in self.holders
            or (self.admits_idle and load.grant.idle_slots > 0)
        )


class Request(NamedTuple):
    """One execution of a demand."""

    cpus: int
    memory_mb: int
    max_duration_s: float = inf
    is_short: bool = False
    inputs: Collection[InputLocation] = ()
    spread_limit: SpreadLimit | None = None
    duration_s: float = 0.0
    output_bytes: float = inf
    max_delay_s: float = 0.0  # What a slow worker may add before another one would finish sooner.
    needs_grant: bool = True
    is_download: bool = False  # It may not use Grant.lent_credit.


def order_workers(loads: Collection[WorkerLoad], position: float) -> Pool:
    """Lay the workers' slots on a circle of length 1 with their domains interleaved, and start at position.

    A job's partitions have evenly spaced positions, so each keeps its files on its own workers under any owner.
    """
    sizes, counts, keys = Counter([load.worker.site.domain for load in loads]), Counter[str](), {}
    for load in sorted(loads, key=lambda each: each.worker.name):
        counts[domain := load.worker.site.domain] += 1
        keys[load] = (counts[domain] - 0.5) / sizes[domain], domain
    circle = sorted(loads, key=keys.__getitem__)
    bounds = [0, *accumulate([load.worker.size.slots for load in circle])]
    offsets = [abs((start + stop) / 2 / bounds[-1] - position) for start, stop in pairwise(bounds)]
    ordered = [circle[index] for index in sorted(range(len(circle)), key=lambda i: min(offsets[i], 1 - offsets[i]))]
    domain_slots = Counter[str]()
    for load in ordered:
        domain_slots[load.worker.site.domain] += load.worker.size.slots
    preceding = [0, 0, *islice(accumulate([load.worker.size.slots for load in ordered]), 1, None)]  # It needs two.
    return Pool(
        dict(zip(ordered, preceding, strict=False)),
        domain_slots,
        bounds[-1],
        Counter([load.worker.size for load in loads]),
    )


class WorkerSelector:
    """Caches the eligible workers of each partition and size class in two pools: the healthy ones, and all."""

    def __init__(self, registry: WorkerRegistry, loads: LoadTable, speeds: WorkerSpeeds, waiting: WaitingQueue) -> None:
        self.slot_count = 0
        self._registry = registry
        self._loads = loads
        self._speeds = speeds
        self._waiting = waiting
        self._positions: dict[PartitionKey, float] = {}
        self._pools: dict[tuple[PartitionKey, Size | None], list[Pool]] = {}
        self._orders: dict[tuple[tuple[WorkerLoad, ...], float], Pool] = {}
        self._version = -1
        self._backlogged: Counter[PartitionKey] = Counter()  # The subqueues that still have work in this step.
        self._is_saturated = False

    def set_positions(self, positions: dict[PartitionKey, float]) -> None:
        self._pools = {
            key: pools
            for key, pools in self._pools.items()
            if key[0] in positions and positions[key[0]] == self._positions.get(key[0])
        }
        self._positions = positions

    def set_backlog(self, backlogged: Counter[PartitionKey], is_saturated: bool) -> None:
        self._backlogged, self._is_saturated = backlogged, is_saturated

    def refresh_pools(self) -> None:
        """Call before selecting, whenever membership may have changed."""
        if self._version != self._registry.version:
            registry = self._registry
            self._version, eligible = registry.version, registry.list_eligible()
            self.slot_count = sum([worker.size.slots for worker in eligible])
            self._waiting.set_workers(
                eligible, registry.list_resource_names(), registry.tools.classify_mounts(), registry.list_prospective
            )
            self._pools, self._orders = {}, {}

    def get_pools(self, key: PartitionKey, size: Size | None) -> list[Pool]:
        if (pools := self._pools.get((key, size))) is None:
            eligible = [self._loads.by_name[each.name] for each in self._registry.list_eligible(key.job_key, size)]
            healthy = [load for load in eligible if load.worker.name not in self._registry.health.quarantined]
            order_keys = [(tuple(loads), self._positions.get(key, 0.0)) for loads in (healthy, eligible)]
            pools = self._pools[key, size] = [
                self._orders.get(each) or self._orders.setdefault(each, order_workers(*each)) for each in order_keys
            ]
        return pools

    def count_domains(self, key: PartitionKey, size: Size | None) -> int:
        return len(self.get_pools(key, size)[-1].domain_slots)

    def find_candidates(
        self,
        key: PartitionKey,
        size: Size,
        excluded_domain: str,
        avoided: tuple[Site, ...] = (),
        needs_untried_worker: bool = False,
    ) -> Candidates | None:
        """excluded_domain is never used. Avoided ones are if no other is healthy.

        The least often avoided domains come first. With needs_untried_worker, tried workers come last, however idle.
        A domain that had both of the latest failures comes after all others, because it cannot confirm its own error.
        """
        for pool in self.get_pools(key, size):
            excluded = frozenset([excluded_domain])
            has_repeated = len(avoided) > 1 and avoided[-1].domain == avoided[-2].domain
            if has_repeated and not pool.domain_slots.keys() <= {excluded_domain, avoided[-1].domain}:
                excluded |= {avoided[-1].domain}
            if needs_untried_worker and pool.domain_slots.keys() <= {excluded_domain, *(s.domain for s in avoided)}:
                for blocked in _iterate_most_avoided_domains(excluded, avoided):
                    if (untried := Candidates(pool, blocked, avoided, frozenset(avoided))).list_loads():
                        return untried
            for blocked in self._relax_blocked_domains(pool, excluded, avoided):
                if not pool.domain_slots.keys() <= blocked:
                    return Candidates(pool, blocked, avoided)
        return None

    def _relax_blocked_domains(
        self, pool: Pool, excluded: frozenset[str], avoided: tuple[Site, ...]
    ) -> Iterator[frozenset[str]]:
        domains = {site.domain for site in avoided}
        if domains:
            # A host that fails quickly is always idle, and would otherwise get every retry.
            yield excluded.union(domains, self._registry.last_error_domains)
        if domains and len(pool.domain_slots) == 2:  # An attempt needs both, so they can change roles without a wait.
            yield excluded | {avoided[-1].domain}
        yield from _iterate_most_avoided_domains(excluded, avoided)

    def can_fill(self, load: WorkerLoad, demand: DemandKey) -> bool:
        """Return whether the worker would serve demand no later than the one for which it has made its grant."""
        granted = load.grant.demand
        is_queueing = load.grant.idle_slots < demand.cpus and not (granted and granted.urgent)
        if is_queueing and demand.urgent and demand.rank.stage != URGENT:
            return False  # An urgent job would wait behind a running execution at each of its levels.
        if granted is None or demand.rank.negated_priority < granted.rank.negated_priority:
            return load.grant.is_fillable
        if load.grant.is_exclusive and demand.cpus < granted.cpus and not demand.urgent:
            return False
        is_vacant = granted.partition_key == demand.partition_key or not self._backlogged[granted.partition_key]
        return is_vacant and demand.rank <= granted.rank and demand.urgent >= granted.urgent

    def has_grant(self, demand: DemandKey) -> bool:
        """Return False if choose_worker would return None for demand, whatever the candidates and the request."""
        return any(not load.grant.demand or self.can_fill(load, demand) for load in self._loads.spare)

    def _iterate_idle(self, demand: DemandKey, pool: Pool) -> Iterator[WorkerLoad]:
        """Rotate among the nearest idle workers, and for a retry among all, so that no faulty one gets every try."""
        idle = self._loads.idle
        if demand.rank.stage == URGENT:
            return iter(idle)
        if len(idle) <= SAMPLE_SIZE < len(pool.loads):  # Otherwise a saturated pool would be searched to its end.
            nearest = sorted(filter(pool.loads.__contains__, idle), key=pool.loads.__getitem__)
            return iter(sorted(nearest, key=attrgetter("use_number")))
        ordered = filter(idle.__contains__, pool.loads)
        return chain(sorted(islice(ordered, SAMPLE_SIZE), key=attrgetter("use_number")), ordered)

    def _is_too_slow(self, load: WorkerLoad, candidates: Candidates, request: Request) -> bool:
        """A slow transfer delays its other end too, so it may not take longer than the execution."""
        slow, name = self._speeds.slow, load.worker.name
        _, extra_s_per_byte, slowdown = slow[name]
        byte_count = request.output_bytes + sum([size for size, workers in request.inputs if name not in workers])
        transfer_s = extra_s_per_byte and extra_s_per_byte * byte_count
        delay_s = transfer_s + (slowdown - 1 and (slowdown - 1) * request.duration_s)
        is_late = delay_s > request.max_delay_s or (transfer_s > request.duration_s and request.max_delay_s < inf)
        return is_late and any(each.worker.name not in slow for each in candidates.iterate_loads())

    def choose_worker(self, demand: DemandKey, candidates: Candidates, request: Request) -> WorkerLoad | None:
        """Return the best of the inputs' holders and a few candidates with a grant, or None to wait for one."""
        pool, blocked, avoided, blocked_sites = candidates
        cpus, memory_mb, max_duration_s, is_short, inputs, limit, *_ = request
        members, idle, slow = pool.loads, self._loads.idle, self._speeds.slow

        def is_usable(load: WorkerLoad, may_overdraw: bool = False) -> bool:
            grant = load.grant
            if load not in members or not grant.has_space(cpus, memory_mb) or load.worker.site.domain in blocked:
                return False
            if (blocked_sites and load.worker.site in blocked_sites) or (
                demand.resources and not grant.has_units(demand.resources)
            ):
                return False
            if max_duration_s > grant.max_duration_s or (limit and not limit.admits_worker(load, pool)):
                return False
            if slow and load.worker.name in slow and self._is_too_slow(load, candidates, request):
                return False
            if request.is_download and grant.lent_credit and grant.slot_credit <= grant.lent_credit:
                return False
            if may_overdraw:
                return grant.slot_credit > -MAX_OVERDRAFT_HORIZONS * grant.slots
            is_free = not (request.needs_grant or grant.demand)
            return grant.compute_credit(cpus, memory_mb) > 0 and (is_free or self.can_fill(load, demand))

        available = chain(self._iterate_idle(demand, pool) if idle else (), self._loads.spare)
        usable = filter(is_usable, available)
        if (best := next(usable, None)) is None:
            if limit and limit.is_preference:
                return self.choose_worker(demand, candidates, request._replace(spread_limit=None))
            return None
        is_ideal = best.grant.idle_slots >= cpus and not (avoided or best.is_disk_full)
        if is_ideal and all(best.worker.name in workers for _, workers in inputs):
            return best
        sample = [best]
        if avoided or best.is_disk_full or 0 < best.grant.idle_slots < cpus:
            sample += islice(usable, None if best.is_disk_full else SAMPLE_SIZE)
        for _, workers in inputs:
            holders = map(self._loads.by_name.get, islice(workers, 2 * SAMPLE_SIZE // len(inputs) + 1))
            sample += [each for each in holders if each and each not in sample and is_usable(each, is_short)]
        if len(sample) == 1:
            return best

        fixed_s = TRANSFER_LATENCY_S + self._is_saturated * SATURATED_WAIT_S / (len(inputs) or 1)
        mean_duration_s = self._loads.mean_duration_s

        def compute_rank(load: WorkerLoad) -> tuple[bool, float, float]:
            grant, worker = load.grant, load.worker
            delay_s = max(cpus - grant.idle_slots, 0) / grant.slots * mean_duration_s
            for size, workers in inputs:
                if worker.name not in workers:
                    delay_s += fixed_s + size / TRANSFER_BYTES_PER_S
            return worker.site in avoided, load.is_disk_full and load.disk_usage, delay_s

        return min(sample, key=compute_rank)


def _iterate_most_avoided_domains(excluded: frozenset[str], avoided: tuple[Site, ...]) -> Iterator[frozenset[str]]:
    """Yield ever smaller sets of domains to block. Each includes excluded."""
    counts = Counter([site.domain for site in avoided])
    for max_count in sorted({0, *counts.values()}):
        yield excluded.union(domain for domain, count in counts.items() if count > max_count)
