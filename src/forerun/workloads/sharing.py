"""Nights on unequal or shared clusters, for benchmarks/sharing.py and the simulator. Every task sleeps."""

import random
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial
from typing import Any, NamedTuple

from forerun.workloads import mixed
from forerun.workloads.generate import Sample, Task, TaskFactory

GB = 1024
MIXED_FLEET = [(slots, memory_gb * GB) for slots, memory_gb in mixed.FLEET]


@dataclass(frozen=True)
class Case:
    workers: list[tuple[int, int]]  # (slots, memory_mb)
    scheduler_count: int
    night: list[Task]
    guest: list[Task] = field(default_factory=list)  # A job of a higher priority.
    times_guest: bool = False  # The guest is timed repeatedly beside the night. Otherwise the night is timed.
    audit_failure_rate: float = 0


class Step(NamedTuple):
    """Each task reads the previous step's tasks of its sample, or every sample's if it is shared."""

    name: str
    mean_s: float
    cpus: int = 1
    memory_gb: int = 1
    task_count: int = 1  # Per sample. 0 is one task that all samples share.


def create_task(task_id: str, inputs: list[str], duration_s: float, **fields: Any) -> Task:
    return {"id": task_id, "inputs": inputs, "synthetic": {"sleep_ms": round(1000 * duration_s, 2)}, **fields}


def create_chains(rng: random.Random, count: int, steps: dict[str, tuple[float, int]]) -> list[Task]:
    """Return count samples that each run steps, which are (mean duration in seconds, memory_mb), one after another."""
    tasks = []
    for index in range(count):
        inputs: list[str] = []
        for step, (mean_s, memory_mb) in steps.items():
            task_id, duration_s = f"s{index:05}/{step}", mean_s * rng.uniform(0.5, 1.5)
            tasks.append(create_task(task_id, inputs, duration_s, group=f"s{index:05}", memory_mb=memory_mb))
            inputs = [task_id]
    return tasks


def build_memory_step(rng: random.Random) -> Case:
    """One step needs 24 GB a slot. The cluster's memory takes 50 s for it, and its slots take 41 s for all steps."""
    steps = {"trim": (0.5, GB // 8), "align": (0.8, GB // 8), "mark": (1.0, 24 * GB), "call": (1.0, GB // 8)}
    return Case([(16, 100 * GB)] * 8, 4, create_chains(rng, 800, steps))


def build_long_chain(rng: random.Random) -> Case:
    """Three tasks of 18 s in a row, beside 42 s of deeper bulk work."""
    names = ["database/download", "database/normalize", "database/index"]
    chain = [create_task(name, names[max(index - 1, 0) : index], 18) for index, name in enumerate(names)]
    steps = dict.fromkeys(["trim", "align", "mark", "call", "report"], (0.2, GB))
    return Case([(8, 32 * GB)] * 12, 4, chain + create_chains(rng, 2000, steps))


def build_few_workers(guest_memory_mb: int, rng: random.Random) -> Case:
    """A night of 20 s, beside a priority job that can use two of the 160 slots or none, or alone."""
    night = create_chains(rng, 2000, dict.fromkeys(["trim", "align", "mark", "call"], (0.2, GB)))
    guest = create_chains(rng, 2000 * bool(guest_memory_mb), {"assemble": (1.0, guest_memory_mb)})
    return Case([(8, 256 * GB)] * 2 + [(8, 32 * GB)] * 18, 4, night, guest)


def build_urgent_sample(worker_count: int, slots: int, rng: random.Random) -> Case:
    """A night in which 5% of the tasks take 20 s, and a sample whose alignments and joins need a whole worker."""
    night = create_chains(rng, 30 * worker_count * slots, dict.fromkeys(["trim", "align", "mark", "call"], (0.3, GB)))
    for task in rng.sample(night, len(night) // 20):
        task["synthetic"]["sleep_ms"] = round(rng.uniform(10_000, 30_000))
    sample = Sample(TaskFactory(rng, 0.1, "sleep_ms"), "urgent", 1, [create_task("reference", [], 0.1)])
    gvcf, qc = sample.add_calling_steps("reference")
    sample.add_report_steps(gvcf, "reference", qc)
    for task in sample.tasks:
        is_wide = task["id"].startswith(("urgent/align", "urgent/merge", "urgent/gather"))
        task.update(audit_delay_ms=1000, cpus=slots if is_wide else 1)
    return Case([(slots, 4 * GB * slots)] * worker_count, 8, night, sample.tasks, times_guest=True)


def build_pipeline(
    workers: list[tuple[int, int]], sample_count: int, sigma: float, steps: list[Step], rng: random.Random
) -> Case:
    """A night with the main job's audits. A sample's size and each task's duration are log-normal with sigma."""
    factory, tasks = TaskFactory(rng, 1, "sleep_ms"), list[Task]()
    sizes = {f"s{index:05}": factory.draw_factor(sigma) for index in range(sample_count)}
    inputs: dict[str, list[str]] = {group: [] for group in sizes}

    def add_task(task_id: str, input_ids: list[str], step: Step, size: float, **fields: Any) -> str:
        fields |= {"cpus": step.cpus, "memory_mb": step.memory_gb * GB, "audit_delay_ms": rng.randint(1200, 6000)}
        tasks.append(create_task(task_id, input_ids, step.mean_s * size * factory.draw_factor(sigma), **fields))
        return task_id

    for step in steps:
        if not step.task_count:
            shared = add_task(f"cohort/{step.name}", sorted(set[str]().union(*inputs.values())), step, 1)
            inputs = {group: [shared] for group in sizes}
        for group, size in sizes.items() if step.task_count else ():
            ids = [f"{group}/{step.name}{index}" for index in range(step.task_count)]
            inputs[group] = [add_task(each, inputs[group], step, size, group=group) for each in ids]
    return Case(workers, 4, tasks, audit_failure_rate=0.005)


_GERMLINE_STEPS = [
    Step("trim", 0.1, 1, 1, 2),
    Step("align", 0.4, 4, 8, 2),
    Step("sort", 0.2, 2, 8),
    Step("mark", 0.5, 1, 16),
    Step("call", 0.3, 1, 2, 4),
    Step("merge", 0.05),
    Step("annotate", 0.2, 1, 4),
    Step("report", 0.05),
]
_LONG_STEPS = [Step("trim", 1, 2, 2, 4), Step("align", 6, 16, 32, 2), Step("mark", 4, 2, 48), Step("call", 3, 4, 8, 8)]
_JOIN_STEPS = [
    *_GERMLINE_STEPS[:3],
    Step("normalize", 3, 8, 32, 0),
    *_GERMLINE_STEPS[3:6],
    Step("joint", 3, 16, 60, 0),
    *_GERMLINE_STEPS[6:],
]
_WHOLE_MACHINE_STEPS = [
    Step("split", 0.3, 1, 1, 4),
    Step("align", 0.4, 16, 32),
    Step("call", 0.8, 1, 2, 6),
    Step("merge", 0.1, 3),
]
_ODD_STEPS = [
    Step("trim", 0.3, 3, 5),
    Step("align", 0.5, 6, 20),
    Step("mark", 0.6, 5, 30),
    Step("call", 0.3, 7, 9),
    Step("report", 0.2),
]

CASES: dict[str, Callable[[random.Random], Case]] = {
    "memory-step": build_memory_step,
    "long-chain": build_long_chain,
    "alone": partial(build_few_workers, 0),
    "fits-two": partial(build_few_workers, 200 * GB),
    "fits-none": partial(build_few_workers, 2000 * GB),
    "urgent": partial(build_urgent_sample, 150, 1),
    "urgent-wide": partial(build_urgent_sample, 12, 16),
    "germline": partial(build_pipeline, [(16, 64 * GB)] * 12, 600, 0.5, _GERMLINE_STEPS),
    "heavy-tail": partial(build_pipeline, [(16, 64 * GB)] * 12, 600, 0.9, _GERMLINE_STEPS),
    "few-samples": partial(build_pipeline, MIXED_FLEET, 30, 0.3, _LONG_STEPS),
    "mid-joins": partial(build_pipeline, [(16, 64 * GB)] * 12, 400, 0.5, _JOIN_STEPS),
    "one-large": partial(build_pipeline, [(96, 768 * GB)] + [(4, 16 * GB)] * 24, 600, 0.5, _GERMLINE_STEPS),
    "two-large": partial(build_pipeline, [(64, 512 * GB)] * 2 + [(2, 4 * GB)] * 30, 600, 0.5, _GERMLINE_STEPS),
    "whole-machine": partial(build_pipeline, [(16, 64 * GB)] * 12, 400, 0.5, _WHOLE_MACHINE_STEPS),
    "odd-sizes": partial(build_pipeline, [(16, 64 * GB)] * 8 + [(8, 64 * GB)] * 8, 500, 0.5, _ODD_STEPS),
}
