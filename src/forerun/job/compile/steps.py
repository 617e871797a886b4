"""Assigns each task of a job to a step (journal/steps.md)."""

from collections.abc import Iterable, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from forerun.errors import InvalidInputError
from forerun.job.compile.parser import DECLARED_STEP_PREFIX, StepColumn, StepColumnBuilder
from forerun.job.compile.step_names import Wildcards, derive_step_names, merge_step_names
from forerun.job.compile.strings import unpack_strings
from forerun.job.format.codec import decode_names
from forerun.job.format.limits import MAX_DECLARED_STEP_COUNT


class JobSteps(NamedTuple):
    names: list[str]  # Sorted.
    indices: NDArray[np.uint16]  # Into names, by task.
    has_declared: bool  # Whether any task has the `step` field.


def assign_steps(columns: Sequence[StepColumn], group_count: int) -> JobSteps:
    """Return the steps of the concatenated tasks of columns. They do not depend on the order of the tasks."""
    key_indices: dict[str, int] = {}
    parts = []
    for column in columns:
        indices = [key_indices.setdefault(key, len(key_indices)) for key in unpack_strings(column.keys)]
        parts.append(np.array(indices, np.int32).take(np.frombuffer(column.indices, np.int32)))
    task_keys, keys = np.concatenate(parts), np.fromiter(key_indices, object)
    is_declared = np.array([key.startswith(DECLARED_STEP_PREFIX) for key in key_indices], np.bool_)
    if is_declared.sum() > MAX_DECLARED_STEP_COUNT:
        raise InvalidInputError(
            f"`step` has {is_declared.sum():,} distinct values; the limit is {MAX_DECLARED_STEP_COUNT:,}. "
            "Give a task the same `step` in every sample"
        )
    keys[is_declared] = [key.removeprefix(DECLARED_STEP_PREFIX) for key in keys[is_declared]]
    task_counts = np.bincount(task_keys)[~is_declared]
    patterns = {each for column in columns for each in column.wildcards.patterns}
    word_positions = {each for column in columns for each in column.wildcards.word_positions}
    names = Wildcards(patterns, word_positions).shorten_names(keys[~is_declared].tolist())
    keys[~is_declared] = merge_step_names(names, task_counts.tolist(), group_count)
    step_indices = {name: index for index, name in enumerate(sorted(set(keys)))}
    key_steps = np.fromiter(map(step_indices.__getitem__, keys), np.uint16)
    return JobSteps(list(step_indices), key_steps.take(task_keys), bool(is_declared.any()))


def derive_stored_steps(names_blobs: Iterable[bytes]) -> JobSteps:
    """Return the steps, by task index, of a job that was stored without them (job-manifest 1 or 2)."""
    column = StepColumnBuilder()
    groups: set[str | None] = set()
    for names in map(decode_names, names_blobs):
        column.add_keys(derive_step_names(names.ids, names.groups))
        groups.update(names.groups)
    return assign_steps([column.pack_column()], len(groups - {None}))
