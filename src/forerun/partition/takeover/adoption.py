"""Decides which attempts of earlier epochs a new owner continues (journal/adoption.md).

An execution does not name its local input attempts, because the log implies them: a rollback is logged whole before
any of its tasks runs again. An attempt that the log does not supersede therefore read the only attempts of its inputs
that the log does not supersede either. Remote input attempts are named. They are assumed live until their owner's
snapshot says otherwise, exactly as after that owner's own failover.

A *pending* attempt is one that only the log shows. It is adopted like the others and gets new executions, which
duplicate those of its absent workers.
"""

from collections.abc import Generator, Iterable, Iterator
from itertools import chain

import numpy as np

from forerun.lineage.tags import TASK_BITS, TASK_MASK, get_attempt_epoch, make_attempt_id
from forerun.lineage.tasks import COMMITTED, RUNNING, WAITING, TaskTable
from forerun.messages.worker import AUDIT, PRIMARY, Inventory, InventoryEntry
from forerun.outputs import combine_input_digests, compute_output_digest
from forerun.partition.failures.rollbacks import Rollbacks
from forerun.partition.interfaces import Instructions
from forerun.partition.state.attempts import CLOSED, Attempt, AttemptTable
from forerun.partition.state.outputs import BlobOutput, OutputTable
from forerun.partition.takeover.launches import LoggedLaunches
from forerun.partition.takeover.slices import split_slices
from forerun.sink.records import CommitBatch


class Adoption:
    def __init__(
        self,
        run: int,
        batches: list[CommitBatch],
        tasks: TaskTable,
        attempts: AttemptTable,
        outputs: OutputTable,
        rollbacks: Rollbacks,
        instructions: Instructions,
    ) -> None:
        # By vertex: an adopted attempt, and the input digest of its executions (if any) until the inputs are known.
        self.unchecked: dict[int, tuple[Attempt, bytes]] = {}
        self._tasks = tasks
        self._attempts = attempts
        self._outputs = outputs
        self._rollbacks = rollbacks
        self._instructions = instructions
        self._checked: list[Attempt] = []  # Until the executions that they lack are requested.
        start = max((index for index, batch in enumerate(batches) if batch.adoption_epoch), default=0)
        self._adoption_epoch = batches[start].adoption_epoch if batches else 0
        self._adopted_ids = set(batches[start].adopted if batches else ())
        self._superseded_ids = set(chain.from_iterable(batch.superseded for batch in batches[start:]))
        self._launches = LoggedLaunches(
            tasks, [batch.launches for batch in batches[start:] if batch.launches and batch.run == run]
        )

    def adopt_attempts(
        self, inventories: list[Inventory], levels: list[int], now: float
    ) -> Generator[None, None, tuple[list[Attempt], int]]:
        """Open the adoptable attempts, without results. Call once, before anything is launched.

        Returns them, and the number of their executions that have left their slot.
        """
        tasks, adopted, ended_count = self._tasks, [], 0
        candidates: dict[int, list[InventoryEntry]] = {}
        self._superseded_ids.update(*(inventory.revoked for inventory in inventories))
        remote_edges = np.flatnonzero(np.frombuffer(tasks.inputs, np.int32) >= tasks.task_count)
        remote_counts = np.diff(remote_edges.searchsorted(tasks.input_offsets)).tolist()  # By vertex.
        for entries in split_slices(list(chain.from_iterable(inventory.entries for inventory in inventories))):
            self._add_candidates(candidates, entries, remote_counts)
            yield
        yield from self._add_pending(candidates)
        self._adopted_ids, self._superseded_ids, self._launches = set(), set(), LoggedLaunches(tasks, [])
        remote_numbers: dict[int, int] = {}  # The latest attempt of each remote input that a candidate read.
        for vertices in split_slices([vertex for vertex, entries in candidates.items() if entries[0].remote_attempts]):
            for vertex in vertices:
                for remote_vertex, number in self._list_remote_attempts(vertex, candidates[vertex][0]):
                    remote_numbers[remote_vertex] = max(number, remote_numbers.get(remote_vertex, 0))
            yield
        for vertices in split_slices(sorted(candidates, key=levels.__getitem__)):
            for vertex in vertices:
                if attempt := self._adopt_attempt(vertex, entries := candidates.pop(vertex), remote_numbers, now):
                    adopted.append(attempt)
                    ended_count += sum([bool(entry.execution and not entry.cpus) for entry in entries])
            yield
        return adopted, ended_count

    def _adopt_attempt(
        self, vertex: int, entries: list[InventoryEntry], remote_numbers: dict[int, int], now: float
    ) -> Attempt | None:
        tasks, first = self._tasks, entries[0]
        for each in tasks.get_inputs(vertex):
            if each < tasks.task_count and not RUNNING <= tasks.states[each] <= COMMITTED:
                return None
        remote_attempts = self._list_remote_attempts(vertex, first) if first.remote_attempts else ()
        if (remote_attempts and not remote_numbers.items() >= set(remote_attempts)) or not _are_consistent(entries):
            return None
        for remote_vertex, number in remote_attempts:
            tasks.adopt_attempt(remote_vertex, make_attempt_id(tasks.get_task(remote_vertex), number), b"")
        tasks.adopt_attempt(vertex, first.attempt_id, first.hubs)
        (attempt,) = self._attempts.open_attempts([vertex], now - max([entry.age_s for entry in entries]))
        self.unchecked[vertex] = attempt, first.input_digest
        return attempt

    def _add_candidates(
        self, candidates: dict[int, list[InventoryEntry]], entries: list[InventoryEntry], remote_counts: list[int]
    ) -> None:
        """Keep, by vertex, the executions of the latest attempt that nothing shows to be superseded."""
        tasks = self._tasks
        for entry in entries:
            attempt_id = entry.attempt_id
            vertex = (attempt_id & TASK_MASK) - tasks.first_task
            is_open = entry.role <= AUDIT and 0 <= vertex < tasks.task_count and tasks.states[vertex] == WAITING
            # It may omit a remote input whose failure this owner does not know, or that was retried.
            is_open = is_open and len(entry.remote_attempts or ()) == remote_counts[vertex]
            if is_open and not self._is_superseded(attempt_id):
                known = candidates.get(vertex)
                if known is None or known[0].attempt_id >> TASK_BITS < attempt_id >> TASK_BITS:
                    candidates[vertex] = [entry]
                elif known[0].attempt_id == attempt_id:
                    known.append(entry)

    def _add_pending(self, candidates: dict[int, list[InventoryEntry]]) -> Iterator[None]:
        """Add a placeholder execution for each logged attempt that no inventory shows."""
        tasks, remote_numbers = self._tasks, self._launches.remote_numbers
        for hubs, attempt_ids in self._launches.iterate_attempts():
            for attempt_id in attempt_ids:
                vertex = (attempt_id & TASK_MASK) - tasks.first_task
                is_open = vertex not in candidates and tasks.states[vertex] == WAITING
                if is_open and not self._is_superseded(attempt_id):
                    numbers = [remote_numbers[tasks.get_task(each)] for each in self._list_remote_inputs(vertex)]
                    candidates[vertex] = [InventoryEntry(0, attempt_id, hubs, PRIMARY, numbers, b"", age_s=0)]
            yield

    def _is_superseded(self, attempt_id: int) -> bool:
        if get_attempt_epoch(attempt_id) < self._adoption_epoch and attempt_id not in self._adopted_ids:
            return True
        return attempt_id in self._superseded_ids

    def _list_remote_inputs(self, vertex: int) -> list[int]:
        return [each for each in self._tasks.get_inputs(vertex) if each >= self._tasks.task_count]

    def _list_remote_attempts(self, vertex: int, entry: InventoryEntry) -> list[tuple[int, int]]:
        """Return (vertex, attempt number) for each remote input."""
        return list(zip(self._list_remote_inputs(vertex), entry.remote_attempts or (), strict=True))

    def request_executions(self) -> None:
        """Request what the adopted attempts lack, as far as their inputs exist."""
        if self._checked:
            attempts, self._checked = self._checked, []
            for role in PRIMARY, AUDIT:
                self._instructions.request_executions(attempts, role)

    def check_late_execution(self, attempt: Attempt, entry: InventoryEntry, now: float) -> None:
        attempt.record_start(now - entry.age_s)
        unchecked, input_digest = self.unchecked.get(attempt.vertex, (None, b""))
        if unchecked is attempt and input_digest not in (b"", entry.input_digest):
            self._rollbacks.supersede_attempt(attempt)
        else:
            self.unchecked[attempt.vertex] = attempt, entry.input_digest
            self.check_inputs([attempt.vertex])

    def check_consumers(self, produced_vertices: list[int]) -> None:
        self.check_inputs(chain.from_iterable(map(self._tasks.get_consumers, produced_vertices)))

    def check_inputs(self, vertices: Iterable[int]) -> None:
        """Supersede the adopted attempts of vertices that read other outputs than the ones now accepted.

        That happens if an input's primary ran twice, and the previous owner accepted a different, corrupt result.
        """
        tasks = self._tasks
        digests: dict[int, bytes] = {}
        for vertex in vertices:
            if vertex not in self.unchecked or tasks.missing_counts[vertex]:
                continue
            attempt, input_digest = self.unchecked.pop(vertex)
            self._checked.append(attempt)
            if attempt.phase == CLOSED or not input_digest:
                continue
            for each in tasks.get_inputs(vertex):
                if each not in digests:
                    digests[each] = self._compute_digest(each)
            if combine_input_digests(map(digests.__getitem__, tasks.get_inputs(vertex))) != input_digest:
                self._rollbacks.supersede_attempt(attempt)

    def _compute_digest(self, vertex: int) -> bytes:
        if (value := self._outputs.values[vertex]) is None:
            return self._outputs.get_digest(vertex)
        return value.digest if isinstance(value, BlobOutput) else compute_output_digest(value)


def _are_consistent(entries: list[InventoryEntry]) -> bool:
    first = entries[0]
    for each in entries:
        if each.input_digest != first.input_digest or each.remote_attempts != first.remote_attempts:
            return False
    outputs = [each.output for each in entries if each.output is not None]
    return (
        not outputs or outputs.count(outputs[0]) == len(outputs) or len(set(map(compute_output_digest, outputs))) == 1
    )
