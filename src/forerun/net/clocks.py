"""Converts times between the monotonic clocks of two nodes. Only measurements depend on it."""

from math import inf

MAX_DRIFT = 1e-4  # Seconds per second. It lets a slower sample replace an old one.


class RemoteClock:
    """Estimates from the round trip with the least error: half of its duration, plus the drift since then."""

    def __init__(self) -> None:
        self._round_trip_s = inf
        self._sampled_at = 0.0
        self._offset_s = 0.0  # The remote clock minus the local one.

    def record_round_trip(self, sent_at: float, remote_time: float, now: float) -> None:
        if 0 <= now - sent_at <= self._round_trip_s + 2 * MAX_DRIFT * (now - self._sampled_at):
            self._sampled_at = now
            self._round_trip_s, self._offset_s = now - sent_at, remote_time - (sent_at + now) / 2

    def convert_to_remote(self, local_time: float) -> float:
        """Returns -inf before the first round trip."""
        return local_time + self._offset_s if self._round_trip_s < inf else -inf

    def convert_to_local(self, remote_time: float) -> float:
        """Returns inf before the first round trip."""
        return remote_time - self._offset_s if self._round_trip_s < inf else inf
