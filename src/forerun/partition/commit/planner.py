"""Decides when verified attempts commit, and revokes those whose output is gone (journal/durable-frontier.md).

A revocable output is *open* while only unverified tasks of its own segment still need it. The verified part of a
segment commits whenever it has no open output, because its cut then holds only what the stores need in any case. A
*root* that stays revocable forces the commits of its ancestors' segments, with the open outputs in their cuts. So does
an open output whose consumer is ready but fits no worker, because its segment may not advance for hours.
"""

import logging
from collections import deque
from dataclasses import dataclass, field
from functools import cache
from math import inf

from forerun.job.format.graph import PUBLISH_FLAG
from forerun.lineage.tags import TASK_BITS
from forerun.lineage.tasks import COMMITTED, RUNNING, TaskTable
from forerun.partition.checkpoints.policy import CheckpointPolicy
from forerun.partition.commit.copier import OutputCopier
from forerun.partition.commit.cuts import CutTable
from forerun.partition.commit.pending import PendingCommits
from forerun.partition.commit.pipeline import CommitPipeline
from forerun.partition.commit.rows import MAX_BATCH_FILES, MAX_BATCH_TASKS, add_domains, count_row_files
from forerun.partition.commit.segments import SegmentTable
from forerun.partition.failures.omissions import Omissions
from forerun.partition.failures.recovery import Recovery
from forerun.partition.interfaces import Instructions
from forerun.partition.state.attempts import Attempt, AttemptTable, Requirements
from forerun.partition.state.outputs import OutputTable
from forerun.partition.state.statistics import Statistics
from forerun.sink.records import TaskFailure

logger = logging.getLogger(__name__)

MAX_ROOT_WAIT_S = 3.0  # For a published task, or one without consumers, before it forces its commit.
MAX_SETTLEMENT_WAIT_S = 10.0  # For the commits of a failed partition that no root needs.
MAX_PLACEMENT_WAIT_S = 20.0  # For a consumer that fits no worker. A larger worker may be starting.
REVIEW_INTERVAL_S = 0.25
MIN_REVIEW_INTERVAL_PER_OUTPUT_S = 0.0002  # Keeps reviews to a few percent of a core.


@dataclass
class _Segment:
    """The revocable attempts of a segment that are in no commit yet. They fit one entry."""

    attempts: dict[int, Attempt] = field(default_factory=dict)  # By vertex, in the order of their verification.
    open_outputs: dict[int, int] = field(default_factory=dict)  # Vertex -> the number of its unverified consumers.
    domains: dict[str, str] = field(default_factory=dict)
    file_count: int = 0


class CommitPlanner:
    def __init__(
        self,
        tasks: TaskTable,
        attempts: AttemptTable,
        outputs: OutputTable,
        table: SegmentTable,
        cuts: CutTable,
        pending: PendingCommits,
        copier: OutputCopier,
        commits: CommitPipeline,
        omissions: Omissions,
        checkpoints: CheckpointPolicy,
        recovery: Recovery,
        statistics: Statistics,
        instructions: Instructions,
    ) -> None:
        self._tasks = tasks
        self._attempts = attempts
        self._revocable = attempts.verified
        self._outputs = outputs
        self._table = table
        self._cuts = cuts
        self._pending = pending
        self._copier = copier
        self._commits = commits
        self._omissions = omissions
        self._checkpoints = checkpoints
        self._recovery = recovery
        self._statistics = statistics
        self._instructions = instructions
        self._segments: dict[int, _Segment] = {}  # By number.
        self._roots: set[int] = set()  # The revocable ones.
        self._awaited_roots: set[int] = set()  # Those of them whose commit a task or another partition awaits.
        self._overdue_results: set[int] = set()  # Those of them that are published, and past their deadline.
        self._root_deadlines: deque[tuple[float, Attempt]] = deque()
        self._open_deadlines: deque[tuple[float, list[Attempt]]] = deque()  # Some attempts were never open.
        self._urgent_roots: list[Attempt] = []
        self._settlement_deadline = inf
        self._next_review_at = 0.0

    @property
    def is_busy(self) -> bool:
        """Whether an entry or a copy to the stores is in progress."""
        return bool(self._commits.uncommitted_count) or self._copier.is_copying

    @property
    def has_revocable_roots(self) -> bool:
        return bool(self._roots)

    def add_verified(self, attempts: list[Attempt]) -> None:
        """Inputs precede their consumers in attempts."""
        outputs, revocable = self._outputs, self._revocable
        if not (revocable or outputs.has_blobs or outputs.has_reused_results or attempts[0].is_logged):
            return self._commits.add_irrevocable(attempts)
        is_revocable, get_inputs, irrevocable, added = revocable.__contains__, self._tasks.get_inputs, [], []
        consumed: list[int] = []
        for attempt in attempts:
            needs_copy = outputs.needs_copy(attempt)
            if needs_copy or attempt.is_logged or any(map(is_revocable, get_inputs(attempt.vertex))):
                self._add_revocable(attempt, needs_copy, consumed)
                added.append(attempt)
            else:
                irrevocable.append(attempt)
        if added:
            outputs.mark_consumed(consumed)
            self._open_deadlines.append((self._instructions.get_time() + MAX_PLACEMENT_WAIT_S, added))
        self._commits.add_irrevocable(irrevocable)
        self._commits.add_revocable(added)
        self._checkpoints.add_verified([attempt.vertex for attempt in added])

    def _add_revocable(self, attempt: Attempt, needs_copy: bool, consumed: list[int]) -> None:
        """Appends the outputs that are no longer open to consumed."""
        tasks, vertex, number = self._tasks, attempt.vertex, self._table.numbers[attempt.vertex]
        consumer_count, may_be_open = tasks.count_consumers(vertex), needs_copy and not self._table.is_boundary[vertex]
        self._attempts.add_verified(attempt)
        if self._table.is_awaited[vertex] or vertex in self._omissions.omitted:
            self._roots.add(vertex)
            self._awaited_roots.add(vertex)
            self._urgent_roots.append(attempt)
        elif tasks.flags[vertex] & PUBLISH_FLAG or not tasks.count_consumers(vertex):
            self._roots.add(vertex)
            self._root_deadlines.append((self._instructions.get_time() + MAX_ROOT_WAIT_S, attempt))
        is_open = may_be_open and consumer_count > 0
        segment = self._segments.get(number)
        if not is_open and (segment is None or segment.attempts.keys().isdisjoint(tasks.get_inputs(vertex))):
            return self._pending.add_commit([attempt])
        if segment is None or not _add_to_segment(segment, attempt):
            self._end_segment(number)
            _add_to_segment(segment := self._segments.setdefault(number, _Segment()), attempt)
        open_outputs = segment.open_outputs
        if is_open:
            open_outputs[vertex] = consumer_count
        elif may_be_open:
            consumed.append(vertex)
        for each in tasks.get_inputs(vertex):
            if (count := open_outputs.get(each)) == 1:
                del open_outputs[each]
                consumed.append(each)
            elif count:
                open_outputs[each] = count - 1
        if not open_outputs:
            self._end_segment(number)

    def _may_be_open(self, attempt: Attempt) -> bool:
        return self._outputs.needs_copy(attempt) and not self._table.is_boundary[attempt.vertex]

    def _end_segment(self, number: int) -> None:
        """Move the segment's attempts into a commit."""
        if (segment := self._segments.pop(number, None)) and segment.attempts:
            self._pending.add_commit(list(segment.attempts.values()))

    def advance_commits(self, now: float, may_defer_awaited: bool = False) -> None:
        """Call this after every batch of events, once the partition has adopted its attempts."""
        if self._revocable or self._copier.requested:
            self._force_due_roots(now)
            is_awaited = bool(self._awaited_roots) and not may_defer_awaited
            self._copier.start_batches(may_defer=self._tasks.live_count > 0 and not is_awaited)
        for vertex in self._copier.take_copied():
            if vertex in self._pending.by_vertex:
                self._pending.record_copy(vertex, now)
            elif self._tasks.states[vertex] == COMMITTED:
                self._cuts.add_repaired(vertex)
        if self._revocable and not self._commits.has_abandoned_revocable:
            for attempts in self._pending.take_ready(now):
                self._make_irrevocable(attempts)

    def _force_due_roots(self, now: float) -> None:
        roots, self._urgent_roots = self._urgent_roots, []
        while self._root_deadlines and self._root_deadlines[0][0] <= now:
            roots.append(root := self._root_deadlines.popleft()[1])
            if self._tasks.flags[root.vertex] & PUBLISH_FLAG and self._revocable.get(root.vertex) is root:
                self._overdue_results.add(root.vertex)
        queue = [root.vertex for root in roots if self._revocable.get(root.vertex) is root]
        for vertex in filter(self._revocable.__contains__, queue):
            if vertex not in self._pending.by_vertex:
                self._end_segment(self._table.numbers[vertex])
            queue += self._pending.force_commit(vertex)

    def _make_irrevocable(self, attempts: list[Attempt]) -> None:
        for attempt in attempts:
            # Independent of the walk that a revocation makes: no input has been replaced since the verification.
            if attempt.input_digest != self._outputs.compute_input_digest(attempt.vertex):
                logger.critical(
                    "task %d read inputs that are not the verified ones", self._tasks.get_task(attempt.vertex)
                )
                self._statistics.add_counts(input_mismatch_count=1)
                return self.revoke_attempt(attempt.vertex)
        self._remove_revocable(vertices := [attempt.vertex for attempt in attempts])
        self._recovery.end_recomputations(vertices)
        self._commits.add_irrevocable(attempts, is_atomic=True)

    def _remove_revocable(self, vertices: list[int]) -> list[Attempt]:
        attempts = self._attempts.remove_verified(vertices)
        self._roots.difference_update(vertices)
        self._awaited_roots.difference_update(vertices)
        self._overdue_results.difference_update(vertices)
        self._pending.remove_tasks(vertices)
        return attempts

    def revoke_attempt(self, vertex: int) -> None:
        """Roll back a revocable attempt and its descendants, like a failed audit."""
        tasks = self._tasks
        vertices = tasks.revoke_verified(vertex)
        for each in vertices:
            if (segment := self._segments.get(self._table.numbers[each])) and each in segment.attempts:
                self._remove_from_segment(segment, each)
        attempts = self._remove_revocable(vertices)
        for number in {self._table.numbers[each] for each in vertices} & self._segments.keys():
            if not self._segments[number].open_outputs:
                self._end_segment(number)
        self._statistics.add_counts(revoked_count=len(vertices))
        self._checkpoints.remove_verified(vertices)
        self._recovery.supersede_revoked(attempts)

    def _remove_from_segment(self, segment: _Segment, vertex: int) -> None:
        del segment.attempts[vertex]
        segment.open_outputs.pop(vertex, None)
        for each in self._tasks.get_inputs(vertex):
            if each in segment.attempts and self._may_be_open(segment.attempts[each]):
                segment.open_outputs[each] = segment.open_outputs.get(each, 0) + 1
                self._outputs.unmark_consumed([each])

    def run_tick(self, now: float) -> None:
        if self._commits.has_abandoned_revocable:
            return
        is_settling = self._is_settling()
        if not is_settling:
            self._settlement_deadline = inf
        elif self._settlement_deadline == inf:
            self._settlement_deadline = now + MAX_SETTLEMENT_WAIT_S
            for number in list(self._segments):
                self._end_segment(number)
            return
        if now >= self._next_review_at:
            self._force_unplaceable_inputs(now)
            self._review_copies(is_settling, now)
        if is_settling:
            self.advance_commits(now)
            if self._revocable and (now >= self._settlement_deadline or not self._copier.is_copying):
                self._abandon_revocable()

    def _abandon_revocable(self) -> None:
        """Leave the revocable rows as they are. No copy and no recomputation may change them after the settlement."""
        self._copier.cancel_copies(list(self._revocable))
        for vertex in self._revocable.keys() & self._recovery.missing.keys():
            self._recovery.end_recovery(vertex)
        self._commits.abandon_revocable()

    def _force_unplaceable_inputs(self, now: float) -> None:
        tasks, deadlines = self._tasks, self._open_deadlines

        @cache
        def fits_two_domains(cpus: int = 1, memory_mb: int = 0) -> bool:
            workers = self._instructions.list_capable_workers(Requirements(cpus, memory_mb))  # Absent ones too.
            return len({worker.site.domain for worker in workers}) >= 2

        def is_unplaceable(vertex: int) -> bool:
            if tasks.states[vertex] > RUNNING or tasks.missing_counts[vertex]:
                return False
            requirements = self._attempts.build_requirements(vertex)
            return not fits_two_domains(requirements.cpus, requirements.memory_mb) and fits_two_domains()

        while deadlines and deadlines[0][0] <= now:
            still_open: list[Attempt] = []
            for attempt in deadlines.popleft()[1]:
                segment = self._segments.get(self._table.numbers[vertex := attempt.vertex])
                if segment and vertex in segment.open_outputs and segment.attempts[vertex] is attempt:
                    is_stuck = any(map(is_unplaceable, tasks.get_consumers(vertex)))
                    (self._urgent_roots if is_stuck else still_open).append(attempt)
            if still_open:
                deadlines.append((now + MAX_PLACEMENT_WAIT_S, still_open))

    def _is_settling(self) -> bool:
        """Return whether every revocable task is needed only by tasks that are failed or blocked."""
        commits = self._commits
        is_idle = commits.count_unsettled() == commits.uncommitted_count + len(self._revocable)
        return bool(self._revocable) and is_idle and commits.has_losses and not self._roots

    def _review_copies(self, is_settling: bool, now: float) -> None:
        """An output that cannot be copied leaves its cut if it can. A lost one is otherwise recomputed."""
        copier, revocable = self._copier, self._revocable
        blocked = sorted(revocable.keys() & (copier.stalled | copier.refused))
        self._next_review_at = now + max(REVIEW_INTERVAL_S, len(copier.requested) * MIN_REVIEW_INTERVAL_PER_OUTPUT_S)
        self._pending.avoid_copies(blocked)
        # While other tasks can be verified, the consumers of a blocked output may yet join its commit.
        is_required = bool(blocked) and not is_settling and self._tasks.is_frontier_idle()
        awaited = self._pending.collect_awaited_cuts(self._overdue_results) if copier.stalled else set()
        for vertex in () if is_settling else filter(revocable.__contains__, blocked):
            may_wait = self._pending.may_avoid_copy(vertex) and not is_required
            if vertex in copier.errors and not may_wait:
                self._fail_task(revocable[vertex], copier.errors[vertex])
            elif vertex in copier.stalled:
                delays_result = vertex in awaited and not self._recovery.may_match_consumers(vertex)
                if delays_result or not (may_wait and revocable[vertex].reused_from):
                    self._recovery.request_output(vertex)
        copier.retry_copies(is_required)

    def _fail_task(self, attempt: Attempt, message: str) -> None:
        self.revoke_attempt(attempt.vertex)
        self._commits.fail_task(TaskFailure(self._tasks.get_task(attempt.vertex), attempt.id >> TASK_BITS, "", message))


def _add_to_segment(segment: _Segment, attempt: Attempt) -> bool:
    """Returns False if one entry could not hold the segment with attempt."""
    if len(segment.attempts) >= MAX_BATCH_TASKS or segment.file_count >= MAX_BATCH_FILES:
        return False
    if fits := add_domains(segment.domains, attempt):
        segment.attempts[attempt.vertex] = attempt
        segment.file_count += count_row_files(attempt)
    return fits
