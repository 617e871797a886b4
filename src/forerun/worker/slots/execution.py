"""The executions that a worker has accepted."""

from collections.abc import Callable, Iterable
from hashlib import sha256
from math import inf
from operator import attrgetter
from typing import Any, TypeVar

from msgspec import Struct, structs

from forerun.job.format.spec import CommandSpec, SyntheticSpec, TaskSpec
from forerun.lineage.tags import TASK_BITS, TASK_MASK
from forerun.messages.worker import AUDIT, Dispatch, DispatchEntry, Failure, InventoryEntry, Result
from forerun.outputs import SKIPPED_OUTPUT, FileSet, Output, combine_input_digests, compute_output_digest
from forerun.sink.records import CommandRecord
from forerun.worker.cache.packs import MAX_PACKED_BLOB_BYTES, WRITE_DELAY_S
from forerun.worker.request import ExecutionError, ExecutionRequest
from forerun.worker.slots.partitions import WorkerPartition
from forerun.worker.slots.units import Units
from forerun.worker.synthetic.outputs import compute_output, corrupt_output, wrap_as_file

T = TypeVar("T")

# Selects executions by (partition, execution id, hubs).
Selector = Callable[[WorkerPartition, int, bytes], bool]

MAX_SMALL_INPUT_BYTES = 1 << 20

_get_size = attrgetter("size")


def is_small_task(spec: SyntheticSpec, inputs: list[Output]) -> bool:
    """A task that takes longer than WRITE_DELAY_S is not small: its output is written before it is reported."""
    if spec.output_bytes > MAX_PACKED_BLOB_BYTES or spec.sleep_ms + spec.cpu_ms > 1000 * WRITE_DELAY_S:
        return False
    input_bytes = 0
    for value in inputs:
        input_bytes += sum(map(_get_size, value.files)) if isinstance(value, FileSet) else len(value)
    return input_bytes <= MAX_SMALL_INPUT_BYTES


def select_read_items(entry: DispatchEntry, items: Iterable[T] | None) -> list[T]:
    """items is parallel to entry.inputs."""
    if not entry.unread_indices:
        return list(items or ())
    unread = set(entry.unread_indices)
    return [item for index, item in enumerate(items or ()) if index not in unread]


class AcceptedExecution(Struct, gc=False, eq=False):
    partition: WorkerPartition
    dispatch: Dispatch
    id: int
    entry: DispatchEntry
    spec: TaskSpec
    inputs: list[Output]  # Those of entry that it reads.
    is_inline: bool  # The ResultTable computes its output, a small hash or a skip. Otherwise the executor runs it.
    sleep_s: float
    cpu_s: float
    is_small: bool = False  # The SmallTaskRunner may run it.
    request: ExecutionRequest | None = None  # From its preparation on.
    started_at: float = 0
    ended_at: float = 0  # When it left its slot.
    is_dropped: bool = False
    outcome: Result | Failure | None = None
    queued_at: float = 0
    download_started_at: float = inf
    download_progressed_at: float = -inf

    @property
    def has_sources(self) -> bool:
        return isinstance(self.spec, CommandSpec) and bool(self.spec.sources)

    def matches(self, is_selected: Selector) -> bool:
        return is_selected(self.partition, self.id, self.entry.hubs)

    def estimate_remaining_s(self, now: float) -> float:
        """An execution that has no estimate, or has outlasted it, is expected to run for as long again."""
        elapsed_s, duration_s = now - (self.started_at or now), self.dispatch.duration_s
        return duration_s - elapsed_s if elapsed_s < duration_s < inf else elapsed_s

    def assume_identity(self, other: "AcceptedExecution") -> None:
        """Continue, and be reported, as other, which is the same work."""
        self.partition, self.dispatch, self.id, self.entry = other.partition, other.dispatch, other.id, other.entry
        if isinstance(outcome := self.outcome, Result):
            self.set_result(outcome.output, outcome.input_digest, outcome.command)
        elif outcome is not None:
            self.outcome = structs.replace(outcome, execution=self.id, attempt_id=self.entry.attempt_id)

    def draw_corruption(self) -> bytes | None:
        attempt_number = self.entry.attempt_id >> TASK_BITS if self.dispatch.role <= AUDIT else None
        return self.partition.injector.draw_corruption(self.spec, attempt_number, self.dispatch.role == AUDIT)

    def record_download_progress(self, now: float) -> None:
        self.download_started_at, self.download_progressed_at = min(self.download_started_at, now), now

    def mark_started(self, now: float) -> None:
        self.started_at = self.ended_at = now

    def mark_ended(self, now: float) -> None:
        self.ended_at = now

    def mark_dropped(self) -> None:
        self.is_dropped = True

    def end_burn(self) -> None:
        self.cpu_s = 0

    def set_result(self, output: Output, input_digest: bytes, command: CommandRecord | None = None) -> None:
        if isinstance(self.spec, SyntheticSpec) and self.spec.as_file and isinstance(output, bytes):
            output = output if self.entry.is_skipped else wrap_as_file(self.spec.id, output)
        if self.entry.unread_indices:
            input_digest = self._compute_input_digest()
        self.outcome = Result(self.id, self.entry.attempt_id, self.entry.hubs, input_digest, output, command)

    def set_failure(self, error: ExecutionError) -> None:
        entry_indices = select_read_items(self.entry, range(len(self.entry.inputs)))
        unavailable = ((entry_indices[index], self.inputs[index]) for index in error.input_indices)
        sources = {index: value.sources for index, value in unavailable if isinstance(value, FileSet)}
        self.outcome = Failure(
            self.id,
            self.entry.attempt_id,
            error.kind,
            str(error),
            sources,
            error.unreachable_sources,
            error.command,
            error.is_inconclusive,
        )

    def compute_inline_result(self) -> None:
        if self.entry.is_skipped:
            return self.set_result(SKIPPED_OUTPUT, self._compute_input_digest())
        assert isinstance(self.spec, SyntheticSpec)
        inputs: list[Any] = self.inputs
        output = compute_output(self.spec.id, inputs, self.spec.output_bytes)
        if corruption := self.draw_corruption():
            output = corrupt_output(output, corruption)
        self.set_result(output, combine_input_digests([sha256(value).digest() for value in inputs]))

    def create_request(self, units: Units) -> ExecutionRequest:
        self.request = ExecutionRequest(
            *self.dispatch.partition_key,
            task=self.entry.attempt_id & TASK_MASK,
            spec=self.spec,
            settings=self.partition.injector.settings,
            inputs=self.inputs,
            input_tasks=select_read_items(self.entry, self.entry.input_tasks),
            omits_all_inputs=self.entry.input_tasks is not None and not self.inputs,
            is_audit=self.dispatch.role == AUDIT,
            step=self.entry.step,
            units=units,
            cpus=self.dispatch.cpus,
            memory_mb=self.dispatch.memory_mb,
            corruption=self.draw_corruption(),
            inline_bytes=self.entry.inline_bytes,
            input_levels=select_read_items(self.entry, self.entry.input_levels),
            submitted_at=self.partition.definition.submitted_at,
            trees={
                name: pair[self.dispatch.role == AUDIT].id for name, pair in self.partition.definition.trees.items()
            },
        )
        return self.request

    def list_input_replicas(self) -> list[tuple[int, bytes]]:
        """Return the (task index, output digest) that the execution holds when it is prepared."""
        inputs = zip(self.entry.input_tasks or (), self.entry.inputs, strict=False)
        return [(task, compute_output_digest(value)) for task, value in inputs if isinstance(value, FileSet)]

    def _compute_input_digest(self) -> bytes:
        inputs: list[Any] = self.entry.inputs
        unread = set(self.entry.unread_indices or ())
        return combine_input_digests(
            value if index in unread else compute_output_digest(value) for index, value in enumerate(inputs)
        )

    def build_inventory_entry(self, now: float) -> InventoryEntry:
        return InventoryEntry(
            execution=self.id,
            attempt_id=self.entry.attempt_id,
            hubs=self.entry.hubs,
            role=self.dispatch.role,
            remote_attempts=self.entry.remote_attempts,
            input_digest=self._compute_input_digest(),
            age_s=now - self.started_at if self.started_at else 0,
            cpus=self.dispatch.cpus,
            memory_mb=self.dispatch.memory_mb,
        )
