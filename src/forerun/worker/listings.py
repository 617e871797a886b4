"""Remembers the listings behind the latest fingerprints on this host, so that a changed file can be named."""

import zlib
from collections.abc import Collection
from hashlib import sha256

from forerun.formats import StoredFormat
from forerun.host_cache import update_cached_value

_MAX_LISTING_COUNT = 8  # Of one subject.
_LOCK_TIMEOUT_S = 5.0
_LISTINGS_FORMAT = StoredFormat("listings", 1, dict[bytes, bytes])  # Compressed, by digest, the newest last.


def save_listing(subject: str, listing: bytes) -> bytes:
    """Return the digest of listing, which has a line for each file: its path, a NUL and what identifies it. Blocks."""
    digest = sha256(listing).digest()

    def add_listing(saved: dict[bytes, bytes] | None) -> dict[bytes, bytes]:
        if saved and digest in saved:
            return saved
        return dict([*(saved or {}).items(), (digest, zlib.compress(listing, 1))][-_MAX_LISTING_COUNT:])

    update_cached_value(_name_file(subject), _LISTINGS_FORMAT, add_listing, _LOCK_TIMEOUT_S)
    return digest


def find_changed_path(subject: str, earlier_digests: Collection[bytes], digest: bytes) -> bytes:
    """Return b"" if this host does not know both listings. The digests may be prefixes of one length. Blocks."""
    saved = update_cached_value(_name_file(subject), _LISTINGS_FORMAT, lambda saved: saved or {}, _LOCK_TIMEOUT_S)
    listings = {key[: len(digest)]: data for key, data in saved.items()}
    if digest not in listings or not (earlier := [key for key in listings if key in earlier_digests]):
        return b""
    try:
        old_lines, new_lines = (set(zlib.decompress(listings[key]).split(b"\n")) for key in (earlier[-1], digest))
    except zlib.error:
        return b""
    paths = (line.partition(b"\0")[0] for line in old_lines ^ new_lines)
    return min(paths, key=lambda path: (path.endswith(b"/"), b"bin/" not in path, path), default=b"")


def _name_file(subject: str) -> str:
    return f"listings-{zlib.crc32(subject.encode()):08x}"
