"""Requests that transfer blobs. The receiver of the bytes checks their digest."""

from typing import Annotated

from msgspec import Meta, Struct

from forerun import blocking
from forerun.errors import ClusterUnavailableError
from forerun.outputs import DIGEST_BYTES

CHUNK_BYTES = blocking.CHUNK_BYTES  # read_chunks must yield the pieces of a blob.
SEGMENT_BYTES = 4 * CHUNK_BYTES  # A receiver writes this many bytes at a time, and a store then flushes them.
MAX_BATCH_BLOBS = 1024
SLOW_READ_S = 1.0  # After a disk read of this duration, another source is preferable.
MAX_READ_S = 120.0
MIN_DISK_BYTES_PER_S = 10 << 20  # The slowest rate at which a server is expected to hash and flush a blob.

Digest = Annotated[bytes, Meta(min_length=DIGEST_BYTES, max_length=DIGEST_BYTES)]
UploadId = Annotated[bytes, Meta(min_length=16, max_length=16)]
Offset = Annotated[int, Meta(ge=0, lt=1 << 62)]
ReadTimeout = Annotated[float, Meta(ge=SLOW_READ_S, le=MAX_READ_S)]
# Names the blobs that a store deletes together, and their directory. See forerun.sink.blob_protocol.
BUCKET_PATTERN = r"\A[0-9a-f]{32}(-[0-9]{1,20}(-retained)?)?\Z"
Bucket = Annotated[str, Meta(pattern=BUCKET_PATTERN)]


class SlowReadError(ClusterUnavailableError):
    """A disk read outlasted its timeout. The blob may be intact."""


class ProbeServer(Struct, tag="blobs.probe"):
    """Answered at once, ahead of queued reads. It tells a busy server from a paused or unreachable one."""


class ReadBlobs(Struct, tag="blobs.read"):
    """Answered by a list of BlobEntry for a nonempty prefix of digests that holds about CHUNK_BYTES at most."""

    digests: Annotated[list[Digest], Meta(min_length=1, max_length=MAX_BATCH_BLOBS)]
    timeout_s: ReadTimeout = MAX_READ_S  # For one disk read, also one that is ahead in the server's queue.


# The content of a blob of at most CHUNK_BYTES, the size of a larger one, or None for a missing one.
BlobEntry = bytes | int | None


class ReadChunk(Struct, tag="blobs.read_chunk"):
    """Answered by up to CHUNK_BYTES of the blob."""

    digest: Digest
    offset: Offset
    timeout_s: ReadTimeout = MAX_READ_S


class VerifyBlob(Struct, tag="blobs.verify"):
    """Reports a digest mismatch. The server answers at once, then checks its copy and discards a corrupt one."""

    digest: Digest


class WriteBlobs(Struct, tag="blobs.write"):
    bucket: Bucket
    blobs: Annotated[dict[Digest, bytes], Meta(max_length=MAX_BATCH_BLOBS)]


class OpenUpload(Struct, tag="blobs.open_upload"):
    """Never answered. The server keeps the chunks of upload_id until the caller cancels this or disconnects."""

    upload_id: UploadId


class WriteChunk(Struct, tag="blobs.write_chunk"):
    upload_id: UploadId
    offset: Offset
    data: Annotated[bytes, Meta(max_length=CHUNK_BYTES)]


class FinishUpload(Struct, tag="blobs.finish_upload"):
    """Turns the chunks of upload_id into a blob."""

    upload_id: UploadId
    bucket: Bucket
    digest: Digest


def compute_copy_timeout_s(byte_count: float) -> float:
    """Return how long to await a node's reply to a request for copies. A node whose disk hangs still answers pings."""
    return MAX_READ_S + byte_count / MIN_DISK_BYTES_PER_S
