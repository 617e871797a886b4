"""Answers read-only questions about one partition."""

from collections.abc import Iterator
from itertools import chain, islice

import numpy as np

from forerun.lineage import tasks as states
from forerun.lineage.tags import ATTEMPTS_PER_EPOCH
from forerun.messages.status import LevelCounts, PartitionStatus, TaskExplanation, TaskState
from forerun.partition.commit.groups import encode_task_bitmap
from forerun.partition.components import Components
from forerun.partition.edges.imports import SubscriptionState
from forerun.partition.forecast import EXECUTIONS_PER_TASK
from forerun.partition.reactor import PartitionReactor
from forerun.partition.state.attempts import Attempt, Requirements
from forerun.partition.state.outputs import BlobOutput

SLOW_COMMIT_S = 1.0
MAX_SUMMARY_AGE_S = 10.0  # A client or a store merges a status with summaries that it has read up to this long before.
MAX_LEVEL_BINS = 32  # Keeps the cost of a reply independent of the graph's depth.
MAX_LISTED_STALLS = 3
STATE_NAMES: dict[int, TaskState] = {
    states.RUNNING: "running",
    states.PRODUCED: "unaudited",
    states.AUDITED: "audited",
    states.VERIFIED: "verified",
    states.COMMITTED: "committed",
    states.SUPERSEDED: "waiting",
    states.FAILED: "failed",
    states.BLOCKED: "blocked",
}


def build_partition_status(
    reactor: PartitionReactor,
    long_running: set[Attempt],
    short_count: int,
    placement_reasons: list[str],
    level_count: int,
    now: float,
) -> PartitionStatus:
    """long_running has the partition's attempts of which a worker lists an execution. short_count estimates others."""
    parts = reactor.parts
    long_count = sum(parts.tasks.states[attempt.vertex] == states.RUNNING for attempt in long_running)
    running_count = min(long_count + short_count, parts.tasks.running_count)
    return PartitionStatus(
        job_key=reactor.key.job_key,
        partition=reactor.key.partition,
        epoch=reactor.claim.ownership.epoch,
        ready_count=parts.queue.ready_count + parts.tasks.running_count - running_count,
        throttled_count=parts.queue.count_throttled(),
        running_count=running_count,
        unverified_count=parts.tasks.live_count - parts.tasks.running_count,
        committed_count=parts.commits.committed_count,
        verified_count=parts.commits.count_verified(),
        counters=parts.statistics.copy_counters(),
        wait_reasons=[*placement_reasons, *_list_wait_reasons(parts, now)],
        levels=_count_levels(parts, level_count) if level_count else None,
        disagreeing_steps=parts.attribution.list_disagreeing_steps(),
    )


def is_summary_final(reactor: PartitionReactor, now: float) -> bool:
    """Return whether the partition is a committed part of an open job, whose status adds nothing to its summary."""
    commits = reactor.parts.commits
    is_committed = commits.committed_count == reactor.task_count and not commits.in_flight
    return is_committed and reactor.claim.job.may_grow and now > commits.appended_at + MAX_SUMMARY_AGE_S


def _count_levels(parts: Components, level_count: int) -> LevelCounts:
    task_states = np.frombuffer(parts.tasks.states, np.uint8, parts.tasks.task_count)
    state_count = states.BLOCKED + 1
    levels_per_bin = -(-level_count // MAX_LEVEL_BINS)
    bin_count = -(-level_count // levels_per_bin)
    bins = parts.levels.astype(np.int32).clip(max=level_count - 1) // levels_per_bin
    counts = np.bincount(bins * state_count + task_states, minlength=bin_count * state_count)
    by_state = counts.reshape(-1, state_count).T
    return LevelCounts(
        level_count=level_count,
        levels_per_bin=levels_per_bin,
        total=by_state.sum(axis=0).tolist(),
        launched=by_state[states.RUNNING].tolist(),
        unverified=by_state[states.PRODUCED : states.VERIFIED].sum(axis=0).tolist(),
        verified=by_state[states.VERIFIED].tolist(),
        committed=by_state[states.COMMITTED].tolist(),
        blocked=by_state[[states.FAILED, states.BLOCKED]].sum(axis=0).tolist(),
    )


def _list_wait_reasons(parts: Components, now: float) -> Iterator[str]:
    """The sentences hold no counts of the partition, so that a client can merge equal ones."""
    yield from islice(parts.failures.describe_stalls(), MAX_LISTED_STALLS)
    if bucket_error := parts.copier.get_bucket_error():
        yield f"Commits wait for the bucket: {bucket_error}"
    elif parts.commits.in_flight and now - parts.commits.appended_at > SLOW_COMMIT_S:
        yield "A commit waits for a majority of stores."
    if parts.recovery.absent.awaited:
        yield "Tasks wait for outputs that only absent nodes hold, until that has cost as much as redoing them."
    elif parts.recovery.missing:
        yield "Tasks wait for lost outputs to return or be recomputed."
    awaited = (key for key, each in parts.imports.subscriptions.items() if each.state != SubscriptionState.SYNCHRONIZED)
    for partition in islice(awaited, MAX_LISTED_STALLS):
        yield f"Tasks wait for a snapshot from partition {partition}."
    if parts.copier.is_short_of_space():
        yield "Commits wait for space on the stores. They continue once space is added or other jobs are deleted."
    elif parts.copier.requested:
        yield f"Verified outputs are being copied to the {'bucket' if parts.copier.has_bucket else 'stores'}."
    if parts.tasks.live_count and not parts.tasks.running_count:
        yield "Results wait for audits."


def explain_task(reactor: PartitionReactor, task: int, attempt_budget: int) -> TaskExplanation | None:
    """Return None if the task belongs to another partition."""
    parts, tasks = reactor.parts, reactor.parts.tasks
    vertex = task - tasks.first_task
    if not 0 <= vertex < tasks.task_count:
        return None
    attempt, history = parts.attempts.live.get(vertex), parts.attempts.histories.get(vertex)
    tag = [*([vertex] if attempt else []), *islice(tasks.walk_tag(vertex), attempt_budget)]
    attempt_number, verified = tasks.attempt_numbers[vertex], parts.attempts.verified.get(vertex)
    return TaskExplanation(
        task=task,
        state=_get_task_state(parts, vertex),
        attempt=attempt_number if attempt_number % ATTEMPTS_PER_EPOCH else 0,
        worker=verified.worker.worker if verified and verified.worker else None,
        auditor=verified.auditor.worker if verified and verified.auditor else None,
        history=[*(history.notes if history else ()), *parts.tools.void_notes.get(vertex, ())],
        tag=[
            (tasks.get_task(each), tasks.attempt_numbers[each], tasks.states[each] == states.AUDITED)
            for each in tag
            if each < tasks.task_count
        ],
        remote_inputs=[tasks.get_task(each) for each in tag if each >= tasks.task_count],
    )


def count_ready_tasks(reactor: PartitionReactor) -> dict[Requirements, int]:
    counts = reactor.parts.queue.buckets.count_by_example() if reactor.count_launchable() else {}
    return {reactor.parts.attempts.build_requirements(vertex): count for vertex, count in counts.items()}


def has_started_work(reactor: PartitionReactor) -> bool:
    """Return whether a task that has yet to settle waits for anything but the output of another task."""
    tasks = reactor.parts.tasks
    own_states = np.frombuffer(tasks.states, np.uint8, tasks.task_count)
    has_inputs = np.frombuffer(tasks.missing_counts, np.int32, tasks.task_count) == 0
    return not reactor.is_settled and bool((has_inputs & (own_states < states.COMMITTED)).any())


def find_live_attempt(reactor: PartitionReactor, task: int) -> Attempt | None:
    return reactor.parts.attempts.live.get(task - reactor.parts.tasks.first_task)


def read_task_id(reactor: PartitionReactor, attempt: Attempt) -> str:
    return reactor.parts.specs.read_task_id(attempt.vertex)


def is_short_of_store_space(reactor: PartitionReactor) -> bool:
    return reactor.parts.copier.is_short_of_space()


def list_awaited_blobs(reactor: PartitionReactor, max_count: int) -> list[BlobOutput]:
    """Return outputs that tasks need and only absent workers hold, also while they are being recomputed."""
    parts = reactor.parts
    vertices = chain(
        parts.recovery.absent.awaited, filter(parts.recovery.missing.__contains__, parts.attempts.auxiliary)
    )
    return list(filter(None, map(parts.outputs.find_blob, islice(vertices, max_count))))


def encode_committed_bitmap(reactor: PartitionReactor, includes_verified: bool) -> bytes:
    return encode_task_bitmap(reactor.parts.tasks, [states.COMMITTED, *[states.VERIFIED] * includes_verified])


def get_return_deadline(reactor: PartitionReactor) -> float:
    """Return the time until which the absent holders of outputs that are being recomputed are still expected."""
    return reactor.parts.recovery.absent.return_deadline


def estimate_verified_work_s(reactor: PartitionReactor) -> float:
    """Return the slot-seconds of the verified and the committed tasks."""
    tasks = reactor.parts.tasks
    is_done = np.isin(np.frombuffer(tasks.states, np.uint8, tasks.task_count), (states.VERIFIED, states.COMMITTED))
    return EXECUTIONS_PER_TASK * float(np.nansum(reactor.costs.estimate_durations_s(np.flatnonzero(is_done))))


def _get_task_state(parts: Components, vertex: int) -> TaskState:
    if parts.tasks.states[vertex] in STATE_NAMES:
        return STATE_NAMES[parts.tasks.states[vertex]]
    if parts.tasks.missing_counts[vertex]:
        return "waiting"
    return "throttled" if parts.queue.is_throttled(vertex) else "ready"
