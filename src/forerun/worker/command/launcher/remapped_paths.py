"""Finds the host's files behind the paths of a process that has another root directory or other mounts."""

import os
from collections.abc import Iterator
from functools import cached_property

from forerun.worker.command.launcher.path_recorder import MAX_LINK_COUNT


class RemappedPaths:
    """A directory below roots keeps its device and inode wherever it is mounted."""

    def __init__(self, roots: tuple[str, ...]) -> None:
        self._roots = roots

    def list_host_paths(self, pid: int, start_directory: str, path: str) -> Iterator[str]:
        """Yield each link of the host that pid's lookup of path meets, and then its end."""
        root = f"/proc/{pid}/root"
        directory, names, link_count = root if path[0] == "/" else start_directory, path.split("/")[::-1], 0
        while names and link_count <= MAX_LINK_COUNT:
            name, inode = names.pop() or ".", _read_inode(directory)
            entry = directory if name == "." or (name == ".." and inode == _read_inode(root)) else f"{directory}/{name}"
            host_directory = self._directories.get(inode)
            if entry != directory and os.path.islink(entry):
                if host_directory:
                    yield f"{host_directory}/{name}"
                names += (target := os.readlink(entry)).split("/")[::-1]
                directory, link_count = root if target[0] == "/" else directory, link_count + 1
            elif os.path.isdir(entry):
                directory = entry
            else:
                if host_directory:
                    yield "/".join([host_directory, name, *names[::-1]])
                return
        if host_directory := self._directories.get(_read_inode(directory)):
            yield host_directory

    @cached_property
    def _directories(self) -> dict[tuple[int, ...], str]:
        roots = (root for root in self._roots if not os.path.islink(root))
        return {inode: path for root in roots for path, _, _ in os.walk(root) if (inode := _read_inode(path))}


def _read_inode(path: str) -> tuple[int, ...]:
    try:
        return (status := os.stat(path)).st_dev, status.st_ino
    except OSError:
        return ()
