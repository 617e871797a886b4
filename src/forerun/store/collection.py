"""Deletes the blobs of deleted jobs. The absence of a job's record never deletes a blob of that job."""

import logging
import time
from collections.abc import Awaitable, Callable

from forerun.sink.blob_protocol import get_parent_group, get_result_group, get_submission_group
from forerun.store.catalog import Catalog
from forerun.store.disk.storage import BlobStorage
from forerun.store.replica import Replica

logger = logging.getLogger(__name__)

# These two only save repeated uploads; the incarnation provides the safety.
ABANDONED_UPLOAD_TIMEOUT_S = 6 * 3600.0
RESUBMISSION_TIMEOUT_S = 60.0  # For an upload that repeats the submission of a deleted job.


class Collector:
    """A result group is deleted when its job has a tombstone.

    A store creates the result group of every job that it sees, and a submission group outlives its result groups. One
    that has neither a result group nor a tombstone holds an upload that never became a job, and expires.
    """

    def __init__(
        self, replica: Replica, storage: BlobStorage, catalog: Catalog, renew_incarnation: Callable[[], Awaitable[None]]
    ) -> None:
        self._replica = replica
        self._storage = storage
        self._catalog = catalog
        self._renew_incarnation = renew_incarnation
        self._deleted_jobs: set[tuple[str, int]] = set()
        self._tombstone_times: dict[str, float] = {}  # By group: when this process first saw its latest tombstone.

    async def collect_groups(self) -> None:
        for job in await self._catalog.list_tombstones():
            if (job.id, job.key) not in self._deleted_jobs:
                self._deleted_jobs.add((job.id, job.key))
                group = get_result_group(job)
                self._tombstone_times[group] = self._tombstone_times[get_parent_group(group)] = time.monotonic()
        if not await self._find_garbage():
            return
        # A write that began before the fence can no longer commit with this store's acknowledgement, and a later one
        # updates the use time of its group. What is garbage below thus stays garbage.
        fenced_at = time.monotonic()
        await self._renew_incarnation()
        for group in await self._find_garbage():
            if await self._replica.delete_group(group, unused_since=fenced_at):
                logger.info("deleted the blobs of group %s", group)

    async def _find_garbage(self) -> set[str]:
        groups = set(await self._storage.list_groups())
        result_groups = {group for group in groups if group != get_parent_group(group)}
        garbage = result_groups & self._tombstone_times.keys()
        unreferenced = groups - result_groups - set(map(get_parent_group, result_groups - garbage))
        if expired := set(filter(self._has_expired, unreferenced)):
            expired -= {get_submission_group(job.id, job.group_key) for job in await self._catalog.list_jobs()}
        return garbage | expired

    def _has_expired(self, group: str) -> bool:
        used_at = self._replica.get_use_time(group)
        if group not in self._tombstone_times:
            return time.monotonic() - used_at > ABANDONED_UPLOAD_TIMEOUT_S
        return used_at < self._tombstone_times[group] or time.monotonic() - used_at > RESUBMISSION_TIMEOUT_S
