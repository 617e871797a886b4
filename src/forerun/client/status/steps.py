"""The time and memory that a job's commands used, by step."""

from array import array
from collections import defaultdict
from collections.abc import Sequence

import numpy as np

from forerun.client.reading.catalog import JobCatalog
from forerun.client.reading.commits import iterate_batches
from forerun.client.status.report import Distribution, StepSummary
from forerun.job.arrays import Array
from forerun.sink.client import SinkClient
from forerun.sink.records import JobRecord, PartitionSummary

MAX_IMPLICIT_TASK_COUNT = 20_000  # Reading more commit records would delay `status`, so it must be requested.


async def summarize_steps(
    sink: SinkClient, job: JobRecord, summaries: Sequence[PartitionSummary], is_requested: bool
) -> list[StepSummary] | None:
    """Return the steps of the committed commands in pipeline order. A large job gives None unless is_requested."""
    partitions = [partition for partition, summary in enumerate(summaries) if summary.counters.command_count]
    if not partitions:
        return []
    if not is_requested and job.task_count > MAX_IMPLICIT_TASK_COUNT:
        return None
    catalog = await JobCatalog.load(sink, job)
    measurements = await _read_measurements(sink, catalog, partitions)
    steps = []
    for name, values in sorted(measurements.items(), key=lambda item: (min(item[1][::7]), item[0])):
        _, tasks, cpus, memory_mb, durations, cpu_times, peaks = np.frombuffer(values).reshape(-1, 7).T
        largest_task = await catalog.get_task_id(int(tasks[peaks.argmax()]))
        usage = [_compute_distribution(column) for column in (durations, cpu_times, peaks)]
        declared = int(cpus.max()), int(memory_mb.max()) or None
        steps.append(StepSummary(name, len(tasks), largest_task, *declared, *usage))
    return steps


async def _read_measurements(sink: SinkClient, catalog: JobCatalog, partitions: list[int]) -> "dict[str, array[float]]":
    """Concatenate, by step, each command's level, task index, cpus, memory_mb, duration_s, cpu_s and peak memory."""
    measurements: defaultdict[str, array[float]] = defaultdict(lambda: array("d"))
    for partition, digests in (await sink.read_logs(catalog.job, dict.fromkeys(partitions, 0))).items():
        names, graph = await catalog.load_step_names(partition), await catalog.read_graph(partition)
        levels, cpus, memory_mb = graph.levels.data, graph.cpus.data, graph.memory_mb.data
        async for batch in iterate_batches(sink, digests):
            for task, record in batch.commands.items():
                vertex = task - graph.first_task
                usage = record.duration_s, record.cpu_s, record.peak_memory_mb
                measurements[names[vertex]].extend((levels[vertex], task, cpus[vertex], memory_mb[vertex], *usage))
    return measurements


def _compute_distribution(values: Array) -> Distribution:
    return Distribution(*np.percentile(values, (50, 99, 100), method="inverted_cdf").round(3).tolist())
