"""Which speculation is too likely to be rolled back (journal/speculation-policy.md).

A task's *exposure* is the number of unaudited attempts among its ancestors. Exposure times the failure rate is the
expected number of failed audits that will undo the task, and the task is throttled while that exceeds a constant.
"""

from array import array
from math import inf, log1p, sqrt

from forerun.lineage.tasks import AUDITED, VERIFIED, TaskTable
from forerun.partition.state.attempts import Attempt

MAX_EXPECTED_FAILURES = 0.5
PRIOR_VERDICT_COUNT = 200  # The estimate starts as if one of this many audits had failed.
MAX_FAILURE_SAMPLE = 64  # Both counts are halved here, so the estimate follows a rate that changes.
MAX_WALK_LENGTH = 1024


class AuditEstimates:
    """The failure rate and turnaround (launch to verdict) of a partition's audits, learned from the run."""

    def __init__(self) -> None:
        self.turnaround_s = 0.0
        self.max_turnaround_s = 0.0
        self._verdict_count = float(PRIOR_VERDICT_COUNT)
        self._failure_count = 1.0

    def record_verdicts(self, passed: list[Attempt], failed: list[Attempt], now: float) -> None:
        self._verdict_count += len(passed) + len(failed)
        self._failure_count += len(failed)
        if self._failure_count >= MAX_FAILURE_SAMPLE:
            self._verdict_count /= 2
            self._failure_count /= 2
        launch_times = [attempt.launched_at for attempt in passed or failed]
        self.turnaround_s += 0.05 * (now - launch_times[-1] - self.turnaround_s)
        self.max_turnaround_s = max(self.max_turnaround_s, now - min(launch_times))

    @property
    def exposure_limit(self) -> float:
        return MAX_EXPECTED_FAILURES * self._verdict_count / self._failure_count

    @property
    def conservative_exposure_limit(self) -> float:
        """Like exposure_limit, but it exceeds its initial value only by what two standard errors cannot explain."""
        lower_bound = self.exposure_limit / (1 + 2 / sqrt(self._failure_count))
        return min(self.exposure_limit, max(lower_bound, MAX_EXPECTED_FAILURES * PRIOR_VERDICT_COUNT))


class ExposureEstimator:
    """Estimates exposure in up to three ways, cheapest first, and stops at the first that is within the limit."""

    def __init__(self, tasks: TaskTable) -> None:
        self._tasks = tasks
        self._throttled_input_counts: dict[int, int] = {}  # By vertex: unverified inputs when first above the limit.
        self._exposures = array("f", [0]) * len(tasks.states)  # Of each live attempt's tag, itself included.

    def get_exposure(self, vertex: int) -> float:
        return self._exposures[vertex] if self._tasks.is_live(vertex) else 0.0

    def set_remote_exposure(self, vertex: int, exposure: float) -> None:
        self._exposures[vertex] = exposure

    def estimate_exposure(self, vertex: int, limit: float, is_in_window: bool = False) -> float:
        """Return a runnable task's exposure, and keep it for its consumers. Values above limit are alike.

        is_in_window says that the task's level already puts it within limit.
        """
        tasks, exposures = self._tasks, self._exposures
        if not tasks.unverified_counts[vertex]:
            exposures[vertex] = 1.0
            return 0.0
        if vertex in self._throttled_input_counts:
            exposure = self.infer_exposure(vertex)
        else:
            # An upper bound: it counts shared ancestors repeatedly and ignores the audits that have passed since.
            exposure = 0.0
            for input_vertex in tasks.inputs[tasks.input_offsets[vertex] : tasks.input_offsets[vertex + 1]]:
                if tasks.states[input_vertex] < VERIFIED:
                    exposure += exposures[input_vertex]
        if exposure > limit:
            exposure = limit if is_in_window else self._count_exposure(vertex, limit)
            if exposure > limit and vertex not in self._throttled_input_counts:
                self._throttled_input_counts[vertex] = tasks.unverified_counts[vertex]
        exposures[vertex] = exposure + 1
        return exposure

    def infer_exposure(self, vertex: int) -> float:
        """Infer a throttled task's exposure from the share of its inputs verified since it was first throttled.

        An input with x unaudited ancestors on average is verified with probability exp(-x). This is the only current
        evidence about the ancestors of remote inputs.
        """
        initial_count = self._throttled_input_counts.get(vertex, 0)
        unverified_count = self._tasks.unverified_counts[vertex]
        if unverified_count >= initial_count:
            return inf if unverified_count else 0.0
        return -initial_count * log1p(-unverified_count / initial_count)

    def _count_exposure(self, vertex: int, limit: float) -> float:
        """Count exactly within the partition. A remote input counts as the exposure that came with its output."""
        task_count, states = self._tasks.task_count, self._tasks.states
        exposure = 0.0
        for length, ancestor in enumerate(self._tasks.walk_tag(vertex)):
            exposure += self._exposures[ancestor] if ancestor >= task_count else states[ancestor] != AUDITED
            if exposure > limit or length == MAX_WALK_LENGTH:
                return inf
        return exposure
