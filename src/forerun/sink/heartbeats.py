"""Scheduler heartbeats. They live in the memory of a majority of stores, so they cost no disk write."""

from collections import defaultdict
from collections.abc import Iterable

from forerun.sink.records import Heartbeat

AgedHeartbeats = dict[str, tuple[Heartbeat, float]]  # Scheduler name -> (heartbeat, seconds since it arrived).


class HeartbeatTable:
    def __init__(self) -> None:
        self._arrivals: dict[str, tuple[Heartbeat, float]] = {}

    def exchange_heartbeat(self, scheduler: str, heartbeat: Heartbeat, now: float) -> AgedHeartbeats:
        self._arrivals[scheduler] = (heartbeat, now)
        return {name: (latest, now - arrived_at) for name, (latest, arrived_at) in self._arrivals.items()}


def merge_heartbeats(replies: Iterable[AgedHeartbeats], previous: dict[str, Heartbeat]) -> dict[str, Heartbeat]:
    """Return each scheduler's greatest sequence within the incarnation that some store heard from last.

    Including previous keeps a dead scheduler's heartbeat constant when a different majority answers.
    """
    candidates = defaultdict(list)
    for reply in replies:
        for name, aged_heartbeat in reply.items():
            candidates[name].append(aged_heartbeat)
    merged = dict(previous)
    for name, aged_heartbeats in candidates.items():
        latest, _ = min(aged_heartbeats, key=lambda item: item[1])
        heartbeats = [previous.get(name, latest), *(heartbeat for heartbeat, _ in aged_heartbeats)]
        current = (heartbeat for heartbeat in heartbeats if heartbeat.incarnation == latest.incarnation)
        merged[name] = max(current, key=lambda heartbeat: heartbeat.sequence)
    return merged
