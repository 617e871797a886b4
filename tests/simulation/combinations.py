"""Draws sources and the faults that concern them and the pins, for runs that combine them with reuse and appends."""

from msgspec import json
from msgspec.structs import replace

from tests.simulation.graphs import draw_job, draw_layout
from tests.simulation.jobs import BLOB_BYTES, Behavior, Program, make_command

SOURCE_COUNT = 4


def draw_job_with_sources(rng, directory, max_cpus, is_slow, is_open):
    """Most tasks are commands, and most of their outputs cannot be recomputed. A few have a source or always fail."""
    lines, source_rate = draw_job(rng, rng, max_cpus, is_slow).lines, rng.choice([0.1, 0.4])
    failing_rate = rng.choice([0, 0, 0.2])
    for index in range(SOURCE_COUNT):
        (directory / str(index)).write_text(f"source {index}")
    for line in lines:
        if "synthetic" in line and rng.random() < 0.8:
            duration_s, output_bytes = line.pop("synthetic")["sleep_ms"] / 1000, rng.choice([32, *[BLOB_BYTES] * 3])
            program = Program(duration_s=duration_s, output_bytes=output_bytes, is_stamped=rng.random() < 0.8)
            line |= make_command(line["id"], line["inputs"], program)
        if "command" in line and rng.random() < failing_rate:
            program = replace(json.decode(line["command"], type=Program), behavior=Behavior.FAILS_UNTIL_RETRY)
            line |= make_command(line["id"], line["inputs"], program)
        if "command" in line and rng.random() < source_rate:
            names = map(str, rng.sample(range(SOURCE_COUNT), rng.choice([1, 1, 2])))
            line["files"] = {f"source-{name}": {"path": str(directory / name), "in_place": True} for name in names}
    return draw_layout(rng, lines, is_open)


def schedule_changes(cluster, rng, job, interval_s):
    """Within interval_s, workers lose the sources for a while, and the job gets new pins. Returns when that ends."""

    def hide_sources(duration_s):
        names = list(cluster.worker_options)
        names = rng.sample(names, rng.choice([len(names), rng.randint(1, len(names))]))
        cluster.workers_without_sources.update(names)
        cluster.loop.call_later(duration_s, cluster.workers_without_sources.difference_update, names)

    def change_pins():
        if rng.random() < 0.5:
            cluster.sink.cancel_job(job)
        if not cluster.sink.accept_changed_mounts(job) and not job.is_running:
            cluster.sink.retry_job(job)

    for _ in range(rng.choice([0, 1, 1, 2])):
        cluster.loop.call_later(rng.choice([0, rng.uniform(0, interval_s)]), hide_sources, rng.uniform(0, interval_s))
    for _ in range(rng.choice([0, 1, 1, 2])):
        cluster.loop.call_later(rng.uniform(0, interval_s), change_pins)
    cluster.counts["faults"] += 1
    return cluster.loop.now + 2 * interval_s
