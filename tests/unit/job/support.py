"""Helpers that create task lines and turn a compiled job back into plain objects."""

import json
from dataclasses import dataclass

from msgspec import msgpack

from forerun.job.format.codec import decode_graph, decode_names
from forerun.job.format.spec import TaskSpec


@dataclass
class DecodedTask:
    index: int
    partition: int
    group: str | None
    inputs: list[str]
    consumers: list[str]
    export_partitions: list[int]
    level: int
    height: int
    flags: int
    cpus: int
    memory_mb: int
    spec: TaskSpec


def create_task(task_id, *inputs, **fields):
    return {"id": task_id, "inputs": list(inputs), **({} if "command" in fields else {"synthetic": {}}), **fields}


def write_job_file(path, lines):
    path.write_text("".join(f"{line if isinstance(line, str) else json.dumps(line)}\n" for line in lines))
    return path


def get_row(offsets, values, row):
    return values[offsets[row] : offsets[row + 1]]


def decode_tasks(job):
    """Return the tasks of a CompiledJob by id, in order of task index."""
    graphs = [decode_graph(job.blobs[digest]) for digest in job.manifest.graph_digests]
    names = [decode_names(job.blobs[digest]) for digest in job.manifest.names_digests]
    ids = [task_id for partition in names for task_id in partition.ids]
    consumers = {task_id: [] for task_id in ids}
    tasks = {}
    for graph, partition in zip(graphs, names, strict=True):
        node_ids = partition.ids + [ids[task] for task in graph.remote_tasks]
        for node, task_id in enumerate(node_ids):
            consumers[task_id] += [node_ids[other] for other in get_row(graph.consumer_offsets, graph.consumers, node)]
        for node, task_id in enumerate(partition.ids):
            tasks[task_id] = DecodedTask(
                index=graph.first_task + node,
                partition=graph.index,
                group=partition.groups[node],
                inputs=[node_ids[other] for other in get_row(graph.input_offsets, graph.inputs, node)],
                consumers=consumers[task_id],
                export_partitions=get_row(graph.export_offsets, graph.export_partitions, node).tolist(),
                level=graph.levels[node],
                height=graph.heights[node],
                flags=graph.flags[node],
                cpus=graph.cpus[node],
                memory_mb=graph.memory_mb[node],
                spec=msgpack.decode(get_row(graph.spec_offsets, graph.specs, node), type=TaskSpec),
            )
    return tasks
