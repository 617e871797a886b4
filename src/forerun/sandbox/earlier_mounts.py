"""Looks up paths without entering any filesystem that was mounted after a given moment.

A lookup in an unconfined command's FUSE filesystem would wait for its server, whose calls wait for the supervisor.
Any later mount, such as an overlay or a loop device, may depend on that server too, but no earlier one does.
See journal/bugs/fuse-bind-mount-deadlocks.md.
"""

import errno
import os
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager

from forerun.images.paths import resolve_links
from forerun.sandbox import linux
from forerun.sandbox.path_recorder import is_kernel_path
from forerun.sandbox.remapped_paths import read_mounts


class EarlierMounts:
    """Those that exist when it is created."""

    def __init__(self) -> None:
        self._mounts = list(read_mounts(os.getpid()))

    @contextmanager
    def open_path(self, path: str) -> Iterator[tuple[str, str]]:
        """Yield the real path of the absolute path, and a link in /proc that leads to its file without another lookup.

        Raises FileNotFoundError if path is missing, and another OSError if it enters a later mount.
        """
        with ExitStack() as cleanup:
            fds = {"/": os.open("/", os.O_PATH)}
            cleanup.callback(os.close, fds["/"])

            def open_component(each: str) -> str | None:
                cleanup.callback(os.close, fd := self._open_entry(fds[os.path.dirname(each)], each))
                fds[each] = fd
                try:
                    return os.readlink("", dir_fd=fd)
                except FileNotFoundError:  # It is no link.
                    return None

            try:
                real_path = resolve_links(path, open_component)
            except ValueError as error:
                raise OSError(errno.ELOOP, str(error)) from error
            yield real_path, f"/proc/thread-self/fd/{fds[real_path]}"

    def _open_entry(self, directory_fd: int, path: str) -> int:
        if is_kernel_path(path):
            raise OSError(errno.EXDEV, f"{path!r} is in a filesystem of the kernel")
        try:
            return linux.open_in_mount(directory_fd, os.path.basename(path))
        except OSError as error:
            if error.errno != errno.EXDEV or not self._is_earlier_mount(path):
                raise
        return os.open(os.path.basename(path), os.O_PATH | os.O_NOFOLLOW, dir_fd=directory_fd)

    def _is_earlier_mount(self, path: str) -> bool:
        mounts = [each for each in read_mounts(os.getpid()) if each[2] == path]
        return bool(mounts) and mounts == [each for each in self._mounts if each[2] == path]
