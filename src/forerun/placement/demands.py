"""Tells the workers which of this scheduler's executions wait for capacity (journal/slot-grants.md).

A demand goes to twice as many workers as it has executions, and to four times as many again at each tick at which it is
urgent or has not been served. It stays on a worker until a grant for it lapses, so a backlog that comes and goes
costs no messages.
"""

from dataclasses import dataclass
from itertools import chain, filterfalse, islice
from math import inf, log2
from operator import attrgetter

from forerun.messages.worker import MIN_HORIZON_S, Demand, DemandKey, Demands, Grant, PartitionKey
from forerun.placement.loads import LoadTable, WorkerLoad
from forerun.placement.outbox import WorkerOutbox
from forerun.placement.progress import JobProgress
from forerun.placement.selection import Pool, WorkerSelector
from forerun.placement.waiting import CONTINUING, NEW

MAX_DEMAND_COUNT = 32  # On one worker. The rest wait until one of these has been served.
LEAD_STEPS_PER_DOUBLING = 8
SHARE_EXPONENT = 5  # With 15% more remaining tasks, a partition gets twice the slots (journal/panel-tail.md).
# A reservation that moves loses the slots that it has gathered. Once the first answers have arrived, it moves only to a
# worker that will be free about four times sooner.
MOVE_MARGIN_DOUBLINGS = 2

_get_partition_key = attrgetter("key.partition_key")
_get_fields_without_duration = attrgetter("key", "lead", "reserves")
_get_size_key = attrgetter("partition_key", "cpus", "memory_mb")


@dataclass(slots=True)
class Backlog:
    """The executions of one demand that no grant admits."""

    count: int
    blocked_domains: frozenset[str]
    max_duration_s: float
    since: float = 0.0
    asked_count: int = 0

    def add_executions(self, count: int, blocked_domains: frozenset[str]) -> None:
        self.count += count
        self.blocked_domains &= blocked_domains


Backlogs = dict[tuple[DemandKey, Pool], Backlog]  # In this scheduler's order of preference.


class DemandTable:
    def __init__(self, loads: LoadTable, selector: WorkerSelector, progress: JobProgress, outbox: WorkerOutbox) -> None:
        self._loads = loads
        self._selector = selector
        self._progress = progress
        self._outbox = outbox
        self._backlogs: Backlogs = {}
        self._asked: dict[WorkerLoad, dict[DemandKey, int]] = {}  # With the slots that precede the worker in the pool.
        self._asked_loads: dict[DemandKey, set[WorkerLoad]] = {}  # The inverse.
        self._asked_pools: dict[DemandKey, Pool] = {}  # The one that those slots were counted in.
        self._max_durations_s: dict[DemandKey, float] = {}
        self._sent: dict[WorkerLoad, list[object]] = {}  # What mattered of the latest Demands.
        self._reservations: dict[tuple[WorkerLoad, DemandKey], None] = {}
        # By partition and size: the workers that have served it last, and those that reserve for it.
        self._preferred: dict[tuple[PartitionKey, int, int], list[WorkerLoad]] = {}
        self._served: set[DemandKey] = set()  # Since the previous tick.
        self._granting: dict[WorkerLoad, None] = {}  # Their grant has a demand, and no answer yet.
        self._outdated: dict[WorkerLoad, None] = {}

    def forget_worker(self, load: WorkerLoad) -> None:
        """The worker's connection has closed."""
        self._loads.drop_grant(load)
        self._withdraw_demands(load, list(self._asked.get(load, ())))
        for table in self._asked, self._sent, self._granting, self._outdated:
            table.pop(load, None)

    def record_grant(self, load: WorkerLoad, grant: Grant) -> None:
        self._loads.record_grant(load, grant)
        if grant.demand:
            self._granting[load] = None
        elif self._asked.get(load):
            self._outdated[load] = None

    def record_service(self, key: DemandKey, load: WorkerLoad) -> None:
        self._served.add(key)
        preferred = self._preferred.setdefault(_get_size_key(key), [])
        if load not in preferred[:2]:
            preferred[:] = [load, *preferred[: max(len(preferred) - 1, 1)]]

    def get_waited_s(self, key: DemandKey, pool: Pool, now: float) -> float:
        return now - self._backlogs[key, pool].since if (key, pool) in self._backlogs else 0.0

    def list_reserving(self, key: PartitionKey, cpus: int, memory_mb: int) -> list[WorkerLoad]:
        return [load for load, each in self._reservations if _get_size_key(each) == (key, cpus, memory_mb)]

    def send_demands(self, backlogs: Backlogs, is_tick: bool, now: float, is_unfinished: bool = False) -> None:
        """Call after filling the grants. With is_unfinished, the next step may fill more, so none of them lapses."""
        previous, self._backlogs = self._backlogs, backlogs
        indices = {key: index for index, (key, _) in enumerate(self._backlogs)}
        self._max_durations_s = {key: each.max_duration_s for (key, _), each in self._backlogs.items()}
        reserved = self._reservations
        if is_tick:
            self._reservations = {}
        for (key, pool), backlog in self._backlogs.items():
            known = previous.get((key, pool))
            backlog.since, backlog.asked_count = (known.since, known.asked_count) if known else (now, 0)
            if is_tick or backlog.asked_count < min(backlog.count, len(pool.loads)):
                is_unserved = key.urgent or key not in self._served
                count = max(backlog.count, 2 * backlog.asked_count * is_unserved)
                backlog.asked_count = min(2 * count, len(pool.loads))
                self._ask_workers(key, pool, backlog, now)
        if is_tick:
            self._served.clear()
            changed = [
                each
                for each in chain(reserved, self._reservations)
                if (each in reserved) != (each in self._reservations)
            ]
            self._outdated |= {load: None for load, _ in changed}
        granting, self._granting = self._granting, {}
        for load in granting:
            if is_unfinished and load.grant.demand and load.grant.can_admit_demand(load.grant.demand):
                self._granting[load] = None
            else:
                self._answer_grant(load, indices)
        for load in self._outdated:
            self._send_to_worker(load, indices)
        self._outdated.clear()

    def drop_ended(self) -> None:
        """Forget the demands of the partitions that this scheduler no longer owns."""
        shares = self._progress.shares
        self._preferred = {key: each for key, each in self._preferred.items() if key[0] in shares}
        for load, asked in self._asked.items():
            if ended := [key for key in asked if key.partition_key not in shares]:
                self._withdraw_demands(load, ended)
                self._outdated[load] = None
        self._asked_loads = {key: loads for key, loads in self._asked_loads.items() if loads}
        self._asked_pools = {key: pool for key, pool in self._asked_pools.items() if key in self._asked_loads}

    def _withdraw_demands(self, load: WorkerLoad, keys: list[DemandKey]) -> None:
        for key in keys:
            del self._asked[load][key]
            self._asked_loads[key].remove(load)

    def _ask_workers(self, key: DemandKey, pool: Pool, backlog: Backlog, now: float) -> None:
        size_key, blocked = _get_size_key(key), backlog.blocked_domains
        preferred = dict.fromkeys([load for load in self._preferred.get(size_key, ()) if load in pool.loads])
        ordered = chain(preferred, filterfalse(preferred.__contains__, pool.loads))
        allowed = (each for each in ordered if each.worker.site.domain not in blocked) if any(blocked) else ordered
        loads, asked_loads = list(islice(allowed, backlog.asked_count)), self._asked_loads.setdefault(key, set())
        if self._asked_pools.get(key) is not pool:  # A partition whose first workers have left must lead on the next.
            self._asked_pools[key] = pool
            for load in filter(asked_loads.__contains__, pool.loads):
                self._asked[load][key], self._outdated[load] = pool.loads[load], None
        for load in filterfalse(asked_loads.__contains__, loads):
            # A grant that admits the demand has just been declined.
            if not (load.grant.can_admit_demand(key) and self._selector.can_fill(load, key)):
                asked_loads.add(load)
                self._asked.setdefault(load, {})[key], self._outdated[load] = pool.loads[load], None
        if (key.cpus > 1 or key.memory_mb or key.resources) and pool.slot_count > len(pool.loads):
            if key.cpus > 1:
                is_new = key.rank.stage != CONTINUING and now < backlog.since + MIN_HORIZON_S
                margins = dict.fromkeys(() if is_new else preferred, MOVE_MARGIN_DOUBLINGS)
                loads.sort(key=lambda load: int(log2(1 + load.grant.drain_s)) - margins.get(load, 0))
            reserving = dict.fromkeys([load for load in loads[: backlog.count] if load.worker.size.slots > 1])
            self._reservations |= {(load, key): None for load in reserving}
            self._preferred[size_key] = list(reserving | preferred)[: len(reserving) + 2]

    def _answer_grant(self, load: WorkerLoad, indices: dict[DemandKey, int]) -> None:
        """A grant lapses if it still admits its demand."""
        asked, granted = self._asked.get(load, {}), load.grant.demand
        if granted and load.grant.can_admit_demand(granted):
            self._withdraw_demands(load, [key for key in asked if key == granted or key not in indices])
        if granted and granted not in asked:
            self._loads.drop_grant(load)
        if not load.deductions:
            self._sent.pop(load, None)  # The worker needs some answer.
        self._outdated[load] = None

    def _send_to_worker(self, load: WorkerLoad, indices: dict[DemandKey, int]) -> None:
        asked, shares = self._asked.get(load, {}), self._progress.shares
        demands = [
            Demand(
                key,
                _compute_lead(key, asked[key], load.worker.size.slots, shares[key.partition_key]),
                self._max_durations_s.get(key, inf) if load.worker.size.slots > 1 else inf,
                (load, key) in self._reservations,
            )
            for key in sorted(asked, key=lambda each: indices.get(each, inf))
        ]
        self._withdraw_demands(load, [demand.key for demand in demands[MAX_DEMAND_COUNT:]])
        del demands[MAX_DEMAND_COUNT:]
        # The order between partitions changes all the time, and only breaks the worker's ties.
        by_partition: list[object] = [*sorted(demands, key=_get_partition_key)]
        if not load.grant.has_reservation:  # So does max_duration_s, which such a worker ignores.
            by_partition = list(map(_get_fields_without_duration, by_partition))
        if by_partition != self._sent.get(load):
            self._sent[load] = by_partition
            self._outbox.queue_message(load.worker.name, Demands(demands))


def _compute_lead(key: DemandKey, preceding_slots: int, slots: int, share: float) -> int:
    """Keeps a job's partitions in step, because one that lags would run its last levels alone, in quick succession.

    A worker with slots follows preceding_slots in the partition's order. On its first worker, no share delays an audit.
    """
    if preceding_slots or key.rank.stage == NEW:
        return round(LEAD_STEPS_PER_DOUBLING * log2((preceding_slots + slots) / share**SHARE_EXPONENT))
    return 0
