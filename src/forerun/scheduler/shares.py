"""Keeps each active partition's share of its job's slots, and its position in the order of workers."""

from forerun.messages.peer import Progress
from forerun.messages.worker import PartitionKey
from forerun.partition.interfaces import Claim
from forerun.placement.progress import compute_weight
from forerun.placement.tables import PlacementTables
from forerun.scheduler.partitions import MAX_POLLED_COUNT, OwnedPartitions

_GOLDEN_RATIO = (1 + 5**0.5) / 2


class ShareUpdater:
    def __init__(self, tables: PlacementTables, partitions: OwnedPartitions, position: float) -> None:
        self._position = position  # This scheduler's, which a job with one partition uses.
        self._tables = tables
        self._partitions = partitions
        self._positions: dict[PartitionKey, float] = {}  # Shared with the selector.
        self._change_count = 0  # Since the last call of update_shares.

    def set_position(self, position: float) -> None:
        self._position = position

    def record_change(self) -> None:
        """Call after a change of the jobs or the active partitions. Each change pays for MAX_POLLED_COUNT shares."""
        self._change_count += 1
        active = self._partitions.active
        if self._change_count * MAX_POLLED_COUNT >= len(active):
            self.update_shares()
            return
        for key in sorted(active.keys() - self._positions.keys()):  # A dropped partition stays until update_shares.
            self._positions[key] = self._get_position(claim := active[key].reactor.claim)
            self._tables.progress.add_provisional_share(key, claim.job)

    def update_shares(self) -> Progress:
        partitions, self._change_count = self._partitions, 0
        reactors = [reactor for reactor, _ in partitions.active.values()]
        counts = {reactor.key: reactor.count_remaining() + 1 for reactor in reactors}
        weights = [compute_weight(each.claim.job, counts[each.key] - 1, each.task_count) for each in reactors]
        dormant_counts = {job_key: len(epochs) for job_key, epochs in partitions.dormant_epochs.items()}
        jobs = [each.job for each in partitions.assignments.jobs]
        self._tables.progress.update_shares(counts, weights, dormant_counts, jobs)
        if counts.keys() != self._positions.keys():
            self._set_positions({reactor.key: self._get_position(reactor.claim) for reactor in reactors})
        return Progress(list(counts.items()), weights, dormant_counts)

    def _set_positions(self, positions: dict[PartitionKey, float]) -> None:
        self._positions = positions
        self._tables.selector.set_positions(positions)
        self._tables.demands.drop_ended()
        if not positions:
            self._tables.loads.forget_preparations()

    def _get_position(self, claim: Claim) -> float:
        """Return an argument of order_workers. The golden ratio spaces any number of appended partitions evenly."""
        if claim.job.may_grow:
            return claim.partition * _GOLDEN_RATIO % 1
        return claim.partition / claim.job.partition_count if claim.job.partition_count > 1 else self._position
