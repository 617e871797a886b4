"""Carries a partition's instructions to placement, to the other schedulers and to the sink."""

from forerun.lineage.tags import create_hub_matcher
from forerun.messages.checkpoints import SyncCheckpoints
from forerun.messages.peer import EdgeMessage, Envelope, HubAliases, PeerMessage, StepMessage
from forerun.messages.worker import Cancel, Cause, Message, Recheck, Revoke
from forerun.partition.failures.retries import CapableWorker, Site
from forerun.partition.interfaces import Append, BlobLocations, Claim
from forerun.partition.state.attempts import Attempt, Requirements
from forerun.partition.state.steps import StepVerdicts
from forerun.placement.registry import Size, Worker
from forerun.placement.tables import PlacementTables
from forerun.scheduler.effects import SchedulerEffects
from forerun.sink.records import Ownership


class PeerOutbox:
    """The messages that wait for the next frame to each scheduler, this one included."""

    def __init__(self, name: str, effects: SchedulerEffects) -> None:
        self.reachable: dict[str | None, None] = {name: None}
        self._name = name
        self._effects = effects
        self._messages: dict[str, list[PeerMessage]] = {}

    def add_peer(self, scheduler: str) -> None:
        self.reachable[scheduler] = None

    def remove_peer(self, scheduler: str) -> None:
        del self.reachable[scheduler]
        self._messages.pop(scheduler, None)

    def queue_message(self, scheduler: str | None, message: PeerMessage) -> None:
        if scheduler is not None and scheduler in self.reachable:
            self._messages.setdefault(scheduler, []).append(message)

    def broadcast_message(self, message: PeerMessage) -> None:
        for scheduler in self.reachable:
            if scheduler != self._name:
                self.queue_message(scheduler, message)

    def flush_messages(self) -> list[PeerMessage]:
        """Send the messages for other schedulers, and return those for this one."""
        local_messages = self._messages.pop(self._name, [])
        for scheduler, messages in self._messages.items():
            self._effects.send_to_peer(scheduler, messages)
        self._messages.clear()
        return local_messages


class PartitionRouter:
    """Implements partition.interfaces.Instructions for one claim."""

    def __init__(self, claim: Claim, tables: PlacementTables, peers: PeerOutbox, effects: SchedulerEffects) -> None:
        self._claim = claim
        self._key = claim.key
        self._tables = tables
        self._peers = peers
        self._effects = effects
        self._deferred_requests: list[tuple[list[Attempt], int]] | None = None

    def get_time(self) -> float:
        return self._effects.get_time()

    def get_wall_time(self) -> float:
        return self._effects.get_wall_time()

    def request_executions(self, attempts: list[Attempt], role: int) -> None:
        if self._deferred_requests is None:
            self._tables.executions.request_executions(attempts, role)
        else:
            self._deferred_requests.append((attempts.copy(), role))

    def defer_requests(self) -> None:
        self._deferred_requests = []

    def flush_requests(self) -> None:
        requests, self._deferred_requests = self._deferred_requests, None
        for attempts, role in requests or ():
            self.request_executions(attempts, role)

    def withdraw_executions(
        self, attempts: list[Attempt], cause: Cause | None, has_blobs: bool = False
    ) -> list[Message]:
        is_revoked = create_hub_matcher(cause.revoked_hubs) if cause and cause.revoked_hubs else None
        messages: list[Message] = []
        for name, running in self._tables.executions.withdraw_executions(attempts).items():
            if uncovered := [each.id for each in running if not (is_revoked and is_revoked(each.attempt.hubs))]:
                worker = self._tables.registry.workers[name]
                cancel = Cancel(uncovered, self._key, cause and _convert_to_worker_clock(cause, worker))
                self._tables.outbox.queue_message(name, cancel)
                messages.append(cancel)
            if has_blobs and len(uncovered) < len(running):
                # DropHolds can overtake another scheduler's Revoke, and the execution would hold its inputs again.
                self._tables.outbox.defer_message(name, Cancel([each.id for each in running]))
        return messages

    def revoke_hub(self, cause: Cause) -> list[int]:
        epoch, generation, outbox = self._claim.ownership.epoch, self._claim.generation, self._tables.outbox
        return [
            outbox.send_at_once(
                worker.name, Revoke(self._key, epoch, _convert_to_worker_clock(cause, worker), generation)
            )
            for worker in self._tables.registry.list_connected()
        ]

    def announce_aliases(self, aliases: dict[bytes, bytes]) -> None:
        for scheduler in self._peers.reachable:
            self._peers.queue_message(scheduler, HubAliases(self._key.job_key, aliases))

    def discard_results(self, attempts: list[Attempt]) -> None:
        self._tables.outbox.discard_results(attempts)

    def record_verdicts(self, attempts: list[Attempt]) -> None:
        self._tables.registry.record_verdicts(attempts)

    def record_mismatch(self, worker: Site, auditor: Site, step: StepVerdicts) -> None:
        self._tables.registry.record_mismatch(worker, auditor, step)

    def record_blame(self, blamed: Site, partner: Site, step: StepVerdicts | None) -> None:
        self._tables.registry.health.record_blame(blamed.worker, partner.worker, step)

    def list_capable_workers(self, requirements: Requirements) -> list[CapableWorker]:
        size = Size(requirements.cpus, requirements.memory_mb, requirements.mounts)
        return self._tables.registry.list_capable(self._key.job_key, size)

    def recheck_inputs(self, sites: list[Site], replicas: list[tuple[int, bytes]]) -> None:
        for site in sites:
            self._tables.outbox.queue_message(site.worker, Recheck(self._key, replicas))

    def send_to_partition(self, receiver: int, owner: Ownership, body: EdgeMessage | StepMessage) -> Message:
        envelope = Envelope(
            *self._key, self._claim.ownership.epoch, receiver, owner.epoch, body, self._claim.generation
        )
        self._peers.queue_message(owner.scheduler, envelope)
        return envelope

    def append_batch(self, append: Append) -> None:
        self._effects.append_batch(self._claim, append)

    def copy_to_sink(
        self, batch_id: int, blobs: BlobLocations, retained_digests: frozenset[bytes], is_required: bool
    ) -> None:
        self._effects.copy_to_sink(self._claim, batch_id, blobs, retained_digests, is_required)

    def sync_checkpoints(self, store_index: int, request: SyncCheckpoints) -> None:
        self._effects.sync_checkpoints(self._claim, store_index, request)

    def count_stores(self) -> int:
        return self._effects.count_stores()

    def has_bucket(self) -> bool:
        return self._effects.has_bucket()

    def get_bucket_error(self) -> str:
        return self._effects.get_bucket_error(self._claim)


def _convert_to_worker_clock(cause: Cause, worker: Worker) -> Cause:
    return Cause(cause.root, worker.clock.convert_to_remote(cause.verdict_at), cause.revoked_hubs)
