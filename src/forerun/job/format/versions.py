"""The *version* of a source's file: a text that changes with its content, and is known without reading it.

It is the modification time of an in-place file in nanoseconds, or an object's ETag and version id.
"""

import os

_SEPARATOR = "\n"
_UNVERSIONED_ID = "null"  # S3 overwrites the version with this id.


def format_file_version(status: os.stat_result) -> str:
    return str(status.st_mtime_ns)


def format_object_version(etag: str, version_id: str | None) -> str:
    return etag if version_id in (None, "", _UNVERSIONED_ID) else f"{etag}{_SEPARATOR}{version_id}"


def parse_object_version(version: str) -> tuple[str, str | None]:
    """Return the ETag and the version id."""
    etag, _, version_id = version.partition(_SEPARATOR)
    return etag, version_id or None


def is_immutable(version: str) -> bool:
    return _SEPARATOR in version
