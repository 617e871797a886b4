"""Numbers a job's groups, so that its partitions can count the released ones without knowing their names."""

from itertools import pairwise
from typing import NamedTuple

import numpy as np

from forerun.job.arrays import Array

# Each log entry's summary has a byte for each group that spans partitions, before compression.
MAX_SHARED_GROUP_COUNT = 100_000


class GroupNumbers(NamedTuple):
    """A *shared* group has tasks in several partitions. Numbers start at 1, and the shared groups come first."""

    group_count: int | None  # None if the groups are not counted.
    by_task: Array  # 0 for a task without a group. Empty if no task has a number.
    partition_counts: Array  # Of each shared group.
    shared_groups: Array  # The values that those have in number_groups' groups.


def number_groups(groups: Array, partition_starts: list[int], is_open: Array | bool = False) -> GroupNumbers:
    """groups has each task's group as one of the consecutive integers from 0, or -1 if it has none.

    is_open says, by group, that other submissions can have tasks of it. It then counts as shared.
    """
    keys = groups + 1
    partition_counts = np.zeros(int(keys.max(initial=0)) + 1, np.int32)
    for start, end in pairwise(partition_starts):
        is_present = np.zeros(len(partition_counts), np.bool_)
        is_present[keys[start:end]] = True
        partition_counts += is_present
    group_count, is_shared = len(partition_counts) - 1, (partition_counts[1:] > 1) | is_open
    if not group_count or is_shared.sum() > MAX_SHARED_GROUP_COUNT:
        return GroupNumbers(None if group_count else 0, keys[:0], keys[:0], keys[:0])
    numbers = np.zeros(group_count + 1, np.min_scalar_type(group_count))
    numbers[np.argsort(~is_shared, kind="stable") + 1] = np.arange(1, group_count + 1)
    return GroupNumbers(group_count, numbers.take(keys), partition_counts[1:][is_shared], np.flatnonzero(is_shared))
