"""Running work survives outages, failovers and restarts. Durations are in simulated seconds."""

from functools import partial

import pytest

from forerun.messages.worker import AUDIT, PRIMARY
from tests.simulation.jobs import BLOB_BYTES, make_synthetic
from tests.simulation.scenarios import (
    count_attempts,
    count_running_executions,
    finish_job,
    get_owner_name,
    make_tasks,
    make_workers,
    start_cluster,
    sum_counter,
    wait_for_dispatch,
    wait_for_output,
    wait_for_rows,
)


def make_chains(chain_count, length, **fields):
    return [
        make_synthetic(f"{chain}-{step}", [f"{chain}-{step - 1}"] if step else [], **fields)
        for chain in range(chain_count)
        for step in range(length)
    ]


@pytest.mark.parametrize("outage_s", [4, 60])
@pytest.mark.parametrize("task_count", [2, 4])
def test_outage_of_every_worker_repeats_no_execution(outage_s, task_count):
    cluster = start_cluster(make_workers(8, slots=1), scheduler_count=2, tick_interval_s=0.1)
    job = cluster.submit_job(make_tasks("a", task_count, sleep_ms=40_000), partition_count=2)
    cluster.run_for(20)
    running = {attempt.id: attempt.executions.copy() for attempt in job.attempts.values()}
    cluster.isolate_nodes(list(cluster.worker_options), outage_s)

    assert finish_job(cluster, job) < max(40, 20 + outage_s) + 3
    assert set(count_attempts(job).values()) == {1}
    assert {attempt.id: attempt.latest_progress.executions for attempt in job.attempts.values()} == running


def test_result_is_refused_if_its_domain_has_supplied_the_other_role():
    cluster = start_cluster([*make_workers(3, slots=1), *make_workers(1, slots=1)], tick_interval_s=0.1)
    for name in "worker-2", "worker-3":
        cluster.kill_node(name)
    job = cluster.submit_job([make_synthetic("a", sleep_ms=60_000)])
    role = wait_for_dispatch(cluster, job["a"]).index("worker-0")
    cluster.nodes["worker-0"].pause()
    cluster.start_node("worker-2")  # It gets the duplicate of worker-0's execution.
    cluster.run_for(10)
    cluster.kill_node("worker-1")
    cluster.start_node("worker-3")  # It shares worker-0's domain, and gets the other role.
    cluster.run_for(10)
    assert job["a"].attempts[0].executions[1 - role].worker.name == "worker-3"

    cluster.nodes["worker-0"].resume()
    finish_job(cluster, job)

    assert {each.worker.name for each in job["a"].attempts[0].latest_progress.executions.values()} == {
        "worker-0",
        "worker-2",
    }


@pytest.mark.parametrize("victims", [["scheduler-0"], ["scheduler-0", "scheduler-1"]])
def test_new_owners_adopt_running_and_speculative_attempts_across_partitions(victims):
    cluster = start_cluster(scheduler_count=2, tick_interval_s=0.1)
    lines = make_chains(2, 4, sleep_ms=10_000, audit_delay_ms=30_000, output_bytes=BLOB_BYTES)
    job = cluster.submit_job(lines, partitions=[0, 1, 0, 1, 1, 1, 0, 0])
    cluster.run_for(35)
    for name in victims:
        cluster.restart_node(name)

    assert finish_job(cluster, job) < 71
    assert set(count_attempts(job).values()) == {1}
    assert sum_counter(job, "adopted_count") == 4 * len(victims)
    assert len(cluster.executions) == 2 * len(lines)


def test_attempt_that_a_new_owner_has_replaced_is_not_adopted_by_the_next():
    cluster = start_cluster(tick_interval_s=0.1)
    job = cluster.submit_job([make_synthetic("a", sleep_ms=60_000)])
    first_pair = wait_for_dispatch(cluster, job["a"])
    cluster.isolate_nodes(first_pair, duration_s=8)
    cluster.restart_node("scheduler-0")
    cluster.run_until(lambda: len(job["a"].attempts) == 2)
    second_pair = wait_for_dispatch(cluster, job["a"])
    for name in "scheduler-0", *second_pair:
        cluster.kill_node(name)
    cluster.run_for(10)
    assert count_running_executions(cluster) == 2

    cluster.start_node("scheduler-0")
    finish_job(cluster, job)

    assert job["a"].committed_attempt.epoch == 3


def test_revocation_by_a_dead_owner_does_not_strand_the_descendants_of_an_adopted_hub():
    cluster = start_cluster(make_workers(4, slots=1), scheduler_count=2, tick_interval_s=0.1)
    lines = [make_synthetic("hub", audit_delay_ms=1000), *make_tasks("leaf", 2, ["hub"], sleep_ms=20_000)]
    job = cluster.submit_job(lines, partitions=[0, 1, 1], hub_reach=2)
    owner = cluster.nodes[cluster.scheduler_names[job.record.key % 2]]
    cluster.run_until(lambda: job["hub"].attempts and len(job["hub"].attempts[0].executions) == 2)
    worker, auditor = (job["hub"].attempts[0].executions[role].worker.name for role in (PRIMARY, AUDIT))
    cluster.nodes[auditor].slots._partitions._corrupt_rate = 1
    wait_for_dispatch(cluster, job["leaf-1"])
    others = [name for name in cluster.worker_options if name not in (worker, auditor)]
    cluster.network.cut_links([(owner.name, name) for name in (worker, others[0], "sink", *cluster.scheduler_names)], 2)
    cluster.run_until(lambda: job["hub"].attempts[0].is_superseded)
    cluster.run_for(0.01)  # Only others[1] has the revocation, and the next owner will not hear from it in time.
    cluster.kill_node(owner.name)
    cluster.restart_node(auditor)
    cluster.nodes[others[1]].pause()
    cluster.loop.call_later(4, cluster.nodes[others[1]].resume)

    finish_job(cluster, job)

    assert count_attempts(job)["hub"] == 1


def test_stopping_scheduler_hands_its_partitions_over_without_a_timeout():
    cluster = start_cluster(scheduler_count=2)
    cluster.run_for(2)
    job = cluster.submit_job(make_chains(1, 20, sleep_ms=100))
    wait_for_output(cluster, job["0-10"])
    cluster.stop_scheduler(get_owner_name(job, "0-0"))

    assert finish_job(cluster, job) < 2.3
    assert len(cluster.executions) == 2 * len(job.tasks)


def test_returned_scheduler_gets_a_partition_back():
    cluster = start_cluster(scheduler_count=2, tick_interval_s=0.1)
    job = cluster.submit_job(make_chains(4, 60, sleep_ms=1000), partition_count=2)
    cluster.run_for(2)
    cluster.kill_node("scheduler-0")
    cluster.run_for(5)
    assert {owner.scheduler for owner in job.owners} == {"scheduler-1"}

    cluster.start_node("scheduler-0")
    finish_job(cluster, job)

    assert {owner.scheduler for owner in job.owners} == set(cluster.scheduler_names)
    assert len(cluster.executions) - cluster.counts["recalled executions"] == 2 * len(job.tasks)


def submit_waiting_consumers(cluster):
    """Return a job whose producers have verified large outputs that their consumers read after 100 s."""
    producers = make_tasks("producer", 8, sleep_ms=1000, output_bytes=BLOB_BYTES)
    delay = make_chains(1, 100, sleep_ms=1000)
    consumers = [make_synthetic(f"consumer-{n}", [f"producer-{n}", delay[-1]["id"]]) for n in range(8)]
    job = cluster.submit_job(producers + delay + consumers)
    wait_for_rows(cluster, [job[line["id"]] for line in producers])
    return job


def test_restart_of_every_node_recomputes_no_verified_output():
    cluster = start_cluster(tick_interval_s=0.1)
    job = submit_waiting_consumers(cluster)
    for name in list(cluster.nodes):
        cluster.kill_node(name)
    for name in list(cluster.nodes):
        cluster.run_for(1)
        cluster.start_node(name, reuse_address=False, keeps_cache=True)

    finish_job(cluster, job)

    assert not cluster.counts["recomputations"]


@pytest.mark.parametrize("drains", [True, False])
def test_outputs_outlive_the_workers_that_produced_them_if_those_leave_in_turn(drains):
    cluster = start_cluster(make_workers(2), tick_interval_s=0.1)
    job = submit_waiting_consumers(cluster)
    for options in make_workers(4)[2:]:
        cluster.worker_options[options.host] = options
        cluster.start_node(options.host)
    cluster.run_for(1)
    for name in "worker-0", "worker-1":
        if drains:
            cluster.nodes[name].start_routine(cluster.nodes[name].drain_executions(partial(cluster.kill_node, name)))
        else:
            cluster.kill_node(name)
            cluster.run_for(15)

    finish_job(cluster, job)

    assert len(cluster.list_workers()) == 2
    assert not cluster.counts["recomputations"]


def test_slow_handover_requests_one_copy_of_an_output():
    cluster = start_cluster(make_workers(12, slots=1), tick_interval_s=0.1)
    lines = [make_synthetic("large", output_bytes=BLOB_BYTES), make_synthetic("consumer", ["large"], cpus=2)]
    job = cluster.submit_job(lines)
    holders, targets = wait_for_dispatch(cluster, job["large"]), []
    cluster.run_for(1)
    for worker in cluster.list_workers():

        def replicate_slowly(request, name=worker.name, replicate_outputs=worker.executor.replicate_outputs):
            targets.append(name)
            yield 5
            return (yield from replicate_outputs(request))

        worker.executor.replicate_outputs = replicate_slowly
    for name in holders:
        cluster.nodes[name].start_routine(cluster.nodes[name].drain_executions(lambda: None))
    cluster.run_for(10)

    assert len(targets) == 1


def test_takeover_of_many_matching_results_quarantines_no_worker():
    """The adopted job fits only two workers, so they hold all of its results."""
    workers = make_workers(2, memory_mb=1000) + make_workers(8, memory_mb=100)[2:]
    cluster = start_cluster(workers, scheduler_count=2, tick_interval_s=0.1)
    lines = [make_synthetic("reference", audit_delay_ms=60_000), *make_tasks("a", 1000, ["reference"], memory_mb=200)]
    adopted_job = cluster.submit_job(lines, partition_count=1)
    cluster.run_for(10)
    lines = make_tasks("b", 600, sleep_ms=500)
    cluster.submit_job(lines, partition_count=2, audit_failure_rate=0.2)
    cluster.run_for(10)
    cluster.kill_node(get_owner_name(adopted_job, "reference"))
    finish_job(cluster, adopted_job)

    assert sum_counter(adopted_job, "adopted_count") >= 1000
    (scheduler,) = [cluster.nodes[name] for name in cluster.scheduler_names if cluster.nodes[name].is_alive]
    assert [worker.name for worker in scheduler.get_status().workers if worker.state != "healthy"] == []
