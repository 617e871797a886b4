"""Run panel or lab on the real state machines in simulated time, with the delays that analyze.py measures.

python -m experiments.slot_trace.simulate panel --workers 6 --slots 16 --seeds 5201 1 2
python -m experiments.slot_trace.simulate panel --samples 530 --compression 20 --schedulers 1 --source-mb-s 172

The second has the full night's samples and bucket bandwidth for each slot.
"""

import argparse
import logging
import random
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor
from functools import partial, partialmethod
from pathlib import Path
from statistics import mean
from tempfile import TemporaryDirectory
from unittest.mock import patch

import numpy as np

from benchmarks.appends import choose_append_starts, sort_topologically
from experiments.slot_trace.orders import rename_groups
from experiments.slots.simulate import sort_tasks
from experiments.slots.unchecked import disable_checks
from forerun.job.compile.compiler import compile_tasks
from forerun.job.compile.partitioning import choose_partition_count
from forerun.outputs import FileSet
from forerun.workloads.generate import WORKLOADS, TaskFactory
from tests.simulation.executor import Executor
from tests.simulation.jobs import Program, make_command
from tests.simulation.scenarios import start_cluster, sum_counter
from tests.simulation.slow_source import SlowSource, create_sparse_source
from tests.simulation.worker import WorkerOptions, WorkerProcess

INTERVAL_S = 0.25
MAX_PARTITION_COUNT = 16


def build_tasks(arguments, seed, directory):
    options = {"compression": arguments.compression} if arguments.compression else {}
    factory = TaskFactory(random.Random(seed), 0.01, "sleep_ms")
    tasks = WORKLOADS[arguments.name][0](factory, arguments.samples, **options)
    tasks, lines = list(tasks), []
    output_sizes = {task["id"]: task["synthetic"]["output_bytes"] for task in tasks}
    indices = {task["id"]: index for index, task in enumerate(sort_topologically(tasks))}
    tasks = sorted(sort_tasks(tasks), key=lambda task: indices[task["id"]] if arguments.appends else 0)
    if arguments.sort_by:  # Without joins, this order is topological too.
        assert arguments.independent, "--sort-by requires --independent"
        rename_groups(tasks, arguments.sort_by)
        tasks.sort(key=lambda task: task.get("group", ""))
    for task in tasks:
        work = task.pop("synthetic")
        program = Program(duration_s=(work["sleep_ms"] + arguments.extra_ms) / 1000, output_bytes=work["output_bytes"])
        if arguments.correct_genome:
            task.pop("corrupt_attempts", None)
        if arguments.source_mb_s and task["id"].endswith("/ingest"):
            task["files"] = {"reads": create_sparse_source(directory / task["group"], work["output_bytes"])}
        if arguments.independent:
            task["inputs"] = [each for each in task["inputs"] if not each.startswith(("batch", "panel"))]
        if not (arguments.independent and task["id"].startswith(("batch", "panel"))):
            lines.append(make_command(task.pop("id"), task.pop("inputs"), program, **task))
    return lines, output_sizes


def run_night(arguments, seed):
    logging.disable()
    hold_inputs, transferred, totals = Executor.hold_inputs, Counter(), Counter()

    def delay_inputs(executor, request):
        files = [file for value in request.inputs if isinstance(value, FileSet) for file in value.files]
        size = sum(file.size for file in files if file.data is None and file.digest not in executor.blobs)
        transferred[executor] += size
        totals["transferred_gb"] += size / 1e9
        yield from hold_inputs(executor, request)
        yield arguments.staging_ms / 1000 + (size and 0.01 + size / 100e6)

    source = SlowSource(arguments.source_mb_s * 1e6)
    workers = [WorkerOptions(f"host-{index}", arguments.slots, 100_000) for index in range(arguments.workers)]
    with (
        disable_checks(),
        TemporaryDirectory() as directory,
        source.patch_workers(),
        patch.object(Path, "read_bytes", lambda path: path.name.encode()),  # Hashing the reads would take minutes.
        patch.object(Executor, "hold_inputs", delay_inputs),
        patch.object(WorkerProcess, "take_transferred_bytes", lambda worker, _: transferred.pop(worker.executor, 0)),
        patch("tests.simulation.executor.COLLECTION_DURATION_S", arguments.finishing_ms / 1000),
        patch.object(Executor, "drop_holds", partialmethod(drop_holds, max(arguments.appends, MAX_PARTITION_COUNT))),
        patch.object(Executor, "release_inputs", lambda *_: None),
        patch("tests.simulation.jobs.compile_tasks", partial(compile_with_order, arguments.order)),
    ):
        cluster = start_cluster(workers, scheduler_count=arguments.schedulers, step_delay_s=0.002)
        tasks, output_sizes = build_tasks(arguments, seed, Path(directory))
        partition_count = choose_partition_count(len(tasks), arguments.schedulers, arguments.order == "groups")
        options = {"partition_count": partition_count}
        if arguments.appends:
            options = {"append_starts": [0, *choose_append_starts(tasks, arguments.appends)]}
        job = cluster.submit_job(tasks, audit_failure_rate=arguments.failure_rate, injection_seed=seed, **options)
        for index in range(arguments.appends):
            cluster.loop.call_later(index * arguments.append_interval_s, cluster.sink.append_tasks, job)
        cluster.loop.call_later(arguments.appends * arguments.append_interval_s, cluster.sink.close_job, job)
        busy_counts, release_times, held_bytes = [], {}, [0]
        log_lengths = Counter()
        while job.is_running and len(busy_counts) * INTERVAL_S < arguments.until_s:
            cluster.run_for(INTERVAL_S)
            busy_counts.append(sum(each.hello.slots - each.slots._free_slots for each in cluster.list_workers()))
            for partition, log in enumerate(job.logs):
                for task in (job.tasks[index] for batch in log[log_lengths[partition] :] for index in batch.tasks):
                    if task.id.endswith("/report"):
                        release_times[task] = len(busy_counts) * INTERVAL_S
                log_lengths[partition] = len(log)
            if len(busy_counts) % 8 == 0:
                held = ({key[2:] for key in each.executor.holds} for each in cluster.list_workers())
                held_bytes.append(sum(output_sizes[job.tasks[task].id] for keys in held for task, _ in keys))
    if arguments.verbose:
        print("releases", [release_times[task] for task in sorted(release_times, key=lambda each: each.id)][::5])
        print("busy slots by second", *np.add.reduceat(busy_counts, range(0, len(busy_counts), 4)) // 4)
    metrics = {
        "night_s": len(busy_counts) * INTERVAL_S,
        "busy_s": sum(busy_counts) * INTERVAL_S / arguments.workers / arguments.slots,
        "p99_work_s": np.searchsorted(np.cumsum(busy_counts), 0.99 * sum(busy_counts)) * INTERVAL_S,
        "p50_release_s": np.median(list(release_times.values()) or [np.inf]),
        "extra_percent": 100 * (sum_counter(job, "attempt_count") / len(tasks) - 1),
        "peak_held_gb": max(held_bytes) / 1e9,
        "mean_held_gb": mean(held_bytes) / 1e9,
        "cut_gb": sum_counter(job, "cut_bytes") / 1e9,
        "entries": sum(map(len, job.logs)),
        "source_gb": source.sent_bytes / 1e9,
        **totals,
    }
    return metrics, [round(each.mean()) for each in np.array_split(np.array(busy_counts), 24)]


def compile_with_order(order, lines, header, **options):
    return compile_tasks(lines, header=header | ({"order": order} if order else {}), **options)


def drop_holds(executor, partition_count, keys):
    """The simulator's own version takes time in proportion to all holds."""
    for job_key, partition, task, digest in keys:
        blobs = executor.holds.pop((job_key, partition, task, digest), set())
        if not any((job_key, other, task, digest) in executor.holds for other in range(partition_count)):
            executor.blobs -= blobs


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("name", choices=["panel", "lab"])
    for name, default in {"samples": 400, "workers": 6, "slots": 16, "schedulers": 8}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    for name, default in {"extra-ms": 10, "staging-ms": 20, "finishing-ms": 20, "failure-rate": 0.005}.items():
        parser.add_argument(f"--{name}", type=float, default=default)
    parser.add_argument("--appends", type=int, default=0, help="send the tasks to an open job in this many appends")
    parser.add_argument("--append-interval-s", type=float, default=0.1)
    parser.add_argument("--compression", type=float, help="of panel")
    parser.add_argument("--source-mb-s", type=float, default=0, help="shared by all reads; by default there are none")
    parser.add_argument("--correct-genome", action="store_true", help="no doomed attempt then supplies step costs")
    parser.add_argument("--until-s", type=float, default=np.inf, help="simulate only the start of the night")
    parser.add_argument("--seeds", type=int, nargs="+", default=[5201])
    parser.add_argument("--order", choices=["makespan", "groups"])
    parser.add_argument("--independent", action="store_true", help="without the joins of several samples")
    parser.add_argument("--sort-by", choices=["reads", "work"], help="the smallest sample comes first")
    parser.add_argument("--verbose", action="store_true", help="print every fifth sample's release time")
    arguments = parser.parse_args()
    values = defaultdict(list)
    with ProcessPoolExecutor(len(arguments.seeds)) as pool:
        for metrics, busy_counts in pool.map(partial(run_night, arguments), arguments.seeds):
            print(*(f"{value:.1f}" for value in metrics.values()), "busy slots", *busy_counts)
            for name, value in metrics.items():
                values[name].append(value)
    print(*(f"{name}={mean(each):.1f}" for name, each in values.items()))


if __name__ == "__main__":
    main()
