"""What the links that may leave a mount lead to on its donor. A job pins that, so every worker refuses the same links.

All functions block, and raise OSError.
"""

import os
import zlib
from collections.abc import Iterator
from enum import IntEnum

from forerun.job.format.paths import is_reserved_mount
from forerun.sandbox.root import is_inside
from forerun.trees.manifest import Manifest, is_outer_link
from forerun.worker.trees.cache import TreeCache
from forerun.worker.trees.calls import report_progress
from forerun.worker.trees.plans import format_path


class LinkTarget(IntEnum):
    """Pins store these numbers."""

    MISSING = 0
    PROVIDED = 1  # Every sandbox has its own, as it has /dev/null.
    ORDINARY = 2
    SHARED_MEMORY = 3


def read_link_targets(name: str, manifest: Manifest, cache: TreeCache) -> bytes:
    """Return the LinkTarget of each outer link of the mount name on this host, in the order of its listings."""
    return bytes(map(_classify_target, _list_outer_links(name, manifest, cache)))


def encode_link_targets(targets: bytes) -> bytes:
    """Return TreeId.link_targets."""
    return zlib.compress(targets) if targets else b""


def list_pinned_links(name: str, manifest: Manifest, pinned: bytes, cache: TreeCache) -> Iterator[tuple[str, int]]:
    """Yield the path and the LinkTarget of each outer link. If TreeId.link_targets is empty, this host stands in."""
    paths = list(_list_outer_links(name, manifest, cache))
    return zip(paths, zlib.decompress(pinned) if pinned else map(_classify_target, paths), strict=True)


def _list_outer_links(name: str, manifest: Manifest, cache: TreeCache) -> Iterator[str]:
    for part in filter(lambda part: part.has_outer_links, manifest.parts):
        yield from (format_path(name, entry.path) for entry in cache.load_entries(part) if is_outer_link(entry))


def _classify_target(path: str) -> LinkTarget:
    report_progress()
    if not os.path.exists(path):
        return LinkTarget.MISSING
    if is_inside(target := os.path.realpath(path), "/dev/shm"):
        return LinkTarget.SHARED_MEMORY
    is_provided = is_reserved_mount(target) or is_inside(target, "/sys/devices/system")
    return LinkTarget.PROVIDED if is_provided else LinkTarget.ORDINARY
