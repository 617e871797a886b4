"""A partition's ready queue: which task launches next, and which tasks are throttled."""

from array import array
from collections.abc import Hashable
from math import inf

import numpy as np

from forerun.costs.estimates import CostEstimates
from forerun.job.format.graph import NETWORK_FLAG, PartitionGraph
from forerun.lineage.tasks import COMMITTED, VERIFIED, WAITING, TaskTable, copy_to_array
from forerun.partition.commit.segments import SegmentTable
from forerun.partition.launch.buckets import RankedBuckets
from forerun.partition.launch.level_window import LevelWindow, measure_ancestry_widths
from forerun.partition.launch.paths import WIDE_JOIN_INPUT_COUNT
from forerun.partition.launch.ranking import MAX_WAVE_COUNT, Ranking
from forerun.partition.launch.throttle import AuditEstimates, ExposureEstimator

RECHECKS_PER_TURNAROUND = 32
MIN_RECHECK_INTERVAL_PER_TASK_S = 0.001  # Keeps rechecks to a few percent of a core, however many tasks are throttled.
MAX_RECHECK_COUNT = 256
MIN_WINDOW_REMOTE_SHARE = 0.05  # A partition with this many remote inputs per task also has a LevelWindow.
WAVE_WIDTH_MARGIN = 4  # Levels differ in width, and a join moves the ancestors of later sinks into an earlier wave.


class ReadyQueue:
    """Orders runnable tasks by rank and throttles those that are likely to be rolled back.

    Entries are validated when they are taken, so a rollback does not have to find them.
    """

    def __init__(
        self,
        graph: PartitionGraph,
        tasks: TaskTable,
        estimator: ExposureEstimator,
        costs: CostEstimates,
        segments: SegmentTable,
        speculation: bool,
    ) -> None:
        self.estimates = AuditEstimates()
        self._tasks = tasks
        self._speculation = speculation
        self._estimator = estimator
        self._suspect_inputs: dict[int, list[int]] = {}  # The attempt numbers of the inputs on which a task failed.
        self._throttled: dict[int, None] = {}  # Ordered set, least recently checked first.
        self._has_network_tasks = bool((graph.flags & NETWORK_FLAG).any())
        self._uncommitted_inputs: dict[int, int] = {}  # By task with `network`: an input that it waits for.
        self._next_recheck_at = 0.0
        self._window: LevelWindow | None = None
        self._window_levels = array("i")  # By vertex, with a wide join beyond every window. Empty without a window.
        self._last_level = -1  # Of the window.
        self._initial_verified_count = tasks.states.count(COMMITTED, 0, tasks.task_count)
        if len(graph.remote_tasks) >= MIN_WINDOW_REMOTE_SHARE * graph.task_count:
            vertices, is_wide = range(graph.task_count), np.diff(graph.input_offsets) >= WIDE_JOIN_INPUT_COUNT
            self._window = LevelWindow(graph.levels, measure_ancestry_widths(vertices, vertices, tasks.get_inputs))
            self._window_levels = copy_to_array(np.where(is_wide, np.iinfo(np.int32).max, graph.levels))

        self._ranking = Ranking(graph, tasks, costs, segments)
        self.paths = self._ranking.paths
        self._costs = costs
        self._costs_version = costs.version
        self._is_ordered = len(graph.positions) > 0
        self._wave_count = 1 if self._is_ordered else MAX_WAVE_COUNT
        self._level_count = int((graph.levels + graph.heights).max()) + 1
        self._wave_count = self._count_waves(WAVE_WIDTH_MARGIN)
        self._launch_count = 0
        self._first_launch_at = inf
        self.buckets = RankedBuckets(graph, self._ranking.compute_ranks(self._wave_count))

    @property
    def ready_count(self) -> int:
        """An upper bound, because it includes entries that a rollback made obsolete."""
        return self.buckets.count_tasks()

    @property
    def has_backlog(self) -> bool:
        return bool(self._throttled or self.ready_count)

    def require_verified_inputs(self, vertex: int) -> None:
        """Stop speculating on a task that failed on unverified inputs, unless one of them is superseded."""
        self._suspect_inputs[vertex] = self._list_input_attempts(vertex)

    def _list_input_attempts(self, vertex: int) -> list[int]:
        return list(map(self._tasks.attempt_numbers.__getitem__, self._tasks.get_inputs(vertex)))

    def is_throttled(self, vertex: int) -> bool:
        """Return whether a WAITING task whose inputs all exist is throttled."""
        return not self.buckets.is_queued[vertex]

    def count_throttled(self) -> int:
        tasks = self._tasks
        is_waiting = np.frombuffer(tasks.states, np.uint8, tasks.task_count) == WAITING
        is_runnable = is_waiting & (np.frombuffer(tasks.missing_counts, np.int32) == 0)
        return int(np.count_nonzero(is_runnable & ~np.frombuffer(self.buckets.is_queued, np.bool_)))

    def offer_tasks(self, vertices: list[int]) -> None:
        """Queue tasks whose inputs all exist. A waiting task is offered again whenever an input is verified."""
        if not self._speculation:
            unverified_counts = self._tasks.unverified_counts
            vertices = [vertex for vertex in vertices if not unverified_counts[vertex]]
        elif throttled := self._throttled:
            limit, infer_exposure = self.estimates.exposure_limit, self._estimator.infer_exposure
            for vertex in throttled.keys() & vertices:
                if infer_exposure(vertex) <= limit:
                    del throttled[vertex]
            vertices = [vertex for vertex in vertices if vertex not in throttled]
        self.buckets.add_tasks(vertices)

    def recheck_throttled(self, now: float) -> None:
        """Queue the throttled tasks whose exposure has fallen. Distant audits lower it without any offer."""
        if self._window:
            self._move_window(self._window)
        if awaited := self._uncommitted_inputs:
            states = self._tasks.states
            vertices = [vertex for vertex, each in awaited.items() if states[each] == COMMITTED]
            for vertex in vertices:
                del awaited[vertex]
            self.buckets.add_tasks(vertices)
        if not self._throttled or now < self._next_recheck_at:
            return
        throttled, limit = self._throttled, self.estimates.exposure_limit
        vertices = list(throttled)[:MAX_RECHECK_COUNT]
        self._next_recheck_at = now + max(
            self.estimates.turnaround_s / RECHECKS_PER_TURNAROUND, len(vertices) * MIN_RECHECK_INTERVAL_PER_TASK_S
        )
        for vertex in vertices:
            del throttled[vertex]
            if self._tasks.missing_counts[vertex] or self._tasks.states[vertex] != WAITING:
                continue
            if self._estimator.estimate_exposure(vertex, limit) <= limit:
                self.buckets.add_tasks([vertex])
            else:
                throttled[vertex] = None

    def _move_window(self, window: LevelWindow) -> None:
        tasks, previous_level = self._tasks, self._last_level
        states = np.frombuffer(tasks.states, np.uint8, tasks.task_count)
        verified_count = int(np.count_nonzero((states == VERIFIED) | (states == COMMITTED)))
        kept_count = verified_count - self._initial_verified_count + tasks.live_count
        extra_attempt_share = self._launch_count / max(kept_count, 1) - 1
        limit = self.estimates.conservative_exposure_limit
        self._last_level = window.find_last_level(verified_count, limit, extra_attempt_share)
        if self._last_level > previous_level:
            vertices = [vertex for vertex in self._throttled if self._window_levels[vertex] <= self._last_level]
            for vertex in vertices:
                del self._throttled[vertex]
            self.buckets.add_tasks(vertices)

    def launch_tasks(
        self, count: int, now: float, size: Hashable = None, excludes_downloads: bool = False
    ) -> list[int]:
        """Open attempts for up to count of the best tasks of a size class. Fewer mean that none is left."""
        launched: list[int] = []
        while len(launched) < count and (
            vertices := self.buckets.take_tasks(size, count - len(launched), excludes_downloads)
        ):
            launched += self._select_launchable(vertices)
        self._tasks.open_attempts(launched)
        self._launch_count += len(launched)
        if launched and (self._wave_count > 1 or (self._is_ordered and self._wave_count)):
            self._apply_launch_rate(now)
        return launched

    def _select_launchable(self, dequeued: list[int]) -> list[int]:
        tasks, suspect_inputs = self._tasks, self._suspect_inputs
        states, missing_counts = tasks.states, tasks.missing_counts
        limit, estimate_exposure = self.estimates.exposure_limit, self._estimator.estimate_exposure
        levels, last_level = self._window_levels, self._last_level
        launchable = []
        for vertex in dequeued:
            if missing_counts[vertex] or states[vertex] != WAITING:
                continue
            if not self._speculation and tasks.unverified_counts[vertex]:
                continue  # An input was revoked after the task was queued. Its verification offers the task again.
            if self._has_network_tasks and tasks.flags[vertex] & NETWORK_FLAG and self._await_commits(vertex):
                continue
            if vertex in suspect_inputs:
                if tasks.unverified_counts[vertex] and suspect_inputs[vertex] == self._list_input_attempts(vertex):
                    continue
                del suspect_inputs[vertex]
            if estimate_exposure(vertex, limit, last_level > 0 and levels[vertex] <= last_level) > limit:
                self._throttled[vertex] = None
            else:
                launchable.append(vertex)
        return launchable

    def _await_commits(self, vertex: int) -> bool:
        """A command with a network can send its inputs anywhere. Return whether one of them has yet to commit."""
        for input_vertex in reversed(self._tasks.get_inputs(vertex)):
            if self._tasks.states[input_vertex] != COMMITTED:
                self._uncommitted_inputs[vertex] = input_vertex
                return True
        return False

    def launch_source(self, vertex: int) -> None:
        """Open an attempt for a WAITING task without inputs, whatever its rank."""
        self._estimator.estimate_exposure(vertex, inf)
        self._tasks.open_attempts([vertex])

    def update_ranks(self) -> None:
        if self._costs_version == self._costs.version or not self._wave_count:
            return
        self._costs_version = self._costs.version
        if self._ranking.apply_costs():
            self.buckets.set_ranks(self._ranking.compute_ranks(self._wave_count))

    def _apply_launch_rate(self, now: float) -> None:
        """Halve the wave count unless an average level of a wave keeps the slots busy until its audits return."""
        self._first_launch_at = min(self._first_launch_at, now)
        launch_rate = self._launch_count / (now - self._first_launch_at or inf)
        min_width = max(WAVE_WIDTH_MARGIN * self._tasks.live_count, launch_rate * self.estimates.max_turnaround_s)
        has_moved = launch_rate and self._ranking.apply_job_duration(self._tasks.task_count / launch_rate)
        if (wave_count := self._count_waves(min_width)) < self._wave_count or has_moved:
            self._wave_count = wave_count
            self.buckets.set_ranks(self._ranking.compute_ranks(wave_count))

    def _count_waves(self, min_width: float) -> int:
        count = self._wave_count
        while count > 1 and self._tasks.task_count < count * self._level_count * min_width:
            count //= 2
        return count

    def prefer_depth(self) -> None:
        """From now on launch the tasks nearest to a final result first, which keeps the fewest outputs alive."""
        if self._wave_count:
            self._wave_count = 0
            self.buckets.set_ranks(self._ranking.compute_depth_first_ranks())
