"""One execution of a scenario in the zero-overhead model, recorded so that every scheme replays the same events."""

import random
from array import array
from dataclasses import dataclass, field

import numpy as np
from forerun.lineage.records import Lineage

from experiments.policy.model import AUDIT_PASSED, LAUNCH, Graph, simulate
from experiments.policy.policies import parse_policy
from experiments.tags.scenarios import FAILURE_RATE, PARTITION_COUNT, SLOT_COUNT, TIME_SCALE, Scenario
from forerun.job.compile.compiler import compile_tasks
from forerun.job.format.codec import decode_graph, decode_names
from forerun.job.format.graph import PartitionGraph
from forerun.workloads.generate import TaskFactory

# Event kinds beyond the model's. AUDIT_FAILED is followed by one SUPERSEDED for the task and each descendant.
VERIFIED, SUPERSEDED = 3, 4


@dataclass
class Trace:
    """Events name tasks, because a task has at most one live attempt. A *serial* numbers attempts in launch order."""

    graph: PartitionGraph  # The whole job as one partition, in the task order of the partitioned job.
    partitions: bytes  # By task.
    times_ms: array = field(default_factory=lambda: array("d"))  # By event, as are kinds and tasks.
    kinds: bytearray = field(default_factory=bytearray)
    tasks: array = field(default_factory=lambda: array("i"))
    input_offsets: array = field(default_factory=lambda: array("q", [0]))  # By serial.
    inputs: array = field(default_factory=lambda: array("i"))  # The direct inputs that were unverified at launch.
    settle_times_ms: array = field(default_factory=lambda: array("d"))  # By serial: audit passed, or superseded first.


def create_lineage(graph: PartitionGraph) -> Lineage:
    return Lineage(graph, (0, 0), np.zeros(graph.task_count, np.bool_), np.zeros(graph.task_count, np.int64))


class Recorder:
    """Adds the exact releases and rollbacks to the model's launches and verdicts."""

    def __init__(self, trace: Trace) -> None:
        self.trace = trace
        self.lineage = create_lineage(trace.graph)
        self.unaudited_serials: dict[int, int] = {}

    def record_event(self, time_ms: float, kind: int, task: int) -> None:
        trace, lineage, attempts = self.trace, self.lineage, self.lineage.attempts
        self._append_event(time_ms, kind, task)
        if kind == LAUNCH:
            self.unaudited_serials[task] = len(trace.settle_times_ms)
            trace.settle_times_ms.append(0)
            trace.inputs.extend([each for each in lineage.get_inputs(task) if attempts[each]])
            trace.input_offsets.append(len(trace.inputs))
            lineage.open_attempt(task, 0, 0)
            lineage.mark_produced([task])
        elif kind == AUDIT_PASSED:
            attempts[task].audited = True
            for attempt in lineage.advance_frontier([attempts[task]], bool):
                self._append_event(time_ms, VERIFIED, attempt.node)
        else:
            for attempt in lineage.roll_back([attempts[task]]):
                self._append_event(time_ms, SUPERSEDED, attempt.node)
        lineage.runnable.clear()

    def _append_event(self, time_ms: float, kind: int, task: int) -> None:
        self.trace.times_ms.append(time_ms)
        self.trace.kinds.append(kind)
        self.trace.tasks.append(task)
        if task in self.unaudited_serials:
            self.trace.settle_times_ms[self.unaudited_serials.pop(task)] = time_ms


def record_trace(scenario: Scenario, seed: int) -> Trace:
    """Run scenario with the production compiler's task order, partitions and hubs."""
    factory = TaskFactory(random.Random(seed), TIME_SCALE, "sleep_ms")
    tasks_by_id = {task["id"]: task for task in scenario.generate_tasks(factory, scenario.size)}
    partitioned = compile_tasks(tasks_by_id.values(), PARTITION_COUNT)
    id_lists = [decode_names(partitioned.blobs[digest]).ids for digest in partitioned.manifest.names_digests]
    tasks = [tasks_by_id[task_id] for ids in id_lists for task_id in ids]
    whole = compile_tasks(tasks, partitions=[0] * len(tasks))
    partitions = bytes(partition for partition, ids in enumerate(id_lists) for _ in ids)
    trace = Trace(decode_graph(whole.blobs[whole.manifest.graph_digests[0]]), partitions)
    simulate(Graph(tasks), SLOT_COUNT, parse_policy(scenario.policy), FAILURE_RATE, seed, Recorder(trace).record_event)
    return trace
