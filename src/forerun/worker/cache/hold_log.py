"""The append-only file from which a restarted worker restores its holds.

Each line is a few entries with their checksum, so a torn write or a damaged sector loses only the lines that it
covers. Losing an entry is safe: a lost hold costs a fetch or a recomputation, and a lost drop is sent again.
"""

import logging
import threading
import zlib
from collections import deque
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

from msgspec import DecodeError, Struct, json

from forerun.atomic import open_atomically
from forerun.concurrency import split_batches
from forerun.errors import ForerunError

logger = logging.getLogger(__name__)

_HOLD_LOG_VERSION = 2
_ENTRIES_PER_LINE = 32  # About one sector.
_MIN_REWRITE_BYTES = 1 << 20
_MAX_UNWRITTEN_ENTRIES = 100_000  # While the disk is full.


class HoldKey(Struct, array_like=True, frozen=True, gc=False):
    job_key: int
    partition: int
    task: int
    digest: bytes  # Of the output or of the external file.


class HoldEntry(Struct, array_like=True, frozen=True, gc=False):
    key: HoldKey
    blobs: dict[bytes, int]  # The size of each blob, by digest. An entry without any drops the hold.


_DECODER = json.Decoder(list[HoldEntry])


class HoldLog:
    """append_entry and replace_entries only queue. The other methods block. write_entries logs an I/O error."""

    def __init__(self, path: Path, cluster_id: str) -> None:
        self.path = path
        # The entries of another cluster or format version fail their checksums. Existing files fix the prefix.
        self._checksum_seed = zlib.crc32(f"worker-pins {_HOLD_LOG_VERSION} {cluster_id}".encode())
        # A list replaces everything before it.
        self._unwritten: deque[HoldEntry | list[HoldEntry]] = deque(maxlen=_MAX_UNWRITTEN_ENTRIES)
        self._lock = threading.Lock()
        self._compacted_bytes = 0
        self._appended_bytes = 0

    @property
    def needs_compaction(self) -> bool:
        return self._appended_bytes > max(self._compacted_bytes, _MIN_REWRITE_BYTES)

    def append_entry(self, entry: HoldEntry) -> None:
        self._unwritten.append(entry)

    def replace_entries(self, entries: list[HoldEntry]) -> None:
        self._unwritten.append(entries)

    def write_entries(self) -> None:
        """Write the queued entries, which then survive a kill."""
        with self._lock:
            items = [self._unwritten.popleft() for _ in range(len(self._unwritten))]
            appended = [item for item in items if isinstance(item, HoldEntry)]
            if len(appended) < len(items) and self._rewrite_file(items):
                return
            try:
                if appended:
                    with open(self.path, "ab") as file:
                        self._appended_bytes += file.write(self._encode_entries(appended))
            except OSError as error:
                logger.warning("cannot append %d entries to %s: %s", len(appended), self.path, error)
                self._unwritten.extendleft(reversed(appended))

    def read_entries(self) -> Iterator[HoldEntry]:
        """Raises ForerunError after an I/O error, because an unread entry may hold the last copy of an output."""
        try:
            with suppress(FileNotFoundError), open(self.path, "rb") as file:
                for line in file:
                    checksum, _, body = line.rstrip(b"\n\0").partition(b" ")
                    if checksum == self._compute_checksum(body):
                        with suppress(DecodeError):
                            yield from _DECODER.decode(body)
        except OSError as error:
            raise ForerunError(
                f"cannot read {self.path}, which lists this worker's outputs: {error.strerror}. Start the worker "
                "when the file is readable, or delete the file to discard those outputs."
            ) from error

    def _rewrite_file(self, items: list[HoldEntry | list[HoldEntry]]) -> bool:
        """Returns whether it succeeded."""
        entries: list[HoldEntry] = []
        for item in items:
            if isinstance(item, HoldEntry):
                entries.append(item)
            else:
                entries = item
        data = self._encode_entries(entries)
        self._compacted_bytes, self._appended_bytes = len(data), 0
        try:
            if entries:
                with open_atomically(self.path) as file:
                    file.write(data)
            else:
                self.path.unlink(missing_ok=True)
        except OSError as error:
            logger.warning("cannot compact %s: %s", self.path, error)
            return False
        return True

    def _encode_entries(self, entries: list[HoldEntry]) -> bytes:
        """Start each line with a newline, which separates it from a torn line before it."""
        bodies = map(json.encode, split_batches(entries, _ENTRIES_PER_LINE))
        return b"".join(b"\n%s %s" % (self._compute_checksum(body), body) for body in bodies)

    def _compute_checksum(self, body: bytes) -> bytes:
        return b"%08x" % zlib.crc32(body, self._checksum_seed)
