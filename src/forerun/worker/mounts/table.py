"""The mounts that a worker's jobs use: their fingerprints, and the check around each execution."""

import asyncio
import logging
import time
from collections.abc import AsyncIterator, Mapping
from contextlib import asynccontextmanager, suppress
from functools import partial
from hashlib import sha256
from pathlib import Path

from forerun.net.messages import ErrorKind
from forerun.worker.mounts.scanner import MountScanner, MountState
from forerun.worker.mounts.threads import DaemonThreadPool
from forerun.worker.mounts.watcher import ChangeWatcher
from forerun.worker.request import ExecutionError

logger = logging.getLogger(__name__)

STALL_TIMEOUT_S = 30.0
IDLE_TIMEOUT_S = 3600.0
RECENT_STATE_S = 1.0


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

    @property
    def is_idle(self) -> bool:
        return self._task is None and time.monotonic() - self._scanned_at > IDLE_TIMEOUT_S

    async def read_recent_state(self, fingerprint: bytes) -> MountState:
        """Like read_state, but an unwatched mount that just had fingerprint is not scanned again."""
        is_recent = time.monotonic() - self._scanned_at < RECENT_STATE_S
        if is_recent and self._last_state.fingerprint == fingerprint and not self._scanner.is_watched:
            return self._last_state
        return await self.read_state()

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

    async def get_fingerprints(self, paths: list[str]) -> dict[str, bytes]:
        fingerprints = {path: (await self._get_monitor(path).read_state()).fingerprint for path in paths}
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

    def _get_monitor(self, path: str) -> _MountMonitor:
        if path not in self._monitors:
            self._watcher = self._watcher or ChangeWatcher()
            digests_path = self._directory / sha256(path.encode()).hexdigest()
            scanner = MountScanner(path, self._private_paths, digests_path, self._watcher)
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
