"""Zero-overhead model of a job whose workers are lost. Without losses it is the model of docs/performance.md.

One queue serves the longest remaining path first, and a task may start on 16 unverified inputs. Messages, transfers,
commits and failovers take no time, and any slot may run any execution.

A lost worker takes its running executions with it, and the audits whose verdicts it has yet to return. They are
repeated at once. Everything else survives at no cost: every output of an execution that has ended, even if only lost
workers had it, and every verdict. So the model never recomputes, and a replacement is usable from its first instant.
"""

import heapq
import math
import random
from collections import defaultdict, deque
from collections.abc import Iterable, Sequence
from itertools import count
from typing import NamedTuple

from forerun.workloads.check_ledger import Task

MAX_UNVERIFIED_INPUTS = 16
PRIMARY_END, AUDIT_END, VERDICT, LOSS = range(4)


class Loss(NamedTuple):
    at_s: float
    worker: int
    is_replaced: bool


class Outcome(NamedTuple):
    night_s: float
    p99_release_s: float  # When 99% of the samples had all their tasks verified.
    killed_share: float  # Of the executions.


class Model:
    def __init__(self, tasks: Sequence[Task], worker_slots: Sequence[int], failure_rate: float, seed: int) -> None:
        """tasks must be in topological order."""
        indices = {task.id: index for index, task in enumerate(tasks)}
        self._tasks, self._worker_slots, self._failure_rate = tasks, worker_slots, failure_rate
        self._rng = random.Random(seed)
        self._consumers: list[list[int]] = [[] for _ in tasks]
        self._heights = [0] * len(tasks)
        for index, task in reversed(list(enumerate(tasks))):
            for producer in map(indices.__getitem__, task.inputs):
                self._consumers[producer].append(index)
                self._heights[producer] = max(self._heights[producer], self._heights[index] + 1)
        self._missing_counts = [len(task.inputs) for task in tasks]
        self._unverified_counts = self._missing_counts.copy()
        self._attempt_numbers = [0] * len(tasks)
        self._live: set[int] = set()
        self._produced: set[int] = set()
        self._audited: set[int] = set()
        self._verified_times: dict[int, float] = {}
        self._ready: list[tuple[int, str, int]] = []
        self._due: deque[tuple[int, int, int]] = deque()  # (kind, task, attempt number) of executions without a slot.
        self._free_slots = deque(worker for worker, slots in enumerate(worker_slots) for _ in range(slots))
        self._rng.shuffle(self._free_slots)
        self._events: list[tuple[float, int, int, int, int, int]] = []  # (time, sequence, kind, worker, task, number)
        self._sequence = count()
        self._now = 0.0
        self._execution_count = self._killed_count = 0

    def run_night(self, losses: Iterable[Loss]) -> Outcome:
        for loss in losses:
            self._add_event(loss.at_s, LOSS, loss.worker, loss.is_replaced, 0)
        for task in range(len(self._tasks)):
            self._offer_task(task)
        while len(self._verified_times) < len(self._tasks):
            self._fill_slots()
            self._now, _, kind, worker, task, number = heapq.heappop(self._events)
            if kind == LOSS:
                self._lose_worker(worker, is_replaced=bool(task))
                continue
            if kind != VERDICT:
                self._free_slots.append(worker)
            if self._is_current(task, number):
                self._end_phase(kind, worker, task, number)
        release_times: defaultdict[str, float] = defaultdict(float)
        for task, verified_at in self._verified_times.items():
            if (sample := self._tasks[task].id.partition("/")[0]).startswith("s"):
                release_times[sample] = max(release_times[sample], verified_at)
        p99_release_s = sorted(release_times.values())[math.ceil(0.99 * len(release_times)) - 1]
        return Outcome(self._now, p99_release_s, self._killed_count / self._execution_count)

    def _add_event(self, delay_s: float, kind: int, worker: int, task: int, number: int) -> None:
        heapq.heappush(self._events, (self._now + delay_s, next(self._sequence), kind, worker, task, number))

    def _is_current(self, task: int, number: int) -> bool:
        return task in self._live and number == self._attempt_numbers[task]

    def _is_ready(self, task: int) -> bool:
        has_inputs = not self._missing_counts[task] and self._unverified_counts[task] <= MAX_UNVERIFIED_INPUTS
        return has_inputs and task not in self._live

    def _offer_task(self, task: int) -> None:
        if self._is_ready(task):
            heapq.heappush(self._ready, (-self._heights[task], self._tasks[task].id, task))

    def _fill_slots(self) -> None:
        while self._free_slots and (self._due or self._ready):
            if self._due:
                kind, task, number = self._due.popleft()
                if self._is_current(task, number):
                    self._execution_count += 1
                    duration_s = self._tasks[task].duration_ms / 1000
                    self._add_event(duration_s, kind, self._free_slots.popleft(), task, number)
            elif self._is_ready(task := heapq.heappop(self._ready)[-1]):
                self._live.add(task)
                self._attempt_numbers[task] += 1
                self._due += [(kind, task, self._attempt_numbers[task]) for kind in (PRIMARY_END, AUDIT_END)]

    def _end_phase(self, kind: int, worker: int, task: int, number: int) -> None:
        if kind == AUDIT_END:
            return self._add_event(self._tasks[task].audit_delay_ms / 1000, VERDICT, worker, task, number)
        if kind == PRIMARY_END:
            self._produced.add(task)
            for consumer in self._consumers[task]:
                self._missing_counts[consumer] -= 1
                self._offer_task(consumer)
        elif number <= self._tasks[task].corrupt_attempts or self._rng.random() < self._failure_rate:
            return self._roll_back(task)
        else:
            self._audited.add(task)
        frontier = [task]
        for each in frontier:
            is_decided = each in self._audited and each in self._produced and not self._unverified_counts[each]
            if is_decided and each not in self._verified_times:
                self._verified_times[each] = self._now
                for consumer in self._consumers[each]:
                    self._unverified_counts[consumer] -= 1
                    self._offer_task(consumer)
                frontier += self._consumers[each]

    def _roll_back(self, failed: int) -> None:
        self._live.remove(failed)
        cone = [failed]
        for task in cone:
            for consumer in self._consumers[task] if task in self._produced else ():
                self._missing_counts[consumer] += 1
                if consumer in self._live:
                    self._live.remove(consumer)
                    cone.append(consumer)
            self._produced.discard(task)
            self._audited.discard(task)
        self._offer_task(failed)

    def _lose_worker(self, worker: int, is_replaced: bool) -> None:
        kept = []
        for event in sorted(self._events):
            _, _, kind, holder, task, number = event
            if kind == LOSS or holder != worker:
                kept.append(event)
            elif self._is_current(task, number):
                self._killed_count += 1
                self._due.append((min(kind, AUDIT_END), task, number))
        self._events = kept
        self._free_slots = deque(each for each in self._free_slots if each != worker)
        self._free_slots += [worker] * self._worker_slots[worker] * is_replaced
        self._rng.shuffle(self._free_slots)
