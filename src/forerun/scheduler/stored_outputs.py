"""Copies verified outputs from workers to the stores. A client may not read workers, whose blobs may be unverified."""

from forerun.messages.stored_outputs import StoreOutputs
from forerun.outputs import FileSet
from forerun.placement.registry import WorkerRegistry
from forerun.sink.client import SinkClient
from forerun.sink.formats import BATCH_FORMAT
from forerun.sink.records import CommitBatch
from forerun.sink.verified_rows import VerifiedRowFilter

_MAX_OTHER_SOURCE_COUNT = 30  # Besides the two workers that executed a task, some that may have fetched its output.


async def store_outputs(sink: SinkClient, registry: WorkerRegistry, request: StoreOutputs) -> None:
    """The digests come from the job's log, never from the client."""
    job, _ = await sink.get_job(request.job_id)
    remaining_tasks, row_filter = set(request.tasks), VerifiedRowFilter()
    for digest in reversed((await sink.read_logs(job, {request.partition: 0}))[request.partition]):
        batch = BATCH_FORMAT.decode(await sink.read_blob(digest))
        for each in filter(None, [batch, row_filter.filter_rows(batch)]):
            if rows := [row for row, task in enumerate(each.tasks) if task in remaining_tasks]:
                await sink.blobs.copy_to_sink(job, _locate_blobs(registry, each, rows))
                remaining_tasks.difference_update(each.tasks)
        if not remaining_tasks:
            return


def _locate_blobs(registry: WorkerRegistry, batch: CommitBatch, rows: list[int]) -> dict[bytes, tuple[int, list[str]]]:
    addresses = {worker.name: address for address, worker in registry.by_blob_address.items() if worker.is_responsive}
    other_names = list(addresses)[:_MAX_OTHER_SOURCE_COUNT]
    blobs = {}
    for row in rows:
        names = dict.fromkeys([batch.workers[row], batch.auditors[row], *other_names])
        sources = [addresses[name] for name in names if name in addresses]
        if sources and isinstance(output := batch.outputs[row], FileSet):
            blobs.update({file.digest: (file.size, sources) for file in output.files if file.data is None})
    return blobs
