"""Early executions: those of source tasks, started before their job exists (journal/early-start.md).

An early execution has no owner, so its outcome stays on this worker. A Dispatch of the identical execution *claims*
it, and from then on it is that Dispatch's execution.

| From      | To        | Method           | When                                   |
| (new)     | unclaimed | add_execution    | A scheduler sends StartEarly           |
| unclaimed | claimed   | claim_execution  | An identical Dispatch names its key    |
| unclaimed | (gone)    | take_expired     | Its lease ends, or its claim differs   |
| claimed   | (gone)    | end_execution    | It has ended. The ResultTable gets it. |
| claimed   | (gone)    | remove_execution | It is dropped from the queue           |
"""

from dataclasses import dataclass
from itertools import count
from math import inf

from msgspec.structs import replace

from forerun.lineage.tags import TASK_BITS, TASK_MASK, make_attempt_id
from forerun.messages.early_start import LEASE_S
from forerun.messages.worker import (
    DefinePartition,
    Dispatch,
    DispatchEntry,
    EarlyOffer,
    EarlyOffers,
    EndedJobs,
    PartitionKey,
    Result,
    StartEarly,
)
from forerun.outputs import FileSet
from forerun.worker.slots.effects import WorkerEffects
from forerun.worker.slots.execution import AcceptedExecution
from forerun.worker.slots.results import ResultTable


@dataclass
class _Entry:
    execution: AcceptedExecution
    job_id: str
    expires_at: float  # Infinite once it is claimed.
    has_ended: bool = False


class EarlyExecutions:
    """Each has a negative key, which serves as the job key of its holds. Schedulers consider such a job ended."""

    def __init__(self, effects: WorkerEffects, results: ResultTable) -> None:
        self.check_at = inf  # When take_expired is due. The schedulers then get the offers.
        self._effects = effects
        self._results = results
        self._entries: dict[int, _Entry] = {}
        self._keys = count(-1, -1)

    def build_messages(self, start: StartEarly) -> tuple[DefinePartition, Dispatch]:
        """Return what a scheduler would send for the task's first attempt, under a new key."""
        key, task = PartitionKey(next(self._keys), 0), start.task
        entry = DispatchEntry(make_attempt_id(0, 1), b"", task.spec, [])
        dispatch = Dispatch(key, start.role, 0, [entry], False, task.cpus, task.memory_mb, key.job_key)
        return DefinePartition(key, 1, 1, start.settings, {}), dispatch

    def add_execution(self, execution: AcceptedExecution, job_id: str) -> None:
        self._entries[execution.dispatch.early_key] = _Entry(execution, job_id, self._effects.get_time() + LEASE_S)
        self.check_at = -inf

    def renew_leases(self, job_id: str) -> None:
        for entry in self._entries.values():
            if entry.job_id == job_id:
                entry.expires_at = max(entry.expires_at, self._effects.get_time() + LEASE_S)
                self.check_at = -inf  # The schedulers keep an offer for LEASE_S.

    def claim_execution(self, dispatched: AcceptedExecution) -> bool:
        """Give dispatched's identity to the early execution that it names. Returns False if it must run itself."""
        entry = self._entries.get(dispatched.dispatch.early_key)
        if entry is None or entry.expires_at == inf:
            return False
        if _describe_work(entry.execution) != _describe_work(dispatched):
            entry.expires_at = self.check_at = -inf
            return False
        entry.expires_at, self.check_at = inf, -inf
        entry.execution.assume_identity(dispatched)
        if entry.has_ended:
            self.end_execution(entry.execution)
        return True

    def end_execution(self, execution: AcceptedExecution) -> None:
        """Replaces ResultTable.add_ended for an execution whose Dispatch has an early_key."""
        key = execution.dispatch.early_key
        if entry := self._find_entry(execution):
            entry.has_ended = True
            if entry.expires_at < inf:
                return
            if isinstance(execution.outcome, Result) and isinstance(output := execution.outcome.output, FileSet):
                self._effects.hold_output(execution.partition.key, execution.entry.attempt_id & TASK_MASK, output)
            self._remove_entry(key)
        if execution.partition.key.job_key != key:  # Otherwise it has expired.
            self._results.add_ended(execution, queued_count=0)

    def remove_execution(self, execution: AcceptedExecution) -> None:
        """Forget an execution that was dropped before it started."""
        if self._find_entry(execution):
            self._remove_entry(execution.dispatch.early_key)

    def take_expired(self, now: float) -> set[int]:
        """Return the keys whose leases have ended. The caller drops their executions."""
        expired = {key for key, entry in self._entries.items() if entry.expires_at <= now}
        for key in expired:
            self._remove_entry(key)
        self.check_at = min([entry.expires_at for entry in self._entries.values()], default=inf)
        return expired

    def build_offers(self) -> EarlyOffers:
        return EarlyOffers(
            [
                EarlyOffer(key, entry.job_id, entry.execution.dispatch.role, entry.execution.entry.spec)
                for key, entry in self._entries.items()
                if entry.expires_at < inf
            ]
        )

    def exclude_live_keys(self, message: EndedJobs) -> EndedJobs:
        return replace(message, job_keys=[key for key in message.job_keys if key not in self._entries])

    def _find_entry(self, execution: AcceptedExecution) -> _Entry | None:
        entry = self._entries.get(execution.dispatch.early_key)
        return entry if entry and entry.execution is execution else None

    def _remove_entry(self, key: int) -> None:
        del self._entries[key]
        self._effects.handle_cache_message("", EndedJobs([key]))


def _describe_work(execution: AcceptedExecution) -> tuple[object, ...]:
    """Return everything that an execution's outcome can depend on."""
    dispatch, entry, definition = execution.dispatch, execution.entry, execution.partition.definition
    request = dispatch.role, dispatch.cpus, dispatch.memory_mb, entry.attempt_id >> TASK_BITS, entry.spec, entry.inputs
    return *request, entry.inline_bytes, definition.settings
