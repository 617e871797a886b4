"""Measures how fast large blobs arrive from each peer and reach the local disk."""

import os
import threading
import time
from collections import deque
from contextlib import suppress
from math import inf
from pathlib import Path
from statistics import median

from forerun.messages.worker import TransferSpeeds

MAX_PEER_COUNT = 8
PIECE_SAMPLE_COUNT = 5
MIN_FLUSHED_BYTES = 16 << 20  # The flush of a smaller file measures the disk's latency.
FLUSH_INTERVAL_S = 30.0
EXPIRY_S = 600.0  # A worker that is avoided transfers nothing, so it gets another chance after this long.


class SpeedMeter:
    """Workers of one host share their link and disk, so nothing is measured until a piece comes from another."""

    def __init__(self, own_address: str) -> None:
        self._own_host = own_address.rpartition(":")[0]
        self._piece_speeds: dict[str, deque[float]] = {}  # By peer address, least recently used first.
        self._disk_speed = 0.0
        self._next_flush_at = 0.0
        self._measured_at = 0.0

    def record_piece(self, address: str, byte_count: int, duration_s: float) -> None:
        if address.rpartition(":")[0] == self._own_host:
            return
        speeds = self._piece_speeds.pop(address, None) or deque(maxlen=PIECE_SAMPLE_COUNT)
        speeds.append(byte_count / duration_s)
        self._piece_speeds[address], self._measured_at = speeds, time.monotonic()
        if len(self._piece_speeds) > MAX_PEER_COUNT:
            del self._piece_speeds[next(iter(self._piece_speeds))]

    def sample_disk(self, path: Path, byte_count: int) -> None:
        """Time the flush of a file that was just written, because the page cache hides the speed of a write."""
        if self._piece_speeds and byte_count >= MIN_FLUSHED_BYTES and time.monotonic() >= self._next_flush_at:
            descriptor, self._next_flush_at = os.open(path, os.O_RDONLY), inf
            threading.Thread(target=self._time_flush, args=(descriptor, byte_count), daemon=True).start()

    def _time_flush(self, descriptor: int, byte_count: int) -> None:
        started_at = time.monotonic()
        with suppress(OSError):  # A reader of the blob checks its digest.
            os.fdatasync(descriptor)
            self._disk_speed = byte_count / (time.monotonic() - started_at)
        os.close(descriptor)
        self._next_flush_at = time.monotonic() + FLUSH_INTERVAL_S

    def get_speeds(self) -> TransferSpeeds:
        if time.monotonic() > self._measured_at + EXPIRY_S:
            self._piece_speeds, self._disk_speed = {}, 0.0
        return TransferSpeeds({address: median(each) for address, each in self._piece_speeds.items()}, self._disk_speed)
