"""The time and memory that a job's commands used, by step. A step is derived from task ids; see docs/results.md."""

import re
from array import array
from collections import defaultdict
from collections.abc import Collection, Sequence
from typing import NamedTuple

import numpy as np

from forerun.client.reading.catalog import JobCatalog
from forerun.client.reading.commits import iterate_batches
from forerun.client.status.report import Distribution, StepSummary
from forerun.job.arrays import Array
from forerun.sink.client import SinkClient
from forerun.sink.records import JobRecord, PartitionSummary

MAX_STEP_COUNT = 100
MAX_IMPLICIT_TASK_COUNT = 20_000  # Reading more commit records would delay `status`, so it must be requested.

_NUMBER = re.compile(r"\d+")
_SEPARATORS = "/._- "


class StepKey(NamedTuple):
    name: str
    level: int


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
    merged: defaultdict[str, array[float]] = defaultdict(lambda: array("d"))
    for key, name in sorted(name_steps(measurements).items(), key=lambda item: (item[0].level, item[1])):
        merged[name] += measurements.pop(key)
    steps = []
    for name, values in merged.items():
        tasks, cpus, memory_mb, durations, cpu_times, peaks = np.frombuffer(values).reshape(-1, 6).T
        largest_task = await catalog.get_task_id(int(tasks[peaks.argmax()]))
        usage = [_compute_distribution(column) for column in (durations, cpu_times, peaks)]
        declared = int(cpus.max()), int(memory_mb.max()) or None
        steps.append(StepSummary(name, len(tasks), largest_task, *declared, *usage))
    return steps


async def _read_measurements(
    sink: SinkClient, catalog: JobCatalog, partitions: list[int]
) -> "dict[StepKey, array[float]]":
    """Return the task index, cpus, memory_mb, duration_s, cpu_s and peak_memory_mb of each command, concatenated."""
    measurements: defaultdict[StepKey, array[float]] = defaultdict(lambda: array("d"))
    for partition, digests in (await sink.read_logs(catalog.job, dict.fromkeys(partitions, 0))).items():
        names, graph = await catalog.load_names(partition), await catalog.read_graph(partition)
        levels, cpus, memory_mb = graph.levels.data, graph.cpus.data, graph.memory_mb.data
        async for batch in iterate_batches(sink, digests):
            for task, record in batch.commands.items():
                vertex = task - graph.first_task
                key = StepKey(remove_group(names.ids[vertex], names.groups[vertex]), levels[vertex])
                usage = record.duration_s, record.cpu_s, record.peak_memory_mb
                measurements[key].extend((task, cpus[vertex], memory_mb[vertex], *usage))
    return measurements


def remove_group(task_id: str, group: str | None) -> str:
    """Return "align" for "s1/align", "align/s1" or "s1.align" in the group "s1"."""
    if group is None:
        return task_id
    if task_id.startswith(f"{group}/"):
        return task_id[len(group) + 1 :]
    for name in (group, group.rpartition("/")[2]):
        for before, found, after in (task_id.partition(name), task_id.rpartition(name)) if name else ():
            if found and before[-1:] in _SEPARATORS and after[:1] in _SEPARATORS:
                return (before + after[1:]).strip(_SEPARATORS) or "*"
    return task_id


def name_steps(keys: Collection[StepKey]) -> dict[StepKey, str]:
    """Give one name to the tasks of a level that differ only in numbers, and generalize until few names remain."""
    patterns = {key: _NUMBER.sub("*", key.name) for key in keys}
    variants: defaultdict[tuple[str, int], set[str]] = defaultdict(set)
    for key, pattern in patterns.items():
        variants[pattern, key.level].add(key.name)
    scattered = {pattern for (pattern, _), names in variants.items() if len(names) > 1}
    names = {key: pattern if pattern in scattered else key.name for key, pattern in patterns.items()}
    if len(set(names.values())) <= MAX_STEP_COUNT:
        return names
    segments = {pattern: pattern.split("/") for pattern in set(patterns.values())}
    values: defaultdict[tuple[int, int], set[str]] = defaultdict(set)  # By segment count and position.
    for parts in segments.values():
        for position, part in enumerate(parts):
            values[len(parts), position].add(part)
    for length, position in sorted(values, key=lambda column: (-len(values[column]), column)):
        if len(set(map(tuple, segments.values()))) <= MAX_STEP_COUNT:
            break
        for parts in segments.values():
            if len(parts) == length:
                parts[position] = "*"
    return {key: "/".join(segments[pattern]) for key, pattern in patterns.items()}


def _compute_distribution(values: Array) -> Distribution:
    return Distribution(*np.percentile(values, (50, 99, 100), method="inverted_cdf").round(3).tolist())
