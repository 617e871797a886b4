"""What a store and a fetcher send each other, as frames."""

from msgspec import Struct

from forerun.blobs.protocol import CHUNK_BYTES
from forerun.net.tls import Credentials
from forerun.store.disk.packs import Extent

FETCHER_HEARTBEAT_INTERVAL_S = 2.0  # An idle fetcher sends an empty FetchResult this often.
FULL_RESULT_BYTES = 4 << 20
MAX_RESULT_BYTES = FULL_RESULT_BYTES + 2 * CHUNK_BYTES  # With the blob that fills the result, and the padding.


class FetcherConfig(Struct, tag=True):
    """The first message to a fetcher."""

    credentials: Credentials
    stall_timeout_s: float


class FetchBlobs(Struct, tag=True):
    """Each digest appears in one later FetchResult."""

    bucket: str
    digests: dict[str, list[bytes]]  # By worker address.


class FetchResult(Struct):
    """Followed by byte_count bytes of padded pack entries, whose digests the fetcher has checked."""

    bucket: str = ""
    byte_count: int = 0
    extents: list[Extent] = []
    skipped_digests: list[bytes] = []  # Of blobs that are large, missing or corrupt, or whose worker failed.
    failed_addresses: list[str] = []
