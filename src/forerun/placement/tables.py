"""The placement tables of one scheduler, and the partitions that they serve."""

from collections.abc import Callable, Sequence
from typing import NamedTuple

from forerun.net.messages import ToWorker
from forerun.partition.reactor import PartitionReactor
from forerun.placement.executions import ExecutionTable
from forerun.placement.loads import LoadTable
from forerun.placement.outbox import WorkerOutbox
from forerun.placement.registry import WorkerRegistry
from forerun.placement.replicas import ReplicaIndex
from forerun.placement.selection import WorkerSelector


class Partition(NamedTuple):
    reactor: PartitionReactor
    replicas: ReplicaIndex


class PlacementTables:
    def __init__(
        self,
        incarnation: int,
        send_frame: Callable[[str, Sequence[ToWorker]], int],
        get_time: Callable[[], float],
        get_wall_time: Callable[[], float],
    ) -> None:
        self.outbox = WorkerOutbox(send_frame)
        self.registry = WorkerRegistry(self.outbox, get_time, get_wall_time)
        self.loads = LoadTable()
        self.executions = ExecutionTable(incarnation, self.loads, self.outbox)
        self.selector = WorkerSelector(self.registry, self.loads, self.executions.waiting)
