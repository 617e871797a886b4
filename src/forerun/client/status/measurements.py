"""When and where a job's committed tasks ran and what they used, as columns."""

from array import array
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass
from itertools import count

import numpy as np

from forerun.client.reading.catalog import JobCatalog
from forerun.client.reading.commits import iterate_batches
from forerun.job.arrays import Array
from forerun.sink.client import SinkClient

TASK_TYPE = np.dtype(
    [
        *((name, np.int32) for name in ("step", "level", "worker", "cpus", "memory_mb")),
        *((name, np.float64) for name in ("committed_at", "started_at", "duration_s", "cpu_s", "peak_memory_mb")),
        ("is_command", np.bool_),
    ]
)
_USAGE_FIELDS = "started_at", "duration_s", "cpu_s", "peak_memory_mb"


@dataclass(frozen=True)
class Measurements:
    """Of primary executions. committed_at is 0 for an uncommitted task, and started_at wherever it is unknown."""

    tasks: "np.ndarray[tuple[int], np.dtype[np.void]]"  # TASK_TYPE, by task index.
    step_names: list[str]
    worker_names: list[str]

    def group_by_step(self, indices: Array) -> dict[str, Array]:
        """Return the task indices of each step, in pipeline order."""
        groups = self._group_tasks(indices, "step", self.step_names).items()
        return dict(sorted(groups, key=lambda item: (self.tasks["level"][item[1]].min(), item[0])))

    def group_by_worker(self, indices: Array) -> dict[str, Array]:
        return self._group_tasks(indices, "worker", self.worker_names)

    def _group_tasks(self, indices: Array, field: str, names: list[str]) -> dict[str, Array]:
        ordered = indices[self.tasks[field][indices].argsort(kind="stable")]
        values, starts = np.unique(self.tasks[field][ordered], return_index=True)
        return dict(zip(map(names.__getitem__, values.tolist()), np.split(ordered, starts[1:]), strict=False))


async def read_measurements(sink: SinkClient, catalog: JobCatalog, partitions: Iterable[int]) -> Measurements:
    tasks = np.zeros(catalog.job.task_count, TASK_TYPE)
    steps, workers = defaultdict[str, int](count().__next__), defaultdict[str, int](count().__next__)
    for partition, digests in (await sink.read_logs(catalog.job, dict.fromkeys(partitions, 0))).items():
        graph = await catalog.read_graph(partition)
        own = tasks[graph.first_task : graph.first_task + graph.task_count]
        own["step"] = list(map(steps.__getitem__, (await catalog.load_step_names(partition)).tolist()))
        own["level"], own["cpus"], own["memory_mb"] = graph.levels, graph.cpus, graph.memory_mb
        async for batch in iterate_batches(sink, digests):
            rows, commands = array("i", batch.tasks), array("i", batch.commands)
            tasks["committed_at"][rows], tasks["is_command"][commands] = batch.committed_at, True
            tasks["worker"][rows] = list(map(workers.__getitem__, batch.workers))
            for name in _USAGE_FIELDS if commands else ():
                tasks[name][commands] = [getattr(record, name) for record in batch.commands.values()]
            for reused in batch.reused_from.values():
                tasks["started_at"][reused] = 0
    return Measurements(tasks, list(steps), list(workers))
