"""Finds the directories of in-place files that one mount can stand for."""

import os
from typing import NamedTuple

from forerun.job.spec import CommandSpec, list_output_rules
from forerun.net.messages import ErrorKind
from forerun.worker.command.files import FileVersion, get_version, read_version
from forerun.worker.command.in_place import InPlaceFile
from forerun.worker.request import ExecutionError

# Up to this many files are mounted one by one. Their directory then stays writable, so a tool can add an index to it.
MAX_SEPARATE_MOUNT_COUNT = 256


class InPlaceDirectory(NamedTuple):
    """A directory on the shared filesystem that holds exactly the pinned entries, and no symbolic link."""

    name: str  # In the working directory.
    source: str
    entry_names: list[str]  # The names of the ExternalFiles in it.
    versions: dict[str, FileVersion]  # Of source and its subdirectories, which change with any new entry.

    def verify_unchanged(self) -> None:
        """Raise ExecutionError if the command may have seen other entries than the pinned ones. Blocks."""
        for path, version in self.versions.items():
            if read_version(path) != version:
                reason = f"in-place directory {path!r} changed while the command ran"
                raise ExecutionError(ErrorKind.WORKER_FAULT, reason)


def find_in_place_directories(spec: CommandSpec, in_place_files: dict[str, InPlaceFile]) -> list[InPlaceDirectory]:
    """Return the outermost large directories of spec.files that can be mounted whole. Blocks."""
    directories = []
    output_paths = [rule.path for rule in list_output_rules(spec.outputs)]
    pending = [("", [file.name for file in spec.files])]
    while pending:
        prefix, names = pending.pop()
        subdirectories: dict[str, list[str]] = {}
        for name in names:
            if end := name.find("/", len(prefix)) + 1:
                subdirectories.setdefault(name[:end], []).append(name)
        for prefix, names in subdirectories.items():
            if len(names) <= MAX_SEPARATE_MOUNT_COUNT:
                continue
            has_outputs = any(path.startswith(prefix) for path in output_paths)
            if not has_outputs and (directory := _match_directory(prefix.removesuffix("/"), names, in_place_files)):
                directories.append(directory)
            else:
                pending.append((prefix, names))
    return directories


def _match_directory(name: str, entry_names: list[str], files: dict[str, InPlaceFile]) -> InPlaceDirectory | None:
    sources = set()
    for entry_name in entry_names:
        suffix = entry_name.removeprefix(name)
        if not suffix.endswith("/"):
            if entry_name not in files or not files[entry_name].real_path.endswith(suffix):
                return None
            sources.add(files[entry_name].real_path.removesuffix(suffix))
    if len(sources) != 1:
        return None
    (source,) = sources
    versions = {}
    for suffix, expected_names in _list_expected_entries(name, entry_names).items():
        path = source + suffix
        try:
            versions[path] = get_version(os.lstat(path))
            if os.path.islink(path) or set(os.listdir(path)) != expected_names:
                return None
        except OSError:
            return None
    return InPlaceDirectory(name, source, entry_names, versions)


def _list_expected_entries(name: str, entry_names: list[str]) -> dict[str, set[str]]:
    """Return the listing of each directory, by the suffix that its path adds to name."""
    listings: dict[str, set[str]] = {}
    for entry_name in entry_names:
        suffix = entry_name.removeprefix(name)
        while suffix:
            suffix, _, child = suffix.rpartition("/")
            listings.setdefault(suffix, set()).update([child] if child else [])
    return listings
