"""Words the incidents of a cluster or a job, with one notice for those that happened together."""

from collections.abc import Iterable
from typing import Literal, get_args

from msgspec import Struct

from forerun.monitoring.incidents import MERGE_INTERVAL_S, Incident, IncidentKind
from forerun.net.expiry import describe_expiry, is_renewal_due

MAX_NAMED_NODES = 3
CLIENT_NAME = "this client"

_TEMPLATES: dict[IncidentKind, str] = {
    "outage": "No majority of stores: nothing can commit",
    "input-mismatch": "Input-mismatch alarm: an attempt read other inputs than the verified ones, and was redone",
    "store": "{count} store{s} down: {nodes}",
    "disk": "Disk full on {count} store{s}: {nodes}. Results wait unless a majority has space; delete jobs to free it",
    "scheduler": "{count} scheduler{s} down: {nodes}",
    "worker": "{count} worker{s} lost: {nodes}",
    "quarantine": "{count} worker{s} quarantined: {nodes}",
    "retry": "The job had ended, until `retry` resumed it",
}


class Notice(Struct, frozen=True):
    kind: IncidentKind | Literal["failures", "low-space", "slow", "set-aside", "certificate", "no-sandbox", "bucket"]
    text: str
    nodes: list[str] = []
    started_at: float | None = None  # None if it is not known yet.
    ended_at: float | None = None  # None if it continues, or continued until the job ended.
    job_id: str | None = None  # Set in a cluster's notice that concerns one job.


def rank_node_name(name: str) -> tuple[int, str]:
    """Return a key that sorts worker-9 before worker-10."""
    return len(name), name


def describe_incidents(incidents: Iterable[Incident]) -> list[Notice]:
    """Return notices in time order. Incidents of one kind that started together and ended together share one."""
    groups: list[list[Incident]] = []
    latest_groups: dict[tuple[IncidentKind, bool], list[list[Incident]]] = {}
    for incident in sorted(incidents, key=lambda incident: incident.started_at):
        key, earliest_start = (incident.kind, incident.ended_at is None), incident.started_at - MERGE_INTERVAL_S
        candidates = latest_groups[key] = [
            group for group in latest_groups.get(key, ()) if group[0].started_at >= earliest_start
        ]
        for group in candidates:
            if abs((group[0].ended_at or 0) - (incident.ended_at or 0)) <= MERGE_INTERVAL_S:
                group.append(incident)
                break
        else:
            groups.append([incident])
            candidates.append(groups[-1])
    return [_create_notice(group, group[0].started_at) for group in groups]


def describe_open_incidents(incidents: Iterable[Incident], now: float) -> list[Notice]:
    """Return one notice for each kind of incident that continues, the most severe first."""
    groups: dict[IncidentKind, list[Incident]] = {kind: [] for kind in get_args(IncidentKind)}
    for incident in incidents:
        if incident.ended_at is None:
            groups[incident.kind].append(incident)
    return [
        _create_notice(group, min((each.started_at for each in group if each.started_at != now), default=None))
        for group in groups.values()
        if group
    ]


def describe_certificates(expiry_times: dict[str, float]) -> list[Notice]:
    """Return a notice if any of expiry_times, which are by node name, is near or past."""
    due = [name for name, expiry_time in expiry_times.items() if is_renewal_due(expiry_time)]
    if not due:
        return []
    due.sort(key=lambda name: (expiry_times[name], rank_node_name(name)))
    text = describe_expiry(_join_names(due), expiry_times[due[0]])
    return [Notice("certificate", text, [name for name in due if name != CLIENT_NAME])]


def _join_names(names: list[str]) -> str:
    omitted_count = len(names) - MAX_NAMED_NODES
    return ", ".join(names[:MAX_NAMED_NODES]) + (f" and {omitted_count:,} more" if omitted_count > 0 else "")


def _create_notice(incidents: list[Incident], started_at: float | None) -> Notice:
    details = {incident.node: incident.detail for incident in incidents if incident.node}
    nodes = sorted(details, key=rank_node_name)
    names = _join_names([f"{node} ({details[node]})" if details[node] else node for node in nodes])
    kind = incidents[0].kind
    text = _TEMPLATES[kind].format(count=f"{len(nodes):,}", s="s" * (len(nodes) > 1), nodes=names)
    return Notice(kind, text, nodes, started_at, max(incident.ended_at or 0 for incident in incidents) or None)
