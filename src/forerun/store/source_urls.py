"""Signs the workers' requests for the objects that a job names. Only stores hold credentials."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import TYPE_CHECKING

from forerun.config import ClusterConfig
from forerun.errors import ClusterUnavailableError, InvalidInputError
from forerun.job.format.manifest import MANIFEST_FORMAT, SOURCE_URLS_FORMAT
from forerun.job.format.paths import find_path_violation
from forerun.lru import LruCache
from forerun.messages.sources import CheckSources, SignSources
from forerun.net.access import READERS, SUBMITTERS
from forerun.net.rpc import RpcServer
from forerun.net.tls import Role
from forerun.s3.errors import S3Error
from forerun.s3.locations import PresignedRequest, parse_location
from forerun.sink.objects.names import get_root
from forerun.store import tables
from forerun.store.ordering.table import RecordReader

if TYPE_CHECKING:
    from forerun.s3.client import S3Client

MAX_CACHED_URL_COUNT = 1_000_000


class SourceSigner:
    def __init__(
        self,
        store_name: str,
        config: ClusterConfig,
        get_records: Callable[[], RecordReader],
        read_blobs: Callable[[list[bytes]], Awaitable[list[bytes]]],
    ) -> None:
        self._store_name = store_name
        self._own_prefix = config.bucket and str(get_root(config))
        self._get_records = get_records
        self._read_blobs = read_blobs
        self._client: S3Client | None = None
        self._urls = LruCache[bytes, frozenset[str]](MAX_CACHED_URL_COUNT, len)  # By the digest of a job's manifest.
        # Every slot's first request arrives at once, and each would otherwise repeat 100 ms of work.
        self._client_lock, self._urls_lock = asyncio.Lock(), asyncio.Lock()

    def register_handlers(self, server: RpcServer) -> None:
        server.register(SignSources, self._sign_sources, {Role.WORKER, *READERS})
        server.register(CheckSources, self._check_sources, SUBMITTERS)

    async def _sign_sources(self, request: SignSources) -> list[PresignedRequest]:
        urls = await self._load_urls(request.job_key)
        for url, _, _ in request.objects:
            if not is_named(url, urls):
                raise InvalidInputError(f"the job does not name {url!r}")
            if self._own_prefix and url.startswith(self._own_prefix):
                raise InvalidInputError(f"{url!r} is one of the cluster's own blobs, and cannot be an input")
        try:
            client = await self._open_client()
            return [  # SeaweedFS compares If-Match with the latest version.
                await client.presign_get(parse_location(url), version_id, None if version_id else etag)
                for url, etag, version_id in request.objects
            ]
        except S3Error as error:  # Another store may have the credentials.
            raise ClusterUnavailableError(str(error)) from error

    async def _check_sources(self, request: CheckSources) -> None:
        try:
            client = await self._open_client()
            for location in map(parse_location, request.urls):
                await (client.check_bucket(location) if location.is_prefix else client.head_object(location))
        except S3Error as error:
            reason = (
                f"store {self._store_name!r} signs the workers' requests with its own AWS configuration, and {error}"
            )
            raise InvalidInputError(f"files: {reason}") from error

    async def _load_urls(self, job_key: int) -> frozenset[str]:
        if (assignment := tables.get_assignment(self._get_records(), job_key)) is None:
            raise ClusterUnavailableError("the store does not know the job")
        if (urls := self._urls.get(digest := assignment.job.manifest_digest)) is not None:
            return urls
        async with self._urls_lock:
            if (urls := self._urls.get(digest)) is None:
                urls_digest = MANIFEST_FORMAT.decode((await self._read_blobs([digest]))[0]).source_urls_digest
                blobs = await self._read_blobs([urls_digest]) if urls_digest else []
                urls = self._urls[digest] = frozenset(url for blob in blobs for url in SOURCE_URLS_FORMAT.decode(blob))
        return urls

    async def _open_client(self) -> "S3Client":
        from forerun.s3.client import open_client  # A store that never signs does not import botocore.

        async with self._client_lock:
            self._client = self._client or await open_client()
        return self._client


def is_named(url: str, urls: frozenset[str]) -> bool:
    """Return whether urls has url, or a prefix of it. A server might resolve a ".." after the prefix."""
    ends = (index + 1 for index, character in enumerate(url) if character == "/")
    return (url in urls and not url.endswith("/")) or any(
        url[:end] in urls and not find_path_violation(url[end:]) for end in ends
    )
