"""The graphs and cluster sizes on which policies are compared."""

import random
from collections.abc import Callable, Iterator
from dataclasses import dataclass

from experiments.policy.model import Graph
from forerun.job.compile.compiler import compile_tasks
from forerun.job.format.codec import decode_names
from forerun.workloads.generate import WORKLOADS, TaskFactory, generate_nightly, generate_storm

TIME_SCALE = 0.01


def _scale_durations(tasks: Iterator[dict], get_factor: Callable[[dict], float]) -> Iterator[dict]:
    for task in tasks:
        task["synthetic"]["sleep_ms"] *= get_factor(task)
        yield task


def generate_uneven(factory: TaskFactory, sample_count: int) -> Iterator[dict]:
    """The nightly graph, with one sample in 100 taking 30 times as long."""
    large_samples = {f"s{index:05}" for index in factory.rng.sample(range(sample_count), sample_count // 100)}
    tasks = generate_nightly(factory, sample_count)
    return _scale_durations(tasks, lambda task: 30 if task.get("group") in large_samples else 1)


def generate_stragglers(factory: TaskFactory, sample_count: int) -> Iterator[dict]:
    """The nightly graph, with one task in 1,000 taking 100 times as long."""
    tasks = generate_nightly(factory, sample_count)
    return _scale_durations(tasks, lambda task: 100 if factory.rng.random() < 0.001 else 1)


def generate_long_tasks(factory: TaskFactory, sample_count: int) -> Iterator[dict]:
    """The nightly graph, with tasks about as long as their audit delays."""
    return _scale_durations(generate_nightly(factory, sample_count), lambda task: 300)


def generate_chains(factory: TaskFactory, chain_count: int) -> Iterator[dict]:
    """Independent chains of 10 to 400 tasks."""
    for chain in range(chain_count):
        for step in range(factory.rng.randint(10, 400)):
            yield factory.create_task(f"chain{chain}/{step}", [f"chain{chain}/{step - 1}"] if step else [])


def generate_diamonds(factory: TaskFactory, chain_count: int) -> Iterator[dict]:
    """Independent chains of 20 scatter-gather steps, 4 wide: paths multiply while ancestors only add up."""
    for chain in range(chain_count):
        inputs = []
        for step in range(20):
            branches = [f"chain{chain}/scatter{step}-{branch}" for branch in range(4)]
            yield from (factory.create_task(branch, inputs) for branch in branches)
            inputs = [f"chain{chain}/gather{step}"]
            yield factory.create_task(inputs[0], branches)


def generate_trees(factory: TaskFactory, tree_count: int) -> Iterator[dict]:
    """Independent sequences of 5 rounds, each a binary reduction of 512 tasks: wide ancestry with no wide join."""
    for tree in range(tree_count):
        root = []
        for round_index in range(5):
            ids = [f"tree{tree}/{round_index}-{index}" for index in range(1024)]
            for index in range(1023, 0, -1):
                yield factory.create_task(ids[index], ids[2 * index : 2 * index + 2] or root)
            root = [ids[1]]


@dataclass(frozen=True)
class Scenario:
    generate_tasks: Callable[[TaskFactory, int], Iterator[dict]]
    size: int
    slot_count: int
    failure_rate: float = 0.005
    partition_count: int = 8
    is_shuffled: bool = False  # Partitions are ranges of lines, so shuffling also makes most edges cross.
    is_compiled: bool = False  # Partitions are the compiler's instead.

    def build_graph(self, seed: int) -> tuple[Graph, list[int]]:
        """Return the graph and the partition of each task."""
        rng = random.Random(seed)
        tasks = list(self.generate_tasks(TaskFactory(rng, TIME_SCALE, "sleep_ms"), self.size))
        if self.is_shuffled:
            rng.shuffle(tasks)
        if self.is_compiled:
            job = compile_tasks(tasks, self.partition_count)
            names = [decode_names(job.blobs[digest]) for digest in job.manifest.names_digests]
            partitions = {task_id: index for index, each in enumerate(names) for task_id in each.ids}
            return Graph(tasks), [partitions[task["id"]] for task in tasks]
        return Graph(tasks), [index * self.partition_count // len(tasks) for index in range(len(tasks))]


SCENARIOS = {
    "main": Scenario(generate_nightly, 40_000, 600),
    "tenth": Scenario(generate_nightly, 4_000, 60),
    "small": Scenario(generate_nightly, 1_600, 24),
    "idle": Scenario(generate_nightly, 4_000, 600),
    "saturated": Scenario(generate_nightly, 4_000, 12),
    "storm": Scenario(generate_storm, 6_000, 600),
    "mesh": Scenario(WORKLOADS["mesh"][0], 2_000, 600, is_shuffled=True),
    "shuffled": Scenario(generate_nightly, 1_600, 24, is_shuffled=True),
    "shuffled-idle": Scenario(generate_nightly, 1_600, 240, is_shuffled=True),
    "fail-0": Scenario(generate_nightly, 1_600, 24, failure_rate=0),
    "fail-3": Scenario(generate_nightly, 1_600, 24, failure_rate=0.03),
    "fail-10": Scenario(generate_nightly, 1_600, 24, failure_rate=0.1),
    "fail-10-saturated": Scenario(generate_nightly, 1_600, 4, failure_rate=0.1),
    "uneven": Scenario(generate_uneven, 1_600, 32),
    "stragglers": Scenario(generate_stragglers, 1_600, 24),
    "long-tasks": Scenario(generate_long_tasks, 1_600, 1_024),
    "long-saturated": Scenario(generate_long_tasks, 1_600, 24),
    "chains": Scenario(generate_chains, 300, 24),
    "diamonds": Scenario(generate_diamonds, 500, 60),
    "trees": Scenario(generate_trees, 16, 60),
    # A level takes 0.06, 0.25 and 1 s, as with 2,048, 8,192 and 32,768 tasks on 600 slots.
    **{
        f"{name}-{load}": Scenario(WORKLOADS[name][0], 2_048, slot_count, is_compiled=True)
        for name in ("random", "butterfly", "stencil", "shuffle")
        for load, slot_count in (("idle", 600), ("medium", 150), ("busy", 38))
    },
}
