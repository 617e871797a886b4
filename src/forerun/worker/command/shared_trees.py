"""The immutable directory trees that concurrent executions share: large inputs, and unpacked images."""

import asyncio
import itertools
import math
import time
from collections.abc import Awaitable, Callable, Collection, Hashable, Iterable
from contextlib import AsyncExitStack
from dataclasses import dataclass, field
from pathlib import Path

from forerun.blocking import run_blocking
from forerun.concurrency import cancel_tasks
from forerun.sandbox.directory import remove_tree
from forerun.worker.cache.blob_files import BlobCopy, BlobFiles

UNUSED_TREE_TIMEOUT_S = 30.0
MAX_TREE_AGE_S = 12 * 3600.0  # Reads through an overlay update no access time, by which sites purge scratch space.

_EXPIRY_INTERVAL_S = 0.25


@dataclass(eq=False)
class SharedTree:
    path: Path  # The function that builds the tree creates this directory.
    sources: dict[bytes, BlobCopy]  # The tree is valid while the cache has these.
    idle_timeout_s: float
    lent_paths: dict[bytes, str] = field(default_factory=dict)  # Of those sources whose own files are in the tree.
    copied_digests: set[bytes] = field(default_factory=set)  # A lent source may have a copy under another name.
    lock: asyncio.Lock = field(default_factory=asyncio.Lock)  # Held while the tree is built.
    created_at: float = field(default_factory=time.monotonic)
    is_built: bool = False
    user_count: int = 0
    expires_at: float = 0.0

    def expire(self) -> None:
        self.expires_at = 0.0

    def remove_user(self) -> None:
        self.user_count -= 1
        self.expires_at = time.monotonic() + self.idle_timeout_s if self.is_built else 0.0


class SharedTrees:
    """Builds each tree once, below root. Only the event loop calls the methods that do not block."""

    def __init__(self, blobs: BlobFiles, root: Path) -> None:
        self._blobs = blobs
        self._root = root
        self._trees: dict[Hashable, SharedTree] = {}
        self._retired_trees: list[SharedTree] = []  # No further execution gets one of these.
        self._numbers = itertools.count()
        self._expiry_task: asyncio.Task[None] | None = None

    async def hold_tree(
        self,
        key: Hashable,
        digests: Iterable[bytes],
        build: Callable[[SharedTree], Awaitable[None]],
        holds: AsyncExitStack,
        is_kept: bool = False,
    ) -> Path:
        """Use the tree of key, made from the held blobs digests, until holds closes. It expires unless is_kept."""
        if key in self._trees and not self._is_valid(self._trees[key]):
            self._retired_trees.append(self._trees.pop(key))
        if (tree := self._trees.get(key)) is None:
            path, timeout_s = self._root / f"tree-{next(self._numbers)}", math.inf if is_kept else UNUSED_TREE_TIMEOUT_S
            tree = self._trees[key] = SharedTree(path, self._blobs.get_copies(digests), timeout_s)
            self._expiry_task = self._expiry_task or asyncio.create_task(self._expire_trees())
        tree.user_count += 1
        holds.callback(tree.remove_user)
        async with tree.lock:
            try:
                if not tree.is_built:
                    await build(tree)
            except BaseException:
                await run_blocking(self._delete_trees, [tree])
                raise
            tree.is_built = True
        return tree.path

    def borrow_file(self, tree: SharedTree, digest: bytes, path: str, mtime_ns: int) -> bool:
        """Move the cached file of digest to path in tree, which is being built, unless another tree has it. Blocks."""
        if is_lent := self._blobs.lend_file(digest, path, mtime_ns):
            tree.lent_paths[digest] = path
        else:
            tree.copied_digests.add(digest)
        return is_lent

    async def reclaim_files(self, digests: Collection[bytes]) -> set[bytes]:
        """Delete the unused trees that have borrowed one of digests. Returns those that stay lent."""
        if not (lent_digests := self._blobs.select_lent(digests)):
            return lent_digests
        for tree in self._trees.values():
            if not tree.user_count and not lent_digests.isdisjoint(tree.lent_paths):
                tree.expire()
        await self.remove_unused_trees()
        return self._blobs.select_lent(digests)

    def retire_trees(self) -> None:
        """Have every tree built again before its next use."""
        self._retired_trees += self._trees.values()
        self._trees.clear()

    async def remove_unused_trees(self, is_forced: bool = False) -> None:
        """Delete the trees without a user that have expired or are invalid, or all of them if is_forced."""
        now = time.monotonic()
        for key, tree in list(self._trees.items()):
            if not tree.user_count and (is_forced or now >= tree.expires_at or not self._is_valid(tree)):
                self._retired_trees.append(self._trees.pop(key))
        if unused_trees := [tree for tree in self._retired_trees if not tree.user_count]:
            self._retired_trees = [tree for tree in self._retired_trees if tree.user_count]
            await run_blocking(self._delete_trees, unused_trees)

    async def close(self) -> None:
        await cancel_tasks([self._expiry_task] if self._expiry_task else [])
        await self.remove_unused_trees(is_forced=True)

    async def _expire_trees(self) -> None:
        while self._trees or self._retired_trees:
            await asyncio.sleep(_EXPIRY_INTERVAL_S)
            await self.remove_unused_trees()
        self._expiry_task = None

    def _is_valid(self, tree: SharedTree) -> bool:
        """The cache hashes its own files, but no copy of one, so suspecting a blob must replace its copies."""
        if time.monotonic() - tree.created_at > MAX_TREE_AGE_S or self._blobs.get_copies(tree.sources) != tree.sources:
            return False
        return all(
            copy.suspected_at < tree.created_at or (digest in tree.lent_paths and digest not in tree.copied_digests)
            for digest, copy in tree.sources.items()
        )

    def _delete_trees(self, trees: list[SharedTree]) -> None:
        for tree in trees:
            while tree.lent_paths:
                self._blobs.reclaim_file(*tree.lent_paths.popitem())
            remove_tree(tree.path)
