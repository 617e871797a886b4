"""The executions that wait for a slot, and the order in which they are prepared and started."""

from bisect import bisect_right
from collections import deque
from collections.abc import Iterator
from itertools import islice
from math import inf

from forerun.worker.slots.execution import AcceptedExecution, Selector

# A prepared execution holds files and a sandbox. These limits are in addition to one execution for each slot.
EXTRA_PREPARED_COUNT = 3
EXTRA_PREPARING_COUNT = 7
SMALL_EXECUTIONS_PER_UNIT = 32  # This many small executions count as one, so that their inputs travel in batches.
MAX_BACKFILL_DEPTH = 64


def get_level(execution: AcceptedExecution) -> tuple[int, bool]:
    """Return the key by which the queue is sorted."""
    return -execution.dispatch.priority, not execution.dispatch.urgent


class ExecutionQueue:
    """An execution is unprepared, then preparing, then prepared. An inline one is prepared from the start.

    Preparation begins in queue order, and the first prepared execution starts next. So an execution is overtaken only
    until it is prepared. *Readers*, the executions with sources, have their own limit on preparations, so that a slow
    source does not delay the others.
    """

    def __init__(self, slots: int) -> None:
        self.executions: deque[AcceptedExecution] = deque()
        self._slots = slots
        self.unprepared: set[AcceptedExecution] = set()
        self._preparing: dict[AcceptedExecution, float] = {}  # Since when.
        self._unprepared_readers: set[AcceptedExecution] = set()
        self.preparing_readers: dict[AcceptedExecution, None] = {}

    @property
    def awaits_sources(self) -> bool:
        """Whether readers for at least a quarter of the slots are preparing."""
        return 4 * len(self.preparing_readers) >= self._slots

    def add_executions(self, executions: list[AcceptedExecution]) -> None:
        """Queue the executions of one Dispatch behind those of the same level."""
        if unprepared := [execution for execution in executions if not execution.is_inline]:
            self.unprepared.update(unprepared)
            self._unprepared_readers.update([execution for execution in unprepared if execution.has_sources])
        overtaken_count = len(self.executions) - self.count_ahead(get_level(executions[0]))
        self.executions.rotate(overtaken_count)
        self.executions.extend(executions)
        self.executions.rotate(-overtaken_count)

    def count_ahead(self, level: tuple[int, bool]) -> int:
        if not self.executions or get_level(self.executions[-1]) <= level:
            return len(self.executions)
        return bisect_right(self.executions, level, key=get_level)

    def begin_preparations(self, now: float) -> list[AcceptedExecution]:
        """Return the executions that the caller must prepare now."""
        selected: list[AcceptedExecution] = []
        unprepared, preparing = self.unprepared, self._preparing
        prepared_capacity = (self._slots + EXTRA_PREPARED_COUNT) * SMALL_EXECUTIONS_PER_UNIT
        preparing_capacity = (self._slots + EXTRA_PREPARING_COUNT) * SMALL_EXECUTIONS_PER_UNIT
        reader_capacity, readers = self._slots + EXTRA_PREPARING_COUNT, self._unprepared_readers
        for execution in self.executions:
            admits_reader = reader_capacity > 0 and bool(readers)
            admits_other = preparing_capacity > 0 and len(unprepared) > len(readers)
            if prepared_capacity <= 0 or not (admits_reader or admits_other):
                break
            if execution in unprepared:
                if not (admits_reader if execution in readers else admits_other):
                    continue
                if execution in readers:
                    readers.remove(execution)
                    self.preparing_readers[execution] = None
                unprepared.remove(execution)
                preparing[execution] = now
                selected.append(execution)
            weight = 1 if execution.is_small else SMALL_EXECUTIONS_PER_UNIT
            if execution in self.preparing_readers:
                reader_capacity -= 1
            elif execution in preparing:
                preparing_capacity -= weight
            else:
                prepared_capacity -= weight
        return selected

    def mark_prepared(self, execution: AcceptedExecution) -> None:
        self._preparing.pop(execution, None)
        self.preparing_readers.pop(execution, None)

    def find_next(self) -> AcceptedExecution | None:
        """Return the first prepared execution, unless the head of the queue is about to begin its preparation."""
        if not (self.unprepared or self._preparing):
            return self.executions[0] if self.executions else None
        for execution in self.executions:
            if execution in self.unprepared:
                if execution is self.executions[0]:
                    break
            elif execution not in self._preparing:
                return execution
        return None

    def iterate_prepared(self) -> Iterator[AcceptedExecution]:
        for execution in list(islice(self.executions, MAX_BACKFILL_DEPTH)):
            if self.is_prepared(execution):
                yield execution

    def is_prepared(self, execution: AcceptedExecution) -> bool:
        return execution not in self.unprepared and execution not in self._preparing

    def list_transfer_waits(self, free_slots: int) -> dict[AcceptedExecution, float]:
        """Return the executions that would run in free_slots if they were prepared, and since when each waits."""
        waits = {}
        for execution in self.executions:
            free_slots -= execution.dispatch.cpus
            if free_slots < 0 or execution not in self._preparing:
                break
            waits[execution] = self._preparing[execution]
        return waits

    def list_downloads(self) -> dict[AcceptedExecution, float]:
        """Return the preparing executions that have begun a download, and since when each prepares."""
        return {each: since for each, since in self._preparing.items() if each.download_started_at < inf}

    def remove_execution(self, execution: AcceptedExecution) -> None:
        self.executions.remove(execution)
        self.mark_prepared(execution)

    def remove_selected(self, is_selected: Selector) -> list[AcceptedExecution]:
        executions, self.executions = self.executions, deque()
        selected: list[AcceptedExecution] = []
        for execution in executions:
            (selected if execution.matches(is_selected) else self.executions).append(execution)
        for execution in selected:
            self.unprepared.discard(execution)
            self._unprepared_readers.discard(execution)
            self.mark_prepared(execution)
        return selected
