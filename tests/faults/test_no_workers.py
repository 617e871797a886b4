"""An autoscaled cluster has no workers between its jobs, and gets them only for the demand that it reports."""

import asyncio
from concurrent.futures import ThreadPoolExecutor

from forerun.autoscale.loop import query_waiting_work
from forerun.client.status.monitor import ClusterMonitor
from forerun.config import load_cluster_config
from tests.faults.jobs import SubmittedJob, create_command
from tests.faults.test_membership import Operator
from tests.harness import coroutines
from tests.harness.support import TIMEOUT_S, wait_until


def has_waiting_work(cluster):
    """Poll the schedulers as the autoscaler does."""

    async def call_schedulers():
        async with ClusterMonitor(load_cluster_config(cluster.config_directory)) as monitor:
            return await query_waiting_work(monitor)

    return any(reply.executions for reply in asyncio.run(call_schedulers()))


def test_submission_with_reuse_starts_the_workers_that_it_asks_for_their_trees(open_cluster):
    with open_cluster(worker_count=2, scheduler_count=1) as cluster, ThreadPoolExecutor() as threads:
        client = cluster.observer
        SubmittedJob(cluster, [create_command("task", "echo > output")], "monday").run_to_end()
        cluster.kill_nodes(*cluster.workers)
        wait_until(lambda: not (client.get_status().workers or has_waiting_work(cluster)))

        submission = threads.submit(client.submit, cluster.directory / "monday.jsonl", job_id="tuesday", reuse="monday")
        wait_until(lambda: has_waiting_work(cluster) or submission.done())
        assert not submission.done(), submission.exception()
        cluster.start_nodes(*cluster.workers)

        assert client.wait(submission.result(TIMEOUT_S), timeout_s=TIMEOUT_S).reused_count == 1
        wait_until(lambda: not has_waiting_work(cluster))


def test_autoscaler_finds_the_successor_of_a_dead_scheduler(open_cluster):
    async def poll_until_answered(config):
        async with ClusterMonitor(config) as monitor:
            await coroutines.wait_until(lambda: query_waiting_work(monitor))

    with open_cluster(worker_count=0, scheduler_count=1) as cluster:
        config, operator = load_cluster_config(cluster.config_directory), Operator(cluster)
        cluster.kill_nodes("scheduler-0")
        operator.add_scheduler("scheduler-new")
        assert [each.name for each in config.get_membership().schedulers] == ["scheduler-0"]

        asyncio.run(poll_until_answered(config))
        assert [each.name for each in config.get_membership().schedulers] == ["scheduler-0", "scheduler-new"]
