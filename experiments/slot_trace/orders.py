"""Compare launch orders for panel in a zero-overhead model with one queue (journal/panel-night.md).

python -m experiments.slot_trace.orders level fan:1 shift:24 groups:60 --independent

level: by longest remaining path. shift:N: the last sample of each batch starts N levels behind the first. fan:K: the
paths of its first sample count 1 + K times. groups:N: the file's last sample is N levels behind its first.
model: as level, but a wide join counts as one level. The audits that fail are those that a cluster's would.
"""

import argparse
import heapq
import random
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import cache, partial
from hashlib import sha256

import numpy as np

from forerun.workloads.generate import TaskFactory, generate_panel

PRIMARY_END, AUDIT_END, VERDICT = range(3)
MAX_UNVERIFIED_INPUTS = 16
JOIN_LEVELS = 8
BIN_S = 5


def rename_groups(tasks, sort_key):
    """Number the groups by the size of their "reads", or by their total "work", which no scheduler knows."""
    totals = Counter()
    for task in tasks if sort_key else ():
        if "group" in task and (sort_key == "work" or task["id"].endswith("/ingest")):
            totals[task["group"]] += task["synthetic"]["sleep_ms"]  # The reads are proportional to it.
    names = {group: f"s{index:05}" for index, group in enumerate(sorted(totals, key=totals.get))}
    for task in tasks:
        if task.get("group") in names:
            task["group"] = names[task["group"]]


@cache
def build_graph(seed, sample_count, is_independent, sort_key):
    tasks = list(generate_panel(TaskFactory(random.Random(seed), 1, "sleep_ms"), sample_count))
    rename_groups(tasks, sort_key)
    tasks = [task for task in tasks if not (is_independent and task["id"].startswith(("batch", "panel")))]
    indices = {task["id"]: index for index, task in enumerate(tasks)}
    inputs = [[indices[each] for each in task["inputs"] if each in indices] for task in tasks]
    consumers = [[] for _ in tasks]
    for index, row in enumerate(inputs):
        for each in row:
            consumers[each].append(index)
    return tasks, inputs, consumers


def compute_ranks(graph, order, sample_count):
    tasks, inputs, consumers = graph
    kind, _, amount = order.partition(":")
    join_levels = 0 if kind == "model" else JOIN_LEVELS

    @cache
    def get_path(index):
        return 1 + max(
            (get_path(each) + join_levels * (len(inputs[each]) >= 32) for each in consumers[index]), default=0
        )

    @cache
    def get_position(index):
        own = [int(tasks[index]["group"][1:]) / sample_count] if "group" in tasks[index] else []
        return min(own if own and kind != "groups" else [*own, *map(get_position, consumers[index])])

    def get_rank(index):
        position = get_position(index) if kind in ("groups", "own") else get_position(index) * 8 % 1
        if kind == "fan":
            return -get_path(index) * (1 + float(amount) * (1 - position))
        return float(amount or 0) * position - get_path(index)

    return list(map(get_rank, range(len(tasks))))


def is_corrupt(task, attempt_number, seed):
    """The draw of FaultInjector."""
    draw = sha256(f"{seed}\0{task['id']}\0{attempt_number}".encode()).digest()
    return attempt_number <= task.get("corrupt_attempts", 0) or int.from_bytes(draw) < 0.005 * 2**256


def simulate_night(arguments, order, seed):
    tasks, inputs, consumers = graph = build_graph(seed, arguments.samples, arguments.independent, arguments.sort_by)
    ranks, count = compute_ranks(graph, order, arguments.samples), len(tasks)
    durations_s = [(task["synthetic"]["sleep_ms"] + arguments.extra_ms) / 1000 for task in tasks]
    sizes = [task["synthetic"]["output_bytes"] for task in tasks]
    missing, unverified, readers = list(map(len, inputs)), list(map(len, inputs)), list(map(len, consumers))
    generations, launch_counts = [0] * count, [0] * count
    queued, launched, produced, passed = (bytearray(count) for _ in range(4))
    ready, events, releases, written, published = [], [], [], np.zeros(200), np.zeros(200)
    now, free_slots, audit, verified_count, held_bytes, peak_bytes = 0.0, arguments.slots, None, 0, 0, 0

    def is_ready(index):
        return not launched[index] and not missing[index] and unverified[index] <= MAX_UNVERIFIED_INPUTS

    def enqueue_task(index):
        if not queued[index] and is_ready(index):
            queued[index] = 1
            heapq.heappush(ready, (ranks[index], now, index))

    for index in range(count):
        enqueue_task(index)
    while verified_count < count:
        while free_slots and (audit or ready):
            if audit:
                (index, generation), audit = audit, None
                free_slots -= 1
                heapq.heappush(events, (now + durations_s[index], AUDIT_END, index, generation))
                continue
            queued[index := heapq.heappop(ready)[2]] = 0
            if is_ready(index):
                launched[index], free_slots, audit = 1, free_slots - 1, (index, generations[index])
                launch_counts[index] += 1
                heapq.heappush(events, (now + durations_s[index], PRIMARY_END, *audit))
        now, kind, index, generation = heapq.heappop(events)
        free_slots += kind != VERDICT
        if generation != generations[index]:
            continue
        if kind == PRIMARY_END:
            produced[index] = 1
            written[int(now / BIN_S)] += 2 * sizes[index]
            peak_bytes = max(peak_bytes, held_bytes := held_bytes + 2 * sizes[index])
            for each in consumers[index]:
                missing[each] -= 1
                enqueue_task(each)
        elif kind == AUDIT_END:
            heapq.heappush(events, (now + tasks[index]["audit_delay_ms"] / 1000, VERDICT, index, generation))
        elif is_corrupt(tasks[index], launch_counts[index], seed):
            launched[index], superseded = 0, [index]
            for current in superseded:
                generations[current] += 1
                held_bytes -= 2 * sizes[current] * produced[current]
                for each in consumers[current] if produced[current] else ():
                    missing[each] += 1
                    if launched[each]:
                        launched[each] = 0
                        superseded.append(each)
                produced[current] = passed[current] = 0
            enqueue_task(index)
        else:
            passed[index] = 1
            for current in (verified := [] if unverified[index] else [index]):
                verified_count += 1
                published[int(now / BIN_S)] += sizes[current] * tasks[current].get("publish", False)
                releases += [now] * (not consumers[current] and tasks[current]["id"].endswith("report"))
                for each in inputs[current]:
                    readers[each] -= 1
                    held_bytes -= 2 * sizes[each] * (not readers[each])
                for each in consumers[current]:
                    unverified[each] -= 1
                    enqueue_task(each)
                    if passed[each] and not unverified[each]:
                        verified.append(each)
    rates = (each.max() / BIN_S / 1e6 for each in (written, published))
    return now, *np.quantile(releases, [0.1, 0.5]), 100 * (sum(launch_counts) / count - 1), peak_bytes / 1e9, *rates


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("orders", nargs="+")
    for name, default in {"samples": 400, "slots": 96, "seeds": 16, "first-seed": 1, "extra-ms": 0}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--independent", action="store_true", help="without the joins of several samples")
    parser.add_argument("--sort-by", choices=["reads", "work"], help="the smallest sample comes first")
    arguments = parser.parse_args()
    print("order: night_s p10_s p50_s extra_percent peak_held_gb peak_written_mb_per_s peak_published_mb_per_s")
    with ProcessPoolExecutor(8) as pool:
        for order in arguments.orders:
            rows = list(
                pool.map(
                    partial(simulate_night, arguments, order),
                    range(arguments.first_seed, arguments.first_seed + arguments.seeds),
                )
            )
            print(f"{order}:", *(f"{value:.1f}" for value in np.mean(rows, axis=0)), flush=True)


if __name__ == "__main__":
    main()
