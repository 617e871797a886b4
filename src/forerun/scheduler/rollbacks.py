"""Carries a rollback out to workers and other partitions, and measures it."""

from msgspec import msgpack

from forerun.lineage.attempt import Attempt
from forerun.lineage.records import PRODUCED, Lineage
from forerun.lineage.tags import contains_hub, encode_hub
from forerun.net.messages import Cancel, Cause, Contained, Message, Revoke
from forerun.scheduler.context import SchedulerContext
from forerun.scheduler.exports import Exports
from forerun.scheduler.output_table import OutputTable
from forerun.scheduler.workers import Worker
from forerun.sink.records import Counters, RollbackStats

RETAINED_ROLLBACK_COUNT = 8


class Rollbacks:
    """Safety needs only the walk over the records. The messages merely stop workers from wasting slots."""

    def __init__(
        self, lineage: Lineage, outputs: OutputTable, exports: Exports, counters: Counters, context: SchedulerContext
    ) -> None:
        self._lineage = lineage
        self._outputs = outputs
        self._exports = exports
        self._counters = counters
        self._context = context

    def supersede_attempt(self, attempt: Attempt) -> None:
        """Roll back a live attempt of this partition and everything that descends from it."""
        is_hub = self._lineage.states[attempt.node] == PRODUCED and contains_hub(attempt.hubs, encode_hub(attempt.id))
        cause = Cause(attempt.id, self._context.effects.get_wall_time(), broadcast=is_hub)
        stats = self._find_stats(cause.root)
        if is_hub:
            # Sent before the walk, which takes longer than the broadcast does.
            for worker in self._context.pool.workers.values():
                revoke = Revoke(attempt.partition_key, _convert_to_worker_clock(cause, worker))
                stats.byte_count += self._context.effects.send_to_worker(worker.name, [revoke])
                stats.message_count += 1
        self._roll_back([attempt], cause, stats)

    def supersede_remote_attempts(self, attempts: list[Attempt], cause: Cause | None = None) -> None:
        """Roll back the descendants of other partitions' attempts."""
        if attempts:
            cause = cause or Cause(attempts[0].id, self._context.effects.get_wall_time(), broadcast=False)
            self._roll_back(attempts, cause, self._find_stats(cause.root))

    def record_containment(self, contained: Contained) -> None:
        stats = self._find_stats(contained.root)
        stats.tainted_start_count += contained.tainted_start_count
        stats.containment_ms = max(stats.containment_ms, 1000 * contained.delay_s)
        _count_message(stats, contained)

    def _roll_back(self, roots: list[Attempt], cause: Cause, stats: RollbackStats) -> None:
        superseded = self._lineage.roll_back(roots)
        own = superseded if roots[0].node < self._lineage.task_count else superseded[len(roots) :]
        pool, hub = self._context.pool, encode_hub(cause.root)
        for worker, running in pool.withdraw_executions(own).items():
            uncovered = [key for key, each in running.items() if not (cause.broadcast and contains_hub(each.hubs, hub))]
            if uncovered:
                cancel = Cancel(uncovered, self._lineage.partition_key, _convert_to_worker_clock(cause, worker))
                pool.queue_message(worker, cancel)
                _count_message(stats, cancel)
        for envelope in self._exports.announce_superseded(own, cause):
            _count_message(stats, envelope)
        self._outputs.discard_outputs([attempt.node for attempt in superseded])

        stats.invalidated_count += len(superseded) - len(roots)
        self._counters.invalidated_count += len(superseded) - len(roots)
        others = [each for each in self._counters.rollbacks if each is not stats]
        # Broadcasts rank first, because most of a hub's descendants may be in other partitions.
        ranked = sorted(
            [*others, stats], key=lambda each: (each.message_count < len(pool.workers), -each.invalidated_count)
        )
        self._counters.rollbacks = ranked[:RETAINED_ROLLBACK_COUNT]

    def _find_stats(self, root: int) -> RollbackStats:
        return next((stats for stats in self._counters.rollbacks if stats.root == root), None) or RollbackStats(root)


def _convert_to_worker_clock(cause: Cause, worker: Worker) -> Cause:
    return Cause(cause.root, cause.verdict_at + worker.clock_offset_s, cause.broadcast)


def _count_message(stats: RollbackStats, message: Message) -> None:
    stats.message_count += 1
    stats.byte_count += len(msgpack.encode(message))
