"""Finds the workers whose link, disk or processor is much slower than the median one (journal/slow-machines.md)."""

from collections import deque
from statistics import median, median_high
from typing import NamedTuple

from forerun.messages.worker import TransferSpeeds

SLOW_FACTOR = 4
MIN_LOSS_RATE = 0.01
SLOWDOWN_SAMPLE_COUNT = 7
MIN_SAMPLED_DURATION_S = 0.05


class Slowness(NamedTuple):
    description: str
    extra_s_per_byte: float
    slowdown: float


class WorkerSpeeds:
    def __init__(self) -> None:
        self.slow: dict[str, Slowness] = {}  # By worker name.
        self._transfers: dict[str, TransferSpeeds] = {}
        self._slowdowns: dict[str, deque[float]] = {}

    def record_transfers(self, worker: str, speeds: TransferSpeeds | None) -> None:
        if speeds and any(speeds):
            self._transfers[worker] = speeds
        else:
            self._transfers.pop(worker, None)

    def record_durations(self, worker: str, duration_s: float, partner_duration_s: float) -> None:
        """Compare the two executions of one attempt."""
        if duration_s >= MIN_SAMPLED_DURATION_S or partner_duration_s >= MIN_SAMPLED_DURATION_S:
            slowdowns = self._slowdowns.setdefault(worker, deque([1.0] * SLOWDOWN_SAMPLE_COUNT, SLOWDOWN_SAMPLE_COUNT))
            slowdowns.append(duration_s / max(partner_duration_s, MIN_SAMPLED_DURATION_S))

    def get_slowdown(self, worker: str) -> float:
        return self.slow.get(worker, _NOT_SLOW).slowdown

    def forget_worker(self, worker: str) -> None:
        self._transfers.pop(worker, None)
        self._slowdowns.pop(worker, None)

    def update_slow_workers(self) -> None:
        self.slow = {}
        for name, samples in self._slowdowns.items():
            if (slowdown := median(samples)) > SLOW_FACTOR:
                self.slow[name] = Slowness(f"takes {slowdown:.0f} times as long", 0.0, slowdown)
        if not self._transfers:
            return
        *columns, loss_rates = zip(*self._transfers.values(), strict=True)
        max_loss_rate = max(SLOW_FACTOR * median(loss_rates), MIN_LOSS_RATE)
        for name, loss_rate in zip(self._transfers, loss_rates, strict=True):
            if loss_rate > max_loss_rate:
                self.slow.setdefault(name, Slowness(f"loses {loss_rate:.0%} of its packets", 0.0, 1.0))
        receiving, sending, writing = (median_high([each for each in column if each] or [0.0]) for column in columns)
        # A disk delays a transfer only if it is slower than the link.
        typical_speeds = {"receives": receiving, "sends": sending, "writes": min(writing, receiving or writing)}
        for (action, typical), column in zip(typical_speeds.items(), columns, strict=True):
            for name, speed in zip(self._transfers, column, strict=True):
                known = self.slow.get(name, _NOT_SLOW)
                if 0 < speed < typical / SLOW_FACTOR and (extra_s := 1 / speed - 1 / typical) > known.extra_s_per_byte:
                    self.slow[name] = Slowness(f"{action} {speed / 1e6:.1f} MB/s", extra_s, known.slowdown)


_NOT_SLOW = Slowness("", 0.0, 1.0)
