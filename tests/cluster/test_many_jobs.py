"""What schedulers and clients read of many running jobs, on real stores."""

import asyncio

from forerun.client.status.monitor import MAX_CONCURRENT_REPORTS, ClusterMonitor
from forerun.net.tls import Role
from forerun.sink.client import SinkClient
from tests.harness.coroutines import run_async
from tests.harness.stores import run_stores


@run_async
async def test_assignments_repeat_no_unchanged_job_and_miss_no_change(tmp_path):
    async with run_stores(tmp_path) as cluster:
        client, scheduler = cluster.client, cluster.scheduler
        jobs = [await cluster.submit_job(job_id, 3) for job_id in "abc"]
        known = await scheduler.watch_assignments(0)

        async def read_changes():
            current = await scheduler.watch_assignments(0)
            async with SinkClient(cluster.get_config(Role.SCHEDULER)) as new_scheduler:
                assert current == await new_scheduler.watch_assignments(0)
            return current

        assert await scheduler.claim_partitions(jobs[1], {0: 1, 1: 2, 2: 1}, "scheduler-0", 1) == [0, 2]
        current = await read_changes()
        assert [new is old for new, old in zip(current.jobs, known.jobs, strict=True)] == [True, False, True]

        await client.cancel_job("a")
        assert [each.job.id for each in (await read_changes()).jobs] == ["b", "c"]
        await client.retry_job("a")
        await cluster.claim_partition(jobs[2])
        await cluster.kill_stores("store-0")
        assert [each.job.run for each in (await read_changes()).jobs] == [2, 1, 1]


@run_async
async def test_status_bounds_its_concurrent_requests(tmp_path):
    async with run_stores(tmp_path) as cluster, ClusterMonitor(cluster.get_config(Role.CLIENT)) as monitor:
        job_ids = [f"job-{index}" for index in range(MAX_CONCURRENT_REPORTS + 10)]
        await asyncio.gather(*map(cluster.submit_job, job_ids))
        get_job, pending_ids, pending_counts = monitor.sink.get_job, set(), []

        async def count_request(job_id):
            pending_ids.add(job_id)
            pending_counts.append(len(pending_ids))
            progress = await get_job(job_id)
            pending_ids.remove(job_id)
            return progress

        monitor.sink.get_job = count_request
        monitor.read_unless_outage = lambda read: read  # A busy machine can delay the stores' statuses.
        status = await monitor.get_cluster_status()

        assert sorted(each.job_id for each in status.jobs) == sorted(job_ids)
        assert max(pending_counts) == MAX_CONCURRENT_REPORTS
