"""Run the central night on the real state machines of 16 schedulers and 600 workers, in one process.

python -m benchmarks.full_fleet --seconds 40                           # until after the reference's rollback
python -m benchmarks.full_fleet --seconds 90 --sound --lose-at 45      # a third of the workers are killed

Time is simulated. Each node has a core of its own, on which a call takes the CPU time that it really took, and a frame
FRAME_CPU_S more at each end. Stores answer after STORE_DELAY_S and never fail, and files are only digests.
"""

import argparse
import gc
import logging
import time
from array import array
from collections import Counter, defaultdict, deque
from hashlib import sha256
from heapq import heappop, heappush
from itertools import count
from math import inf
from random import Random

from msgspec import msgpack

from forerun.job.compile.compiler import compile_tasks
from forerun.job.format.codec import decode_graph
from forerun.messages.checkpoints import HeldCheckpoints
from forerun.messages.peer import PeerMessage
from forerun.messages.worker import ErrorKind, FromWorker, Hello, Replicate, Replicated, ToWorker
from forerun.net.reader_set import TIMER_RESOLUTION_S
from forerun.outputs import (
    MAX_INLINE_BYTES,
    SYNTHETIC_FILE_NAME,
    FileSet,
    OutputFile,
    combine_input_digests,
    compute_output_digest,
)
from forerun.partition.components import StoredPartition
from forerun.scheduler.core import TICK_INTERVAL_S, Scheduler
from forerun.sink.records import Assignment, Assignments, Counters, JobRecord, Ownership
from forerun.worker.request import ExecutionError, ExecutionResult
from forerun.worker.slots.machine import WorkerSlots
from forerun.workloads.generate import Workload

NETWORK_DELAY_S = 0.0005
FRAME_CPU_S = 20e-6
FETCH_S = 0.003
STORE_DELAY_S = 0.05
STORE_COUNT = 3
FREE_BYTES = 1 << 40
SUBMISSION_S = 2.0  # The nodes have connected by then.

decode_to_worker = msgpack.Decoder(list[ToWorker]).decode
decode_from_worker = msgpack.Decoder(list[FromWorker]).decode
decode_from_peer = msgpack.Decoder(list[PeerMessage]).decode


class Node:
    """An event loop. One iteration handles the events that have arrived, and then runs a step."""

    def __init__(self, fleet, name):
        self.fleet, self.name = fleet, name
        self.is_alive = True
        self.cpu_s = 0.0
        self._events = deque()
        self._free_at, self._time_offset_s = 0.0, -time.thread_time()

    def get_time(self):
        return time.thread_time() + self._time_offset_s

    def call_later(self, delay_s, callback, *arguments):
        self.fleet.call_at(self.get_time() + delay_s, self.add_event, callback, arguments)

    def add_event(self, callback, arguments):
        if self.is_alive:
            if not self._events:
                self.fleet.call_at(max(self._free_at, self.fleet.now), self._run_iteration)
            self._events.append((callback, arguments))

    def send_frame(self, receiver, callback, messages):
        frame = msgpack.encode(messages)
        self.charge_frame()
        self.fleet.call_at(self.get_time() + NETWORK_DELAY_S, receiver.add_event, callback, (self.name, frame))
        return len(frame)

    def charge_frame(self):
        self._time_offset_s += FRAME_CPU_S

    def _run_iteration(self):
        events, self._events = self._events, deque()
        self._time_offset_s = self.fleet.now - time.thread_time()
        self.handle_events(events)
        self._free_at = self.get_time()
        self.cpu_s += self._free_at - self.fleet.now


class SchedulerNode(Node):
    """Implements SchedulerEffects."""

    def __init__(self, fleet, name, names):
        super().__init__(fleet, name)
        self.core = Scheduler(name, (names.index(name) + 1) << 40, names, self)
        self._resume_at = 0.0
        for peer in names:
            if peer != name:
                self.core.add_peer(peer)
        self.add_event(self.run_tick, ())

    def handle_events(self, events):
        longest_s, started_at = self.fleet.longest_s, self.get_time()
        for callback, arguments in [*events, (self.core.run_step, ())]:
            called_at = self.get_time()
            callback(*arguments)
            if callback != self.load_graph:  # The real one has a thread for that.
                longest_s[callback.__name__] = max(longest_s[callback.__name__], self.get_time() - called_at)
        if self.core.has_unfinished_step:
            self.call_later(TIMER_RESOLUTION_S, bool)
        if self.fleet.now > SUBMISSION_S + 1:
            longest_s["iteration"] = max(longest_s["iteration"], self.get_time() - started_at)

    def run_tick(self):
        self.core.run_tick()
        self.call_later(TICK_INTERVAL_S, self.run_tick)

    def add_event(self, callback, arguments):
        """Models ReaderSet.pause_reading."""
        if callback != self.receive_from_worker or self.fleet.now >= self._resume_at:
            return super().add_event(callback, arguments)
        self.fleet.call_at(self._resume_at, super().add_event, callback, arguments)

    def receive_from_worker(self, name, frame):
        self.charge_frame()
        self.fleet.counts["frames from workers"] += 1
        if self.fleet.workers[name].is_alive:
            self.core.receive_from_worker(name, decode_from_worker(frame))
        if self._resume_at <= self.fleet.now:
            self._resume_at = self.fleet.now + self.core.report_interval_s

    def receive_from_peer(self, name, frame):
        self.charge_frame()
        self.core.receive_from_peer(name, decode_from_peer(frame))

    def send_to_worker(self, name, messages):
        self.fleet.counts["frames to workers"] += 1
        return self.send_frame(worker := self.fleet.workers[name], worker.receive_frame, messages)

    def send_to_peer(self, name, messages):
        self.send_frame(peer := self.fleet.schedulers[name], peer.receive_from_peer, messages)

    def load_partition(self, claim):
        self.call_later(STORE_DELAY_S, self.load_graph, claim)

    def load_graph(self, claim):
        manifest, blobs = self.fleet.compiled.manifest, self.fleet.compiled.blobs
        graph = decode_graph(blobs[manifest.graph_digests[claim.partition]])
        stored = StoredPartition(manifest, graph, [], Counters(), partition_starts=manifest.partition_starts)
        self.call_later(0, self.core.add_partition, self.core.partitions.build_partition(claim, stored))

    def append_batch(self, claim, append):
        self.fleet.counts["commits"] += len(append.batch.tasks)
        self.fleet.committed_at = self.fleet.now if append.batch.tasks else self.fleet.committed_at
        self.call_later(STORE_DELAY_S, self.core.confirm_commit, claim)

    def copy_to_sink(self, claim, batch_id, blobs, _retained_digests, _is_required):
        unavailable = [digest for digest, (_, sources) in blobs.items() if not self.fleet.can_fetch(digest, sources)]
        self.fleet.stored_digests |= blobs.keys() - unavailable
        self.call_later(STORE_DELAY_S, self.core.end_copy_batch, claim, batch_id, unavailable)

    def sync_checkpoints(self, claim, store_index, request):
        attempt_ids = self.fleet.checkpoints[store_index]
        attempt_ids.difference_update(request.dropped)
        for each in request.added:
            if all(self.fleet.can_fetch(digest, each.sources) for digest in each.sizes):
                self.fleet.counts["checkpoints"] += 1
                self.fleet.stored_digests.update(each.sizes)
                attempt_ids.add(each.attempt_id)
        reply = HeldCheckpoints(array("q", attempt_ids).tobytes(), FREE_BYTES, FREE_BYTES)
        self.call_later(STORE_DELAY_S, self.core.end_checkpoint_request, claim, store_index, reply)

    def get_wall_time(self):
        return self.get_time()

    def is_sending(self, _worker):
        return False

    def count_stores(self):
        return STORE_COUNT

    def has_bucket(self):
        return True

    def get_bucket_error(self, _claim):
        return ""

    def put_worker_record(self, _worker, _record):
        pass


class WorkerNode(Node):
    """Implements WorkerEffects. It never deletes a blob."""

    def __init__(self, fleet, hello):
        super().__init__(fleet, hello.name)
        self.slots = WorkerSlots(self, Random(0), hello.slots, hello.memory_mb)
        self.digests = set()
        self._step_at = inf
        for scheduler in fleet.schedulers.values():
            self.slots.add_scheduler(scheduler.name)
            scheduler.add_event(scheduler.core.add_worker, (hello,))

    def handle_events(self, events):
        for callback, arguments in events:
            callback(*arguments)
            if (step_at := self.slots.run_step()) < self._step_at:
                self._step_at = step_at
                self.fleet.call_at(max(step_at, self.get_time()), self._fire_timer, step_at)

    def _fire_timer(self, step_at):
        if step_at == self._step_at:
            self._step_at = inf
            self.add_event(bool, ())

    def receive_frame(self, scheduler, frame):
        self.charge_frame()
        self.slots.receive_messages(scheduler, decode_to_worker(frame))

    def send_to_scheduler(self, name, messages):
        self.send_frame(scheduler := self.fleet.schedulers[name], scheduler.receive_from_worker, messages)

    def _fetch_output(self, output):
        """Returns whether the worker has it."""
        if type(output) is bytes or (digest := output.files[0].digest) in self.digests:
            return True
        if is_available := self.fleet.can_fetch(digest, output.sources):
            self.fleet.counts["fetches"] += 1
            self.digests.add(digest)
        return is_available

    def prepare_request(self, execution, request):
        if all(type(each) is bytes or each.files[0].digest in self.digests for each in request.inputs):
            return True
        self.call_later(FETCH_S, self._end_fetch, execution)
        return False

    def _end_fetch(self, execution):
        if execution.is_dropped:
            return
        if indices := [index for index, each in enumerate(execution.inputs) if not self._fetch_output(each)]:
            sources = [address for index in indices for address in execution.inputs[index].sources]
            dead = [address for address in sources if not self.fleet.workers[address].is_alive]
            self.slots.fail_execution(execution, ExecutionError(ErrorKind.INPUT_UNAVAILABLE, "lost", indices, dead))
        else:
            self.slots.end_preparation(execution)

    def run_prepared(self, execution):
        request, spec = execution.request, execution.spec
        input_digest = combine_input_digests(map(compute_output_digest, request.inputs))
        self.digests.add(digest := sha256(spec.id.encode() + input_digest + (request.corruption or b"")).digest())
        self.fleet.counts["executions"] += 1
        file = OutputFile(SYNTHETIC_FILE_NAME, digest, spec.output_bytes)
        return ExecutionResult(FileSet([file], spec.id, True, [self.name]), input_digest)

    def handle_cache_message(self, scheduler, message):
        if isinstance(message, Replicate):
            self.fleet.counts["replications"] += len(message.tasks)
            outputs = zip(message.tasks, message.outputs, strict=True)
            replicas = [(task, compute_output_digest(each), self._fetch_output(each)) for task, each in outputs]
            self.call_later(FETCH_S, self.slots.send_message, scheduler, Replicated(message.partition_key, replicas))

    def abort_execution(self, _execution):
        return True

    def list_replicas(self, _key):
        return []

    def take_transferred_bytes(self, _key):
        return 1

    def get_transfer_speeds(self):
        return None

    def get_disk_usage(self):
        return 0.0

    def has_disk_shortage(self):
        return False


class Fleet:
    def __init__(self, compiled, arguments):
        self.compiled = compiled
        self.now = self.committed_at = 0.0
        self.counts = Counter()
        self.longest_s = defaultdict(float)
        self.stored_digests = set()
        self.checkpoints = [set() for _ in range(STORE_COUNT)]
        self._events = []
        self._sequence = count()
        names = [f"scheduler-{index}" for index in range(arguments.schedulers)]
        self.schedulers = {name: SchedulerNode(self, name, names) for name in names}
        self.workers = {}
        for index in range(arguments.workers):
            name, host = f"worker-{index}", f"host-{index // arguments.workers_per_host}"
            self.workers[name] = WorkerNode(self, Hello(name, host, arguments.slots, 1 << 16, name, host))
        manifest = compiled.manifest
        job = JobRecord(
            "job", 1, "job", b"", b"", manifest.task_count, manifest.partition_count, True, "running", 1, 0, 0
        )
        owners = [self.schedulers[names[index % len(names)]].core for index in range(manifest.partition_count)]
        assignments = Assignments(1, [Assignment(job, [Ownership(each.name, each.incarnation, 1) for each in owners])])
        for node in self.schedulers.values():
            self.call_at(SUBMISSION_S, node.add_event, node.core.apply_assignments, (assignments,))

    def call_at(self, due_at, callback, *arguments):
        heappush(self._events, (due_at, next(self._sequence), callback, arguments))

    def run_until(self, deadline):
        while self._events[0][0] < deadline:
            self.now, _, callback, arguments = heappop(self._events)
            callback(*arguments)

    def can_fetch(self, digest, sources):
        holders = map(self.workers.get, sources)
        return digest in self.stored_digests or any(each.is_alive and digest in each.digests for each in holders)

    def kill_workers(self, worker_count):
        for worker in list(self.workers.values())[:worker_count]:
            worker.is_alive = False
            for node in self.schedulers.values():
                node.add_event(node.core.remove_worker, (worker.name,))

    def list_counters(self):
        partitions = [each for node in self.schedulers.values() for each in node.core.partitions.active.values()]
        return [each.reactor.parts.statistics.copy_counters() for each in partitions]

    def take_totals(self):
        """Return the counts and CPU times since the start."""
        totals = self.counts + Counter(recomputed=sum(each.recomputed_count for each in self.list_counters()))
        totals["scheduler_s"] = sum(node.cpu_s for node in self.schedulers.values())
        totals["worker_s"] = sum(node.cpu_s for node in self.workers.values())
        return totals

    def measure_busy_share(self):
        slots = [each.slots for each in self.workers.values() if each.is_alive]
        return sum(len(each._running) for each in slots) / sum(len(each._running) + each._free_slots for each in slots)


def compile_night(arguments):
    workload = Workload("panel", arguments.samples, seed=arguments.seed, compression=20)
    tasks = list(workload.generate_tasks())
    for task in tasks:
        task["synthetic"]["output_bytes"] = min(task["synthetic"]["output_bytes"], MAX_INLINE_BYTES + 1)
    if arguments.sound:
        del tasks[0]["corrupt_attempts"]
        tasks[0]["audit_delay_ms"] = 0
    return compile_tasks(tasks, 2 * arguments.schedulers, header=workload.create_header())


def print_interval(fleet, totals, interval_s):
    execution_count = max(totals["executions"], 1)
    rates = {name: round(count / interval_s) for name, count in sorted(totals.items()) if not name.endswith("_s")}
    longest = sorted(fleet.longest_s.items(), key=lambda each: -each[1])[:4]
    print(
        f"{fleet.now:3.0f} s: {fleet.measure_busy_share():4.0%} of slots busy;",
        f"{totals['scheduler_s'] / len(fleet.schedulers) / interval_s:.2f} cores of a scheduler;",
        f"for each execution {1e6 * totals['scheduler_s'] / execution_count:.0f} us there,",
        f"and {1e6 * totals['worker_s'] / execution_count:.0f} us on its worker; longest ms:",
        *(f"{name}={1000 * duration_s:.0f}" for name, duration_s in longest),
        f"\n       a second: {rates}",
        flush=True,
    )
    fleet.longest_s.clear()


def print_rollbacks(fleet):
    shares = defaultdict(list)
    for counters in fleet.list_counters():
        for each in counters.rollbacks:
            shares[each.root].append(each)
    if largest := max(shares.values(), key=lambda group: sum(each.invalidated_count for each in group), default=[]):
        print(
            f"the largest rollback invalidated {sum(each.invalidated_count for each in largest)} attempts,",
            f"and was contained in {max(each.containment_ms for each in largest):.0f} ms",
        )


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    sizes = {"samples": 40_000, "workers": 600, "workers-per-host": 12, "slots": 16, "schedulers": 16}
    for name, default in (sizes | {"seconds": 40, "interval": 2, "seed": 8801}).items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--sound", action="store_true", help="the reference passes its audit at once")
    parser.add_argument("--lose-at", type=int, metavar="SECONDS", help="kill 32%% of the workers, by whole hosts")
    arguments = parser.parse_args()
    logging.disable()
    gc.disable()
    fleet, previous = Fleet(compile_night(arguments), arguments), Counter()
    for start in range(0, arguments.seconds, arguments.interval):
        if arguments.lose_at is not None and start <= arguments.lose_at < start + arguments.interval:
            fleet.call_at(arguments.lose_at, fleet.kill_workers, round(0.32 * arguments.workers))
        fleet.run_until(start + arguments.interval)
        totals = fleet.take_totals()
        print_interval(fleet, totals - previous, arguments.interval)
        previous = totals
        if totals["commits"] == fleet.compiled.manifest.task_count:
            print(f"the night took {fleet.committed_at - SUBMISSION_S:.1f} s; recomputed: {totals['recomputed']}")
            break
    print_rollbacks(fleet)


if __name__ == "__main__":
    main()
