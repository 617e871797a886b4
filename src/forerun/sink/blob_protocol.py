"""The requests that write blobs to a store. Each is safe to send more than once."""

from msgspec import Struct

from forerun.blobs.protocol import Digest
from forerun.errors import BlobUnavailableError


class MissingUploadError(BlobUnavailableError):
    """The stores no longer hold an uploaded blob. The writer must upload it again."""


class BlobSet(Struct):
    """The blobs that one write needs on a majority of stores, by where a store finds them."""

    inline: dict[Digest, bytes] = {}
    uploaded: list[Digest] = []  # On some stores already.
    published: dict[Digest, list[str]] = {}  # On the workers with these addresses.


class PinBlobs(Struct, tag=True):
    """Defers the collection of blobs that are about to be uploaded. Schedulers send it too."""

    job_id: str
    digests: list[Digest]


class PublishBlobs(Struct, tag=True):
    job_id: str
    blobs: BlobSet


class StoreBlobs(Struct, tag=True):
    """Answered by the store's incarnation, once the blobs are durable."""

    job_id: str
    blobs: BlobSet


class FindMissingBlobs(Struct, tag=True):
    """Answered by those of the digests that the store lacks."""

    digests: list[Digest]
