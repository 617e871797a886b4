"""The objects under a prefix as files with digests, for exports and backups."""

import asyncio
import hashlib
import io
import random
import re
import time
from collections import defaultdict
from collections.abc import Awaitable, Callable, Iterable, Sequence
from contextlib import suppress
from copy import copy
from functools import partial
from http import HTTPStatus
from pathlib import Path
from typing import BinaryIO, TypeVar

from forerun.blocking import CHUNK_BYTES, run_blocking, wait_for_completion
from forerun.concurrency import run_until_all
from forerun.errors import ForerunError
from forerun.s3.client import MAX_PART_COUNT, S3Client
from forerun.s3.errors import ObjectNotFoundError, PermanentS3Error, PreconditionFailedError, S3Error, TransientS3Error
from forerun.s3.locations import ObjectInfo, ObjectPart, S3Location
from forerun.s3.transfer import download_range

T = TypeVar("T")

OUTAGE_TIMEOUT_S = 300.0
UNREADABLE_TIMEOUT_S = 10.0  # An object that is found but not served for this long is written again.
PART_BYTES = 16 << 20
CONCURRENT_REQUESTS = 16

_MAX_RETRY_DELAY_S = 5.0
_MAX_DAMAGED_READS = 3  # The network may have caused the damage.
_MAX_DAMAGED_WRITES = 3
_CANCELLED_COPY_TIMEOUT_S = 10.0  # After the failure of another file, a copy has this long to finish its check.
_CONCURRENT_PARTS = 3  # Of one file.
_DIGEST_PATTERN = re.compile("[0-9a-f]{64}")
_ALIAS_PATTERN = re.compile(r"\\|(^|/)\.{0,2}/")  # Some servers store such a key as a normalized path.


class S3Prefix:
    """Paths are relative to the prefix. Only check_access fails at once; other methods outlast OUTAGE_TIMEOUT_S.

    A write returns once the object has been read back with its digest, which is also in its metadata. No request can
    replace a later write: it needs an absent key, or one ETag and a multipart upload that has not ended.
    """

    def __init__(self, location: S3Location) -> None:
        """Blocks. location is normalized like a path, unless the server lists other objects under its literal key."""
        self._client = S3Client(None)
        self.location = (literal := location.join("")).normalize()
        if self.location != literal:
            identify_first = self._client.identify_first_object
            self.location = (
                self.location if identify_first(literal) in (None, identify_first(self.location)) else literal
            )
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

    async def has_file(self, path: str, digest: bytes, size: int | None = None) -> bool:
        """Hash the object at path, and return whether it has digest. size saves requests."""
        await self._check_key(path)
        while await self._has_digest(path, digest, size, UNREADABLE_TIMEOUT_S):
            # They may expect this very object. One of them may also have been completed since the read.
            if not await self._abort_earlier_uploads(path, PermanentS3Error):
                return True
        return False

    async def has_content(self, info: ObjectInfo, digest: bytes, timeout_s: float | None = None) -> bool:
        """Hash an object once. Return False if it has changed since info, or is not served for timeout_s."""
        timeout_s = UNREADABLE_TIMEOUT_S if timeout_s is None else timeout_s
        try:
            return await self.read_file(info, None, timeout_s) == digest
        except (ObjectNotFoundError, PreconditionFailedError):
            return False
        except TransientS3Error:
            if timeout_s >= OUTAGE_TIMEOUT_S:
                raise
            return False

    async def read_file(self, info: ObjectInfo, file: BinaryIO | None = None, timeout_s: float | None = None) -> bytes:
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
            consume_chunk(memoryview(await _retry(partial(self._client.read_object, location, info.etag), timeout_s)))
        while max(offset, CHUNK_BYTES) < info.size:
            await _retry(read_remainder, timeout_s)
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
        """With if_absent, raise PreconditionFailedError if path was written with other content."""
        if path.endswith("/"):  # The marker of a directory is always empty.
            await _retry(partial(self._client.put_object, self.location.join(path), data))
        else:
            await self._write_file(path, io.BytesIO(data), hashlib.sha256(data).digest(), False, if_absent)

    async def upload_file(self, path: str, source: Path, digest: bytes, is_mutable: bool = False) -> None:
        """Write the content of source, unless it no longer has digest. is_mutable expects path to exist."""
        if is_mutable:
            await self._abort_earlier_uploads(path)
        with open(source, "rb") as file:
            await self._write_file(path, file, digest, is_mutable, False)

    async def copy_parts(self, path: str, parts: Sequence[ObjectPart], digest: bytes) -> bool:
        """Try to concatenate write-once objects inside the server, and return whether the copy has digest.

        A copy is unchecked when it appears. It therefore replaces nothing, and is deleted if it is found wrong.
        """
        location, fixed_parts = self.location.join(path), []
        if _ALIAS_PATTERN.search(location.key) or await self.find_file(path):
            return False
        try:
            for part in parts:
                source = await _retry(partial(self._client.head_object, part.location))
                if not source.is_write_once or source.size != part.size:  # Another program has replaced it.
                    return False
                fixed_parts.append(ObjectPart(part.location, part.size, source.etag))
        except PermanentS3Error:  # Another endpoint, no permission to read the source, or a lost object.
            return False

        def cancel_later() -> None:
            asyncio.get_running_loop().call_later(_CANCELLED_COPY_TIMEOUT_S, task.cancel)

        task = asyncio.create_task(self._copy_and_check(path, fixed_parts, digest))
        return await wait_for_completion(task, cancel_later)

    async def _copy_and_check(self, path: str, parts: Sequence[ObjectPart], digest: bytes) -> bool:
        """Never deletes an unchecked copy, because a concurrent writer may have hashed and counted it."""
        with suppress(S3Error):  # It may have succeeded nonetheless. An upload outlasts an outage.
            await self._client.copy_object(parts, self.location.join(path), digest.hex())
        await self._abort_earlier_uploads(path)
        if (info := await self.find_file(path)) is None:
            return False
        for _ in range(2):  # The network may have caused one mismatch.
            if await self.has_content(info, digest, OUTAGE_TIMEOUT_S):
                return True
        await self._delete_object(info)
        return False

    async def delete_files(self, paths: Iterable[str]) -> None:
        keys = [self.location.join(path).key for path in paths]
        await _retry(partial(self._client.delete_objects, self.location.bucket, keys))

    async def _write_file(self, path: str, file: BinaryIO, digest: bytes, replaces: bool, if_absent: bool) -> None:
        location, size = self.location.join(path), file.seek(0, io.SEEK_END)
        await self._check_key(path)
        if not replaces and (size <= PART_BYTES or if_absent):
            file.seek(0)
            data = file.read() if size <= CHUNK_BYTES else await run_blocking(file.read)
            hasher = hashlib.sha256(data) if size <= CHUNK_BYTES else await run_blocking(hashlib.sha256, data)
            _check_source(location, hasher.digest(), digest)
            try:
                await _retry(partial(self._client.put_object, location, data, True, digest.hex()))
                if await self._confirm_write(path, digest, size):
                    return
            except PreconditionFailedError:
                if await self.has_file(path, digest, size):
                    return
                if if_absent and not ((info := await self.find_file(path)) and info.sha256 == digest.hex()):
                    raise
            except PermanentS3Error as error:
                if if_absent or error.status != HTTPStatus.NOT_IMPLEMENTED:  # The server lacks conditional writes.
                    raise
        for _ in range(_MAX_DAMAGED_WRITES):
            with suppress(ObjectNotFoundError, PreconditionFailedError):  # A lost try, or another writer, was first.
                await self._upload_parts(path, file, size, digest)
            if await self._confirm_write(path, digest, size):
                return
        if (info := await self.find_file(path)) and info.sha256 == digest.hex():
            await self._delete_object(info)
        raise TransientS3Error(f"cannot write {location}: {_MAX_DAMAGED_WRITES} uploads were not read back intact")

    async def _upload_parts(self, path: str, file: BinaryIO, size: int, digest: bytes) -> None:
        location = self.location.join(path)
        hasher, part_bytes = hashlib.sha256(), max(PART_BYTES, -(-size // MAX_PART_COUNT))
        etags = [""] * max(-(-size // part_bytes), 1)
        indices, read_lock = iter(range(len(etags))), asyncio.Lock()

        def read_part() -> bytes:
            hasher.update(data := file.read(part_bytes))
            return data

        async def send_parts() -> None:
            for index in indices:
                async with read_lock:  # It is fair, so parts are read in the order of their indices.
                    data = await run_blocking(read_part)
                etags[index] = await _retry(partial(self._client.upload_part, location, upload_id, index, data))

        file.seek(0)
        upload_id = await _retry(partial(self._client.start_upload, location, digest.hex()))
        try:
            await run_until_all(*(send_parts() for _ in range(_CONCURRENT_PARTS)))
            _check_source(location, hasher.digest(), digest)
            complete = partial(self._client.complete_upload, location, upload_id, etags)
            try:  # After a kill, no request ends the upload, so only this condition fences a late completion.
                await _retry(partial(complete, info.etag if (info := await self.find_file(path)) else ""))
            except PermanentS3Error as error:
                if error.status != HTTPStatus.NOT_IMPLEMENTED:
                    raise
                await _retry(complete)
        except BaseException:
            await self._client.abort_upload(location, upload_id)
            raise

    async def _confirm_write(self, path: str, digest: bytes, size: int) -> bool:
        await self._abort_earlier_uploads(path)
        await self._check_key(path, is_written=True)
        return await self._has_digest(path, digest, size, OUTAGE_TIMEOUT_S)

    async def _has_digest(self, path: str, digest: bytes, size: int | None, timeout_s: float) -> bool:
        if size is not None and size <= CHUNK_BYTES:  # One request, as for most files.
            try:
                return (
                    hashlib.sha256(await self._client.read_object(self.location.join(path), None, size)).digest()
                    == digest
                )
            except (ObjectNotFoundError, PreconditionFailedError):
                return False
            except TransientS3Error:
                pass
        info = await self.find_file(path)
        return info is not None and size in (None, info.size) and await self.has_content(info, digest, timeout_s)

    async def _check_key(self, path: str, is_written: bool = False) -> None:
        """Refuse a path whose object the server lists under another key. With is_written, delete that object."""
        location = self.location.join(path)

        async def is_listed() -> bool:
            return any(
                [location.key == each.key async for page in self._client.list_objects(location) for each in page]
            )

        if _ALIAS_PATTERN.search(location.key) and (info := await self.find_file(path)) and not await _retry(is_listed):
            if is_written:
                await self._delete_object(info)
            raise PermanentS3Error(f"cannot write {str(location)!r}: the server stores this key under another name")

    async def _delete_object(self, info: ObjectInfo) -> None:
        """Needs a permission of its own. The caller then replaces the object, or fails."""
        with suppress(S3Error):
            await self._client.delete_object(S3Location(self.location.bucket, info.key), info.etag)

    async def _abort_earlier_uploads(self, path: str, ignored_type: type[S3Error] = S3Error) -> bool:
        """Return whether path had any."""
        location = self.location.join(path)
        for upload_id in (upload_ids := self._earlier_uploads.pop(location.key, ())):
            await _retry(partial(self._client.abort_upload, location, upload_id, ignored_type))
        return bool(upload_ids)


def _check_source(location: S3Location, digest: bytes, expected_digest: bytes) -> None:
    if digest != expected_digest:
        raise ForerunError(f"cannot write {location}: its temporary copy was damaged")


async def _retry(operation: Callable[[], Awaitable[T]], timeout_s: float | None = None) -> T:
    first_failed_at, timeout_s = None, OUTAGE_TIMEOUT_S if timeout_s is None else timeout_s
    while True:
        try:
            return await operation()
        except TransientS3Error:
            first_failed_at = first_failed_at or time.monotonic()
            if (outage_s := time.monotonic() - first_failed_at) >= timeout_s:
                raise
        await asyncio.sleep(min(0.1 + outage_s, _MAX_RETRY_DELAY_S) * random.random())
