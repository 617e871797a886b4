"""Finds the tasks that may start before the rest of their job is validated."""

from collections.abc import Callable

import numpy as np

from forerun.job.arrays import Array, RaggedArray
from forerun.job.compile.parser import ParsedChunk
from forerun.job.format.spec import SourceTask

SourceListener = Callable[[bytes, list[SourceTask]], object]  # Takes the job's encoded settings and the tasks.

MAX_SOURCE_COUNT = 1024


def find_first_sources(input_counts: Array) -> Array:
    return np.flatnonzero(input_counts == 0)[:MAX_SOURCE_COUNT]


def list_sources(chunk: ParsedChunk) -> list[SourceTask]:
    """Return the synthetic ones. A command must see the job's trees, which are pinned only once the job exists."""
    is_command = np.frombuffer(chunk.is_command, np.bool_)
    specs = RaggedArray(np.frombuffer(chunk.spec_sizes, np.int32), np.frombuffer(chunk.specs, np.uint8))
    cpus, memory_mb = np.frombuffer(chunk.cpus, np.uint16), np.frombuffer(chunk.memory_mb, np.uint32)
    rows_with_resources = {row for _, rows in chunk.resource_declarations for row in rows}
    return [
        SourceTask(specs.get_row(row).tobytes(), cpus.item(row), memory_mb.item(row))
        for row in find_first_sources(np.frombuffer(chunk.input_counts, np.int32)).tolist()
        if not (is_command[row] or row in rows_with_resources)
    ]
