"""Messages between schedulers. A frame is a list of messages, applied in order."""

from collections.abc import Iterable, Iterator
from typing import NamedTuple

from msgspec import Raw, Struct, msgpack

from forerun.messages.worker import Cause, Message, PartitionKey, Ping
from forerun.outputs import Output
from forerun.resources import Resources

MAX_MESSAGE_BYTES = 4 << 20  # A message or a frame ends with the item that takes it above this.


class RemoteOutput(Struct, array_like=True, gc=False):
    attempt_id: int  # The tag, with hubs.
    hubs: bytes
    exposure: float
    output: Output | None  # None if the attempt is committed and its output must be recomputed.
    committed_digest: bytes  # Empty while the attempt is uncommitted.
    holders: dict[str, str] = {}  # Some of the workers that hold the output's blobs, with their blob addresses.
    durability: int = 0  # See partition/state/durability.py.


class Subscribe(Message):
    """Consumer to producer: asks for the state of these tasks, and for every later change."""

    tasks: list[int]


class Consumed(Message):
    """Consumer to producer: every consumer of these tasks is committed."""

    tasks: list[int]


class Missing(Message):
    """Consumer to producer: no known worker supplies this attempt's output. Repeated until one does."""

    attempt_id: int  # Attempt number 0 stands for the committed attempt.
    failed_holders: list[str]
    has_store_read_failed: bool = False


class NotLoaded(Message):
    """Answers a Subscribe that arrived before the partition was loaded."""


class Snapshot(Message):
    """Answers a Subscribe. Every uncommitted attempt that it omits is superseded."""

    outputs: list[RemoteOutput]
    blocked_tasks: dict[int, bool]  # As in Blocked.
    is_last: bool  # A large snapshot has several parts.
    running_ids: list[int]  # Attempts without an output. An adopted one may have had it in an earlier epoch.


class Outputs(Message):
    """Attempts that were produced or committed."""

    outputs: list[RemoteOutput]


class Superseded(Message):
    cause: Cause
    attempt_ids: list[int]


class Blocked(Message):
    """These tasks have failed or descend from a failed task, and the sink has recorded the failure."""

    tasks: dict[int, bool]  # Task index -> whether that failure is omissible.


class Unrecoverable(Message):
    """The lost output of a task that an earlier release has committed cannot be reproduced."""

    task: int
    reason: str


class StepQuery(Message):
    """Asks for a StepReport. Repeated until it is answered."""

    round: int
    steps: list[int]  # Indices into JobManifest.step_names.


class StepEvidence(Struct, array_like=True):
    task_count: int
    open_task_count: int  # Those that are not committed, failed, blocked or undecided.
    has_verified_task: bool
    disagreeing_count: int = 0  # The tasks that are retried, or wait, after a failed audit.
    never_agreed_ids: tuple[str, ...] = ()  # Up to two tasks of the job, as far as the partition knows.


class StepReport(Message):
    round: int
    steps: list[StepEvidence]  # In the order of the query.
    idle_task_count: int | None  # The unsettled tasks if none of them can make progress, or else None.


StepMessage = StepQuery | StepReport
EdgeMessage = Subscribe | Consumed | Missing | NotLoaded | Snapshot | Outputs | Superseded | Blocked | Unrecoverable


class Envelope(Message):
    """Carries a message between two partitions of a job. It applies only if both epochs are current."""

    job_key: int
    sender: int
    sender_epoch: int
    receiver: int
    receiver_epoch: int
    body: EdgeMessage | StepMessage
    generation: int = 0  # Claim.generation of both epochs.

    def build_reply(self, body: EdgeMessage) -> "Envelope":
        return Envelope(
            self.job_key, self.receiver, self.receiver_epoch, self.sender, self.sender_epoch, body, self.generation
        )


class PeerHello(Message):
    name: str


class Progress(Message):
    """For each partition that the sender owns, one more than the number of tasks that have no output yet."""

    remaining_counts: list[tuple[PartitionKey, int]]
    weights: list[float]  # Likewise, see compute_weight.
    dormant_counts: dict[int, int]  # By job key: the dormant partitions, which the other fields omit.


class TaskSize(NamedTuple):
    cpus: int
    memory_mb: int
    resources: Resources


class Offer(Message):
    """Invites the receiver to claim one of the sender's partitions."""

    partition_key: PartitionKey
    misfit_sizes: tuple[TaskSize, ...] = ()  # If set, the partition is idle, and the sender lacks such workers.


class Leaving(Message):
    """The sender stops, so its partitions can be claimed without a timeout."""

    incarnation: int  # The heartbeat of its next process can arrive first.


class HubAliases(Message):
    """What the sender's new aliases in tags stand for. Losing it only slows a rollback."""

    job_key: int
    aliases: dict[bytes, bytes]


class StepCosts(Message):
    """Replaces a partition's samples in the receiver's table of the job's step costs."""

    partition_key: PartitionKey
    samples: bytes  # See costs/samples.py.


class PeerPong(Message):
    """Answers a Ping."""

    sent_at: float
    peer_time: float


class Preempt(Message):
    """Asks for one speculative execution to be stopped, because an audit or a recomputation cannot start."""

    waits_s: dict[int, dict[str, float]]  # By job priority and worker: the longest wait of one that could run there.


PeerMessage = Envelope | PeerHello | Progress | Offer | Leaving | HubAliases | StepCosts | Ping | PeerPong | Preempt


def split_frames(messages: Iterable[PeerMessage]) -> Iterator[list[Raw]]:
    frame, byte_count = [], 0
    for data in map(msgpack.encode, messages):
        frame.append(Raw(data))
        byte_count += len(data)
        if byte_count >= MAX_MESSAGE_BYTES:
            yield frame
            frame, byte_count = [], 0
    if frame:
        yield frame
