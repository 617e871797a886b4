"""Everything that the worker's state machine asks of the outside world."""

from collections.abc import Sequence
from typing import Protocol

from forerun.net.messages import CacheMessage, FromWorker, PartitionKey
from forerun.worker.execution import AcceptedExecution
from forerun.worker.request import ExecutionRequest


class WorkerEffects(Protocol):
    """No method blocks or calls back into WorkerSlots. Outcomes arrive later, through the method named."""

    def get_time(self) -> float: ...

    def send_to_scheduler(self, scheduler: str, messages: Sequence[FromWorker]) -> None: ...

    def burn_cpu(self, execution: AcceptedExecution) -> None:
        """Spend execution.cpu_s; then WorkerSlots.end_burn."""

    def run_request(self, execution: AcceptedExecution, request: ExecutionRequest) -> None:
        """Execute a task that involves files; then WorkerSlots.complete_execution or WorkerSlots.fail_execution."""

    def abort_execution(self, execution: AcceptedExecution) -> None:
        """Stop the burn_cpu or run_request of execution, if one is in progress."""

    def list_replicas(self, key: PartitionKey) -> list[tuple[int, bytes, bool]]:
        """Return Inventory.replicas."""

    def handle_cache_message(self, scheduler: str, message: CacheMessage) -> None:
        """Apply a message that concerns files. An answer goes through WorkerSlots.send_message."""
