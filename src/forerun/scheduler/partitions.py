"""The partitions that this scheduler owns.

| From                 | To          | When                                               |
| (none)               | loading     | The assignments name this process                  |
| loading              | dormant     | It is an append that an earlier epoch has finished |
| dormant              | loading     | Another partition sends it a message               |
| loading              | active      | It is loaded in its first epoch                    |
| loading              | taking over | It is loaded in a later epoch                      |
| taking over          | active      | The workers' inventories have been applied         |
| active               | abandoned   | An append fails. It is claimed again.              |
| Any                  | (none)      | The assignments name another owner, epoch or run   |
"""

import logging
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from itertools import islice, zip_longest
from math import inf

from msgspec.structs import replace

from forerun.messages.peer import Envelope, Subscribe
from forerun.messages.worker import DormantPartitions, PartitionKey
from forerun.partition.components import StoredPartition
from forerun.partition.interfaces import Claim
from forerun.partition.reactor import PartitionReactor
from forerun.placement.replicas import ReplicaIndex
from forerun.placement.tables import Partition, PlacementTables
from forerun.scheduler.dormancy import Summaries
from forerun.scheduler.effects import SchedulerEffects
from forerun.scheduler.load_queue import LoadQueue
from forerun.scheduler.routing import PartitionRouter, PeerOutbox
from forerun.scheduler.takeover import AdoptionRunner, Takeover
from forerun.sink.records import Assignment, Assignments, Ownership, PartitionSummary

logger = logging.getLogger(__name__)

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
        self.dormant_epochs: dict[int, dict[int, int]] = {}  # By job key, and then by partition.
        self.dormant_summaries: dict[PartitionKey, PartitionSummary] = {}
        tables.limits.attach_job_check(self._has_all_executions)
        self._loads = LoadQueue()
        self._loaded_counts = Counter[int]()  # By job key: the active partitions and the takeovers.
        self._subscriptions: dict[PartitionKey, list[tuple[str, Envelope]]] = {}  # Held until the receiver is active.
        self._changed: dict[PartitionKey, None] = {}  # Since the previous step.
        self._unticked: dict[PartitionKey, None] = {}  # Changed since the previous tick.
        self._tick_order: dict[PartitionKey, None] = {}  # Those that the present round of ticks has yet to visit.
        self._by_job: dict[int, Assignment] = {}
        self._adoptions = AdoptionRunner(tables, effects.get_time)
        self._tables = tables
        self._peers = peers
        self._is_own = is_own
        self._effects = effects

    @property
    def has_inactive_claims(self) -> bool:
        """Whether a partition is neither active nor dormant."""
        return len(self.active) + len(self.dormant_summaries) < len(self.claims)

    def _has_all_executions(self, job_key: int) -> bool:
        dormant, indices = self.dormant_epochs.get(job_key, ()), range(self._by_job[job_key].job.partition_count)
        return all(index in dormant or PartitionKey(job_key, index) in self.active for index in indices)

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
        for job_key in sorted(previous.keys() - self._by_job.keys()):
            self._drop_claims(job_key, range(len(previous[job_key].owners)))
        for assignment in [each for key, each in self._by_job.items() if each != previous.get(key)]:
            self._apply_assignment(assignment, previous.get(assignment.job.key))
        self._start_due_loads()

    def _apply_assignment(self, assignment: Assignment, previous: Assignment | None) -> None:
        job, owners = assignment.job, assignment.owners
        pairs = zip_longest(owners, previous.owners if previous else ())
        changed = [index for index, (owner, previous_owner) in enumerate(pairs) if owner != previous_owner]
        self._drop_claims(job.key, changed)
        generation = self.assignments.generation
        claims = [Claim(job, index, owners[index], generation) for index in changed if self._is_own(owners[index])]
        self.claims.update((claim.key, claim) for claim in claims)
        if job.append_count and any(claim.ownership.epoch > 1 for claim in claims):
            self._effects.find_dormant_partitions(claims)
        else:
            for claim in claims:
                self._loads.add_claim(claim)
        has_same_pins, first_changed = previous and _has_same_pins(assignment, previous), min(changed, default=inf)
        for reactor in self._list_job_reactors(job.key):
            if has_same_pins and first_changed >= reactor.claim.job.partition_count:
                continue  # It depends on no owner of a later append.
            if has_same_pins and reactor.is_settled and reactor.key in self.active:
                reactor.apply_assignment(assignment, self._peers.reachable)
            else:
                self._update_reactor(reactor)

    def _drop_claims(self, job_key: int, indices: Iterable[int]) -> None:
        for index in indices:
            if claim := self.claims.pop(PartitionKey(job_key, index), None):
                self._drop_partition(claim)
                self.abandoned.pop(claim.key, None)

    # Loads

    def start_loads(self, claims: list[Claim], dormant: Summaries) -> None:
        """Load those of one job's claims that are not dormant."""
        job_key = claims[0].job.key
        for claim in filter(self.is_current, claims):
            self.load_errors.pop(claim.key, None)
            if claim.partition in dormant and claim.key not in self._subscriptions:
                self.dormant_epochs.setdefault(job_key, {})[claim.partition] = claim.ownership.epoch
                self.dormant_summaries[claim.key] = dormant[claim.partition]
            else:
                self._loads.add_claim(claim, is_awaited=claim.partition in dormant)
        self.announce_dormant([worker.name for worker in self._tables.registry.list_connected()], [job_key])
        self._start_due_loads()

    def is_current(self, claim: Claim) -> bool:
        return self.claims.get(claim.key) is claim

    def announce_dormant(self, workers: list[str], job_keys: Iterable[int]) -> None:
        for job_key in filter(self.dormant_epochs.__contains__, job_keys):
            message = DormantPartitions(job_key, self.dormant_epochs[job_key].copy(), self.assignments.generation)
            for worker in workers:
                self._tables.outbox.queue_message(worker, message)

    def hold_envelope(self, scheduler: str, envelope: Envelope) -> bool:
        """Load a dormant receiver. Return whether envelope is a Subscribe that its receiver will get once active."""
        claim = self.claims.get(key := PartitionKey(envelope.job_key, envelope.receiver))
        if not claim or (claim.generation, claim.ownership.epoch) != (envelope.generation, envelope.receiver_epoch):
            return False
        if self._remove_dormant(key):
            self._loads.add_claim(claim, is_awaited=True)
            self._start_due_loads()
        if is_held := isinstance(envelope.body, Subscribe):
            self._subscriptions.setdefault(key, []).append((scheduler, envelope))
        return is_held

    def remove_peer(self, scheduler: str) -> None:
        for partition in self.active.values():
            partition.reactor.remove_peer(scheduler)
        for held in self._subscriptions.values():
            held[:] = [each for each in held if each[0] != scheduler]

    def _remove_dormant(self, key: PartitionKey) -> bool:
        if self.dormant_summaries.pop(key, None) is None:
            return False
        del self.dormant_epochs[key.job_key][key.partition]
        if not self.dormant_epochs[key.job_key]:
            del self.dormant_epochs[key.job_key]
        return True

    def _start_due_loads(self) -> None:
        for claim in self._loads.start_loads():
            self._effects.load_partition(claim)

    def record_load_error(self, claim: Claim, error: str) -> None:
        """A load that has failed no longer counts as one in progress, because it may never end."""
        if self.load_errors.get(claim.key) != error:
            logger.warning("cannot load partition %d of job %s: %s", claim.partition, claim.job.id, error)
        self.load_errors[claim.key] = error
        self._loads.remove_claim(claim)
        self._start_due_loads()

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
        self._loads.remove_claim(claim)
        self._start_due_loads()
        self._loaded_counts[claim.job.key] += 1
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
        for takeover in self._adoptions.advance_takeovers(self.takeovers.values(), now):
            del self.takeovers[key := takeover.partition.reactor.key]
            self.active[key] = takeover.partition
            stale_count += takeover.complete_adoption(self._tables, self._effects.get_time())
            self._update_reactor(takeover.partition.reactor)
        return stale_count

    def abandon_partition(self, claim: Claim) -> None:
        if self.find_reactor(claim):
            self._drop_partition(claim)
            self.abandoned[claim.key] = claim

    def _list_reactors(self) -> list[PartitionReactor]:
        return [each.reactor for each in (*self.active.values(), *(each.partition for each in self.takeovers.values()))]

    def _list_job_reactors(self, job_key: int) -> Iterator[PartitionReactor]:
        for index in range(self._by_job[job_key].job.partition_count if job_key in self._loaded_counts else 0):
            if partition := self.active.get(key := PartitionKey(job_key, index)):
                yield partition.reactor
            elif takeover := self.takeovers.get(key):
                yield takeover.partition.reactor

    def _update_reactor(self, reactor: PartitionReactor) -> None:
        assignment, tools = self._by_job[reactor.key.job_key], reactor.tools
        reactor.apply_assignment(assignment, self._peers.reachable if self.mark_changed(reactor.key) else ())
        if tools.has_commands or assignment.trees:  # The reuse plan of any partition depends on the pins.
            self._tables.registry.tools.track_partition(assignment, tools)
        for scheduler, envelope in self._subscriptions.pop(reactor.key, ()) if reactor.key in self.active else ():
            reactor.apply_envelope(scheduler, envelope)

    def _drop_partition(self, claim: Claim) -> None:
        """Workers keep the executions of a run that continues, and the committed outputs of one that can be retried."""
        key, tables = claim.key, self._tables
        self._effects.unload_partition(claim)
        self.load_errors.pop(key, None)
        self._loads.remove_claim(claim)
        self._remove_dormant(key)
        self._subscriptions.pop(key, None)
        self._loaded_counts[key.job_key] -= bool(self.takeovers.pop(key, None) or key in self.active)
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
        if not self._loaded_counts[key.job_key]:
            del self._loaded_counts[key.job_key]
            tables.registry.tools.forget_job(key.job_key)


def _has_same_pins(assignment: Assignment, previous: Assignment) -> bool:
    return replace(assignment, job=previous.job, owners=previous.owners) == previous
