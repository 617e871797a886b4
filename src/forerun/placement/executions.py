"""Every execution that this scheduler awaits. An id is unique across connections and owners.

| From              | To       | Method                   | When                                            |
| (new)             | waiting  | request_executions       | An attempt needs it                             |
| waiting           | assigned | assign_executions        | A worker has capacity                           |
| (inventory)       | assigned | attach_execution         | A worker has it from an earlier owner           |
| assigned          | delayed  | delay_executions         | An audit has left its slot; its result follows  |
| assigned, delayed | the same | duplicate_execution      | It is *suspect*: a duplicate waits or runs      |
| assigned, delayed | (gone)   | end_executions           | Its outcome arrives, or a duplicate has a result |
| assigned, delayed | waiting  | reissue_executions       | The worker has returned or lost it              |
| assigned          | waiting  | restart_execution        | It hangs, and no duplicate has got a slot       |
| Any               | (gone)   | withdraw_executions      | Its attempt is superseded                       |
"""

from collections.abc import Iterable, Iterator

from msgspec import Struct

from forerun.messages.worker import (
    AUDIT,
    PRIMARY,
    Cancel,
    Dispatch,
    Failure,
    InventoryEntry,
    PartitionKey,
    Result,
)
from forerun.partition.failures.retries import Site
from forerun.partition.state.attempts import PHASE_BITS, Attempt
from forerun.placement.loads import WorkerLoad
from forerun.placement.outbox import WorkerOutbox
from forerun.placement.waiting import SubqueueKey, WaitingQueue

# Each scheduler process counts up from a random id below this, so that ranges do not overlap.
FIRST_EXECUTION_LIMIT = 1 << 59


class Execution(Struct, gc=False, eq=False):
    id: int
    attempt: Attempt
    role: int
    site: Site
    cpus: int  # 0 once it is delayed.
    changed_at: float  # When it was assigned or delayed.
    original: "Execution | None" = None  # The execution that this one duplicates.
    is_suspect: bool = False


class ExecutionTable:
    def __init__(self, incarnation: int, outbox: WorkerOutbox) -> None:
        self.waiting = WaitingQueue()
        self.by_worker: dict[str, dict[int, Execution]] = {}
        self._outbox = outbox
        # The latest assigned execution of each attempt: [True] for its audit, [False] for any other role.
        self._latest: tuple[dict[Attempt, Execution], ...] = ({}, {})
        self._unconfirmed: dict[str, set[int]] = {}  # Worker -> ids from earlier connections that no inventory covers.
        self.next_id = incarnation % FIRST_EXECUTION_LIMIT + 1
        self.attached_count = 0

    def is_busy(self, worker: str) -> bool:
        return bool(self.by_worker.get(worker))

    def count_primaries(self) -> int:
        """Count the attempts that have an assigned execution other than an audit."""
        return len(self._latest[False])

    def list_running(self, worker: str) -> list[Execution]:
        """Return the worker's executions that occupy a slot or are queued for one."""
        return [execution for execution in self.by_worker.get(worker, {}).values() if execution.cpus]

    def find_latest(self, attempt: Attempt, role: int) -> Execution | None:
        return self._latest[role == AUDIT].get(attempt)

    def find_site(self, attempt: Attempt, is_audit: bool) -> Site | None:
        """Return where the attempt's audit, or else its primary, has run or runs."""
        site = attempt.auditor if is_audit else attempt.worker
        if site is None and (execution := self._latest[is_audit].get(attempt)):
            return execution.site
        return site

    def get_excluded_domain(self, attempt: Attempt, role: int) -> str:
        site = self.find_site(attempt, role != AUDIT)
        if site is None and attempt.held_error_sites:
            site = attempt.held_error_sites.get(PRIMARY if role == AUDIT else AUDIT)
        return site.domain if site else attempt.excluded_domain

    # Waiting and assignment

    def request_executions(self, attempts: Iterable[Attempt], role: int) -> None:
        for attempt in attempts:
            latest = self.find_latest(attempt, role)
            if attempt.awaits_result(role) and (latest is None or latest.is_suspect):
                self.waiting.add_executions([attempt], role, self.get_excluded_domain(attempt, role))

    def select_current(self, key: SubqueueKey, attempts: list[Attempt]) -> list[Attempt]:
        """Of attempts from a waiting subqueue, drop the obsolete ones, and queue anew those whose partner has moved."""
        is_audit, phase_bit, excluded_domain = key.role == AUDIT, PHASE_BITS[key.role], key.excluded_domain
        own, partners = self._latest[is_audit], self._latest[not is_audit]
        current = []
        for attempt in dict.fromkeys(attempts):
            if attempt.phase & phase_bit and (attempt not in own or own[attempt].is_suspect):
                site = attempt.worker if is_audit else attempt.auditor
                if site is None and attempt in partners:
                    site = partners[attempt].site
                if held := attempt.held_error_sites:
                    if key.role in held:
                        continue
                    site = site or next(iter(held.values()))
                if site is None or site.domain == excluded_domain:
                    current.append(attempt)
                else:
                    self.request_executions([attempt], key.role)
        return current

    def assign_executions(self, load: WorkerLoad, attempts: list[Attempt], dispatch: Dispatch, now: float) -> None:
        """dispatch.first_execution must be next_id."""
        role, cpus = dispatch.role, dispatch.cpus
        site, latest = load.worker.site, self._latest[role == AUDIT]
        assigned = self.by_worker.setdefault(site.worker, {})
        for execution_id, attempt in enumerate(attempts, self.next_id):
            assigned[execution_id] = latest[attempt] = Execution(
                execution_id, attempt, role, site, cpus, now, latest.get(attempt)
            )
        self.next_id += len(attempts)

    def attach_execution(self, load: WorkerLoad, attempt: Attempt, entry: InventoryEntry, now: float) -> None:
        site, latest = load.worker.site, self._latest[entry.role == AUDIT]
        self.attached_count += 1
        changed_at = now - entry.age_s if entry.cpus else now
        self.by_worker.setdefault(site.worker, {})[entry.execution] = latest[attempt] = Execution(
            entry.execution, attempt, entry.role, site, entry.cpus, changed_at, latest.get(attempt)
        )
        if latest[attempt].original:
            self._cancel_younger_duplicates(latest[attempt], entry.age_s, now)

    # Reports

    def delay_executions(self, worker: str, execution_ids: list[int], now: float) -> list[Execution]:
        executions = list(filter(None, map(self.by_worker.get(worker, {}).get, execution_ids)))
        for execution in executions:
            execution.cpus, execution.changed_at = 0, now
        return executions

    def end_executions(
        self, worker: str, key: PartitionKey, outcomes: list[Result] | list[Failure]
    ) -> list[Execution | None]:
        """Remove and return the execution of each outcome, or None if it is superseded.

        Every result, verdict and error passes this check. An execution is withdrawn when its attempt is superseded,
        its partition's epoch ends, or a duplicate has a result.
        """
        assigned, (others, audits) = self.by_worker.get(worker, {}), self._latest
        ended: list[Execution | None] = []
        for outcome in outcomes:
            execution = assigned.get(outcome.execution)
            if (
                execution is None
                or (attempt := execution.attempt).id != outcome.attempt_id
                or attempt.partition_key != key
            ):
                ended.append(None)
                continue
            ended.append(execution)
            same_role = audits if execution.role == AUDIT else others
            if execution.original is None and same_role[attempt] is execution:
                del assigned[execution.id], same_role[attempt]
            else:
                self._remove_execution(execution)
                if isinstance(outcome, Result):
                    self._cancel_executions(list(iterate_duplicates(same_role.get(attempt))))
        return ended

    def reissue_executions(self, worker: str, execution_ids: Iterable[int]) -> None:
        for execution in filter(None, map(self.by_worker.get(worker, {}).get, execution_ids)):
            self._remove_execution(execution)
            self.request_executions([execution.attempt], execution.role)

    def withdraw_executions(self, attempts: list[Attempt]) -> dict[str, list[Execution]]:
        """Forget the executions of attempts. Returns, by worker, those that may still occupy a slot."""
        running: dict[str, list[Execution]] = {}
        for latest in self._latest:
            for attempt in attempts:
                execution = latest.pop(attempt, None)
                while execution is not None:
                    del self.by_worker[execution.site.worker][execution.id]
                    if execution.cpus:
                        running.setdefault(execution.site.worker, []).append(execution)
                    execution = execution.original
        return running

    def drop_partition(self, key: PartitionKey) -> None:
        """Forget a partition's executions without stopping them."""
        self.withdraw_executions([each for latest in self._latest for each in latest if each.partition_key == key])
        self.waiting.drop_partition(key)

    # Absent workers

    def duplicate_execution(self, execution: Execution) -> None:
        execution.is_suspect = True
        self.request_executions([execution.attempt], execution.role)

    def restart_execution(self, execution: Execution) -> None:
        self._cancel_executions([execution])
        self.request_executions([execution.attempt], execution.role)

    def duplicate_all(self, worker: str) -> None:
        for execution in self.by_worker.get(worker, {}).values():
            if not execution.is_suspect:
                self.duplicate_execution(execution)

    def mark_unconfirmed(self, worker: str) -> None:
        """The worker's connection has closed, so a dispatch or a report may be lost."""
        self._unconfirmed[worker] = set(self.by_worker.get(worker, ()))

    def confirm_executions(self, worker: str, key: PartitionKey, entries: list[InventoryEntry], now: float) -> None:
        """Reissue the partition's executions from earlier connections that the inventory lacks, and trust the rest."""
        assigned, listed = self.by_worker.get(worker, {}), {entry.execution: entry for entry in entries}
        unconfirmed = self._unconfirmed.get(worker, set())
        unconfirmed.intersection_update(assigned)
        ids = [each for each in assigned if each in unconfirmed and assigned[each].attempt.partition_key == key]
        unconfirmed.difference_update(ids)
        self.reissue_executions(worker, [each for each in ids if each not in listed])
        self.delay_executions(worker, [each for each in ids if each in listed and not listed[each].cpus], now)
        for entry in filter(None, map(listed.get, ids)):
            if entry.execution in assigned:
                self._trust_execution(assigned[entry.execution], entry.age_s, now)

    def list_unreported(self, worker: str, idle_at: float) -> list[Execution]:
        """Return what the worker had before it was idle. A damaged report of it has named another execution."""
        unconfirmed = self._unconfirmed.get(worker, ())
        earlier = [each for each in self.by_worker.get(worker, {}).values() if each.changed_at < idle_at]
        return [each for each in earlier if each.id not in unconfirmed]

    def trust_all(self, worker: str, absent_since: float, now: float) -> None:
        """The worker responds again on the same connection. It may have been paused, or only cut off."""
        assigned = self.by_worker.get(worker, {})
        for execution in list(assigned.values()):
            if execution.id in assigned:
                self._trust_execution(execution, absent_since - execution.changed_at, now)

    def _trust_execution(self, execution: Execution, progress_s: float, now: float) -> None:
        if execution.is_suspect:
            execution.is_suspect = False
            self._cancel_younger_duplicates(execution, progress_s, now)

    def _cancel_younger_duplicates(self, execution: Execution, progress_s: float, now: float) -> None:
        """Cancel the duplicates that have run for less than progress_s. The others may still finish first."""
        duplicates = iterate_duplicates(self.find_latest(execution.attempt, execution.role))
        running = [each for each in duplicates if each is not execution and each.cpus]
        self._cancel_executions([each for each in running if now - each.changed_at < progress_s or not execution.cpus])

    def compact_tables(self) -> None:
        """Free the tables of the workers without executions. A dict does not shrink when keys are deleted."""
        for assigned in self.by_worker.values():
            if not assigned:
                assigned.clear()

    def remove_worker(self, worker: str) -> None:
        self.reissue_executions(worker, list(self.by_worker.get(worker, ())))
        self.by_worker.pop(worker, None)
        self._unconfirmed.pop(worker, None)

    def _cancel_executions(self, executions: list[Execution]) -> None:
        for execution in executions:
            self._remove_execution(execution)
            self._outbox.queue_message(execution.site.worker, Cancel([execution.id]))

    def _remove_execution(self, execution: Execution) -> None:
        latest = self._latest[execution.role == AUDIT]
        for duplicate in list(iterate_duplicates(latest.pop(execution.attempt)))[::-1]:
            if duplicate is not execution:
                duplicate.original = latest.get(execution.attempt)
                latest[execution.attempt] = duplicate
        del self.by_worker[execution.site.worker][execution.id]


def iterate_duplicates(latest: Execution | None) -> Iterator[Execution]:
    while latest is not None:
        yield latest
        latest = latest.original
