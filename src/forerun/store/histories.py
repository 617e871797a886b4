"""Observes the running jobs once a second, and writes their histories. monitoring/recorder.py has the rules."""

import asyncio
import logging
import math
import time
from contextlib import suppress
from typing import NoReturn

from forerun.config import ClusterConfig
from forerun.errors import ForerunError
from forerun.messages.status import SchedulerStatus
from forerun.monitoring.history import encode_history, observe_job
from forerun.monitoring.incidents import assess_health
from forerun.monitoring.recorder import PAUSE_THRESHOLD_S, JobRecorder
from forerun.sink.client import SinkClient
from forerun.sink.protocol import STATUS_INTERVAL_S, GetHistory, JobProgress, ReportStatus
from forerun.store import tables
from forerun.store.commands import PutHistory
from forerun.store.ordering.replication import ReplicatedRecords

logger = logging.getLogger(__name__)

SCHEDULER_TIMEOUT_S = 3 * STATUS_INTERVAL_S
MAX_WRITES_PER_INTERVAL = 8


class HistoryService:
    def __init__(self, config: ClusterConfig, records: ReplicatedRecords, store_index: int) -> None:
        self._config = config
        self._records = records
        self._store_index = store_index
        self._scheduler_names = [member.name for member in config.schedulers]
        self._statuses: dict[str, tuple[float, SchedulerStatus]] = {}  # With the time.monotonic() of their arrival.
        self._faulty_stores: set[str] = set()
        self._recorders: dict[int, JobRecorder] = {}  # This and _progress are by job key.
        self._progress: dict[int, JobProgress] = {}  # Outlasts an outage, during which the records cannot be read.

    def record_status(self, request: ReportStatus) -> None:
        if request.status.name in self._scheduler_names:
            self._statuses[request.status.name] = time.monotonic(), request.status

    def get_history(self, request: GetHistory) -> tuple[bytes, float]:
        return tables.get_history(self._records.get_records(), request.job_key), time.time()

    async def observe_continuously(self) -> NoReturn:
        """Runs in every state of the store, because an outage is worth recording."""
        observing_since = previous_time = -math.inf
        async with SinkClient(self._config) as sink:
            while True:
                await asyncio.sleep(STATUS_INTERVAL_S)
                with suppress(ForerunError):
                    self._read_jobs()
                if not self._progress:
                    previous_time = -math.inf
                    continue
                now = time.time()
                if now - previous_time > PAUSE_THRESHOLD_S:
                    observing_since = now
                previous_time = now
                await self._observe_jobs(sink, observing_since)

    async def write_continuously(self) -> NoReturn:
        while True:
            await asyncio.sleep(STATUS_INTERVAL_S / 2)
            try:
                if self._list_due_recorders():
                    await self._records.read_records()  # Another store may have written while this one was cut off.
                    self._read_jobs()
                    for recorder in self._list_due_recorders()[:MAX_WRITES_PER_INTERVAL]:
                        data = encode_history(recorder.build_history())
                        await self._records.run_command(PutHistory.create(recorder.job, recorder.stored_data, data))
                    self._read_jobs()
            except ForerunError as error:
                logger.info("writing a job's history will be retried: %s", error)

    def _list_due_recorders(self) -> list[JobRecorder]:
        due = [
            recorder for recorder in self._recorders.values() if recorder.is_write_due(self._store_index, time.time())
        ]
        return sorted(due, key=lambda recorder: recorder.recorded_at)

    def _read_jobs(self) -> None:
        """Follow the running jobs, and each other job until its last observation is stored."""
        reader, recorders, progress = self._records.get_records(), {}, {}
        unfinished_keys = [key for key, recorder in self._recorders.items() if not recorder.is_finished]
        for key in {*tables.list_job_keys(reader, tables.RUNNING_JOBS), *unfinished_keys}:
            if assignment := tables.get_assignment(reader, key):
                job = assignment.job
                recorder = recorders[key] = self._recorders.get(key) or JobRecorder(job)
                recorder.apply_stored_history(tables.get_history(reader, key))
                if "running" in (job.state, recorder.job.state):
                    progress[key] = job, [log.summary for log in tables.list_log_states(reader, job)]
        self._recorders, self._progress = recorders, progress

    async def _observe_jobs(self, sink: SinkClient, observing_since: float) -> None:
        stores, now = await sink.get_store_statuses(), round(time.time(), 1)
        known_names, self._faulty_stores = self._faulty_stores, {each.name for each in stores if not each.is_serving}
        if self._faulty_stores - known_names:
            return  # One timeout can also mean that this process was paused.
        deadline = time.monotonic() - SCHEDULER_TIMEOUT_S
        schedulers = [status for arrived_at, status in self._statuses.values() if arrived_at >= deadline]
        if len(schedulers) < len(self._scheduler_names) and now - observing_since < SCHEDULER_TIMEOUT_S:
            return  # Their first reports may still arrive.
        health = assess_health(stores, self._scheduler_names, schedulers, now, SCHEDULER_TIMEOUT_S)
        for key, (job, summaries) in self._progress.items():
            self._recorders[key].add_observation(job, observe_job(job, summaries, schedulers, health, observing_since))
