"""Finds the tasks that may start before the rest of their job is validated."""

from collections.abc import Callable

import numpy as np
from msgspec import UNSET

from forerun.job.arrays import Array, RaggedArray
from forerun.job.compile.parser import ParsedChunk
from forerun.job.format.schema import ParsedHeader
from forerun.job.format.spec import SourceTask

SourceListener = Callable[[bytes, list[SourceTask]], object]  # Takes the job's encoded settings and the tasks.

MAX_SOURCE_COUNT = 1024


def find_first_sources(input_counts: Array) -> Array:
    return np.flatnonzero(input_counts == 0)[:MAX_SOURCE_COUNT]


def list_sources(header: ParsedHeader, chunk: ParsedChunk) -> list[SourceTask]:
    """Return the tasks of chunk that read nothing that the submission hashes, and have no effect but their output."""
    if header.mounts or header.image is not UNSET:
        return []
    excluded_rows = {row for _, rows in (*chunk.file_declarations, *chunk.tool_declarations) for row in rows}
    excluded_rows.update(np.flatnonzero(np.frombuffer(chunk.has_network, np.bool_)).tolist())
    specs = RaggedArray(np.frombuffer(chunk.spec_sizes, np.int32), np.frombuffer(chunk.specs, np.uint8))
    cpus, memory_mb = np.frombuffer(chunk.cpus, np.uint16), np.frombuffer(chunk.memory_mb, np.uint32)
    return [
        SourceTask(specs.get_row(row).tobytes(), cpus.item(row), memory_mb.item(row))
        for row in find_first_sources(np.frombuffer(chunk.input_counts, np.int32)).tolist()
        if row not in excluded_rows
    ]
