"""Compares ways to keep progress under turnover, with the real state machines in simulated time.

python -m experiments.turnover.compare mixed --variants checkpoints none --modes quiet kill-all

A variant joins any of checkpoints, third-copy and window with "+", or is "none". A store receives 100 MB/s and a
worker 60 MB/s. Sending costs nothing.
"""

import argparse
import logging
import random
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack
from itertools import product
from unittest.mock import patch

from msgspec.structs import replace

from forerun.messages.worker import Replicate
from forerun.partition.checkpoints.policy import STORE_BYTES_PER_S
from forerun.partition.checkpoints.redo import RedoCosts
from forerun.workloads.generate import DEFAULT_TIME_SCALE, TaskFactory, Workload, generate_lab
from forerun.workloads.lab import REFERENCE_BYTES
from forerun.workloads.mixed import FLEET
from tests.simulation import jobs, scheduler, sink
from tests.simulation.executor import Executor
from tests.simulation.scenarios import make_workers, start_cluster, sum_counter
from tests.simulation.turnover import TURNOVER_MODES, Turnover
from tests.simulation.worker import WorkerOptions

VARIANTS = ["none", "window", "third-copy", "third-copy+window"]
VARIANTS += ["checkpoints", *(f"checkpoints+{name}" for name in VARIANTS[1:])]
STEP_S = 0.25
POWER_CUT_AT_S = 45
RETURN_INTERVAL_S = 30
WORKER_BYTES_PER_S = 60e6


def skip_call(*_arguments):
    return 0


class NoChecker:
    """Replaces the simulator's checks, which take time in proportion to the job for each event."""

    def __init__(self, *_arguments):
        self.workers, self.lineages = {}, {}

    def __getattr__(self, name):
        return skip_call

    def defer_check(self, check, *arguments):
        check(*arguments)

    def check_copy_batch(self, *_arguments):
        return []


class TaskWithoutAncestors(jobs.Task):
    def __init__(self, *arguments, inputs, **options):
        super().__init__(*arguments, inputs=[], **options)


def drop_holds(executor, keys):
    """Keeps released blobs, as a real worker with free space does."""
    for key in keys:
        executor.holds.pop(key, None)


class Links:
    """Each worker receives one blob at a time."""

    def __init__(self):
        self.byte_counts = Counter()  # By whether the blob is a reference.
        self._arrival_times = defaultdict(dict)  # By executor and digest.

    def is_missing(self, executor, file):
        return not (file.data or file.digest in executor.blobs or file.digest in self._arrival_times[executor])

    def delay_routine(self, routine, get_outputs):
        def run_delayed(executor, request):
            now, times = executor._cluster.loop.now, self._arrival_times[executor]
            files = [file for each in get_outputs(request) for file in getattr(each, "files", ()) if not file.data]
            missing = [file for file in files if file.digest not in executor.blobs]
            for file in [file for file in missing if file.digest not in times]:
                times[file.digest] = max(next(reversed(times.values()), 0), now) + file.size / WORKER_BYTES_PER_S
                self.byte_counts[file.size >= REFERENCE_BYTES] += file.size
            steps = routine(executor, request)
            if (delay_s := next(steps, None)) is not None:
                yield delay_s + max([now, *(times[file.digest] for file in missing)]) - now
            return (yield from steps)

        return run_delayed


def add_third_copies(cluster, verified):
    """Have one more worker fetch each newly verified output that is needed and has fewer than three holders."""
    byte_count = 0
    for core in (each.core for each in cluster.list_schedulers()):
        targets = [worker.name for worker in core.tables.registry.list_healthy()]
        for key, (reactor, replicas) in core.partitions.active.items():
            for vertex in verified.pop(reactor.parts.redo_costs, ()):
                blob = reactor.find_unique_output(reactor.parts.tasks.get_task(vertex))
                holders = replicas.list_holders(blob.task, blob.digest) if blob else []
                if 0 < len(holders) < 3 and (others := [name for name in targets if name not in holders]):
                    target = cluster.loop.rng.choice(others)
                    files = replace(blob.decode_files(), sources=replicas.list_sources(blob.task, blob.digest))
                    replicas.add_hold(blob.task, blob.digest, target, is_complete=False)
                    core.tables.outbox.define_partition(target, reactor.get_definition())
                    core.tables.outbox.queue_message(target, Replicate(key, [blob.task], [files]))
                    byte_count += blob.size
    return byte_count


def cut_power(cluster):
    for name in list(cluster.nodes):
        cluster.cut_power(name)
        delay_s = 5 + (cluster.loop.rng.uniform(0, RETURN_INTERVAL_S) if name in cluster.worker_options else 0)
        cluster.loop.call_later(delay_s, cluster.start_node, name, True, True)


def create_night(name, seed):
    if name == "lab":
        lines = generate_lab(TaskFactory(random.Random(seed), DEFAULT_TIME_SCALE, "sleep_ms"), 400)
        return list(lines), make_workers(60, slots=1)
    workers = [WorkerOptions(f"host-{index}", each.slots, each.memory_gb << 10) for index, each in enumerate(FLEET)]
    return list(Workload(name, seed=seed, output_bytes=8192).generate_tasks()), workers


def run_night(arguments, variant, mode, seed):
    logging.disable()
    verified, copied_bytes, links = {}, 0, Links()
    add_verified = RedoCosts.add_verified

    def observe_verified(costs, vertices):
        verified.setdefault(costs, []).extend(vertices.tolist())
        add_verified(costs, vertices)

    with ExitStack() as stack:
        for target, name, value in [
            (scheduler, "SchedulerChecker", NoChecker),
            (scheduler, "check_sent_batch", skip_call),
            (scheduler, "check_checkpoints", skip_call),
            (sink, "check_append", skip_call),
            (sink, "check_durable_frontier", skip_call),
            (sink, "check_outcome", skip_call),
            (jobs, "Task", TaskWithoutAncestors),
            (Executor, "drop_holds", drop_holds),
            (Executor, "hold_inputs", links.delay_routine(Executor.hold_inputs, lambda each: each.inputs)),
            (Executor, "replicate_outputs", links.delay_routine(Executor.replicate_outputs, lambda each: each.outputs)),
            (RedoCosts, "add_verified", observe_verified),
        ]:
            stack.enter_context(patch.object(target, name, value))
        lines, workers = create_night(arguments.workload, seed)
        lines.sort(key=lambda line: line["id"].endswith("/report"))  # Inputs must precede their consumers.
        capacities = ((1 << 50) * ("checkpoints" in variant),) * 3
        cluster = start_cluster(workers, scheduler_count=4, step_delay_s=0.005, checkpoint_capacities=capacities)
        for store in cluster.checkpoint_stores:
            store.bytes_per_s = cluster.sink.storage.bytes_per_s = STORE_BYTES_PER_S
        job = cluster.submit_job(lines, audit_failure_rate=0.005, injection_seed=seed, partition_count=4)
        if mode == "power-cut":
            cluster.loop.call_later(POWER_CUT_AT_S, cut_power, cluster)
        elif mode != "quiet":
            Turnover(cluster, mode, arguments.period)
        while job.is_running and cluster.loop.now < arguments.timeout:
            cluster.run_for(STEP_S)
            partitions = [each for node in cluster.list_schedulers() for each in node.core.partitions.active.values()]
            for reactor, _ in partitions if "window" in variant else ():
                reactor.parts.queue.prefer_depth()
            if "third-copy" in variant:
                copied_bytes += add_third_copies(cluster, verified)
            if arguments.verbose and cluster.loop.now % 2 < STEP_S:
                print_progress(cluster, job, [each.reactor.parts for each in partitions])
    outcome = (
        f"{cluster.counts['commits'] / len(lines):.0%} committed" if job.is_running else f"{cluster.loop.now:.0f} s"
    )
    return (
        f"{variant} {mode} seed={seed}: {outcome}, recomputed_count={sum_counter(job, 'recomputed_count')}, "
        f"extra_attempts={sum_counter(job, 'attempt_count') - len(lines)}, "
        f"cut_mb={sum_counter(job, 'cut_bytes') / 1e6:.0f}, "
        f"checkpointed_mb={sum_counter(job, 'checkpointed_bytes') / 1e6:.0f}, copied_mb={copied_bytes / 1e6:.0f}, "
        f"fetched_gb={links.byte_counts.total() / 1e9:.1f}, reference_gb={links.byte_counts[True] / 1e9:.1f}"
    )


def print_progress(cluster, job, components):
    counts = {
        "committed": cluster.counts["commits"],
        "live": sum(parts.tasks.live_count for parts in components),
        "running": sum(parts.tasks.running_count for parts in components),
        "free_slots": sum(worker.slots._free_slots for worker in cluster.list_workers()),
        "missing": sum(len(parts.recovery.missing) for parts in components),
        "awaited": sum(len(parts.recovery.absent.awaited) for parts in components),
        "recomputing": sum(len(parts.attempts.auxiliary) for parts in components),
        "recomputed": sum_counter(job, "recomputed_count"),
        "invalidated": sum_counter(job, "invalidated_count"),
        "checkpoints": sum(len(store.entries) for store in cluster.checkpoint_stores),
    }
    print(f"{cluster.loop.now:.0f} s:", *(f"{name}={count}" for name, count in counts.items()), flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("workload", choices=["mixed", "lab"])
    parser.add_argument("--variants", nargs="+", default=VARIANTS)
    parser.add_argument("--modes", nargs="+", default=["quiet", *TURNOVER_MODES], help="also power-cut")
    parser.add_argument("--seeds", nargs="+", type=int, default=[1])
    parser.add_argument("--period", type=float, default=30, help="a worker's lifetime in seconds")
    parser.add_argument("--timeout", type=float, default=400, help="in simulated seconds")
    parser.add_argument("--processes", type=int, default=4)
    parser.add_argument("--verbose", action="store_true", help="print the task counts every 2 s")
    arguments = parser.parse_args()
    cases = product([arguments], arguments.variants, arguments.modes, arguments.seeds)
    with ProcessPoolExecutor(arguments.processes) as pool:
        for line in pool.map(run_night, *zip(*cases, strict=True)):
            print(line, flush=True)


if __name__ == "__main__":
    main()
