"""Decides when a draining worker without executions may exit."""

from collections.abc import Container, Iterable

from forerun.messages.worker import DrainProgress, HandoverProgress, PartitionKey
from forerun.net.handshake import LINK_TIMEOUT_S

REQUEST_TIMEOUT_S = 3.0  # Without a HandoverProgress for this long, a job's outputs are offered to the next scheduler.


class Handover:
    """Every owner repeats whether it still needs the worker's outputs, because another's commit can change that.

    A silent owner is awaited for as long as the worker had worked for its job, which is what leaving may lose.
    """

    def __init__(self) -> None:
        self._complete_keys: dict[str, list[PartitionKey]] = {}  # By scheduler.
        self._job_start_times: dict[int, float] = {}  # By job key.
        self._job_end_times: dict[int, float] = {}  # Of the jobs that have only outputs here.
        self._handed_over_keys: set[int] = set()  # Of ended jobs.
        self._request_deadlines: dict[int, float] = {}  # By job key.
        self._idle_since = 0.0
        self._needed_at = 0.0

    def record_jobs(self, job_keys: Iterable[int], now: float) -> None:
        self._job_start_times = {key: self._job_start_times.get(key, now) for key in job_keys}

    def record_ended_jobs(self, job_keys: Iterable[int], now: float) -> None:
        self._job_end_times = {key: self._job_end_times.get(key, now) for key in job_keys}

    def start_waiting(self, now: float) -> None:
        self._idle_since = self._needed_at = now

    def record_progress(self, scheduler: str, progress: DrainProgress, now: float) -> None:
        self._complete_keys[scheduler] = progress.complete_keys
        if not progress.complete_keys:
            self._needed_at = now

    def record_job_progress(self, progress: HandoverProgress, now: float) -> None:
        self._request_deadlines[progress.job_key], self._needed_at = now + REQUEST_TIMEOUT_S, now
        if progress.is_complete:
            self._handed_over_keys.add(progress.job_key)

    def take_due_jobs(self, held_keys: Iterable[PartitionKey], running_keys: Container[int], now: float) -> list[int]:
        """Return the keys of the jobs for which to send HandOverOutputs now."""
        self._handed_over_keys = {key for key in self._handed_over_keys if key not in running_keys}
        job_keys = {key.job_key for key in held_keys if key.job_key not in running_keys} - self._handed_over_keys
        due = [key for key in job_keys if now >= self._request_deadlines.get(key, now)]
        self._request_deadlines |= dict.fromkeys(due, now + REQUEST_TIMEOUT_S)
        return due

    def has_ended(self, partition_keys: set[PartitionKey], now: float) -> bool:
        """A partition without an owner waits for its next one, or for the handover of its ended job."""
        return all(
            now - self._needed_at - LINK_TIMEOUT_S >= self._measure_work_s(key.job_key)
            for key in partition_keys.difference(*self._complete_keys.values())
            if key.job_key not in self._handed_over_keys
        )

    def _measure_work_s(self, job_key: int) -> float:
        ended_at = min(self._job_end_times.get(job_key, self._idle_since), self._idle_since)
        return max(ended_at - self._job_start_times.get(job_key, ended_at), 0)
