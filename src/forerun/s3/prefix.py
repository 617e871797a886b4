"""The objects under a prefix as files with digests, for exports and backups."""

import asyncio
import hashlib
import random
import re
import time
from collections import defaultdict
from collections.abc import Awaitable, Callable, Iterable, Sequence
from contextlib import suppress
from copy import copy
from functools import partial
from pathlib import Path
from typing import BinaryIO, TypeVar

from forerun.blocking import CHUNK_BYTES, run_blocking
from forerun.concurrency import run_until_all
from forerun.errors import ForerunError
from forerun.s3.client import MAX_PART_COUNT, S3Client
from forerun.s3.errors import ObjectNotFoundError, PermanentS3Error, PreconditionFailedError, TransientS3Error
from forerun.s3.locations import ObjectInfo, ObjectPart, S3Location
from forerun.s3.transfer import download_range

T = TypeVar("T")

OUTAGE_TIMEOUT_S = 300.0
PART_BYTES = 16 << 20
CONCURRENT_REQUESTS = 16

_MAX_RETRY_DELAY_S = 5.0
_MAX_DAMAGED_READS = 3  # The network may have caused the damage.
_CONCURRENT_PARTS = 3  # Of one file.
_DIGEST_PATTERN = re.compile("[0-9a-f]{64}")


class S3Prefix:
    """Paths are relative to the prefix. Only check_access fails at once; other methods outlast OUTAGE_TIMEOUT_S.

    An object appears only when it is complete and the server has checked the MD5 of what it received. Its SHA-256 is
    in its metadata, which a write by another program drops.
    """

    def __init__(self, location: S3Location) -> None:
        """Blocks while it resolves the credentials."""
        self.location = location.join("")
        self._client = S3Client(None)
        self._earlier_uploads: defaultdict[str, list[str]] = defaultdict(list)  # Ids by key.

    def __str__(self) -> str:
        return str(self.location)

    def join(self, directory: str) -> "S3Prefix":
        child = copy(self)
        child.location = self.location.join(f"{directory}/")
        return child

    async def check_access(self) -> bool:
        """Return whether the prefix has any object."""
        async for page in self._client.list_objects(self.location, page_size=1):
            if page:
                return True
        return False

    async def find_earlier_uploads(self) -> None:
        """Have each of the unfinished uploads that a killed writer has left aborted, once its object is written."""
        with suppress(PermanentS3Error):  # It needs a permission of its own.
            for key, upload_id in await _retry(partial(self._client.list_uploads, self.location)):
                self._earlier_uploads[key].append(upload_id)

    async def list_files(self) -> dict[str, ObjectInfo]:
        async def list_once() -> dict[str, ObjectInfo]:
            pages = self._client.list_objects(self.location)
            return {info.key[len(self.location.key) :]: info async for page in pages for info in page}

        return await _retry(list_once)

    async def find_file(self, path: str) -> ObjectInfo | None:
        try:
            return await _retry(partial(self._client.head_object, self.location.join(path)))
        except ObjectNotFoundError:
            return None

    async def has_file(self, path: str, digest: bytes) -> bool:
        """Return whether path was written with digest. Reads no content."""
        if is_present := (info := await self.find_file(path)) is not None and info.sha256 == digest.hex():
            await self._abort_earlier_uploads(path)
        return is_present

    async def read_file(self, info: ObjectInfo, file: BinaryIO | None = None) -> bytes:
        """Return the SHA-256 of an object, and write its content to file."""
        location, hasher, offset = S3Location(self.location.bucket, info.key), hashlib.sha256(), 0

        def consume_chunk(chunk: memoryview) -> None:
            nonlocal offset
            hasher.update(chunk)
            offset += len(chunk)
            if file:
                file.write(chunk)

        async def read_remainder() -> None:
            request = await self._client.presign_get(location, etag=info.etag)
            start_offset = offset
            try:
                await download_range(request, offset, info.size - offset, consume_chunk)
            except TransientS3Error:
                if offset == start_offset:
                    raise

        if 0 < info.size <= CHUNK_BYTES:
            consume_chunk(memoryview(await _retry(partial(self._client.read_object, location, info.etag))))
        while max(offset, CHUNK_BYTES) < info.size:
            await _retry(read_remainder)
        return hasher.digest()

    async def read_checked_file(self, info: ObjectInfo, digest: bytes, file: BinaryIO | None = None) -> bool:
        """Like read_file, and return whether the object has digest."""
        for _ in range(_MAX_DAMAGED_READS):
            if await self.read_file(info, file) == digest:
                return True
            if file:
                file.seek(0)
        return False

    async def download_file(self, path: str, file: BinaryIO) -> bool:
        """Return False if path does not exist. A read that lacks the digest in the object's metadata is repeated."""
        if (info := await self.find_file(path)) is None:
            return False
        if _DIGEST_PATTERN.fullmatch(info.sha256):
            await self.read_checked_file(info, bytes.fromhex(info.sha256), file)
        else:
            await self.read_file(info, file)
        return True

    async def write_bytes(self, path: str, data: bytes, if_absent: bool = False) -> None:
        """With if_absent, raise PreconditionFailedError if path has other content."""
        digest = hashlib.sha256(data).digest()
        try:
            await _retry(partial(self._client.put_object, self.location.join(path), data, if_absent, digest.hex()))
        except PreconditionFailedError:
            if not await self.has_file(path, digest):
                raise

    async def upload_file(self, path: str, source: Path, digest: bytes, is_mutable: bool = False) -> None:
        """Write the content of source, unless it no longer has digest.

        With is_mutable, other writes of path have other content. It is then always a multipart upload, whose late
        requests have no effect once it is completed or aborted.
        """
        size, hasher = source.stat().st_size, hashlib.sha256()
        location, part_bytes = self.location.join(path), max(PART_BYTES, -(-size // MAX_PART_COUNT))
        etags = [""] * max(-(-size // part_bytes), 1)
        indices, read_lock = iter(range(len(etags))), asyncio.Lock()

        def read_part(file: BinaryIO) -> bytes:
            hasher.update(data := file.read(part_bytes))
            return data

        def check_digest() -> None:
            if hasher.digest() != digest:
                raise ForerunError(f"cannot write {location}: its temporary copy {str(source)!r} was damaged")

        async def send_parts(file: BinaryIO, upload_id: str) -> None:
            for index in indices:
                async with read_lock:  # It is fair, so parts are read in the order of their indices.
                    data = await run_blocking(read_part, file)
                etags[index] = await _retry(partial(self._client.upload_part, location, upload_id, index, data))

        async def upload_parts(file: BinaryIO) -> None:
            upload_id = await _retry(partial(self._client.start_upload, location, digest.hex()))
            try:
                await run_until_all(*(send_parts(file, upload_id) for _ in range(_CONCURRENT_PARTS)))
                check_digest()
                await _retry(partial(self._client.complete_upload, location, upload_id, etags))
            except BaseException:
                await self._client.abort_upload(location, upload_id)
                raise

        if is_mutable:
            await self._abort_earlier_uploads(path)
        with open(source, "rb") as file:
            if is_mutable or size > part_bytes:
                await self._write_object(path, digest, upload_parts(file))
            else:
                data = read_part(file) if size <= CHUNK_BYTES else await run_blocking(read_part, file)
                check_digest()
                await _retry(partial(self._client.put_object, location, data, False, digest.hex()))

    async def copy_parts(self, path: str, parts: Sequence[ObjectPart], digest: bytes) -> None:
        """Concatenate write-once objects, which were found to have digest, inside the server.

        Raises PreconditionFailedError if one has been replaced.
        """
        fixed_parts = []
        for part in parts:
            info = await _retry(partial(self._client.head_object, part.location))
            if not info.is_write_once or info.size != part.size:
                raise PreconditionFailedError(f"another program has replaced {part.location}")
            fixed_parts.append(ObjectPart(part.location, part.size, info.etag))
        copy_once = partial(self._client.copy_object, fixed_parts, self.location.join(path), digest.hex())
        await self._write_object(path, digest, _retry(copy_once))

    async def delete_files(self, paths: Iterable[str]) -> None:
        keys = [self.location.join(path).key for path in paths]
        await _retry(partial(self._client.delete_objects, self.location.bucket, keys))

    async def _write_object(self, path: str, digest: bytes, write: Awaitable[None]) -> None:
        try:
            await write
        except ObjectNotFoundError:  # An upload ends when a lost try, or another writer, completes its object.
            if not await self.has_file(path, digest):
                raise
        await self._abort_earlier_uploads(path)

    async def _abort_earlier_uploads(self, path: str) -> None:
        location = self.location.join(path)
        for upload_id in self._earlier_uploads.pop(location.key, ()):
            await self._client.abort_upload(location, upload_id)


async def _retry(operation: Callable[[], Awaitable[T]]) -> T:
    first_failed_at = None
    while True:
        try:
            return await operation()
        except TransientS3Error:
            first_failed_at = first_failed_at or time.monotonic()
            if (outage_s := time.monotonic() - first_failed_at) >= OUTAGE_TIMEOUT_S:
                raise
        await asyncio.sleep(min(0.1 + outage_s, _MAX_RETRY_DELAY_S) * random.random())
