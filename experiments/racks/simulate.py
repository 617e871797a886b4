"""Run panel on the real state machines in simulated time while workers are lost (journal/lost-racks.md).

python -m experiments.racks.simulate rack preemption --seeds 5201 2 3
"""

import argparse
import logging
import statistics
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack
from functools import partial
from itertools import product
from math import inf
from unittest.mock import patch

import msgspec
import numpy as np

from benchmarks.loss_model import Loss, Model
from experiments.slots.simulate import sort_tasks
from experiments.slots.unchecked import disable_checks
from experiments.turnover.compare import Links, TaskWithoutAncestors, drop_holds, print_progress, skip_call
from forerun.job.compile.partitioning import choose_partition_count
from forerun.workloads.check_ledger import Task
from forerun.workloads.generate import Workload
from tests.simulation import jobs, scheduler
from tests.simulation.executor import Executor
from tests.simulation.scenarios import start_cluster, sum_counter
from tests.simulation.worker import WorkerOptions, WorkerProcess

STEP_S = 0.25
TIMEOUT_S = 600
FAILURE_RATE = 0.005
EXTRA_S, STAGING_S, FINISHING_S = 0.01, 0.02, 0.02  # As measured in journal/panel-night.md.
ELECTION_S = 1.5
MODEL_SEED_COUNT = 5


def list_losses(arguments, scenario):
    if scenario == "rack":
        return [Loss(arguments.fault_at, worker, False) for worker in range(arguments.workers // 3)]
    interval_s = arguments.lifetime / arguments.workers
    count = int(TIMEOUT_S / interval_s) * (scenario == "preemption")
    return [Loss((index + 1) * interval_s, index % arguments.workers, True) for index in range(count)]


def convert_task(task):
    work, fields = task["synthetic"], {key: task[key] for key in task.keys() - {"id", "inputs", "synthetic"}}
    program = jobs.Program(duration_s=work["sleep_ms"] / 1000 + EXTRA_S, output_bytes=work["output_bytes"])
    return jobs.make_command(task["id"], task["inputs"], program, **fields)


def schedule_losses(arguments, cluster, job, losses):
    names, peer_delay_s = list(cluster.worker_options), 12 if arguments.silent else 0.001

    def start_replacement(index):
        names[index] = cluster.add_worker(cluster.worker_options[names[index]])

    def lose_worker(loss):
        cluster.kill_node(names[loss.worker], peer_delay_s)
        if loss.is_replaced:
            cluster.loop.call_later(arguments.start_s, start_replacement, loss.worker)

    def lose_control_nodes():
        cluster.kill_node(job.owners[0].scheduler, peer_delay_s)
        cluster.checkpoint_stores[0].is_available = cluster.sink.is_available = False
        cluster.loop.call_later(ELECTION_S, setattr, cluster.sink, "is_available", True)

    for loss in losses:
        cluster.loop.call_later(loss.at_s, lose_worker, loss)
    if losses and not losses[0].is_replaced:
        cluster.loop.call_later(losses[0].at_s, lose_control_nodes)


def run_night(arguments, scenario, seed):
    logging.disable()
    links, reported_bytes = Links(), Counter()
    tasks = sort_tasks(list(Workload("panel", arguments.samples, seed=seed).generate_tasks()))
    losses = list_losses(arguments, scenario)
    staged, fetched_bytes = set(), Counter()
    fetch_inputs = links.delay_routine(Executor.hold_inputs, lambda each: each.inputs)

    def stage_inputs(executor, request):
        previous_bytes, files = links.byte_counts.total(), [getattr(each, "files", ()) for each in request.inputs]
        missing = [
            each for each, own in zip(request.inputs, files, strict=True) if own and links.is_missing(executor, own[0])
        ]
        key = request.task, request.is_audit, *(file.digest for own in files for file in own)
        for each in missing:
            kind = "reference" if each.task_id.startswith("ref/") else "repeat" if key in staged else "first"
            fetched_bytes[kind] += each.files[0].size
        staged.add(key)
        steps = fetch_inputs(executor, request)
        delay_s = next(steps, 0)
        reported_bytes[executor] += links.byte_counts.total() - previous_bytes
        yield delay_s + STAGING_S
        yield from steps

    with ExitStack() as stack:
        stack.enter_context(disable_checks())
        stack.enter_context(patch("tests.simulation.executor.COLLECTION_DURATION_S", FINISHING_S))
        stack.enter_context(patch("experiments.turnover.compare.WORKER_BYTES_PER_S", arguments.link_mb_s * 1e6))
        for target, name, value in [
            (scheduler, "check_sent_batch", skip_call),
            (scheduler, "check_checkpoints", skip_call),
            (jobs, "Task", TaskWithoutAncestors),
            (Executor, "drop_holds", drop_holds),
            (Executor, "release_inputs", skip_call),
            (Executor, "hold_inputs", stage_inputs),
            (Executor, "replicate_outputs", links.delay_routine(Executor.replicate_outputs, lambda each: each.outputs)),
            (WorkerProcess, "take_transferred_bytes", lambda worker, _: reported_bytes.pop(worker.executor, 0)),
        ]:
            stack.enter_context(patch.object(target, name, value))
        domain_size = arguments.workers // 3 if arguments.named_racks else 1
        hosts = [f"host-{index // domain_size}" for index in range(arguments.workers)]
        workers = [WorkerOptions(host, arguments.slots, 100_000) for host in hosts]
        cluster = start_cluster(workers, scheduler_count=arguments.schedulers, step_delay_s=0.002)
        for store in *cluster.checkpoint_stores, cluster.sink.storage:
            store.bytes_per_s = 100e6
        partition_count = choose_partition_count(len(tasks), arguments.schedulers, False)
        lines = list(map(convert_task, tasks))
        job = cluster.submit_job(
            lines, partition_count=partition_count, audit_failure_rate=FAILURE_RATE, injection_seed=seed
        )
        schedule_losses(arguments, cluster, job, losses)
        release_times, log_lengths, busy_counts = [], Counter(), []
        while job.is_running and cluster.loop.now < TIMEOUT_S:
            cluster.run_for(STEP_S)
            busy_counts.append(sum(each.hello.slots - each.slots._free_slots for each in cluster.list_workers()))
            for partition, log in enumerate(job.logs):
                committed = (job.tasks[index] for batch in log[log_lengths[partition] :] for index in batch.tasks)
                release_times += [cluster.loop.now for task in committed if task.id.endswith("/report")]
                log_lengths[partition] = len(log)
            if arguments.verbose and len(busy_counts) % 8 == 0:
                active = [each for node in cluster.list_schedulers() for each in node.core.partitions.active.values()]
                print_progress(cluster, job, [each.reactor.parts for each in active])
                print("  remaining:", sorted((each.reactor.key[1], each.reactor.count_remaining()) for each in active))
    model_tasks, slots = msgspec.convert(tasks, list[Task]), [arguments.slots] * arguments.workers
    outcomes = [Model(model_tasks, slots, FAILURE_RATE, each).run_night(losses) for each in range(MODEL_SEED_COUNT)]
    return {
        "night_s": inf if job.is_running else cluster.loop.now,
        "model_s": statistics.median(each.night_s for each in outcomes),
        "p99_release_s": np.percentile(release_times or [inf], 99),
        "model_p99_s": statistics.median(each.p99_release_s for each in outcomes),
        "p99_work_s": np.searchsorted(np.cumsum(busy_counts), 0.99 * sum(busy_counts)) * STEP_S,
        "busy_s": sum(busy_counts) * STEP_S / sum(slots),
        "recomputed": sum_counter(job, "recomputed_count"),
        "extra_attempts": sum_counter(job, "attempt_count") - len(tasks),
        "executions": sum_counter(job, "execution_count"),
        "checkpointed_gb": sum_counter(job, "checkpointed_bytes") / 1e9,
        "fetched_gb": links.byte_counts.total() / 1e9,
        "replicated_gb": (links.byte_counts.total() - fetched_bytes.total()) / 1e9,
        **{f"{kind}_gb": byte_count / 1e9 for kind, byte_count in sorted(fetched_bytes.items())},
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("scenarios", nargs="+", choices=["quiet", "rack", "preemption"])
    for name, default in {"samples": 400, "workers": 6, "slots": 16, "schedulers": 8, "processes": 4}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    for name, default in {"fault-at": 60, "lifetime": 40, "start-s": 1, "link-mb-s": 300}.items():
        parser.add_argument(f"--{name}", type=float, default=default)
    parser.add_argument("--seeds", type=int, nargs="+", default=[5201])
    parser.add_argument("--named-racks", action="store_true", help="each third of the workers is one failure domain")
    parser.add_argument("--silent", action="store_true", help="lost nodes do not close their connections")
    parser.add_argument("--verbose", action="store_true", help="print the task counts every 2 s")
    arguments = parser.parse_args()
    cases = list(product(arguments.scenarios, arguments.seeds))
    with ProcessPoolExecutor(arguments.processes) as pool:
        results = pool.map(partial(run_night, arguments), *zip(*cases, strict=True))
        for (scenario, seed), metrics in zip(cases, results, strict=True):
            print(scenario, seed, *(f"{name}={round(value, 1)}" for name, value in metrics.items()), flush=True)


if __name__ == "__main__":
    main()
