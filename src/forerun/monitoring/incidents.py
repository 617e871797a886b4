"""Finds the faults in the nodes' statuses, and turns successive findings into intervals of time."""

import math
from collections.abc import Iterable, Sequence
from typing import Literal, NamedTuple

from msgspec import Struct
from msgspec.structs import replace

from forerun.messages.status import SchedulerStatus
from forerun.sink.quorum import compute_majority
from forerun.sink.records import StoreStatus

# "outage": no majority of stores serves. "retry": from the end of a job's run until `retry` started the next.
IncidentKind = Literal["outage", "input-mismatch", "store", "disk", "scheduler", "worker", "quarantine", "retry"]

MAX_DETAIL_LENGTH = 300
MERGE_INTERVAL_S = 5.0  # A fault that recurs within this time continues its incident.


class Incident(Struct, frozen=True):
    kind: IncidentKind
    node: str  # Empty if the kind concerns no single node.
    started_at: float
    ended_at: float | None = None
    detail: str = ""  # As first observed.


class ClusterHealth(NamedTuple):
    observed_at: float
    faults: list[Incident]
    responsive_workers: frozenset[str] | None  # None if no scheduler has answered.

    @property
    def has_outage(self) -> bool:
        return any(fault.kind == "outage" for fault in self.faults)


def has_majority(stores: Sequence[StoreStatus]) -> bool:
    return sum(store.answers_requests for store in stores) >= compute_majority(len(stores))


def assess_health(
    stores: Sequence[StoreStatus],
    scheduler_names: Iterable[str],
    schedulers: Sequence[SchedulerStatus],
    now: float,
    timeout_s: float = 0,
) -> ClusterHealth:
    """schedulers are the statuses of those among scheduler_names that have answered in the last timeout_s."""
    faults = [] if has_majority(stores) else [Incident("outage", "", now)]
    # During an outage, the other stores only wait for the failed ones.
    for store in [each for each in stores if not faults or each.state in ("unreachable", "faulty")]:
        if not store.answers_requests:
            detail = "" if store.state == "unreachable" else f"{store.state}: {store.detail}"[:MAX_DETAIL_LENGTH]
            faults.append(Incident("store", store.name, now, detail=detail))
    faults += [Incident("disk", store.name, now) for store in stores if store.state == "full"]
    answered = {scheduler.name for scheduler in schedulers}
    faults += [Incident("scheduler", name, now - timeout_s) for name in scheduler_names if name not in answered]
    responsive = frozenset().union(*(scheduler.responsive_workers for scheduler in schedulers))
    absences = {name: absent_s for scheduler in schedulers for name, absent_s in scheduler.lost_workers.items()}
    faults += [Incident("worker", name, round(now - absences[name], 1)) for name in absences.keys() - responsive]
    quarantined = {name for scheduler in schedulers for name in scheduler.quarantined_workers}
    faults += [Incident("quarantine", name, now) for name in quarantined]
    return ClusterHealth(now, faults, responsive if schedulers else None)


def update_incidents(incidents: Iterable[Incident], health: ClusterHealth) -> list[Incident]:
    """Return incidents, with those ended that health disproves and one added for each new fault."""
    faults = {(fault.kind, fault.node): fault for fault in health.faults}
    updated = []
    for incident in reversed(list(incidents)):
        key = incident.kind, incident.node
        ended_at = math.inf if incident.ended_at is None else incident.ended_at
        if key in faults and faults[key].started_at <= ended_at + MERGE_INTERVAL_S:
            del faults[key]
            updated.append(replace(incident, ended_at=None))
        elif incident.ended_at is None and _is_disproved(incident, health):
            updated.append(replace(incident, ended_at=health.observed_at))
        else:
            updated.append(incident)
    return [*reversed(updated), *faults.values()]


def _is_disproved(incident: Incident, health: ClusterHealth) -> bool:
    """A lost worker is forgotten after an hour, so only its return ends its incident."""
    if incident.kind == "worker":
        return incident.node in (health.responsive_workers or ())
    return incident.kind != "quarantine" or health.responsive_workers is not None
