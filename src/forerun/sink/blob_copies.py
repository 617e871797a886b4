"""Copies blobs out of the sink to objects, for exports and backups. journal/s3-outputs.md says why that is sound."""

import tempfile
from collections.abc import Mapping
from contextlib import suppress
from pathlib import Path

from forerun.blocking import run_blocking
from forerun.concurrency import run_for_each, split_batches
from forerun.errors import BlobUnavailableError, ClusterUnavailableError
from forerun.s3.prefix import CONCURRENT_REQUESTS, S3Prefix
from forerun.sink.client import SinkClient
from forerun.sink.downloads import BlobDownloader, CopyRecorder
from forerun.sink.objects.names import get_root, list_chunks

_CONCURRENT_BATCHES = 2
_CONCURRENT_UPLOADS = 4  # For each batch.


async def copy_blobs(
    sink: SinkClient,
    prefix: S3Prefix,
    digests: Mapping[str, bytes],
    download_blobs: BlobDownloader,
    batch_size: int,
    record_copy: CopyRecorder = lambda digest, size: None,
) -> None:
    """Write the blob of each path, and call record_copy with its digest and size.

    A blob in the cluster's bucket is first copied inside the server. If that copy lacks the digest, the blob passes
    through a temporary file like the others, in batches of batch_size. A BlobUnavailableError that lists lost blobs is
    raised after the rest are written.
    """
    names: dict[bytes, str] = {}
    with suppress(ClusterUnavailableError):  # download_blobs decides how long to wait for the stores.
        names = await sink.blobs.objects.find_objects(set(digests.values())) if sink.config.bucket else {}
    remaining_paths = [path for path, digest in digests.items() if digest not in names]
    errors: list[BlobUnavailableError] = []

    async def copy_blob(path: str) -> None:
        parts = list_chunks(get_root(sink.config), names[digests[path]])
        if await prefix.copy_parts(path, parts, digests[path]):
            record_copy(digests[path], sum(part.size for part in parts))
        else:
            remaining_paths.append(path)

    async def upload_blobs(paths: list[str]) -> None:
        directory = tempfile.TemporaryDirectory(prefix="forerun-")
        files = {digests[path]: Path(directory.name, digests[path].hex()) for path in paths}

        async def upload_blob(path: str) -> None:
            if (file := files[digests[path]]).exists():
                await prefix.upload_file(path, file, digests[path])
                record_copy(digests[path], file.stat().st_size)

        try:
            try:
                await download_blobs({file: digest for digest, file in files.items()})
            except BlobUnavailableError as error:
                if not error.is_confirmed:
                    raise
                errors.append(error)
            await run_for_each(upload_blob, paths, _CONCURRENT_UPLOADS)
        finally:
            await run_blocking(directory.cleanup)

    await run_for_each(copy_blob, (path for path in digests if digests[path] in names), CONCURRENT_REQUESTS)
    await run_for_each(upload_blobs, split_batches(remaining_paths, batch_size), _CONCURRENT_BATCHES)
    if errors:
        errors[0].digests = [digest for error in errors for digest in error.digests]
        raise errors[0]
