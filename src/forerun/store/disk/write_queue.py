"""Runs a store's blob writes in threads, and remembers which of them failed or hang."""

import asyncio
import logging
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor

from forerun.errors import ClusterUnavailableError
from forerun.net.dialer import describe_error
from forerun.sink.blob_protocol import is_result_bucket
from forerun.spare_files import DISK_FULL_ERRNOS
from forerun.store.disk.window import WriteWindow
from forerun.store.space import DiskSpace

logger = logging.getLogger(__name__)

WRITE_TIMEOUT_S = 30.0
_THREAD_COUNT = 16


class DiskError(ClusterUnavailableError):
    """This store's disk failed. Another store may succeed."""


class WriteQueue:
    """It has its own threads, so a disk that hangs under blobs blocks nothing else in the process."""

    def __init__(self, space: DiskSpace) -> None:
        self.window = WriteWindow()
        self._space = space
        self._executor = ThreadPoolExecutor(_THREAD_COUNT, "blob-writer")
        self._writes: dict[Future[object], tuple[str, float | None]] = {}  # The bucket and deadline of each.
        self._errors: dict[str, str] = {}  # By bucket.

    def describe_problem(self) -> str:
        is_overdue = any(deadline and deadline < time.monotonic() for _, deadline in list(self._writes.values()))
        if is_overdue or self.window.get_longest_duration_s() > WRITE_TIMEOUT_S:
            return f"cannot write blobs: a write has taken more than {WRITE_TIMEOUT_S:g} s"
        return next(iter(self._errors.values()), "")

    def list_failed_buckets(self) -> list[str]:
        return list(self._errors)

    def clear_error(self, bucket: str) -> None:
        self._errors.pop(bucket, None)

    async def run_write(
        self, bucket: str, function: Callable[[], object], timeout_s: float | None = WRITE_TIMEOUT_S
    ) -> None:
        """Raises DiskError or StoreFullError. A function that has begun outlasts a cancellation."""
        future = self._executor.submit(function)
        self._writes[future] = bucket, timeout_s and time.monotonic() + timeout_s
        future.add_done_callback(self._writes.pop)
        try:
            async with asyncio.timeout(timeout_s):
                await asyncio.wrap_future(future)
        except OSError as error:
            if error.errno in DISK_FULL_ERRNOS:
                raise await self._space.record_failed_write(error, is_result_bucket(bucket)) from error
            description = f"cannot write blobs: {describe_error(error)}"
            if not self._errors:
                logger.error("%s", description)
            self._errors[bucket] = description
            raise DiskError(description) from error

    async def wait_for_writes(self, bucket: str) -> None:
        """Wait for the writes to bucket whose callers have stopped waiting."""
        futures = [asyncio.wrap_future(future) for future, (name, _) in list(self._writes.items()) if name == bucket]
        await asyncio.gather(*futures, return_exceptions=True)
