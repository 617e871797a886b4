"""Jobs of different priorities and sizes on unequal workers. Durations are in simulated seconds."""

from random import Random

import pytest

from forerun.partition.reactor import PartitionReactor
from forerun.placement.loads import MAX_INSTANT_S
from forerun.placement.selection import WorkerSelector
from forerun.scheduler.core import Scheduler
from forerun.worker.slots.grants import MAX_BYPASS_COUNT
from tests.simulation.jobs import make_synthetic
from tests.simulation.scenarios import make_tasks, make_workers, start_cluster
from tests.simulation.worker import WorkerOptions, WorkerProcess


def time_job(cluster, lines, **options):
    """Unlike finish_job, this leaves the other jobs running."""
    job = cluster.submit_job(lines, **options)
    cluster.run_until(lambda: not job.is_running)
    assert job.record.state == "succeeded"
    return cluster.loop.now - job.record.submitted_at


def make_chain(widths, sleep_ms):
    return [
        make_synthetic(f"chain-{index}", [f"chain-{index - 1}"] * bool(index), sleep_ms, cpus=cpus)
        for index, cpus in enumerate(widths)
    ]


def make_heavy_tailed_night(task_count):
    """5% of the tasks take 5 to 10 s, and the others 0.1 to 0.3 s."""
    rng = Random(1)
    durations_ms = [rng.uniform(5000, 10_000) if n % 20 == 7 else rng.uniform(100, 300) for n in range(task_count)]
    return [make_synthetic(f"night-{n}", sleep_ms=each) for n, each in enumerate(durations_ms)]


@pytest.mark.parametrize("scheduler_count", [1, 3])
@pytest.mark.parametrize(("memory_mb", "used_slot_count"), [(7000, 2), (70_000, 0)])
def test_priority_job_that_fits_few_workers_costs_only_its_slots(scheduler_count, memory_mb, used_slot_count):
    workers = [*make_workers(4, slots=4), WorkerOptions("large-0", 4, 8000), WorkerOptions("large-1", 4, 8000)]
    cluster = start_cluster(workers, scheduler_count=scheduler_count)
    guest = cluster.submit_job(make_tasks("guest", 100, sleep_ms=1000, memory_mb=memory_mb), priority=1)

    night_s = time_job(cluster, make_tasks("night", 300, sleep_ms=200, memory_mb=100), partition_count=scheduler_count)

    assert night_s < 1.1 * 2 * 300 * 0.2 / (24 - used_slot_count)
    assert sum(bool(task.committed_attempt) for task in guest.tasks) == int(night_s) * used_slot_count // 2


@pytest.mark.parametrize("scheduler_count", [1, 4])
def test_urgent_chain_is_hardly_delayed_by_a_night_with_long_tasks(scheduler_count):
    cluster = start_cluster(make_workers(24, slots=1), scheduler_count=scheduler_count)
    night = cluster.submit_job(make_heavy_tailed_night(600), partition_count=scheduler_count)
    cluster.run_for(5)

    assert max(time_job(cluster, make_chain([1] * 20, 100), priority=1) for _ in range(5)) < 1.3 * 2
    assert night.is_running


@pytest.mark.parametrize("scheduler_count", [1, 4])
def test_urgent_chain_waits_only_once_for_whole_workers(scheduler_count):
    cluster = start_cluster(make_workers(4, slots=8), scheduler_count=scheduler_count)
    cluster.submit_job(make_heavy_tailed_night(1200), partition_count=scheduler_count)
    cluster.run_for(5)

    assert time_job(cluster, make_chain([8, 1, 1, 1] * 5, 100), priority=1) < 10 + 1.3 * 2


@pytest.mark.parametrize("scheduler_count", [1, 2])
def test_small_tasks_use_the_slots_that_a_memory_bound_step_leaves(scheduler_count):
    cluster = start_cluster(make_workers(4, slots=8), scheduler_count=scheduler_count)
    lines = make_tasks("small", 120, sleep_ms=500, memory_mb=10) + make_tasks("large", 40, sleep_ms=500, memory_mb=400)

    assert (
        time_job(cluster, lines, partition_count=scheduler_count) < 1.25 * 5
    )  # One after the other, they take 8.75 s.


def test_wide_task_reserves_the_workers_that_will_be_free_soonest():
    cluster = start_cluster(make_workers(6, slots=4))
    cluster.submit_job([make_synthetic("long", sleep_ms=100_000)])
    cluster.submit_job([make_synthetic(f"bulk-{n}", sleep_ms=500 + n % 7 * 100) for n in range(400)])
    cluster.run_for(10)

    assert time_job(cluster, [make_synthetic("wide", cpus=4)], priority=1) < 2


def test_short_tasks_backfill_the_workers_that_a_wide_task_has_reserved():
    cluster = start_cluster(make_workers(2, slots=4))
    cluster.submit_job([make_synthetic("long", sleep_ms=20_000)])
    cluster.run_for(2)
    short = cluster.submit_job(make_tasks("short", 150, sleep_ms=200))
    cluster.run_for(1)

    assert time_job(cluster, [make_synthetic("wide", cpus=4)]) < 17.5
    assert not short.is_running


def test_partitions_that_share_their_workers_advance_together_after_an_earlier_job():
    cluster = start_cluster(make_workers(2, slots=1), scheduler_count=2)
    time_job(cluster, make_tasks("earlier", 40, sleep_ms=500))
    job = cluster.submit_job(make_tasks("a", 40, sleep_ms=500), partitions=[0, 1] * 20)
    cluster.run_for(10.4)

    assert min(summary.committed_count for summary in job.summaries) >= 8


def test_grant_that_a_paused_scheduler_leaves_unanswered_serves_another_job():
    cluster = start_cluster(make_workers(2, slots=1), scheduler_count=2)
    first = cluster.submit_job(make_tasks("first", 100, sleep_ms=300), priority=1)
    second = cluster.submit_job(make_tasks("second", 100, sleep_ms=300))
    cluster.run_for(2)
    (owner,) = {first.owners[0].scheduler} - {second.owners[0].scheduler}
    launched_count = len(second.attempts)
    cluster.sink.is_available = False  # So that the paused scheduler is not replaced.
    cluster.nodes[owner].pause()
    cluster.run_for(4)

    assert len(second.attempts) >= launched_count + 10


def test_commits_of_a_priority_job_overtake_those_of_many_small_jobs():
    cluster = start_cluster(sink_delay_s=0.1)
    for _ in range(100):
        cluster.submit_job([make_synthetic("small")])
    cluster.run_for(1)

    assert time_job(cluster, [make_synthetic("urgent")], priority=1) < 2
    assert sum(job.is_running for job in cluster.sink.jobs.values()) > 40


@pytest.mark.parametrize("scheduler_count", [1, 2])
def test_every_job_weighs_the_same_whatever_its_size(scheduler_count):
    cluster = start_cluster(make_workers(8), scheduler_count=scheduler_count)
    large = cluster.submit_job(make_tasks("large", 1200, sleep_ms=200), partition_count=3)
    cluster.run_for(2)
    small, earlier_count = cluster.submit_job(make_tasks("small", 400, sleep_ms=200)), len(large.attempts)
    cluster.run_for(6)

    assert len(small.attempts) == pytest.approx(120, rel=0.1)
    assert len(large.attempts) - earlier_count == pytest.approx(120, rel=0.1)


def test_step_examines_a_bounded_number_of_waiting_jobs(monkeypatch):
    cluster = start_cluster(make_workers(2, slots=1), scheduler_count=1)
    for _ in range(150):
        cluster.submit_job([make_synthetic("small", sleep_ms=100)])
    cluster.run_for(1)
    counts = []
    run_step, count_launchable = Scheduler.run_step, PartitionReactor.count_launchable_by_size
    monkeypatch.setattr(Scheduler, "run_step", lambda core: counts.append([]) or run_step(core))
    monkeypatch.setattr(
        PartitionReactor, "count_launchable_by_size", lambda each: counts[-1].append(each) or count_launchable(each)
    )
    cluster.run_for(1)

    assert 0 < max(map(len, counts)) < 50
    cluster.finish_jobs()
    assert cluster.loop.now < 1.2 * 150 * 0.1


def test_many_jobs_that_wait_for_large_workers_hide_no_other_demand():
    workers = [*make_workers(2), WorkerOptions("large-0", 1, 8000), WorkerOptions("large-1", 1, 8000)]
    cluster = start_cluster(workers, scheduler_count=2)
    for _ in range(40):
        waiting = cluster.submit_job([make_synthetic("large", sleep_ms=60_000, memory_mb=7000)], priority=2)
        cluster.submit_job([make_synthetic("instant")])  # Jobs alternate between the two schedulers.
    cluster.run_for(2)
    guest = cluster.submit_job(make_tasks("guest", 20, sleep_ms=300), priority=1)
    night = cluster.submit_job(make_tasks("night", 200, sleep_ms=300))
    cluster.run_for(5)

    assert waiting.owners[0].scheduler == guest.owners[0].scheduler != night.owners[0].scheduler
    assert not guest.is_running


def test_worker_that_a_wide_execution_leaves_serves_a_bounded_series_of_them():
    cluster = start_cluster(make_workers(2, slots=8))
    lines = make_tasks("wide", 40, sleep_ms=500, cpus=8) + make_chain([1] * 3, 500)
    job = cluster.submit_job(lines)

    def count_committed_wide():
        return sum(bool(task.committed_attempt) for task in job.tasks if task.id.startswith("wide"))

    cluster.run_until(lambda: job["chain-2"].attempts)
    assert 8 <= count_committed_wide() <= 2 * MAX_BYPASS_COUNT + 2


def test_reservation_leaves_a_worker_whose_task_outlasts_its_step():
    cluster = start_cluster(make_workers(6, slots=4))
    durations_ms = [100_000 if n in (3, 9) else 500 + n % 7 * 100 for n in range(1000)]
    cluster.submit_job([make_synthetic(f"bulk-{n}", sleep_ms=each) for n, each in enumerate(durations_ms)])
    cluster.run_for(0.3)

    assert time_job(cluster, [make_synthetic("wide", cpus=4)], priority=1) < 10


@pytest.mark.parametrize("scheduler_count", [1, 2])
def test_demands_that_full_disks_keep_from_launching_starve_no_audit(scheduler_count, monkeypatch):
    """Offering a grant to each guest in turn takes longer than a tick, at which their demands are renewed."""
    workers = [WorkerOptions("host-0", 8), WorkerOptions("host-1", 1)]
    cluster = start_cluster(workers, scheduler_count=scheduler_count, network_delay_s=0.02, tick_interval_s=0.1)
    cluster.submit_job(make_tasks("night", 8, sleep_ms=3000))
    cluster.run_for(0.5)
    monkeypatch.setattr(WorkerProcess, "get_disk_usage", lambda _: 0.9)
    cluster.run_for(6)
    for _ in range(16):
        cluster.submit_job(make_tasks("guest", 2, sleep_ms=10), priority=1)

    cluster.finish_jobs()


@pytest.mark.parametrize(("duration_s", "is_instant"), [(MAX_INSTANT_S / 2, True), (MAX_INSTANT_S * 1.5, False)])
def test_only_instant_executions_are_sent_without_a_grant(duration_s, is_instant, monkeypatch):
    choose_worker, ungranted_demands = WorkerSelector.choose_worker, []

    def record_choice(selector, demand, *arguments):
        load = choose_worker(selector, demand, *arguments)
        if load and not load.grant.is_fillable:
            ungranted_demands.append(demand)
        return load

    monkeypatch.setattr(WorkerSelector, "choose_worker", record_choice)
    cluster = start_cluster(make_workers(2, slots=1), scheduler_count=2)
    jobs = [cluster.submit_job(make_tasks(name, 2000, sleep_ms=1000 * duration_s)) for name in ("first", "second")]
    cluster.run_until(lambda: not any(job.is_running for job in jobs))

    assert [job.record.state for job in jobs] == ["succeeded"] * 2
    assert bool(ungranted_demands) == is_instant


@pytest.mark.parametrize("scheduler_count", [1, 2])
@pytest.mark.parametrize(
    "lines", [make_chain([1] * 10, 20), make_tasks("flat", 20, sleep_ms=10)], ids=["chain", "flat"]
)
def test_instant_executions_do_not_delay_an_urgent_job(scheduler_count, lines):
    cluster = start_cluster(make_workers(2, slots=1), scheduler_count=scheduler_count)
    idle_s = time_job(cluster, lines, priority=1)
    night = cluster.submit_job(make_tasks("instant", 4000, sleep_ms=1000 * MAX_INSTANT_S * 0.75))
    cluster.run_until(lambda: len(night.attempts) > 1500)

    assert time_job(cluster, lines, priority=1) < 1.1 * idle_s
    assert night.is_running


@pytest.mark.parametrize("scheduler_count", [1, 2])
def test_job_gets_its_share_beside_the_backlog_of_many_appends(scheduler_count):
    cluster, lines = start_cluster(make_workers(2, slots=4), scheduler_count=scheduler_count, tick_interval_s=0.1), []
    for sample in range(40 * scheduler_count):
        lines += make_tasks(f"s{sample}", 6, sleep_ms=1000)
    night = cluster.submit_job(lines, append_starts=range(0, len(lines), 6))
    for _ in night.submissions[1:]:
        cluster.sink.append_tasks(night)
    cluster.run_for(2)

    assert time_job(cluster, make_tasks("other", 8, sleep_ms=1000)) < 8


def test_job_gets_its_share_beside_one_that_fills_the_memory():
    cluster = start_cluster(make_workers(2, slots=8, memory_mb=64_000))
    cluster.submit_job(make_tasks("align", 200, sleep_ms=1000, memory_mb=16_000))
    cluster.run_for(2)

    assert time_job(cluster, make_tasks("other", 8, sleep_ms=1000, memory_mb=4000)) < 6
