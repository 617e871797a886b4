"""A store's copy of the jobs and their owners, kept current by an etcd watch. It serves the long polls."""

import asyncio
import logging
from collections import defaultdict
from collections.abc import Callable
from contextlib import aclosing, suppress
from typing import NoReturn

from forerun.sink import schema
from forerun.sink.pool import RETRY_INTERVAL_S
from forerun.sink.protocol import MAX_POLL_S
from forerun.sink.records import Assignment, Assignments, JobRecord, Ownership
from forerun.store.etcd.client import EtcdClient, EtcdError, Event, get_key, get_range

logger = logging.getLogger(__name__)

_WATCH_LIFETIME_S = 30.0  # etcd does not bound the delay of a watch, so the mirror is reloaded this often.
_INITIAL_REVISION = 1  # Of an empty etcd.


class AssignmentMirror:
    def __init__(self, etcd: EtcdClient, on_job_ended: Callable[[str], None], on_job_deleted: Callable[[], None]):
        self._etcd = etcd
        self._on_job_ended = on_job_ended
        self._on_job_deleted = on_job_deleted
        self._revision = _INITIAL_REVISION
        self._jobs: dict[str, JobRecord] = {}
        self._owners: defaultdict[str, dict[int, tuple[int, Ownership]]] = defaultdict(dict)
        self._assignments: dict[str, Assignment] = {}  # Of the running jobs.
        self._changed = asyncio.Event()

    async def follow_changes(self) -> NoReturn:
        while True:
            try:
                revision = await self._load_all()
                watch = self._etcd.watch_prefix(schema.CONTROL_PREFIX, revision + 1)
                async with aclosing(watch), asyncio.timeout(_WATCH_LIFETIME_S):
                    async for events in watch:
                        self._apply_events(events)
            except TimeoutError:
                continue
            except EtcdError as error:
                logger.info("restarting the watch of jobs: %s", error)
            await asyncio.sleep(RETRY_INTERVAL_S)

    async def wait_for_assignments(self, known_revision: int) -> Assignments | None:
        min_revision = known_revision + 1
        if known_revision < _INITIAL_REVISION:  # The first reply includes every job acknowledged before the request.
            (items,) = await self._etcd.read_ranges(get_key(schema.CONTROL_REVISION_KEY))
            min_revision = items[0].mod_revision if items else _INITIAL_REVISION
        if not await self._wait_until(lambda: self._revision >= min_revision, MAX_POLL_S):
            return None
        return Assignments(self._revision, sorted(self._assignments.values(), key=lambda item: item.job.key))

    async def wait_for_job_end(self, job: JobRecord, timeout_s: float) -> None:
        """Return when job.run has ended, or after timeout_s. The mirror may not have seen that run start yet."""

        def has_ended() -> bool:
            current = self._jobs.get(job.id)
            if current is None or current.key != job.key:
                return self._revision > job.key
            return current.run >= job.run and current.state != "running"

        await self._wait_until(has_ended, timeout_s)

    async def _wait_until(self, condition: Callable[[], bool], timeout_s: float) -> bool:
        with suppress(TimeoutError):
            async with asyncio.timeout(timeout_s):
                while not condition():
                    await self._changed.wait()
        return condition()

    async def _load_all(self) -> int:
        result = await self._etcd.run_reads([get_range(schema.CONTROL_PREFIX)])
        (items,) = result.get_ranges()
        job_keys = {item.create_revision for item in items if item.key.startswith(schema.JOBS_PREFIX)}
        for job in [job for job in self._jobs.values() if job.key not in job_keys]:
            self._remove_job(job.id)
        self._apply_events([Event(item) for item in items])
        return result.header.revision

    def _apply_events(self, events: list[Event]) -> None:
        changed_ids = set()
        for event in events:
            item = event.kv
            self._revision = max(self._revision, item.mod_revision)
            if event.type == "DELETE":
                if item.key.startswith(schema.JOBS_PREFIX):
                    self._remove_job(schema.parse_job_key(item.key))
            elif item.key.startswith(schema.JOBS_PREFIX):
                job = schema.decode_job(item.value, item.create_revision)
                self._jobs[job.id] = job
                changed_ids.add(job.id)
            elif item.key.startswith(schema.OWNERS_PREFIX):
                job_id, partition = schema.parse_partition_key(item.key)
                self._owners[job_id][partition] = schema.OWNER_FORMAT.decode(item.value)
                changed_ids.add(job_id)
        for job_id in changed_ids & self._jobs.keys():
            self._update_assignment(self._jobs[job_id])
        self._changed.set()
        self._changed = asyncio.Event()

    def _update_assignment(self, job: JobRecord) -> None:
        if job.state != "running":
            self._assignments.pop(job.id, None)
            self._on_job_ended(job.id)
            return
        owners = [Ownership()] * job.partition_count
        for partition, (run, ownership) in self._owners[job.id].items():
            owners[partition] = ownership if run == job.run else Ownership(epoch=ownership.epoch)
        self._assignments[job.id] = Assignment(job, owners)

    def _remove_job(self, job_id: str) -> None:
        self._jobs.pop(job_id, None)
        self._owners.pop(job_id, None)
        self._assignments.pop(job_id, None)
        self._on_job_ended(job_id)
        self._on_job_deleted()
