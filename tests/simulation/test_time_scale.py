"""Fixed times only detect silence, so a night that is stretched 100 times takes at most 100 times as long."""

from functools import partial

import pytest

from tests.simulation.jobs import BLOB_BYTES, make_synthetic
from tests.simulation.nights import make_night
from tests.simulation.scenarios import make_workers, start_cluster

STRETCH = 100
ORDER_NOISE = 1.05  # Two runs of the busy night launch in different orders, which changes a makespan by up to 4%.


def pause_worker(cluster, duration_s):
    cluster.nodes["worker-0"].pause()
    cluster.run_for(duration_s)
    cluster.nodes["worker-0"].resume()


def isolate_half(cluster, duration_s):
    cluster.isolate_nodes(list(cluster.worker_options)[::2], duration_s)


def replace_owner_without_half(cluster, duration_s):
    isolate_half(cluster, duration_s)
    cluster.kill_node("scheduler-0")


def replace_owner_without_workers(cluster, duration_s):
    cluster.isolate_nodes(list(cluster.worker_options)[2:], duration_s)
    cluster.kill_node("scheduler-0")


def cut_power(cluster, duration_s):
    for name in cluster.nodes:
        cluster.kill_node(name)
    for name in list(cluster.nodes):
        cluster.run_for(duration_s / len(cluster.nodes))
        cluster.start_node(name, keeps_cache=True)


def make_long_night(time_scale):
    """Almost every slot has an alignment, on an unaudited input, that is much longer than the fault."""
    lines = []
    for index in range(5):
        for step, sleep_ms, delay_ms in ("trim", 10, 4000), ("align", 5000, 100), ("report", 10, 100):
            inputs = [] if step == "trim" else [lines[-1]["id"]]
            fields = {"output_bytes": BLOB_BYTES, "audit_delay_ms": delay_ms * time_scale, "group": f"s{index}"}
            lines.append(make_synthetic(f"s{index}/{step}", inputs, sleep_ms * time_scale, **fields))
    return lines


# The tasks, and the start and duration of the fault.
NIGHTS = {"busy": (partial(make_night, 60), 4, 4), "long": (make_long_night, 3, 0.5)}


def measure_makespan_s(night, inject_fault, time_scale):
    make_lines, fault_at_s, fault_s = NIGHTS[night]
    cluster = start_cluster(make_workers(6, slots=2), scheduler_count=2, tick_interval_s=0.25)
    job = cluster.submit_job(make_lines(time_scale), partition_count=2, audit_failure_rate=0.01)
    cluster.run_for(fault_at_s * time_scale)
    inject_fault(cluster, fault_s * time_scale)
    cluster.run_until(lambda: not job.is_running, timeout_s=100 * time_scale)
    assert job.record.state == "succeeded"
    return cluster.loop.now - job.record.submitted_at


@pytest.mark.parametrize("night", NIGHTS)
@pytest.mark.parametrize(
    "inject_fault", [pause_worker, isolate_half, replace_owner_without_half, replace_owner_without_workers, cut_power]
)
def test_makespan_stretches_no_more_than_the_night(night, inject_fault):
    original_s, stretched_s = (measure_makespan_s(night, inject_fault, time_scale) for time_scale in (1, STRETCH))
    assert stretched_s <= (ORDER_NOISE if night == "busy" else 1) * STRETCH * original_s
