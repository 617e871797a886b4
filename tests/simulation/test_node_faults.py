"""Paused, cut-off and drained nodes, and jobs that are cancelled or retried."""

import pytest

from forerun.messages.worker import AUDIT, PRIMARY
from tests.simulation.jobs import BLOB_BYTES, Behavior, Program, make_command, make_synthetic
from tests.simulation.scenarios import (
    count_attempts,
    count_running_executions,
    finish_job,
    get_owner_name,
    lose_all_blobs,
    make_tasks,
    make_workers,
    start_cluster,
    sum_counter,
    wait_for_commit,
    wait_for_dispatch,
    wait_for_output,
    wait_for_rows,
)


@pytest.mark.parametrize("role", [PRIMARY, AUDIT])
def test_paused_worker_wakes_and_its_correct_result_is_refused(role):
    cluster = start_cluster(make_workers(3), tick_interval_s=0.25)
    job = cluster.submit_job([make_synthetic("a", sleep_ms=100)])
    names = wait_for_dispatch(cluster, job["a"])
    cluster.nodes[names[role]].pause()
    cluster.run_for(200)
    assert job.record.state == "succeeded"

    cluster.network.cut_links([("scheduler-0", names[role])], duration_s=1)  # No cancellation arrives first.
    cluster.nodes[names[role]].resume()
    cluster.run_for(2)

    assert cluster.nodes["scheduler-0"].get_status().stale_result_count == 1
    cluster.kill_node(names[1 - role])
    finish_job(cluster, cluster.submit_job([make_synthetic("needs-both-remaining-workers")]))


def test_paused_scheduler_wakes_and_its_commit_is_fenced():
    cluster = start_cluster(scheduler_count=2, sink_delay_s=0.02)
    job = cluster.submit_job([make_synthetic("a", sleep_ms=500), make_synthetic("b", ["a"], sleep_ms=10_000)])
    wait_for_dispatch(cluster, job["a"])
    owner = cluster.nodes[get_owner_name(job, "a")]
    notify_owner = cluster.sink.watchers.pop(owner.name)  # It learns of the takeover only from the refusal.
    owner.pause()
    wait_for_commit(cluster, job["a"])

    owner.resume()
    cluster.run_for(1)

    assert [attempt.verified_epochs for attempt in job["a"].attempts] == [{1, 2}]
    assert job["a"].committed_attempt.logged_epoch == 2
    assert cluster.counts["fenced appends"] == 1
    assert not owner.get_status().partitions
    cluster.sink.watchers[owner.name] = notify_owner
    finish_job(cluster, job)


def test_output_that_a_replaced_owner_announces_is_refused():
    cluster = start_cluster(scheduler_count=2)
    lines = [make_synthetic("a", sleep_ms=500, audit_delay_ms=5000), make_synthetic("b", ["a"])]
    job = cluster.submit_job(lines, partitions=[0, 1])
    cluster.run_for(0.2)
    owner, consumer = (cluster.nodes[get_owner_name(job, task_id)] for task_id in "ab")
    owner.pause()
    wait_for_output(cluster, job["b"])

    owner.resume()
    finish_job(cluster, job)

    assert consumer.get_status().stale_result_count == 1
    assert count_attempts(job) == {"a": 1, "b": 1}


def test_takeover_frees_the_slots_of_a_paused_owner():
    cluster = start_cluster(make_workers(2, slots=1), scheduler_count=2, tick_interval_s=0.25)
    job = cluster.submit_job([make_synthetic("a", sleep_ms=60_000)])
    wait_for_dispatch(cluster, job["a"])
    cluster.nodes[get_owner_name(job, "a")].pause()

    cluster.run_for(65)

    assert job.record.state == "succeeded"


def test_minority_computes_but_never_commits():
    cluster = start_cluster(scheduler_count=2)
    job = cluster.submit_job([make_synthetic("a", sleep_ms=500)])
    workers = wait_for_dispatch(cluster, job["a"])
    cluster.isolate_nodes([get_owner_name(job, "a"), *workers], duration_s=20)

    assert finish_job(cluster, job) < 20

    assert job["a"].attempts[0].is_verified
    assert job["a"].committed_attempt.logged_epoch == 2


def test_outage_of_the_sink_discards_no_work():
    cluster = start_cluster(scheduler_count=3)
    job = cluster.submit_job(make_tasks("a", 30, sleep_ms=200), partition_count=3)
    cluster.run_for(0.1)
    cluster.sink.is_available = False
    cluster.run_for(20)
    assert not any(job.logs)

    cluster.sink.is_available = True
    finish_job(cluster, job)

    assert set(count_attempts(job).values()) == {1}


def test_owner_that_reaches_no_workers_yields():
    cluster = start_cluster(scheduler_count=2)
    job = cluster.submit_job([make_synthetic("a", sleep_ms=500)])
    wait_for_dispatch(cluster, job["a"])
    cluster.network.cut_links([(name, get_owner_name(job, "a")) for name in cluster.worker_options], duration_s=30)

    assert finish_job(cluster, job) < 30
    assert job["a"].committed_attempt.logged_epoch == 2


def test_loss_of_an_unverified_output_supersedes_its_attempt():
    cluster = start_cluster()
    lines = [
        make_synthetic("root", audit_delay_ms=2000),
        make_synthetic("a", ["root"], output_bytes=BLOB_BYTES),
        make_synthetic("slow", sleep_ms=500),
        make_synthetic("b", ["a", "slow"]),
    ]
    job = cluster.submit_job(lines)
    wait_for_output(cluster, job["a"])
    lose_all_blobs(cluster)

    finish_job(cluster, job)

    assert count_attempts(job) == {"root": 1, "a": 2, "slow": 1, "b": 2}


def test_output_lost_between_verification_and_commit_is_recomputed_by_the_next_owner():
    cluster = start_cluster()
    lines = [
        make_synthetic("first"),
        make_synthetic("lost", sleep_ms=2000, output_bytes=BLOB_BYTES),
        make_synthetic("slow", sleep_ms=3000),
        make_synthetic("consumer", ["lost", "slow"]),
    ]
    job = cluster.submit_job(lines)
    cluster.nodes["scheduler-0"].append_delay_s = 3.5  # "lost" waits behind the entry of "first".
    cluster.run_for(2.5)
    cluster.nodes["scheduler-0"].append_delay_s = 0
    lose_all_blobs(cluster)
    wait_for_rows(cluster, [job["lost"]])
    cluster.restart_node("scheduler-0")

    finish_job(cluster, job)

    assert job["lost"].recomputation_count == 2 and len(job["lost"].attempts) == 1


def test_draining_worker_finishes_its_executions_and_takes_no_more():
    cluster = start_cluster(make_workers(3))
    job = cluster.submit_job(make_tasks("a", 12, sleep_ms=1000, audit_delay_ms=500))
    cluster.run_for(0.1)
    worker = cluster.nodes["worker-0"]
    worker.start_routine(worker.drain_executions(lambda: cluster.kill_node(worker.name)))
    cluster.run_for(1.6)
    assert not worker.is_alive

    finish_job(cluster, job)

    assert sum_counter(job, "execution_count") == 2 * len(job.tasks)


@pytest.mark.parametrize("are_holders_readable", [True, False])
def test_remote_input_arrives_although_its_holders_are_cut_off_from_the_consumers_scheduler(are_holders_readable):
    cluster = start_cluster(make_workers(6), scheduler_count=2, tick_interval_s=0.1)
    lines = [make_synthetic("a", output_bytes=BLOB_BYTES), make_synthetic("gate", sleep_ms=20_000)]
    job = cluster.submit_job([*lines, make_synthetic("b", ["a", "gate"])], partitions=[0, 1, 1])
    holders = wait_for_dispatch(cluster, job["a"])
    wait_for_commit(cluster, job["a"])
    others = [get_owner_name(job, "b")]
    assert others != [get_owner_name(job, "a")]
    if not are_holders_readable:
        others += [each.name for each in cluster.list_workers() if each.name not in holders]
    cluster.network.cut_links([pair for a in holders for b in others for pair in ((a, b), (b, a))], duration_s=1000)

    cluster.run_until(lambda: not job.is_running, timeout_s=300)

    assert job.record.state == "succeeded"


def test_job_that_is_cancelled_while_its_owner_is_paused_frees_its_slots():
    cluster = start_cluster(make_workers(2, slots=1), scheduler_count=2, tick_interval_s=0.1)
    job = cluster.submit_job([make_synthetic("a", sleep_ms=3_000_000)])
    wait_for_dispatch(cluster, job["a"])
    cluster.nodes[get_owner_name(job, "a")].pause()
    cluster.sink.cancel_job(job)

    cluster.run_until(lambda: count_running_executions(cluster) == 0, timeout_s=15)


def test_cancelled_job_stops_and_its_retry_keeps_the_commits():
    cluster = start_cluster(scheduler_count=2)
    job = cluster.submit_job([make_synthetic("a"), make_synthetic("b", ["a"], sleep_ms=1000)], partitions=[0, 1])
    cluster.run_for(0.5)
    cluster.sink.cancel_job(job)
    cluster.run_for(0.05)
    assert count_running_executions(cluster) == 0

    cluster.sink.retry_job(job)
    finish_job(cluster, job)

    assert count_attempts(job) == {"a": 1, "b": 2}


def test_failed_task_blocks_only_its_descendants_until_the_retry():
    cluster = start_cluster(scheduler_count=2)
    lines = [
        make_command("failing", [], Program(Behavior.FAILS_UNTIL_RETRY)),
        make_synthetic("unrelated", sleep_ms=1000),
        make_synthetic("blocked", ["failing", "unrelated"]),
    ]
    job = cluster.submit_job(lines, partitions=[0, 0, 1])
    finish_job(cluster, job, "failed")
    assert job.get_failures() == {"failing": "exit status 1"}

    cluster.sink.retry_job(job)
    finish_job(cluster, job)

    assert count_attempts(job) == {"failing": 4, "unrelated": 1, "blocked": 1}
