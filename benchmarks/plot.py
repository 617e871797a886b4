"""Draw docs/images/performance.png from benchmarks/results/. Needs the `plots` extra.

The timelines are the output of `run.py --timeline`.
"""

from pathlib import Path

import matplotlib.pyplot as plt
import numpy as np

DIRECTORY = Path(__file__).parent
LABELS = {
    "lab": "speculating",
    "lab-waiting": "waiting for audits",
    "lab-faults": "speculating; a store, a scheduler\nand 60 workers lost at 48 s",
}


def read_table(name):
    return np.genfromtxt(DIRECTORY / "results" / f"{name}.csv", delimiter=",", names=True)


def plot_timelines(rate_axes, frontier_axes):
    for name, label in LABELS.items():
        timeline = read_table(name)
        samples = timeline[::3]
        execution_rates = np.diff(samples["execution"]) / np.diff(samples["time_s"])
        rate_axes.plot(samples["time_s"][1:], execution_rates, label=label)
        frontier_axes.plot(timeline["time_s"], timeline["committed"] / 1000, label=label)
    rate_axes.set(title="lab on 600 machines", xlabel="seconds", ylabel="executions/s")
    frontier_axes.set(title="Its commit frontier", xlabel="seconds", ylabel="thousand tasks committed")
    frontier_axes.legend(loc="lower right", fontsize="small")


def plot_rollback(axes):
    timeline = read_table("nightly")
    start = timeline[timeline["time_s"] < 16]
    for column in "unverified", "invalidated", "committed":
        axes.plot(start["time_s"], start[column] / 1000, marker=".", label=column)
    axes.set(title="The main job's largest rollback, sampled twice a second", xlabel="seconds", ylabel="thousand tasks")
    axes.legend(fontsize="small")


def plot_scaling(axes):
    runs = read_table("scaling")
    counts, rates = runs["scheduler_count"], runs["task_count"] / runs["makespan_s"] / 1000
    axes.plot(counts, rates, "o", label="measured")
    axes.plot(counts, counts * np.median(rates[counts == 1]), "--", color="gray", label="linear")
    axes.set(title="Scale-out with instant tasks", xlabel="schedulers", ylabel="thousand verified tasks/s")
    axes.legend(fontsize="small")


def main():
    figure, axes = plt.subplots(2, 2, figsize=(11, 7), layout="constrained")
    plot_timelines(*axes[0])
    plot_rollback(axes[1, 0])
    plot_scaling(axes[1, 1])
    figure.savefig(DIRECTORY.parent / "docs" / "images" / "performance.png", dpi=100)


if __name__ == "__main__":
    main()
