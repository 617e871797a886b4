"""Decides whether the processes that outlive a script are still working. See journal/command-processes.md."""

import os

from forerun.sandbox.process_tree import Usage

SAMPLES_PER_TIMEOUT = 10

# A loop that logs a line between sleeps may be about to end, or be a monitor that never does.
_LOW_ACTIVITY_TIMEOUT_FACTOR = 6
_LOW_ACTIVITY_CORES = 0.05
_BUSY_CORES = 0.25
_BUSY_BYTES_PER_S = 1 << 20


class IdlenessDetector:
    """Compares consecutive samples. Busy processes are never idle, and those with low activity only much later."""

    def __init__(self, idle_timeout_s: float, now: float) -> None:
        self._idle_timeout_s = idle_timeout_s
        self._usage: Usage | None = None
        self._first_sleeps: frozenset[tuple[str, int]] = frozenset()  # Those that have lasted since the first sample.
        self._sampled_at = self._active_at = self._busy_at = now
        self._schedule_sample()

    @property
    def is_idle(self) -> bool:
        return (
            self._sampled_at - self._active_at >= self._idle_timeout_s
            or self._sampled_at - self._busy_at >= self._idle_timeout_s * _LOW_ACTIVITY_TIMEOUT_FACTOR
        )

    def add_sample(self, usage: Usage, now: float) -> None:
        previous = self._usage or usage
        elapsed_s = now - self._sampled_at
        # A total falls when an orphan exits, which is progress too.
        cores = abs(usage.cpu_s - previous.cpu_s) / elapsed_s
        written_bytes = abs(usage.written_bytes - previous.written_bytes)
        transferred_bytes = written_bytes + abs(usage.read_bytes - previous.read_bytes)
        self._first_sleeps = usage.timed_sleeps & (usage.timed_sleeps if self._usage is None else self._first_sleeps)
        if (
            cores >= _BUSY_CORES
            or transferred_bytes >= _BUSY_BYTES_PER_S * elapsed_s
            or usage.running_threads & previous.running_threads  # Slow, because the host is overloaded.
            or elapsed_s >= self._idle_timeout_s / 2  # The supervisor was suspended, and the command with it.
        ):
            self._active_at = self._busy_at = now
        elif cores >= _LOW_ACTIVITY_CORES or written_bytes or self._first_sleeps:
            self._active_at = now
        self._usage, self._sampled_at = usage, now
        self._schedule_sample()

    def _schedule_sample(self) -> None:
        """At a fixed interval, a loop with the same period would be found running in every sample."""
        factor = 1 - os.urandom(1)[0] / 512
        self.next_sample_at = self._sampled_at + factor * self._idle_timeout_s / SAMPLES_PER_TIMEOUT
