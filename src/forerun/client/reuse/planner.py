"""Selects the candidates of each task, and finds the results whose bytes no task can need. Performs no I/O."""

from dataclasses import dataclass
from itertools import pairwise

import numpy as np

from forerun.client.reuse.graph import JobGraph, compute_closure
from forerun.client.reuse.identity import compare_jobs
from forerun.client.reuse.log_columns import INLINE, NOT_KEPT, ON_WORKERS
from forerun.client.reuse.preview import DESCRIPTIONS, Reason, ReusePreview, RunReason
from forerun.client.reuse.rehashing import SourceChecks, plan_source_checks
from forerun.client.reuse.sources import SourceJob
from forerun.client.reuse.trees import TreeComparison
from forerun.job.arrays import Array, compute_offsets, sort_indices
from forerun.job.format.graph import HUB_FLAG, PUBLISH_FLAG
from forerun.job.format.reuse import DIGEST_TYPE, UNNEEDED_FLAG, VERIFIED_INPUTS_FLAG

EXAMPLE_COUNT = 3
MAX_AWAITED_LEVEL = 3  # Bounds the successive commits of hubs for which a task waits.


@dataclass(frozen=True)
class Selection:
    rows: Array  # [source index, task index] -> the row of the candidate, or -1.
    is_certain: Array  # By task index: it descends from no task that will run.
    flags: Array  # Of ReusePlan.flags, by task index.
    preview: ReusePreview
    source_checks: SourceChecks


def select_candidates(job: JobGraph, sources: list[SourceJob], trees: TreeComparison) -> Selection:
    """Of several candidates that read the same inputs, that of the first source is taken."""
    earlier_keys = []
    shape = len(sources), len(job)
    rows, reasons, locations = np.empty(shape, np.int32), np.empty(shape, np.uint8), np.zeros(shape, np.uint8)
    for index, source in enumerate(sources):
        comparison = compare_jobs(job, source, trees)
        rows[index], reasons[index] = comparison.rows, comparison.reasons
        earlier_keys.append(comparison.earlier_keys)
        locations[index, comparison.rows >= 0] = source.locations[comparison.rows[comparison.rows >= 0]]
    is_published, is_gone = job.flags & PUBLISH_FLAG > 0, locations == NOT_KEPT

    def exclude_candidates(mask: Array, reason: Reason) -> None:
        reasons[mask & (reasons == Reason.NONE)] = reason

    def find_tasks(candidate_mask: Array | bool = True) -> Array:
        has_candidate: Array = ((reasons == Reason.NONE) & candidate_mask).any(axis=0)
        return has_candidate

    # A recomputation of a command's input gives a file, whose size only a kept output can confirm.
    exclude_candidates(is_gone & (is_published | job.has_command_consumer), Reason.OUTPUT_GONE)
    candidate_rows = np.where(reasons == Reason.NONE, rows, -1)
    checks = plan_source_checks(job, sources, candidate_rows, earlier_keys)
    exclude_candidates(checks.is_excluded, Reason.FILES)
    if len(sources) > 1:
        exclude_candidates(_find_outranked(job, sources, rows, reasons == Reason.NONE), Reason.INPUT_CONTENT)
    lacks_bytes = ~find_tasks(~is_gone)
    will_run = compute_closure(~find_tasks(), lambda tasks: _select_tasks(job.list_inputs(tasks), lacks_bytes))
    exclude_candidates(will_run, Reason.OUTPUT_GONE)
    may_change = compute_closure(will_run | checks.has_new_version, job.list_consumers)

    # The sink lacks the bytes of an *evictable* result. If they are needed and gone, its task runs, with any output.
    is_evictable = find_tasks(locations != INLINE) & ~is_published & ((job.consumers.lengths > 0) | job.is_kept)
    may_run = compute_closure(
        may_change | (is_published & find_tasks(locations == ON_WORKERS)) | (is_evictable & job.is_kept),
        lambda tasks: np.concatenate([job.list_consumers(tasks), _select_tasks(job.list_inputs(tasks), is_evictable)]),
    )
    preview = ReusePreview(
        task_count=len(job) - job.first_task,
        reused_count=int((~may_change).sum()),
        run_count=int(will_run.sum()) - job.first_task,
        conditional_count=int((may_change & ~will_run).sum()),
        cached_count=int(
            (is_evictable & ~may_change)[
                job.mark_tasks(job.list_inputs(np.flatnonzero(may_change))) | job.is_kept
            ].sum()
        ),
        reasons=_summarize_reasons(job, reasons.max(axis=0, initial=Reason.NEW_TASK)),
    )
    job.drop_specs()
    flags = ~(is_evictable & may_run) * np.uint8(UNNEEDED_FLAG)
    # An unchanged reference commits at once, which is sooner than its descendants could be matched one by one.
    is_hub = job.flags & HUB_FLAG > 0
    readers = job.list_consumers(np.flatnonzero(is_hub & (job.levels <= MAX_AWAITED_LEVEL) & ~may_change))
    flags[readers[~is_hub[readers] & ~may_change[readers]]] |= VERIFIED_INPUTS_FLAG
    return Selection(np.where(reasons == Reason.NONE, rows, -1), ~may_change, flags, preview, checks)


def _select_tasks(tasks: Array, mask: Array) -> Array:
    selected: Array = tasks[mask[tasks]]
    return selected


def _find_outranked(job: JobGraph, sources: list[SourceJob], rows: Array, is_candidate: Array) -> Array:
    """Where the digests of a task's inputs are known, mark every candidate but the first that read them."""
    digests = np.zeros(rows.shape, DIGEST_TYPE)
    for index, source in enumerate(sources):
        digests[index, rows[index] >= 0] = source.digests[rows[index][rows[index] >= 0]]
    choices = np.full(len(job), -1)  # The source whose result the task takes, if that is known.
    is_outranked = np.zeros_like(is_candidate)
    order = sort_indices(job.levels)
    for start, stop in pairwise(compute_offsets(np.bincount(job.levels))):
        tasks = order[start:stop]
        edges = job.inputs.take_rows(tasks)
        matches = is_candidate[:, tasks]
        source_indices, differing = (digests[:, edges.values] != digests[choices[edges.values], edges.values]).nonzero()
        matches[source_indices, edges.row_indices[differing]] = False
        is_known = np.ones(len(tasks), np.bool_)
        is_known[edges.row_indices[choices[edges.values] < 0]] = False
        choices[tasks] = np.where(is_known & matches.any(axis=0), matches.argmax(axis=0), -1)
        is_outranked[:, tasks] = is_known & (np.arange(len(sources))[:, None] != choices[tasks])
    return is_outranked


def _summarize_reasons(job: JobGraph, reasons: Array) -> list[RunReason]:
    summaries = []
    for reason, description in DESCRIPTIONS.items():
        if len(tasks := job.first_task + np.flatnonzero(reasons[job.first_task :] == reason)):
            examples = list(map(job.read_task_id, tasks[:EXAMPLE_COUNT].tolist()))
            summaries.append(RunReason(reason.name.lower(), description, len(tasks), examples))
    return sorted(summaries, key=lambda summary: -summary.task_count)
