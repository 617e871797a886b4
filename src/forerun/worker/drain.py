"""Decides when a draining worker without executions may exit."""

from forerun.messages.worker import DrainProgress

OWNER_SILENCE_TIMEOUT_S = 60.0


class Handover:
    """Every owner repeats whether it still needs the worker's outputs, because another's commit can change that."""

    def __init__(self) -> None:
        self._complete_schedulers: set[str | None] = set()
        self._deadline = 0.0

    def extend_deadline(self, now: float) -> None:
        self._deadline = now + OWNER_SILENCE_TIMEOUT_S

    def record_progress(self, scheduler: str, progress: DrainProgress, now: float) -> None:
        if progress.is_complete:
            self._complete_schedulers.add(scheduler)
        else:
            self._complete_schedulers.discard(scheduler)
            self.extend_deadline(now)

    def has_ended(self, owners: set[str | None], now: float) -> bool:
        """None in owners stands for the next owner of a partition that has none."""
        return owners <= self._complete_schedulers or now >= self._deadline
