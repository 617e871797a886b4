"""Runs the blocking checks of one mount for any number of executions."""

import asyncio
import logging
import math
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager
from functools import partial

from forerun.worker.mounts.large_files import hash_large_files
from forerun.worker.mounts.scanner import MountScanner, MountState
from forerun.worker.mounts.threads import DaemonThreadPool
from forerun.worker.request import MountLinks

logger = logging.getLogger(__name__)

STALL_TIMEOUT_S = 30.0
IDLE_TIMEOUT_S = 3600.0
RECENT_STATE_S = 1.0
_OPEN_POLL_INTERVAL_S = 0.01  # The kernel queues 16,384 events.


class MountMonitor:
    """Shares the scans of one mount among callers. A hanging mount blocks daemon threads and nothing else."""

    def __init__(self, scanner: MountScanner, threads: DaemonThreadPool) -> None:
        self.links = MountLinks([])
        self._last_state = MountState()
        self._scanner = scanner
        self._threads = threads
        self._waiters: list[asyncio.Future[MountState]] = []  # For the scan that has not started yet.
        self._task: asyncio.Task[None] | None = None
        self._is_stalled = False
        self._scanned_at = time.monotonic()
        self._execution_count = 0
        self._poll_timer: asyncio.TimerHandle | None = None

    @property
    def is_idle(self) -> bool:
        return not (self._task or self._execution_count) and time.monotonic() - self._scanned_at > IDLE_TIMEOUT_S

    def request_scan(self, needs_rehash: bool) -> None:
        """Make the next read_state rely on no watch. The targets of the links are checked again too."""
        self._scanner.request_scan(needs_rehash)
        self.links = MountLinks(self.links.paths)

    async def read_recent_state(self) -> MountState:
        """Like read_state, but an unwatched mount that was just read is not scanned again."""
        is_recent = self._last_state.fingerprint and time.monotonic() - self._scanned_at < RECENT_STATE_S
        return self._last_state if is_recent and not self._scanner.is_watched else await self.read_state()

    async def read_state(self) -> MountState:
        """Return the result of a scan that starts after this call."""
        if self._is_stalled:
            return self._last_state
        self._waiters.append(asyncio.get_running_loop().create_future())
        self._task = self._task or asyncio.create_task(self._serve_waiters())
        return await self._waiters[-1]

    @contextmanager
    def record_opens(self) -> Iterator[int]:
        """Yield the position for list_opened_files."""
        self._execution_count += 1
        try:
            if self._poll_timer is None and self._last_state.snapshot.large_files:
                self._poll_opens()
            yield self._scanner.large_file_watcher.read_events()
        finally:
            self._execution_count -= 1

    def list_opened_files(self, position: int) -> list[bytes] | None:
        """Return a superset of the large files that were opened since position. None stands for all of them."""
        return self._scanner.large_file_watcher.list_opened_files(self._scanner.large_file_watches, position)

    async def hash_large_files(
        self, state: MountState, paths: list[bytes] | None, min_ctime: float = math.inf, is_rehash: bool = False
    ) -> tuple[dict[bytes, bytes], MountState]:
        """Like large_files.hash_large_files. The returned state has a new generation if the files were written."""
        is_cancelled = threading.Event()
        call = self._threads.start_call(
            partial(hash_large_files, state.snapshot, paths, min_ctime, is_rehash, is_cancelled)
        )
        try:
            while not (await asyncio.wait([call], timeout=STALL_TIMEOUT_S))[0]:
                if (current_state := await self.read_state()).error:
                    return {}, current_state
        finally:
            is_cancelled.set()
            call.cancel()
        digests, has_changed = call.result()
        if has_changed:
            self._scanner.request_scan()
            state = await self.read_state()
        return digests, state

    def close(self) -> None:
        if self._task is None:
            self._scanner.close()
        else:
            self._task.cancel()

    def _poll_opens(self) -> None:
        self._poll_timer = None
        if self._execution_count:
            self._scanner.large_file_watcher.read_events()
            self._poll_timer = asyncio.get_running_loop().call_later(_OPEN_POLL_INTERVAL_S, self._poll_opens)

    async def _serve_waiters(self) -> None:
        while self._waiters:
            waiters, self._waiters = self._waiters, []
            scan = self._threads.start_call(self._run_scan)
            while not scan.done():
                progress_count = self._scanner.progress_count
                await asyncio.wait([scan], timeout=STALL_TIMEOUT_S)
                self._is_stalled = not scan.done() and self._scanner.progress_count == progress_count
                if self._is_stalled:
                    self._last_state = MountState(error=f"no response for {STALL_TIMEOUT_S:g} s")
                    self._wake_waiters(waiters)
                    self._wake_waiters(self._waiters)
            self._last_state, self._scanned_at = scan.result(), time.monotonic()
            if self.links.paths is not self._last_state.snapshot.links:
                self.links = MountLinks(self._last_state.snapshot.links)
            self._wake_waiters(waiters)
        self._task = None

    def _wake_waiters(self, waiters: list[asyncio.Future[MountState]]) -> None:
        for waiter in waiters:
            if not waiter.done():
                waiter.set_result(self._last_state)
        waiters.clear()

    def _run_scan(self) -> MountState:
        try:
            return self._scanner.read_state()
        except Exception as error:
            logger.exception("the scan of a mount failed")
            self._scanner.close()
            return MountState(error=repr(error))
