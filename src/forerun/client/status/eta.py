"""Estimates when a job ends from its recorded history, so that every client gives the same answer at once."""

import math

import numpy as np

from forerun.monitoring.history import JobHistory

MIN_WINDOW_S = 30.0
WINDOW_FRACTION = 0.5  # Of the time for which the job has run.


def estimate_remaining_s(history: JobHistory, task_count: int, audit_failure_count: int) -> float | None:
    """Add the time to execute the remaining tasks, the delay until their commit, and the time to redo failed audits.

    task_count excludes failed and blocked tasks. The commit rate alone is useless: it is zero until the first audits
    return, and then comes in bursts.
    """
    points, last = history.points, history.points[-1]
    wall_times = np.array([point.time for point in points])
    times = wall_times.copy()
    for incident in history.incidents:
        if incident.kind in ("outage", "retry"):
            if incident.ended_at is None:
                return None
            times -= wall_times.clip(incident.started_at, incident.ended_at) - incident.started_at
    times -= times[-1]
    # Executions that a later rollback undid do not count.
    executed = np.minimum.accumulate([point.executed_count for point in reversed(points)])[::-1]

    def find_execution_time(count: int) -> float:
        index = int(executed.searchsorted(count))
        interval = slice(max(index - 1, 0), index + 1)
        return float(np.interp(count, executed[interval], times[interval]))

    commit_time = times[np.searchsorted([point.committed_count for point in points], last.committed_count)]
    commit_delay_s = float(commit_time) - find_execution_time(last.committed_count)
    # The job ends with the last task whose audit has failed most often.
    failure_rate = audit_failure_count / max(last.committed_count + audit_failure_count, last.executed_count, 1)
    redo_count = sum(1 - math.exp(-last.unverified_count * failure_rate**count) for count in range(1, 10))
    redo_s = redo_count * commit_delay_s
    if (unexecuted_count := task_count - last.executed_count) <= 0:
        remaining_s = find_execution_time(task_count) + commit_delay_s + redo_s
        return remaining_s if remaining_s > 0 else None
    if not last.executed_count:
        return None
    # Attempts that workers have only queued are no progress.
    ended_counts = [point.attempt_count - point.running_count for point in points]
    window_s = min(max(MIN_WINDOW_S, -WINDOW_FRACTION * times[0]), -times[0])
    if (ended_count := ended_counts[-1] - np.interp(-window_s, times, ended_counts)) <= 0:
        return None
    oldest_unverified_s = -find_execution_time(last.committed_count + 1)
    return float(unexecuted_count * window_s / ended_count) + max(commit_delay_s, oldest_unverified_s) + redo_s
