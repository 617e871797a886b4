"""The requests that write blobs to a store. Each is safe to send more than once.

A store keeps each blob in a *bucket*, the unit of deletion. A job has two: its *submission bucket*, which exists before
the job has a key, and its *result bucket*. A blob in a submission bucket counts as present in its result buckets.
A result bucket may have a *retained bucket* for the blobs of its cuts, which goes when the job succeeds.
So does the *staging bucket* of a restored job, whose blobs count as present in its retained bucket.
An append is uploaded to a submission bucket without a job, from which the stores link its blobs once they accept it.
"""

from collections.abc import Iterable
from hashlib import sha256
from typing import Annotated, NamedTuple

from msgspec import Meta, Struct

from forerun.blobs.protocol import MAX_BATCH_BLOBS, Bucket, Digest
from forerun.errors import BlobUnavailableError, ClusterUnavailableError, InvalidInputError
from forerun.formats import StoredFormat
from forerun.sink.records import JobRecord
from forerun.sink.upload_stream import TOKEN_BYTES

UPLOAD_LIST_FORMAT = StoredFormat("upload-list", 1, list[bytes])
_RETAINED_SUFFIX = "-retained"

Token = Annotated[bytes, Meta(min_length=TOKEN_BYTES, max_length=TOKEN_BYTES)]
DigestBatch = Annotated[list[Digest], Meta(max_length=MAX_BATCH_BLOBS)]


class MissingUploadError(BlobUnavailableError):
    """The stores no longer hold an uploaded blob. The writer must upload it again."""


class StoreFullError(ClusterUnavailableError):
    """Blobs do not fit the disk of a store or, if a StorePool raises it, of a majority."""


class OversizedBlobError(InvalidInputError):
    """Each of digests exceeds the file systems of too many stores, so no deletion can make room for it."""

    def __init__(self, message: str, digests: Iterable[bytes] = ()) -> None:
        super().__init__(message)
        self.digests = list(digests)


class Acknowledgement(NamedTuple):
    """Identifies the write with which one store made blobs durable. The store can revoke it until it has committed."""

    incarnation: int
    sequence: int


class LogPosition(NamedTuple):
    partition: int
    log_index: int


class BlobSet(Struct):
    """The blobs that one write needs on a majority of stores, by where a store finds them."""

    inline: dict[Digest, bytes] = {}
    uploaded: list[Digest] = []  # On some stores already.
    upload_lists: list[Digest] = []  # Uploaded blobs that list further ones, so that a request stays small.
    published: dict[Digest, list[str]] = {}  # On the workers with these addresses.
    retained: dict[Digest, list[str]] = {}  # Like published, for the retained bucket.
    shareable: Digest | None = (
        None  # One of inline that later jobs may adopt. That copies nothing if it has its own file.
    )
    staging: "BlobSet | None" = None  # The retained blobs of a restored job, for its staging bucket.
    upload_bucket: Bucket | None = None  # Where an append was uploaded. This write makes that bucket garbage.
    log_position: LogPosition | None = None  # Of the only entry that may commit with this write's acknowledgements.

    @property
    def has_worker_sources(self) -> bool:
        return bool(self.published or self.retained or (self.staging and self.staging.has_worker_sources))


class PrepareUpload(Struct, tag=True):
    """Adds to bucket the blobs that the store already holds. Answered by the other digests."""

    bucket: Bucket
    digests: DigestBatch
    job_bucket: Bucket | None = None  # Of the job that an append extends. Its blobs are neither added nor reported.


class HoldUploads(Struct, tag=True):
    """Never answered. The store does not collect bucket until the caller cancels this request or disconnects."""

    bucket: Bucket


class CheckSpace(Struct, tag=True):
    """Raises StoreFullError unless the store has room for a submission that adds byte_count bytes."""

    byte_count: Annotated[int, Meta(ge=0)]


class CopyBlobs(Struct, tag=True):
    """Like PrepareUpload, but the store also pulls from other stores. It skips slow ones: the sender has the blobs."""

    bucket: Bucket
    digests: DigestBatch


class OpenReceiver(Struct, tag=True):
    """The store expects an upload stream with token, and passes it on to next_store, which must expect it too."""

    token: Token
    next_store: str | None


class InstallReceivedBlob(Struct, tag=True):
    """Adds the next file of the upload stream with token to bucket. Answered once that file is durable."""

    token: Token
    bucket: Bucket
    digest: Digest


class PullOutputs(Struct, tag=True):
    """The store pulls blobs from the workers with these addresses. Answered by the digests that it could not get."""

    bucket: Bucket
    sources: Annotated[dict[Digest, list[str]], Meta(max_length=MAX_BATCH_BLOBS)]


class ReserveCutSpace(Struct, tag=True):
    """Answered by whether the job may copy blobs of these sizes to its retained bucket. See store/cut_space.py."""

    job_key: int
    sizes: dict[Digest, int]
    is_required: bool  # The job cannot continue without them.


class ReleaseCutSpace(Struct, tag=True):
    job_key: int
    digests: list[Digest]


class GetCapacity(Struct, tag=True):
    """Answered by the size of the largest blob that the store's file system could hold."""


class HoldFreedBlobs(Struct, tag=True):
    """Never answered. Until it is cancelled, the store deletes the job's freed blobs only if it needs their space."""

    bucket: Bucket  # The job's result bucket.


class StoreBlobs(Struct, tag=True):
    """Answered by an Acknowledgement, once the blobs are durable."""

    bucket: Bucket
    blobs: BlobSet


class FindMissingBlobs(Struct, tag=True):
    """Answered by those of the digests that the store has in no bucket."""

    digests: DigestBatch


class VerifyBlobs(Struct, tag=True):
    """Answered by the digests of which the store has no intact copy that the job of this result bucket keeps."""

    bucket: Bucket
    digests: DigestBatch


def get_submission_bucket(job_id: str, bucket_key: bytes) -> str:
    return sha256(bucket_key + job_id.encode()).hexdigest()[:32]


def get_result_bucket(job: JobRecord) -> str:
    return f"{get_submission_bucket(job.id, job.bucket_key)}-{job.key}"


def get_retained_bucket(result_bucket: str) -> str:
    return result_bucket + _RETAINED_SUFFIX


def get_staging_bucket(bucket: str) -> str:
    """Return where `restore` puts the retained blobs of bucket's job, which may have no key yet. No job has key 0."""
    return get_retained_bucket(f"{get_parent_bucket(bucket)}-0")


def get_owning_bucket(bucket: str) -> str:
    """Return the result bucket of a retained bucket, or the parent of a staging bucket. Any other owns itself."""
    return get_parent_bucket(bucket) if bucket == get_staging_bucket(bucket) else bucket.removesuffix(_RETAINED_SUFFIX)


def list_searched_buckets(bucket: str) -> set[str]:
    """Return the buckets whose blobs count as present in bucket."""
    buckets = {bucket, get_parent_bucket(bucket)}
    if bucket != get_owning_bucket(bucket):
        buckets.add(get_staging_bucket(bucket))
    return buckets


def get_bucket_job_key(bucket: str) -> int:
    """Return the key in the name of a result or retained bucket, or 0 for any other."""
    return int(bucket.removesuffix(_RETAINED_SUFFIX).partition("-")[2] or 0)


def is_result_bucket(bucket: str) -> bool:
    """Return whether a running job writes to bucket. `submit` and `restore` write to the others."""
    return bucket not in (get_parent_bucket(bucket), get_staging_bucket(bucket))


def get_parent_bucket(bucket: str) -> str:
    """Return the submission bucket of a result bucket. A submission bucket is its own parent."""
    return bucket.partition("-")[0]
