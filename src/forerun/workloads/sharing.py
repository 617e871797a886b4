"""Nights on unequal or shared clusters, for benchmarks/sharing.py and the simulator. Every task sleeps."""

import random
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial
from typing import Any

from forerun.workloads.generate import Sample, Task, TaskFactory

GB = 1024


@dataclass(frozen=True)
class Case:
    workers: list[tuple[int, int]]  # (slots, memory_mb)
    scheduler_count: int
    night: list[Task]
    guest: list[Task] = field(default_factory=list)  # A job of a higher priority.
    times_guest: bool = False  # The guest is timed repeatedly beside the night. Otherwise the night is timed.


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


CASES: dict[str, Callable[[random.Random], Case]] = {
    "memory-step": build_memory_step,
    "long-chain": build_long_chain,
    "alone": partial(build_few_workers, 0),
    "fits-two": partial(build_few_workers, 200 * GB),
    "fits-none": partial(build_few_workers, 2000 * GB),
    "urgent": partial(build_urgent_sample, 150, 1),
    "urgent-wide": partial(build_urgent_sample, 12, 16),
}
