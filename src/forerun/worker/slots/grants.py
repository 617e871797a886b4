"""Decides whom the worker's free capacity serves (journal/slot-grants.md).

The first demand that fits gets all of it, until its scheduler has filled it or omits the demand. Capacity that no
demand fits is offered to every scheduler, so that an idle cluster needs no round trip. A demand that keeps declining
its grants goes behind the others until the worker makes progress, because its scheduler renews it at every tick.
"""

from collections.abc import Callable, Collection, Iterable
from dataclasses import dataclass, field
from itertools import chain, groupby, islice
from math import inf
from operator import attrgetter

from msgspec.structs import replace

from forerun.messages.worker import MIN_HORIZON_S, URGENT_HORIZON_S, Demand, DemandKey, Dispatch, FromWorker, Grant
from forerun.resources import list_lacking
from forerun.worker.slots.execution import AcceptedExecution
from forerun.worker.slots.queue import ExecutionQueue
from forerun.worker.slots.units import UnitTable

GRANT_TIMEOUT_S = 0.5  # The demands of a scheduler that leaves a grant unanswered for this long are skipped.
CHECK_INTERVAL_S = MIN_HORIZON_S  # The schedulers without a demand learn of a change within this time.
MIN_HOLD_S = 0.1  # Covers the round trip from an execution's end to its consumer's Dispatch.
STALLED_JOB_DELAY_S = 60.0  # After one of its sources has stalled, the demands of a job go last for this long.
MAX_BYPASS_COUNT = 8  # Consecutive grants that may go to a wider demand of the same job than the first that fits.

_LAST_LEVEL = 1 << 62, True

_get_dispatch = attrgetter("dispatch")


@dataclass(slots=True)
class Reservation:
    delay_s: float  # Until the execution fits.
    spare_slots: int  # This and the next are what it then leaves free.
    spare_memory_mb: int


def plan_reservation(slots: int, memory_mb: int, holders: Iterable[AcceptedExecution], now: float) -> Reservation:
    """slots and memory_mb are what is free less what an execution needs. holders occupy the rest of the worker."""
    delay_s = 0.0
    for remaining_s, cpus, held_mb in sorted(
        [(each.estimate_remaining_s(now), each.dispatch.cpus, each.dispatch.memory_mb) for each in holders]
    ):
        if slots >= 0 and memory_mb >= 0:
            break
        delay_s, slots, memory_mb = remaining_s, slots + cpus, memory_mb + held_mb
    return Reservation(delay_s, slots, memory_mb)


# The constant parts of a demand's rank: negated priority, stage, job key, abundance, lead, and its index and key.
_DemandRank = tuple[int, int, int, int, int, int, DemandKey]


@dataclass(slots=True)
class _Account:
    """One connected scheduler."""

    grant: Grant  # As the scheduler knows it.
    demands: list[Demand] = field(default_factory=list)
    ranks: list[_DemandRank] = field(default_factory=list)  # One for each of demands.
    answer_due_at: float = inf
    served_at: float = -inf
    awaits_drain_time: bool = False  # It has a new demand for several slots, and chooses where to reserve them.


@dataclass(slots=True)
class _Hold:
    """Capacity that lower priorities may not take between two executions of a job, for as long as it took to free."""

    priority: int
    cpus: int
    memory_mb: int
    duration_s: float
    expires_at: float

    def is_renewed_by(self, dispatch: Dispatch) -> bool:
        return dispatch.urgent and (dispatch.cpus, dispatch.memory_mb) >= (self.cpus, self.memory_mb)


class GrantTable:
    def __init__(
        self,
        slots: int,
        memory_mb: int,
        units: UnitTable,
        running: Collection[AcceptedExecution],
        queue: ExecutionQueue,
        get_time: Callable[[], float],
    ) -> None:
        self.accounts: dict[str, _Account] = {}
        self.check_at = inf
        self.has_urgent_claims = False  # Otherwise withhold_capacity returns False.
        self._slots = slots
        self._memory_mb = memory_mb
        self._units = units
        self._capacity = Grant.from_capacity(slots, memory_mb, units.free_counts)
        self._running = running
        self._queue = queue
        self._get_time = get_time
        self._has_changed = False
        self._bypass_count = 0
        self._lapse_counts: dict[DemandKey, int] = {}  # Since the last Dispatch, or the end of a long execution.
        self._is_settled = False  # Only the grantee has a fillable grant, so a check has nothing to correct.
        # Start-time fair queueing among jobs, in slot-seconds. A job without an entry is at the virtual time.
        self._service_s: dict[int, float] = {}
        self._virtual_time_s = 0.0
        self._reserved_since: dict[int, float] = {}  # By job key.
        self._holds: dict[int, _Hold] = {}  # By job key.
        self._stalled_until: dict[int, float] = {}  # By job key.

    def add_scheduler(self, scheduler: str) -> None:
        """A Hello counts as a Grant of the whole worker."""
        self.accounts[scheduler] = _Account(replace(self._capacity))
        self.check_at = -inf

    def remove_scheduler(self, scheduler: str) -> None:
        del self.accounts[scheduler]
        self._has_changed = True

    def set_demands(self, scheduler: str, demands: list[Demand]) -> None:
        account = self.accounts[scheduler]
        wide_keys = {each.key for each in demands if each.key.cpus > 1}
        account.awaits_drain_time |= bool(wide_keys and wide_keys - {each.key for each in account.demands})
        account.demands, account.answer_due_at, self._has_changed = demands, inf, True
        account.ranks = [
            (key.rank.negated_priority, key.rank.stage, key.partition_key.job_key, key.rank.abundance, lead, index, key)
            for index, (key, lead, _, _) in enumerate(demands)
        ]
        self._update_urgent_claims()
        if self._reserved_since:
            keys = {each.key.partition_key.job_key for each in self._iterate_demands() if each.reserves}
            self._reserved_since = {key: since for key, since in self._reserved_since.items() if key in keys}
        if account.grant.demand and all(each.key != account.grant.demand for each in demands):
            self._lapse_counts[account.grant.demand] = self._lapse_counts.get(account.grant.demand, 0) + 1
            account.grant.mark_lapsed()

    def record_dispatch(self, scheduler: str, dispatch: Dispatch) -> None:
        account, count, job_key = self.accounts[scheduler], len(dispatch.entries), dispatch.partition_key.job_key
        account.grant.deduct_executions(
            count * dispatch.cpus, count * dispatch.memory_mb, dispatch.weight, dispatch.resources
        )
        account.grant.dispatch_count += 1
        account.served_at = self._get_time()
        self._lapse_counts.clear()
        self._bypass_count = self._bypass_count + 1 if account.grant.is_exclusive else 0
        is_exhausted = self._slots == 1 and account.grant.demand is not None and account.grant.slot_credit <= 0
        account.answer_due_at, self._has_changed = inf, self._has_changed or not is_exhausted
        self._virtual_time_s = self._get_service_s(job_key)
        self._service_s[job_key] = self._virtual_time_s + count * dispatch.cpus * _get_charged_s(dispatch)
        hold = self._holds.get(job_key)
        is_wider = hold is None or dispatch.cpus > hold.cpus or dispatch.memory_mb > hold.memory_mb
        if job_key in self._reserved_since and is_wider and self._outranks_demand(dispatch):
            now = self._get_time()
            duration_s = max(now - self._reserved_since[job_key], MIN_HOLD_S)
            self._holds[job_key] = _Hold(dispatch.priority, dispatch.cpus, dispatch.memory_mb, duration_s, now)

    def record_long_execution(self, dispatch: Dispatch, duration_s: float) -> None:
        """Charge its job for the time beyond the estimate."""
        job_key, excess_s = dispatch.partition_key.job_key, duration_s - _get_charged_s(dispatch)
        self._service_s[job_key] = self._get_service_s(job_key) + dispatch.cpus * excess_s
        self._lapse_counts.clear()
        self._has_changed = True

    def record_stalled_source(self, job_key: int, now: float) -> None:
        """Keep a job whose executions only wait from taking the slots that other jobs could use."""
        self._stalled_until = {key: until for key, until in self._stalled_until.items() if until > now}
        self._stalled_until[job_key], self._has_changed = now + STALLED_JOB_DELAY_S, True

    def hold_capacity(self, dispatch: Dispatch, now: float) -> None:
        """Keep what an urgent execution has just left for the next one of its job."""
        hold = self._holds.get(job_key := dispatch.partition_key.job_key)
        if hold.is_renewed_by(dispatch) if hold else self._outranks_demand(dispatch):
            self.has_urgent_claims = True
            duration_s = hold.duration_s if hold else MIN_HOLD_S
            self._holds[job_key] = _Hold(
                dispatch.priority, dispatch.cpus, dispatch.memory_mb, duration_s, now + duration_s
            )

    def _outranks_demand(self, dispatch: Dispatch) -> bool:
        return any(-each.key.rank.negated_priority < dispatch.priority for each in self._iterate_demands())

    def _iterate_demands(self) -> Iterable[Demand]:
        return (each for account in self.accounts.values() for each in account.demands)

    def _update_urgent_claims(self) -> None:
        self.has_urgent_claims = bool(self._holds) or any(each.key.urgent for each in self._iterate_demands())

    def release_units(self, execution: AcceptedExecution) -> None:
        self._units.release_units(execution)
        self._has_changed = True

    def release_hold(self, job_key: int) -> None:
        self._has_changed |= bool(self._holds.pop(job_key, None))

    def _count_declines(self, key: DemandKey) -> int:
        """The first lapse does not count, because it ends every backlog."""
        return self._lapse_counts.get(key, 1) - 1 if self._lapse_counts else 0

    def _get_service_s(self, job_key: int) -> float:
        return max(self._service_s.get(job_key, 0.0), self._virtual_time_s)

    # Capacity

    def measure_space(self, now: float, max_horizon_s: float = inf) -> Grant:
        """Return what the running executions leave. A transfer that has idled a slot for a horizon counts as long.

        The read of a source counts from its last chunk, because other executions do not need that source.
        """
        grant = Grant.from_capacity(self._slots, self._memory_mb, self._units.free_counts)
        idle_slots, slot_credit, memory_credit = grant.idle_slots, grant.slot_credit, grant.memory_credit
        for execution in self._running:  # Inlined: with calls, this took a fifth of the time at 128 slots.
            dispatch = execution.dispatch
            horizon_s = dispatch.horizon_s if dispatch.horizon_s < max_horizon_s else max_horizon_s
            if (weight := dispatch.duration_s / horizon_s) >= 1 or now - execution.started_at >= horizon_s:
                weight = 1.0
                grant.slots -= dispatch.cpus
                grant.memory_mb -= dispatch.memory_mb
                if (remaining_s := execution.estimate_remaining_s(now)) > grant.drain_s:
                    grant.drain_s = remaining_s
            idle_slots -= dispatch.cpus
            slot_credit -= dispatch.cpus * weight
            memory_credit -= dispatch.memory_mb * weight
        grant.idle_slots, grant.slot_credit, grant.memory_credit = idle_slots, slot_credit, memory_credit
        if self._queue.awaits_sources:
            self._lend_credit(grant)
        for execution, since in self._queue.list_transfer_waits(grant.idle_slots).items() if grant.idle_slots else ():
            idle_since = max(since, execution.download_progressed_at) if execution.has_sources else since
            if now - idle_since >= execution.dispatch.horizon_s > execution.dispatch.duration_s:
                grant.slots -= execution.dispatch.cpus
        return grant

    def _lend_credit(self, grant: Grant) -> None:
        """While slots are idle, let other tasks use the credit of the short executions that wait for their sources."""
        grant.awaits_sources = True
        for dispatch in map(_get_dispatch, self._queue.preparing_readers if grant.idle_slots > 0 else ()):
            if (weight := dispatch.weight) < 1:
                grant.lent_credit += dispatch.cpus * weight
                grant.memory_credit += dispatch.memory_mb * weight
        grant.slot_credit += grant.lent_credit

    def _deduct_queued(self, space: Grant, level: tuple[int, bool]) -> Grant:
        """Return what remains of space for an execution of that level."""
        grant, ahead = replace(space), islice(self._queue.executions, self._queue.count_ahead(level))
        for dispatch, run in groupby(ahead, _get_dispatch):
            count = len(list(run))
            grant.deduct_executions(count * dispatch.cpus, count * dispatch.memory_mb, dispatch.weight)
        return grant

    def withhold_capacity(self, dispatch: Dispatch, free_slots: int, free_memory_mb: int, now: float) -> bool:
        """Return whether a queued execution must wait, because an urgent one is about to need its free capacity.

        A demand counts only while a grant awaits its answer. Otherwise nothing would fill it or let it lapse.
        """

        def is_displaced(claim: _Hold | DemandKey) -> bool:
            spare_slots, spare_mb = free_slots - claim.cpus, free_memory_mb - claim.memory_mb
            return min(spare_slots, spare_mb) >= 0 and (dispatch.cpus > spare_slots or dispatch.memory_mb > spare_mb)

        holds = [hold for hold in self._holds.values() if hold.priority > dispatch.priority and hold.expires_at > now]
        keys = [
            key
            for account in self.accounts.values()
            if now < account.answer_due_at
            for key, *_ in account.demands
            if key.urgent and (-key.rank.negated_priority, True) > (dispatch.priority, dispatch.urgent)
            if not self._count_declines(key)
        ]
        is_withheld = any(map(is_displaced, holds)) or (
            any(map(is_displaced, keys)) and self._choose_grantee(self.measure_space(now), now)[0] is not None
        )
        self._has_changed |= is_withheld
        return is_withheld

    def _deduct_holds(self, grant: Grant, priority: int) -> None:
        for job_key, hold in self._holds.items():
            if hold.priority > priority:
                long = [each for each in self._list_dispatches(job_key) if each.weight >= 1]
                grant.slots -= max(hold.cpus - sum([each.cpus for each in long]), 0)
                grant.memory_mb -= max(hold.memory_mb - sum([each.memory_mb for each in long]), 0)

    def _list_dispatches(self, job_key: int) -> list[Dispatch]:
        """Return the Dispatch of each running or queued execution of a job."""
        dispatches = map(_get_dispatch, chain(self._running, self._queue.executions))
        return [each for each in dispatches if each.partition_key.job_key == job_key]

    def count_admissible(self, dispatch: Dispatch, level: tuple[int, bool]) -> int:
        """Return how many of the entries no long execution would block."""
        grant = self._deduct_queued(self.measure_space(self._get_time()), level)
        count = grant.count_space(dispatch.cpus, dispatch.memory_mb)
        count = len(dispatch.entries) if count and dispatch.weight < 1 else count
        return min(count, self._units.count_admissible(dispatch.resources)) if dispatch.resources else count

    # Decisions

    def is_update_due(self, now: float, unreported: list[AcceptedExecution]) -> bool:
        """Return whether a scheduler needs a Grant now. The credit of unreported waits for their report."""
        if not (self._has_changed or self.check_at <= now):
            return False
        space = self.measure_space(now)
        for dispatch in map(_get_dispatch, unreported):
            space.slot_credit -= dispatch.cpus * dispatch.weight
            space.memory_credit -= dispatch.memory_mb * dispatch.weight
        if self._list_updates(space, (), now):
            return True
        self._end_update(now)
        return False

    def add_grants(self, frames: dict[str, list[FromWorker]]) -> None:
        """Add a Grant to each of frames, and a frame for each other scheduler that needs one."""
        now = self._get_time()
        for scheduler, grant in self._list_updates(self.measure_space(now), frames, now):
            account = self.accounts[scheduler]
            account.grant = replace(grant, dispatch_count=account.grant.dispatch_count)
            account.awaits_drain_time = False
            if grant.demand:
                account.answer_due_at = min(account.answer_due_at, now + GRANT_TIMEOUT_S)
            frames.setdefault(scheduler, []).append(replace(account.grant))
        self._has_changed = True
        self._end_update(now)
        if self._is_settled and not self.has_urgent_claims and len(self._service_s) <= 1:
            self.check_at = now + GRANT_TIMEOUT_S

    def _end_update(self, now: float) -> None:
        if self.check_at <= now:
            self.check_at = inf
            self._service_s = {key: each for key, each in self._service_s.items() if each > self._virtual_time_s}
            self._holds = {
                key: hold
                for key, hold in self._holds.items()
                if hold.expires_at > now or any(map(hold.is_renewed_by, self._list_dispatches(key)))
            }
            self._update_urgent_claims()
        if self.check_at == inf and (
            self._has_changed
            or self._holds
            or self._running
            or self._queue.executions
            or any(now < account.answer_due_at < inf for account in self.accounts.values())
        ):
            self.check_at = now + CHECK_INTERVAL_S
        self._has_changed = False

    def _list_updates(self, space: Grant, receivers: Collection[str], now: float) -> list[tuple[str, Grant]]:
        """Return the grants to send, given the schedulers that get a frame anyway."""
        grantee, grant, common = self._choose_grantee(space, now)
        grant.has_reservation = common.has_reservation
        others = [account for name, account in self.accounts.items() if name != grantee]
        self._is_settled = grantee is not None and not any([each.grant.is_fillable for each in others])  # noqa: C419
        updates = []
        for scheduler, account in self.accounts.items():
            known = account.grant
            if scheduler == grantee:
                assert grant.demand
                is_known = known.demand == grant.demand and known.can_admit_demand(grant.demand)
                if scheduler in receivers or not is_known:
                    updates.append((scheduler, grant))
                else:  # A message that crossed the grant has stopped the timer without answering it.
                    account.answer_due_at = min(account.answer_due_at, now + GRANT_TIMEOUT_S)
            elif (
                scheduler in receivers
                or account.awaits_drain_time
                or (self.check_at <= now and _is_outdated(known, common))
            ):
                updates.append((scheduler, common))
        return updates

    def _rank_demands(self, now: float) -> list[tuple[int, int, int, float, int, int, float, str, int]]:
        """Each element ends with the scheduler and the demand's index. Every frame needs this, so it avoids calls."""
        has_penalties = self._stalled_until or max(self._lapse_counts.values(), default=0) > 1
        service_s = {job_key: self._get_service_s(job_key) for job_key in self._service_s}
        ranked = [
            (
                self._count_declines(key) + (self._stalled_until.get(job_key, now) > now) if has_penalties else 0,
                negated_priority,
                stage,
                service_s.get(job_key, self._virtual_time_s),
                abundance,
                lead,
                account.served_at,
                name,
                index,
            )
            for name, account in self.accounts.items()
            if now < account.answer_due_at
            for negated_priority, stage, job_key, abundance, lead, index, key in account.ranks
        ]
        ranked.sort()
        return ranked

    def _choose_grantee(self, space: Grant, now: float) -> tuple[str | None, Grant, Grant]:
        """Return the scheduler whose demand is served next, if any, its Grant, and that of the other schedulers."""
        by_level: dict[tuple[int, bool], Grant] = {}
        grantee, chosen, reservation = None, space, None
        waiting_priority = -inf  # The highest of an urgent or reserving demand that does not fit.
        units = space.units  # Less those that an earlier demand is gathering.
        for *_, name, index in (ranked := self._rank_demands(now)):
            key, _, max_duration_s, reserves = self.accounts[name].demands[index]
            if chosen.demand and chosen.demand.cpus >= space.idle_slots:  # No later demand may bypass it.
                break
            if key.resources and (lacking := list_lacking(key.resources, units)):
                units = units | dict.fromkeys(lacking if reserves and grantee is None else (), 0)
                continue
            if chosen.demand and not self._may_bypass(key, chosen.demand, space):
                continue
            priority, level = -key.rank.negated_priority, (key.rank.negated_priority, not key.urgent)
            if level not in by_level:
                running = self.measure_space(now, URGENT_HORIZON_S) if key.urgent else space
                by_level[level] = self._deduct_queued(running, level)
                self._deduct_holds(by_level[level], priority)
            grant = _restrict_grant(by_level[level], reservation, key.cpus, key.memory_mb)
            # A lower priority may neither queue, nor backfill on an estimate.
            is_barred = priority < waiting_priority and (grant.idle_slots < key.cpus or grant.max_duration_s < inf)
            if grant.can_admit(key.cpus, key.memory_mb) and max_duration_s <= grant.max_duration_s and not is_barred:
                grantee, chosen = name, replace(grant, demand=key, is_exclusive=grantee is not None, units=units)
            if grantee is not None:
                continue
            is_reserving = reserves and not (reservation or grant.has_space(key.cpus, key.memory_mb))
            if is_reserving:
                reservation = self._plan_reservation(key, level, now)
                units = units | {each: units[each] - count for each, count in key.resources}
                self._reserved_since.setdefault(key.partition_key.job_key, now)
            if is_reserving or key.urgent:
                waiting_priority = max(waiting_priority, priority)
        common = self._deduct_queued(space, _LAST_LEVEL)
        if ranked:
            self._deduct_holds(common, -max([negated_priority for _, negated_priority, *_ in ranked]))
        common = _restrict_grant(common, reservation, 1, 0)
        common.units, common.has_reservation = units, reservation is not None
        is_barred = common.max_duration_s < inf or (waiting_priority > -inf and common.idle_slots < 1)
        common.is_fillable = grantee is None and common.can_admit(1, 0) and not is_barred
        return grantee, chosen, common

    def _may_bypass(self, later: DemandKey, first: DemandKey, space: Grant) -> bool:
        """Slots that are idle together go to a wide execution, because gathering them again would idle them longer."""
        return (
            first.cpus < later.cpus <= space.idle_slots
            and later.partition_key.job_key == first.partition_key.job_key
            and not first.urgent
            and self._bypass_count < MAX_BYPASS_COUNT
        )

    def _plan_reservation(self, key: DemandKey, level: tuple[int, bool], now: float) -> Reservation:
        holders = [*self._running, *islice(self._queue.executions, self._queue.count_ahead(level))]
        slots = self._slots - key.cpus - sum([each.dispatch.cpus for each in holders])
        memory_mb = self._memory_mb - key.memory_mb - sum([each.dispatch.memory_mb for each in holders])
        return plan_reservation(slots, memory_mb, holders, now)


def _get_charged_s(dispatch: Dispatch) -> float:
    return dispatch.duration_s if dispatch.duration_s < inf else dispatch.horizon_s


def _restrict_grant(grant: Grant, reservation: Reservation | None, cpus: int, memory_mb: int) -> Grant:
    """Return the part of grant with which an execution of that size does not delay reservation."""
    if reservation is None:
        return grant
    slots, spare_mb = min(grant.slots, reservation.spare_slots), min(grant.memory_mb, reservation.spare_memory_mb)
    spare = replace(grant, slots=slots, memory_mb=spare_mb)
    return spare if spare.has_space(cpus, memory_mb) else replace(grant, max_duration_s=reservation.delay_s)


def _is_outdated(known: Grant, current: Grant) -> bool:
    """Return whether a scheduler that has no demand and gets no report is worth a frame."""
    if not (known.is_fillable and current.is_fillable):
        return known.is_fillable or current.is_fillable
    return (
        known.demand is not None
        or (known.slots, known.memory_mb) != (current.slots, current.memory_mb)
        or known.units != current.units
        or known.slot_credit <= 0
        or known.idle_slots < current.idle_slots == current.slots
        or known.memory_credit <= 0 < current.memory_credit
    )
