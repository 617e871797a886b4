"""The requests that need credentials. Importing botocore takes 0.1 s, so import this module where it is needed."""

import base64
import hashlib
import logging
import os
import threading
from collections.abc import AsyncIterator, Callable, Iterable, Mapping, Sequence
from contextlib import suppress
from functools import partial
from typing import Any, TypeVar

import botocore.exceptions
import botocore.parsers
import botocore.session
import urllib3.exceptions
from botocore.config import Config

from forerun.blocking import ThreadPool
from forerun.concurrency import run_for_each, split_batches
from forerun.s3.errors import (
    PermanentS3Error,
    S3Error,
    TransientS3Error,
    build_response_error,
    describe_request,
)
from forerun.s3.locations import ObjectInfo, ObjectPart, PresignedRequest, S3Location
from forerun.s3.transfer import CONNECT_TIMEOUT_S, IDLE_TIMEOUT_S

T = TypeVar("T")

# Limits of S3. Every part of an upload but the last has at least MIN_PART_BYTES.
MIN_PART_BYTES = 5 << 20
MAX_PART_BYTES = 5 << 30  # Also of a single PUT or copy.
MAX_PART_COUNT = 10_000
_MAX_DELETED_KEYS = 1000

_DEFAULT_EXPIRY_S = 3600
_DIGEST_METADATA_NAME = "sha256"
_WRITE_ONCE_METADATA_NAME = "write-once"
_MAX_THREAD_COUNT = 32
_COPY_CONCURRENCY = 4
_THREAD_POOL = ThreadPool("s3-request", _MAX_THREAD_COUNT)
_CONFIG = Config(
    signature_version="s3v4",
    connect_timeout=CONNECT_TIMEOUT_S,
    read_timeout=IDLE_TIMEOUT_S,
    retries={"mode": "standard", "total_max_attempts": 3},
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
    botocore.parsers.ResponseParserError,
    urllib3.exceptions.HTTPError,
)

logging.getLogger("botocore").setLevel(logging.WARNING)  # Its debug messages contain signatures.


async def open_client(endpoint_url: str | None = None) -> "S3Client":
    """Resolve the endpoint, unless it is given, and the credentials from the usual AWS variables and files.

    The instance metadata service is asked only if AWS_EC2_METADATA_DISABLED is "false".
    """
    return await _THREAD_POOL.start_call(lambda: S3Client(endpoint_url))


def create_session(environment: Mapping[str, str]) -> Any:
    session = botocore.session.Session()
    if environment.get("AWS_EC2_METADATA_DISABLED", "").lower() != "false":
        session.get_component("credential_provider").remove("iam-role")
    session.register("before-sign.s3.DeleteObjects", _add_content_md5)
    return session


class S3Client:
    """Each request is tried three times. Cancelling a call does not stop a request that has started."""

    def __init__(self, endpoint_url: str | None) -> None:
        self._lock = threading.Lock()  # A botocore session is not thread-safe.
        self._clients_by_bucket: dict[str, Any] = {}
        try:
            session = create_session(os.environ)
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

    def get_credentials(self) -> Any:
        """Blocks if they must be refreshed."""
        return self._credentials.get_frozen_credentials()

    def close(self) -> None:
        for client in {self._default_client, *self._clients_by_bucket.values()}:
            client.close()

    async def check_bucket(self, location: S3Location) -> None:
        """Raise an error unless the endpoint answers, the bucket exists and location may be listed."""
        await self._call("list", location, "list_objects_v2", Prefix=location.key, MaxKeys=1)

    async def head_object(self, location: S3Location, version_id: str | None = None) -> ObjectInfo:
        reply = await self._call("find", location, "head_object", Key=location.key, VersionId=version_id)
        return _build_object_info(location.key, reply["ContentLength"], reply)

    async def list_objects(self, prefix: S3Location, page_size: int = 1000) -> AsyncIterator[list[ObjectInfo]]:
        """Yield every object whose key starts with prefix.key. Pages can be empty, and are no snapshot."""
        async for reply in self._list_pages(prefix, MaxKeys=page_size):
            yield [_build_object_info(entry["Key"], entry["Size"], entry) for entry in reply.get("Contents", ())]

    async def list_prefixes(self, prefix: S3Location) -> list[str]:
        """Return the distinct keys under prefix, each cut after its next slash. Keys without one are left out."""
        pages = self._list_pages(prefix, Delimiter="/")
        return [entry["Prefix"] async for reply in pages for entry in reply.get("CommonPrefixes", ())]

    async def _list_pages(self, prefix: S3Location, **parameters: object) -> AsyncIterator[Any]:
        while True:
            yield (reply := await self._call("list", prefix, "list_objects_v2", Prefix=prefix.key, **parameters))
            if not reply.get("IsTruncated"):
                return
            parameters["ContinuationToken"] = reply["NextContinuationToken"]

    async def read_object(self, location: S3Location) -> bytes:
        def read_body(client: Any) -> bytes:
            return bytes(client.get_object(Bucket=location.bucket, Key=location.key)["Body"].read())

        return await self._run("read", location, read_body)

    async def put_object(self, location: S3Location, data: bytes, if_absent: bool = False, sha256: str = "") -> str:
        """Return the ETag. With if_absent, PreconditionFailedError can also mean that an earlier try succeeded."""
        parameters = {"Key": location.key, "IfNoneMatch": "*" if if_absent else None, **_describe_digest(sha256)}
        reply = await self._call("write", location, "put_object", Body=data, ContentMD5=hash_md5(data), **parameters)
        return str(reply["ETag"])

    async def copy_object_once(self, source: S3Location, destination: S3Location) -> None:
        """Return only if a single request has written destination, so that no late one can replace it."""
        action, parameters = f"copy {source} to", {"CopySource": {"Bucket": source.bucket, "Key": source.key}}
        reply = await self._call(action, destination, "copy_object", Key=destination.key, **parameters)
        if reply["ResponseMetadata"]["RetryAttempts"]:
            raise TransientS3Error(f"{describe_request(action, destination, self.endpoint_url)}: the first try failed")

    async def copy_object(self, parts: Sequence[ObjectPart], destination: S3Location, sha256: str = "") -> None:
        """Write the concatenation of parts, inside the server. All but the last need at least MIN_PART_BYTES."""
        if len(parts) == 1 and parts[0].size <= MAX_PART_BYTES:
            parameters = {"MetadataDirective": "REPLACE", **_describe_source(parts[0]), **_describe_digest(sha256)}
            action = f"copy {parts[0].location} to"
            await self._call(action, destination, "copy_object", Key=destination.key, **parameters)
            return
        ranges = [(part, byte_range) for part in parts for byte_range in _split_range(part.size)]
        etags = [""] * len(ranges)
        upload_id = await self.start_upload(destination, sha256)

        async def copy_range(index: int) -> None:
            part, byte_range = ranges[index]
            parameters = {"Key": destination.key, "UploadId": upload_id, "PartNumber": index + 1}
            parameters |= {"CopySourceRange": byte_range, **_describe_source(part)}
            reply = await self._call(f"copy {part.location} to", destination, "upload_part_copy", **parameters)
            etags[index] = reply["CopyPartResult"]["ETag"]

        try:
            await run_for_each(copy_range, range(len(ranges)), _COPY_CONCURRENCY)
            await self.complete_upload(destination, upload_id, etags)
        except BaseException:
            await self.abort_upload(destination, upload_id)
            raise

    async def list_uploads(self, prefix: S3Location) -> list[tuple[str, str]]:
        """Return the key and id of the first 1,000 multipart uploads that are neither completed nor aborted."""
        reply = await self._call("list", prefix, "list_multipart_uploads", Prefix=prefix.key)
        return [(upload["Key"], upload["UploadId"]) for upload in reply.get("Uploads", ())]

    async def start_upload(self, location: S3Location, sha256: str = "") -> str:
        """Return the id of a multipart upload. Its object appears only with complete_upload."""
        parameters = {"Key": location.key, **_describe_digest(sha256)}
        return str((await self._call("write", location, "create_multipart_upload", **parameters))["UploadId"])

    async def complete_upload(self, location: S3Location, upload_id: str, etags: Sequence[str]) -> None:
        parts = {"Parts": [{"PartNumber": number, "ETag": etag} for number, etag in enumerate(etags, start=1)]}
        parameters = {"Key": location.key, "UploadId": upload_id, "MultipartUpload": parts}
        await self._call("write", location, "complete_multipart_upload", **parameters)

    async def abort_upload(self, location: S3Location, upload_id: str) -> None:
        """Free the parts if the server answers."""
        with suppress(S3Error):
            await self._call("write", location, "abort_multipart_upload", Key=location.key, UploadId=upload_id)

    async def delete_objects(self, bucket: str, keys: Iterable[str]) -> None:
        """Keys that do not exist count as deleted."""
        for batch in split_batches(keys, _MAX_DELETED_KEYS):
            objects = {"Objects": [{"Key": key} for key in batch], "Quiet": True}
            reply = await self._call("delete", S3Location(bucket, batch[0]), "delete_objects", Delete=objects)
            for error in reply.get("Errors", ()):  # The status is 200 even if no key was deleted.
                if error["Code"] != "NoSuchKey":
                    description = describe_request("delete", S3Location(bucket, error["Key"]), self.endpoint_url)
                    raise build_response_error(description, 200, error["Code"], "")

    async def presign_get(
        self,
        location: S3Location,
        version_id: str | None = None,
        etag: str | None = None,
        expires_s: int = _DEFAULT_EXPIRY_S,
    ) -> PresignedRequest:
        """The request serves any range. With etag, it raises PreconditionFailedError once the object has changed."""
        headers = {"If-Match": etag} if etag else {}
        return await self._presign(location, "get_object", headers, expires_s, VersionId=version_id, IfMatch=etag)

    async def presign_put(
        self, location: S3Location, expires_s: int = _DEFAULT_EXPIRY_S, if_absent: bool = True
    ) -> PresignedRequest:
        """With if_absent, the request replaces nothing, and its object has is_write_once."""
        if not if_absent:
            return await self._presign(location, "put_object", {}, expires_s)
        headers = {"If-None-Match": "*", f"x-amz-meta-{_WRITE_ONCE_METADATA_NAME}": "true"}
        metadata = {_WRITE_ONCE_METADATA_NAME: "true"}
        return await self._presign(location, "put_object", headers, expires_s, IfNoneMatch="*", Metadata=metadata)

    async def presign_part(self, location: S3Location, upload_id: str, index: int, md5: str) -> PresignedRequest:
        parameters = {"UploadId": upload_id, "PartNumber": index + 1, "ContentMD5": md5}
        return await self._presign(location, "upload_part", {"Content-MD5": md5}, _DEFAULT_EXPIRY_S, **parameters)

    async def _presign(
        self, location: S3Location, operation: str, headers: dict[str, str], expires_s: int, **parameters: object
    ) -> PresignedRequest:
        parameters = _omit_none(parameters) | {"Bucket": location.bucket, "Key": location.key}
        url = await self._run(
            "sign a request for",
            location,
            lambda client: client.generate_presigned_url(operation, parameters, expires_s),
        )
        return PresignedRequest(url, headers, str(location))

    async def _call(self, action: str, location: S3Location, operation: str, **parameters: object) -> Any:
        parameters = _omit_none(parameters) | {"Bucket": location.bucket}
        return await self._run(action, location, lambda client: getattr(client, operation)(**parameters))

    async def _run(self, action: str, location: S3Location, function: Callable[[Any], T]) -> T:
        try:
            return await _THREAD_POOL.start_call(lambda: function(self._find_regional_client(location.bucket)))
        except botocore.exceptions.ClientError as error:
            description = describe_request(action, location, self.endpoint_url)
            status, fields = error.response["ResponseMetadata"]["HTTPStatusCode"], error.response.get("Error", {})
            code = "NoSuchBucket" if (error.operation_name, status) == ("HeadBucket", 404) else fields.get("Code")
            raise build_response_error(description, status, code or "", fields.get("Message") or "") from None
        except (botocore.exceptions.BotoCoreError, *_NETWORK_ERRORS) as error:
            is_transient = isinstance(error, _NETWORK_ERRORS) and not isinstance(error, botocore.exceptions.SSLError)
            message = f"{describe_request(action, location, self.endpoint_url)}: {type(error).__name__}"
            raise (TransientS3Error if is_transient else PermanentS3Error)(message) from None

    def _find_regional_client(self, bucket: str) -> Any:
        """botocore follows a redirect to the bucket's region in requests, but not in presigned URLs."""
        if bucket not in self._clients_by_bucket:
            try:
                reply = self._default_client.head_bucket(Bucket=bucket)
            except botocore.exceptions.ClientError as error:
                reply = error.response
                if reply["ResponseMetadata"]["HTTPStatusCode"] != 403:  # A policy may permit only some objects.
                    raise
            default_region = self._default_client.meta.region_name
            region = reply["ResponseMetadata"]["HTTPHeaders"].get("x-amz-bucket-region") or default_region
            with self._lock:
                if bucket not in self._clients_by_bucket:
                    self._clients_by_bucket[bucket] = (
                        self._default_client if region == default_region else self._create_client(region_name=region)
                    )
        return self._clients_by_bucket[bucket]


def _omit_none(parameters: dict[str, object]) -> dict[str, object]:
    return {name: value for name, value in parameters.items() if value is not None}


def hash_md5(data: bytes) -> str:
    """Return the value of a Content-MD5 header."""
    return base64.b64encode(hashlib.md5(data, usedforsecurity=False).digest()).decode()


def _add_content_md5(request: Any, **_: object) -> None:
    """botocore sends a CRC32 instead since 1.36, which older compatible servers do not accept."""
    del request.headers["Content-MD5"]
    request.headers["Content-MD5"] = hash_md5(request.body)


def _build_object_info(key: str, size: int, fields: dict[str, Any]) -> ObjectInfo:
    version_id = None if fields.get("VersionId") == "null" else fields.get("VersionId")
    # A listing has milliseconds and a header does not.
    modified_ns = int(fields["LastModified"].timestamp()) * 10**9
    metadata = {name.lower(): value for name, value in fields.get("Metadata", {}).items()}
    sha256, is_write_once = metadata.get(_DIGEST_METADATA_NAME, ""), _WRITE_ONCE_METADATA_NAME in metadata
    return ObjectInfo(key, size, fields.get("ETag", ""), version_id, modified_ns, sha256, is_write_once)


def _describe_digest(sha256: str) -> dict[str, Any]:
    return {"Metadata": {_DIGEST_METADATA_NAME: sha256} if sha256 else None}


def _describe_source(part: ObjectPart) -> dict[str, Any]:
    return {"CopySource": {"Bucket": part.location.bucket, "Key": part.location.key}, "CopySourceIfMatch": part.etag}


def _split_range(size: int) -> list[str | None]:
    """Return equal ranges of at most MAX_PART_BYTES, or [None] for the whole object."""
    count = -(-size // MAX_PART_BYTES)
    if count <= 1:
        return [None]
    return [f"bytes={size * index // count}-{size * (index + 1) // count - 1}" for index in range(count)]
