import asyncio
import threading
from types import SimpleNamespace

from forerun.scheduler.log_reading import ENTRIES_PER_READ, MAX_READS_IN_FLIGHT, read_entries
from forerun.sink.formats import BATCH_FORMAT
from forerun.sink.records import CommitBatch
from forerun.sink.verified_rows import VerifiedRowFilter


def test_entries_are_read_concurrently_and_filtered_off_the_event_loop(monkeypatch):
    blobs = [BATCH_FORMAT.encode(CommitBatch(run)) for run in range(2 * ENTRIES_PER_READ * MAX_READS_IN_FLIGHT - 1)]
    barrier, in_flight_counts, filtered = asyncio.Barrier(MAX_READS_IN_FLIGHT), [0], []
    monkeypatch.setattr(
        VerifiedRowFilter, "filter_rows", lambda _, batch: filtered.append((batch.run, threading.current_thread()))
    )

    async def read_blobs(digests):
        in_flight_counts.append(in_flight_counts[-1] + 1)
        if max(in_flight_counts[:-1]) < MAX_READS_IN_FLIGHT:
            await asyncio.wait_for(barrier.wait(), 60)
        in_flight_counts.append(in_flight_counts[-1] - 1)
        return digests

    batches = asyncio.run(read_entries(SimpleNamespace(read_blobs=read_blobs), blobs, None))

    runs, threads = zip(*filtered, strict=True)
    assert [batch.run for batch in batches] == list(reversed(runs)) == list(range(len(blobs)))
    assert max(in_flight_counts) == MAX_READS_IN_FLIGHT
    assert threading.current_thread() not in threads
