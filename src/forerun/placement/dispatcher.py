"""Fills the workers' grants with the best waiting executions and new attempts, and asks for capacity for the rest."""

from collections import Counter
from collections.abc import Callable, Iterable, Mapping
from math import ceil, inf, log2
from operator import attrgetter, itemgetter
from typing import TypeVar

from forerun.messages.worker import AUDIT, MIN_HORIZON_S, PRIMARY, URGENT_HORIZON_S, DemandKey, PartitionKey, Rank
from forerun.placement.batches import Batcher, Subqueue
from forerun.placement.demands import Backlog, Backlogs
from forerun.placement.disk import DiskPressure
from forerun.placement.loads import MAX_INSTANT_S
from forerun.placement.selection import Candidates, Request
from forerun.placement.shortlist import Shortlist
from forerun.placement.tables import Partition, PlacementTables
from forerun.placement.waiting import NEW, URGENT, SubqueueKey

T = TypeVar("T")

MAX_UNFIT_COUNT = 1024  # Of a class that no two domains can run. Its open attempts show why the job waits.
MAX_AUDIT_BACKLOG_HORIZONS = 2
MAX_UNSENT_WIDE_INPUTS = 16_384
REPORT_INTERVAL_FRACTION = 0.08  # Of the horizon.
TRANSFER_REPORT_INTERVAL_FRACTION = 0.01  # Of an execution, because few are queued behind one with transfers.


class Dispatcher:
    """Serves the subqueues in the order in which workers rank their demands. A task is launched only for a grant."""

    def __init__(
        self, tables: PlacementTables, disks: DiskPressure, partitions: Mapping[PartitionKey, Partition]
    ) -> None:
        self.report_interval_s = 0.0
        self._disks = disks
        self._tables = tables
        self._loads = tables.loads
        self._waiting = tables.executions.waiting
        self._selector = tables.selector
        self._batcher = Batcher(tables)
        self._partitions = partitions
        self._shortlist = Shortlist()
        self._wide_input_counts: Counter[str] = Counter()  # By worker, of the wide joins that are still being sent.
        self._subqueues: dict[SubqueueKey, Subqueue | None] = {}
        self._outdated_subqueues: dict[SubqueueKey, Subqueue | None] = {}  # Their estimates carry over.
        self._subqueue_dependencies: object = None  # The subqueues are valid while this stays equal.
        self._congested_domains: frozenset[str] = frozenset()  # Their primaries have outrun every possible auditor.

    def dispatch_executions(
        self, changed: Iterable[PartitionKey], now: float, is_tick: bool, is_sending: Callable[[str], bool]
    ) -> None:
        """changed are the partitions that may have gained ready tasks.

        is_sending tells whether a worker's connection has unsent bytes. Wide joins wait for those to leave.
        """
        loads, waiting, progress = self._loads, self._waiting, self._tables.progress
        self._refresh_state(is_sending)
        self._batcher.begin_step()
        self._tables.limits.begin_step(self._partitions, now)
        ready: dict[SubqueueKey, int] = {}
        for reactor, _ in filter(None, map(self._partitions.get, dict.fromkeys(changed) | self._shortlist.listed)):
            ready |= waiting.count_ready(reactor)
        subqueues = self._find_subqueues(dict.fromkeys([*waiting.list_keys(), *ready]))
        subqueues = _alternate_jobs(sorted(subqueues, key=self._rank_subqueue), attrgetter("demand"))
        for key in ready:
            if (
                self._subqueues[key] is None
                and (count := self._get_unfit_limit(key) - len(waiting.get_subqueue(key))) > 0
            ):
                self._launch_attempts(key, count, now)
        count = sum(
            [len(waiting.get_subqueue(subqueue.key)) + 2 * ready.get(subqueue.key, 0) for subqueue in subqueues]
        )
        count += 2 * self._shortlist.count_deferred()
        slot_count = self._selector.slot_count * progress.total_share
        loads.record_backlog(count, slot_count, self._selector.slot_count / (len(loads.by_name) or 1))
        self._selector.set_backlog(
            backlogged := Counter([each.key.partition_key for each in subqueues]), count > slot_count
        )
        for subqueue in subqueues:
            if not loads.spare or self._batcher.is_step_full:
                break
            self._serve_subqueue(subqueue, now)
            if subqueue.key in ready:
                ready[subqueue.key] = self._launch_subqueue(subqueue, ready[subqueue.key], now)
            backlogged[subqueue.key.partition_key] -= not (
                ready.get(subqueue.key) or waiting.get_subqueue(subqueue.key)
            )
        listed = self._shortlist.select_subqueues([subqueue for subqueue in subqueues if ready.get(subqueue.key)])
        ready = {subqueue.key: ready[subqueue.key] for subqueue in listed}
        self._tables.demands.send_demands(self._list_backlogs(subqueues, ready, now), is_tick, now, self.is_unfinished)
        # A partition without a backlog waits for each result.
        may_wait = len({key.partition_key for key in ready}) == len(self._partitions) and not self.is_unfinished
        may_wait &= loads.horizon_s > MIN_HORIZON_S and not (progress.urgent_jobs or loads.idle)
        self.report_interval_s = self._compute_report_interval_s() if may_wait else 0.0

    @property
    def is_unfinished(self) -> bool:
        """Whether the latest step has left grants for the next one."""
        return self._batcher.is_step_full

    def _compute_report_interval_s(self) -> float:
        if self._loads.has_transfers:
            return min(TRANSFER_REPORT_INTERVAL_FRACTION * self._loads.mean_duration_s, URGENT_HORIZON_S)
        return REPORT_INTERVAL_FRACTION * self._loads.estimate_queued_s()

    def _refresh_state(self, is_sending: Callable[[str], bool]) -> None:
        registry, self._congested_domains = self._tables.registry, frozenset()
        self._selector.refresh_pools()
        versions = registry.version, self._tables.progress.version, self._waiting.version
        dependencies = versions, registry.last_error_domains.copy()
        if dependencies != self._subqueue_dependencies:
            self._outdated_subqueues, self._subqueues, self._subqueue_dependencies = self._subqueues, {}, dependencies
        if not self._partitions:
            self._outdated_subqueues = {}  # They would keep the last partition in memory.
        for name in list(self._wide_input_counts):
            if not (is_sending(name) and registry.workers[name].is_responsive):
                del self._wide_input_counts[name]

    # Subqueues

    def _find_subqueues(self, keys: Iterable[SubqueueKey]) -> list[Subqueue]:
        """Omits the subqueues whose executions no worker could run."""
        subqueues = []
        for key in keys:
            if key not in self._subqueues:
                self._subqueues[key] = self._build_subqueue(key)
            if subqueue := self._subqueues[key]:
                subqueues.append(subqueue)
        return subqueues

    def _build_subqueue(self, key: SubqueueKey) -> Subqueue | None:
        selector, partition_key, size = self._selector, key.partition_key, self._waiting.get_largest(key)
        is_pair_needed = key.role <= AUDIT and not key.excluded_domain
        candidates = selector.find_candidates(
            partition_key, key.size, key.excluded_domain, key.avoided, key.needs_untried_worker
        )
        if candidates is None or (is_pair_needed and selector.count_domains(partition_key, key.size) < 2):
            return None
        partition = self._partitions[partition_key]
        abundance = ceil(
            log2(max(candidates.pool.count_usable_slots(*size, key.size.resources), 1) / selector.slot_count)
        )
        rank = Rank(-partition.reactor.claim.job.priority, key.stage, abundance)
        is_urgent = key.stage == URGENT or partition_key.job_key in self._tables.progress.urgent_jobs
        demand = DemandKey(rank, partition_key, is_urgent, *size, key.size.resources)
        if outdated := self._outdated_subqueues.get(key):
            return Subqueue(key, partition, demand, candidates, outdated.duration_s, outdated.max_duration_s)
        # Its first task may be of an unknown step, which needs a grant. Launched as an instant one, it would only wait.
        return Subqueue(key, partition, demand, candidates, max(self._loads.mean_duration_s or inf, MAX_INSTANT_S))

    def _rank_subqueue(self, subqueue: Subqueue) -> tuple[Rank, float, int, float]:
        """The job that uses the fewest slots goes first. The sort is stable, so audits keep their order."""
        reactor = subqueue.partition.reactor
        usage = reactor.running_count / self._tables.progress.shares[reactor.key]
        launch_rank = -inf if self._waiting.get_subqueue(subqueue.key) else reactor.get_best_rank(subqueue.key)
        return subqueue.demand.rank, usage, reactor.key.job_key, launch_rank

    def _list_backlogs(self, ranked: list[Subqueue], ready: dict[SubqueueKey, int], now: float) -> Backlogs:
        """A recent audit needs no demand of its own while its class has ready tasks, because it takes their grants."""
        waiting, backlogs = self._waiting, Backlogs()
        launching = {(key.partition_key, key.size) for key in ready}
        for subqueue in self._find_subqueues(
            dict.fromkeys([*(subqueue.key for subqueue in ranked), *waiting.list_keys()])
        ):
            key, (pool, blocked, *_) = subqueue.key, subqueue.candidates
            first = waiting.find_first(key)
            is_recent = first and now - first.launched_at < self._loads.horizon_s
            if is_recent and key.stage != NEW and key not in ready and (key.partition_key, key.size) in launching:
                continue
            if (count := len(waiting.get_subqueue(key)) + ready.get(key, 0)) and self._is_within_limits(subqueue):
                backlog = backlogs.setdefault((subqueue.demand, pool), Backlog(0, blocked, subqueue.max_duration_s))
                backlog.add_executions(2 * count if key.role == PRIMARY and not key.excluded_domain else count, blocked)
        ranked_keys = _alternate_jobs(sorted(backlogs, key=lambda each: each[0].rank), itemgetter(0))
        return {each: backlogs[each] for each in ranked_keys}

    # Launches

    def _launch_subqueue(self, subqueue: Subqueue, ready_count: int, now: float) -> int:
        """Launch ready tasks while a grant admits them. Returns how many remain.

        Downloads launch singly: a batch is sized for the previous tasks, and its excess would delay every later task.
        """
        cpus, memory_mb, reactor = subqueue.demand.cpus, subqueue.demand.memory_mb, subqueue.partition.reactor
        while ready_count and not self._waiting.get_subqueue(subqueue.key) and self._is_within_limits(subqueue):
            if self._batcher.is_step_full:
                break
            needs_grant, is_download = self._batcher.needs_grant(subqueue), reactor.is_download_next(subqueue.key, True)
            request = Request(cpus, memory_mb, 0.0, max_delay_s=inf, needs_grant=needs_grant, is_download=is_download)
            load = self._selector.choose_worker(subqueue.demand, self._exclude_congested(subqueue), request)
            if not load:
                break
            is_download = reactor.is_download_next(subqueue.key, load.grant.awaits_sources)
            count = 1 if is_download else self._batcher.get_batch_size(subqueue, load)
            keys = self._launch_attempts(subqueue.key, count, now, excludes_downloads=not is_download)
            for launched in self._find_subqueues(keys):
                self._serve_subqueue(launched, now)
            ready_count = self._waiting.count_ready(reactor).get(subqueue.key, 0)
        return ready_count

    def _is_within_limits(self, subqueue: Subqueue) -> bool:
        units = subqueue.key.size.limited
        return not units or self._tables.limits.admit_execution(subqueue.partition.reactor.current_job, units)

    def _get_unfit_limit(self, key: SubqueueKey) -> int:
        """A backoff and a wait for trees end by themselves, and the tasks must then launch in their order.

        A backoff may be due to a full disk, from which no launched task's input is evicted.
        """
        registry = self._tables.registry
        may_end = key.partition_key.job_key in registry.tools.jobs or any(
            each.fault for each in registry.workers.values()
        )
        return 1 if may_end else MAX_UNFIT_COUNT

    def _launch_attempts(
        self, key: SubqueueKey, count: int, now: float, excludes_downloads: bool = False
    ) -> dict[SubqueueKey, None]:
        attempts = self._partitions[key.partition_key].reactor.launch_attempts(count, now, key, excludes_downloads)
        return self._waiting.add_executions(attempts, PRIMARY, "")

    def _exclude_congested(self, subqueue: Subqueue) -> Candidates:
        """Return the candidates without those whose open attempts or full disks keep them from starting new ones."""
        candidates = subqueue.candidates
        if self._congested_domains and subqueue.key.stage == NEW:
            candidates = candidates._replace(blocked_domains=self._congested_domains)
        if self._loads.full and subqueue.key.role == PRIMARY and not subqueue.key.excluded_domain:
            closed_sites = {load.worker.site for load in self._disks.list_closed(subqueue)}
            candidates = candidates._replace(blocked_sites=candidates.blocked_sites | closed_sites)
        if subqueue.key.avoided:
            closed_sites = {load.worker.site for load in self._disks.list_closed_to_retries()}
            candidates = candidates._replace(blocked_sites=candidates.blocked_sites | closed_sites)
        return candidates

    def _check_congestion(self, audits: Subqueue) -> None:
        domain, loads = audits.key.excluded_domain, self._loads
        depth = 1 + loads.estimate_queued_s() / (loads.mean_duration_s or inf)
        limit = MAX_AUDIT_BACKLOG_HORIZONS * depth * max(audits.candidates.pool.domain_slots[domain], 1)
        if len(self._waiting.get_subqueue(audits.key)) > limit:
            self._congested_domains |= {domain}

    def _serve_subqueue(self, subqueue: Subqueue, now: float) -> None:
        """Assign the subqueue's waiting executions until no grant admits the first, and the audits of its primaries."""
        key = subqueue.key
        while self._waiting.find_first(key) and self._is_within_limits(subqueue):
            if self._batcher.is_step_full or (
                key.is_wide and self._wide_input_counts.total() >= MAX_UNSENT_WIDE_INPUTS
            ):
                return
            batches = (
                self._batcher.take_batches(subqueue, self._exclude_congested(subqueue), now)
                if self._selector.has_grant(subqueue.demand)
                else {}
            )
            if not batches:
                return self._check_congestion(subqueue) if key.role == AUDIT else None
            audit_keys: dict[SubqueueKey, None] = {}
            for load, batch in batches.items():
                if load.is_disk_full:
                    self._disks.record_constraint(subqueue)
                attempts = self._batcher.send_batch(subqueue, load, batch, now)
                for attempt in attempts if key.is_wide else ():
                    self._wide_input_counts[load.worker.name] += subqueue.partition.reactor.count_inputs(attempt)
                if key.role == PRIMARY:
                    attempts = [each for each in attempts if not each.requirements.defers_audit]
                    audit_keys |= self._waiting.add_executions(attempts, AUDIT, load.worker.site.domain)
            for audits in self._find_subqueues(audit_keys):
                self._serve_subqueue(audits, now)


def _alternate_jobs(ranked: list[T], get_demand: Callable[[T], DemandKey]) -> list[T]:
    """Within each priority and stage, let the jobs take turns. Only a prefix is listed, and sent to the workers."""
    if len({get_demand(each).partition_key.job_key for each in ranked}) < 2:
        return ranked
    counts = Counter[tuple[int, int]]()

    def take_turn(item: T) -> tuple[int, int, int]:
        rank, partition_key, *_ = get_demand(item)
        counts[key := (partition_key.job_key, rank.stage)] += 1
        return rank.negated_priority, rank.stage, counts[key]

    return sorted(ranked, key=take_turn)
