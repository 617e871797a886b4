"""Copies a snapshot of the records from one store to another, in chunks."""

import asyncio
from collections.abc import Callable

from forerun.errors import ClusterUnavailableError, InvalidInputError
from forerun.sink.pool import StoreLink
from forerun.store.ordering.files import SNAPSHOT_FORMAT
from forerun.store.ordering.protocol import ReadSnapshot
from forerun.store.ordering.table import DamagedRecordsError, Snapshot

_CHUNK_BYTES = 1 << 20


class SnapshotServer:
    def __init__(self, take_snapshot: Callable[[int | None], Snapshot]) -> None:
        self._take_snapshot = take_snapshot
        self._transfers: dict[str, bytes] = {}  # At most one for each store.

    def read_chunk(self, request: ReadSnapshot) -> tuple[int, bytes]:
        if request.offset == 0:
            self._transfers[request.reader] = SNAPSHOT_FORMAT.encode(self._take_snapshot(request.generation))
        if (data := self._transfers.get(request.reader)) is None:
            raise ClusterUnavailableError(f"no snapshot transfer to {request.reader} is in progress")
        if request.offset + _CHUNK_BYTES >= len(data):
            del self._transfers[request.reader]
        return len(data), data[request.offset : request.offset + _CHUNK_BYTES]


async def fetch_snapshot(link: StoreLink, reader: str, generation: int | None) -> Snapshot:
    """Return a verified snapshot from the store of link. The arguments are those of ReadSnapshot."""
    data, size = bytearray(), 1
    while len(data) < size:
        size, chunk = await link.call(ReadSnapshot(reader, generation, len(data)), tuple[int, bytes])
        data += chunk
    try:
        snapshot = SNAPSHOT_FORMAT.decode(bytes(data))
        await asyncio.to_thread(snapshot.verify_records)
    except (InvalidInputError, DamagedRecordsError, UnicodeDecodeError) as error:
        raise ClusterUnavailableError(f"{link.name} sent damaged records: {error}") from error
    return snapshot
