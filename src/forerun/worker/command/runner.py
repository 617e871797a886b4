"""Runs one command task in a scratch directory: staging, the process tree, and the collection of its outputs."""

import asyncio
from contextlib import ExitStack
from pathlib import Path

from forerun.blocking import run_blocking
from forerun.job.format.spec import SANDBOX_VERSION, CommandSpec
from forerun.messages.worker import ErrorKind
from forerun.outputs import OutputFile
from forerun.sink.records import CommandRecord
from forerun.worker.command.directory import ExecutionDirectory
from forerun.worker.command.execution import CommandExecution
from forerun.worker.command.external_files import ExternalFileResolver
from forerun.worker.command.failure import format_failure
from forerun.worker.command.launcher.protocol import ProcessResult
from forerun.worker.command.process import Launcher, LauncherError, build_launcher_command
from forerun.worker.command.sandbox import Sandbox, build_unavailable_error
from forerun.worker.command.shared_files import SharedFiles
from forerun.worker.command.shell import ShellRequest
from forerun.worker.command.startup import StartupWindow
from forerun.worker.mounts.host_programs import HostPrograms
from forerun.worker.request import ExecutionError, ExecutionRequest


class CommandRunner:
    """Runs the commands of one worker, which never see private_paths unless their job is unconfined."""

    def __init__(self, shared_files: SharedFiles, host_programs: HostPrograms, private_paths: list[Path]) -> None:
        self._shared_files = shared_files
        self._host_programs = host_programs
        self._host_scan: asyncio.Future[bytes] | None = None
        self._resolver = ExternalFileResolver()
        self._sandbox = Sandbox(private_paths)
        self.startup_window = StartupWindow()
        self._confined_launcher = Launcher(self._sandbox.build_launcher_command)
        self._unconfined_launcher = Launcher(build_launcher_command)

    async def run_command(
        self, request: ExecutionRequest, directory: ExecutionDirectory
    ) -> tuple[list[OutputFile], CommandRecord]:
        """Return the output files, whose blobs are at directory.get_output_path. The caller holds the input blobs."""
        spec, image = request.spec, request.settings.image
        assert isinstance(spec, CommandSpec)
        tools: bytes | asyncio.Future[bytes] = b""
        if not isinstance(request, ShellRequest):
            tools = image.digest if image else self._host_programs.get_current_scan()
        if isinstance(tools, asyncio.Future) and tools is not self._host_scan:  # /etc must not be older than the scan.
            self._host_scan = tools
            self._confined_launcher.request_refresh()
        results: list[ProcessResult] = []
        try:
            files = await self._produce_files(request, spec, directory, results)
        except LauncherError as error:
            if request.settings.confined:
                raise build_unavailable_error(str(error)) from error
            raise ExecutionError(
                ErrorKind.TASK_FAILED, f"cannot start the command: {error}", is_inconclusive=True
            ) from error
        except ExecutionError as error:
            result = results[-1] if results else None
            failure = ExecutionError(
                error.kind, format_failure(str(error), spec.command, result), is_inconclusive=error.is_inconclusive
            )
            failure.command = await self._create_record(result, tools) if result else None
            raise failure from error
        return files, await self._create_record(results[-1], tools)

    async def close(self) -> None:
        """Stop the launchers. The caller has ended its executions."""
        await self._confined_launcher.close()
        await self._unconfined_launcher.close()

    async def _produce_files(
        self, request: ExecutionRequest, spec: CommandSpec, directory: ExecutionDirectory, results: list[ProcessResult]
    ) -> list[OutputFile]:
        """Append the result of each start of the script to results."""
        sandbox = self._sandbox if request.settings.confined else None
        launcher = self._unconfined_launcher if sandbox is None else self._confined_launcher
        execution = CommandExecution(request, spec, directory, self._shared_files, sandbox)
        shell = request if isinstance(request, ShellRequest) else None
        await self.startup_window.wait_until_passed()
        with ExitStack() as holds:
            while True:
                async with launcher.start_supervisor(shell.standard_fds if shell else ()) as supervisor:
                    if not supervisor.can_intercept:
                        execution.disable_interception()
                    layout = await self._resolver.resolve_files(spec, execution.mounts_directories)
                    staged, launch = await run_blocking(execution.prepare_launch, layout, holds)
                    await supervisor.send_launch(shell.replace_script(launch) if shell else launch)
                    await request.slot.acquire()
                    with self.startup_window.track_command():
                        results.append(result := await supervisor.run_command())
                if not execution.needs_restart(result):
                    break
                await run_blocking(execution.prepare_restart, staged, result)
            request.slot.release()
            await self.startup_window.wait_until_passed()
            if shell and result.outcome == "exited" and result.exit_status is not None:
                shell.exit_status = result.exit_status
                return []
            try:
                files = await run_blocking(execution.collect_result, staged, launch, result)
            except (ExecutionError, OSError):  # A changed file is the cause of whatever else went wrong.
                await self._resolver.verify_unchanged(layout)
                raise
        await self._resolver.verify_unchanged(layout)
        return files

    async def _create_record(self, result: ProcessResult, tools: bytes | asyncio.Future[bytes]) -> CommandRecord:
        return CommandRecord(
            result.duration_s,
            result.cpu_s,
            result.peak_memory_mb,
            result.stdout_tail,
            result.stderr_tail,
            tools if isinstance(tools, bytes) else await self._host_programs.confirm_fingerprint(tools),
            SANDBOX_VERSION,
        )
