"""Lists what a working directory holds, with the same times on every worker. See journal/input-times.md."""

import asyncio
import copy
import stat
import time
from collections.abc import Hashable, Iterable, Mapping, Sequence
from itertools import chain, pairwise
from typing import NamedTuple, Self

from forerun.job.format.directories import resolve_directory
from forerun.job.format.paths import INPUTS_DIRECTORY, find_path_violation, iterate_ancestors
from forerun.job.format.spec import ExternalDirectory, ExternalFile
from forerun.messages.worker import ErrorKind
from forerun.outputs import FileSet
from forerun.sandbox.trees import MIN_LAYER_BYTES
from forerun.worker.request import ExecutionError, ExecutionRequest

DIRECTORY_MODE = stat.S_IFDIR | 0o755
FILE_MODES = {False: stat.S_IFREG | 0o644, True: stat.S_IFREG | 0o755}  # By whether the file is executable.

_NS_PER_S = 10**9
_LEVEL_INTERVAL_NS = 10**6  # Less than any command takes, so that no input is dated in the future.
_MAX_LEAD_S = 60  # Of one clock over another.
_CLOCK_TICK_S = 0.02  # The kernel dates files by a clock that lags by less than this.
_INDEX_SUFFIXES = ("bai", "crai", "csi", "tbi", "fai", "gzi", "idx", "dict")


class StagedFile(NamedTuple):
    """A regular file, a directory or a symbolic link."""

    name: str  # In the working directory; empty for that itself.
    mode: int
    mtime_ns: int
    data: bytes | None = b""  # The content or the link's target; None if a blob has the content.
    digest: bytes = b""
    size: int = 0

    @property
    def is_large(self) -> bool:
        return self.size >= MIN_LAYER_BYTES


class DirectoryLayout:
    """The entries of an external directory, and in sources the blobs that an execution must hold for it."""

    def __init__(self, directory: ExternalDirectory, manifest_blob: bytes) -> None:
        manifest = resolve_directory(directory, manifest_blob)
        files = add_parents(list_external_files(manifest.files, manifest.mtimes_ns))
        files = [file for file in files if len(file.name) >= len(directory.name)]
        self.key: Hashable = directory  # Identifies the files with their times.
        self._set_files(files)
        self.sources = [directory.manifest_file, *(file for file in manifest.files if not file.is_directory)]

    def move_back(self, earliest_ns: int, offset_ns: int) -> Self:
        """Return a copy in which the times from earliest_ns on are earlier by offset_ns."""
        layout = copy.copy(self)
        layout.key = self.key, earliest_ns, offset_ns
        layout._set_files(_move_back(self.files, earliest_ns, offset_ns))
        return layout

    def _set_files(self, files: list[StagedFile]) -> None:
        self.files = files
        self.latest_mtime_ns = max(file.mtime_ns for file in files)
        self.large_files = [file for file in files if file.is_large]


class WorkingFiles(NamedTuple):
    files: list[StagedFile]  # The inputs' files, and the external ones that are not in layouts.
    layouts: list[DirectoryLayout]
    latest_input_ns: int


def list_external_files(files: Iterable[ExternalFile], mtimes_ns: Mapping[str, int]) -> list[StagedFile]:
    staged = {name: StagedFile(name, DIRECTORY_MODE, mtime_ns) for name, mtime_ns in mtimes_ns.items()}
    for file in files:
        name = _check_path(file.name.removesuffix("/"))
        if file.link_target is not None:
            staged[name] = StagedFile(name, stat.S_IFLNK, mtimes_ns[name], file.digest)
        elif not file.is_directory:
            staged[name] = StagedFile(name, FILE_MODES[file.executable], mtimes_ns[name], None, file.digest, file.size)
    return list(staged.values())


def add_input_files(
    files: list[StagedFile], layouts: list[DirectoryLayout], inputs: Sequence[FileSet], request: ExecutionRequest
) -> WorkingFiles:
    """Date inputs after the external files and layouts, and no later than a command waits for.

    If they do not fit in between, every time is as if the newest external files had been saved that much earlier.
    """
    submission_ns = round(request.submitted_at * _NS_PER_S)
    max_ns = submission_ns + _MAX_LEAD_S * _NS_PER_S
    latest_ns = max([*(each.mtime_ns for each in files), *(each.latest_mtime_ns for each in layouts), 0])
    input_files = _list_input_files(inputs, request, submission_ns, latest_ns if latest_ns <= max_ns else 0)
    latest_input_ns = max((each.mtime_ns for each in input_files), default=0)
    if latest_input_ns <= max_ns:
        return WorkingFiles(files + input_files, layouts, latest_input_ns)
    offset_ns = (latest_input_ns - submission_ns) // _NS_PER_S * _NS_PER_S + _NS_PER_S
    all_files = chain(files, input_files, *(each.files for each in layouts))
    times = sorted({each.mtime_ns for each in all_files}, reverse=True)
    earliest_ns = next((newer for newer, older in pairwise(times) if newer - older > offset_ns + _NS_PER_S), times[-1])
    layouts = [
        each if each.latest_mtime_ns < earliest_ns else each.move_back(earliest_ns, offset_ns) for each in layouts
    ]
    return WorkingFiles(_move_back(files + input_files, earliest_ns, offset_ns), layouts, latest_input_ns - offset_ns)


def add_links(files: list[StagedFile], links: Mapping[str, str], mtime_ns: int) -> list[StagedFile]:
    """Each of links replaces the file or the directory that has its name."""
    kept_files = [each for each in files if links.keys().isdisjoint((each.name, *iterate_ancestors(each.name)))]
    return kept_files + [
        StagedFile(_check_path(name), stat.S_IFLNK, mtime_ns, target.encode()) for name, target in links.items()
    ]


def _move_back(files: list[StagedFile], earliest_ns: int, offset_ns: int) -> list[StagedFile]:
    return [each._replace(mtime_ns=each.mtime_ns - offset_ns * (each.mtime_ns >= earliest_ns)) for each in files]


def _list_input_files(
    inputs: Sequence[FileSet], request: ExecutionRequest, submission_ns: int, latest_external_ns: int
) -> list[StagedFile]:
    """Date each input's files by submission_ns and its level, after latest_external_ns."""
    submission_ns = max(submission_ns, latest_external_ns + _LEVEL_INTERVAL_NS)
    files = []
    for file_set, level in zip(inputs, request.input_levels or [0] * len(inputs), strict=True):
        prefix = f"{INPUTS_DIRECTORY}/{_check_path(file_set.task_id)}"
        mtime_ns = submission_ns + level * _LEVEL_INTERVAL_NS
        if not file_set.files:
            files.append(StagedFile(prefix, DIRECTORY_MODE, mtime_ns))
        for file in file_set.files:
            name = f"{prefix}/{_check_path(file.path.removesuffix('/'))}"
            mode = DIRECTORY_MODE if file.is_directory else FILE_MODES[file.executable]
            size = file.size if file.data is None else len(file.data)
            files.append(StagedFile(name, mode, mtime_ns, file.data, b"" if file.is_directory else file.digest, size))
    return _separate_equal_sizes(files, submission_ns - latest_external_ns)


async def wait_until_past(mtime_ns: int) -> None:
    """Keep a command from writing files that are older than its inputs. A longer lead is a wrong clock of this host."""
    if 0 < (lead_s := mtime_ns / _NS_PER_S + _CLOCK_TICK_S - time.time()) <= _MAX_LEAD_S:
        await asyncio.sleep(lead_s)


def _separate_equal_sizes(files: list[StagedFile], available_ns: int) -> list[StagedFile]:
    """Date different files of one size a second apart, or rsync and Python's filecmp would take them for equal.

    Levels keep their order, and times move into the past by less than available_ns. If that is too little, all times
    move forward.
    """
    files.sort(key=_get_age_order, reverse=True)
    step_counts = []
    step_count = 0
    digests_by_size: dict[int, bytes] = {}  # Of the files with the present step_count.
    for file in files:
        if file.digest and digests_by_size.setdefault(file.size, file.digest) != file.digest:
            step_count, digests_by_size = step_count + 1, {file.size: file.digest}
        step_counts.append(step_count)
    shift_ns = max((step_count + 1) * _NS_PER_S - available_ns, 0)
    return [
        file._replace(mtime_ns=file.mtime_ns + shift_ns - count * _NS_PER_S)
        for file, count in zip(files, step_counts, strict=True)
    ]


def _get_age_order(file: StagedFile) -> tuple[int, str, bool, str]:
    """A companion, such as x.bai or x.bam.md5, is never older than x.bam."""
    root, _, suffix = file.name.rpartition("/")[2].rpartition(".")
    return file.mtime_ns, root or suffix, suffix in _INDEX_SUFFIXES, file.name


def add_parents(files: Iterable[StagedFile]) -> list[StagedFile]:
    """Return files and the directories above them, parents first. Each added one is as old as its newest entry."""
    files_by_name: dict[str, StagedFile] = {}
    parent_mtimes: dict[str, int] = {}
    for file in files:
        if (other := files_by_name.setdefault(file.name, file)) is not file and {other.mode, file.mode} != {
            DIRECTORY_MODE
        }:
            raise _build_collision_error(file.name)
        for name in (*iterate_ancestors(file.name), ""):
            parent_mtimes[name] = max(parent_mtimes.get(name, file.mtime_ns), file.mtime_ns)
    for name, mtime_ns in parent_mtimes.items():
        if files_by_name.setdefault(name, StagedFile(name, DIRECTORY_MODE, mtime_ns)).mode != DIRECTORY_MODE:
            raise _build_collision_error(name)
    return [files_by_name[name] for name in sorted(files_by_name)]


def _build_collision_error(name: str) -> ExecutionError:
    return ExecutionError(ErrorKind.PERMANENT, f"the files of two inputs collide at {name!r}")


def _check_path(path: str) -> str:
    """Return path if it is a safe relative path. Input paths come from other workers, which may be faulty."""
    if violation := find_path_violation(path):
        raise ExecutionError(ErrorKind.PERMANENT, f"input path {path!r} {violation}")
    return path
