import random
from graphlib import TopologicalSorter

import numpy as np
import pytest

from forerun.job.compile.compiler import compile_tasks
from forerun.job.format.codec import decode_graph, decode_names
from forerun.lineage.tasks import TaskTable
from forerun.partition.commit.segments import MAX_INTERNAL_FAN, SegmentTable
from forerun.workloads.generate import Workload


def create_task(task_id, *inputs, **fields):
    return {"id": task_id, "inputs": list(inputs), "synthetic": {}, **fields}


def compute_segments(tasks, partitions=None):
    """Return each task's segment, and the ids of the tasks on a boundary."""
    job, segments, boundary = compile_tasks(tasks, partitions=partitions), {}, set()
    for graph_digest, names_digest in zip(job.manifest.graph_digests, job.manifest.names_digests, strict=True):
        graph, ids = decode_graph(job.blobs[graph_digest]), decode_names(job.blobs[names_digest]).ids
        zeros = np.zeros(graph.task_count + len(graph.remote_tasks), np.int64)
        table = SegmentTable(graph, TaskTable(graph, zeros > 0, zeros))
        segments |= {task_id: (graph.index, table.numbers[vertex]) for vertex, task_id in enumerate(ids)}
        boundary |= {task_id for vertex, task_id in enumerate(ids) if table.is_boundary[vertex]}
    return segments, boundary


@pytest.mark.parametrize("has_groups", [True, False])
def test_sample_is_cut_only_where_a_cohort_step_reads_it(has_groups):
    tasks = list(Workload("nightly", samples=8 * (MAX_INTERNAL_FAN + 1)).generate_tasks())
    if not has_groups:
        tasks = [{key: value for key, value in task.items() if key != "group"} for task in tasks]
    _, boundary = compute_segments(tasks)
    assert {each for each in boundary if each.startswith("s00003/")} == {"s00003/gvcf3", "s00003/qc3", "s00003/report"}


def test_output_that_is_read_again_after_a_cohort_step_is_in_the_cut():
    tasks = [
        create_task("reads", group="s"),
        create_task("bam", "reads", group="s"),
        create_task("calls", "bam", group="s"),
        create_task("joint", "calls"),
        create_task("report", "bam", "joint", group="s"),
    ]
    for partitions in [0, 0, 0, 0, 0], [0, 0, 0, 1, 0]:
        assert compute_segments(tasks, partitions)[1] == {"bam", "calls", "joint", "report"}


def test_reference_that_is_ready_later_does_not_divide_a_sample():
    tasks = [
        create_task("genome"),
        create_task("index", "genome"),
        create_task("reads", group="s"),
        create_task("bam", "reads", "index", group="s"),
        create_task("joint", "bam"),
    ]
    assert compute_segments(tasks)[1] == {"index", "bam", "joint"}


@pytest.mark.parametrize("seed", range(20))
def test_no_segment_waits_for_itself(seed):
    generator, tasks = random.Random(seed), []
    for index in range(120):
        inputs = generator.sample([task["id"] for task in tasks[-15:]], min(index, generator.randrange(3)))
        group = generator.choice([None, *"abc"])
        tasks.append(create_task(f"t{index}", *inputs, **({"group": group} if group else {})))
    segments, _ = compute_segments(tasks, generator.choices(range(1 + seed % 3), k=len(tasks)))
    sorter = TopologicalSorter()
    for task in tasks:
        sorter.add(segments[task["id"]], *{segments[each] for each in task["inputs"]} - {segments[task["id"]]})
    assert 1 < len(list(sorter.static_order())) < len(tasks)
