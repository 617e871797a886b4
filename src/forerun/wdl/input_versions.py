"""Lets the expressions and jobs of an invocation use only one version of each file of the client's host."""

import os
from collections.abc import Mapping

from forerun.errors import InvalidInputError


class InputVersions:
    def __init__(self, snapshot_paths: Mapping[str, str]) -> None:
        """snapshot_paths has the copy of each file that an expression has read. A copy's name is its SHA-256."""
        self._snapshot_paths = snapshot_paths
        self._source_files: dict[str, set[str]] = {}  # The paths at or below each staged path.
        self._digests: dict[str, bytes] = {}  # Of each staged file.

    def add_source(self, source_path: str, digests: Mapping[str, bytes]) -> None:
        """Record the files that a job stages. Raises InvalidInputError if another version was staged or read."""
        changed_paths = self._source_files.setdefault(source_path, set(digests)) ^ digests.keys()
        for path, digest in digests.items():
            if self._digests.setdefault(path, digest) != digest or self._differs_from_snapshot(path):
                changed_paths.add(path)
        if changed_paths:
            raise _create_change_error(min(changed_paths))

    def check_snapshots(self) -> None:
        """Raise InvalidInputError if an expression has read another version of a file than a job has staged."""
        for path in filter(self._differs_from_snapshot, self._snapshot_paths.keys() & self._digests.keys()):
            raise _create_change_error(path)

    def _differs_from_snapshot(self, path: str) -> bool:
        snapshot_path = self._snapshot_paths.get(path)
        return snapshot_path is not None and os.path.basename(snapshot_path) != self._digests[path].hex()


def _create_change_error(path: str) -> InvalidInputError:
    return InvalidInputError(f"{path!r} has changed during the run, whose outputs would mix two versions of it")
