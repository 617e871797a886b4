"""The producer's side of the edges that leave a partition."""

from collections.abc import Iterable
from itertools import chain

import numpy as np
from msgspec import msgpack

from forerun.job.format.graph import PartitionGraph
from forerun.lineage.tasks import COMMITTED, RUNNING, TaskTable, copy_to_narrow_array
from forerun.messages.peer import (
    MAX_MESSAGE_BYTES,
    Blocked,
    EdgeMessage,
    Outputs,
    RemoteOutput,
    Snapshot,
    Superseded,
    Unrecoverable,
)
from forerun.messages.worker import Cause, Message
from forerun.partition.interfaces import Instructions, Replicas
from forerun.partition.launch.throttle import ExposureEstimator
from forerun.partition.state.attempts import Attempt
from forerun.partition.state.outputs import OutputTable
from forerun.sink.records import Ownership


class Exports:
    """Sends each subscribed partition a snapshot of the tasks that it consumes, and then every change in order.

    A task with `keep` is exported to its own partition, which never subscribes and so never drops that reference. A
    partition of a later append therefore needs no reference, and becomes a consumer of each task that it asks for.
    """

    def __init__(
        self,
        graph: PartitionGraph,
        tasks: TaskTable,
        outputs: OutputTable,
        exposures: ExposureEstimator,
        replicas: Replicas,
        instructions: Instructions,
    ) -> None:
        export_counts = np.diff(graph.export_offsets)
        self.is_exported = (export_counts > 0).tobytes()
        self._tasks = tasks
        self._outputs = outputs
        self._exposures = exposures
        self._replicas = replicas
        self._instructions = instructions
        self._offsets = copy_to_narrow_array(graph.export_offsets)
        self._partitions = copy_to_narrow_array(graph.export_partitions)
        self._subscribers: dict[int, Ownership] = {}
        self._blocked_vertices: dict[int, bool] = {}  # Whether each is omissible.
        # For each consuming partition: the vertices that it consumes, ascending, and whether it still needs each.
        producers = np.repeat(np.arange(graph.task_count, dtype=np.int32), export_counts)
        partitions = np.unique(graph.export_partitions).tolist()
        self._appended_consumers: dict[int, dict[int, None]] = {}  # By vertex: an ordered set of partitions.
        self._vertices = {partition: producers[graph.export_partitions == partition] for partition in partitions}
        self._needed = {partition: np.ones(len(vertices), np.bool_) for partition, vertices in self._vertices.items()}

    def is_subscriber(self, partition: int, epoch: int) -> bool:
        return partition in self._subscribers and self._subscribers[partition].epoch == epoch

    def add_subscriber(self, partition: int, owner: Ownership, tasks: list[int]) -> None:
        if owner.epoch < self._subscribers.get(partition, owner).epoch:
            return
        self._subscribers[partition] = owner
        self.set_needed(partition, tasks, True)
        first_task = self._tasks.first_task
        vertices = [task - first_task for task in tasks]
        *parts, last_part = _split_outputs(self._describe_outputs(filter(self._tasks.has_output, vertices)).values())
        for outputs in parts:
            self._send(partition, Snapshot(outputs, {}, is_last=False, running_ids=[]))
        blocked = self._blocked_vertices
        blocked_tasks = {first_task + vertex: blocked[vertex] for vertex in vertices if vertex in blocked}
        running_ids = [self._tasks.get_attempt_id(each) for each in vertices if self._tasks.states[each] == RUNNING]
        self._send(partition, Snapshot(last_part, blocked_tasks, is_last=True, running_ids=running_ids))

    def remove_subscribers(self, scheduler: str) -> None:
        self._subscribers = {index: owner for index, owner in self._subscribers.items() if owner.scheduler != scheduler}

    def set_needed(self, partition: int, tasks: list[int], needed: bool) -> None:
        """Add or remove partition's reference to each of tasks. Repeating a call changes nothing."""
        vertices = np.unique(np.array(tasks, np.int32)) - np.int32(self._tasks.first_task)
        if partition not in self._vertices:
            for vertex in vertices.tolist():
                self._appended_consumers.setdefault(vertex, {})[partition] = None
            return
        edges = np.searchsorted(self._vertices[partition], vertices)
        changed = vertices[self._needed[partition][edges] != needed]
        self._needed[partition][edges] = needed
        self._outputs.change_references(changed, 1 if needed else -1)

    def announce_outputs(self, vertices: Iterable[int]) -> None:
        descriptions = self._describe_outputs(filter(self.is_exported.__getitem__, vertices))
        for partition, exported in self._split_by_subscriber(descriptions).items():
            for outputs in _split_outputs(map(descriptions.__getitem__, exported)):
                self._send(partition, Outputs(outputs))

    def announce_superseded(self, attempts: list[Attempt], cause: Cause) -> list[Message]:
        attempt_ids = {attempt.vertex: attempt.id for attempt in attempts if self.is_exported[attempt.vertex]}
        return [
            self._send(partition, Superseded(cause, [attempt_ids[vertex] for vertex in vertices]))
            for partition, vertices in self._split_by_subscriber(attempt_ids).items()
        ]

    def announce_blocked(self, vertices: dict[int, bool]) -> None:
        self._blocked_vertices |= {vertex: each for vertex, each in vertices.items() if self.is_exported[vertex]}
        for partition, exported in self._split_by_subscriber(vertices).items():
            self._send(partition, Blocked({self._tasks.first_task + vertex: vertices[vertex] for vertex in exported}))

    def announce_unrecoverable(self, vertex: int, reason: str) -> None:
        for partition in self._split_by_subscriber([vertex]):
            self._send(partition, Unrecoverable(self._tasks.first_task + vertex, reason))

    def _split_by_subscriber(self, vertices: Iterable[int]) -> dict[int, list[int]]:
        by_subscriber: dict[int, list[int]] = {}
        is_exported = self.is_exported
        for vertex in vertices:
            if is_exported[vertex]:
                compiled = self._partitions[self._offsets[vertex] : self._offsets[vertex + 1]]
                for partition in chain(compiled, self._appended_consumers.get(vertex, ())):
                    if partition in self._subscribers:
                        by_subscriber.setdefault(partition, []).append(vertex)
        return by_subscriber

    def _describe_outputs(self, vertices: Iterable[int]) -> dict[int, tuple[RemoteOutput, int]]:
        """Return each vertex's description and its encoded size."""
        return {vertex: (remote := self._describe_output(vertex), len(msgpack.encode(remote))) for vertex in vertices}

    def _describe_output(self, vertex: int) -> RemoteOutput:
        tasks, outputs = self._tasks, self._outputs
        blob = outputs.find_blob(vertex)
        return RemoteOutput(
            attempt_id=tasks.get_attempt_id(vertex),
            hubs=tasks.hubs.get(vertex, b""),
            exposure=self._exposures.get_exposure(vertex),
            output=outputs.get_output(vertex),
            # A verified attempt stays unverified for other partitions until it is committed, so that the union of
            # the logs is closed under ancestry.
            committed_digest=outputs.get_digest(vertex) if tasks.states[vertex] == COMMITTED else b"",
            holders=self._replicas.locate_holders(blob.task, blob.digest) if blob else {},
            durability=outputs.get_durability(vertex),
        )

    def _send(self, partition: int, body: EdgeMessage) -> Message:
        return self._instructions.send_to_partition(partition, self._subscribers[partition], body)


def _split_outputs(descriptions: Iterable[tuple[RemoteOutput, int]]) -> list[list[RemoteOutput]]:
    """Return the content of one or more messages."""
    parts: list[list[RemoteOutput]] = [[]]
    byte_count = 0
    for remote, size in descriptions:
        if byte_count >= MAX_MESSAGE_BYTES:
            parts.append([])
            byte_count = 0
        parts[-1].append(remote)
        byte_count += size
    return parts
