"""Decides what a confined command sees of the host. launcher/confinement.py carries it out."""

import os
import stat
from collections.abc import Iterable
from functools import cached_property
from pathlib import Path

from forerun.errors import ForerunError
from forerun.images.paths import resolve_path
from forerun.images.unpack import Image
from forerun.job.format.spec import JobSettings
from forerun.messages.worker import ErrorKind
from forerun.programs import find_program
from forerun.worker.command.launcher.confinement import CONFIGURATION_COPY
from forerun.worker.command.launcher.protocol import (
    SANDBOX_HOST_NAME,
    SANDBOX_USER_ID,
    TEMPORARY_DIRECTORIES,
    Entry,
    Mount,
)
from forerun.worker.command.layout import list_directory_entries
from forerun.worker.command.process import LauncherError, build_launcher_command
from forerun.worker.request import ExecutionError

SANDBOX_TEMPORARY_DIRECTORY = Path("/tmp")
CONFIGURATION_DIRECTORY = "/etc"
_CONFINEMENT_HINT = (
    "The worker needs Linux 5.12 and a bubblewrap that may create user namespaces (see docs/commands.md). "
    'Or set "confined": false in the job header to run commands without confinement.'
)

_BUBBLEWRAP_OPTIONS = (
    *("--unshare-all", "--unshare-user", "--new-session", "--as-pid-1", "--cap-add", "ALL", "--dev-bind", "/", "/"),
    *("--uid", str(SANDBOX_USER_ID), "--gid", str(SANDBOX_USER_ID), "--hostname", SANDBOX_HOST_NAME),
)
_TOPOLOGY_DIRECTORY = "/sys/devices/system"
_SYSTEM_DIRECTORIES = (
    *("/usr", "/bin", "/sbin", "/lib", "/lib32", "/lib64"),
    # What system packages generate when they are installed, and the processor's topology.
    *("/var/lib/dpkg", "/var/lib/rpm", "/var/lib/texmf", "/var/lib/ghostscript", "/var/cache/fontconfig"),
    _TOPOLOGY_DIRECTORY,
)
_RESERVED_PATHS = (Path("/forerun"), Path("/proc"), Path("/dev"))


class Sandbox:
    """The mounts of one worker's confined commands, none of which reveals private_paths. All methods block."""

    def __init__(self, private_paths: Iterable[Path]) -> None:
        resolved_paths = {path.resolve() for path in private_paths}
        self._private_paths = sorted(path for path in resolved_paths if resolved_paths.isdisjoint(path.parents))

    @cached_property
    def system_mounts(self) -> list[Mount]:
        mounts: list[Mount] = [("read-only", CONFIGURATION_COPY, "/etc")]
        for path in _SYSTEM_DIRECTORIES:
            if os.path.exists(path) and not _is_root_link(path):
                mounts += self._list_host_mounts(Path(path))
        return mounts

    @cached_property
    def system_entries(self) -> list[Entry]:
        """The root directory of a command without an image."""
        paths = [path for kind, _, path in self.system_mounts if kind == "read-only"]
        links = [
            (path[1:], stat.S_IFLNK, os.readlink(path), None) for path in _SYSTEM_DIRECTORIES if _is_root_link(path)
        ]
        return [
            *list_directory_entries(["/proc", "/dev", *(f"/{name}" for name in TEMPORARY_DIRECTORIES), *paths]),
            *links,
        ]

    def build_launcher_command(self) -> list[str]:
        try:
            program = find_program("bwrap", "bubblewrap")
        except ForerunError as error:
            raise LauncherError(str(error)) from error
        arguments = [os.path.realpath(CONFIGURATION_DIRECTORY), *map(str, self._private_paths)]
        return [str(program), *_BUBBLEWRAP_OPTIONS, *build_launcher_command(), *arguments]

    def list_mounts(self, settings: JobSettings, image: Image | None) -> list[Mount]:
        if image is None:
            return self.system_mounts + self._list_declared_mounts(settings, _SYSTEM_DIRECTORIES)
        mounts = [mount for mount in self.system_mounts if mount[2] == _TOPOLOGY_DIRECTORY]
        return _resolve_mounts(image, mounts + self._list_declared_mounts(settings, (_TOPOLOGY_DIRECTORY,)))

    def _check_is_public(self, path: str, real_path: str) -> None:
        """Refuse to mount path if it resolves to a private path or into one."""
        for private_path in self._private_paths:
            if f"{real_path}/".startswith(f"{private_path}/"):
                raise ExecutionError(
                    ErrorKind.PERMANENT,
                    f"cannot mount {path!r}: {str(private_path)!r} holds the cluster's keys or data",
                )

    def _list_declared_mounts(self, settings: JobSettings, system_directories: tuple[str, ...]) -> list[Mount]:
        mounts: list[Mount] = []
        if not (paths := list_mount_points(settings)):
            return mounts
        visible_paths = {*paths, *map(Path, system_directories)}
        for path in paths:
            if is_reserved_mount(path) or is_reserved_mount(path.resolve()):
                raise ExecutionError(
                    ErrorKind.PERMANENT,
                    f"cannot mount {str(path)!r}: the sandbox has its own /, /tmp, /dev, /proc and /forerun",
                )
            host_mounts = self._list_host_mounts(path)
            if visible_paths.isdisjoint(path.parents) and str(path) not in system_directories:
                mounts += host_mounts
        return mounts

    def _list_host_mounts(self, path: Path) -> list[Mount]:
        """Return the mounts that show path read-only and mask the private paths below it."""
        # A lookup inside the directory triggers its automount, which a running sandbox would not receive.
        if not (os.path.exists(f"{path}/.") or path.exists()):
            raise ExecutionError(
                ErrorKind.TASK_FAILED, f"cannot mount {str(path)!r}: not found on this worker", is_inconclusive=True
            )
        source = path.resolve()
        self._check_is_public(str(path), str(source))
        # The sandbox's /etc has the host's symbolic links, which need their targets.
        destination = source if path.is_relative_to("/etc") else path
        mounts: list[Mount] = [("read-only", str(source), str(destination))]
        for private_path in self._private_paths:
            if private_path.is_relative_to(source):
                mounts.append(("mask", "", str(destination / private_path.relative_to(source))))
        return mounts


def _is_root_link(path: str) -> bool:
    return path.count("/") == 1 and os.path.islink(path)


def _resolve_mounts(image: Image, mounts: list[Mount]) -> list[Mount]:
    resolved_mounts: list[Mount] = []
    for kind, source, path in mounts:
        try:
            if (destination := resolve_path(image.root, path)) != path and is_reserved_mount(Path(destination)):
                raise ValueError(f"it leads to {destination!r}")
        except ValueError as error:
            raise ExecutionError(ErrorKind.PERMANENT, f"cannot mount {path!r} in the image: {error}") from error
        resolved_mounts.append((kind, source, destination))
    return resolved_mounts


def list_mount_points(settings: JobSettings) -> list[Path]:
    """Return the job's mounts, normalized and sorted."""
    return sorted({Path("/", os.path.normpath(mount).lstrip("/")) for mount in settings.mounts})


def is_reserved_mount(path: Path) -> bool:
    """Return whether a mount at path would cover, or lie in, a directory that the sandbox provides itself."""
    return SANDBOX_TEMPORARY_DIRECTORY.is_relative_to(path) or any(map(path.is_relative_to, _RESERVED_PATHS))


def build_unavailable_error(reason: str) -> ExecutionError:
    """Return the refusal of a confined command. It uses a retry, because another worker may have confinement."""
    return ExecutionError(
        ErrorKind.TASK_FAILED, f"confinement is unavailable: {reason}\n{_CONFINEMENT_HINT}", is_inconclusive=True
    )
