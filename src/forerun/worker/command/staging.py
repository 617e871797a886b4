"""Fills an execution's directory with its script, inputs and external files.

The command sees regular files with one link each, in writable directories. No hard link to the cache is made, because
that would change the inode's ctime while another command reads it. The sandbox mounts each file read-only over an empty
*mount point*; an unconfined command gets copies. See journal/command-staging.md.
"""

import os
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field

from forerun.blocking import raise_if_cancelled
from forerun.job.paths import INPUTS_DIRECTORY, find_path_violation
from forerun.job.spec import CommandSpec, ExternalFile
from forerun.net.messages import ErrorKind
from forerun.outputs import FileSet
from forerun.worker.blob_files import STAGED_MTIME_S
from forerun.worker.cache import BlobCache
from forerun.worker.command.directory import ExecutionDirectory
from forerun.worker.command.files import FileVersion, copy_content, read_version
from forerun.worker.command.in_place import InPlaceFile
from forerun.worker.command.in_place_directories import InPlaceDirectory
from forerun.worker.request import ExecutionError

MAX_SMALL_FILE_BYTES = 64 << 10  # A small file is copied, so that it can have a modification time of its own.
# Files beyond these counts are writable copies. Linux allows 100,000 mounts in a namespace.
MAX_SMALL_FILE_MOUNT_COUNT = 1000
MAX_FILE_MOUNT_COUNT = 50_000

_NS_PER_S = 10**9
_STAGED_MTIME_NS = STAGED_MTIME_S * _NS_PER_S


@dataclass
class StagedFiles:
    """What the sandbox, the collection of outputs and the final check need to know about a staged directory."""

    mounts: dict[str, str] = field(default_factory=dict)  # Name in the working directory -> source.
    # (device, inode) of a mount point -> source. The command may have renamed the mount point.
    mount_sources: dict[tuple[int, int], str] = field(default_factory=dict)
    # Name of an external file or empty directory -> the version of its entry in the working directory.
    external_versions: dict[str, FileVersion | None] = field(default_factory=dict)
    # Path of a mounted copy -> the name under which the command reads it, and its version. The cache checks its blobs.
    copy_versions: dict[str, tuple[str, FileVersion | None]] = field(default_factory=dict)

    def verify_unchanged(self) -> None:
        """Raise ExecutionError if a copy that is read-only to the command has changed. Blocks."""
        for path, (name, version) in self.copy_versions.items():
            if read_version(path) != version:
                raise ExecutionError(ErrorKind.WORKER_FAULT, f"{name!r} changed on the worker while the command ran")


@dataclass(slots=True)
class _File:
    name: str  # In the working directory.
    content: bytes | str  # The bytes, or the path of a file that has them.
    digest: bytes
    size: int
    is_executable: bool
    mtime_ns: int = _STAGED_MTIME_NS
    is_in_place: bool = False

    @property
    def is_small(self) -> bool:
        return self.size <= MAX_SMALL_FILE_BYTES and not self.is_in_place


class Stager:
    """Stages one execution. The blobs must be in the cache and verified. All methods block."""

    def __init__(self, directory: ExecutionDirectory, cache: BlobCache, uses_mounts: bool) -> None:
        self._directory = directory
        self._work = str(directory.work)
        self._cache = cache
        self._uses_mounts = uses_mounts
        self._staged = StagedFiles()
        self._directory_names = {""}
        self._mounted_blobs: set[tuple[bytes, bool]] = set()

    def stage_execution(
        self,
        spec: CommandSpec,
        inputs: list[FileSet],
        in_place_files: dict[str, InPlaceFile],
        in_place_directories: list[InPlaceDirectory],
    ) -> StagedFiles:
        self._create_layout(spec, inputs)
        external_files = {file.name: file for file in spec.files}
        for directory in in_place_directories:
            # The hidden subdirectory keeps the command from deleting the mount point, so no output reuses its inode.
            self._stage_directory(f"{_check_path(directory.name)}/mount-point")
            self._add_mount(directory.name, directory.source)
            for name in directory.entry_names:
                del external_files[name]
        try:
            files = [file for file_set in inputs for file in self._list_input_files(file_set)]
            files += self._list_external_files(external_files.values(), in_place_files)
            self._stage_files(files)
        except FileExistsError as error:
            name = os.path.relpath(error.filename2 or error.filename, self._work)
            raise ExecutionError(ErrorKind.PERMANENT, f"the files of two inputs collide at {name!r}") from error
        for name in self._directory_names:  # tar and zip store the times of directories too.
            os.utime(f"{self._work}/{name}", ns=(_STAGED_MTIME_NS, _STAGED_MTIME_NS))
        for name in (*external_files, *(directory.name for directory in in_place_directories)):
            name = name.removesuffix("/")
            self._staged.external_versions[name] = read_version(f"{self._work}/{name}")
        return self._staged

    def _create_layout(self, spec: CommandSpec, inputs: list[FileSet]) -> None:
        directory = self._directory
        directory.root.mkdir(parents=True, exist_ok=True)
        for path in (directory.work, *directory.map_temporary_directories().values()):
            _create_directory(str(path))
        contents = {directory.script: spec.command}
        # With a newline in an id, the list would name other paths. A command that needs it then fails instead.
        if not any("\n" in file_set.task_id for file_set in inputs):
            contents[directory.input_list] = "".join(f"{INPUTS_DIRECTORY}/{file_set.task_id}\n" for file_set in inputs)
        for path, text in contents.items():
            _write_file(str(path), text.encode())
            self._watch_copy(str(path), path.name)

    def _list_input_files(self, file_set: FileSet) -> Iterator[_File]:
        """Create the directories of an input, and yield its files."""
        prefix = f"{INPUTS_DIRECTORY}/{_check_path(file_set.task_id)}"
        self._stage_directory(prefix)
        for file in file_set.files:
            _check_path(file.path.removesuffix("/"))
            name = f"{prefix}/{file.path}"
            self._stage_directory(name.rpartition("/")[0])
            if file.data is None:
                yield self._describe_blob(name, file.digest, file.executable)
            elif not file.is_directory:
                yield _File(name, file.data, file.digest, len(file.data), file.executable)

    def _list_external_files(
        self, files: Iterable[ExternalFile], in_place_files: dict[str, InPlaceFile]
    ) -> Iterator[_File]:
        """Create the directories among and above files, and yield the rest."""
        for file in files:
            name = _check_path(file.name.removesuffix("/"))
            if file.link_target is not None:
                self._stage_link(name, file.link_target)
                continue
            self._stage_directory(file.name.rpartition("/")[0])
            if file.is_stored:
                yield self._describe_blob(file.name, file.digest, file.executable)
            elif not file.is_directory:
                _, path, version, _ = in_place_files[file.name]
                yield _File(
                    file.name, path, file.digest, file.size, file.executable, version.mtime_ns, is_in_place=True
                )

    def _stage_link(self, name: str, target: str) -> None:
        self._stage_directory(name.rpartition("/")[0])
        os.symlink(target, path := f"{self._work}/{name}")
        os.utime(path, ns=(_STAGED_MTIME_NS, _STAGED_MTIME_NS), follow_symlinks=False)

    def _describe_blob(self, name: str, digest: bytes, is_executable: bool) -> _File:
        path = str(self._cache.directory.get_path(digest))
        return _File(name, path, digest, os.stat(path).st_size, is_executable)

    def _stage_files(self, files: list[_File]) -> None:
        small_files = [file for file in files if file.is_small]
        _separate_modification_times(small_files)
        large_files = sorted((file for file in files if not file.is_small), key=lambda file: file.size, reverse=True)
        for group, mount_count in ((small_files, MAX_SMALL_FILE_MOUNT_COUNT), (large_files, MAX_FILE_MOUNT_COUNT)):
            for index, file in enumerate(group):
                raise_if_cancelled()
                if self._uses_mounts and index < mount_count:
                    self._mount_file(file)
                else:
                    self._copy_file(file)

    def _copy_file(self, file: _File) -> None:
        _write_file(f"{self._work}/{file.name}", file.content, file.is_executable, file.mtime_ns)

    def _mount_file(self, file: _File) -> None:
        # With a second link, no output reuses the inode of a mount point that the command has deleted.
        private_path = f"{self._directory.root}/staged-{len(self._staged.mounts)}"
        os.mknod(private_path)
        try:
            os.link(private_path, f"{self._work}/{file.name}")
        except PermissionError:  # The filesystem has no hard links.
            return self._copy_file(file)
        blob = (file.digest, file.is_executable)
        # tar and du would take two mounts of one blob for hard links.
        if isinstance(file.content, bytes) or file.is_small or (blob in self._mounted_blobs and not file.is_in_place):
            source = f"{private_path}.copy"
            _write_file(source, file.content, file.is_executable, file.mtime_ns)
            self._watch_copy(source, file.name)
        elif file.is_in_place:
            source = file.content
        else:
            source = str(self._cache.get_executable_path(file.digest)) if file.is_executable else file.content
            self._mounted_blobs.add(blob)
        self._add_mount(file.name, source)

    def _add_mount(self, name: str, source: str) -> None:
        status = os.lstat(f"{self._work}/{name}")
        self._staged.mounts[name] = self._staged.mount_sources[status.st_dev, status.st_ino] = source

    def _watch_copy(self, path: str, name: str) -> None:
        if self._uses_mounts:  # Otherwise the command may change its copies.
            self._staged.copy_versions[path] = name, read_version(path)

    def _stage_directory(self, name: str) -> None:
        missing_names = []
        while name not in self._directory_names:
            self._directory_names.add(name)
            missing_names.append(name)
            name = name.rpartition("/")[0]
        for name in reversed(missing_names):
            raise_if_cancelled()
            _create_directory(f"{self._work}/{name}")


def _separate_modification_times(files: list[_File]) -> None:
    """Give different files of one size different times, or rsync and Python's filecmp would take them for equal.

    The times never decrease along files, so `x.vcf.gz.tbi` is not older than `x.vcf.gz`.
    """
    mtime_ns = _STAGED_MTIME_NS
    digests_by_size: dict[int, bytes] = {}
    for file in files:
        if digests_by_size.setdefault(file.size, file.digest) != file.digest:
            mtime_ns += _NS_PER_S
            digests_by_size = {file.size: file.digest}
        file.mtime_ns = mtime_ns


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
