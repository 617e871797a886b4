"""Runs one command task in a scratch directory and classifies its failures."""

import asyncio
import errno
import os
import shutil
from pathlib import Path

from forerun.blocking import run_blocking
from forerun.errors import ForerunError
from forerun.job.spec import CommandSpec, list_output_rules
from forerun.net.messages import ErrorKind
from forerun.outputs import FileSet, OutputFile
from forerun.programs import find_program
from forerun.worker.cache import BlobCache
from forerun.worker.command.collection import collect_outputs
from forerun.worker.command.directory import ExecutionDirectory
from forerun.worker.command.in_place import InPlaceVerifier
from forerun.worker.command.process import SIGKILL_EXIT_STATUS, ProcessResult, run_process
from forerun.worker.command.sandbox import Invocation, Sandbox, build_unavailable_error, build_unconfined_invocation
from forerun.worker.command.staging import Stager
from forerun.worker.request import ExecutionError, ExecutionRequest

MAX_QUOTED_COMMAND_LENGTH = 4096

_FULL_DISK_BYTES = 1 << 20
_FULL_DISK_MESSAGES = (os.strerror(errno.ENOSPC), os.strerror(errno.EDQUOT))


class CommandRunner:
    """Runs the commands of one worker, which never see private_paths unless their job is unconfined."""

    def __init__(self, cache: BlobCache, private_paths: list[Path]) -> None:
        self._cache = cache
        self._private_paths = private_paths
        self._in_place_verifier = InPlaceVerifier()
        self._sandbox: Sandbox | None = None
        self._sandbox_lock = asyncio.Lock()

    async def run_command(self, request: ExecutionRequest, directory: ExecutionDirectory) -> list[OutputFile]:
        """Return the output files, which stay in directory.work. The caller holds the input blobs in the cache."""
        spec = request.spec
        assert isinstance(spec, CommandSpec)
        result = None
        try:
            sandbox = await self._get_sandbox() if request.settings.confined else None
            invocation = await run_blocking(self._prepare_invocation, request, spec, directory, sandbox)
            versions = await self._in_place_verifier.verify_files(spec.files)
            result = await run_process(invocation, spec.timeout_s, request.memory_mb)
            await self._in_place_verifier.verify_unchanged(spec.files, versions)
            if result.exit_status != 0 or result.kill_reason is not None:
                raise await run_blocking(_classify_failure, result, spec, request.memory_mb, directory)
            return await run_blocking(
                collect_outputs, directory, [rule.path for rule in list_output_rules(spec.outputs)], request.corruption
            )
        except ExecutionError as error:
            raise ExecutionError(error.kind, _format_failure(str(error), spec.command, result)) from error

    async def _get_sandbox(self) -> Sandbox:
        """Create the sandbox on first use. A failure is not cached, so a repaired host needs no restart."""
        async with self._sandbox_lock:
            if self._sandbox is None:
                try:
                    program = await asyncio.to_thread(find_program, "bwrap", "bubblewrap")
                    self._sandbox = await asyncio.to_thread(Sandbox, program, self._private_paths)
                except (ForerunError, OSError) as error:
                    raise build_unavailable_error(str(error)) from error
            return self._sandbox

    def _prepare_invocation(
        self, request: ExecutionRequest, spec: CommandSpec, directory: ExecutionDirectory, sandbox: Sandbox | None
    ) -> Invocation:
        inputs = [value for value in request.inputs if isinstance(value, FileSet)]
        assert len(inputs) == len(request.inputs), "every input of a command must be a FileSet"
        Stager(directory, self._cache, confined=sandbox is not None).stage_execution(spec, inputs)
        if sandbox is None:
            return build_unconfined_invocation(request, directory)
        return sandbox.build_invocation(request, spec.files, directory)


def _classify_failure(
    result: ProcessResult, spec: CommandSpec, memory_mb: int, directory: ExecutionDirectory
) -> ExecutionError:
    if result.kill_reason == "timeout":
        return ExecutionError(ErrorKind.TASK_FAILED, f"the command exceeded timeout_s={spec.timeout_s:g}")
    if result.kill_reason == "memory":
        return ExecutionError(ErrorKind.OUT_OF_MEMORY, f"out of memory: the command exceeded memory_mb={memory_mb}")
    if result.exit_status == SIGKILL_EXIT_STATUS:
        return ExecutionError(
            ErrorKind.OUT_OF_MEMORY, "probably out of memory: the command got a SIGKILL that the worker did not send"
        )
    # Many tools delete their partial files after a failed write, so the free space alone does not tell.
    if shutil.disk_usage(directory.root).free < _FULL_DISK_BYTES or any(
        message in result.stderr_tail for message in _FULL_DISK_MESSAGES
    ):
        return ExecutionError(ErrorKind.OUT_OF_SPACE, "the worker's disk is full")
    return ExecutionError(ErrorKind.TASK_FAILED, "the command failed")


def _format_failure(reason: str, command: str, result: ProcessResult | None) -> str:
    if len(command) > MAX_QUOTED_COMMAND_LENGTH:
        command = f"{command[:MAX_QUOTED_COMMAND_LENGTH]}... ({len(command):,} characters)"
    lines = [reason, f"command: {command.strip()}"]
    if result is not None:
        lines.append(f"exit status: {result.exit_status}")
        lines.append(f"end of stderr:\n{result.stderr_tail.rstrip()}" if result.stderr_tail else "stderr is empty")
    return "\n".join(lines)
