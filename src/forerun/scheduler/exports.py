"""The producer's side of the edges that leave a partition."""

from collections.abc import Iterable

import numpy as np

from forerun.job.graph import PartitionGraph
from forerun.lineage.attempt import Attempt
from forerun.lineage.records import COMMITTED, PRODUCED, Lineage, copy_to_array
from forerun.lineage.tags import make_attempt_id
from forerun.net.messages import Cause
from forerun.net.peer_messages import (
    Blocked,
    EdgeMessage,
    Envelope,
    Outputs,
    RemoteOutput,
    Snapshot,
    Superseded,
    Unrecoverable,
)
from forerun.scheduler.context import SchedulerContext
from forerun.scheduler.effects import Claim
from forerun.scheduler.output_table import OutputTable
from forerun.sink.records import Ownership


class Exports:
    """Sends each subscribed partition a snapshot of the tasks that it consumes, and then every change in order."""

    def __init__(
        self, claim: Claim, graph: PartitionGraph, lineage: Lineage, outputs: OutputTable, context: SchedulerContext
    ) -> None:
        export_counts = np.diff(graph.export_offsets)
        self.is_exported = (export_counts > 0).tobytes()
        self._claim = claim
        self._lineage = lineage
        self._outputs = outputs
        self._context = context
        self._offsets = copy_to_array(graph.export_offsets)
        self._partitions = copy_to_array(graph.export_partitions)
        self._subscribers: dict[int, Ownership] = {}
        self._blocked_nodes: set[int] = set()
        # For each consuming partition: the nodes that it consumes, ascending, and whether it still needs each.
        edge_nodes = np.repeat(np.arange(graph.task_count, dtype=np.int32), export_counts)
        partitions = np.unique(graph.export_partitions).tolist()
        self._nodes = {partition: edge_nodes[graph.export_partitions == partition] for partition in partitions}
        self._needed = {partition: np.ones(len(nodes), np.bool_) for partition, nodes in self._nodes.items()}

    def is_subscriber(self, partition: int, epoch: int) -> bool:
        return partition in self._subscribers and self._subscribers[partition].epoch == epoch

    def add_subscriber(self, partition: int, owner: Ownership, tasks: list[int]) -> None:
        if owner.epoch < self._subscribers.get(partition, owner).epoch:
            return
        self._subscribers[partition] = owner
        self.set_needed(partition, tasks, True)
        first_task, states = self._lineage.first_task, self._lineage.states
        nodes = [task - first_task for task in tasks]
        outputs = [self._describe_output(node) for node in nodes if PRODUCED <= states[node] <= COMMITTED]
        self._post(partition, Snapshot(outputs, [first_task + node for node in nodes if node in self._blocked_nodes]))

    def remove_subscribers(self, scheduler: str) -> None:
        self._subscribers = {index: owner for index, owner in self._subscribers.items() if owner.scheduler != scheduler}

    def set_needed(self, partition: int, tasks: list[int], needed: bool) -> None:
        """Add or remove partition's reference to each of tasks. Repeating a call changes nothing."""
        nodes = np.unique(np.array(tasks, np.int32)) - self._lineage.first_task
        edges = np.searchsorted(self._nodes[partition], nodes)
        changed = nodes[self._needed[partition][edges] != needed]
        self._needed[partition][edges] = needed
        self._outputs.reference_counts[changed] += 1 if needed else -1
        self._outputs.release_unreferenced(changed.tolist())

    def announce_outputs(self, nodes: Iterable[int]) -> None:
        for partition, exported in self._group_by_subscriber(nodes).items():
            self._post(partition, Outputs([self._describe_output(node) for node in exported]))

    def announce_superseded(self, attempts: list[Attempt], cause: Cause) -> list[Envelope]:
        attempt_ids = {attempt.node: attempt.id for attempt in attempts if self.is_exported[attempt.node]}
        return [
            self._post(partition, Superseded(cause, [attempt_ids[node] for node in nodes]))
            for partition, nodes in self._group_by_subscriber(attempt_ids).items()
        ]

    def announce_blocked(self, nodes: list[int]) -> None:
        self._blocked_nodes.update(node for node in nodes if self.is_exported[node])
        for partition, exported in self._group_by_subscriber(nodes).items():
            self._post(partition, Blocked([self._lineage.first_task + node for node in exported]))

    def announce_unrecoverable(self, node: int, reason: str) -> None:
        for partition in self._group_by_subscriber([node]):
            self._post(partition, Unrecoverable(self._lineage.first_task + node, reason))

    def _group_by_subscriber(self, nodes: Iterable[int]) -> dict[int, list[int]]:
        groups: dict[int, list[int]] = {}
        is_exported = self.is_exported
        for node in nodes:
            if is_exported[node]:
                for partition in self._partitions[self._offsets[node] : self._offsets[node + 1]]:
                    if partition in self._subscribers:
                        groups.setdefault(partition, []).append(node)
        return groups

    def _describe_output(self, node: int) -> RemoteOutput:
        lineage, output = self._lineage, self._outputs.values[node]
        attempt = lineage.attempts[node]
        if attempt is not None:
            return RemoteOutput(attempt.id, attempt.hubs, attempt.exposure, output, b"")
        # A verified attempt stays unverified for other partitions until it is committed, so that the union of
        # the logs is closed under ancestry.
        digest = self._outputs.get_digest(node) if lineage.states[node] == COMMITTED else b""
        attempt_id = make_attempt_id(lineage.first_task + node, lineage.attempt_numbers[node])
        return RemoteOutput(attempt_id, b"", 0, output, digest)

    def _post(self, partition: int, body: EdgeMessage) -> Envelope:
        return self._context.post_to_partition(self._claim, partition, self._subscribers[partition], body)
