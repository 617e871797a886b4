"""Starts a job's source tasks while its client compiles it, and claims them when the job exists.

Both steps are hints. A claim is an ordinary Dispatch, which the worker runs anew unless it has that very execution.
"""

from forerun.job.format.spec import SourceTask
from forerun.messages.early_start import StartSources
from forerun.messages.worker import AUDIT, PRIMARY, Dispatch, EarlyOffer, RenewEarly, StartEarly
from forerun.partition.reactor import PartitionReactor
from forerun.partition.state.attempts import Attempt
from forerun.placement.registry import Size, Worker
from forerun.placement.tables import PlacementTables


class EarlyStarter:
    def __init__(self, tables: PlacementTables) -> None:
        self.offers: dict[str, list[EarlyOffer]] = {}  # The unclaimed early executions, by worker name.
        self._tables = tables

    def record_offers(self, worker: str, offers: list[EarlyOffer]) -> None:
        if offers:
            self.offers[worker] = offers
        else:
            self.offers.pop(worker, None)

    def renew_leases(self, job_id: str) -> bool:
        """Returns whether the job has early executions."""
        workers = [name for name, offers in self.offers.items() if any(offer.job_id == job_id for offer in offers)]
        for worker in workers:
            self._tables.outbox.queue_message(worker, RenewEarly(job_id))
        return bool(workers)

    def start_sources(self, request: StartSources) -> None:
        """Start both executions of each task for which two failure domains have capacity. No job may be running."""
        if self.renew_leases(request.job_id):
            return
        free_sizes = {each: each.size for each in self._tables.registry.list_healthy() if each.name not in self.offers}
        for task in request.tasks:
            for role, worker in zip((PRIMARY, AUDIT), _find_pair(free_sizes, task), strict=False):
                free = free_sizes.pop(worker)
                if free.slots > task.cpus:
                    free_sizes[worker] = Size(free.slots - task.cpus, free.memory_mb - task.memory_mb)
                self._tables.outbox.queue_message(worker.name, StartEarly(request.job_id, request.settings, role, task))

    def claim_executions(self, reactor: PartitionReactor, now: float) -> None:
        """Launch those tasks of a newly loaded partition for which both executions are offered."""
        by_role: tuple[dict[bytes, tuple[Worker, int]], ...] = ({}, {})
        for worker in self._tables.registry.list_healthy(reactor.key.job_key) if self.offers else ():
            for offer in self.offers.get(worker.name, ()):
                if offer.job_id == reactor.claim.job.id:
                    by_role[offer.role][offer.spec] = worker, offer.key
        specs = {
            spec
            for spec in by_role[PRIMARY].keys() & by_role[AUDIT].keys()
            if by_role[PRIMARY][spec][0].site.domain != by_role[AUDIT][spec][0].site.domain
        }
        for spec, attempt in reactor.launch_sources(specs, now).items() if specs else ():
            for role in PRIMARY, AUDIT:
                self._claim_execution(reactor, attempt, role, *by_role[role][spec], now)

    def _claim_execution(
        self, reactor: PartitionReactor, attempt: Attempt, role: int, worker: Worker, early_key: int, now: float
    ) -> None:
        tables, requirements = self._tables, attempt.requirements
        # Another client may have submitted the same job id with larger requirements.
        if not tables.registry.is_eligible(
            worker, reactor.key.job_key, Size(requirements.cpus, requirements.memory_mb)
        ):
            return tables.executions.request_executions([attempt], role)
        entries = list(filter(None, reactor.build_entries([attempt], role, worker.name)))
        dispatch = Dispatch(
            reactor.key,
            role,
            tables.executions.next_id,
            entries,
            True,
            requirements.cpus,
            requirements.memory_mb,
            early_key,
        )
        tables.send_dispatch(reactor, tables.loads.by_name[worker.name], [attempt], dispatch, now)


def _find_pair(free_sizes: dict[Worker, Size], task: SourceTask) -> tuple[Worker, ...]:
    """Return the first two workers of different failure domains that have capacity for task, or none."""
    fitting = (each for each, free in free_sizes.items() if free.can_fit(task.cpus, task.memory_mb))
    first = next(fitting, None)
    return next(((first, each) for each in fitting if first and each.site.domain != first.site.domain), ())
