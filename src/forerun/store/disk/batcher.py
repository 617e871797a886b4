"""Concurrent small requests for one bucket share a thread and an index transaction, and writes also a flush."""

import asyncio
from collections.abc import Awaitable, Callable, Mapping
from dataclasses import dataclass, field
from hashlib import sha256
from typing import Generic, TypeVar
from weakref import WeakValueDictionary

from forerun.blobs.files import check_digest

Value = TypeVar("Value")
Result = TypeVar("Result")

MAX_BATCHED_WRITE_BYTES = 128 << 10


@dataclass
class _Batch(Generic[Value, Result]):
    items: dict[bytes, Value] = field(default_factory=dict)
    results: list[Result] = field(default_factory=list)  # Has one once the call has succeeded.


@dataclass
class _Queue(Generic[Value, Result]):
    lock: asyncio.Lock = field(default_factory=asyncio.Lock)
    open_batch: _Batch[Value, Result] = field(default_factory=_Batch)


class Batcher(Generic[Value, Result]):
    """A caller runs the batch. If it fails or is cancelled, the next caller in that batch runs it again."""

    def __init__(self, function: Callable[[str, Mapping[bytes, Value]], Awaitable[Result]]) -> None:
        self._function = function
        self._queues = WeakValueDictionary[str, _Queue[Value, Result]]()  # By bucket, while it has callers.

    async def run_in_batch(self, bucket: str, items: Mapping[bytes, Value]) -> Result:
        """Return the result of a call of function that includes items, and that began after this call."""
        queue = self._queues.setdefault(bucket, _Queue())
        batch = queue.open_batch
        batch.items.update(items)
        async with queue.lock:
            if batch is queue.open_batch:
                queue.open_batch = _Batch()
            if not batch.results:
                batch.results.append(await self._function(bucket, batch.items))
        return batch.results[0]


class WriteBatcher(Batcher[bytes, None]):
    async def write_blobs(self, bucket: str, blobs: Mapping[bytes, bytes]) -> None:
        if sum(map(len, blobs.values())) > MAX_BATCHED_WRITE_BYTES:
            return await self._function(bucket, blobs)
        for digest, data in blobs.items():  # One caller's corrupt blob must not fail the others.
            check_digest(digest, sha256(data).digest())
        await self.run_in_batch(bucket, blobs)
