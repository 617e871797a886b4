"""What a partition has observed of each step: verdicts by worker (journal/quarantine.md), and whether it works."""

from collections import Counter, defaultdict
from typing import Any

import numpy as np

from forerun.job.format.graph import PartitionGraph
from forerun.job.format.manifest import JobManifest
from forerun.lineage.tasks import narrow_integers
from forerun.outputs import SKIPPED_DIGEST
from forerun.partition.state.attempts import Attempt
from forerun.sink.records import CommitBatch


class StepVerdicts:
    def __init__(self, related: "list[StepVerdicts] | None" = None) -> None:
        self.related = [] if related is None else related  # Those of the whole partition, this one included.
        self.related.append(self)
        self.verdict_counts: defaultdict[str, int] = defaultdict(int)  # By worker, so each attempt counts twice.
        self.mismatch_counts: Counter[str] = Counter()

    def count_attempts_with(self, worker: str) -> tuple[int, int]:
        """Return the mismatches and the verdicts of the attempts in which worker took part."""
        return self.mismatch_counts[worker], self.verdict_counts.get(worker, 0)

    def count_attempts_without(self, worker: str) -> tuple[int, int]:
        """Return the mismatches and the verdicts of the other attempts."""
        mismatch_count, verdict_count = self.count_attempts_with(worker)
        return (
            self.mismatch_counts.total() // 2 - mismatch_count,
            sum(self.verdict_counts.values()) // 2 - verdict_count,
        )


class Step:
    def __init__(self, index: int, name: str, own_task_count: int, related: list[StepVerdicts]) -> None:
        self.index = index
        self.name = name
        self.own_task_count = own_task_count
        self.job_task_count: int | None = None  # Unknown until the other partitions have been asked.
        self.has_verified_task = False  # One of its tasks was executed and verified in this job.
        # Verified tasks with failed audits, by whether one execution of each audit had the verified output.
        self.explained_count = self.unexplained_count = 0
        # Retries have another mismatch rate, and go to other workers.
        self.first_attempts, self.retries = StepVerdicts(related), StepVerdicts(related)

    @property
    def is_unreproducible(self) -> bool:
        """Faulty machines rarely spoil both executions of an audit, and a date usually does."""
        return self.unexplained_count > 0 and self.explained_count <= self.unexplained_count

    def record_job_evidence(self, task_count: int, has_verified_task: bool) -> None:
        self.job_task_count = task_count
        self.has_verified_task |= has_verified_task


class StepTable:
    def __init__(self, graph: PartitionGraph, manifest: JobManifest, batches: list[CommitBatch]) -> None:
        self.indices = narrow_integers(graph.step_indices)  # By vertex.
        related: list[StepVerdicts] = []
        names, counts = manifest.step_names, enumerate(np.bincount(self.indices).tolist())
        self.by_index = {index: Step(index, names[index], count, related) for index, count in counts if count}
        self.suspected: dict[int, Step] = {}  # Those of by_index that have an unexplained_count.
        self._indices = self.indices.data
        self._first_task = graph.first_task
        for step in self.by_index.values() if manifest.partitions == range(1) else ():
            step.job_task_count = step.own_task_count
        for batch in batches:
            self._record_commits(batch)
        self._unverified_indices = {index for index, step in self.by_index.items() if not step.has_verified_task}
        for index, evidence in batches[-1].unreproducible_steps.items() if batches else ():
            step = self.suspected[index] = self.by_index[index]
            step.explained_count, step.unexplained_count = evidence

    def get_step(self, vertex: int) -> Step:
        return self.by_index[self._indices[vertex]]

    def get_verdicts(self, attempt: Attempt) -> StepVerdicts:
        step = self.get_step(attempt.vertex)
        return step.retries if attempt.requirements.avoided else step.first_attempts

    def record_failed_audits(self, step: Step, are_explained: bool) -> None:
        step.explained_count += are_explained
        step.unexplained_count += not are_explained
        if not are_explained:
            self.suspected[step.index] = step

    def describe_suspected(self) -> dict[int, tuple[int, int]]:
        """Return CommitBatch.unreproducible_steps."""
        return {index: (step.explained_count, step.unexplained_count) for index, step in self.suspected.items()}

    def record_verified(self, attempts: list[Attempt]) -> None:
        if unverified := self._unverified_indices:
            executed = [each.vertex for each in attempts if not each.reused_from and each.digest != SKIPPED_DIGEST]
            for index in unverified.intersection(map(self._indices.__getitem__, executed)):
                self.by_index[index].has_verified_task = True
                unverified.remove(index)

    def _record_commits(self, batch: CommitBatch) -> None:
        tasks = np.array(batch.tasks, np.int64)
        for other_tasks in *batch.reused_from.values(), batch.list_skipped_tasks():
            tasks = tasks[~np.isin(tasks, other_tasks)]
        for index in np.unique(self.indices[tasks - self._first_task]).tolist():
            self.by_index[index].has_verified_task = True

    def record_verdicts(self, compared: list[Any], failed: list[Any]) -> None:
        """Count the compared attempts, which include the failed ones."""
        steps, indices = self.by_index, self._indices
        for attempt in compared:
            if attempt.digest == SKIPPED_DIGEST == attempt.audit_digest:
                continue
            step = steps[indices[attempt.vertex]]
            counts = (step.retries if attempt.requirements.avoided else step.first_attempts).verdict_counts
            counts[attempt.worker.worker] += 1
            counts[attempt.auditor.worker] += 1
        for attempt in failed:
            self.get_verdicts(attempt).mismatch_counts.update((attempt.worker.worker, attempt.auditor.worker))
