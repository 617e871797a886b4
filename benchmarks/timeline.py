"""A job's task counts and the machine's use over time, for run.py."""

import statistics
import time
from collections import defaultdict
from pathlib import Path
from typing import Any

import psutil

from forerun import Report

TASK_FIELDS = ["ready", "throttled", "running", "unverified", "verified", "committed", "execution", "invalidated"]
INTERVAL_COUNT = 10


def read_machine_counters(directory: Path) -> dict[str, float]:
    """The machine's totals include other programs. disk_used_mb is that of directory's filesystem."""
    cpu, disks = psutil.cpu_times(), psutil.disk_io_counters()
    return {
        "machine_cpu_s": cpu.user + cpu.nice + cpu.system + cpu.irq + cpu.softirq,
        "stolen_cpu_s": cpu.steal,
        "disk_written_mb": disks.write_bytes / 1e6 if disks else 0,
        "loopback_mb": psutil.net_io_counters(pernic=True)["lo"].bytes_sent / 1e6,
        "disk_used_mb": psutil.disk_usage(str(directory)).used / 1e6,
    }


class Timeline:
    """One row for each report. The machine's counters start at zero on construction."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._started_at = time.monotonic()
        self._initial_counters = read_machine_counters(directory)
        self._rows: list[dict[str, float]] = []
        self._estimates: list[tuple[float, float, bool]] = []

    def add_report(self, report: Report) -> None:
        elapsed_s = time.monotonic() - self._started_at
        row = {"time_s": elapsed_s} | {field: getattr(report, f"{field}_count") for field in TASK_FIELDS}
        for name, value in read_machine_counters(self._directory).items():
            row[name] = value - self._initial_counters[name]
        self._rows.append(row)
        if report.remaining_s is not None:
            self._estimates.append((elapsed_s, report.remaining_s, report.is_remaining_uncertain))

    def write_csv(self, path: Path) -> None:
        lines = [",".join(str(round(value, 2)) for value in row.values()) for row in self._rows]
        path.write_text("\n".join([",".join(self._rows[0]), *lines, ""]))

    def compute_time_left_errors(self, makespan_s: float) -> dict[str, float]:
        """Return the worst error of the time left from 20% of the job on, as a share of the job's duration."""
        errors = defaultdict(list)
        for elapsed_s, remaining_s, is_uncertain in self._estimates:
            if elapsed_s >= 0.2 * makespan_s > 0:
                errors["uncertain" if is_uncertain else "certain"].append((elapsed_s + remaining_s) / makespan_s - 1)
        return {name: round(max(values, key=abs), 3) for name, values in errors.items()}

    def compute_metrics(self) -> dict[str, Any]:
        """A running task occupies two slots, with its audit."""
        last, intervals = self._rows[-1], defaultdict(list)
        for row in self._rows:
            intervals[min(int(INTERVAL_COUNT * row["time_s"] / last["time_s"]), INTERVAL_COUNT - 1)].append(row)
        machine = {name: round(last[name]) for name in self._initial_counters if name != "disk_used_mb"}
        return {
            "machine": machine | {"peak_disk_mb": round(max(row["disk_used_mb"] for row in self._rows))},
            "peak_revocable_count": max(row["verified"] for row in self._rows),
            "running_tasks_by_tenth": [
                round(statistics.mean(row["running"] for row in rows)) for rows in intervals.values()
            ],
        }
