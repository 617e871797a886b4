"""Observes the running jobs once a second, and writes their histories. monitoring/recorder.py has the rules."""

import asyncio
import logging
import time
from contextlib import suppress
from typing import NoReturn

from forerun.config import ClusterConfig
from forerun.errors import ForerunError
from forerun.messages.status import GetForgottenWorkers
from forerun.monitoring.history import encode_history, observe_job
from forerun.monitoring.incidents import Incident
from forerun.monitoring.observer import NodeObserver
from forerun.monitoring.recorder import JobRecorder
from forerun.sink.client import SinkClient
from forerun.sink.protocol import STATUS_INTERVAL_S, GetHistory, JobProgress, ReportStatus
from forerun.sink.records import StoreStatus
from forerun.store import tables
from forerun.store.commands import PutHistory
from forerun.store.ordering.replication import ReplicatedRecords

logger = logging.getLogger(__name__)

MAX_WRITES_PER_INTERVAL = 8


class HistoryService:
    def __init__(self, config: ClusterConfig, records: ReplicatedRecords, store_index: int) -> None:
        self._config = config
        self._records = records
        self._store_index = store_index
        self._observer = NodeObserver([member.name for member in config.schedulers])
        self._recorders: dict[int, JobRecorder] = {}  # This and _progress are by job key.
        self._progress: dict[int, JobProgress] = {}  # Outlasts an outage, during which the records cannot be read.

    def record_status(self, request: ReportStatus) -> None:
        self._observer.record_status(request.status, round(time.time(), 1))

    def list_forgotten_workers(self, request: GetForgottenWorkers) -> list[Incident]:
        return self._observer.list_forgotten_workers(time.time())

    def get_history(self, request: GetHistory) -> tuple[bytes, float]:
        return tables.get_history(self._records.get_records(), request.job_key), time.time()

    async def observe_continuously(self) -> NoReturn:
        """Runs in every state of the store, because an outage is worth recording."""
        async with SinkClient(self._config) as sink:
            while True:
                await asyncio.sleep(STATUS_INTERVAL_S)
                with suppress(ForerunError):
                    self._read_jobs()
                if self._progress:
                    self._observe_jobs(await sink.get_store_statuses())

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

    def _observe_jobs(self, stores: list[StoreStatus]) -> None:
        now, observer = round(time.time(), 1), self._observer
        if health := observer.assess_health(stores, now):
            schedulers = observer.list_schedulers(now)
            for key, (job, summaries) in self._progress.items():
                observation = observe_job(job, summaries, schedulers, health, observer.observing_since)
                self._recorders[key].add_observation(job, observation)
