"""Print the share of `panel`'s intermediate bytes that an undisturbed job makes durable, in simulated time.

python -m experiments.cuts.measure --samples 400 --partitions 5 --compression 50
"""

import argparse
import string
from collections import Counter
from random import Random

from forerun.workloads.generate import MEAN_TASK_MS, TaskFactory, generate_nightly
from tests.simulation.cluster import Cluster, ClusterOptions
from tests.simulation.jobs import Program, make_command
from tests.simulation.worker import WorkerOptions

DURATION_FACTOR = 16
SAMPLES_PER_WORKER = 400 / 6
OUTPUT_MB_BY_STEP = {
    "ingest": 200, "trim": 45, "align": 60, "merge": 240, "refine": 200, "refine5": 90, "qc": 0.1, "call": 1.5,
    "filter": 1, "gather": 8, "gvcf": 8, "joint": 40, "recalibrate": 40, "select": 1, "annotate": 2, "report": 2,
}  # fmt: skip
PUBLISHED_STEPS = {"refine5", "gvcf3", "report"}


def generate_panel(sample_count, compression, seed, has_groups):
    for task in generate_nightly(TaskFactory(Random(seed), 1, "sleep_ms"), sample_count):
        step, sleep_ms = task["id"].split("/")[1], task["synthetic"]["sleep_ms"]
        size_mb = OUTPUT_MB_BY_STEP.get(step) or OUTPUT_MB_BY_STEP.get(step.rstrip(string.digits), 3000)
        output_bytes = round(size_mb * 1e6 * sleep_ms / MEAN_TASK_MS / compression)
        program = Program(duration_s=sleep_ms * DURATION_FACTOR / compression / 1000, output_bytes=output_bytes)
        fields = {"audit_delay_ms": task["audit_delay_ms"] / compression, "publish": step in PUBLISHED_STEPS}
        fields |= {"group": task["group"]} if has_groups and "group" in task else {}
        yield make_command(task["id"], task["inputs"], program, **fields)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--samples", type=int, default=400)
    parser.add_argument("--partitions", type=int, default=1)
    parser.add_argument("--compression", type=float, default=50)
    parser.add_argument("--seed", type=int, default=5201)
    parser.add_argument("--no-groups", action="store_true")
    arguments = parser.parse_args()
    worker_count = max(round(arguments.samples / SAMPLES_PER_WORKER), 2)
    workers = tuple(WorkerOptions(f"host-{index}", slots=16) for index in range(worker_count))
    tick_interval_s = max(0.02, 0.5 / arguments.compression)
    cluster = Cluster(ClusterOptions(workers=workers, tick_interval_s=tick_interval_s), arguments.seed)
    cluster.longest_execution_s = 2000 / arguments.compression
    lines = list(generate_panel(arguments.samples, arguments.compression, arguments.seed, not arguments.no_groups))
    lines.sort(key=lambda line: line["id"].endswith("/report"))  # They read a task that the generator yields later.
    job = cluster.submit_job(lines, partition_count=arguments.partitions, audit_failure_rate=0.005)
    cluster.finish_jobs()
    intermediates = [task for task in job.tasks if not (task.is_published or task.id.startswith("ref/"))]
    stored = {task for log in job.logs for batch in log for task in batch.stored}
    total_bytes, cut_bytes = sum(task.program.output_bytes for task in intermediates), Counter()
    for task in intermediates:
        cut_bytes[task.id.split("/")[1]] += task.program.output_bytes * (task.index in stored)
    shares = " ".join(f"{step}={size / total_bytes:.2%}" for step, size in cut_bytes.most_common(5))
    print(f"durable={cut_bytes.total() / total_bytes:.2%} time_s={cluster.loop.now:.0f} {shares}")


if __name__ == "__main__":
    main()
