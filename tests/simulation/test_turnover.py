"""Checkpoints, drains, absent holders and eviction: what a job keeps when its workers leave."""

from functools import partial

import pytest

from forerun.messages.checkpoints import Checkpoint, SyncCheckpoints
from tests.simulation import internals
from tests.simulation.jobs import BLOB_BYTES, Job, make_synthetic
from tests.simulation.reuse import submit_with_reuse
from tests.simulation.scenarios import (
    WIDE_CPUS,
    add_wide_workers,
    count_attempts,
    drain_all,
    finish_job,
    get_owner_name,
    list_checkpoints,
    list_recomputed,
    list_replaced,
    list_stored,
    make_stamped,
    make_wide_consumer,
    make_workers,
    start_cluster,
    sum_counter,
    wait_for_dispatch,
    wait_for_output,
    wait_for_rows,
)
from tests.simulation.turnover import TURNOVER_MODES, Turnover, drain_workers, replace_workers
from tests.simulation.worker import WorkerOptions

pytestmark = pytest.mark.usefixtures("keep_unplaced_inputs_revocable")


def make_step(task_id, inputs=(), duration_s=0.1, output_bytes=BLOB_BYTES, **fields):
    return make_synthetic(task_id, inputs, round(1000 * duration_s), output_bytes=output_bytes, **fields)


def make_chains(count, length, **fields):
    return [
        make_step(f"s{sample}/{index}", [f"s{sample}/{index - 1}"] * (index > 0), group=f"s{sample}", **fields)
        for sample in range(count)
        for index in range(length)
    ]


def submit_waiting_join(cluster, count=6, duration_s=0.1, is_split=False):
    """Return a job whose chains are logged, and whose join waits for wide workers.

    They are revocable, unless is_split puts the join in another partition, and so their last outputs in a cut.
    """
    lines = [line | {"group": "all"} for line in make_chains(count, 2, duration_s=duration_s)]
    lines.append(make_step("join", [f"s{sample}/1" for sample in range(count)], cpus=WIDE_CPUS, group="all"))
    job = cluster.submit_job(lines, partitions=[0] * 2 * count + [1] if is_split else None)
    wait_for_rows(cluster, job["join"].inputs, 100 + 10 * duration_s)
    cluster.run_for(0.3)
    return job


@pytest.mark.parametrize("mode", TURNOVER_MODES)
def test_job_finishes_under_continual_turnover(mode):
    """Without turnover, it takes 48 s. No worker lives as long as a chain takes."""
    cluster = start_cluster(make_workers(4, slots=2), scheduler_count=2, tick_interval_s=0.1)
    lines = make_chains(16, 24, duration_s=0.5, audit_delay_ms=500)
    job = cluster.submit_job(lines, partitions=[2 * index // len(lines) for index in range(len(lines))])
    turnover = Turnover(cluster, mode, period_s=10)
    cluster.run_until(lambda: not job.is_running, timeout_s=2.5 * 48)
    turnover.stop()
    finish_job(cluster, job)
    assert sum_counter(job, "recomputed_count") <= (0 if mode == "drain" else len(lines) / 3)
    assert sum_counter(job, "checkpointed_bytes") > 0
    assert min(summary.counters.turnover for summary in job.summaries) >= 3


def test_repeated_losses_outweigh_the_cost_of_any_copy():
    cluster = start_cluster(tick_interval_s=0.1)
    job = cluster.submit_job(make_chains(1, 12, duration_s=2, output_bytes=4 << 30))
    turnover = Turnover(cluster, "kill-all", period_s=15)
    cluster.run_until(lambda: not job.is_running, timeout_s=600)
    turnover.stop()
    finish_job(cluster, job)


def test_job_that_loses_no_worker_has_no_checkpoint():
    cluster = start_cluster(tick_interval_s=0.25)
    finish_job(cluster, cluster.submit_job(make_chains(4, 4, duration_s=20)))
    assert cluster.counts["checkpoints"] == 0


@pytest.mark.parametrize("is_split", [False, True])
@pytest.mark.parametrize("restarts_schedulers", [False, True])
def test_drain_of_every_worker_loses_nothing(is_split, restarts_schedulers):
    cluster = start_cluster(scheduler_count=2)
    job = submit_waiting_join(cluster, is_split=is_split)
    drain_all(cluster)
    assert (list_stored(job) if is_split else list_checkpoints(cluster, job)) == [f"s{n}/1" for n in range(6)]
    assert all(store.entries for store in cluster.checkpoint_stores) != is_split
    for name in cluster.scheduler_names if restarts_schedulers else ():
        cluster.restart_node(name)
    add_wide_workers(cluster)
    finish_job(cluster, job)
    assert cluster.counts["recomputations"] == 0
    assert sum_counter(job, "cut_bytes" if is_split else "checkpointed_bytes") == 6 * BLOB_BYTES


@pytest.mark.parametrize("fault", ["stores", "owner", "schedulers"])
def test_drain_outlasts_an_outage(fault):
    cluster = start_cluster(scheduler_count=2)
    job = submit_waiting_join(cluster)
    if fault == "owner":
        cluster.kill_node(get_owner_name(job, "join"))
        cluster.run_for(0.01)
    elif fault == "schedulers":
        for name in cluster.scheduler_names:
            cluster.kill_node(name)
            cluster.loop.call_later(5, cluster.start_node, name)
        cluster.run_for(0.01)
    else:
        cluster.sink.is_available = False
        cluster.loop.call_later(20, setattr, cluster.sink, "is_available", True)
    drain_all(cluster)
    assert len(list_checkpoints(cluster, job)) == 6


@pytest.mark.parametrize(("duration_s", "is_awaited"), [(1, False), (100, True)])
def test_drain_awaits_silent_schedulers_for_as_long_as_the_worker_had_worked(duration_s, is_awaited):
    cluster = start_cluster(tick_interval_s=0.25)
    job = submit_waiting_join(cluster, count=4, duration_s=duration_s)
    cluster.kill_node("scheduler-0")
    cluster.run_for(0.01)
    drain_workers(cluster, workers := cluster.list_workers(), timeout_s=1000)
    cluster.run_for(20)
    assert any(worker.is_alive for worker in workers) == is_awaited
    cluster.run_for(130)
    cluster.start_node("scheduler-0")
    cluster.run_until(lambda: not any(worker.is_alive for worker in workers))
    assert len(list_checkpoints(cluster, job)) == 4 * is_awaited


def test_drain_ends_although_the_only_lasting_worker_has_a_hanging_disk():
    def hang_forever(_request):
        yield 1e9

    cluster = start_cluster(tick_interval_s=0.25)
    job = submit_waiting_join(cluster)
    workers = cluster.list_workers()
    cluster.add_worker(WorkerOptions("lasting"))
    (lasting,) = set(cluster.list_workers()) - set(workers)
    lasting.executor.replicate_outputs = hang_forever
    cluster.run_for(1)

    drain_workers(cluster, workers, timeout_s=1000)

    cluster.run_until(lambda: not any(worker.is_alive for worker in workers), timeout_s=150)
    assert len(list_checkpoints(cluster, job)) == 6


def test_drain_does_not_wait_for_the_commits_of_other_workers():
    """No worker takes a copy, so the drain turns to the stores."""

    def fail_copy(_request):
        yield 0.01
        return []

    cluster = start_cluster(make_workers(2), sink_delay_s=0.2)
    lines = [make_step("kept", group="s"), make_step("start", output_bytes=32)]
    lines += [make_step(f"s{index}", ["start"], 0.2, 32, cpus=WIDE_CPUS) for index in range(400)]
    job = cluster.submit_job([*lines, make_step("last", [line["id"] for line in lines], group="s")])
    wait_for_rows(cluster, [job["kept"], job["start"]])
    workers = cluster.list_workers()
    add_wide_workers(cluster)
    for worker in cluster.list_workers():
        worker.executor.replicate_outputs = fail_copy
    cluster.run_for(2)

    drain_workers(cluster, workers, timeout_s=1000)

    cluster.run_until(lambda: not any(worker.is_alive for worker in workers), timeout_s=20)
    assert job.is_running and list_checkpoints(cluster, job) == ["kept"]


def test_drain_ends_if_the_stores_have_no_space():
    cluster = start_cluster(checkpoint_capacities=(0, BLOB_BYTES, 3 * BLOB_BYTES))
    job = submit_waiting_join(cluster)
    drain_all(cluster)
    add_wide_workers(cluster)
    finish_job(cluster, job)
    assert (cluster.counts["checkpoint reads"], sum_counter(job, "recomputed_count")) == (2 * 4, 2 * 2)


def test_outdated_queue_entry_does_not_checkpoint_an_unverified_output():
    """A task can be revoked and run again while it is queued for a checkpoint. The test injects that entry."""
    cluster = start_cluster()
    lines = [make_step("producer", audit_delay_ms=5000), make_step("consumer", ["producer"], cpus=WIDE_CPUS)]
    job = cluster.submit_job(lines)
    wait_for_output(cluster, job["producer"])
    (partition,) = cluster.nodes[get_owner_name(job, "producer")].core.partitions.active.values()
    internals.request_checkpoint(partition, job["producer"].index, cluster.loop.now)
    cluster.run_for(1)
    assert not job["producer"].attempts[-1].is_verified
    assert list_checkpoints(cluster, job) == []


def test_output_that_a_drain_left_unverified_is_not_logged():
    cluster = start_cluster()
    lines = [make_step("slow", audit_delay_ms=5000, output_bytes=32), make_step("quick", ["slow"])]
    job = cluster.submit_job([*lines, make_step("consumer", ["quick"], cpus=WIDE_CPUS)])
    wait_for_output(cluster, job["quick"])
    drain_workers(cluster, cluster.list_workers(), timeout_s=1)
    wait_for_rows(cluster, [job["quick"]])
    add_wide_workers(cluster)
    finish_job(cluster, job)
    assert cluster.counts["recomputations"] == 0


def test_output_that_a_drain_left_unverified_is_not_logged_after_its_workers_return_empty():
    cluster = start_cluster()
    lines = [make_step("slow", audit_delay_ms=5000, output_bytes=32), make_step("quick", ["slow"])]
    job = cluster.submit_job([*lines, make_step("consumer", ["quick"], cpus=WIDE_CPUS)])
    cluster.run_for(1)
    for worker in cluster.list_workers():
        worker.start_routine(worker.drain_executions(lambda: None))
    cluster.run_for(1)
    for worker in cluster.list_workers():
        cluster.lose_blobs(worker)
        cluster.restart_node(worker.name)
    wait_for_rows(cluster, [job["quick"]])
    add_wide_workers(cluster)
    finish_job(cluster, job)
    assert cluster.counts["recomputations"] == 0


@pytest.mark.parametrize("restarts_scheduler", [False, True])
def test_checkpoint_stays_until_no_task_could_need_it(restarts_scheduler):
    """The output of `large` fits no store, so it is recomputed from that of `first`."""
    cluster = start_cluster(checkpoint_capacities=(4 * BLOB_BYTES,) * 3)
    lines = [make_step("first"), make_step("large", ["first"], output_bytes=1 << 30, cpus=WIDE_CPUS)]
    lines += [make_step("small", ["large"], cpus=2 * WIDE_CPUS), make_step("last", ["small"], duration_s=10)]
    job = cluster.submit_job(lines)
    wait_for_rows(cluster, [job["first"]])
    drain_all(cluster)
    add_wide_workers(cluster)
    wait_for_rows(cluster, [job["large"]])
    if restarts_scheduler:
        cluster.restart_node("scheduler-0")
    cluster.run_for(5)
    replace_workers(cluster, cluster.list_workers())
    for host in "huge-0", "huge-1":
        cluster.add_worker(WorkerOptions(host, 2 * WIDE_CPUS))
    wait_for_rows(cluster, [job["small"]])
    cluster.run_for(3)
    assert list_checkpoints(cluster, job) == ["small"]
    finish_job(cluster, job)
    assert [task.id for task in job.tasks if task.recomputation_count] == ["large"]


@pytest.mark.parametrize("is_split", [False, True])
@pytest.mark.parametrize(("fault", "recomputed_count"), [("restart", 0), ("loss", 4), ("eviction", 4)])
def test_checkpoints_of_one_store_are_unavailable(fault, recomputed_count, is_split):
    cluster = start_cluster(scheduler_count=2, tick_interval_s=0.1)
    job = submit_waiting_join(cluster, duration_s=20, is_split=is_split)
    drain_all(cluster)
    store = cluster.checkpoint_stores[0]
    if fault == "eviction":
        store.drop_entries(list(store.entries))
    else:
        store.is_available = False
        cluster.loop.call_later(20, setattr, store, "is_available", fault == "restart")
    add_wide_workers(cluster)
    finish_job(cluster, job)
    assert sum_counter(job, "recomputed_count") == (0 if is_split else recomputed_count)


@pytest.mark.parametrize(("absence_s", "recomputed_count"), [(300, 0), (2000, 1)])
def test_absent_holders_are_awaited_for_as_long_as_their_output_took(absence_s, recomputed_count):
    cluster = start_cluster(make_workers(2), tick_interval_s=0.25)
    job = cluster.submit_job([make_step("long", duration_s=500), make_step("consumer", ["long"], cpus=WIDE_CPUS)])
    cluster.run_until(lambda: job["long"].logged_attempt, timeout_s=600)
    for worker in cluster.list_workers():
        cluster.kill_node(worker.name)
        cluster.loop.call_later(absence_s, cluster.start_node, worker.name, True, True)
    add_wide_workers(cluster)
    cluster.run_until(lambda: not job.is_running, timeout_s=min(absence_s, 2 * 500) + 10)
    assert sum_counter(job, "recomputed_count") == recomputed_count


def test_audited_output_outlasts_a_reboot_of_its_holders():
    cluster = start_cluster(make_workers(2, slots=1), tick_interval_s=0.25)
    lines = [make_step("slow", audit_delay_ms=900_000), make_step("long", ["slow"], duration_s=500, cpus=2)]
    job = cluster.submit_job([*lines, make_step("consumer", ["long"], cpus=WIDE_CPUS)])
    wait_for_output(cluster, job["slow"])
    holders = [cluster.add_worker(WorkerOptions(host)) for host in ("holder-0", "holder-1")]
    cluster.run_for(510)
    for name in holders:
        cluster.kill_node(name)
        cluster.loop.call_later(120, cluster.start_node, name, True, True)
    add_wide_workers(cluster)
    finish_job(cluster, job)
    assert (count_attempts(job)["long"], cluster.counts["recomputations"]) == (1, 0)


def test_chain_without_verdicts_is_redone_at_once_when_its_holders_are_lost():
    """Each audit needs the output of the one before, so repeating them in turn would take 10 audit delays."""
    cluster = start_cluster()
    job = cluster.submit_job(make_chains(1, 10, audit_delay_ms=5000))
    wait_for_output(cluster, job["s0/9"])
    replace_workers(cluster, cluster.list_workers())
    assert finish_job(cluster, job) < 3 * 5 + 2


def test_crash_of_every_node_recomputes_nothing_while_workers_return():
    cluster = start_cluster(make_workers(20, slots=1), scheduler_count=2, tick_interval_s=0.1)
    job = cluster.submit_job(make_chains(100, 8, duration_s=0.5))
    cluster.run_until(lambda: sum(bool(task.logged_attempt) for task in job.tasks) > 400)
    for index, name in enumerate(list(cluster.nodes)):
        cluster.kill_node(name)
        cluster.loop.call_later(5 + 1.5 * index, cluster.start_node, name, True, True)
    finish_job(cluster, job)
    assert cluster.counts["recomputations"] == 0


def count_recomputations_after_power_cut(flush_duration_s, **fields):
    cluster = start_cluster(make_workers(20, slots=1), scheduler_count=2, tick_interval_s=0.1)
    for worker in cluster.list_workers():
        worker.executor.flush_duration_s = flush_duration_s
    job = cluster.submit_job(make_chains(100, 8, duration_s=0.5, **fields))
    cluster.run_until(lambda: sum(bool(task.logged_attempt) for task in job.tasks) > 400)
    for index, name in enumerate(list(cluster.nodes)):
        cluster.cut_power(name)
        cluster.loop.call_later(5 + 1.5 * index, cluster.start_node, name, True, True)
    finish_job(cluster, job)
    return cluster.counts["recomputations"]


def test_power_cut_loses_only_the_outputs_since_the_last_flush():
    """Without an audit delay, each pair of slots has committed up to two outputs of chains of 8 since a flush."""
    assert count_recomputations_after_power_cut(0.01, audit_delay_ms=1000) == 0
    assert 0 < count_recomputations_after_power_cut(0.01) <= 10 * 2 * 7
    assert count_recomputations_after_power_cut(600, audit_delay_ms=1000) > 300


@pytest.mark.parametrize("keeps_cache", [True, False])
def test_reuse_waits_for_holders_that_restart(keeps_cache):
    cluster = start_cluster(tick_interval_s=0.25)
    lines = [make_step("long", duration_s=100), make_step("consumer", ["long"])]
    source = cluster.submit_job(lines)
    holders = wait_for_dispatch(cluster, source["long"])
    finish_job(cluster, source)
    for name in holders:
        cluster.kill_node(name)
        cluster.loop.call_later(40, cluster.start_node, name)
    job = Job([lines[0], make_step("other", ["long"])])
    submit_with_reuse(cluster, job, [source], cached_fraction=keeps_cache)
    assert finish_job(cluster, job) < (45 if keeps_cache else 145)
    assert list_recomputed(job) == ([] if keeps_cache else ["long"])


@pytest.mark.parametrize("capacity_bytes", [0, 1 << 40])
def test_idle_scheduler_keeps_the_outputs_that_another_needs(capacity_bytes):
    workers = make_workers(2, max_blob_count=4)
    cluster = start_cluster(workers, scheduler_count=2, checkpoint_capacities=(capacity_bytes,) * 3)
    cluster.sink.storage.capacity_bytes = capacity_bytes
    job = submit_waiting_join(cluster, count=12, is_split=True)
    cluster.run_for(30)
    assert all(worker.get_disk_usage() <= 0.8 for worker in cluster.list_workers()) == bool(capacity_bytes)
    cluster.sink.storage.capacity_bytes = 1 << 40
    add_wide_workers(cluster)
    finish_job(cluster, job)
    assert not cluster.counts["recomputations"]


@pytest.mark.parametrize(("is_split", "recomputed_count"), [(False, 12), (True, 0)])
def test_replaced_workers_cost_the_recomputation_of_revocable_outputs_only(is_split, recomputed_count):
    job = submit_waiting_join(cluster := start_cluster(scheduler_count=2), is_split=is_split)
    replace_workers(cluster, cluster.list_workers())
    add_wide_workers(cluster)
    finish_job(cluster, job)
    assert sum_counter(job, "recomputed_count") == recomputed_count


@pytest.mark.parametrize("capacity_bytes", [0, 1 << 40])
def test_job_with_more_outputs_than_the_disks_hold_finishes_under_turnover(capacity_bytes):
    workers = make_workers(4, max_blob_count=24, disk_blob_count=32)
    cluster = start_cluster(workers, tick_interval_s=0.1, checkpoint_capacities=(capacity_bytes,) * 3)
    job = cluster.submit_job(make_chains(100, 4, duration_s=0.2))
    turnover = Turnover(cluster, "drain", period_s=10)
    cluster.run_until(lambda: not job.is_running, timeout_s=100)
    turnover.stop()
    finish_job(cluster, job)


def test_store_that_never_replies_only_delays_a_recomputation():
    cluster = start_cluster()
    job = submit_waiting_join(cluster)
    cluster.checkpoint_stores[0].reserve_time = lambda _: 1e9
    cluster.restart_node("scheduler-0")
    replace_workers(cluster, cluster.list_workers())
    add_wide_workers(cluster)
    assert finish_job(cluster, job) < 20


@pytest.mark.parametrize("partitions", [None, [0, 1, 1]])
@pytest.mark.parametrize(("outage_s", "is_recomputed"), [(0.5, False), (1e6, True)])
def test_checkpoint_is_given_up_only_after_its_failed_reads_have_cost_as_much(outage_s, is_recomputed, partitions):
    """The workers that read it cannot reach the stores for outage_s, twice."""
    cluster = start_cluster(make_workers(2), scheduler_count=2, tick_interval_s=0.1)
    lines = [make_step("reference", duration_s=4), make_step("a", ["reference"], cpus=4)]
    job = cluster.submit_job([*lines, make_step("b", ["reference", "a"], cpus=8)], partitions=partitions)
    for task_id, slots in ("reference", 4), ("a", 8):
        wait_for_rows(cluster, [job[task_id]])
        drain_all(cluster)
        cluster.run_for(20)
        for host in "wide-0", "wide-1":
            executor = cluster.nodes[cluster.add_worker(WorkerOptions(host, slots))].executor
            executor.reaches_stores = False
            cluster.loop.call_later(outage_s, setattr, executor, "reaches_stores", True)
    finish_job(cluster, job)
    assert bool(cluster.counts["recomputations"]) == is_recomputed


@pytest.mark.parametrize("capacity_bytes", [0, 1 << 40])
def test_job_runs_on_disks_that_the_inputs_of_a_task_without_workers_have_filled(capacity_bytes):
    workers = make_workers(2, max_blob_count=4)
    cluster = start_cluster(workers, tick_interval_s=0.25, checkpoint_capacities=(capacity_bytes,) * 3)
    for _ in range(2):  # In each round, one worker ends with the only copies.
        replace_workers(cluster, [min(cluster.list_workers(), key=lambda worker: worker.get_disk_usage())])
        submit_waiting_join(cluster, count=8, duration_s=0.01)
        cluster.run_for(10)
    assert all(worker.get_disk_usage() > 0.8 for worker in cluster.list_workers()) == (not capacity_bytes)
    job = cluster.submit_job([make_step("a")])
    cluster.run_until(lambda: job.record.state == "succeeded")


@pytest.mark.parametrize("audit_delay_ms", [0, 10_000], ids=["result in the inventory", "result after the inventory"])
def test_failover_on_full_disks_releases_no_last_copy(audit_delay_ms):
    """A worker still reports its result after its copy of the output was released."""
    cluster = start_cluster(make_workers(2), tick_interval_s=0.25)
    lines = [make_step("slow", output_bytes=32, audit_delay_ms=30_000)]
    lines += [make_step("a", ["slow"], audit_delay_ms=audit_delay_ms), make_step("b", ["a"], cpus=WIDE_CPUS)]
    job = cluster.submit_job(lines)
    worker, auditor = map(cluster.nodes.get, wait_for_dispatch(cluster, job["a"]))
    auditor.get_disk_usage = lambda: 1
    cluster.run_for(5)
    cluster.restart_node("scheduler-0")
    cluster.run_for(4 if audit_delay_ms else 0)
    worker.get_disk_usage, auditor.get_disk_usage = auditor.get_disk_usage, worker.get_disk_usage
    cluster.run_for(15)
    add_wide_workers(cluster)
    finish_job(cluster, job)
    assert set(count_attempts(job).values()) == {1}
    assert cluster.counts["recomputations"] == 0


def test_drain_hands_an_output_over_only_once():
    submit_waiting_join(cluster := start_cluster(make_workers(2), tick_interval_s=0.1), count=12)
    cluster.submit_job([make_synthetic("long", sleep_ms=60_000)])
    cluster.run_for(2)
    holders = cluster.list_workers()
    cluster.add_worker(WorkerOptions("small", max_blob_count=4))
    cluster.run_for(2)

    drain_workers(cluster, holders, timeout_s=1000)
    cluster.run_for(30)

    assert 0 < cluster.counts["replicated outputs"] <= 12 * len(holders)


@pytest.mark.parametrize("stores", ["slow", "full", "hanging"])
def test_drain_ends_and_keeps_a_cut_that_the_stores_do_not_take(stores):
    cluster = start_cluster(make_workers(2), tick_interval_s=0.1)
    storage = cluster.sink.storage
    storage.capacity_bytes *= stores != "full"
    storage.bytes_per_s = BLOB_BYTES / {"slow": 5, "full": 0.1, "hanging": 100}[stores]
    job = cluster.submit_job([make_stamped("a", group="s0"), make_wide_consumer("a")])
    wait_for_rows(cluster, [job["a"]])

    drain_all(cluster)

    add_wide_workers(cluster)
    finish_job(cluster, job)
    assert list_recomputed(job) == []


def checkpoint_stamped_output(cluster, duration_s):
    """Return a job whose consumer needs the only checkpoint, and the store that has it."""
    job = cluster.submit_job([make_stamped("a", duration_s=duration_s), make_wide_consumer("a")])
    wait_for_rows(cluster, [job["a"]], timeout_s=1000)
    drain_all(cluster)
    return job, next(store for store in cluster.checkpoint_stores if store.entries)


@pytest.mark.parametrize(("absence_s", "expected_replaced"), [(100, []), (1e6, ["a"])])
@pytest.mark.parametrize("restarts_scheduler", [False, True])
def test_absent_store_with_the_only_copy_is_awaited_for_as_long_as_that_took(
    restarts_scheduler, absence_s, expected_replaced
):
    job, store = checkpoint_stamped_output(cluster := start_cluster(tick_interval_s=0.25), duration_s=110)
    store.is_available = False
    cluster.loop.call_later(absence_s, setattr, store, "is_available", True)
    if restarts_scheduler:
        cluster.restart_node("scheduler-0")
    add_wide_workers(cluster)

    finish_job(cluster, job)

    assert list_replaced(job) == expected_replaced


def test_failed_reads_delete_no_checkpoint():
    job, _ = checkpoint_stamped_output(cluster := start_cluster(tick_interval_s=0.25), duration_s=100)
    add_wide_workers(cluster)
    for worker in cluster.list_workers():
        worker.executor.reaches_stores = False
        cluster.loop.call_later(60, setattr, worker.executor, "reaches_stores", True)

    finish_job(cluster, job)

    assert list_recomputed(job) == []


def test_bypassed_checkpoint_is_read_again_if_no_worker_can_recompute_it():
    cluster = start_cluster(make_workers(2, slots=2 * WIDE_CPUS, memory_mb=100), tick_interval_s=0.1)
    job = cluster.submit_job([make_step("align", cpus=2 * WIDE_CPUS), make_wide_consumer("align", memory_mb=500)])
    wait_for_rows(cluster, [job["align"]])
    for worker in cluster.list_workers():
        worker.start_routine(worker.drain_executions(partial(cluster.kill_node, worker.name)))
    cluster.run_until(lambda: not cluster.list_workers())
    add_wide_workers(cluster)
    for worker in cluster.list_workers():
        worker.executor.reaches_stores = False
        cluster.loop.call_later(30, setattr, worker.executor, "reaches_stores", True)

    cluster.run_until(lambda: job.record.state == "succeeded", timeout_s=90)


def test_late_drop_of_a_second_checkpoint_leaves_the_first():
    job, first = checkpoint_stamped_output(cluster := start_cluster(tick_interval_s=0.1), duration_s=1)
    (((job_key, attempt_id), sizes),) = first.entries.items()
    second = next(store for store in cluster.checkpoint_stores if store is not first)
    second.keys_by_digest |= {digest: set() for digest in sizes}
    second.sync_checkpoints(SyncCheckpoints(job_key, [Checkpoint(attempt_id, sizes, [])], []))
    cluster.run_for(5)

    second.sync_checkpoints(SyncCheckpoints(job_key, [], [attempt_id]))

    assert list_checkpoints(cluster, job) == ["a"]
    add_wide_workers(cluster)
    finish_job(cluster, job)
    assert list_recomputed(job) == []


def start_racks(rack_count, **options):
    """Each rack is a failure domain with two workers."""
    return start_cluster([WorkerOptions(f"rack-{index // 2}") for index in range(2 * rack_count)], **options)


def kill_rack(cluster, rack):
    for worker in cluster.list_workers():
        if worker.options.host == rack:
            cluster.kill_node(worker.name)


@pytest.mark.parametrize("racks", [("rack-0", "rack-1"), ("rack-1", "rack-3"), ("rack-2", "rack-0")])
def test_racks_that_are_lost_in_turn_never_have_both_copies_of_an_output(racks):
    cluster = start_racks(4, checkpoint_capacities=(0, 0, 0))
    job = submit_waiting_join(cluster, count=24, duration_s=1)
    for rack in racks:
        kill_rack(cluster, rack)
        cluster.run_for(5)
    add_wide_workers(cluster)
    finish_job(cluster, job)
    assert not list_recomputed(job)


def test_consumer_reads_the_audit_output_of_a_lost_primary_before_the_verdict():
    cluster = start_cluster()
    job = cluster.submit_job([make_step("a", audit_delay_ms=60_000), make_step("b", ["a"], cpus=WIDE_CPUS)])
    worker, _ = wait_for_dispatch(cluster, job["a"])
    cluster.run_for(1)
    cluster.kill_node(worker)
    add_wide_workers(cluster)
    cluster.run_for(5)
    assert job["b"].attempts[-1].primary_digests
    finish_job(cluster, job)
    assert count_attempts(job) == {"a": 1, "b": 1}


def test_audit_output_that_differs_from_a_lost_primary_is_rolled_back_only_by_the_verdict():
    cluster = start_cluster()
    lines = [make_step("a", audit_delay_ms=20_000, corrupt_attempts=1), make_step("b", ["a"], cpus=WIDE_CPUS)]
    job = cluster.submit_job(lines)
    worker, _ = wait_for_dispatch(cluster, job["a"])
    cluster.run_for(1)
    cluster.kill_node(worker)
    add_wide_workers(cluster)
    cluster.run_for(15)
    assert len(job["a"].attempts) == 1 and not any(attempt.primary_digests for attempt in job["b"].attempts)
    finish_job(cluster, job)


def test_lost_outputs_are_redone_while_other_work_fills_the_slots():
    """Their 96 slot-seconds take 12 s of all slots. The other tasks leave no slot idle for 100 s."""
    cluster = start_cluster(make_workers(4), checkpoint_capacities=(0, 0, 0), tick_interval_s=0.1)
    lines = [line | {"group": "all"} for line in make_chains(48, 2, duration_s=1)]
    lines.append(make_step("join", [f"s{sample}/1" for sample in range(48)], duration_s=5, group="all"))
    job = cluster.submit_job(
        [*lines, *(make_step(f"other/{index}", (), 1 + index % 7 / 9, 32) for index in range(400))]
    )
    wait_for_dispatch(cluster, job["join"])
    holders = list(cluster.worker_options)
    for options in make_workers(4):
        cluster.add_worker(options)
    cluster.run_for(0.1)
    for name in holders:
        cluster.kill_node(name)
    cluster.run_for(20)
    assert cluster.counts["recomputations"]
    finish_job(cluster, job)
