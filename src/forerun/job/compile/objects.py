"""Finds the sizes and versions of the objects and prefixes that a job names. It reads none of them."""

import asyncio
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from typing import NamedTuple

from forerun.concurrency import call_concurrently
from forerun.errors import ForerunError
from forerun.job.compile.sources import SourceEntry, UnreadableFileError
from forerun.job.format import limits
from forerun.job.format.paths import find_path_violation, iterate_ancestors
from forerun.job.format.versions import format_object_version
from forerun.s3.client import S3Client, open_client
from forerun.s3.errors import ObjectNotFoundError
from forerun.s3.locations import ObjectInfo, S3Location, parse_location

_CONCURRENT_REQUEST_COUNT = 32


class ObjectListing(NamedTuple):
    """Like the results of list_source."""

    entries: list[SourceEntry]
    directory_mtimes: dict[str, int]


def list_objects(urls: list[str]) -> dict[str, ObjectListing]:
    """Return the listing of each of urls, or raise UnreadableFileError."""
    with ThreadPoolExecutor(1) as executor:  # This thread may run an event loop.
        return executor.submit(asyncio.run, _list_urls(urls)).result()


async def _list_urls(urls: list[str]) -> dict[str, ObjectListing]:
    listings: dict[str, ObjectListing] = {}

    async def list_url(url: str) -> None:
        try:
            location = parse_location(url)
            listings[url] = await (_list_prefix if location.is_prefix else _find_object)(client, location)
        except (ForerunError, ValueError) as error:
            raise UnreadableFileError(url, error) from error

    try:
        for url in urls:
            parse_location(url)
        url = urls[0]
        client = await open_client()
    except ForerunError as error:
        raise UnreadableFileError(url, error) from error
    with closing(client):
        await list_url(urls[0])  # A wrong endpoint gets one request.
        await call_concurrently(list_url, urls[1:], _CONCURRENT_REQUEST_COUNT)
    return listings


async def _find_object(client: S3Client, location: S3Location) -> ObjectListing:
    try:
        return ObjectListing([_build_entry("", location.bucket, await client.head_object(location))], {})
    except ObjectNotFoundError as error:
        raise ValueError(f"{error}. A prefix needs a final '/'") from error


async def _list_prefix(client: S3Client, prefix: S3Location) -> ObjectListing:
    objects: list[ObjectInfo] = []
    async for page in client.list_objects(prefix):
        objects += page
        if len(objects) > 2 * limits.MAX_FILE_COUNT:  # Half of them may be directory markers.
            raise ValueError(f"the prefix {str(prefix)!r} has more than {limits.MAX_FILE_COUNT:,} objects")
    return build_listing(prefix, objects)


def build_listing(prefix: S3Location, objects: Iterable[ObjectInfo]) -> ObjectListing:
    """An empty object is a *directory marker* if its key ends in "/", or if it is the parent of other keys."""
    objects_by_name = {each.key[len(prefix.key) :]: each for each in objects}
    parents = {parent for name in objects_by_name for parent in iterate_ancestors(name.removesuffix("/"))}
    listing = ObjectListing([], {})
    for name, info in objects_by_name.items():
        path, url = name.removesuffix("/"), str(S3Location(prefix.bucket, info.key))
        if name and (violation := find_path_violation(path)):
            raise ValueError(f"the object {url!r} cannot become a file, because {path!r} {violation}")
        if name == path and name and path not in parents and f"{name}/" not in objects_by_name:
            listing.entries.append(_build_entry(f"/{name}", prefix.bucket, info))
        elif info.size:
            raise ValueError(f"the object {url!r} has {info.size:,} bytes, but its name is that of a directory")
        elif name != path and path not in parents:
            listing.entries.append(SourceEntry(f"/{name}", ""))
            listing.directory_mtimes[f"/{path}"] = info.modified_ns
    if not any(entry.path for entry in listing.entries):
        raise ValueError(f"the prefix {str(prefix)!r} has no objects")
    return listing


def _build_entry(suffix: str, bucket: str, info: ObjectInfo) -> SourceEntry:
    url = str(S3Location(bucket, info.key))
    if not info.etag:
        raise ValueError(f"the server gives no ETag for {url!r}, so a change of it could not be detected")
    return SourceEntry(
        suffix, url, info.size, False, info.modified_ns, format_object_version(info.etag, info.version_id)
    )
