"""The records that the sink holds."""

from typing import Literal

from msgspec import Struct, field
from msgspec.structs import replace

from forerun.outputs import DIGEST_BYTES, SKIPPED_DIGEST, Output
from forerun.resources import Resources
from forerun.trees.versions import TreeDifference, TreeId

MAX_PIN_SET_SIZE = 90_000  # Of the pins that one submission takes over with reused results.

JobState = Literal["running", "succeeded", "failed", "cancelled"]
ActionKind = Literal["submit", "close", "cancel", "retry", "delete", "delete-files", "restore", "recover"]


class RollbackStats(Struct):
    """One partition's share of a rollback. Shares with equal root add up; containment_ms is their maximum."""

    root: int  # Attempt id of the superseded attempt that caused the rollback.
    invalidated_count: int = 0
    message_count: int = 0
    byte_count: int = 0
    tainted_start_count: int = 0
    containment_ms: float = 0
    unacknowledged_count: int = 0  # Revocations and cancellations without an answer. containment_ms omits them.


class Counters(Struct):
    """One partition's totals over all its epochs."""

    execution_count: int = 0
    attempt_count: int = 0
    audit_failure_count: int = 0
    invalidated_count: int = 0
    stale_result_count: int = 0
    recomputed_count: int = 0
    input_mismatch_count: int = 0  # Alarms of the pre-commit check of input digests.
    tag_size_counts: dict[int, int] = {}  # Encoded tag size in bytes -> number of outputs.
    rollbacks: list[RollbackStats] = []  # The largest few.
    adopted_count: int = 0
    transferred_bytes: int = 0
    command_count: int = 0  # Committed commands that have a CommandRecord.
    reused_count: int = 0  # Committed results that another job executed.
    unreproducible_steps: list[str] = []  # A task of each was verified although two domains computed other outputs.
    checkpointed_bytes: int = 0
    departure_count: int = 0  # Workers that have left, and have not returned with their outputs.
    peak_worker_count: int = 0
    revoked_count: int = 0  # Verified attempts that were rolled back, because a lost output was not reproduced.
    skipped_count: int = 0  # Of the committed tasks.
    cut_bytes: int = 0  # Of the unpublished outputs that were copied to a majority of stores.

    @property
    def turnover(self) -> float:
        return self.departure_count / max(self.peak_worker_count, 1)


class CommandRecord(Struct, array_like=True, frozen=True, gc=False):
    """What a worker observed of one execution of a command. The audit compares only source_digests."""

    duration_s: float
    cpu_s: float
    peak_memory_mb: float
    stdout: bytes  # The end of each stream. Empty if logs_digest is set.
    stderr: bytes
    tools: bytes  # The image's digest. Up to sandbox_version 3, otherwise the fingerprint of the host's programs.
    sandbox_version: int
    mount_stamps: tuple[bytes, ...] = ()  # Unused since sandbox_version 4.
    pin_sets: tuple[bytes, ...] = ()  # Only commit-batch 2 has this, for the ledger's large_files, and the next.
    file_checksums: tuple[tuple[bytes, bytes], ...] = ()
    tool_set: bytes = b""  # An encoded ToolSet.
    logs_digest: bytes = b""  # In a stored batch: the blob with both streams. See command_logs.py.
    logs_index: int = 0
    started_at: float = 0  # By the worker's clock. 0 if it is unknown, as in a reused result.
    is_unreplayable: bool = False  # Only release 2a12099 used this.
    source_digests: tuple[bytes, ...] = ()  # For each of CommandSpec.sources. Since commit-batch 8.
    gpu_driver: str = ""  # The version of the host's, for a command with a GPU.


Commands = dict[int, CommandRecord]
ToolSets = dict[bytes, list[int]]  # The keys of the Commands that have each tool_set.


def split_tool_sets(commands: Commands) -> tuple[Commands, ToolSets]:
    """Prepare commands for storage. The tasks of a step mostly have equal tool sets."""
    stored_commands = {key: replace(record, tool_set=b"") for key, record in commands.items()}
    tool_sets: ToolSets = {}
    for key, record in commands.items():
        if record.tool_set:
            tool_sets.setdefault(record.tool_set, []).append(key)
    return stored_commands, tool_sets


def join_tool_sets(commands: Commands, tool_sets: ToolSets) -> Commands:
    return commands | {key: replace(commands[key], tool_set=data) for data, keys in tool_sets.items() for key in keys}


class TreePin(Struct, array_like=True, frozen=True):
    """A tree as two donors in different failure domains had it. Primaries see the first, and audits the second."""

    ids: tuple[TreeId, TreeId]
    donors: tuple[str, str]  # Names of workers.
    difference: TreeDifference = TreeDifference()

    @property
    def versions(self) -> tuple[bytes, bytes]:
        return self.ids[0].version, self.ids[1].version

    @property
    def has_two_versions(self) -> bool:
        return len(set(self.versions)) > 1


class PinSet(Struct, frozen=True):
    pins: bytes | None  # See pack_pins. None if the backup of an earlier release has dropped them.


class TaskFailure(Struct, frozen=True):
    """The diagnosis of a task that exhausted its retries on verified inputs."""

    task: int  # Task index.
    attempt: int
    worker: str
    message: str
    # max_failed_inputs applies. The stored key "is_omissible" of older entries did not require exit status 65.
    is_omissible: bool = field(default=False, name="is_data_error")
    command: CommandRecord | None = None  # Of the last execution.


class Launches(Struct, array_like=True):
    """The attempts that were launched or adopted since the previous entry of a log, and are not committed yet."""

    attempt_ids: dict[bytes, list[int]]  # By the hubs in their tags.
    remote_ids: list[int]  # The attempts of their inputs from other partitions.


class CommitBatch(Struct):
    """One entry of a partition's log, stored as a blob. The columns are parallel; inputs precede consumers.

    Its rows are committed. Revocable rows are only in verified, and are written again when they commit.
    """

    run: int  # JobRecord.run when the batch was written. Failures of earlier runs no longer apply.
    committed_at: float = 0
    tasks: list[int] = []  # Task indices.
    attempts: list[int] = []
    digests: bytes = b""  # DIGEST_BYTES per task.
    input_digests: bytes = b""  # DIGEST_BYTES per task: what both executions read (combine_input_digests).
    workers: list[str] = []
    auditors: list[str] = []
    outputs: list[Output | None] = []  # Set if published, a FileSet, short, or still needed by a consumer.
    failures: list[TaskFailure] = []
    domains: dict[str, str] = {}  # Name in workers or auditors -> its failure domain. Empty in version 1.
    superseded: list[int] = []  # Attempt ids that can never commit, including those of earlier revocable rows.
    trees: dict[str, TreePin] = {}  # Those of the job's pins, by name, on which the commands of this batch ran.
    mount_fingerprints: dict[str, bytes] = {}  # Up to version 7, instead of trees. By the mount's path.
    # (task index, input digest) of a command's result that is not committed yet. No failure on those is omissible.
    successes: list[tuple[int, bytes]] = []
    adoption_epoch: int = 0  # If set, every attempt of an earlier epoch that adopted omits is superseded.
    adopted: list[int] = []  # Attempt ids.
    commands: dict[int, CommandRecord] = {}  # By task index: the primary execution of each command in tasks.
    reused_from: dict[str, list[int]] = {}  # Job id -> those of tasks that were executed and audited in that job.
    original_attempts: dict[int, int] = {}  # Reused task -> its attempt in that job, if it differs from attempts.
    stored: list[int] = []  # Committed, unpublished tasks whose blobs the stores now hold. Version 3 has none.
    freed: list[int] = []  # Tasks whose blobs the stores may delete, even if stored has them. Version 4 has none.
    unreproducible_steps: dict[int, tuple[int, int]] = {}  # Step index -> Step.explained_count and unexplained_count.
    omitted_inputs: dict[int, list[int]] = {}  # Task index in tasks -> the inputs that it ran without, in its order.
    # (task index, input): in this run, every attempt of the task omits input. The older key "omissions" is ignored.
    omissions: list[tuple[int, int]] = field(default_factory=list, name="data_error_omissions")
    step_costs: bytes = b""  # The partition's samples (costs/samples.py), unless they are those of an earlier entry.
    job_step_costs: bytes = b""  # Those of the whole job, in the entry that settles the partition.
    launches: Launches | None = None
    tool_sets: ToolSets = {}  # Of commands.
    verified: "CommitBatch | None" = None  # Revocable rows, with the fields that describe rows. See verified_rows.py.
    has_durable_cut: bool = False  # stored has each row whose blobs a later task may read. From version 8 on.

    def list_skipped_tasks(self) -> list[int]:
        tasks = enumerate(self.tasks if SKIPPED_DIGEST in self.digests else ())
        return [task for row, task in tasks if self.digests.startswith(SKIPPED_DIGEST, row * DIGEST_BYTES)]

    def list_executed_attempts(self) -> list[int]:
        """Return the number of each task's attempt in the job that executed it."""
        if not self.original_attempts:
            return self.attempts
        return [self.original_attempts.get(task, each) for task, each in zip(self.tasks, self.attempts, strict=True)]


class PartitionSummary(Struct):
    """A partition's totals as of its last log entry, written in the same transaction."""

    committed_count: int = 0
    failed_count: int = 0
    blocked_count: int = 0  # Tasks that descend from a failed task.
    settled: bool = False  # Every task is committed, failed or blocked, or else verified if any is of the last two.
    committed_at: float = 0
    counters: Counters = field(default_factory=Counters)
    omitting_entries: list[int] = []  # The log indices of the entries that have omitted_inputs.
    released_group_count: int = 0  # Of the groups that have no task in another partition.
    shared_groups: bytes = b""  # See partition/commit/groups.py.
    committed_tasks: bytes = b""  # A zlib-compressed bitmap by vertex, if it is small and the partition has failed.
    verified_count: int = 0  # Tasks with a revocable row.
    skipped_tasks: bytes = b""  # zlib-compressed <i4 task indices: one committed skip of each group that has any.


class SubmittedObjects(Struct, frozen=True, array_like=True):
    """The objects in the cluster's bucket that hold a job's submitted, reused or restored files."""

    owner: str  # Of those that its client uploaded.
    list_digest: bytes  # An object-list.


class Action(Struct, frozen=True):
    """A change that a user has made."""

    kind: ActionKind
    user: str
    time: float  # Of the store that received the request.
    job_id: str | None  # None for "recover".


class JobRecord(Struct, frozen=True):
    """A submitted job."""

    id: str
    key: int  # Identifies the job in messages: the revision that created it, so never reused.
    name: str
    manifest_digest: bytes
    content_digest: bytes
    task_count: int
    partition_count: int
    speculation: bool
    state: JobState
    run: int  # 1 at submission; each retry adds 1.
    submit_s: float
    submitted_at: float
    priority: int = 0  # A job with a higher priority gets free slots first.
    upload_key: bytes = b""  # Set if uploads began before the manifest's digest was known, or replaced a job.
    group_count: int | None = None  # None if the partitions do not count the released groups.
    group_names_digest: bytes = b""  # As in the manifest, which a search through all jobs need not read.
    client_time: float | None = None  # The submitting client's clock, shortly before submitted_at.
    objects: SubmittedObjects | None = None
    actions: tuple[Action, ...] = ()  # Oldest first. Only the stores set them.
    has_expired_files: bool = False  # The job keeps only its logs.
    limits: Resources = ()  # The header's. One scheduler owns all partitions of a job that has any.
    is_open: bool = False  # It takes appends, and ends only if it is cancelled.
    appends_digest: bytes = b""  # An AppendList. manifest_digest and content_digest remain the first submission's.
    append_count: int = 0
    continued_run_count: int = 0  # The retries of the running job that have kept its executions.
    # Of a job that was submitted as an open one: zlib-compressed, a uint16 for each group that is open or has tasks in
    # several partitions. It counts those partitions, plus OPEN_GROUP_BIT until an append has completed the group.
    shared_groups: bytes = b""
    # The run that the latest `retry --accept-changed-mounts` started, and partition_count at that time. Revocable rows
    # of earlier runs, and the reuse plans of those partitions, rest on deleted pins.
    repinned_run: int = 0
    repinned_partition_count: int = 0

    @property
    def submitter(self) -> str | None:
        """None for a job of a release that did not record it."""
        return next((action.user for action in self.actions if action.kind == "submit"), None)

    @property
    def is_final(self) -> bool:
        """Whether the job can never run again, and therefore needs no cuts or checkpoints."""
        return self.state == "succeeded" or self.has_expired_files

    @property
    def execution_run(self) -> int:
        """The run, as far as workers know it. They discard their executions when it changes."""
        return self.run - self.continued_run_count

    @property
    def may_grow(self) -> bool:
        """Whether the job has appends, or may get some."""
        return self.is_open or self.append_count > 0

    @property
    def input_time(self) -> float:
        """The time from which the inputs of commands are dated. One clock that is ahead cannot affect it."""
        return min(self.submitted_at, self.client_time or self.submitted_at)

    @property
    def bucket_key(self) -> bytes:
        """With id, this determines the job's buckets of blobs."""
        return self.upload_key or self.manifest_digest


class Ownership(Struct, frozen=True):
    """Who may append to a partition's log. Every claim adds 1 to epoch; the first claim has epoch 1."""

    scheduler: str | None = None  # None before the first claim and after a retry.
    incarnation: int = 0  # Random number that identifies one process of the scheduler.
    epoch: int = 0


class Assignment(Struct, frozen=True):
    """A running job and the ownership of each of its partitions."""

    job: JobRecord
    owners: list[Ownership]
    mount_fingerprints: dict[str, bytes] = {}  # The pins of an earlier release, by the mount's path.
    trees: dict[str, TreePin] = {}  # By name. A pin lasts until `retry --accept-changed-mounts` starts another run.


class Assignments(Struct, frozen=True):
    """Every running job at one revision."""

    revision: int
    jobs: list[Assignment]
    worker_records: dict[str, bytes] = {}  # Worker name -> what the schedulers stored with put_worker_record.
    resumable_keys: list[int] = []  # Keys of the newest failed or cancelled jobs, which retry can resume.
    generation: int = 0  # The revision of the stores' last cold start, which is a time in microseconds.


class Heartbeat(Struct, frozen=True):
    """A scheduler's liveness record. Used for failure detection only, never for safety."""

    incarnation: int
    sequence: int
    worker_count: int  # Workers that respond to this scheduler.


StoreState = Literal["unreachable", "waiting", "catching up", "no quorum", "faulty", "full", "ready"]
LOW_SPACE_FRACTION = 0.2
MISSING_DISKS_PREFIX = "missing-"  # Begins the name of a set-aside path for the disks that `recover` did without.


class DiskUsage(Struct, frozen=True):
    total_bytes: int = 0
    available_bytes: int = 0  # For further blobs: the free space and the caches, less the reserve.

    @property
    def is_low(self) -> bool:
        return self.available_bytes < LOW_SPACE_FRACTION * self.total_bytes


class StoreStatus(Struct, frozen=True):
    """One store's view of itself. Only a ready store acknowledges writes."""

    name: str
    address: str
    state: StoreState
    detail: str = ""  # What a store that is not ready waits for, or the damage that a ready one has repaired.
    is_leader: bool = False
    etcd_bytes: int = 0
    disk: DiskUsage = DiskUsage()
    set_aside_paths: list[str] = []  # On the store's machine: the copies that its history does not contain.
    bucket_problem: str = ""
    set_aside_locations: dict[str, str] = {}  # HOST:PATH, for those of set_aside_paths that stand for a copy elsewhere.
    is_repairing: bool = False  # It is catching up only with blobs that it may have missed, and serves meanwhile.

    @property
    def answers_requests(self) -> bool:
        """Whether it counts towards a majority. Unlike is_serving, this does not say that another store may stop."""
        return self.is_serving or self.is_repairing

    @property
    def is_serving(self) -> bool:
        """A full store serves every request that adds no blob."""
        return self.state in ("ready", "full")
