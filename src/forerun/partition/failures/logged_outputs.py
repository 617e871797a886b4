"""Reads the discarded inline outputs of commands back from the log. Running a command again may give other bytes."""

import numpy as np

from forerun.job.format.graph import COMMAND_FLAG
from forerun.lineage.tasks import TaskTable
from forerun.outputs import FileSet, Output
from forerun.partition.interfaces import Instructions
from forerun.sink.records import CommitBatch


class LoggedOutputs:
    """One read is in flight at most."""

    def __init__(self, batches: list[CommitBatch], tasks: TaskTable, instructions: Instructions) -> None:
        self._tasks = tasks
        self._instructions = instructions
        self._entry_numbers = np.zeros(tasks.task_count, np.int32)  # By own task: its log index plus 1, or else 0.
        self._entry_count = 0
        self._has_commands = (np.frombuffer(tasks.flags, np.uint8, tasks.task_count) & COMMAND_FLAG).any()
        self._is_reading = False
        for batch in batches:
            self.record_entry(batch)

    def record_entry(self, batch: CommitBatch) -> None:
        self._entry_count += 1
        for task, output in zip(batch.tasks, batch.outputs, strict=True) if self._has_commands else ():
            if self.is_readable(vertex := task - self._tasks.first_task, output):
                self._entry_numbers[vertex] = self._entry_count

    def is_readable(self, vertex: int, logged_output: Output | None) -> bool:
        is_command = bool(self._tasks.flags[vertex] & COMMAND_FLAG)
        return is_command and type(logged_output) is FileSet and not logged_output.list_blob_digests()

    def has_output(self, vertex: int) -> bool:
        return bool(self._entry_numbers[vertex])

    def start_read(self, vertices: list[int]) -> None:
        if vertices and not self._is_reading:
            tasks_by_entry: dict[int, set[int]] = {}
            for vertex in vertices:
                tasks_by_entry.setdefault(self._entry_numbers.item(vertex) - 1, set()).add(self._tasks.get_task(vertex))
            self._is_reading = True
            self._instructions.read_logged_outputs(tasks_by_entry)

    def end_read(self) -> None:
        self._is_reading = False
