"""Decides when a draining worker without executions may exit."""

from collections.abc import Iterable

from forerun.messages.worker import DrainProgress, PartitionKey
from forerun.net.handshake import LINK_TIMEOUT_S


class Handover:
    """Every owner repeats whether it still needs the worker's outputs, because another's commit can change that.

    A silent owner is awaited for as long as the worker had worked for its job, which is what leaving may lose.
    """

    def __init__(self) -> None:
        self._complete_keys: dict[str, list[PartitionKey]] = {}  # By scheduler.
        self._job_start_times: dict[int, float] = {}  # By job key.
        self._idle_since = 0.0
        self._needed_at = 0.0

    def record_jobs(self, job_keys: Iterable[int], now: float) -> None:
        self._job_start_times = {key: self._job_start_times.get(key, now) for key in job_keys}

    def start_waiting(self, now: float) -> None:
        self._idle_since = self._needed_at = now

    def record_progress(self, scheduler: str, progress: DrainProgress, now: float) -> None:
        self._complete_keys[scheduler] = progress.complete_keys
        if not progress.complete_keys:
            self._needed_at = now

    def has_ended(self, partition_keys: set[PartitionKey], now: float) -> bool:
        """A partition without an owner waits for its next one."""
        return all(
            now - self._needed_at - LINK_TIMEOUT_S >= self._measure_work_s(key.job_key)
            for key in partition_keys.difference(*self._complete_keys.values())
        )

    def _measure_work_s(self, job_key: int) -> float:
        return max(self._idle_since - self._job_start_times.get(job_key, self._idle_since), 0)
