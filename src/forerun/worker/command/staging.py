"""Fills an execution's directory with its inputs and external files.

The command sees regular files with one link each, in writable directories. No hard link to the cache is made, because
that would change the inode's ctime while another command reads it. A small file is a private copy. A large one is
mounted read-only over an empty *mount point*, until the command tries to change it. See journal/command-staging.md.
"""

import math
import os
from collections.abc import Iterator
from contextlib import ExitStack
from dataclasses import dataclass, field
from hashlib import sha256
from pathlib import Path

from msgspec import msgpack

from forerun.blocking import raise_if_cancelled
from forerun.job.format.paths import INPUTS_DIRECTORY, find_path_violation
from forerun.messages.worker import ErrorKind
from forerun.outputs import FileSet
from forerun.worker.command.directory import ExecutionDirectory
from forerun.worker.command.external_files import ExternalLayout, FileList, StoredTree
from forerun.worker.command.files import FileVersion, create_directory, read_version, write_file
from forerun.worker.command.in_place import InPlaceFile
from forerun.worker.command.launcher.protocol import FileIdentity, InterceptionLevel
from forerun.worker.command.shared_files import SharedFiles, build_change_error, has_metadata
from forerun.worker.command.timestamps import (
    MAX_SMALL_FILE_BYTES,
    STAGED_MTIME_NS,
    StagedFile,
    assign_modification_times,
)
from forerun.worker.request import ExecutionError

MAX_FILE_MOUNT_COUNT = 50_000  # Further files are copies. Linux allows 100,000 mounts in a namespace.

_MAX_SINGLE_COPY_COUNT = 2
_COPIED_SIZE_FACTOR = 16
_MAX_INTERRUPTION_COUNT = 16  # At most half of them with mounts.
_COPY_BYTES_PER_S = 200e6


@dataclass
class StagingPolicy:
    """What an execution may mount. It only narrows, so the number of restarts is bounded."""

    mounts_directories: bool = True
    max_copied_bytes: float = 0
    copied_names: set[str] = field(default_factory=set)
    interrupted_durations_s: list[float] = field(default_factory=list)

    @property
    def tolerates_interruption(self) -> bool:
        return len(self.interrupted_durations_s) < _MAX_INTERRUPTION_COUNT

    def mounts_file(self, file: StagedFile) -> bool:
        is_copied = file.size <= self.max_copied_bytes or file.name in self.copied_names
        return not (file.is_small or file.has_unique_mtime or is_copied)

    def copy_file(self, file: StagedFile) -> None:
        """Copy file from now on. After a few such files, the script is probably looping over many."""
        self.copied_names.add(file.name)
        if len(self.copied_names) > _MAX_SINGLE_COPY_COUNT:
            self.max_copied_bytes = file.size * _COPIED_SIZE_FACTOR

    def record_interruption(self, duration_s: float, mounted_bytes: int) -> None:
        """Without mounts, no open is intercepted. Give them up once restarts have taken longer than copies would."""
        (durations_s := self.interrupted_durations_s).append(duration_s)
        if len(durations_s) >= _MAX_INTERRUPTION_COUNT // 2 or sum(durations_s) > mounted_bytes / _COPY_BYTES_PER_S:
            self.copy_everything()

    def expand_directories(self) -> None:
        self.mounts_directories = False

    def copy_everything(self) -> None:
        self.mounts_directories, self.max_copied_bytes = False, math.inf


@dataclass
class StagedFiles:
    """What the sandbox, the collection of outputs and the final check need to know about a staged directory."""

    mounts: dict[str, str] = field(default_factory=dict)  # Name in the working directory -> source.
    mounted_files: list[StagedFile] = field(default_factory=list)  # The other mounts are directories.
    mounted_bytes: int = 0  # Without the small files of stored directories.
    # The command may have renamed a mount point, so its source is looked up by its identity.
    mount_sources: dict[FileIdentity, str] = field(default_factory=dict)
    # Name of an external file or empty directory -> the version of its entry in the working directory.
    external_versions: dict[str, FileVersion | None] = field(default_factory=dict)

    @property
    def interception_level(self) -> InterceptionLevel:
        if len(self.mounts) > len(self.mounted_files):
            return InterceptionLevel.DIRECTORIES
        return InterceptionLevel.FILES if self.mounts else InterceptionLevel.NONE

    def find_mounted_file(self, identity: FileIdentity) -> StagedFile | None:
        """Blocks."""
        for file in self.mounted_files:
            if ((status := os.stat(self.mounts[file.name])).st_dev, status.st_ino) == identity:
                return file
        return None

    def verify_unchanged(self) -> None:
        """Raise ExecutionError if a mounted file has changed on the worker's disk. Blocks."""
        for file in self.mounted_files:
            if not (file.is_in_place or has_metadata(self.mounts[file.name], file)):
                raise build_change_error(file)


class Stager:
    """Stages one execution, whose blobs the cache holds. holds must stay open until it has ended. Methods block."""

    def __init__(
        self, directory: ExecutionDirectory, shared_files: SharedFiles, policy: StagingPolicy, holds: ExitStack
    ) -> None:
        self._root = str(directory.root)
        self._work = str(directory.work)
        self._shared_files = shared_files
        self._policy = policy
        self._holds = holds
        self._tree = _TreeBuilder(self._work, shared_files)
        self._staged = StagedFiles()
        self._mounted_sources: set[str] = set()

    def stage_files(self, inputs: list[FileSet], layout: ExternalLayout) -> StagedFiles:
        for name, directory in layout.in_place_directories.items():
            self._mount_directory(name, directory.source)
            self._staged.mounted_bytes += sum(file.size for file in directory.entries)
        for name, entries in layout.stored_directories.items():
            layout.stored_trees[name] = self._hold_tree(entries, layout.anchor_rank)
        for name, tree in layout.stored_trees.items():
            self._mount_directory(name, f"{tree.root}/{name}")
        try:
            files = [file for file_set in inputs for file in self._tree.add_input(file_set)]
            files += self._tree.add_external_files(layout.single_files, layout.in_place_files)
            assign_modification_times(files, layout.anchor_rank, layout.real_times)
            for index, file in enumerate(sorted(files, key=lambda file: file.size, reverse=True)):
                if index < MAX_FILE_MOUNT_COUNT and self._policy.mounts_file(file):
                    self._mount_file(file)
                else:
                    self._tree.copy_file(file)
        except FileExistsError as error:
            name = os.path.relpath(error.filename2 or error.filename, self._work)
            raise ExecutionError(ErrorKind.PERMANENT, f"the files of two inputs collide at {name!r}") from error
        self._tree.date_directories()
        names = [file.name.removesuffix("/") for file in layout.single_files.files]
        for name in (*names, *layout.in_place_directories, *layout.stored_directories):
            self._staged.external_versions[name] = read_version(f"{self._work}/{name}")
        return self._staged

    def _hold_tree(self, entries: FileList, anchor_rank: int) -> StoredTree:
        def copy_files(root: Path) -> None:
            tree = _TreeBuilder(str(root), self._shared_files)
            files = list(tree.add_external_files(entries, {}))
            assign_modification_times(files, anchor_rank, {})
            for file in files:
                tree.copy_file(file)
            tree.date_directories()

        origin = next(file for file in entries.files if file.is_stored)
        version = self._shared_files.get_blob_version(origin.digest)
        time_offsets = [rank - anchor_rank if rank else None for rank in entries.mtime_ranks]
        key = sha256(msgpack.encode((entries.files, time_offsets))).digest(), version
        root = self._holds.enter_context(self._shared_files.hold_directory(key, origin.digest, copy_files))
        return StoredTree(key, root, origin, version)

    def _mount_directory(self, name: str, source: str) -> None:
        # The hidden subdirectory keeps the command from deleting the mount point, so no output reuses its inode.
        self._tree.add_directory(f"{_check_path(name)}/mount-point")
        self._add_mount(name, source)

    def _mount_file(self, file: StagedFile) -> None:
        raise_if_cancelled()
        source = (
            str(file.content) if file.is_in_place else self._holds.enter_context(self._shared_files.hold_blob(file))
        )
        if source in self._mounted_sources and not file.is_in_place:  # tar and du would take the two for hard links.
            return self._tree.copy_file(file)
        # With a second link, no output reuses the inode of a mount point that the command has deleted.
        os.mknod(path := f"{self._work}/{file.name}")
        try:
            os.link(path, f"{self._root}/staged-{len(self._staged.mounts)}")
        except PermissionError:  # The filesystem has no hard links.
            os.unlink(path)
            return self._tree.copy_file(file)
        self._mounted_sources.add(source)
        self._staged.mounted_files.append(file)
        self._staged.mounted_bytes += file.size
        self._add_mount(file.name, source)

    def _add_mount(self, name: str, source: str) -> None:
        status = os.lstat(f"{self._work}/{name}")
        self._staged.mounts[name] = self._staged.mount_sources[status.st_dev, status.st_ino] = source


class _TreeBuilder:
    """Creates directories, links and copies below root."""

    def __init__(self, root: str, shared_files: SharedFiles) -> None:
        self._root = root
        self._blobs = shared_files.blobs
        self._packs = shared_files.packs
        self._directory_names = {""}

    def add_input(self, file_set: FileSet) -> Iterator[StagedFile]:
        """Create the directories of an input, and yield its files."""
        prefix = f"{INPUTS_DIRECTORY}/{_check_path(file_set.task_id)}"
        self.add_directory(prefix)
        for file in file_set.files:
            _check_path(file.path.removesuffix("/"))
            name = f"{prefix}/{file.path}"
            self.add_directory(name.rpartition("/")[0])
            if file.data is None:
                yield self._describe_blob(name, file.digest, file.executable)
            elif not file.is_directory:
                yield StagedFile(name, file.data, file.digest, len(file.data), file.executable)

    def add_external_files(self, entries: FileList, in_place_files: dict[str, InPlaceFile]) -> Iterator[StagedFile]:
        """Create the directories and links among and above entries, and yield the rest."""
        for file, rank in zip(*entries, strict=True):
            name = _check_path(file.name.removesuffix("/"))
            if file.link_target is not None:
                self._add_link(name, file.link_target)
                continue
            self.add_directory(file.name.rpartition("/")[0])
            if file.is_stored:
                yield self._describe_blob(name, file.digest, file.executable, rank)
            elif not file.is_directory:
                _, path, version, _ = in_place_files[name]
                yield StagedFile(name, path, file.digest, file.size, file.executable, rank, version.mtime_ns, True)

    def add_directory(self, name: str) -> None:
        missing_names = []
        while name not in self._directory_names:
            self._directory_names.add(name)
            missing_names.append(name)
            name = name.rpartition("/")[0]
        for name in reversed(missing_names):
            raise_if_cancelled()
            create_directory(f"{self._root}/{name}")

    def copy_file(self, file: StagedFile) -> None:
        raise_if_cancelled()
        write_file(f"{self._root}/{file.name}", file.content, file.mode, file.mtime_ns)

    def date_directories(self) -> None:
        for name in self._directory_names:  # tar and zip store the times of directories too.
            os.utime(f"{self._root}/{name}", ns=(STAGED_MTIME_NS, STAGED_MTIME_NS))

    def _add_link(self, name: str, target: str) -> None:
        self.add_directory(name.rpartition("/")[0])
        os.symlink(target, path := f"{self._root}/{name}")
        os.utime(path, ns=(STAGED_MTIME_NS, STAGED_MTIME_NS), follow_symlinks=False)

    def _describe_blob(self, name: str, digest: bytes, is_executable: bool, mtime_rank: int = 0) -> StagedFile:
        def read_packed_blob() -> bytes:
            if (data := self._packs.read_blob(digest)) is None:
                raise ExecutionError(ErrorKind.WORKER_FAULT, f"the worker's packed copy of {name!r} is damaged")
            return data

        if not self._blobs.contains_blobs([digest]) and (size := self._packs.get_size(digest)) <= MAX_SMALL_FILE_BYTES:
            return StagedFile(name, read_packed_blob, digest, size, is_executable, mtime_rank)
        path = str(self._blobs.get_path(digest))
        return StagedFile(name, path, digest, os.stat(path).st_size, is_executable, mtime_rank)


def _check_path(path: str) -> str:
    """Return path if it is a safe relative path. Input paths come from other workers, which may be faulty."""
    if violation := find_path_violation(path):
        raise ExecutionError(ErrorKind.PERMANENT, f"input path {path!r} {violation}")
    return path
