"""Refuses a command that ran another program than its declared PATH names, because a directory is not mounted."""

import os
import re
from collections.abc import Sequence

from forerun.blocking import run_blocking
from forerun.job.format.paths import normalize_mount
from forerun.job.format.spec import CommandSpec
from forerun.messages.worker import ErrorKind
from forerun.sandbox.protocol import SHELL, ProcessResult
from forerun.sandbox.root import Root, is_inside
from forerun.worker.request import ExecutionError, ExecutionRequest

_NOT_FOUND_STATUS = 127
_find_absolute_paths = re.compile(r"/[\w./+-]+").findall


async def check_search_path(request: ExecutionRequest, result: ProcessResult) -> None:
    """Raise ExecutionError if the host has a program that the command would have found in such a directory."""
    if request.settings.image or not (search_path := request.settings.environment.get("PATH")):
        return
    directories = [normalize_mount(path) for path in search_path.split(":") if path.startswith("/")]
    if hidden_directories := [path for path in directories if not _is_visible(path, request.root)]:
        assert isinstance(request.spec, CommandSpec)
        exempt_paths = {SHELL, *result.interpreters, *_find_absolute_paths(request.spec.command)}
        programs = sorted(set(result.programs) - exempt_paths)
        await run_blocking(_check_programs, programs, directories, hidden_directories, request.root, result)


def _check_programs(
    programs: list[str], directories: list[str], hidden_directories: Sequence[str], root: Root, result: ProcessResult
) -> None:
    for program in programs:
        parent, name = os.path.split(program)
        for directory in directories[: directories.index(parent)] if parent in directories else ():
            path = f"{directory}/{name}"
            if not _is_visible(path, root) and os.path.isfile(path) and os.access(path, os.X_OK):
                raise _build_error(f"the command ran {program!r} instead of {path!r}", directory)
    if result.exit_status == _NOT_FOUND_STATUS:
        for directory in hidden_directories:
            if os.access(f"{directory}/", os.R_OK) and any(
                f" {name}: " in result.stderr_text for name in os.listdir(directory)
            ):
                raise _build_error("a program was not found", directory)


def _is_visible(path: str, root: Root) -> bool:
    return is_inside(path, *(destination for _, destination in root.binds), *(link for link, _ in root.links))


def _build_error(subject: str, directory: str) -> ExecutionError:
    reason = f"{subject}: the directory {directory!r} of PATH is not in the sandbox"
    remedy = f"add {directory!r}, or the directory of its installation, to `mounts`, or remove it from PATH"
    return ExecutionError(ErrorKind.TASK_FAILED, f"{reason}; {remedy}", is_inconclusive=True)
