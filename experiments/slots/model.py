"""Zero-overhead model of a synthetic job on unequal workers, with `cpus`, `memory_mb` and two hosts per attempt.

It knows each step's mean duration, as a scheduler would from an earlier night, and nothing about single tasks. Tasks
are ordered by their longest remaining path, in levels of at least LEVEL_MS each. The last group starts `stagger` levels
after the first, so that different steps overlap. A worker prefers the executions that the fewest workers fit.
"""

import heapq
import random
from collections import Counter, defaultdict

PRIMARY_END, AUDIT_END, VERDICT = range(3)
LEVEL_MS = 500
WIDE_JOIN_INPUT_COUNT, WIDE_JOIN_LEVELS = 32, 8
NO_WORKER = -1


def get_size(task):
    return task.get("cpus", 1), task.get("memory_mb", 0)


def compute_floor_s(tasks, workers):
    """Return the time that the slots, the memory or the scarcest size of task needs for two executions each."""
    work_s = Counter()
    for task in tasks:
        work_s[get_size(task)] += 2 * task["synthetic"]["sleep_ms"] / 1000
    totals = [sum(size[i] * s for size, s in work_s.items()) / sum(w[i] for w in workers) for i in (0, 1)]
    sizes = [s / sum(min(w[0] // c, w[1] // m if m else w[0]) for w in workers) for (c, m), s in work_s.items()]
    return max(totals + sizes)


def rank_tasks(tasks, parents, stagger):
    durations, groups = defaultdict(list), {}
    for task in tasks:
        durations[task["id"].split("/")[-1]].append(task["synthetic"]["sleep_ms"])
        groups.setdefault(task.get("group"), len(groups))
    levels = {step: max(1, sum(values) / len(values) / LEVEL_MS) for step, values in durations.items()}
    height = [0.0] * len(tasks)
    for t in reversed(range(len(tasks))):
        height[t] += levels[tasks[t]["id"].split("/")[-1]]
        for p in parents[t]:
            height[p] = max(height[p], height[t] + WIDE_JOIN_LEVELS * (len(parents[t]) >= WIDE_JOIN_INPUT_COUNT))
    delays = [stagger * groups[task["group"]] / len(groups) if "group" in task else 0 for task in tasks]
    return [delay - each for delay, each in zip(delays, height, strict=True)]


def simulate_job(tasks, workers, failure_rate, seed, stagger=8, max_unverified_inputs=16):
    """Return the makespan in seconds and the share of extra attempts. tasks are in topological order."""
    rng, count = random.Random(seed), len(tasks)
    index = {task["id"]: t for t, task in enumerate(tasks)}
    parents = [[index[input_id] for input_id in task["inputs"]] for task in tasks]
    children = [[] for _ in tasks]
    for t in range(count):
        for p in parents[t]:
            children[p].append(t)
    rank, sizes = rank_tasks(tasks, parents, stagger), list(map(get_size, tasks))
    is_common = {s: 2 * sum(w[0] >= s[0] and w[1] >= s[1] for w in workers) > len(workers) for s in set(sizes)}
    missing = [len(p) for p in parents]
    uncommitted = missing[:]
    generation, launch_count = [0] * count, [0] * count
    launched, done, passed = (bytearray(count) for _ in range(3))
    free = [list(worker) for worker in workers]
    queues = defaultdict(list)  # By size and the primary's worker, which is NO_WORKER for a primary.
    events, now, committed_count = [], 0.0, 0

    def is_ready(t):
        return not launched[t] and not missing[t] and uncommitted[t] <= max_unverified_inputs

    def enqueue(t):
        if is_ready(t):
            heapq.heappush(queues[sizes[t], NO_WORKER], (rank[t], t, generation[t]))

    def start_execution(w):
        """Take the best execution that fits worker w; return False if there is none."""
        slots, memory_mb = free[w]
        keys = [k for k in queues if k[0][0] <= slots and k[0][1] <= memory_mb and k[1] != w]
        if not keys:
            return False
        size, partner = key = min(keys, key=lambda k: (is_common[k[0]], k[1] == NO_WORKER, queues[k][0]))
        _, t, g = heapq.heappop(queues[key])
        if not queues[key]:
            del queues[key]
        if g != generation[t] or (partner == NO_WORKER and not is_ready(t)):
            return True
        if partner == NO_WORKER:
            launched[t] = 1
            launch_count[t] += 1
            heapq.heappush(queues[size, w], (rank[t], t, g))
        free[w] = [slots - size[0], memory_mb - size[1]]
        kind = PRIMARY_END if partner == NO_WORKER else AUDIT_END
        heapq.heappush(events, (now + tasks[t]["synthetic"]["sleep_ms"], kind, t, g, w))
        return True

    for t in range(count):
        enqueue(t)
    while committed_count < count:
        candidates = reversed(range(len(workers)))
        while candidates := [w for w in candidates if free[w][0] and queues and start_execution(w)]:
            pass
        now, kind, t, g, w = heapq.heappop(events)
        if kind != VERDICT:
            free[w] = [free[w][0] + sizes[t][0], free[w][1] + sizes[t][1]]
        if g != generation[t]:
            continue
        if kind == PRIMARY_END:
            done[t] = 1
            for c in children[t]:
                missing[c] -= 1
                enqueue(c)
        elif kind == AUDIT_END:
            heapq.heappush(events, (now + tasks[t].get("audit_delay_ms", 0), VERDICT, t, g, w))
        elif launch_count[t] <= tasks[t].get("corrupt_attempts", 0) or rng.random() < failure_rate:
            launched[t] = 0
            cone = [t]
            for u in cone:
                generation[u] += 1
                for c in children[u] if done[u] else ():
                    missing[c] += 1
                    if launched[c]:
                        launched[c] = 0
                        cone.append(c)
                done[u] = passed[u] = 0
            enqueue(t)
        else:
            passed[t] = 1
            frontier = [] if uncommitted[t] else [t]
            for u in frontier:
                committed_count += 1
                for c in children[u]:
                    uncommitted[c] -= 1
                    if uncommitted[c] == max_unverified_inputs:
                        enqueue(c)
                    if passed[c] and not uncommitted[c]:
                        frontier.append(c)
    return now / 1000, sum(launch_count) / count - 1
