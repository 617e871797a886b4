"""Estimates when a job ends from the forecasts of its partitions (journal/time-left.md)."""

import math
from collections import defaultdict
from collections.abc import Sequence
from statistics import fmean

from msgspec.structs import replace

from forerun.messages.status import Forecast, SchedulerStatus
from forerun.monitoring.history import select_live_partitions
from forerun.sink.records import JobRecord, PartitionSummary

ETA_PRIOR_VERDICT_COUNT = 100  # Keeps one early failure from dominating the failure rate.


def estimate_time_left(
    job: JobRecord, summaries: Sequence[PartitionSummary], schedulers: Sequence[SchedulerStatus]
) -> tuple[float | None, bool]:
    """Return the seconds, or None without a forecast or while a step never agrees, and whether they are uncertain."""
    live = select_live_partitions(job, schedulers)
    unsettled = [live.get(index) for index, summary in enumerate(summaries) if not summary.settled]
    if job.is_open and not unsettled:
        return 0, False
    forecasts = [status.forecast for status in unsettled if status and status.forecast]
    is_partial = len(forecasts) < len(unsettled)
    if not forecasts or (is_partial and not job.may_grow) or any(each.disagreeing_steps for each in live.values()):
        return None, False
    if is_partial:  # An append has no forecast until one of its steps has run.
        forecasts.append(_extrapolate_forecast(job, summaries, forecasts))
    failure_count = sum(status.counters.audit_failure_count for status in live.values())
    verdict_count = job.task_count - sum(each.unaudited_count for each in forecasts) + failure_count
    remaining_s = _combine_forecasts(forecasts, failure_count / (verdict_count + ETA_PRIOR_VERDICT_COUNT))
    return max(remaining_s - fmean(each.age_s for each in forecasts), 0), any(each.is_uncertain for each in forecasts)


def _extrapolate_forecast(job: JobRecord, summaries: Sequence[PartitionSummary], known: list[Forecast]) -> Forecast:
    """Return one for the tasks that known does not cover, which are assumed to take as long."""
    ended_count = sum(
        each.committed_count + each.verified_count + each.failed_count + each.blocked_count for each in summaries
    )
    known_count = sum(each.unaudited_count for each in known)
    count = max(job.task_count - ended_count - known_count, 0)
    work_s = sum(each.work_s for each in known) * count / max(known_count, 1)
    return replace(known[0], work_s=work_s, scarce_work_s={}, unaudited_count=count, is_uncertain=True)


def _combine_forecasts(forecasts: Sequence[Forecast], audit_failure_rate: float) -> float:
    """Add the time to execute the remaining tasks, the wait for their verdicts, and the time to redo failed audits."""
    shares = [each.slot_share for each in forecasts if each.slot_share]
    slot_share = min(sum(shares) * len(forecasts) / len(shares), 1) if shares else 1
    scarce_work_s = defaultdict[int, float](float)
    for forecast in forecasts:
        for memory_class, work_s in forecast.scarce_work_s.items():
            scarce_work_s[memory_class] += work_s
    execution_s = max(
        sum(each.work_s for each in forecasts) / slot_share,
        *scarce_work_s.values(),
        *(each.path_s for each in forecasts),
    )
    # The job ends with the last task whose audit has failed most often.
    latency_s = max(each.mean_verdict_latency_s for each in forecasts)
    open_count = sum(each.unaudited_count for each in forecasts)
    last_count = open_count * latency_s / (latency_s + execution_s or 1)
    redo_count = sum(1 - math.exp(-last_count * audit_failure_rate**count) for count in range(1, 10))
    return execution_s + max(each.last_verdict_s for each in forecasts) + redo_count * latency_s
