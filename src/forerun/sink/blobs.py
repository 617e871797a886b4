"""Reads blobs from the stores and makes blobs durable on a majority of them."""

import asyncio
import math
from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path

from forerun.blobs.client import BlobClient
from forerun.blobs.files import DigestMismatchError
from forerun.errors import BlobUnavailableError, InvalidInputError
from forerun.net.tls import Credentials, Role
from forerun.sink.blob_protocol import BlobSet, PinBlobs, PublishBlobs
from forerun.sink.pool import StoreLink, StorePool, retry_write
from forerun.sink.records import JobRecord
from forerun.sink.tasks import run_until_all

# Up to this size, blobs travel inside the request to one store, which forwards them.
MAX_INLINE_BLOB_BYTES = 8 << 20
_UPLOAD_STREAM_COUNT = 4  # A stream idles while the store hashes and flushes a blob.
_STALL_TIMEOUT_S = 5.0
_MAX_PUBLICATION_BLOBS = 1024


class SinkBlobs:
    def __init__(self, credentials: Credentials, pool: StorePool, outage_timeout_s: float) -> None:
        self._pool = pool
        self._outage_timeout_s = outage_timeout_s
        self._blob_client = BlobClient(credentials, Role.STORE, _STALL_TIMEOUT_S)

    def close(self) -> None:
        self._blob_client.close()

    async def read_blobs(self, digests: Iterable[bytes]) -> dict[bytes, bytes]:
        """Return the checked content of each digest. The caller bounds their total size."""
        digests = list(digests)
        return await self._pool.run_on_any(lambda link: self._blob_client.read_blobs(digests, self._list_sources(link)))

    async def download_blob(self, digest: bytes, path: Path) -> None:
        await self._pool.run_on_any(
            lambda link: self._blob_client.download_blob(digest, self._list_sources(link), path)
        )

    async def stage_submission(
        self, job_id: str, manifest_digest: bytes, blobs: Mapping[bytes, bytes | Path]
    ) -> BlobSet:
        return await self._stage_blobs(job_id, blobs)

    async def stage_commit(
        self, job: JobRecord, blobs: Mapping[bytes, bytes], published: Mapping[bytes, Sequence[str]]
    ) -> BlobSet:
        staged = await self._stage_blobs(job.id, blobs)
        staged.published = {digest: list(addresses) for digest, addresses in published.items()}
        return staged

    async def publish_blobs(self, job: JobRecord, blobs: Mapping[bytes, tuple[int, Sequence[str]]]) -> list[bytes]:
        """Have a majority pull verified blobs, given as digest -> (size, worker addresses). Outlasts outages.

        Returns the digests that no source supplied.
        """
        items = list(blobs.items())
        if len(items) <= _MAX_PUBLICATION_BLOBS:
            request = PublishBlobs(job.id, BlobSet(published={digest: list(sources) for digest, (_, sources) in items}))
            try:
                await retry_write(math.inf, lambda: self._pool.call_any(request, dict[str, int]))
                return []
            except BlobUnavailableError:
                if len(items) == 1:
                    return list(blobs)
        halves = dict(items[: len(items) // 2]), dict(items[len(items) // 2 :])
        return [digest for half in halves for digest in await self.publish_blobs(job, half)]

    def _list_sources(self, first: StoreLink) -> list[str]:
        return [first.address, *(link.address for link in self._pool.rank_links() if link is not first)]

    async def _stage_blobs(self, job_id: str, blobs: Mapping[bytes, bytes | Path]) -> BlobSet:
        """Return blobs inline if they are small, and otherwise upload them to a majority."""
        inline = {digest: content for digest, content in blobs.items() if isinstance(content, bytes)}
        if len(inline) == len(blobs) and sum(map(len, inline.values())) <= MAX_INLINE_BLOB_BYTES:
            return BlobSet(inline=inline)
        await retry_write(self._outage_timeout_s, lambda: self._upload_blobs(job_id, blobs))
        return BlobSet(uploaded=list(blobs))

    async def _upload_blobs(self, job_id: str, blobs: Mapping[bytes, bytes | Path]) -> None:
        # The first majority to answer receives the upload, and another store replaces one that fails.
        upload_limit = asyncio.Semaphore(self._pool.majority)
        streams = [dict(list(blobs.items())[index::_UPLOAD_STREAM_COUNT]) for index in range(_UPLOAD_STREAM_COUNT)]

        async def upload_to_store(link: StoreLink) -> None:
            await link.call(PinBlobs(job_id, list(blobs)), None)
            await upload_limit.acquire()
            try:
                await run_until_all(*(self._blob_client.upload_blobs(link.address, stream) for stream in streams))
            except (DigestMismatchError, OSError) as error:
                raise InvalidInputError(f"an external file changed during the submission: {error}") from error
            except Exception:
                upload_limit.release()
                raise

        await self._pool.run_on_majority(upload_to_store)
