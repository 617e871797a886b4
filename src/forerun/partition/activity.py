"""How many of a partition's short executions occupy slots. Workers list only the long ones."""

from math import exp, inf

from forerun.messages.worker import LONG_RUNNING_S

AVERAGING_TIME_S = 1.0


class ShortExecutionMeter:
    """By Little's law, their number is the time that they spend in slots per second."""

    def __init__(self) -> None:
        self._count = 0.0
        self._recorded_at = -inf

    def record_executions(self, ended_count: int, busy_s: float, now: float) -> None:
        unlisted_s = min(busy_s, ended_count * LONG_RUNNING_S)
        if unlisted_s > 0:  # A damaged report can hold NaN.
            self._count, self._recorded_at = self.estimate_count(now) + unlisted_s / AVERAGING_TIME_S, now

    def estimate_count(self, now: float) -> float:
        return self._count * exp((self._recorded_at - now) / AVERAGING_TIME_S)
