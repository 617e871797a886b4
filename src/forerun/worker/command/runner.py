"""Runs one command task in a scratch directory: staging, the process tree, and the collection of its outputs."""

from pathlib import Path

from forerun.blocking import run_blocking
from forerun.job.spec import CommandSpec
from forerun.net.messages import ErrorKind
from forerun.outputs import OutputFile
from forerun.worker.cache import BlobCache
from forerun.worker.command.directory import ExecutionDirectory, remove_tree
from forerun.worker.command.execution import CommandExecution
from forerun.worker.command.failure import format_failure
from forerun.worker.command.in_place import InPlaceVerifier
from forerun.worker.command.process import Launcher, LauncherError, build_launcher_command
from forerun.worker.command.sandbox import (
    Sandbox,
    build_unavailable_error,
)
from forerun.worker.request import ExecutionError, ExecutionRequest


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
        sandbox = self._sandbox if request.settings.confined else None
        launcher = self._unconfined_launcher if sandbox is None else self._confined_launcher
        result = None
        try:
            in_place_files = await self._in_place_verifier.verify_files(spec.files)
            execution = CommandExecution(request, spec, directory, sandbox)
            while True:
                async with launcher.start_supervisor() as supervisor:
                    staged, launch = await run_blocking(execution.prepare_launch, self._cache, in_place_files)
                    await request.slot.acquire()
                    result = await supervisor.run_command(launch)
                if not execution.advance_staging_mode(result):
                    break
                await run_blocking(remove_tree, directory.root)
            request.slot.release()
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
