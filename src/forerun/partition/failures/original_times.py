"""Selects the times that a recomputed command sees. The committed digest decides whether they were the right ones."""

import numpy as np

from forerun.lineage.tasks import TaskTable
from forerun.partition.failures.retries import TaskHistory
from forerun.sink.records import CommitBatch


class OriginalTimes:
    """Each mismatch of a recomputation advances it to the next pair of DispatchEntry.start_time and input_time."""

    def __init__(self, batches: list[CommitBatch], tasks: TaskTable) -> None:
        self._tasks = tasks
        # By own task, once it is committed.
        self._start_times = np.zeros(tasks.task_count)
        self._durations_s = np.zeros(tasks.task_count, np.float32)
        self._input_times = np.zeros(tasks.task_count)  # Of the job that executed a reused task.
        for batch in batches:
            self.record_entry(batch)

    def record_entry(self, batch: CommitBatch) -> None:
        if not batch.start_times:
            return
        first_task = self._tasks.first_task
        vertices = np.array(batch.tasks) - first_task
        self._start_times[vertices] = batch.start_times
        self._durations_s[vertices] = batch.durations_s or 0
        for job_id, input_time in batch.input_times.items():
            self._input_times[np.array(batch.reused_from[job_id]) - first_task] = input_time

    def count_candidates(self, vertex: int) -> int:
        return len(self._list_start_times(vertex, 0)) * len(self._list_input_times(vertex))

    def select_times(self, vertex: int, history: TaskHistory | None, worker: str) -> tuple[float, float]:
        """Return start_time and input_time of the next recomputation, which runs on worker."""
        history = history or TaskHistory()
        durations_s = history.recomputation_durations_s
        duration_s = durations_s.get(worker, next(reversed(durations_s.values()), 0))
        start_times, input_times = self._list_start_times(vertex, duration_s), self._list_input_times(vertex)
        input_index, start_index = divmod(history.mismatch_count, len(start_times))
        return start_times[start_index], input_times[input_index % len(input_times)]

    def _list_input_times(self, vertex: int) -> list[float]:
        """0 stands for this job's time.

        The original one is last, because a command may fail if its inputs are older than a touched external file.
        """
        input_time = self._input_times.item(vertex)
        return [0, input_time] if input_time and len(self._tasks.get_inputs(vertex)) else [0]

    def _list_start_times(self, vertex: int, duration_s: float) -> list[float]:
        """0 stands for the real clock. duration_s is what the recomputation is expected to take.

        A recomputation has another speed. One that starts at the beginning of the original second, minute, hour or day
        does not leave it even if the original ended just in time. At each point of the command, one that ends with the
        original and one that starts with it enclose the original's time, so one of them has its day in any time zone.
        """
        if not (started_at := self._start_times.item(vertex)):
            return [0]
        second, minute, hour, day = (started_at - started_at % period_s for period_s in (1, 60, 3600, 86_400))
        ended_at = started_at + self._durations_s.item(vertex)
        near_start = [started_at, second, second + 1]  # Twice, because the start of a process takes a varying time.
        near_end = [ended_at - ended_at % 60 + 30 - duration_s, ended_at - duration_s]
        return [0, 0, *near_start, minute, hour, day, second - 1, *near_start, *near_end]
