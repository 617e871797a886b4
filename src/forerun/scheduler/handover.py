"""Decides when to offer a partition to another scheduler, which then takes it over as after a failure.

Each scheduler gossips its utilization and the time that it spends per task. With its remaining tasks, those give the
time that it still needs. A move must shorten the longer of the two schedulers' times, including the takeover's own.
"""

from collections import deque
from math import inf
from typing import NamedTuple

from forerun.messages.peer import Demand
from forerun.messages.worker import PartitionKey

UTILIZATION_SAMPLE_COUNT = 5  # One sample is taken at each liveness check.
COST_SAMPLE_COUNT = 16  # The time per task is too noisy over a shorter window.
MIN_SAMPLED_TASKS = 200
OVERLOAD_UTILIZATION = 0.8
# A busy scheduler handles larger batches, so it limits the job only if its slots idle despite a backlog.
MAX_OVERLOAD_SLOT_UTILIZATION = 0.7
MIN_OVERLOAD_S = 1.5  # Longer than the utilization's window, so that one burst of work moves nothing.
MIN_GAIN_S = 2.0
MIN_GAIN_FRACTION = 0.2
TAKEOVER_DURATION_S = 2.0  # To load a large partition and adopt its results.
MOVE_INTERVAL_S = 4.0  # Between two moves that involve one scheduler, so that each is measured before the next.
OFFER_INTERVAL_S = 0.5
# A scheduler that is not overloaded still gives a partition to one that has none, so that less fails at once. It waits
# this long first, and does so only if the job has longer than that to run.
SPREAD_DELAY_S = 10.0


class SchedulerLoad(NamedTuple):
    utilization: float = 0.0
    task_cost_s: float = 0.0  # 0 if unknown.


class _Sample(NamedTuple):
    taken_at: float
    busy_s: float
    slot_busy_s: float
    produced_count: int


class HandoverPlanner:
    def __init__(self, name: str) -> None:
        self.load = SchedulerLoad()
        self._name = name
        self._remaining_counts: dict[PartitionKey, int] = {}
        self._produced_count = 0
        self._samples: deque[_Sample] = deque(maxlen=COST_SAMPLE_COUNT)
        self._overloaded_since = inf
        self._task_rate = 0.0
        self._unused_since: dict[str, float] = {}  # For the schedulers without a partition.
        self._offered_at: dict[str, float] = {}  # By scheduler.
        self._changed_at = -inf
        self._accepted_at = -inf

    def record_progress(
        self,
        remaining_counts: dict[PartitionKey, int],
        busy_s: float,
        slot_busy_s: float,
        has_backlog: bool,
        now: float,
    ) -> None:
        previous, self._remaining_counts = self._remaining_counts, remaining_counts
        if previous.keys() != remaining_counts.keys():
            self._changed_at = now
        self._produced_count += sum(max(previous.get(key, 0) - count, 0) for key, count in remaining_counts.items())
        self._samples.append(_Sample(now, busy_s, slot_busy_s, self._produced_count))
        first_index = max(len(self._samples) - UTILIZATION_SAMPLE_COUNT, 0)
        started_at, started_busy_s, started_slot_busy_s, started_count = self._samples[first_index]
        if now > started_at:
            self.load = SchedulerLoad((busy_s - started_busy_s) / (now - started_at), self._estimate_task_cost_s())
            self._task_rate = (self._produced_count - started_count) / (now - started_at)
            has_idle_slots = slot_busy_s - started_slot_busy_s < MAX_OVERLOAD_SLOT_UTILIZATION * (now - started_at)
            is_overloaded = self.load.utilization >= OVERLOAD_UTILIZATION and has_idle_slots and has_backlog
            self._overloaded_since = min(self._overloaded_since, now) if is_overloaded else inf

    def accept_offer(self, now: float) -> bool:
        if now < max(self._accepted_at, self._changed_at) + MOVE_INTERVAL_S:
            return False
        self._accepted_at = now
        return True

    def plan_move(self, demands: dict[str, Demand], now: float) -> tuple[str, PartitionKey] | None:
        """Return the scheduler to send an offer to, and the partition."""
        peers = {name: demand for name, demand in demands.items() if name != self._name}
        unused = (name for name, demand in peers.items() if not demand.remaining_counts)
        self._unused_since = {name: self._unused_since.get(name, now) for name in unused}
        last_offered_at = max(self._offered_at.values(), default=-inf)
        if now < max(self._changed_at + MOVE_INTERVAL_S, last_offered_at + OFFER_INTERVAL_S):
            return None
        # An offer may have been declined, so the next one goes to another scheduler.
        peers = {
            name: each for name, each in peers.items() if now >= self._offered_at.get(name, -inf) + MOVE_INTERVAL_S
        }
        is_overloaded = now >= self._overloaded_since + MIN_OVERLOAD_S
        move = self._plan_load_shedding(peers) if is_overloaded else self._plan_spread(peers, now)
        if move:
            self._offered_at[move[0]] = now
        return move

    def _estimate_task_cost_s(self) -> float:
        first, last = self._samples[0], self._samples[-1]
        task_count = last.produced_count - first.produced_count
        return (last.busy_s - first.busy_s) / task_count if task_count >= MIN_SAMPLED_TASKS else self.load.task_cost_s

    def _plan_load_shedding(self, peers: dict[str, Demand]) -> tuple[str, PartitionKey] | None:
        own_cost_s, own_count = self.load.task_cost_s, sum(self._remaining_counts.values())
        best_s = own_count * own_cost_s - max(MIN_GAIN_S, MIN_GAIN_FRACTION * own_count * own_cost_s)
        best_move = None
        for name, demand in peers.items():
            # Fixed costs inflate the figure of a scheduler that has time to spare.
            is_measured = demand.task_cost_s and demand.utilization >= OVERLOAD_UTILIZATION
            cost_s = demand.task_cost_s if is_measured else min(demand.task_cost_s or inf, own_cost_s)
            peer_count = sum(demand.remaining_counts.values())
            for key, count in self._remaining_counts.items():
                duration_s = max((own_count - count) * own_cost_s, (peer_count + count) * cost_s + TAKEOVER_DURATION_S)
                if duration_s < best_s:
                    best_s, best_move = duration_s, (name, key)
        return best_move

    def _plan_spread(self, peers: dict[str, Demand], now: float) -> tuple[str, PartitionKey] | None:
        unfinished = {key: count for key, count in self._remaining_counts.items() if count}
        own_count = sum(self._remaining_counts.values()) + len(self._remaining_counts)
        is_largest = all(sum(demand.remaining_counts.values()) <= own_count for demand in peers.values())
        is_long = now >= self._changed_at + SPREAD_DELAY_S and own_count > self._task_rate * SPREAD_DELAY_S
        if len(unfinished) > 1 and is_largest and is_long:
            for name in peers:
                if now >= self._unused_since.get(name, inf) + SPREAD_DELAY_S:
                    return name, max(unfinished, key=unfinished.__getitem__)
        return None
