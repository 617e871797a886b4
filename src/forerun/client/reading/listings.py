"""Lists the files of a job's commands, published or not."""

from forerun.client.reading.catalog import JobCatalog
from forerun.client.reading.commits import iterate_batches
from forerun.client.reading.verified import iterate_verified_rows, read_image_logs
from forerun.outputs import FileSet
from forerun.sink.client import SinkClient
from forerun.sink.records import JobRecord


async def read_file_sets(sink: SinkClient, job: JobRecord, include_verified: bool) -> dict[str, FileSet]:
    """Return the output of each committed command, and with include_verified of each verified one, by task id."""
    catalog, image = await JobCatalog.load(sink, job), await sink.get_job_image(job.id)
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
