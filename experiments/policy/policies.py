"""Policies for the model. A policy is named ORDER:THROTTLE, each part as NAME or NAME/ARGUMENT/..."""

import heapq
import math
from collections.abc import Callable

import numpy as np

from experiments.policy.model import Simulation
from experiments.policy.orders import ORDERS, WIDE_JOIN_FAN_IN
from experiments.policy.scenarios import TIME_SCALE
from forerun.partition.launch.level_window import LevelWindow, measure_ancestry_widths
from forerun.partition.launch.policy import MIN_WINDOW_REMOTE_SHARE
from forerun.workloads.generate import MAX_AUDIT_MS, MIN_AUDIT_MS

INFINITY = float("inf")


class Policy:
    """A priority queue that holds back the tasks that is_admissible refuses."""

    def __init__(self, simulation: Simulation, keys: list[int], partitions: list[int]):
        self.simulation, self.graph, self.partitions = simulation, simulation.graph, partitions
        count = self.graph.task_count
        self.keys = [key * count + task for task, key in enumerate(keys)]
        self.queue = []
        self.queued = bytearray(count)

    def push(self, task: int) -> None:
        if not self.queued[task]:
            self.queued[task] = 1
            heapq.heappush(self.queue, self.keys[task])

    def pop(self) -> int:
        while self.queue:
            task = heapq.heappop(self.queue) % self.graph.task_count
            self.queued[task] = 0
            if self.simulation.is_ready(task) and self.is_admissible(task):
                return task
        return -1

    def is_admissible(self, task: int) -> bool:
        raise NotImplementedError

    def on_input_verified(self, task: int) -> None:
        self.push(task)

    def on_output(self, task: int) -> None:
        pass

    def on_verdict(self, task: int, failed: bool) -> None:
        pass

    def on_tick(self) -> None:
        pass


class InputLimitPolicy(Policy):
    """Launches a task on at most limit unverified inputs."""

    def __init__(self, *context, limit: float):
        super().__init__(*context)
        self.limit = limit

    def is_admissible(self, task: int) -> bool:
        return self.simulation.unverified_counts[task] <= self.limit


class OraclePolicy(Policy):
    """Knows every verdict in advance and launches only on correct inputs. No real throttle can do better."""

    def is_admissible(self, task: int) -> bool:
        return not any(map(self.simulation.faulty.__getitem__, self.graph.inputs[task]))


class RiskPolicy(Policy):
    """Launches a task if its unaudited ancestors times the learned failure rate is at most max_risk.

    A task above busy_risk launches only if no other task can.
    """

    RECHECK_SHARE = 1 / 32  # Of the mean audit turnaround.

    def __init__(self, simulation, keys, partitions, max_risk: float, busy_risk: float = INFINITY):
        super().__init__(simulation, keys, partitions)
        self.max_risk, self.busy_risk = max_risk, min(busy_risk, max_risk)
        self.failure_count, self.verdict_count = 1, 100
        self.turnaround_sum = 0.0
        self.output_times = [0.0] * self.graph.task_count
        self.held, self.deferred = set(), []
        self.next_recheck_time = 0.0
        self.is_idle = False

    def estimate_exposure(self, task: int, limit: float) -> float:
        """Return the number of unaudited ancestors, or any value above limit if it is above limit."""
        raise NotImplementedError

    def is_within_risk(self, task: int, risk: float) -> bool:
        limit = risk * self.verdict_count / self.failure_count
        return self.estimate_exposure(task, limit) <= limit

    def is_admissible(self, task: int) -> bool:
        if self.is_within_risk(task, self.busy_risk):
            return True
        self.held.add(task)
        if self.busy_risk < self.max_risk:
            heapq.heappush(self.deferred, self.keys[task])
        return False

    def pop(self) -> int:
        if (task := super().pop()) >= 0:
            return task
        while self.deferred:
            task = heapq.heappop(self.deferred) % self.graph.task_count
            if self.simulation.is_ready(task) and self.is_within_risk(task, self.max_risk):
                return task
        return -1

    def on_input_verified(self, task: int) -> None:
        if not self.simulation.unverified_counts[task]:
            self.push(task)

    def on_output(self, task: int) -> None:
        self.output_times[task] = self.simulation.now

    def on_verdict(self, task: int, failed: bool) -> None:
        self.verdict_count += 1
        self.failure_count += failed
        self.turnaround_sum += self.simulation.now - self.output_times[task]

    def on_tick(self) -> None:
        if self.simulation.now >= self.next_recheck_time:
            self.next_recheck_time = self.simulation.now + self.RECHECK_SHARE * self.turnaround_sum / self.verdict_count
            for task in self.held:
                self.push(task)
            self.held.clear()
            self.deferred.clear()


class ExactPolicy(RiskPolicy):
    """Counts unaudited ancestors exactly over the whole job. Memory is quadratic, so only for small graphs."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.unaudited_mask = 0
        self.ancestor_masks = [0] * self.graph.task_count
        for task in reversed(self.graph.reverse_order):
            for source in self.graph.inputs[task]:
                self.ancestor_masks[task] |= self.ancestor_masks[source] | 1 << source

    def estimate_exposure(self, task: int, limit: float) -> float:
        return (self.ancestor_masks[task] & self.unaudited_mask).bit_count()

    def on_output(self, task: int) -> None:
        super().on_output(task)
        self.unaudited_mask |= 1 << task

    def on_verdict(self, task: int, failed: bool) -> None:
        super().on_verdict(task, failed)
        self.unaudited_mask ^= 1 << task


class SumPolicy(RiskPolicy):
    """exposure(task) = sum over its unverified inputs of 1 + exposure(input), as of the input's launch."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.exposures = [0.0] * self.graph.task_count

    def estimate_exposure(self, task: int, limit: float) -> float:
        if self.simulation.unverified_counts[task] > 8 * limit:
            return INFINITY
        verified, exposures = self.simulation.verified, self.exposures
        exposures[task] = sum([1 + exposures[source] for source in self.graph.inputs[task] if not verified[source]])
        return exposures[task]


class WalkPolicy(SumPolicy):
    """Refines a sum above the limit by an exact walk within the partition. Remote inputs count as sent."""

    def estimate_remote_exposure(self, source: int) -> float:
        return 1 + self.exposures[source]

    def estimate_exposure(self, task: int, limit: float) -> float:
        bound = super().estimate_exposure(task, limit)
        if bound <= limit or bound == INFINITY:
            return bound
        verified, audited, partitions = self.simulation.verified, self.simulation.audited, self.partitions
        exposure, visited, pending = 0.0, set(), [task]
        for ancestor in pending:
            for source in self.graph.inputs[ancestor]:
                if verified[source] or source in visited:
                    continue
                visited.add(source)
                if partitions[source] == partitions[task]:
                    exposure += not audited[source]
                    pending.append(source)
                else:
                    exposure += self.estimate_remote_exposure(source)
                if exposure > limit:
                    return exposure
        self.exposures[task] = exposure
        return exposure


class AgedPolicy(WalkPolicy):
    """Discounts a remote input by its age, and assumes that its ancestors are twice as old.

    It is given the true distribution of audit delays, so it bounds what learning that distribution could gain.
    """

    def get_survival(self, age: float) -> float:
        return min(1, max(0, (MAX_AUDIT_MS - age / TIME_SCALE) / (MAX_AUDIT_MS - MIN_AUDIT_MS)))

    def estimate_remote_exposure(self, source: int) -> float:
        age = self.simulation.now - self.output_times[source]
        own = self.get_survival(age)
        return own and own + self.exposures[source] * self.get_survival(2 * age) / own


class LinearPolicy(WalkPolicy):
    """Discounts a remote input linearly with its age, relative to the longest audit turnaround observed."""

    def __init__(self, simulation, keys, partitions, max_risk, busy_risk=INFINITY, inherited_lifetime=0.5):
        super().__init__(simulation, keys, partitions, max_risk, busy_risk)
        self.horizon = 0.0
        self.inherited_lifetime = inherited_lifetime

    def on_verdict(self, task: int, failed: bool) -> None:
        super().on_verdict(task, failed)
        self.horizon = max(self.horizon, self.simulation.now - self.output_times[task])

    def estimate_remote_exposure(self, source: int) -> float:
        age = (self.simulation.now - self.output_times[source]) / (self.horizon or INFINITY)
        return max(0, 1 - age) + self.exposures[source] * max(0, 1 - age / self.inherited_lifetime)


class InferencePolicy(WalkPolicy):
    """Also infers the exposure of a held task from the share of its inputs verified since it was held.

    An input with x unaudited ancestors on average is verified with probability about exp(-x).
    """

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.held_input_counts = {}

    def estimate_exposure(self, task: int, limit: float) -> float:
        unverified_count = self.simulation.unverified_counts[task]
        initial_count = self.held_input_counts.pop(task, unverified_count)
        exposure = INFINITY
        if unverified_count < initial_count:
            exposure = self.exposures[task] = -initial_count * math.log1p(-unverified_count / initial_count)
        if exposure > limit:
            exposure = super().estimate_exposure(task, limit)
        if exposure > limit or unverified_count < initial_count:
            self.held_input_counts[task] = initial_count
        return exposure

    def on_input_verified(self, task: int) -> None:
        self.push(task)


class UntimedPolicy(InferencePolicy):
    """Re-evaluates a held task only when one of its inputs is verified."""

    def on_tick(self) -> None:
        pass


class WindowPolicy(InferencePolicy):
    """Also admits the tasks within the LevelWindow of a partition that has many remote inputs."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        inputs = self.graph.inputs
        self.levels = [0] * self.graph.task_count
        for task in reversed(self.graph.reverse_order):
            self.levels[task] = max([self.levels[source] + 1 for source in inputs[task]], default=0)
        self.windows, self.last_levels = {}, dict.fromkeys(self.partitions, -1)
        for partition in self.last_levels:
            tasks = np.flatnonzero(np.equal(self.partitions, partition))
            own = set(tasks.tolist())
            if len({source for task in own for source in inputs[task]} - own) >= MIN_WINDOW_REMOTE_SHARE * len(own):
                widths = measure_ancestry_widths(tasks.tolist(), own, inputs.__getitem__)
                self.windows[partition] = tasks, LevelWindow(np.take(self.levels, tasks), widths)

    def estimate_exposure(self, task: int, limit: float) -> float:
        if (
            self.levels[task] > self.last_levels[self.partitions[task]]
            or len(self.graph.inputs[task]) >= WIDE_JOIN_FAN_IN
        ):
            return super().estimate_exposure(task, limit)
        self.exposures[task] = min(SumPolicy.estimate_exposure(self, task, limit), limit)
        return self.exposures[task]

    def on_tick(self) -> None:
        verified = np.frombuffer(self.simulation.verified, np.uint8)
        limit = self.max_risk * self.verdict_count / self.failure_count
        for partition, (tasks, window) in self.windows.items():
            self.last_levels[partition] = window.find_last_level(int(verified[tasks].sum()), limit)
        super().on_tick()


THROTTLES = {
    "window": WindowPolicy,
    "infer": InferencePolicy,
    "untimed": UntimedPolicy,
    "oracle": OraclePolicy,
    "exact": ExactPolicy,
    "sum": SumPolicy,
    "walk": WalkPolicy,
    "aged": AgedPolicy,
    "linear": LinearPolicy,
}


def _parse_part(part: str) -> tuple[str, list[float]]:
    name, *arguments = part.split("/")
    return name, [float(argument) for argument in arguments]


def parse_policy(name: str, partitions: list[int] | None = None) -> Callable[[Simulation], Policy]:
    """Return the create_policy argument of simulate. A numeric throttle is a limit on unverified inputs."""
    (order, order_arguments), (throttle, throttle_arguments) = map(_parse_part, name.split(":"))

    def create_policy(simulation: Simulation) -> Policy:
        graph = simulation.graph
        context = (simulation, ORDERS[order](graph, *order_arguments), partitions or [0] * graph.task_count)
        if throttle in THROTTLES:
            return THROTTLES[throttle](*context, *throttle_arguments)
        return InputLimitPolicy(*context, limit=float(throttle))

    return create_policy
