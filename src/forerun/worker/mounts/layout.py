"""Decides where each mount lies in a sandbox, so that its path and its links lead to the same files as on the host."""

import os
import stat
from collections.abc import Iterable
from pathlib import PurePath
from typing import NamedTuple

from forerun.images.paths import MAX_LINK_COUNT, read_link, resolve_links
from forerun.job.format.paths import is_reserved_mount, normalize_mount
from forerun.messages.worker import ErrorKind
from forerun.tools.generated import GENERATED_ROOTS
from forerun.worker.request import ExecutionError, ExecutionRequest

PROGRAM_ROOTS = ("/usr", "/bin", "/sbin", "/lib", "/lib32", "/lib64")
TOPOLOGY_DIRECTORY = "/sys/devices/system"
SYSTEM_DIRECTORIES = (
    *PROGRAM_ROOTS,
    # What system packages generate when they are installed, and the processor's topology.
    *(*GENERATED_ROOTS, "/var/lib/rpm", "/var/cache/fontconfig"),
    TOPOLOGY_DIRECTORY,
)


class HostMount(NamedTuple):
    source: str  # Neither has symbolic links.
    destination: str


class SandboxView(NamedTuple):
    """The files of a sandbox."""

    image_root: str | None
    mounts: tuple[HostMount, ...]

    def find_host_path(self, path: str) -> str | None:
        """Return the host's path of what the sandbox has at path, whose parent is resolved."""
        if mounts := [mount for mount in self.mounts if is_inside(path, mount.destination)]:
            source, destination = max(mounts, key=lambda mount: mount.destination)
            return source + path.removeprefix(destination)
        if self.image_root and not is_inside(path, TOPOLOGY_DIRECTORY):
            return self.image_root + path
        return path if is_inside(path, "/etc", *SYSTEM_DIRECTORIES) else None

    def resolve_path(self, path: str) -> str:
        try:
            return resolve_links(path, lambda each: (host_path := self.find_host_path(each)) and read_link(host_path))
        except ValueError as error:
            raise _build_error(path, str(error)) from error

    def check_path(self, path: str, subject: str) -> None:
        """Raise ExecutionError if the host has a file at path that a command would not find there. Blocks."""
        if not os.path.exists(path):
            return
        if is_inside(target := os.path.realpath(path), "/dev/shm"):
            raise ExecutionError(
                ErrorKind.PERMANENT, f"{subject} {path!r} leads to {target!r}, which cannot be mounted"
            )
        shown_path = self.find_host_path(destination := self.resolve_path(path))
        if shown_path == target or is_reserved_mount(target):
            return
        is_in_image = self.image_root and shown_path and is_inside(shown_path, self.image_root)
        if shown_path and is_in_image and _has_content(shown_path):
            return  # Such as the interpreter of a virtual environment.
        needed_path = destination if os.path.realpath(destination) == target else path
        raise ExecutionError(
            ErrorKind.PERMANENT,
            f"{subject} {path!r}{'' if target == path else f' leads to {target!r}, which'} is not in the sandbox; "
            f"add {needed_path!r}, or the directory of its installation, to `mounts`",
        )


def build_view(mounts: Iterable[str], image_root: str | None) -> SandboxView:
    """Its mounts are those that the sandbox does not show anyway, outer ones first. Blocks."""
    sources = {path: _find_source(path) for path in sorted(map(normalize_mount, mounts))}
    view = SandboxView(image_root, ())
    for mount in sorted(_resolve_destinations(sources, image_root), key=lambda mount: mount.destination):
        # The sandbox's /etc has only some of the host's files.
        if view.find_host_path(mount.destination) != mount.source or is_inside(mount.destination, "/etc"):
            view = SandboxView(image_root, (*view.mounts, mount))
    return view


def plan_mounts(request: ExecutionRequest, image_root: str | None) -> list[HostMount]:
    """Return the mounts of build_view, once each of their links and permissions is checked. Blocks."""
    view = build_view(request.settings.mounts, image_root)
    for path, links in request.mount_links.items():
        for suffix in () if view in links.checked_views else links.paths:
            _check_entry(normalize_mount(path), suffix, view)
        links.mark_checked(view)
    return list(view.mounts)


def list_aliases(path: str) -> set[str]:
    """Return what path becomes after each symbolic link on its way is replaced by its target. Blocks."""
    aliases, alias = {os.path.realpath(path)}, PurePath(path)
    for _ in range(MAX_LINK_COUNT):
        links = ((each, read_link(str(each))) for each in (*reversed(alias.parents), alias))
        if not (link := next(((each, target) for each, target in links if target), None)):
            break
        alias = PurePath(os.path.normpath(link[0].parent / link[1] / alias.relative_to(link[0])))
        aliases.add(str(alias))
    return aliases - {normalize_mount(path)}


def is_inside(path: str, *directories: str) -> bool:
    return f"{path}/".startswith(tuple(f"{directory}/" for directory in directories))


def get_denied_access(status: os.stat_result) -> int:
    """Return those of os.R_OK and os.X_OK that a root worker has to a file or directory, and its commands lack."""
    required_mode = os.R_OK | (os.X_OK if status.st_mode & 0o111 or stat.S_ISDIR(status.st_mode) else 0)
    if os.geteuid() != 0 or not (stat.S_ISREG(status.st_mode) or stat.S_ISDIR(status.st_mode)):
        return 0
    shift = 6 if status.st_uid == 0 else 3 if status.st_gid in (os.getegid(), *os.getgroups()) else 0
    return required_mode & ~(status.st_mode >> shift)


def _find_source(path: str) -> str:
    if is_reserved_mount(path) or is_reserved_mount(source := os.path.realpath(path)):
        raise _build_error(path, "the sandbox has its own /, /tmp, /dev, /proc and /forerun")
    # A lookup inside the directory triggers its automount, which a running sandbox would not receive.
    if not (os.path.exists(f"{path}/.") or os.path.exists(path)):
        raise ExecutionError(
            ErrorKind.TASK_FAILED, f"cannot mount {path!r}: not found on this worker", is_inconclusive=True
        )
    return source


def _resolve_destinations(sources: dict[str, str], image_root: str | None) -> list[HostMount]:
    """A path may lead through the links of any other mount, so each is resolved until none moves."""
    mounts: dict[str, HostMount] = {}
    for _ in range(min(len(sources), MAX_LINK_COUNT)):
        previous_mounts = mounts.copy()
        for path, source in sources.items():
            mounts.pop(path, None)
            mounts[path] = HostMount(source, SandboxView(image_root, tuple(mounts.values())).resolve_path(path))
            if is_reserved_mount(mounts[path].destination):
                raise _build_error(path, f"in the sandbox, it leads to {mounts[path].destination!r}")
        if mounts == previous_mounts:
            break
    return list(mounts.values())


def _check_entry(mount: str, suffix: str, view: SandboxView) -> None:
    if os.path.exists(path := mount + suffix) and (mode := get_denied_access(os.stat(path))) and os.access(path, mode):
        raise _build_error(
            mount,
            f"the permissions of {path!r} admit this worker only as root, and commands have no such privilege; "
            "run `chmod o+rX` on it, mount a path without it, or run the workers as a user who has access",
        )
    if os.path.islink(path):
        view.check_path(path, f"cannot mount {mount!r}: its symbolic link")


def _has_content(path: str) -> bool:
    return bool(os.listdir(path)) if os.path.isdir(path) else os.path.exists(path)


def _build_error(path: str, reason: str) -> ExecutionError:
    return ExecutionError(ErrorKind.PERMANENT, f"cannot mount {path!r}: {reason}")
