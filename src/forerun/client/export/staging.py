"""The lock and the temporary files of one export to an output directory."""

import os
import shutil
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from forerun.client.export.destinations import create_output_directory, describe_broken_link
from forerun.errors import InvalidInputError
from forerun.job.format.paths import STAGING_DIRECTORY_NAME
from forerun.locks import hold_lock_file

_LOCK_FILE_NAME = "lock"
_RECORD_FILE_NAME = "directories"
CONTROL_PATHS = {f"{STAGING_DIRECTORY_NAME}/{name}" for name in (_LOCK_FILE_NAME, _RECORD_FILE_NAME)}


class StagingArea:
    """Provides, for each destination, a temporary directory in the nearest directory that existed before.

    A file is thus created with the filesystem, group and ACL that it would get in its destination, and only those who
    may read it there can reach it. A record in the main staging directory lets the next export remove it.
    """

    def __init__(self, output_directory: Path) -> None:
        self._output_directory = output_directory
        # Even where the lock has no effect, as on NFS mounted with nolock, two exports never share a temporary file.
        self._name = os.urandom(8).hex()
        self._existing_ancestors = {"": ""}  # By destination.
        self._directories: dict[str, Path] = {}  # By existing ancestor.

    def get_directory(self, destination: str) -> Path:
        """Return the temporary directory for destination, a directory relative to the output directory."""
        descendants = []
        while destination not in self._existing_ancestors:
            descendants.append(destination)
            destination = destination.rpartition("/")[0]
        ancestor = self._existing_ancestors[destination]
        for descendant in reversed(descendants):
            if os.path.lexists(path := self._output_directory / descendant):
                if not os.path.exists(path):
                    raise InvalidInputError(f"cannot export into {str(path)!r}: {describe_broken_link(path)}")
                ancestor = descendant
            self._existing_ancestors[descendant] = ancestor
        if ancestor not in self._directories:
            self._directories[ancestor] = self._create_directory(self._output_directory / ancestor)
        return self._directories[ancestor]

    def _create_directory(self, destination: Path) -> Path:
        directory = destination / STAGING_DIRECTORY_NAME / self._name
        if destination != self._output_directory:
            # Two destinations may be links to one directory. The record is no link, because exFAT and SMB have none.
            directory = directory.with_name(f"{self._name}-{len(self._directories)}")
            root = self._output_directory / STAGING_DIRECTORY_NAME
            with open(root / _RECORD_FILE_NAME, "ab") as record:
                record.write(os.fsencode(directory.relative_to(self._output_directory)) + b"\0")
        directory.mkdir(parents=True)
        return directory


@contextmanager
def open_staging_area(output_directory: Path) -> Iterator[StagingArea]:
    """Lock output_directory for one export, and remove the temporary files of an export that was killed."""
    create_output_directory(output_directory)
    if (output_directory / STAGING_DIRECTORY_NAME).exists():
        with _lock_staging_root(output_directory):
            pass  # A killed export's root has the group and ACL that output_directory had then, so it goes too.
    with _lock_staging_root(output_directory):
        yield StagingArea(output_directory)


@contextmanager
def _lock_staging_root(output_directory: Path) -> Iterator[None]:
    root = output_directory / STAGING_DIRECTORY_NAME
    root.mkdir(exist_ok=True)
    try:
        with hold_lock_file(root / _LOCK_FILE_NAME, f"another export is writing to {str(output_directory)!r}"):
            try:
                yield
            finally:
                _remove_temporary_files(root)
    finally:
        with suppress(OSError):  # Another export has created its lock file.
            root.rmdir()


def _remove_temporary_files(root: Path) -> None:
    record = root / _RECORD_FILE_NAME
    recorded = record.read_bytes().split(b"\0")[:-1] if record.exists() else []
    for path in [*(root.parent / os.fsdecode(each) for each in recorded), *root.iterdir()]:
        if path.is_dir() and (directory := path.resolve()).parent.name == STAGING_DIRECTORY_NAME:
            shutil.rmtree(directory, ignore_errors=True)
            with suppress(OSError):
                directory.parent.rmdir()
        if path.parent == root and path.name != _LOCK_FILE_NAME:
            with suppress(OSError):
                path.unlink()
