"""A partition moves to the scheduler that reaches the workers which its tasks need."""

from math import inf

import pytest

from tests.simulation.jobs import make_synthetic
from tests.simulation.scenarios import make_workers, start_cluster
from tests.simulation.worker import WorkerOptions


@pytest.mark.parametrize(
    ("fields", "options"),
    [
        ({"memory_mb": 4000}, {}),
        ({"cpus": 4}, {"partition_count": 2}),
        ({"cpus": 4, "resources": {"licence": 1}}, {"limits": {"licence": 2}, "partition_count": 2}),
    ],
    ids=["memory", "cpus", "limits"],
)
def test_jobs_end_although_one_scheduler_is_cut_off_from_the_large_workers(fields, options):
    workers = [*make_workers(2, memory_mb=1000), *(WorkerOptions(f"large-{index}", 4, 8000) for index in range(2))]
    cluster = start_cluster(workers, scheduler_count=2, tick_interval_s=0.1)
    cluster.network.cut_links(
        [link for name in ("worker-2", "worker-3") for link in (("scheduler-1", name), (name, "scheduler-1"))], inf
    )
    cluster.run_for(10)
    lines = [
        make_synthetic("small"),
        *(make_synthetic(name, sleep_ms=15_000, **fields) for name in ("first", "second")),
    ]

    jobs = [cluster.submit_job(lines, **options) for _ in range(2)]

    cluster.wait_for_jobs()
    assert [job.record.state for job in jobs] == ["succeeded"] * 2
    assert cluster.counts["takeovers"] in (1, 2)


@pytest.mark.xfail(reason="a scheduler that reaches under half of the workers gets no partition", strict=True)
def test_job_ends_although_only_a_scheduler_with_few_workers_reaches_the_large_ones():
    workers = [*make_workers(5), *(WorkerOptions(f"large-{index}", 4) for index in range(2))]
    cluster = start_cluster(workers, scheduler_count=2, tick_interval_s=0.26)
    links = [(f"scheduler-{int(index < 5)}", f"worker-{index}") for index in range(7)]
    cluster.network.cut_links([*links, *(link[::-1] for link in links)], inf)
    cluster.run_for(20)

    jobs = [cluster.submit_job([make_synthetic("assemble", sleep_ms=15_000, cpus=4)]) for _ in range(2)]

    cluster.run_until(lambda: all(job.record.state == "succeeded" for job in jobs), timeout_s=120)
