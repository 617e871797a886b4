"""Reads an object back for a store. Workers and stores apply the same rule of failure domains."""

import asyncio
from hashlib import sha256

from forerun.config import NodeConfig
from forerun.sink.objects.chunks import read_chunks
from forerun.sink.objects.protocol import HashChunks

_CONCURRENT_READS = 8
_OUTAGE_TIMEOUT_S = 2.0  # Without progress. A dropped connection should not cost the whole upload.


class ObjectHasher:
    def __init__(self, node: NodeConfig) -> None:
        self.domain = node.host, node.kernel_id
        self.read_bytes = 0
        self._read_limit = asyncio.Semaphore(_CONCURRENT_READS)

    async def hash_chunks(self, request: HashChunks) -> bytes | None:
        if any(own and own == other for own, other in zip(self.domain, request.excluded_domain or (), strict=False)):
            return None
        async with self._read_limit:
            hasher = sha256()
            await read_chunks(request.requests, request.size, hasher.update, _OUTAGE_TIMEOUT_S)
            self.read_bytes += request.size
            return hasher.digest()
