"""Keeps the record file equal to the records in memory: group commit, compaction, scrubbing and repair."""

import asyncio
import logging
import time
from collections.abc import Callable
from typing import NoReturn

from forerun.blocking import run_blocking
from forerun.store.disk.damage import is_resource_shortage
from forerun.store.ordering.damage import RecordDamageLog
from forerun.store.ordering.files import RecordFile
from forerun.store.ordering.notifier import Notifier
from forerun.store.ordering.position import Position
from forerun.store.ordering.table import Changes, RecordCopy
from forerun.store.ordering.watchdog import DiskWatchdog

logger = logging.getLogger(__name__)

_RETRY_INTERVAL_S = 0.5
_IDLE_FLUSH_DELAY_S = 0.25  # For the other stores' revisions, which otherwise join the next command's flush.
_MIN_SCRUB_INTERVAL_S = 2.0
_SCRUB_BYTES_PER_S = 2e5


class RecordWriter:
    def __init__(self, file: RecordFile, damage_log: RecordDamageLog, watchdog: DiskWatchdog) -> None:
        self._last_error = ""  # Set while the file cannot be written.
        self._watchdog = watchdog
        self._file = file
        self._damage_log = damage_log
        self._unflushed_changes: Changes = {}
        self._notifier = Notifier()

    def describe_problem(self) -> str:
        """Return why the file does not follow the records, or an empty string."""
        return self._watchdog.describe_stall() or self._last_error

    def add_changes(self, changes: Changes) -> None:
        self._unflushed_changes.update(changes)
        self._notifier.notify_all()

    async def flush_continuously(self, copy: RecordCopy, on_flushed: Callable[[Position], None]) -> NoReturn:
        """Replace the file with copy, and follow its changes. Raises DamagedRecordsError if copy itself is damaged."""
        while True:
            self._unflushed_changes = {}
            snapshot = copy.take_applied_snapshot()
            try:
                await self._watchdog.run_operation(self._file.write_snapshot, snapshot)
            except OSError as error:
                if not self._last_error:
                    logger.warning("cannot write the records: %s", error)
                self._last_error = f"cannot write {self._file.path}: {error.strerror}"
                await asyncio.sleep(_RETRY_INTERVAL_S)
                continue
            self._last_error = ""
            position = snapshot.head.position
            del snapshot
            on_flushed(position)
            try:
                await self._append_continuously(copy, position, on_flushed)
            except OSError as error:
                if is_resource_shortage(error):
                    logger.warning("cannot access the records: %s", error)
                else:
                    self._damage_log.record_damage(str(error))

    async def _append_continuously(
        self, copy: RecordCopy, position: Position, on_flushed: Callable[[Position], None]
    ) -> NoReturn:
        def has_unflushed_commands() -> bool:
            return copy.applied_head.position != position

        scrub_at = time.monotonic() + _MIN_SCRUB_INTERVAL_S
        peer_revisions: dict[str, int] = {}
        while True:
            has_commands = await self._notifier.wait_until(has_unflushed_commands, _IDLE_FLUSH_DELAY_S)
            if has_commands or peer_revisions != self._damage_log.get_peer_revisions():
                peer_revisions = self._damage_log.get_peer_revisions()
                head, changes, self._unflushed_changes = copy.applied_head, self._unflushed_changes, {}
                await self._watchdog.run_operation(self._file.append_changes, head, changes, peer_revisions)
                on_flushed(position := head.position)
            if self._file.is_compaction_due:
                try:
                    await self._watchdog.run_operation(self._file.write_snapshot, copy.take_applied_snapshot())
                except OSError as error:
                    logger.warning("cannot compact the record file: %s", error)
            if time.monotonic() >= scrub_at:
                await run_blocking(copy.take_applied_snapshot().verify_records)
                await self._watchdog.run_operation(self._file.verify_content)
                scrub_at = time.monotonic() + _MIN_SCRUB_INTERVAL_S + self._file.written_bytes / _SCRUB_BYTES_PER_S
