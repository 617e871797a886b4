"""The consumer's side of the edges that enter a partition: its subscriptions and requests."""

from bisect import bisect_left, bisect_right
from collections.abc import Container
from dataclasses import dataclass, field
from enum import Enum, auto
from itertools import pairwise

from forerun.lineage.records import COMMITTED, Lineage
from forerun.net.peer_messages import Consumed, EdgeMessage, Missing, Subscribe
from forerun.scheduler.context import SchedulerContext
from forerun.scheduler.effects import Claim
from forerun.scheduler.output_table import OutputTable
from forerun.sink.records import Ownership


class SubscriptionState(Enum):
    UNSENT = auto()
    SENT = auto()
    SYNCHRONIZED = auto()


@dataclass
class Subscription:
    """This partition's link to one producing partition."""

    partition: int
    nodes: range  # The remote inputs that the partition produces.
    owner: Ownership = field(default_factory=Ownership)
    state: SubscriptionState = SubscriptionState.UNSENT


class Imports:
    """Subscribes again whenever a producer's epoch or connection changes, so a lost message only delays."""

    def __init__(
        self,
        claim: Claim,
        partition_starts: list[int],
        lineage: Lineage,
        outputs: OutputTable,
        context: SchedulerContext,
    ) -> None:
        self._claim = claim
        self._partition_starts = partition_starts
        self._lineage = lineage
        self._outputs = outputs
        self._context = context
        bounds = enumerate(pairwise(map(self.get_node, partition_starts)))
        self.subscriptions = {
            index: Subscription(index, range(start, stop)) for index, (start, stop) in bounds if start < stop
        }

    def get_node(self, task: int) -> int:
        return self._lineage.task_count + bisect_left(self._outputs.remote_tasks, task)

    def update_owners(self, owners: list[Ownership]) -> None:
        for subscription in self.subscriptions.values():
            if subscription.owner != owners[subscription.partition]:
                subscription.owner = owners[subscription.partition]
                subscription.state = SubscriptionState.UNSENT

    def reset_subscriptions(self, scheduler: str) -> None:
        for subscription in self.subscriptions.values():
            if subscription.owner.scheduler == scheduler:
                subscription.state = SubscriptionState.UNSENT

    def send_subscriptions(self, reachable_schedulers: Container[str | None]) -> None:
        states = self._lineage.states
        for subscription in self.subscriptions.values():
            if subscription.state is SubscriptionState.UNSENT and subscription.owner.scheduler in reachable_schedulers:
                subscription.state = SubscriptionState.SENT
                tasks = [self._outputs.get_task(node) for node in subscription.nodes if states[node] != COMMITTED]
                self._context.post_to_partition(
                    self._claim, subscription.partition, subscription.owner, Subscribe(tasks)
                )

    def mark_synchronized(self, subscription: Subscription) -> None:
        subscription.state = SubscriptionState.SYNCHRONIZED
        self._outputs.release_unreferenced(list(subscription.nodes))

    def send_consumed(self) -> None:
        """Tell the producers which of their outputs this partition has released."""
        tasks_by_partition: dict[int, list[int]] = {}
        for node in self._outputs.released_remote_nodes:
            if not self._outputs.reference_counts[node]:
                task = self._outputs.get_task(node)
                tasks_by_partition.setdefault(self._find_partition(task), []).append(task)
        self._outputs.released_remote_nodes.clear()
        for partition, tasks in tasks_by_partition.items():
            self._post_if_synchronized(partition, Consumed(tasks))

    def send_missing(self, node: int, failed_sources: list[str]) -> None:
        task, attempt = self._outputs.get_task(node), self._lineage.attempts[node]
        self._post_if_synchronized(self._find_partition(task), Missing(attempt.id if attempt else task, failed_sources))

    def _find_partition(self, task: int) -> int:
        return bisect_right(self._partition_starts, task) - 1

    def _post_if_synchronized(self, partition: int, body: EdgeMessage) -> None:
        """Requests that are dropped here are repeated after the next snapshot."""
        subscription = self.subscriptions[partition]
        if subscription.state is SubscriptionState.SYNCHRONIZED:
            self._context.post_to_partition(self._claim, partition, subscription.owner, body)
