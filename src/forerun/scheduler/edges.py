"""Applies the messages that other partitions send to a partition."""

from forerun.lineage.attempt import Attempt
from forerun.lineage.records import COMMITTED
from forerun.lineage.tags import TASK_MASK
from forerun.net.peer_messages import (
    Blocked,
    Consumed,
    Envelope,
    Missing,
    NotLoaded,
    Outputs,
    RemoteOutput,
    Snapshot,
    Subscribe,
    Superseded,
    Unrecoverable,
)
from forerun.outputs import FileSet
from forerun.scheduler.imports import Subscription, SubscriptionState
from forerun.scheduler.partition import Partition
from forerun.sink.records import Ownership


def apply_envelope(partition: Partition, scheduler: str, envelope: Envelope, now: float) -> bool:
    """Apply a message that scheduler sent. Returns False, having changed nothing, if the sender is superseded."""
    if not _is_sender_current(partition, envelope):
        return False
    imports = partition.imports
    match envelope.body:
        case Outputs(outputs):
            _apply_outputs(partition, outputs, now)
        case Superseded(cause, attempt_ids):
            attempts = (_find_remote_attempt(partition, attempt_id) for attempt_id in attempt_ids)
            partition.rollbacks.supersede_remote_attempts(list(filter(None, attempts)), cause)
        case Snapshot() as snapshot:
            _apply_snapshot(partition, imports.subscriptions[envelope.sender], snapshot, now)
        case NotLoaded():
            imports.subscriptions[envelope.sender].state = SubscriptionState.UNSENT
        case Blocked(tasks):
            partition.commits.block_consumers(list(map(imports.get_node, tasks)))
        case Unrecoverable(task, reason):
            partition.failures.fail_consumers(imports.get_node(task), reason)
        case Subscribe(tasks):
            partition.exports.add_subscriber(envelope.sender, Ownership(scheduler, epoch=envelope.sender_epoch), tasks)
        case Consumed(tasks):
            partition.exports.set_needed(envelope.sender, tasks, False)
        case Missing() as missing:
            partition.recovery.answer_request(envelope.sender, missing)
    return True


def _is_sender_current(partition: Partition, envelope: Envelope) -> bool:
    if isinstance(envelope.body, Subscribe):
        return True
    if isinstance(envelope.body, Consumed | Missing):
        return partition.exports.is_subscriber(envelope.sender, envelope.sender_epoch)
    subscription = partition.imports.subscriptions[envelope.sender]
    is_in_sequence = subscription.state is SubscriptionState.SYNCHRONIZED or isinstance(
        envelope.body, Snapshot | NotLoaded
    )
    return subscription.owner.epoch == envelope.sender_epoch and is_in_sequence


def _find_remote_attempt(partition: Partition, attempt_id: int) -> Attempt | None:
    attempt = partition.lineage.attempts[partition.imports.get_node(attempt_id & TASK_MASK)]
    return attempt if attempt is not None and attempt.id == attempt_id else None


def _apply_snapshot(partition: Partition, subscription: Subscription, snapshot: Snapshot, now: float) -> None:
    current_ids = {remote.attempt_id for remote in snapshot.outputs}
    known = filter(None, partition.lineage.attempts[subscription.nodes.start : subscription.nodes.stop])
    partition.rollbacks.supersede_remote_attempts([attempt for attempt in known if attempt.id not in current_ids])
    partition.imports.mark_synchronized(subscription)
    _apply_outputs(partition, snapshot.outputs, now)
    partition.commits.block_consumers(list(map(partition.imports.get_node, snapshot.blocked_tasks)))
    partition.recovery.repeat_requests(subscription.nodes)


def _apply_outputs(partition: Partition, remote_outputs: list[RemoteOutput], now: float) -> None:
    lineage, outputs = partition.lineage, partition.outputs
    committed = []
    for remote in remote_outputs:
        node = partition.imports.get_node(remote.attempt_id & TASK_MASK)
        if lineage.states[node] != COMMITTED:
            attempt = lineage.attempts[node]
            if attempt is not None and attempt.id != remote.attempt_id:
                partition.rollbacks.supersede_remote_attempts([attempt])
                attempt = None
            if attempt is None:
                attempt = lineage.add_remote_attempt(node, remote.attempt_id, remote.hubs, remote.exposure, now)
            if remote.committed_digest:
                outputs.set_digest(node, remote.committed_digest)
                committed.append(attempt)
        elif not outputs.reference_counts[node]:
            continue
        if outputs.values[node] is None:
            outputs.store_output(node, remote.output)
            if remote.output is not None:
                partition.recovery.resume_executions(node)
        elif isinstance(remote.output, FileSet):
            outputs.add_sources(node, remote.output.sources)
    if committed:
        partition.frontier.release_attempts(committed)
