"""Checks that a bucket can serve a cluster, before any file names it."""

import asyncio
import os
from contextlib import closing, suppress

from forerun.errors import InvalidInputError
from forerun.s3.errors import PreconditionFailedError, S3Error
from forerun.s3.locations import S3Location, parse_location
from forerun.s3.transfer import download_range, upload_chunks

_MAX_PREFIX_BYTES = 700  # Leaves room for the names of the objects.


def normalize_bucket_url(url: str) -> str:
    location = parse_location(url).join("")
    if len(location.key.encode()) > _MAX_PREFIX_BYTES:
        raise InvalidInputError(f"the prefix of --bucket may have at most {_MAX_PREFIX_BYTES} bytes")
    if {"", ".", ".."}.intersection(location.key.split("/")[:-1]):  # Servers and proxies normalize such paths.
        raise InvalidInputError(f"the prefix of --bucket must not have an empty, '.' or '..' component: {location}")
    return str(location)


def check_bucket(url: str) -> None:
    """Make each kind of request that the cluster needs. The error names the endpoint, the bucket and the request."""
    try:
        asyncio.run(_probe_bucket(parse_location(url).join(f"probe-{os.urandom(8).hex()}")))
    except S3Error as error:
        raise InvalidInputError(f"cannot use --bucket: {error}") from None


async def _probe_bucket(location: S3Location) -> None:
    from forerun.s3.client import open_client

    with closing(await open_client()) as client:
        await client.check_bucket(location)
        request, content, received = await client.presign_put(location), os.urandom(16), bytearray()
        copy = S3Location(location.bucket, f"{location.key}-copy")
        await upload_chunks(request, len(content), [content])
        try:
            with suppress(PreconditionFailedError):
                await upload_chunks(request, len(content), [bytes(len(content))])
            await client.copy_object_once(location, copy)
            await download_range(await client.presign_get(copy), 0, len(content), received.extend)
        finally:
            await client.delete_objects(location.bucket, [location.key, copy.key])
        if received != content:
            raise InvalidInputError(
                f"cannot use --bucket: the server at {client.endpoint_url} ignores If-None-Match, or alters objects"
            )
