"""Finds the files and empty directories that a task's `outputs` name."""

import os
import stat
from contextlib import suppress

from forerun.blocking import raise_if_cancelled
from forerun.job.format.limits import MAX_OUTPUT_COUNT
from forerun.job.format.paths import INPUTS_DIRECTORY, find_path_violation
from forerun.job.format.patterns import PathPattern
from forerun.job.format.spec import CommandSpec, list_output_rules
from forerun.messages.worker import ErrorKind
from forerun.worker.command.files import FileVersion, read_version
from forerun.worker.command.task_files import BadLinkError, Node, TaskFiles
from forerun.worker.request import ExecutionError

_MAX_QUOTED_NAME_COUNT = 20


class OutputLister:
    """Lists the outputs of one execution. All methods block."""

    def __init__(
        self, files: TaskFiles, work: Node, spec: CommandSpec, external_versions: dict[str, FileVersion | None]
    ) -> None:
        self._files = files
        self._work = work
        self._rules = list_output_rules(spec.outputs)
        self._external_versions = external_versions
        self._entries: dict[str, Node] = {}

    def list_outputs(self) -> dict[str, Node]:
        """Return the entries by path, in path order. The path of an empty directory ends in "/"."""
        for rule in self._rules:
            matches = self._match_pattern(rule.path) if rule.is_pattern else self._match_literal(rule.path)
            entry_count = sum(self._add_tree(path, node) for path, node in matches)
            if entry_count == 0 and not rule.is_optional:
                reason = "is a pattern that matched nothing" if rule.is_pattern else "was not created"
                raise build_output_error(rule.path, f"{reason}; {self._describe_working_directory()}")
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
            for name in self._list_names(prefix, directory):
                path = prefix + name
                if pattern.is_complete(pattern.match_segment(directory_state, name)):
                    if node := self._find_child(directory, path):
                        matches.append((path, node))
                    continue
                is_link = os.path.islink(f"{directory.host_path}/{name}")
                if state := pattern.match_segment(directory_state, name, is_link):
                    with suppress(BadLinkError):
                        if (node := self._files.find_child(directory, name)) and node.is_directory:
                            _check_path(path)
                            pending.append((f"{path}/", node, state))
        return matches

    def _add_tree(self, root_path: str, root: Node) -> int:
        """Add the entries at or below root_path, and return their number."""
        entry_count = 0
        pending: list[tuple[str, Node, tuple[str, ...]]] = [(root_path, root, ())]
        while pending:
            path, node, ancestors = pending.pop()
            if node.host_path in ancestors:
                raise build_output_error(path, "leads back to a directory that contains it, through a symbolic link")
            if node.is_directory and os.listdir(node.host_path):
                for name in self._list_names(f"{path}/", node):
                    if child := self._find_child(node, f"{path}/{name}"):
                        pending.append((f"{path}/{name}", child, (*ancestors, node.host_path)))
                continue
            if not node.is_directory and not stat.S_ISREG(node.mode):
                raise build_output_error(path, "is neither a regular file nor a directory")
            self._entries[f"{path}/" if node.is_directory else path] = node
            entry_count += 1
            if len(self._entries) > MAX_OUTPUT_COUNT:
                raise ExecutionError(
                    ErrorKind.TASK_FAILED, f"the outputs exceed the limit of {MAX_OUTPUT_COUNT:,} files; archive them"
                )
        return entry_count

    def _list_names(self, prefix: str, directory: Node) -> list[str]:
        """Return the sorted entries of directory that the command created or replaced."""
        raise_if_cancelled()
        return sorted(name for name in os.listdir(directory.host_path) if not self._is_staged(prefix + name, directory))

    def _is_staged(self, path: str, parent: Node) -> bool:
        if path not in self._external_versions:
            return path == INPUTS_DIRECTORY
        return read_version(f"{parent.host_path}/{os.path.basename(path)}") == self._external_versions[path]

    def _find_child(self, parent: Node, path: str) -> Node | None:
        _check_path(path)
        try:
            return self._files.find_child(parent, path.rpartition("/")[2])
        except BadLinkError as error:
            raise build_output_error(path, str(error)) from None

    def _describe_working_directory(self) -> str:
        names = self._list_names("", self._work)
        listing = ", ".join(map(repr, names[:_MAX_QUOTED_NAME_COUNT])) or "nothing"
        return f"the command left {listing}{', ...' if len(names) > _MAX_QUOTED_NAME_COUNT else ''}"


def _check_path(path: str) -> None:
    try:
        if violation := find_path_violation(path):
            raise build_output_error(path, violation)
    except UnicodeEncodeError:
        raise build_output_error(path, "has a name that is not UTF-8") from None


def build_output_error(path: str, reason: str) -> ExecutionError:
    return ExecutionError(ErrorKind.TASK_FAILED, f"output {path!r} {reason}")
