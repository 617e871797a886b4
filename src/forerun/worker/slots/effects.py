"""Everything that the worker's state machine asks of the outside world."""

from collections.abc import Sequence
from typing import Protocol

from forerun.messages.worker import CacheMessage, FromWorker, PartitionKey, TransferSpeeds
from forerun.outputs import FileSet
from forerun.worker.request import ExecutionRequest, ExecutionResult
from forerun.worker.slots.execution import AcceptedExecution


class WorkerEffects(Protocol):
    """No method blocks or calls back into WorkerSlots. Outcomes arrive later, through the method named."""

    def get_time(self) -> float: ...

    def send_to_scheduler(self, scheduler: str, messages: Sequence[FromWorker]) -> None: ...

    def burn_cpu(self, execution: AcceptedExecution) -> None:
        """Spend execution.cpu_s; then WorkerSlots.end_burn."""

    def prepare_request(self, execution: AcceptedExecution, request: ExecutionRequest) -> bool:
        """Fetch and stage a task's files. Return True if that is done, or else end_preparation or fail_execution."""

    def run_prepared(self, execution: AcceptedExecution) -> ExecutionResult | None:
        """Return the task's result, or else optionally release_slot, and complete_execution or fail_execution."""

    def abort_execution(self, execution: AcceptedExecution) -> bool:
        """Stop execution and discard what was prepared. Returns whether that is done; if not, end_abort follows."""

    def hold_output(self, key: PartitionKey, task: int, output: FileSet) -> None:
        """Add a hold to an output that is held under another key."""

    def list_replicas(self, key: PartitionKey) -> list[tuple[int, bytes, bool]]:
        """Return Inventory.replicas."""

    def get_transfer_speeds(self) -> TransferSpeeds | None: ...

    def get_disk_usage(self) -> float:
        """Return Report.disk_usage."""

    def has_disk_shortage(self) -> bool: ...

    def take_transferred_bytes(self, key: PartitionKey) -> int:
        """Return Report.transferred_bytes."""

    def handle_cache_message(self, scheduler: str, message: CacheMessage) -> None:
        """Apply a message that concerns files. An answer goes through WorkerSlots.send_message."""
