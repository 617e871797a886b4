"""The scheduler's state machine. It performs no I/O: events are method calls, and actions go to SchedulerEffects.

The caller delivers any number of events, then calls run_step. It also calls run_tick every TICK_INTERVAL_S while
it has a partition, and otherwise every LIVENESS_INTERVAL_S while there are running jobs.
"""

import logging
from collections.abc import Iterator, Sequence
from itertools import count
from math import inf

from msgspec.structs import replace

from forerun.messages.checkpoints import HeldCheckpoints
from forerun.messages.early_start import StartSources
from forerun.messages.peer import (
    Envelope,
    HubAliases,
    Leaving,
    NotLoaded,
    Offer,
    PeerMessage,
    PeerPong,
    Preempt,
    Progress,
    StepCosts,
    Subscribe,
    Superseded,
)
from forerun.messages.sources import FindSource, SourceReport
from forerun.messages.trees import HeldTrees, TreeListing, TreeProgress, Trees
from forerun.messages.worker import (
    CachedJobs,
    Cancel,
    Confinement,
    Contained,
    Draining,
    DropHolds,
    EarlyOffers,
    EndedJobs,
    ExecutionsWaiting,
    FromWorker,
    Grant,
    Hello,
    Idle,
    Inventory,
    Occupancy,
    PartitionKey,
    Ping,
    Pong,
    Replicated,
    Report,
    ToolVersions,
    list_replicas,
)
from forerun.net.clocks import RemoteClock
from forerun.partition.interfaces import Claim
from forerun.partition.introspection import has_started_work
from forerun.partition.reactor import PartitionReactor
from forerun.placement.disk import DEPTH_FIRST_USAGE, DiskPressure
from forerun.placement.dispatcher import Dispatcher
from forerun.placement.early_start import EarlyStarter
from forerun.placement.preemption import Preemptor
from forerun.placement.registry import LIVENESS_INTERVAL_S, Worker
from forerun.placement.replication import Replicator
from forerun.placement.stragglers import Duplicator
from forerun.placement.tables import Partition, PlacementTables
from forerun.placement.waiting import SubqueueKey
from forerun.scheduler.costs import CostExchange
from forerun.scheduler.dormancy import Summaries
from forerun.scheduler.effects import SchedulerEffects
from forerun.scheduler.forecasts import ForecastCache
from forerun.scheduler.handover import HandoverPlanner
from forerun.scheduler.misfits import fits_two_domains, list_misfit_offers
from forerun.scheduler.ownership import MIN_WORKER_COUNT, OwnershipTracker
from forerun.scheduler.partitions import OwnedPartitions
from forerun.scheduler.reports import apply_inventory, apply_report
from forerun.scheduler.routing import PeerOutbox
from forerun.scheduler.shares import ShareUpdater
from forerun.scheduler.sink_writes import SinkWriter
from forerun.scheduler.sources import SourceTracker
from forerun.scheduler.tool_shortages import ToolShortages
from forerun.sink.protocol import Pins, PinTools
from forerun.sink.records import Assignments, Heartbeat

logger = logging.getLogger(__name__)

TICK_INTERVAL_S = 0.02
PEER_PING_INTERVAL_S = 2.0
PARTITIONS_PER_CHECK = 256  # With more, only every second, third... liveness check visits the active partitions.
MAX_HEARTBEAT_AGE_S = 5.0  # After this long without the stores, a job that seems ended may have been retried.


class Scheduler:
    def __init__(self, name: str, incarnation: int, scheduler_names: list[str], effects: SchedulerEffects) -> None:
        self.name = name
        self.incarnation = incarnation
        self.effects = effects
        self.stale_result_count = 0
        self._tree_query_count = 0  # Submissions with reuse that await the workers' trees.
        self.tables = tables = PlacementTables(
            incarnation, effects.send_to_worker, effects.get_time, effects.get_wall_time
        )
        self._peers = PeerOutbox(name, effects)
        self._ownership = OwnershipTracker(name, incarnation, scheduler_names)
        self.partitions = OwnedPartitions(tables, self._peers, self._ownership.is_own, effects)
        self._active = active = self.partitions.active
        self._disks = DiskPressure(tables, active)
        self._dispatcher = Dispatcher(tables, self._disks, active)
        self._duplicator = Duplicator(tables, active)
        self._tool_shortages = ToolShortages(self.tables)
        self._replicator = Replicator(tables, active)
        self._preemptor = Preemptor(tables, active)
        self._early_starter = EarlyStarter(tables)
        self._sources = SourceTracker(tables.outbox.queue_message)
        self._handover = HandoverPlanner()
        self._shares = ShareUpdater(tables, self.partitions, sorted(scheduler_names).index(name) / len(scheduler_names))
        self._peer_rotation = count()
        self.forecasts = ForecastCache(tables, active)
        self._costs = CostExchange(self._peers, active)
        self._peer_clocks: dict[str, RemoteClock] = {}
        self._pending_claims: set[PartitionKey] = set()
        self._sink_writer = SinkWriter(active)
        self._next_check_at = 0.0
        self._check_count = 0  # Since the last one that visited every partition.
        self._next_ping_at = 0.0
        self._heartbeat_at = -inf
        self._has_ticked = False

    # Workers

    @property
    def report_interval_s(self) -> float:
        """How long the caller may leave the workers' frames unread, to deliver them together."""
        return self._dispatcher.report_interval_s

    @property
    def has_unfinished_step(self) -> bool:
        """Whether the caller should call run_step again without an event, after its other work."""
        return self._dispatcher.is_unfinished

    def add_worker(self, hello: Hello) -> None:
        if load := self.tables.loads.by_name.get(hello.name):
            self.tables.demands.forget_worker(load)
        self.tables.loads.add_worker(self.tables.registry.connect_worker(hello))
        self._replicator.reset_worker(hello.name)
        self.partitions.announce_dormant([hello.name], self.partitions.dormant_epochs)
        self.partitions.request_inventories(hello.name)

    def remove_worker(self, name: str) -> None:
        self.tables.registry.disconnect_worker(self.tables.registry.workers[name])
        self.tables.executions.mark_unconfirmed(name)
        self.tables.speeds.forget_worker(name)
        self.tables.demands.forget_worker(self.tables.loads.by_name[name])
        self._early_starter.remove_offers(name)
        self._replicator.reset_worker(name)
        for takeover in self.partitions.takeovers.values():
            takeover.remove_worker(name)

    def receive_from_worker(self, name: str, messages: Sequence[FromWorker]) -> None:
        registry, now = self.tables.registry, self.effects.get_time()
        worker = registry.workers[name]
        absent_since = worker.absent_since
        if registry.record_contact(worker):
            self.tables.executions.trust_all(name, absent_since, now)
            self._replicator.reset_worker(name)
        for message in messages:
            match message:
                case Report():
                    self._accept_report(worker, message, now)
                case Grant():
                    self.tables.demands.record_grant(self.tables.loads.by_name[name], message)
                case Pong():
                    registry.record_pong(worker, message)
                    self.tables.loads.record_disk_usage(name, message.disk_usage)
                    self.tables.loads.record_disk_shortage(name, message.has_disk_shortage)
                    self.tables.speeds.record_transfers(name, message.speeds)
                    if message.is_idle:
                        self._reissue_unreported(name, message.sent_at)
                case Occupancy():
                    self._accept_occupancy(worker, message)
                case Inventory():
                    self._accept_inventory(worker, message, now)
                case Contained() if message.partition_key in self._active:
                    self._active[message.partition_key].reactor.record_containment(message, now)
                case Replicated():
                    self._replicator.end_request(name, message)
                case Trees() | TreeListing() | HeldTrees() | TreeProgress() | ToolVersions():
                    registry.tools.record_answer(worker.site, message)
                case CachedJobs(job_keys) if self.reaches_stores:
                    self.tables.outbox.queue_message(name, _find_ended_jobs(self.partitions.assignments, job_keys))
                    self.partitions.announce_dormant([name], job_keys)
                case FindSource() | SourceReport():
                    self._sources.receive_message(worker, message, now)
                case EarlyOffers(offers):
                    self._early_starter.record_offers(name, offers, now)
                case Confinement(error):
                    registry.record_confinement(worker, error)
                case Idle() if self._has_work_for(worker):
                    self.tables.outbox.queue_message(name, ExecutionsWaiting())
                case Draining():
                    registry.start_drain(worker)
                    self.partitions.announce_dormant([name], self.partitions.dormant_epochs)

    def _has_work_for(self, worker: Worker) -> bool:
        """A partition is claimed only once two workers respond, so the first must stay for the second."""
        registry, keys = self.tables.registry, self._list_waiting_keys()
        is_usable = any(registry.is_capable(worker, key.partition_key.job_key, key.size) for key in keys)
        is_needed = is_usable or self.needs_any_workers(worker) or self._must_keep_trees(worker)
        return is_needed and worker.name not in registry.health.quarantined

    def _must_keep_trees(self, worker: Worker) -> bool:
        """The workers of an open job's next append may differ from its pinned trees, and then copy them from this."""
        jobs = self.tables.registry.tools.jobs
        return any(
            jobs[each.job.key].is_last_holder(worker.name, lambda: (other.name for other in self._iterate_staying()))
            for each in self.partitions.assignments.jobs
            if each.job.is_open and each.job.key in jobs
        )

    def _iterate_staying(self) -> Iterator[Worker]:
        return (each for each in self.tables.registry.workers.values() if each.is_responsive and not each.is_draining)

    def _list_waiting_keys(self) -> list[SubqueueKey]:
        waiting = self.tables.executions.waiting
        keys = [key for key in waiting.list_keys() if waiting.find_first(key)]
        return keys + [key for reactor, _ in self._active.values() for key in waiting.count_ready(reactor)]

    def _accept_report(self, worker: Worker, report: Report, now: float) -> None:
        if partition := self.partitions.mark_changed(report.partition_key):
            self.stale_result_count += apply_report(self.tables, partition, worker, report, now)
        elif takeover := self.partitions.takeovers.get(report.partition_key):
            takeover.add_message(worker.name, report)
        else:
            self.stale_result_count += len(report.results) + len(report.failures)
            if report.partition_key.job_key in self.partitions.assignments.resumable_keys:
                self.tables.outbox.queue_message(
                    worker.name, DropHolds(report.partition_key, list_replicas(report.results))
                )
        self.tables.loads.record_disk_usage(worker.name, report.disk_usage)
        if report.ended_count:
            loads = self.tables.loads
            loads.record_durations(loads.by_name[worker.name], report.ended_count, report.busy_s)

    def _accept_inventory(self, worker: Worker, inventory: Inventory, now: float) -> None:
        key, claim = inventory.partition_key, self.partitions.claims.get(inventory.partition_key)
        if claim is None or claim.ownership.epoch != inventory.epoch:
            return
        if partition := self.partitions.mark_changed(key):
            partition.reactor.check_late_inventory(inventory, now)
            self.stale_result_count += apply_inventory(self.tables, partition, worker, inventory, now)
        elif key in self.partitions.takeovers:
            self.partitions.takeovers[key].add_message(worker.name, inventory)

    def _reissue_unreported(self, name: str, idle_at: float) -> None:
        for execution in self.tables.executions.list_unreported(name, idle_at):
            if partition := self._active.get(execution.attempt.partition_key):
                partition.reactor.record_unreported_execution(execution.attempt, execution.site)
            self.tables.executions.reissue_executions(name, [execution.id])

    def _accept_occupancy(self, worker: Worker, occupancy: Occupancy) -> None:
        load = self.tables.loads.by_name[worker.name]
        self.tables.loads.record_occupancy(load, occupancy)
        self._duplicator.duplicate_stragglers(load)
        # These descend from a hub whose revocation has not reached the worker.
        unknown = [
            each for each in occupancy.elapsed_s if each not in self.tables.executions.by_worker.get(worker.name, ())
        ]
        if unknown and not self.partitions.has_inactive_claims:
            self.tables.outbox.queue_message(worker.name, Cancel(unknown))

    # Clients

    def start_sources(self, request: StartSources) -> None:
        """Nothing starts while a job runs, so a job that may never exist takes no slot from one that does."""
        self._early_starter.renew_leases(request.job_id)
        if request.tasks and not self.partitions.assignments.jobs:
            self._early_starter.start_sources(request)

    # Other schedulers

    def set_schedulers(self, names: list[str]) -> None:
        """names includes this scheduler and every connected peer."""
        self._shares.set_position(sorted(names).index(self.name) / len(names))
        self._ownership.set_schedulers(names)
        self._claim_partitions()

    def add_peer(self, scheduler: str) -> None:
        self._peers.add_peer(scheduler)
        self._costs.add_peer(scheduler)
        self._peer_clocks[scheduler] = RemoteClock()
        self._peers.queue_message(scheduler, Ping(self.effects.get_time()))
        self._ownership.record_contact(scheduler, connected=True)

    def remove_peer(self, scheduler: str) -> None:
        self._peers.remove_peer(scheduler)
        self._ownership.record_contact(scheduler, connected=False)
        self.tables.progress.remove_counts(scheduler)
        self.partitions.remove_peer(scheduler)

    def receive_from_peer(self, scheduler: str, messages: Sequence[PeerMessage]) -> None:
        if scheduler != self.name:
            self._ownership.record_contact(scheduler, connected=True)
        for message in messages:
            match message:
                case Envelope():
                    self._deliver_envelope(scheduler, message)
                case Progress():
                    self.tables.progress.set_counts(scheduler, message)
                case HubAliases(job_key, aliases):
                    for reactor, _ in self.partitions.mark_job_changed(job_key):
                        reactor.add_aliases(aliases)
                case StepCosts():
                    self._costs.receive_samples(message)
                case Ping(sent_at):
                    self._peers.queue_message(scheduler, PeerPong(sent_at, self.effects.get_time()))
                case PeerPong(sent_at, peer_time):
                    self._peer_clocks[scheduler].record_round_trip(sent_at, peer_time, self.effects.get_time())
                case Preempt():
                    self._preemptor.preempt_execution(message)
                case Offer():
                    self._accept_offer(scheduler, message)
                case Leaving(incarnation):
                    self._ownership.record_departure(scheduler, incarnation)
                    self.tables.progress.remove_counts(scheduler)
                    self._claim_partitions()

    def announce_departure(self) -> None:
        """Hand the partitions over, because the process is about to stop."""
        self._peers.broadcast_message(Leaving(self._ownership.incarnation))
        self._peers.flush_messages()

    def _deliver_envelope(self, scheduler: str, envelope: Envelope) -> None:
        if isinstance(body := envelope.body, Superseded) and scheduler != self.name:
            verdict_at = self._peer_clocks[scheduler].convert_to_local(body.cause.verdict_at)
            cause = replace(body.cause, verdict_at=min(verdict_at, self.effects.get_time()))
            envelope = replace(envelope, body=replace(body, cause=cause))
        partition = self.partitions.mark_changed(PartitionKey(envelope.job_key, envelope.receiver))
        is_same_generation = envelope.generation == self.partitions.assignments.generation
        if partition and is_same_generation and partition.reactor.claim.ownership.epoch == envelope.receiver_epoch:
            self.stale_result_count += not partition.reactor.apply_envelope(scheduler, envelope)
        elif self.partitions.hold_envelope(scheduler, envelope):
            pass
        elif isinstance(envelope.body, Subscribe):
            self._peers.queue_message(scheduler, envelope.build_reply(NotLoaded()))
        else:
            self.stale_result_count += 1

    def _accept_offer(self, scheduler: str, offer: Offer) -> None:
        job_key, index = offer.partition_key
        for assignment in self.partitions.assignments.jobs:
            is_known = assignment.job.key == job_key and index < len(assignment.owners)
            if is_known and assignment.owners[index].scheduler == scheduler and self._decide_offer(scheduler, offer):
                self._send_claims([Claim(assignment.job, index, assignment.owners[index])], f"{scheduler} offers it")

    def _decide_offer(self, scheduler: str, offer: Offer) -> bool:
        if not self._ownership.has_enough_workers(worker_count := self._count_pairable_workers()):
            return False
        if offer.misfit_sizes:
            return any(fits_two_domains(self.tables.registry, each) for each in offer.misfit_sizes)
        is_settled = not (self._pending_claims or self.partitions.has_inactive_claims)
        has_equal_reach = worker_count >= self._ownership.get_worker_count(scheduler)
        return is_settled and has_equal_reach and self._handover.accept_offer(self.effects.get_time())

    # The sink

    @property
    def reaches_stores(self) -> bool:
        return self.effects.get_time() - self._heartbeat_at <= MAX_HEARTBEAT_AGE_S

    def build_heartbeat(self) -> Heartbeat:
        return self._ownership.build_heartbeat(self._count_pairable_workers())

    def _count_pairable_workers(self) -> int:
        """The workers of one failure domain can complete no more attempts than a single worker can."""
        domains = self.tables.registry.map_responsive_domains()
        return len(domains) if len(set(domains.values())) > 1 else min(len(domains), 1)

    def apply_heartbeats(self, heartbeats: dict[str, Heartbeat]) -> None:
        self._heartbeat_at = self.effects.get_time()
        for scheduler in self._ownership.record_heartbeats(heartbeats):
            self.tables.progress.remove_counts(scheduler)
        self._claim_partitions()

    def apply_assignments(self, assignments: Assignments) -> None:
        if assignments.revision >= self.partitions.assignments.revision:
            self.partitions.apply_assignments(assignments)
            self._costs.remove_ended_jobs(assignments)
            self._sink_writer.apply_assignments(assignments)
            self._claim_partitions()
            self._update_quarantines()
            self._shares.record_change()

    def add_tree_queries(self, change: int) -> None:
        self._tree_query_count += change

    def needs_any_workers(self, excluded: Worker | None = None) -> bool:
        """Return whether work of an unknown size waits for workers, if excluded leaves.

        Takeovers, executions on lost workers, lost outputs and pins are dealt with only once two domains respond.
        """
        if self._tree_query_count or any(self._ownership.find_claimable(self.partitions.assignments)):
            return True
        domains = (each.site.domain for each in self._iterate_staying() if each is not excluded)
        first_domain = next(domains, None)
        if any(each != first_domain for each in domains):
            return False
        if self.partitions.takeovers:
            return True
        sized_keys = {key.partition_key for key in self._list_waiting_keys()}
        return any(has_started_work(reactor) for key, (reactor, _) in self._active.items() if key not in sized_keys)

    def predict_claims(self) -> list[Claim]:
        return self._ownership.predict_claims(self.partitions.assignments)

    def _claim_partitions(self) -> None:
        by_job: dict[int, dict[int, Claim]] = {}
        for each in *self.partitions.abandoned.values(), *self._ownership.find_claimable(self.partitions.assignments):
            by_job.setdefault(each.job.key, {})[each.partition] = each
        for claims in sorted(([*each.values()] for each in by_job.values()), key=lambda each: -each[0].job.priority):
            self._send_claims(claims)

    def _send_claims(self, claims: list[Claim], reason: str = "") -> None:
        """claims belong to one job."""
        claims = [each for each in claims if each.key not in self._pending_claims]
        if claims and self._can_own_partitions():
            first, others = claims[0], f" and {len(claims) - 1} more" if claims[1:] else ""
            if not reason:
                is_abandoned = first.key in self.partitions.abandoned
                reason = "an append has failed" if is_abandoned else self._ownership.describe_owner(first.ownership)
            logger.info("claims partition %d%s of job %s: %s", first.partition, others, first.job.id, reason)
            self._pending_claims.update(each.key for each in claims)
            self.effects.claim_partitions(claims)

    def _can_own_partitions(self) -> bool:
        """A single worker can complete no attempt, but needs an owner to take its outputs when it drains."""
        registry = self.tables.registry
        return registry.responsive_count >= MIN_WORKER_COUNT or (
            self._ownership.has_enough_workers(registry.responsive_count)
            and any(worker.is_draining and worker.is_responsive for worker in registry.workers.values())
        )

    def end_claims(self, expected: list[Claim]) -> None:
        self._pending_claims.difference_update(each.key for each in expected)

    def start_loads(self, claims: list[Claim], dormant: Summaries) -> None:
        self.partitions.start_loads(claims, dormant)
        self._shares.record_change()

    def add_partition(self, partition: Partition) -> None:
        self._costs.add_partition(partition.reactor)
        self.partitions.add_partition(partition)
        if self._active.get(partition.reactor.key) is partition:
            self._early_starter.claim_executions(partition.reactor, self.effects.get_time())
            self.tables.outbox.flush_messages()
        self._shares.record_change()

    def confirm_commit(self, claim: Claim) -> None:
        if reactor := self.partitions.find_reactor(claim):
            reactor.confirm_entry()

    def end_copy_batch(
        self,
        claim: Claim,
        batch_id: int,
        unavailable_digests: list[bytes],
        refused_digests: frozenset[bytes] = frozenset(),
        errors: dict[bytes, str] | None = None,
    ) -> None:
        if reactor := self.partitions.find_reactor(claim):
            reactor.end_copy_batch(batch_id, unavailable_digests, refused_digests, errors or {})

    def end_checkpoint_request(self, claim: Claim, store_index: int, reply: HeldCheckpoints | None) -> None:
        if reactor := self.partitions.find_reactor(claim):
            reactor.end_checkpoint_request(store_index, reply, self.effects.get_time())

    def abandon_partition(self, claim: Claim) -> None:
        """Stop a partition that cannot commit. It restarts in a new epoch, unless another scheduler has taken it."""
        self.partitions.abandon_partition(claim)

    # Decisions

    def run_step(self) -> None:
        """Dispatch, commit and send whatever the events since the previous step made possible."""
        now = self.effects.get_time()
        self.complete_takeovers()
        while local_messages := self._peers.flush_messages():
            self.receive_from_peer(self.name, local_messages)
        self._update_tools(changed := self.partitions.take_changed(), now)
        keys = [reactor.key for reactor in changed]
        self._dispatcher.dispatch_executions(keys, now, self._has_ticked, self.effects.is_sending)
        self._has_ticked = False
        self.tables.outbox.flush_messages()
        self._sink_writer.start_writes(changed, now, self.effects.get_wall_time())

    def complete_takeovers(self) -> None:
        if takeover_count := len(self.partitions.takeovers):
            self.stale_result_count += self.partitions.complete_takeovers(self.effects.get_time())
            if len(self.partitions.takeovers) < takeover_count:
                self._shares.record_change()

    def confirm_pins(self, request: PinTools, pins: Pins) -> None:
        self.tables.registry.tools.record_pins(request, pins)
        reactors = [reactor for reactor, _ in self.partitions.mark_job_changed(request.job.key)]
        self._update_tools(reactors, self.effects.get_time())

    def _update_tools(self, changed: list[PartitionReactor], now: float) -> None:
        for reactor in changed:
            reactor.apply_pins(now)
        for request in self.tables.registry.exchange_tool_messages():
            self.effects.pin_tools(request)

    def run_tick(self) -> None:
        now = self.effects.get_time()
        self._has_ticked = True
        if is_check_due := now >= self._next_check_at:
            self._next_check_at = now + LIVENESS_INTERVAL_S
            self._check_count += 1
            if is_exchange_due := self._check_count * PARTITIONS_PER_CHECK >= len(self._active):
                interval_s, self._check_count = self._check_count * LIVENESS_INTERVAL_S, 0
                self._costs.exchange_samples(self.tables.registry.workers.values(), interval_s, now)
            self._check_workers(now)
            if is_exchange_due:
                self._exchange_progress(now)
                self._tool_shortages.check_partitions([each.reactor for each in self._active.values()], now)
        if now >= self._next_ping_at:
            self._next_ping_at = now + PEER_PING_INTERVAL_S
            self._peers.broadcast_message(Ping(now))
        for reactor in self.partitions.take_due_for_tick():
            reactor.run_tick(now, self._peers.reachable)
        if is_check_due or self.tables.registry.health.has_new_evidence:
            self._update_quarantines()
        self._duplicator.duplicate_absent()

    def _check_workers(self, now: float) -> None:
        tables = self.tables
        # The answers to pings also keep the usage of a filling disk current.
        loads, is_busy = tables.loads.by_name, tables.executions.is_busy
        expects_takeover = bool(self.predict_claims())  # Workers may be lost together with the silent owner.
        tables.registry.check_liveness(
            lambda name: expects_takeover or is_busy(name) or loads[name].disk_usage > DEPTH_FIRST_USAGE
        )
        self._disks.reduce_usage(now)
        self._duplicator.restart_if_stalled(now)
        tables.executions.compact_tables()
        tables.speeds.update_slow_workers()
        self._early_starter.expire_offers(now)
        for worker in tables.registry.expire_workers():
            tables.executions.remove_worker(worker.name)
            tables.loads.remove_worker(worker.name)
            self._replicator.reset_worker(worker.name)
        for takeover in self.partitions.takeovers.values():
            takeover.count_check()
        self._replicator.copy_outputs(now)
        request = self._preemptor.find_request(now)
        peers = [name for name, counts in tables.progress.by_scheduler.items() if counts]
        if request and not self._preemptor.preempt_execution(request) and peers:
            # One peer at a time, so that a request has one victim.
            self._peers.queue_message(peers[next(self._peer_rotation) % len(peers)], request)

    def _exchange_progress(self, now: float) -> None:
        self._peers.broadcast_message(progress := self._shares.update_shares())
        movable = {key: count for key, count in progress.remaining_counts if not self.partitions.claims[key].job.limits}
        self._handover.record_progress(movable, now)  # One scheduler owns all partitions of a job with limits.
        if move := self._handover.plan_move(self.tables.progress.by_scheduler, now):
            self._peers.queue_message(move[0], Offer(move[1]))
        for offer in self._handover.select_lasting_misfits(list_misfit_offers(self.tables, self._active), now):
            self._peers.broadcast_message(offer)

    def _update_quarantines(self) -> None:
        for worker, record in self.tables.registry.update_quarantines(
            self.partitions.assignments.worker_records
        ).items():
            self.effects.put_worker_record(worker, record)


def _find_ended_jobs(assignments: Assignments, job_keys: list[int]) -> EndedJobs:
    running_keys, resumable_keys = {each.job.key for each in assignments.jobs}, set(assignments.resumable_keys)
    ended = [key for key in job_keys if key <= assignments.revision and key not in running_keys]
    return EndedJobs(
        [key for key in ended if key not in resumable_keys],
        [key for key in ended if key in resumable_keys],
        assignments.revision,
    )
