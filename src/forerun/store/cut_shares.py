"""Decides whether a job's cut may take more of a store's space. Reads no clock and performs no I/O.

No cut is ever evicted, so jobs that filled the disk together would wait for each other. journal/cut-space.md has the
reasons for the rules.
"""

from collections import Counter
from typing import NamedTuple

from forerun.store.maintenance.unlogged import UNLOGGED_TIMEOUT_S
from forerun.store.space import REFUSAL_LIFETIME_S

# Of the space that the cuts of running jobs have and could take:
MAX_OPTIONAL_FRACTION = 0.5  # For all of them, after an optional one.
MAX_SECONDARY_FRACTION = 0.25  # For those of all jobs but the one with the most.
STALL_TIMEOUT_S = 2 * UNLOGGED_TIMEOUT_S  # By then, the store has deleted what was freed or never logged.


class CutUsage(NamedTuple):
    job_bytes: Counter[int]  # Stored and reserved, by the key of a running job.
    capacity_bytes: int  # The stored part of job_bytes, and the available space.
    optional_capacity_bytes: int  # Less the checkpoints that may be only copies.


class CutShares:
    def __init__(self) -> None:
        # By job key: the first and last of the consecutive times at which it lacked space that no rule withheld.
        self._blocked_times: dict[int, tuple[float, float]] = {}

    def is_allowed(self, usage: CutUsage, job_key: int, byte_count: int, is_required: bool) -> bool:
        job_bytes = usage.job_bytes.copy()
        job_bytes[job_key] += byte_count
        max_bytes = min(MAX_OPTIONAL_FRACTION * usage.capacity_bytes, usage.optional_capacity_bytes)
        if job_bytes.total() > (usage.capacity_bytes if is_required else max_bytes):
            return False
        others = [count for key, count in job_bytes.items() if key != job_key and not self._is_stalled(key)]
        if usage.job_bytes[job_key] >= max(others, default=0):
            return True
        secondary_bytes = sum(sorted([*others, job_bytes[job_key]])[:-1])
        return secondary_bytes <= MAX_SECONDARY_FRACTION * usage.capacity_bytes

    def record_admission(self, job_key: int) -> None:
        self._blocked_times.pop(job_key, None)

    def record_refusal(self, usage: CutUsage, job_key: int, byte_count: int, is_required: bool, now: float) -> None:
        if is_required and usage.job_bytes.total() + byte_count > usage.capacity_bytes:
            self.record_blocked_job(job_key, now)

    def record_blocked_job(self, job_key: int, now: float) -> None:
        first_time, last_time = self._blocked_times.get(job_key, (now, now))
        self._blocked_times[job_key] = (first_time if now - last_time < REFUSAL_LIFETIME_S else now), now

    def expire_refusals(self, now: float) -> None:
        self._blocked_times = {key: at for key, at in self._blocked_times.items() if now - at[1] < REFUSAL_LIFETIME_S}

    def _is_stalled(self, job_key: int) -> bool:
        """Return whether the job needs more space in any case, so that no other job has to leave it any."""
        first_time, last_time = self._blocked_times.get(job_key, (0, 0))
        return last_time - first_time >= STALL_TIMEOUT_S
