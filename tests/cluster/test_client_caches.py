"""A client and a dashboard that outlive a history of the stores answer from the current one."""

import asyncio

import forerun
from forerun.client.status.monitor import ClusterMonitor
from forerun.dashboard.queries import DashboardQueries, Parameters
from forerun.net.tls import Role
from forerun.sink.records import CommitBatch, PartitionSummary, TaskFailure
from tests.cluster.test_store_histories import restart_with_disks, take_snapshots
from tests.harness.coroutines import run_async
from tests.harness.stores import run_stores


@run_async
async def test_caches_are_discarded_when_the_stores_continue_from_old_disks(tmp_path):
    async with run_stores(tmp_path) as cluster, ClusterMonitor(cluster.get_config(Role.CLIENT)) as monitor:
        writer = await cluster.claim_partition(job := await cluster.submit_job("job"))
        disks, handlers = take_snapshots(cluster), DashboardQueries(monitor).handlers

        async def fail_job_and_query(client, message, blocked_count):
            batch = CommitBatch(job.run, failures=[TaskFailure(0, 1, "worker", message)])
            summary = PartitionSummary(failed_count=1, blocked_count=blocked_count, settled=True)
            await cluster.scheduler.append_batch(job, 0, writer.ownership, 0, batch, summary, {})
            failure = (await handlers["failures"](Parameters(job="job"))).selected
            explanation = await asyncio.to_thread(client.explain_task, "job", failure.id)
            reports = (await handlers["ended-jobs"](Parameters(limit=1))).reports
            reports += (await asyncio.to_thread(client.get_status)).jobs
            return [
                failure.message,
                message in "".join(explanation.history),
                *(report.blocked_count for report in reports),
            ]

        with forerun.Client(cluster.config_directory) as client:
            assert await fail_job_and_query(client, "lost", 1) == ["lost", True, 1, 1]
            await restart_with_disks(cluster, disks)
            await cluster.wait_until_ready()
            assert await fail_job_and_query(client, "current", 0) == ["current", True, 0, 0]
