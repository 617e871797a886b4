"""Observes the running jobs once a second, and writes their histories. monitoring/recorder.py has the rules."""

import asyncio
import logging
import time
from collections.abc import AsyncIterator, Iterable
from contextlib import suppress
from itertools import islice
from math import ceil, inf
from operator import attrgetter
from typing import NoReturn

from forerun.config import ClusterConfig
from forerun.errors import ForerunError
from forerun.messages.status import GetForgottenWorkers
from forerun.monitoring.history import StatusesByJob, encode_history, observe_job
from forerun.monitoring.incidents import Incident
from forerun.monitoring.observer import NodeObserver
from forerun.monitoring.recorder import JobRecorder
from forerun.net.membership import Membership
from forerun.sink.client import SinkClient
from forerun.sink.protocol import STATUS_INTERVAL_S, GetHistory, GetStoreTime, JobProgress, ReportStatus
from forerun.sink.quorum import compute_majority
from forerun.sink.records import StoreStatus
from forerun.store import tables
from forerun.store.commands import PutHistory
from forerun.store.ordering.replication import ReplicatedRecords

logger = logging.getLogger(__name__)

MAX_WRITES_PER_INTERVAL = 8
MAX_JOBS_PER_STEP = 200
MAX_WAITING_JOBS_PER_INTERVAL = 200  # The jobs without a running task are observed in turn, and at each fault.


class StatusPoller:
    """A store whose replies are only late keeps its last status."""

    def __init__(self, sink: SinkClient) -> None:
        self._sink = sink
        self._statuses: dict[str, StoreStatus] = {}  # The last that each store sent in time.
        self._reply_counts: dict[str, int] = {}

    async def poll_stores(self) -> list[StoreStatus]:
        statuses = await self._sink.get_store_statuses()
        previous_counts, self._reply_counts = self._reply_counts, self._sink.count_replies()
        self._statuses |= {each.name: each for each in statuses if each.state != "unreachable"}
        return [
            self._statuses.get(each.name, each) if count != previous_counts.get(each.name) else each
            for each, count in zip(statuses, self._reply_counts.values(), strict=True)
        ]


class HistoryService:
    def __init__(self, config: ClusterConfig, records: ReplicatedRecords, store_index: int) -> None:
        self._config = config
        self._records = records
        self._store_index = store_index
        self._observer = NodeObserver([member.name for member in config.get_membership().schedulers])
        self._recorders: dict[int, JobRecorder] = {}  # This and _progress are by job key.
        self._progress: dict[int, JobProgress] = {}  # Outlasts an outage, during which the records cannot be read.
        self._due_keys: list[int] = []  # Those of _progress that this interval has read.
        self._interval_count = 0
        self._fault_nodes: set[tuple[str, str]] = set()  # With the kind, as of the last observation.
        config.credentials.tracker.add_listener(self)

    def apply_membership(self, membership: Membership) -> None:
        self._observer.set_schedulers([member.name for member in membership.schedulers])

    def record_status(self, request: ReportStatus) -> None:
        self._observer.record_status(request.status, round(time.time(), 1))

    def list_forgotten_workers(self, request: GetForgottenWorkers) -> list[Incident]:
        return self._observer.list_forgotten_workers(time.time())

    def get_history(self, request: GetHistory) -> tuple[bytes, float]:
        return tables.get_history(self._records.get_records(), request.job_key), time.time()

    async def observe_continuously(self) -> NoReturn:
        """Runs in every state of the store, because an outage is worth recording."""
        async with SinkClient(self._config) as sink:
            poller = StatusPoller(sink)
            while True:
                await asyncio.sleep(STATUS_INTERVAL_S)
                with suppress(ForerunError):
                    await self._read_jobs()
                if self._progress:
                    sent_at = time.time()
                    stores, times = await asyncio.gather(poller.poll_stores(), sink.call_stores(GetStoreTime(), float))
                    has_majority = len(times) >= compute_majority(len(stores))
                    max_store_time = max(times) if has_majority else inf
                    await self._observe_jobs(stores, sent_at - min([sent_at, *times]), max_store_time)

    async def write_continuously(self) -> NoReturn:
        while True:
            await asyncio.sleep(STATUS_INTERVAL_S / 2)
            try:
                await self._write_due_histories()
            except ForerunError as error:
                logger.info("writing a job's history will be retried: %s", error)

    async def _write_due_histories(self) -> None:
        """Write up to MAX_WRITES_PER_INTERVAL histories, the least recent first."""
        if not any(map(self._is_write_due, self._recorders.values())):
            return
        await self._records.read_records()  # Another store may have written while this one was cut off.
        recorders = sorted(self._recorders.values(), key=attrgetter("recorded_at"))
        refreshed = map(self._refresh_recorder, filter(self._is_write_due, recorders))
        for recorder in list(islice(filter(self._is_write_due, refreshed), MAX_WRITES_PER_INTERVAL)):
            data = encode_history(recorder.build_history())
            await self._records.run_command(PutHistory.create(recorder.job, recorder.stored_data, data))
            self._refresh_recorder(recorder)

    def _is_write_due(self, recorder: JobRecorder) -> bool:
        return recorder.is_write_due(self._store_index, time.time())

    def _refresh_recorder(self, recorder: JobRecorder) -> JobRecorder:
        recorder.apply_stored_history(tables.get_history(self._records.get_records(), recorder.job.key))
        return recorder

    async def _read_jobs(self) -> None:
        """Follow the running jobs, and each other job until its last observation is stored."""
        recorders, progress, due_keys = {}, {}, []
        running_keys = set(tables.list_job_keys(self._records.get_records(), tables.RUNNING_JOBS))
        keys = sorted(running_keys.union(key for key, each in self._recorders.items() if not each.is_finished))
        self._interval_count, stride = self._interval_count + 1, ceil(len(keys) / MAX_WAITING_JOBS_PER_INTERVAL) or 1
        selected_keys = {*keys[self._interval_count % stride :: stride], *self._list_busy_keys()}
        async for key in _iterate_cooperatively(keys):
            known = self._recorders.get(key)
            if known and key not in selected_keys and (known.job.state == "running") == (key in running_keys):
                recorders[key] = known
                if key in running_keys and key in self._progress:
                    progress[key] = self._progress[key]
            elif assignment := tables.get_assignment(reader := self._records.get_records(), key):
                job = assignment.job
                recorder = recorders[key] = self._refresh_recorder(known or JobRecorder(job))
                if "running" in (job.state, recorder.job.state):
                    progress[key] = job, [log.summary for log in tables.list_log_states(reader, job)]
                    due_keys.append(key)
        self._recorders, self._progress, self._due_keys = recorders, progress, due_keys

    def _list_busy_keys(self) -> list[int]:
        schedulers = self._observer.list_schedulers(time.time())
        return [each.job_key for scheduler in schedulers for each in scheduler.partitions if each.running_count]

    async def _observe_jobs(self, stores: list[StoreStatus], clock_lead_s: float, max_store_time: float) -> None:
        now, observer = round(time.time(), 1), self._observer
        if health := observer.assess_health(stores, now):
            statuses = StatusesByJob(observer.list_schedulers(now))
            previous_nodes, self._fault_nodes = self._fault_nodes, {(each.kind, each.node) for each in health.faults}
            async for key in _iterate_cooperatively(
                self._due_keys if self._fault_nodes == previous_nodes else self._progress
            ):
                job, summaries = self._progress[key]
                observation = observe_job(job, summaries, statuses.select_job(key), health, observer.observing_since)
                observation = observation._replace(clock_lead_s=clock_lead_s, max_store_time=max_store_time)
                self._recorders[key].add_observation(job, observation)


async def _iterate_cooperatively(job_keys: Iterable[int]) -> AsyncIterator[int]:
    """Let the event loop serve requests after every MAX_JOBS_PER_STEP keys."""
    for count, key in enumerate(job_keys, 1):
        yield key
        if count % MAX_JOBS_PER_STEP == 0:
            await asyncio.sleep(0)
