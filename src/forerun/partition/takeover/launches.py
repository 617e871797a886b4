"""Logs the attempts that outlive a log entry, so that a new owner knows them while their workers are absent."""

from collections.abc import Iterator
from itertools import chain, repeat
from math import inf

import numpy as np
from numpy.typing import NDArray

from forerun.lineage.tags import TASK_BITS, TASK_MASK
from forerun.lineage.tasks import RUNNING, VERIFIED, WAITING, TaskTable
from forerun.partition.takeover.slices import split_slices
from forerun.sink.records import Launches

MAX_LAUNCH_BYTES = 1 << 20  # Of one entry, apart from the remote inputs of its first attempt.
ID_BYTES = 9


class UnloggedLaunches:
    """No launch waits for its entry."""

    def __init__(self, tasks: TaskTable) -> None:
        self.first_launched_at = inf
        self._tasks = tasks
        self._vertices: list[int] = []

    def add_launches(self, vertices: list[int], now: float) -> None:
        if vertices and not self._vertices:
            self.first_launched_at = now
        self._vertices += vertices

    def take_launches(self, logged_vertices: NDArray[np.int32]) -> Launches | None:
        """Return the oldest of those that the entry has no row for and does not supersede, ancestors first."""
        tasks, vertices = self._tasks, np.array(self._vertices, np.int32)
        states = np.frombuffer(tasks.states, np.uint8)[vertices]
        vertices = vertices[(states >= RUNNING) & (states <= VERIFIED) & ~np.isin(vertices, logged_vertices)]
        # A task that was launched again counts at its latest position.
        vertices = vertices[np.sort(len(vertices) - 1 - np.unique(vertices[::-1], return_index=True)[1])]
        count = min(len(vertices), MAX_LAUNCH_BYTES // ID_BYTES // 2)
        launches = self._build_launches(vertices[:count])
        while count > 1 and _count_bytes(launches) > MAX_LAUNCH_BYTES:
            launches = self._build_launches(vertices[: (count := count // 2)])
        self._vertices = vertices[count:].tolist()
        self.first_launched_at = self.first_launched_at if self._vertices else inf
        return launches if count else None

    def _build_launches(self, vertices: NDArray[np.int32]) -> Launches:
        tasks = self._tasks
        numbers = np.frombuffer(tasks.attempt_numbers, np.int64)[vertices]
        attempt_ids = (numbers << TASK_BITS | tasks.first_task + vertices).tolist()
        by_hubs: dict[bytes, list[int]] = {} if tasks.hubs else {b"": attempt_ids}
        if tasks.hubs:
            for attempt_id, hubs in zip(attempt_ids, map(tasks.hubs.get, vertices.tolist(), repeat(b"")), strict=True):
                by_hubs.setdefault(hubs, []).append(attempt_id)
        inputs = tasks.gather_inputs(vertices).values
        remote_vertices = np.unique(inputs[inputs >= tasks.task_count]).tolist()
        return Launches(by_hubs, list(map(tasks.get_attempt_id, remote_vertices)))


def _count_bytes(launches: Launches) -> int:
    items = launches.attempt_ids.items()
    return ID_BYTES * len(launches.remote_ids) + sum(len(hubs) + ID_BYTES * (len(ids) + 1) for hubs, ids in items)


class LoggedLaunches:
    """The logged attempts of the tasks that are still WAITING after the log's replay."""

    def __init__(self, tasks: TaskTable, entries: list[Launches]) -> None:
        self._attempt_ids: list[tuple[bytes, NDArray[np.int64]]] = []
        for hubs, attempt_ids in chain.from_iterable(entry.attempt_ids.items() for entry in entries):
            ids = np.array(attempt_ids, np.int64)
            states = np.frombuffer(tasks.states, np.uint8)[(ids & TASK_MASK) - tasks.first_task]
            self._attempt_ids.append((hubs, ids[states == WAITING]))
        # An attempt that read an earlier attempt of a remote input is superseded before a later one is logged.
        self.remote_numbers = {each & TASK_MASK: each >> TASK_BITS for entry in entries for each in entry.remote_ids}

    def iterate_attempts(self) -> Iterator[tuple[bytes, list[int]]]:
        """Yield slices of attempt ids with their hubs, the oldest first."""
        for hubs, attempt_ids in self._attempt_ids:
            yield from zip(repeat(hubs), split_slices(attempt_ids.tolist()))
