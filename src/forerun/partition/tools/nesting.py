"""Finds the tasks' mounts that lie in each other, by their paths or through a worker's symbolic links."""

from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping
from pathlib import PurePath

from forerun.job.format.paths import normalize_mount
from forerun.tools.names import ALIASES, decode_aliases

# By inner mount and outer mount: the *inner paths*, which lead to the former and start with the latter.
InnerPaths = dict[str, dict[str, set[str]]]


class MountNesting:
    def __init__(self, mounts: Iterable[str]) -> None:
        self._mounts = list(mounts)
        self._aliases: dict[str, dict[str, bytes]] = {}  # By worker and mount, unless the mount has none.
        self._cache: dict[frozenset[tuple[str, bytes]], InnerPaths] = {}  # By aliases, which most workers share.
        self._worker_paths: dict[str, InnerPaths] = {}
        # These three cover every answer so far.
        self.outer_mounts = defaultdict[str, set[str]](set)
        self.nested_mounts = defaultdict[str, set[str]](set)  # The outer and the inner ones.
        self.inner_paths = defaultdict[str, set[str]](set)  # By inner mount, and by outer mount.
        self._unlinked_paths = self._add_layout({})

    def list_alias_tools(self, tools: Iterable[str]) -> list[str]:
        """Return what a worker must report in the same answer as tools."""
        return [ALIASES + each for each in sorted(set(tools).intersection(self._mounts)) if len(self._mounts) > 1]

    def record_aliases(self, worker: str, versions: Mapping[str, bytes]) -> bool:
        """Return whether versions shows links that no worker has reported before."""
        answers = {tool.removeprefix(ALIASES): each for tool, each in versions.items() if tool.startswith(ALIASES)}
        if not answers:
            return False
        aliases = {mount: each for mount, each in (self._aliases.get(worker, {}) | answers).items() if each}
        is_new = (key := frozenset(aliases.items())) not in self._cache
        self._aliases[worker] = aliases
        self._worker_paths[worker] = self._add_layout(aliases) if is_new else self._cache[key]
        return is_new

    def list_inner_paths(self, inner_mount: str, outer_mount: str, workers: Iterable[str]) -> set[str]:
        """Return those that every host has by the text of the mounts, or one of workers by its links."""
        layouts = [self._unlinked_paths, *filter(None, map(self._worker_paths.get, workers))]
        return {path for each in layouts for path in each.get(inner_mount, {}).get(outer_mount, ())}

    def group_workers(self, mount: str, workers: Collection[str]) -> list[set[str]]:
        """Group workers by the directory to which mount leads. One that has yet to answer is in every group."""
        groups = defaultdict[bytes | None, set[str]](set)
        for worker in self._aliases.keys() & workers:
            groups[self._aliases[worker].get(mount)].add(worker)
        silent_workers = set(workers).difference(self._aliases)
        return [group | silent_workers for group in groups.values()] or [silent_workers]

    def _add_layout(self, aliases: dict[str, bytes]) -> InnerPaths:
        """One mount of each directory is the outer one of the others there and below. All pairs would be quadratic."""
        mounts_by_path, layout = defaultdict[PurePath, list[str]](list), InnerPaths()
        for mount in self._mounts:
            for alias in (normalize_mount(mount), *decode_aliases(aliases.get(mount, b""))):
                mounts_by_path[PurePath(alias)].append(mount)
        outer_mounts = {  # One that has no link on its way is preferred, because more hosts have its path.
            path: min((bool(aliases.get(each)), each) for each in mounts)[1] for path, mounts in mounts_by_path.items()
        }
        for path, inner_mounts in mounts_by_path.items():
            for parent in (path, *path.parents):
                if outer_mount := outer_mounts.get(parent):
                    inner_path = normalize_mount(str(outer_mount / path.relative_to(parent)))
                    for inner_mount in set(inner_mounts) - {outer_mount}:
                        name = inner_mount if inner_path == normalize_mount(inner_mount) else inner_path
                        layout.setdefault(inner_mount, {}).setdefault(outer_mount, set()).add(name)
                        self.outer_mounts[inner_mount].add(outer_mount)
                        for mount, other in (inner_mount, outer_mount), (outer_mount, inner_mount):
                            self.nested_mounts[mount].add(other)
                            self.inner_paths[mount].add(name)
        self._cache[frozenset(aliases.items())] = layout
        return layout
