"""Builds the command line that runs a script, confined by bubblewrap unless the job opts out.

Both forms start a supervisor with the same contract: it kills the script's process tree when its stdin is closed,
and it exits, with the script's status, only after every descendant is gone. See journal/command-confinement.md.
"""

import glob
import os
import subprocess
import sys
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path

from forerun.job.spec import ExternalFile, JobSettings
from forerun.net.messages import ErrorKind
from forerun.worker.command import process_tree
from forerun.worker.command.directory import ExecutionDirectory
from forerun.worker.request import ExecutionError, ExecutionRequest

SANDBOX_DIRECTORY = ExecutionDirectory(Path("/forerun"))
CONFINEMENT_REMEDY = (
    "Install bubblewrap on the worker and allow it to create user namespaces (see docs/commands.md), "
    'or set "confined": false in the job header to run commands without confinement.'
)
MAX_SANDBOX_ARGUMENTS = 8996  # bubblewrap refuses more than 9,000, of which --args and --info-fd take 4.

_BASH = "/bin/bash"
_BASH_COMMAND = (_BASH, "-euo", "pipefail")
_USER_NAME = "forerun"
_USER_ID = "1000"
_ISOLATION_OPTIONS = (
    *("--unshare-all", "--unshare-user", "--die-with-parent", "--new-session", "--as-pid-1"),
    *("--cap-drop", "ALL", "--uid", _USER_ID, "--gid", _USER_ID, "--hostname", "forerun"),
)
_SYSTEM_DIRECTORIES = ("/usr", "/bin", "/sbin", "/lib", "/lib32", "/lib64")
# /etc as a whole holds secrets and differs between hosts. These entries are what runtimes under /usr link to.
_SYSTEM_CONFIGURATION_PATTERNS = ("alternatives", "ld.so.cache", "fonts", "java*", "R")
_GENERATED_CONFIGURATION = {
    "passwd": f"{_USER_NAME}:x:{_USER_ID}:{_USER_ID}::/tmp:{_BASH}\n",
    "group": f"{_USER_NAME}:x:{_USER_ID}:\n",
    "hosts": "127.0.0.1 localhost forerun\n",
}
_RESERVED_PATHS = (SANDBOX_DIRECTORY.root, Path("/proc"), Path("/dev"))

# PID 1 of the sandbox: when it exits, the kernel kills the rest. --die-with-parent alone misses a worker that dies
# while bubblewrap is starting, but end of file on stdin cannot be missed.
_SUPERVISOR_SCRIPT = """
exec 9<&0 </dev/null
(trap - INT QUIT; exec "$@" 9<&-) &
command_pid=$!
(read -r line <&9; kill -KILL "$command_pid") &
wait "$command_pid" 2>/dev/null
"""


@dataclass(frozen=True)
class Invocation:
    """The arguments and the environment of a supervisor process."""

    arguments: list[str]
    environment: dict[str, str]
    working_directory: Path
    # bubblewrap options that are passed through a file descriptor, so that `ps` does not show the job's environment.
    private_options: list[str]


def build_unconfined_invocation(request: ExecutionRequest, directory: ExecutionDirectory) -> Invocation:
    arguments = [sys.executable, "-I", "-S", process_tree.__file__, *_BASH_COMMAND, str(directory.script)]
    return Invocation(arguments, _build_environment(request, directory, directory.temporary), directory.work, [])


def _build_environment(request: ExecutionRequest, directory: ExecutionDirectory, temporary: Path) -> dict[str, str]:
    return {
        "PATH": "/usr/local/bin:/usr/bin:/bin",
        "HOME": str(temporary),
        "TMPDIR": str(temporary),
        "USER": _USER_NAME,
        "SHELL": _BASH,
        "LANG": "C.UTF-8",
        "TZ": "UTC",
        "PYTHONHASHSEED": "0",
        "OMP_NUM_THREADS": str(request.cpus),  # nproc reports this value too.
        "FORERUN_CPUS": str(request.cpus),
        "FORERUN_MEMORY_MB": str(request.memory_mb),
        "FORERUN_TASK_ID": request.spec.id,
        "FORERUN_INPUT_LIST": str(directory.input_list),
        **request.settings.environment,
    }


class Sandbox:
    """Confines commands with the bubblewrap executable at program. All methods block."""

    def __init__(self, program: Path, private_paths: Iterable[Path]) -> None:
        """Raise ExecutionError if bubblewrap does not work here. No mount ever reveals private_paths."""
        self._program = str(program)
        resolved_paths = {path.resolve() for path in private_paths}
        self._private_paths = sorted(path for path in resolved_paths if resolved_paths.isdisjoint(path.parents))
        self._system_options = self._build_system_options()
        self._check_availability()

    def build_invocation(
        self, request: ExecutionRequest, files: list[ExternalFile], directory: ExecutionDirectory
    ) -> Invocation:
        options = [*_ISOLATION_OPTIONS, *self._system_options]
        options += ["--bind", str(directory.temporary), "/tmp", "--bind", str(directory.temporary), "/dev/shm"]
        for name, content in _GENERATED_CONFIGURATION.items():
            (directory.root / name).write_text(content)
            options += ["--symlink", str(SANDBOX_DIRECTORY.root / name), f"/etc/{name}"]
        options += self._build_declared_mount_options(request.settings)
        options += ["--ro-bind", str(directory.root), str(SANDBOX_DIRECTORY.root)]
        options += ["--bind", str(directory.work), str(SANDBOX_DIRECTORY.work)]
        if request.inputs:
            options += ["--ro-bind", str(directory.inputs), str(SANDBOX_DIRECTORY.inputs)]
        for file in files:
            if file.shared_path is not None:
                options += self._build_mount_options(
                    Path(file.shared_path), SANDBOX_DIRECTORY.external_files / file.name
                )
        options += ["--remount-ro", "/dev", "--remount-ro", "/", "--chdir", str(SANDBOX_DIRECTORY.work)]
        # bubblewrap itself gets an empty environment: a job's LD_PRELOAD must not act outside the sandbox.
        for name, value in _build_environment(request, SANDBOX_DIRECTORY, Path("/tmp")).items():
            options += ["--setenv", name, value]
        arguments = [self._program, "/bin/sh", "-c", _SUPERVISOR_SCRIPT, "supervisor"]
        arguments += [*_BASH_COMMAND, str(SANDBOX_DIRECTORY.script)]
        if len(options) + len(arguments) > MAX_SANDBOX_ARGUMENTS:
            raise ExecutionError(ErrorKind.PERMANENT, "too many mounts, in-place files and environment variables")
        if any("\0" in option for option in options):
            raise ExecutionError(ErrorKind.PERMANENT, "an environment variable contains a NUL character")
        return Invocation(arguments, {}, directory.work, options)

    def _build_system_options(self) -> list[str]:
        options = []
        for path in map(Path, _SYSTEM_DIRECTORIES):
            if path.is_symlink():
                options += ["--symlink", os.readlink(path), str(path)]
            elif path.exists():
                options += self._build_mount_options(path, path)
        for pattern in _SYSTEM_CONFIGURATION_PATTERNS:
            for path in map(Path, sorted(glob.glob(f"/etc/{pattern}"))):
                if path.exists():
                    options += self._build_mount_options(path, path)
        return [*options, "--proc", "/proc", "--dev", "/dev"]

    def _build_declared_mount_options(self, settings: JobSettings) -> list[str]:
        options = []
        mounts = {Path("/", os.path.normpath(mount).lstrip("/")) for mount in settings.mounts}
        visible_paths = mounts.union(map(Path, _SYSTEM_DIRECTORIES))
        for mount in sorted(mounts):
            for path in (mount, mount.resolve()):
                if is_reserved_mount(path):
                    raise ExecutionError(
                        ErrorKind.PERMANENT,
                        f"cannot mount {str(mount)!r}: the sandbox has its own /, /tmp, /dev, /proc and /forerun",
                    )
            mount_options = self._build_mount_options(mount, mount)
            if visible_paths.isdisjoint(mount.parents) and str(mount) not in _SYSTEM_DIRECTORIES:
                options += mount_options
        return options

    def _build_mount_options(self, source: Path, destination: Path) -> list[str]:
        """Return options that mount source read-only at destination and mask the private paths below it."""
        if not source.exists():
            raise ExecutionError(ErrorKind.TASK_FAILED, f"cannot mount {str(source)!r}: not found on this worker")
        resolved_source = source.resolve()
        options = ["--ro-bind", str(resolved_source), str(destination)]
        for private_path in self._private_paths:
            if resolved_source.is_relative_to(private_path):
                raise ExecutionError(
                    ErrorKind.PERMANENT,
                    f"cannot mount {str(source)!r}: {str(private_path)!r} holds the cluster's keys or data",
                )
            if private_path.is_relative_to(resolved_source):
                masked_path = str(destination / private_path.relative_to(resolved_source))
                if private_path.is_dir():
                    options += ["--tmpfs", masked_path, "--remount-ro", masked_path]
                elif private_path.exists():
                    options += ["--ro-bind", os.devnull, masked_path]
        return options

    def _check_availability(self) -> None:
        arguments = [self._program, *_ISOLATION_OPTIONS, *self._system_options, _BASH, "-c", ":"]
        probe = subprocess.run(arguments, env={}, stdin=subprocess.DEVNULL, capture_output=True, errors="replace")
        if probe.returncode != 0:
            raise build_unavailable_error(probe.stderr.strip())


def build_unavailable_error(reason: str) -> ExecutionError:
    """Return the refusal of a confined command. It uses a retry, because another worker may have confinement."""
    return ExecutionError(ErrorKind.TASK_FAILED, f"confinement is unavailable: {reason}\n{CONFINEMENT_REMEDY}")


def is_reserved_mount(path: Path) -> bool:
    """Return whether a mount at path would cover, or lie in, a directory that the sandbox provides itself."""
    return Path("/tmp").is_relative_to(path) or any(map(path.is_relative_to, _RESERVED_PATHS))
