"""Summary statistics of a compiled job."""

import numpy as np
from msgspec import Struct

from forerun.job.compile.compiler import CompiledJob
from forerun.job.format.codec import decode_graph, decode_names
from forerun.job.format.graph import COMMAND_FLAG, HUB_FLAG, PUBLISH_FLAG


class JobShape(Struct):
    name: str
    task_count: int
    partition_sizes: list[int]
    stored_file_count: int
    stored_file_bytes: int
    command_count: int = 0
    published_count: int = 0
    hub_count: int = 0
    group_count: int = 0
    edge_count: int = 0
    remote_input_count: int = 0  # Pairs of a task and another partition that consumes it.
    level_count: int = 0
    max_level_width: int = 0
    max_input_count: int = 0
    max_cpus: int = 0
    max_memory_mb: int = 0


def compute_shape(job: CompiledJob) -> JobShape:
    manifest = job.manifest
    shape = JobShape(
        name=manifest.name,
        task_count=manifest.task_count,
        partition_sizes=np.diff(manifest.partition_starts).tolist(),
        stored_file_count=len(job.files),
        stored_file_bytes=sum(path.stat().st_size for path in job.files.values()),
        level_count=manifest.level_count,
        max_cpus=job.max_cpus,
        max_memory_mb=job.max_memory_mb,
    )
    groups: set[str | None] = set()
    level_widths = np.zeros(manifest.level_count, np.int64)
    for graph_digest, names_digest in zip(manifest.graph_digests, manifest.names_digests, strict=True):
        graph = decode_graph(job.blobs[graph_digest])
        groups.update(decode_names(job.blobs[names_digest]).groups)
        level_widths += np.bincount(graph.levels, minlength=manifest.level_count)
        shape.command_count += int(np.count_nonzero(graph.flags & COMMAND_FLAG))
        shape.published_count += int(np.count_nonzero(graph.flags & PUBLISH_FLAG))
        shape.hub_count += int(np.count_nonzero(graph.flags & HUB_FLAG))
        shape.edge_count += len(graph.inputs)
        shape.remote_input_count += len(graph.remote_tasks)
        shape.max_input_count = max(shape.max_input_count, int(np.diff(graph.input_offsets).max()))
    shape.group_count = len(groups - {None})
    shape.max_level_width = int(level_widths.max())
    return shape
