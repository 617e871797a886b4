"""Messages between a scheduler and a worker. A frame is a list of messages, applied in order.

Execution ids and partition definitions belong to one connection. When it closes, both sides discard its executions.
"""

from enum import IntEnum
from typing import Annotated

from msgspec import Meta, Struct

from forerun.outputs import FileSet, Output

MAX_FRAME_BYTES = 1 << 30  # The widest join with the largest inline inputs fits.


class Message(Struct, array_like=True, tag=True, gc=False):
    """Base class: a message is an array that starts with its class name."""


class Execution(Struct, array_like=True, gc=False):
    attempt_id: int  # The tag, with hubs.
    hubs: bytes
    spec: bytes  # An encoded TaskSpec.
    inputs: list[bytes | int | FileSet]  # An int is a key of DefinePartition.shared_inputs.
    input_tasks: list[int] | None = None  # Set if an input is a FileSet.


class DefinePartition(Message):
    """Replaces what a partition's later dispatches refer to, so that it crosses the connection once.

    It also drops the partition's executions of earlier epochs, which a paused or cut-off owner cannot cancel.
    """

    partition_key: tuple[int, int]
    epoch: int
    settings: bytes  # Encoded JobSettings.
    shared_inputs: dict[int, bytes]


class ForgetPartition(Message):
    partition_key: tuple[int, int]


class Dispatch(Message):
    """Executions of one role. Their ids count up from first_execution."""

    partition_key: tuple[int, int]
    role: int
    first_execution: int
    executions: list[Execution]
    urgent: bool = False
    cpus: int = 1
    memory_mb: int = 0


class Cause(Struct, array_like=True, frozen=True, gc=False):
    """The origin of a rollback."""

    root: int  # Attempt id.
    verdict_at: float  # On the receiver's clock.
    broadcast: bool  # Every worker was sent a Revoke for root.


class Revoke(Message):
    """Drops every present and future execution of the job whose tag names cause.root. Answered by Contained."""

    partition_key: tuple[int, int]
    cause: Cause


class Cancel(Message):
    """Drops executions. Answered by Contained if cause is set."""

    executions: list[int]
    partition_key: tuple[int, int] = (0, 0)
    cause: Cause | None = None


class Recall(Message):
    """Asks for those of the executions that have not started. They come back in Report.returned."""

    executions: list[int]


class Release(Message):
    """Unpins the blobs of these tasks' outputs."""

    partition_key: tuple[int, int]
    tasks: list[int]


class EndedJobs(Message):
    job_keys: list[int]


class Ping(Message):
    sent_at: float


class Hello(Message):
    """A worker's first message."""

    name: str
    host: str
    slots: Annotated[int, Meta(ge=1)]
    memory_mb: int
    blob_address: str


class Result(Struct, array_like=True, gc=False):
    execution: int
    attempt_id: int  # The tag, with hubs.
    hubs: bytes
    input_digest: bytes
    output: Output


class ErrorKind(IntEnum):
    """Why an execution has no output. INPUT_UNAVAILABLE and WORKER_FAULT use none of the task's retries."""

    TASK_FAILED = 0  # Nonzero exit status, timeout or invalid output.
    OUT_OF_MEMORY = 1
    PERMANENT = 2  # A retry cannot help.
    INPUT_UNAVAILABLE = 3
    WORKER_FAULT = 4  # A full disk or another fault of the worker.
    OUT_OF_SPACE = 5  # The task filled a disk that has room without it.
    MOUNT_CHANGED = 6  # A mount is missing, or differs from its pinned fingerprint.
    BAD_IN_PLACE_FILE = 7  # An in-place file is unreadable here, or differs from its pinned digest.
    TERMINATED = 8  # The command got a SIGTERM, SIGINT or SIGHUP that the worker did not send.


class Failure(Struct, array_like=True):
    execution: int
    attempt_id: int
    kind: ErrorKind
    message: str
    failed_sources: dict[int, list[str]]  # Input index -> the blob addresses that did not supply it.


class Report(Message):
    """What happened to one partition's executions since the previous report."""

    partition_key: tuple[int, int]
    held: list[int] = []  # Audits that left their slot. Their results follow after the audit delay.
    results: list[Result] = []
    failures: list[Failure] = []
    returned: list[int] = []
    started_count: int = 0
    ended_count: int = 0
    busy_s: float = 0  # Total duration of the ended executions.


class Occupancy(Message):
    """The worker's long-running executions."""

    foreign_slots: int  # Slots that other schedulers' executions occupy.
    elapsed_s: dict[int, float]  # This scheduler's executions.


class Contained(Message):
    """The worker no longer runs, and cannot start, an execution that a Revoke or Cancel named."""

    partition_key: tuple[int, int]
    root: int
    delay_s: float  # Since the verdict.
    tainted_start_count: int  # Matching executions that started after the verdict.


class HeldJobs(Message):
    """The jobs that have blobs on the worker. Answered by EndedJobs."""

    job_keys: list[int]


class Draining(Message):
    """The worker takes no more executions and exits when it has reported its present ones."""


class Pong(Message):
    sent_at: float
    worker_time: float


ToWorker = DefinePartition | ForgetPartition | Dispatch | Revoke | Cancel | Recall | Release | EndedJobs | Ping
FromWorker = Hello | Report | Occupancy | Contained | HeldJobs | Draining | Pong
