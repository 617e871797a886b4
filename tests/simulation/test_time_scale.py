"""Fixed times only detect silence, so a night that is stretched 100 times takes at most 100 times as long."""

import pytest

from tests.simulation.nights import make_night
from tests.simulation.scenarios import make_workers, start_cluster

STRETCH = 100
ORDER_NOISE = 1.05  # The two runs launch in different orders, which changes a makespan by up to 4% either way.


def pause_worker(cluster, duration_s):
    cluster.nodes["worker-0"].pause()
    cluster.run_for(duration_s)
    cluster.nodes["worker-0"].resume()


def isolate_half(cluster, duration_s):
    cluster.isolate_nodes(list(cluster.worker_options)[::2], duration_s)


def replace_owner_without_half(cluster, duration_s):
    isolate_half(cluster, duration_s)
    cluster.kill_node("scheduler-0")


def cut_power(cluster, duration_s):
    for name in cluster.nodes:
        cluster.kill_node(name)
    for name in list(cluster.nodes):
        cluster.run_for(duration_s / len(cluster.nodes))
        cluster.start_node(name, keeps_cache=True)


def measure_makespan_s(inject_fault, time_scale):
    cluster = start_cluster(make_workers(6, slots=2), scheduler_count=2, tick_interval_s=0.25)
    job = cluster.submit_job(make_night(60, time_scale), partition_count=2, audit_failure_rate=0.01)
    cluster.run_for(4 * time_scale)
    inject_fault(cluster, 4 * time_scale)  # At either scale, this outlasts the detection of silence.
    cluster.run_until(lambda: not job.is_running, timeout_s=100 * time_scale)
    assert job.record.state == "succeeded"
    return cluster.loop.now - job.record.submitted_at


@pytest.mark.parametrize("inject_fault", [pause_worker, isolate_half, replace_owner_without_half, cut_power])
def test_makespan_stretches_no_more_than_the_night(inject_fault):
    assert measure_makespan_s(inject_fault, STRETCH) <= ORDER_NOISE * STRETCH * measure_makespan_s(inject_fault, 1)
