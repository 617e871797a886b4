"""Coordinates a write that has blobs: first a majority of stores makes them durable, then the record follows."""

import logging
import math
import time

from msgspec.structs import replace

from forerun.errors import BlobUnavailableError, ClusterUnavailableError, FencedError
from forerun.net.access import User
from forerun.sink.blob_protocol import LogPosition
from forerun.sink.protocol import AppendBatch, ExtendJob, RestoreJob, SubmitJob
from forerun.sink.records import Action, JobRecord
from forerun.store.actions import create_action
from forerun.store.blob_service import BlobService
from forerun.store.metadata import Metadata

logger = logging.getLogger(__name__)

_MAX_CLOCK_SKEW_S = 60.0  # Between the clocks of two stores.


class Coordinator:
    """Holds no state that a write depends on, so any store can resume a write that another began."""

    def __init__(self, blobs: BlobService, metadata: Metadata) -> None:
        self.append_count = 0
        self.append_seconds = 0.0
        self.fenced_count = 0
        self._blobs = blobs
        self._metadata = metadata

    async def submit_job(self, request: SubmitJob, user: User) -> JobRecord | None:
        started_at = time.monotonic()
        acknowledgements = await self._blobs.replicate_submission(request.job, request.blobs)
        submit_s = request.job.submit_s + time.monotonic() - started_at
        last_job, now = await self._metadata.find_last_job(), time.time()
        if last_job and now <= last_job.submitted_at <= now + _MAX_CLOCK_SKEW_S:  # Another store's clock is ahead.
            now = math.nextafter(last_job.submitted_at, math.inf)
        actions = (Action("submit", user.name, now, request.job.id),)
        job = replace(request.job, state="running", run=1, submit_s=submit_s, submitted_at=now, actions=actions)
        return await self._metadata.create_job(job, request, acknowledgements)

    async def extend_job(self, request: ExtendJob) -> bool:
        """Adds blobs only to a job that can accept the append, because they stay until the job is deleted."""
        job = await self._metadata.prepare_submission(request.job.id, 0)
        if not isinstance(job, JobRecord) or job.key != request.job.key:
            return False
        is_expected = job.is_open and job.state == "running" and job.appends_digest == request.previous_digest
        if not is_expected and job.appends_digest != request.job.appends_digest:
            return False
        acknowledgements = await self._blobs.replicate_submission(job, request.blobs)
        return await self._metadata.extend_job(request, acknowledgements)

    async def restore_job(self, request: RestoreJob, user: User) -> JobRecord | None:
        acknowledgements = await self._blobs.replicate_submission(request.image.assignment.job, request.blobs)
        action = create_action("restore", user, request.image.assignment.job.id)
        return await self._metadata.restore_job(request, acknowledgements, action)

    async def append_batch(self, request: AppendBatch) -> None:
        try:
            await self._commit_batch(request)
        except FencedError as error:
            self.fenced_count += 1
            logger.info("refused a commit: %s", error)
            raise

    async def _commit_batch(self, request: AppendBatch) -> None:
        started_at = time.monotonic()
        blobs = replace(request.blobs, log_position=LogPosition(request.partition, request.log_index))
        try:
            acknowledgements = await self._blobs.replicate_blobs(request.job, blobs)
        except BlobUnavailableError:
            if await self._metadata.is_entry_appended(request):
                return
            raise
        if not await self._metadata.append_entry(request, acknowledgements):
            raise ClusterUnavailableError(f"one of {', '.join(acknowledgements)} has revoked its acknowledgement")
        self.append_count += 1
        self.append_seconds += time.monotonic() - started_at
