"""Print where the time of a night went, from the run.json and the *.machine files below a directory."""

import argparse
import json
import lzma
import statistics
import string
from collections import defaultdict
from pathlib import Path

import msgspec
import numpy as np

from benchmarks.night.machine import COUNT_FIELDS, TIME_FIELDS
from forerun.workloads.panel import REFERENCE_MB

STEP_S = 0.005
INTERVAL_COUNT = 16
STEPS_BY_PHASE = {
    "References": ["genome", "panel"],
    "Alignment": ["ingest", "trim", "align", "merge"],
    "Refinement and QC": ["refine", "qc"],
    "Calling": ["call", "filter", "gather", "gvcf"],
    "Joins": ["joint", "recalibrate"],
    "Reports": ["select", "annotate", "report"],
}


def decode_trace(columns, started_at):
    """Times become seconds since started_at, or NaN."""
    trace = {name: np.array(columns[name]) for name in COUNT_FIELDS}
    trace["task"] = np.array([f"{a}/{b}".encode() for a, b in zip(columns["directory"], columns["step"], strict=True)])
    trace["step"] = np.array([step.rstrip(string.digits).encode() for step in columns["step"]])
    trace["overrun_ms"] = np.where(trace["duration_ms"] > -(10**6), trace.pop("duration_ms"), np.nan)
    trace["queued"] = previous = np.cumsum(columns["queued"]) / 1000 - started_at
    for name in TIME_FIELDS[1:]:
        previous = previous + (differences := np.array(columns[name])).clip(0) / 1000
        trace[name] = np.where(differences < 0, np.nan, previous)
    return trace


def load_night(directory):
    """Return the run, the machines by name, and one array for each field of all executions."""
    run = json.loads(next(directory.rglob("run.json")).read_text())
    run["started_at"] = run["report"]["submitted_at"] - run["report"]["submit_s"]
    run["total_s"] = run["report"]["submit_s"] + run["report"]["makespan_s"]
    machines, traces, run["workers"] = {}, [], []
    for path in sorted(directory.rglob("*.machine")):
        machine = machines[path.stem] = msgspec.msgpack.decode(lzma.decompress(path.read_bytes()))
        machine["counters"] = {name: np.cumsum(values) for name, values in machine["counters"].items()}
        for columns in machine.pop("traces"):
            trace = decode_trace(columns, run["started_at"])
            is_current = (trace["queued"] > 0) & (trace["queued"] < run["total_s"])
            trace["worker"] = np.full(len(is_current), len(traces))
            traces.append({name: values[is_current] for name, values in trace.items()})
            run["workers"].append(path.stem)
    rows = {name: np.concatenate([trace[name] for trace in traces]) for name in traces[0]}
    task_indices = np.unique(rows["task"], return_inverse=True)[1]
    np.maximum.at(last_attempts := np.zeros(task_indices.max() + 1, int), task_indices, rows["attempt"])
    rows["is_kept"] = (rows["attempt"] == last_attempts[task_indices]) & ~np.isnan(rows["overrun_ms"])
    return run, machines, rows


def select_rows(rows, selection):
    return {name: values[selection] for name, values in rows.items()}


def print_table(header, lines):
    for cells in header, ["---"] * len(header), *lines:
        print("|", " | ".join(map(str, cells)), "|")
    print()


def format_quantiles(values, shares, precision=1):
    return [f"{each:.{precision}f}" for each in np.nanquantile(values, shares)]


def get_last_ends(rows, selection):
    np.fmax.at(
        ends := np.full(rows["worker"].max() + 1, np.nan), rows["worker"][selection], rows["finished"][selection]
    )
    return ends


def print_headline(run, machines, rows):
    plan, report, limit_s = run["plan"], run["report"], sum(run["plan"]["limit_s"].values())
    model_s, total_s = statistics.median(plan["models_s"]), run["total_s"]
    core_count = sum(machines[name]["core_count"] for name in set(run["workers"]))
    print(
        f"{plan['samples']} samples, compressed {plan['compression']:g} times, on {run['worker_count']} workers of "
        f"{run['slots_per_worker']} slots with {core_count} cores in all: {report['state']} in {total_s:.1f} s, "
        f"of which {report['submit_s']:.1f} s submission. Violations: {run.get('violations', 'not checked')}.\n"
        f"That is {total_s / model_s:.2f} times the model ({plan['models_s']}), and {total_s / limit_s:.2f} times "
        f"the limit of {limit_s:.1f} s ({plan['limit_s']}). The kept commands' own CPU time is "
        f"{rows['cpu_ms'][rows['is_kept']].sum() / 1000 / core_count:.1f} s of every core."
    )
    names = "attempt_count", "execution_count", "recomputed_count", "transferred_bytes", "checkpointed_bytes"
    print({name: report[name] for name in names}, run["worker_states"], report["incidents"], "\n")


def print_phases(run, rows):
    lines = []
    for phase, steps in (STEPS_BY_PHASE | {"All": None}).items():
        selection = rows["is_kept"] & (np.isin(rows["step"], [step.encode() for step in steps]) if steps else True)
        first_s = f"{rows['started'][selection].min():.1f}"
        lines.append([phase, first_s, *format_quantiles(get_last_ends(rows, selection), [0.5, 0.9, 1])])
    print_table(["Kept executions, s", "First start", "Half of the workers done", "90%", "The last"], lines)
    requests = {
        "Fetching, ms": 1000 * (rows["fetched"] - rows["begun"]),
        "Staging, ms": 1000 * (rows["prepared"] - rows["fetched"]),
        "Slot time beyond the drawn duration, ms": 1000 * (rows["ended"] - rows["started"]) - rows["drawn_ms"],
        "Of that, in the command, ms": rows["overrun_ms"],
        "Hashing and holding the output, ms": 1000 * (rows["finished"] - rows["ended"]),
    }
    requests = {name: values[rows["is_kept"]] for name, values in requests.items()}
    if "released_at" in run:
        requests["A sample's release, s"] = np.array(list(run["released_at"].values())) - run["started_at"]
    lines = [
        [name, f"{np.nanmean(values):.1f}", *format_quantiles(values, [0.5, 0.99, 1])]
        for name, values in requests.items()
    ]
    print_table(["", "Mean", "Median", "99th percentile", "Maximum"], lines)


def count_active(starts, ends, selection, size):
    selection = selection & (ends > starts)
    first, last = (
        np.bincount((each[selection] / STEP_S).astype(int).clip(0, size), minlength=size + 1) for each in (starts, ends)
    )
    return np.cumsum(first - last)[:size]


def measure_slot_states(run, rows):
    """Return the number of slots in each state at each step. An idle slot counts for the first cause that applies."""
    size, states = int(run["total_s"] / STEP_S), defaultdict(int)
    reference_kib = REFERENCE_MB * 1e6 / run["plan"]["compression"] // 1024
    times = [row["time"] - run["started_at"] for row in run["timeline"]]
    ready_counts = np.interp(np.arange(size) * STEP_S, times, [row["ready"] for row in run["timeline"]], left=0)
    bounds = np.searchsorted(rows["worker"], np.arange(len(run["workers"]) + 1))
    for index in range(len(run["workers"])):
        each = select_rows(rows, slice(*bounds[index : index + 2]))
        drawn_ends = np.minimum(each["started"] + each["drawn_ms"] / 1000, each["ended"])
        fetched, is_kept = np.fmin(each["fetched"], each["finished"]), each["is_kept"]
        is_reference = each["missing_kib"] >= reference_kib
        is_ingest = (each["step"] == b"ingest") & ~is_reference
        idle = run["slots_per_worker"]
        for name, spans in {
            "Commands that were kept: drawn duration": (each["started"], drawn_ends, is_kept),
            "The same, beyond it": (drawn_ends, each["ended"], is_kept),
            "Commands that were rolled back or lost": (each["started"], each["ended"], ~is_kept),
            "Idle: staging": (each["fetched"], np.fmin(each["started"], each["finished"]), True),
            "Idle: fetching a reference": (each["begun"], fetched, is_reference),
            "Idle: fetching reads": (each["begun"], fetched, is_ingest),
            "Idle: fetching intermediates": (each["begun"], fetched, ~is_ingest & ~is_reference),
            "Idle: queued behind those": (each["queued"], each["begun"], True),
            "Idle: hashing an output": (each["ended"], each["finished"], True),
        }.items():
            states[name] += (count := np.minimum(idle, count_active(*spans, size)))
            idle = idle - count
        states["Idle: no task is ready"] += idle
    states["Idle: tasks are ready at a scheduler"] = np.minimum(states["Idle: no task is ready"], 2 * ready_counts)
    states["Idle: no task is ready"] = states["Idle: no task is ready"] - states["Idle: tasks are ready at a scheduler"]
    return {name: counts / (len(run["workers"]) * run["slots_per_worker"]) for name, counts in states.items()}


def format_series(values):
    return " ".join(f"{each.mean():.0f}" for each in np.array_split(values, INTERVAL_COUNT))


def print_slot_states(run, rows, end_s):
    lines = []
    for name, shares in measure_slot_states(run, rows).items():
        early = shares[: int(end_s / STEP_S)]
        lines.append([name, f"{early.sum() * STEP_S:.1f}", f"{early.mean():.1%}", format_series(100 * shares)])
    print_table([f"Every slot, until {end_s:.1f} s", "Seconds", "Share", "Percent, through the whole night"], lines)


def measure_rates(machine, run, end_s):
    """Return the use in each second: CPU in cores, bytes in MB/s, and the rest in percent."""
    counters, times = machine["counters"], run["started_at"] + np.arange(end_s)
    values = {name: np.interp(times, counters["time_ms"] / 1000, each) for name, each in counters.items()}
    rates = {name: np.diff(each) / 1000 for name, each in values.items()}
    return {
        "CPU %": 100 * (rates["user_ms"] + rates["system_ms"]) / machine["core_count"],
        "Stolen %": 100 * rates["steal_ms"] / machine["core_count"],
        **{f"{name.capitalize()} MB/s": 1.024 * rates[f"{name}_kib"] for name in ("sent", "received", "written")},
        "Disk busy %": 100 * rates["disk_busy_ms"],
        "I/O wait %": 100 * rates["iowait_ms"] / machine["core_count"],
        "Disk GB": values["disk_used_mib"] / 954,
    } | {name: each for name, each in rates.items() if name.startswith("cpu:")}


def print_machines(run, machines, end_s):
    by_role, lines, process_lines = defaultdict(list), [], []
    for machine in machines.values():
        by_role[machine["role"], machine["core_count"]].append(measure_rates(machine, run, end_s))
    for (role, core_count), rates in sorted(by_role.items()):
        names, cells = [name for name in rates[0] if not name.startswith("cpu:")], []
        for name in names:
            peak = max(np.convolve(each[name], np.ones(5) / 5).max() for each in rates)
            cells.append(f"{np.mean([each[name] for each in rates]):.0f}; {peak:.0f}")
        lines.append([f"{role}: {len(rates)} of {core_count} cores", *cells])
        process_lines.append(
            [role, "The machine, %", "", format_series(np.mean([each["CPU %"] for each in rates], axis=0))]
        )
        for name in sorted({name for each in rates for name in each} - set(names)):
            if (cores := np.mean([each[name] for each in rates if name in each], axis=0)).mean() >= 0.04:
                process_lines.append(
                    [role, name.removeprefix("cpu:"), f"{cores.mean():.2f}", format_series(100 * cores)]
                )
    print_table([f"Until {end_s:.0f} s: mean; busiest machine's worst 5 s", *names], lines)
    print_table(["Machine", "Processes", "Cores", "Percent of a core, through that time"], process_lines)


def print_tail(run, rows, end_s):
    """Print the last attempts of the samples that were released last, and what the last workers executed."""
    late = select_rows(rows, rows["finished"] >= end_s)
    print(
        f"After {end_s:.1f} s, {len(late['task'])} executions ended, {np.mean(late['attempt'] > 1):.0%} of them "
        f"repeats, in {len(np.unique(np.char.partition(late['task'], b'/')[:, 0]))} samples or batches."
    )
    kept = select_rows(rows, rows["is_kept"])
    print(
        "Partitions end at",
        *(round(kept["finished"][kept["partition"] == each].max()) for each in np.unique(kept["partition"])),
    )
    overruns_ms = np.bincount(kept["worker"], kept["overrun_ms"]) / np.bincount(kept["worker"])
    print("A worker's mean overrun, ms: least, median, most:", *format_quantiles(overruns_ms, [0, 0.5, 1]), end="; ")
    is_last = get_last_ends(rows, rows["is_kept"]) >= end_s
    print(f"median of the last tenth: {np.nanmedian(overruns_ms[is_last]):.1f}")
    released_at = run.get("released_at", {})
    for sample in sorted(released_at, key=released_at.get)[-3:]:
        own = select_rows(rows, np.char.startswith(rows["task"], f"{sample}/".encode()) & (rows["role"] == 0))
        steps = [
            f"{own['task'][index].decode().split('/')[1]}#{own['attempt'][index]} "
            f"{own['queued'][index]:.1f}-{own['finished'][index]:.1f}"
            for index in np.argsort(own["queued"])
            if own["step"][index] in (b"select", b"report", b"gather", b"merge")
        ]
        print(f"{sample}, released at {released_at[sample] - run['started_at']:.1f} s:", ", ".join(steps))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    run, machines, rows = load_night(parser.parse_args().directory)
    end_s = np.nanquantile(get_last_ends(rows, rows["is_kept"]), 0.9)
    print_headline(run, machines, rows)
    print_phases(run, rows)
    print_slot_states(run, rows, end_s)
    print_machines(run, machines, end_s)
    print_tail(run, rows, end_s)


if __name__ == "__main__":
    main()
