"""Collects what the job's partitions know of the steps that have undecided tasks.

A *round* asks every partition of the submission and a few before it, and ends with the last answer. An outdated
answer can only make a task fail before it has used its retries. No answer makes a failure omissible.
"""

import numpy as np

from forerun.lineage.tasks import PRODUCED, RUNNING, SUPERSEDED, VERIFIED, WAITING
from forerun.messages.peer import StepEvidence, StepMessage, StepQuery, StepReport
from forerun.partition.components import Components
from forerun.partition.edges.imports import SubscriptionState
from forerun.partition.interfaces import Instructions
from forerun.sink.records import Ownership

ROUND_INTERVAL_S = 0.25
MAX_EARLIER_PARTITION_COUNT = 16  # If each of 1,000 appends asked all others, a typo would stop the schedulers.


class StepSurvey:
    def __init__(self, partition: int, submitted: range, parts: Components, instructions: Instructions) -> None:
        """submitted are the partitions of the same submission."""
        self._partition = partition
        self._surveyed = range(max(submitted.start - MAX_EARLIER_PARTITION_COUNT, 0), submitted.stop)
        self._parts = parts
        self._instructions = instructions
        self._owners: dict[int, Ownership] = {}  # Of the other partitions.
        self._query = StepQuery(0, [])
        self._reports: dict[int, StepReport] = {}
        self._idle_task_counts: dict[int, int | None] = {}  # Of the previous round.
        self._next_round_at = 0.0

    def set_owners(self, owners: list[Ownership]) -> None:
        self._owners = {index: owners[index] for index in self._surveyed if index != self._partition}

    def run_tick(self, now: float) -> None:
        parts = self._parts
        if now < self._next_round_at or not (parts.attribution.undecided or parts.failures.held.errors):
            return
        self._next_round_at = now + ROUND_INTERVAL_S
        parts.failures.held.discard_superseded()
        if not self._query.steps:
            steps = [step.index for step in parts.attribution.undecided]
            self._query, self._reports = StepQuery(self._query.round + 1, steps), {}
        for index, owner in self._owners.items():
            if self._query.steps and index not in self._reports:
                self._instructions.send_to_partition(index, owner, self._query)
        self._end_complete_round()

    def apply_message(self, sender: int, owner: Ownership, message: StepMessage) -> None:
        match message:
            case StepQuery():
                self._instructions.send_to_partition(sender, owner, self._build_report(message))
            case StepReport() if message.round == self._query.round:
                self._reports[sender] = message
                self._end_complete_round()

    def _end_complete_round(self) -> None:
        if not self._query.steps or len(self._reports) < len(self._owners):
            return
        query, self._query = self._query, StepQuery(self._query.round, [])
        reports = self._reports | {self._partition: self._build_report(query)}
        # The open tasks of a step may descend from its undecided ones. The whole job then stays idle.
        task_counts = {index: report.idle_task_count for index, report in reports.items()}
        is_job_idle = None not in task_counts.values() and task_counts == self._idle_task_counts
        self._idle_task_counts = task_counts
        steps = {}
        for index, *evidence in zip(query.steps, *(report.steps for report in reports.values()), strict=True):
            step = self._parts.steps.by_index[index]
            has_verified_task = any(each.has_verified_task for each in evidence)
            is_job_idle &= step.has_verified_task or not has_verified_task
            step.record_job_evidence(sum(each.task_count for each in evidence), has_verified_task)
            earlier = (each for partition, each in zip(reports, evidence, strict=True) if partition < self._partition)
            self._parts.attribution.record_disagreements(
                step,
                sum(each.disagreeing_count for each in earlier),
                [task_id for each in evidence for task_id in each.never_agreed_ids],
            )
            steps[step] = not any(each.open_task_count for each in evidence)
        for step, is_exhausted in steps.items():
            self._parts.attribution.review_step(step, is_exhausted or is_job_idle)

    def _build_report(self, query: StepQuery) -> StepReport:
        parts, tasks = self._parts, self._parts.tasks
        states = np.frombuffer(tasks.states, np.uint8, tasks.task_count)
        is_open = (states < VERIFIED) | (states == SUPERSEDED)
        for failures in parts.attribution.undecided.values():
            is_open[np.fromiter(failures, np.intp)] = False
        open_counts = np.bincount(parts.steps.indices[is_open], minlength=max(query.steps) + 1)
        evidence = [
            StepEvidence(
                step.own_task_count,
                int(open_counts[step.index]),
                step.has_verified_task,
                *parts.attribution.get_disagreements(step),
            )
            if step
            else StepEvidence(0, 0, False)
            for step in map(parts.steps.by_index.get, query.steps)
        ]
        blockers = np.frombuffer(tasks.missing_counts, np.int32) | np.frombuffer(tasks.unverified_counts, np.int32)
        is_busy = (
            np.isin(states, (RUNNING, PRODUCED, SUPERSEDED)).any()
            or ((states == WAITING) & (blockers == 0)).any()
            or parts.attempts.auxiliary
            or parts.commits.uncommitted_count
            or parts.planner.has_revocable_roots
            or parts.commits.has_unlogged_losses
            or any(each.state is not SubscriptionState.SYNCHRONIZED for each in parts.imports.subscriptions.values())
        )
        return StepReport(query.round, evidence, None if is_busy else parts.commits.count_unsettled())
