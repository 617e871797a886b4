"""Fills the workers' grants with the best waiting executions and new attempts, and asks for capacity for the rest."""

from bisect import bisect_left
from collections import Counter
from collections.abc import Callable, Mapping
from itertools import accumulate, islice, takewhile
from math import ceil, inf, log2
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from forerun.messages.worker import (
    AUDIT,
    MIN_HORIZON_S,
    PRIMARY,
    URGENT_HORIZON_S,
    DemandKey,
    Dispatch,
    Grant,
    PartitionKey,
    Rank,
)
from forerun.partition.state.attempts import Attempt
from forerun.placement.demands import Backlog, Backlogs
from forerun.placement.disk import DiskPressure
from forerun.placement.loads import WorkerLoad
from forerun.placement.selection import TRANSFER_BYTES_PER_S, Candidates, Request
from forerun.placement.tables import Partition, PlacementTables
from forerun.placement.waiting import NEW, URGENT, GroupKey

MAX_UNFIT_COUNT = 1024  # Of a class that no two domains can run. Its open attempts show why the job waits.
MAX_AUDIT_BACKLOG_HORIZONS = 2
MAX_UNSENT_WIDE_INPUTS = 16_384
MIN_BULK_COUNT = 12  # From this many attempts on, numpy estimates their durations sooner.
MIN_FRAME_WORK_S = 0.0005  # Spreading less work than this over more workers costs more than it gains.
REPORT_INTERVAL_FRACTION = 0.08  # Of the horizon.
# The workers of a job's other partitions are used only after this many times the duration of the transfer that they
# would need. Otherwise the first of several references would go to every worker.
SPREAD_DELAY_FACTOR = 3
MAX_DECLINE_S = 60.0  # An attempt of this age takes a slow worker too, because the others may never be free.


class _Group(NamedTuple):
    """Waiting executions or ready tasks, and where they may run."""

    key: GroupKey
    partition: Partition
    demand: DemandKey
    candidates: Candidates


class Dispatcher:
    """Serves the groups in the order in which workers rank their demands. A task is launched only for a grant."""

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
        self._wide_input_counts: Counter[str] = Counter()  # By worker, of the wide joins that are still being sent.
        self._estimates_s: dict[
            DemandKey, tuple[float, float]
        ] = {}  # The latest execution's mean and maximum duration.
        # The rest is valid within one call of dispatch_executions.
        self._now = 0.0
        self._groups: dict[GroupKey, _Group | None] = {}
        self._even_batch_size = 1  # Spreads the present demand over the workers with spare capacity.
        self._congested_domains: frozenset[str] = frozenset()  # Their primaries have outrun every possible auditor.

    def dispatch_executions(self, now: float, is_tick: bool, is_sending: Callable[[str], bool]) -> None:
        """is_sending tells whether a worker's connection has unsent bytes. Wide joins wait for those to leave."""
        loads, waiting, selector, progress = self._loads, self._waiting, self._selector, self._tables.progress
        self._now, self._groups, self._congested_domains = now, {}, frozenset()
        selector.refresh_pools()
        for name in [each for each in self._wide_input_counts if not is_sending(each)]:
            del self._wide_input_counts[name]
        for name in [each for each in self._wide_input_counts if not loads.by_name[each].worker.is_responsive]:
            del self._wide_input_counts[name]
        ready = {
            key: count for each in self._partitions.values() for key, count in waiting.count_ready(each.reactor).items()
        }
        groups = list(filter(None, map(self._find_group, dict.fromkeys([*waiting.list_keys(), *ready]))))
        for key in ready:
            if self._groups[key] is None:
                self._launch_attempts(key, MAX_UNFIT_COUNT - len(waiting.get_group(key)))
        groups.sort(key=lambda group: self._rank_group(group, group.key in ready))
        count = sum([len(waiting.get_group(key)) + 2 * ready.get(key, 0) for key, *_ in groups])
        slot_count = selector.slot_count * min(sum(progress.shares.values()), 1)
        backlogged = Counter([group.key.partition_key for group in groups])
        self._even_batch_size = count // (len(loads.spare) or 1) + 1
        loads.record_backlog(count, slot_count)
        selector.set_backlog(backlogged, count > slot_count)
        for group in groups:
            if not loads.spare:
                break
            self._serve_group(group)
            if group.key in ready:
                ready[group.key] = self._launch_group(group, ready[group.key])
            if not (ready.get(group.key) or waiting.get_group(group.key)):
                backlogged[partition_key := group.key.partition_key] -= 1
                if not backlogged[partition_key]:
                    del backlogged[partition_key]
        self._tables.demands.send_demands(self._list_backlogs(groups, ready), is_tick, now)
        if is_tick:
            self._estimates_s = {
                key: each for key, each in self._estimates_s.items() if key.partition_key in self._partitions
            }
        # A partition without a backlog waits for each result.
        may_wait = len({key.partition_key for key in ready if ready[key]}) == len(self._partitions)
        may_wait &= loads.horizon_s > MIN_HORIZON_S and not (progress.urgent_jobs or loads.idle or loads.has_transfers)
        self.report_interval_s = REPORT_INTERVAL_FRACTION * loads.estimate_queued_s() if may_wait else 0.0

    def _find_group(self, key: GroupKey) -> _Group | None:
        """Return None if no worker could run the group's executions."""
        if key in self._groups:
            return self._groups[key]
        selector, partition_key, group = self._selector, key.partition_key, None
        is_pair_needed = key.role <= AUDIT and not key.excluded_domain
        candidates = selector.find_candidates(partition_key, key.size, key.excluded_domain, key.avoided)
        if candidates and not (is_pair_needed and selector.count_domains(partition_key, key.size) < 2):
            partition = self._partitions[partition_key]
            size = self._waiting.get_largest(key)
            abundance = ceil(log2(max(candidates.pool.count_usable_slots(*size), 1) / selector.slot_count))
            rank = Rank(-partition.reactor.claim.job.priority, key.stage, abundance)
            is_urgent = key.stage == URGENT or partition_key.job_key in self._tables.progress.urgent_jobs
            demand = DemandKey(rank, partition_key, is_urgent, *size)
            group = _Group(key, partition, demand, candidates)
        self._groups[key] = group
        return group

    def _rank_group(self, group: _Group, has_ready_tasks: bool) -> tuple[Rank, float, int, float]:
        """The job that uses the fewest slots goes first. The sort is stable, so audits keep their order."""
        reactor = group.partition.reactor
        usage = reactor.running_count / self._tables.progress.shares[reactor.key]
        is_launched = not has_ready_tasks or self._waiting.get_group(group.key)
        return group.demand.rank, usage, reactor.key.job_key, -inf if is_launched else reactor.get_best_rank(group.key)

    def _list_backlogs(self, ranked: list[_Group], ready: dict[GroupKey, int]) -> Backlogs:
        """A recent audit needs no demand of its own while its class has ready tasks, because it takes their grants."""
        waiting, backlogs = self._waiting, Backlogs()
        launching = {(key.partition_key, key.size) for key, count in ready.items() if count}
        keys = dict.fromkeys([*(group.key for group in ranked), *waiting.list_keys()])
        for key in keys:
            first = waiting.find_first(key)
            is_recent = first and self._now - first.launched_at < self._loads.horizon_s
            if is_recent and key.stage != NEW and key not in ready and (key.partition_key, key.size) in launching:
                continue
            count = len(waiting.get_group(key)) + ready.get(key, 0)
            if count and (group := self._find_group(key)):
                pool, blocked, _ = group.candidates
                backlog = backlogs.setdefault(
                    (group.demand, pool), Backlog(0, blocked, self._get_estimates_s(group.demand)[1])
                )
                backlog.add_executions(2 * count if key.role == PRIMARY and not key.excluded_domain else count, blocked)
        return dict(sorted(backlogs.items(), key=lambda item: item[0][0].rank))

    def _get_estimates_s(self, demand: DemandKey) -> tuple[float, float]:
        return self._estimates_s.get(demand, (self._loads.mean_duration_s or inf, inf))

    def _get_horizon_s(self, group: _Group) -> float:
        return URGENT_HORIZON_S if group.demand.urgent else self._loads.horizon_s

    def _estimate_durations_s(self, group: _Group, attempts: list[Attempt]) -> list[float]:
        """At most one execution is queued behind one of an unknown step."""
        unknown_s = max(self._loads.mean_duration_s or inf, self._loads.horizon_s / 2)
        costs, vertices = group.partition.reactor.parts.costs, [each.vertex for each in attempts]
        if len(vertices) >= MIN_BULK_COUNT:
            estimates_s = costs.estimate_durations_s(np.array(vertices))
            return list(np.where(np.isnan(estimates_s), unknown_s, estimates_s).tolist())
        return [unknown_s if each is None else each for each in map(costs.estimate_duration_s, vertices)]

    # Launches

    def _launch_group(self, group: _Group, ready_count: int) -> int:
        """Launch ready tasks while a grant admits them. Returns how many remain."""
        key, (reactor, _), demand, candidates = group
        request = Request(demand.cpus, demand.memory_mb, max_duration_s=0.0, max_delay_s=inf)
        while ready_count and not self._waiting.get_group(key):
            load = self._selector.choose_worker(demand, self._exclude_congested(key, candidates), request)
            if load is None or (
                load.is_disk_full and (self._waiting.execution_count or not self._disks.is_quiescent())
            ):
                break
            count = self._get_batch_size(group, load, request, self._get_estimates_s(demand)[0])
            for launched in filter(None, map(self._find_group, self._launch_attempts(key, count))):
                self._serve_group(launched)
            ready_count = self._waiting.count_ready(reactor).get(key, 0)
        return ready_count

    def _launch_attempts(self, key: GroupKey, count: int) -> dict[GroupKey, None]:
        reactor = self._partitions[key.partition_key].reactor
        return self._waiting.add_executions(
            reactor.launch_attempts(count, self._now, key) if count > 0 else [], PRIMARY, ""
        )

    def _exclude_congested(self, key: GroupKey, candidates: Candidates) -> Candidates:
        is_restricted = self._congested_domains and key.stage == NEW
        return candidates._replace(blocked_domains=self._congested_domains) if is_restricted else candidates

    def _check_congestion(self, group: _Group) -> None:
        domain, loads = group.key.excluded_domain, self._loads
        depth = 1 + loads.estimate_queued_s() / (loads.mean_duration_s or inf)
        limit = MAX_AUDIT_BACKLOG_HORIZONS * depth * max(group.candidates.pool.domain_slots[domain], 1)
        if len(self._waiting.get_group(group.key)) > limit:
            self._congested_domains |= {domain}

    def _get_batch_size(self, group: _Group, load: WorkerLoad, request: Request, duration_s: float) -> int:
        """Idle slots are filled before any queue, unless there is enough work for all of both."""
        loads, grant, count = self._loads, load.grant, self._even_batch_size
        horizon_s = self._get_horizon_s(group)
        weight = min(max(duration_s, loads.get_min_duration_s(load, horizon_s)) / horizon_s, 1)
        capacity = ceil(grant.compute_credit(request.cpus, request.memory_mb) / weight)
        if weight == 1:
            capacity = min(capacity, grant.count_space(request.cpus, request.memory_mb))
        if count < capacity and grant.idle_slots > 0:
            count = grant.idle_slots // request.cpus
        return max(min(capacity, max(count, int(MIN_FRAME_WORK_S / (duration_s or 1e-6)))), 1)

    # Assignment

    def _serve_group(self, group: _Group) -> None:
        """Assign the group's waiting executions until no grant admits the first."""
        key, _, demand, candidates = group
        while first := self._waiting.find_first(key):
            if key.is_wide and self._wide_input_counts.total() >= MAX_UNSENT_WIDE_INPUTS:
                return
            candidates = self._exclude_congested(key, candidates)
            request = self._build_request(group, first)
            if (load := self._selector.choose_worker(demand, candidates, request)) is None:
                return self._check_congestion(group) if key.role == AUDIT else None
            if request.inputs and request.is_short:
                batches = self._take_local_batches(group, candidates, load, request.duration_s)
            else:
                batches = {load: self._take_batch(group, load, request)}
            audit_keys = [each for load, batch in batches.items() for each in self._assign_batch(group, load, batch)]
            for audits in filter(None, map(self._find_group, audit_keys)):
                self._serve_group(audits)

    def _build_request(self, group: _Group, attempt: Attempt) -> Request:
        tables, costs, requirements = self._tables, group.partition.reactor.parts.costs, attempt.requirements
        (duration_s,) = self._estimate_durations_s(group, [attempt])
        max_duration_s = costs.estimate_duration_quantile_s(attempt.vertex, 1) or inf
        self._estimates_s[group.demand] = duration_s, max_duration_s
        inputs, pool, limit = tables.locate_inputs(group.partition, attempt), group.candidates.pool, inf
        if inputs and not requirements.urgent:
            delay_s = SPREAD_DELAY_FACTOR * max([each.size for each in inputs]) / TRANSFER_BYTES_PER_S
            if delay_s > self._loads.horizon_s + tables.demands.get_waited_s(group.demand, pool, self._now):
                limit = pool.slot_count * tables.progress.shares[group.key.partition_key]
        memory_mb = self._waiting.size_classes.grant_memory(requirements)
        is_short = duration_s < self._get_horizon_s(group)
        request = Request(requirements.cpus, memory_mb, max_duration_s, is_short, inputs, limit, duration_s)
        if tables.speeds.slow:
            output_bytes, waited_s = costs.estimate_output_bytes(attempt.vertex), self._now - attempt.launched_at
            max_delay_s = (
                inf if waited_s > MAX_DECLINE_S else waited_s + self._loads.backlog_s * (not group.demand.urgent)
            )
            request = request._replace(
                output_bytes=inf if output_bytes is None else output_bytes, max_delay_s=max_delay_s
            )
        return request

    def _take_batch(self, group: _Group, load: WorkerLoad, request: Request) -> dict[Attempt, float]:
        """Take the leading attempts that the worker's grant admits, all short or all long, with their durations."""
        grant, horizon_s, duration_s = load.grant, self._get_horizon_s(group), request.duration_s
        is_single = request.inputs or grant.max_duration_s < inf or load.worker.name in self._tables.speeds.slow
        count = 1 if is_single else self._get_batch_size(group, load, request, duration_s)
        min_duration_s = self._loads.get_min_duration_s(load, horizon_s)
        estimates_s = [duration_s, *self._estimate_durations_s(group, self._waiting.list_leading(group.key, count)[1:])]
        durations_s = [each if each > min_duration_s else min_duration_s for each in estimates_s]
        if not request.is_short or max(durations_s) >= horizon_s:
            durations_s = list(takewhile(lambda each: (each < horizon_s) == request.is_short, durations_s))
        if request.is_short:
            credit_s = horizon_s * grant.compute_credit(request.cpus, request.memory_mb)
            del durations_s[bisect_left(list(accumulate(durations_s)), credit_s) + 1 :]
        return dict(zip(self._waiting.take_attempts(group.key, len(durations_s)), durations_s, strict=True))

    def _take_local_batches(
        self, group: _Group, candidates: Candidates, first_load: WorkerLoad, duration_s: float
    ) -> dict[WorkerLoad, dict[Attempt, float]]:
        """Take the leading short attempts, each for its best worker, so that a worker gets one Dispatch for many."""
        loads, attempts = self._loads, self._waiting.get_group(group.key)
        first, horizon_s = next(iter(attempts)), self._get_horizon_s(group)
        batches, count, load = {first_load: {first: duration_s}}, 1, first_load
        grants: dict[WorkerLoad, Grant] = {}
        for attempt in takewhile(lambda each: each.requirements is first.requirements, islice(attempts, 1, None)):
            if load not in grants:
                grants[load] = replace(load.grant)
            loads.deduct_executions(load, 1, 0, max(duration_s, loads.get_min_duration_s(load, horizon_s)) / horizon_s)
            request = self._build_request(group, attempt)
            chosen = self._selector.choose_worker(group.demand, candidates, request) if request.is_short else None
            if chosen is None:
                break
            batches.setdefault(load := chosen, {})[attempt] = duration_s = request.duration_s
            count += 1
        for load, grant in grants.items():  # Each Dispatch is deducted when it is sent.
            loads.restore_grant(load, grant)
        self._waiting.take_attempts(group.key, count)
        return batches

    def _assign_batch(self, group: _Group, load: WorkerLoad, durations_s: dict[Attempt, float]) -> dict[GroupKey, None]:
        """Send attempts with equal requirements to a worker. Returns the groups of the audits that this makes due."""
        key, (reactor, _), demand, _ = group
        attempts, site = self._executions.select_current(key, list(durations_s)), load.worker.site
        built = reactor.build_entries(attempts, key.role, site.worker)
        entries = list(filter(None, built))
        if len(entries) < len(built):
            attempts = [attempt for attempt, entry in zip(attempts, built, strict=True) if entry]
        if not attempts:
            return {}
        requirements, horizon_s = attempts[0].requirements, self._get_horizon_s(group)
        mean_duration_s = sum(durations_s.values()) / len(durations_s) * self._tables.speeds.get_slowdown(site.worker)
        dispatch = Dispatch(
            reactor.key,
            key.role,
            self._executions.next_id,
            [self._tables.revise_sources(reactor, each) for each in entries] if reactor.has_blobs else entries,
            demand.urgent,
            requirements.cpus,
            self._waiting.size_classes.grant_memory(requirements),
            priority=reactor.claim.job.priority,
            duration_s=max(mean_duration_s, self._loads.get_min_duration_s(load, horizon_s)),
            horizon_s=horizon_s,
        )
        self._tables.send_dispatch(reactor, load, attempts, dispatch, self._now)
        self._estimates_s[demand] = dispatch.duration_s, self._estimates_s[demand][1]
        self._tables.demands.record_service(demand, load)
        if key.is_wide:
            self._wide_input_counts[site.worker] += len(entries[0].inputs)
        return self._waiting.add_executions(attempts, AUDIT, site.domain) if key.role == PRIMARY else {}
