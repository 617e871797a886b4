"""The values that a builder command takes: task handles, their paths, and external files."""

import os
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from typing import TypeAlias, TypeVar

from msgspec import Struct

from forerun.errors import InvalidInputError
from forerun.images.summary import REGISTRY_PREFIX
from forerun.job.format.paths import INPUTS_DIRECTORY, find_path_violation
from forerun.job.format.patterns import PathPattern
from forerun.job.format.schema import FileSource
from forerun.paths import parse_local_path
from forerun.s3.locations import is_url, parse_location

_Item = TypeVar("_Item")


@dataclass(frozen=True)
class File:
    """An external file or directory. Workers read an s3:// URL, or with in_place a shared filesystem, themselves."""

    path: str | os.PathLike[str]
    in_place: bool = False

    def __fspath__(self) -> str:
        return os.fspath(self.path)


class Task(Struct, frozen=True, gc=False):
    """The handle of a task. As a value in a command, it stands for the paths of its outputs."""

    id: str
    outputs: tuple[str, ...]  # The literal ones, including those that are optional.
    patterns: tuple[str, ...] = ()

    def __getitem__(self, name: str) -> "TaskPath":
        """Return the path of the output name, of a file in an output directory, or of a directory of outputs."""
        is_known = any(f"{name}/".startswith(f"{output}/") or output.startswith(f"{name}/") for output in self.outputs)
        is_known = is_known or any(PathPattern(pattern).may_overlap(name) for pattern in self.patterns)
        if not is_known or find_path_violation(name):
            outputs = [*self.outputs, *self.patterns]
            raise InvalidInputError(f"task {self.id!r} has no output {name!r}; its outputs are {outputs}")
        if name in self.patterns and not set(name).isdisjoint("*?["):
            raise InvalidInputError(f"task {self.id!r}: {describe_pattern_use(name)}")
        return TaskPath(self.id, f"{INPUTS_DIRECTORY}/{self.id}/{name}")

    def __format__(self, format_spec: str) -> str:
        return format(self.directory)

    @property
    def directory(self) -> "TaskPath":
        """The directory in which a consumer sees this task's outputs."""
        return TaskPath(self.id, f"{INPUTS_DIRECTORY}/{self.id}")


class TaskPath(Struct, frozen=True, gc=False):
    """A path among a task's outputs, relative to the working directory of a consumer."""

    task_id: str
    path: str

    def __format__(self, format_spec: str) -> str:
        # An f-string would lose both the dependency and the quoting.
        raise TypeError(f"cannot format task {self.task_id!r} into a string; pass it as a keyword of add_command")


Value: TypeAlias = "str | int | float | Task | TaskPath | File | os.PathLike[str] | Iterable[Value]"


def list_items(name: str, items: Iterable[_Item]) -> list[_Item]:
    """Return the items of the keyword name. An empty iterator is refused, because an exhausted one looks the same."""
    result = list(items)
    if not result and isinstance(items, Iterator):
        raise ValueError(f"{name}: the iterator is already exhausted, or was empty; create a list instead")
    return result


def describe_pattern_use(pattern: str) -> str:
    return (
        f"the matches of {pattern!r} are unknown until the task has run; "
        f"pass directory=task.directory and write {{directory}}/{pattern}, or select one file with task[name]"
    )


def format_image(image: str | os.PathLike[str]) -> str:
    return image if isinstance(image, str) and image.startswith(REGISTRY_PREFIX) else create_source(image).path


def create_source(file: File | str | os.PathLike[str]) -> FileSource:
    path, in_place = (file.path, file.in_place) if isinstance(file, File) else (file, False)
    text = os.fspath(path)
    if is_url(text):
        parse_location(text)
    elif text[:1] not in ("", "/"):  # An empty path stays empty, so that the compiler refuses it.
        parse_local_path("file", text)
        text = os.path.join(os.getcwd(), text)  # abspath would resolve ".." before symbolic links.
    return FileSource(text, in_place)
