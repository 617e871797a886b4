"""Collects the workers' inventories of a partition that had an earlier owner, and applies them over many steps.

Until the last step, the partition gets no other event and has no execution in placement's tables. That step attaches
the executions that have not ended, of which there are about as many as the partition had slots.
"""

from collections.abc import Callable, Iterable, Iterator
from math import inf

from forerun.messages.worker import Inventory, Report
from forerun.partition.takeover.slices import split_slices
from forerun.placement.registry import WorkerRegistry
from forerun.placement.tables import Partition, PlacementTables
from forerun.scheduler.reports import apply_entries, apply_report, begin_inventory

INVENTORY_TIMEOUT_CHECKS = 6  # In liveness checks. What a later inventory shows is used only as a duplicate.
MAX_ADOPTION_STEP_S = 0.1
ADOPTION_PAUSE_S = 0.01  # A heartbeat needs several iterations of the event loop, and each can have a step.


class Takeover:
    """Also keeps the reports that follow an inventory, because the partition cannot apply them yet."""

    def __init__(self, partition: Partition, registry: WorkerRegistry) -> None:
        self.partition = partition
        self.inventories: dict[str, Inventory] = {}  # By worker name.
        self.reports: dict[str, list[Report]] = {}
        self._registry = registry
        self._check_count = 0
        self._restoration = partition.reactor.restore_rows()
        self._slices: Iterator[None] | None = None  # Once the adoption has begun.
        self._stale_count = 0

    def add_message(self, worker: str, message: Inventory | Report) -> None:
        if isinstance(message, Inventory):
            self.inventories[worker], self.reports[worker] = message, []
        elif worker in self.inventories:
            self.reports[worker].append(message)

    def remove_worker(self, worker: str) -> None:
        self.inventories.pop(worker, None)

    def count_check(self) -> None:
        self._check_count += not self._registry.is_reconnecting()

    def _has_inventories(self) -> bool:
        """A worker's silence before the takeover counts towards the timeout, since both may have one cause."""
        registry = self._registry
        if registry.is_reconnecting():
            return False
        return self._check_count >= INVENTORY_TIMEOUT_CHECKS or all(
            name in self.inventories or not worker.is_responsive or worker.silent_checks >= INVENTORY_TIMEOUT_CHECKS
            for name, worker in registry.workers.items()
        )

    def apply_slice(self, tables: PlacementTables, now: float) -> bool | None:
        """Returns whether only complete_adoption remains, or None while inventories are awaited."""
        if self._slices is None:
            if next(self._restoration, True) is None:
                return False
            if not self._has_inventories():
                return None
            self._slices = self._adopt_inventories(tables, now)
        # Attempts with two different results are not adopted, so the others would lower the baseline mismatch rate.
        with self._registry.ignore_verdicts():
            return next(self._slices, True) is True

    def _adopt_inventories(self, tables: PlacementTables, now: float) -> Iterator[None]:
        """A worker may disconnect or send another inventory between two slices."""
        reactor, initial, applied = self.partition.reactor, self.inventories.copy(), dict[str, Inventory]()
        yield from reactor.adopt_attempts(list(initial.values()), now)
        while names := [name for name, each in self.inventories.items() if applied.get(name) is not each]:
            for name in filter(self.inventories.__contains__, names):
                inventory = applied[name] = self.inventories[name]
                if inventory is not initial.get(name):
                    reactor.check_late_inventory(inventory, now)
                for _ in self._apply_ended(tables, name, inventory, now):
                    yield
                    if self.inventories.get(name) is not inventory:
                        break

    def _apply_ended(self, tables: PlacementTables, name: str, inventory: Inventory, now: float) -> Iterator[None]:
        begin_inventory(self.partition, name, inventory)
        for replicas in split_slices(inventory.replicas):
            self.partition.reactor.add_replicas(name, replicas)
            yield
        for entries in split_slices([entry for entry in inventory.entries if entry.output is not None]):
            self._stale_count += apply_entries(tables, self.partition, self._registry.workers[name], entries, now)
            yield

    def complete_adoption(self, tables: PlacementTables, now: float) -> int:
        """The partition must be active. Returns the number of results that were refused as superseded."""
        partition, stale_count = self.partition, self._stale_count
        partition.replicas.expect_late_inventories()
        with self._registry.ignore_verdicts():
            for name, inventory in self.inventories.items():
                worker = self._registry.workers[name]
                if entries := [entry for entry in inventory.entries if entry.output is None]:
                    apply_entries(tables, partition, worker, entries, now)
                stale_count += sum(apply_report(tables, partition, worker, each, now) for each in self.reports[name])
        partition.reactor.request_adopted_executions()
        return stale_count


class AdoptionRunner:
    """Limits the time that one step spends on all takeovers."""

    def __init__(self, tables: PlacementTables, get_time: Callable[[], float]) -> None:
        self._tables = tables
        self._get_time = get_time
        self._resume_at = -inf

    def advance_takeovers(self, takeovers: Iterable[Takeover], now: float) -> Iterator[Takeover]:
        """Yield each takeover that is ready for complete_adoption, which the caller must call at once."""
        for takeover in list(takeovers) if now >= self._resume_at else ():
            while (is_ready := takeover.apply_slice(self._tables, now)) is not None:
                if is_ready:
                    yield takeover
                if (ended_at := self._get_time()) >= now + MAX_ADOPTION_STEP_S:
                    self._resume_at = ended_at + ADOPTION_PAUSE_S
                    return
                if is_ready:
                    break
