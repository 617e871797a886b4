"""The S3 objects and prefixes of an invocation, as it first saw them. A prefix is named without its final slash."""

from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import suppress
from functools import cached_property
from typing import TYPE_CHECKING, TypeVar

from WDL import Error

from forerun.errors import ClusterUnavailableError
from forerun.job.compile.sources import ObjectListing, SourceEntry, UnreadableFileError
from forerun.job.format.versions import parse_object_version
from forerun.wdl.paths import is_object_url

if TYPE_CHECKING:
    from forerun.job.compile.objects import ObjectLister

T = TypeVar("T")


class ObjectTable:
    """Its methods raise miniwdl's InputError, or ClusterUnavailableError during an outage."""

    def __init__(self) -> None:
        self.listings: dict[str, ObjectListing] = {}  # By URL, with the final slash. No entries if it does not exist.
        self._expected_urls: set[str] = set()
        self._etags: dict[str, str] = {}

    def expect_files(self, paths: Iterable[str]) -> None:
        """The first question about one of the URLs among paths finds all of them at once."""
        self._expected_urls.update(path for path in paths if is_object_url(path) and not path.endswith("/"))

    def is_file(self, url: str) -> bool:
        return "/" in url.removeprefix("s3://") and bool(self._list_entries(url))

    def is_directory(self, url: str) -> bool:
        """An empty object may be the marker of a directory."""
        has_content = self.is_file(url) and self._list_entries(url)[0].size > 0
        return not has_content and bool(self._list_entries(f"{url}/"))

    def measure_size(self, url: str) -> int:
        return sum(entry.size for entry in self._list_entries(f"{url}/" if self.is_directory(url) else url))

    def read_file(self, url: str) -> tuple[bytes, str]:
        """Return the content and its ETag."""
        if not self.is_file(url):
            raise Error.InputError(f"{url!r} is not an existing file")
        entry = self._list_entries(url)[0]
        return _convert_errors(lambda: self._lister.read_object(entry)), parse_object_version(entry.version)[0]

    def list_etags(self, url: str) -> dict[str, str]:
        """url is that of an object, or of a prefix with its final slash."""
        entries = (each for each in self._list_entries(url) if not each.suffix.endswith("/"))
        return {url.removesuffix("/") + each.suffix: parse_object_version(each.version)[0] for each in entries}

    def select_changed(self, etags: Mapping[str, str]) -> Iterator[str]:
        return (url for url, etag in etags.items() if self._etags.get(url, etag) != etag)

    @cached_property
    def _lister(self) -> "ObjectLister":
        from forerun.job.compile.objects import ObjectLister  # Only a workflow with URLs pays for importing botocore.

        return ObjectLister()

    def _list_entries(self, url: str) -> list[SourceEntry]:
        if url in self._expected_urls and url not in self.listings:
            urls, self._expected_urls = sorted(self._expected_urls - self.listings.keys()), set()
            with suppress(Error.InputError):  # The workflow may not use the one that has caused it.
                self._add_entries(urls)
        if url not in self.listings:
            self._add_entries([url])
        return self.listings[url].entries

    def _add_entries(self, urls: list[str]) -> None:
        listings = _convert_errors(lambda: self._lister.list_urls(urls, is_required=False))
        for url in urls:
            self.listings[url] = listings.get(url) or ObjectListing([], {})
            for entry in self.listings[url].entries:
                self._etags.setdefault(entry.path, parse_object_version(entry.version)[0])


def _convert_errors(function: Callable[[], T]) -> T:
    try:
        return function()
    except UnreadableFileError as error:
        if isinstance(error.cause, ClusterUnavailableError):
            raise error.cause from None
        raise Error.InputError(str(error)) from None
