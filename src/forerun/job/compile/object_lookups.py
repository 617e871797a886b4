"""Looks up the objects that a job names while its later lines are still being parsed."""

from collections.abc import Iterable, Mapping
from contextlib import ExitStack, closing
from typing import TYPE_CHECKING

from forerun.job.compile.parser import ParsedChunk
from forerun.job.compile.sources import ObjectListing
from forerun.s3.locations import is_url

if TYPE_CHECKING:
    from forerun.job.compile.objects import ListingQueue


class ObjectLookups:
    def __init__(self, known_listings: Mapping[str, ObjectListing]) -> None:
        self._known_listings = known_listings
        self._queue: ListingQueue | None = None
        self._stack = ExitStack()

    def close(self) -> None:
        self._stack.close()

    def add_chunk(self, chunk: ParsedChunk) -> None:
        self._add_urls(
            source.path for (items, _), _ in chunk.file_declarations for _, source in items if is_url(source.path)
        )

    def collect_listings(self, urls: list[str]) -> dict[str, ObjectListing]:
        """Return the listing of each of urls, or raise UnreadableFileError."""
        with closing(self):
            self._add_urls(urls)
            listings = self._queue.collect_listings() if self._queue else {}
        return {url: listings[url] if url in listings else self._known_listings[url] for url in urls}

    def _add_urls(self, urls: Iterable[str]) -> None:
        if not (urls := [url for url in urls if url not in self._known_listings]):
            return
        if self._queue is None:
            from forerun.job.compile.objects import ListingQueue, ObjectLister  # Only a job with URLs imports botocore.

            lister = self._stack.enter_context(closing(ObjectLister()))
            self._queue = self._stack.enter_context(closing(ListingQueue(lister)))
        self._queue.add_urls(urls)
