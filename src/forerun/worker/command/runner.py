"""Runs one command task in a scratch directory: staging, the process tree, and the collection of its outputs."""

from pathlib import Path

from forerun.blocking import run_blocking
from forerun.job.spec import CommandSpec
from forerun.net.messages import ErrorKind
from forerun.outputs import FileSet, OutputFile
from forerun.worker.cache import BlobCache
from forerun.worker.command.collection import collect_outputs
from forerun.worker.command.directory import ExecutionDirectory
from forerun.worker.command.environment import build_environment
from forerun.worker.command.failure import classify_failure, format_failure
from forerun.worker.command.in_place import InPlaceFile, InPlaceVerifier
from forerun.worker.command.launcher.protocol import SHELL, Launch, ProcessResult
from forerun.worker.command.output_listing import OutputLister
from forerun.worker.command.process import Launcher, LauncherError, build_launcher_command
from forerun.worker.command.sandbox import (
    SANDBOX_DIRECTORY,
    SANDBOX_TEMPORARY_DIRECTORY,
    Sandbox,
    build_unavailable_error,
    list_mount_points,
)
from forerun.worker.command.staging import StagedFiles, Stager
from forerun.worker.command.task_files import TaskFiles
from forerun.worker.request import ExecutionError, ExecutionRequest

IDLE_TIMEOUT_S = 10.0  # For the processes that outlive a script.


class CommandRunner:
    """Runs the commands of one worker, which never see private_paths unless their job is unconfined."""

    def __init__(self, cache: BlobCache, private_paths: list[Path]) -> None:
        self._cache = cache
        self._in_place_verifier = InPlaceVerifier()
        self._sandbox = Sandbox(private_paths)
        self._confined_launcher = Launcher(self._sandbox.build_launcher_command)
        self._unconfined_launcher = Launcher(build_launcher_command)

    async def run_command(self, request: ExecutionRequest, directory: ExecutionDirectory) -> list[OutputFile]:
        """Return the output files, whose blobs are at directory.get_output_path. The caller holds the input blobs."""
        spec = request.spec
        assert isinstance(spec, CommandSpec)
        execution = _Execution(request, spec, directory, self._sandbox if request.settings.confined else None)
        launcher = self._confined_launcher if request.settings.confined else self._unconfined_launcher
        result = None
        try:
            in_place_files = await self._in_place_verifier.verify_files(spec.files)
            async with launcher.start_supervisor() as supervisor:
                staged, launch = await run_blocking(execution.prepare_launch, self._cache, in_place_files)
                result = await supervisor.run_command(launch)
            try:
                files = await run_blocking(execution.collect_result, staged, launch, result)
            except (ExecutionError, OSError):  # A changed file is the cause of whatever else went wrong.
                await self._in_place_verifier.verify_unchanged(spec.files, in_place_files)
                raise
            await self._in_place_verifier.verify_unchanged(spec.files, in_place_files)
            return files
        except LauncherError as error:
            if request.settings.confined:
                raise build_unavailable_error(str(error)) from error
            raise ExecutionError(ErrorKind.TASK_FAILED, f"cannot start the command: {error}") from error
        except ExecutionError as error:
            raise ExecutionError(error.kind, format_failure(str(error), spec.command, result)) from error

    async def close(self) -> None:
        """Stop the launchers. The caller has ended its executions."""
        await self._confined_launcher.close()
        await self._unconfined_launcher.close()


class _Execution:
    """The blocking steps before and after a command. sandbox is None if the command is unconfined."""

    def __init__(
        self, request: ExecutionRequest, spec: CommandSpec, directory: ExecutionDirectory, sandbox: Sandbox | None
    ) -> None:
        self._request = request
        self._spec = spec
        self._directory = directory
        self._sandbox = sandbox

    def prepare_launch(self, cache: BlobCache, in_place_files: dict[str, InPlaceFile]) -> tuple[StagedFiles, Launch]:
        request, sandbox = self._request, self._sandbox
        inputs = [value for value in request.inputs if isinstance(value, FileSet)]
        assert len(inputs) == len(request.inputs), "every input of a command must be a FileSet"
        stager = Stager(self._directory, cache, confined=sandbox is not None)
        staged = stager.stage_execution(self._spec, inputs, in_place_files)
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
            has_removable_mounts=staged.has_external_mounts,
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
            entries = OutputLister(files, work, self._spec).list_outputs()
            return collect_outputs(self._directory, entries, self._request.corruption)
        finally:  # After the collection, which reads an input if an output links to it.
            staged.verify_unchanged()

    def _map_visible_paths(self) -> dict[str, str]:
        """Return the host_paths of TaskFiles."""
        directory = self._directory
        if self._sandbox is None:
            return {
                str(directory.root.resolve() / path.name): str(path) for path in (directory.work, directory.temporary)
            }
        host_paths = {str(SANDBOX_DIRECTORY.work): str(directory.work)}
        for alias in (SANDBOX_TEMPORARY_DIRECTORY, Path("/dev/shm")):
            host_paths[str(alias)] = str(directory.temporary)
            for path in list_mount_points(self._request.settings):
                if path.is_relative_to(SANDBOX_TEMPORARY_DIRECTORY):  # Only its empty mount point is left.
                    host_paths[str(alias / path.relative_to(SANDBOX_TEMPORARY_DIRECTORY))] = ""
        return host_paths
