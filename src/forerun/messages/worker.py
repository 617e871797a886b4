"""Messages between a scheduler and a worker. A frame is a list of messages, applied in order.

Executions outlive connections. Each connection defines the partitions again, and the worker's inventories reconcile
the two sides.
"""

from collections.abc import Iterable
from enum import IntEnum
from math import inf
from typing import Annotated, NamedTuple

from msgspec import Meta, Struct

from forerun.job.format.spec import SourceTask
from forerun.lineage.tags import TASK_MASK
from forerun.messages.sources import FindSource, SourceAdvice, SourceReport
from forerun.messages.trees import FromWorkerTrees, ToWorkerTrees
from forerun.outputs import MAX_INLINE_BYTES, FileSet, Output, compute_output_digest
from forerun.resources import Resources, list_lacking
from forerun.sink.records import CommandRecord
from forerun.trees.versions import PinnedTree

# Roles of an execution. Plain integers, because they index tables on the hot path.
PRIMARY = 0
AUDIT = 1
RECOMPUTE = 2  # Reproduces the lost output of a verified attempt.
COMPARE = 3  # Describes how two outputs differ.
HASH = 4  # Reads a task's sources for reuse. Its output is their digests.

# The *horizon* is the work that is queued behind a slot. It covers a round trip, and lets frames carry many messages.
MIN_HORIZON_S = 0.2
URGENT_HORIZON_S = 0.02  # An urgent execution rather waits for the next free slot of any worker.
WIDE_INPUT_COUNT = 64  # A task with this many inputs is a *wide join*.


class PartitionKey(NamedTuple):
    job_key: int
    partition: int


class Message(Struct, array_like=True, tag=True, gc=False):
    """Base class: a message is an array that starts with its class name."""


class DispatchEntry(Struct, array_like=True, gc=False):
    """What a worker needs for one execution."""

    attempt_id: int  # The tag, with hubs.
    hubs: bytes
    spec: bytes  # An encoded TaskSpec.
    inputs: list[bytes | int | FileSet]  # An int is a key of DefinePartition.shared_inputs.
    remote_attempts: list[int] | None = None  # The attempt number of each input from another partition.
    input_tasks: list[int] | None = None  # Set if an input is a FileSet. Empty if a command omits all its inputs.
    inline_bytes: int = MAX_INLINE_BYTES  # At most this much of the output travels in the Result.
    step: int = 0  # An index of JobManifest.step_names. Set only in a partition with commands.
    input_levels: list[int] | None = None  # For a command with inputs, whose files are dated by them.
    unread_indices: list[int] | None = None  # Into inputs, which has only the output digest at each.
    is_skipped: bool = False  # Its output is SKIPPED_OUTPUT, and it reads no input.


class DefinePartition(Message):
    """Sets what a partition's later dispatches refer to, so that it crosses the connection once.

    The first one of an epoch or a connection fences the earlier epochs, and is answered by an Inventory.
    """

    partition_key: PartitionKey
    epoch: int
    run: int  # The executions and results of an earlier run are dropped.
    settings: bytes  # Encoded JobSettings.
    shared_inputs: dict[int, bytes]
    submitted_at: float = 0  # JobRecord.input_time.
    generation: int = 0  # Claim.generation. Its epochs fence those of every earlier one.
    revision: int = 0  # An Assignments.revision at which this run had not ended.
    trees: dict[str, tuple[PinnedTree, PinnedTree]] = {}  # By name: what an audit sees is the second. No sources.


class ForgetPartition(Message):
    """The sender no longer owns the partition. Unless its run has ended, the worker keeps it for the next owner."""

    partition_key: PartitionKey
    has_ended: bool


class DormantPartitions(Message):
    """The sender owns these partitions, whose tasks are all committed, and has not loaded them.

    The worker drops what earlier epochs have left of them: executions, results and holds.
    """

    job_key: int
    epochs: dict[int, int]  # By partition.
    generation: int


class Dispatch(Message):
    """Executions of one role. Their ids count up from first_execution."""

    partition_key: PartitionKey
    role: int
    first_execution: int
    entries: list[DispatchEntry]
    urgent: bool = False  # It overtakes the queued executions of its priority, and is reported at once.
    cpus: int = 1
    memory_mb: int = 0
    early_key: int = 0  # Claims that early execution for the only entry, if the two are identical.
    priority: int = 0  # The job's.
    duration_s: float = inf  # The mean estimate for an entry. Infinite if it is unknown.
    horizon_s: float = MIN_HORIZON_S
    resources: Resources = ()  # Of the worker. A Dispatch with any has one entry.

    @property
    def weight(self) -> float:
        """The part of the horizon for which an entry occupies its slots. It is 1 for a *long* execution."""
        return min(self.duration_s / self.horizon_s, 1.0)


class Rank(NamedTuple):
    """Free capacity serves the lowest rank first."""

    negated_priority: int
    stage: int  # Hubs and retries, then the remaining executions of open attempts, then new attempts.
    abundance: int  # The base 2 logarithm, rounded up, of the share of all slots that such executions could use.


class DemandKey(NamedTuple):
    """A class of executions that wait for a worker."""

    rank: Rank
    partition_key: PartitionKey
    urgent: bool  # As in Dispatch.
    cpus: int
    memory_mb: int
    resources: Resources = ()


class Demand(NamedTuple):
    key: DemandKey
    lead: int  # Of a job's partitions, that with the lowest lead is furthest behind without this worker.
    max_duration_s: float  # An estimate for the first execution.
    reserves: bool  # While the executions do not fit, later ones may not delay them.


class Demands(Message):
    """Replaces the sender's demands, in its order of preference. A Grant for a demand that is omitted lapses."""

    demands: list[Demand]


class Grant(Message):
    """The capacity that a worker offers a scheduler, until its next Grant. Each side deducts every later Dispatch.

    A credit is what remains of a resource, averaged over the horizon, after the running and queued executions.
    """

    idle_slots: int
    slots: int  # This and memory_mb exclude what long executions and reservations hold.
    memory_mb: int
    slot_credit: float
    memory_credit: float
    memory_mb_per_slot: float
    max_duration_s: float = inf  # Finite if the capacity is reserved from then on.
    drain_s: float = 0  # An estimate of the time until the long running executions have ended.
    is_fillable: bool = True  # Otherwise it admits only instant executions, and short ones with local inputs.
    demand: DemandKey | None = None  # Whom it serves. None if no demand fits: every scheduler then gets it.
    is_exclusive: bool = False  # No narrower execution may fill it, unless it is urgent or has a higher priority.
    dispatch_count: int = 0  # The connection's Dispatch and StartEarly messages that are already deducted.
    units: dict[str, int] = {}  # The free ones of each counted resource. Nothing is queued behind those.
    awaits_sources: bool = False  # So many of its executions are reading sources that it prefers other tasks.
    lent_credit: float = 0  # The part of slot_credit that those executions hold. No further download may use it.
    has_reservation: bool = False  # Only then does the worker use Demand.max_duration_s.

    @classmethod
    def from_capacity(cls, slots: int, memory_mb: int, units: dict[str, int]) -> "Grant":
        return cls(slots, slots, memory_mb, slots, memory_mb, memory_mb / slots, units=units)

    def has_units(self, resources: Resources) -> bool:
        return not (resources and list_lacking(resources, self.units))

    def can_admit_demand(self, key: DemandKey) -> bool:
        return self.can_admit(key.cpus, key.memory_mb) and self.has_units(key.resources)

    def has_space(self, cpus: int, memory_mb: int) -> bool:
        return cpus <= self.slots and (memory_mb <= self.memory_mb or not memory_mb)

    def count_space(self, cpus: int, memory_mb: int) -> int:
        """Return how many long executions of that size fit."""
        return max(min(self.slots // cpus, self.memory_mb // memory_mb if memory_mb else self.slots), 0)

    def compute_credit(self, cpus: int, memory_mb: int) -> float:
        """Return the total weight of such executions that the resource of which they need most still admits."""
        if memory_mb > cpus * self.memory_mb_per_slot:
            return self.memory_credit / memory_mb
        return self.slot_credit / cpus

    def can_admit(self, cpus: int, memory_mb: int) -> bool:
        return self.has_space(cpus, memory_mb) and self.compute_credit(cpus, memory_mb) > 0

    def mark_lapsed(self) -> None:
        self.is_fillable, self.demand = False, None

    def deduct_executions(self, cpus: int, memory_mb: int, weight: float, resources: Resources = ()) -> None:
        """cpus, memory_mb and resources are the executions' totals."""
        if resources:  # Copies of this grant share the dictionary.
            self.units = self.units | {name: self.units.get(name, 0) - count for name, count in resources}
        self.idle_slots -= cpus
        self.slot_credit -= cpus * weight
        self.memory_credit -= memory_mb * weight
        if weight >= 1:
            self.slots -= cpus
            self.memory_mb -= memory_mb


class StartEarly(Message):
    """Starts an execution of a source task's first attempt before its job exists. Answered by EarlyOffers."""

    job_id: str
    settings: bytes
    role: int
    task: SourceTask


class RenewEarly(Message):
    """Renews the leases of a job's early executions."""

    job_id: str


class Cause(Struct, array_like=True, frozen=True, gc=False):
    """The origin of a rollback."""

    root: int  # Attempt id.
    verdict_at: float  # On the monotonic clock of the worker that receives it, or else of the sender.
    revoked_hubs: bytes = b""  # Set if every worker was sent a Revoke: root and the aliases that contain it.


class Revoke(Message):
    """Drops every present and future execution of the job whose tag names one of cause.revoked_hubs.

    Answered by Contained. The partition's next epoch lifts it, because its owner may adopt the root.
    """

    partition_key: PartitionKey
    epoch: int
    cause: Cause
    generation: int = 0


class Cancel(Message):
    """Drops executions of the partitions that the sender owns. Answered by Contained if cause is set."""

    executions: list[int]
    partition_key: PartitionKey | None = None
    cause: Cause | None = None


class Discard(Message):
    """No owner will need these executions' results again: the log has their attempt, or they were refused."""

    executions: list[int]


class DropHolds(Message):
    """The worker need no longer keep these outputs for the partition."""

    partition_key: PartitionKey
    replicas: list[tuple[int, bytes]]  # (task index, output digest)


class Replicate(Message):
    """Asks the worker to fetch and hold outputs, without using a slot. Answered by Replicated."""

    partition_key: PartitionKey
    tasks: list[int]
    outputs: list[FileSet]


class Recheck(Message):
    """An execution that read these outputs failed its audit, so the worker hashes its copies again."""

    partition_key: PartitionKey
    replicas: list[tuple[int, bytes]]  # (task index, output digest)


class GetToolVersions(Message):
    """Answered by ToolVersions."""

    job_key: int
    tools: list[str]
    repeat_count: int = 0  # The answers in a row that have differed from the pins, or from the other workers'.
    may_read: bool = True  # Otherwise the answer omits the files that the host would have to hash.


class EndedJobs(Message):
    job_keys: list[int]
    resumable_keys: list[int] = []  # Failed or cancelled: their outputs stay while the disk has room.
    revision: int = 0  # The Assignments.revision at which none of them ran.


class EndedGenerations(Message):
    """The worker drops and fences the partitions of these generations, whatever their numbers."""

    generations: list[int]


class DrainProgress(Message):
    """Repeated while the worker drains."""

    complete_keys: list[PartitionKey]  # Empty while it has an output that it could still hand over.


class HandoverProgress(Message):
    """Answers HandOverOutputs, and is repeated until is_complete."""

    job_key: int
    is_complete: bool


class Ping(Message):
    sent_at: float


class RestartSession(Message):
    """Has a frame of its own. The worker acts as if the connection had closed and opened again."""


class Hello(Message):
    """A worker's first message, and its answer to RestartSession."""

    name: str
    host: str
    slots: Annotated[int, Meta(ge=1)]
    memory_mb: int
    blob_address: str
    kernel_id: str = ""
    resources: dict[str, int] = {}


class Result(Struct, array_like=True, gc=False):
    execution: int
    attempt_id: int  # The tag, with hubs.
    hubs: bytes
    input_digest: bytes
    output: Output
    command: CommandRecord | None = None
    duration_s: float | None = None  # In its slots.


def list_replicas(results: Iterable[Result]) -> list[tuple[int, bytes]]:
    """Return the (task index, output digest) under which the worker holds each result that has files."""
    return [
        (each.attempt_id & TASK_MASK, compute_output_digest(each.output))
        for each in results
        if isinstance(each.output, FileSet)
    ]


class ErrorKind(IntEnum):
    """Why an execution has no output. partition/failures/retries.py says which kinds use a task's retries."""

    TASK_FAILED = 0  # Nonzero exit status, timeout or invalid output.
    OUT_OF_MEMORY = 1
    PERMANENT = 2  # A retry cannot help.
    INPUT_UNAVAILABLE = 3
    WORKER_FAULT = 4  # A full disk or another fault of the worker.
    OUT_OF_SPACE = 5  # The task filled a disk that has room without it.
    MOUNT_CHANGED = 6  # A mount is missing, or its fingerprint changed during the execution.
    BAD_IN_PLACE_FILE = 7  # A source is unreadable here, or has changed since the submission.
    TERMINATED = 8  # The command got a SIGTERM, SIGINT or SIGHUP that the worker did not send.
    SOURCE_UNAVAILABLE = 9  # A source has sent no byte for a while.


class Failure(Struct, array_like=True):
    execution: int
    attempt_id: int
    kind: ErrorKind
    message: str
    failed_sources: dict[int, list[str]]  # Input index -> the blob addresses that did not supply it.
    unreachable_sources: list[str] = []  # Those of the addresses that did not answer.
    command: CommandRecord | None = None
    is_inconclusive: bool = True  # False only for a data error: exit status 65 without a sign of a machine's fault.


class Report(Message):
    """What happened to one partition's executions since the previous report."""

    partition_key: PartitionKey
    delayed: list[int] = []  # Audits that left their slot. Their results follow after the audit delay.
    results: list[Result] = []
    failures: list[Failure] = []
    returned: list[int] = []
    started_count: int = 0
    ended_count: int = 0
    busy_s: float = 0  # Total time of the ended executions in their slots, without transfers.
    transferred_bytes: int = 0  # Size of the blobs that the worker has fetched for the partition.
    disk_usage: float = 0  # The share of its budget that the worker cannot evict.


class InventoryEntry(Struct, array_like=True, gc=False):
    """An execution that a worker has queued, runs, or has ended with a result."""

    execution: int
    attempt_id: int
    hubs: bytes
    role: int
    remote_attempts: list[int] | None
    input_digest: bytes
    age_s: float  # Since it started.
    cpus: int = 0  # 0 once it has left its slot.
    memory_mb: int = 0
    output: Output | None = None  # None until the result is due.
    command: CommandRecord | None = None
    duration_s: float | None = None


class Inventory(Message):
    """Everything that a worker has of one partition."""

    partition_key: PartitionKey
    epoch: int
    entries: list[InventoryEntry] = []
    replicas: list[tuple[int, bytes, bool]] = []  # (task index, output digest, whether every blob is present)
    revoked: list[int] = []  # Attempt ids of the job.
    started_count: int = 0  # Executions that ended while the partition had no connected owner.
    successes: list[tuple[int, bytes]] = []  # As in CommitBatch, for the results that the end of a run discarded.


class Replicated(Message):
    partition_key: PartitionKey
    replicas: list[tuple[int, bytes, bool]]  # As in Inventory, for each requested output. A failure leaves a hold too.


class ToolVersions(Message):
    job_key: int
    versions: dict[str, bytes]


LONG_RUNNING_S = 0.2


class Occupancy(Message):
    """The receiver's executions that have run on the worker for at least LONG_RUNNING_S, or hang in another phase."""

    elapsed_s: dict[int, float]
    blocked: list[int] = []  # Those that wait for the disk space of other executions.


class Contained(Message):
    """The worker no longer runs, and cannot start, an execution that a Revoke or Cancel named."""

    partition_key: PartitionKey
    root: int
    delay_s: float  # Since the verdict.
    tainted_start_count: int  # Matching executions that started after the verdict.


class EarlyOffer(Struct, array_like=True):
    key: int
    job_id: str
    role: int
    spec: bytes


class EarlyOffers(Message):
    """All of the worker's unclaimed early executions. Every scheduler gets it whenever they change."""

    offers: list[EarlyOffer]


class CachedJobs(Message):
    """The jobs that have blobs, executions or results on the worker. Answered by EndedJobs."""

    job_keys: list[int]


class Confinement(Message):
    """Follows Hello if the worker cannot run confined commands, and is sent whenever that changes."""

    error: str  # Empty if it can.


class Draining(Message):
    """The worker takes no more executions. It exits once they are reported and every partition is handed over."""


class Idle(Message):
    """Repeated by a worker with an idle timeout while it has no execution. May be answered by ExecutionsWaiting."""


class ExecutionsWaiting(Message):
    """The worker could run an execution that waits, for example for a second failure domain."""


class HandOverOutputs(Message):
    """A draining worker holds these outputs of a job that has no partition there. Ignored if the job runs."""

    job_key: int
    replicas: list[tuple[int, bytes]]  # Task index and output digest.


class TransferSpeeds(NamedTuple):
    """Of a worker's recent transfers of large blobs. Speeds are in bytes per second, and 0 if they are unknown."""

    receive_speed: float = 0.0
    send_speed: float = 0.0
    write_speed: float = 0.0
    loss_rate: float = 0.0  # Of the packets that it sends; the lower quartile over its peers.


class GenerationConflict(Message):
    """The worker has ignored a DefinePartition, because it has the partition from this greater generation."""

    generation: int


class Pong(Message):
    sent_at: float
    worker_time: float
    is_idle: bool  # It has reported every execution of the partitions that the scheduler owns.
    disk_usage: float = 0  # As in Report.
    speeds: TransferSpeeds | None = None
    has_disk_shortage: bool = False  # An execution has recently not fit. A refused allocation adds no usage.
    awaits_disk_share: bool = False  # An execution in a slot waits for disk space, which other workers may hold.


CacheMessage = (
    DropHolds
    | Replicate
    | Recheck
    | GetToolVersions
    | EndedJobs
    | DrainProgress
    | HandoverProgress
    | ExecutionsWaiting
    | ToWorkerTrees
    | SourceAdvice
)
ToWorker = (
    DefinePartition
    | ForgetPartition
    | DormantPartitions
    | Dispatch
    | Revoke
    | Cancel
    | Demands
    | Discard
    | CacheMessage
    | Ping
    | StartEarly
    | RenewEarly
    | EndedGenerations
)
FromWorker = (
    Hello
    | Report
    | Inventory
    | Replicated
    | ToolVersions
    | Occupancy
    | Grant
    | Contained
    | CachedJobs
    | Draining
    | Idle
    | HandOverOutputs
    | Confinement
    | Pong
    | EarlyOffers
    | GenerationConflict
    | FromWorkerTrees
    | FindSource
    | SourceReport
)
