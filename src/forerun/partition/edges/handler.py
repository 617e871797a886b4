"""Applies the messages that other partitions send to a partition."""

from forerun.lineage.tags import TASK_MASK
from forerun.lineage.tasks import AUDITED, COMMITTED, PRODUCED, RUNNING, TaskTable
from forerun.messages.peer import (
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
from forerun.outputs import compute_output_digest
from forerun.partition.components import Components
from forerun.partition.edges.imports import Subscription, SubscriptionState
from forerun.partition.state.durability import Durability
from forerun.sink.records import Ownership


def apply_envelope(parts: Components, scheduler: str, envelope: Envelope) -> bool:
    """Apply a message that scheduler sent. Returns False, having changed nothing, if the sender is superseded."""
    if not _is_sender_current(parts, envelope):
        return False
    tasks = parts.tasks
    match envelope.body:
        case Outputs(outputs):
            _apply_outputs(parts, outputs)
        case Superseded(cause, attempt_ids):
            parts.rollbacks.supersede_remote_attempts(_find_live_vertices(tasks, attempt_ids), cause)
        case Snapshot() as part:
            subscription = parts.imports.subscriptions[envelope.sender]
            if snapshot := parts.imports.assemble_snapshot(subscription, part):
                _apply_snapshot(parts, subscription, snapshot)
        case NotLoaded():
            parts.imports.reset_subscription(envelope.sender)
        case Blocked(blocked_tasks):
            parts.commits.propagate_losses(blocked_tasks)
        case Unrecoverable(task, reason):
            parts.failures.fail_consumers(tasks.get_vertex(task), reason)
        case Subscribe(subscribed_tasks):
            owner = Ownership(scheduler, epoch=envelope.sender_epoch)
            parts.exports.add_subscriber(envelope.sender, owner, subscribed_tasks)
        case Consumed(consumed_tasks):
            parts.exports.set_needed(envelope.sender, consumed_tasks, False)
        case Missing() as missing:
            parts.recovery.answer_request(envelope.sender, missing)
    return True


def _is_sender_current(parts: Components, envelope: Envelope) -> bool:
    if isinstance(envelope.body, Subscribe):
        return True
    if isinstance(envelope.body, Consumed | Missing):
        return parts.exports.is_subscriber(envelope.sender, envelope.sender_epoch)
    subscription = parts.imports.subscriptions[envelope.sender]
    is_in_sequence = subscription.state is SubscriptionState.SYNCHRONIZED or isinstance(
        envelope.body, Snapshot | NotLoaded
    )
    return subscription.owner.epoch == envelope.sender_epoch and is_in_sequence


def _find_live_vertices(tasks: TaskTable, attempt_ids: list[int]) -> list[int]:
    vertices = ((tasks.get_vertex(attempt_id & TASK_MASK), attempt_id) for attempt_id in attempt_ids)
    return [each for each, attempt_id in vertices if tasks.is_live(each) and tasks.get_attempt_id(each) == attempt_id]


def _apply_snapshot(parts: Components, subscription: Subscription, snapshot: Snapshot) -> None:
    tasks, current_ids = parts.tasks, {remote.attempt_id for remote in snapshot.outputs}.union(snapshot.running_ids)
    live = filter(tasks.is_live, subscription.vertices)
    parts.rollbacks.supersede_remote_attempts([each for each in live if tasks.get_attempt_id(each) not in current_ids])
    parts.imports.mark_synchronized(subscription)
    _apply_outputs(parts, snapshot.outputs)
    parts.commits.propagate_losses(snapshot.blocked_tasks)


def _apply_outputs(parts: Components, remote_outputs: list[RemoteOutput]) -> None:
    """remote_outputs are of distinct tasks."""
    tasks, outputs, states = parts.tasks, parts.outputs, parts.tasks.states
    produced, committed, digests, received = [], [], [], {}
    for remote in remote_outputs:
        vertex = tasks.get_vertex(remote.attempt_id & TASK_MASK)
        if (state := states[vertex]) != COMMITTED:
            if RUNNING <= state <= AUDITED and _is_replaced(parts, vertex, remote):
                parts.rollbacks.supersede_remote_attempts([vertex])
            if states[vertex] != PRODUCED:
                tasks.adopt_attempt(vertex, remote.attempt_id, remote.hubs)
                parts.exposures.set_remote_exposure(vertex, remote.exposure)
                produced.append(vertex)
            if remote.committed_digest:
                committed.append(vertex)
                digests.append(remote.committed_digest)
        elif not outputs.reference_counts[vertex]:
            continue
        received[vertex] = remote
    if produced:
        tasks.mark_produced(produced)
    outputs.set_digests(committed, digests)
    _store_outputs(parts, received)
    if parts.adoption.unchecked:
        parts.adoption.check_consumers(produced)
    if committed:
        parts.frontier.verify_attempts(committed)


def _store_outputs(parts: Components, received: dict[int, RemoteOutput]) -> None:
    outputs, values, missing = parts.outputs, parts.outputs.values, parts.recovery.missing
    new = {
        vertex: each.output for vertex, each in received.items() if each.output is not None and values[vertex] is None
    }
    outputs.store_outputs(list(new), list(new.values()))
    durable = []
    for vertex, remote in received.items():
        if remote.output is not None:
            if remote.durability == Durability.DURABLE:
                durable.append(vertex)
            elif remote.durability:
                outputs.mark_presumed(vertex)
            if outputs.has_blobs and (blob := outputs.find_blob(vertex)):
                parts.replicas.add_holders(blob.task, blob.digest, remote.holders)
                if vertex in missing:
                    parts.replicas.add_relayed_sources(blob.task, blob.digest, remote.holders)
    if durable:
        outputs.mark_durable(durable)
    for vertex in [vertex for vertex, remote in received.items() if vertex in missing and remote.output is not None]:
        parts.recovery.resume_if_available(vertex)


def _is_replaced(parts: Components, vertex: int, remote: RemoteOutput) -> bool:
    """An attempt keeps its id but changes its output if a new owner has accepted another of its primary executions."""
    if parts.tasks.get_attempt_id(vertex) != remote.attempt_id:
        return True
    known = parts.outputs.get_output(vertex)
    if known is None:
        return False
    return compute_output_digest(known) != remote.committed_digest if remote.output is None else known != remote.output
