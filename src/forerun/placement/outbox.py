"""The messages that wait for the next frame to each connected worker."""

from collections.abc import Callable, Sequence
from itertools import groupby
from operator import attrgetter

from msgspec.structs import replace

from forerun.messages.worker import DefinePartition, Discard, ForgetPartition, PartitionKey, ToWorker
from forerun.partition.state.attempts import Attempt

_RESULT_FIELDS = (
    (attrgetter("worker"), attrgetter("primary_execution")),
    (attrgetter("auditor"), attrgetter("audit_execution")),
)


class WorkerOutbox:
    """A message to a worker without a connection is dropped. The inventories of its next connection make up for it."""

    def __init__(self, send_frame: Callable[[str, Sequence[ToWorker]], int]) -> None:
        self._send_frame = send_frame
        self._revision = 0
        self._messages: dict[str, list[ToWorker]] = {}
        self._definitions: dict[str, dict[PartitionKey, DefinePartition]] = {}  # The latest sent on each connection.
        # These two never cause a frame of their own.
        self._discards: dict[str, list[int]] = {}
        self._deferred: dict[str, list[ToWorker]] = {}

    def set_revision(self, revision: int) -> None:
        """From now on, only runs that have not ended at this Assignments.revision are defined."""
        self._revision = revision

    def open_connection(self, worker: str) -> None:
        self._definitions[worker], self._discards[worker] = {}, []

    def close_connection(self, worker: str) -> None:
        del self._definitions[worker], self._discards[worker]
        self._messages.pop(worker, None)
        self._deferred.pop(worker, None)

    def queue_message(self, worker: str, message: ToWorker) -> None:
        if worker in self._messages:
            self._messages[worker].append(message)
        elif worker in self._definitions:
            self._messages[worker] = [*self._deferred.pop(worker, ()), message]

    def prepend_message(self, worker: str, message: ToWorker) -> None:
        """Put message first in the next frame to a connected worker."""
        self._messages.setdefault(worker, []).insert(0, message)

    def defer_message(self, worker: str, message: ToWorker) -> None:
        """Send message, in order, with the next frame that something else causes. A ping does within 5 s."""
        if worker in self._messages:
            self._messages[worker].append(message)
        elif worker in self._definitions:
            self._deferred.setdefault(worker, []).append(message)

    def send_at_once(self, worker: str, message: ToWorker) -> int:
        """Send message ahead of the queued ones. Returns the size of the frame."""
        return self._send_frame(worker, [message])

    def define_partition(self, worker: str, definition: DefinePartition) -> None:
        """Queue definition unless it is the latest that the connection has."""
        if self._definitions[worker].get(definition.partition_key) is not definition:
            self._definitions[worker][definition.partition_key] = definition
            self.queue_message(worker, replace(definition, revision=self._revision))

    def forget_partition(self, key: PartitionKey, has_ended: bool) -> None:
        for worker, definitions in self._definitions.items():
            if definitions.pop(key, None):
                self.queue_message(worker, ForgetPartition(key, has_ended))

    def discard_executions(self, worker: str, executions: list[int]) -> None:
        self._discards[worker] += executions

    def discard_results(self, attempts: list[Attempt]) -> None:
        for get_site, get_execution in _RESULT_FIELDS:
            for site, run in groupby(attempts, get_site):
                if site is not None and site.worker in self._discards:
                    self._discards[site.worker] += map(get_execution, run)

    def flush_messages(self) -> None:
        for worker, messages in self._messages.items():
            if discards := self._discards[worker]:
                messages.append(Discard(discards))
                self._discards[worker] = []
            self._send_frame(worker, messages)
        self._messages.clear()
