"""The requests for objects. Each is safe to send more than once."""

from typing import Annotated

from msgspec import Meta, Struct

from forerun.blobs.protocol import Digest
from forerun.errors import ClusterUnavailableError
from forerun.s3.locations import PresignedRequest
from forerun.sink.blob_protocol import DigestBatch
from forerun.sink.objects.names import ObjectOrigin

READ_RENEWAL_INTERVAL_S = 2.0

Address = Annotated[str, Meta(max_length=300)]  # Where the sender serves blobs.
UploadOwner = Annotated[str, Meta(pattern=r"\Aupload-[0-9a-f]{32}\Z")]
ObjectSize = Annotated[int, Meta(gt=0, le=1 << 42)]  # The signed requests of one object fit a frame.
Domain = tuple[str, str]  # NodeConfig.host and kernel_id.


class BucketUnavailableError(ClusterUnavailableError):
    """The bucket failed a request or damaged its bytes. Nothing is known to be lost."""


# Requests to a store.


class FindObjects(Struct, tag=True):
    """Answered by the name of one object for each digest that has any, apart from excluded_names."""

    digests: DigestBatch
    excluded_names: list[str] = []


class SignReads(Struct, tag=True):
    """Answered by a PresignedRequest for each chunk."""

    name: str


class RequestRead(Struct, tag=True):
    """Answered by [] if the worker should read the bucket, by workers that have the blob, or by None to ask again."""

    digest: Digest
    address: Address


class ReportRead(Struct, tag=True):
    """Sent each READ_RENEWAL_INTERVAL_S while a worker reads the bucket, and when it has the blob."""

    digest: Digest
    address: Address
    is_complete: bool


class StoreObject(Struct, tag=True):
    """Answered by the name of an intact object that an entry of origin may list, or None if no source has the blob."""

    origin: ObjectOrigin
    digest: Digest
    size: ObjectSize
    sources: list[str]  # Blob addresses of workers.


class CheckObject(Struct, tag=True):
    """Answered by whether a log names an intact object with digest."""

    digest: Digest


class ShareObjects(Struct, tag=True):
    """Answered by the objects that a submission may name, each with the key of a job that must still have it then.

    Each is hashed first, unless it is in checked_names, or the job with job_key names it and has just had it hashed.
    """

    digests: DigestBatch
    can_upload: bool  # The client has the blobs, so an object that the bucket fails to serve is skipped.
    checked_names: list[str]  # From the earlier replies to this submission.
    job_key: int  # Of the job that an append extends, or 0.


class ListJobObjects(Struct, tag=True):
    """Answered by the names of the objects with these digests that the job refers to."""

    job_key: int
    digests: DigestBatch


class SignRepair(Struct, tag=True):
    """Answered by a PresignedRequest that replaces each chunk, and only with content that has the given MD5."""

    name: str
    chunk_md5s: list[str]  # As in Content-MD5.


class SignUpload(Struct, tag=True):
    """Answered by a new name, and by a PresignedRequest that writes each chunk."""

    owner: UploadOwner
    digest: Digest
    size: ObjectSize
    is_cut: bool = False  # Of a restored job, which needs it only until it succeeds.


class HoldObjectUpload(Struct, tag=True):
    """Never answered. The upload does not count as abandoned until the caller cancels this or disconnects."""

    owner: UploadOwner


class ConfirmUpload(Struct, tag=True):
    """Answered once the bucket has the receipt of an upload that has become a job."""

    owner: UploadOwner


class IsUploadClosed(Struct, tag=True):
    """Answered by whether the stores have given the upload up, so that no job can name it."""

    owner: UploadOwner


class IsUploadHeld(Struct, tag=True):
    owner: str


class SelectGarbage(Struct, tag=True):
    """Answered by those of the owner's objects that this store would delete."""

    owner: str
    names: list[str]


# Requests of a store to a worker; stores answer HashChunks too. An S3Error is the bucket's fault.


class UploadChunks(Struct, tag=True):
    """Answered by the worker's Domain, or by None if it cannot read the blob."""

    digest: Digest
    size: int
    requests: list[PresignedRequest]


class HashChunks(Struct, tag=True):
    """Answered by the SHA-256 of the chunks, or by None if the node is in excluded_domain."""

    size: int
    requests: list[PresignedRequest]
    excluded_domain: Domain | None
