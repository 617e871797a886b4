"""Chooses the worker for an execution: the one with the least waiting plus transfer time (journal/locality.md)."""

from collections import Counter
from collections.abc import Callable, Collection, Iterator
from itertools import chain, islice
from typing import NamedTuple

from forerun.partition.failures.retries import Site
from forerun.placement.loads import LoadTable, WorkerLoad
from forerun.placement.registry import Size, WorkerRegistry
from forerun.placement.sizes import SizeClasses
from forerun.placement.waiting import WaitingQueue

SAMPLE_SIZE = 8
TRANSFER_BYTES_PER_S = 50e6
TRANSFER_LATENCY_S = 0.002
# While there is more work than capacity, waiting in a queue wastes no slot. An execution then waits this much longer to
# avoid a transfer.
SATURATED_WAIT_S = 0.4


class InputLocation(NamedTuple):
    size: int
    workers: Collection[str]


class Tier(NamedTuple):
    """Eligible workers that are equally preferable."""

    loads: dict[WorkerLoad, None]
    domain_sizes: Counter[str]
    is_share: bool  # Otherwise they are used only because no worker of this scheduler's share can be.


class Candidates(NamedTuple):
    """The workers that may run an execution, busy or not: those of tier outside blocked_domains."""

    tier: Tier
    healthy: Tier  # A worker of this tier qualifies too if it holds an input.
    blocked_domains: Collection[str]
    avoided: tuple[Site, ...]

    def list_loads(self) -> list[WorkerLoad]:
        return [load for load in self.tier.loads if load.worker.site.domain not in self.blocked_domains]


class WorkerSelector:
    """Caches the eligible workers of each job and size class in three tiers: in the share, healthy, and all."""

    def __init__(
        self, registry: WorkerRegistry, loads: LoadTable, waiting: WaitingQueue, get_time: Callable[[], float]
    ) -> None:
        self._get_time = get_time
        self._registry = registry
        self._loads = loads
        self._waiting = waiting
        self._tiers: dict[tuple[int, Size | None], list[Tier]] = {}
        self._versions = (-1, -1)

    def refresh_tiers(self) -> None:
        """Call before selecting, whenever membership or shares may have changed."""
        versions = self._registry.version, self._loads.share_version
        if versions[0] != self._versions[0]:
            self._waiting.set_size_classes(SizeClasses.from_workers(self._registry.list_eligible()))
        if versions != self._versions:
            self._versions = versions
            self._tiers.clear()

    def get_tiers(self, job_key: int, size: Size | None) -> list[Tier]:
        tiers = self._tiers.get((job_key, size))
        if tiers is None:
            eligible = [self._loads.by_name[worker.name] for worker in self._registry.list_eligible(job_key, size)]
            healthy = [load for load in eligible if load.worker.name not in self._registry.health.quarantined]
            shared = [load for load in healthy if load.share]
            tiers = self._tiers[job_key, size] = [
                Tier(dict.fromkeys(loads), Counter([load.worker.site.domain for load in loads]), loads is shared)
                for loads in (shared, healthy, eligible)
            ]
        return tiers

    def count_domains(self, job_key: int, size: Size | None) -> int:
        return len(self.get_tiers(job_key, size)[-1].domain_sizes)

    def find_candidates(
        self, job_key: int, size: Size, excluded_domain: str, avoided: tuple[Site, ...]
    ) -> Candidates | None:
        """excluded_domain is never used. Avoided ones are, the least recent first, if no other is healthy."""
        shared, healthy, eligible = self.get_tiers(job_key, size)
        for tiers in (shared, healthy), (eligible,):
            for blocked in self._relax_blocked_domains(excluded_domain, avoided):
                for tier in tiers:
                    if not tier.domain_sizes.keys() <= blocked:
                        return Candidates(tier, healthy, blocked, avoided)
        return None

    def _relax_blocked_domains(self, excluded_domain: str, avoided: tuple[Site, ...]) -> Iterator[set[str]]:
        domains = [site.domain for site in avoided]
        if domains:
            # A host that fails quickly is always idle, and would otherwise get every retry.
            yield {excluded_domain, *domains, *self._registry.last_error_domains}
        for start in range(len(domains)):
            yield {excluded_domain, *domains[start:]}
        yield {excluded_domain}

    def choose_worker(
        self, candidates: Candidates, cpus: int, memory_mb: int, inputs: list[InputLocation], is_saturated: bool
    ) -> WorkerLoad | None:
        """Return the best of the inputs' holders and a few candidates with capacity, or None if all are full."""
        tier, healthy, blocked, avoided = candidates
        members = tier.loads
        available = chain(self._loads.idle, self._loads.spare) if tier.is_share else filter(_can_queue, members)
        allowed = (load for load in available if load in members and load.worker.site.domain not in blocked)
        best = next(allowed, None)
        if best is None:
            return None
        sample = [best]
        if (
            avoided
            or best.is_disk_full
            or not tier.is_share
            or ((memory_mb or cpus > 1) and not best.can_start(cpus, memory_mb))
        ):
            sample += islice(allowed, SAMPLE_SIZE if tier.is_share else None)
        for _, workers in inputs:
            holders = map(self._loads.by_name.get, islice(workers, 2 * SAMPLE_SIZE // len(inputs) + 1))
            sample += [
                each for each in holders if each and each in healthy.loads and each.worker.site.domain not in blocked
            ]
        if len(sample) == 1:
            return best

        fixed_s = TRANSFER_LATENCY_S + is_saturated * SATURATED_WAIT_S / (len(inputs) or 1)
        transfers = [(fixed_s + size / TRANSFER_BYTES_PER_S, workers) for size, workers in inputs]
        now, estimate_wait = self._get_time(), self._loads.estimate_wait

        def compute_rank(load: WorkerLoad) -> tuple[bool, float, float]:
            delay_s, worker = estimate_wait(load, cpus, memory_mb, now), load.worker
            for transfer_s, workers in transfers:
                if worker.name not in workers:
                    delay_s += transfer_s
            return worker.site in avoided, delay_s, load.cpus / worker.size.slots

        return min(dict.fromkeys(sample), key=compute_rank)


def _can_queue(load: WorkerLoad) -> bool:
    return load.can_queue
