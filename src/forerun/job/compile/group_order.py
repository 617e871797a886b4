"""The order "groups": when each task is due, if the job's groups are to finish one after another."""

from itertools import pairwise

import numpy as np

from forerun.job.arrays import Array, RaggedArray, sort_indices
from forerun.job.format.graph import LAST_POSITION


def compute_positions(inputs: RaggedArray, groups: Array, heights: Array) -> Array:
    """Return each row's value of PartitionGraph.positions. groups is numbered in order of first use, or is -1."""
    sizes = np.bincount(groups[groups >= 0])
    starts = (sizes.cumsum() - sizes) * LAST_POSITION // max(sizes.sum(), 1)
    positions: Array = np.append(starts, LAST_POSITION).astype(np.uint16)[groups]
    edge_heights = heights.take(inputs.row_indices)
    edges = sort_indices(edge_heights)
    producers, consumers = inputs.values.take(edges), inputs.row_indices.take(edges)
    for start, stop in pairwise([0, *np.bincount(edge_heights).cumsum().tolist()]):
        np.minimum.at(positions, producers[start:stop], positions[consumers[start:stop]])
    return positions
