"""Finds the sizes and versions of the objects and prefixes that a job names."""

from collections.abc import Coroutine, Iterable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import closing, contextmanager, suppress
from functools import cache, partial
from typing import TypeVar

import uvloop

from forerun.concurrency import call_concurrently
from forerun.errors import ForerunError
from forerun.job.compile.sources import ObjectListing, SourceEntry, UnreadableFileError
from forerun.job.format import limits
from forerun.job.format.paths import find_path_violation, iterate_ancestors
from forerun.job.format.versions import format_object_version, parse_object_version
from forerun.machine import get_core_count
from forerun.process_pool import ProcessPool
from forerun.s3.client import Credentials, S3Client, open_client, try_repeatedly
from forerun.s3.errors import ObjectNotFoundError
from forerun.s3.locations import ObjectInfo, S3Location, parse_location
from forerun.s3.requests import close_session
from forerun.s3.transfer import download_range

T = TypeVar("T")

_CONCURRENT_REQUEST_COUNT = 64
_MAX_READ_COUNT = 4
_URLS_PER_BATCH = 1000  # Their requests take about as much CPU time as the start of a process.
_MAX_PROCESS_COUNT = 8


class MissingObjectError(ValueError):
    pass


class ObjectLister:
    """Its methods block, and raise UnreadableFileError."""

    def __init__(self, credentials: Credentials | None = None) -> None:
        self._credentials = credentials
        self._client: S3Client | None = None

    def close(self) -> None:
        if self._client:
            self._client.close()

    def list_urls(self, urls: list[str], is_required: bool = True) -> dict[str, ObjectListing]:
        """Return the listing of each of urls. Unless is_required, one that does not exist is left out."""
        with closing(ListingQueue(self, is_required)) as queue:
            queue.add_urls(urls)
            return queue.collect_listings()

    def list_batch(self, urls: list[str], is_required: bool) -> dict[str, ObjectListing]:
        """Like list_urls, in this process."""
        return _run_coroutine(self._list_urls(urls, is_required)) if urls else {}

    def freeze_credentials(self) -> Credentials:
        """Call this after a listing."""
        assert self._client
        return self._client.freeze_credentials()

    def read_object(self, entry: SourceEntry) -> bytes:
        """Return what two reads agree on, because no audit covers a value that the client puts into a command."""

        async def read_content() -> bytes:
            (etag, version_id), content = parse_object_version(entry.version), bytearray()
            client = await self._open_client()
            request = await client.presign_get(parse_location(entry.path), version_id, None if version_id else etag)
            await download_range(request, 0, entry.size, content.extend)
            return bytes(content)

        contents: list[bytes] = []
        with _name_errors(entry.path):
            while (content := _run_coroutine(try_repeatedly(read_content))) not in contents:
                contents.append(content)
                if len(contents) == _MAX_READ_COUNT:
                    raise ValueError(f"{_MAX_READ_COUNT} reads of {entry.path!r} have each returned other bytes")
        return content

    async def _open_client(self) -> S3Client:
        self._client = self._client or await open_client(credentials=self._credentials)
        return self._client

    async def _list_urls(self, urls: list[str], is_required: bool) -> dict[str, ObjectListing]:
        listings: dict[str, ObjectListing] = {}

        async def list_url(url: str) -> None:
            with _name_errors(url), suppress(*[] if is_required else [MissingObjectError]):
                location = parse_location(url)
                list_location = _list_prefix if location.is_prefix else _find_object
                listings[url] = await list_location(client, location)

        with _name_errors(urls[0]):
            client = await self._open_client()
        await call_concurrently(list_url, urls, _CONCURRENT_REQUEST_COUNT)
        return listings


class ListingQueue:
    """Lists URLs in child processes while its caller finds more of them. Few URLs are listed at the end instead."""

    def __init__(self, lister: ObjectLister, is_required: bool = True) -> None:
        self._lister = lister
        self._is_required = is_required
        self._added_urls: set[str] = set()
        self._unsent_urls: list[str] = []
        self._listings: dict[str, ObjectListing] = {}
        self._error: UnreadableFileError | None = None
        self._process_count = min(get_core_count(), _MAX_PROCESS_COUNT)
        self._pool = ProcessPool(self._process_count)
        self._batches: list[Future[dict[str, ObjectListing]]] = []

    def close(self) -> None:
        self._pool.close()

    def add_urls(self, urls: Iterable[str]) -> None:
        """An UnreadableFileError is deferred until collect_listings."""
        self._unsent_urls += [url for url in dict.fromkeys(urls) if url not in self._added_urls]
        self._added_urls.update(self._unsent_urls)
        if len(self._added_urls) >= 2 * _URLS_PER_BATCH and self._process_count > 1 and not self._error:
            try:
                self._send_batches(_URLS_PER_BATCH)
            except UnreadableFileError as error:
                self._error = error

    def collect_listings(self) -> dict[str, ObjectListing]:
        """Return the result of ObjectLister.list_urls for all added URLs."""
        if self._error:
            raise self._error
        if self._batches:
            self._send_batches(1)
        else:
            self._unsent_urls.sort()
            self._list_first_url()
        listings = self._listings | self._lister.list_batch(self._unsent_urls, self._is_required)
        for batch in self._batches:
            listings |= batch.result()
        return listings

    def _list_first_url(self) -> None:
        """A wrong endpoint gets one request."""
        self._listings |= self._lister.list_batch(self._unsent_urls[:1], self._is_required)
        del self._unsent_urls[:1]

    def _send_batches(self, min_url_count: int) -> None:
        if not self._batches:
            self._list_first_url()
        while len(self._unsent_urls) >= min_url_count:
            list_batch = partial(_list_batch, self._lister.freeze_credentials(), self._is_required)
            self._batches.append(self._pool.submit_call(list_batch, self._unsent_urls[:_URLS_PER_BATCH]))
            del self._unsent_urls[:_URLS_PER_BATCH]


def _list_batch(credentials: Credentials, is_required: bool, urls: list[str]) -> dict[str, ObjectListing]:
    return _get_process_lister(credentials).list_batch(urls, is_required)


_get_process_lister = cache(ObjectLister)


def _run_coroutine(coroutine: Coroutine[None, None, T]) -> T:
    """The calling thread may run an event loop of its own. An interruption cancels coroutine."""
    with closing(uvloop.new_event_loop()) as loop, ThreadPoolExecutor(1) as executor:
        task = loop.create_task(coroutine)
        try:
            return executor.submit(loop.run_until_complete, task).result()
        finally:
            loop.call_soon_threadsafe(task.cancel)
            executor.submit(loop.run_until_complete, close_session())


@contextmanager
def _name_errors(url: str) -> Iterator[None]:
    try:
        yield
    except (ForerunError, ValueError) as error:
        raise UnreadableFileError(url, error) from error


async def _find_object(client: S3Client, location: S3Location) -> ObjectListing:
    try:
        return ObjectListing([_build_entry("", location.bucket, await client.head_object(location))], {})
    except ObjectNotFoundError as error:
        raise MissingObjectError(f"{error}. A prefix needs a final '/'") from error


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
        raise MissingObjectError(f"the prefix {str(prefix)!r} has no objects")
    return listing


def _build_entry(suffix: str, bucket: str, info: ObjectInfo) -> SourceEntry:
    url = str(S3Location(bucket, info.key))
    if not info.etag:
        raise ValueError(f"the server gives no ETag for {url!r}, so a change of it could not be detected")
    return SourceEntry(
        suffix, url, info.size, False, info.modified_ns, format_object_version(info.etag, info.version_id)
    )
