"""Rebuilds a partition's committed state from its log."""

from dataclasses import dataclass
from itertools import chain
from mmap import MAP_PRIVATE, mmap

import numpy as np
from numpy.typing import NDArray

from forerun.job.graph import PUBLISH_FLAG, PartitionGraph
from forerun.lineage.tags import ATTEMPTS_PER_EPOCH
from forerun.outputs import DIGEST_BYTES, Output
from forerun.partition.interfaces import Claim
from forerun.sink.records import CommitBatch


@dataclass(frozen=True)
class ReplayedLog:
    length: int
    committed: NDArray[np.bool_]  # By vertex. A remote input counts once all its consumers here are committed.
    attempt_numbers: NDArray[np.int64]  # By vertex: the committed attempt, or min_attempt_number.
    min_attempt_number: int  # This epoch's attempts have higher numbers.
    digests: mmap  # DIGEST_BYTES per vertex. Slices faster than a bytearray, and takes memory only once written.
    consumer_counts: NDArray[np.int32]  # By vertex: its uncommitted consumers in this partition.
    outputs: dict[int, Output | None]  # Of the committed tasks that a consumer or a recomputation may still read.
    failed_vertices: list[int]
    committed_at: float


def replay_log(claim: Claim, graph: PartitionGraph, batches: list[CommitBatch]) -> ReplayedLog:
    task_count = graph.task_count
    vertex_count = task_count + len(graph.remote_tasks)
    vertices = np.fromiter(chain.from_iterable(batch.tasks for batch in batches), np.int64) - graph.first_task

    committed = np.zeros(vertex_count, np.bool_)
    committed[vertices] = True
    uncommitted_edges = np.concatenate(([0], np.cumsum(~committed[graph.consumers])))
    consumer_counts = np.diff(uncommitted_edges[graph.consumer_offsets]).astype(np.int32)
    committed[task_count:] = consumer_counts[task_count:] == 0

    min_attempt_number = (claim.ownership.epoch - 1) * ATTEMPTS_PER_EPOCH
    attempt_numbers = np.full(vertex_count, min_attempt_number, np.int64)
    attempt_numbers[vertices] = np.fromiter(chain.from_iterable(batch.attempts for batch in batches), np.int64)

    digest_type = np.dtype((np.void, DIGEST_BYTES))
    digests = mmap(-1, vertex_count * DIGEST_BYTES, MAP_PRIVATE)
    logged_digests = np.frombuffer(b"".join(batch.digests for batch in batches), digest_type)
    np.frombuffer(digests, digest_type)[vertices] = logged_digests

    logged_outputs = list(chain.from_iterable(batch.outputs for batch in batches))
    is_needed = (consumer_counts[:task_count] + np.diff(graph.export_offsets) > 0) | find_published_inputs(graph)
    rows = np.flatnonzero(is_needed[vertices])
    failures = (failure for batch in batches if batch.run == claim.job.run for failure in batch.failures)
    return ReplayedLog(
        length=len(batches),
        committed=committed,
        attempt_numbers=attempt_numbers,
        min_attempt_number=min_attempt_number,
        digests=digests,
        consumer_counts=consumer_counts,
        outputs=dict(zip(vertices[rows].tolist(), map(logged_outputs.__getitem__, rows.tolist()), strict=True)),
        failed_vertices=[failure.task - graph.first_task for failure in failures],
        committed_at=max((batch.committed_at for batch in batches), default=0),
    )


def find_published_inputs(graph: PartitionGraph) -> NDArray[np.bool_]:
    """Return which own tasks are published and have consumers. Recovery reads those from the sink."""
    is_published_input: NDArray[np.bool_] = (graph.flags & PUBLISH_FLAG > 0) & (graph.heights > 0)
    return is_published_input
