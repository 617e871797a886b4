"""A store's access to the bucket. No other node has credentials."""

import asyncio
import logging
import math
import time
from collections.abc import AsyncIterator, Iterable, Iterator, Sequence
from contextlib import asynccontextmanager, closing, contextmanager, suppress
from typing import TYPE_CHECKING

from forerun.concurrency import run_for_each
from forerun.config import ClusterConfig
from forerun.s3.errors import ObjectNotFoundError, S3Error, TransientS3Error
from forerun.s3.locations import ObjectPart, PresignedRequest, S3Location
from forerun.sink.objects.names import RECEIPT_NAME, get_root, list_chunks, parse_name, try_parse_name
from forerun.sink.objects.protocol import BucketUnavailableError

if TYPE_CHECKING:
    from forerun.s3.client import S3Client

logger = logging.getLogger(__name__)

_MIN_LIFETIME_S = 3600
_MAX_LIFETIME_S = 7 * 24 * 3600  # A limit of S3.
_MIN_BYTES_PER_S = 1 << 20
_CONCURRENT_COPIES = 4
_PROBLEM_LIFETIME_S = 10.0
_START_TIMEOUT_S = 3.0


def compute_lifetime_s(size: int) -> int:
    """Return how long the signed requests of an object are valid. Safety does not depend on it."""
    return min(_MIN_LIFETIME_S + size // _MIN_BYTES_PER_S, _MAX_LIFETIME_S)


@asynccontextmanager
async def open_bucket(config: ClusterConfig) -> AsyncIterator["Bucket | None"]:
    """Raises PermanentS3Error for wrong credentials or a wrong bucket. A store must start while the bucket is down."""
    if not config.bucket:
        yield None
        return
    from forerun.s3.client import open_client

    with closing(await open_client()) as client:
        with suppress(TransientS3Error, TimeoutError):
            await asyncio.wait_for(client.check_bucket(get_root(config)), _START_TIMEOUT_S)
        yield Bucket(client, get_root(config))


class Bucket:
    """Methods raise BucketUnavailableError, also for what only an operator can repair."""

    def __init__(self, client: "S3Client", root: S3Location) -> None:
        self._client = client
        self._root = root
        self._problem = ""
        self._failed_at = -math.inf

    def record_failure(self, problem: str) -> None:
        if time.monotonic() - self._failed_at >= _PROBLEM_LIFETIME_S:
            logger.warning("the bucket fails: %s", problem)
        self._problem, self._failed_at = problem, time.monotonic()

    def describe_problem(self) -> str:
        """Return the latest failure of an upload or a listing, unless it is old, or else an overdue request."""
        if time.monotonic() - self._failed_at < _PROBLEM_LIFETIME_S:
            return self._problem
        return self._client.describe_overdue_request(_PROBLEM_LIFETIME_S)

    async def sign_reads(self, name: str) -> list[PresignedRequest]:
        lifetime_s = compute_lifetime_s(parse_name(name).size)
        with _convert_errors():
            return [await self._client.presign_get(each.location, expires_s=lifetime_s) for each in self._locate(name)]

    async def sign_writes(self, name: str) -> list[PresignedRequest]:
        lifetime_s = compute_lifetime_s(parse_name(name).size)
        with _convert_errors():
            return [await self._client.presign_put(each.location, lifetime_s) for each in self._locate(name)]

    async def sign_repair(self, name: str, chunk_md5s: Sequence[str]) -> list[PresignedRequest]:
        lifetime_s, chunks = compute_lifetime_s(parse_name(name).size), zip(self._locate(name), chunk_md5s, strict=True)
        with _convert_errors():
            return [await self._client.presign_put(each.location, lifetime_s, md5) for each, md5 in chunks]

    async def has_object(self, name: str) -> bool:
        with _convert_errors():
            try:
                for chunk in self._locate(name):
                    if (await self._client.head_object(chunk.location)).size != chunk.size:
                        return False
            except ObjectNotFoundError:
                return False
        return True

    async def copy_object(self, source_name: str, name: str) -> bool:
        """Return False if the source is gone."""

        async def copy_chunk(chunks: tuple[ObjectPart, ObjectPart]) -> None:
            await self._client.copy_object_once(chunks[0].location, chunks[1].location)

        try:
            with _convert_errors():
                pairs = zip(self._locate(source_name), self._locate(name), strict=True)
                await run_for_each(copy_chunk, pairs, _CONCURRENT_COPIES)
        except BucketUnavailableError:  # Servers differ in their error for a missing source.
            if await self.has_object(source_name):
                raise
            return False
        return True

    def get_prefix(self, owner: str) -> S3Location:
        return self._root.join(f"{owner}/")

    async def write_receipt(self, owner: str) -> None:
        """Tell every history, including one that lacks the job, that the upload has become a job."""
        with _convert_errors():
            await self._client.put_object(self._locate_receipt(owner), b"")

    async def has_receipt(self, owner: str) -> bool:
        with _convert_errors(), suppress(ObjectNotFoundError):
            return bool(await self._client.head_object(self._locate_receipt(owner)))
        return False

    async def delete_receipt(self, owner: str) -> None:
        with _convert_errors():
            await self._client.delete_objects(self._root.bucket, [self._locate_receipt(owner).key])

    async def list_owners(self) -> list[str]:
        try:
            prefixes = await self._client.list_prefixes(self._root)
        except S3Error as error:
            self.record_failure(str(error))
            raise BucketUnavailableError(str(error)) from None
        return [prefix.removeprefix(self._root.key).rstrip("/") for prefix in prefixes]

    async def list_chunks(self, owner: str) -> AsyncIterator[tuple[str, str]]:
        """Yield the object's name and the index of each chunk. Other keys are not forerun's."""
        with _convert_errors():
            async for page in self._client.list_objects(self.get_prefix(owner)):
                for each in page:
                    name, _, index = each.key.removeprefix(self._root.key).rpartition(".")
                    if index.isdecimal() and try_parse_name(name):
                        yield name, index

    async def delete_chunks(self, chunks: Iterable[tuple[str, str]]) -> None:
        with _convert_errors():
            keys = [f"{self._root.key}{name}.{index}" for name, index in chunks]
            await self._client.delete_objects(self._root.bucket, keys)

    def _locate_receipt(self, owner: str) -> S3Location:
        return self.get_prefix(owner).join(RECEIPT_NAME)

    def _locate(self, name: str) -> list[ObjectPart]:
        return list_chunks(self._root, name)


@contextmanager
def _convert_errors() -> Iterator[None]:
    try:
        yield
    except S3Error as error:
        raise BucketUnavailableError(str(error)) from None
