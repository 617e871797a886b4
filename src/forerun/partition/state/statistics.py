"""A partition's counters, and the measurements of its rollbacks."""

from msgspec import msgpack
from msgspec.structs import replace

from forerun.lineage.tags import BASE_TAG_BYTES, MAX_TAG_BYTES
from forerun.messages.worker import Cancel, Cause, Contained, Message
from forerun.partition.interfaces import Fleet
from forerun.partition.state.attempts import Attempt
from forerun.sink.records import Counters, RollbackStats

MAX_LISTED_ROLLBACK_COUNT = 8
MAX_NAMED_STEP_COUNT = 32  # The counters are written with every log entry.


class Statistics:
    def __init__(self, counters: Counters) -> None:
        self._counters = counters
        self._earlier_departure_count = counters.departure_count
        self._logged_counts = counters.recomputed_count, counters.checkpointed_bytes
        self._tag_size_counts = [counters.tag_size_counts.get(size, 0) for size in range(MAX_TAG_BYTES + 1)]
        self._causes: dict[int, Cause] = {}  # By root, for the listed rollbacks of this epoch.

    def add_counts(self, **counts: int) -> None:
        """Add to the named fields of Counters."""
        for name, count in counts.items():
            setattr(self._counters, name, getattr(self._counters, name) + count)

    @property
    def has_unlogged_recovery(self) -> bool:
        """Whether a counter has grown that does so even after the partition's last commit."""
        return self._logged_counts != (self._counters.recomputed_count, self._counters.checkpointed_bytes)

    def take_logged_counters(self) -> Counters:
        self._logged_counts = self._counters.recomputed_count, self._counters.checkpointed_bytes
        return self.copy_counters()

    def record_turnover(self, fleet: Fleet) -> float:
        """Returns Counters.turnover."""
        self._counters.departure_count = self._earlier_departure_count + fleet.departure_count
        self._counters.peak_worker_count = max(self._counters.peak_worker_count, fleet.worker_count)
        return self._counters.turnover

    def count_adoption(self, adopted_count: int, result_count: int, verified_count: int) -> None:
        """Also restore what the previous owner had counted since its last entry, as far as the adopted work shows."""
        counters = self._counters
        counters.adopted_count += adopted_count
        compared_count = verified_count - counters.reused_count + counters.audit_failure_count
        counters.attempt_count = max(
            counters.attempt_count, compared_count + counters.invalidated_count + adopted_count
        )
        counters.execution_count = max(counters.execution_count, 2 * compared_count + result_count)

    def set_unreproducible_steps(self, names: list[str]) -> None:
        self._counters.unreproducible_steps = names[:MAX_NAMED_STEP_COUNT]

    def count_tags(self, attempts: list[Attempt]) -> None:
        counts = self._tag_size_counts
        for attempt in attempts:
            counts[BASE_TAG_BYTES[attempt.id.bit_length()] + len(attempt.hubs)] += 1

    def record_rollback(
        self, cause: Cause, invalidated_count: int, broadcast_sizes: list[int], messages: list[Message], now: float
    ) -> None:
        stats, causes = self._find_stats(cause.root), self._causes | {cause.root: cause}
        _count_messages(stats, [*broadcast_sizes, *(len(msgpack.encode(message)) for message in messages)])
        stats.unacknowledged_count += len(broadcast_sizes) + sum(isinstance(each, Cancel) for each in messages)
        if not cause.revoked_hubs:  # Until now, this partition could launch descendants that a worker would start.
            stats.containment_ms = max(stats.containment_ms, 1000 * (now - cause.verdict_at))
        stats.invalidated_count += invalidated_count
        self._counters.invalidated_count += invalidated_count

        def compute_rank(each: RollbackStats) -> tuple[bool, int]:
            """Broadcasts rank first, because most of a hub's descendants may be in other partitions."""
            return not (each.root in causes and causes[each.root].revoked_hubs), -each.invalidated_count

        others = [each for each in self._counters.rollbacks if each is not stats]
        self._counters.rollbacks = sorted([*others, stats], key=compute_rank)[:MAX_LISTED_ROLLBACK_COUNT]
        self._causes = {each.root: causes[each.root] for each in self._counters.rollbacks if each.root in causes}

    def record_containment(self, contained: Contained, now: float) -> None:
        if cause := self._causes.get(contained.root):
            stats = self._find_stats(contained.root)
            stats.unacknowledged_count = max(stats.unacknowledged_count - 1, 0)
            stats.tainted_start_count += contained.tainted_start_count
            # The arrival of the answer is an upper bound that needs no estimate of the worker's clock.
            stats.containment_ms = max(stats.containment_ms, 1000 * min(now - cause.verdict_at, contained.delay_s))
            _count_messages(stats, [len(msgpack.encode(contained))])

    def copy_counters(self) -> Counters:
        self._counters.tag_size_counts = {size: count for size, count in enumerate(self._tag_size_counts) if count}
        return replace(self._counters, rollbacks=list(map(replace, self._counters.rollbacks)))

    def _find_stats(self, root: int) -> RollbackStats:
        return next((stats for stats in self._counters.rollbacks if stats.root == root), None) or RollbackStats(root)


def _count_messages(stats: RollbackStats, sizes: list[int]) -> None:
    stats.message_count += len(sizes)
    stats.byte_count += sum(sizes)
