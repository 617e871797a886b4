"""A job's report, merged from the sink's summaries and the schedulers' live status. See docs/results.md."""

import zlib
from collections import Counter, defaultdict
from collections.abc import Sequence

import numpy as np
from msgspec import Struct

from forerun.client.status.notices import Notice, rank_node_name
from forerun.job.format.manifest import OPEN_GROUP_BIT
from forerun.messages.status import PartitionStatus, SchedulerStatus
from forerun.monitoring.history import Point, build_point, select_counters, select_live_partitions
from forerun.sink.records import Action, Counters, JobRecord, JobState, PartitionSummary, RollbackStats
from forerun.text import remove_terminal_codes


class TagBytes(Struct, frozen=True):
    p50: int
    p99: int
    max: int


class Rollback(Struct, frozen=True):
    invalidated_count: int
    message_count: int
    byte_count: int
    tainted_start_count: int
    containment_ms: float  # Only a lower bound unless unacknowledged_count is 0.
    unacknowledged_count: int = 0


class Failure(Struct, frozen=True):
    """The diagnosis of a task that exhausted its retries on verified inputs."""

    id: str
    attempt: int
    worker: str
    message: str
    group: str | None
    failed_at: float
    cause: str  # Equal for failures whose messages differ only in names and numbers.
    step: str


class FailureCause(Struct, frozen=True):
    cause: str
    task_count: int
    steps: dict[str, int]  # The failed tasks of the most frequent steps.


class Distribution(Struct, frozen=True):
    p50: float
    p99: float
    max: float


class StepSummary(Struct, frozen=True):
    """What the primary executions of a step's committed commands used."""

    step: str
    task_count: int
    largest_task: str  # The id of the task with the highest peak_memory_mb.
    cpus: int  # The highest declared value, like memory_mb.
    memory_mb: int | None
    duration_s: Distribution
    cpu_s: Distribution
    peak_memory_mb: Distribution


class Report(Struct, kw_only=True):
    job_id: str
    name: str
    state: JobState
    is_open: bool = False  # The counts and remaining_s cover the appends so far.
    is_idle: bool = False  # It is open and running, and nothing of it can run before an append or a retry.
    append_count: int = 0
    has_expired_files: bool = False  # `delete --files-only` has left only the ledger.
    speculation: bool
    priority: int
    task_count: int
    committed_count: int
    verified_count: int  # Not committed yet, and therefore no results.
    failed_count: int
    blocked_count: int
    skipped_count: int = 0  # Of the committed tasks.
    committed_percent: int  # Rounded down.
    remaining_s: float | None = None  # None if the job has ended, or if no estimate is possible.
    is_remaining_uncertain: bool = False  # remaining_s includes steps that have never run, or an overdue task.
    group_count: int | None  # This and the next are None if the job's partitions do not count its groups.
    released_group_count: int | None
    # The next four come from the schedulers that answered, and are 0 once the job has ended.
    ready_count: int
    throttled_count: int
    running_count: int
    unverified_count: int
    submitter: str | None = None  # None for a job of a release that did not record it.
    actions: list[Action] = []  # Oldest first.
    submitted_at: float
    submit_s: float
    makespan_s: float
    execution_count: int
    attempt_count: int
    audit_failure_count: int
    invalidated_count: int
    stale_result_count: int
    recomputed_count: int
    revoked_count: int = 0
    cut_bytes: int = 0
    checkpointed_bytes: int = 0
    departure_count: int = 0
    awaited_workers: list[str] = []  # Absent, and the only holders of outputs that tasks need.
    adopted_count: int
    reused_count: int
    transferred_bytes: int
    input_mismatch_count: int
    tag_bytes: TagBytes
    largest_rollback: Rollback
    unreproducible_steps: list[str] = []  # Their audits pass only by chance.
    disagreeing_steps: list[str] = []  # Of a running job: several of their audits have failed, and none has passed.
    wait_reasons: list[str] = []
    failures: list[Failure] = []
    failure_causes: list[FailureCause] = []  # The most frequent first.
    incidents: list[Notice] = []
    dropped_incident_count: int = 0
    timeline: list[Point] = []
    skipped_groups: list[str] = []  # Sorted. Each has a committed task that is skipped.
    omitted_inputs: dict[str, list[str]] = {}  # Committed task -> the failed inputs that it ran without.
    steps: list[StepSummary] | None = None  # None if they were not read.


def build_report(
    job: JobRecord, summaries: Sequence[PartitionSummary], schedulers: Sequence[SchedulerStatus]
) -> Report:
    """Merge summaries with the status of the schedulers that answered. Only the sink decides what is committed."""
    live = select_live_partitions(job, schedulers)
    counters, point = select_counters(summaries, live), build_point(summaries, live, 0)
    load_errors = sorted(
        {f"Cannot load the job: {each.load_errors[job.key]}." for each in schedulers if job.key in each.load_errors}
    )
    last_commit_at = max((summary.committed_at for summary in summaries), default=0.0)
    awaited_workers = sorted({name for each in live.values() for name in each.awaited_workers}, key=rank_node_name)
    return Report(
        job_id=job.id,
        name=job.name,
        state=job.state,
        is_open=job.is_open,
        is_idle=job.is_open and job.state == "running" and all(summary.settled for summary in summaries),
        append_count=job.append_count,
        speculation=job.speculation,
        priority=job.priority,
        task_count=job.task_count,
        committed_count=point.committed_count,
        verified_count=point.verified_count,
        committed_percent=100 * point.committed_count // max(job.task_count, 1),
        group_count=job.group_count,
        released_group_count=None if job.group_count is None else count_released_groups(summaries, job),
        failed_count=sum(summary.failed_count for summary in summaries),
        blocked_count=sum(summary.blocked_count for summary in summaries),
        ready_count=sum(status.ready_count for status in live.values()),
        throttled_count=sum(status.throttled_count for status in live.values()),
        running_count=point.running_count,
        unverified_count=point.unverified_count,
        has_expired_files=job.has_expired_files,
        submitter=job.submitter,
        actions=list(job.actions),
        submitted_at=job.submitted_at,
        submit_s=job.submit_s,
        makespan_s=max(0.0, last_commit_at - job.submitted_at),
        execution_count=sum(part.execution_count for part in counters),
        attempt_count=point.attempt_count,
        audit_failure_count=sum(part.audit_failure_count for part in counters),
        invalidated_count=point.invalidated_count,
        stale_result_count=sum(part.stale_result_count for part in counters),
        recomputed_count=sum(part.recomputed_count for part in counters),
        revoked_count=sum(part.revoked_count for part in counters),
        cut_bytes=sum(part.cut_bytes for part in counters),
        checkpointed_bytes=sum(part.checkpointed_bytes for part in counters),
        departure_count=max((part.departure_count for part in counters), default=0),
        awaited_workers=awaited_workers,
        adopted_count=sum(part.adopted_count for part in counters),
        skipped_count=sum(summary.counters.skipped_count for summary in summaries),
        reused_count=sum(summary.counters.reused_count for summary in summaries),
        transferred_bytes=sum(part.transferred_bytes for part in counters),
        input_mismatch_count=sum(part.input_mismatch_count for part in counters),
        unreproducible_steps=sorted({name for part in counters for name in part.unreproducible_steps}),
        disagreeing_steps=sorted({name for each in live.values() for name in each.disagreeing_steps}),
        tag_bytes=summarize_tag_sizes(counters),
        largest_rollback=max(
            merge_rollbacks(counters).values(),
            key=lambda rollback: rollback.invalidated_count,
            default=Rollback(0, 0, 0, 0, 0.0),
        ),
        wait_reasons=_list_wait_reasons(summaries, live, schedulers) + load_errors if job.state == "running" else [],
    )


def count_released_groups(summaries: Sequence[PartitionSummary], job: JobRecord | None = None) -> int:
    """partition/commit/groups.py describes shared_groups."""
    count = sum(summary.released_group_count for summary in summaries)
    if rows := [np.frombuffer(zlib.decompress(each.shared_groups), "<u2") for each in summaries if each.shared_groups]:
        if job and job.shared_groups:
            partition_counts = np.frombuffer(zlib.decompress(job.shared_groups), "<u2")
            partition_counts = partition_counts if job.is_open else partition_counts % OPEN_GROUP_BIT
        else:
            partition_counts = np.max(rows, axis=0)
        committed_counts = np.bincount(np.concatenate(list(map(np.flatnonzero, rows))), minlength=len(partition_counts))
        count += int(((committed_counts == partition_counts) & (partition_counts > 0)).sum())
    return count


def _list_wait_reasons(
    summaries: Sequence[PartitionSummary], live: dict[int, PartitionStatus], schedulers: Sequence[SchedulerStatus]
) -> list[str]:
    unsettled = [partition for partition, summary in enumerate(summaries) if not summary.settled]
    reasons = [reason for partition in unsettled if partition in live for reason in live[partition].wait_reasons]
    if unowned := [str(partition) for partition in unsettled if partition not in live]:
        if schedulers and not live and (worker_count := max(each.worker_count for each in schedulers)) < 2:
            reasons.insert(0, f"The job waits for workers in two failure domains; the cluster has {worker_count}.")
        else:
            reasons.insert(0, f"No scheduler that answers has loaded partition {', '.join(unowned)}.")
    return list(dict.fromkeys(map(remove_terminal_codes, reasons)))


def merge_rollbacks(counters: Sequence[Counters]) -> dict[int, Rollback]:
    """Add up the partitions' shares of each rollback. The key is the attempt id of its root."""
    shares_by_root: defaultdict[int, list[RollbackStats]] = defaultdict(list)
    for part in counters:
        for share in part.rollbacks:
            shares_by_root[share.root].append(share)
    return {
        root: Rollback(
            invalidated_count=sum(share.invalidated_count for share in shares),
            message_count=sum(share.message_count for share in shares),
            byte_count=sum(share.byte_count for share in shares),
            tainted_start_count=sum(share.tainted_start_count for share in shares),
            containment_ms=max(share.containment_ms for share in shares),
            unacknowledged_count=sum(share.unacknowledged_count for share in shares),
        )
        for root, shares in shares_by_root.items()
    }


def summarize_tag_sizes(counters: Sequence[Counters]) -> TagBytes:
    histogram: Counter[int] = Counter()
    for part in counters:
        histogram.update(part.tag_size_counts)
    return TagBytes(*(_find_percentile(+histogram, percent) for percent in (50, 99, 100)))


def _find_percentile(histogram: Counter[int], percent: int) -> int:
    """Return the nearest-rank percentile, or 0 if histogram is empty."""
    remaining = histogram.total() * percent
    for value in sorted(histogram):
        remaining -= 100 * histogram[value]
        if remaining <= 0:
            return value
    return 0
