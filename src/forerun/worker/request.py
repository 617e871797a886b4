"""The contract between a worker's slots and the executor of tasks that read or write files."""

from collections.abc import Awaitable, Callable, Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import NamedTuple

from msgspec import Struct

from forerun.job.format.spec import JobSettings, TaskSpec
from forerun.messages.worker import ErrorKind, PartitionKey
from forerun.outputs import MAX_INLINE_BYTES, Output
from forerun.sandbox.protocol import SearchDirectory
from forerun.sandbox.root import Root
from forerun.sink.records import CommandRecord
from forerun.trees.versions import TreeId


class ExecutionError(Exception):
    """An execution ended without an output.

    input_indices lists the inputs that no source could supply. unreachable_sources lists the addresses, of workers
    and of stores, that refused the connection or did not answer. is_inconclusive is as in Failure.
    """

    def __init__(
        self,
        kind: ErrorKind,
        message: str,
        input_indices: list[int] | None = None,
        unreachable_sources: list[str] | None = None,
        *,
        is_inconclusive: bool = True,
    ) -> None:
        super().__init__(message)
        self.kind = kind
        self.input_indices = input_indices or []
        self.unreachable_sources = unreachable_sources or []
        self.is_inconclusive = is_inconclusive
        self.command: CommandRecord | None = None

    def set_report(self, message: str, command: CommandRecord | None) -> None:
        self.args, self.command = (message,), command


class Slot:
    """An execution's claim on the worker's cpus and memory. This base class grants it at once."""

    def set_blocked(self, is_blocked: bool) -> None:
        """Called by report_blocked."""

    @contextmanager
    def report_blocked(self) -> Iterator[None]:
        """Enclose a wait for the disk space of other executions, which may have to be preempted."""
        self.set_blocked(True)
        try:
            yield
        finally:
            self.set_blocked(False)

    def record_progress(self) -> None:
        """Call this, from any thread, when a download of an input begins and after each of its chunks."""

    def has_idle_slots(self) -> bool:
        """Return whether the worker has one."""
        return False

    def set_grant_callback(self, callback: Callable[[], None]) -> None:
        """callback may be called at the grant, before the next acquire returns. It must not block or raise."""

    async def acquire(self) -> None:
        """Call this once everything is prepared. Returns when the task may run; at once on a later call."""

    def release(self) -> None:
        """Call this once the task's last process has ended. The end of the execution implies it."""


# Adds the stubs for directories that a script searches to ExecutionRequest.root, and returns whether there are any.
AddStubs = Callable[[Sequence[SearchDirectory]], Awaitable[bool]]


class ExecutionRequest(Struct):
    """One execution. Its blobs stay held under (job_key, partition, task index, output digest) until dropped."""

    job_key: int
    partition: int
    task: int
    spec: TaskSpec
    settings: JobSettings
    inputs: list[Output]  # For a command, every input is a FileSet.
    input_tasks: list[int]  # Task index of each input; empty if no input is a FileSet.
    cpus: int
    memory_mb: int  # 0 means no limit.
    corruption: bytes | None  # If set, an injected fault alters the output with these unique bytes.
    slot: Slot = Slot()
    units: dict[str, list[int]] = {}  # The indices of its units of each counted resource.
    inline_bytes: int = MAX_INLINE_BYTES  # As in DispatchEntry.
    omits_all_inputs: bool = False
    is_audit: bool = False
    step: int = 0  # As in DispatchEntry.
    input_levels: list[int] = []  # As in DispatchEntry. A missing one is 0.
    shell_fds: list[int] = []  # If set, a shell with these fds 0 to 2 replaces the script. It outputs its exit status.
    submitted_at: float = 0  # JobRecord.input_time; 0 for an early execution.
    trees: dict[str, TreeId] = {}  # By name. For one that is missing, a command sees this host's own.
    programs: Sequence[str] = ()  # Once the command has ended: ProcessResult.programs and followed_links.
    directory_order: int = 0  # As in Launch, unless the task has the filter of that name.
    root: Root = Root()  # What a command sees of the host, beside its image.
    has_mounted_file: Callable[[bytes, int], bool] = lambda digest, size: False  # Blocks.
    add_stubs: AddStubs | None = None

    @property
    def partition_key(self) -> PartitionKey:
        return PartitionKey(self.job_key, self.partition)

    def set_root(self, root: Root, has_mounted_file: Callable[[bytes, int], bool], add_stubs: AddStubs) -> None:
        self.root, self.has_mounted_file, self.add_stubs = root, has_mounted_file, add_stubs

    def set_programs(self, programs: Sequence[str]) -> None:
        self.programs = programs


class ProducedOutput(NamedTuple):
    output: Output
    blob_paths: dict[bytes, Path]  # By digest, the files that are not inline. The executor moves or deletes them.
    command: CommandRecord | None = None


class ExecutionResult(Struct):
    output: Output
    input_digest: bytes  # combine_input_digests of what the execution really read.
    command: CommandRecord | None = None
