"""Decides when a store writes its observations of the running jobs into their histories.

Every store observes, also without a majority, and keeps the observations that the stored history does not cover.
Each waits longer than the one before it to write them. So one store normally writes, another takes over without a
gap when that one dies, and a store that outlasts an outage records it afterwards.
"""

from collections.abc import Iterable
from functools import reduce
from itertools import dropwhile

from forerun.monitoring.history import MAX_GAP_S, JobHistory, Observation, decode_history, extend_history
from forerun.monitoring.incidents import update_incidents
from forerun.sink.records import JobRecord

MAX_PENDING_OBSERVATIONS = 120
MAX_WRITE_INTERVAL_S = MAX_GAP_S / 2
STORE_DELAY_S = 2.5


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
        self.job = job
        self._pending.append(observation)
        if len(self._pending) > MAX_PENDING_OBSERVATIONS:
            del self._pending[1:-1:2]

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

    def is_write_due(self, store_index: int) -> bool:
        if not self._pending or self._pending[-1].health.has_outage:
            return False
        first, last = self._pending[0], self._pending[-1]
        has_changed = update_incidents(self._stored.incidents, last.health) != self._stored.incidents
        interval_s = min((last.point.time - self.job.submitted_at) / 10, MAX_WRITE_INTERVAL_S)
        delay_s = store_index * STORE_DELAY_S
        if store_index or not (has_changed or self.job.state != "running"):
            delay_s += interval_s
        return last.point.time - first.point.time >= delay_s

    def build_history(self) -> JobHistory:
        return reduce(extend_history, self._pending, self._stored)
