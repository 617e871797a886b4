"""Reads a partition's log entries: concurrently from the stores, and without decoding them on the event loop."""

import asyncio
from collections import deque
from concurrent.futures import Executor

from msgspec.structs import replace

from forerun.concurrency import discard_tasks
from forerun.sink.client import SinkClient
from forerun.sink.formats import BATCH_FORMAT
from forerun.sink.records import CommitBatch
from forerun.sink.verified_rows import VerifiedRowFilter

ENTRIES_PER_READ = 32
MAX_READS_IN_FLIGHT = 16


async def read_entries(sink: SinkClient, digests: list[bytes], executor: Executor) -> list[CommitBatch]:
    """Return log entries without provenance and obsolete revocable rows, which take most of their memory."""
    loop, row_filter, batches = asyncio.get_running_loop(), VerifiedRowFilter(), list[CommitBatch]()
    unread, reads = digests.copy(), deque[asyncio.Task[list[bytes]]]()

    def decode_entries(blobs: list[bytes]) -> None:
        for batch in map(BATCH_FORMAT.decode, blobs):
            verified = row_filter.filter_rows(batch)
            batches.append(
                replace(batch, verified=verified, input_digests=b"", workers=[], auditors=[], domains={}, commands={})
            )

    def start_reads() -> None:
        while unread and len(reads) < MAX_READS_IN_FLIGHT:
            reads.append(asyncio.create_task(sink.read_blobs(unread[-ENTRIES_PER_READ:])))
            del unread[-ENTRIES_PER_READ:]

    try:
        start_reads()
        while reads:
            await asyncio.wait([reads[0]])
            blobs: list[bytes] = []
            while reads and reads[0].done():  # Each call of the executor waits for an iteration of a busy event loop.
                blobs += reversed(reads.popleft().result())
            start_reads()
            await loop.run_in_executor(executor, decode_entries, blobs)
    finally:
        discard_tasks(reads)
    return batches[::-1]
