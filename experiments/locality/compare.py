"""Model `lab` on separate machines: python -m experiments.locality.compare --samples 400 --workers 60.

The real scheduler and worker state machines run in simulated time, without the simulator's checks. A command takes its
drawn duration plus COMMAND_OVERHEAD_S, and each worker's concurrent downloads share --bandwidth-mb-s.
"""

import argparse
import logging
from collections import Counter
from contextlib import ExitStack
from graphlib import TopologicalSorter
from unittest.mock import patch

from forerun.placement import selection
from forerun.placement.tables import PlacementTables
from forerun.workloads import lab
from forerun.workloads.generate import Workload
from tests.simulation import scheduler, sink, worker
from tests.simulation.executor import Executor
from tests.simulation.jobs import Program, make_command
from tests.simulation.scenarios import make_workers, start_cluster

COMMAND_OVERHEAD_S = 0.02
OUTPUT_BYTES_PER_S = 80e6
CONNECTION_S = 0.002
STEP_BYTES = 1e6
VARIANTS = {
    "per-task": [patch.object(PlacementTables, "locate_inputs", lambda *_: [])],
    "transfer-time": [patch.object(selection, "SATURATED_WAIT_S", 0)],
    "pairs": [],
}


class NullChecker:
    def __init__(self, *_):
        self.workers, self.lineages = {}, {}

    def defer_check(self, check, *arguments):
        if check.__name__ == "_start_publication":
            check(*arguments)

    def record_received_frame(self, *_):
        return 0

    def __getattr__(self, _):
        return lambda *_: []


def create_executor_type(bytes_per_s):
    class TimedExecutor(Executor):
        def __init__(self, *arguments):
            super().__init__(*arguments)
            self._downloads = {}  # Digest -> remaining bytes.

        def hold_inputs(self, request):
            for task, value in zip(request.input_tasks, request.inputs, strict=False):
                self._pin_output(request.job_key, request.partition, task, value)
            files = [file for value in request.inputs for file in value.files if file.data is None]
            self._held_inputs.append([file.digest for file in files])
            for file in files:
                if file.digest not in self.blobs and file.digest not in self._downloads:
                    self._downloads[file.digest] = file.size
                    kind = "reference_mb" if file.size == lab.REFERENCE_BYTES else "other_mb"
                    self._cluster.counts[kind] += file.size / 1e6
                    if len(self._downloads) == 1:
                        self._cluster.loop.call_later(CONNECTION_S, self._start_step)
            while not self._downloads.keys().isdisjoint(file.digest for file in files):
                yield 0.01

        def _start_step(self):
            digest, remaining_bytes = next(iter(self._downloads.items()))
            self._cluster.loop.call_later(min(remaining_bytes, STEP_BYTES) / bytes_per_s, self._end_step, digest)

        def _end_step(self, digest):
            if (remaining_bytes := self._downloads.pop(digest) - STEP_BYTES) > 0:
                self._downloads[digest] = remaining_bytes
            else:
                self.blobs.add(digest)
            if self._downloads:
                self._start_step()

    return TimedExecutor


def convert_task(task):
    task = task.copy()
    work = task.pop("synthetic")
    duration_s = COMMAND_OVERHEAD_S + max(work["sleep_ms"] / 1000, work["output_bytes"] / OUTPUT_BYTES_PER_S)
    program = Program(duration_s=duration_s, output_bytes=work["output_bytes"])
    return make_command(task.pop("id"), task.pop("inputs"), program, memory_mb=512, **task)


def run_variant(arguments, seed):
    with patch.object(lab, "convert_to_command", convert_task):
        tasks = {task["id"]: task for task in Workload("lab", arguments.samples, seed=seed).generate_tasks()}
    order = TopologicalSorter({task_id: task["inputs"] for task_id, task in tasks.items()}).static_order()
    lines = [tasks[task_id] for task_id in order]
    cluster = start_cluster(
        make_workers(arguments.workers, slots=1, memory_mb=3000), scheduler_count=arguments.schedulers
    )
    job = cluster.submit_job(lines, partition_count=arguments.schedulers, audit_failure_rate=0.005, injection_seed=seed)
    busy_counts = []
    while job.is_running:
        cluster.run_for(0.25)
        busy_counts.append(sum(1 - each.slots._free_slots for each in cluster.list_workers()))
    pairs = Counter(
        frozenset(pair) for log in job.logs for each in log for pair in zip(each.workers, each.auditors, strict=True)
    )
    counts = {
        name: round(cluster.counts[name] / arguments.workers)
        for name in ("reference_mb", "other_mb", "recalled executions")
    }
    timeline = [round(sum(busy_counts[start : start + 12]) / 12) for start in range(0, len(busy_counts), 12)]
    return f"{cluster.loop.now:.1f} s; per worker {counts}; {len(pairs)} pairs; busy slots {timeline}"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("variants", nargs="*", default=list(VARIANTS))
    parser.add_argument("--samples", type=int, default=400)
    parser.add_argument("--workers", type=int, default=60)
    parser.add_argument("--schedulers", type=int, default=4)
    parser.add_argument("--bandwidth-mb-s", type=float, default=30)
    parser.add_argument("--seed", type=int, default=912)
    arguments = parser.parse_args()
    logging.disable()
    common = [
        patch.object(scheduler, "SchedulerChecker", NullChecker),
        patch.multiple(sink, check_append=lambda *_: None, check_outcome=lambda *_: None),
        patch.object(worker, "Executor", create_executor_type(1e6 * arguments.bandwidth_mb_s)),
    ]
    for name in arguments.variants:
        with ExitStack() as stack:
            for each in common + VARIANTS[name]:
                stack.enter_context(each)
            print(f"{name}: {run_variant(arguments, arguments.seed)}", flush=True)


if __name__ == "__main__":
    main()
