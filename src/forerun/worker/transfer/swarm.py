"""Downloads one large blob from its complete sources and from its other downloaders. See journal/broadcast.md.

Only the whole blob is hashed. After a mismatch, a source supplies the digests of the pieces, which identify the corrupt
ones and their senders.
"""

import asyncio
import logging
import os
import random
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from hashlib import sha256
from math import inf

from forerun.blobs.client import BlobClient
from forerun.blobs.files import check_free_space, run_disk_io
from forerun.blobs.pieces import (
    MAX_CANDIDATE_COUNT,
    GetPieces,
    HashPieces,
    PartialBlob,
    Piece,
    PieceServer,
    PieceStatus,
    ReadPiece,
)
from forerun.blobs.protocol import CHUNK_BYTES, MAX_READ_S, MIN_DISK_BYTES_PER_S, SEGMENT_BYTES, VerifyBlob
from forerun.blocking import read_chunks
from forerun.concurrency import cancel_tasks
from forerun.errors import BlobUnavailableError, ClusterUnavailableError
from forerun.net.rpc import InternalError
from forerun.worker.transfer.speeds import SpeedMeter

logger = logging.getLogger(__name__)

MAX_PEER_COUNT = 8
MIN_SHARED_PIECES = 12  # A smaller blob is fetched from peers only if its source is busy.
MAX_REQUEST_COUNT = 4  # Piece requests in flight.
PEER_STALL_TIMEOUT_S = 2.0  # After this long without a piece from a peer, busy sources are used too.
# For each earlier downloader. If all turned to the source at once, they would starve those that feed them.
PEER_STALL_TIMEOUT_STEP_S = 0.05
CLAIM_TIMEOUT_S = 3.0  # After this long, the pieces of a request may be requested elsewhere.
SLOW_HOLDER_FACTOR = 4.0  # A holder is not asked for the pieces of one that is this many times faster.

_WINDOW_PIECES = 128  # Pieces arrive in any order within this window, so hashing overlaps a long download.
_REQUESTS_PER_SOURCE = 3
_MAX_UNSHARED_DOWNLOADERS = 2  # A consumer's two executions. Up to this many read from the sources alone, in order.
_BATCH_PIECES = (
    SEGMENT_BYTES // CHUNK_BYTES
)  # They share one switch to a thread, unless a peer may be waiting for them.
_REMOTE_ERRORS = (ClusterUnavailableError, InternalError)


@dataclass(eq=False)
class Holder:
    """A source, which the scheduler or the configuration named, or a peer, which another holder named.

    A source that turns out to be downloading the blob itself counts as a peer, since it may be waiting for this worker.
    """

    address: str
    client: BlobClient
    is_source: bool = True
    bits: int = 0  # Its pieces. -1 stands for all.
    busy_rank: int = 0
    other_count: int = 0  # The other downloaders that it has named.
    piece_s: float = 0.0  # The duration of its latest request, for each piece; 0 before the first.

    def set_bitmap(self, bitmap: bytes | None) -> None:
        self.bits = -1 if bitmap is None else int.from_bytes(bitmap, "little")
        self.is_source &= bitmap is None


class SwarmDownload:
    """Fills blob, which server offers to the peers meanwhile."""

    def __init__(
        self,
        digest: bytes,
        blob: PartialBlob,
        server: PieceServer,
        own_address: str,
        peer_client: BlobClient,
        meter: SpeedMeter,
        record_progress: Callable[[], None],
    ) -> None:
        self.received_bytes = 0
        self._record_progress = record_progress
        self._digest = digest
        self._meter = meter
        self._blob = blob
        self._server = server
        self._own_address = own_address
        self._peer_client = peer_client
        self._received_bits = 0  # Includes the pieces that are being written.
        self._unwritten_pieces: dict[int, memoryview] = {}  # By index. They await the next batch.
        self._borrowed_bits = 0  # The pieces that have arrived in a decryptor's buffer.
        self._senders: dict[int, Holder] = {}  # By piece index.
        self._claims: dict[object, int] = {}  # The candidate pieces of each request in flight.
        self._tasks: dict[asyncio.Task[None], Holder] = {}
        self._local_error: BaseException | None = None
        self._known_addresses = {own_address}
        self._peer_progress_at = time.monotonic()
        self._uses_peers = True

    @property
    def _piece_count(self) -> int:
        return -(-self._blob.size // CHUNK_BYTES)

    @property
    def _is_complete(self) -> bool:
        return 0 < self._piece_count == self._blob.bits.bit_count()

    async def download_blob(self, sources: Sequence[Holder]) -> bool:
        """Return whether the file is complete and has the digest. Raises the errors of the local disk."""
        self._known_addresses.update(source.address for source in sources)
        if await self._fetch_and_hash(sources):
            return True
        self._uses_peers = False
        for source in random.sample(sources, len(sources)) if self._is_complete else ():
            with suppress(*_REMOTE_ERRORS):
                if await self._discard_corrupt_pieces(source) and await self._fetch_and_hash(
                    [Holder(source.address, source.client)]
                ):
                    return True
        return False

    def list_corrupt_senders(self) -> list[str]:
        """After a failed download, return who supplied the pieces of a complete file that has the wrong digest."""
        return sorted({holder.address for holder in self._senders.values()}) if self._is_complete else []

    async def _fetch_and_hash(self, sources: Sequence[Holder]) -> bool:
        blob, hasher, hashed_count = self._blob, sha256(), 0

        def write_and_hash(pieces: dict[int, memoryview]) -> int:
            index, descriptor = hashed_count, os.open(blob.path, os.O_RDWR | os.O_CREAT, 0o600)
            try:
                for each in sorted(pieces):
                    self._write_piece(descriptor, each * CHUNK_BYTES, pieces[each])
                while index < hashed_count + 2 * _BATCH_PIECES and (index in pieces or blob.bits >> index & 1):
                    hasher.update(pieces.get(index) or os.pread(descriptor, CHUNK_BYTES, index * CHUNK_BYTES))
                    index += 1
            finally:
                os.close(descriptor)
            return index

        def can_hash() -> int:
            return blob.bits >> hashed_count & 1

        for source in sources:
            self._start_task(source, True)
        try:
            while not 0 < self._piece_count == hashed_count:
                await blob.wait_until(
                    lambda: can_hash() or self._is_batch_due() or self._local_error or not self._tasks,
                    PEER_STALL_TIMEOUT_S,
                )
                if self._local_error:
                    raise self._local_error
                if self._unwritten_pieces or can_hash():
                    pieces, self._unwritten_pieces = self._unwritten_pieces, {}
                    blob.notify_waiters()  # The next batch arrives meanwhile.
                    hashed_count = await run_disk_io(write_and_hash, pieces)
                    blob.set_bits(blob.bits | sum(1 << index for index in pieces))
                elif not self._tasks or (
                    self._are_peers_stalled() and not any(each.is_source for each in self._tasks.values())
                ):
                    return False
            return hasher.digest() == self._digest
        finally:
            await cancel_tasks(self._tasks)

    def _is_batch_due(self) -> bool:
        return bool(self._unwritten_pieces) and (
            len(self._unwritten_pieces) >= _BATCH_PIECES
            or bool(self._borrowed_bits & ~self._blob.bits)
            or not self._get_missing_bits() & ~self._received_bits
            or not all(each.is_source for each in self._tasks.values())
            or bool(self._server.list_peers(self._digest))
        )

    def _start_task(self, holder: Holder, is_first: bool) -> None:
        task = asyncio.create_task(self._fetch_from_holder(holder, is_first))
        self._tasks[task] = holder
        task.add_done_callback(self._remove_task)

    def _remove_task(self, task: asyncio.Task[None]) -> None:
        del self._tasks[task]
        if not task.cancelled() and (error := task.exception()) and not isinstance(error, _REMOTE_ERRORS):
            self._local_error = error
        self._blob.notify_waiters()

    def _add_peers(self, addresses: list[str]) -> None:
        free_count = MAX_PEER_COUNT - sum(not holder.is_source for holder in self._tasks.values())
        for address in [each for each in addresses if self._uses_peers and each not in self._known_addresses][
            :free_count
        ]:
            self._known_addresses.add(address)
            self._start_task(Holder(address, self._peer_client, is_source=False), True)

    def _are_peers_stalled(self, rank: int = 0) -> bool:
        timeout_s = PEER_STALL_TIMEOUT_S + rank * PEER_STALL_TIMEOUT_STEP_S
        has_peer_request = any(isinstance(key, Holder) for key in self._claims)
        return not has_peer_request and time.monotonic() - self._peer_progress_at >= timeout_s

    def _get_missing_bits(self) -> int:
        """Return the missing pieces within the window."""
        missing = ~self._blob.bits & ((1 << self._piece_count) - 1)
        return missing & (((missing & -missing) << _WINDOW_PIECES) - 1)

    def _get_requestable_bits(self, holder: Holder) -> int:
        if len(self._claims) >= MAX_REQUEST_COUNT or len(self._unwritten_pieces) >= _BATCH_PIECES:
            return 0
        if (
            holder.busy_rank
            and not self._are_peers_stalled(holder.busy_rank)
            and not all(each.is_source for each in self._tasks.values())
        ):
            return 0
        bits = self._get_missing_bits() & holder.bits & ~self._received_bits
        for claimed_bits in self._claims.values():
            bits &= ~claimed_bits
        for other in self._tasks.values():
            if 0 < SLOW_HOLDER_FACTOR * other.piece_s < holder.piece_s and not other.busy_rank:
                bits &= ~other.bits
        return bits

    async def _fetch_from_holder(self, holder: Holder, is_first: bool) -> None:
        if is_first:
            await self._update_holder(holder)
            for _ in range(_REQUESTS_PER_SOURCE - 1 if holder.is_source and not holder.busy_rank else 0):
                self._start_task(holder, False)
        while not self._is_complete:
            if bits := self._get_requestable_bits(holder):
                await (self._fetch_segment if self._can_stream(holder) else self._fetch_piece)(holder, bits)
                if self._piece_count >= MIN_SHARED_PIECES and not self._can_stream(holder):
                    self._add_peers(self._server.list_peers(self._digest))
            elif self._get_missing_bits() & holder.bits:
                await self._blob.wait_until(
                    lambda: self._get_requestable_bits(holder) or not self._get_missing_bits() & holder.bits,
                    PEER_STALL_TIMEOUT_S / 4,
                )
            else:
                await self._update_holder(holder)

    async def _update_holder(self, holder: Holder) -> None:
        request = GetPieces(self._digest, self._own_address, -1 if holder.is_source else holder.bits.bit_count())
        status: PieceStatus = await holder.client.call_server(holder.address, request, PieceStatus)
        if holder.is_source and not status.size:
            raise BlobUnavailableError("missing, and not found by its own download")
        if status.size and not self._blob.size:
            self._blob.set_size(status.size)
            holder.client.decryptors.expect_bytes(status.size)
            check_free_space(self._blob.path.parent, status.size)
        if status.size not in (0, self._blob.size):
            raise BlobUnavailableError(f"expected size {self._blob.size}, got {status.size}")
        holder.set_bitmap(status.bitmap)
        holder.busy_rank = status.busy_rank if holder.is_source else 0
        holder.other_count = len(status.peers)
        needs_peers = holder.busy_rank or (holder.is_source and self._piece_count >= MIN_SHARED_PIECES)
        if needs_peers and not self._can_stream(holder) and all(each.is_source for each in self._tasks.values()):
            self._add_peers(status.peers)

    def _can_stream(self, holder: Holder) -> bool:
        other_count = max(holder.other_count, len(self._server.list_peers(self._digest)))
        is_unshared = holder.is_source and not holder.busy_rank and other_count < _MAX_UNSHARED_DOWNLOADERS
        return is_unshared and holder.client.decryptors.can_stream(holder.address)

    async def _fetch_segment(self, holder: Holder, bits: int) -> None:
        """Fetch the first adjacent pieces in bits through a segment stream, or else one of them over RPC."""
        first = _find_lowest_bit(bits)
        indices = range(first, first + min(_find_lowest_bit(~bits >> first), _BATCH_PIECES))
        start, end = first * CHUNK_BYTES, min(indices.stop * CHUNK_BYTES, self._blob.size)
        with holder.client.decryptors.start_fetch(holder.address, self._digest, start, end - start) as fetch:
            with self._claim_pieces(holder, indices, len(indices)):
                segment = await fetch
            if segment is None:
                return await self._fetch_piece(holder, 1 << first)
            for index in indices:
                self._add_piece(holder, index, segment[index * CHUNK_BYTES - start :][:CHUNK_BYTES])
            self._borrowed_bits |= (segment_bits := sum(1 << index for index in indices))
            await self._blob.wait_until(lambda: not segment_bits & ~self._blob.bits)

    async def _fetch_piece(self, holder: Holder, bits: int) -> None:
        with self._claim_pieces(holder, candidates := _draw_candidates(bits), 1):
            request = ReadPiece(self._digest, self._own_address, candidates)
            piece: Piece = await holder.client.call_server(holder.address, request, Piece)
        offset = piece.index * CHUNK_BYTES
        if piece.index not in candidates or len(piece.data) != min(CHUNK_BYTES, self._blob.size - offset):
            raise BlobUnavailableError(f"piece {piece.index} has an unexpected index or size")
        holder.set_bitmap(piece.bitmap)
        if not holder.is_source:
            self._peer_progress_at = time.monotonic()
        self._add_piece(holder, piece.index, piece.data)

    def _add_piece(self, holder: Holder, index: int, data: memoryview) -> None:
        self.received_bytes += len(data)
        self._record_progress()
        if len(data) == CHUNK_BYTES:
            self._meter.record_piece(holder.address, CHUNK_BYTES, holder.piece_s)
        if not self._received_bits >> index & 1:
            self._received_bits |= 1 << index
            self._senders[index] = holder
            self._unwritten_pieces[index] = data
            self._blob.notify_waiters()

    @contextmanager
    def _claim_pieces(self, holder: Holder, indices: Iterable[int], requested_count: int) -> Iterator[None]:
        """Enclose a request for requested_count of indices."""
        key = object() if holder.is_source else holder
        self._claims[key] = sum(1 << index for index in indices)
        requested_at = time.monotonic()
        timer = asyncio.get_running_loop().call_later(CLAIM_TIMEOUT_S, self._remove_claim, key, holder, inf)
        try:
            yield
        finally:
            timer.cancel()
            self._remove_claim(key, holder, (time.monotonic() - requested_at) / requested_count)

    def _remove_claim(self, key: object, holder: Holder, duration_s: float) -> None:
        holder.piece_s = duration_s
        self._claims.pop(key, None)
        self._blob.notify_waiters()

    @staticmethod
    def _write_piece(descriptor: int, offset: int, data: memoryview) -> None:
        while data:
            byte_count = os.pwrite(descriptor, data, offset)
            data, offset = data[byte_count:], offset + byte_count

    async def _discard_corrupt_pieces(self, source: Holder) -> bool:
        """Returns whether source has an intact copy to compare with."""
        blob, timeout_s = self._blob, MAX_READ_S + self._blob.size / MIN_DISK_BYTES_PER_S
        expected = await source.client.call_server(
            source.address, HashPieces(self._digest), list[bytes] | None, timeout_s
        )
        if expected is None or len(expected) != self._piece_count:
            return False
        actual = await run_disk_io(lambda: [sha256(data).digest() for data in read_chunks(blob.path)])
        corrupt_indices: dict[Holder, list[int]] = {}
        for index, digest in enumerate(expected):
            if actual[index : index + 1] != [digest]:
                corrupt_indices.setdefault(self._senders[index], []).append(index)
                blob.set_bits(blob.bits & ~(1 << index))
        self._received_bits = blob.bits
        for sender, indices in corrupt_indices.items():
            message = "piece %d of blob %s from %s is corrupt (corrupt_count=%d)"
            logger.warning(message, indices[0], self._digest.hex(), sender.address, len(indices))
            with suppress(*_REMOTE_ERRORS):
                await sender.client.call_server(sender.address, VerifyBlob(self._digest))
        return True


def _find_lowest_bit(bits: int) -> int:
    return (bits & -bits).bit_length() - 1


def _draw_candidates(bits: int) -> list[int]:
    """Return a random share of the pieces in bits, which leaves the rest to concurrent requests."""
    first_index = _find_lowest_bit(bits)
    indices = [index for index, bit in enumerate(reversed(f"{bits >> first_index:b}"), first_index) if bit == "1"]
    return random.sample(indices, min(-(-len(indices) // MAX_REQUEST_COUNT), MAX_CANDIDATE_COUNT))
