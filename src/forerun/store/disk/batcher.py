"""Group commit: concurrent small writes to one bucket share a thread, a flush and an index transaction."""

import asyncio
from collections.abc import Awaitable, Callable, Mapping
from dataclasses import dataclass, field
from hashlib import sha256
from weakref import WeakValueDictionary

from forerun.blobs.files import check_digest

MAX_BATCHED_WRITE_BYTES = 128 << 10


@dataclass
class _Batch:
    blobs: dict[bytes, bytes] = field(default_factory=dict)
    is_durable: bool = False


@dataclass
class _Queue:
    lock: asyncio.Lock = field(default_factory=asyncio.Lock)
    open_batch: _Batch = field(default_factory=_Batch)


class WriteBatcher:
    """A caller writes the batch. If it fails or is cancelled, the next caller in that batch writes it again."""

    def __init__(self, write_blobs: Callable[[str, Mapping[bytes, bytes]], Awaitable[None]]) -> None:
        self._write_blobs = write_blobs
        self._queues = WeakValueDictionary[str, _Queue]()  # By bucket, while it has callers.

    async def write_blobs(self, bucket: str, blobs: Mapping[bytes, bytes]) -> None:
        if sum(map(len, blobs.values())) > MAX_BATCHED_WRITE_BYTES:
            return await self._write_blobs(bucket, blobs)
        for digest, data in blobs.items():  # One caller's corrupt blob must not fail the others.
            check_digest(digest, sha256(data).digest())
        queue = self._queues.setdefault(bucket, _Queue())
        batch = queue.open_batch
        batch.blobs.update(blobs)
        async with queue.lock:
            if batch is queue.open_batch:
                queue.open_batch = _Batch()
            if not batch.is_durable:
                await self._write_blobs(bucket, batch.blobs)
                batch.is_durable = True
