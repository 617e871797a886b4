"""Measure the time from a job's description to the cluster's acknowledgement. The last line is the median.

python benchmarks/submit.py file                   # the main job, from its job file
python benchmarks/submit.py synthetic              # the same graph, built with the Python API
python benchmarks/submit.py command                # the same graph of templated commands
python benchmarks/submit.py external               # commands that all name one external file
python benchmarks/submit.py file --compile-only    # without a cluster
"""

import argparse
import statistics
import sys
import tempfile
import time
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path

from forerun import Job, Task, TaskGroup, start_local_cluster
from forerun.client.api import prepare_job
from forerun.workloads.generate import BATCH_SIZE, REFERENCE_COUNT, Workload

TASKS_PER_SAMPLE = 50
EXTERNAL_FILE = Path(__file__)

AddTask = Callable[[TaskGroup, str, list[Task]], Task]


def add_synthetic(group: TaskGroup, name: str, inputs: list[Task]) -> Task:
    return group.add_synthetic(name, inputs, sleep_ms=9.5, audit_delay_ms=3600.5)


def add_command(group: TaskGroup, name: str, inputs: list[Task]) -> Task:
    return group.add_command(name, "cat /dev/null {parts} | sha256sum > digest", parts=inputs, outputs="digest")


def add_external_command(group: TaskGroup, name: str, inputs: list[Task]) -> Task:
    command = "cat {reference} {parts} | sha256sum > digest"
    return group.add_command(name, command, reference=EXTERNAL_FILE, parts=inputs, outputs=["digest"])


def add_chain(add: AddTask, group: TaskGroup, name: str, length: int, task: Task) -> Task:
    for index in range(length):
        task = add(group, f"{name}{index}", [task])
    return task


def add_calling_steps(add: AddTask, sample: TaskGroup, reference: Task) -> tuple[Task, Task]:
    """Return the sample's final gVCF and QC tasks."""
    ingest = add(sample, "ingest", [reference])
    aligned = [add(sample, f"align{lane}", [add(sample, f"trim{lane}", [ingest]), reference]) for lane in range(4)]
    merged = add(sample, "merge", aligned)
    refined = add_chain(add, sample, "refine", 6, merged)
    calls = [add(sample, f"filter{index}", [add(sample, f"call{index}", [refined, reference])]) for index in range(8)]
    return add_chain(add, sample, "gvcf", 4, add(sample, "gather", calls)), add_chain(add, sample, "qc", 4, merged)


def build_nightly(add: AddTask, sample_count: int) -> Job:
    job = Job("nightly")
    genome = add(job, "ref/genome", [])
    for panel in range(REFERENCE_COUNT):
        reference = add(job, f"ref/panel{panel}", [genome])
        samples = [job.create_group(f"s{index:05}") for index in range(panel, sample_count, REFERENCE_COUNT)]
        results = [(sample, *add_calling_steps(add, sample, reference)) for sample in samples]
        panel_qc = add(job, f"panel{panel}/qc", [qc for _, _, qc in results])
        for start in range(0, len(results), BATCH_SIZE):
            batch = results[start : start + BATCH_SIZE]
            joint = add(job, f"batch{panel}-{start}/joint", [gvcf for _, gvcf, _ in batch])
            calls = add(job, f"batch{panel}-{start}/recalibrate", [joint])
            for sample, gvcf, _ in batch:
                add(
                    sample,
                    "report",
                    [add_chain(add, sample, "annotate", 7, add(sample, "select", [gvcf, calls])), panel_qc],
                )
    return job


def time_submission(create_job: Callable[[], Job | Path], arguments: argparse.Namespace) -> float:
    """Each submission gets a new cluster, because a store skips the blobs that it already holds."""
    with ExitStack() as stack:
        cluster = start_local_cluster(workers=2, slots=1, schedulers=arguments.schedulers)
        client = None if arguments.compile_only else stack.enter_context(cluster)
        started_at = time.perf_counter()
        job = create_job()
        build_s = time.perf_counter() - started_at
        prepared = prepare_job(job, arguments.schedulers)
        job_id = client.submit(prepared) if client else ""
        total_s = time.perf_counter() - started_at
        task_count = client.get_report(job_id).task_count if client else prepared.compiled.manifest.task_count
    if task_count <= arguments.samples * TASKS_PER_SAMPLE:
        sys.exit(f"the job has only {task_count} tasks")
    upload_s = total_s - build_s - prepared.compile_s
    print(f"{task_count:,} tasks: build {build_s:.2f} s, compile {prepared.compile_s:.2f} s, upload {upload_s:.2f} s")
    return total_s


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("source", choices=["file", "synthetic", "command", "external"])
    parser.add_argument("--samples", type=int, default=40_000)
    parser.add_argument("--schedulers", type=int, default=8)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--compile-only", action="store_true")
    arguments = parser.parse_args()

    with tempfile.TemporaryDirectory(prefix="forerun-submit-") as directory:
        path = Path(directory, "nightly.jsonl")
        if arguments.source == "file":
            Workload("nightly", arguments.samples).write_job_file(path)
        create_job = {
            "file": lambda: path,
            "synthetic": lambda: build_nightly(add_synthetic, arguments.samples),
            "command": lambda: build_nightly(add_command, arguments.samples),
            "external": lambda: build_nightly(add_external_command, arguments.samples),
        }[arguments.source]
        times_s = [time_submission(create_job, arguments) for _ in range(arguments.repeats)]
    print(f"range {min(times_s):.2f} to {max(times_s):.2f} s; median total_s={statistics.median(times_s):.2f}")


if __name__ == "__main__":
    main()
