"""Serves large blobs in pieces of CHUNK_BYTES, also while they arrive, and introduces their downloaders to each other.

worker/transfer/swarm.py is the client. See journal/broadcast.md.
"""

import asyncio
import random
import time
from collections import Counter, OrderedDict
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, field
from hashlib import sha256
from pathlib import Path
from typing import Annotated

from msgspec import Meta, Struct

from forerun.blobs.protocol import CHUNK_BYTES, MAX_READ_S, SLOW_READ_S, Digest
from forerun.blobs.reads import read_ranges, run_reads
from forerun.blobs.server import BlobSource, CachedSource, read_source
from forerun.errors import BlobUnavailableError
from forerun.lru import LruCache
from forerun.net.rpc import RpcServer
from forerun.net.tls import Role

MAX_CANDIDATE_COUNT = 16
INTRODUCED_PEER_COUNT = 3
MAX_INTRODUCTIONS = 5  # Of one downloader. Otherwise the first ones, which feed the others, are busy with uploads.
MAX_DIRECT_DOWNLOADERS = 8  # Of one source and blob. Further downloaders are told to prefer their peers.

_DIRECT_EXPIRY_S = 1.0
_POLL_TIMEOUT_S = 5.0
_MAX_TRACKED_BLOBS = 256
_MAX_TRACKED_PEERS = 256


class GetPieces(Struct, tag="pieces.get"):
    """Answered by PieceStatus, once the server has more than known_count pieces or after a few seconds."""

    digest: Digest
    address: Annotated[str, Meta(max_length=300)]  # Where the sender serves its own pieces.
    known_count: int = -1


class PieceStatus(Struct, array_like=True):
    size: int
    bitmap: bytes | None  # Little-endian, one bit for each present piece. None if the blob is complete and checked.
    peers: list[str]
    busy_rank: int = 0  # If the sender should prefer its peers, its position among the downloaders, from 1.


class ReadPiece(Struct, tag="pieces.read"):
    """Answered by a Piece: the one of candidates that the server has sent least often."""

    digest: Digest
    address: str
    candidates: Annotated[
        list[Annotated[int, Meta(ge=0, lt=1 << 40)]], Meta(min_length=1, max_length=MAX_CANDIDATE_COUNT)
    ]


class Piece(Struct, array_like=True):
    index: int
    data: memoryview
    bitmap: bytes | None


class HashPieces(Struct, tag="pieces.hash"):
    """Answered by the SHA-256 of each piece, if the server's copy has the digest. Otherwise the copy is discarded."""

    digest: Digest


class PartialBlob:
    """The pieces of a blob that have arrived. They are unchecked: the last receiver's hash is the only check."""

    def __init__(self, path: Path) -> None:
        self.path = path
        self.size = 0  # Until a source has answered.
        self.bits = 0
        self._changed = asyncio.Event()  # Replaced after each change.

    def set_size(self, size: int) -> None:
        self.size = size

    def set_bits(self, bits: int) -> None:
        self.bits = bits
        self.notify_waiters()

    def notify_waiters(self) -> None:
        self._changed.set()
        self._changed = asyncio.Event()

    def encode_bitmap(self) -> bytes:
        return self.bits.to_bytes(self.bits.bit_length() // 8 + 1, "little")

    async def wait_until(self, condition: Callable[[], object], timeout_s: float | None = None) -> None:
        with suppress(TimeoutError):
            async with asyncio.timeout(timeout_s):
                while not condition():
                    await self._changed.wait()


@dataclass
class _Swarm:
    """What a server knows about the downloads of one blob."""

    peers: OrderedDict[str, int] = field(default_factory=OrderedDict)  # How often each was introduced.
    direct_until: dict[str, float] = field(default_factory=dict)
    sent_counts: Counter[int] = field(default_factory=Counter)
    hashing: asyncio.Task[list[bytes] | None] | None = None

    def introduce_peer(self, address: str) -> list[str]:
        eligible = [peer for peer, count in self.peers.items() if count < MAX_INTRODUCTIONS and peer != address]
        others = random.sample(eligible, min(len(eligible), INTRODUCED_PEER_COUNT))
        if address not in self.peers:
            self.peers.update({peer: self.peers[peer] + 1 for peer in others} | {address: 0})
        if len(self.peers) > _MAX_TRACKED_PEERS:
            self.peers.popitem(last=False)
        return others

    def admit_downloader(self, address: str) -> bool:
        now = time.monotonic()
        self.direct_until = {peer: end for peer, end in self.direct_until.items() if end > now and peer != address}
        if is_admitted := len(self.direct_until) < MAX_DIRECT_DOWNLOADERS:
            self.direct_until[address] = now + _DIRECT_EXPIRY_S
        return is_admitted


class PieceServer:
    """Serves the blobs of source, and partial_blobs, to workers."""

    def __init__(self, source: BlobSource, cached: CachedSource | None = None) -> None:
        self.partial_blobs: dict[bytes, PartialBlob] = {}
        self._source = source
        self._cached = cached or CachedSource()
        self._swarms: LruCache[bytes, _Swarm] = LruCache(_MAX_TRACKED_BLOBS)

    def register_handlers(self, server: RpcServer) -> None:
        server.register(GetPieces, self._get_pieces, [Role.WORKER])
        server.register_bulk(ReadPiece, self._read_piece, [Role.WORKER])
        server.register(HashPieces, self._hash_pieces, [Role.WORKER])

    def add_partial_blob(self, digest: bytes, blob: PartialBlob) -> None:
        self.partial_blobs[digest] = blob

    def remove_partial_blob(self, digest: bytes) -> None:
        if blob := self.partial_blobs.pop(digest, None):
            blob.notify_waiters()

    def _get_swarm(self, digest: bytes) -> _Swarm:
        if (swarm := self._swarms.get(digest)) is None:
            swarm = self._swarms[digest] = _Swarm()
        return swarm

    async def _get_pieces(self, request: GetPieces) -> PieceStatus:
        digest, swarm = request.digest, self._get_swarm(request.digest)
        if blob := self.partial_blobs.get(digest):
            peers = swarm.introduce_peer(request.address)
            await blob.wait_until(
                lambda: blob.bits.bit_count() > request.known_count or digest not in self.partial_blobs,
                _POLL_TIMEOUT_S,
            )
            return PieceStatus(blob.size, blob.encode_bitmap(), peers)
        entries = self._cached.read_cached_entries([digest], CHUNK_BYTES)
        (entry,) = entries or await read_source(lambda: self._source.read_entries([digest]), SLOW_READ_S)
        if not isinstance(entry, int):
            raise BlobUnavailableError("missing, or smaller than a piece")
        peers = swarm.introduce_peer(request.address)
        return PieceStatus(entry, None, peers, 0 if swarm.admit_downloader(request.address) else len(swarm.peers))

    def list_peers(self, digest: bytes) -> list[str]:
        """Return the downloaders that have asked this server for the blob."""
        return list(self._get_swarm(digest).peers)

    async def _read_piece(self, request: ReadPiece) -> Piece:
        digest, swarm = request.digest, self._get_swarm(request.digest)
        swarm.admit_downloader(request.address)
        index = min(request.candidates, key=swarm.sent_counts.__getitem__)
        blob = self.partial_blobs.get(digest)
        if blob and not blob.bits >> index & 1:
            raise BlobUnavailableError(f"piece {index} is missing")
        swarm.sent_counts[index] += 1

        def read_data() -> bytes | None:
            if blob:
                with suppress(FileNotFoundError):  # It is complete, and was renamed.
                    return read_ranges(blob.path, [(index * CHUNK_BYTES, CHUNK_BYTES)])[0]
            return self._source.read_chunk(digest, index * CHUNK_BYTES)

        data: bytes | memoryview | None = None if blob else self._cached.read_cached_chunk(digest, index * CHUNK_BYTES)
        if not (data or (data := await read_source(read_data, SLOW_READ_S))):
            del swarm.sent_counts[index]
            raise BlobUnavailableError("missing since the transfer began")
        return Piece(index, memoryview(data), blob.encode_bitmap() if blob else None)

    async def _hash_pieces(self, request: HashPieces) -> list[bytes] | None:
        """Downloaders that received the same corrupt piece share one pass over the blob."""
        swarm = self._get_swarm(request.digest)
        if swarm.hashing is None or swarm.hashing.done():
            swarm.hashing = asyncio.create_task(self._compute_piece_digests(request.digest))
        return await asyncio.shield(swarm.hashing)

    async def _compute_piece_digests(self, digest: bytes) -> list[bytes] | None:
        hasher = sha256()
        piece_digests: list[bytes] = []

        def hash_remaining_pieces() -> None:
            while data := self._source.read_chunk(digest, len(piece_digests) * CHUNK_BYTES):
                hasher.update(data)
                piece_digests.append(sha256(data).digest())

        with suppress(OSError):
            await run_reads(hash_remaining_pieces, MAX_READ_S)
        if hasher.digest() == digest:
            return piece_digests
        await self._source.verify_blob(digest)
        return None
