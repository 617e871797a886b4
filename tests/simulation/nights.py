"""A small night with unequal, heavy-tailed steps."""

from random import Random

from tests.simulation.jobs import BLOB_BYTES, make_synthetic

STEP_DURATIONS_MS = {"trim": 20, "align": 600, "call": 150, "filter": 5}


def make_night(sample_count, time_scale=1, seed=0):
    rng = Random(seed)

    def make_task(task_id, inputs, mean_ms, **fields):
        sleep_ms = time_scale * mean_ms * rng.lognormvariate(-0.18, 0.6)
        delay_ms = time_scale * rng.uniform(400, 2000)
        return make_synthetic(task_id, inputs, sleep_ms, output_bytes=BLOB_BYTES, audit_delay_ms=delay_ms, **fields)

    lines, groups = [make_task("reference", [], 300)], [f"s{index}" for index in range(sample_count)]
    for group in groups:
        inputs = ["reference"]
        for step, mean_ms in STEP_DURATIONS_MS.items():
            lines.append(make_task(f"{group}/{step}", inputs, mean_ms, group=group))
            inputs = [lines[-1]["id"]]
    lines.append(make_task("joint", [f"{group}/filter" for group in groups], 100))
    return lines + [make_task(f"{group}/report", [f"{group}/call", "joint"], 50, group=group) for group in groups]
