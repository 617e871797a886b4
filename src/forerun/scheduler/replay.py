"""Rebuilds a partition's committed state from its log."""

from dataclasses import dataclass
from itertools import chain
from mmap import MAP_PRIVATE, mmap

import numpy as np
from numpy.typing import NDArray

from forerun.job.graph import PartitionGraph
from forerun.lineage.tags import ATTEMPTS_PER_EPOCH
from forerun.outputs import DIGEST_BYTES, Output
from forerun.scheduler.effects import Claim
from forerun.sink.records import CommitBatch


@dataclass(frozen=True)
class ReplayedLog:
    length: int
    committed: NDArray[np.bool_]  # By node. A remote input counts once all its consumers here are committed.
    attempt_numbers: NDArray[np.int64]  # By own task: the committed attempt, or the start of the epoch's range.
    digests: mmap  # DIGEST_BYTES per node. Slices faster than a bytearray, and takes memory only once written.
    consumer_counts: NDArray[np.int32]  # By node: its uncommitted consumers in this partition.
    outputs: dict[int, Output | None]  # Of the committed tasks that a consumer may still need.
    failed_nodes: list[int]
    committed_at: float


def replay_log(claim: Claim, graph: PartitionGraph, batches: list[CommitBatch]) -> ReplayedLog:
    task_count = graph.task_count
    node_count = task_count + len(graph.remote_tasks)
    nodes = np.fromiter(chain.from_iterable(batch.tasks for batch in batches), np.int64) - graph.first_task

    committed = np.zeros(node_count, np.bool_)
    committed[nodes] = True
    uncommitted_edges = np.concatenate(([0], np.cumsum(~committed[graph.consumers])))
    consumer_counts = np.diff(uncommitted_edges[graph.consumer_offsets]).astype(np.int32)
    committed[task_count:] = consumer_counts[task_count:] == 0

    attempt_numbers = np.full(task_count, (claim.ownership.epoch - 1) * ATTEMPTS_PER_EPOCH, np.int64)
    attempt_numbers[nodes] = np.fromiter(chain.from_iterable(batch.attempts for batch in batches), np.int64)

    digest_type = np.dtype((np.void, DIGEST_BYTES))
    digests = mmap(-1, node_count * DIGEST_BYTES, MAP_PRIVATE)
    np.frombuffer(digests, digest_type)[nodes] = np.frombuffer(b"".join(each.digests for each in batches), digest_type)

    logged_outputs = list(chain.from_iterable(batch.outputs for batch in batches))
    rows = np.flatnonzero(consumer_counts[nodes] + np.diff(graph.export_offsets)[nodes])
    failures = (failure for batch in batches if batch.run == claim.job.run for failure in batch.failures)
    return ReplayedLog(
        length=len(batches),
        committed=committed,
        attempt_numbers=attempt_numbers,
        digests=digests,
        consumer_counts=consumer_counts,
        outputs={node: logged_outputs[row] for node, row in zip(nodes[rows].tolist(), rows.tolist(), strict=True)},
        failed_nodes=[failure.task - graph.first_task for failure in failures],
        committed_at=max((batch.committed_at for batch in batches), default=0),
    )
