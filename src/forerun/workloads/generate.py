"""Write a reference workload as a job file. Run as `python -m forerun.workloads.generate`, for example with:

nightly nightly.jsonl                           # 2M tasks, for 600 slots
nightly small.jsonl --samples 1600 --work cpu   # the same load per slot on 24 slots
lab lab.jsonl --samples 160                     # nightly with commands and files, for 24 slots
panel panel.jsonl                               # a gene panel's durations and bytes, for 6 workers of 16 slots
mixed mixed.jsonl                               # nightly with unequal steps, for 26 unequal workers
storm storm.jsonl                               # a reference audit fails late
mesh mesh.jsonl                                 # wide fan-in at each of 30 levels
stencil stencil.jsonl                           # other layered graphs: also random, butterfly and shuffle
nightly noop.jsonl --time-scale 0               # scheduler overhead only
"""

import argparse
import json
import math
import random
from collections.abc import Callable, Iterator
from dataclasses import dataclass, fields, replace
from functools import partial
from pathlib import Path
from typing import Any, Self

import msgspec

from forerun.atomic import open_atomically
from forerun.workloads import lab, layers, mixed, panel

Task = dict[str, Any]

DEFAULT_TIME_SCALE = 0.01
MEAN_TASK_MS = 900.0
MIN_AUDIT_MS = 120_000.0
MAX_AUDIT_MS = 600_000.0
REFERENCE_COUNT = 8
SYNTHETIC_REFERENCE_BYTES = 4096
REPORT_BYTES = 1024
SHARED_TASK_SIZE = 5.0
BATCH_SIZE = 200
LEVEL_COUNT = 30


@dataclass
class TaskFactory:
    """Creates synthetic tasks with random durations, multiplied by time_scale."""

    rng: random.Random
    time_scale: float
    work_field: str

    def draw_factor(self, sigma: float) -> float:
        """Draw from a log-normal distribution with mean 1."""
        return math.exp(self.rng.gauss(-sigma * sigma / 2, sigma))

    def create_task(
        self, task_id: str, inputs: list[str], size: float = 1.0, output_bytes: int | None = None, **fields: Any
    ) -> Task:
        work = {self.work_field: round(MEAN_TASK_MS * size * self.draw_factor(0.6) * self.time_scale, 2)}
        if output_bytes:
            work["output_bytes"] = output_bytes
        audit_delay_ms = round(self.rng.uniform(MIN_AUDIT_MS, MAX_AUDIT_MS) * self.time_scale, 1)
        return {"id": task_id, "inputs": inputs, "synthetic": work, "audit_delay_ms": audit_delay_ms, **fields}


@dataclass
class Sample:
    """Builds one sample's 50 tasks and appends them to tasks."""

    factory: TaskFactory
    name: str
    size: float
    tasks: list[Task]

    def add_task(self, step: str, inputs: list[str], output_bytes: int | None = None) -> str:
        task_id = f"{self.name}/{step}"
        self.tasks.append(self.factory.create_task(task_id, inputs, self.size, output_bytes, group=self.name))
        return task_id

    def add_chain(self, step: str, length: int, previous: str) -> str:
        for index in range(length):
            previous = self.add_task(f"{step}{index}", [previous])
        return previous

    def add_calling_steps(self, reference: str) -> tuple[str, str]:
        """Add levels 3 to 19; return the ids of the final gVCF and QC tasks."""
        ingest = self.add_task("ingest", [reference])
        trimmed = [self.add_task(f"trim{lane}", [ingest]) for lane in range(4)]
        aligned = [self.add_task(f"align{lane}", [trimmed[lane], reference]) for lane in range(4)]
        merged = self.add_task("merge", aligned)
        qc = self.add_chain("qc", 4, merged)
        refined = self.add_chain("refine", 6, merged)
        called = [self.add_task(f"call{region}", [refined, reference]) for region in range(8)]
        filtered = [self.add_task(f"filter{region}", [called[region]]) for region in range(8)]
        return self.add_chain("gvcf", 4, self.add_task("gather", filtered)), qc

    def add_report_steps(self, gvcf: str, batch_calls: str, panel_qc: str) -> None:
        """Add levels 22 to 30."""
        selected = self.add_task("select", [gvcf, batch_calls])
        self.add_task("report", [self.add_chain("annotate", 7, selected), panel_qc], REPORT_BYTES)


def generate_panel_samples(factory: TaskFactory, reference: Task, sample_indices: range) -> Iterator[Task]:
    """Yield a reference task, its samples in jointly called batches, and a QC join that feeds every report."""
    yield reference
    panel_qc = f"panel{sample_indices.start}/qc"
    qc_ids = []
    for offset in range(0, len(sample_indices), BATCH_SIZE):
        tasks: list[Task] = []
        batch = sample_indices[offset : offset + BATCH_SIZE]
        samples = [Sample(factory, f"s{index:05}", factory.draw_factor(0.7), tasks) for index in batch]
        outputs = [sample.add_calling_steps(reference["id"]) for sample in samples]
        joint, recalibrate = f"batch{batch[0]}/joint", f"batch{batch[0]}/recalibrate"
        tasks.append(factory.create_task(joint, [gvcf for gvcf, _ in outputs], SHARED_TASK_SIZE))
        tasks.append(factory.create_task(recalibrate, [joint], SHARED_TASK_SIZE))
        for sample, (gvcf, qc) in zip(samples, outputs, strict=True):
            sample.add_report_steps(gvcf, recalibrate, panel_qc)
            qc_ids.append(qc)
        yield from tasks
    if qc_ids:
        yield factory.create_task(panel_qc, qc_ids, SHARED_TASK_SIZE)


def create_reference(factory: TaskFactory, name: str, inputs: list[str], fail_after_ms: float = 0) -> Task:
    """Create a reference task; with fail_after_ms (real time), its first audit fails after that delay."""
    task = factory.create_task(f"ref/{name}", inputs, SHARED_TASK_SIZE, SYNTHETIC_REFERENCE_BYTES)
    if fail_after_ms:
        task.update(corrupt_attempts=1, audit_delay_ms=fail_after_ms * factory.time_scale)
    return task


def generate_nightly(factory: TaskFactory, sample_count: int) -> Iterator[Task]:
    """The main job: 50 tasks per sample, 30 levels, 8 references under a root whose first audit fails late."""
    root = create_reference(factory, "genome", [], fail_after_ms=MAX_AUDIT_MS)
    yield root
    for index in range(REFERENCE_COUNT):
        start, stop = (sample_count * bound // REFERENCE_COUNT for bound in (index, index + 1))
        reference = create_reference(factory, f"panel{index}", [root["id"]])
        yield from generate_panel_samples(factory, reference, range(start, stop))


def generate_lab(factory: TaskFactory, sample_count: int) -> Iterator[Task]:
    """The graph of nightly with the durations and file sizes of lab. The sizes do not depend on factory.time_scale."""
    time_factor = factory.time_scale / DEFAULT_TIME_SCALE
    for task in generate_nightly(replace(factory, time_scale=lab.DRAWN_TIME_SCALE), sample_count):
        duration_ms = task["synthetic"]["sleep_ms"]
        output_bytes = lab.compute_output_bytes(task["id"], duration_ms / (lab.DRAWN_TIME_SCALE * MEAN_TASK_MS))
        task["synthetic"] = {"sleep_ms": duration_ms * time_factor, "output_bytes": output_bytes}
        task["audit_delay_ms"] = round(task["audit_delay_ms"] / lab.AUDIT_SPEEDUP * time_factor, 1)
        yield task


def generate_panel(
    factory: TaskFactory, sample_count: int, compression: float = panel.DEFAULT_COMPRESSION
) -> Iterator[Task]:
    """The graph of nightly with the durations and file sizes of panel, which do not depend on factory.time_scale."""
    for task in generate_nightly(replace(factory, time_scale=1), sample_count):
        yield panel.apply_profile(task, task["synthetic"]["sleep_ms"] / MEAN_TASK_MS, compression)


def generate_mixed(factory: TaskFactory, sample_count: int) -> Iterator[Task]:
    """The graph of nightly with unequal steps, and a chain of three long tasks that every annotation needs."""
    inputs: list[str] = []
    for task_id in mixed.DATABASE_TASK_IDS:
        task = factory.create_task(task_id, inputs, cpus=1, memory_mb=mixed.DATABASE_MEMORY_MB)
        task["synthetic"][factory.work_field] = mixed.DATABASE_TASK_MS * factory.time_scale
        inputs = [task_id]
        yield task
    for task in generate_nightly(factory, sample_count):
        yield mixed.apply_profile(task, factory.work_field)


def generate_storm(factory: TaskFactory, sample_count: int) -> Iterator[Task]:
    """5/6 of the samples descend from a corrupt reference with a very slow audit; the rest must not be redone."""
    split = sample_count * 5 // 6
    corrupt = create_reference(factory, "corrupt", [], fail_after_ms=2 * MAX_AUDIT_MS)
    yield from generate_panel_samples(factory, corrupt, range(split))
    yield from generate_panel_samples(factory, create_reference(factory, "clean", []), range(split, sample_count))


def generate_layers(select_inputs: layers.InputSelector, factory: TaskFactory, width: int) -> Iterator[Task]:
    """30 levels of width tasks, without groups. select_inputs chooses inputs from the previous level."""
    for level in range(LEVEL_COUNT):
        for index in range(width):
            inputs = select_inputs(factory.rng, level, index, width) if level else []
            yield factory.create_task(f"level{level}/{index}", [f"level{level - 1}/{each}" for each in inputs])


WORKLOADS: dict[str, tuple[Callable[[TaskFactory, int], Iterator[Task]], int]] = {
    "nightly": (generate_nightly, 40_000),
    "lab": (generate_lab, 4_000),
    "panel": (generate_panel, 400),
    "mixed": (generate_mixed, 1_600),
    "storm": (generate_storm, 6_000),
    "mesh": (partial(generate_layers, layers.select_mesh_inputs), 2_000),
    "random": (partial(generate_layers, layers.select_random_inputs), 8_192),
    "butterfly": (partial(generate_layers, layers.select_butterfly_inputs), 8_192),
    "stencil": (partial(generate_layers, layers.select_stencil_inputs), 8_192),
    "shuffle": (partial(generate_layers, layers.select_shuffle_inputs), 8_192),
}


@dataclass(frozen=True)
class Workload:
    """The arguments that determine a generated job. Equal arguments give an identical file."""

    name: str  # A key of WORKLOADS.
    samples: int | None = None  # None selects the workload's full size.
    time_scale: float = DEFAULT_TIME_SCALE
    work: str = "sleep"
    audit_failure_rate: float = 0.005
    seed: int = 1
    audit_delay_scale: float = 1.0  # Multiplies every audit delay, after time_scale.
    output_bytes: int | None = None  # Overrides the output size of every task.
    report_bytes: int | None = None  # Overrides that of each sample's report, and takes precedence.
    compression: float = panel.DEFAULT_COMPRESSION  # For panel, instead of time_scale. Also divides the sizes.

    def __post_init__(self) -> None:
        if self.name in ("lab", "panel") and self.work != "sleep":
            raise ValueError(f"the commands of {self.name} sleep, so work={self.work!r} does not apply")
        if self.name == "panel" and self.time_scale != DEFAULT_TIME_SCALE:
            raise ValueError(f"panel is scaled by compression, so time_scale={self.time_scale} does not apply")

    @classmethod
    def add_arguments(cls, parser: argparse.ArgumentParser) -> None:
        parser.add_argument("name", choices=WORKLOADS)
        parser.add_argument("--samples", type=int, help="sample count (layered graphs: tasks per level)")
        parser.add_argument("--time-scale", type=float, default=cls.time_scale, help="1 is real time; default 0.01")
        parser.add_argument("--work", choices=["sleep", "cpu"], default=cls.work)
        parser.add_argument("--audit-failure-rate", type=float, default=cls.audit_failure_rate)
        parser.add_argument("--seed", type=int, default=cls.seed)
        parser.add_argument(
            "--audit-delay-scale", type=float, default=cls.audit_delay_scale, help="0 returns every verdict at once"
        )
        parser.add_argument("--output-bytes", type=int, help="the output size of every task")
        parser.add_argument("--report-bytes", type=int, help="the output size of each sample's published report")
        parser.add_argument("--compression", type=float, default=cls.compression, help="of panel; 1 is the real night")

    @classmethod
    def from_arguments(cls, arguments: argparse.Namespace) -> Self:
        return cls(**{field.name: getattr(arguments, field.name) for field in fields(cls)})

    def create_header(self) -> dict[str, Any]:
        inject = {"audit_failure_rate": self.audit_failure_rate, "seed": self.seed}
        return {"name": self.name, "format_version": 1, "inject": inject}

    def generate_tasks(self) -> Iterator[Task]:
        """The commands of panel need files, so only write_job_file creates them from these synthetic tasks."""
        generate, default_sample_count = WORKLOADS[self.name]
        if self.name == "panel":
            generate = partial(generate_panel, compression=self.compression)
        factory = TaskFactory(random.Random(self.seed), self.time_scale, f"{self.work}_ms")
        for task in generate(factory, self.samples or default_sample_count):
            task["audit_delay_ms"] *= self.audit_delay_scale
            if self.report_bytes is not None and task["id"].endswith("/report"):
                task["synthetic"]["output_bytes"] = self.report_bytes
            elif self.output_bytes is not None:
                task["synthetic"]["output_bytes"] = self.output_bytes
            yield lab.convert_to_command(task) if self.name == "lab" else task

    def write_job_file(self, path: Path) -> None:
        """Also writes the reads of panel, to the directory PATH.reads."""
        encoder, tasks = msgspec.json.Encoder(), self.generate_tasks()
        if self.name == "panel":
            reads_directory, rng = Path(f"{path}.reads"), random.Random(self.seed)
            reads_directory.mkdir(exist_ok=True)
            tasks = (panel.convert_to_command(task, reads_directory, rng) for task in tasks)
        with open_atomically(path) as output:
            output.write(json.dumps({"job": self.create_header()}).encode() + b"\n")
            output.writelines(encoder.encode(task) + b"\n" for task in tasks)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    Workload.add_arguments(parser)
    parser.add_argument("output_path", type=Path)
    arguments = parser.parse_args()
    Workload.from_arguments(arguments).write_job_file(arguments.output_path)


if __name__ == "__main__":
    main()
