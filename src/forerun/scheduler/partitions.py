"""The partitions that this scheduler owns.

| From                 | To          | When                                               |
| (none)               | loading     | The assignments name this process                  |
| loading              | active      | It is loaded in its first epoch                    |
| loading              | taking over | It is loaded in a later epoch                      |
| taking over          | active      | The workers' inventories have arrived              |
| active               | abandoned   | An append fails. It is claimed again.              |
| Any                  | (none)      | The assignments name another owner, epoch or run   |
"""

import logging
from collections.abc import Callable
from heapq import nlargest
from itertools import islice

from msgspec.structs import replace

from forerun.messages.worker import PartitionKey
from forerun.partition.components import StoredPartition
from forerun.partition.interfaces import Claim
from forerun.partition.reactor import PartitionReactor
from forerun.placement.replicas import ReplicaIndex
from forerun.placement.tables import Partition, PlacementTables
from forerun.scheduler.effects import SchedulerEffects
from forerun.scheduler.reports import apply_takeover
from forerun.scheduler.routing import PartitionRouter, PeerOutbox
from forerun.scheduler.takeover import Takeover
from forerun.sink.records import Assignment, Assignments, Ownership

logger = logging.getLogger(__name__)

MAX_LOADING_COUNT = 4  # A partition waits for this many loads of its own priority or a higher one.
# With more active partitions, a step visits those that had an event, and a tick also visits this many in turn.
MAX_POLLED_COUNT = 16


class OwnedPartitions:
    def __init__(
        self, tables: PlacementTables, peers: PeerOutbox, is_own: Callable[[Ownership], bool], effects: SchedulerEffects
    ) -> None:
        self.assignments = Assignments(0, [])
        self.claims: dict[PartitionKey, Claim] = {}  # In any state.
        self.takeovers: dict[PartitionKey, Takeover] = {}
        self.active: dict[PartitionKey, Partition] = {}
        self.abandoned: dict[PartitionKey, Claim] = {}
        self.load_errors: dict[PartitionKey, str] = {}
        self._unloaded: dict[PartitionKey, bool] = {}  # With whether the load has begun.
        self._changed: dict[PartitionKey, None] = {}  # Since the previous step.
        self._unticked: dict[PartitionKey, None] = {}  # Changed since the previous tick.
        self._tick_order: dict[PartitionKey, None] = {}  # Those that the present round of ticks has yet to visit.
        self._by_job: dict[int, Assignment] = {}
        self._tables = tables
        self._peers = peers
        self._is_own = is_own
        self._effects = effects

    def mark_changed(self, key: PartitionKey) -> Partition | None:
        """Return the partition if it is active, and have the next step and tick visit it."""
        if partition := self.active.get(key):
            self._changed[key] = self._unticked[key] = None
        return partition

    def mark_job_changed(self, job_key: int) -> list[Partition]:
        count = self._by_job[job_key].job.partition_count if job_key in self._by_job else 0
        return list(filter(None, [self.mark_changed(PartitionKey(job_key, index)) for index in range(count)]))

    def find_reactor(self, claim: Claim) -> PartitionReactor | None:
        """Like mark_changed, for the outcome of an operation of claim."""
        partition = self.mark_changed(claim.key)
        return partition.reactor if partition and partition.reactor.claim is claim else None

    def take_changed(self) -> list[PartitionReactor]:
        keys, self._changed = self.active if len(self.active) <= MAX_POLLED_COUNT else self._changed, {}
        return [self.active[key].reactor for key in keys if key in self.active]

    def take_due_for_tick(self) -> list[PartitionReactor]:
        if len(self.active) <= MAX_POLLED_COUNT or not self._tick_order:
            self._tick_order = dict.fromkeys(self.active)
        keys, self._unticked = self._unticked, {}
        keys |= {key: self._tick_order.pop(key) for key in list(islice(self._tick_order, MAX_POLLED_COUNT))}
        self._changed |= keys
        return [self.active[key].reactor for key in keys if key in self.active]

    def apply_assignments(self, assignments: Assignments) -> None:
        previous, self._by_job = self._by_job, {each.job.key: each for each in assignments.jobs}
        self.assignments = assignments
        self._tables.outbox.set_revision(assignments.revision)
        claims = {
            PartitionKey(assignment.job.key, index): Claim(assignment.job, index, ownership, assignments.generation)
            for assignment in assignments.jobs
            for index, ownership in enumerate(assignment.owners)
            if self._is_own(ownership)
        }
        for key, claim in list(self.claims.items()):
            if key not in claims or claims[key].ownership != claim.ownership:
                self._drop_partition(self.claims.pop(key))
                self.abandoned.pop(key, None)
        for key, claim in claims.items():
            if key not in self.claims:
                self.claims[key], self._unloaded[key] = claim, False
        self._start_loads()
        changed_keys = {key for key, assignment in self._by_job.items() if assignment != previous.get(key)}
        # Each append changes its job's assignment, which must not cost a step and a tick of every earlier partition.
        same_pin_keys = {
            key for key in changed_keys & previous.keys() if _has_same_pins(self._by_job[key], previous[key])
        }
        for reactor in self._list_reactors():
            if reactor.key.job_key in same_pin_keys and reactor.is_settled and reactor.key in self.active:
                reactor.apply_assignment(self._by_job[reactor.key.job_key], self._peers.reachable)
            elif reactor.key.job_key in changed_keys:
                self._update_reactor(reactor)

    def _start_loads(self) -> None:
        """A load that has failed does not count, because it may never end."""
        keys, claims = [key for key in self._unloaded if key not in self.load_errors], self.claims
        for key in nlargest(MAX_LOADING_COUNT, keys, key=lambda each: claims[each].job.priority):
            if not self._unloaded[key]:
                self._unloaded[key] = True
                self._effects.load_partition(claims[key])

    def record_load_error(self, claim: Claim, error: str) -> None:
        if self.load_errors.get(claim.key) != error:
            logger.warning("cannot load partition %d of job %s: %s", claim.partition, claim.job.id, error)
        self.load_errors[claim.key] = error
        self._start_loads()

    def build_partition(self, claim: Claim, stored: StoredPartition) -> Partition:
        """Changes no state, so it may run on another thread."""
        tables = self._tables
        replicas = ReplicaIndex(claim.key, tables.registry, tables.outbox, self._effects.get_time)
        router = PartitionRouter(claim, tables, self._peers, self._effects)
        return Partition(PartitionReactor(claim, stored, replicas, router), replicas)

    def add_partition(self, partition: Partition) -> None:
        claim, registry = partition.reactor.claim, self._tables.registry
        if self.claims.get(claim.key) != claim:
            return
        logger.info("owns partition %d of job %s in epoch %d", claim.partition, claim.job.id, claim.ownership.epoch)
        self.load_errors.pop(claim.key, None)
        self._unloaded.pop(claim.key, None)
        self._start_loads()
        if claim.ownership.epoch == 1:
            self.active[claim.key] = partition
        else:
            self.takeovers[claim.key] = Takeover(partition, registry)
        # A worker that holds a job's trees must know one of its partitions, whose owner it awaits when it drains.
        has_new_trees = partition.reactor.tools.has_commands and claim.job.key not in registry.tools.jobs
        self._update_reactor(partition.reactor)
        for worker in registry.list_connected() if has_new_trees or claim.key in self.takeovers else ():
            self._tables.outbox.define_partition(worker.name, partition.reactor.get_definition())

    def request_inventories(self, worker: str) -> None:
        for reactor in self._list_reactors():
            self._tables.outbox.define_partition(worker, reactor.get_definition())

    def complete_takeovers(self, now: float) -> int:
        """Returns the number of results that were refused as superseded."""
        stale_count = 0
        for key in [key for key, takeover in self.takeovers.items() if takeover.is_complete()]:
            takeover = self.takeovers.pop(key)
            self.active[key] = takeover.partition
            stale_count += apply_takeover(self._tables, takeover, now)
            self._update_reactor(takeover.partition.reactor)
        return stale_count

    def abandon_partition(self, claim: Claim) -> None:
        if self.find_reactor(claim):
            self._drop_partition(claim)
            self.abandoned[claim.key] = claim

    def _list_reactors(self) -> list[PartitionReactor]:
        return [each.reactor for each in (*self.active.values(), *(each.partition for each in self.takeovers.values()))]

    def _update_reactor(self, reactor: PartitionReactor) -> None:
        assignment, tools = self._by_job[reactor.key.job_key], reactor.tools
        reactor.apply_assignment(assignment, self._peers.reachable if self.mark_changed(reactor.key) else ())
        if tools.has_commands or assignment.trees:  # The reuse plan of any partition depends on the pins.
            self._tables.registry.tools.track_partition(assignment, tools)

    def _drop_partition(self, claim: Claim) -> None:
        """Workers keep the executions of a run that continues, and the committed outputs of one that can be retried."""
        key, tables = claim.key, self._tables
        self._effects.unload_partition(claim)
        self.load_errors.pop(key, None)
        self._unloaded.pop(key, None)
        self.takeovers.pop(key, None)
        assignment = self._by_job.get(key.job_key)
        if partition := self.active.pop(key, None):
            tables.executions.drop_partition(key)
            if assignment is None:
                # The end of the run can be seen before the confirmation of its last entry.
                is_resumable = key.job_key in self.assignments.resumable_keys
                tasks = partition.replicas.list_tasks()
                partition.replicas.drop_holds(
                    [task for task in tasks if not (is_resumable and partition.reactor.holdings.is_verified(task))]
                )
        tables.outbox.forget_partition(
            key, has_ended=assignment is None or assignment.job.execution_run != claim.job.execution_run
        )
        if all(reactor.key.job_key != key.job_key for reactor in self._list_reactors()):
            tables.registry.tools.forget_job(key.job_key)


def _has_same_pins(assignment: Assignment, previous: Assignment) -> bool:
    return replace(assignment, job=previous.job, owners=previous.owners) == previous
