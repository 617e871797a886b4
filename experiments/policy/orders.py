"""Static orders of the ready queue. Each function returns one key per task; the lowest key launches first."""

import math

from experiments.policy.model import Graph

WIDE_JOIN_FAN_IN = 32
GOLDEN_RATIO = (math.sqrt(5) - 1) / 2


def order_by_level(graph: Graph) -> list[int]:
    """Longest remaining path first."""
    return [-height for height in graph.heights]


def order_by_depth(graph: Graph) -> list[int]:
    """Sample by sample."""
    return [0] * graph.task_count


def order_by_weighted_path(graph: Graph, base: float = 8, spread: float = 0, per_bit: float = 0) -> list[int]:
    """Longest remaining path first, where the edges into a wide join are longer by base to base + spread levels."""
    lengths = [0] * graph.task_count
    join_count = 0
    for task in graph.reverse_order:
        length = lengths[task] + 1
        if len(graph.inputs[task]) >= WIDE_JOIN_FAN_IN:
            join_count += 1
            length += round(
                base
                + spread * (join_count * GOLDEN_RATIO % 1)
                + per_bit * math.log2(len(graph.inputs[task]) / WIDE_JOIN_FAN_IN)
            )
        for source in graph.inputs[task]:
            lengths[source] = max(lengths[source], length)
    return [-length for length in lengths]


def order_by_duration(graph: Graph, levels_per_log: float, last_levels: float = math.inf) -> list[int]:
    """As order_by_weighted_path, but within last_levels of a sink, a task is later by levels_per_log * ln(duration).

    Long tasks at the end mean fewer audits in the tail. Knowing the durations bounds what learning them could gain.
    """
    mean_ms = sum(graph.durations) / graph.task_count
    return [
        round(
            100 * (key + levels_per_log * math.log(duration / mean_ms or 1e-3)) if -key < last_levels else 10_000 * key
        )
        for key, duration in zip(order_by_weighted_path(graph), graph.durations, strict=True)
    ]


def order_by_wave(graph: Graph, wave_count: float, *path_arguments: float) -> list[int]:
    """Split the sinks into waves. A task belongs to the first wave that needs it; within a wave, by path."""
    waves = [int(wave_count)] * graph.task_count
    for index, sink in enumerate(graph.sinks):
        waves[sink] = int(index * wave_count / len(graph.sinks))
    for task in graph.reverse_order:
        for source in graph.inputs[task]:
            waves[source] = min(waves[source], waves[task])
    keys = order_by_weighted_path(graph, *path_arguments) if path_arguments else order_by_level(graph)
    span = 1 - min(keys)
    return [wave * span + key for wave, key in zip(waves, keys, strict=True)]


ORDERS = {
    "level": order_by_level,
    "depth": order_by_depth,
    "path": order_by_weighted_path,
    "wave": order_by_wave,
    "duration": order_by_duration,
}
