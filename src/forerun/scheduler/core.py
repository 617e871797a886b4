"""The scheduler's state machine. It performs no I/O: events are method calls, and actions go to SchedulerEffects.

The caller delivers any number of events, then calls run_step. It also calls run_tick every TICK_INTERVAL_S while
there are running jobs.
"""

import logging
from collections import Counter
from collections.abc import Sequence
from math import inf

from forerun.net.messages import (
    Cancel,
    Contained,
    Draining,
    EndedJobs,
    FromWorker,
    HeldJobs,
    Hello,
    Occupancy,
    Pong,
    Report,
)
from forerun.net.peer_messages import Demand, Envelope, NotLoaded, PeerMessage, Preempt, Quarantine, Subscribe
from forerun.scheduler.context import SchedulerContext
from forerun.scheduler.edges import apply_envelope
from forerun.scheduler.effects import Claim, SchedulerEffects
from forerun.scheduler.ownership import MIN_WORKER_COUNT, OwnershipTracker
from forerun.scheduler.partition import Partition
from forerun.scheduler.placement import Dispatcher
from forerun.scheduler.preemption import Preemptor
from forerun.scheduler.rebalancing import Rebalancer
from forerun.scheduler.shares import ShareAllocator, is_significant_change, sum_remaining_counts
from forerun.scheduler.workers import LIVENESS_INTERVAL_S, Worker
from forerun.sink.records import Assignments, Heartbeat

logger = logging.getLogger(__name__)

TICK_INTERVAL_S = 0.02
MAX_HEARTBEAT_AGE_S = 5.0  # After this long without the stores, a job that seems ended may have been retried.
MAX_APPENDS_IN_FLIGHT = 3  # With many partitions, entries grow instead of overloading the stores.


class Scheduler:
    def __init__(self, name: str, incarnation: int, scheduler_names: list[str], effects: SchedulerEffects) -> None:
        self.name = name
        self.context = SchedulerContext(effects)
        self.pool = self.context.pool
        self.partitions: dict[tuple[int, int], Partition] = {}
        self.assignments = Assignments(0, [])
        self.dispatcher = Dispatcher(self.context, self.partitions)
        self.stale_result_count = 0
        self.load_errors: dict[tuple[int, int], str] = {}  # Set by the caller while it retries a load.
        self._effects = effects
        self._ownership = OwnershipTracker(name, incarnation, scheduler_names)
        self._shares = ShareAllocator(name, self.pool)
        self._rebalancer = Rebalancer(self.pool, self.dispatcher, self.partitions)
        self._preemptor = Preemptor(self.pool, self.dispatcher, self.partitions)
        self._claims: dict[tuple[int, int], Claim] = {}  # Owned partitions, loaded or not.
        self._pending_claims: set[tuple[int, int]] = set()
        self._abandoned: dict[tuple[int, int], Claim] = {}
        self._reachable: dict[str, None] = {name: None}
        self._next_check_at = 0.0
        self._heartbeat_at = -inf

    # Workers

    def add_worker(self, hello: Hello) -> None:
        self.pool.add_worker(hello)

    def remove_worker(self, name: str) -> None:
        worker = self.pool.workers[name]
        self.context.backlog.reissue_unreported(worker)
        self.pool.remove_worker(worker)

    def receive_from_worker(self, name: str, messages: Sequence[FromWorker]) -> None:
        worker = self.pool.workers[name]
        self.pool.record_contact(worker)
        for message in messages:
            match message:
                case Report():
                    self._accept_report(worker, message)
                case Pong():
                    self.pool.record_pong(worker, message)
                case Occupancy():
                    self._rebalancer.apply_occupancy(worker, message)
                case Contained() if message.partition_key in self.partitions:
                    self.partitions[message.partition_key].rollbacks.record_containment(message)
                case HeldJobs(job_keys) if self._effects.get_time() - self._heartbeat_at <= MAX_HEARTBEAT_AGE_S:
                    running_keys = {assignment.job.key for assignment in self.assignments.jobs}
                    ended = [key for key in job_keys if key <= self.assignments.revision and key not in running_keys]
                    self.pool.queue_message(worker, EndedJobs(ended))
                case Draining():
                    worker.draining = self.pool.membership_changed = True

    def _accept_report(self, worker: Worker, report: Report) -> None:
        now = self._effects.get_time()
        if partition := self.partitions.get(report.partition_key):
            self.stale_result_count += partition.accept_report(worker, report, now)
        else:
            self.stale_result_count += len(report.results) + len(report.failures)
        if report.ended_count:
            worker.progress_at = now
            worker.record_durations(report.ended_count, report.busy_s)
        self.pool.update_availability(worker)

    # Other schedulers

    def add_peer(self, scheduler: str) -> None:
        self._reachable[scheduler] = None
        self._ownership.record_contact(scheduler, connected=True)

    def remove_peer(self, scheduler: str) -> None:
        del self._reachable[scheduler]
        self._ownership.record_contact(scheduler, connected=False)
        self._shares.demands.pop(scheduler, None)
        self.context.peer_outboxes.pop(scheduler, None)
        for partition in self.partitions.values():
            partition.exports.remove_subscribers(scheduler)
            partition.imports.reset_subscriptions(scheduler)

    def receive_from_peer(self, scheduler: str, messages: Sequence[PeerMessage]) -> None:
        if scheduler != self.name:
            self._ownership.record_contact(scheduler, connected=True)
        for message in messages:
            match message:
                case Envelope():
                    self._deliver_envelope(scheduler, message)
                case Demand():
                    self._shares.demands[scheduler] = message
                case Preempt(worker):
                    self._preemptor.preempt_execution(worker)
                case Quarantine(worker):
                    self.pool.health.adopt_quarantine(worker, self._effects.get_time())
                    self.pool.membership_changed = True

    def _deliver_envelope(self, scheduler: str, envelope: Envelope) -> None:
        partition = self.partitions.get((envelope.job_key, envelope.receiver))
        if partition is not None and partition.claim.ownership.epoch == envelope.receiver_epoch:
            self.stale_result_count += not apply_envelope(partition, scheduler, envelope, self._effects.get_time())
        elif isinstance(envelope.body, Subscribe):
            self.context.post_message(scheduler, envelope.build_reply(NotLoaded()))
        else:
            self.stale_result_count += 1

    def _broadcast_to_peers(self, message: PeerMessage) -> None:
        for scheduler in self._reachable:
            if scheduler != self.name:
                self.context.post_message(scheduler, message)

    # The sink

    def build_heartbeat(self) -> Heartbeat:
        return self._ownership.build_heartbeat(self.pool.count_responsive())

    def apply_heartbeats(self, heartbeats: dict[str, Heartbeat]) -> None:
        self._heartbeat_at = self._effects.get_time()
        for scheduler in self._ownership.record_heartbeats(heartbeats):
            self._shares.demands.pop(scheduler, None)
        self._claim_partitions()

    def apply_assignments(self, assignments: Assignments) -> None:
        if assignments.revision < self.assignments.revision:
            return
        self.assignments = assignments
        claims = {
            (assignment.job.key, index): Claim(assignment.job, index, ownership)
            for assignment in assignments.jobs
            for index, ownership in enumerate(assignment.owners)
            if self._ownership.is_own(ownership)
        }
        for key, claim in list(self._claims.items()):
            if key not in claims or claims[key].ownership != claim.ownership:
                self._drop_partition(self._claims.pop(key))
                self._abandoned.pop(key, None)
        for key, claim in claims.items():
            if key not in self._claims:
                self._claims[key] = claim
                self._effects.load_partition(claim)
        self._update_subscriptions()
        self._claim_partitions()
        self._update_demand(force=False)

    def _claim_partitions(self) -> None:
        if self.pool.count_responsive() >= MIN_WORKER_COUNT:
            for expected in [*self._ownership.find_claimable(self.assignments), *self._abandoned.values()]:
                if expected.key not in self._pending_claims:
                    self._pending_claims.add(expected.key)
                    self._effects.claim_partition(expected)

    def end_claim(self, expected: Claim) -> None:
        self._pending_claims.discard(expected.key)

    def add_partition(self, partition: Partition) -> None:
        claim = partition.claim
        if self._claims.get(claim.key) is claim:
            logger.info("owns partition %d of job %s in epoch %d", claim.partition, claim.job.id, claim.ownership.epoch)
            self.partitions[claim.key] = partition
            self.load_errors.pop(claim.key, None)
            if claim.ownership.epoch > 1:
                for worker in self.pool.workers.values():
                    self.pool.define_partition(worker, partition.outputs.definition)
            self._update_subscriptions()
            self._update_demand(force=False)

    def confirm_commit(self, claim: Claim) -> None:
        if partition := self._find_partition(claim):
            partition.commits.confirm_entry()

    def end_publication(self, claim: Claim, attempt_id: int, succeeded: bool) -> None:
        if partition := self._find_partition(claim):
            partition.frontier.end_publication(attempt_id, succeeded)

    def abandon_partition(self, claim: Claim) -> None:
        """Stop a partition that cannot commit. It restarts in a new epoch, unless another scheduler has taken it."""
        if self._find_partition(claim):
            self._drop_partition(claim)
            self._abandoned[claim.key] = claim

    def _find_partition(self, claim: Claim) -> Partition | None:
        partition = self.partitions.get(claim.key)
        return partition if partition is not None and partition.claim is claim else None

    def _drop_partition(self, claim: Claim) -> None:
        self._effects.unload_partition(claim)
        self.load_errors.pop(claim.key, None)
        partition = self.partitions.pop(claim.key, None)
        if partition is None:
            return
        self.context.backlog.drop_partition(claim.key)
        self.dispatcher.drop_partition(claim.key)
        self.pool.forget_partition(claim.key)
        for worker, running in self.pool.withdraw_executions(partition.list_unfinished_attempts()).items():
            self.pool.queue_message(worker, Cancel(list(running)))
        if all(assignment.job.key != claim.job.key for assignment in self.assignments.jobs):
            partition.outputs.release_pins(list(partition.outputs.pins))

    def _update_subscriptions(self) -> None:
        owners = {assignment.job.key: assignment.owners for assignment in self.assignments.jobs}
        for (job_key, _), partition in self.partitions.items():
            partition.imports.update_owners(owners[job_key])
            partition.imports.send_subscriptions(self._reachable)

    # Decisions

    def run_step(self) -> None:
        """Dispatch, commit and send whatever the events since the previous step made possible."""
        now = self._effects.get_time()
        self._flush_peer_outboxes()
        if self.pool.membership_changed:
            self._shares.update_shares()
        self.dispatcher.dispatch_executions(now)
        self.pool.flush_outboxes()
        self._append_due_entries(now)

    def _append_due_entries(self, now: float) -> None:
        partitions = self.partitions.values()
        free_count = MAX_APPENDS_IN_FLIGHT - sum([each.commits.in_flight is not None for each in partitions])
        if free_count and (due := [each.commits for each in partitions if each.is_commit_due(now)]):
            for commits in sorted(due, key=lambda commits: commits.appended_at)[:free_count]:
                commits.append_entry(now)

    def _flush_peer_outboxes(self) -> None:
        outboxes = self.context.peer_outboxes
        while outboxes:
            local_messages = outboxes.pop(self.name, [])
            for scheduler, messages in outboxes.items():
                if scheduler in self._reachable:
                    self._effects.send_to_peer(scheduler, messages)
            outboxes.clear()
            self.receive_from_peer(self.name, local_messages)

    def run_tick(self) -> None:
        now = self._effects.get_time()
        is_check_due = now >= self._next_check_at
        if is_check_due:
            self._next_check_at = now + LIVENESS_INTERVAL_S
            for worker in self.pool.check_liveness():
                self.context.backlog.reissue_unreported(worker)
            self.pool.report_verdicts()
            self._rebalancer.fail_unfit_tasks(now)
            for name in self._preemptor.queue_starved_executions(now):
                self._preemptor.preempt_execution(name)
                self._broadcast_to_peers(Preempt(name))
        for partition in self.partitions.values():
            partition.imports.send_subscriptions(self._reachable)
            partition.imports.send_consumed()
            partition.queue.recheck_held(now)
        self._update_quarantines(now)
        self._update_demand(force=is_check_due)
        self._rebalancer.recall_queued(now)

    def _update_quarantines(self, now: float) -> None:
        health = self.pool.health
        previous = health.quarantined.copy()
        for name in health.update(now, self.pool.usable_names):
            logger.warning("quarantined worker %s", name)
            self._broadcast_to_peers(Quarantine(name))
        self.pool.membership_changed |= health.quarantined != previous

    def _update_demand(self, force: bool) -> None:
        slot_count = self.context.backlog.execution_count + self.dispatcher.count_deferred_cpus()
        slot_count += sum([worker.load for worker in self.pool.workers.values() if worker.running])
        remaining_counts: Counter[int] = Counter()
        for (job_key, _), partition in self.partitions.items():
            slot_count += 2 * partition.count_launchable()
            remaining_counts[job_key] += partition.count_remaining() + 1  # Even a finished one may have to recompute.
        demand = Demand(min(slot_count, self._shares.slot_count), dict(remaining_counts))
        if force or is_significant_change(self._shares.demands.get(self.name), demand):
            self._shares.demands[self.name] = demand
            self._broadcast_to_peers(demand)
            self.dispatcher.update_weights(sum_remaining_counts(self._shares.demands))
        self._shares.update_shares()
