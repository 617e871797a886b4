"""A job's task counts over time and the incidents during it, in bounded space (journal/job-history.md)."""

import math
import zlib
from collections.abc import Sequence
from itertools import groupby
from typing import NamedTuple

from msgspec import Struct
from msgspec.structs import replace

from forerun.formats import StoredFormat
from forerun.messages.status import PartitionStatus, SchedulerStatus
from forerun.monitoring.incidents import ClusterHealth, Incident, update_incidents
from forerun.sink.records import Counters, JobRecord, PartitionSummary

MAX_POINTS = 240
RECENT_POINT_COUNT = 30  # Not downsampled, because the estimate of the remaining time depends on them.
MAX_INCIDENTS = 2000
MAX_GAP_S = 10.0  # A running job that no store has observed for this long had an outage.
TIME_RESOLUTION_S = 0.1


class Point(Struct, frozen=True):
    time: float  # Unix time, by the clock of a store.
    committed_count: int = 0
    unverified_count: int = 0
    running_count: int = 0
    attempt_count: int = 0  # This and the next count are cumulative, so that downsampling loses nothing.
    invalidated_count: int = 0
    verified_count: int = 0  # Not committed yet. Up to version 2, unverified_count includes these.


class JobHistory(Struct, frozen=True):
    points: list[Point]  # In time order. The first is the submission.
    incidents: list[Incident] = []
    dropped_incident_count: int = 0
    run: int = 1
    input_mismatch_count: int = 0

    @property
    def recorded_at(self) -> float:
        return self.points[-1].time


class Observation(NamedTuple):
    point: Point
    run: int
    input_mismatch_count: int
    health: ClusterHealth
    observing_since: float  # The observer has run without interruption since this time.
    clock_lead_s: float = 0  # Of the observer over the slowest store, whose clock may have dated the previous point.
    max_store_time: float = math.inf  # The latest of the stores' clocks. Infinite unless a majority has answered.


HISTORY_FORMAT = StoredFormat("job-history", 3, JobHistory, oldest_version=1)


def encode_history(history: JobHistory) -> bytes:
    return zlib.compress(HISTORY_FORMAT.encode(history))


def decode_history(job: JobRecord, data: bytes) -> JobHistory:
    """data is empty if nothing was recorded."""
    return HISTORY_FORMAT.decode(zlib.decompress(data)) if data else JobHistory([Point(job.submitted_at)])


class StatusesByJob:
    """Splits the schedulers' statuses, so that a reader of every job need not search all partitions for each."""

    def __init__(self, schedulers: Sequence[SchedulerStatus]) -> None:
        self._schedulers = schedulers
        self._partitions: dict[tuple[int, int], list[PartitionStatus]] = {}  # By job key and scheduler index.
        for index, scheduler in enumerate(schedulers):
            for partition in scheduler.partitions:
                self._partitions.setdefault((partition.job_key, index), []).append(partition)

    def select_job(self, job_key: int) -> list[SchedulerStatus]:
        """Return every scheduler's status, with only the partitions of one job."""
        return [
            replace(scheduler, partitions=self._partitions.get((job_key, index), []))
            for index, scheduler in enumerate(self._schedulers)
        ]


def select_live_partitions(job: JobRecord, schedulers: Sequence[SchedulerStatus]) -> dict[int, PartitionStatus]:
    """Return the status with the highest epoch for each partition of a running job."""
    if job.state != "running":
        return {}
    statuses = [status for scheduler in schedulers for status in scheduler.partitions if status.job_key == job.key]
    statuses = [status for status in statuses if status.partition < job.partition_count]  # job may lack an append.
    return {status.partition: status for status in sorted(statuses, key=lambda status: status.epoch)}


def select_counters(summaries: Sequence[PartitionSummary], live: dict[int, PartitionStatus]) -> list[Counters]:
    """Return each partition's latest counters. A replaced owner, or one that replays its log, is behind the sink."""
    counters = [summary.counters for summary in summaries]
    for partition, status in live.items():
        if status.counters.execution_count >= counters[partition].execution_count:
            counters[partition] = status.counters
    return counters


def build_point(summaries: Sequence[PartitionSummary], live: dict[int, PartitionStatus], now: float) -> Point:
    """Only the sink decides what is committed. A task that commits between the two replies is counted once."""
    counters = select_counters(summaries, live)
    verified_count = sum(each.verified_count for partition, each in enumerate(summaries) if partition not in live)
    unverified_count = 0
    for partition, status in live.items():
        count = status.committed_count + status.verified_count - summaries[partition].committed_count
        verified_count += max(count, 0)
        unverified_count += max(status.unverified_count + min(count, 0), 0)
    return Point(
        time=now,
        committed_count=sum(summary.committed_count for summary in summaries),
        verified_count=verified_count,
        unverified_count=unverified_count,
        running_count=sum(status.running_count for status in live.values()),
        attempt_count=sum(part.attempt_count for part in counters),
        invalidated_count=sum(part.invalidated_count for part in counters),
    )


def observe_job(
    job: JobRecord,
    summaries: Sequence[PartitionSummary],
    schedulers: Sequence[SchedulerStatus],
    health: ClusterHealth,
    observing_since: float,
) -> Observation:
    live = select_live_partitions(job, schedulers)
    mismatch_count = sum(part.input_mismatch_count for part in select_counters(summaries, live))
    point = build_point(summaries, live, health.observed_at)
    return Observation(point, job.run, mismatch_count, health, observing_since)


def extend_history(history: JobHistory, observation: Observation) -> JobHistory:
    """Return history with observation added, or unchanged if observation is not newer."""
    now, incidents = observation.point.time, list(history.incidents)
    if now <= history.recorded_at or observation.point.committed_count < history.points[-1].committed_count:
        return history
    if observation.run != history.run:
        incidents.append(Incident("retry", "", history.recorded_at, now))
    elif observation.observing_since - observation.clock_lead_s - history.recorded_at > MAX_GAP_S:
        gap = ClusterHealth(history.recorded_at, [Incident("outage", "", history.recorded_at)], None)
        incidents = update_incidents(incidents, gap)
    if observation.input_mismatch_count > history.input_mismatch_count:
        incidents.append(Incident("input-mismatch", "", now, now))
    incidents = update_incidents(incidents, observation.health)
    dropped_count = history.dropped_incident_count + max(len(incidents) - MAX_INCIDENTS, 0)
    points = [*history.points, observation.point]
    return JobHistory(
        points=points if len(points) <= MAX_POINTS else _downsample_points(points),
        incidents=incidents if len(incidents) <= MAX_INCIDENTS else _select_incidents(incidents),
        dropped_incident_count=dropped_count,
        run=observation.run,
        input_mismatch_count=max(history.input_mismatch_count, observation.input_mismatch_count),
    )


def rewind_history(history: JobHistory, now: float) -> JobHistory:
    """Return history with every time before now. Of the later points, only the last one and the submission stay."""
    limit = now - TIME_RESOLUTION_S
    earlier = [point for point in history.points if point.time < limit] or [Point(limit - TIME_RESOLUTION_S)]
    incidents = [
        replace(each, started_at=min(each.started_at, limit), ended_at=each.ended_at and min(each.ended_at, limit))
        for each in history.incidents
    ]
    return replace(history, points=[*earlier, replace(history.points[-1], time=limit)], incidents=incidents)


def _downsample_points(points: list[Point]) -> list[Point]:
    """Keep the first point, the recent ones, and the peak of unverified_count in equal intervals between them."""
    middle = points[1:-RECENT_POINT_COUNT]
    # Powers of two make the intervals of successive passes nest; otherwise the gaps between old points compound.
    interval_s = 1
    while len(middle) > MAX_POINTS - 2 * RECENT_POINT_COUNT:
        interval_s *= 2
        middle = _select_peaks(middle, interval_s)
    return [points[0], *middle, *points[-RECENT_POINT_COUNT:]]


def _select_peaks(points: list[Point], interval_s: int) -> list[Point]:
    intervals = groupby(points, key=lambda point: point.time // interval_s)
    return [max(interval, key=lambda point: point.unverified_count) for _, interval in intervals]


def _select_incidents(incidents: list[Incident]) -> list[Incident]:
    """Keep MAX_INCIDENTS in their order. The shortest absences of workers are dropped first."""

    def rank_incident(index: int) -> tuple[bool, float]:
        incident = incidents[index]
        return incident.kind != "worker", (incident.ended_at or math.inf) - incident.started_at

    return [incidents[index] for index in sorted(sorted(range(len(incidents)), key=rank_incident)[-MAX_INCIDENTS:])]
