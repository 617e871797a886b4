"""Runs the blocking checks of one mount for any number of executions."""

import asyncio
import logging
import os
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from functools import partial

from forerun.worker.mounts.large_files import hash_large_file, list_candidate_files
from forerun.worker.mounts.scanner import MountScanner, MountState
from forerun.worker.mounts.snapshot import MountSnapshot
from forerun.worker.mounts.threads import DaemonThreadPool
from forerun.worker.mounts.tree import read_status

logger = logging.getLogger(__name__)

STALL_TIMEOUT_S = 30.0
IDLE_TIMEOUT_S = 3600.0
RECENT_STATE_S = 1.0
MIN_REHASH_DELAY_S = 5.0

_MIN_MISMATCH_COUNT = 3
_REHASH_DELAY_FACTOR = 8
_MAX_REHASH_DELAY_S = 3600.0
_OPEN_POLL_INTERVAL_S = 0.01  # The kernel queues 16,384 events.


class RehashSchedule:
    """A cached digest that keeps differing from its pin may come from a misread, or the content may really differ."""

    def __init__(self) -> None:
        self._mismatch_count = 0  # Since the last rehash.
        self._first_mismatch_at = 0.0
        self._delay_s = MIN_REHASH_DELAY_S

    def record_mismatch(self) -> bool:
        """Return whether to hash again now. The intervals grow."""
        now = time.monotonic()
        if not self._mismatch_count:
            self._first_mismatch_at = now
        self._mismatch_count += 1
        if is_due := self._mismatch_count >= _MIN_MISMATCH_COUNT and now - self._first_mismatch_at >= self._delay_s:
            self._mismatch_count = 0
            self._delay_s = min(self._delay_s * _REHASH_DELAY_FACTOR, _MAX_REHASH_DELAY_S)
        return is_due


class MountMonitor:
    """Shares the scans of one mount among callers. A hanging mount blocks daemon threads and nothing else."""

    def __init__(self, scanner: MountScanner, threads: DaemonThreadPool) -> None:
        self.last_state = MountState()
        self._scanner = scanner
        self._threads = threads
        self._waiters: list[asyncio.Future[MountState]] = []  # For the scan that has not started yet.
        self._task: asyncio.Task[None] | None = None
        self._is_stalled = False
        self._scanned_at = time.monotonic()
        self._rehash_schedule = RehashSchedule()
        self._confirmed_fingerprint = b""  # Equal to a pin, so two domains have read it.
        self._execution_count = 0
        self._poll_timer: asyncio.TimerHandle | None = None

    @property
    def is_idle(self) -> bool:
        return not (self._task or self._execution_count) and time.monotonic() - self._scanned_at > IDLE_TIMEOUT_S

    async def read_recent_state(self, fingerprint: bytes) -> MountState:
        """Like read_state, but an unwatched mount that just had fingerprint is not scanned again."""
        is_recent = time.monotonic() - self._scanned_at < RECENT_STATE_S
        state = self.last_state
        if not is_recent or state.fingerprint != fingerprint or self._scanner.is_watched:
            state = await self.read_state()
        if state.fingerprint == fingerprint:
            self._rehash_schedule, self._confirmed_fingerprint = RehashSchedule(), fingerprint
        else:
            self._record_mismatch()
        return state

    async def answer_query(self) -> bytes:
        """A scheduler keeps asking for a fingerprint that differs from its pin."""
        self._record_mismatch()
        return (await self.read_state()).fingerprint

    async def read_state(self) -> MountState:
        """Return the result of a scan that starts after this call."""
        if self._is_stalled:
            return self.last_state
        self._waiters.append(asyncio.get_running_loop().create_future())
        self._task = self._task or asyncio.create_task(self._serve_waiters())
        return await self._waiters[-1]

    @contextmanager
    def record_opens(self) -> Iterator[int]:
        """Yield the position for list_opened_files."""
        self._execution_count += 1
        try:
            if self._poll_timer is None and self.last_state.snapshot.large_file_parents:
                self._poll_opens()
            yield self._scanner.large_file_opens.read_events()
        finally:
            self._execution_count -= 1

    def list_opened_files(self, position: int) -> list[bytes] | None:
        """Return a superset of the large files that were opened since position. None stands for all of them."""
        self._scanner.large_file_opens.read_events()
        return self._scanner.large_file_opens.list_opened_files(position)

    async def list_written_files(self, state: MountState, min_ctime: float) -> list[bytes]:
        """Return the paths of the large files whose ctime is at least min_ctime."""

        def list_files() -> list[bytes]:
            statuses = ((path, read_status(path)) for path in list_candidate_files(state.snapshot))
            return [
                path for path, each in statuses if each.st_ctime >= min_ctime and state.snapshot.is_large(path, each)
            ]

        return await self._threads.start_call(list_files)

    async def hash_large_files(
        self, state: MountState, paths: list[bytes] | None, is_rehash: bool = False
    ) -> tuple[dict[bytes, bytes], MountState]:
        """Return the digests of the large files among paths, by their paths below the mount.

        The returned state has the generation of state unless those files may have been written meanwhile.
        """
        is_cancelled = threading.Event()
        call = self._threads.start_call(partial(_hash_files, state.snapshot, paths, is_rehash, is_cancelled))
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
        self._scanner.large_file_opens.read_events()
        loop = asyncio.get_running_loop()
        self._poll_timer = loop.call_later(_OPEN_POLL_INTERVAL_S, self._poll_opens) if self._execution_count else None

    def _record_mismatch(self) -> None:
        is_unconfirmed = self.last_state.fingerprint not in (b"", self._confirmed_fingerprint)
        if is_unconfirmed and self._rehash_schedule.record_mismatch():
            self._scanner.request_scan(needs_rehash=True)

    async def _serve_waiters(self) -> None:
        while self._waiters:
            waiters, self._waiters = self._waiters, []
            scan = self._threads.start_call(self._run_scan)
            while not scan.done():
                progress_count = self._scanner.progress_count
                await asyncio.wait([scan], timeout=STALL_TIMEOUT_S)
                self._is_stalled = not scan.done() and self._scanner.progress_count == progress_count
                if self._is_stalled:
                    self.last_state = MountState(error=f"no response for {STALL_TIMEOUT_S:g} s")
                    self._wake_waiters(waiters)
                    self._wake_waiters(self._waiters)
            self.last_state, self._scanned_at = scan.result(), time.monotonic()
            self._wake_waiters(waiters)
        self._task = None

    def _wake_waiters(self, waiters: list[asyncio.Future[MountState]]) -> None:
        for waiter in waiters:
            if not waiter.done():
                waiter.set_result(self.last_state)
        waiters.clear()

    def _run_scan(self) -> MountState:
        try:
            return self._scanner.read_state()
        except Exception as error:
            logger.exception("the scan of a mount failed")
            self._scanner.close()
            return MountState(error=repr(error))


def _hash_files(
    snapshot: MountSnapshot, paths: list[bytes] | None, is_rehash: bool, is_cancelled: threading.Event
) -> tuple[dict[bytes, bytes], bool]:
    """Also return whether one of the files is no longer as snapshot has it. Blocks, and raises OSError."""
    digests, has_changed = {}, False
    for path in list_candidate_files(snapshot) if paths is None else paths:
        if is_cancelled.is_set():
            break
        try:
            if snapshot.is_large(path, status := read_status(path)):
                with suppress(PermissionError):  # The fingerprint covers that no command can read it.
                    digest = hash_large_file(path, status, snapshot.image_id, is_rehash)
                    digests[path.removeprefix(snapshot.root)] = digest
                status = read_status(path)
            has_changed |= not (os.path.isdir(path) or snapshot.has_version(path, status))
        except FileNotFoundError:
            has_changed = True
    return digests, has_changed
