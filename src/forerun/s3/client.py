"""The requests that need credentials. This imports botocore and aiohttp, so import it only where it is needed."""

import asyncio
import base64
import hashlib
import html
import logging
import os
import random
import re
import threading
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from datetime import datetime
from email.utils import parsedate_to_datetime
from functools import partial
from operator import itemgetter
from typing import Any, NamedTuple, TypeVar
from urllib.parse import parse_qs, quote, urlencode, urlsplit

import botocore.exceptions
import botocore.session
from botocore.auth import S3SigV4Auth, S3SigV4QueryAuth
from botocore.awsrequest import AWSRequest
from botocore.config import Config
from botocore.credentials import RefreshableCredentials

from forerun.blocking import CHUNK_BYTES, ThreadPool, run_blocking
from forerun.concurrency import run_for_each, split_batches
from forerun.s3.errors import (
    ExpiredRequestError,
    PermanentS3Error,
    S3Error,
    TransientS3Error,
    build_response_error,
    describe_request,
    parse_response_error,
)
from forerun.s3.locations import ObjectInfo, ObjectPart, PresignedRequest, S3Location
from forerun.s3.requests import send_request
from forerun.s3.transfer import CONNECT_TIMEOUT_S, IDLE_TIMEOUT_S, upload_chunks

T = TypeVar("T")
_Fields = dict[str, str]
Credentials = tuple[str, str, str | None]  # The access key, the secret key and the session token.

# Limits of S3. Every part of an upload but the last has at least MIN_PART_BYTES.
MIN_PART_BYTES = 5 << 20
MAX_PART_BYTES = 5 << 30  # Also of a single PUT or copy.
MAX_PART_COUNT = 10_000
_MAX_DELETED_KEYS = 1000

_DEFAULT_EXPIRY_S = 3600
_GLOBAL_HOST_PATTERN = re.compile(r"\A(https://(?:[^/]*\.)?)s3\.amazonaws\.com(?=/)")
_DIGEST_HEADER = "x-amz-meta-sha256"
_WRITE_ONCE_HEADER = "x-amz-meta-write-once"
_RETRY_DELAYS_S = (0.5, 1.0)
_MAX_THREAD_COUNT = 32
_COPY_CONCURRENCY = 4
_THREAD_POOL = ThreadPool("s3-request", _MAX_THREAD_COUNT)
_CONFIG = Config(
    signature_version="s3v4",
    connect_timeout=CONNECT_TIMEOUT_S,
    read_timeout=IDLE_TIMEOUT_S,
    retries={"mode": "standard", "total_max_attempts": len(_RETRY_DELAYS_S) + 1},
    max_pool_connections=_MAX_THREAD_COUNT,
    defaults_mode="legacy",  # "auto" would ask the instance metadata service for the region.
    proxies={},  # Transfers connect directly, so a missing route should fail the first request.
    request_checksum_calculation="when_required",  # Many compatible servers reject trailing checksums.
    response_checksum_validation="when_required",
)
_NETWORK_ERRORS = (
    botocore.exceptions.ConnectionError,
    botocore.exceptions.HTTPClientError,
    botocore.exceptions.IncompleteReadError,
    botocore.exceptions.CredentialRetrievalError,
)

logging.getLogger("botocore").setLevel(logging.WARNING)  # Its debug messages contain signatures.


class _Bucket(NamedTuple):
    client: Any
    url: str  # A slash and the key follow it.
    region: str  # For signatures.


class _Listing(NamedTuple):
    objects: list[ObjectInfo]
    prefixes: list[str]
    next_token: str | None


class _IncompleteReplyError(TransientS3Error):
    """A reply with status 200 lacks a mandatory field. botocore does not repeat such a request."""


async def open_client(endpoint_url: str | None = None, credentials: Credentials | None = None) -> "S3Client":
    """Resolve the endpoint and the credentials, unless they are given, from the usual AWS variables and files.

    The instance metadata service is asked only if AWS_EC2_METADATA_DISABLED is "false".
    """
    return await _THREAD_POOL.start_call(lambda: S3Client(endpoint_url, credentials))


def create_session(environment: Mapping[str, str]) -> Any:
    session = botocore.session.Session()
    if environment.get("AWS_EC2_METADATA_DISABLED", "").lower() != "false":
        session.get_component("credential_provider").remove("iam-role")
    session.register("before-sign.s3.DeleteObjects", _add_content_md5)
    return session


class S3Client:
    """Each request is tried three times. Cancelling a call does not stop a request that has started."""

    def __init__(self, endpoint_url: str | None, credentials: Credentials | None = None) -> None:
        self._lock = threading.Lock()  # A botocore session is not thread-safe.
        self._buckets: dict[str, _Bucket] = {}
        self._pending_requests: dict[object, tuple[float, str, S3Location]] = {}  # Oldest first.
        try:
            session = create_session(os.environ)
            if credentials:
                session.set_credentials(*credentials)
            self._create_client = partial(session.create_client, "s3", endpoint_url=endpoint_url, config=_CONFIG)
            self._default_client = self._create_client()
            self._credentials = session.get_credentials()
        except (botocore.exceptions.BotoCoreError, ValueError) as error:
            raise PermanentS3Error(f"the AWS configuration is invalid: {error}") from None
        self.endpoint_url: str = self._default_client.meta.endpoint_url
        if self._credentials is None:
            raise PermanentS3Error(
                f"{describe_request('use', 'S3', self.endpoint_url)}: found no credentials. Set AWS_ACCESS_KEY_ID and "
                "AWS_SECRET_ACCESS_KEY, or AWS_PROFILE, or AWS_EC2_METADATA_DISABLED=false for an instance's role."
            )

    def close(self) -> None:
        for client in {self._default_client, *(bucket.client for bucket in self._buckets.values())}:
            client.close()

    def freeze_credentials(self) -> Credentials:
        """Blocks. For a child process, which could not prompt for a token."""
        with self._translate_errors("use", "the credentials for S3"):
            frozen = self._credentials.get_frozen_credentials()
        return frozen.access_key, frozen.secret_key, frozen.token

    def describe_overdue_request(self, timeout_s: float) -> str:
        """Return a message if a listing, HEAD or deletion has had no response for timeout_s, or an empty string."""
        for started_at, action, location in self._pending_requests.values():
            if (elapsed_s := time.monotonic() - started_at) >= timeout_s:
                return f"{describe_request(action, location, self.endpoint_url)}: no response for {elapsed_s:.0f} s"
        return ""

    @contextmanager
    def _track_request(self, action: str, location: S3Location) -> Iterator[None]:
        """Only for requests whose duration does not depend on an object's size."""
        self._pending_requests[key := object()] = time.monotonic(), action, location
        try:
            yield
        finally:
            del self._pending_requests[key]

    async def check_bucket(self, location: S3Location) -> None:
        """Raise an error unless the endpoint answers, the bucket exists and location may be listed."""
        await self._call("list", location, "list_objects_v2", _parse_listing, Prefix=location.key, MaxKeys=1)

    def identify_first_object(self, prefix: S3Location) -> tuple[str, int] | None:
        """Blocks. Return the ETag and the modification time of the first object under prefix."""
        with self._translate_errors("list", prefix):
            reply = self._default_client.list_objects_v2(Bucket=prefix.bucket, Prefix=prefix.key, MaxKeys=1)
            return next(((each.etag, each.modified_ns) for each in _parse_listing(reply).objects), None)

    async def head_object(self, location: S3Location, version_id: str | None = None) -> ObjectInfo:
        with self._track_request("find", location):
            headers, _ = await self._send("find", "HEAD", location, {}, {"versionId": version_id} if version_id else {})
        found_version_id = headers.get("x-amz-version-id", "null")
        try:
            return ObjectInfo(
                location.key,
                int(headers["Content-Length"]),
                headers.get("ETag", ""),
                None if found_version_id == "null" else found_version_id,
                _convert_time(parsedate_to_datetime(headers["Last-Modified"])),
                headers.get(_DIGEST_HEADER, ""),
                _WRITE_ONCE_HEADER in headers,
            )
        except (KeyError, ValueError):
            description = describe_request("find", location, self.endpoint_url)
            raise TransientS3Error(f"{description}: the response lacks a size or a modification time") from None

    async def list_objects(self, prefix: S3Location, page_size: int = 1000) -> AsyncIterator[list[ObjectInfo]]:
        """Yield every object whose key starts with prefix.key. Pages can be empty, and are no snapshot."""
        async for page in self._list_pages(prefix, MaxKeys=page_size):
            yield page.objects

    async def list_prefixes(self, prefix: S3Location) -> list[str]:
        """Return the distinct keys under prefix, each cut after its next slash. Keys without one are left out."""
        return [each async for page in self._list_pages(prefix, Delimiter="/") for each in page.prefixes]

    async def _list_pages(self, prefix: S3Location, **parameters: object) -> AsyncIterator[_Listing]:
        parameters["Prefix"] = prefix.key
        while True:
            with self._track_request("list", prefix):
                page = await self._call("list", prefix, "list_objects_v2", _parse_listing, **parameters)
            yield page
            if page.next_token is None:
                return
            parameters["ContinuationToken"] = page.next_token

    async def read_object(self, location: S3Location, etag: str | None = None, max_bytes: int | None = None) -> bytes:
        """Raises PreconditionFailedError if the object has another ETag, or more than max_bytes."""
        return (await self._send("read", "GET", location, {"If-Match": etag} if etag else {}, max_bytes=max_bytes))[1]

    async def put_object(self, location: S3Location, data: bytes, if_absent: bool = False, sha256: str = "") -> None:
        """With if_absent, PreconditionFailedError can also mean that an earlier try succeeded."""
        headers = ({_DIGEST_HEADER: sha256} if sha256 else {}) | ({"If-None-Match": "*"} if if_absent else {})
        await self._put_data(location, data, headers, {})

    async def copy_object_once(self, source: S3Location, destination: S3Location) -> None:
        """Return only if a single request has written destination, so that no late one can replace it."""
        action, parameters = f"copy {source} to", {"CopySource": {"Bucket": source.bucket, "Key": source.key}}
        client = (await self._locate_bucket(action, destination)).client

        def copy_once() -> None:
            reply = client.copy_object(Bucket=destination.bucket, Key=destination.key, **parameters)
            if reply["ResponseMetadata"]["RetryAttempts"] or not reply["CopyObjectResult"]["ETag"]:
                description = describe_request(action, destination, self.endpoint_url)
                raise TransientS3Error(f"{description}: the first try failed")

        await self._run(action, destination, copy_once)

    async def copy_object(self, parts: Sequence[ObjectPart], destination: S3Location, sha256: str = "") -> None:
        """Write the concatenation of parts, inside the server. All but the last need at least MIN_PART_BYTES.

        It replaces nothing. PreconditionFailedError can also mean that an earlier try succeeded.
        """
        if len(parts) == 1 and parts[0].size <= MAX_PART_BYTES:
            headers = {"x-amz-metadata-directive": "REPLACE", "If-None-Match": "*"}
            headers |= {_DIGEST_HEADER: sha256} if sha256 else {}
            await self._copy_part(parts[0], destination, headers, {})
            return
        ranges = [(part, byte_range) for part in parts for byte_range in _split_range(part.size)]
        etags = [""] * len(ranges)
        upload_id = await self.start_upload(destination, sha256)

        async def copy_range(index: int) -> None:
            part, byte_range = ranges[index]
            headers = {"x-amz-copy-source-range": byte_range} if byte_range else {}
            etags[index] = await self._copy_part(part, destination, headers, _describe_part(upload_id, index))

        try:
            await run_for_each(copy_range, range(len(ranges)), _COPY_CONCURRENCY)
            await self.complete_upload(destination, upload_id, etags, "")
        except BaseException:
            await self.abort_upload(destination, upload_id)
            raise

    async def list_uploads(self, prefix: S3Location) -> list[tuple[str, str]]:
        """Return the key and id of the first 1,000 multipart uploads that are neither completed nor aborted."""
        return await self._call("list", prefix, "list_multipart_uploads", _parse_uploads, Prefix=prefix.key)

    async def start_upload(self, location: S3Location, sha256: str = "") -> str:
        """Return the id of a multipart upload. Its object appears only with complete_upload."""
        parameters = {"Key": location.key, "Metadata": {"sha256": sha256} if sha256 else {}}
        return str(await self._call("write", location, "create_multipart_upload", itemgetter("UploadId"), **parameters))

    async def upload_part(self, location: S3Location, upload_id: str, index: int, data: bytes) -> str:
        """Return the part's ETag."""
        return await self._put_data(location, data, {}, _describe_part(upload_id, index))

    async def complete_upload(
        self, location: S3Location, upload_id: str, etags: Sequence[str], replaced_etag: str | None = None
    ) -> None:
        """Raises PreconditionFailedError unless the object has replaced_etag, which is "" for an absent one."""
        parts = {"Parts": [{"PartNumber": number, "ETag": etag} for number, etag in enumerate(etags, start=1)]}
        parameters = {"Key": location.key, "UploadId": upload_id, "MultipartUpload": parts}
        if replaced_etag is not None:
            parameters |= {"IfMatch": replaced_etag} if replaced_etag else {"IfNoneMatch": "*"}
        await self._call("write", location, "complete_multipart_upload", itemgetter("ETag"), **parameters)

    async def abort_upload(self, location: S3Location, upload_id: str, ignored_type: type[S3Error] = S3Error) -> None:
        """Free the parts if the server answers."""
        with suppress(ignored_type):
            await self._call("write", location, "abort_multipart_upload", bool, Key=location.key, UploadId=upload_id)

    async def delete_object(self, location: S3Location, etag: str) -> None:
        """Raises PreconditionFailedError if the object has another ETag."""
        await self._call("delete", location, "delete_object", bool, Key=location.key, IfMatch=etag)

    async def delete_objects(self, bucket: str, keys: Iterable[str]) -> None:
        """Keys that do not exist count as deleted."""
        for batch in split_batches(keys, _MAX_DELETED_KEYS):
            objects = {"Objects": [{"Key": key} for key in batch]}
            with self._track_request("delete", location := S3Location(bucket, batch[0])):
                errors = await self._call("delete", location, "delete_objects", _parse_deletion, Delete=objects)
            for key, code in errors:  # The status is 200 even if no key was deleted.
                if code != "NoSuchKey":
                    description = describe_request("delete", S3Location(bucket, key), self.endpoint_url)
                    raise build_response_error(description, 200, code, "")

    async def presign_get(
        self,
        location: S3Location,
        version_id: str | None = None,
        etag: str | None = None,
        expires_s: int = _DEFAULT_EXPIRY_S,
    ) -> PresignedRequest:
        """The request serves any range. With etag, it raises PreconditionFailedError once the object has changed."""
        headers, query = {"If-Match": etag} if etag else {}, {"versionId": version_id} if version_id else {}
        return await self._presign("GET", location, headers, query, expires_s)

    async def presign_put(
        self, location: S3Location, expires_s: int = _DEFAULT_EXPIRY_S, content_md5: str | None = None
    ) -> PresignedRequest:
        """The request replaces nothing, unless content_md5 fixes its content."""
        headers = {"Content-MD5": content_md5} if content_md5 else {"If-None-Match": "*"}
        return await self._presign("PUT", location, headers | {_WRITE_ONCE_HEADER: "true"}, {}, expires_s)

    async def _put_data(self, location: S3Location, data: bytes, headers: _Fields, query: _Fields) -> str:
        if len(data) <= CHUNK_BYTES:
            headers = headers | {"Content-MD5": _hash_md5(data)}
            return (await self._send("write", "PUT", location, headers, query, data))[0].get("ETag", "")
        headers = headers | {"Content-MD5": await run_blocking(_hash_md5, data)}

        async def upload_data() -> str:
            return await upload_chunks(await self._presign("PUT", location, headers, query), len(data), [data])

        return await try_repeatedly(upload_data)

    async def _copy_part(self, part: ObjectPart, destination: S3Location, headers: _Fields, query: _Fields) -> str:
        action, source = f"copy {part.location} to", quote(f"{part.location.bucket}/{part.location.key}")
        headers = (
            headers | {"x-amz-copy-source": source} | ({"x-amz-copy-source-if-match": part.etag} if part.etag else {})
        )

        async def copy_once() -> str:
            request = await self._presign("PUT", destination, headers, query)
            _, body = await send_request(action, "PUT", request, b"")
            if etag := re.search(rb"<ETag>([^<]+)</ETag>", body):
                return html.unescape(etag[1].decode())
            # The status 200 only says that the copy has begun.
            raise parse_response_error(describe_request(action, destination, request.url), 500, body)

        return await try_repeatedly(copy_once)

    async def _send(
        self,
        action: str,
        method: str,
        location: S3Location,
        headers: _Fields,
        query: _Fields | None = None,
        body: bytes | None = None,
        max_bytes: int | None = None,
    ) -> tuple[Mapping[str, str], bytes]:
        """This takes about a fifth of the CPU time of _call."""

        async def send_once() -> tuple[Mapping[str, str], bytes]:
            request = await self._presign(method, location, headers, query or {})
            return await send_request(action, method, request, body, max_bytes)

        await self._locate_bucket(action, location)
        return await try_repeatedly(send_once)

    async def _presign(
        self, method: str, location: S3Location, headers: _Fields, query: _Fields, expires_s: int = _DEFAULT_EXPIRY_S
    ) -> PresignedRequest:
        action = "sign a request for"
        bucket, freeze_credentials = (
            await self._locate_bucket(action, location),
            self._credentials.get_frozen_credentials,
        )
        if isinstance(self._credentials, RefreshableCredentials) and self._credentials.refresh_needed():
            credentials = await self._run(action, location, freeze_credentials)
        else:
            with self._translate_errors(action, location):
                credentials = freeze_credentials()
        url = f"{bucket.url}/{quote(location.key)}" + (f"?{urlencode(query, quote_via=quote)}" if query else "")
        request = AWSRequest(method, url, headers)
        if method == "HEAD":  # A submission sends one for each object, and signing the query takes twice as long.
            S3SigV4Auth(credentials, "s3", bucket.region).add_auth(request)
            return PresignedRequest(url, dict(request.headers.items()), str(location))
        S3SigV4QueryAuth(credentials, "s3", bucket.region, expires_s).add_auth(request)
        return PresignedRequest(request.url, headers, str(location))

    async def _call(
        self, action: str, location: S3Location, operation: str, parse_reply: Callable[[Any], T], **parameters: object
    ) -> T:
        """parse_reply raises KeyError for a missing field, because botocore takes an empty body for an empty result."""
        call = getattr((await self._locate_bucket(action, location)).client, operation)
        call_once = partial(
            self._run, action, location, lambda: parse_reply(call(Bucket=location.bucket, **parameters))
        )
        return await try_repeatedly(call_once, _IncompleteReplyError)

    async def _locate_bucket(self, action: str, location: S3Location) -> _Bucket:
        if location.bucket not in self._buckets:
            await self._run(action, location, partial(self._resolve_bucket, location.bucket))
        return self._buckets[location.bucket]

    async def _run(self, action: str, location: S3Location, function: Callable[[], T]) -> T:
        def call_function() -> T:
            with self._translate_errors(action, location):
                return function()

        return await _THREAD_POOL.start_call(call_function)

    @contextmanager
    def _translate_errors(self, action: str, name: object) -> Iterator[None]:
        """Turn every exception into an S3Error. Only a refusal by the server or a wrong configuration is permanent."""
        try:
            yield
        except S3Error:
            raise
        except Exception as error:
            description = describe_request(action, name, self.endpoint_url)
            if isinstance(error, botocore.exceptions.ClientError):
                status, fields = error.response["ResponseMetadata"]["HTTPStatusCode"], error.response.get("Error", {})
                code = "NoSuchBucket" if (error.operation_name, status) == ("HeadBucket", 404) else fields.get("Code")
                raise build_response_error(description, status, code or "", fields.get("Message") or "") from None
            if isinstance(error, KeyError):
                raise _IncompleteReplyError(f"{description}: the response lacks {error}") from None
            if isinstance(self._credentials, RefreshableCredentials) and self._credentials.refresh_needed(0):
                raise ExpiredRequestError(f"{description}: the credentials have expired") from None
            is_permanent = isinstance(error, botocore.exceptions.SSLError) or (
                isinstance(error, botocore.exceptions.BotoCoreError) and not isinstance(error, _NETWORK_ERRORS)
            )
            error_type = PermanentS3Error if is_permanent else TransientS3Error
            raise error_type(f"{description}: {type(error).__name__}") from None

    def _resolve_bucket(self, name: str) -> None:
        """botocore follows a redirect to the bucket's region in requests, but not in presigned URLs."""
        if name in self._buckets:  # This call has waited for a thread, behind others for the same bucket.
            return
        try:
            reply = self._default_client.head_bucket(Bucket=name)
        except botocore.exceptions.ClientError as error:
            reply = error.response
            if reply["ResponseMetadata"]["HTTPStatusCode"] != 403:  # A policy may permit only some objects.
                raise
        default_region = self._default_client.meta.region_name
        region = reply["ResponseMetadata"]["HTTPHeaders"].get("x-amz-bucket-region") or default_region
        with self._lock:
            if name not in self._buckets:
                client = self._default_client if region == default_region else self._create_client(region_name=region)
                example_url = client.generate_presigned_url("get_object", {"Bucket": name, "Key": "_"})
                url, _, query = _use_regional_host(example_url, client.meta.endpoint_url).rpartition("/_?")
                self._buckets[name] = _Bucket(client, url, parse_qs(query)["X-Amz-Credential"][0].split("/")[-3])


async def try_repeatedly(operation: Callable[[], Awaitable[T]], error_type: type[S3Error] = TransientS3Error) -> T:
    for max_delay_s in _RETRY_DELAYS_S:
        with suppress(error_type):
            return await operation()
        await asyncio.sleep(max_delay_s * random.random())
    return await operation()


def _use_regional_host(url: str, endpoint_url: str) -> str:
    """botocore presigns for the global endpoint of AWS, which does not serve the regions from after March 2019."""
    return _GLOBAL_HOST_PATTERN.sub(lambda match: match[1] + urlsplit(endpoint_url).netloc, url)


def _parse_listing(reply: Any) -> _Listing:
    objects = [
        ObjectInfo(entry["Key"], entry["Size"], entry.get("ETag", ""), None, _convert_time(entry["LastModified"]))
        for entry in reply.get("Contents", ())
    ]
    prefixes = [entry["Prefix"] for entry in reply.get("CommonPrefixes", ())]
    return _Listing(objects, prefixes, reply["NextContinuationToken"] if reply["IsTruncated"] else None)


def _parse_uploads(reply: Any) -> list[tuple[str, str]]:
    if "IsTruncated" not in reply:
        raise KeyError("IsTruncated")
    return [(upload["Key"], upload["UploadId"]) for upload in reply.get("Uploads", ())]


def _parse_deletion(reply: Any) -> list[tuple[str, str]]:
    """Return the key and the code of each error."""
    if not (reply.get("Deleted") or reply.get("Errors")):
        raise KeyError("Deleted")
    return [(error["Key"], error["Code"]) for error in reply.get("Errors", ())]


def _hash_md5(data: bytes) -> str:
    return base64.b64encode(hashlib.md5(data, usedforsecurity=False).digest()).decode()


def _add_content_md5(request: Any, **_: object) -> None:
    """botocore sends a CRC32 instead since 1.36, which older compatible servers do not accept."""
    del request.headers["Content-MD5"]
    request.headers["Content-MD5"] = _hash_md5(request.body)


def _convert_time(timestamp: datetime) -> int:
    """A listing has milliseconds and a header does not."""
    return int(timestamp.timestamp()) * 10**9


def _describe_part(upload_id: str, index: int) -> _Fields:
    return {"uploadId": upload_id, "partNumber": str(index + 1)}


def _split_range(size: int) -> list[str | None]:
    """Return equal ranges of at most MAX_PART_BYTES, or [None] for the whole object."""
    count = -(-size // MAX_PART_BYTES)
    if count <= 1:
        return [None]
    return [f"bytes={size * index // count}-{size * (index + 1) // count - 1}" for index in range(count)]
