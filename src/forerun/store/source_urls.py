"""Signs the workers' requests for the objects that a job names. Only stores hold credentials."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import TYPE_CHECKING, NamedTuple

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
from forerun.sink.manifests import list_manifest_digests
from forerun.sink.objects.names import get_root
from forerun.sink.records import JobRecord
from forerun.store import tables
from forerun.store.ordering.table import RecordReader

if TYPE_CHECKING:
    from forerun.s3.client import S3Client

MAX_CACHED_URL_COUNT = 1_000_000


class _NamedUrls(NamedTuple):
    appends_digest: bytes
    manifest_digests: list[bytes]
    urls: frozenset[str]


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
        self._urls = LruCache[bytes, _NamedUrls](MAX_CACHED_URL_COUNT, lambda each: len(each.urls))
        # Every slot's first request arrives at once, and each would otherwise repeat 100 ms of work.
        self._client_lock, self._urls_lock = asyncio.Lock(), asyncio.Lock()

    def register_handlers(self, server: RpcServer) -> None:
        server.register(SignSources, self._sign_sources, {Role.WORKER, *READERS})
        server.register(CheckSources, self._check_sources, SUBMITTERS)

    async def _sign_sources(self, request: SignSources) -> list[PresignedRequest]:
        if (assignment := tables.get_assignment(self._get_records(), request.job_key)) is None:
            raise ClusterUnavailableError("the store does not know the job")
        urls = await self._load_urls(job := assignment.job)
        for url, _, _ in request.objects:
            if not is_named(url, urls):  # This store may not have seen the latest append of an open job.
                raise (ClusterUnavailableError if job.is_open else InvalidInputError)(f"the job does not name {url!r}")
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
            error_type = ClusterUnavailableError if isinstance(error, ClusterUnavailableError) else InvalidInputError
            raise error_type(f"files: {reason}") from error

    async def _load_urls(self, job: JobRecord) -> frozenset[str]:
        """Read only the manifests that are new since the previous call."""
        key = job.manifest_digest + job.id.encode()
        if (known := self._urls.get(key)) and known.appends_digest == job.appends_digest:
            return known.urls
        async with self._urls_lock:
            if (known := self._urls.get(key)) and known.appends_digest == job.appends_digest:
                return known.urls
            digests = await list_manifest_digests(job, self._read_blobs)
            if not known or digests[: len(known.manifest_digests)] != known.manifest_digests:
                known = _NamedUrls(b"", [], frozenset())
            manifests = map(MANIFEST_FORMAT.decode, await self._read_blobs(digests[len(known.manifest_digests) :]))
            blobs = await self._read_blobs([each.source_urls_digest for each in manifests if each.source_urls_digest])
            typed_urls = (url for blob in blobs for url in SOURCE_URLS_FORMAT.decode(blob))
            urls = known.urls.union(f"{url}/" if url.count("/") == 2 else url for url in typed_urls)  # s3://BUCKET
            self._urls[key] = _NamedUrls(job.appends_digest, digests, urls)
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
