"""Reads blobs that may be on the stores or in the bucket."""

import errno
from collections.abc import Awaitable, Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from hashlib import sha256
from pathlib import Path
from typing import Any, BinaryIO

from msgspec import Struct

from forerun.blobs.client import BlobClient
from forerun.blobs.files import DiskFullError, PartialFile, check_free_space, install_copies, run_disk_io
from forerun.blobs.protocol import MAX_BATCH_BLOBS
from forerun.blocking import read_chunks as read_file_chunks
from forerun.concurrency import call_concurrently, split_batches
from forerun.errors import BlobUnavailableError, ClusterUnavailableError
from forerun.net.rpc import InternalError
from forerun.s3.errors import ObjectNotFoundError, PreconditionFailedError, S3Error, TransientS3Error
from forerun.s3.locations import PresignedRequest
from forerun.s3.transfer import save_objects
from forerun.sink.objects.chunks import read_chunks
from forerun.sink.objects.names import list_chunk_ranges, parse_name
from forerun.sink.objects.protocol import BucketUnavailableError, FindObjects, SignReads
from forerun.sink.pool import STORE_RETRY_INTERVAL_S, retry_operation

ObjectSaver = Callable[[str], Awaitable[bool]]  # Takes a name, and returns whether the bytes had its digest.
StoreFetcher = Callable[[list[bytes]], Awaitable[None]]  # Its BlobUnavailableError lists the missing digests.

_CONCURRENT_OBJECTS = 16
_MAX_DAMAGED_READS = 3  # Of one object, which is then taken to be damaged at rest.


class ObjectReader:
    """Methods raise BucketUnavailableError once the bucket has failed for outage_timeout_s."""

    def __init__(
        self, client: BlobClient, list_stores: Callable[[], Sequence[str]], has_bucket: bool, outage_timeout_s: float
    ) -> None:
        """has_bucket only saves time. A configuration from before the cluster had a bucket reads from it too."""
        self._client = client
        self._list_stores = list_stores
        self._has_bucket = has_bucket
        self._outage_timeout_s = outage_timeout_s

    async def find_objects(self, digests: Iterable[bytes]) -> dict[bytes, str]:
        """Return the name of an object for each digest that has one. The others are on the stores, or lost."""
        names: dict[bytes, str] = {}
        for batch in split_batches(digests, MAX_BATCH_BLOBS):
            names |= (await self._call_any_store(FindObjects(batch), dict[bytes, str]))[1]
        return names

    async def read_object(self, name: str, consume: Callable[[memoryview], object], offset: int = 0) -> None:
        """Call consume, in a thread, with the unchecked bytes in order. Raises BlobUnavailableError if one is gone."""
        (_, digest, size), signer, refusal_count = parse_name(name), "", 0

        async def sign_reads() -> Sequence[PresignedRequest]:
            nonlocal signer
            signer, requests = await self._call_any_store(SignReads(name), list[PresignedRequest])
            return list(requests)

        def record_failure(error: S3Error) -> bool:
            nonlocal refusal_count
            if error.is_signature_refused or isinstance(error, TransientS3Error):  # Only its endpoint may be wrong.
                self._client.demote_source(signer)
            refusal_count += error.is_signature_refused
            return error.is_signature_refused and refusal_count < len(self._list_stores())

        with _translate_errors(digest):
            requests = await sign_reads()
            await read_chunks(requests, size, consume, self._outage_timeout_s, sign_reads, offset, record_failure)

    async def hash_object(self, name: str) -> bytes:
        hasher = sha256()
        await self.read_object(name, hasher.update)
        return hasher.digest()

    async def download_blobs(self, paths: Mapping[bytes, Sequence[Path]], fetch_from_stores: StoreFetcher) -> None:
        """Write each digest's blob to its paths. A path appears only when it is complete and checked."""

        async def save_object(name: str) -> bool:
            destinations = paths[parse_name(name).digest]
            async with PartialFile(destinations[0].parent) as file:
                if is_intact := await self._write_file_in_receiver(name, file.path):
                    await run_disk_io(install_copies, file.path, destinations)
                return is_intact

        await self.fetch_blobs(paths, save_object, fetch_from_stores)

    async def read_blobs(
        self, digests: list[bytes], blobs: dict[bytes, bytes], fetch_from_stores: StoreFetcher
    ) -> None:
        """Add the content of digests to blobs. What is read into memory is rarely an object, so the stores go first."""

        async def save_object(name: str) -> bool:
            digest, data = parse_name(name).digest, bytearray()
            await self.read_object(name, data.extend)
            if is_intact := (await run_disk_io(sha256, data)).digest() == digest:
                blobs[digest] = bytes(data)
            return is_intact

        await self.fetch_blobs(digests, save_object, fetch_from_stores, prefers_stores=True)

    async def write_file(self, name: str, path: Path, record_progress: Callable[[], None] = lambda: None) -> bool:
        """Create or complete the file at path, and return whether it has the object's digest."""
        (_, digest, size), hasher = parse_name(name), sha256()

        def open_file() -> tuple[BinaryIO, int]:
            offset = 0
            for data in read_file_chunks(path) if path.exists() else ():
                hasher.update(data)
                offset += len(data)
            check_free_space(path.parent, size - offset)
            return path.open("ab"), offset

        def write_data(data: memoryview) -> None:
            hasher.update(data)
            file.write(data)
            record_progress()

        try:
            file, offset = await run_disk_io(open_file)
            with file:
                await self.read_object(name, write_data, offset)
        except OSError as error:
            if error.errno in (errno.ENOSPC, errno.EDQUOT):
                raise DiskFullError(f"disk full: {error}") from error
            raise
        return hasher.digest() == digest

    async def fetch_blobs(
        self, digests: Iterable[bytes], save: ObjectSaver, fetch_from_stores: StoreFetcher, prefers_stores: bool = False
    ) -> None:
        """The BlobUnavailableError lists the digests that neither an object nor a store supplied."""
        missing, failures = dict.fromkeys(digests), dict[str, str]()
        for address in self._rank_stores() if self._has_bucket and not prefers_stores else ():
            if await self._fetch_objects(address, missing, save, failures):
                break
        try:
            if missing:
                await fetch_from_stores(list(missing))
            return
        except BlobUnavailableError as store_error:
            missing = dict.fromkeys(store_error.digests)
            message, slow_sources = str(store_error), store_error.slow_sources
            unreachable_sources = store_error.unreachable_sources
            if not missing:
                raise
        for address in self._rank_stores():  # Only one store knows each checkpoint.
            if address not in unreachable_sources and not await self._fetch_objects(address, missing, save, failures):
                unreachable_sources.append(address)
        if missing:
            causes = [cause for name, cause in failures.items() if parse_name(name).digest in missing]
            raise BlobUnavailableError("; ".join([message, *causes[:1]]), unreachable_sources, missing, slow_sources)

    async def _write_file_in_receiver(self, name: str, path: Path) -> bool:
        """Like write_file, which continues an interrupted try. It is faster, but reports no progress."""
        _, digest, size = parse_name(name)

        def create_file() -> None:
            check_free_space(path.parent, size)
            path.touch(exist_ok=False)

        await run_disk_io(create_file)
        chunk_sizes = [chunk_size for _, chunk_size in list_chunk_ranges(size)]
        _, requests = await self._call_any_store(SignReads(name), list[PresignedRequest])
        with suppress(S3Error):
            return await save_objects(list(zip(requests, chunk_sizes, strict=True)), path) == digest
        return await self.write_file(name, path)

    async def _fetch_objects(
        self, address: str, missing: dict[bytes, None], save: ObjectSaver, failures: dict[str, str]
    ) -> bool:
        """Remove from missing what the store at address finds, and return whether it answered. failures is by name."""

        async def fetch_object(name: str) -> None:
            failure = f"the object {name} in the bucket is damaged"
            try:
                for _ in range(_MAX_DAMAGED_READS):
                    if await save(name):
                        del missing[parse_name(name).digest]
                        return
            except BlobUnavailableError as error:
                failure = str(error)
            failures[name] = failure

        for batch in split_batches(missing, MAX_BATCH_BLOBS):
            while batch:
                digests = set(batch)
                request = FindObjects(batch, [name for name in failures if parse_name(name).digest in digests])
                try:
                    names: dict[bytes, str] = await self._client.call_server(address, request, dict[bytes, str])
                except (ClusterUnavailableError, InternalError):
                    self._client.demote_source(address)
                    return False
                await call_concurrently(fetch_object, names.values(), _CONCURRENT_OBJECTS)
                batch = [digest for digest in names if digest in missing]
        return True

    def _rank_stores(self) -> list[str]:
        return self._client.rank_sources(self._list_stores())

    async def _call_any_store(self, request: Struct, reply_type: Any) -> tuple[str, Any]:
        """Return the address of the store that has answered, and its reply."""

        async def call_each_store() -> tuple[str, Any]:
            errors = []
            for address in self._rank_stores():
                try:
                    return address, await self._client.call_server(address, request, reply_type)
                except (ClusterUnavailableError, InternalError) as error:
                    self._client.demote_source(address)
                    errors.append(str(error))
            raise BucketUnavailableError(f"no store gives access to the bucket ({'; '.join(errors)})")

        return await retry_operation(call_each_store, self._outage_timeout_s, STORE_RETRY_INTERVAL_S)


@contextmanager
def _translate_errors(digest: bytes) -> Iterator[None]:
    try:
        yield
    except (ObjectNotFoundError, PreconditionFailedError) as error:
        raise BlobUnavailableError(str(error), digests=[digest]) from None
    except S3Error as error:
        raise BucketUnavailableError(str(error)) from None
