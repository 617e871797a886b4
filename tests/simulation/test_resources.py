"""Counted resources of workers, and a job's limits."""

from collections import Counter
from random import Random

import pytest

from forerun.lineage.tags import TASK_MASK
from tests.simulation import internals
from tests.simulation.faults import RandomFaults
from tests.simulation.jobs import Behavior, Program, make_command, make_synthetic
from tests.simulation.scenarios import finish_job, make_tasks, make_workers, start_cluster, wait_for_dispatch
from tests.simulation.worker import WorkerOptions


def make_gpu_workers(count, gpu_count, slots=8):
    return [WorkerOptions(f"gpu-host-{index}", slots, resources=(("gpu", gpu_count),)) for index in range(count)]


def watch_usage(cluster, job):
    """Return the peak units in use, by resource and by (resource, worker). They are updated after every event."""
    peaks, lines = Counter(), {line["id"]: line for line in job.lines}
    run_until = cluster.loop.run_until

    def record_usage():
        usage = Counter()
        for worker in cluster.list_workers():
            for attempt_id, dispatch in internals.list_running_executions(worker.slots):
                if dispatch.partition_key.job_key == job.record.key:
                    for name, count in lines[job.tasks[attempt_id & TASK_MASK].id].get("resources", {}).items():
                        usage.update({name: count, (name, worker.name): count})
        peaks.update(usage - peaks)

    cluster.loop.run_until = lambda is_done, *arguments: run_until(lambda: record_usage() or is_done(), *arguments)
    return peaks


@pytest.mark.parametrize("scheduler_count", [1, 3])
@pytest.mark.parametrize("sleep_ms", [20, 5000])
def test_gpus_stay_busy_beside_a_backlog_of_other_tasks(scheduler_count, sleep_ms):
    cluster = start_cluster(make_workers(3) + make_gpu_workers(2, 2), scheduler_count=scheduler_count)
    lines = make_tasks("plain", 100, sleep_ms=sleep_ms) + make_tasks("gpu", 20, sleep_ms=sleep_ms, resources={"gpu": 1})
    job = cluster.submit_job(lines, partition_count=scheduler_count)
    peaks = watch_usage(cluster, job)

    elapsed_s = finish_job(cluster, job)

    assert peaks == {"gpu": 4, ("gpu", "worker-3"): 2, ("gpu", "worker-4"): 2}
    assert elapsed_s < 14 * sleep_ms / 1000 + 0.5  # The slots and the GPUs each need 10 to 11 rounds.


def test_task_with_every_gpu_is_not_starved_by_smaller_ones():
    cluster = start_cluster(make_gpu_workers(2, 4), scheduler_count=2, tick_interval_s=0.1)
    rng = Random(1)
    small = [make_synthetic(f"s{index}", sleep_ms=rng.randint(500, 2000), resources={"gpu": 1}) for index in range(300)]
    cluster.submit_job(small)
    cluster.run_for(3)

    assert finish_job(cluster, cluster.submit_job([make_synthetic("large", resources={"gpu": 4})])) < 5


def test_task_waits_for_two_domains_with_its_resource_and_says_so():
    cluster = start_cluster(make_workers(2) + make_gpu_workers(1, 1), tick_interval_s=0.1)
    job = cluster.submit_job([make_synthetic("a", resources={"gpu": 1})], limits={"gpu": 1})
    cluster.run_for(30)

    assert "gpu=1 waits for such workers in two failure domains" in str(cluster.list_schedulers()[0].get_status())
    cluster.add_worker(make_gpu_workers(2, 1)[1])
    finish_job(cluster, job)


@pytest.mark.parametrize("limit", [1, 3])
def test_limit_holds_across_partitions_and_failovers_and_delays_no_other_task(limit):
    cluster = start_cluster(make_workers(6), scheduler_count=3, tick_interval_s=0.1)
    licensed = make_tasks("licensed", 12, sleep_ms=10_000, resources={"licence": 1})
    lines = [*licensed, *make_tasks("plain", 18, sleep_ms=1000)]
    job = cluster.submit_job(lines, partition_count=3, limits={"licence": limit})
    peaks = watch_usage(cluster, job)

    cluster.run_for(6)
    assert all(task.committed_attempt for task in job.tasks if task.id.startswith("plain"))
    cluster.kill_node(job.owners[0].scheduler)
    cluster.run_for(17)
    cluster.isolate_nodes([job.owners[0].scheduler], 20)
    cluster.start_node(next(name for name in cluster.scheduler_names if not cluster.nodes[name].is_alive))

    assert finish_job(cluster, job) < 240 / limit + 20
    assert peaks["licence"] == limit


def test_limited_resource_that_a_worker_declares_needs_such_a_worker():
    workers = [WorkerOptions(f"fpga-{index}", 4, resources=(("fpga", 4),)) for index in range(2)]
    cluster = start_cluster(make_workers(2) + workers)
    job = cluster.submit_job(make_tasks("t", 20, sleep_ms=500, resources={"fpga": 1}), limits={"fpga": 3})
    peaks = watch_usage(cluster, job)

    finish_job(cluster, job)

    assert peaks.keys() == {"fpga", ("fpga", "worker-2"), ("fpga", "worker-3")} and peaks["fpga"] == 3


@pytest.mark.parametrize("name", ["gpu", "licence"])
def test_audit_takes_the_unit_of_a_command_that_hangs_on_its_output(name):
    cluster = start_cluster(make_gpu_workers(3, 1), tick_interval_s=0.1)
    fields = {"resources": {name: 1}}
    consumers = [make_command(f"b{n}", ["a"], Program(Behavior.HANGS_ON_CORRUPT_INPUT), **fields) for n in range(2)]
    lines = [make_synthetic("a", corrupt_attempts=1, audit_delay_ms=60_000, **fields), *consumers]
    job = cluster.submit_job(lines, hub_reach=1000, limits={"licence": 2})
    _, auditor = wait_for_dispatch(cluster, job["a"])
    cluster.run_for(10)
    cluster.kill_node(auditor)

    assert finish_job(cluster, job) < 400


@pytest.mark.parametrize("seed", range(40))
def test_random_job_finishes_within_its_resources(seed):
    rng = Random(seed)
    workers = make_gpu_workers(3, gpu_count := rng.randint(2, 3), slots=4) + make_workers(rng.randint(0, 3))
    cluster = start_cluster(workers, scheduler_count=rng.randint(1, 3), tick_interval_s=0.1)
    cluster.loop.rng.seed(seed)
    limits = {"licence": rng.randint(2, 5)} | ({"gpu": rng.randint(2, 4)} if rng.random() < 0.5 else {})
    lines = []
    for index in range(rng.randint(5, 40)):
        inputs = [each["id"] for each in rng.sample(lines, min(len(lines), rng.randint(0, 2)))]
        resources = {name: rng.choice([0, 0, 1, 2]) for name in ("gpu", "licence")}
        fields = {"sleep_ms": rng.choice([1, 50, 900]), "output_bytes": rng.choice([32, 50_000])}
        fields |= {"cpus": rng.randint(1, 2), "audit_delay_ms": rng.choice([0, 500]), "resources": resources}
        lines.append(make_synthetic(f"t{index}", inputs, **fields))
    job = cluster.submit_job(lines, partition_count=rng.randint(1, 3), limits=limits, audit_failure_rate=0.1)
    peaks = watch_usage(cluster, job)
    if has_faults := seed % 2:
        faults = RandomFaults(cluster)
        faults.schedule_faults(6, 5)
        cluster.run_for(5)
        cluster.run_for(max(faults.ends_at - cluster.loop.now, 0) + 0.001)
        for name in list(cluster.nodes):
            cluster.start_node(name)

    cluster.finish_jobs()

    assert job.record.state == "succeeded"
    for name, options in cluster.worker_options.items():
        assert peaks["gpu", name] <= gpu_count * bool(options.resources)
    assert has_faults or all(peaks[name] <= limit for name, limit in limits.items())


def test_priority_task_keeps_a_free_gpu_while_it_gathers_slots():
    cluster = start_cluster(make_gpu_workers(2, 1), tick_interval_s=0.1)
    night = [make_synthetic(f"s{index}/align", sleep_ms=3000 + index % 7 * 150, cpus=3) for index in range(100)]
    cluster.submit_job(night + make_tasks("call", 100, sleep_ms=1300, resources={"gpu": 1}))
    cluster.run_for(10)

    job = cluster.submit_job([make_synthetic("urgent", sleep_ms=500, cpus=4, resources={"gpu": 1})], priority=10)

    cluster.run_until(lambda: job.record.state == "succeeded", timeout_s=10)
