"""Kills, pauses and restarts under load. run_cluster checks each history against P1 to P5."""

import itertools
import signal
import time
from random import Random

import pytest

from tests.faults.cluster import SLOT_COUNT, FaultCluster
from tests.faults.history import SCHEDULERS
from tests.faults.load import DAY_MS, create_task, generate_tasks
from tests.faults.recorder import retry_operation
from tests.harness.support import wait_until

PROCESS_FAULTS = [FaultCluster.keep_killed, FaultCluster.keep_paused]
with_each_fault = pytest.mark.parametrize("apply_fault", PROCESS_FAULTS)


def wait_until_used(cluster, workers):
    """Wait until each of workers has executed a committed task of a job that is submitted from now on."""
    old_job_ids = {operation.job_id for operation in cluster.history.read_operations()}

    def list_used_workers():
        reads = [operation for operation in cluster.history.read_operations() if operation.job_id not in old_job_ids]
        return {name for read in reads for record in read.records or () for name in (record.worker, record.auditor)}

    wait_until(lambda: list_used_workers().issuperset(workers))


@with_each_fault
def test_jobs_finish_without_one_node_of_each_role(run_cluster, apply_fault):
    with run_cluster() as cluster:
        load = cluster.start_load()
        leader = cluster.find_leader()
        load.wait_until_mid_job()
        with apply_fault(cluster, leader, "scheduler-0", "worker-0"):
            load.wait_for_jobs()
        cluster.wait_until_ready()
        # The nodes that returned are now needed for every commit.
        follower = min(set(cluster.stores) - {leader, cluster.find_leader()})
        load.wait_until_mid_job()
        with apply_fault(cluster, follower, "scheduler-1", "worker-1", "worker-2"):
            load.wait_for_jobs()


@with_each_fault
def test_sink_serves_clients_without_any_scheduler(run_cluster, apply_fault):
    with run_cluster() as cluster:
        client = cluster.connect_client("extra")
        cluster.start_load()
        with apply_fault(cluster, *cluster.schedulers):
            assert retry_operation(client.submit_job, "job", generate_tasks("job")).outcome == "ok"
            assert retry_operation(client.read_sink, "job").records == []
        assert client.finish_job("job").state == "succeeded"


def test_nothing_is_acknowledged_without_a_majority_of_stores(run_cluster):
    with run_cluster() as cluster:
        client = cluster.connect_client("extra")
        followers = set(cluster.stores) - {cluster.find_leader()}
        load = cluster.start_load()
        with cluster.keep_killed(*followers), cluster.history.record_isolation(SCHEDULERS, "extra", *load.client_names):
            assert client.submit_job("job", generate_tasks("job")).outcome == "unknown"
        retry_operation(client.submit_job, "job", generate_tasks("job"))
        client.finish_job("job")


def test_jobs_resume_after_the_whole_cluster_is_killed(run_cluster):
    with run_cluster() as cluster:
        load = cluster.start_load()
        for _ in range(2):
            cluster.kill_nodes(*cluster.nodes)
            cluster.start_nodes(*cluster.nodes)
            cluster.wait_until_ready()
            load.wait_for_jobs()
            load.wait_until_mid_job()


def test_open_jobs_lose_no_append_while_nodes_fail(run_cluster):
    with run_cluster() as cluster:
        load = cluster.start_load(is_open=True)
        for apply_fault, scheduler in zip(PROCESS_FAULTS, cluster.schedulers, strict=False):
            leader = cluster.find_leader()
            load.wait_until_appending()
            with apply_fault(cluster, leader, scheduler, "worker-0"):
                load.wait_for_jobs()
            cluster.wait_until_ready()
        load.wait_until_appending()
        cluster.kill_nodes(*cluster.nodes)
        cluster.start_nodes(*cluster.nodes)
        cluster.wait_until_ready()
        load.wait_for_jobs()


def test_paused_worker_is_refused_and_rejoins(run_cluster):
    with run_cluster(scheduler_count=1, worker_count=3) as cluster:
        client = cluster.connect_client("extra")

        def is_worker_busy():
            return any(each.name == "worker-0" and each.assigned_count for each in cluster.get_status().workers)

        # No audit fails, so only the paused worker can report a stale result, and its bytes are correct.
        tasks = [create_task(f"task-{index}", sleep_ms=300) for index in range(12 * SLOT_COUNT)]
        retry_operation(client.submit_job, "job", tasks)
        client.wait_for_commits("job", 1)
        wait_until(is_worker_busy)
        with cluster.keep_paused("worker-0"):
            client.finish_job("job")
            initial_count = cluster.get_scheduler_status("scheduler-0").stale_result_count
        wait_until(lambda: cluster.get_scheduler_status("scheduler-0").stale_result_count > initial_count)
        cluster.start_load()
        wait_until_used(cluster, ["worker-0"])


def test_paused_scheduler_is_fenced_and_rejoins(run_cluster):
    with run_cluster() as cluster:
        client = cluster.connect_client("extra")
        job_ids = (f"job-{index}" for index in itertools.count())
        tasks = [create_task(f"task-{index}", audit_delay_ms=50 * index) for index in range(40)]
        tasks.append(create_task("unaudited", audit_delay_ms=DAY_MS))  # Only the epoch fences, not the job's end.

        def pause_owner_until_takeover():
            job_id = next(job_ids)
            retry_operation(client.submit_job, job_id, tasks)
            client.wait_for_commits(job_id, 1)
            owner = next(name for name in cluster.schedulers if cluster.count_messages(name, f"{job_id} in epoch 1"))
            with cluster.keep_paused(owner):
                client.wait_for_commits(job_id, len(tasks) - 1)
            cluster.wait_until_ready()
            client.read_sink(job_id)
            retry_operation(client.cancel_job, job_id)
            cluster.check_history()
            return any(cluster.count_messages(name, f"{owner} does not own") for name in cluster.stores)

        # The resumed owner finds verdicts in its sockets, but may learn of the takeover before it sends a batch.
        wait_until(pause_owner_until_takeover)
        cluster.start_load().wait_for_jobs()


def test_workers_join_and_drain(run_cluster):
    with run_cluster(worker_count=2) as cluster:
        load = cluster.start_load()
        old_workers = cluster.workers
        wait_until_used(cluster, cluster.add_workers(2))
        load.wait_until_mid_job()
        cluster.signal_nodes(signal.SIGTERM, *old_workers)
        cluster.wait_for_exits(*old_workers)


def test_overlapping_random_faults_on_five_stores(run_cluster):
    random = Random(1)
    with run_cluster(store_count=5, scheduler_count=3) as cluster:
        cluster.start_load()
        for _ in range(8):  # No step waits for the recovery from the previous one.
            names = [
                *random.sample(cluster.stores, 2),
                random.choice(cluster.schedulers),
                random.choice(cluster.workers),
            ]
            with random.choice(PROCESS_FAULTS)(cluster, *names):
                time.sleep(random.uniform(0, 2.5))
            time.sleep(random.uniform(0, 2.5))
