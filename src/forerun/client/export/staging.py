"""The lock and the temporary files of one export to an output directory."""

import os
import shutil
import stat
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import NamedTuple

from forerun.client.export.destinations import create_output_directory, describe_broken_link
from forerun.errors import InvalidInputError
from forerun.job.format.paths import STAGING_DIRECTORY_NAME
from forerun.locks import hold_lock_file

_LOCK_FILE_NAME = "lock"


class _Inheritance(NamedTuple):
    """What a new file takes from its directory, and a rename cannot change."""

    mount_id: str
    device: int
    setgid_group: int | None
    default_acl: bytes


class StagingArea:
    """Provides, for each destination, a temporary directory in which a file is created as it would be there.

    A subdirectory of the output directory may be a link to another filesystem, or have its own group or default ACL.
    Its files are staged inside it, and a link in the main staging directory lets the next export remove them.
    No other files are staged there, because it may belong to one recipient.
    """

    def __init__(self, output_directory: Path) -> None:
        self._output_directory = output_directory
        # Even where the lock has no effect, as on NFS mounted with nolock, two exports never share a temporary file.
        self._name = os.urandom(8).hex()
        self._by_destination = {"": (self._create_directory(output_directory), _read_inheritance(output_directory))}

    def get_directory(self, destination: str) -> Path:
        """Return the temporary directory for destination, a directory relative to the output directory."""
        descendants = []
        while destination not in self._by_destination:
            descendants.append(destination)
            destination = destination.rpartition("/")[0]
        directory, inheritance = self._by_destination[destination]
        for descendant in reversed(descendants):
            if os.path.lexists(path := self._output_directory / descendant):
                if not os.path.exists(path):
                    raise InvalidInputError(f"cannot export into {str(path)!r}: {describe_broken_link(path)}")
                parent_inheritance, inheritance = inheritance, _read_inheritance(path)
                if inheritance != parent_inheritance:
                    directory = self._create_directory(path)
            self._by_destination[descendant] = directory, inheritance
        return directory

    def _create_directory(self, destination: Path) -> Path:
        directory = destination / STAGING_DIRECTORY_NAME / self._name
        if destination != self._output_directory:
            link = self._output_directory / STAGING_DIRECTORY_NAME / f"{self._name}-{len(self._by_destination)}"
            directory = directory.with_name(link.name)  # Two destinations may be links to one directory.
            link.symlink_to(".." / directory.relative_to(self._output_directory))
        directory.mkdir(parents=True)
        return directory


@contextmanager
def open_staging_area(output_directory: Path) -> Iterator[StagingArea]:
    """Lock output_directory for one export, and remove the temporary files of an export that was killed."""
    create_output_directory(output_directory)
    root = output_directory / STAGING_DIRECTORY_NAME
    root.mkdir(exist_ok=True)
    try:
        with hold_lock_file(root / _LOCK_FILE_NAME, f"another export is writing to {str(output_directory)!r}"):
            _remove_temporary_files(root)
            try:
                yield StagingArea(output_directory)
            finally:
                _remove_temporary_files(root)
    finally:
        with suppress(OSError):  # Another export has created its lock file.
            root.rmdir()


def _remove_temporary_files(root: Path) -> None:
    for path in root.iterdir():
        if path.is_dir() and (directory := path.resolve()).parent.name == STAGING_DIRECTORY_NAME:
            shutil.rmtree(directory, ignore_errors=True)
            with suppress(OSError):
                directory.parent.rmdir()
        if path.name != _LOCK_FILE_NAME:
            with suppress(OSError):
                path.unlink()


def _read_inheritance(directory: Path) -> _Inheritance:
    descriptor = os.open(directory, os.O_RDONLY | os.O_DIRECTORY)
    try:
        status = os.fstat(descriptor)
        # Two bind mounts of one filesystem have the same device, but a rename between them fails.
        mount_id = Path(f"/proc/self/fdinfo/{descriptor}").read_text().partition("mnt_id:")[2].partition("\n")[0]
        default_acl = b""
        with suppress(OSError):
            default_acl = os.getxattr(descriptor, "system.posix_acl_default")
    finally:
        os.close(descriptor)
    return _Inheritance(mount_id, status.st_dev, status.st_gid if status.st_mode & stat.S_ISGID else None, default_acl)
