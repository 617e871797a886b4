"""Measures how fast large blobs arrive from each peer and reach the local disk."""

import time
from collections import deque
from statistics import median

from forerun.messages.worker import TransferSpeeds

MAX_PEER_COUNT = 8
PIECE_SAMPLE_COUNT = 5
DISK_SAMPLE_COUNT = 256
EXPIRY_S = 600.0  # A worker that is avoided transfers nothing, so it gets another chance after this long.


class SpeedMeter:
    def __init__(self) -> None:
        self._piece_speeds: dict[str, deque[float]] = {}  # By peer address, least recently used first.
        self._writes: deque[tuple[int, float]] = deque(maxlen=DISK_SAMPLE_COUNT)
        self._measured_at = 0.0

    def record_piece(self, address: str, byte_count: int, duration_s: float) -> None:
        speeds = self._piece_speeds.pop(address, None) or deque(maxlen=PIECE_SAMPLE_COUNT)
        speeds.append(byte_count / duration_s)
        self._piece_speeds[address], self._measured_at = speeds, time.monotonic()
        if len(self._piece_speeds) > MAX_PEER_COUNT:
            del self._piece_speeds[next(iter(self._piece_speeds))]

    def record_write(self, byte_count: int, duration_s: float) -> None:
        self._writes.append((byte_count, duration_s))

    def get_speeds(self) -> TransferSpeeds:
        if time.monotonic() > self._measured_at + EXPIRY_S:
            self._piece_speeds.clear()
            self._writes.clear()
        duration_s = sum([each for _, each in self._writes])
        return TransferSpeeds(
            {address: median(speeds) for address, speeds in self._piece_speeds.items()},
            sum([each for each, _ in self._writes]) / duration_s if duration_s else 0.0,
        )
