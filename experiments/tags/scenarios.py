"""The jobs whose executions are replayed. Each runs on 600 slots with 0.5% of audits failing."""

from collections.abc import Callable, Iterator
from dataclasses import dataclass

from forerun.workloads.generate import (
    MAX_AUDIT_MS,
    WORKLOADS,
    Task,
    TaskFactory,
    create_reference,
    generate_nightly,
    generate_panel_samples,
)

SLOT_COUNT = 600
PARTITION_COUNT = 8
FAILURE_RATE = 0.005
TIME_SCALE = 0.01


def generate_join(factory: TaskFactory, input_count: int) -> Iterator[Task]:
    """input_count chains of two tasks, one join of them all, and 20 chains of 5 tasks that descend from it."""
    for index in range(input_count):
        yield factory.create_task(f"source/{index}", [])
        yield factory.create_task(f"input/{index}", [f"source/{index}"])
    yield factory.create_task("join", [f"input/{index}" for index in range(input_count)])
    for index in range(100):
        yield factory.create_task(f"report/{index}", [f"report/{index - 1}" if index % 5 else "join"])


def generate_nested(factory: TaskFactory, sample_count: int) -> Iterator[Task]:
    """More hubs than fit in a tag: samples under a chain of 10 references, of which the ninth fails late."""
    inputs = []
    for index in range(9):
        reference = create_reference(factory, f"step{index}", inputs, fail_after_ms=0.9 * MAX_AUDIT_MS * (index == 8))
        if index == 0:
            reference["audit_delay_ms"] = MAX_AUDIT_MS * factory.time_scale
        inputs = [reference["id"]]
        yield reference
    yield from generate_panel_samples(factory, create_reference(factory, "panel", inputs), range(sample_count))
    other_samples = range(sample_count, sample_count * 6 // 5)
    yield from generate_panel_samples(factory, create_reference(factory, "clean", []), other_samples)


@dataclass(frozen=True)
class Scenario:
    generate_tasks: Callable[[TaskFactory, int], Iterator[Task]]
    size: int
    policy: str  # The argument of experiments.policy.policies.parse_policy.


SCENARIOS = {
    "nightly": Scenario(generate_nightly, 40_000, "level:16"),
    "mesh": Scenario(WORKLOADS["mesh"][0], 2_000, "level:15"),
    "mesh-unthrottled": Scenario(WORKLOADS["mesh"][0], 2_000, "level:inf"),
    "join": Scenario(generate_join, 40_000, "level:inf"),
    "nested": Scenario(generate_nested, 5_000, "level:16"),
}
