"""The table of step costs is learned, shared, kept across failovers and seeded."""

from math import nan

import pytest
from msgspec.structs import replace

from forerun.worker.slots.results import ResultTable
from tests.simulation.jobs import make_synthetic
from tests.simulation.scenarios import finish_job, make_workers, start_cluster, wait_for_commit


def make_samples(sizes):
    """The last sample starts after 100 s."""
    lines = [make_synthetic("gate", sleep_ms=100_000)]
    for index, size in enumerate(sizes):
        group, inputs = f"s{index}", ["gate"] * (index == len(sizes) - 1)
        fields = {"group": group, "audit_delay_ms": 5000, "output_bytes": 700}
        lines.append(make_synthetic(f"{group}/source", inputs, group=group))
        lines.append(make_synthetic(f"{group}/trim", [f"{group}/source"], sleep_ms=2000 * size, **fields))
        gates = ["gate"] * (size > 1)
        lines.append(make_synthetic(f"{group}/align", [f"{group}/trim", *gates], sleep_ms=10_000 * size, **fields))
    return lines


def estimate(cluster, job, task_id, method="estimate_duration_s", *arguments):
    task = job[task_id]
    owner = cluster.nodes[job.owners[task.partition].scheduler]
    parts = owner.core.partitions.active[job.record.key, task.partition].reactor.parts
    return getattr(parts.costs, method)(parts.tasks.get_vertex(task.index), *arguments)


def start_samples(sizes, cluster=None):
    """The last sample has a partition of its own."""
    cluster = cluster or start_cluster(make_workers(4, slots=8), scheduler_count=2, tick_interval_s=0.25)
    lines = make_samples(sizes)
    job = cluster.submit_job(lines, partitions=[0] * (len(lines) - 3) + [1] * 3)
    cluster.run_for(1)
    return cluster, job


def test_step_is_unknown_until_another_scheduler_has_sampled_it():
    cluster, job = start_samples([1, 1, 1])
    assert estimate(cluster, job, "s2/align") is None
    assert estimate(cluster, job, "s2/align", "estimate_duration_quantile_s", 0.9) is None

    cluster.run_for(30)

    assert estimate(cluster, job, "s2/align") == pytest.approx(10, rel=0.01)
    assert 10 <= estimate(cluster, job, "s2/align", "estimate_duration_quantile_s", 1) < 15
    assert estimate(cluster, job, "s2/align", "estimate_verdict_latency_s") == pytest.approx(5, rel=0.1)
    assert estimate(cluster, job, "s2/align", "estimate_output_bytes") == 700
    assert estimate(cluster, job, "gate") is None


def test_duration_is_scaled_by_the_size_of_the_group():
    cluster, job = start_samples([5, *[1] * 8])
    cluster.run_for(30)
    assert estimate(cluster, job, "s0/trim") == pytest.approx(10, rel=0.01)
    assert 20 < estimate(cluster, job, "s0/align") <= 50


def test_pause_of_the_workers_does_not_lengthen_a_known_step():
    cluster = start_cluster(make_workers(4, slots=1), tick_interval_s=0.25)
    job = cluster.submit_job([make_synthetic(f"s{i}/trim", sleep_ms=1000, group=f"s{i}") for i in range(30)])
    cluster.run_for(4.5)
    for worker in cluster.list_workers():
        worker.pause()
    cluster.run_for(30)
    for worker in cluster.list_workers():
        worker.resume()
    cluster.run_for(3)
    assert estimate(cluster, job, "s29/trim") == pytest.approx(1, rel=0.05)


def test_estimates_outlive_a_restart_of_every_scheduler():
    cluster, job = start_samples([1, 1, 1])
    wait_for_commit(cluster, job["s1/align"])
    cluster.run_for(5)
    for name in cluster.scheduler_names:
        cluster.restart_node(name)
    cluster.run_for(10)
    assert estimate(cluster, job, "s2/align") == pytest.approx(10, rel=0.01)


def test_job_is_seeded_by_the_previous_one_with_its_name():
    cluster, job = start_samples([1, 1, 1])
    finish_job(cluster, job)
    _, job = start_samples([1, 1, 1, 1], cluster)
    assert estimate(cluster, job, "s3/align") == pytest.approx(10, rel=0.01)
    assert estimate(cluster, job, "gate") == pytest.approx(100, rel=0.01)


@pytest.mark.parametrize(("reported_s", "expected_s"), [(1e6, pytest.approx(10, rel=0.05)), (nan, None), (-1, None)])
def test_damaged_duration_is_bounded_by_the_age_of_its_attempt(monkeypatch, reported_s, expected_s):
    add_result = ResultTable._add_result

    def add_damaged_result(table, report, execution, result):
        add_result(table, report, execution, replace(result, duration_s=reported_s))

    monkeypatch.setattr(ResultTable, "_add_result", add_damaged_result)
    cluster, job = start_samples([1, 1, 1])
    cluster.run_for(30)
    assert estimate(cluster, job, "s2/align") == expected_s
    finish_job(cluster, job)
