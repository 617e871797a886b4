"""Finds many objects at once. A botocore request takes 3 ms of CPU time, and one of these a tenth of that."""

import asyncio
from collections.abc import Collection
from contextlib import suppress
from email.utils import parsedate_to_datetime
from urllib.parse import parse_qs, quote

import aiohttp
from botocore.auth import S3SigV4Auth
from botocore.awsrequest import AWSRequest
from yarl import URL

from forerun.s3.client import S3Client
from forerun.s3.locations import ObjectInfo, S3Location
from forerun.s3.transfer import CONNECT_TIMEOUT_S, create_tls_context

_CONNECTION_COUNT = 64


async def head_objects(client: S3Client, bucket: str, keys: Collection[str]) -> dict[str, ObjectInfo]:
    """Return the objects, without their metadata, that one try has found. S3Client.head_object explains the others."""
    base_url, _, query = (await client.presign_get(S3Location(bucket, "_"))).url.rpartition("/_?")
    region = parse_qs(query)["X-Amz-Credential"][0].split("/")[-3]
    signer = S3SigV4Auth(await asyncio.to_thread(client.get_credentials), "s3", region)
    objects, remaining_keys = {}, iter(keys)

    async def send_requests(session: aiohttp.ClientSession) -> None:
        with suppress(aiohttp.ClientError, TimeoutError, KeyError, ValueError):
            for key in remaining_keys:
                signer.add_auth(request := AWSRequest("HEAD", f"{base_url}/{quote(key, safe='/~')}"))
                async with session.head(URL(request.url, encoded=True), headers=request.headers.items()) as response:
                    if response.status == 200:
                        headers = response.headers
                        version_id = headers.get("x-amz-version-id", "null")
                        objects[key] = ObjectInfo(
                            key,
                            int(headers["Content-Length"]),
                            headers["ETag"],
                            None if version_id == "null" else version_id,
                            int(parsedate_to_datetime(headers["Last-Modified"]).timestamp()) * 10**9,
                        )

    async with aiohttp.ClientSession(
        connector=aiohttp.TCPConnector(ssl=create_tls_context() if base_url.startswith("https:") else True),
        timeout=aiohttp.ClientTimeout(sock_connect=CONNECT_TIMEOUT_S, sock_read=CONNECT_TIMEOUT_S),
        skip_auto_headers=["Accept-Encoding"],  # A server could answer with the size of compressed content.
    ) as session:
        await asyncio.gather(*(send_requests(session) for _ in range(min(len(keys), _CONNECTION_COUNT))))
    return objects
