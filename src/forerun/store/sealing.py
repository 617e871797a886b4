"""Moves log entries out of the records and into blobs, so that the records do not grow with the history."""

import asyncio
import logging
from collections import defaultdict
from collections.abc import Awaitable, Callable
from hashlib import sha256
from typing import NoReturn

from forerun.concurrency import split_batches
from forerun.errors import ForerunError
from forerun.sink.blob_protocol import BlobSet
from forerun.sink.formats import SEGMENT_FORMAT
from forerun.sink.protocol import SEGMENT_LENGTH, Segment
from forerun.sink.records import JobRecord
from forerun.store import tables
from forerun.store.catalog import Acknowledgements
from forerun.store.commands import SealEntries
from forerun.store.ordering.replication import ReplicatedRecords

logger = logging.getLogger(__name__)

BlobReplicator = Callable[[JobRecord, BlobSet], Awaitable[Acknowledgements]]

_DELAY_S = 1.0
_MAX_SEGMENTS_PER_COMMAND = 16


async def seal_continuously(records: ReplicatedRecords, replicate_blobs: BlobReplicator, store_index: int) -> NoReturn:
    """Any store may seal. Each waits longer than the one before it, so that they rarely repeat one another's work."""
    while True:
        try:
            partitions = defaultdict(list)
            for job_key, partition in map(tables.parse_log_key, records.get_records().list_keys(tables.SEALABLE_LOGS)):
                partitions[job_key].append(partition)
            await asyncio.sleep(_DELAY_S * (2 * store_index if partitions else 1))
            for job_key, indices in partitions.items():
                for batch in split_batches(indices, _MAX_SEGMENTS_PER_COMMAND):
                    await _seal_partitions(records, replicate_blobs, job_key, batch)
        except ForerunError as error:
            logger.info("sealing will be retried: %s", error)
            await asyncio.sleep(_DELAY_S)


async def _seal_partitions(
    records: ReplicatedRecords, replicate_blobs: BlobReplicator, job_key: int, partitions: list[int]
) -> None:
    """Seal one segment of each of partitions that is still sealable."""
    reader = await records.read_records()
    blobs, segments = {}, {}
    for partition in partitions:
        log_key = tables.format_log_key(job_key, partition)
        if reader.get_record(tables.SEALABLE_LOGS, log_key):
            log = tables.get_log_state(reader, job_key, partition)
            indices = range(log.sealed_length, log.length)[:SEGMENT_LENGTH]
            data = SEGMENT_FORMAT.encode(tables.list_entries(reader, log_key, indices))
            blobs[digest := sha256(data).digest()] = data
            segments[partition] = indices.start, Segment(indices.stop, digest)
    if segments and (assignment := tables.get_assignment(reader, job_key)):
        acknowledgements = await replicate_blobs(assignment.job, BlobSet(inline=blobs))
        await records.run_command(SealEntries(job_key, segments, dict(acknowledgements)))
