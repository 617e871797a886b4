"""What one store knows of the nodes, from the schedulers' reports and its own queries of the other stores."""

import math
from collections.abc import Sequence

from forerun.messages.status import SchedulerStatus
from forerun.monitoring.incidents import ClusterHealth, Incident, assess_health
from forerun.sink.protocol import STATUS_INTERVAL_S
from forerun.sink.records import StoreStatus

PAUSE_THRESHOLD_S = 3.0  # A longer time between two observations counts like a restart.
SCHEDULER_SILENCE_TIMEOUT_S = 3 * STATUS_INTERVAL_S
RECONNECTION_TIMEOUT_S = 5.0  # For workers to connect to a scheduler that has started.
LOST_WORKER_EXPIRY_S = 3600.0


class NodeObserver:
    """Every `now` is this store's Unix time."""

    def __init__(self, scheduler_names: list[str]) -> None:
        self.observing_since = -math.inf
        self._scheduler_names = scheduler_names
        self._observed_at = -math.inf
        self._statuses: dict[str, tuple[float, SchedulerStatus]] = {}  # With the time of their arrival.
        self._store_faults: set[str] = set()  # The nodes of the latest ones. A fault counts once it is seen twice.
        self._seen_times: dict[str, float] = {}  # When each worker last responded, unless it has left by a drain.

    def set_schedulers(self, names: list[str]) -> None:
        self._scheduler_names = names
        self._statuses = {name: status for name, status in self._statuses.items() if name in names}

    def record_status(self, status: SchedulerStatus, now: float) -> None:
        if status.name not in self._scheduler_names:
            return
        _, previous = self._statuses.get(status.name, (now, status))
        self._statuses[status.name] = now, status
        if previous.incarnation == status.incarnation:
            drained = set(previous.responsive_workers).difference(status.responsive_workers, status.lost_workers)
            for name in drained:
                self._seen_times.pop(name, None)
        self._seen_times |= dict.fromkeys(status.responsive_workers, now)
        if len(self._seen_times) > len(status.responsive_workers):
            expiry_time = now - LOST_WORKER_EXPIRY_S
            self._seen_times = {name: time for name, time in self._seen_times.items() if time > expiry_time}

    def list_schedulers(self, now: float) -> list[SchedulerStatus]:
        return [
            status for arrived_at, status in self._statuses.values() if now - arrived_at <= SCHEDULER_SILENCE_TIMEOUT_S
        ]

    def list_forgotten_workers(self, now: float) -> list[Incident]:
        """Return the lost workers that no scheduler knows, because all have restarted since."""
        schedulers = self.list_schedulers(now)
        if not any(status.uptime_s > RECONNECTION_TIMEOUT_S for status in schedulers):
            return []
        known = {name for status in schedulers for name in (*status.responsive_workers, *status.lost_workers)}
        return [Incident("worker", name, time) for name, time in self._seen_times.items() if name not in known]

    def assess_health(self, stores: Sequence[StoreStatus], now: float) -> ClusterHealth | None:
        """Call this each STATUS_INTERVAL_S. Returns None if a pause of this store can explain a node's silence."""
        if abs(now - self._observed_at) > PAUSE_THRESHOLD_S:
            self.observing_since, self._store_faults = now, set()
        self._observed_at = now
        schedulers = self.list_schedulers(now)
        health = assess_health(stores, self._scheduler_names, schedulers, now, SCHEDULER_SILENCE_TIMEOUT_S)
        confirmed = self._store_faults
        self._store_faults = {fault.node for fault in health.faults if fault.kind in ("outage", "store")}
        is_incomplete = len(schedulers) < len(self._scheduler_names)
        if self._store_faults - confirmed or (
            is_incomplete and now - self.observing_since < SCHEDULER_SILENCE_TIMEOUT_S
        ):
            return None
        return health._replace(faults=health.faults + self.list_forgotten_workers(now))
