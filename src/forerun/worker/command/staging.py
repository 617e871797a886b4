"""Fills an execution's directory with its script, inputs and external files.

The command sees regular files with one link each. No hard link to the cache is made, because that would change the
inode's ctime while another command reads it. A file is either copied, or mounted by the sandbox over an empty
*mount point*. See journal/command-staging.md.
"""

import os
from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import NamedTuple

from forerun.blocking import raise_if_cancelled
from forerun.job.paths import INPUTS_DIRECTORY, find_path_violation
from forerun.job.spec import CommandSpec, ExternalFile
from forerun.net.messages import ErrorKind
from forerun.outputs import FileSet
from forerun.worker.blob_files import STAGED_MTIME_S
from forerun.worker.cache import BlobCache
from forerun.worker.command.directory import ExecutionDirectory
from forerun.worker.command.files import FileVersion, copy_content, get_version
from forerun.worker.command.in_place import InPlaceFile
from forerun.worker.command.in_place_directories import InPlaceDirectory, find_in_place_directories
from forerun.worker.request import ExecutionError

MAX_COPIED_INPUT_BYTES = 32 << 10
MAX_FILE_MOUNT_COUNT = 50_000  # Linux allows 100,000 mounts in a namespace. Beyond this, the smallest files are copied.

_STAGED_MTIME_NS = STAGED_MTIME_S * 10**9


@dataclass
class StagedFiles:
    """What the sandbox, the collection of outputs and the final check need to know about a staged directory."""

    mounts: dict[str, str] = field(default_factory=dict)  # Path in the working directory -> source, parents first.
    # (device, inode) of a mount point -> source. The command may have renamed the mount point.
    mount_sources: dict[tuple[int, int], str] = field(default_factory=dict)
    # Path on the host -> the name under which the command reads it, and its version. The cache checks its own blobs.
    versions: dict[str, tuple[str, FileVersion]] = field(default_factory=dict)
    has_external_mounts: bool = False

    def verify_unchanged(self) -> None:
        """Raise ExecutionError if a file that is read-only to the command has changed. Blocks."""
        for path, (name, version) in self.versions.items():
            try:
                current_version = get_version(os.lstat(path))
            except OSError:
                current_version = None
            if name == INPUTS_DIRECTORY and (current_version is None or current_version.inode != version.inode):
                raise ExecutionError(ErrorKind.TASK_FAILED, f"the command moved the read-only directory {name!r}")
            if name != INPUTS_DIRECTORY and current_version != version:
                raise ExecutionError(ErrorKind.WORKER_FAULT, f"{name!r} changed on the worker while the command ran")


class _File(NamedTuple):
    name: str  # In the working directory.
    content: bytes | str  # The bytes, or the path of a file that has them.
    size: int
    is_executable: bool
    is_input: bool
    mtime_ns: int = _STAGED_MTIME_NS
    is_in_place: bool = False


class Stager:
    """Stages one execution. The blobs must be in the cache and verified. All methods block."""

    def __init__(self, directory: ExecutionDirectory, cache: BlobCache, confined: bool) -> None:
        self._directory = directory
        self._work = str(directory.work)
        self._cache = cache
        self._confined = confined
        self._staged = StagedFiles()
        self._directory_names = {""}
        self._mounted_blobs: set[str] = set()

    def stage_execution(
        self, spec: CommandSpec, inputs: list[FileSet], in_place_files: dict[str, InPlaceFile]
    ) -> StagedFiles:
        self._create_layout(spec, inputs)
        external_files = {file.name: file for file in spec.files}
        if self._confined:
            for directory in find_in_place_directories(spec, in_place_files):
                self._mount_directory(directory)
                for name in directory.entry_names:
                    del external_files[name]
        try:
            files = [file for file_set in inputs for file in self._list_input_files(file_set)]
            files += self._list_external_files(list(external_files.values()), in_place_files)
            self._stage_files(files)
        except FileExistsError as error:
            name = os.path.relpath(error.filename, self._work)
            raise ExecutionError(ErrorKind.PERMANENT, f"the files of two inputs collide at {name!r}") from error
        for name in self._directory_names:  # tar and zip store the times of directories too.
            path = f"{self._work}/{name}"
            os.utime(path, ns=(_STAGED_MTIME_NS, _STAGED_MTIME_NS))
            if name.startswith(f"{INPUTS_DIRECTORY}/"):
                self._watch_path(path, name)
        return self._staged

    def _create_layout(self, spec: CommandSpec, inputs: list[FileSet]) -> None:
        directory = self._directory
        directory.root.mkdir(parents=True, exist_ok=True)
        for path in (directory.work, directory.temporary):
            _create_directory(str(path))
        contents = {directory.script: spec.command}
        # With a newline in an id, the list would name other paths. A command that needs it then fails instead.
        if not any("\n" in file_set.task_id for file_set in inputs):
            contents[directory.input_list] = "".join(f"{INPUTS_DIRECTORY}/{file_set.task_id}\n" for file_set in inputs)
        for path, text in contents.items():
            _write_file(str(path), text.encode())
            self._watch_path(str(path), path.name)
        if inputs:
            self._stage_directory(INPUTS_DIRECTORY)
            self._watch_path(str(directory.inputs), INPUTS_DIRECTORY)
            if self._confined:
                self._add_mount(INPUTS_DIRECTORY, str(directory.inputs))

    def _list_input_files(self, file_set: FileSet) -> Iterator[_File]:
        """Create the directories of an input, and yield its files."""
        prefix = f"{INPUTS_DIRECTORY}/{_check_path(file_set.task_id)}"
        self._stage_directory(prefix)
        for file in file_set.files:
            _check_path(file.path.removesuffix("/"))
            name = f"{prefix}/{file.path}"
            self._stage_directory(name.rpartition("/")[0])
            if file.data is None:
                yield self._describe_blob(name, file.digest, file.executable, is_input=True)
            elif not file.is_directory:
                yield _File(name, file.data, len(file.data), file.executable, is_input=True)

    def _list_external_files(
        self, files: list[ExternalFile], in_place_files: dict[str, InPlaceFile]
    ) -> Iterator[_File]:
        """Create the directories among and above files, and yield the rest."""
        for file in files:
            _check_path(file.name.removesuffix("/"))
            self._stage_directory(file.name.rpartition("/")[0])
            if file.is_stored:
                yield self._describe_blob(file.name, file.digest, file.executable, is_input=False)
            elif not file.is_directory:
                _, real_path, version, _ = in_place_files[file.name]
                yield _File(file.name, real_path, file.size, file.executable, False, version.mtime_ns, is_in_place=True)

    def _describe_blob(self, name: str, digest: bytes, is_executable: bool, is_input: bool) -> _File:
        cache = self._cache
        path = (
            cache.get_executable_path(digest) if is_executable and self._confined else cache.directory.get_path(digest)
        )
        return _File(name, str(path), path.stat().st_size, is_executable, is_input)

    def _stage_files(self, files: list[_File]) -> None:
        # The mount of the inputs directory makes copies in it read-only. An external file needs a mount of its own.
        candidates = [file for file in files if not file.is_input or file.size > MAX_COPIED_INPUT_BYTES]
        candidates.sort(key=lambda file: file.size, reverse=True)
        mounted_names = {file.name for file in candidates[:MAX_FILE_MOUNT_COUNT]} if self._confined else set()
        for file in files:
            raise_if_cancelled()
            if isinstance(file.content, str) and file.name in mounted_names:
                self._mount_file(file, file.content)
            else:
                path = f"{self._work}/{file.name}"
                _write_file(path, file.content, file.is_executable, file.mtime_ns)
                if file.is_input:
                    self._watch_path(path, file.name)

    def _mount_file(self, file: _File, source: str) -> None:
        mount_point = f"{self._work}/{file.name}"
        os.mknod(mount_point)
        private_path = f"{self._directory.root}/staged-{len(self._staged.mounts)}"
        if source in self._mounted_blobs:  # tar and du would take two mounts of one inode for hard links.
            source = f"{private_path}.copy"
            _write_file(source, file.content, file.is_executable)
            self._watch_path(source, file.name)
        elif not file.is_in_place:
            self._mounted_blobs.add(source)
            if file.is_executable:
                self._watch_path(source, file.name)
        if not file.is_input:
            os.link(mount_point, private_path)  # If the command deletes the mount point, no output reuses its inode.
            self._staged.has_external_mounts = True
        self._add_mount(file.name, source)

    def _mount_directory(self, directory: InPlaceDirectory) -> None:
        # The hidden subdirectory keeps the command from deleting the mount point, so no output reuses its inode.
        self._stage_directory(f"{_check_path(directory.name)}/mount-point")
        self._add_mount(directory.name, directory.source)
        self._staged.versions |= {path: (path, version) for path, version in directory.versions.items()}
        self._staged.has_external_mounts = True

    def _add_mount(self, name: str, source: str) -> None:
        status = os.lstat(f"{self._work}/{name}")
        self._staged.mounts[name] = self._staged.mount_sources[status.st_dev, status.st_ino] = source

    def _watch_path(self, path: str, name: str) -> None:
        if self._confined:  # An unconfined command may change its own copies.
            self._staged.versions[path] = name, get_version(os.lstat(path))

    def _stage_directory(self, name: str) -> None:
        missing_names = []
        while name not in self._directory_names:
            self._directory_names.add(name)
            missing_names.append(name)
            name = name.rpartition("/")[0]
        for name in reversed(missing_names):
            raise_if_cancelled()
            _create_directory(f"{self._work}/{name}")


def _create_directory(path: str) -> None:
    os.mkdir(path)
    os.chmod(path, 0o755)  # Whatever the worker's umask is.


def _write_file(path: str, content: bytes | str, is_executable: bool = False, mtime_ns: int = _STAGED_MTIME_NS) -> None:
    with open(path, "xb") as file:
        if isinstance(content, str):
            copy_content(content, file.fileno())
        else:
            file.write(content)
            file.flush()
        os.fchmod(file.fileno(), 0o755 if is_executable else 0o644)  # Writable, so that a copy made with cp is too.
        os.utime(file.fileno(), ns=(mtime_ns, mtime_ns))


def _check_path(path: str) -> str:
    """Return path if it is a safe relative path. Input paths come from other workers, which may be faulty."""
    if violation := find_path_violation(path):
        raise ExecutionError(ErrorKind.PERMANENT, f"input path {path!r} {violation}")
    return path
