"""Measures how fast this worker receives, sends and writes large blobs (journal/slow-machines.md)."""

import os
import threading
import time
from collections.abc import Iterable
from contextlib import suppress
from math import inf
from operator import sub
from pathlib import Path
from weakref import WeakKeyDictionary

from forerun.blobs.protocol import CHUNK_BYTES
from forerun.blobs.streams.server import OpenStream
from forerun.messages.worker import TransferSpeeds
from forerun.net.connection import Connection
from forerun.net.counters import SendCounters

MIN_HOST_COUNT = 4  # A slow transfer implicates both of its ends.
MIN_SEGMENT_COUNT = 64  # Of one sample of the packet loss.
MIN_FLUSHED_BYTES = 16 << 20  # The flush of a smaller file measures the disk's latency.
FLUSH_INTERVAL_S = 30.0
MEASUREMENT_INTERVAL_S = 2.0
EXPIRY_S = 600.0  # A worker that is avoided transfers nothing, so it gets another chance after this long.


class _Samples:
    """One recent value for each key."""

    def __init__(self) -> None:
        self._entries: dict[str, tuple[float, float]] = {}  # The value and its expiry time.

    def set_value(self, key: str, value: float) -> None:
        self._entries[key] = value, time.monotonic() + EXPIRY_S

    def keep_maximum(self, key: str, value: float) -> None:
        known_value, expires_at = self._entries.get(key, (0.0, 0.0))
        if value >= known_value or expires_at <= time.monotonic():
            self.set_value(key, value)

    def list_values(self, min_count: int) -> list[float]:
        """Return [0.0], which means unknown, if fewer than min_count keys have a value."""
        now = time.monotonic()
        self._entries = {key: entry for key, entry in self._entries.items() if entry[1] > now}
        return [value for value, _ in self._entries.values()] if len(self._entries) >= min_count else [0.0]


class SpeedMeter:
    """Load slows any single transfer, so each speed is the highest recent one.

    Workers of one host share their link and disk, so nothing is measured until a piece comes from another.
    """

    def __init__(self, own_address: str) -> None:
        self._own_host = _get_host(own_address)
        self._receive_speeds, self._send_speeds, self._loss_rates = _Samples(), _Samples(), _Samples()  # By host.
        self._write_speeds = _Samples()
        self._counters = WeakKeyDictionary[Connection | OpenStream, SendCounters]()  # At the previous sample.
        self._flush: _Flush | None = None
        self._next_flush_at = inf
        self._next_measurement_at = 0.0
        self._speeds = TransferSpeeds()

    def record_piece(self, address: str, byte_count: int, duration_s: float) -> None:
        if (host := _get_host(address)) != self._own_host:
            self._receive_speeds.keep_maximum(host, byte_count / duration_s)
            if self._next_flush_at == inf:
                self._next_flush_at = 0.0

    def sample_disk(self, path: Path, byte_count: int) -> None:
        """Time the flush of a file that was just written, because the page cache hides the speed of a write."""
        if self._flush is None and byte_count >= MIN_FLUSHED_BYTES and time.monotonic() >= self._next_flush_at:
            self._flush = _Flush(path, byte_count)

    def measure_speeds(self, connections: Iterable[Connection | OpenStream]) -> TransferSpeeds:
        """connections are those on which this worker serves blobs."""
        if time.monotonic() >= self._next_measurement_at:
            self._next_measurement_at = time.monotonic() + MEASUREMENT_INTERVAL_S
            for connection in connections:
                self._sample_connection(connection)
            loss_rates = sorted(self._loss_rates.list_values(MIN_HOST_COUNT))
            self._speeds = TransferSpeeds(
                max(self._receive_speeds.list_values(MIN_HOST_COUNT)),
                max(self._send_speeds.list_values(MIN_HOST_COUNT)),
                self._measure_write_speed(),
                loss_rates[len(loss_rates) // 4],  # A congested link between racks affects half of the peers.
            )
        return self._speeds

    def _sample_connection(self, connection: Connection | OpenStream) -> None:
        if counters := connection.read_send_counters():
            sample = SendCounters(*map(sub, counters, self._counters.get(connection, SendCounters())))
            if sample.byte_count >= CHUNK_BYTES and sample.segment_count >= MIN_SEGMENT_COUNT and sample.busy_us:
                self._counters[connection], host = counters, _get_host(connection.peer_address)
                self._send_speeds.keep_maximum(host, 1e6 * sample.byte_count / sample.busy_us)
                self._loss_rates.set_value(host, max(sample.lost_count, 0) / sample.segment_count)

    def _measure_write_speed(self) -> float:
        """A flush that has not ended gives an upper bound."""
        if self._flush and not self._flush.is_alive():
            self._write_speeds.keep_maximum("", self._flush.compute_speed())
            self._flush, self._next_flush_at = None, time.monotonic() + FLUSH_INTERVAL_S
        return max(*self._write_speeds.list_values(1), self._flush.compute_speed() if self._flush else 0.0)


class _Flush(threading.Thread):
    def __init__(self, path: Path, byte_count: int) -> None:
        super().__init__(daemon=True)
        self._descriptor = os.open(path, os.O_RDONLY)
        self._byte_count = byte_count
        self._started_at, self._ended_at = time.monotonic(), inf
        self.start()

    def run(self) -> None:
        with suppress(OSError):  # A reader of the blob checks its digest.
            os.fdatasync(self._descriptor)
        self._ended_at = time.monotonic()
        os.close(self._descriptor)

    def compute_speed(self) -> float:
        return self._byte_count / (min(self._ended_at, time.monotonic()) - self._started_at)


def _get_host(address: str) -> str:
    return address.rpartition(":")[0]
