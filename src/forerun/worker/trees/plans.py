"""Decides for each part of a pinned tree whether commands bind the live directory or a copy, and makes the copies."""

import errno
import itertools
import os
import stat
from collections.abc import Callable, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from functools import cached_property

from forerun.job.format.paths import normalize_mount
from forerun.tools.names import describe_tree
from forerun.trees.manifest import Entry, Manifest, Part, describe_part, encode_entries, get_parent, is_below
from forerun.trees.versions import SYSTEM, TreeId
from forerun.worker.trees.builder import MissingFileError, PartBuilder
from forerun.worker.trees.cache import PartCopy, TreeCache
from forerun.worker.trees.calls import count_progress, map_in_threads, measure_progress
from forerun.worker.trees.live import LiveState
from forerun.worker.trees.peers import Peers
from forerun.worker.trees.roots import is_device_mount
from forerun.worker.trees.sources import LocalFiles

MAX_BIND_COUNT = 4000  # Of one tree. Each is a mount of every execution.

_COPY_THREAD_COUNT = 4


class UnavailableTreeError(Exception):
    """This worker cannot provide a tree."""


@dataclass(eq=False)
class TreePlan:
    """How this worker shows one tree, for as long as its copies are intact and matches_state holds."""

    name: str
    manifest_digest: bytes  # That of the pinned tree, or of an equal one.
    manifest: Manifest
    state: LiveState  # From which it was made.
    binds: list[tuple[bytes, bytes]] = field(default_factory=list)  # Real path and Entry.path, outer ones first.
    inodes: dict[bytes, int] = field(default_factory=dict)  # Of the binds from the live tree, by real path.
    copies: list[PartCopy] = field(default_factory=list)
    generation: int | None = None  # Set if it binds a live directory.
    live_paths: set[bytes] = field(default_factory=set)  # Of parts.
    large_files: dict[bytes, tuple[int, ...]] = field(default_factory=dict)  # Scan.large_files of those bound singly.
    uncopied_parts: list[Part] = field(default_factory=list)  # The live parts of SYSTEM that have no copy yet.
    link_targets: bytes = b""  # As in TreeId.
    serial_number: int = field(default_factory=itertools.count().__next__)

    @property
    def uses_live_tree(self) -> bool:
        return self.generation is not None or bool(self.large_files)

    def shows_live_file(self, path: bytes) -> bool:
        """path is that of a large file or a skipped directory of the live tree."""
        part_path = path
        while part_path not in self._part_paths:
            part_path = get_parent(part_path)
        return path in self.large_files or part_path in self.live_paths

    @cached_property
    def _part_paths(self) -> set[bytes]:
        return {b"", *(part.path for part in self.manifest.parts)}

    def take_copied_parts(self, cache: TreeCache) -> bool:
        """Return whether the last of uncopied_parts has got a copy since the previous call."""
        had_parts = bool(self.uncopied_parts)
        while self.uncopied_parts and cache.find_copy(self.name, self.uncopied_parts[-1]):
            self.uncopied_parts.pop()
        return had_parts and not self.uncopied_parts

    def matches_state(self, state: LiveState) -> bool:
        large_files = state.scan.large_files if state.scan else {}
        has_large_files = all(large_files.get(path) == version for path, version in self.large_files.items())
        return has_large_files and self.generation in (None, state.generation)


class TreePlanner:
    """For one tree and one state of the host. All methods block, and raise OSError or UnavailableTreeError."""

    def __init__(
        self,
        name: str,
        tree_id: TreeId,
        state: LiveState,
        cache: TreeCache,
        peers: Peers,
        suspect_file: Callable[[bytes], None],
    ) -> None:
        self._name = name
        self._tree_id = tree_id
        self._state = state
        self._cache = cache
        self._peers = peers
        self._suspect_file = suspect_file

    def plan_existing_copies(self) -> TreePlan | None:
        """Return a plan that needs no scan, if this host has a copy of every part."""
        if not (manifest := self._cache.load_manifest(self._tree_id.manifest)):
            return None
        plan = self._create_plan(self._tree_id.manifest, manifest)
        for part in manifest.parts:
            if part.large_file_count or not (copy := self._cache.find_copy(self._name, part)):
                return None
            self._add_copy(plan, part, copy)
        return plan

    def plan_tree(self, avoids_live: bool) -> TreePlan:
        """With avoids_live, even equal parts are copied if there is space."""
        digest, manifest = self.load_manifest()
        live_paths = self._select_live_parts(manifest)
        if avoids_live and self._has_space_for_copy(manifest):
            with suppress(OSError, UnavailableTreeError):
                return self._plan_parts(digest, manifest, set())
        return self._plan_parts(digest, manifest, live_paths)

    def copy_tree(self, manifest: Manifest) -> list[PartCopy]:
        """Return a copy of each part, or none if the disk lacks space."""
        try:
            return self._build_copies(manifest.parts, writes_back=True) if self._has_space_for_copy(manifest) else []
        except OSError as error:
            if error.errno not in (errno.ENOSPC, errno.EDQUOT):
                raise
            return []

    def load_manifest(self) -> tuple[bytes, Manifest]:
        """Return that of the pinned tree, or of an equal one, with its digest. The cache then has its listings."""
        own_id = self._state.scan.id if self._state.scan else None
        digests = [
            self._tree_id.manifest,
            *([own_id.manifest] if own_id and own_id.version == self._tree_id.version else []),
        ]
        for digest in digests:
            if manifest := self._cache.load_manifest(digest):
                return digest, manifest
        fetched = self._peers.fetch_manifest(self._tree_id, self._cache)
        if fetched and (manifest := self._cache.load_manifest(fetched)):
            return fetched, manifest
        reason = self._state.error or f"{describe_tree(self._name)} differs from the job's pinned version"
        raise UnavailableTreeError(f"{reason}, and no reachable worker has a copy of that version")

    def _select_live_parts(self, manifest: Manifest) -> set[bytes]:
        """Return the paths of the parts whose live directories may be bound."""
        if not (scan := self._state.scan):
            return set()
        versions = {part.path: part.version for part in scan.manifest.parts if part.path in scan.bindable_inodes}
        parts = [part for part in manifest.parts if versions.get(part.path) == part.version]
        if self._name != SYSTEM and 0 < len(parts) < len(manifest.parts):
            device = self._cache.get_device()  # With two devices in one mount, `find -xdev` would skip a part.
            parts = [
                each for each in parts if each.large_file_count or os.stat(scan.get_source(each.path)).st_dev == device
            ]
        return {part.path for part in parts}

    def _plan_parts(self, digest: bytes, manifest: Manifest, live_paths: set[bytes]) -> TreePlan:
        plan, outer_parts = self._create_plan(digest, manifest), list[tuple[bytes, bool]]()  # With whether it is live.
        if sum(part.large_file_count for part in manifest.parts if part.path not in live_paths) > MAX_BIND_COUNT:
            raise self._build_bind_error()
        copied_parts = [part for part in manifest.parts if part.path not in live_paths]
        large_binds = {part.path: self._bind_large_files(plan, part) for part in copied_parts}
        copies = dict(zip(large_binds, self._build_copies(copied_parts, writes_back=False), strict=True))
        for part in sorted(manifest.parts, key=lambda part: part.path.split(b"/")):
            while outer_parts and not is_below(part.path, outer_parts[-1][0]):
                outer_parts.pop()
            is_in_live = bool(outer_parts) and outer_parts[-1][1]
            copy = copies.get(part.path) or (self._cache.find_copy(self._name, part) if self._name == SYSTEM else None)
            if is_live := part.path in live_paths and (is_in_live or not copy):
                assert self._state.scan
                plan.generation = self._state.generation
                plan.live_paths.add(part.path)
                plan.uncopied_parts += [part] if self._name == SYSTEM and not copy else []
                if not is_in_live:
                    plan.binds.append((source := self._state.scan.get_source(part.path), part.path))
                    plan.inodes[source] = self._state.scan.bindable_inodes[part.path]
            else:
                assert copy
                self._add_copy(plan, part, copy)
                plan.binds += large_binds.get(part.path, ())
            outer_parts.append((part.path, is_live))
        self._cover_skipped_directories(plan)
        if len(plan.binds) > MAX_BIND_COUNT:
            raise self._build_bind_error()
        return plan

    def _cover_skipped_directories(self, plan: TreePlan) -> None:
        """No scan checks a directory such as that of the snapshots for keys, so commands see it empty."""
        paths = self._state.scan.skipped_directories if self._state.scan else ()
        if paths := list(filter(plan.shows_live_file, paths)):
            entries = [Entry(b"", stat.S_IFDIR | 0o755, 0, 0, b"")]
            part = describe_part(entries, self._cache.save_object(encode_entries(entries)))
            plan.copies += self._build_copies([part], writes_back=False)
            plan.binds += [(plan.copies[-1].root, path) for path in paths]

    def _create_plan(self, digest: bytes, manifest: Manifest) -> TreePlan:
        if manifest.architecture not in ("", machine := os.uname().machine):
            raise UnavailableTreeError(f"the system tree is for {manifest.architecture}, and this worker is {machine}")
        binds = [(os.fsencode(os.path.realpath(self._name)), b"")] if is_device_mount(self._name) else []
        return TreePlan(self._name, digest, manifest, self._state, binds, link_targets=self._tree_id.link_targets)

    def _add_copy(self, plan: TreePlan, part: Part, copy: PartCopy) -> None:
        plan.copies.append(copy)
        plan.binds.append((copy.root, part.path))

    def _bind_large_files(self, plan: TreePlan, part: Part) -> list[tuple[bytes, bytes]]:
        binds, scan = [], self._state.scan
        for entry in self._cache.load_entries(part) if part.large_file_count else ():
            if entry.is_large:
                version = scan and scan.large_files.get(entry.path)
                if not (scan and version and version[1] == entry.size):
                    raise UnavailableTreeError(
                        f"{self._format_path(entry.path)!r} is too large to be copied, and this worker lacks it "
                        f"with the pinned size of {entry.size:,} bytes"
                    )
                plan.large_files[entry.path] = version
                binds.append((source := scan.get_source(entry.path), entry.path))
                plan.inodes[source] = version[0]
        return binds

    def _build_copies(self, parts: Sequence[Part], writes_back: bool) -> list[PartCopy]:
        copies = {part.path: self._cache.find_copy(self._name, part) for part in parts}
        missing_parts = [part for part in parts if not copies[part.path]]
        if byte_count := sum(part.copy_bytes for part in missing_parts):
            self._cache.make_space(byte_count)

        def build_copy(part: Part) -> None:
            copy = copies[part.path] = self._build_copy(part)
            if writes_back:
                copy.write_back_files(part)

        with measure_progress(self._name, "copies", byte_count):
            map_in_threads(build_copy, missing_parts, _COPY_THREAD_COUNT)
        return list(filter(None, copies.values()))

    def _build_copy(self, part: Part) -> PartCopy:
        with self._cache.hold_lock("build", part.listing):
            if copy := self._cache.find_copy(self._name, part):
                count_progress(part.copy_bytes)
                return copy
            files = LocalFiles(self._cache, self._name, part, self._state.scan)
            builder = PartBuilder(self._cache.load_entries(part), files, part, self._peers, self._suspect_file)
            try:
                self._cache.create_copy(self._name, part, builder.create_entries)
            except MissingFileError as error:
                raise UnavailableTreeError(
                    f"{self._format_path(error.args[0])!r} differs from the job's pinned version, and no reachable "
                    "worker has a copy of that version"
                ) from None
            if not (copy := self._cache.find_copy(self._name, part)):
                raise UnavailableTreeError(f"the copy of {self._format_path(part.path)!r} was deleted from the cache")
        self._cache.remove_unused()
        return copy

    def _has_space_for_copy(self, manifest: Manifest) -> bool:
        """A copy that commands can do without leaves at least as much space as all of this worker's copies take."""
        byte_count = sum(part.copy_bytes for part in manifest.parts if not self._cache.find_copy(self._name, part))
        return not byte_count or self._cache.make_space(2 * byte_count + self._cache.count_held_bytes())

    def _build_bind_error(self) -> UnavailableTreeError:
        return UnavailableTreeError(
            f"{describe_tree(self._name)} differs from the job's pinned version or has the cluster's keys or data, "
            f"and has over {MAX_BIND_COUNT:,} large files or directories to bind singly; mount its subdirectories"
        )

    def _format_path(self, path: bytes) -> str:
        return format_path(self._name, path)


def format_path(name: str, path: bytes) -> str:
    """Return the absolute path of the entry at path in the tree with the given name."""
    return normalize_mount(name).rstrip("/") + os.fsdecode(path)
