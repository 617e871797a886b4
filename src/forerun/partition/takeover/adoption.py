"""Decides which attempts of earlier epochs a new owner continues (journal/adoption.md).

An execution does not name its local input attempts, because the log implies them: a rollback is logged whole before
any of its tasks runs again. An attempt that the log does not supersede therefore read the only attempts of its inputs
that the log does not supersede either. Remote input attempts are named. They are assumed live until their owner's
snapshot says otherwise, exactly as after that owner's own failover.
"""

from collections.abc import Iterable
from itertools import chain

from forerun.lineage.tags import TASK_BITS, TASK_MASK, get_attempt_epoch, make_attempt_id
from forerun.lineage.tasks import COMMITTED, RUNNING, WAITING, TaskTable
from forerun.messages.worker import AUDIT, Inventory, InventoryEntry
from forerun.outputs import combine_input_digests, compute_output_digest
from forerun.partition.failures.rollbacks import Rollbacks
from forerun.partition.state.attempts import CLOSED, Attempt, AttemptTable
from forerun.partition.state.outputs import OutputTable
from forerun.sink.records import CommitBatch


class Adoption:
    def __init__(
        self,
        batches: list[CommitBatch],
        tasks: TaskTable,
        attempts: AttemptTable,
        outputs: OutputTable,
        rollbacks: Rollbacks,
    ) -> None:
        # By vertex: an adopted attempt, and the input digest of its executions until the inputs are known.
        self.unchecked: dict[int, tuple[Attempt, bytes]] = {}
        self._tasks = tasks
        self._attempts = attempts
        self._outputs = outputs
        self._rollbacks = rollbacks
        start = max((index for index, batch in enumerate(batches) if batch.adoption_epoch), default=0)
        self._adoption_epoch = batches[start].adoption_epoch if batches else 0
        self._adopted_ids = set(batches[start].adopted if batches else ())
        self._superseded_ids = set(chain.from_iterable(batch.superseded for batch in batches[start:]))

    def adopt_attempts(self, inventories: list[Inventory], levels: list[int], now: float) -> list[Attempt]:
        """Open the adoptable attempts, without results. Call once, before anything is launched."""
        tasks, adopted = self._tasks, []
        candidates = self._collect_candidates(inventories)
        self._adopted_ids, self._superseded_ids = set(), set()
        remote_numbers: dict[int, int] = {}  # The latest attempt of each remote input that a candidate read.
        for vertex, entries in candidates.items():
            for remote_vertex, number in self._list_remote_attempts(vertex, entries[0]):
                remote_numbers[remote_vertex] = max(number, remote_numbers.get(remote_vertex, 0))
        for vertex in sorted(candidates, key=levels.__getitem__):
            first, *_ = entries = candidates[vertex]
            local_inputs = (each for each in tasks.get_inputs(vertex) if each < tasks.task_count)
            remote_attempts = self._list_remote_attempts(vertex, first)
            if (
                all(tasks.states[each] in (RUNNING, COMMITTED) for each in local_inputs)
                and all(remote_numbers[each] == number for each, number in remote_attempts)
                and _are_consistent(entries)
            ):
                for remote_vertex, number in remote_attempts:
                    tasks.adopt_attempt(remote_vertex, make_attempt_id(tasks.get_task(remote_vertex), number), b"")
                tasks.adopt_attempt(vertex, first.attempt_id, first.hubs)
                adopted += self._attempts.open_attempts([vertex], now - max([entry.age_s for entry in entries]))
                self.unchecked[vertex] = adopted[-1], first.input_digest
        return adopted

    def _collect_candidates(self, inventories: list[Inventory]) -> dict[int, list[InventoryEntry]]:
        """Return, by vertex, the executions of the latest attempt that nothing shows to be superseded."""
        tasks = self._tasks
        self._superseded_ids.update(*(inventory.revoked for inventory in inventories))
        candidates: dict[int, list[InventoryEntry]] = {}
        for entry in chain.from_iterable(inventory.entries for inventory in inventories):
            attempt_id = entry.attempt_id
            vertex = (attempt_id & TASK_MASK) - tasks.first_task
            is_open = entry.role <= AUDIT and 0 <= vertex < tasks.task_count and tasks.states[vertex] == WAITING
            if is_open and not self._is_superseded(attempt_id):
                known = candidates.get(vertex)
                if known is None or known[0].attempt_id >> TASK_BITS < attempt_id >> TASK_BITS:
                    candidates[vertex] = [entry]
                elif known[0].attempt_id == attempt_id:
                    known.append(entry)
        return candidates

    def _is_superseded(self, attempt_id: int) -> bool:
        if get_attempt_epoch(attempt_id) < self._adoption_epoch and attempt_id not in self._adopted_ids:
            return True
        return attempt_id in self._superseded_ids

    def _list_remote_attempts(self, vertex: int, entry: InventoryEntry) -> list[tuple[int, int]]:
        """Return (vertex, attempt number) for each remote input. A number that entry lacks is 0: never live."""
        remote_inputs = [each for each in self._tasks.get_inputs(vertex) if each >= self._tasks.task_count]
        return list(zip(remote_inputs, [*(entry.remote_attempts or ()), *[0] * len(remote_inputs)], strict=False))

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
            if attempt.phase == CLOSED:
                continue
            for each in tasks.get_inputs(vertex):
                if each not in digests:
                    value = self._outputs.get_output(each)
                    digests[each] = self._outputs.get_digest(each) if value is None else compute_output_digest(value)
            if combine_input_digests(map(digests.__getitem__, tasks.get_inputs(vertex))) != input_digest:
                self._rollbacks.supersede_attempt(attempt)


def _are_consistent(entries: list[InventoryEntry]) -> bool:
    first = entries[0]
    if any(
        (each.input_digest, each.remote_attempts) != (first.input_digest, first.remote_attempts) for each in entries
    ):
        return False
    return len({compute_output_digest(each.output) for each in entries if each.output is not None}) <= 1
