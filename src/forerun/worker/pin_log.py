"""The append-only file from which a restarted worker restores its pins.

Each line is a record with its own checksum, so a torn write or a damaged sector loses only the records that it
covers. Losing a record is safe: a lost pin costs a fetch or a recomputation, and a lost release is sent again.
"""

import logging
import threading
import zlib
from collections import deque
from collections.abc import Iterable, Iterator
from contextlib import suppress
from pathlib import Path

from msgspec import DecodeError, Struct, json

from forerun.atomic import open_atomically, sync_path

logger = logging.getLogger(__name__)

_FORMAT_VERSION = 1
_MIN_COMPACTION_BYTES = 1 << 20
_MAX_UNWRITTEN_RECORDS = 100_000  # While the disk is full.


class PinKey(Struct, array_like=True, frozen=True, gc=False):
    job_key: int
    partition: int
    task: int
    digest: bytes  # Of the output or of the external file.


class PinRecord(Struct, array_like=True):
    key: PinKey
    blobs: list[tuple[bytes, int]]  # The digest and the size of each blob. An empty list releases the pin.


_DECODER = json.Decoder(PinRecord)


class PinLog:
    """append_record only queues. The other methods block, and log an I/O error instead of raising it."""

    def __init__(self, path: Path, cluster_id: str) -> None:
        self._path = path
        # The records of another cluster or format version fail their checksums.
        self._checksum_seed = zlib.crc32(f"worker-pins {_FORMAT_VERSION} {cluster_id}".encode())
        self._unwritten_records: deque[PinRecord] = deque(maxlen=_MAX_UNWRITTEN_RECORDS)
        self._lock = threading.Lock()
        self._compacted_bytes = 0
        self._appended_bytes = 0

    @property
    def needs_compaction(self) -> bool:
        return self._appended_bytes > max(self._compacted_bytes, _MIN_COMPACTION_BYTES)

    def append_record(self, record: PinRecord) -> None:
        self._unwritten_records.append(record)

    def write_records(self) -> None:
        """Write the queued records, which then survive a kill."""
        with self._lock:
            if records := [self._unwritten_records.popleft() for _ in range(len(self._unwritten_records))]:
                try:
                    with open(self._path, "ab") as file:
                        self._appended_bytes += file.write(self._encode_records(records))
                except OSError as error:
                    logger.warning("cannot append %d records to %s: %s", len(records), self._path, error)
                    self._unwritten_records.extendleft(reversed(records))

    def sync_records(self) -> None:
        """Write the queued records, which then survive a power loss."""
        self.write_records()
        with suppress(OSError):
            sync_path(self._path)
            sync_path(self._path.parent)

    def compact_records(self) -> list[PinRecord]:
        """Reduce the file to the pins that it does not release, and return them."""
        with self._lock:
            latest_records = {record.key: record for record in self.read_records()}
            records = [record for record in latest_records.values() if record.blobs]
            data = self._encode_records(records)
            self._compacted_bytes, self._appended_bytes = len(data), 0
            try:
                if records:
                    with open_atomically(self._path) as file:
                        file.write(data)
                else:
                    self._path.unlink(missing_ok=True)
            except OSError as error:
                logger.warning("cannot compact %s: %s", self._path, error)
            return records

    def read_records(self) -> Iterator[PinRecord]:
        with suppress(OSError), open(self._path, "rb") as file:
            for line in file:
                checksum, _, body = line.rstrip(b"\n\0").partition(b" ")
                if checksum == self._compute_checksum(body):
                    with suppress(DecodeError):
                        yield _DECODER.decode(body)

    def _encode_records(self, records: Iterable[PinRecord]) -> bytes:
        """Start each record with a newline, which separates it from a torn record before it."""
        return b"".join(b"\n%s %s" % (self._compute_checksum(body), body) for body in map(json.encode, records))

    def _compute_checksum(self, body: bytes) -> bytes:
        return b"%08x" % zlib.crc32(body, self._checksum_seed)
