"""The versions of what an open job reads by name from outside: its sources, their files, and its image files.

A stored file is not among them. Each submission copies it, so a scratch path may be rewritten between appends.
"""

from collections.abc import Iterable, Iterator, Mapping
from hashlib import sha256
from typing import NamedTuple

from msgspec import msgpack

from forerun.errors import InvalidInputError
from forerun.job.compile.sources import SourceEntry
from forerun.job.format.schema import quote_value
from forerun.job.format.versions import parse_object_version

_HASH_BYTES = 12

VersionTable = dict[bytes, bytes]  # The hash of a version, by that of its kind and location.


class ExternalVersion(NamedTuple):
    kind: str
    location: str  # An absolute path or a URL.
    version: object


def iterate_source_versions(location: str, entries: list[SourceEntry]) -> Iterator[ExternalVersion]:
    """Yield the version of each file, by its real and its declared path, and then that of a directory's listing.

    The same bytes may be uploaded again, so an object counts by its ETag and not by its time or version id.
    """
    versions = {each.suffix: (each.path, each.size, parse_object_version(each.version)[0]) for each in entries}
    for entry in entries:
        for path in dict.fromkeys([entry.path, location.removesuffix("/") + entry.suffix]) if entry.version else ():
            yield ExternalVersion("source", path, versions[entry.suffix])
    if entries[0].suffix:
        yield ExternalVersion("source", location, sorted(versions.items()))


def select_new_versions(versions: Iterable[ExternalVersion], known: Mapping[bytes, bytes]) -> VersionTable:
    """Return the versions that known lacks. Raises InvalidInputError if known has another one of any location."""
    new_versions = {}
    for kind, location, version in versions:
        key, value = _compute_hash((kind, location)), _compute_hash(version)
        if key not in known:
            new_versions[key] = value
        elif known[key] != value:
            raise InvalidInputError(
                f"the {kind} {quote_value(location)} has changed since an earlier submission named it, and the job "
                "would mix two versions; restore it, or give the new version another name"
            )
    return new_versions


def _compute_hash(value: object) -> bytes:
    return sha256(msgpack.encode(value)).digest()[:_HASH_BYTES]
