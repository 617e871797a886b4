"""Decides where each tree lies in a sandbox, so that its path and its links lead to the same files as on the host."""

import os
from collections.abc import Iterable, Sequence

from forerun.images.paths import MAX_LINK_COUNT, read_link, resolve_links
from forerun.job.format.paths import is_reserved_mount, normalize_mount
from forerun.messages.worker import ErrorKind
from forerun.sandbox.root import Root, is_inside
from forerun.trees.versions import SYSTEM
from forerun.worker.request import ExecutionError
from forerun.worker.trees.cache import TreeCache
from forerun.worker.trees.calls import report_progress
from forerun.worker.trees.links import LinkTarget, list_pinned_links
from forerun.worker.trees.plans import TreePlan


class RootView:
    """The files of a sandbox. placements has each tree with its destination. All methods block."""

    def __init__(self, placements: Iterable[tuple[TreePlan, str]], image_root: str | None) -> None:
        self._image_root = image_root
        self._links: dict[str, str] = {}
        self._sources: dict[str, str] = {}  # By destination, outer ones first.
        self._inodes: dict[str, int] = {}  # By source.
        for plan, destination in sorted(placements, key=lambda placement: placement[1]):
            self._links.update(plan.manifest.links)
            self._inodes.update((os.fsdecode(source), inode) for source, inode in plan.inodes.items())
            self._sources = {path: each for path, each in self._sources.items() if not is_inside(path, destination)}
            self._sources.update((destination + os.fsdecode(path), os.fsdecode(source)) for source, path in plan.binds)

    def build_root(self) -> Root:
        binds = tuple((source, path) for path, source in self._sources.items())
        return Root(binds, tuple(self._links.items()), tuple(self._inodes.items()))

    def find_host_path(self, path: str) -> str | None:
        """Return the host's path of what the sandbox has at path, whose parent is resolved."""
        destination = path
        while destination and destination not in self._sources:
            destination = destination.rpartition("/")[0]
        if destination:
            return self._sources[destination] + path.removeprefix(destination)
        return self._image_root and self._image_root + path

    def resolve_path(self, path: str) -> str:
        """Raises ValueError if its links form a loop."""
        return resolve_links(path, self._read_link)

    def check_link(self, mount: str, path: str, target: int) -> None:
        """Raise ExecutionError if the link at path led to a file on the donor, but to none that the job has pinned."""
        subject = f"its symbolic link {path!r} leads"
        if target == LinkTarget.SHARED_MEMORY:
            raise _build_error(mount, f"{subject} into /dev/shm, which cannot be mounted")
        if target == LinkTarget.ORDINARY and not self._is_covered(destination := self.resolve_path(path)):
            is_misled = os.path.exists(path) and os.path.realpath(destination) != os.path.realpath(path)
            needed_path = path if is_misled else destination
            raise _build_error(
                mount,
                f"{subject} to {destination!r}, which is not in the sandbox; add {needed_path!r}, or the directory of "
                "its installation, to `mounts`",
            )

    def _is_covered(self, path: str) -> bool:
        """A tree also pins the absence of a file that the host has installed since, but /etc is only partly visible.

        An image's empty directory, such as /mnt, does not stand for the host's.
        """
        if not (host_path := self.find_host_path(path)):
            return False
        if self._image_root and is_inside(host_path, self._image_root):
            return bool(os.listdir(host_path)) if os.path.isdir(host_path) else os.path.exists(host_path)
        return not is_inside(path, "/etc") or os.path.exists(host_path)

    def _read_link(self, path: str) -> str | None:
        report_progress()
        host_path = self.find_host_path(path)
        return read_link(host_path) if host_path else self._links.get(path)


def build_view(plans: Sequence[TreePlan], image_root: str | None, cache: TreeCache) -> RootView:
    """Place the trees, and check the links that leave the mounts. Blocks. Raises OSError or ExecutionError."""
    placements = {plan: "" for plan in plans if plan.name == SYSTEM}
    mounts = [plan for plan in plans if plan.name != SYSTEM]
    try:
        for _ in range(min(len(mounts), MAX_LINK_COUNT)):  # A path may lead through the links of any other mount.
            previous_placements = placements.copy()
            for plan in mounts:
                placements.pop(plan, None)
                placements[plan] = RootView(placements.items(), image_root).resolve_path(normalize_mount(plan.name))
                if is_reserved_mount(placements[plan]):
                    raise _build_error(plan.name, f"in the sandbox, it leads to {placements[plan]!r}")
            if placements == previous_placements:
                break
        view = RootView(placements.items(), image_root)
        for plan in mounts:
            for path, target in list_pinned_links(plan.name, plan.manifest, plan.link_targets, cache):
                view.check_link(plan.name, path, target)
    except ValueError as error:
        raise _build_error(plan.name, str(error)) from error
    return view


def _build_error(mount: str, reason: str) -> ExecutionError:
    return ExecutionError(ErrorKind.PERMANENT, f"cannot mount {normalize_mount(mount)!r}: {reason}")
