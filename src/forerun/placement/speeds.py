"""Finds the workers whose link, disk or processor is much slower than the median one (journal/slow-machines.md)."""

from collections import defaultdict, deque
from statistics import median, median_high
from typing import NamedTuple

from forerun.messages.worker import TransferSpeeds
from forerun.placement.registry import WorkerRegistry

SLOW_FACTOR = 4
MIN_PEER_COUNT = 4  # A slow transfer implicates both of its ends.
SLOWDOWN_SAMPLE_COUNT = 7
MIN_SAMPLED_DURATION_S = 0.05


class Slowness(NamedTuple):
    description: str
    extra_s_per_byte: float
    slowdown: float


class WorkerSpeeds:
    def __init__(self, registry: WorkerRegistry) -> None:
        self.slow: dict[str, Slowness] = {}  # By worker name.
        self._registry = registry
        self._transfers: dict[str, TransferSpeeds] = {}
        self._slowdowns: dict[str, deque[float]] = {}

    def record_transfers(self, worker: str, speeds: TransferSpeeds | None) -> None:
        if speeds and speeds.by_source:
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
        """A link counts as fast as its fastest transfer."""
        uploads: defaultdict[str, list[float]] = defaultdict(list)
        for speeds in self._transfers.values():
            for address, speed in speeds.by_source.items():
                if source := self._registry.by_blob_address.get(address):
                    uploads[source.name].append(speed)
        downloads = {name: list(each.by_source.values()) for name, each in self._transfers.items()}
        by_action = {
            "receives": {name: max(each) for name, each in downloads.items() if len(each) >= MIN_PEER_COUNT},
            "sends": {name: max(each) for name, each in uploads.items() if len(each) >= MIN_PEER_COUNT},
            "writes": {name: each.disk_speed for name, each in self._transfers.items() if each.disk_speed > 0},
        }
        slow = {}
        for name, samples in self._slowdowns.items():
            if (slowdown := median(samples)) > SLOW_FACTOR:
                slow[name] = Slowness(f"takes {slowdown:.0f} times as long", 0.0, slowdown)
        for action, by_worker in by_action.items():
            typical = median_high(by_worker.values()) if by_worker else 0.0
            for name, speed in by_worker.items():
                known = slow.get(name, _NOT_SLOW)
                if 0 < speed < typical / SLOW_FACTOR and 1 / speed - 1 / typical > known.extra_s_per_byte:
                    slow[name] = Slowness(f"{action} {speed / 1e6:.1f} MB/s", 1 / speed - 1 / typical, known.slowdown)
        self.slow = slow


_NOT_SLOW = Slowness("", 0.0, 1.0)
