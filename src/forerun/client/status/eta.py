"""Estimates when a job ends from the forecasts of its partitions (journal/time-left.md)."""

import math
from collections import defaultdict
from collections.abc import Sequence
from statistics import fmean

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
    if not forecasts or len(forecasts) < len(unsettled) or any(each.disagreeing_steps for each in live.values()):
        return None, False
    failure_count = sum(status.counters.audit_failure_count for status in live.values())
    verdict_count = job.task_count - sum(each.unaudited_count for each in forecasts) + failure_count
    remaining_s = _combine_forecasts(forecasts, failure_count / (verdict_count + ETA_PRIOR_VERDICT_COUNT))
    return max(remaining_s - fmean(each.age_s for each in forecasts), 0), any(each.is_uncertain for each in forecasts)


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
