"""Lists the files of a job's committed commands, published or not."""

from forerun.client.reading.catalog import JobCatalog
from forerun.client.reading.commits import iterate_batches
from forerun.outputs import FileSet
from forerun.sink.client import SinkClient
from forerun.sink.records import JobRecord


async def read_file_sets(sink: SinkClient, job: JobRecord) -> dict[str, FileSet]:
    """Return the output of each committed command, by task id."""
    catalog = await JobCatalog.load(sink, job)
    logs = await sink.read_logs(job, dict.fromkeys(range(job.partition_count), 0))
    task_ids: list[str] = []
    file_sets = {}
    for partition in range(job.partition_count):
        task_ids += (await catalog.load_names(partition)).ids
        async for batch in iterate_batches(sink, logs.get(partition, [])):
            for task, output in zip(batch.tasks, batch.outputs, strict=True):
                if isinstance(output, FileSet):
                    file_sets[task_ids[task]] = output
    return file_sets
