"""Groups a partition's tasks into steps, and counts each worker's verdicts by step (journal/quarantine.md).

A *step* is a set of sibling tasks, such as the alignments of all samples. Siblings have the same level, similar
resources, and ids that differ only in digits. The grouping is a heuristic: no result depends on it.
"""

from collections import Counter, defaultdict
from hashlib import shake_256
from typing import Any

import numpy as np

from forerun.job.arrays import Array, compute_offsets
from forerun.job.format.graph import COMMAND_FLAG, PartitionGraph
from forerun.partition.state.attempts import Attempt
from forerun.partition.state.specs import locate_task_ids

MIN_STEP_SIZE = 4  # A smaller set joins the tasks with which it shares a coarser key.
MAX_STEPS_PER_KEY = 85  # With three keys, a step's index fits a byte.
IDS_PER_CHUNK = 1024  # Hashing takes 25 bytes of temporary arrays for each byte of an id.

_BYTE_WEIGHTS = np.frombuffer(shake_256().digest(4 * 256), np.uint32).copy()
_BYTE_WEIGHTS[list(b"0123456789")] = 0
_HASH_MULTIPLIER = np.uint32(0x9E3779B1)


class StepVerdicts:
    def __init__(self, related: "list[StepVerdicts] | None" = None) -> None:
        self.related = [] if related is None else related  # Those of the whole partition, this one included.
        self.related.append(self)
        self.verdict_counts: defaultdict[str, int] = defaultdict(int)  # By worker, so each attempt counts twice.
        self.mismatch_counts: Counter[str] = Counter()

    def has_passed_on(self, worker: str) -> bool:
        return self.verdict_counts.get(worker, 0) > self.mismatch_counts[worker]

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
    def __init__(self, related: list[StepVerdicts]) -> None:
        # Retries have another mismatch rate, and go to other workers.
        self.first_attempts, self.retries = StepVerdicts(related), StepVerdicts(related)
        self.tools: dict[str, bytes] = {}  # By worker: CommandRecord.tools of its latest primary execution.
        self.faulty_domains: set[str] = set()  # Each has failed a task that was then verified elsewhere.

    def has_passed_on(self, worker: str) -> bool:
        return self.first_attempts.has_passed_on(worker) or self.retries.has_passed_on(worker)

    def add_faulty_domains(self, domains: set[str]) -> None:
        self.faulty_domains |= domains


class StepTable:
    def __init__(self, graph: PartitionGraph) -> None:
        indices = _assign_steps(graph)
        self._indices = indices.tobytes()  # By vertex.
        related: list[StepVerdicts] = []
        self._steps = [Step(related) for _ in range(int(indices.max()) + 1)]

    def get_step(self, vertex: int) -> Step:
        return self._steps[self._indices[vertex]]

    def get_verdicts(self, attempt: Attempt) -> StepVerdicts:
        step = self.get_step(attempt.vertex)
        return step.retries if attempt.requirements.avoided else step.first_attempts

    def collect_tools(self, examples: set[bytes]) -> dict[str, bytes]:
        """Return each worker's tools in the steps that have also run with one of examples, so with no other image."""
        tools: dict[str, bytes] = {}
        for step in self._steps:
            if not examples.isdisjoint(step.tools.values()):
                tools |= step.tools
        return tools

    def record_verdicts(self, compared: list[Any], failed: list[Any]) -> None:
        """Count the compared attempts, which include the failed ones."""
        steps, indices = self._steps, self._indices
        for attempt in compared:
            step = steps[indices[attempt.vertex]]
            counts = (step.retries if attempt.requirements.avoided else step.first_attempts).verdict_counts
            counts[attempt.worker.worker] += 1
            counts[attempt.auditor.worker] += 1
            if attempt.command and attempt.command.tools:
                step.tools[attempt.worker.worker] = attempt.command.tools
        for attempt in failed:
            self.get_verdicts(attempt).mismatch_counts.update((attempt.worker.worker, attempt.auditor.worker))


def _assign_steps(graph: PartitionGraph) -> Array:
    """Give each task the step of the finest key that it shares with enough other tasks."""
    resources = _hash_columns(graph.flags & COMMAND_FLAG, graph.cpus, np.frexp(graph.memory_mb)[1])
    if len(graph.mount_set_indices):
        resources = _hash_columns(resources, graph.mount_set_indices)
    position = _hash_columns(resources, graph.levels)
    indices = np.zeros(graph.task_count, np.uint8)
    unassigned = np.arange(graph.task_count)
    for keys in _hash_columns(position, _hash_task_ids(graph)), _hash_columns(position, graph.heights), resources:
        values, counts = np.unique(keys[unassigned], return_counts=True)
        largest = np.argsort(-counts, kind="stable")[:MAX_STEPS_PER_KEY]
        largest = largest[counts[largest] >= MIN_STEP_SIZE]
        step_indices = np.zeros(len(values), np.uint8)
        step_indices[largest] = indices.max() + 1 + np.arange(len(largest))
        indices[unassigned] = step_indices[values.searchsorted(keys[unassigned])]
        unassigned = unassigned[indices[unassigned] == 0]
    return indices


def _hash_columns(*columns: Array) -> Array:
    hashes = np.zeros(len(columns[0]), np.uint32)
    for column in columns:
        hashes = (hashes + column.astype(np.uint32)) * _HASH_MULTIPLIER
    return hashes


def _hash_task_ids(graph: PartitionGraph) -> Array:
    """Return a hash of each id that ignores its digits."""
    chunk_count = graph.task_count // IDS_PER_CHUNK + 1
    starts, lengths = (np.array_split(each, chunk_count) for each in locate_task_ids(graph))
    return np.concatenate([_hash_ranges(graph.specs, *chunk) for chunk in zip(starts, lengths, strict=True)])


def _hash_ranges(data: bytes, starts: Array, lengths: Array) -> Array:
    offsets = compute_offsets(lengths)
    positions = (starts - offsets[:-1]).repeat(lengths) + np.arange(offsets[-1])
    weights = _BYTE_WEIGHTS.take(np.frombuffer(data, np.uint8).take(positions))
    hashes: Array = np.add.reduceat(weights, offsets[:-1], dtype=np.uint32)
    return hashes
