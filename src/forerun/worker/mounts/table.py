"""The mounts that a worker's jobs use: their fingerprints, and the check around each execution."""

import asyncio
import logging
import time
from collections.abc import AsyncIterator, Mapping
from contextlib import asynccontextmanager, suppress
from functools import partial
from hashlib import sha256
from pathlib import Path

from forerun.job.spec import HOST_PROGRAMS, STAMP_PREFIX
from forerun.net.messages import ErrorKind
from forerun.worker.mounts.host_programs import HostPrograms
from forerun.worker.mounts.scanner import MountScanner, MountState
from forerun.worker.mounts.threads import DaemonThreadPool
from forerun.worker.mounts.watcher import ChangeWatcher
from forerun.worker.request import ExecutionError

logger = logging.getLogger(__name__)

STALL_TIMEOUT_S = 30.0
IDLE_TIMEOUT_S = 3600.0
RECENT_STATE_S = 1.0
# A scheduler keeps asking for a fingerprint that differs from its pin. After this long, the mount is hashed again.
MIN_REHASH_DELAY_S = 5.0

_MIN_MISMATCH_COUNT = 3
_REHASH_DELAY_FACTOR = 8
_MAX_REHASH_DELAY_S = 3600.0


class _MountMonitor:
    """Shares the scans of one mount among callers. A hanging mount blocks one daemon thread and nothing else."""

    def __init__(self, scanner: MountScanner, threads: DaemonThreadPool) -> None:
        self._last_state = MountState(b"")
        self._scanner = scanner
        self._threads = threads
        self._waiters: list[asyncio.Future[MountState]] = []  # For the scan that has not started yet.
        self._task: asyncio.Task[None] | None = None
        self._is_stalled = False
        self._scanned_at = time.monotonic()
        self._mismatch_count = 0  # Queries and refused executions since the last rehash or accepted execution.
        self._first_mismatch_at = 0.0
        self._confirmed_fingerprint = b""  # Equal to a pin, so two domains have read it.
        self._rehash_delay_s = MIN_REHASH_DELAY_S

    @property
    def is_idle(self) -> bool:
        return self._task is None and time.monotonic() - self._scanned_at > IDLE_TIMEOUT_S

    async def read_recent_state(self, fingerprint: bytes) -> MountState:
        """Like read_state, but an unwatched mount that just had fingerprint is not scanned again."""
        is_recent = time.monotonic() - self._scanned_at < RECENT_STATE_S
        state = self._last_state
        if not is_recent or state.fingerprint != fingerprint or self._scanner.is_watched:
            state = await self.read_state()
        if state.fingerprint == fingerprint:
            self._mismatch_count, self._rehash_delay_s = 0, MIN_REHASH_DELAY_S
            self._confirmed_fingerprint = fingerprint
        else:
            self._record_mismatch()
        return state

    async def answer_query(self) -> bytes:
        self._record_mismatch()
        return (await self.read_state()).fingerprint

    async def read_state(self) -> MountState:
        """Return the result of a scan that starts after this call."""
        if self._is_stalled:
            return self._last_state
        self._waiters.append(asyncio.get_running_loop().create_future())
        self._task = self._task or asyncio.create_task(self._serve_waiters())
        return await self._waiters[-1]

    def close(self) -> None:
        if self._task is None:
            self._scanner.close()
        else:
            self._task.cancel()

    def _record_mismatch(self) -> None:
        """Hash the mount again at growing intervals, because its cached digests may come from a misread."""
        if self._last_state.fingerprint in (b"", self._confirmed_fingerprint):
            return
        now = time.monotonic()
        if not self._mismatch_count:
            self._first_mismatch_at = now
        self._mismatch_count += 1
        if self._mismatch_count >= _MIN_MISMATCH_COUNT and now - self._first_mismatch_at >= self._rehash_delay_s:
            self._scanner.request_rehash()
            self._mismatch_count = 0
            self._rehash_delay_s = min(self._rehash_delay_s * _REHASH_DELAY_FACTOR, _MAX_REHASH_DELAY_S)

    async def _serve_waiters(self) -> None:
        while self._waiters:
            waiters, self._waiters = self._waiters, []
            scan: asyncio.Future[MountState] = asyncio.get_running_loop().create_future()
            self._threads.start_call(partial(self._run_scan, scan))
            while not scan.done():
                progress_count = self._scanner.progress_count
                await asyncio.wait([scan], timeout=STALL_TIMEOUT_S)
                self._is_stalled = not scan.done() and self._scanner.progress_count == progress_count
                if self._is_stalled:
                    self._last_state = MountState(b"", error=f"no response for {STALL_TIMEOUT_S:g} s")
                    self._wake_waiters(waiters)
                    self._wake_waiters(self._waiters)
            self._last_state, self._scanned_at = scan.result(), time.monotonic()
            self._wake_waiters(waiters)
        self._task = None

    def _wake_waiters(self, waiters: list[asyncio.Future[MountState]]) -> None:
        for waiter in waiters:
            if not waiter.done():
                waiter.set_result(self._last_state)
        waiters.clear()

    def _run_scan(self, scan: asyncio.Future[MountState]) -> None:
        try:
            state = self._scanner.read_state()
        except Exception as error:
            logger.exception("the scan of a mount failed")
            self._scanner.close()
            state = MountState(b"", error=repr(error))
        with suppress(RuntimeError):  # The event loop has closed.
            scan.get_loop().call_soon_threadsafe(scan.set_result, state)


class MountTable:
    """Fingerprints leave out private_paths. What was hashed is saved below directory."""

    def __init__(self, directory: Path, private_paths: list[Path]) -> None:
        self._directory = directory
        self._private_paths = private_paths
        self._watcher: ChangeWatcher | None = None
        self._threads = DaemonThreadPool()
        self._monitors: dict[str, _MountMonitor] = {}
        self._guarded_mounts: list[Mapping[str, bytes]] = []  # Of each running execution.
        self.host_programs = HostPrograms(private_paths, self._get_watcher)

    async def get_fingerprints(self, paths: list[str]) -> dict[str, bytes]:
        fingerprints = {}
        for path in paths:
            if path == HOST_PROGRAMS:
                fingerprints[path] = await self.host_programs.read_fingerprint()
            elif path.startswith(STAMP_PREFIX):
                fingerprints[path] = (await self._get_monitor(path.removeprefix(STAMP_PREFIX)).read_state()).stamp
            else:
                fingerprints[path] = await self._get_monitor(path).answer_query()
        for path, monitor in list(self._monitors.items()):
            if monitor.is_idle and not any(path in mounts for mounts in self._guarded_mounts):
                self._monitors.pop(path).close()
        return fingerprints

    @asynccontextmanager
    async def guard_mounts(self, fingerprints: Mapping[str, bytes]) -> AsyncIterator[dict[str, MountState]]:
        """Yield the states of the mounts, or raise MOUNT_CHANGED if one differs from its entry in fingerprints.

        If a mount has changed, MOUNT_CHANGED also replaces an error of the block. The caller must pass the states to
        check_mounts before it accepts a result, because they may be out of date from the start.
        """
        self._guarded_mounts.append(fingerprints)
        try:
            states = {}
            for path, fingerprint in fingerprints.items():
                states[path] = await self._get_monitor(path).read_recent_state(fingerprint)
                _check_state(path, states[path], states[path]._replace(fingerprint=fingerprint))
            try:
                yield states
            except (ExecutionError, OSError):
                await self.check_mounts(states)
                raise
        finally:
            self._guarded_mounts.remove(fingerprints)

    async def check_mounts(self, states: Mapping[str, MountState]) -> None:
        """Raise MOUNT_CHANGED if a mount has changed since guard_mounts yielded states."""
        for path, state in states.items():
            _check_state(path, await self._get_monitor(path).read_state(), state)

    def close(self) -> None:
        for monitor in self._monitors.values():
            monitor.close()
        if self._watcher is not None:
            self._watcher.close()

    def _get_watcher(self) -> ChangeWatcher:
        self._watcher = self._watcher or ChangeWatcher()
        return self._watcher

    def _get_monitor(self, path: str) -> _MountMonitor:
        if path not in self._monitors:
            digests_path = self._directory / sha256(path.encode()).hexdigest()
            scanner = MountScanner(path, self._private_paths, digests_path, self._get_watcher())
            self._monitors[path] = _MountMonitor(scanner, self._threads)
        return self._monitors[path]


def _check_state(path: str, actual: MountState, expected: MountState) -> None:
    if actual.error:
        reason = f"is unreadable on this worker: {actual.error}"
    elif actual.fingerprint != expected.fingerprint:
        reason = f"has fingerprint {actual.fingerprint.hex()} on this worker; the job uses {expected.fingerprint.hex()}"
    elif actual.generation != expected.generation:
        reason = "was modified and restored while the task ran"
    else:
        return
    raise ExecutionError(ErrorKind.MOUNT_CHANGED, f"mount {path!r} {reason}")
