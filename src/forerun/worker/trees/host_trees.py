"""Answers the queries about the trees that this host has."""

import asyncio
import logging
import os
import time
from collections.abc import Container, Iterable, Mapping
from functools import partial

from msgspec.structs import replace

from forerun.tools.names import ABSENT, describe_tree, split_large_file
from forerun.trees.versions import SYSTEM, TreeId, TreeReport
from forerun.worker.earlier_pins import find_changed_trees
from forerun.worker.trees.content import UncachedDigestError, hash_large_file
from forerun.worker.trees.links import LinkTarget, encode_link_targets, read_link_targets
from forerun.worker.trees.live import Host, LiveState, LiveTree
from forerun.worker.trees.plans import format_path
from forerun.worker.trees.scanner import Scan

logger = logging.getLogger(__name__)

IDLE_TIMEOUT_S = 600.0  # For the watches of a tree that no job binds.

_SCAN_DELAY_S = 0.02  # The workers of a host get a query within about this time, and can then share one scan.
_MAX_SNAPSHOT_ROUND_COUNT = 3
_REHASH_REPEAT_COUNTS = frozenset(2 * 8**power for power in range(8))  # A lasting difference may be a misread, or real.


class HostTrees:
    def __init__(self, host: Host) -> None:
        self._host = host
        self._live_trees: dict[str, LiveTree] = {}

    async def report_trees(self, names: Iterable[str], earlier_pins: Mapping[str, bytes] = {}) -> dict[str, TreeReport]:
        """Answer GetTrees. The other trees are scanned before and after the last one, so all existed at one time."""
        trees = [self.get_tree(name) for name in sorted(set(names), key=SYSTEM.__eq__)]
        earliest_start = time.monotonic()
        await asyncio.sleep(_SCAN_DELAY_S)
        states = await asyncio.gather(*(tree.scan_tree(earliest_start) for tree in trees[:-1]))
        for _ in range(_MAX_SNAPSHOT_ROUND_COUNT if trees else 0):
            previous = list(map(_get_version, states[: len(trees) - 1]))
            last_state = await trees[-1].scan_tree(time.monotonic() if previous else earliest_start)
            states = [*await asyncio.gather(*(tree.scan_tree(time.monotonic()) for tree in trees[:-1])), last_state]
            if list(map(_get_version, states[:-1])) == previous:
                break
        else:
            for index, tree in enumerate(trees[:-1]):
                if _get_version(states[index]) != previous[index]:
                    states[index] = LiveState(error=f"{describe_tree(tree.name)} keeps changing on this worker")
        own_names = [tree.name for tree in trees]
        reports = dict(zip(own_names, await asyncio.gather(*map(self._describe_state, own_names, states)), strict=True))
        return reports | await self._refuse_changed_trees(reports, earlier_pins) if earlier_pins else reports

    async def _describe_state(self, name: str, state: LiveState) -> TreeReport:
        """No scan covers the targets of links, so they are read for each report."""
        report, scan = _build_report(state), state.scan
        if name == SYSTEM or not (scan and any(part.has_outer_links for part in scan.manifest.parts)):
            return report
        try:
            targets = await self._host.calls.run_call(read_link_targets, name, scan.manifest, self._host.cache)
        except OSError as error:
            return TreeReport(error=escape_surrogates(f"cannot follow the links of {describe_tree(name)}: {error}"))
        tree_id = replace(scan.id, link_targets=encode_link_targets(targets))
        return replace(report, id=tree_id, dangling_link_count=targets.count(LinkTarget.MISSING))

    async def _refuse_changed_trees(
        self, reports: dict[str, TreeReport], pins: Mapping[str, bytes]
    ) -> dict[str, TreeReport]:
        try:
            errors = await self._host.calls.run_own_call(partial(find_changed_trees, pins, self._host.private_paths))
        except TimeoutError as error:
            return dict.fromkeys(reports, TreeReport(error=str(error)))
        names = (name for name, report in reports.items() if report.id and name in errors)
        return {name: TreeReport(error=errors[name], is_refused=True) for name in names}

    async def hash_system_tree(self) -> None:
        """Spare the first job the wait for that, unless a worker of this host has done it before."""
        await self.get_tree(SYSTEM).scan_tree(0)

    async def read_listing(self, name: str, tree_id: TreeId, omitted_parts: frozenset[bytes] = frozenset()) -> bytes:
        """Answer GetTreeListing."""
        try:
            return await self._host.calls.run_call(self._encode_listing, name, tree_id, omitted_parts)
        except OSError:
            return b""

    async def read_file_versions(self, tools: list[str], repeat_count: int, may_read: bool = True) -> dict[str, bytes]:
        """Answer GetToolVersions. A large file that is missing, unreadable or hanging is ABSENT."""
        versions, states, earliest_start = dict.fromkeys(tools, ABSENT), dict[str, LiveState](), time.monotonic()
        for tool in tools:
            name, path = split_large_file("\0".join(tool.split("\0")[:2]))  # A proxy stands for its own file.
            if not name.startswith("/"):  # A result of an earlier release has named it.
                continue
            tree = self.get_tree(name)
            state = states[name] = states.get(name) or await tree.scan_tree(earliest_start)
            if state.scan and state.location and path in state.scan.large_files:
                arguments = state.scan.get_source(path), tree.get_salt(state.location)
                try:
                    is_rehash = repeat_count in _REHASH_REPEAT_COUNTS
                    versions[tool] = await self._host.calls.run_call(hash_large_file, *arguments, is_rehash, may_read)
                except UncachedDigestError:
                    del versions[tool]
                except OSError as error:
                    logger.warning("cannot read %s: %s", format_path(name, path), error)
        return versions

    def get_tree(self, name: str) -> LiveTree:
        if name not in self._live_trees:
            self._live_trees[name] = LiveTree(name, self._host)
        return self._live_trees[name]

    def get_scan(self, name: str) -> Scan | None:
        return tree.state.scan if (tree := self._live_trees.get(name)) else None

    def release_trees(self, held_names: Container[str], live_names: Container[str]) -> None:
        """Keep the watches of the trees that a job may bind, and for IDLE_TIMEOUT_S those that none holds."""
        for name, tree in list(self._live_trees.items()):
            if name in held_names and name not in live_names:
                tree.stop_watching()
            elif name not in held_names and time.monotonic() > tree.used_at + IDLE_TIMEOUT_S and not tree.is_scanning:
                self._live_trees.pop(name).stop_watching()

    def _encode_listing(self, name: str, tree_id: TreeId, omitted_parts: frozenset[bytes]) -> bytes:
        from forerun.tools.listings import encode_listing  # It imports NumPy, which most workers never need.

        if not (manifest := self._host.cache.load_manifest(tree_id.manifest)):
            return b""
        prefix = os.fsencode(format_path(name, b""))
        parts = [part for part in manifest.parts if part.key not in omitted_parts]
        entries = (entry for part in parts for entry in self._host.cache.load_entries(part))
        versions = [
            (prefix + entry.path, entry.encode_version())
            for entry in entries
            if not entry.is_cache and not entry.is_part_root
        ]
        return encode_listing([*versions, *((os.fsencode(path), os.fsencode(link)) for path, link in manifest.links)])


def _get_version(state: LiveState) -> bytes | None:
    return state.scan.id.version if state.scan else None


def _build_report(state: LiveState) -> TreeReport:
    if not state.scan:
        return TreeReport(error=escape_surrogates(state.error), is_refused=state.is_refused)
    locations = [*(source for _, source in state.scan.roots), *(each for _, each in state.scan.id.locations)]
    return TreeReport(
        state.scan.id,
        is_empty=state.scan.is_empty,
        locations=tuple(each.decode(errors="backslashreplace") for each in locations),
        architecture=state.scan.manifest.architecture,
        part_keys=frozenset(part.key for part in state.scan.manifest.parts),
    )


def escape_surrogates(text: str) -> str:
    return text.encode(errors="backslashreplace").decode()
