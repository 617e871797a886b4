"""Compare the compiler's partitioner with simpler ones on several graph shapes (journal/partitioning.md).

Each cell is "remote inputs per 100 tasks / level imbalance". The imbalance is the time that schedulers would need to
process the levels one after the other, relative to a perfectly even division.
"""

import random
from zlib import crc32

import numpy as np

from forerun.job.compile.compiler import compile_tasks
from forerun.job.format.codec import decode_graph
from forerun.workloads.generate import Workload

PARTITION_COUNT = 16
SAMPLE_COUNT = 4000


def create_chain(name, length, inputs):
    return [
        {"id": f"{name}/{index}", "inputs": [f"{name}/{index - 1}"] if index else inputs, "synthetic": {}}
        for index in range(length)
    ]


def generate_graphs():
    rng = random.Random(1)
    nightly = list(Workload("nightly", SAMPLE_COUNT).generate_tasks())
    ungrouped = [task | {"group": None} for task in nightly]
    yield "nightly", nightly
    yield "nightly, no groups", ungrouped
    yield "nightly, no groups, shuffled", rng.sample(ungrouped, len(ungrouped))
    yield "nightly, random groups", [task | {"group": str(rng.randrange(SAMPLE_COUNT))} for task in nightly]
    first = [task for index in range(SAMPLE_COUNT) for task in create_chain(f"a{index}", 20, [])]
    second = [task for index in range(SAMPLE_COUNT) for task in create_chain(f"b{index}", 20, ["join/0"])]
    yield "two stages", first + create_chain("join", 1, [task["id"] for task in first[19::20]]) + second
    yield "chain, shuffled", rng.sample(create_chain("c", 100_000, []), 100_000)
    yield "mesh", list(Workload("mesh").generate_tasks())


PARTITIONERS = {
    "Ranges of lines": lambda tasks: [index * PARTITION_COUNT // len(tasks) for index in range(len(tasks))],
    "Hash of group or id": lambda tasks: [
        crc32((task.get("group") or task["id"]).encode()) % PARTITION_COUNT for task in tasks
    ],
    "Hierarchy and strata": lambda tasks: None,
}


def measure_cut(tasks, partitions):
    job = compile_tasks(tasks, PARTITION_COUNT, partitions=partitions)
    graphs = [decode_graph(job.blobs[digest]) for digest in job.manifest.graph_digests]
    widths = np.array([np.bincount(graph.levels, minlength=job.manifest.level_count) for graph in graphs])
    remote_count = sum(len(graph.remote_tasks) for graph in graphs)
    return f"{100 * remote_count / len(tasks):.2f} / {widths.max(axis=0).sum() * PARTITION_COUNT / len(tasks):.2f}"


def main():
    print("| Graph |", " | ".join(PARTITIONERS), "|")
    print("| --- " * (1 + len(PARTITIONERS)) + "|")
    for name, tasks in generate_graphs():
        print(f"| {name} |", " | ".join(measure_cut(tasks, assign(tasks)) for assign in PARTITIONERS.values()), "|")


if __name__ == "__main__":
    main()
