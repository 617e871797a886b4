"""Delays an execution while its inputs would not fit beside those of earlier executions."""

import asyncio
from collections.abc import AsyncIterator, Callable, Mapping
from contextlib import asynccontextmanager

from forerun.job.format.spec import ExternalFile
from forerun.outputs import OutputFile
from forerun.worker.cache.blobs import BlobCache
from forerun.worker.request import Slot

_SPACE_FACTOR = 2  # An execution is assumed to write as much as it fetches.


class SpaceAdmission:
    """Admits executions in order of arrival, at least one at a time. One that waits holds no blob."""

    def __init__(self, cache: BlobCache) -> None:
        self._cache = cache
        self._lock = asyncio.Lock()
        self._changed = asyncio.Event()
        self._unfetched_bytes: dict[object, int] = {}  # For each admitted execution.

    @asynccontextmanager
    async def admit_execution(
        self, files: Mapping[bytes, OutputFile | ExternalFile], copied_bytes: int, slot: Slot
    ) -> AsyncIterator[Callable[[], None]]:
        """Yields a function to call once the execution holds all of files. Its copies count until it ends."""
        key = object()

        def set_unfetched_bytes(byte_count: int = 0) -> None:
            self._unfetched_bytes[key] = byte_count + copied_bytes
            self._changed.set()

        def count_required_bytes() -> int:
            return sum(files[digest].size for digest in self._cache.select_missing_or_evictable(files))

        if not (
            any(isinstance(file, ExternalFile) for file in files.values()) or copied_bytes or count_required_bytes()
        ):
            yield lambda: None
            return
        with slot.report_blocked():
            async with self._lock:
                while not self._can_admit(copied_bytes + (byte_count := count_required_bytes())):
                    self._changed.clear()
                    await self._changed.wait()
                set_unfetched_bytes(byte_count)
        try:
            yield set_unfetched_bytes
        finally:
            del self._unfetched_bytes[key]
            self._changed.set()

    def _can_admit(self, byte_count: int) -> bool:
        additional_bytes = sum(self._unfetched_bytes.values()) + _SPACE_FACTOR * byte_count
        return not (byte_count and self._unfetched_bytes and self._cache.get_usage(additional_bytes) > 1)
