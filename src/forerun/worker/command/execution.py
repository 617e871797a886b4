"""The blocking steps of one execution: staging before its command, and collection after it."""

import errno
import os
from enum import IntEnum

from forerun.job.spec import CommandSpec
from forerun.net.messages import ErrorKind
from forerun.outputs import FileSet, OutputFile
from forerun.worker.cache import BlobCache
from forerun.worker.command.collection import collect_outputs
from forerun.worker.command.directory import ExecutionDirectory
from forerun.worker.command.environment import build_environment
from forerun.worker.command.failure import check_no_write_was_refused, classify_failure
from forerun.worker.command.in_place import InPlaceFile
from forerun.worker.command.in_place_directories import InPlaceDirectory, find_in_place_directories
from forerun.worker.command.launcher.protocol import SHELL, Launch, ProcessResult
from forerun.worker.command.output_listing import OutputLister
from forerun.worker.command.sandbox import (
    SANDBOX_DIRECTORY,
    SANDBOX_TEMPORARY_DIRECTORY,
    Sandbox,
    list_mount_points,
    map_visible_temporary_directories,
)
from forerun.worker.command.staging import StagedFiles, Stager
from forerun.worker.command.task_files import TaskFiles
from forerun.worker.request import ExecutionError, ExecutionRequest

IDLE_TIMEOUT_S = 10.0  # For the processes that outlive a script.


class StagingMode(IntEnum):
    """How files are staged. Each mode costs more than the one before, and is closer to a plain directory."""

    DIRECTORY_MOUNTS = 0  # A large in-place directory is one read-only mount.
    FILE_MOUNTS = 1  # Every directory is writable.
    COPIES = 2  # Every file can be hard-linked.


# The messages by which a command shows that it needs a later mode, even if its script ignores the error.
_REQUIRED_MODES = {os.strerror(errno.EROFS): StagingMode.FILE_MOUNTS, os.strerror(errno.EXDEV): StagingMode.COPIES}


class CommandExecution:
    """sandbox is None if the command is unconfined."""

    def __init__(
        self, request: ExecutionRequest, spec: CommandSpec, directory: ExecutionDirectory, sandbox: Sandbox | None
    ) -> None:
        self._request = request
        self._spec = spec
        self._directory = directory
        self._sandbox = sandbox
        has_mounts = sandbox is not None and (request.inputs or spec.files)
        self._mode = StagingMode.DIRECTORY_MOUNTS if has_mounts else StagingMode.COPIES
        self._in_place_directories: list[InPlaceDirectory] = []

    def advance_staging_mode(self, result: ProcessResult) -> bool:
        """Return whether the command must start again in a later mode. Being confined, it has had no side effect."""
        if result.outcome == "aborted":
            self._mode = _REQUIRED_MODES[result.detail]
        elif self._in_place_directories and result.outcome == "exited" and result.exit_status in range(1, 128):
            self._mode = StagingMode.FILE_MOUNTS  # The message may have gone to a log file.
        else:
            return False
        return True

    def prepare_launch(self, cache: BlobCache, in_place_files: dict[str, InPlaceFile]) -> tuple[StagedFiles, Launch]:
        request, sandbox = self._request, self._sandbox
        inputs = [value for value in request.inputs if isinstance(value, FileSet)]
        assert len(inputs) == len(request.inputs), "every input of a command must be a FileSet"
        may_mount_directories = self._mode is StagingMode.DIRECTORY_MOUNTS
        self._in_place_directories = (
            find_in_place_directories(self._spec, in_place_files) if may_mount_directories else []
        )
        if not self._in_place_directories:
            self._mode = max(self._mode, StagingMode.FILE_MOUNTS)
        stager = Stager(self._directory, cache, uses_mounts=self._mode is not StagingMode.COPIES)
        staged = stager.stage_execution(self._spec, inputs, in_place_files, self._in_place_directories)
        if sandbox is None:
            visible_directory = ExecutionDirectory(self._directory.root.resolve())
            temporary_directory, mounts = visible_directory.temporary, []
        else:
            for file in in_place_files.values():
                sandbox.check_is_public(file.path, file.real_path)
            visible_directory, temporary_directory = SANDBOX_DIRECTORY, SANDBOX_TEMPORARY_DIRECTORY
            mounts = sandbox.list_mounts(request.settings, self._directory, staged.mounts)
        return staged, Launch(
            arguments=[SHELL, "-euo", "pipefail", str(visible_directory.script)],
            environment=build_environment(request, temporary_directory, visible_directory.input_list),
            working_directory=str(visible_directory.work),
            timeout_s=self._spec.timeout_s,
            memory_mb=request.memory_mb,
            idle_timeout_s=IDLE_TIMEOUT_S,
            mounts=mounts,
            has_removable_mounts=bool(staged.mounts),
            abort_messages=[message for message, mode in _REQUIRED_MODES.items() if mode > self._mode],
        )

    def collect_result(self, staged: StagedFiles, launch: Launch, result: ProcessResult) -> list[OutputFile]:
        files = TaskFiles(self._map_visible_paths(), staged.mount_sources)
        try:
            work = files.find_directory(launch.working_directory)
        except FileNotFoundError:
            kind = ErrorKind.TASK_FAILED if self._sandbox is None else ErrorKind.WORKER_FAULT
            raise ExecutionError(kind, "the working directory was deleted") from None
        try:
            if result.outcome != "exited" or result.exit_status != 0:
                raise classify_failure(result, launch, self._directory.root)
            check_no_write_was_refused(result, staged.mounts)
            entries = OutputLister(files, work, self._spec, staged.external_versions).list_outputs()
            return collect_outputs(self._directory, entries, self._request.corruption)
        finally:  # After the collection, which reads an input if an output links to it.
            staged.verify_unchanged()
            for in_place_directory in self._in_place_directories:
                in_place_directory.verify_unchanged()

    def _map_visible_paths(self) -> dict[str, str]:
        """Return the host_paths of TaskFiles."""
        directory = self._directory
        if self._sandbox is None:
            return {
                str(directory.root.resolve() / path.name): str(path) for path in (directory.work, directory.temporary)
            }
        settings = self._request.settings
        temporary_directories = map_visible_temporary_directories(settings, directory)
        return {
            str(SANDBOX_DIRECTORY.work): str(directory.work),
            **{path: str(source) for path, source in temporary_directories.items()},
            # Of a mount in a temporary directory, only the empty mount point is left.
            **{str(path): "" for path in list_mount_points(settings)},
        }
