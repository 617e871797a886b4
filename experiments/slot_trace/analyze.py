"""Run benchmarks/run.py with traced workers, and print where the time of the slots went (journal/panel-night.md).

python experiments/slot_trace/analyze.py panel --workers 6 --slots 16 --seed 5201
"""

import csv
import json
import os
import subprocess
import sys
import tempfile
import time
from collections import Counter, defaultdict
from pathlib import Path

import numpy as np

from forerun.workloads.check_ledger import load_job

STEP_S = 0.002
INTERVAL_COUNT = 14


def count_active(spans, start, size):
    changes = np.zeros(size + 1)
    for begin, end in spans:
        changes[min(int((begin - start) / STEP_S), size)] += 1
        changes[min(int((end - start) / STEP_S), size)] -= 1
    return changes.cumsum()[:-1]


def print_slot_states(workers, slots, last_attempts, duration_s, timeline):
    start = min(row["queued"] for rows in workers for row in rows)
    size, states = int(duration_s / STEP_S), defaultdict(float)
    for rows in workers:
        ran = [row for row in rows if row["started"]]
        kept = [row for row in ran if row["attempt"] == last_attempts[row["task"]]]
        running = count_active([(row["started"], row["ended"]) for row in ran], start, size)
        states["kept"] += (useful := count_active([(row["started"], row["ended"]) for row in kept], start, size))
        states["wasted"] += running - useful
        idle = (slots - running).clip(0)
        phases = {
            "staging": [(row["fetched"], row["started"] or row["finished"]) for row in rows if row["fetched"]],
            "fetching": [(row["queued"], row["fetched"] or row["finished"]) for row in rows],
        }
        for name, spans in phases.items():
            states[name] += (waiting := np.minimum(idle, count_active(spans, start, size)))
            idle -= waiting
        states["empty"] += idle
    for name, values in states.items():
        means = (f"{each.mean():.0f}" for each in np.array_split(values, INTERVAL_COUNT))
        print(f"{name} {values.sum() * STEP_S / slots / len(workers):.1f}s:", *means)
    intervals = np.array_split(np.array(timeline), INTERVAL_COUNT)
    for name in "ready", "throttled":
        print(f"{name}:", *(round(np.mean([row[name] for row in rows])) for rows in intervals))
    for name in "machine_cpu_s", "disk_written_mb":
        rates = ((rows[-1][name] - rows[0][name]) / (rows[-1]["time_s"] - rows[0]["time_s"]) for rows in intervals)
        print(f"{name}/s:", *map(round, rates))
    last_end_s = max(row["finished"] for rows in workers for row in rows) - start
    print(f"first to last execution {last_end_s:.1f}s")


def print_phases(rows, tasks):
    completed = [row for row in rows if row["duration_s"] and row["prepared"]]
    phases = {
        "fetch": lambda row: row["fetched"] - row["begun"],
        "stage": lambda row: row["prepared"] - row["fetched"],
        "queue": lambda row: row["started"] - row["prepared"],
        "slot-command": lambda row: row["ended"] - row["started"] - row["duration_s"],
        "command-drawn": lambda row: row["duration_s"] - tasks[row["task"]].duration_ms / 1000,
        "finish": lambda row: row["finished"] - row["ended"],
    }
    summaries = []
    for name, measure in phases.items():
        values = 1000 * np.array(list(map(measure, completed)))
        summaries.append(f"{name} {values.mean():.1f}/{np.median(values):.1f}/{np.quantile(values, 0.99):.0f}")
    print("ms mean/p50/p99:", *summaries)
    unstarted_count = sum(not row["started"] for row in rows)
    horizons = Counter(round(row["horizon_s"], 1) for row in rows).most_common(3)
    print(f"prepared in vain {unstarted_count} horizons {horizons}")


def print_start_and_end(rows, last_attempts, origin, total_s):
    """Times are seconds after origin, the start of the submission."""
    for name in "ref/genome", "ref/panel0", "ref/panel7":
        for row in (row for row in rows if row["task"] == name):
            times = (row[phase] for phase in ("queued", "fetched", "started", "ended", "finished"))
            print(name[4:], *(f"{each - origin:.2f}" if each else "-" for each in times), end="; ")
    ran = [row for row in rows if row["started"]]
    busy = count_active([(row["started"], row["ended"]) for row in ran], origin, int(total_s + 1) * round(1 / STEP_S))
    busy = busy.reshape(-1, round(1 / STEP_S)).mean(axis=1).round().astype(int)
    print("\nbusy slots in the first 30 s", *busy[:30], "\nin the last 45 s", *busy[-45:])
    restart = max(row["queued"] for row in rows if row["task"] == "ref/genome")
    wasted = Counter()
    for row in (row for row in ran if row["queued"] > restart and row["attempt"] != last_attempts[row["task"]]):
        wasted[row["task"].split("/")[1].rstrip("0123456789")] += row["ended"] - row["started"]
    print("slot seconds wasted after the reference", *(f"{step}={total:.0f}" for step, total in wasted.most_common(8)))


def main():
    arguments, root = sys.argv[1:], Path(__file__).resolve().parent
    command = [sys.executable, root.parents[1] / "benchmarks/run.py", *arguments]
    tasks = load_job(Path(subprocess.check_output([*command, "--generate-only"], text=True).strip()))
    with tempfile.TemporaryDirectory() as temporary:
        directory = Path(os.environ.get("SLOT_TRACE_DIR", temporary))
        python_path = os.pathsep.join([str(root), *filter(None, [os.environ.get("PYTHONPATH")])])
        environment = os.environ | {"SLOT_TRACE_DIR": str(directory), "PYTHONPATH": python_path}
        outputs = ["--json", directory / "metrics.json", "--timeline", directory / "timeline.csv"]
        subprocess.run([*command, *outputs], env=environment, stdout=subprocess.DEVNULL, check=False)
        metrics = json.loads((directory / "metrics.json").read_text())
        workers = [list(map(json.loads, path.read_text().splitlines())) for path in directory.glob("*.jsonl")]
        with (directory / "timeline.csv").open() as file:
            timeline = [{name: float(value) for name, value in row.items()} for row in csv.DictReader(file)]
    rows = sorted((row for rows in workers for row in rows), key=lambda row: row["queued"])
    last_attempts = {row["task"]: row["attempt"] for row in rows}
    slots = metrics["cluster"]["slots"] // len(workers)
    print_slot_states(workers, slots, last_attempts, metrics["makespan_s"], timeline)
    print_phases(rows, tasks)
    origin = metrics["report"]["submitted_at"] - metrics["submit_s"] - time.time() + time.monotonic()
    print_start_and_end(rows, last_attempts, origin, metrics["total_s"])
    ends = defaultdict(float)
    for row in rows:
        ends[row["partition"]] = round(row["finished"] - rows[0]["queued"])
    print("partition ends", *ends.values(), "incidents", len(metrics["report"]["incidents"]))
    for name in "cpu_s", "machine", "group_release_s", "extra_attempts_percent":
        print(*(f"{key}={value:.0f}" for key, value in metrics[name].items()))
    names = "state", "violation_count", "execution_count", "transferred_bytes", "submit_s", "total_s"
    print(*(f"{name}={metrics[name]}" for name in names))


if __name__ == "__main__":
    main()
