"""Hashes every referenced blob, newest job first. It is found through the index, so that is checked too."""

import asyncio
import time
from functools import partial
from typing import NoReturn

from forerun.concurrency import split_batches
from forerun.sink.records import JobRecord
from forerun.store.catalog import Catalog
from forerun.store.disk.storage import BlobStorage
from forerun.store.maintenance.references import ReferenceCursor
from forerun.store.maintenance.repair import Repairer
from forerun.store.maintenance.retries import DUTY_CYCLE, REPAIR_INTERVAL_S, ErrorLog
from forerun.store.replica import Replica

SCRUB_INTERVAL_S = 24 * 3600.0
_PAUSE_PER_JOB_S = 1e-4  # After each job, for each stored one: the longer a pass, the less CPU it uses.
_BATCH_BLOBS = 256


class Scrubber:
    def __init__(
        self, replica: Replica, storage: BlobStorage, catalog: Catalog, repairer: Repairer, errors: ErrorLog
    ) -> None:
        self._replica = replica
        self._storage = storage
        self._catalog = catalog
        self._repairer = repairer
        self._errors = errors

    async def scrub_continuously(self) -> NoReturn:
        while True:
            keys = sorted(self._repairer.jobs, reverse=True)
            cursors = {key: ReferenceCursor(self._catalog, self._replica.read_blobs) for key in keys}
            await self._scrub_jobs(cursors)
            next_pass_at = time.monotonic() + SCRUB_INTERVAL_S
            while cursors and time.monotonic() < next_pass_at:
                await self._scrub_jobs(cursors)
            await asyncio.sleep(next_pass_at - time.monotonic())

    async def _scrub_jobs(self, cursors: dict[int, ReferenceCursor]) -> None:
        """Advance cursors, which are by job key, and remove all but those that had an error."""
        for key, cursor in list(cursors.items()):
            with self._errors.record_errors():
                if stored := self._repairer.jobs.get(key):
                    await cursor.visit_new_references(*stored, partial(self._scrub_blobs, stored.job, cursor))
                del cursors[key]
            job_count = max(len(self._repairer.jobs), 1)
            pause_s = min(job_count * _PAUSE_PER_JOB_S, SCRUB_INTERVAL_S / job_count)
            await asyncio.sleep(REPAIR_INTERVAL_S if key in cursors else pause_s)

    async def _scrub_blobs(
        self, job: JobRecord, cursor: ReferenceCursor, bucket: str, digests: list[bytes]
    ) -> set[bytes]:
        lost = self._repairer.get_lost_digests(job)
        for batch in split_batches(digests, _BATCH_BLOBS):
            started_at = time.monotonic()
            missing = await self._storage.verify_blobs(bucket, batch) - lost
            if missing - cursor.select_optional(bucket, missing):
                self._storage.damage.request_repair(bucket)
            await asyncio.sleep((time.monotonic() - started_at) * (1 / DUTY_CYCLE - 1))
        return lost.intersection(digests)
