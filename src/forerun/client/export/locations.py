"""Turns the paths and URLs that users give into destinations."""

import os
from pathlib import Path
from typing import BinaryIO, NamedTuple

from forerun.client.export.directory import DirectoryDestination
from forerun.client.export.files import Destination
from forerun.errors import InvalidInputError
from forerun.s3.locations import S3Location, parse_path_or_location


class LedgerLocation(NamedTuple):
    directory: Destination
    name: str
    local_path: Path | None  # Only a local ledger can be appended to.

    def __str__(self) -> str:
        return str(self.local_path or f"{self.directory.get_location()}{self.name}")


LedgerTarget = LedgerLocation | BinaryIO | None


def parse_destination(name: str, value: str | os.PathLike[str]) -> Destination:
    """name is that of the parameter. For an s3:// URL, this blocks while it resolves the credentials."""
    return _create_destination(parse_path_or_location(name, value))


def parse_ledger_location(value: str | os.PathLike[str]) -> LedgerLocation:
    location = parse_path_or_location("ledger", value)
    if isinstance(location, Path):
        return LedgerLocation(DirectoryDestination(location.parent), location.name, location)
    if location.is_prefix:
        raise InvalidInputError(f"ledger: expected the key of an object; found the prefix {str(location)!r}")
    directory, slash, name = location.key.rpartition("/")
    return LedgerLocation(_create_destination(S3Location(location.bucket, directory + slash)), name, None)


def _create_destination(location: Path | S3Location) -> Destination:
    if isinstance(location, Path):
        return DirectoryDestination(location)
    from forerun.client.export.prefix import PrefixDestination  # Imports botocore.
    from forerun.s3.prefix import S3Prefix

    return PrefixDestination(S3Prefix(location))
