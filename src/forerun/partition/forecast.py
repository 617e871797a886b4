"""What a partition still has to do, in seconds. client/status/eta.py combines those of a job."""

from math import inf

import numpy as np
from numpy.typing import NDArray

from forerun.lineage.tasks import AUDITED, PRODUCED, RUNNING, SUPERSEDED, WAITING
from forerun.messages.status import Forecast
from forerun.partition.components import Components

WorkerSizes = list[tuple[int, int]]  # The slots and the memory_mb of each worker.

EXECUTIONS_PER_TASK = 2
LAST_VERDICT_QUANTILE = 0.75  # The longest latencies can be those that have spanned an outage.


class Forecaster:
    def __init__(self, parts: Components, speculation: bool) -> None:
        self._parts = parts
        self._speculation = speculation
        # While tasks were ready or throttled: the slot-seconds that the partition produced, and that the cluster had.
        self._used_slot_s = self._offered_slot_s = 0.0
        self._produced_slot_s = 0.0
        self._produced_at = -inf

    def record_capacity(self, slot_s: float, now: float) -> None:
        """Call this at regular intervals, with the slot-seconds of the responsive workers in the latest one."""
        parts, previous_s = self._parts, self._produced_slot_s
        self._produced_slot_s = EXECUTIONS_PER_TASK * parts.costs.produced_slot_s
        if self._produced_slot_s > previous_s:
            self._produced_at = now
        if parts.queue.has_backlog and parts.commits.allows_launches:
            self._used_slot_s += self._produced_slot_s - previous_s
            self._offered_slot_s += slot_s

    def build_forecast(self, worker_sizes: WorkerSizes, progress_s: dict[int, float], now: float) -> Forecast | None:
        """progress_s has the elapsed time of long primary executions by vertex.

        Returns None if no step is known, or if a remaining task is larger than all workers or all but one.
        """
        parts, costs = self._parts, self._parts.costs
        if (step_durations_s := costs.presume_step_durations_s()) is None:
            return None
        states = np.frombuffer(parts.tasks.states, np.uint8, parts.tasks.task_count)
        is_due = (states == WAITING) | (states == SUPERSEDED) | (states == RUNNING)
        slots, memory_mb = np.sort(worker_sizes, axis=0)[-EXECUTIONS_PER_TASK:][0]
        if (is_due & ((costs.cpus > slots) | (parts.attempts.get_memory_sizes() > memory_mb))).any():
            return None
        durations_s = step_durations_s.astype(np.float32)[costs.row_indices] * costs.group_scales[costs.groups] * is_due
        running = list(progress_s)
        elapsed_s = np.fmin(list(progress_s.values()), durations_s[running]).clip(0)
        # An execution that has outrun its estimate is presumed to need that excess again.
        overruns_s = np.subtract(list(progress_s.values()), elapsed_s)[is_due[running]]
        overrun_s = float(overruns_s[np.isfinite(overruns_s)].max(initial=0))
        durations_s[running] -= elapsed_s
        latency_s = costs.estimate_mean_verdict_latency_s()
        # So is a task that has failed several audits, for all of them but the first.
        for vertex, history in parts.attempts.histories.items():
            if history.mismatch_count > 1 and (is_due[vertex] or states[vertex] == PRODUCED):
                attempt_s = float(step_durations_s[costs.row_indices[vertex]]) + (latency_s or 0)
                overrun_s = max(overrun_s, (history.mismatch_count - 1) * attempt_s)
        if self._speculation:
            paths_s = parts.queue.paths.compute_lengths(durations_s, latency_s or 0, 0)
        else:
            paths_s = parts.queue.paths.compute_lengths(durations_s + (latency_s or 0), 0, 0) - (latency_s or 0)
        used_slot_s = self._used_slot_s + EXECUTIONS_PER_TASK * float((elapsed_s * costs.cpus[running]).sum())
        slot_count = sum(size[0] for size in worker_sizes)
        idle_s = 0 if is_due.any() else now - self._produced_at
        work_s = EXECUTIONS_PER_TASK * float((durations_s * costs.cpus).sum()) / slot_count
        path_s = float(paths_s[is_due if self._speculation else is_due | (states <= AUDITED)].max(initial=0))
        has_unknown_step = bool(np.isnan(costs.mean_durations_s)[costs.row_indices[is_due]].any())
        return Forecast(
            work_s=work_s,
            slot_share=used_slot_s / self._offered_slot_s if self._offered_slot_s else None,
            scarce_work_s=self._sum_scarce_work(durations_s, worker_sizes),
            path_s=max(path_s, overrun_s),
            unaudited_count=int(np.count_nonzero(is_due | (states == PRODUCED))),
            mean_verdict_latency_s=latency_s or 0,
            last_verdict_s=max((costs.estimate_verdict_latency_quantile_s(LAST_VERDICT_QUANTILE) or 0) - idle_s, 0),
            is_uncertain=latency_s is None or has_unknown_step or overrun_s > work_s + path_s + latency_s,
        )

    def _sum_scarce_work(self, durations_s: NDArray[np.float32], worker_sizes: WorkerSizes) -> dict[int, float]:
        """Return the time that the workers need for the tasks of each memory class alone."""
        slots, memory_mb = np.array(worker_sizes).T
        task_memory_mb = self._parts.attempts.get_memory_sizes()
        if not task_memory_mb.any():
            return {}
        classes = np.frexp(task_memory_mb)[1]
        work_s, work_mb_s = np.bincount(classes, durations_s), np.bincount(classes, durations_s * task_memory_mb)
        return {
            index: EXECUTIONS_PER_TASK * work_s.item(index) / capacity
            for index in np.flatnonzero(work_mb_s).tolist()
            if (capacity := int(np.minimum(slots, memory_mb // round(work_mb_s[index] / work_s[index])).sum()))
        }
