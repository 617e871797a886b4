"""Reads the rows of tasks that are verified but not committed. They can be revoked, so no export may hold them."""

from collections.abc import AsyncIterator, Container

from forerun.client.reading.commits import BATCHES_PER_READ
from forerun.concurrency import split_batches
from forerun.sink.client import SinkClient
from forerun.sink.formats import decode_batch_in_part
from forerun.sink.protocol import JobImage
from forerun.sink.records import CommitBatch
from forerun.sink.verified_rows import VerifiedRowFilter


async def read_image_logs(sink: SinkClient, image: JobImage, partitions: list[int]) -> dict[int, list[bytes]]:
    """Return the batch digests of each of partitions, as of the revision of image."""
    logs = await sink.read_logs(image.assignment.job, dict.fromkeys(partitions, 0)) if partitions else {}
    return {partition: log[: image.log_lengths[partition]] for partition, log in logs.items()}


async def iterate_verified_rows(
    sink: SinkClient, log: list[bytes], row_count: int, tasks: Container[int]
) -> AsyncIterator[CommitBatch]:
    """Yield the row_count rows that apply at the end of log, the latest first. Only tasks get outputs and commands."""
    row_filter = VerifiedRowFilter()
    for page in split_batches(log[::-1], BATCHES_PER_READ):
        if row_count <= 0:
            return
        blobs = await sink.blobs.read_blobs(page)
        for digest in page:
            if rows := row_filter.filter_rows(decode_batch_in_part(blobs[digest], tasks)):
                row_count -= len(rows.tasks)
                yield rows
