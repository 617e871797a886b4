"""Finds the host's files behind the paths of a process that has another root directory or other mounts."""

import os
import re
from collections.abc import Iterator
from contextlib import ExitStack
from functools import cached_property

from forerun.sandbox import linux
from forerun.sandbox.path_recorder import MAX_LINK_COUNT, normalize_path

_MOUNTINFO_ESCAPE = re.compile(r"\\([0-7]{3})")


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


def list_unconfined_paths(pid: int, start_directory: str, path: str) -> set[str]:
    """Return the paths at which the host has what pid finds at path. A file may lie anywhere, but not in an image."""
    root = os.readlink(f"/proc/{pid}/root").rstrip("/")
    if not path.startswith("/"):
        path = f"{os.readlink(start_directory).removeprefix(root)}/{path}"
    with ExitStack() as cleanup:
        cleanup.callback(os.close, root_fd := os.open(f"/proc/{pid}/root", os.O_PATH))
        try:
            cleanup.callback(os.close, fd := linux.open_in_root(root_fd, path))
        except FileNotFoundError:
            parent, name = os.path.split(normalize_path(path))
            paths = {f"{each}/{name}" for each in list_unconfined_paths(pid, start_directory, parent)}
            return {each for each in paths if not os.path.exists(each)}
        inode, real_path = _read_inode(link := f"/proc/thread-self/fd/{fd}"), os.readlink(link)
    if paths := {each for each in (root + path, real_path) if _read_inode(each) == inode}:
        return paths
    real_path = real_path.removeprefix(root)
    sources = {device: _move_path(real_path, point, source) for device, source, point in read_mounts(pid, real_path)}
    candidates = (
        _move_path(sources[device], source, point)
        for device, source, point in read_mounts(os.getpid())
        if device in sources
    )
    return {each for each in candidates if _read_inode(each) == inode}


def read_mounts(pid: int, path: str | None = None) -> Iterator[tuple[str, str, str]]:
    """Yield the device, the source in its filesystem and the mount point of each mount, or of those that hold path."""
    for line in linux.read_process_file(pid, "mountinfo").split("\n")[:-1]:
        fields = (_MOUNTINFO_ESCAPE.sub(lambda match: chr(int(match[1], 8)), each) for each in line.split(" ")[2:5])
        device, source, point = (each.rstrip("/") for each in fields)
        if path is None or f"{path}/".startswith(f"{point}/"):
            yield device, source, point


def _move_path(path: str, old_prefix: str, new_prefix: str) -> str:
    return new_prefix + path.removeprefix(old_prefix)


def _read_inode(path: str) -> tuple[int, ...]:
    try:
        return (status := os.stat(path)).st_dev, status.st_ino
    except OSError:
        return ()
