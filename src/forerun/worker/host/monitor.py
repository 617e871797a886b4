"""Keeps the fingerprint of the host's programs current while commands use them."""

import asyncio
import logging
import math
import os
import time
from collections.abc import Callable
from pathlib import Path

from forerun.worker.host.scan import HostScanner, Scan
from forerun.worker.mounts.threads import DaemonThreadPool
from forerun.worker.mounts.watcher import Watcher, WatchSet

logger = logging.getLogger(__name__)

_SCAN_TIMEOUT_S = 60.0
_RETRY_DELAY_S = 10.0
_REFRESH_GRACE_PERIOD_S = 30.0  # For this long after a scan expires, results do not wait for the next one.
_UNWATCHED_INTERVAL_S = 2.0  # Between the checks of a worker that got no inotify watches.


class HostPrograms:
    """A fingerprint is b"" if it is unknown."""

    def __init__(self, private_paths: list[Path], get_watcher: Callable[[], Watcher]) -> None:
        self._private_paths = private_paths
        self._get_watcher = get_watcher
        self._threads = DaemonThreadPool()
        self._current: asyncio.Future[bytes] | None = None
        self._latest: asyncio.Future[bytes] | None = None  # The scan that started last.
        self._watch_set = WatchSet()
        self._finished_at = self._expires_at = 0.0

    def get_current_scan(self) -> asyncio.Future[bytes]:
        """Return the future of the fingerprint that applies now, starting a scan if necessary."""
        now = time.monotonic()
        if self._current is None or (self._current.done() and self._is_outdated(now)):
            self._current = self._start_scan(-math.inf)
        elif now >= self._expires_at and self._latest is self._current and self._current.done():
            self._start_scan(-math.inf)
        return self._current

    async def confirm_fingerprint(self, earlier_scan: asyncio.Future[bytes]) -> bytes:
        """Return the fingerprint of earlier_scan if it still applies."""
        current_scan = self.get_current_scan()
        fingerprint = await asyncio.shield(earlier_scan)
        return fingerprint if fingerprint == await asyncio.shield(current_scan) else b""

    async def read_fingerprint(self) -> bytes:
        """Return the result of a scan that starts after this call."""
        return await asyncio.shield(self._start_scan(time.monotonic()))

    def _is_outdated(self, now: float) -> bool:
        if now >= self._expires_at + _REFRESH_GRACE_PERIOD_S:
            return True
        if self._watch_set.paths:
            return not self._get_watcher().is_unchanged(self._watch_set)
        return not self._watch_set.is_complete and now >= self._finished_at + _UNWATCHED_INTERVAL_S

    def _start_scan(self, earliest_start: float) -> asyncio.Future[bytes]:
        loop, watcher, watch_set = asyncio.get_running_loop(), self._get_watcher(), WatchSet()
        future: asyncio.Future[bytes] = loop.create_future()
        self._latest = future
        timer = loop.call_later(_SCAN_TIMEOUT_S, self._finish_scan, future, None, WatchSet())
        future.add_done_callback(lambda _: timer.cancel())

        def watch_directory(path: str) -> None:
            watcher.add_watch(watch_set, os.fsencode(path))

        def scan_host() -> Scan | None:
            try:
                return HostScanner(self._private_paths).scan_host(earliest_start, watch_directory)
            except OSError as error:
                logger.warning("cannot fingerprint the host's programs, so results will not be reused: %s", error)
                return None

        call = self._threads.start_call(scan_host)
        call.add_done_callback(lambda _: self._finish_scan(future, call.result(), watch_set))
        return future

    def _finish_scan(self, future: asyncio.Future[bytes], scan: Scan | None, watch_set: WatchSet) -> None:
        watcher = self._get_watcher()
        if not future.done():
            future.set_result(scan.fingerprint if scan else b"")
            if future is self._latest:
                self._current, self._finished_at = future, time.monotonic()
                self._expires_at = scan.expires_at if scan else self._finished_at + _RETRY_DELAY_S
                self._watch_set, watch_set = watch_set, self._watch_set
        watcher.remove_watches(watch_set)
