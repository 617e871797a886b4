"""Recognizes the copy of a mounted file, which `normalize` must not change."""

import stat
from collections import defaultdict
from collections.abc import Sequence
from functools import cached_property

from forerun.trees.versions import SYSTEM
from forerun.worker.trees.cache import TreeCache
from forerun.worker.trees.content import hash_file
from forerun.worker.trees.plans import TreePlan


class MountedFiles:
    def __init__(self, plans: Sequence[TreePlan], cache: TreeCache) -> None:
        # Not the plans themselves, which would keep their copies from being evicted.
        self._mounts = [(plan.manifest, plan.state.scan) for plan in plans if plan.name != SYSTEM]
        self._cache = cache

    def has_file(self, digest: bytes, size: int) -> bool:
        """Blocks, and raises OSError. The first call reads the listings of the mounts."""
        digests, large_sources = self._index
        return digest in digests or any(hash_file(source)[0] == digest for source in large_sources.get(size, ()))

    @cached_property
    def _index(self) -> tuple[set[bytes], dict[int, list[bytes]]]:
        """The digests of the small files, and the real paths of the large ones by size."""
        digests, large_sources = set[bytes](), defaultdict[int, list[bytes]](list)
        for manifest, scan in self._mounts:
            for entry in (entry for part in manifest.parts for entry in self._cache.load_entries(part)):
                if entry.is_cache or not stat.S_ISREG(entry.mode):
                    continue
                if not entry.is_large:
                    digests.add(entry.digest)
                elif scan and entry.path in scan.large_files:
                    large_sources[entry.size].append(scan.get_source(entry.path))
        return digests, large_sources
