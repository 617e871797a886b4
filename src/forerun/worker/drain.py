"""Decides when a draining worker without executions may exit."""

from forerun.messages.worker import DrainProgress, PartitionKey

OWNER_SILENCE_TIMEOUT_S = 60.0


class Handover:
    """Every owner repeats whether it still needs the worker's outputs, because another's commit can change that."""

    def __init__(self) -> None:
        self._complete_keys: dict[str, list[PartitionKey]] = {}  # By scheduler.
        self._deadline = 0.0

    def extend_deadline(self, now: float) -> None:
        self._deadline = now + OWNER_SILENCE_TIMEOUT_S

    def record_progress(self, scheduler: str, progress: DrainProgress, now: float) -> None:
        self._complete_keys[scheduler] = progress.complete_keys
        if not progress.complete_keys:
            self.extend_deadline(now)

    def has_ended(self, partition_keys: set[PartitionKey], now: float) -> bool:
        """A partition without an owner waits for its next one."""
        return not partition_keys.difference(*self._complete_keys.values()) or now >= self._deadline
