"""Directs the workers that upload an object and read it back. Stores read only if no worker can."""

import itertools
import logging
import random
from collections.abc import AsyncGenerator, Awaitable, Callable, Sequence
from contextlib import aclosing, suppress
from typing import Any

from forerun.blobs.client import BlobClient
from forerun.blobs.protocol import VerifyBlob
from forerun.errors import ForerunError
from forerun.s3.errors import ObjectNotFoundError, S3Error
from forerun.sink.objects.names import ObjectOrigin, create_name, parse_name
from forerun.sink.objects.protocol import BucketUnavailableError, Domain, HashChunks, UploadChunks
from forerun.store.objects.bucket import Bucket, compute_lifetime_s

logger = logging.getLogger(__name__)

_MAX_SPARE_READERS = 16
_MAX_READS = 2  # One mismatch may come from the reader or its connection.


class _NoReaderError(Exception):
    """Every store is in the uploader's failure domain, and no worker outside it has answered."""


class ObjectWriter:
    def __init__(
        self, bucket: Bucket, worker_client: BlobClient, store_client: BlobClient, list_stores: Callable[[], list[str]]
    ) -> None:
        """list_stores returns the addresses of all stores, in the order in which to ask them."""
        self.written_bytes = 0
        self.damaged_count = 0
        self._bucket = bucket
        self._client = worker_client
        self._store_client = store_client
        self._list_stores = list_stores
        self._spare_readers: dict[str, None] = {}  # The addresses of the workers that answered last.

    async def write_object(
        self,
        origin: ObjectOrigin,
        digest: bytes,
        size: int,
        sources: Sequence[str],
        find_copies: Callable[[], Awaitable[list[str]]],
    ) -> str | None:
        """Return the name of a new, intact object, or None if neither sources nor find_copies supply the blob.

        Raises BucketUnavailableError if the bucket may be at fault.
        """
        problem = ""
        addresses = self._client.rank_sources(random.sample(sources, len(sources)))
        for address in addresses:
            try:
                if name := await self._upload_object(create_name(origin, digest, size), address, addresses):
                    return self._record_success(name)
            except _NoReaderError:  # A recomputation gives the blob holders in two domains.
                logger.warning("no node outside the failure domain of worker %s can read back its upload", address)
            except BucketUnavailableError as error:
                if problem:  # Two workers have failed.
                    break
                problem = str(error)
        try:
            for source_name in await find_copies() if not problem else ():
                if await self._bucket.copy_object(source_name, name := create_name(origin, digest, size)):
                    if await self.check_object(name, addresses):
                        return self._record_success(name)
                    if await self.check_object(source_name, addresses):
                        raise BucketUnavailableError("a copy inside the bucket was read back with other bytes")
        except BucketUnavailableError as error:
            problem = str(error)
        if problem:
            self._bucket.record_failure(problem)
            raise BucketUnavailableError(problem)
        return None

    async def check_object(
        self, name: str, readers: Sequence[str] = (), uploader: tuple[str, Domain] | None = None
    ) -> bool:
        """Return whether a node outside the uploader's failure domain has read name with its digest.

        uploader is that worker's address and domain.
        """
        (_, digest, size), (uploader_address, domain) = parse_name(name), uploader or ("", None)
        request = HashChunks(size, await self._bucket.sign_reads(name), domain)
        spare_readers = random.sample(list(self._spare_readers), len(self._spare_readers))
        workers = [each for each in dict.fromkeys([*readers, *spare_readers]) if each != uploader_address]
        mismatch_count = 0
        async with aclosing(self._read_digests(request, workers)) as digests:
            async for each in digests:
                mismatch_count += each != digest
                if each == digest or mismatch_count == _MAX_READS:
                    return each == digest
        if mismatch_count:
            return False
        raise _NoReaderError

    async def _read_digests(self, request: HashChunks, workers: list[str]) -> AsyncGenerator[bytes, None]:
        """Yield what workers and then stores read, which is b"" if the object is missing."""
        error_count, problem = 0, ""
        for address in self._client.rank_sources(workers):
            try:
                if digest := await self._call_worker(address, request, bytes | None):
                    yield digest
            except S3Error:
                if (error_count := error_count + 1) == _MAX_READS:
                    break
            except ForerunError:
                continue
        timeout_s = compute_lifetime_s(request.size)
        for address in self._store_client.rank_sources(self._list_stores()) * _MAX_READS:
            try:
                if digest := await self._store_client.call_server(address, request, bytes | None, timeout_s):
                    yield digest
            except ObjectNotFoundError:
                yield b""
            except S3Error as error:
                raise BucketUnavailableError(str(error)) from None
            except ForerunError as error:
                self._store_client.demote_source(address)
                problem = f"no node has read an object back: {error}"
        if problem or error_count:
            raise BucketUnavailableError(problem or "the workers cannot read an object back")

    async def _upload_object(self, name: str, address: str, holders: Sequence[str]) -> str | None:
        """Return None if the worker at address does not supply the blob."""
        _, digest, size = parse_name(name)
        request = UploadChunks(digest, size, await self._bucket.sign_writes(name))
        try:
            domain = await self._call_worker(address, request, Domain | None)
        except S3Error as error:
            raise BucketUnavailableError(f"{error} (from worker {address})") from None
        except ForerunError:
            return None
        if domain is None:
            return None
        if await self.check_object(name, holders, (address, domain)):
            return name
        self.damaged_count += 1
        logger.warning("%s was damaged on worker %s or in the bucket", request.requests[0].name, address)
        with suppress(ForerunError):  # A worker that finds its copy corrupt no longer supplies it.
            await self._client.call_server(address, VerifyBlob(digest))
        raise BucketUnavailableError(f"an upload was read back with other bytes (from worker {address})")

    async def _call_worker(self, address: str, request: UploadChunks | HashChunks, reply_type: Any) -> Any:
        try:
            reply = await self._client.call_server(address, request, reply_type, compute_lifetime_s(request.size))
        except ForerunError:
            self._spare_readers.pop(address, None)
            self._client.demote_source(address)
            raise
        self._spare_readers = dict.fromkeys([address, *itertools.islice(self._spare_readers, _MAX_SPARE_READERS - 1)])
        return reply

    def _record_success(self, name: str) -> str:
        self.written_bytes += parse_name(name).size
        return name
