"""Decides what a confined command sees of the host. forerun.sandbox.confinement carries it out."""

import os
import stat
from collections.abc import Iterable
from contextlib import suppress
from itertools import islice
from pathlib import Path

from forerun.images.unpack import Image
from forerun.messages.worker import ErrorKind
from forerun.programs import find_program
from forerun.sandbox.confinement import CONFIGURATION_COPY
from forerun.sandbox.protocol import (
    SANDBOX_HOST_NAME,
    SANDBOX_USER_ID,
    TEMPORARY_DIRECTORIES,
    Entry,
    Mount,
)
from forerun.tools.generated import GENERATED_ROOTS
from forerun.worker.command.layout import list_directory_entries
from forerun.worker.command.process import build_launcher_command
from forerun.worker.mounts.keys import select_cluster_keys
from forerun.worker.mounts.layout import PROGRAM_ROOTS, SYSTEM_DIRECTORIES, TOPOLOGY_DIRECTORY, is_inside, plan_mounts
from forerun.worker.request import ExecutionError, ExecutionRequest

CONFIGURATION_DIRECTORY = "/etc"
_CONFINEMENT_HINT = 'See "Confinement" in docs/commands.md, or set "confined": false in the job header.'
_MAX_REBUILT_ENTRY_COUNT = 2000  # Each is a mount of every execution, and Linux allows 100,000.

_BUBBLEWRAP_OPTIONS = (
    *("--unshare-all", "--unshare-user", "--new-session", "--as-pid-1", "--cap-add", "ALL", "--dev-bind", "/", "/"),
    *("--uid", str(SANDBOX_USER_ID), "--gid", str(SANDBOX_USER_ID), "--hostname", SANDBOX_HOST_NAME),
)


class Sandbox:
    """The mounts of one worker's confined commands, none of which reveals private_paths. All methods block."""

    def __init__(self, private_paths: Iterable[Path], scratch_root: Path, cluster_id: str) -> None:
        self._cluster_id = cluster_id
        self._scratch_root = Path(os.path.realpath(scratch_root))
        self._given_paths = list(private_paths)
        self._private_paths: list[Path] = []
        self._private_fds: dict[tuple[int, int], int] = {}  # By device and inode.
        self._system_mounts: list[Mount] = []
        self._system_paths: dict[str, str] = {}  # The real paths of the present SYSTEM_DIRECTORIES.
        self.system_entries: list[Entry] = []  # The root directory for the last result of system_mounts.
        self._resolve_private_paths()

    @property
    def system_mounts(self) -> list[Mount]:
        system_paths = {path: os.path.realpath(path) for path in SYSTEM_DIRECTORIES if os.path.exists(path)}
        if self._resolve_private_paths() or system_paths != self._system_paths:
            mounts: list[Mount] = [("read-only", CONFIGURATION_COPY, "/etc")]
            for path, real_path in system_paths.items():
                if not _is_root_link(path):
                    mounts += self._list_host_mounts(Path(real_path), Path(path), is_system=True)
            self.system_entries = _list_root_entries(mounts)
            self._system_mounts, self._system_paths = mounts, system_paths
        return self._system_mounts

    def build_launcher_command(self) -> list[str]:
        arguments = [os.path.realpath(CONFIGURATION_DIRECTORY), *map(str, self._private_paths)]
        return [str(find_program("bwrap", "bubblewrap")), *_BUBBLEWRAP_OPTIONS, *build_launcher_command(), *arguments]

    def list_mounts(self, request: ExecutionRequest, image: Image | None) -> list[Mount]:
        mounts = [mount for mount in self.system_mounts if image is None or mount[2] == TOPOLOGY_DIRECTORY]
        key_paths = self._list_key_copies(request)
        for _, source, destination in [mount for mount in mounts if mount[0] == "read-only"]:
            mounts += _list_key_masks(key_paths, source, destination)
        for source, destination in plan_mounts(request, image.root if image else None):
            mounts += self._list_host_mounts(Path(source), Path(destination))
            mounts += _list_key_masks(key_paths, source, destination)
        return mounts

    def close(self) -> None:
        while self._private_fds:
            os.close(self._private_fds.popitem()[1])

    def track_private_files(self) -> None:
        """Open what is now at the private paths. A key stays valid after a renewal has renamed it."""
        for path in self._given_paths:
            with suppress(OSError):
                status = os.stat(fd := os.open(path, os.O_PATH))
                if self._private_fds.setdefault((status.st_dev, status.st_ino), fd) != fd:
                    os.close(fd)

    def _list_key_copies(self, request: ExecutionRequest) -> list[str]:
        """Return the cluster's keys in the mounts of request that lie at or below no private path."""
        paths = set[Path]()
        for links in request.mount_links.values():
            if links.cluster_keys is None and links.possible_keys:
                links.set_cluster_keys(select_cluster_keys(links.possible_keys, self._cluster_id, self._given_paths))
            paths.update(links.cluster_keys or ())
        return sorted(str(path) for path in paths if not any(map(path.is_relative_to, self._private_paths)))

    def _locate_private_files(self) -> list[Path]:
        """Return the present paths of all that has been private."""
        self.track_private_files()
        paths = [os.readlink(f"/proc/self/fd/{fd}") for fd in list(self._private_fds.values())]
        return [Path(path) for path in paths if os.path.lexists(path)]

    def _resolve_private_paths(self) -> bool:
        """Follow the links and renames of renewals. Returns whether the paths have changed."""
        paths = {Path(os.path.realpath(path)) for path in self._given_paths}
        paths.update(self._locate_private_files())
        previous, self._private_paths = (
            self._private_paths,
            sorted(each for each in paths if paths.isdisjoint(each.parents)),
        )
        return previous != self._private_paths

    def _list_host_mounts(self, source: Path, destination: Path, is_system: bool = False) -> list[Mount]:
        """Return the mounts that show source read-only and mask the private paths below it."""
        mounts: list[Mount] = [("read-only", str(source), str(destination))]
        for private_path in self._private_paths:
            if source.is_relative_to(private_path):
                reason = f"cannot mount {str(destination)!r}: {str(private_path)!r} holds the cluster's keys or data"
                raise ExecutionError(ErrorKind.PERMANENT, reason)
            if private_path.is_relative_to(source):
                path = destination / private_path.relative_to(source)
                if is_system:
                    mounts.append(("mask", str(destination), str(path)))
                elif self._scratch_root.is_relative_to(private_path):  # It is never replaced while in use.
                    mounts.append(("mask", "", str(path)))
                elif self._can_rebuild_on_disk(source, private_path):
                    mounts.append(("mask-on-disk", str(destination), str(path)))
                else:
                    mounts.append(("mask-guarded", str(path.parent) if os.path.isfile(private_path) else "", str(path)))
        return mounts

    def _can_rebuild_on_disk(self, source: Path, private_path: Path) -> bool:
        """Return whether the directories from source to private_path are small, and keep their device if rebuilt.

        With another device, `find -xdev` would skip the whole mount.
        """
        device = self._scratch_root.parent.stat().st_dev
        directories = [each for each in private_path.parents if each.is_relative_to(source) and os.path.isdir(each)]
        entry_count = 0
        for directory in directories:
            if not os.access(directory, os.R_OK) or directory.stat().st_dev != device:
                return False
            with os.scandir(directory) as entries:
                entry_count += len(list(islice(entries, _MAX_REBUILT_ENTRY_COUNT + 1)))
        return entry_count <= _MAX_REBUILT_ENTRY_COUNT


def list_host_roots() -> tuple[str, ...]:
    """Return the directories whose files a job pins, unless it has an image."""
    return (*PROGRAM_ROOTS, CONFIGURATION_DIRECTORY)


def list_traced_roots(mounts: list[Mount], unlisted_directories: list[str]) -> tuple[str, ...]:
    """Return the host's roots, GENERATED_ROOTS, and where mounts show parts of those roots or unlisted_directories."""
    roots, binds = list_host_roots(), [(source, path) for kind, source, path in mounts if kind == "read-only"]
    paths = [path for source, path in binds if is_inside(source, *roots)]
    paths += [
        path + each.removeprefix(source)
        for source, path in binds
        for each in unlisted_directories
        if is_inside(each, source)
    ]
    return *roots, *GENERATED_ROOTS, *(path for path in paths if not is_inside(path, *roots))


def _list_root_entries(mounts: list[Mount]) -> list[Entry]:
    """Return the root directory of a command without an image."""
    paths = [path for kind, _, path in mounts if kind == "read-only"]
    links = [(path[1:], stat.S_IFLNK, os.readlink(path), None) for path in SYSTEM_DIRECTORIES if _is_root_link(path)]
    return [
        *list_directory_entries(["/proc", "/dev", *(f"/{name}" for name in TEMPORARY_DIRECTORIES), *paths]),
        *links,
    ]


def _list_key_masks(key_paths: list[str], source: str, destination: str) -> list[Mount]:
    """A copy may lie among data, whose directory must keep its device and may be too large to rebuild."""
    return [("mask", "", destination + path.removeprefix(source)) for path in key_paths if is_inside(path, source)]


def _is_root_link(path: str) -> bool:
    return path.count("/") == 1 and os.path.islink(path)


def build_unavailable_error(reason: str) -> ExecutionError:
    """Return the refusal of a confined command. It uses a retry, because another worker may have confinement."""
    return ExecutionError(
        ErrorKind.TASK_FAILED,
        f"confinement is unavailable: {reason.rstrip('.')}. {_CONFINEMENT_HINT}",
        is_inconclusive=True,
    )
