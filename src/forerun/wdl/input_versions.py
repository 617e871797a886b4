"""Lets the expressions and jobs of an invocation use only one version of each file of the client's host."""

import os
from collections.abc import Mapping

from forerun.errors import InvalidInputError
from forerun.wdl.host_paths import HostPaths


class InputVersions:
    def __init__(self, host_paths: HostPaths) -> None:
        self._host_paths = host_paths
        self._snapshot_paths = host_paths.snapshot_paths  # A copy's name is its SHA-256.
        self._source_files: dict[str, set[str]] = {}  # The paths at or below each staged path.
        self._digests: dict[str, bytes | str] = {}  # Of each staged file; its mtime or ETag if workers read it.

    def add_source(self, source_path: str, digests: Mapping[str, bytes | str]) -> None:
        """Record the files that a job stages. Raises InvalidInputError if another version was seen."""
        changed_paths = self._source_files.setdefault(source_path, set(digests)) ^ digests.keys()
        for path, digest in digests.items():
            if self._digests.setdefault(path, digest) != digest or self._differs_from_snapshot(path):
                changed_paths.add(path)
        changed_paths.update(filter(self._host_paths.has_changed_size, {source_path, *digests}))
        changed_paths.update(self._host_paths.objects.select_changed(digests))
        if changed_paths:
            raise _create_change_error(max(changed_paths))  # A file sorts after its directory.

    def check_snapshots(self) -> None:
        """Raise InvalidInputError if an expression has read another version of a file than a job has staged."""
        for path in filter(self._differs_from_snapshot, self._snapshot_paths.keys() & self._digests.keys()):
            raise _create_change_error(path)

    def list_sheet_digests(self) -> dict[str, str]:
        """Return the SHA-256 of each file that an expression has read."""
        return {path: os.path.basename(copy_path) for path, copy_path in self._snapshot_paths.items()}

    def _differs_from_snapshot(self, path: str) -> bool:
        if (snapshot_path := self._snapshot_paths.get(path)) is None:
            return False
        if isinstance(digest := self._digests[path], str):
            return digest != self._host_paths.snapshot_versions[path]
        return os.path.basename(snapshot_path) != digest.hex()


def _create_change_error(path: str) -> InvalidInputError:
    return InvalidInputError(f"{path!r} has changed during the run, whose outputs would mix two versions of it")
