"""Topological analysis of a job's graph: levels, heights, cycles, connected components and hubs."""

from itertools import pairwise

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from forerun.job.arrays import Array, RaggedArray, rank_representatives, sort_indices

DEFAULT_HUB_REACH = 1000
MAX_HUB_COUNT = 1000
MIN_HUB_LIMIT = 64
TASKS_PER_HUB = 100
MIN_DIVIDING_INPUT_COUNT = 5  # A join of this many inputs divides its descendants among them.
MIN_VECTORIZED_FRONTIER_SIZE = 192  # Tasks plus their edges. Below this, a Python loop is faster than numpy calls.


class Traversal(Struct, frozen=True):
    """The result of Kahn's algorithm in one direction of a graph."""

    order: NDArray[np.int32]  # Omits the tasks that are on a cycle or after one.
    depths: NDArray[np.int32]  # Edges on the longest path that leads to the task.
    shares: NDArray[np.float64]  # Each task divides 1 plus its own share equally among its successors.


def traverse_graph(successors: RaggedArray, needs_shares: bool = True) -> Traversal:
    """Visit the tasks in topological order, one depth at a time, in linear time for any depth and width.

    Without needs_shares, Traversal.shares is empty.
    """
    task_count = len(successors)
    pending_counts = np.bincount(successors.values, minlength=task_count).astype(np.int32)
    state = Traversal(np.empty(task_count, np.int32), np.zeros(task_count, np.int32), np.zeros(task_count))
    roots = (pending_counts == 0).nonzero()[0]
    state.order[: len(roots)] = roots
    start, end = 0, len(roots)  # The frontier is state.order[start:end].
    while start < end:
        if _is_narrow_frontier(successors, state.order[start:end]):
            start, end = _visit_narrow_frontiers(successors, pending_counts, state, start, end)
        else:
            start, end = _visit_wide_frontier(successors, pending_counts, state, start, end, needs_shares)
    return Traversal(state.order[:end], state.depths, state.shares if needs_shares else np.empty(0))


def _is_narrow_frontier(successors: RaggedArray, frontier: Array) -> bool:
    edge_limit = MIN_VECTORIZED_FRONTIER_SIZE - len(frontier)
    return edge_limit > 0 and int(successors.lengths.take(frontier).sum()) < edge_limit


def _visit_wide_frontier(
    successors: RaggedArray, pending_counts: Array, state: Traversal, start: int, end: int, needs_shares: bool
) -> tuple[int, int]:
    frontier = state.order[start:end].astype(np.intp)
    edges = successors.take_rows(frontier)
    targets = edges.values.astype(np.intp)
    np.subtract.at(pending_counts, targets, np.int32(1))
    if needs_shares:
        portions = (1 + state.shares[frontier]) / np.maximum(edges.lengths, 1)
        np.add.at(state.shares, targets, portions.repeat(edges.lengths))
    ready = targets[pending_counts[targets] == 0]
    # Keep the last occurrence of each task. depths is scratch space until it is assigned below.
    positions = np.arange(len(ready), dtype=np.int32)
    np.maximum.at(state.depths, ready, positions)
    ready = ready[state.depths[ready] == positions]
    state.depths[ready] = state.depths[frontier[0]] + 1
    state.order[end : end + len(ready)] = ready
    return end, end + len(ready)


def _visit_narrow_frontiers(
    successors: RaggedArray, pending_counts: Array, state: Traversal, start: int, end: int
) -> tuple[int, int]:
    offsets, targets, pending = successors.offsets.data, successors.values.data, pending_counts.data
    lengths, order, depths = successors.lengths.data, state.order.data, state.depths.data
    shares = state.shares.data.cast("B").cast("d")
    frontier_size = 0
    while start < end and frontier_size < MIN_VECTORIZED_FRONTIER_SIZE:
        frontier, start, frontier_size = order[start:end], end, 0
        for task in frontier:
            portion = (1 + shares[task]) / (lengths[task] or 1)
            for target in targets[offsets[task] : offsets[task + 1]]:
                shares[target] += portion
                pending[target] -= 1
                if not pending[target]:
                    depths[target] = depths[task] + 1
                    order[end] = target
                    end += 1
                    frontier_size += 1 + lengths[target]
    return start, end


def raise_levels(inputs: RaggedArray, depths: Array, outer_levels: Array) -> Array:
    """Return the level of each task. An input of len(inputs) + i is outside the graph, and has outer_levels[i]."""
    if not len(outer_levels):
        return depths
    levels, edge_depths = np.append(depths, outer_levels), depths.take(inputs.row_indices)
    edges = sort_indices(edge_depths)
    producers, consumers = inputs.values.take(edges), inputs.row_indices.take(edges)
    for start, stop in pairwise([0, *np.bincount(edge_depths).cumsum().tolist()]):
        np.maximum.at(levels, consumers[start:stop], levels[producers[start:stop]] + 1)
    return levels[: len(depths)]


def find_cycle(inputs: RaggedArray, visited: Array) -> list[int]:
    """Return tasks of which each reads the next and the last reads the first, given an incomplete forward order."""
    is_blocked = np.ones(len(inputs), np.bool_)
    is_blocked[visited] = False
    edges = is_blocked[inputs.values]
    blocked_inputs = np.zeros(len(inputs), np.int32)
    np.maximum.at(blocked_inputs, inputs.row_indices[edges], inputs.values[edges])
    positions: dict[int, int] = {}
    task = int(is_blocked.argmax())
    while task not in positions:
        positions[task] = len(positions)
        task = blocked_inputs.item(task)
    return list(positions)[positions[task] :]


def label_components(vertex_count: int, left: Array, right: Array) -> Array:
    """Return the connected component of each vertex, numbered in order of lowest vertex, given the edges' endpoints.

    Each round hooks every root to its lowest adjacent root and then flattens the trees by pointer jumping.
    """
    roots: Array = np.arange(vertex_count, dtype=np.int32)
    while len(left):
        np.minimum.at(roots, np.maximum(left, right), np.minimum(left, right))
        while not np.array_equal(roots, jumped := roots[roots]):
            roots = jumped
        left, right = roots[left], roots[right]
        is_crossing = left != right
        left, right = left[is_crossing], right[is_crossing]
    return rank_representatives(roots)


def select_hubs(
    inputs: RaggedArray, descendant_shares: Array, hub_reach: int, is_reference: Array | bool = False
) -> list[int]:
    """Return the tasks whose estimated reach is at least hub_reach, or those that stand out if there are too many.

    The estimate counts each direct consumer and its share of its own descendants. A wide join divides its share
    among its inputs, so a task does not become a hub only by feeding one. is_reference marks the tasks that later
    appends are expected to give that reach.
    """
    is_wide_join = inputs.lengths >= MIN_DIVIDING_INPUT_COUNT
    weights = 1 + descendant_shares
    weights[is_wide_join] = 1 + descendant_shares[is_wide_join] / inputs.lengths[is_wide_join]
    reaches = np.bincount(inputs.values, weights.repeat(inputs.lengths), len(inputs)) + is_reference * hub_reach
    limit = min(MAX_HUB_COUNT, max(MIN_HUB_LIMIT, len(inputs) // TASKS_PER_HUB))
    candidates = (reaches >= hub_reach).nonzero()[0]
    if len(candidates) > limit:
        typical_reach = np.partition(reaches[candidates], -limit - 1)[-limit - 1]
        candidates = candidates[reaches[candidates] > 2 * typical_reach]
    # The inputs of a hub reach whatever the hub reaches. They are hubs too, unless the hub is a wide join.
    hubs: list[int] = candidates.tolist()
    seen = set(hubs)
    for hub in hubs:
        if not is_wide_join[hub]:
            added = [task for task in inputs.get_row(hub).tolist() if task not in seen][: limit - len(hubs)]
            seen.update(added)
            hubs.extend(added)
    return hubs
