"""Chooses the worker for an execution."""

from collections import Counter
from collections.abc import Collection, Iterator
from itertools import chain, islice
from typing import NamedTuple

from forerun.partition.retries import Site
from forerun.placement.loads import LoadTable, WorkerLoad
from forerun.placement.registry import Size, WorkerRegistry
from forerun.placement.sizes import SizeClasses
from forerun.placement.waiting import WaitingQueue

SAMPLE_SIZE = 8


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

    def __init__(self, registry: WorkerRegistry, loads: LoadTable, waiting: WaitingQueue) -> None:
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
            yield {excluded_domain, *domains, *self._registry.erring_domains}
        for start in range(len(domains)):
            yield {excluded_domain, *domains[start:]}
        yield {excluded_domain}

    def choose_worker(
        self, candidates: Candidates, cpus: int, memory_mb: int, local_bytes: Counter[str]
    ) -> WorkerLoad | None:
        """Return the best candidate with room: one that can start at once, then the one with most input bytes."""
        tier, healthy, blocked, avoided = candidates
        members = tier.loads
        with_room = chain(self._loads.idle, self._loads.spare) if tier.is_share else filter(_can_queue, members)
        allowed = (load for load in with_room if load in members and load.worker.site.domain not in blocked)
        if tier.is_share and not (local_bytes or avoided or memory_mb or cpus > 1):
            return next(allowed, None)  # Idle ones come first, so no later one ranks higher.
        holders = filter(None, (self._loads.by_name.get(name) for name, _ in local_bytes.most_common(SAMPLE_SIZE)))
        return min(
            chain(
                (
                    each
                    for each in holders
                    if each in healthy.loads and each.worker.site.domain not in blocked and each.can_queue
                ),
                islice(allowed, SAMPLE_SIZE if tier.is_share else None),
            ),
            key=lambda load: (
                load.worker.site in avoided,
                not load.can_start(cpus, memory_mb),
                -local_bytes[load.worker.name],
                load.cpus >= load.window,
                -load.free_slots / load.worker.size.slots,
            ),
            default=None,
        )


def _can_queue(load: WorkerLoad) -> bool:
    return load.can_queue
