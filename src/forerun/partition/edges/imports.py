"""The consumer's side of the edges that enter a partition: its subscriptions and requests."""

from bisect import bisect_left, bisect_right
from collections.abc import Container, Sequence
from dataclasses import dataclass, field
from enum import Enum, auto

from msgspec.structs import replace

from forerun.lineage.tasks import COMMITTED, TaskTable
from forerun.messages.peer import (
    Consumed,
    EdgeMessage,
    Missing,
    RemoteOutput,
    Snapshot,
    Subscribe,
)
from forerun.partition.interfaces import Instructions
from forerun.partition.state.outputs import OutputTable
from forerun.sink.records import Ownership


class SubscriptionState(Enum):
    UNSENT = auto()
    SENT = auto()
    SYNCHRONIZED = auto()


@dataclass
class Subscription:
    """This partition's link to one producing partition."""

    partition: int
    vertices: range  # The remote inputs that the partition produces.
    owner: Ownership = field(default_factory=Ownership)
    state: SubscriptionState = SubscriptionState.UNSENT
    snapshot_outputs: list[RemoteOutput] = field(default_factory=list)  # Of the parts that have arrived.


class Imports:
    """Subscribes again whenever a producer's epoch or connection changes, so a lost message only delays."""

    def __init__(
        self, partition_starts: Sequence[int], tasks: TaskTable, outputs: OutputTable, instructions: Instructions
    ) -> None:
        self._partition_starts = partition_starts
        self._tasks = tasks
        self._outputs = outputs
        self._instructions = instructions
        self.subscriptions: dict[int, Subscription] = {}
        start, offset = 0, tasks.task_count
        while start < len(tasks.remote_tasks):
            index = self._find_partition(tasks.remote_tasks[start])
            stop = bisect_left(tasks.remote_tasks, partition_starts[index + 1])
            self.subscriptions[index], start = Subscription(index, range(offset + start, offset + stop)), stop

    def update_owners(self, owners: list[Ownership]) -> None:
        for subscription in self.subscriptions.values():
            if subscription.owner != owners[subscription.partition]:
                subscription.owner = owners[subscription.partition]
                subscription.state = SubscriptionState.UNSENT

    def reset_subscription(self, partition: int) -> None:
        self.subscriptions[partition].state = SubscriptionState.UNSENT

    def reset_subscriptions(self, scheduler: str) -> None:
        for subscription in self.subscriptions.values():
            if subscription.owner.scheduler == scheduler:
                subscription.state = SubscriptionState.UNSENT

    def send_subscriptions(self, reachable_schedulers: Container[str | None]) -> None:
        tasks = self._tasks
        for subscription in self.subscriptions.values():
            if subscription.state is SubscriptionState.UNSENT and subscription.owner.scheduler in reachable_schedulers:
                subscription.state, subscription.snapshot_outputs = SubscriptionState.SENT, []
                needed = [tasks.get_task(each) for each in subscription.vertices if tasks.states[each] != COMMITTED]
                self._instructions.send_to_partition(subscription.partition, subscription.owner, Subscribe(needed))

    def assemble_snapshot(self, subscription: Subscription, part: Snapshot) -> Snapshot | None:
        """Return the whole snapshot with its last part."""
        subscription.snapshot_outputs += part.outputs
        if not part.is_last:
            return None
        outputs, subscription.snapshot_outputs = subscription.snapshot_outputs, []
        return replace(part, outputs=outputs)

    def mark_synchronized(self, subscription: Subscription) -> None:
        subscription.state = SubscriptionState.SYNCHRONIZED
        self._outputs.drop_unreferenced(list(subscription.vertices))

    def send_consumed(self) -> None:
        """Tell the producers which of their outputs this partition has dropped.

        No entry may be in flight: the reference counts already reflect its commits, and producers free their copies.
        """
        tasks_by_partition: dict[int, list[int]] = {}
        for task in map(self._tasks.get_task, self._outputs.take_dropped_remote_vertices()):
            tasks_by_partition.setdefault(self._find_partition(task), []).append(task)
        for partition, tasks in tasks_by_partition.items():
            self._send_if_synchronized(partition, Consumed(tasks))

    def send_missing(self, vertex: int, failed_holders: list[str], has_store_read_failed: bool = False) -> None:
        task = self._tasks.get_task(vertex)
        attempt_id = self._tasks.get_attempt_id(vertex) if self._tasks.is_live(vertex) else task
        self._send_if_synchronized(
            self._find_partition(task), Missing(attempt_id, failed_holders, has_store_read_failed)
        )

    def _find_partition(self, task: int) -> int:
        return bisect_right(self._partition_starts, task) - 1

    def _send_if_synchronized(self, partition: int, body: EdgeMessage) -> None:
        """Requests that are dropped here are repeated after the next snapshot."""
        subscription = self.subscriptions[partition]
        if subscription.state is SubscriptionState.SYNCHRONIZED:
            self._instructions.send_to_partition(partition, subscription.owner, body)
