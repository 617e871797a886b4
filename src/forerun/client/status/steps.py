"""The time and memory that a job's commands used, by step."""

from collections.abc import Sequence

import numpy as np

from forerun.client.reading.catalog import JobCatalog
from forerun.client.status.measurements import Measurements, read_measurements
from forerun.client.status.report import Distribution, StepSummary
from forerun.job.arrays import Array
from forerun.sink.client import SinkClient
from forerun.sink.records import JobRecord, PartitionSummary

MAX_IMPLICIT_TASK_COUNT = 20_000  # Reading more commit records would delay `status`, so it must be requested.


async def read_step_summaries(
    sink: SinkClient, job: JobRecord, summaries: Sequence[PartitionSummary], is_requested: bool
) -> list[StepSummary] | None:
    """A large job gives None unless is_requested."""
    partitions = [partition for partition, summary in enumerate(summaries) if summary.counters.command_count]
    if not partitions:
        return []
    if not is_requested and job.task_count > MAX_IMPLICIT_TASK_COUNT:
        return None
    catalog = await JobCatalog.load(sink, job)
    return await summarize_steps(catalog, await read_measurements(sink, catalog, partitions))


async def summarize_steps(catalog: JobCatalog, measurements: Measurements) -> list[StepSummary]:
    """Return the steps of the committed commands in pipeline order."""
    steps = []
    for name, indices in measurements.group_by_step(np.flatnonzero(measurements.tasks["is_command"])).items():
        tasks = measurements.tasks[indices]
        largest_task = await catalog.get_task_id(int(indices[tasks["peak_memory_mb"].argmax()]))
        usage = [compute_distribution(tasks[field]) for field in ("duration_s", "cpu_s", "peak_memory_mb")]
        declared = int(tasks["cpus"].max()), int(tasks["memory_mb"].max()) or None
        steps.append(StepSummary(name, len(tasks), largest_task, *declared, *usage))
    return steps


def compute_distribution(values: Array) -> Distribution:
    return Distribution(*np.percentile(values, (50, 99, 100), method="inverted_cdf").round(3).tolist())
