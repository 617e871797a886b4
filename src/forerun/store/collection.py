"""Deletes the blobs of deleted jobs. The absence of a job's record never deletes the last link to a blob."""

import asyncio
import logging
import math
import time
from collections import Counter
from collections.abc import Awaitable, Callable

from forerun.sink.blob_protocol import get_parent_group, get_result_group, get_submission_group
from forerun.store.catalog import Catalog
from forerun.store.disk.storage import BlobStorage
from forerun.store.replica import Replica

logger = logging.getLogger(__name__)

# Until then an interrupted upload can be resumed. The incarnation, not this timeout, provides the safety.
ABANDONED_UPLOAD_TIMEOUT_S = 6 * 3600.0


class Collector:
    """A result group is deleted when its job has a tombstone, or belongs only to a history that was set aside.

    A store creates the result group of every job that it sees, and a submission group outlives its result groups. One
    that has neither a result group nor a tombstone holds an upload that is not a job. It stays while its client
    holds it, and afterwards until it expires or its space is needed.
    """

    def __init__(
        self, replica: Replica, storage: BlobStorage, catalog: Catalog, renew_incarnation: Callable[[], Awaitable[None]]
    ) -> None:
        self._replica = replica
        self._storage = storage
        self._catalog = catalog
        self._renew_incarnation = renew_incarnation
        self._tombstone_times: dict[str, float] = {}  # By group: when this process first saw its latest tombstone.
        self._hold_counts: Counter[str] = Counter()
        self._hold_times: dict[str, float] = {}  # By group: when its latest hold began.
        self._unreferenced_groups: set[str] = set()
        self._checked_group_count: int | None = None  # created_group_count at the last pass, if it found no garbage.

    async def hold_group(self, group: str) -> None:
        """Keep a submission group until cancelled."""
        self._hold_counts[group] += 1
        self._hold_times[group] = time.monotonic()
        try:
            await asyncio.Event().wait()
        finally:
            self._hold_counts -= Counter([group])

    def is_collection_due(self) -> bool:
        """Return whether collect_groups could find garbage without a new tombstone."""
        has_new_groups = self._checked_group_count != self._storage.created_group_count
        return has_new_groups or any(map(self._has_expired, self._unreferenced_groups))

    async def collect_groups(self) -> None:
        self._checked_group_count, group_count = None, self._storage.created_group_count
        tombstones, now = await self._catalog.list_tombstones(), time.monotonic()
        # Only the current ones count, because the store may have set another history aside.
        times = {group: self._tombstone_times.get(group, now) for group in map(get_result_group, tombstones)}
        self._tombstone_times = times | {get_parent_group(group): seen_at for group, seen_at in times.items()}
        if not await self._find_garbage():
            self._checked_group_count = group_count
            return
        # A write that began before the fence can no longer commit with this store's acknowledgement, and a later one
        # updates the use time of its group. What is garbage below thus stays garbage.
        fenced_at = time.monotonic()
        await self._renew_incarnation()
        for group in await self._find_garbage():
            if group not in self._hold_counts and await self._replica.delete_group(group, unused_since=fenced_at):
                self._hold_times.pop(group, None)
                logger.info("deleted the blobs of group %s", group)

    async def _find_garbage(self) -> set[str]:
        groups = set(await self._storage.list_groups())
        result_groups = {group for group in groups if group != get_parent_group(group)}
        garbage = result_groups & self._tombstone_times.keys()
        if set_aside := result_groups & await self._storage.list_set_aside_groups():
            garbage |= set_aside - set(map(get_result_group, await self._catalog.list_jobs()))
        self._unreferenced_groups = groups - result_groups - set(map(get_parent_group, result_groups - garbage))
        if expired := set(filter(self._has_expired, self._unreferenced_groups)):
            expired -= {get_submission_group(job.id, job.group_key) for job in await self._catalog.list_jobs()}
        return garbage | expired

    def _has_expired(self, group: str) -> bool:
        if group in self._hold_counts:
            return False
        needed_at = max(self._tombstone_times.get(group, -math.inf), self._storage.space.refused_at)
        idle_s = time.monotonic() - self._replica.get_use_time(group)
        return needed_at > self._hold_times.get(group, -math.inf) or idle_s > ABANDONED_UPLOAD_TIMEOUT_S
