"""Starts a job's synthetic source tasks while its client compiles it, and claims them when the job exists.

Both steps are hints. A claim is an ordinary Dispatch, which the worker runs anew unless it has that very execution.
"""

from forerun.job.format.spec import SourceTask
from forerun.messages.early_start import LEASE_S, StartSources
from forerun.messages.worker import (
    AUDIT,
    PRIMARY,
    DemandKey,
    Dispatch,
    EarlyOffer,
    PartitionKey,
    Rank,
    RenewEarly,
    StartEarly,
)
from forerun.partition.reactor import PartitionReactor
from forerun.partition.state.attempts import Attempt
from forerun.placement.loads import WorkerLoad
from forerun.placement.registry import Size, Worker
from forerun.placement.selection import Request
from forerun.placement.tables import PlacementTables
from forerun.placement.waiting import NEW

_NO_PARTITION = PartitionKey(-1, 0)
_LAST_RANK = Rank(1 << 62, NEW, 0)


class EarlyStarter:
    def __init__(self, tables: PlacementTables) -> None:
        self.offers: dict[str, list[EarlyOffer]] = {}  # The unclaimed early executions, by worker name.
        self._expiry_times: dict[str, float] = {}  # Has the keys of offers.
        self._tables = tables

    def record_offers(self, worker: str, offers: list[EarlyOffer], now: float) -> None:
        if offers:
            self.offers[worker], self._expiry_times[worker] = offers, now + LEASE_S
        else:
            self.remove_offers(worker)

    def remove_offers(self, worker: str) -> None:
        self.offers.pop(worker, None)
        self._expiry_times.pop(worker, None)

    def expire_offers(self, now: float) -> None:
        """A worker repeats its offers at each renewal. A hung one can neither repeat nor withdraw them."""
        for worker in [name for name, expires_at in self._expiry_times.items() if expires_at <= now]:
            self.remove_offers(worker)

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
        tables = self._tables
        tables.selector.refresh_pools()
        for task in request.tasks:
            first = self._choose_worker(task, "")
            if first and (second := self._choose_worker(task, first.worker.site.domain)):
                for role, load in (PRIMARY, first), (AUDIT, second):
                    tables.loads.record_dispatch(load, task.cpus, task.memory_mb, weight=1)
                    tables.outbox.queue_message(
                        load.worker.name, StartEarly(request.job_id, request.settings, role, task)
                    )

    def _choose_worker(self, task: SourceTask, excluded_domain: str) -> WorkerLoad | None:
        selector, size = self._tables.selector, (task.cpus, task.memory_mb)
        candidates = selector.find_candidates(_NO_PARTITION, Size(*size), excluded_domain)
        demand = DemandKey(_LAST_RANK, _NO_PARTITION, False, *size)
        return selector.choose_worker(demand, candidates, Request(*size)) if candidates else None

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
            reactor.claim.job.priority,
        )
        tables.send_dispatch(reactor, tables.loads.by_name[worker.name], [attempt], dispatch, now)
