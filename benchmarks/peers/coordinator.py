"""Adds audits, audit delays, retries and priority to a peer. A task starts only when its inputs are verified."""

import heapq
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from contextlib import suppress
from queue import Empty, SimpleQueue
from typing import Any

import numpy as np
from msgspec import msgpack

from benchmarks.peers.backend import Backend, Launch
from benchmarks.peers.execution import SPEC_DECODER, Result, compute_ledger_digest
from forerun.job.format.graph import PartitionGraph

RemoteOutputs = list[tuple[int, bytes]]  # Task index and verified output.
Event = bytes | RemoteOutputs | BaseException

RESULT_DECODER = msgpack.Decoder(Result)


def get_row(offsets: Any, values: Any, node: int) -> Any:
    return values.data[offsets.data[node] : offsets.data[node + 1]]


class Coordinator:
    """Runs one partition. window bounds the executions submitted at once, so that later urgent tasks can overtake."""

    def __init__(self, graph: PartitionGraph, settings: bytes, window: int) -> None:
        self.graph = graph
        self.settings = settings
        self.window = window
        self.heights = graph.heights.tolist()
        self.missing_counts = np.diff(graph.input_offsets).tolist()
        self.remote_nodes = {task: node for node, task in enumerate(graph.remote_tasks.tolist(), graph.task_count)}
        self.outputs = [b""] * (graph.task_count + len(self.remote_nodes))
        self.attempt_numbers = [0] * graph.task_count
        self.ready = sorted((-self.heights[node], node) for node, count in enumerate(self.missing_counts) if not count)
        self.submitted_count = 0
        self.unpaired_results: dict[int, Result] = {}
        self.verdicts: list[tuple[float, Result, Result]] = []  # Heap of (due time, primary, audit).
        self.commits: list[tuple[int, int, int, float]] = []  # Node, worker, auditor, time.
        self.exports: defaultdict[int, RemoteOutputs] = defaultdict(list)

    def run_partition(
        self, backend: Backend, events: SimpleQueue[Event], export: Callable[[int, RemoteOutputs], None], tick_s: float
    ) -> None:
        """Return when every task is verified. Events accumulate for tick_s before each submission."""
        while len(self.commits) < self.graph.task_count:
            if launches := list(self._create_launches()):
                backend.submit_launches(launches)
            if tick_s:
                time.sleep(tick_s)
            timeout_s = max(0, self.verdicts[0][0] - time.monotonic()) if self.verdicts else None
            with suppress(Empty):
                self._handle_event(events.get(timeout=0 if backend.poll_results() else timeout_s))
            for _ in range(events.qsize()):
                self._handle_event(events.get())
            self._deliver_verdicts()
            while self.exports:
                export(*self.exports.popitem())

    def generate_ledger(self) -> Iterator[dict[str, Any]]:
        for node, worker, auditor, committed_at in self.commits:
            spec = SPEC_DECODER.decode(self._get_spec(node))
            yield {
                "id": spec.id,
                "attempt": self.attempt_numbers[node],
                "digest": compute_ledger_digest(spec, self.outputs[node]).hex(),
                "worker": f"worker-{worker}",
                "auditor": f"worker-{auditor}",
                "committed_at": committed_at,
            }

    def _get_spec(self, node: int) -> bytes:
        return self.graph.specs[self.graph.spec_offsets[node] : self.graph.spec_offsets[node + 1]]

    def _create_launches(self) -> Iterator[Launch]:
        while self.ready and self.submitted_count < self.window:
            _, node = heapq.heappop(self.ready)
            self.submitted_count += 2
            number = self.attempt_numbers[node] = self.attempt_numbers[node] + 1
            input_nodes = get_row(self.graph.input_offsets, self.graph.inputs, node)
            work = (self.settings, self._get_spec(node), b"".join([self.outputs[each] for each in input_nodes]))
            primary, audit = (msgpack.encode((node, number, is_audit, *work)) for is_audit in (False, True))
            size = int(self.graph.cpus[node]), int(self.graph.memory_mb[node])
            yield Launch(self.heights[node], (primary, audit), size)

    def _handle_event(self, event: Event) -> None:
        if isinstance(event, bytes):
            self.submitted_count -= 1
            node, is_audit, *_ = result = RESULT_DECODER.decode(event)
            if other := self.unpaired_results.pop(node, None):
                primary, audit = (other, result) if is_audit else (result, other)
                heapq.heappush(self.verdicts, (audit[-1], primary, audit))
            else:
                self.unpaired_results[node] = result
        elif isinstance(event, list):
            for task, output in event:
                self._supply_consumers(self.remote_nodes[task], output)
        else:
            raise event

    def _deliver_verdicts(self) -> None:
        now = time.monotonic()
        while self.verdicts and self.verdicts[0][0] <= now:
            _, (node, _, output, worker, _), (_, _, audit_output, auditor, _) = heapq.heappop(self.verdicts)
            if output != audit_output:
                heapq.heappush(self.ready, (-self.heights[node], node))
                continue
            self.commits.append((node, worker, auditor, time.time()))
            self._supply_consumers(node, output)
            for partition in get_row(self.graph.export_offsets, self.graph.export_partitions, node):
                self.exports[partition].append((self.graph.first_task + node, output))

    def _supply_consumers(self, node: int, output: bytes) -> None:
        self.outputs[node] = output
        for consumer in get_row(self.graph.consumer_offsets, self.graph.consumers, node):
            self.missing_counts[consumer] -= 1
            if not self.missing_counts[consumer]:
                heapq.heappush(self.ready, (-self.heights[consumer], consumer))
