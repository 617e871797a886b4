"""Derives the objects that a job needs from its submission and its logs."""

import asyncio
from collections import defaultdict

from forerun.errors import BlobUnavailableError
from forerun.sink.formats import PublishedList
from forerun.sink.list_parts import decode_object_list
from forerun.sink.objects.names import parse_name
from forerun.sink.records import JobRecord, SubmittedObjects
from forerun.sink.retained import BlobLoader, LogLoader, RetainedBlobFollower
from forerun.store.catalog import MAX_PAGE_ENTRIES

_RESTORED_CUTS = -1, b""  # No entry frees them.


async def read_submitted_names(job: JobRecord, read_blobs: BlobLoader) -> list[str]:
    if job.objects is None or job.has_expired_files:
        return []
    head = await asyncio.to_thread(decode_object_list, (await read_blobs([job.objects.list_digest]))[0])
    names = head.names
    if head.part_digests:
        parts = map(decode_object_list, await read_blobs(head.part_digests))
        names = await asyncio.to_thread(lambda: sorted({name for part in (*parts, head) for name in part.names}))
    return [name for name in names if "/cut-" not in name] if job.state == "succeeded" else names


class ObjectFollower(RetainedBlobFollower):
    def __init__(self, job_key: int, read_logs: LogLoader, read_blobs: BlobLoader) -> None:
        super().__init__(read_logs, read_blobs, MAX_PAGE_ENTRIES)
        self.added_names: set[str] = set()
        self.freed_names: set[str] = set()  # No entry lists one of them again.
        self._job_key = job_key
        self._submitted: SubmittedObjects | None = None  # An append replaces it with a longer list.
        self._submitted_names: set[str] = set()
        self._cut_names: defaultdict[tuple[int, bytes], set[str]] = defaultdict(set)  # By partition and digest.

    async def read_changes(self, job: JobRecord) -> None:
        """Advance to the end of the logs, which may be newer than job."""
        if self._submitted != job.objects:
            names = set(await read_submitted_names(job, self._read_blobs))
            self.added_names |= names - self._submitted_names
            self._cut_names[_RESTORED_CUTS].update(name for name in names if "/cut-" in name)
            self._submitted, self._submitted_names = job.objects, names if job.is_open else set()
        if not await self.apply_new_entries(job):
            raise BlobUnavailableError(f"cannot read the lists of the objects of job {job.id!r}")
        if job.state == "succeeded":
            for key in list(self._cut_names):
                self._free_cut(key)

    def take_changes(self) -> tuple[set[str], set[str]]:
        """Return added_names and freed_names, and keep only the unfreed cuts in memory."""
        changes = self.added_names, self.freed_names
        self.added_names, self.freed_names = set(), set()
        return changes

    def apply_list(self, partition: int, listed: PublishedList) -> None:
        self.added_names.update(names := listed.list_objects(self._job_key))
        for name in (each for each in names if "/cut-" in each):  # Parsing a night's results would block the store.
            self._cut_names[partition, parse_name(name).digest].add(name)
        for digest in listed.freed:
            self._free_cut((partition, digest))

    def _free_cut(self, key: tuple[int, bytes]) -> None:
        names = self._cut_names.pop(key, set())
        self.added_names -= names
        self.freed_names |= names
