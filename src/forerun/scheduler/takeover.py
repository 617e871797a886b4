"""Collects the workers' inventories of a partition that had an earlier owner."""

from forerun.messages.worker import Inventory, Report
from forerun.placement.registry import WorkerRegistry
from forerun.placement.tables import Partition

INVENTORY_TIMEOUT_CHECKS = 6  # In liveness checks. What a later inventory shows is used only as a duplicate.


class Takeover:
    """Also keeps the reports that follow an inventory, because the partition cannot apply them yet."""

    def __init__(self, partition: Partition, registry: WorkerRegistry) -> None:
        self.partition = partition
        self.inventories: dict[str, Inventory] = {}  # By worker name.
        self.reports: dict[str, list[Report]] = {}
        self._registry = registry
        self._check_count = 0

    def add_message(self, worker: str, message: Inventory | Report) -> None:
        if isinstance(message, Inventory):
            self.inventories[worker], self.reports[worker] = message, []
        elif worker in self.inventories:
            self.reports[worker].append(message)

    def remove_worker(self, worker: str) -> None:
        self.inventories.pop(worker, None)

    def count_check(self) -> None:
        self._check_count += not self._registry.is_reconnecting()

    def is_complete(self) -> bool:
        """A worker's silence before the takeover counts towards the timeout, since both may have one cause."""
        registry = self._registry
        if registry.is_reconnecting():
            return False
        return self._check_count >= INVENTORY_TIMEOUT_CHECKS or all(
            name in self.inventories or not worker.is_responsive or worker.silent_checks >= INVENTORY_TIMEOUT_CHECKS
            for name, worker in registry.workers.items()
        )
