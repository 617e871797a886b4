import random

import numpy as np
import pytest

from forerun.client.status.report import count_released_groups
from forerun.job.compile import groups
from forerun.job.compile.compiler import compile_tasks
from forerun.job.format.codec import decode_graph, decode_names
from forerun.partition.commit.groups import GroupCounter
from forerun.sink.records import PartitionSummary


def compile_groups(task_groups, partitions):
    fields = [{"group": group} if group else {} for group in task_groups]
    return compile_tasks(
        [{"id": f"t{i}", "synthetic": {}, **each} for i, each in enumerate(fields)], partitions=partitions
    )


@pytest.mark.parametrize("seed", range(3))
def test_released_groups_are_counted_exactly_across_partitions_and_failovers(seed):
    generator = random.Random(seed)
    task_groups = generator.choices([None] * 30 + [f"g{index}" for index in range(400)], k=700)
    job = compile_groups(task_groups, generator.choices(range(3), k=700))
    graphs = [decode_graph(job.blobs[digest]) for digest in job.manifest.graph_digests]
    names = [decode_names(job.blobs[digest]).groups for digest in job.manifest.names_digests]
    committed = [np.zeros(graph.task_count, np.bool_) for graph in graphs]
    counters = list(map(GroupCounter, graphs, committed))
    remaining = [(index, vertex) for index, graph in enumerate(graphs) for vertex in range(graph.task_count)]
    generator.shuffle(remaining)
    assert job.manifest.group_count == len(set(task_groups) - {None})
    while remaining:
        partition, vertex = remaining.pop()
        committed[partition][vertex] = True
        counters[partition].record_commits([vertex])
        counters[partition].record_commits([])
        if generator.random() < 0.1:
            counters[partition] = GroupCounter(graphs[partition], committed[partition])
        summaries = [
            PartitionSummary(released_group_count=each.released_count, shared_groups=each.shared_groups)
            for each in counters
        ]
        unreleased = {names[index][each] for index, each in remaining} - {None}
        assert count_released_groups(summaries) == job.manifest.group_count - len(unreleased)


def test_too_many_shared_groups_are_not_counted(monkeypatch):
    monkeypatch.setattr(groups, "MAX_SHARED_GROUP_COUNT", 1)
    assert compile_groups("aabb", [0, 1, 1, 1]).manifest.group_count == 2
    assert compile_groups("aabb", [0, 1, 0, 1]).manifest.group_count is None
