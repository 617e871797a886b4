"""Draws random jobs. A shape is a list with the input indices of each task, inputs before consumers."""

from msgspec import json
from msgspec.structs import replace

from tests.simulation.jobs import BLOB_BYTES, GATE_FILE, Behavior, Job, Program, make_command, make_synthetic
from tests.simulation.reuse import draw_features

RECOVERABLE_BEHAVIORS = [
    Behavior.SUCCEEDS,
    Behavior.CRASHES_ON_CORRUPT_INPUT,
    Behavior.HANGS_ON_CORRUPT_INPUT,
    Behavior.FILLS_DISK_ON_CORRUPT_INPUT,
    Behavior.NEEDS_MORE_MEMORY,
    Behavior.FAILS_ONCE,
]
FAILING_BEHAVIORS = [each for each in Behavior if each not in RECOVERABLE_BEHAVIORS]
UNFIT_CPUS = 64


def draw_chains(rng, task_count):
    chain_count = rng.randint(1, 3)
    return [[index - chain_count] if index >= chain_count else [] for index in range(task_count)]


def draw_diamonds(rng, task_count):
    shape = [[]]
    while len(shape) < task_count:
        top, width = len(shape) - 1, rng.randint(2, 4)
        shape += [*[[top]] * width, list(range(top + 1, top + 1 + width))]
    return shape


def draw_wide_join(rng, task_count):
    """One reference, its consumers, their join, and the join's consumers."""
    return [[], *[[0]] * task_count, list(range(1, task_count + 1)), *[[task_count + 1]] * rng.randint(0, 3)]


def draw_mesh(rng, task_count):
    width = rng.randint(2, 6)
    previous_levels = (
        range((index // width - 1) * width, index // width * width) for index in range(width, task_count)
    )
    return [[]] * width + [rng.sample(level, rng.randint(1, min(3, width))) for level in previous_levels]


def draw_nested_hubs(rng, task_count):
    """More references than a tag can name, in a chain or side by side, and their consumers."""
    hub_count = rng.randint(7, 10)
    is_chain = rng.random() < 0.5
    shape = [[index - 1] if index and is_chain else [] for index in range(hub_count)]
    shape.append([hub_count - 1] if is_chain else list(range(hub_count)))
    return shape + [[hub_count, rng.randrange(hub_count)] for _ in range(2 + task_count // 4)]


def draw_unstructured(rng, task_count):
    return [rng.sample(range(index), min(index, rng.randint(0, 3))) for index in range(task_count)]


SHAPES = [draw_chains, draw_diamonds, draw_wide_join, draw_mesh, draw_nested_hubs, draw_unstructured]


class TaskMix:
    """The kinds of task in one job. Each job omits most kinds, so that the remaining ones interact often."""

    def __init__(self, rng, max_cpus, is_slow):
        self._rng = rng
        self._max_cpus = max_cpus
        self._command_rate = rng.choice([0, 0, 0.3, 1])
        self._blob_rate = rng.choice([0, 0.3, 1])
        self._resource_rate = rng.choice([0, 0, 0.3])
        self._unfit_rate = 0.1 if rng.random() < 0.02 else 0
        self._failing_rate = rng.choice([0, 0, 0.15])
        self._behaviors = [Behavior.SUCCEEDS, *rng.sample(RECOVERABLE_BEHAVIORS, 2)]
        self._failing_behaviors = rng.choices(FAILING_BEHAVIORS, k=2)
        self._durations_ms = rng.choice([[0], [0, 1, 5], [20], [1, 20, 100], [1, 1, 1, 50, 700]])
        if is_slow:
            self._durations_ms = [1, 1, 1, 300, 7000] if rng.random() < 0.05 else [20, 150]
        self._audit_delays_ms = [0, 500, 2000] if is_slow else rng.choice([[0], [0, 50], [200], [0, 0, 30, 1000]])

    def draw_task(self, task_id, inputs):
        rng = self._rng
        fields = {"audit_delay_ms": rng.choice(self._audit_delays_ms)}
        if rng.random() < 0.05:
            fields["corrupt_attempts"] = rng.randint(1, 2)
        if rng.random() < 0.2:
            fields["publish"] = rng.random() < 0.7
        if rng.random() < self._resource_rate:
            fields |= {"cpus": rng.randint(1, self._max_cpus), "memory_mb": rng.choice([100, 400, 500])}
        if rng.random() < self._unfit_rate:
            fields["cpus"] = UNFIT_CPUS
        duration_ms = rng.choice(self._durations_ms)
        output_bytes = BLOB_BYTES if rng.random() < self._blob_rate else rng.choice([16, 32, 300])
        if rng.random() < self._command_rate:
            behavior = rng.choice(self._failing_behaviors if rng.random() < self._failing_rate else self._behaviors)
            program = Program(behavior, duration_ms / 1000, output_bytes, rng.random() < self._blob_rate / 4)
            return make_command(task_id, inputs, program, **fields)
        cpu_ms = rng.choice([0, 0, 0, 2])
        return make_synthetic(task_id, inputs, duration_ms, cpu_ms, output_bytes, **fields)


def draw_job(rng, feature_rng, max_cpus, is_slow, has_skips=False, is_open=False):
    """max_cpus is the most that two workers can each supply. A slow job outlasts the timeouts that detect failures."""
    shape = rng.choice(SHAPES)(rng, rng.randint(1, rng.choices([6, 12, 24, 48, 200], [40, 80, 50, 29, 1])[0]))
    mix = TaskMix(rng, max_cpus, is_slow)
    lines = [mix.draw_task(f"t{index}", [f"t{each}" for each in inputs]) for index, inputs in enumerate(shape)]
    draw_features(feature_rng, lines)
    _draw_groups(feature_rng, lines)
    if has_skips:
        _draw_skips(feature_rng, lines)
    return draw_layout(rng, lines, is_open)


def _draw_skips(rng, lines):
    """Make the commands gates, and give some tasks run_if, optional_inputs or after."""
    gate_rate, optional_rate = rng.choice([0.15, 0.5]), rng.choice([0.2, 0.6, 1])
    for index, line in enumerate(lines):
        if "command" in line:
            program = replace(json.decode(line["command"], type=Program), passes=rng.random() < 0.6)
            line |= make_command(line["id"], line["inputs"], program)
        if index and rng.random() < gate_rate:
            gate = lines[int(rng.choice(line["inputs"])[1:])] if line["inputs"] else rng.choice(lines[:index])
            path = GATE_FILE.path if "command" in gate or rng.random() < 0.3 else "output"
            line["run_if"] = {"input": gate["id"], "exists": path}
        if line["inputs"] and rng.random() < 0.2:
            line["inputs"], line["after"] = line["inputs"][1:], line["inputs"][:1]
        line["optional_inputs"] = rng.random() < optional_rate


def _draw_groups(rng, lines):
    """Most tasks join the group of an input, so segments have several members and groups read each other."""
    grouped_rate, groups = rng.choice([0, 0, 0.7, 1]), {}
    for line in lines:
        inherited = [groups[each] for each in line["inputs"] if each in groups]
        if rng.random() < grouped_rate:
            is_inherited = inherited and rng.random() < 0.8
            line["group"] = groups[line["id"]] = rng.choice(inherited) if is_inherited else f"g{rng.randrange(4)}"


def draw_layout(rng, lines, is_open=False, **options):
    """An open job may have empty appends, and kept outputs that nothing reads."""
    if is_open:
        options["append_starts"] = sorted(rng.choices(range(len(lines) + 1), k=rng.choice([0, 1, 1, 2, 3, 6])))
        lines = [line | {"keep": rng.random() < 0.1} for line in lines]
    partition_count = min(rng.choice([1, 2, 2, 3, 4, 6]), len(lines))
    partitions = None
    if rng.random() < 0.7:
        partitions = [*range(partition_count), *rng.choices(range(partition_count), k=len(lines) - partition_count)]
        rng.shuffle(partitions)
    return Job(
        lines,
        speculation=rng.random() < 0.85,
        audit_failure_rate=rng.choice([0, 0.02, 0.1, 0.1, 0.3]),
        injection_seed=rng.getrandbits(32),
        partition_count=partition_count,
        partitions=partitions,
        hub_reach=rng.choice([1, 2, 4, 1000]),
        **options,
    )
