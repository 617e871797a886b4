"""Lets the expressions and calls of a job use only one version of each file of the client's host."""

import os
from collections.abc import Iterable, Mapping
from typing import NamedTuple

from forerun.job.compile.external_files import DigestLookup
from forerun.wdl.calls import TaskLine
from forerun.wdl.host_paths import HostPaths, create_change_error
from forerun.wdl.listings import FileVersion, Listing, read_listing
from forerun.wdl.paths import is_object_url


class StagedSource(NamedTuple):
    """The files at or below one staged path."""

    digests: dict[str, str]  # The SHA-256 of each, or its mtime or ETag if workers read it.
    versions: dict[str, FileVersion]  # This and the next are as in Listing.
    layout_digest: str = ""  # Since version 6 of the run's state.

    def matches_listing(self, listing: Listing) -> bool:
        return self.versions == listing.versions and self.layout_digest in ("", listing.layout_digest)


class InputVersions:
    def __init__(self, host_paths: HostPaths) -> None:
        self._host_paths = host_paths
        self._snapshot_paths = host_paths.snapshot_paths  # A copy's name is its SHA-256.
        self._digests: dict[str, str] = {}  # Those of all sources.
        self.sources: dict[str, StagedSource] = {}

    def add_sources(self, lines: Iterable[TaskLine], get_digests: DigestLookup, is_first: bool) -> None:
        """Record the files that an append stages. Raises InvalidInputError if another version was seen.

        The first submission takes a directory as it is by then, since it may hold a growing log.
        """
        for source_path in list_source_paths(lines):
            digests = {
                path: each if isinstance(each, str) else each.hex() for path, each in get_digests(source_path).items()
            }
            if not digests:  # An invalid line stages nothing.
                continue
            listing = read_listing(source_path)
            changed_paths = set() if is_first and source_path not in digests else self._list_changes(listing, digests)
            first_listing = None if is_first else self._host_paths.listings.get(source_path)
            expected = self.sources.get(source_path) or first_listing or listing
            changed_paths |= expected.versions.keys() ^ listing.versions.keys()
            if source_path not in digests and expected.layout_digest not in ("", listing.layout_digest):
                changed_paths.add(source_path)
            source = self.sources.setdefault(source_path, StagedSource(digests, *listing))
            changed_paths |= source.digests.keys() ^ digests.keys()
            for path, digest in digests.items():
                if self._digests.setdefault(path, digest) != digest or self._differs_from_snapshot(path):
                    changed_paths.add(path)
            changed_paths.update(filter(self._host_paths.has_changed_size, {source_path, *digests}))
            changed_paths.update(self._host_paths.objects.select_changed(digests))
            if changed_paths:
                raise create_change_error(max(changed_paths))  # A file sorts after its directory.

    def adopt_sources(self, sources: Mapping[str, StagedSource], lines: Iterable[TaskLine]) -> bool:
        """Take the sources of lines, which another process has appended, unless one has changed or was touched."""
        paths, objects = list_source_paths(lines), self._host_paths.objects
        if not all(
            path in sources
            and sources[path].matches_listing(read_listing(path))
            and not (is_object_url(path) and sources[path].digests != objects.list_etags(path))
            for path in paths
        ):
            return False
        self.sources = {path: sources[path] for path in paths}
        self._digests = {path: digest for each in self.sources.values() for path, digest in each.digests.items()}
        return True

    def check_snapshots(self) -> None:
        """Raise InvalidInputError if an expression has read another version of a file than the job has staged."""
        for path in filter(self._differs_from_snapshot, self._snapshot_paths.keys() & self._digests.keys()):
            raise create_change_error(path)

    def list_sheet_digests(self) -> dict[str, str]:
        """Return the SHA-256 of each file that an expression has read."""
        return {path: os.path.basename(copy_path) for path, copy_path in self._snapshot_paths.items()}

    def list_etags(self) -> dict[str, str]:
        return self._host_paths.list_etags()

    def _list_changes(self, listing: Listing, digests: Mapping[str, str]) -> set[str]:
        """Return the files that are staged for the first time, and have changed since the invocation first saw them."""
        new_paths, has_changed = digests.keys() - self._digests.keys(), self._host_paths.has_changed
        return {path for path in new_paths if has_changed(path, listing.versions.get(path), digests[path])}

    def _differs_from_snapshot(self, path: str) -> bool:
        copy_path, versions = self._snapshot_paths.get(path), self._host_paths.snapshot_versions
        return copy_path is not None and self._digests[path] not in (os.path.basename(copy_path), versions[path])


def list_source_paths(lines: Iterable[TaskLine]) -> list[str]:
    sources = (source for line in lines for source in line.get("files", {}).values())
    return sorted({each if isinstance(each, str) else each["path"] for each in sources})
