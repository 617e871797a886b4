"""Turns a subqueue's waiting executions into Dispatch messages that the workers' grants admit."""

from bisect import bisect_left
from dataclasses import dataclass
from itertools import accumulate, takewhile
from math import ceil, inf
from operator import itemgetter

import numpy as np
from msgspec.structs import replace

from forerun.job.format.graph import DOWNLOAD_FLAG
from forerun.messages.worker import URGENT_HORIZON_S, DemandKey, Dispatch, Grant
from forerun.partition.state.attempts import Attempt
from forerun.placement.loads import (
    EXTRA_PREPARED_COUNT,
    MAX_HORIZON_S,
    MAX_INSTANT_S,
    MIN_TRANSFER_DURATION_S,
    WorkerLoad,
)
from forerun.placement.selection import (
    MAX_OVERDRAFT_HORIZONS,
    TRANSFER_BYTES_PER_S,
    Candidates,
    InputLocation,
    Request,
    SpreadLimit,
)
from forerun.placement.tables import Partition, PlacementTables
from forerun.placement.waiting import NEW, SubqueueKey

MIN_BULK_COUNT = 12  # From this many attempts on, numpy estimates their durations sooner.
MIN_FRAME_WORK_S = 0.0005  # Spreading less work than this over more workers costs more than it gains.
# An attempt or a backlog takes idle workers of its job's other partitions only after this many times the duration of
# the transfer that they would need. Otherwise every reference would go to every worker.
SPREAD_DELAY_FACTOR = 3
MAX_DECLINE_S = 60.0  # An attempt of this age takes any worker, because the preferred ones may never be free.
MAX_UNGRANTED_COUNT = 3072  # With this many primaries assigned, new attempts need a grant even if they are instant.
MAX_PLACEMENTS_PER_STEP = 128  # Of a batch or a single execution. They take about 30 ms (journal/fleet-size.md).
# A grant admits hundreds of executions of a few milliseconds, and idles its worker until the step that fills it.
FREQUENT_PLACEMENT_SHARE = 1 / 16  # What one of those counts as (journal/small-outputs.md).

Batch = dict[Attempt, float]  # Attempts with equal requirements, all short or all long, and their estimated durations.


@dataclass(slots=True)
class Subqueue:
    """Waiting executions or ready tasks, and where they may run."""

    key: SubqueueKey
    partition: Partition
    demand: DemandKey
    candidates: Candidates
    duration_s: float  # This and the next are the latest estimates, which stand in for those of the ready tasks.
    max_duration_s: float = inf

    @property
    def has_resources(self) -> bool:
        """Its executions are then assigned one at a time."""
        return bool(self.key.size.resources or self.key.size.limited)


class Batcher:
    def __init__(self, tables: PlacementTables) -> None:
        self._tables = tables
        self._loads = tables.loads
        self._waiting = tables.executions.waiting
        self._placement_count = 0.0  # In this step.

    @property
    def is_step_full(self) -> bool:
        return self._placement_count >= MAX_PLACEMENTS_PER_STEP

    def begin_step(self) -> None:
        self._placement_count = 0

    def get_batch_size(self, subqueue: Subqueue, load: WorkerLoad) -> int:
        """Idle slots are filled before any queue, unless there is enough work for all of both."""
        grant, count, (*_, cpus, memory_mb, _) = load.grant, self._loads.even_batch_size, subqueue.demand
        if subqueue.has_resources:
            return 1
        weight = self._get_weight(subqueue, load, subqueue.duration_s)
        capacity = ceil(grant.compute_credit(cpus, memory_mb) / weight)
        if weight == 1:
            capacity = min(capacity, grant.count_space(cpus, memory_mb))
        if count < capacity and grant.idle_slots > 0:
            count = grant.idle_slots // cpus
        return max(min(capacity, max(count, int(MIN_FRAME_WORK_S / (subqueue.duration_s or 1e-6)))), 1)

    def needs_grant(self, subqueue: Subqueue) -> bool:
        is_limited = subqueue.key.stage == NEW and self._tables.executions.count_primaries() >= MAX_UNGRANTED_COUNT
        return is_limited or subqueue.duration_s >= MAX_INSTANT_S

    def take_batches(self, subqueue: Subqueue, candidates: Candidates, now: float) -> dict[WorkerLoad, Batch]:
        """Remove the leading attempts for which a worker is chosen. Short ones with inputs are placed one by one."""
        batches: dict[WorkerLoad, Batch] = {}
        grants: dict[WorkerLoad, Grant] = {}
        attempts = self._waiting.get_subqueue(subqueue.key)
        requirements = next(iter(attempts)).requirements
        for attempt in takewhile(lambda each: each.requirements is requirements, attempts):
            if batches and self._join_batch(subqueue, attempt, batches):
                continue
            request = self._build_request(subqueue, attempt, now)
            is_local = request.inputs and request.is_short and not subqueue.has_resources
            load = self._tables.selector.choose_worker(subqueue.demand, candidates, request)
            if load is None or (batches and not is_local):
                break
            is_frequent = is_local and self._loads.mean_duration_s <= MIN_TRANSFER_DURATION_S
            self._placement_count += FREQUENT_PLACEMENT_SHARE if is_frequent else 1
            if not is_local:
                batches[load] = self._fill_grant(subqueue, load, request)
                break
            batches.setdefault(load, {})[attempt] = request.duration_s
            if load not in grants:
                grants[load] = replace(load.grant)
            weight = self._get_weight(subqueue, load, request.duration_s)
            self._loads.deduct_executions(load, request.cpus, request.memory_mb, weight)
            if self.is_step_full:
                break
        for load, grant in grants.items():  # Each Dispatch is deducted when it is sent.
            self._loads.restore_grant(load, grant)
        if batches:
            self._waiting.take_attempts(subqueue.key, sum(map(len, batches.values())))
        return batches

    def _join_batch(self, subqueue: Subqueue, attempt: Attempt, batches: dict[WorkerLoad, Batch]) -> bool:
        """Add a short attempt to a batch whose worker has all its inputs and credit left. Returns whether it did.

        While a backlog fills every slot, no other worker is better, and a search would cost more than the dispatch.
        """
        tables, loads, requirements = self._tables, self._loads, attempt.requirements
        if loads.backlog_s <= loads.mean_duration_s or requirements.urgent or tables.speeds.slow or loads.full:
            return False
        if (reactor := subqueue.partition.reactor).task_flags[attempt.vertex] & DOWNLOAD_FLAG:
            return False
        for load in tables.select_holders(subqueue.partition, attempt, batches):
            grant, cpus, memory_mb = load.grant, requirements.cpus, requirements.memory_mb
            may_overdraw = len(loads.spare) > (load in loads.spare)
            min_credit = -MAX_OVERDRAFT_HORIZONS * grant.slots / cpus if may_overdraw else 0
            if grant.max_duration_s == inf and grant.compute_credit(cpus, memory_mb) > min_credit:
                duration_s = reactor.costs.estimate_duration_s(attempt.vertex)
                if duration_s is None or (weight := self._get_weight(subqueue, load, duration_s)) >= 1:
                    return False
                batches[load][attempt] = duration_s
                grant.deduct_executions(cpus, memory_mb, weight)
                return True
        return False

    def send_batch(self, subqueue: Subqueue, load: WorkerLoad, batch: Batch, now: float) -> list[Attempt]:
        """Returns the attempts that were sent. The others are obsolete, or wait for an input."""
        tables, key, reactor, name = self._tables, subqueue.key, subqueue.partition.reactor, load.worker.name
        attempts = tables.executions.select_current(key, list(batch))
        built = reactor.build_entries(attempts, key.role, name)
        entries = list(filter(None, built))
        if len(entries) < len(built):
            attempts = [attempt for attempt, entry in zip(attempts, built, strict=True) if entry]
        if attempts:
            requirements, horizon_s = attempts[0].requirements, self._get_horizon_s(subqueue)
            subqueue.duration_s = sum(batch.values()) / len(batch)
            duration_s = subqueue.duration_s * tables.speeds.get_slowdown(name)
            dispatch = Dispatch(
                reactor.key,
                key.role,
                tables.executions.next_id,
                [tables.revise_sources(reactor, each) for each in entries] if reactor.has_blobs else entries,
                subqueue.demand.urgent,
                requirements.cpus,
                self._waiting.grant_memory(reactor.key.job_key, requirements),
                priority=reactor.claim.job.priority,
                duration_s=max(duration_s, self._loads.get_min_duration_s(load, horizon_s)),
                horizon_s=horizon_s,
                resources=key.size.resources,
            )
            tables.send_dispatch(reactor, load, attempts, dispatch, now)
            tables.demands.record_service(subqueue.demand, load)
        return attempts

    def _get_horizon_s(self, subqueue: Subqueue) -> float:
        return URGENT_HORIZON_S if subqueue.demand.urgent else self._loads.horizon_s

    def _get_weight(self, subqueue: Subqueue, load: WorkerLoad, duration_s: float) -> float:
        horizon_s = self._get_horizon_s(subqueue)
        return min(max(duration_s, self._loads.get_min_duration_s(load, horizon_s)) / horizon_s, 1)

    def _estimate_durations_s(self, subqueue: Subqueue, attempts: list[Attempt]) -> list[float]:
        """At most one execution is queued behind one of an unknown step, and no more downloads than are prepared."""
        unknown_s = max(self._loads.mean_duration_s or inf, self._loads.horizon_s / 2)
        costs, vertices = subqueue.partition.reactor.costs, [each.vertex for each in attempts]
        if len(vertices) >= MIN_BULK_COUNT:
            estimates_s = costs.estimate_durations_s(np.array(vertices))
            durations_s: list[float] = np.where(np.isnan(estimates_s), unknown_s, estimates_s).tolist()
        else:
            durations_s = [unknown_s if each is None else each for each in map(costs.estimate_duration_s, vertices)]
        flags = subqueue.partition.reactor.task_flags
        for index, vertex in enumerate(vertices):
            if flags[vertex] & DOWNLOAD_FLAG:
                durations_s[index] = max(durations_s[index], self._get_min_download_duration_s())
        return durations_s

    def _get_min_download_duration_s(self) -> float:
        extra_count = EXTRA_PREPARED_COUNT * len(self._loads.by_name)
        return self._loads.horizon_s / (2 + extra_count / max(self._tables.selector.slot_count, 1))

    def _build_request(self, subqueue: Subqueue, attempt: Attempt, now: float) -> Request:
        tables, costs, requirements = self._tables, subqueue.partition.reactor.costs, attempt.requirements
        (subqueue.duration_s,) = self._estimate_durations_s(subqueue, [attempt])
        subqueue.max_duration_s = costs.estimate_duration_quantile_s(attempt.vertex, 1) or inf
        inputs = tables.locate_inputs(subqueue.partition, attempt)
        output_bytes, max_delay_s = None, inf
        if tables.speeds.slow and (waited_s := now - attempt.launched_at) < MAX_DECLINE_S:
            output_bytes = costs.estimate_output_bytes(attempt.vertex)
            max_delay_s = waited_s if subqueue.demand.urgent else waited_s + self._loads.backlog_s
        return Request(
            requirements.cpus,
            self._waiting.grant_memory(attempt.partition_key.job_key, requirements),
            subqueue.max_duration_s,
            subqueue.duration_s < self._get_horizon_s(subqueue),
            inputs,
            self._limit_spread(subqueue, attempt, max(inputs, key=itemgetter(0)), now) if inputs else None,
            subqueue.duration_s,
            inf if output_bytes is None else output_bytes,
            max_delay_s,
            self.needs_grant(subqueue),
        )

    def _limit_spread(
        self, subqueue: Subqueue, attempt: Attempt, largest: InputLocation, now: float
    ) -> SpreadLimit | None:
        transfer_s = largest.size / TRANSFER_BYTES_PER_S
        delay_s, age_s = SPREAD_DELAY_FACTOR * transfer_s - MAX_HORIZON_S, now - attempt.launched_at
        if delay_s <= 0 or age_s >= delay_s + MAX_DECLINE_S or attempt.requirements.avoided:
            return None
        pool = subqueue.candidates.pool
        own_slots = pool.slot_count * self._tables.progress.shares[attempt.partition_key]
        if attempt.requirements.urgent:  # A hub is built where its consumers will run, unless its input outweighs it.
            output_bytes = subqueue.partition.reactor.costs.estimate_output_bytes(attempt.vertex)
            is_small = output_bytes is not None and 2 * output_bytes < largest.size
            return None if is_small else SpreadLimit(own_slots, is_preference=True)
        if self._tables.registry.is_recovering():  # The first workers to join would belong to every partition.
            return SpreadLimit(0, largest.workers)
        has_waited = self._tables.demands.get_waited_s(subqueue.demand, pool, now) > delay_s
        admits_idle = age_s >= delay_s or (has_waited and self._loads.backlog_s > transfer_s)
        return SpreadLimit(own_slots, largest.workers, admits_idle)

    def _fill_grant(self, subqueue: Subqueue, load: WorkerLoad, request: Request) -> Batch:
        """Return the leading attempts that the worker's grant admits, given the request of the first."""
        grant, horizon_s = load.grant, self._get_horizon_s(subqueue)
        is_single = request.inputs or grant.max_duration_s < inf or load.worker.name in self._tables.speeds.slow
        attempts = self._waiting.list_leading(subqueue.key, 1 if is_single else self.get_batch_size(subqueue, load))
        min_duration_s = self._loads.get_min_duration_s(load, horizon_s)
        estimates_s = [request.duration_s, *self._estimate_durations_s(subqueue, attempts[1:])]
        durations_s = [each if each > min_duration_s else min_duration_s for each in estimates_s]
        if not request.is_short or max(durations_s) >= horizon_s:
            durations_s = list(takewhile(lambda each: (each < horizon_s) == request.is_short, durations_s))
        if request.is_short:
            credit_s = horizon_s * grant.compute_credit(request.cpus, request.memory_mb)
            del durations_s[bisect_left(list(accumulate(durations_s)), credit_s) + 1 :]
        return dict(zip(attempts, durations_s, strict=False))
