"""Assigns waiting executions to workers, and launches attempts while workers have capacity."""

from collections import Counter
from collections.abc import Callable, Iterable, Mapping

from forerun.messages.worker import AUDIT, PRIMARY, Dispatch, PartitionKey
from forerun.partition.reactor import PartitionReactor
from forerun.partition.state.attempts import Attempt
from forerun.placement.affinity import take_local_batches
from forerun.placement.disk import DiskPressure
from forerun.placement.hubs import find_idle_worker, is_hub
from forerun.placement.loads import WorkerLoad
from forerun.placement.selection import Candidates
from forerun.placement.tables import Partition, PlacementTables
from forerun.placement.waiting import NEW, GroupKey

# A job that is this small, and this much smaller than the largest, overtakes the executions that are prefetched.
SMALL_JOB_TASK_COUNT = 10_000
SMALL_JOB_FRACTION = 0.1
# How many attempts that wait for a larger worker a partition launches, in search of one that fits a free worker.
MAX_LOOKAHEAD_COUNT = 1024
MAX_AUDIT_BACKLOG_WINDOWS = 2
MAX_UNSENT_WIDE_INPUTS = 16_384
REPORT_INTERVAL_FRACTION = 0.08  # Of the work that is queued behind a slot.


class Dispatcher:
    """Every execution passes through the waiting queue, which is served before anything is launched.

    Idle slots are filled first and prefetch queues second.
    """

    def __init__(
        self, tables: PlacementTables, disks: DiskPressure, partitions: Mapping[PartitionKey, Partition]
    ) -> None:
        self.report_interval_s = 0.0
        self._disks = disks
        self._tables = tables
        self._loads = tables.loads
        self._executions = tables.executions
        self._waiting = tables.executions.waiting
        self._selector = tables.selector
        self._partitions = partitions
        self._weights: dict[PartitionKey, float] = {}
        self._overtaking_jobs: set[int] = set()  # The small ones, and those that outrank another.
        self._has_priorities = False
        self._wide_input_counts: Counter[str] = Counter()  # By worker, of the wide joins that are still being sent.
        # The rest is valid within one call of dispatch_executions.
        self._now = 0.0
        self._even_batch_size = 1  # Spreads the present demand over the workers with spare capacity.
        self._is_saturated = False
        self._lookahead_counts: dict[GroupKey, int] = {}  # Of the new attempts that wait for capacity.
        self._audit_backlogs: dict[str, dict[GroupKey, int]] = {}  # By the domain of their primaries.
        self._congested_domains: set[str] = set()  # Their primaries have outrun every worker that could audit them.

    def update_weights(self, job_remaining_counts: Counter[int], job_weights: dict[int, float]) -> None:
        """Weigh each partition by its part of its job's remaining tasks, times that job's weight."""
        self._weights = {
            key: job_weights.get(key.job_key, 1)
            * (partition.reactor.count_remaining() + 1)
            / (job_remaining_counts[key.job_key] + 1)
            for key, partition in self._partitions.items()
        }
        limit = min(SMALL_JOB_TASK_COUNT, SMALL_JOB_FRACTION * max(job_remaining_counts.values(), default=0))
        lowest, highest = min(job_weights.values(), default=1), max(job_weights.values(), default=1)
        self._overtaking_jobs = {
            job_key
            for job_key, weight in job_weights.items()
            if weight == highest and (weight > lowest or job_remaining_counts[job_key] < limit)
        }
        self._has_priorities = lowest < highest

    def dispatch_executions(self, now: float, may_exceed_share: bool, is_sending: Callable[[str], bool]) -> None:
        """Unless may_exceed_share is set, this stops as soon as this scheduler's own share is full.

        is_sending tells whether a worker's connection has unsent bytes. Wide joins wait for the previous ones to leave.
        """
        loads = self._loads
        if not (loads.spare or may_exceed_share):
            return
        self._now = now
        self._selector.refresh_tiers()
        if self._wide_input_counts:
            self._wide_input_counts = Counter(
                {
                    name: count
                    for name, count in self._wide_input_counts.items()
                    if is_sending(name) and loads.by_name[name].worker.is_responsive
                }
            )
        self._lookahead_counts, self._audit_backlogs, self._congested_domains = {}, {}, set()
        launchable = {
            reactor: count
            for reactor, _ in self._partitions.values()
            if (count := reactor.count_launchable()) and self._selector.count_domains(reactor.key.job_key, None) > 1
        }
        demand = self._waiting.execution_count + 2 * sum(launchable.values())
        self._even_batch_size = demand // (len(loads.spare) or 1) + 1
        self._is_saturated = demand > loads.shared_slot_count
        loads.record_backlog(demand)
        keys = self._waiting.list_keys()
        if self._has_priorities:
            first_keys = [key for key in keys if key.partition_key.job_key in self._overtaking_jobs]
            first_reactors = [each for each in launchable if each.key.job_key in self._overtaking_jobs]
            self._fill_workers(first_keys, first_reactors, may_exceed_share)
        self._fill_workers(keys, list(launchable), may_exceed_share)
        # A partition without a backlog waits for each result.
        may_wait = len(launchable) == len(self._partitions) and not self._overtaking_jobs
        self.report_interval_s = REPORT_INTERVAL_FRACTION * loads.estimate_queued_time() if may_wait else 0.0

    def _fill_workers(self, keys: list[GroupKey], reactors: list[PartitionReactor], may_exceed_share: bool) -> None:
        loads = self._loads
        for key in keys:
            if not (loads.spare or may_exceed_share):
                return
            self._serve_group(key)
        while reactors and (self._launch_batches(loads.idle, reactors) or self._launch_batches(loads.spare, reactors)):
            pass

    def force_placement(self, is_selected: Callable[[Attempt, int], bool], now: float) -> None:
        """Put each selected (attempt, role) that has no worker at the head of a worker's queue, however busy."""
        self._now = now
        self._selector.refresh_tiers()
        for key in self._waiting.list_keys():
            if key.priority != NEW and (candidates := self._find_candidates(key)):
                for attempt in self._waiting.take_group(key):
                    if is_selected(attempt, key.role):
                        load = max(candidates.list_loads(), key=lambda each: each.free_slots)
                        self._assign_executions(load, key, [attempt], is_urgent=True)
                    else:
                        self._executions.request_executions([attempt], key.role)

    def _launch_batches(self, loads: Iterable[WorkerLoad], reactors: list[PartitionReactor]) -> bool:
        """Launch one batch for each of loads, and remove the exhausted reactors. Returns whether any was asked."""
        has_progress = False
        for load in list(loads):
            if load not in self._loads.spare or load.worker.site.domain in self._congested_domains:
                continue
            if load.is_disk_full and (self._waiting.execution_count or not self._disks.is_quiescent()):
                continue
            usable = [each for each in reactors if self._may_launch(each.key, load)]
            if not usable:
                continue
            reactor = usable[0] if len(usable) == 1 else min(usable, key=self._compute_usage)
            count = self._get_batch_size(load)
            attempts = reactor.launch_attempts(count, self._now)
            has_progress = True
            if attempts:
                for key in self._waiting.add_executions(attempts, PRIMARY, ""):
                    self._serve_group(key)
            if len(attempts) < count and not reactor.count_launchable():
                reactors.remove(reactor)
                if not reactors:
                    break
        return has_progress

    def _may_launch(self, key: PartitionKey, load: WorkerLoad) -> bool:
        shared, _, eligible = self._selector.get_tiers(key.job_key, None)
        if load not in eligible.loads and shared.loads:
            return False
        counts = self._lookahead_counts
        return not counts or sum([counts[each] for each in counts if each.partition_key == key]) < MAX_LOOKAHEAD_COUNT

    def _compute_usage(self, reactor: PartitionReactor) -> float:
        # Counts the next attempt, so that the weights also decide between partitions that run nothing.
        return (reactor.running_count + 1) / self._weights.get(reactor.key, 1)

    def _get_batch_size(self, load: WorkerLoad) -> int:
        capacity = load.window - load.cpus
        count = self._even_batch_size
        if count < capacity and load in self._loads.idle:
            count = min(load.share - load.cpus, load.free_slots)
        return max(min(capacity, max(count, load.min_batch_count)), 1)

    def _find_candidates(self, key: GroupKey) -> Candidates | None:
        job_key = key.partition_key.job_key
        if key.role <= AUDIT and not key.excluded_domain and self._selector.count_domains(job_key, key.size) < 2:
            return None
        return self._selector.find_candidates(job_key, key.size, key.excluded_domain, key.avoided)

    def _serve_group(self, key: GroupKey) -> None:
        """Assign the group's executions until none of its candidates has capacity."""
        waiting = self._waiting
        first = waiting.find_first(key)
        if first is None or (candidates := self._find_candidates(key)) is None:
            return
        partition = self._partitions[key.partition_key]
        while first is not None:
            if key.is_wide and self._wide_input_counts.total() >= MAX_UNSENT_WIDE_INPUTS:
                return self._record_backlog(key, candidates) if key.priority == NEW else None
            if key.priority == NEW and self._congested_domains:
                candidates = candidates._replace(blocked_domains=self._congested_domains)
            requirements, inputs = first.requirements, self._tables.locate_inputs(partition, first)
            if inputs and self._is_saturated and self._assign_local_batches(key, candidates):
                first = waiting.find_first(key)
                continue
            load = self._selector.choose_worker(
                candidates, requirements.cpus, requirements.memory_mb, inputs, self._is_saturated
            )
            if load is None:
                return self._record_backlog(key, candidates)
            if inputs and is_hub(partition, first):
                load = find_idle_worker(self._loads, candidates, first, inputs, load) or load
            elif inputs:
                self._tables.record_missing_inputs(load, inputs, self._now)
            attempts = waiting.take_attempts(key, 1 if inputs else self._get_batch_size(load))
            self._assign_executions(load, key, attempts, requirements.urgent)
            first = waiting.find_first(key)

    def _assign_local_batches(self, key: GroupKey, candidates: Candidates) -> bool:
        batches = take_local_batches(self._tables, self._partitions[key.partition_key], key, candidates, self._now)
        for load, attempts in batches.items():
            self._assign_executions(load, key, attempts, is_urgent=False)
        return bool(batches)

    def _record_backlog(self, key: GroupKey, candidates: Candidates) -> None:
        if key.priority == NEW:
            self._lookahead_counts[key] = len(self._waiting.get_group(key))
        elif key.role == AUDIT and (domain := key.excluded_domain) and self._loads.spare:
            backlog = self._audit_backlogs.setdefault(domain, {})
            backlog[key] = len(self._waiting.get_group(key))
            window = next(iter(self._loads.spare)).window * max(candidates.tier.domain_sizes[domain], 1)
            if sum(backlog.values()) > MAX_AUDIT_BACKLOG_WINDOWS * window:
                self._congested_domains.add(domain)

    def _assign_executions(self, load: WorkerLoad, key: GroupKey, attempts: list[Attempt], is_urgent: bool) -> None:
        """Send attempts with equal requirements to a worker, and then place the audits of primaries."""
        reactor, site, role = self._partitions[key.partition_key].reactor, load.worker.site, key.role
        attempts = self._executions.select_current(key, attempts)
        built = reactor.build_entries(attempts, role, site.worker)
        entries = list(filter(None, built))
        if len(entries) < len(built):
            attempts = [attempt for attempt, entry in zip(attempts, built, strict=True) if entry]
        if not attempts:
            return
        requirements = attempts[0].requirements
        cpus, memory_mb = requirements.cpus, self._waiting.size_classes.grant_memory(requirements)
        is_urgent = is_urgent or reactor.key.job_key in self._overtaking_jobs
        dispatch = Dispatch(reactor.key, role, self._executions.next_id, entries, is_urgent, cpus, memory_mb)
        self._tables.send_dispatch(reactor, load, attempts, dispatch, self._now)
        if key.is_wide:
            self._wide_input_counts[site.worker] += len(entries[0].inputs)
        if role == PRIMARY:
            for audit_key in self._waiting.add_executions(attempts, AUDIT, site.domain):
                self._serve_group(audit_key)
