"""Decides when a store writes its observations of the running jobs into their histories.

Every store observes, also without a majority, and keeps the observations that the stored history does not cover.
Each waits longer than the one before it to write them. So one store normally writes, another takes over without a
gap when that one dies, and a store that outlasts an outage records it afterwards.
"""

from collections.abc import Iterable
from functools import reduce
from itertools import dropwhile, pairwise

from forerun.monitoring.history import (
    MAX_GAP_S,
    JobHistory,
    Observation,
    decode_history,
    extend_history,
    rewind_history,
)
from forerun.monitoring.incidents import update_incidents
from forerun.monitoring.observer import PAUSE_THRESHOLD_S
from forerun.sink.records import JobRecord

MAX_PENDING_OBSERVATIONS = 120
MAX_WRITE_INTERVAL_S = MAX_GAP_S / 2
STORE_DELAY_S = 1.5
OUTAGE_DELAY_S = 3 * STORE_DELAY_S  # If this store was only cut off, one of the first three is in the majority.
RESTART_DELAY_S = OUTAGE_DELAY_S + 5 * STORE_DELAY_S  # Any store that has kept running knows more.


class JobRecorder:
    def __init__(self, job: JobRecord) -> None:
        self.job = job  # As of the latest observation.
        self.stored_data = b""
        self._stored = decode_history(job, self.stored_data)
        self._pending: list[Observation] = []

    @property
    def is_finished(self) -> bool:
        return self.job.state != "running" and not self._pending

    @property
    def recorded_at(self) -> float:
        return self._stored.recorded_at

    def add_observation(self, job: JobRecord, observation: Observation) -> None:
        self.job, now = job, observation.point.time
        while self._pending and self._pending[-1].point.time > now:  # This store's clock was set back.
            self._pending.pop()
        if self.recorded_at > max(now, observation.max_store_time) + MAX_GAP_S:
            self._stored, self._pending = rewind_history(self._stored, now), []
        if now > self.recorded_at:  # Another store's clock may be ahead.
            self._pending.append(observation)
        if len(self._pending) > MAX_PENDING_OBSERVATIONS:
            # Drop the observation that follows its predecessor soonest, preferably one with as many faults.
            ranks = [
                (len(earlier.health.faults) != len(later.health.faults), later.point.time - earlier.point.time)
                for earlier, later in pairwise(self._pending[:-1])
            ]
            del self._pending[ranks.index(min(ranks)) + 1]

    def apply_stored_history(self, data: bytes) -> None:
        """Drop the observations that data covers."""
        if data == self.stored_data:
            return
        self.stored_data, self._stored = data, decode_history(self.job, data)
        pending: Iterable[Observation] = (each for each in self._pending if each.point.time > self.recorded_at)
        if any(each.health.has_outage for each in self._pending if each.point.time < self.recorded_at):
            # A majority has recorded that time, so it was this store that was cut off.
            pending = dropwhile(lambda observation: observation.health.has_outage, pending)
        self._pending = list(pending)

    def is_write_due(self, store_index: int, now: float) -> bool:
        if not self._pending or self._pending[-1].health.has_outage:
            return False
        first, last, incidents = self._pending[0], self._pending[-1], self._stored.incidents
        if self.job.state == "running" and now - last.point.time > PAUSE_THRESHOLD_S:
            return False
        outage_ends = [
            earlier.point.time
            for earlier, later in pairwise(self._pending)
            if earlier.health.has_outage and not later.health.has_outage
        ]
        if last.observing_since > self.recorded_at + STORE_DELAY_S and last.run == self._stored.run:
            due_at = max([last.observing_since, *outage_ends]) + RESTART_DELAY_S
        elif outage_ends:
            due_at = outage_ends[0] + OUTAGE_DELAY_S
        else:
            age_s = max(first.point.time - self.job.submitted_at, 0)
            due_at = first.point.time + min(age_s / 10, MAX_WRITE_INTERVAL_S)
            changes = (each for each in self._pending if update_incidents(incidents, each.health) != incidents)
            if urgent := next(changes, None if self.job.state == "running" else last):
                due_at = min(due_at, urgent.point.time)
        return now >= due_at + store_index * STORE_DELAY_S

    def build_history(self) -> JobHistory:
        return reduce(extend_history, self._pending, self._stored)
