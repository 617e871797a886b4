"""Decides when to offer a partition to a scheduler that has none, or two fewer of its job, as after a fault.

That scheduler then takes it over as after a failure.
"""

from collections import Counter, deque
from collections.abc import Collection, Mapping
from math import inf

from forerun.messages.peer import Offer
from forerun.messages.worker import PartitionKey

RATE_SAMPLE_COUNT = 5  # One sample is taken at each liveness check.
MOVE_INTERVAL_S = 4.0  # Between two moves that involve one scheduler.
OFFER_INTERVAL_S = 0.5
SPREAD_DELAY_S = 10.0  # A scheduler waits this long before an offer, and makes none if its jobs end sooner than that.


class HandoverPlanner:
    def __init__(self) -> None:
        self._remaining_counts: dict[PartitionKey, int] = {}
        self._samples: deque[tuple[float, int]] = deque(maxlen=RATE_SAMPLE_COUNT)  # (time, remaining tasks)
        self._unused_since: dict[str, float] = {}  # For the schedulers that may be offered a partition.
        self._offered_at: dict[str, float] = {}  # By scheduler.
        self._misfit_since: dict[PartitionKey, float] = {}
        self._changed_at = -inf
        self._accepted_at = -inf

    def record_progress(self, remaining_counts: dict[PartitionKey, int], now: float) -> None:
        if self._remaining_counts.keys() != remaining_counts.keys():
            self._changed_at = now
        self._remaining_counts = remaining_counts
        self._samples.append((now, sum(remaining_counts.values())))

    def accept_offer(self, now: float) -> bool:
        if now < max(self._accepted_at, self._changed_at) + MOVE_INTERVAL_S:
            return False
        self._accepted_at = now
        return True

    def select_lasting_misfits(self, offers: list[Offer], now: float) -> list[Offer]:
        """Workers that start or return reach the schedulers at slightly different times."""
        since = self._misfit_since = {
            each.partition_key: self._misfit_since.get(each.partition_key, now) for each in offers
        }
        return [each for each in offers if now >= since[each.partition_key] + MOVE_INTERVAL_S]

    def plan_move(self, peers: Mapping[str, dict[PartitionKey, int]], now: float) -> tuple[str, PartitionKey] | None:
        """Given the peers' remaining counts, return the scheduler to send an offer to, and the partition."""
        unfinished = {key: count for key, count in self._remaining_counts.items() if count > 1}
        own_counts = Counter(key.job_key for key in unfinished)
        surplus = {name: _find_surplus_jobs(own_counts, counts) for name, counts in peers.items() if counts}
        names = [name for name, counts in peers.items() if not counts or surplus[name]]
        self._unused_since = {name: self._unused_since.get(name, now) for name in names}
        last_offered_at = max(self._offered_at.values(), default=-inf)
        if len(unfinished) < 2 or now < max(self._changed_at + SPREAD_DELAY_S, last_offered_at + OFFER_INTERVAL_S):
            return None
        (sampled_at, earlier_count), (_, own_count) = self._samples[0], self._samples[-1]
        is_long = own_count * (now - sampled_at) > (earlier_count - own_count) * SPREAD_DELAY_S
        if is_long and all(sum(counts.values()) <= own_count for counts in peers.values()):
            for name, since in self._unused_since.items():
                if now >= max(since + SPREAD_DELAY_S, self._offered_at.get(name, -inf) + MOVE_INTERVAL_S):
                    self._offered_at[name] = now  # It may decline, so the next offer goes to another scheduler.
                    keys = (key for key in unfinished if key.job_key in surplus.get(name, own_counts))
                    return name, max(keys, key=unfinished.__getitem__)
        return None


def _find_surplus_jobs(own_counts: Counter[int], peer_keys: Collection[PartitionKey]) -> set[int]:
    """Return the jobs of which a move to the peer would even out both that job and the total of partitions."""
    if own_counts.total() < len(peer_keys) + 2:
        return set()
    peer_counts = Counter(key.job_key for key in peer_keys)
    return {job_key for job_key, count in own_counts.items() if count >= peer_counts[job_key] + 2}
