"""Finds the files and empty directories that a task's `outputs` name.

A supervisor does this inside the sandbox, so a symbolic link leads where it led for the command, and never to the host.
"""

import os
import stat
from collections.abc import Callable
from contextlib import suppress
from typing import NamedTuple

from forerun.job.format.limits import MAX_OUTPUT_COUNT
from forerun.job.format.paths import INPUTS_DIRECTORY, find_path_violation
from forerun.job.format.patterns import MatchState, PathPattern
from forerun.sandbox.protocol import TEMPORARY_DIRECTORIES, Launch

_MAX_QUOTED_NAME_COUNT = 20


class OutputError(Exception):
    """The command's outputs are missing or invalid."""


class Node(NamedTuple):
    """A file or a directory."""

    real_path: str
    status: os.stat_result

    @property
    def is_directory(self) -> bool:
        return stat.S_ISDIR(self.status.st_mode)


class OutputLister:
    """is_staged takes an absolute path."""

    def __init__(
        self, launch: Launch, is_staged: Callable[[str], bool], check_cancellation: Callable[[], None]
    ) -> None:
        self._launch = launch
        self._is_staged = is_staged
        self._check_cancellation = check_cancellation
        self._entries: dict[str, Node] = {}
        self._listings: dict[str, tuple[list[str], list[str]]] = {}  # By prefix: its directories, and its other names.
        try:
            self._work = _open_node(os.path.realpath(launch.working_directory, strict=True))
        except OSError:
            raise OutputError("the working directory was deleted") from None
        if self._work.real_path != launch.working_directory or not self._work.is_directory:
            raise OutputError("the working directory was replaced")

    def list_outputs(self) -> dict[str, Node]:
        """Return the entries by path, in path order. The path of an empty directory ends in "/"."""
        for text, is_pattern, is_optional in self._launch.outputs:
            matches = self._match_pattern(text) if is_pattern else self._match_literal(text)
            entry_count = sum(self._add_tree(path, node) for path, node in matches)
            if entry_count == 0 and not is_optional:
                reason = "is a pattern that matched nothing" if is_pattern else "was not created"
                raise _build_error(text, f"{reason}; {self._describe_working_directory()}")
        return {path: self._entries[path] for path in sorted(self._entries)}

    def _match_literal(self, path: str) -> list[tuple[str, Node]]:
        node = self._work
        segments = path.split("/")
        for depth in range(len(segments)):
            if (child := self._find_child(node, "/".join(segments[: depth + 1]))) is None:
                return []
            node = child
        return [(path, node)]

    def _match_pattern(self, text: str) -> list[tuple[str, Node]]:
        pattern = PathPattern(text)
        matches = []
        pending = [("", self._work, pattern.initial_state)]
        while pending:
            prefix, directory, directory_state = pending.pop()
            self._check_cancellation()
            for name in self._list_candidates(prefix, directory, pattern, directory_state):
                path, real_path = prefix + name, f"{directory.real_path}/{name}"
                state = pattern.match_segment(
                    directory_state, name, os.path.islink(real_path), os.path.isdir(real_path)
                )
                if pattern.is_complete(state):
                    if node := self._find_child(directory, path):
                        matches.append((path, node))
                elif state:
                    node = None
                    with suppress(OutputError):
                        node = self._resolve_child(directory, path)
                    if node and node.is_directory:
                        _check_path(path)
                        pending.append((f"{path}/", node, state))
        return matches

    def _list_candidates(self, prefix: str, directory: Node, pattern: PathPattern, state: MatchState) -> list[str]:
        """A task may have thousands of patterns, so they share one listing of each directory."""
        if prefix not in self._listings:
            directories, others = self._listings[prefix] = [], []
            for name in self._list_names(prefix, directory):
                (directories if os.path.isdir(f"{directory.real_path}/{name}") else others).append(name)
        directories, others = self._listings[prefix]
        return sorted(pattern.select_names(state, directories, True) + pattern.select_names(state, others, False))

    def _add_tree(self, root_path: str, root: Node) -> int:
        """Add the entries at or below root_path, and return their number."""
        entry_count = 0
        pending: list[tuple[str, Node, tuple[str, ...]]] = [(root_path, root, ())]
        while pending:
            path, node, ancestors = pending.pop()
            if node.real_path in ancestors:
                raise _build_error(path, "leads back to a directory that contains it, through a symbolic link")
            if node.is_directory and os.listdir(node.real_path):
                for name in self._list_names(f"{path}/", node):
                    if child := self._find_child(node, f"{path}/{name}"):
                        pending.append((f"{path}/{name}", child, (*ancestors, node.real_path)))
                continue
            if not node.is_directory and not stat.S_ISREG(node.status.st_mode):
                raise _build_error(path, "is neither a regular file nor a directory")
            self._entries[f"{path}/" if node.is_directory else path] = node
            entry_count += 1
            if len(self._entries) > MAX_OUTPUT_COUNT:
                raise OutputError(f"the outputs exceed the limit of {MAX_OUTPUT_COUNT:,} files; archive them")
        return entry_count

    def _list_names(self, prefix: str, directory: Node) -> list[str]:
        """Return the sorted entries of directory that the command created or replaced."""
        names = sorted(name for name in os.listdir(directory.real_path) if prefix + name != INPUTS_DIRECTORY)
        if f"{directory.real_path}/" != f"{self._work.real_path}/{prefix}":  # The command made a link to it.
            return names
        return [name for name in names if not self._is_staged(f"{directory.real_path}/{name}")]

    def _find_child(self, parent: Node, path: str) -> Node | None:
        _check_path(path)
        return self._resolve_child(parent, path)

    def _resolve_child(self, parent: Node, path: str) -> Node | None:
        """Return the entry of parent that path ends in, or its target if it is a link, or None if there is none."""
        try:
            node = _open_node(f"{parent.real_path}/{path.rpartition('/')[2]}")
        except (FileNotFoundError, NotADirectoryError):
            return None
        real_path, description = node.real_path, "is"
        if is_link := stat.S_ISLNK(node.status.st_mode):
            description = f"is a symbolic link to {os.readlink(real_path)!r}, which is"
            real_path = os.path.realpath(real_path)
        if not self._belongs_to_task(f"{real_path}/"):
            raise _build_error(path, f"{description} outside the task's files and inputs; copy it with `cp -L`")
        try:
            return _open_node(real_path) if is_link and os.stat(node.real_path) else node
        except OSError as error:
            raise _build_error(path, f"{description} broken: {error.strerror}") from None

    def _belongs_to_task(self, prefix: str) -> bool:
        return prefix.startswith(f"{self._work.real_path}/") or (
            any(prefix.startswith(f"/{name}/") for name in (*TEMPORARY_DIRECTORIES, "dev/shm"))
            and not any(prefix.startswith(f"{destination}/") for destination in self._list_mount_points())
        )

    def _list_mount_points(self) -> list[str]:
        return [os.path.realpath(destination) for _, destination in (*self._launch.system_mounts, *self._launch.mounts)]

    def _describe_working_directory(self) -> str:
        names = self._list_names("", self._work)
        listing = ", ".join(map(repr, names[:_MAX_QUOTED_NAME_COUNT])) or "nothing"
        return f"the command left {listing}{', ...' if len(names) > _MAX_QUOTED_NAME_COUNT else ''}"


def _open_node(path: str) -> Node:
    """Like lstat. A directory becomes accessible, whatever mode the command left."""
    node = Node(path, os.lstat(path))
    if node.is_directory and node.status.st_mode & stat.S_IRWXU != stat.S_IRWXU:
        os.chmod(path, stat.S_IRWXU)
    return node


def _check_path(path: str) -> None:
    try:
        if violation := find_path_violation(path):
            raise _build_error(path, violation)
    except UnicodeEncodeError:
        raise _build_error(path, "has a name that is not UTF-8") from None


def _build_error(path: str, reason: str) -> OutputError:
    return OutputError(f"output {path!r} {reason}")
