"""What it would cost to produce an output again if no worker held it or any of its ancestors."""

from collections.abc import Iterable
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from forerun.costs.estimates import CostEstimates
from forerun.lineage.tasks import TaskTable, narrow_integers
from forerun.partition.state.attempts import AttemptTable
from forerun.partition.state.outputs import OutputTable
from forerun.partition.takeover.replay import ReplayedLog

MIN_WORK_S = 1e-6
MAX_UPDATED_TASKS = 8192  # In one call of update_costs.


class RedoCost(NamedTuple):
    work_s: float  # Slot-seconds. A task that several others depend on is divided among them.
    path_s: float  # The longest chain of those executions.


class RedoCosts:
    """Tasks are only queued until something asks for costs, so a job that loses no worker computes none."""

    def __init__(
        self,
        log: ReplayedLog,
        submitted_at: float,
        tasks: TaskTable,
        attempts: AttemptTable,
        outputs: OutputTable,
        costs: CostEstimates,
    ) -> None:
        graph = log.graph
        # By own task, and 0 until update_costs has reached it.
        self.work_s = np.zeros(graph.task_count, np.float32)
        self._paths_s = np.zeros(graph.task_count, np.float32)
        self._tasks = tasks
        self._attempts = attempts
        self._outputs = outputs
        self._costs = costs
        self._cpus = narrow_integers(graph.cpus)
        self._levels = narrow_integers(graph.levels)
        unprotected = np.array(log.unprotected_vertices, np.int32)
        self._queued = [unprotected[graph.levels[unprotected].argsort(kind="stable")]]
        # For a verified task whose step has no samples: the time that a level of the job has taken.
        level_count = int(graph.levels[log.committed[: graph.task_count]].max(initial=0)) + 1
        self._unknown_duration_s = max(log.committed_at - submitted_at, 0) / level_count

    def add_verified(self, vertices: NDArray[np.int32]) -> None:
        """Inputs precede their consumers in vertices."""
        self._queued.append(vertices)

    def record_recomputation(self, vertex: int) -> None:
        """The work adds up over the losses of an output, so that repeated losses outweigh the cost of any copy."""
        self._add_costs(np.array([vertex], np.int32))

    def update_costs(self) -> bool:
        """Returns whether every queued task has been reached."""
        if self._queued:  # Most arrays have a few tasks, and a call of numpy costs as much as twenty of those.
            vertices, rest = np.split(np.concatenate(self._queued), [MAX_UPDATED_TASKS])
            self._queued = [rest] if len(rest) else []
            self._add_costs(vertices)
        return not self._queued

    def estimate_recomputation(self, vertex: int) -> RedoCost:
        """Return the cost of executing a verified task and its ancestors, up to those that the stores hold."""
        duration_s = self._costs.estimate_duration_s(vertex)
        return self._add_inputs(vertex, self._unknown_duration_s if duration_s is None else duration_s)

    def estimate_rollbacks(self, vertices: Iterable[int], now: float) -> dict[int, RedoCost]:
        """Return the work of both executions of each of these live attempts, and the path through its descendants."""
        tasks, closure = self._tasks, list(vertices)
        costs = dict.fromkeys(closure, RedoCost(0, 0))
        for vertex in closure:
            for consumer in tasks.get_consumers(vertex):
                if consumer not in costs and tasks.is_live(consumer):
                    costs[consumer] = costs[vertex]
                    closure.append(consumer)
        for vertex in sorted(closure, key=self._levels.item, reverse=True):
            duration_s = self._estimate_attempt_duration_s(vertex, now)
            path_s = max([costs[each].path_s for each in tasks.get_consumers(vertex) if each in costs], default=0)
            costs[vertex] = RedoCost(2 * duration_s * self._cpus.item(vertex), path_s + duration_s)
        return costs

    def _estimate_attempt_duration_s(self, vertex: int, now: float) -> float:
        attempt = self._attempts.live[vertex]
        if attempt.reused_from or attempt.is_logged:
            return attempt.command.duration_s if attempt.command else self._costs.estimate_duration_s(vertex) or 0
        age_s = now - attempt.launched_at  # Also bounds a damaged report.
        return attempt.duration_s if attempt.duration_s is not None and 0 <= attempt.duration_s < age_s else age_s

    def _add_costs(self, vertices: NDArray[np.int32]) -> None:
        durations_s = np.nan_to_num(self._costs.estimate_durations_s(vertices), nan=self._unknown_duration_s)
        for vertex, duration_s in zip(vertices.tolist(), durations_s.tolist(), strict=True):
            work_s, self._paths_s[vertex] = self._add_inputs(vertex, duration_s)
            self.work_s[vertex] += max(work_s, MIN_WORK_S)

    def _add_inputs(self, vertex: int, duration_s: float) -> RedoCost:
        tasks, work_s, path_s = self._tasks, duration_s * self._cpus.item(vertex), 0.0
        for each in tasks.get_inputs(vertex):
            if each < tasks.task_count and not self._outputs.is_stored(each):
                work_s += self.work_s.item(each) / tasks.count_consumers(each)
                path_s = max(path_s, self._paths_s.item(each))
        return RedoCost(work_s, path_s + duration_s)
