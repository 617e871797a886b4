"""Names the external files of a builder command in its working directory.

Tools find an index or another companion by its name, beside the file that they were given. So every file keeps its base
name, and each source directory gets a directory of its own: files, files-2 and so on.
"""

import os
import re
from collections.abc import Callable, Collection, Mapping
from itertools import count

from forerun.s3.locations import is_url

FILES_DIRECTORY = "files"

_match_name = re.compile(rf"({FILES_DIRECTORY}(?:-\d+)?)/([^/]+)").fullmatch


def assign_file_names(
    paths: Collection[str], declared_paths: Mapping[str, str], resolve_directory: Callable[[str], str]
) -> dict[str, str]:
    """Return the name of each absolute path or URL. declared_paths maps the names in `files=` to their paths."""

    def split_path(path: str) -> tuple[str, str]:
        """A symbolic link in the last segment stays unresolved: a tool looks beside the link, not its target."""
        if is_url(path):  # Its text is literal. A prefix cannot lie beside the object that has its name.
            directory, _, base_name = path.removesuffix("/").rpartition("/")
            return (path if path.endswith("/") and path[:-1] in all_paths else directory), base_name
        directory, base_name = os.path.split(path.rstrip("/"))
        if base_name in (".", ".."):
            directory, base_name = os.path.split(resolve_directory(path))
        return resolve_directory(directory or "/"), base_name

    all_paths = {*paths, *declared_paths.values()}
    locations = {path: split_path(path) for path in paths}
    base_names: dict[str, set[str]] = {}
    for directory, base_name in locations.values():
        base_names.setdefault(directory, set()).add(base_name)
    targets = _join_declared_files(base_names, {name: split_path(path) for name, path in declared_paths.items()})
    used_names = {name.partition("/")[0] for name in declared_paths}
    names = (f"{FILES_DIRECTORY}-{number}" if number > 1 else FILES_DIRECTORY for number in count(1))
    for directory in base_names:
        if directory not in targets:
            targets[directory] = next(name for name in names if name not in used_names)
    return {path: f"{targets[directory]}/{base_name}" for path, (directory, base_name) in locations.items()}


def _join_declared_files(base_names: dict[str, set[str]], declared: dict[str, tuple[str, str]]) -> dict[str, str]:
    """Map source directories to the directories in which `files=` declares their companions, as files/ref.fa.fai."""
    targets: dict[str, str] = {}
    for name, (own_directory, _) in declared.items():
        if not (match := _match_name(name)):
            continue
        target, stem = match[1], _get_stem(match[2])
        candidates = [
            directory
            for directory, names in base_names.items()
            if all(declared.get(f"{target}/{each}", (directory, each)) == (directory, each) for each in names)
        ]
        related = [directory for directory in candidates if stem in map(_get_stem, base_names[directory])]
        if own_directory in candidates:
            targets.setdefault(own_directory, target)
        if own_directory in related:
            continue
        if len(related) > 1:
            raise ValueError(
                f"files: {name!r} could accompany a file of {related[0]!r} or of {related[1]!r}; "
                "declare that file in `files` too"
            )
        if related:
            targets.setdefault(related[0], target)
    for target in set(targets.values()):
        _check_distinct_stems(target, {key: base_names[key] for key in targets if targets[key] == target})
    return targets


def _check_distinct_stems(target: str, base_names: dict[str, set[str]]) -> None:
    directories_by_stem: dict[str, str] = {}
    for directory, names in base_names.items():
        for stem in sorted(map(_get_stem, names)):
            if (other := directories_by_stem.setdefault(stem, directory)) != directory:
                raise ValueError(
                    f"files: the names under {target}/ would mix the files {stem}.* of {other!r} and {directory!r}; "
                    f"declare the companions of one of them under another directory, such as {FILES_DIRECTORY}-2/"
                )


def _get_stem(name: str) -> str:
    return name.partition(".")[0]
