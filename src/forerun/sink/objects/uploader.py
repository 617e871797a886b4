"""Has the large blobs of one ownership of a partition put into the bucket, and keeps their names for its entries."""

import asyncio
import re
import time
from collections.abc import Container, Iterable, Mapping, Sequence
from typing import Any

from msgspec import Struct

from forerun.concurrency import run_for_each
from forerun.errors import ClusterUnavailableError
from forerun.sink.objects.chunks import wait_before_retry
from forerun.sink.objects.names import MIN_OBJECT_BYTES, ObjectKind, ObjectOrigin, get_job_owner, try_parse_name
from forerun.sink.objects.protocol import BucketUnavailableError, CheckObject, StoreObject
from forerun.sink.pool import StoreLink, StorePool

BlobLocations = Mapping[bytes, tuple[int, Sequence[str]]]  # Digest -> size, and addresses of the workers that hold it.

_CONCURRENT_OBJECTS = 32
# Without the object's name and the worker, the errors of all partitions are equal, and `status` shows one.
_DETAIL_PATTERN = re.compile(r"job-[0-9]+/\S+| \(from worker \S+\)")


class ObjectUploader:
    """Its methods outlast outages."""

    def __init__(self, pool: StorePool, job_key: int, generation: int, partition: int, epoch: int) -> None:
        self._pool = pool
        self._owner = get_job_owner(job_key)
        self._fence = generation, partition, epoch
        # A cut is never shared with a result, so that freeing it needs no look at any other entry.
        self._names: dict[tuple[ObjectKind, bytes], str] = {}
        self._uploads: dict[tuple[ObjectKind, bytes], asyncio.Event] = {}  # Set when the upload has ended.
        self._request_limit = asyncio.Semaphore(_CONCURRENT_OBJECTS)
        self._errors: dict[object, str] = {}  # For each request that is being repeated.

    def get_error(self) -> str:
        """Return why a blob waits for the bucket, or an empty string."""
        return next(iter(self._errors.values()), "")

    async def store_objects(self, blobs: BlobLocations, retained_digests: Container[bytes]) -> dict[bytes, str]:
        """Return the name of an intact object for each of the large blobs that a worker or the bucket supplied."""
        names = {}

        async def store_object(digest: bytes) -> None:
            if name := await self._store_object("cut" if digest in retained_digests else "result", digest, blobs):
                names[digest] = name

        await run_for_each(store_object, _select_large_digests(blobs), _CONCURRENT_OBJECTS)
        return names

    async def take_large_blobs(
        self, blobs: Mapping[bytes, tuple[int, list[str]]], retained_digests: Container[bytes], is_check: bool
    ) -> dict[bytes, tuple[int, list[str]]]:
        """Put blobs into the bucket or, with is_check, look for them there. Return what is left for the stores.

        They may have a large blob from before the cluster had a bucket. They pull one only if the bucket has lost it.
        """
        taken = await (self._find_intact_digests(blobs) if is_check else self.store_objects(blobs, retained_digests))
        remainder = {digest: each for digest, each in blobs.items() if digest not in taken}
        return remainder if is_check else remainder | {digest: (0, []) for digest in _select_large_digests(remainder)}

    async def _find_intact_digests(self, blobs: BlobLocations) -> set[bytes]:
        """Return those of blobs for which a log names an intact object."""
        intact_digests = set()

        async def check_object(digest: bytes) -> None:
            if await self._call_store(CheckObject(digest), bool):
                intact_digests.add(digest)

        await run_for_each(check_object, _select_large_digests(blobs), _CONCURRENT_OBJECTS)
        return intact_digests

    def forget_cuts(self, digests: Iterable[bytes]) -> None:
        """Call this before an entry frees digests. Their objects may be deleted from then on."""
        for digest in digests:
            self._names.pop(("cut", digest), None)

    async def _store_object(self, kind: ObjectKind, digest: bytes, blobs: BlobLocations) -> str | None:
        while upload := self._uploads.get(key := (kind, digest)):
            await upload.wait()
        if name := self._names.get(key):
            if _has_digest(name, digest):
                return name
            del self._names[key]
        self._uploads[key] = asyncio.Event()
        try:
            size, sources = blobs[digest]
            request = StoreObject(ObjectOrigin(self._owner, kind, *self._fence), digest, size, list(sources))
            while name := await self._call_store(request, str | None):
                if _has_digest(name, digest):
                    self._names[key] = name
                    return self._names[key]
            return None
        finally:
            self._uploads.pop(key).set()

    async def _call_store(self, request: Struct, reply_type: Any) -> Any:
        async def call_store(link: StoreLink) -> Any:
            try:
                return await link.client.call(request, reply_type, None)
            except BucketUnavailableError as error:  # The pool would repeat the upload at once on every store.
                self._pool.demote_link(link)
                return error

        token, outage_started_at = object(), None
        try:
            while True:
                try:
                    async with self._request_limit:
                        reply = await self._pool.run_on_any(call_store, is_spread=True)
                    if not isinstance(reply, BucketUnavailableError):
                        return reply
                    self._errors[token] = _DETAIL_PATTERN.sub("", str(reply))
                except ClusterUnavailableError:
                    self._errors.pop(token, None)
                await wait_before_retry(outage_started_at := outage_started_at or time.monotonic())
        finally:
            self._errors.pop(token, None)


def _select_large_digests(blobs: BlobLocations) -> list[bytes]:
    return [digest for digest, (size, _) in blobs.items() if size >= MIN_OBJECT_BYTES]


def _has_digest(name: str, digest: bytes) -> bool:
    """A name that a memory error has changed would lose the blob."""
    return (parsed := try_parse_name(name)) is not None and parsed.digest == digest
