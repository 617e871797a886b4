"""Lets a few workers at a time read one object, and sends the others to those that have it. This only saves time."""

import asyncio
import time
from contextlib import suppress
from dataclasses import dataclass, field

from forerun.blobs.pieces import MAX_DIRECT_DOWNLOADERS
from forerun.lru import LruCache
from forerun.sink.objects.protocol import READ_RENEWAL_INTERVAL_S, ReportRead, RequestRead

_LEASE_S = 3 * READ_RENEWAL_INTERVAL_S
_MAX_TRACKED_BLOBS = 1024
_MAX_HOLDERS = 3  # Each introduces its other downloaders.


@dataclass
class _Readers:
    lease_ends: dict[str, float] = field(default_factory=dict)  # By address.
    holders: list[str] = field(default_factory=list)  # The latest last.
    has_holder: asyncio.Event = field(default_factory=asyncio.Event)


class ReaderTable:
    def __init__(self) -> None:
        self._readers: LruCache[bytes, _Readers] = LruCache(_MAX_TRACKED_BLOBS)

    async def request_read(self, request: RequestRead) -> list[str] | None:
        readers, now = self._get_readers(request.digest), time.monotonic()
        leases = {each: end for each, end in readers.lease_ends.items() if end > now and each != request.address}
        if len(leases) < MAX_DIRECT_DOWNLOADERS:
            readers.lease_ends = leases | {request.address: now + _LEASE_S}
            return []
        with suppress(TimeoutError):
            await asyncio.wait_for(readers.has_holder.wait(), READ_RENEWAL_INTERVAL_S)
        return readers.holders or None

    def report_read(self, report: ReportRead) -> None:
        readers = self._get_readers(report.digest)
        if not report.is_complete:
            readers.lease_ends[report.address] = time.monotonic() + _LEASE_S
            return
        readers.lease_ends.pop(report.address, None)
        readers.holders = list(dict.fromkeys([*readers.holders, report.address]))[-_MAX_HOLDERS:]
        readers.has_holder.set()

    def _get_readers(self, digest: bytes) -> _Readers:
        if (readers := self._readers.get(digest)) is None:
            readers = self._readers[digest] = _Readers()
        return readers
