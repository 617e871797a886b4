"""Assigns tasks to partitions and orders them (journal/partitioning.md).

1. Cluster. An edge's *fan* is the larger of its producer's consumer count and its consumer's input count. Adding edges
   in order of fan merges tasks into chains, chains into samples, samples into batches, and so on. Listing the leaves of
   this hierarchy gives an order in which every cluster is contiguous.
2. A *unit* is a largest cluster that is still small beside a partition. Units are never split.
3. Units that span the same levels form a *stratum*. Each stratum is cut, in that order, into one range of equal weight
   per partition, so every partition has work at every level. Strata with too few units to divide are pooled and cut
   together, which splits a long chain into a few ranges instead of alternating its tasks. In the order "groups", the
   units are dealt in turn instead, so that every partition has a part of the first groups.
4. A task with far more consumers than inputs, such as a reference, moves to a partition that reads it.
5. Each partition lists its tasks by descending height. That is roughly the order of their launches, so its scheduler
   reads its arrays sequentially.
"""

from collections.abc import Iterator
from concurrent.futures import Executor, Future
from heapq import heapreplace

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from forerun.job.arrays import (
    Array,
    RaggedArray,
    invert_permutation,
    mark_run_starts,
    rank_representatives,
    sort_indices,
)
from forerun.job.compile.analysis import Traversal, label_components

TASKS_PER_PARTITION = 2000
# In the order "groups", a partition that lags delays every join. Unequal groups average out only in large partitions.
ORDERED_TASKS_PER_PARTITION = 20_000
LARGE_JOB_TASK_COUNT = 500_000
MIN_CLUSTERED_TASK_COUNT = 256
MIN_UNITS_PER_PARTITION = 16
MIN_STRATUM_UNIT_COUNT = 32
MIN_SHARED_CONSUMERS_PER_INPUT = 64
ACCEPTABLE_CUT_COST = 0.05


class Layout(Struct, frozen=True):
    """The position of each task in a compiled job."""

    rows: NDArray[np.int32]  # The row of each task index.
    partitions: NDArray[np.int32]  # The partition of each row.
    starts: list[int]  # First task index of each partition, followed by the task count.


class _Edges(Struct, frozen=True):
    producers: Array
    consumers: Array
    fans: Array

    def contract(self, labels: Array) -> "_Edges":
        """Replace each endpoint by its label and drop the edges within one label."""
        producers, consumers = labels.take(self.producers), labels.take(self.consumers)
        kept = (producers != consumers).nonzero()[0]
        return _Edges(producers[kept], consumers[kept], self.fans[kept])


def choose_partition_count(task_count: int, scheduler_count: int, is_ordered: bool = False) -> int:
    """Return the number of partitions. A large job gets two per scheduler, so a failed one's load is split."""
    if task_count >= LARGE_JOB_TASK_COUNT:
        return 2 * scheduler_count
    min_size = ORDERED_TASKS_PER_PARTITION if is_ordered else TASKS_PER_PARTITION
    return max(1, min(scheduler_count, task_count // min_size))


def create_layout(order: Array, partitions: Array) -> Layout:
    """Return the layout that keeps the given order of rows within each partition, and omits empty partitions."""
    sizes = np.bincount(partitions)
    if not sizes.all():
        partitions = ((sizes > 0).cumsum(dtype=np.int32) - 1)[partitions]
    return Layout(
        order.take(sort_indices(partitions.take(order))), partitions, [0, *sizes[sizes > 0].cumsum().tolist()]
    )


def partition_tasks(
    inputs: RaggedArray,
    groups: Array,
    forward: Future[Traversal],
    backward: Future[Traversal],
    partition_count: int,
    executor: Executor,
    positions: Array,
) -> Layout:
    """Try initial clusterings until one gives an acceptable cut, and return the layout of the best.

    The traversals may still be running: clustering usually needs neither. positions is by row, as in PartitionGraph.
    """
    task_count = len(inputs)
    if task_count < MIN_CLUSTERED_TASK_COUNT:
        order = sort_indices(_label_groups(groups))
        return create_layout(order, invert_permutation(order) * partition_count // task_count)

    max_unit_size = max(1, task_count // (partition_count * MIN_UNITS_PER_PARTITION))
    selected_groups = executor.submit(_select_groups, inputs, groups, max_unit_size)
    consumer_counts = np.bincount(inputs.values, minlength=task_count).astype(np.int32)
    fans = np.maximum(consumer_counts.take(inputs.values), inputs.lengths.take(inputs.row_indices))
    edges = _Edges(inputs.values, inputs.row_indices, fans)
    results = []
    for labels in _generate_initial_labels(selected_groups.result(), forward, backward):
        order, unit_starts = _order_clusters(labels, edges, max_unit_size)
        partitions = np.empty(task_count, np.int32)
        partitions[order] = _cut_strata(unit_starts, forward.result().depths[order], partition_count)
        # A producer's output is sent once per partition, so its edges share one unit of cost.
        is_crossing = partitions.take(inputs.values) != partitions.repeat(inputs.lengths)
        cost = (1 / consumer_counts.take(inputs.values[is_crossing])).sum() / task_count
        results.append((cost, order, unit_starts, partitions))
        if cost <= ACCEPTABLE_CUT_COST:
            break
    _, order, unit_starts, partitions = min(results, key=lambda result: result[0])
    if len(positions):
        partitions[order] = _deal_units(unit_starts, positions.take(order), partition_count)
    _move_shared_tasks(inputs, consumer_counts, partitions)
    heights = backward.result().depths
    return create_layout(order.take(sort_indices(heights.max() - heights.take(order))), partitions)


def _move_shared_tasks(inputs: RaggedArray, consumer_counts: Array, partitions: Array) -> None:
    """Clustering joins sibling references through their common input, before it joins any with its consumers."""
    is_shared = consumer_counts >= MIN_SHARED_CONSUMERS_PER_INPUT * inputs.lengths.clip(1)
    edges = is_shared.take(inputs.values).nonzero()[0]
    producers, targets = inputs.values.take(edges), partitions.take(inputs.row_indices.take(edges))
    is_shared[producers[partitions.take(producers) == targets]] = False
    is_moved = is_shared.take(producers)
    partitions[producers[is_moved]] = targets[is_moved]


def _generate_initial_labels(groups: Array, forward: Future[Traversal], backward: Future[Traversal]) -> Iterator[Array]:
    """Yield labelings of the tasks. Equal labels start in one cluster, and the order of labels breaks ties."""
    if groups.max() >= 0:
        yield _label_groups(groups)
    yield np.arange(len(groups), dtype=np.int32)
    yield invert_permutation(backward.result().order[::-1])
    yield invert_permutation(forward.result().order)


def _select_groups(inputs: RaggedArray, groups: Array, max_size: int) -> Array:
    """Return groups with -1 for those above max_size tasks or with under one internal edge per two tasks."""
    keys = groups + 1
    sizes = np.bincount(keys)
    producer_keys = keys[inputs.values]
    edge_counts = np.bincount(producer_keys[producer_keys == keys.repeat(inputs.lengths)], minlength=len(sizes))
    return np.where(((2 * edge_counts >= sizes) & (sizes <= max_size))[keys], groups, -1)


def _label_groups(groups: Array) -> Array:
    """Return one label per group and one per task without a group, numbered in order of first use."""
    rows = np.arange(len(groups), dtype=np.int32)
    first_rows = np.full(groups.max() + 2, len(groups), np.int32)  # The last item absorbs group -1.
    np.minimum.at(first_rows, groups, rows)
    return rank_representatives(np.where(groups >= 0, first_rows[groups], rows))


def _build_hierarchy(labels: Array, edges: _Edges) -> list[Array]:
    """Return the parent of each cluster at each tier, from the tasks upward."""
    tiers = [labels]
    edges = edges.contract(labels)
    while len(edges.fans):
        cluster_count = int(tiers[-1].max()) + 1
        selected = (edges.fans <= 1 << (int(edges.fans.min()) - 1).bit_length()).nonzero()[0]
        tiers.append(label_components(cluster_count, edges.producers[selected], edges.consumers[selected]))
        edges = edges.contract(tiers[-1])
    return tiers


def _order_clusters(labels: Array, edges: _Edges, max_unit_size: int) -> tuple[Array, Array]:
    """Return the tasks in an order that keeps every cluster contiguous, and the position at which each unit starts."""
    tiers = _build_hierarchy(labels, edges)
    tier_sizes = [np.bincount(labels)]
    for parents in tiers[1:]:
        tier_sizes.append(np.bincount(parents, tier_sizes[-1]))
    order = np.arange(len(tier_sizes[-1]), dtype=np.int32)
    starts_unit = np.ones(len(order), np.bool_)
    for parents, parent_sizes in zip(reversed(tiers), reversed(tier_sizes), strict=True):
        # The first child inherits its parent's boundary. Every child of an oversized parent starts a unit.
        is_oversized = parent_sizes.take(order) > max_unit_size
        parent_positions = invert_permutation(order).take(parents)
        order = sort_indices(parent_positions)
        parent_positions = parent_positions.take(order)
        starts_unit = starts_unit.take(parent_positions) & mark_run_starts(parent_positions)
        starts_unit |= is_oversized.take(parent_positions)
    return order, starts_unit.nonzero()[0]


def _cut_strata(unit_starts: Array, levels: Array, partition_count: int) -> Array:
    """Return the partition of each position, given the level of each position."""
    sizes = np.diff(unit_starts, append=len(levels))
    spans = np.minimum.reduceat(levels, unit_starts).astype(np.int64) << 32 | np.maximum.reduceat(levels, unit_starts)
    _, strata, unit_counts = np.unique(spans, return_inverse=True, return_counts=True)
    is_heavy = np.bincount(strata, sizes) * MIN_UNITS_PER_PARTITION >= 2 * len(levels)
    is_divisible = is_heavy | (unit_counts >= max(MIN_STRATUM_UNIT_COUNT, 4 * partition_count))
    strata = np.where(is_divisible[strata], strata + 1, 0)

    units = sort_indices(strata)
    weights = np.bincount(strata, sizes)
    midpoints = sizes[units].cumsum() - sizes[units] / 2 - (weights.cumsum() - weights)[strata[units]]
    partitions = np.empty(len(units), np.int32)
    partitions[units] = midpoints * partition_count // weights[strata[units]]
    if weights[0] * partition_count * MIN_UNITS_PER_PARTITION <= len(levels):
        # The pool is too light to unbalance a partition. Each of its units, typically a join, follows its predecessor.
        partitions = partitions[np.maximum.accumulate(np.where(strata > 0, np.arange(len(units)), 0))]
    return partitions.repeat(sizes)


def _deal_units(unit_starts: Array, positions: Array, partition_count: int) -> Array:
    """Give each unit, from the first that is due, to the partition with the fewest tasks."""
    sizes = np.diff(unit_starts, append=len(positions))
    partitions, loads = np.empty(len(sizes), np.int32), [(0, partition) for partition in range(partition_count)]
    units = np.maximum.reduceat(positions, unit_starts).argsort(kind="stable")
    for unit, size in zip(units.tolist(), sizes[units].tolist(), strict=True):
        task_count, partitions[unit] = loads[0]
        heapreplace(loads, (task_count + size, loads[0][1]))
    return partitions.repeat(sizes)
