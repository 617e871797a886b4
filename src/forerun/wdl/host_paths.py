"""The files of the client's host that a workflow may use. Otherwise the text that a command prints could name any."""

import io
import os
import re
import stat
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import cache
from hashlib import sha256
from itertools import product
from pathlib import Path
from typing import BinaryIO, TypeVar

from WDL import Error
from WDL._util import pathsize

from forerun.errors import InvalidInputError
from forerun.job.compile.sources import FileContent, hash_file
from forerun.job.format.paths import find_path_violation
from forerun.job.format.versions import format_file_version
from forerun.paths import parse_local_path
from forerun.wdl.listings import FileVersion, Listing, read_listing
from forerun.wdl.objects import ObjectTable
from forerun.wdl.paths import is_object_url, is_uri, list_ancestors, resolve_host_path

T = TypeVar("T")

MAX_SAMPLE_SHEET_BYTES = 64 << 20

_FIELD_PATTERNS = [re.compile(r"""[^,;"'\t\r\n]+"""), re.compile(r"""[^,;"'\s\[\]{}]+""")]  # With and without spaces.


class HostPaths:
    """Allows a path that was added or lies below one, and a file that an added string or text file names.

    It serves all expansions of an invocation and repeats its first answers, so a change on the host drops no call.
    """

    def __init__(self) -> None:
        self._roots: set[str] = set()
        self._allowed_roots: set[str] = set()
        self._named_paths: set[str] = set()
        self._strings: set[str] = set()  # Those that name _named_paths.
        self.source_directories: set[str] = set()  # Where relative paths start from WDL 1.2 on.
        self._unread_files: list[str] = []
        self._is_sorted = False
        self.objects = objects = ObjectTable()
        self.versions: dict[str, FileVersion] = {}  # This and the next two are as the invocation first saw them.
        self.listings: dict[str, Listing] = {}  # Of directories.
        self._digests: dict[str, str] = {}
        self.is_file = _dispatch_by_path(self._record_file, objects.is_file)
        self.is_directory = _dispatch_by_path(self._record_directory, objects.is_directory)
        self.measure_size = _dispatch_by_path(self._read_size, objects.measure_size)
        self.list_empty_tree = _dispatch_by_path(_list_empty_tree, lambda url: [])
        self.snapshot_paths: dict[str, str] = {}  # The copy of each file that an expression has read.
        self.snapshot_versions: dict[str, str] = {}  # Their modification times or ETags.

    def read_file(self, path: str) -> bytes:
        """Return the content for a snapshot. Raises miniwdl's InputError, or InvalidInputError if it has changed."""
        if is_object_url(path):
            content, self.snapshot_versions[path] = self.objects.read_file(path)
        else:
            try:
                with open(path, "rb") as file:
                    content, status = file.read(), os.fstat(file.fileno())
            except OSError as error:
                raise Error.InputError(f"cannot read {path!r}: {error.strerror}") from None
            version = status.st_size, status.st_mtime_ns
            if self.has_changed(path, version, digest := sha256(content).hexdigest()):
                raise create_change_error(path)
            self._digests[path] = digest
            self.snapshot_versions[path] = format_file_version(status)
        self.objects.expect_files(_iterate_fields(io.BytesIO(content)) if b"s3://" in content else ())
        return content

    def hash_file(self, path: str) -> str:
        """Return the SHA-256 of an input. From now on, the file may be rewritten with that content."""
        return self._digests.setdefault(path, sha256(Path(path).read_bytes()).hexdigest())

    def hash_small_files(self) -> dict[str, FileContent]:
        """Like hash_file, for each one so far that lies in no directory input. Returns the results by real path."""
        paths = {path for path, (size, _) in self.versions.items() if size <= MAX_SAMPLE_SHEET_BYTES}
        paths.difference_update(self._digests, *(each.versions for each in self.listings.values()))
        contents = {}

        def record_digest(path: str) -> None:
            with suppress(OSError, ValueError):
                content = contents[os.path.realpath(path)] = hash_file(path)
                if (content.size, content.mtime_ns) == self.versions[path]:
                    self._digests[path] = content.digest.hex()

        with ThreadPoolExecutor() as executor:
            list(executor.map(record_digest, paths))
        return contents

    def has_changed(self, path: str, version: FileVersion | None, digest: str) -> bool:
        """Return whether a file that now has version and digest differs from the one that the invocation first saw."""
        return self.versions.get(path, version) != version and self._digests.get(path) != digest

    def list_etags(self) -> dict[str, str]:
        """Return those of the objects that are inputs, or that an expression has read."""
        urls = (each for each in (*self._roots, *self.snapshot_paths) if is_object_url(each) and self.is_file(each))
        return {url: self.objects.list_etags(url)[url] for url in urls}

    def record_named_files(self) -> None:
        """Fix the version of each file that a string or a read sheet names, since it may be used much later."""
        fields = (field for path in self.snapshot_paths for field in _iterate_fields(self._open_sheet(path)))
        for directory, string in product({os.getcwd(), *self.source_directories}, self._strings.union(fields)):
            if not is_uri(path := resolve_host_path(directory, string)):
                self._record_file(path)

    def _record_file(self, path: str) -> bool:
        with suppress(OSError, ValueError):
            if path not in self.versions and stat.S_ISREG((status := os.stat(path)).st_mode):
                self.versions[path] = status.st_size, status.st_mtime_ns
        return path in self.versions

    def _record_directory(self, path: str) -> bool:
        if self.is_file(path) or not os.path.isdir(path):
            return False
        listing = self.listings[path] = read_listing(path)
        self.versions |= {each: version for each, version in listing.versions.items() if each not in self.versions}
        return True

    def add_path(self, path: str) -> None:
        if path not in self._roots and self.is_file(path):
            self._unread_files.append(path)
            self.measure_size(path)
        self._roots.add(path.rstrip("/"))

    def allow_paths(self, paths: Iterable[str | os.PathLike[str]]) -> None:
        """Unlike below an added path, a file below one of these must exist even if it is optional."""
        for path in (os.fspath(each) for each in paths):
            root = path if is_object_url(path) else os.path.abspath(parse_local_path("allowed_paths", path))
            self._allowed_roots.add(root.rstrip("/"))

    def has_path(self, path: str, is_directory: bool) -> bool:
        """Raises for a missing file outside the added directories, so a typo in a sample sheet does not become None."""
        if is_uri(path):
            self.check_path(path)  # No request is sent for a URL that only a command has named.
        if self.is_directory(path) if is_directory else self.is_file(path):
            return bool(self.check_path(path))
        if self._roots.isdisjoint(list_ancestors(path)):
            raise Error.InputError(f"{path!r} is not an existing {'directory' if is_directory else 'file'}")
        return False

    def has_changed_size(self, path: str) -> bool:
        """The first call for an unmeasured path fixes the result of measure_size."""
        return not is_object_url(path) and self.measure_size(path) != self._read_size(path)

    def _read_size(self, path: str) -> int:
        return os.path.getsize(path) if self.is_file(path) else int(pathsize(path))

    def add_strings(self, strings: Iterable[str]) -> None:
        directory, added = os.getcwd(), set(strings)
        self._strings |= added
        self._named_paths.update(resolve_host_path(directory, string) for string in added)

    def check_path(self, path: str) -> str:
        """Return path, or raise miniwdl's InputError."""
        check_uri(path)
        is_below_root = any(each in self._roots or each in self._allowed_roots for each in list_ancestors(path))
        if not (is_below_root or ((is_object_url(path) or self.is_file(path)) and self._is_named(path))):
            raise Error.InputError(
                f"{path!r} is neither among the workflow's inputs nor an output of a call; --allow-path permits it"
            )
        return path

    def _is_named(self, path: str) -> bool:
        """Reads the snapshots and then the smallest files first, so that finding a sample sheet reads no genome."""
        if not self._is_sorted:
            self._unread_files.sort(key=lambda each: (each in self.snapshot_paths, -self.measure_size(each)))
            self._is_sorted = True
        while path not in self._named_paths and self._unread_files:
            if self.measure_size(sheet_path := self._unread_files.pop()) <= MAX_SAMPLE_SHEET_BYTES:
                with suppress(OSError, Error.InputError), self._open_sheet(sheet_path) as file:
                    self.add_strings(fields := list(_iterate_fields(file)))
                    self.objects.expect_files(fields)
        return path in self._named_paths

    def _open_sheet(self, path: str) -> BinaryIO:
        path = self.snapshot_paths.get(path, path)
        return io.BytesIO(self.objects.read_file(path)[0]) if is_object_url(path) else open(path, "rb")


def create_change_error(path: str) -> InvalidInputError:
    return InvalidInputError(f"{path!r} has changed during the run, whose outputs would mix two versions of it")


def check_uri(path: str) -> None:
    """Raise miniwdl's InputError for a URI, unless it is an s3:// URL that cannot lead out of a prefix."""
    if is_object_url(path) and (violation := find_path_violation(path.removeprefix("s3://"))):
        raise Error.InputError(f"the key of {path!r} {violation}")
    if is_uri(path) and not is_object_url(path):
        raise Error.InputError(f"{path!r} is a URI, but not an s3:// one; download the file and give its path")


def _dispatch_by_path(get_local: Callable[[str], T], get_remote: Callable[[str], T]) -> Callable[[str], T]:
    return cache(lambda path: get_remote(path) if is_object_url(path) else get_local(path))


def _list_empty_tree(path: str) -> list[str]:
    """If path is a directory with no file below it, return its directories as suffixes of path. Otherwise return []."""
    suffixes = []
    for directory, _, file_names in os.walk(path, onerror=_raise_unreadable, followlinks=True):
        if file_names:
            return []
        suffixes.append(directory.removeprefix(path))
    return sorted(suffixes)


def _raise_unreadable(error: OSError) -> None:
    raise Error.InputError(f"cannot read {error.filename!r}: {error.strerror}")


def _iterate_fields(file: BinaryIO) -> Iterator[str]:
    """Yield the fields of a CSV, TSV, JSON or YAML file, and nothing for a binary one."""
    with suppress(UnicodeDecodeError), io.TextIOWrapper(file, encoding="utf-8-sig") as lines:
        for line in lines:
            yield from {field.strip() for pattern in _FIELD_PATTERNS for field in pattern.findall(line)}
