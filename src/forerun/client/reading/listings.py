"""Lists the files of a job's commands, published or not."""

from collections.abc import AsyncGenerator
from contextlib import aclosing

from forerun.client.reading.catalog import JobCatalog
from forerun.client.reading.commits import FOLLOW_INTERVAL_S, iterate_batches, read_log_tails
from forerun.client.reading.verified import iterate_verified_rows, read_image_logs
from forerun.client.retry import retry_during_outage
from forerun.client.status.monitor import ClusterMonitor
from forerun.client.status.report import Report
from forerun.client.submit.waiting import watch_job
from forerun.outputs import FileSet
from forerun.sink.client import SinkClient
from forerun.sink.records import JobRecord


async def read_file_sets(sink: SinkClient, job: JobRecord, include_verified: bool) -> dict[str, FileSet]:
    """Return the output of each committed command, and with include_verified of each verified one, by task id."""
    catalog, image = await JobCatalog.load(sink, job), await sink.get_job_image(job.id, has_pin_sets=False)
    logs = await read_image_logs(sink, image, list(range(job.partition_count)))
    task_ids: list[str] = []
    file_sets = {}
    for partition in range(job.partition_count):
        task_ids += (await catalog.load_names(partition)).ids
        log, verified_count = logs.get(partition, []), image.summaries[partition].verified_count * include_verified
        verified = iterate_verified_rows(sink, log, verified_count, catalog.get_task_range(partition))
        for batches in iterate_batches(sink, log), verified:
            async for batch in batches:
                for task, output in zip(batch.tasks, batch.outputs, strict=True):
                    if isinstance(output, FileSet):
                        file_sets[task_ids[task]] = output
    return file_sets


async def follow_file_sets(
    monitor: ClusterMonitor, job_id: str
) -> AsyncGenerator[tuple[Report, dict[str, FileSet]], None]:
    """Yield each report of watch_job, with the further outputs that have committed. They cover the report's."""
    sink, task_ids, logs, committed_count = monitor.sink, list[str](), dict[int, list[bytes]](), 0
    catalog = await JobCatalog.load(sink, (await retry_during_outage(sink.get_job, job_id))[0])

    async def read_added_outputs() -> dict[str, FileSet]:
        job, _ = await sink.get_job(job_id)
        await catalog.add_appends(job)
        for partition in range(len(logs), job.partition_count):
            task_ids.extend((await catalog.load_names(partition)).ids)
            logs[partition] = []
        tails = await read_log_tails(sink.read_logs, job, logs)
        file_sets = {
            task_ids[task]: output
            async for batch in iterate_batches(sink, [digest for tail in tails.values() for digest in tail])
            for task, output in zip(batch.tasks, batch.outputs, strict=True)
            if isinstance(output, FileSet)
        }
        for partition, tail in tails.items():
            logs[partition] += tail
        return file_sets

    async with aclosing(watch_job(monitor, job_id, None, FOLLOW_INTERVAL_S)) as reports:
        async for report in reports:
            has_commits, committed_count = report.committed_count != committed_count, report.committed_count
            yield report, await retry_during_outage(read_added_outputs) if has_commits else {}
