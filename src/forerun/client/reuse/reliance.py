"""Finds the reused results that have committed without their bytes, because their consumers were to be reused too."""

from collections.abc import Iterable

import numpy as np

from forerun.client.reading.commits import BATCHES_PER_READ
from forerun.client.reading.verified import read_image_logs
from forerun.client.reuse.graph import JobGraph
from forerun.client.reuse.submission import load_graph
from forerun.concurrency import split_batches
from forerun.errors import InvalidInputError
from forerun.job.format.graph import PUBLISH_FLAG
from forerun.outputs import FileSet
from forerun.sink.client import SinkClient
from forerun.sink.records import CommitBatch


class CommittedOutputs:
    def __init__(self, graph: JobGraph) -> None:
        self._graph = graph
        self._is_committed = np.zeros(len(graph), np.bool_)
        self._lacks_bytes = np.zeros(len(graph), np.bool_)

    def add_batches(self, batches: Iterable[CommitBatch]) -> None:
        """Each log must be added in its order."""
        for batch in batches:
            self._is_committed[batch.tasks] = True
            outputs = dict(zip(batch.tasks, batch.outputs, strict=True)) if batch.reused_from else {}
            for task in (each for tasks in batch.reused_from.values() for each in tasks):
                output = outputs[task]
                self._lacks_bytes[task] = output is None or (
                    isinstance(output, FileSet) and output.list_blob_digests() != []
                )
            self._lacks_bytes[batch.stored] = False

    def list_needed_without_bytes(self) -> list[int]:
        """Return the reused results that an uncommitted task would read, and of which the sink has only digests."""
        graph = self._graph
        is_needed = graph.mark_tasks(graph.list_inputs(np.flatnonzero(~self._is_committed)))
        tasks: list[int] = np.flatnonzero(is_needed & self._lacks_bytes & (graph.flags & PUBLISH_FLAG == 0)).tolist()
        return tasks


async def check_plans_are_dispensable(sink: SinkClient, job_id: str) -> int:
    """Raise InvalidInputError unless every uncommitted task of the job could run instead of being reused.

    Returns the number of committed reused results for which that holds.
    """
    image = await sink.get_job_image(job_id, has_pin_sets=False)
    job, partitions = image.assignment.job, [i for i, each in enumerate(image.summaries) if each.committed_count]
    reused_count = sum(summary.counters.reused_count for summary in image.summaries)
    if job.is_final or not reused_count:
        return reused_count
    outputs = CommittedOutputs(graph := await load_graph(sink, job))
    for log in (await read_image_logs(sink, image, partitions)).values():
        for page in split_batches(log, BATCHES_PER_READ):
            outputs.add_batches(await sink.read_batches(page))
    if tasks := outputs.list_needed_without_bytes():
        raise InvalidInputError(
            f"job {job_id!r} cannot change its tools: it has reused {graph.read_task_id(tasks[0])!r} without its "
            f"files, which an uncommitted task would then need; submit the job again with `--reuse {job_id}`"
        )
    return reused_count
