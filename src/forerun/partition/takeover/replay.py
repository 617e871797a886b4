"""Rebuilds a partition's state from its log."""

from dataclasses import dataclass, replace
from itertools import chain
from mmap import MAP_PRIVATE, mmap

import numpy as np
from numpy.typing import NDArray

from forerun.job.format.graph import PUBLISH_FLAG, PartitionGraph
from forerun.lineage.edges import remove_entries
from forerun.lineage.tags import ATTEMPTS_PER_EPOCH
from forerun.outputs import DIGEST_BYTES, FileSet, Output
from forerun.partition.interfaces import Claim
from forerun.sink.records import CommitBatch, TaskFailure
from forerun.sink.verified_rows import collect_verified_rows

INLINE_SIZE_MASK = 0x1FFF


@dataclass(frozen=True)
class ReplayedLog:
    graph: PartitionGraph  # Without omitted_edges.
    omitted_edges: list[tuple[int, int]]  # (vertex, input vertex), of committed tasks and of this run.
    omitting_entries: list[int]
    length: int
    committed: NDArray[np.bool_]  # By vertex. A remote input counts once all its consumers here are committed.
    attempt_numbers: NDArray[np.int64]  # By vertex: the committed attempt, or min_attempt_number.
    min_attempt_number: int  # This epoch's attempts have higher numbers.
    digests: mmap  # DIGEST_BYTES per vertex. Slices faster than a bytearray, and takes memory only once written.
    consumer_counts: NDArray[np.int32]  # By vertex: its uncommitted consumers in this partition.
    outputs: dict[int, Output | None]  # Of the committed tasks that a consumer or a recomputation may still read.
    uncopied_vertices: list[int]  # Committed by an earlier release and still needed, but perhaps only on workers.
    unprotected_vertices: list[int]  # Those, and the ancestors that their recomputation would recompute.
    verified_rows: list[CommitBatch]  # The revocable ones.
    has_file_sets: bool
    layouts: NDArray[np.int64]  # By vertex: compute_layout of a committed FileSet, or else 0.
    failures: list[TaskFailure]  # Of this run.
    latest_failures: dict[int, TaskFailure]  # By task index, of any run.
    stored_vertices: list[int]  # Unpublished results whose blobs the log has not freed.
    durable_vertices: list[int]  # Those of them that no earlier release can have evicted.
    skipped_tasks: list[int]
    committed_at: float


def replay_log(claim: Claim, graph: PartitionGraph, batches: list[CommitBatch]) -> ReplayedLog:
    omitted_edges = _list_omitted_edges(claim, graph, batches)
    graph = _remove_edges(graph, omitted_edges) if omitted_edges else graph
    task_count = graph.task_count
    vertex_count = task_count + len(graph.remote_tasks)
    vertices = np.fromiter(chain.from_iterable(batch.tasks for batch in batches), np.int64) - graph.first_task

    committed = np.zeros(vertex_count, np.bool_)
    committed[vertices] = True
    uncommitted_edges = np.concatenate(([0], np.cumsum(~committed[graph.consumers])))
    consumer_counts = np.diff(uncommitted_edges[graph.consumer_offsets]).astype(np.int32)
    committed[task_count:] = (consumer_counts[task_count:] == 0) & (np.diff(graph.consumer_offsets)[task_count:] > 0)

    min_attempt_number = (claim.ownership.epoch - 1) * ATTEMPTS_PER_EPOCH
    attempt_numbers = np.full(vertex_count, min_attempt_number, np.int64)
    attempt_numbers[vertices] = np.fromiter(chain.from_iterable(batch.attempts for batch in batches), np.int64)

    digest_type = np.dtype((np.void, DIGEST_BYTES))
    digests = mmap(-1, vertex_count * DIGEST_BYTES, MAP_PRIVATE)
    logged_digests = np.frombuffer(b"".join(batch.digests for batch in batches), digest_type)
    np.frombuffer(digests, digest_type)[vertices] = logged_digests

    logged_outputs = list(chain.from_iterable(batch.outputs for batch in batches))
    layouts = np.zeros(vertex_count, np.int64)
    is_volatile = np.zeros(task_count, np.bool_)
    for vertex, output in zip(vertices.tolist(), logged_outputs, strict=True):
        if not isinstance(output, bytes):
            is_volatile[vertex] = output is None or bool(output.list_blob_digests())
            layouts[vertex] = compute_layout(output) if output else 0
    stored_vertices = [task - graph.first_task for task in sorted(collect_retained_tasks(batches))]
    durable_vertices = [task - graph.first_task for task in sorted(collect_durable_tasks(batches))]
    is_volatile[durable_vertices] = is_volatile[graph.flags & PUBLISH_FLAG > 0] = False
    has_durable_cut = np.repeat([each.has_durable_cut for each in batches], [len(each.tasks) for each in batches])
    is_volatile[vertices[has_durable_cut.astype(np.bool_)]] = False
    is_needed = consumer_counts[:task_count] + np.diff(graph.export_offsets) > 0
    uncopied_vertices = np.flatnonzero(is_needed & is_volatile).tolist()
    unprotected_vertices = _list_unprotected(graph, uncopied_vertices, is_volatile, is_needed)
    is_needed |= find_published_inputs(graph)
    is_needed[stored_vertices] = True
    rows, verified_rows = np.flatnonzero(is_needed[vertices]), collect_verified_rows(batches)
    return ReplayedLog(
        graph=graph,
        omitted_edges=omitted_edges,
        omitting_entries=[index for index, batch in enumerate(batches) if batch.omitted_inputs],
        length=len(batches),
        committed=committed,
        attempt_numbers=attempt_numbers,
        min_attempt_number=min_attempt_number,
        digests=digests,
        consumer_counts=consumer_counts,
        outputs=dict(zip(vertices[rows].tolist(), map(logged_outputs.__getitem__, rows.tolist()), strict=True)),
        failures=[failure for batch in batches if batch.run == claim.job.run for failure in batch.failures],
        latest_failures={failure.task: failure for batch in batches for failure in batch.failures},
        stored_vertices=stored_vertices,
        durable_vertices=durable_vertices,
        uncopied_vertices=uncopied_vertices,
        unprotected_vertices=unprotected_vertices,
        verified_rows=verified_rows,
        has_file_sets=bool(verified_rows or layouts.any()),
        layouts=layouts,
        skipped_tasks=[task for batch in batches for task in batch.list_skipped_tasks()],
        committed_at=max((batch.committed_at for batch in batches), default=0),
    )


def _list_unprotected(
    graph: PartitionGraph, uncopied: list[int], is_volatile: NDArray[np.bool_], is_needed: NDArray[np.bool_]
) -> list[int]:
    """Return the tasks that would be recomputed if no worker held any output, and set is_needed for their inputs."""
    unprotected = uncopied.copy()
    for vertex in unprotected:
        for each in graph.inputs[graph.input_offsets[vertex] : graph.input_offsets[vertex + 1]].tolist():
            if each < graph.task_count and not is_needed[each]:
                is_needed[each] = True
                unprotected += [each] if is_volatile[each] else []
    return unprotected


def _list_omitted_edges(claim: Claim, graph: PartitionGraph, batches: list[CommitBatch]) -> list[tuple[int, int]]:
    def find_vertex(task: int) -> int:
        vertex = task - graph.first_task
        is_own = 0 <= vertex < graph.task_count
        return vertex if is_own else graph.task_count + int(graph.remote_tasks.searchsorted(task))

    omissions = {each for batch in batches if batch.run == claim.job.run for each in batch.omissions}
    omissions |= {(task, each) for batch in batches for task, inputs in batch.omitted_inputs.items() for each in inputs}
    return [(find_vertex(task), find_vertex(input_task)) for task, input_task in sorted(omissions)]


def _remove_edges(graph: PartitionGraph, edges: list[tuple[int, int]]) -> PartitionGraph:
    input_offsets, inputs = remove_entries(graph.input_offsets, graph.inputs, edges)
    offsets, consumers = remove_entries(graph.consumer_offsets, graph.consumers, [edge[::-1] for edge in edges])
    return replace(graph, input_offsets=input_offsets, inputs=inputs, consumer_offsets=offsets, consumers=consumers)


def compute_layout(output: FileSet) -> int:
    """Return a nonzero checksum of what the output's digest does not cover. Its low bits are the total inline size."""
    checksum = inline_bytes = 0
    for file in output.files:
        checksum = hash((checksum, file.size, file.data is None))
        inline_bytes += len(file.data or b"")
    return (checksum | 1 << 62) & ~INLINE_SIZE_MASK | inline_bytes & INLINE_SIZE_MASK


def collect_retained_tasks(batches: list[CommitBatch]) -> set[int]:
    tasks: set[int] = set()
    for batch in batches:
        tasks.update(batch.stored)
        tasks.difference_update(batch.freed)
    return tasks


def collect_durable_tasks(batches: list[CommitBatch]) -> set[int]:
    """Return the retained tasks that are on a majority of stores. Those of 2a12099 may have been evicted."""
    return collect_retained_tasks([batch for batch in batches if batch.has_durable_cut])


def collect_omitted_tasks(batches: list[CommitBatch]) -> frozenset[int]:
    """Return the tasks without which a task of batches has committed."""
    return frozenset(task for batch in batches for inputs in batch.omitted_inputs.values() for task in inputs)


def find_published_inputs(graph: PartitionGraph) -> NDArray[np.bool_]:
    """Return which own tasks are published and have consumers. Recovery reads those from the sink."""
    has_consumers = (graph.heights > 0) | (np.diff(graph.export_offsets) > 0)
    is_published_input: NDArray[np.bool_] = (graph.flags & PUBLISH_FLAG > 0) & has_consumers
    return is_published_input
