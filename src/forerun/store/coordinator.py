"""Coordinates a write that has blobs: first a majority of stores makes them durable, then etcd orders it."""

import logging
import time

from msgspec.structs import replace

from forerun.errors import BlobUnavailableError, ClusterUnavailableError, FencedError, InvalidInputError
from forerun.sink.pool import StorePool
from forerun.sink.protocol import AppendBatch, BlobSet, StoreBlobs, SubmitJob
from forerun.sink.records import JobRecord
from forerun.sink.tasks import BackgroundTasks
from forerun.store.metadata import Acknowledgements, Metadata
from forerun.store.replica import Replica

logger = logging.getLogger(__name__)


class Coordinator:
    """Holds no state that a write depends on, so any store can resume a write that another began."""

    def __init__(self, replica: Replica, metadata: Metadata, pool: StorePool) -> None:
        self.append_count = 0
        self.append_seconds = 0.0
        self.fenced_count = 0
        self._replica = replica
        self._metadata = metadata
        self._pool = pool
        self._tasks = BackgroundTasks()

    def close(self) -> None:
        self._tasks.close()

    async def replicate_blobs(self, job_id: str, blobs: BlobSet) -> Acknowledgements:
        """Send blobs to every store, and return as soon as a majority has acknowledged them."""
        request = StoreBlobs(job_id, blobs)
        tasks = {self._replica.name: self._tasks.start_task(self._replica.store_blobs(job_id, blobs))}
        for name in self._pool.links.keys() - tasks.keys():
            tasks[name] = self._tasks.start_task(self._pool.links[name].call(request, int))
        return await self._pool.wait_for_majority(tasks)

    async def submit_job(self, request: SubmitJob) -> JobRecord | None:
        if request.blobs.published:  # Only a scheduler knows whether a worker's bytes are verified.
            raise InvalidInputError("a submission cannot have published blobs")
        started_at = time.monotonic()
        acknowledgements = await self.replicate_blobs(request.job.id, request.blobs)
        submit_s = request.job.submit_s + time.monotonic() - started_at
        job = replace(request.job, state="running", run=1, submit_s=submit_s, submitted_at=time.time())
        return await self._metadata.create_job(job, request.deletion_revision, acknowledgements)

    async def append_batch(self, request: AppendBatch) -> None:
        try:
            await self._commit_batch(request)
        except FencedError as error:
            self.fenced_count += 1
            logger.info("refused a commit: %s", error)
            raise

    async def _commit_batch(self, request: AppendBatch) -> None:
        started_at = time.monotonic()
        try:
            acknowledgements = await self.replicate_blobs(request.job.id, request.blobs)
        except BlobUnavailableError:
            if await self._metadata.is_entry_appended(request):
                return
            raise
        if not await self._metadata.append_entry(request, acknowledgements):
            raise ClusterUnavailableError(f"one of {', '.join(acknowledgements)} has revoked its acknowledgement")
        self.append_count += 1
        self.append_seconds += time.monotonic() - started_at
