"""What schedulers and clients know of a tree. Performs no I/O."""

from msgspec import Struct

SYSTEM = "/"  # The name of the one tree with /usr, the visible /etc and the generated parts of /var. No mount has it.


class TreeId(Struct, array_like=True, frozen=True, omit_defaults=True, gc=False):
    """The digests of one host's tree at one time. A mount's tree is named by its path in the job."""

    version: bytes  # Trees are *equal* if this is. It covers neither modification times nor caches.
    manifest: bytes  # Addresses the Manifest, which covers those too.
    reuse_digest: bytes  # All that reuse compares. For a mount it covers version, modes and times.
    locations: tuple[tuple[bytes, bytes], ...] = ()  # For each of its filesystems: Entry.path and b"DEVICE:/path".
    link_targets: bytes = b""  # Of a mount with outer links, as in worker.trees.links. Earlier releases left it empty.


class PinnedTree(Struct, array_like=True, frozen=True):
    id: TreeId
    sources: tuple[str, ...] = ()  # The blob addresses of the workers that may have it.


class TreeReport(Struct, array_like=True, frozen=True):
    """What a worker has under one name."""

    id: TreeId | None = None
    error: str = ""  # A sentence that names the path, if id is None.
    is_refused: bool = False  # The error needs a change by the user. Otherwise the tree is missing, hangs or changes.
    is_empty: bool = False  # It has no file, as when a filesystem is not mounted.
    locations: tuple[str, ...] = ()  # Its real paths, and "DEVICE:/path" in each filesystem. Overlaps share a prefix.
    architecture: str = ""  # Only for SYSTEM.
    part_keys: frozenset[bytes] = frozenset()  # The Part.key of each of its parts.
    dangling_link_count: int = 0  # Of the outer links of a mount.


class TreeDifference(Struct, array_like=True, frozen=True):
    paths: list[str] = []  # The first few, absolute and printable, programs first.
    count: int = 0
