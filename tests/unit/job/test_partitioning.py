"""Partitions are balanced and local, and hubs are the widely used tasks."""

import random
from collections import Counter, defaultdict
from itertools import groupby

import pytest

from forerun.job.compile.compiler import compile_tasks
from forerun.job.compile.partitioning import choose_partition_count
from forerun.job.format.graph import HUB_FLAG
from forerun.workloads.generate import Workload
from tests.unit.job.support import create_task, decode_tasks

PARTITION_COUNT = 4
GROUPINGS = {
    "sample": lambda task, rng: task.get("group"),
    "none": lambda task, rng: None,
    "single": lambda task, rng: "all",
    "step": lambda task, rng: task["id"].partition("/")[2],
    "random": lambda task, rng: str(rng.randrange(200)),
}


def compile_shuffled(tasks):
    return decode_tasks(compile_tasks(random.Random(1).sample(tasks, len(tasks)), PARTITION_COUNT))


def count_exports(tasks):
    return sum(len(task.export_partitions) for task in tasks.values())


def assert_wide_levels_balanced(tasks):
    widths = Counter(task.level for task in tasks.values())
    shares = Counter((task.level, task.partition) for task in tasks.values() if widths[task.level] >= 100)
    assert shares
    assert all(count <= 1.1 * widths[level] / PARTITION_COUNT for (level, _), count in shares.items())


def create_chain(name, length, *inputs):
    return [create_task(f"{name}/{i}", *([f"{name}/{i - 1}"] if i else inputs)) for i in range(length)]


def list_hubs(tasks, **options):
    return [name for name, task in decode_tasks(compile_tasks(tasks, **options)).items() if task.flags & HUB_FLAG]


@pytest.mark.parametrize("grouping", GROUPINGS)
def test_shuffled_samples_stay_local_and_contiguous_at_each_height(grouping):
    rng = random.Random(1)
    lines = [task | {"group": GROUPINGS[grouping](task, rng)} for task in Workload("nightly", 160).generate_tasks()]
    tasks = compile_shuffled(lines)

    partitions = defaultdict(set)
    for task_id, task in tasks.items():
        partitions[task_id.partition("/")[0]].add(task.partition)
    assert all(len(indices) == 1 for name, indices in partitions.items() if name.startswith("s"))
    assert_wide_levels_balanced(tasks)
    positions = [(task.partition, -task.height) for task in tasks.values()]
    assert positions == sorted(positions)
    samples = [int(task_id[1:6]) for task_id in tasks if "/call" in task_id]
    assert len(list(groupby(samples))) == 160
    assert len(list(groupby(sample // 20 for sample in samples))) == 8  # 20 samples feed each join.


def test_each_reference_is_in_a_partition_that_reads_it():
    tasks = compile_shuffled(list(Workload("nightly", 160).generate_tasks()))
    for index in range(8):
        readers = {tasks[f"s{sample:05}/ingest"].partition for sample in range(20 * index, 20 * index + 20)}
        assert tasks[f"ref/panel{index}"].partition in readers


def test_long_chain_crosses_each_boundary_once():
    assert count_exports(compile_shuffled(create_chain("c", 5000))) == PARTITION_COUNT - 1


def test_stages_on_both_sides_of_a_barrier_are_spread():
    first = [task for index in range(200) for task in create_chain(f"a{index}", 10)]
    second = [task for index in range(200) for task in create_chain(f"b{index}", 10, "join")]
    tasks = compile_shuffled([*first, create_task("join", *(f"a{index}/9" for index in range(200))), *second])
    assert_wide_levels_balanced(tasks)
    assert count_exports(tasks) == 150 + 3  # The join's remote inputs, and its output.


def test_scatter_under_a_reduction_tree_stays_local():
    lines = [create_task(f"n{index}", f"n{2 * index}", f"n{2 * index + 1}") for index in range(1, 256)]
    for index in range(256, 512):
        parts = [create_task(f"p{index}-{part}", f"s{index}") for part in range(8)]
        lines += [create_task(f"s{index}"), *parts, create_task(f"n{index}", *(part["id"] for part in parts))]
    tasks = compile_shuffled(lines)
    assert_wide_levels_balanced(tasks)
    assert count_exports(tasks) < 50


def test_mesh_is_balanced_at_every_level():
    assert_wide_levels_balanced(compile_shuffled(list(Workload("mesh", 100).generate_tasks())))


@pytest.mark.parametrize(
    ("task_count", "scheduler_count", "expected"),
    [(1, 8, 1), (3999, 8, 1), (6000, 8, 3), (499_999, 8, 8), (500_000, 8, 16), (100_000, 1, 1)],
)
def test_partition_count(task_count, scheduler_count, expected):
    assert choose_partition_count(task_count, scheduler_count) == expected


def test_hubs_are_the_shared_tasks_and_not_the_inputs_of_joins():
    # Batches have a tenth of their full size here, and so has hub_reach.
    lines = list(Workload("nightly", 160).generate_tasks())
    expected = {task["id"] for task in lines if task["id"].startswith(("ref/", "batch"))}
    assert set(list_hubs(lines, hub_reach=100)) == expected


def test_inputs_of_a_reference_are_hubs():
    lines = [create_task("fasta"), create_task("decoys"), create_task("index", "fasta", "decoys")]
    lines += [create_task(str(index), "index") for index in range(1000)]
    assert sorted(list_hubs(lines)) == ["decoys", "fasta", "index"]


def test_no_task_is_a_hub_when_most_qualify():
    assert list_hubs(create_chain("c", 5000)) == []
    assert list_hubs(Workload("mesh", 100).generate_tasks(), hub_reach=100) == []
