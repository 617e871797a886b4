"""Names of objects, and what is known about them."""

import os
import re
from pathlib import Path

from msgspec import Struct

from forerun.errors import InvalidInputError
from forerun.paths import parse_local_path

MAX_KEY_BYTES = 1024

_SCHEME_PATTERN = re.compile(r"[A-Za-z][A-Za-z0-9+.-]*://")
_LOCATION_PATTERN = re.compile(r"s3://([A-Za-z0-9][A-Za-z0-9._-]{0,254})(?:/(.*))?", re.DOTALL)


class S3Location(Struct, frozen=True, order=True):
    """An object or a prefix. key is literal text: %, ?, # and dots have no special meaning."""

    bucket: str
    key: str

    def __post_init__(self) -> None:
        try:
            size = len(self.key.encode())
        except UnicodeEncodeError:
            raise InvalidInputError(f"the key of {str(self)!r} is not valid UTF-8") from None
        if size > MAX_KEY_BYTES:
            raise InvalidInputError(f"the key of {str(self)!r} has {size:,} bytes; S3 allows {MAX_KEY_BYTES:,}")

    def __str__(self) -> str:
        return f"s3://{self.bucket}/{self.key}"

    @property
    def is_prefix(self) -> bool:
        return not self.key or self.key.endswith("/")

    def normalize(self) -> "S3Location":
        """Remove the empty and "." directories from key, as in a path."""
        *directories, name = self.key.split("/")
        return S3Location(self.bucket, "".join(f"{each}/" for each in directories if each not in ("", ".")) + name)

    def join(self, relative_key: str) -> "S3Location":
        """Append relative_key, after a slash unless this is a prefix already. join("") returns the prefix."""
        return S3Location(self.bucket, self.key + ("" if self.is_prefix else "/") + relative_key)


class ObjectInfo(Struct, frozen=True):
    key: str
    size: int
    etag: str  # Opaque, with its quotes.
    version_id: str | None  # None in listings, and if the version can be overwritten.
    modified_ns: int
    # From the metadata, which listings lack and which a write by another program drops.
    sha256: str = ""  # Attached by an export or a backup.
    is_write_once: bool = False  # Written by a presigned request with if_absent.


class ObjectPart(Struct, frozen=True):
    """A whole object as the source of a copy."""

    location: S3Location
    size: int
    etag: str | None = None  # The copy fails if the object has another.


class PresignedRequest(Struct, frozen=True):
    """Permits one method on one object until it expires. url is a secret."""

    url: str
    headers: dict[str, str]  # Covered by the signature.
    name: str  # The object's s3:// URL, for messages.

    def __repr__(self) -> str:
        return f"PresignedRequest({self.name!r})"


def is_url(text: str) -> bool:
    return _SCHEME_PATTERN.match(text) is not None


def parse_location(text: str) -> S3Location:
    if match := _LOCATION_PATTERN.fullmatch(text):
        return S3Location(match[1], match[2] or "")
    if text.startswith("s3://"):
        # The text is not repeated, because a URL can contain a password.
        raise InvalidInputError("expected s3://BUCKET/KEY, where BUCKET has only letters, digits, '.', '_' and '-'")
    if scheme := _SCHEME_PATTERN.match(text):
        raise InvalidInputError(f"the scheme {scheme[0]} is not supported; expected s3://BUCKET/KEY")
    raise InvalidInputError(f"expected s3://BUCKET/KEY, not {text!r}")


def parse_path_or_location(name: str, value: str | os.PathLike[str]) -> Path | S3Location:
    """name is that of the parameter. A URL must be a str, because a Path has lost one of its slashes."""
    if not (isinstance(value, str) and (scheme := _SCHEME_PATTERN.match(value))):
        return parse_local_path(name, value)
    if scheme[0] != "s3://":
        raise InvalidInputError(f"{name}: expected a local path or s3://BUCKET/PREFIX; found the URL {scheme[0]}...")
    return parse_location(value)
