"""Looks up the files of a finished command as the command saw them.

The host must not resolve the command's symbolic links: their targets are paths in the sandbox, and on the host the same
paths may be private. The mounts are gone too, so a mount point stands for its source.
"""

import errno
import os
import stat
from collections.abc import Mapping
from dataclasses import dataclass

MAX_LINK_COUNT = 40  # In one lookup, as in Linux.


class BadLinkError(Exception):
    """A symbolic link has no target among the task's files. The message continues a sentence about the link."""


@dataclass(slots=True)
class Node:
    """A file or a directory, with every symbolic link resolved."""

    parent: "Node | None"
    path: str  # As the command saw it; empty for the root.
    host_path: str = ""  # Empty if the node lies outside the task's directories.
    mode: int = stat.S_IFDIR
    size: int = 0
    is_exclusive: bool = False  # Nothing outside this execution refers to the inode, so it may be changed and moved.

    @property
    def is_directory(self) -> bool:
        return stat.S_ISDIR(self.mode)


class TaskFiles:
    """The working and temporary directories of a command whose process tree is gone. All methods block."""

    def __init__(self, host_paths: Mapping[str, str], mount_sources: Mapping[tuple[int, int], str]) -> None:
        """host_paths maps the command's paths to the host's, or to "" for a subtree that is not the task's."""
        self._host_paths = host_paths
        self._mount_sources = mount_sources
        self._root = Node(None, "")

    def find_directory(self, path: str) -> Node:
        """Return the node of a key of host_paths."""
        return self._resolve_path(self._root, path)

    def find_child(self, parent: Node, name: str) -> Node | None:
        """Return the entry of parent, or its target if it is a link, or None if there is none. Raises BadLinkError."""
        try:
            node = self._get_entry(parent, name)
        except (FileNotFoundError, NotADirectoryError):
            return None
        description = "is"
        if stat.S_ISLNK(node.mode):
            target = os.readlink(node.host_path)
            description = f"is a symbolic link to {target!r}, which is"
            try:
                node = self._resolve_path(parent, target)
            except OSError as error:
                if error.errno not in (errno.ENOENT, errno.ENOTDIR, errno.ELOOP, errno.ENAMETOOLONG):
                    raise
                raise BadLinkError(f"{description} broken: {os.strerror(error.errno)}") from None
        if not node.host_path:
            raise BadLinkError(f"{description} outside the task's files and inputs; copy it with `cp -L`")
        return node

    def _resolve_path(self, node: Node, path: str) -> Node:
        pending: list[str] = []  # The next segment is last.
        for _ in range(MAX_LINK_COUNT):
            if path.startswith("/"):
                node = self._root
            pending += reversed(path.split("/"))
            while pending:
                entry = self._get_entry(node, pending.pop())
                if stat.S_ISLNK(entry.mode):
                    path = os.readlink(entry.host_path)
                    break
                node = entry
            else:
                return node
        raise OSError(errno.ELOOP, path)

    def _get_entry(self, parent: Node, name: str) -> Node:
        """Like lstat. An exclusive directory becomes accessible, whatever mode the command left."""
        if not parent.is_directory:
            raise NotADirectoryError(errno.ENOTDIR, parent.path)
        if name in ("", "."):
            return parent
        if name == "..":
            return parent.parent or parent
        path = f"{parent.path}/{name}"
        host_path = self._host_paths.get(path, parent.host_path and f"{parent.host_path}/{name}")
        if not host_path:
            return Node(parent, path)
        status = os.lstat(host_path)
        is_exclusive = parent.is_exclusive or path in self._host_paths
        if source := self._mount_sources.get((status.st_dev, status.st_ino)):
            host_path, status, is_exclusive = source, os.stat(source), False
        if not stat.S_ISDIR(status.st_mode):
            is_exclusive = is_exclusive and status.st_nlink == 1
        elif is_exclusive and status.st_mode & stat.S_IRWXU != stat.S_IRWXU:
            os.chmod(host_path, stat.S_IRWXU)
        return Node(parent, path, host_path, status.st_mode, status.st_size, is_exclusive)
