"""Account for every slot-second of a job on one-slot workers: python -m experiments.locality.account TRACE_FILE..."""

import argparse
import gzip
import json
from collections import Counter, defaultdict

import numpy as np

STEP_S = 0.001
LARGE_INPUT_BYTES = 50e6
# A later state hides an earlier one.
STATES = ["idle", "finishing", "reference_wait", "input_wait", "wasted", "running"]


def read_trace(path):
    with (gzip.open if path.endswith(".gz") else open)(path) as file:
        records = [json.loads(line) for line in file]
    return {kind: [each for each in records if each["kind"] == kind] for kind in ("execution", "download", "cpu")}


def compute_states(executions, last_attempts, start, stop):
    """Return the index in STATES of one worker's slot at each step."""
    states = np.zeros(round((stop - start) / STEP_S), np.int8)

    def mark_interval(state, begin, end):
        steps = states[round((begin - start) / STEP_S) : round((end - start) / STEP_S)]
        np.maximum(steps, STATES.index(state), out=steps)

    for each in executions:
        wait_state = "reference_wait" if each["input_bytes"] > LARGE_INPUT_BYTES else "input_wait"
        mark_interval(wait_state, each["accepted"], each.get("started", each["finished"]))
        if "started" in each:
            is_useful = "drawn_s" in each and each["attempt"] == last_attempts[each["task"]]
            mark_interval("running" if is_useful else "wasted", each["started"], each["ended"])
            mark_interval("finishing", each["ended"], each["finished"])
    return states


def get_cpu_times(samples, time):
    """Return the worker process's and the whole machine's CPU seconds up to time."""
    times = [each["finished"] for each in samples]
    busy_s = [(sum(each["ticks"]) - sum(each["ticks"][3:5])) / 100 for each in samples]
    return np.array([np.interp(time, times, [each["worker_s"] for each in samples]), np.interp(time, times, busy_s)])


def print_timeline(traces, states, start, interval_s):
    def format_cpu(begin, end, scale):
        times = [get_cpu_times(each["cpu"], start + end) - get_cpu_times(each["cpu"], start + begin) for each in traces]
        return [f"{value * scale:14.1f}" for value in np.mean(times, axis=0)]

    print("time_s", *(f"{name:>14}" for name in (*STATES, "worker_cpu", "machine_cpu")))
    duration_s = states.shape[1] * STEP_S
    for begin in np.arange(0, duration_s, interval_s):
        steps = states[:, round(begin / STEP_S) : round((begin + interval_s) / STEP_S)]
        percents = (f"{100 * np.mean(steps == index):13.0f}%" for index in range(len(STATES)))
        print(f"{begin:6.0f}", *percents, *format_cpu(begin, begin + interval_s, 100 / interval_s))
    totals = (f"{duration_s * np.mean(states == index):13.1f}s" for index in range(len(STATES)))
    print(f"{duration_s:6.1f}", *totals, *format_cpu(0, duration_s, 1))


def print_steps(executions, worker_count):
    """Print, for each step of the pipeline, the seconds per worker of its completed executions."""
    totals = defaultdict(Counter)
    for each in executions:
        if "drawn_s" in each:
            times = {name: each[name] for name in ("drawn_s", "duration_s", "cpu_s")}
            times |= {"slot_s": each["ended"] - each["started"], "preparing_s": each["prepared"] - each["preparing"]}
            for step in each["task"].split("/")[1].rstrip("0123456789"), "all":
                totals[step].update(times | {"count": 1})
    for step, times in totals.items():
        print(f"{step:12}", *(f"{name}={value / worker_count:.1f}" for name, value in times.items()))


def print_references(traces, executions, start):
    for each in executions:
        if "started" in each and each["task"].startswith("ref/"):
            phases = (f"{each[name] - start:.1f}" for name in ("accepted", "started", "ended", "finished"))
            print(f"{each['task']}[{each['role']}]", *phases, end="; ")
    downloads = defaultdict(list)
    for download in sorted((each for trace in traces for each in trace["download"]), key=lambda each: each["started"]):
        downloads[download["digest"]].append(download)
    print("\nDownloads: count, complete count, and the minimum, median and maximum of start and duration")
    for digest, copies in downloads.items():
        if complete := [each for each in copies if each["size"] > LARGE_INPUT_BYTES]:
            times = [(each["started"] - start, each["finished"] - each["started"]) for each in complete]
            print(digest, len(copies), len(complete), *np.percentile(times, [0, 50, 100], axis=0).T.round(1))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("paths", nargs="+")
    parser.add_argument("--interval-s", type=float, default=4)
    arguments = parser.parse_args()
    traces = [read_trace(path) for path in arguments.paths]
    executions = sorted((each for trace in traces for each in trace["execution"]), key=lambda each: each["accepted"])
    start, stop = executions[0]["accepted"], max(each["finished"] for each in executions)
    last_attempts = {each["task"]: each["attempt"] for each in executions}
    states = np.array([compute_states(trace["execution"], last_attempts, start, stop) for trace in traces])
    print_timeline(traces, states, start, arguments.interval_s)
    print_steps(executions, len(traces))
    print_references(traces, executions, start)


if __name__ == "__main__":
    main()
