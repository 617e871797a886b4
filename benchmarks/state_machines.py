"""Time the scheduler's and the workers' state machines in one process, without sockets, TLS or stores.

python benchmarks/state_machines.py nightly --samples 2000 --time-scale 0

Frames are really encoded and decoded. This isolates the interpreter's cost per verified task for profiling; use
run.py for end-to-end figures.
"""

import argparse
import gc
import time
from collections import Counter, deque
from functools import partial
from random import Random
from types import SimpleNamespace

from msgspec import msgpack

from forerun.job.compile.compiler import compile_tasks
from forerun.job.format.codec import decode_graph
from forerun.messages.worker import FromWorker, Hello, ToWorker
from forerun.partition.components import StoredPartition
from forerun.scheduler.core import TICK_INTERVAL_S, Scheduler
from forerun.sink.formats import BATCH_FORMAT
from forerun.sink.records import Assignment, Assignments, Counters, JobRecord, Ownership
from forerun.worker.slots.machine import WorkerSlots
from forerun.workloads.generate import Workload

SCHEDULER = "scheduler-0"
WORKERS = [f"worker-{index}" for index in range(4)]


class InProcessCluster:
    def __init__(self, compiled):
        self.totals = Counter()
        self._compiled = compiled
        self._inboxes = {name: deque() for name in (SCHEDULER, *WORKERS)}
        self._unsettled_count = partition_count = compiled.manifest.partition_count
        scheduler_effects = SimpleNamespace(
            get_time=time.monotonic,
            get_wall_time=time.time,
            send_to_worker=self._send_to_worker,
            is_sending=lambda _: False,
            count_stores=lambda: 3,
            load_partition=self._load_partition,
            append_batch=self._append_batch,
        )
        self._scheduler = Scheduler(SCHEDULER, 1, [SCHEDULER], scheduler_effects)
        self._workers = {}
        for name in WORKERS:
            effects = SimpleNamespace(
                get_time=time.monotonic,
                send_to_scheduler=partial(self._send_to_scheduler, name),
                list_replicas=lambda _: [],
                abort_execution=lambda _: True,
                take_transferred_bytes=lambda _: 0,
                get_transfer_speeds=lambda: None,
                get_disk_usage=lambda: 0.0,
                has_disk_shortage=lambda: False,
            )
            self._workers[name] = WorkerSlots(effects, Random(0), 1, 1024)
            self._workers[name].add_scheduler(SCHEDULER)
            self._scheduler.add_worker(Hello(name, name, 1, 1024, name))
        job = JobRecord(
            "job", 1, "job", b"", b"", compiled.manifest.task_count, partition_count, True, "running", 1, 0, 0
        )
        self._scheduler.apply_assignments(
            Assignments(1, [Assignment(job, [Ownership(SCHEDULER, 1, 1)] * partition_count)])
        )

    def _load_partition(self, claim):
        manifest = self._compiled.manifest
        graph = decode_graph(self._compiled.blobs[manifest.graph_digests[claim.partition]])
        partition = self._scheduler.partitions.build_partition(claim, StoredPartition(manifest, graph, [], Counters()))
        self._inboxes[SCHEDULER].append(lambda: self._scheduler.add_partition(partition))

    def _append_batch(self, claim, append):
        self.totals["log_bytes"] += len(BATCH_FORMAT.encode(append.batch))
        self._unsettled_count -= append.summary.settled
        self._inboxes[SCHEDULER].append(lambda: self._scheduler.confirm_commit(claim))

    def _send_to_worker(self, name, messages):
        frame = msgpack.encode(messages)
        self.totals["dispatch_bytes"] += len(frame)
        receive = self._workers[name].receive_messages
        self._inboxes[name].append(lambda: receive(SCHEDULER, decode_to_worker(frame)))
        return len(frame)

    def _send_to_scheduler(self, name, _scheduler, messages):
        frame = msgpack.encode(messages)
        self.totals["report_bytes"] += len(frame)
        self._inboxes[SCHEDULER].append(lambda: self._scheduler.receive_from_worker(name, decode_from_worker(frame)))

    def run_job(self):
        next_tick_at = 0
        while self._unsettled_count:
            if time.monotonic() >= next_tick_at:
                next_tick_at = time.monotonic() + TICK_INTERVAL_S
                self._inboxes[SCHEDULER].append(self._scheduler.run_tick)
            for name, inbox in self._inboxes.items():
                started_s = time.thread_time()
                while inbox:
                    inbox.popleft()()
                self._workers.get(name, self._scheduler).run_step()
                self.totals["scheduler_us" if name == SCHEDULER else "worker_us"] += (
                    time.thread_time() - started_s
                ) * 1e6


decode_to_worker = msgpack.Decoder(list[ToWorker]).decode
decode_from_worker = msgpack.Decoder(list[FromWorker]).decode


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    Workload.add_arguments(parser)
    parser.add_argument("--repeats", type=int, default=5)
    parser.add_argument("--partitions", type=int, default=1, help="the messages between them are not encoded")
    arguments = parser.parse_args()
    header = {"inject": {"audit_failure_rate": arguments.audit_failure_rate, "seed": arguments.seed}}
    compiled = compile_tasks(
        list(Workload.from_arguments(arguments).generate_tasks()), arguments.partitions, header=header
    )
    gc.disable()
    runs = []
    for _ in range(arguments.repeats):
        cluster = InProcessCluster(compiled)
        cluster.run_job()
        runs.append(cluster.totals)
    task_count = compiled.manifest.task_count
    print("minimum per task:", *(f"{key}={min(run[key] for run in runs) / task_count:.1f}" for key in sorted(runs[0])))


if __name__ == "__main__":
    main()
