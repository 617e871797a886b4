"""A store's side of `forerun recover`, and the copies that it has set aside."""

import asyncio
from contextlib import suppress
from datetime import UTC, datetime
from pathlib import Path
from typing import NoReturn

from forerun.errors import ClusterUnavailableError
from forerun.net.access import ADMINS, User
from forerun.net.rpc import RpcServer
from forerun.net.tls import Role
from forerun.sink.records import MISSING_DISKS_PREFIX
from forerun.store import tables
from forerun.store.actions import create_action
from forerun.store.blob_service import BlobService
from forerun.store.commands import RecordRecovery
from forerun.store.ordering.service import OrderingService
from forerun.store.ordering.table import RecordReader, Snapshot
from forerun.store.recovery.protocol import CheckHistory, CopySummary, DescribeCopy, OverrideStart, ReportSetAsideCopy
from forerun.store.set_aside import list_set_aside_copies, read_copy_locations, write_copy_location
from forerun.text import format_quantity

_LISTING_INTERVAL_S = 2.0


class RecoveryService:
    def __init__(self, data_dir: Path, ordering: OrderingService, blobs: BlobService, has_bucket: bool) -> None:
        self.set_aside_paths: list[str] = []
        self.set_aside_locations: dict[str, str] = {}
        self._data_dir = data_dir
        self._ordering = ordering
        self._blobs = blobs
        self._has_bucket = has_bucket
        self._unrecorded: list[RecordRecovery] = []

    def register_handlers(self, server: RpcServer) -> None:
        server.register(DescribeCopy, lambda _: self._describe_copy(), ADMINS)
        server.register_with_user(OverrideStart, self._override_start, ADMINS)
        server.register(CheckHistory, self._check_history, {Role.STORE})
        server.register(ReportSetAsideCopy, self._record_copy_location, {Role.STORE})

    async def list_copies_continuously(self) -> NoReturn:
        """`status` must not wait for the disk, and the operator may delete a copy at any time."""
        while True:
            with suppress(OSError):
                self.set_aside_locations = await asyncio.to_thread(read_copy_locations, self._data_dir)
                self.set_aside_paths = list(map(str, await asyncio.to_thread(list_set_aside_copies, self._data_dir)))
            await asyncio.sleep(_LISTING_INTERVAL_S)

    async def record_recoveries_continuously(self) -> NoReturn:
        """A request arrives while nothing can be written."""
        while True:
            with suppress(ClusterUnavailableError):
                while self._unrecorded:
                    await self._ordering.records.run_command(self._unrecorded[0])
                    del self._unrecorded[0]
            await asyncio.sleep(_LISTING_INTERVAL_S)

    async def _check_history(self, request: CheckHistory) -> bool:
        """A copy of the running generation may be ahead of this store, but only by commands that etcd has ordered."""
        await self._ordering.records.read_records()
        head = self._ordering.records.take_snapshot(self._ordering.exchange.report.generation).head
        return head.generation_id == request.head.generation_id or head.contains_changes(request.head)

    async def _record_copy_location(self, request: ReportSetAsideCopy) -> None:
        try:
            await asyncio.to_thread(write_copy_location, self._data_dir, request.location)
        except OSError as error:
            raise ClusterUnavailableError(f"cannot record the copy at {request.location}: {error}") from error

    async def _describe_copy(self) -> CopySummary:
        report, snapshot = await self._ordering.inspect_copy()
        return CopySummary(report, await asyncio.to_thread(_describe_content, snapshot) if snapshot else "no records")

    async def _override_start(self, request: OverrideStart, user: User) -> None:
        if self._has_bucket and request.missing_stores and not self._ordering.has_majority:
            names = ", ".join(request.missing_stores)
            with suppress(OSError):  # One store's note suffices, and a store that cannot write does not serve.
                await asyncio.to_thread(write_copy_location, self._data_dir, names, MISSING_DISKS_PREFIX)
        self._unrecorded.append(RecordRecovery(request.request_id, create_action("recover", user)))
        if not (self._ordering.has_majority and self._blobs.has_caught_up):
            self._ordering.exchange.excluded_stores.update(request.excluded_stores)
        if not self._ordering.has_majority:
            self._ordering.exchange.chosen_head = request.chosen_head


def _describe_content(snapshot: Snapshot) -> str:
    records = RecordReader(snapshot.tables, {})
    if not (job_keys := records.list_keys(tables.JOBS)):
        return "no jobs"
    last_job = records.require_record(tables.JOBS, job_keys[-1]).job
    summaries = [log.summary for log in records.read_table(tables.LOG_STATES).values()]
    results = format_quantity(sum(summary.committed_count for summary in summaries), "result")
    written_at = datetime.fromtimestamp(max([last_job.submitted_at, *(each.committed_at for each in summaries)]), UTC)
    return (
        f"{format_quantity(len(job_keys), 'job')} up to {last_job.id!r}, with {results}, "
        f"last written at {written_at:%Y-%m-%d %H:%M:%S} UTC"
    )
