"""Finds the partitions that their owner loads only when a message arrives for them (journal/many-appends.md)."""

from collections.abc import Mapping
from itertools import pairwise

from forerun.job.format.manifest import AppendList
from forerun.sink.records import PartitionSummary

Summaries = Mapping[int, PartitionSummary]  # By partition.


def select_dormant_partitions(appends: AppendList, summaries: Summaries) -> Summaries:
    """Return the summaries of the partitions that are a whole append, and have committed every task.

    Such a partition exports only kept outputs, which the stores hold until the job succeeds, so it has no cut to free.
    Partition 0 is never dormant, because only a scheduler with a loaded partition keeps the job's trees on the workers.
    """
    starts = appends.partition_starts
    bounds = pairwise([*appends.first_partitions, len(starts) - 1])
    return {
        first: summary
        for first, stop in bounds
        if first and stop == first + 1 and (summary := summaries.get(first))
        if summary.settled and summary.committed_count == starts[stop] - starts[first]
    }
