"""Print a night's commits and executions a second, and its incidents, from the run.json of night.submit."""

import argparse
import json
from pathlib import Path

import numpy as np

from benchmarks.night.table import print_table


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("run", type=Path)
    parser.add_argument("--interval", type=int, default=10, metavar="SECONDS")
    arguments = parser.parse_args()
    run, interval_s = json.loads(arguments.run.read_text()), arguments.interval
    report, timeline = run["report"], run["timeline"]
    started_at = report["submitted_at"] - report["submit_s"]
    bounds = started_at + np.arange(0, report["submit_s"] + report["makespan_s"] + interval_s, interval_s)
    seconds, counts = np.array(list(run["commit_counts"].items()), float).T
    commit_rates = np.histogram(seconds + 0.5, bounds, weights=counts)[0] / interval_s
    execution_counts = np.interp(bounds, *zip(*((row["time"], row["execution"]) for row in timeline), strict=True))
    rows = np.column_stack([bounds[:-1] - started_at, commit_rates, np.diff(execution_counts) / interval_s])
    print_table(["From, s", "Commits a second", "Executions a second"], rows.round().astype(int))
    for incident in report["incidents"]:
        print(f"{incident['started_at'] - started_at:.0f} s: {incident['text']}")


if __name__ == "__main__":
    main()
