"""Holds the verdicts on results that may come from two boots of one machine.

A connection outlasts a power cut, so the earlier kernel must answer a ping that was sent after the later one connected.
"""

from forerun.partition.failures.rollbacks import Rollbacks
from forerun.partition.state.attempts import CLOSED, Attempt


class RebootChecks:
    def __init__(self, rollbacks: Rollbacks) -> None:
        self._rollbacks = rollbacks
        self._held_attempts: list[Attempt] = []

    def select_decidable(self, attempts: list[Attempt]) -> list[Attempt]:
        """Return those of attempts, each with both results, whose kernels have overlapped. The others are held."""
        decidable: list[Attempt] = []
        for attempt in attempts:
            assert attempt.worker and attempt.auditor
            (decidable if attempt.worker.has_overlapped(attempt.auditor) else self._held_attempts).append(attempt)
        return decidable

    def take_decidable(self) -> list[Attempt]:
        """Like select_decidable, for the held attempts. Supersedes those whose earlier kernel has timed out."""
        attempts, self._held_attempts = self._held_attempts, []
        for attempt in attempts:
            assert attempt.worker and attempt.auditor
            if attempt.phase != CLOSED and not attempt.worker.is_independent(attempt.auditor):
                self._rollbacks.supersede_attempt(attempt)
        return self.select_decidable([attempt for attempt in attempts if attempt.phase != CLOSED])
