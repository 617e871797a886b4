"""Writes a lost or damaged object again under its name, so that every job that refers to it is repaired."""

import base64
import hashlib
from collections.abc import Collection, Iterable, Mapping
from contextlib import suppress
from pathlib import Path

from forerun.blobs.protocol import MAX_BATCH_BLOBS
from forerun.blocking import run_blocking
from forerun.concurrency import run_for_each, split_batches
from forerun.errors import BlobUnavailableError, InvalidInputError
from forerun.s3.locations import PresignedRequest
from forerun.s3.transfer import read_file_range
from forerun.sink.objects.names import list_chunk_ranges, parse_name
from forerun.sink.objects.protocol import BucketUnavailableError, ListJobObjects, SignRepair
from forerun.sink.objects.reader import ObjectReader
from forerun.sink.objects.submission import SignedWrites, write_object
from forerun.sink.pool import StorePool
from forerun.sink.signer import RequestSigner

_CONCURRENT_OBJECTS = 16


class ObjectRepairer:
    def __init__(self, pool: StorePool, reader: ObjectReader, outage_timeout_s: float) -> None:
        self._pool = pool
        self._reader = reader
        self._outage_timeout_s = outage_timeout_s

    async def list_names(self, job_key: int, digests: Iterable[bytes]) -> list[str]:
        """Return the objects with digests that the job refers to. A digest can have several."""
        names: list[str] = []
        for batch in split_batches(digests, MAX_BATCH_BLOBS):
            names += await self._pool.call_any(ListJobObjects(job_key, batch), list[str])
        return names

    async def select_damaged(self, names: Collection[str]) -> set[str]:
        """Hash the objects. One that the bucket fails to serve counts as damaged."""
        damaged = set(names)

        async def check_object(name: str) -> None:
            with suppress(BlobUnavailableError, BucketUnavailableError):
                if await self._reader.hash_object(name) == parse_name(name).digest:
                    damaged.remove(name)

        await run_for_each(check_object, names, _CONCURRENT_OBJECTS)
        return damaged

    async def repair_objects(self, paths: Mapping[str, Path]) -> None:
        """paths has the content of each name. Content-MD5 keeps a late, damaged write from replacing the object."""

        async def repair_object(name: str) -> None:
            request = SignRepair(name, await run_blocking(hash_chunks, name, paths[name]))

            async def sign_repair(signer: RequestSigner) -> SignedWrites:
                return name, await signer.sign_requests(request, list[PresignedRequest])

            await write_object(self._pool, self._reader, sign_repair, paths[name], self._outage_timeout_s)

        await run_for_each(repair_object, paths, _CONCURRENT_OBJECTS)


def hash_chunks(name: str, path: Path) -> list[str]:
    """Return the Content-MD5 of each chunk, from the same read that checks the digest."""
    (_, digest, size), hasher, chunk_md5s = parse_name(name), hashlib.sha256(), []
    for offset, chunk_size in list_chunk_ranges(size):
        md5 = hashlib.md5(usedforsecurity=False)
        for data in read_file_range(path, offset, chunk_size):
            hasher.update(data)
            md5.update(data)
        chunk_md5s.append(base64.b64encode(md5.digest()).decode())
    if hasher.digest() != digest:
        raise InvalidInputError(f"{path} does not match its digest {digest.hex()}")
    return chunk_md5s
