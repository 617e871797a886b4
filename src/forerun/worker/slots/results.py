"""Turns ended executions into reports, and keeps each result until the log has its attempt."""

from collections import deque
from collections.abc import Callable
from heapq import heapify, heappop, heappush
from itertools import chain, groupby, takewhile
from math import inf
from operator import attrgetter

from msgspec import Struct, msgpack

from forerun.lineage.tags import TASK_MASK
from forerun.messages.worker import AUDIT, Failure, FromWorker, InventoryEntry, PartitionKey, Report, Result
from forerun.outputs import FileSet
from forerun.worker.slots.effects import WorkerEffects
from forerun.worker.slots.execution import AcceptedExecution, Selector
from forerun.worker.slots.partitions import WorkerPartition

MAX_REPORT_DELAY_S = 0.1
# A frame and its answer cost as much CPU time as four executions. With this many queued, no slot waits for a report,
# so results and verdicts wait longer for one frame. See journal/worker-overhead.md.
LONG_QUEUE_COUNT = 16
LONG_QUEUE_REPORT_DELAY_S = 0.22
PROMPT_REPORT_WEIGHT = 0.25  # Few executions are queued behind one of this weight, so its end is reported at once.
VERDICT_DELAY_FRACTION = 0.02  # A verdict may wait this fraction of its audit delay for a frame to share.
MAX_RECENT_END_COUNT = 1024
MAX_ENDED_PARTITION_COUNT = 1024
MAX_INVENTORY_RESULT_BYTES = 64 << 20

_get_partition = attrgetter("partition")


class _BufferedResult(Struct, gc=False):
    partition: WorkerPartition
    role: int
    remote_attempts: list[int] | None
    started_at: float
    result: Result

    def build_inventory_entry(self, now: float, is_due: bool) -> InventoryEntry:
        result = self.result
        return InventoryEntry(
            result.execution,
            result.attempt_id,
            result.hubs,
            self.role,
            self.remote_attempts,
            result.input_digest,
            age_s=now - self.started_at,
            output=result.output if is_due else None,
            command=result.command if is_due else None,
            duration_s=result.duration_s,
        )


class ResultTable:
    """Works in batches, so that a slot starts its next execution first and the reporting code runs on warm caches."""

    def __init__(self, effects: WorkerEffects, add_grants: Callable[[dict[str, list[FromWorker]]], None]) -> None:
        """add_grants completes the frames of each flush, which it gets by scheduler."""
        self.ended: list[AcceptedExecution] = []
        self.flush_at = inf
        self._effects = effects
        self._add_grants = add_grants
        self._buffered: dict[int, _BufferedResult] = {}  # By execution id.
        # Heap of the audit results that wait out their delay: (due time, execution id, latest send time, result).
        self._delayed: list[tuple[float, int, float, _BufferedResult]] = []
        self._urgent_due_times: list[float] = []  # Heap, for the urgent ones of those.
        self._reports: dict[WorkerPartition, Report] = {}
        self._messages: dict[str, list[FromWorker]] = {}  # By scheduler.
        self._unreported_counts: dict[WorkerPartition, int] = {}  # Executions that ended without a connected owner.
        self._successes: dict[PartitionKey, set[tuple[int, bytes]]] = {}  # Inventory.successes, the oldest first.
        # (ended_at, started_at, the arguments of a Selector)
        self._recent_ends: deque[tuple[float, float, WorkerPartition, int, bytes]] = deque(maxlen=MAX_RECENT_END_COUNT)

    def has_unreported(self, scheduler: str) -> bool:
        partitions = chain(
            self._reports, (each.partition for each in self.ended), (item[3].partition for item in self._delayed)
        )
        return any(partition.owner == scheduler for partition in partitions)

    def add_ended(self, execution: AcceptedExecution, queued_count: int) -> None:
        dispatch = execution.dispatch
        if dispatch.urgent or dispatch.duration_s >= PROMPT_REPORT_WEIGHT * dispatch.horizon_s:
            self.flush_at = -inf
        elif not self.ended and self.flush_at != -inf:
            if queued_count < LONG_QUEUE_COUNT:
                self.flush_at = min(self.flush_at, execution.ended_at + MAX_REPORT_DELAY_S)
            else:
                self.flush_at = min([execution.ended_at + LONG_QUEUE_REPORT_DELAY_S, *self._urgent_due_times[:1]])
        self.ended.append(execution)

    def add_returned(self, partition: WorkerPartition, execution: int) -> None:
        self._get_report(partition).returned.append(execution)
        self.flush_at = -inf

    def add_message(self, scheduler: str, message: FromWorker) -> None:
        self._messages.setdefault(scheduler, []).append(message)
        self.flush_at = -inf

    def drop_messages(self, scheduler: str) -> None:
        self._messages.pop(scheduler, None)

    def discard_results(self, executions: list[int]) -> None:
        buffered = self._buffered
        for execution in executions:
            buffered.pop(execution, None)

    def drop_delayed(self, is_selected: Selector) -> None:
        kept = []
        for item in self._delayed:
            partition, result = item[3].partition, item[3].result
            # A result with files is still reported, because only that tells the scheduler to drop their holds.
            if isinstance(result.output, FileSet) or not is_selected(partition, result.execution, result.hubs):
                kept.append(item)
        heapify(kept)
        self._delayed, self.flush_at = kept, -inf

    def drop_partition(self, partition: WorkerPartition) -> list[Result]:
        """Returns the results that were never reported."""
        self.flush_reports()
        self._record_successes(partition)
        unreported = [each.result for *_, each in self._delayed if each.partition is partition]
        self._delayed = sorted(item for item in self._delayed if item[3].partition is not partition)
        self._buffered = {key: each for key, each in self._buffered.items() if each.partition is not partition}
        self._unreported_counts.pop(partition, None)
        self.flush_at = -inf
        return unreported

    def _record_successes(self, partition: WorkerPartition) -> None:
        """A cancelled job takes no further log entry, so its log may lack the latest results."""
        successes = {
            (each.result.attempt_id & TASK_MASK, each.result.input_digest)
            for each in chain(self._buffered.values(), (item[3] for item in self._delayed))
            if each.partition is partition and each.result.command
        }
        if successes:
            self._successes[partition.key] = successes | self._successes.pop(partition.key, set())
        if len(self._successes) > MAX_ENDED_PARTITION_COUNT:
            del self._successes[next(iter(self._successes))]

    def list_successes(self, key: PartitionKey) -> list[tuple[int, bytes]]:
        return sorted(self._successes.get(key, ()))

    def take_inventory(self, partition: WorkerPartition, now: float) -> tuple[list[InventoryEntry], int]:
        """Return the partition's results, and Inventory.started_count. Call flush_reports first.

        The newest results beyond MAX_INVENTORY_RESULT_BYTES are discarded, so their executions are repeated.
        """
        due, byte_count = [], 0
        for buffered in [each for each in self._buffered.values() if each.partition is partition]:
            entry = buffered.build_inventory_entry(now, True)
            byte_count += len(msgpack.encode(entry))
            if byte_count <= MAX_INVENTORY_RESULT_BYTES:
                due.append(entry)
            else:
                del self._buffered[entry.execution]
        delayed = [each.build_inventory_entry(now, False) for *_, each in self._delayed if each.partition is partition]
        return due + delayed, self._unreported_counts.pop(partition, 0)

    def count_starts(self, is_selected: Selector, since: float) -> int:
        """Count the selected executions that started at since or later and have ended."""
        recent = takewhile(lambda end: end[0] >= since, reversed(self._recent_ends))
        reported_count = sum(end[1] >= since and is_selected(*end[2:]) for end in recent)
        return reported_count + sum(each.started_at >= since and each.matches(is_selected) for each in self.ended)

    def flush_reports(self) -> None:
        now = self._report_ended()
        delayed = self._delayed
        while delayed and delayed[0][0] <= now:
            _, execution, _, buffered = heappop(delayed)
            self._buffered[execution] = buffered
            self._get_report(buffered.partition).results.append(buffered.result)
        while self._urgent_due_times and self._urgent_due_times[0] <= now:
            heappop(self._urgent_due_times)
        self.flush_at = min([delayed[0][2], *self._urgent_due_times[:1]]) if delayed else inf
        frames, self._messages = self._messages, {}
        for partition, report in self._reports.items():
            if partition.owner is None:
                self._unreported_counts[partition] = self._unreported_counts.get(partition, 0) + report.started_count
            else:
                report.transferred_bytes = self._effects.take_transferred_bytes(partition.key)
                report.disk_usage = self._effects.get_disk_usage()
                frames.setdefault(partition.owner, []).append(report)
        self._reports.clear()
        self._add_grants(frames)
        for scheduler, messages in frames.items():
            self._effects.send_to_scheduler(scheduler, messages)

    def _get_report(self, partition: WorkerPartition) -> Report:
        return self._reports.get(partition) or self._reports.setdefault(partition, Report(partition.key))

    def _report_ended(self) -> float:
        """Returns the time afterwards."""
        started_at = self._effects.get_time()
        for execution in self.ended:
            if not (execution.outcome or execution.is_dropped):
                execution.compute_inline_result()
        now = self._effects.get_time()
        mean_hashing_s = (now - started_at) / (len(self.ended) or 1)
        for partition, executions in groupby(self.ended, _get_partition):
            report = self._get_report(partition)
            for execution in executions:
                report.started_count += 1
                ended_at, started_at, outcome = execution.ended_at, execution.started_at, execution.outcome
                self._recent_ends.append((ended_at, started_at, partition, execution.id, execution.entry.hubs))
                if type(outcome) is Result:
                    report.ended_count += 1
                    outcome.duration_s = ended_at - started_at + mean_hashing_s
                    report.busy_s += outcome.duration_s
                    self._add_result(report, execution, outcome)
                elif type(outcome) is Failure:
                    report.failures.append(outcome)
        self.ended.clear()
        return now

    def _add_result(self, report: Report, execution: AcceptedExecution, result: Result) -> None:
        role, remote_attempts = execution.dispatch.role, execution.entry.remote_attempts
        buffered = _BufferedResult(execution.partition, role, remote_attempts, execution.started_at, result)
        if role == AUDIT and (delay_s := execution.spec.audit_delay_ms / 1000):
            slack_s = min(VERDICT_DELAY_FRACTION * delay_s, MAX_REPORT_DELAY_S)
            due_at = execution.ended_at + delay_s
            heappush(self._delayed, (due_at, execution.id, due_at + slack_s, buffered))
            report.delayed.append(execution.id)
            if execution.dispatch.urgent:
                heappush(self._urgent_due_times, due_at)
        else:
            report.results.append(result)
            if role <= AUDIT:
                self._buffered[execution.id] = buffered
